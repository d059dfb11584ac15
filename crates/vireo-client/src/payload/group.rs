//! What the envelopes of a group have besides the fields of a one-to-one message.

use serde::{Deserialize, Serialize};
use vireo_protocol::{Blob, EncryptionKey, MessageKey};

use super::DevicePrefix;
use crate::GroupId;

/// Marks a message as one to a group.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GroupHeader {
    pub body: BodyKind,
    /// The encrypted [`GroupLabel`].
    pub label: Blob,
}

/// Who else gets the same ciphertext, and how its content key is wrapped.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum BodyKind {
    /// For one account, exactly like a one-to-one message.
    Single,
    /// For several accounts, with an Olm message for each device.
    Shared,
    /// For the accounts that have the chain, with one Megolm message.
    Chain { id: ChainId, wrapped_key: Blob },
}

/// Names one Megolm session among those of its device.
pub(crate) type ChainId = [u8; 8];

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GroupLabel {
    pub group: GroupId,
    /// The key under which every member shows the message. Each envelope has another.
    pub key: MessageKey,
    pub records: RecordSummary,
    /// That of the sender's addition.
    pub sender_generation: u64,
    /// The highest of any member. A device that was removed in this or a later one has not been added again.
    pub max_generation: u64,
    /// A chain and its Megolm session key, at an index that no message has used.
    pub chain_key: Option<(ChainId, Blob)>,
}

/// Lets two devices compare their membership records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecordSummary {
    pub digest: [u8; 16],
    pub record_count: u64,
}

/// The hash of a membership record without its signature.
pub(crate) type RecordId = [u8; 16];

/// A plaintext that is encrypted for the identity keys of some devices, without a ratchet.
#[derive(Serialize, Deserialize)]
pub(crate) struct SealedBox {
    /// The public half of a key that is used for this plaintext alone.
    pub public_key: EncryptionKey,
    pub wrapped_keys: Vec<(DevicePrefix, Blob)>,
    pub ciphertext: Blob,
}
