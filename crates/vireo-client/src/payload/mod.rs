//! The format of an envelope's ciphertext.

pub(crate) mod attributes;
pub(crate) mod group;
pub(crate) mod notice;
pub(crate) mod repetition_keys;

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{
    ApiError, Blob, DeviceId, DeviceList, Digest, EncryptionKey, MessageKey, Signed, decode, encode,
};

use self::attributes::Attributes;
use self::group::{BodyKind, GroupHeader, SealedBox};
use self::notice::{MAX_NOTICE_IDS, Notice};
use crate::message_id::HeaderId;

#[derive(Serialize, Deserialize)]
pub(crate) struct Payload {
    /// First, so that a later format is a new variant.
    pub purpose: Purpose,
    /// Proves that the sending device belongs to the sender, with no lookup.
    pub sender_devices: Signed<DeviceList>,
    pub wrapped_keys: Vec<WrappedKey>,
    /// The content under the content key; the flow and the message key are the associated data.
    pub ciphertext: Blob,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Message,
    /// One part of the state that a new device inherits.
    DeviceLink {
        device: DeviceId,
        part_index: usize,
        part_count: usize,
    },
    /// The `ciphertext` is an unencrypted [`Notice`].
    Notice,
    /// Messages that the sending device has sent to other accounts, for its own account.
    Copies,
}

impl Payload {
    pub fn has_key_for(&self, device: DeviceId) -> bool {
        self.wrapped_keys.iter().any(|wrapped| wrapped.device == device)
    }

    /// Returns whether the sender expects `device` to decrypt the content.
    pub fn is_addressed_to(&self, device: DeviceId) -> bool {
        self.has_key_for(device)
            || self
                .decode_group_header()
                .is_some_and(|header| matches!(header.body, BodyKind::Chain { .. }))
    }

    /// Returns whether these copies are meant for `device`, with or without a key for it.
    pub fn has_copies_for(&self, device: DeviceId) -> bool {
        self.has_key_for(device)
            || self.iter_extensions().any(|extension| {
                matches!(extension, Extension::UnreachableDevices(ids) if ids.contains(&device))
            })
    }

    /// Returns `None` for a message of a client that does not repair.
    pub fn decode_header(&self) -> Option<Header> {
        let wrapped = self.wrapped_keys.last().filter(|wrapped| wrapped.device == HEADER_DEVICE)?;
        let mut header: Header = decode(&wrapped.message).ok()?;
        header.token.take_if(|token| *token == RepairToken::INVALID);
        Some(header)
    }

    /// Returns the end of the key that the sender had last assigned in this flow; `None` if the
    /// sender does not use read receipts.
    pub fn get_previous_key(&self) -> Option<KeySuffix> {
        let wrapped = self.wrapped_keys.last().filter(|wrapped| wrapped.device == HEADER_DEVICE)?;
        (wrapped.message_type >= HEADER_VERSION).then_some(wrapped.session_tag)
    }

    /// Skips the extensions that this release does not know.
    pub fn iter_extensions(&self) -> impl Iterator<Item = Extension> {
        let wrapped_keys = self.wrapped_keys.iter().rev().skip(1);
        wrapped_keys
            .take_while(|wrapped| wrapped.device == HEADER_DEVICE)
            .filter_map(|wrapped| decode(&wrapped.message).ok())
    }

    /// Decodes the content of a [`Purpose::Notice`].
    pub fn decode_notice(&self) -> Result<Notice, ApiError> {
        let notice = self.iter_extensions().find_map(|extension| match extension {
            Extension::Notice(notice) => Some(notice),
            _ => None,
        });
        let notice = notice.map_or_else(|| decode(&self.ciphertext), Ok)?;
        ApiError::check_limit("the notice's id count", notice.count_ids(), MAX_NOTICE_IDS)?;
        Ok(notice)
    }

    pub fn is_transient_session(&self, tag: SessionTag) -> bool {
        self.iter_extensions().any(|extension| {
            matches!(extension, Extension::TransientSessions(tags) if tags.contains(&tag))
        })
    }

    pub fn decode_attributes(&self) -> Attributes {
        let attributes = self.iter_extensions().find_map(|extension| match extension {
            Extension::Attributes(attributes) => Some(attributes),
            _ => None,
        });
        attributes.unwrap_or_default()
    }

    pub fn decode_copied_attributes(&self) -> HashMap<HeaderId, Attributes> {
        let attributes = self.iter_extensions().find_map(|extension| match extension {
            Extension::CopiedAttributes(attributes) => Some(attributes),
            _ => None,
        });
        attributes.into_iter().flatten().collect()
    }

    pub fn decode_group_header(&self) -> Option<GroupHeader> {
        self.iter_extensions().find_map(|extension| match extension {
            Extension::Group(header) => Some(header),
            _ => None,
        })
    }

    pub fn decode_group_notice(&self) -> Option<SealedBox> {
        let (mut keys, mut content) = (None, None);
        for extension in self.iter_extensions() {
            match extension {
                Extension::GroupNoticeKeys(sealed) => keys = Some(sealed),
                Extension::GroupNotice(ciphertext) => content = Some(ciphertext),
                _ => {}
            }
        }
        Some(SealedBox { ciphertext: content?, ..keys? })
    }

    pub fn decode_address_notice(&self) -> Option<SealedBox> {
        self.iter_extensions().find_map(|extension| match extension {
            Extension::Addresses(sealed) => Some(sealed),
            _ => None,
        })
    }

    pub fn decode_alias_ids(&self) -> Option<[HeaderId; 2]> {
        self.iter_extensions().find_map(|extension| match extension {
            Extension::AliasIds(ids) => Some(ids),
            _ => None,
        })
    }

    pub fn has_only_shown_ids(&self) -> bool {
        self.iter_extensions().any(|extension| matches!(extension, Extension::OnlyShownIds))
    }

    pub fn decode_receipts(&self) -> Vec<ReadReceipt> {
        let receipts = self.iter_extensions().find_map(|extension| match extension {
            Extension::Receipts(receipts) if receipts.len() <= MAX_ENVELOPE_RECEIPTS => {
                Some(receipts)
            }
            _ => None,
        });
        receipts.unwrap_or_default()
    }
}

/// Unencrypted fields that the envelope's signature covers.
///
/// They are the last wrapped key, for a device id that nobody has. The devices of a federation are
/// upgraded at different times, and one that does not know the header still reads the message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Header {
    pub id: HeaderId,
    /// Set in a resend.
    pub original_key: Option<MessageKey>,
    /// Lets the recipient start a session with the sending device without that device's home.
    pub fallback_key: EncryptionKey,
    /// Absent if an earlier envelope may have carried the message.
    pub token: Option<RepairToken>,
}

impl Header {
    /// `key` is that of the header's envelope.
    pub fn to_original(self, key: MessageKey) -> Original {
        Original { id: self.id, key: self.original_key.unwrap_or(key) }.replace_future_key(key)
    }

    pub fn to_wrapped_key(self, previous_key: MessageKey) -> WrappedKey {
        let (session_tag, message) = (get_key_suffix(previous_key), encode(&self).into());
        WrappedKey { device: HEADER_DEVICE, session_tag, message_type: HEADER_VERSION, message }
    }
}

/// Optional fields, each in a wrapped key like the header's and before it.
#[derive(Serialize, Deserialize)]
pub(crate) enum Extension {
    Receipts(Vec<ReadReceipt>),
    /// Replaces the notice in the ciphertext, which is [`Notice::EMPTY`].
    Notice(Notice),
    /// The sessions of this envelope that the sender may delete before it reads a reply.
    TransientSessions(Vec<SessionTag>),
    /// The [`Notice::Replayed`] names no message that was only requested.
    OnlyShownIds,
    /// The addressees of these [`Purpose::Copies`] for which the sender has no session and no prekey.
    UnreachableDevices(Vec<DeviceId>),
    /// The ids that the message has under the other forms of its idempotency key.
    AliasIds([HeaderId; 2]),
    /// Those of a [`Purpose::Message`], unless they are the default.
    Attributes(Attributes),
    /// Those of the messages in these [`Purpose::Copies`] that do not have the default.
    CopiedAttributes(Vec<(HeaderId, Attributes)>),
    /// Makes a [`Purpose::Message`] one to a group.
    Group(GroupHeader),
    /// An encrypted notice about a group's members, beside [`Notice::EMPTY`]. Their envelopes share it.
    GroupNotice(Blob),
    /// The rest of that notice's box, for the recipient's devices.
    GroupNoticeKeys(SealedBox),
    /// An encrypted [`notice::AddressNotice`].
    Addresses(SealedBox),
    /// The encrypted ids of deleted messages, in a [`Purpose::DeviceLink`] without content.
    DeletedIds(SealedBox),
}

impl Extension {
    pub fn to_wrapped_key(&self) -> WrappedKey {
        let message = encode(self).into();
        WrappedKey { device: HEADER_DEVICE, session_tag: [0; 8], message_type: 0, message }
    }
}

/// States that the signing device has shown every message in a range of one incoming flow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReadReceipt {
    /// The flow's sending device.
    pub device: DevicePrefix,
    /// The sender's incarnation, within which the flow's keys increase.
    pub incarnation: u32,
    pub first_key: MessageKey,
    pub last_key: MessageKey,
}

/// Identifies a device within its account.
pub(crate) type DevicePrefix = [u8; 8];
pub(crate) type KeySuffix = [u8; 8];

pub(crate) fn get_device_prefix(device: DeviceId) -> DevicePrefix {
    std::array::from_fn(|index| device.0[index])
}

pub(crate) fn get_key_suffix(key: MessageKey) -> KeySuffix {
    std::array::from_fn(|index| key.0[8 + index])
}

/// At most 720 bytes, which the largest message leaves free.
pub(crate) const MAX_ENVELOPE_RECEIPTS: usize = 16;
const HEADER_DEVICE: DeviceId = DeviceId([0; 32]);
/// The header's `message_type`.
const HEADER_VERSION: usize = 1;

/// Proves that a requester has had a message's first envelope. Resends and offers reveal only the id.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RepairToken([u8; 16]);

impl RepairToken {
    /// Stands for no token in a message that ae6e30d has encrypted for no device.
    pub const INVALID: Self = Self([0; 16]);

    pub fn derive(device_seed: &[u8; 32], id: HeaderId) -> Self {
        let digest = Digest::compute(&[b"vireo/repair-token/1", device_seed, &id.0]);
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// The message that a repair concerns.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Original {
    pub id: HeaderId,
    pub key: MessageKey,
}

impl Original {
    /// Uses the key of the envelope that names this message if the message claims to be later. No relay
    /// has checked its key, which would otherwise keep it the newest of its conversation.
    pub fn replace_future_key(self, envelope_key: MessageKey) -> Self {
        // After a recovery, the key may have led a home's clock that led the next home's.
        let is_future = self.key.timestamp() > envelope_key.timestamp() + 3 * MAX_CLOCK_SKEW;
        Self { key: if is_future { envelope_key } else { self.key }, ..self }
    }
}

/// The content key as an Olm message to one device.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WrappedKey {
    pub device: DeviceId,
    pub session_tag: SessionTag,
    /// 0 for a prekey message, 1 for a normal one.
    pub message_type: usize,
    pub message: Blob,
}

/// The first 8 bytes of an Olm session's base key.
pub(crate) type SessionTag = [u8; 8];
