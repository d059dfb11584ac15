//! The identity of a message, which its edits, its resends and its deletion refer to.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use vireo_protocol::{AccountId, MessageKey, decode, encode};

use crate::Error;

/// Names one message, on every device of both accounts. Its text starts with `msg1`.
///
/// It includes a prefix of the author's account id, so no other account can send a message with this id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageId {
    author_prefix: [u8; 8],
    pub(crate) header_id: HeaderId,
}

impl MessageId {
    pub(crate) fn new(author: AccountId, header_id: HeaderId) -> Self {
        Self { author_prefix: std::array::from_fn(|index| author.0[index]), header_id }
    }

    pub(crate) fn has_author(self, account: AccountId) -> bool {
        account.0.starts_with(&self.author_prefix)
    }
}

impl fmt::Display for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_to_fmt::<Bech32m, _>(formatter, TEXT_PREFIX, &encode(self))
            .map_err(|_| fmt::Error)
    }
}

impl fmt::Debug for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for MessageId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        CheckedHrpstring::new::<Bech32m>(text.trim())
            .ok()
            .filter(|parsed| parsed.hrp() == TEXT_PREFIX)
            .and_then(|parsed| decode(&parsed.byte_iter().collect::<Vec<u8>>()).ok())
            .ok_or_else(|| {
                let detail =
                    "invalid message id: expected `msg1` and 45 characters with a valid checksum";
                Error::InvalidArgument(detail.to_owned())
            })
    }
}

impl Serialize for MessageId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_str(self);
        }
        (self.author_prefix, self.header_id).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for MessageId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom);
        }
        let (author_prefix, header_id) = Deserialize::deserialize(deserializer)?;
        Ok(Self { author_prefix, header_id })
    }
}

/// Stands for the id of a received message that profile format 6 has stored, or that has no header.
impl From<MessageKey> for HeaderId {
    fn from(key: MessageKey) -> Self {
        Self(key.0)
    }
}

/// Identifies a message among its author's, from its entry into the outbox and under whichever keys it is
/// then sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct HeaderId(pub [u8; 16]);

impl HeaderId {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// Converts the id of a message to a group into that of its delivery to `member`, or back. Like
    /// [`Self::generate_neighbor`], it keeps the prefix.
    pub fn toggle_member(mut self, member: AccountId) -> Self {
        self.0[4..].iter_mut().zip(member.0).for_each(|(byte, mask)| *byte ^= mask);
        self
    }

    /// Generates an id with the same prefix, which keeps the index writes of a batch on few pages.
    pub fn generate_neighbor(mut self) -> Self {
        self.0[4..].copy_from_slice(&rand::random::<[u8; 12]>());
        self
    }
}

const TEXT_PREFIX: Hrp = Hrp::parse_unchecked("msg");

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_detects_a_typo_and_another_kind_of_id() {
        let author = AccountId([7; 32]);
        let id = MessageId::new(author, HeaderId([9; 16]));
        let text = id.to_string();
        assert_eq!((text.len(), format!(" {}\n", text.to_uppercase()).parse()), (49, Ok(id)));
        for invalid in [&text[..48], &text.replace("msg1q", "msg1p"), &author.to_string(), ""] {
            assert!(invalid.parse::<MessageId>().is_err(), "{invalid}");
        }
    }
}
