//! The rows of an account that one relay sends to another in a move.
//!
//! They are part of the protocol, whatever layout a relay stores them in.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use strum::FromRepr;

use crate::{
    Digest, ExpiryReason, Extensions, MessageKey, MessageStatus, Prekey, RelayId, RouteRank, Row,
    Signature, Signed, Timestamp, encode,
};

/// The first byte of [`Row::key`]. Each variant names the rest of the key, if any, and the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
pub enum RowKind {
    /// [`Header`].
    Header = 0,
    /// `Signed<DeviceList>`.
    Devices = 1,
    /// `Vec<Signed<Route>>`.
    StandbyRoutes = 2,
    /// `Vec<(DeviceId, PushSubscription)>`.
    PushSubscriptions = 3,
    /// By device: [`DeviceCursor`].
    Cursors = 4,
    /// By device: [`DevicePrekeys`].
    Prekeys = 5,
    /// By blocked account: an empty value.
    BlockedSenders = 6,
    /// By message key: [`KeyRecord`].
    KeyRecords = 7,
    /// By recipient and device: [`OutgoingFlow`].
    OutgoingFlows = 8,
    /// By sender and device: [`FlowRecord`].
    FlowRecords = 9,
    /// By recipient, device and message key: an unresolved `Envelope`.
    Outbox = 10,
    /// By big-endian position: `TimelineEntry`.
    Timeline = 11,
    /// By device: the last position that it may not read, a `u64`.
    ReadFloors = 12,
    /// `Signed<StandbyPolicy>`.
    StandbyPolicy = 13,
    /// By sender, device and message key: [`IndexedMessage`].
    MessageIndex = 14,
    /// `Vec<BlockChange>`. Needs protocol version 4.
    BlockChanges = 15,
    /// By attachment id: [`crate::attachment::StoredAttachment`]. This and the next need protocol version 4.
    Attachments = 16,
    /// By attachment id and big-endian `u32` index: the ciphertext, a `Blob`.
    AttachmentChunks = 17,
}

/// The digest of a transfer before its first chunk.
pub const INITIAL_DIGEST: Digest = Digest([0; 32]);

/// Returns the digest of a transfer after a chunk of `rows`.
pub fn extend_digest(digest: Digest, rows: &[Row]) -> Digest {
    Digest::compute(&[&digest.0, &encode(rows)])
}

/// The counters, floors and flags of an account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The position of the newest timeline entry.
    pub last_position: u64,
    /// Timeline entries up to this position have been deleted.
    pub trimmed_position: u64,
    /// The size of the retained timeline entries.
    pub timeline_bytes: u64,
    /// The number of unresolved messages.
    pub outbox_count: u64,
    /// The size of the unresolved messages.
    pub outbox_bytes: u64,
    /// The number of flow records.
    pub flow_record_count: u64,
    /// The number of blocked senders.
    pub blocked_sender_count: u64,
    /// No key record is above this key.
    pub highest_key: MessageKey,
    /// The highest key whose record has been deleted.
    pub key_floor: MessageKey,
    /// The highest key of any deleted flow record.
    pub flow_floor: MessageKey,
    /// Whether a device has a wake-up endpoint.
    pub has_push_subscriptions: bool,
    /// Whether the account refuses new messages.
    pub is_closed: bool,
    /// When the `Expiry`, `Collect`, `Trim` and `Resume` timers are due. Reset by a move.
    pub timers: [Option<Timestamp>; 4],
    /// Needs protocol version 4.
    pub extensions: Extensions<HeaderExtension>,
}

impl Header {
    /// Returns when a home first saw the account closed.
    pub fn get_closure_time(&self) -> Option<Timestamp> {
        self.extensions.iter().find_map(|extension| match *extension {
            HeaderExtension::ClosedAt(time) => Some(time),
            _ => None,
        })
    }

    /// Returns the account key's signature of its [`crate::AccountClosure`].
    pub fn get_closure_signature(&self) -> Option<Signature> {
        self.extensions.iter().find_map(|extension| match *extension {
            HeaderExtension::ClosureSignature(signature) => Some(signature),
            _ => None,
        })
    }

    /// Returns when the account's content was last erased, unless its user has moved it since.
    pub fn get_erasure_time(&self) -> Option<Timestamp> {
        self.extensions.iter().find_map(|extension| match *extension {
            HeaderExtension::ErasedAt(time) => Some(time),
            _ => None,
        })
    }

    /// Replaces or removes [`HeaderExtension::ErasedAt`].
    pub fn set_erasure_time(&mut self, time: Option<Timestamp>) {
        self.extensions.0.retain(|extension| !matches!(extension, HeaderExtension::ErasedAt(_)));
        self.extensions.0.extend(time.map(HeaderExtension::ErasedAt));
    }

    /// Returns none if the account has no attachment.
    pub fn get_attachment_usage(&self) -> Option<AttachmentUsage> {
        self.extensions.iter().find_map(|extension| match *extension {
            HeaderExtension::Attachments(usage) => Some(usage),
            _ => None,
        })
    }

    /// Returns what the account's attachments take of its quota.
    pub fn get_attachment_bytes(&self) -> u64 {
        self.get_attachment_usage().map_or(0, |usage| usage.byte_count)
    }

    /// Replaces [`HeaderExtension::Attachments`], or removes it if `usage` has no bytes.
    pub fn set_attachment_usage(&mut self, usage: AttachmentUsage) {
        self.extensions.0.retain(|extension| !matches!(extension, HeaderExtension::Attachments(_)));
        self.extensions
            .0
            .extend((usage.byte_count > 0).then_some(HeaderExtension::Attachments(usage)));
    }

    /// Returns whether the account keeps only its keys and its deduplication state.
    pub fn is_erased(&self) -> bool {
        self.get_erasure_time().is_some()
    }
}

/// The optional fields of a [`Header`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeaderExtension {
    /// See [`Header::get_closure_time`].
    ClosedAt(Timestamp),
    /// See [`Header::get_erasure_time`].
    ErasedAt(Timestamp),
    /// See [`Header::get_attachment_usage`].
    Attachments(AttachmentUsage),
    /// See [`Header::get_closure_signature`].
    ClosureSignature(Signature),
}

/// The total of an account's attachments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentUsage {
    /// What they take of the quota.
    pub byte_count: u64,
    /// When the `Sweep` timer is due. Reset by a move.
    pub sweep_at: Option<Timestamp>,
}

/// A device's progress through the timeline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceCursor {
    /// The highest timeline position that the device has acknowledged.
    pub acknowledged_position: u64,
    /// The time of its last login or acknowledgement, to within a day.
    pub last_active_at: Timestamp,
}

/// The prekeys of a device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevicePrekeys {
    /// The sequence number of the last applied upload.
    pub upload_sequence: Option<u64>,
    /// The unclaimed keys, oldest first.
    pub one_time_keys: VecDeque<Signed<Prekey>>,
    /// The key that no claim consumes.
    pub fallback_key: Option<Signed<Prekey>>,
}

/// The sender's record of a saved message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    /// A prefix of the content digest. Only the account's own devices can attempt a collision.
    pub digest: [u8; 12],
    /// Never `Overdue`, which is derived from the clock.
    pub status: MessageStatus,
    /// Replaces the deadline as the time of collection, if the verdict came after it.
    pub retain_until: Option<Timestamp>,
}

/// The sender's state of a flow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutgoingFlow {
    /// The highest saved key.
    pub last_key: MessageKey,
    /// No unresolved message is at or below this key. Scans start above it, past deleted rows.
    pub resolved_through: MessageKey,
    /// The unresolved messages at or below this key may have reached `destination`'s incarnation.
    /// The others have never been transmitted.
    pub transmitted_through: MessageKey,
    /// The number of unresolved messages.
    pub pending_count: u64,
    /// The newest known route of the recipient.
    pub destination: Option<Destination>,
}

impl OutgoingFlow {
    /// Stands for the peer of flows without a destination. No usable key pair has this public key.
    pub const UNROUTED_PEER: RelayId = RelayId([0; 32]);
    /// Replaces an imported destination's home that is no known relay, until a lookup finds the
    /// route. It is a separate queue, so that such flows do not delay the unrouted ones.
    pub const UNKNOWN_PEER: RelayId = {
        // The neutral point, which is no usable public key either.
        let mut key = [0; 32];
        key[0] = 1;
        RelayId(key)
    };

    /// Returns false for the two placeholders, which have no link.
    pub fn is_relay(peer: RelayId) -> bool {
        peer != Self::UNROUTED_PEER && peer != Self::UNKNOWN_PEER
    }

    /// Returns the destination's home, or `UNROUTED_PEER`.
    pub fn peer(&self) -> RelayId {
        self.destination.map_or(Self::UNROUTED_PEER, |destination| destination.home)
    }
}

/// An unsigned copy of a recipient's route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// The route's rank.
    pub rank: RouteRank,
    /// The recipient's incarnation.
    pub incarnation: u64,
    /// The recipient's home.
    pub home: RelayId,
}

/// The recipient's record of a message that its timeline retains. A message may lack one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexedMessage {
    /// The flow's `delivered_through` before this message. No key between the two was appended.
    pub previous_key: MessageKey,
    /// The position of its entry.
    pub position: u64,
    /// The size of the envelope.
    pub byte_count: u32,
}

/// The recipient's state of a flow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowRecord {
    /// The highest key that was appended.
    pub delivered_through: MessageKey,
    /// No key up to this one will be appended.
    pub cancelled_through: MessageKey,
    /// Why `cancelled_through` was last raised, if not by a `Cancel`.
    pub refusal_reason: Option<ExpiryReason>,
    /// The highest rank of the sender's route that has written this record.
    pub sender_route_rank: RouteRank,
}

impl FlowRecord {
    /// Returns the highest key that was appended or cancelled.
    pub fn highest_key(&self) -> MessageKey {
        self.delivered_through.max(self.cancelled_through)
    }
}
