//! Verified and decrypted timeline entries. Their encoding is part of the profile format.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, Cursor, DeviceId, ExpiryReason, MessageKey, Timestamp};

/// One position of the account's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The entry's incarnation and position. Store it to resume after this entry.
    pub cursor: Cursor,
    /// The home's clock when it appended the entry.
    pub appended_at: Timestamp,
    /// What happened.
    pub kind: EntryKind,
}

/// The content of an [`Entry`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EntryKind {
    /// A message to this account.
    Message {
        /// The sending account, verified.
        sender: AccountId,
        /// The sending device, verified.
        device: DeviceId,
        /// The message's key.
        key: MessageKey,
        /// The plaintext.
        content: Bytes,
    },
    /// A message from this account will never be delivered.
    Expired {
        /// The message's recipient.
        recipient: AccountId,
        /// The message's key.
        key: MessageKey,
        /// The cause.
        reason: ExpiryReason,
    },
    /// A message from this account was transmitted to a home that was then lost.
    Unknown {
        /// The message's recipient.
        recipient: AccountId,
        /// The message's key.
        key: MessageKey,
    },
    /// The first entry after a recovery: unread entries of earlier incarnations may be lost.
    /// At any other position, it replaces an entry that a home's disk has lost.
    Reset,
    /// One of this account's devices gave its keys to a new device.
    DeviceLinked {
        /// The new device.
        device: DeviceId,
    },
    /// A message that failed verification or that this device cannot decrypt.
    Unreadable {
        /// The account that the envelope names, which may not have sent it.
        claimed_sender: AccountId,
        /// The key that the envelope names.
        key: MessageKey,
        /// The check that failed.
        reason: String,
    },
    /// The home dropped the entries up to this position before this device read them.
    Dropped {
        /// The first dropped position.
        first_position: u64,
    },
}

/// Precedes every entry.
pub(crate) const START_CURSOR: Cursor = Cursor { incarnation: 1, position: 0 };
