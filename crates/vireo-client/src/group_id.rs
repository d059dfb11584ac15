//! The identity of a group, and of a conversation with a group or an account.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vireo_protocol::{AccountId, Digest};

use crate::Error;

/// Names a group for ever, on every device of every member. Its text starts with `group1`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId(pub(crate) [u8; 24]);

/// The other side of a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ConversationId {
    /// One account.
    Account(AccountId),
    /// The members of a group.
    Group(GroupId),
}

impl GroupId {
    pub(crate) fn from_digest(digest: Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }

    pub(crate) fn to_unknown_error(self) -> Error {
        Error::UnknownGroup(self.to_string())
    }

    /// Returns the group whose [`Self::to_address`] is `address`.
    pub fn from_address(address: AccountId) -> Option<Self> {
        address.0.strip_prefix(ADDRESS_PREFIX)?.try_into().ok().map(Self)
    }

    /// Returns the value that stands for this group in a `recipient` field. No relay sees it.
    pub fn to_address(self) -> AccountId {
        let mut bytes = ADDRESS_PREFIX.iter().chain(&self.0);
        AccountId(std::array::from_fn(|_| bytes.next().copied().unwrap_or_default()))
    }
}

impl ConversationId {
    /// Returns the account, or the group's [`GroupId::to_address`].
    pub fn to_address(self) -> AccountId {
        match self {
            Self::Account(account) => account,
            Self::Group(group) => group.to_address(),
        }
    }
}

impl From<AccountId> for ConversationId {
    fn from(address: AccountId) -> Self {
        GroupId::from_address(address).map_or(Self::Account(address), Self::Group)
    }
}

impl From<GroupId> for ConversationId {
    fn from(group: GroupId) -> Self {
        Self::Group(group)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(formatter, TEXT_PREFIX, &self.0).map_err(|_| fmt::Error)
    }
}

impl fmt::Debug for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for ConversationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Account(account) => account.fmt(formatter),
            Self::Group(group) => group.fmt(formatter),
        }
    }
}

impl FromStr for GroupId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        CheckedHrpstring::new::<Bech32m>(text.trim())
            .ok()
            .filter(|parsed| parsed.hrp() == TEXT_PREFIX)
            .and_then(|parsed| Vec::from_iter(parsed.byte_iter()).try_into().ok())
            .map(Self)
            .ok_or_else(|| {
                let detail =
                    "invalid group id: expected `group1` and 45 characters with a valid checksum";
                Error::InvalidArgument(detail.to_owned())
            })
    }
}

impl FromStr for ConversationId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if text.trim().to_ascii_lowercase().starts_with("group1") {
            return text.parse().map(Self::Group);
        }
        let account = text.parse::<AccountId>();
        account.map(Self::from).map_err(|error| Error::InvalidArgument(error.to_string()))
    }
}

impl Serialize for GroupId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.0.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for GroupId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom);
        }
        Deserialize::deserialize(deserializer).map(Self)
    }
}

impl Serialize for ConversationId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => serializer.collect_str(self),
            false => self.to_address().serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for ConversationId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom);
        }
        AccountId::deserialize(deserializer).map(Self::from)
    }
}

/// An account key with this prefix takes 2^64 attempts to find, and only its own messages are lost.
pub(crate) const ADDRESS_PREFIX: &[u8; 8] = b"vireogrp";
const TEXT_PREFIX: Hrp = Hrp::parse_unchecked("group");

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn id_survives_its_text_and_its_address() {
        let group = GroupId([7; 24]);
        let text = group.to_string();
        assert_eq!(text.len(), "group1".len() + 45);
        for variant in [text.clone(), text.to_uppercase(), format!(" {text}\n")] {
            assert_eq!(variant.parse(), Ok(ConversationId::Group(group)));
        }
        assert!(text[..50].parse::<GroupId>().is_err());
        assert_eq!(ConversationId::from(group.to_address()), ConversationId::Group(group));
        assert_eq!(GroupId::from_address(AccountId([7; 32])), None);
    }
}
