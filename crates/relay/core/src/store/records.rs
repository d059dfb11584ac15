//! The values of stored rows. Field and variant order is part of the storage format.

use serde::{Deserialize, Serialize};
use vireo_protocol::{
    CommittedRoute, Envelope, Extensions, MessageKey, RelayId, Release, Route, Signed, Tag,
    Timestamp,
};

use super::{Header, Table};

/// The totals of one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// When the `RetryPlacement` timer is due.
    pub retry_at: Option<Timestamp>,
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

/// A recovery that replaces the account's pending move at `due_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeferredClaim {
    pub route: Signed<Route>,
    pub storage: super::StorageId,
    pub due_at: Timestamp,
}

/// An unresolved message. A move transfers only its whole envelope.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct OutboxRow {
    /// With a shared body, the ciphertext is only the copy's part.
    pub stored_envelope: Envelope,
    pub extensions: Extensions<OutboxExtension>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum OutboxExtension {
    /// The envelope's tag for the recipient's home.
    Tag(Tag),
    SharedBody(BodyReference),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct BodyReference {
    pub key: MessageKey,
    /// The length of its head and tail, so that resolving a copy does not read them.
    pub byte_count: u32,
}

impl OutboxRow {
    pub fn key(&self) -> MessageKey {
        self.stored_envelope.message.key
    }

    pub fn get_tag(&self) -> Option<Tag> {
        self.extensions.iter().find_map(|extension| match *extension {
            OutboxExtension::Tag(tag) => Some(tag),
            OutboxExtension::SharedBody(_) => None,
        })
    }

    pub fn get_body_reference(&self) -> Option<BodyReference> {
        self.extensions.iter().find_map(|extension| match *extension {
            OutboxExtension::SharedBody(body) => Some(body),
            OutboxExtension::Tag(_) => None,
        })
    }
}

/// Returns the number of the account's rows in `table`, if the header counts them.
pub(crate) fn count_rows(header: &Header, table: Table) -> Option<u64> {
    match table {
        Table::BlockedSenders => Some(header.blocked_sender_count),
        Table::FlowRecords => Some(header.flow_record_count),
        Table::Outbox => Some(header.outbox_count),
        Table::Timeline => Some(header.last_position - header.trimmed_position),
        _ => None,
    }
}
