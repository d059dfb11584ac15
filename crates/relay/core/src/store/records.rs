//! The values of stored rows. Field and variant order is part of the storage format.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use vireo_protocol::{
    CommittedRoute, ExpiryReason, MessageKey, MessageStatus, Prekey, RelayId, Release, Route,
    Signed, Timestamp,
};

use super::Table;

/// The totals of one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SlotCounters {
    pub next_storage_sequence: u64,
    pub account_count: u64,
    pub pending_message_count: u64,
}

/// This relay's relation to an account. Unlike the account's tables, it does not move.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AccountEntry {
    pub hosting: Option<Hosting>,
    /// A route to this relay whose outcome the register has not yet shown.
    pub pending: Option<Box<PendingRoute>>,
    /// The newest known route to another relay, once the account has left.
    pub tombstone: Option<Box<CommittedRoute>>,
    /// The highest claimed route version. No lower version is served.
    pub claimed_version: u64,
    /// The read-only copies that recoveries elsewhere have left here, by incarnation.
    pub archives: Vec<(u64, super::StorageId)>,
    /// When the `Settle` timer is due.
    pub settle_at: Option<Timestamp>,
}

/// The copy of an account of which this relay is, as far as it knows, the home.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Hosting {
    pub route: CommittedRoute,
    pub storage: super::StorageId,
    /// The register's fence epoch when the account was fenced, if it is fenced.
    pub fence_epoch: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PendingRoute {
    pub route: Signed<Route>,
    /// The copy that becomes active with the route; none for `Renew` and before the first chunk.
    pub storage: Option<super::StorageId>,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Create,
    Renew,
    Copy,
    Imported(Signed<Release>),
    /// Holds the current home once the register has shown it; only then is the claim sent.
    Claim(Option<RelayId>),
}

/// The counters, floors and flags of an account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub last_position: u64,
    /// Timeline entries up to this position have been deleted.
    pub trimmed_position: u64,
    pub timeline_bytes: u64,
    pub outbox_count: u64,
    pub outbox_bytes: u64,
    pub flow_record_count: u64,
    pub blocked_sender_count: u64,
    /// No key record is above this key.
    pub highest_key: MessageKey,
    /// The highest key whose record has been deleted.
    pub key_floor: MessageKey,
    /// The highest key of any deleted flow record.
    pub flow_floor: MessageKey,
    pub has_push_subscriptions: bool,
    pub is_closed: bool,
    /// When the `Expiry`, `Collect`, `Trim` and `Resume` timers are due. Reset by a move.
    pub timers: [Option<Timestamp>; 4],
}

impl Header {
    /// Returns the number of the account's rows in `table`, if the header counts them.
    pub fn count_rows(&self, table: Table) -> Option<u64> {
        match table {
            Table::BlockedSenders => Some(self.blocked_sender_count),
            Table::FlowRecords => Some(self.flow_record_count),
            Table::Outbox => Some(self.outbox_count),
            Table::Timeline => Some(self.last_position - self.trimmed_position),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeviceCursor {
    pub acknowledged_position: u64,
    pub last_active_at: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DevicePrekeys {
    pub upload_sequence: Option<u64>,
    pub one_time_keys: VecDeque<Signed<Prekey>>,
    pub fallback_key: Option<Signed<Prekey>>,
}

/// The sender's record of a saved message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyRecord {
    /// A prefix of the content digest. Only the account's own devices can attempt a collision.
    pub digest: [u8; 12],
    /// Never `Overdue`, which is derived from the clock.
    pub status: MessageStatus,
    /// Replaces the deadline as the time of collection, if the verdict came after it.
    pub retain_until: Option<Timestamp>,
}

/// The sender's state of a flow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutgoingFlow {
    pub last_key: MessageKey,
    /// No unresolved message is at or below this key. Scans start above it, past deleted rows.
    pub resolved_through: MessageKey,
    /// The unresolved messages at or below this key may have reached `destination`'s incarnation.
    /// The others have never been transmitted.
    pub transmitted_through: MessageKey,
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

    pub fn peer(&self) -> RelayId {
        self.destination.map_or(Self::UNROUTED_PEER, |destination| destination.home)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Destination {
    pub version: u64,
    pub incarnation: u64,
    pub home: RelayId,
}

/// The recipient's state of a flow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FlowRecord {
    pub delivered_through: MessageKey,
    pub cancelled_through: MessageKey,
    /// Why `cancelled_through` was last raised, if not by a `Cancel`.
    pub refusal_reason: Option<ExpiryReason>,
    pub sender_route_version: u64,
}

impl FlowRecord {
    pub fn highest_key(&self) -> MessageKey {
        self.delivered_through.max(self.cancelled_through)
    }
}
