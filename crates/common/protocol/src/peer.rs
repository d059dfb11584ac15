//! Messages between relays. Each is safe to lose, repeat, reorder or replay.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Blob, CommittedRoute, Digest, Envelope, ExpiryReason, Extensions, FlowId,
    MessageKey, RelayId, Route, RouteRank, Signable, SignatureChecks, Signed, Tag, Verify,
};

/// A message from one relay to another, on a link that authenticates both.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PeerMessage {
    /// From the sender's home to the recipient's home.
    FlowRequest(FlowRequest),
    /// The answer to a `FlowRequest`.
    FlowReply(FlowReply),
    /// The recipient's home asks to delete a flow record. Answered with `ConfirmRetire`, if true.
    Retire {
        /// The flow.
        flow: FlowId,
        /// The recipient's incarnation.
        incarnation: u64,
        /// The highest key of the flow record.
        highest_key: MessageKey,
    },
    /// The destination of a move asks the source for the next chunk.
    Pull(Pull),
    /// The answer to a `Pull`.
    PullReply(PullReply),
    /// A closing home offers an account to another relay.
    OfferMove {
        /// A standby route or a hop to that relay.
        route: Signed<Route>,
        /// Proves that the offering relay is, or was, the home.
        current: Box<CommittedRoute>,
    },
    /// Tells a relay that acts on an older route about a newer one.
    RouteUpdate(CommittedRoute),
}

impl PeerMessage {
    /// Returns the account whose state the receiving relay needs.
    pub fn get_target_account(&self) -> AccountId {
        match self {
            Self::FlowRequest(request) => request.flow().recipient,
            Self::FlowReply(FlowReply { flow, .. }) | Self::Retire { flow, .. } => flow.sender,
            Self::Pull(Pull { route, .. }) | Self::OfferMove { route, .. } => route.account,
            Self::PullReply(reply) => reply.account,
            Self::RouteUpdate(route) => route.account,
        }
    }

    /// Returns whether the message is a `Retire`, or a request of a flow that has waited on disk.
    pub fn is_backlog(&self) -> bool {
        matches!(self, Self::FlowRequest(FlowRequest { backlog: true, .. }) | Self::Retire { .. })
    }

    /// Returns the link credit that the message consumes: nonzero for `Deliver` only.
    pub fn get_credit_bytes(&self) -> usize {
        match self {
            Self::FlowRequest(FlowRequest {
                operation: FlowOperation::Deliver { envelope, .. },
                ..
            }) => envelope.byte_count(),
            _ => 0,
        }
    }
}

impl Verify for PeerMessage {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        match self {
            Self::FlowRequest(request) => {
                if !request.is_route_unsigned() {
                    checks.add_route_evidence(&request.sender_route);
                }
                if let FlowOperation::Deliver { envelope, extensions, .. } = &request.operation {
                    checks.add_tagged_envelope(envelope, extensions.get_tag());
                }
            }
            Self::FlowReply(FlowReply { verdict: Verdict::Moved(route), .. }) => {
                checks.add_route_evidence(route)
            }
            Self::Pull(Pull { route, .. }) => route.add_checks(checks),
            Self::OfferMove { route, current } => {
                route.add_checks(checks);
                checks.add_route_evidence(current);
            }
            Self::PullReply(PullReply { result: PullResult::Chunk(chunk), .. }) => {
                chunk.release.add_checks(checks)
            }
            Self::RouteUpdate(route) => route.add_checks(checks),
            Self::FlowReply(_) | Self::Retire { .. } | Self::PullReply(_) => {}
        }
    }
}

/// An operation on the recipient's record of a flow.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FlowRequest {
    /// Proves that the requesting relay is, or was, the sender's home.
    pub sender_route: CommittedRoute,
    /// The recipient's incarnation, as the requesting relay knows it.
    pub incarnation: u64,
    /// Echoed in the reply, so that the sender can ignore refusals of earlier attempts.
    pub attempt: u32,
    /// If true, the recipient's home may handle other flows' messages first.
    pub backlog: bool,
    /// The operation.
    pub operation: FlowOperation,
}

impl FlowRequest {
    /// Returns the flow of the operation.
    pub fn flow(&self) -> FlowId {
        match &self.operation {
            FlowOperation::Deliver { envelope, .. } => envelope.message.flow,
            FlowOperation::Cancel { flow, .. } | FlowOperation::ConfirmRetire { flow, .. } => *flow,
        }
    }

    /// Returns whether `sender_route` is only a claim, whose signatures are arbitrary.
    pub fn is_route_unsigned(&self) -> bool {
        matches!(&self.operation, FlowOperation::Deliver { extensions, .. }
            if extensions.contains(&DeliverExtension::UnsignedRoute))
    }

    /// Returns the message key of the operation.
    pub fn key(&self) -> MessageKey {
        match &self.operation {
            FlowOperation::Deliver { envelope, .. } => envelope.message.key,
            FlowOperation::Cancel { key, .. } | FlowOperation::ConfirmRetire { key, .. } => *key,
        }
    }
}

/// The operations of a [`FlowRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FlowOperation {
    /// Appends a message to the recipient's timeline, unless it is already resolved.
    Deliver {
        /// The message.
        envelope: Envelope,
        /// The key of the flow's preceding unresolved message, if any.
        previous_key: Option<MessageKey>,
        /// Omitted on a link of protocol version 3.
        extensions: Extensions<DeliverExtension>,
    },
    /// Forbids appending any further message up to an overdue key.
    Cancel {
        /// The flow.
        flow: FlowId,
        /// The highest key to cancel.
        key: MessageKey,
    },
    /// Confirms that no message up to a key is unresolved. Not answered.
    ConfirmRetire {
        /// The flow.
        flow: FlowId,
        /// The `highest_key` of the `Retire`.
        key: MessageKey,
    },
}

impl FlowOperation {
    /// Creates a `Deliver` without extensions.
    pub fn new_deliver(envelope: Envelope, previous_key: Option<MessageKey>) -> Self {
        Self::Deliver { envelope, previous_key, extensions: Extensions::default() }
    }
}

/// The optional fields of a [`FlowOperation::Deliver`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeliverExtension {
    /// The envelope's tag for the recipient's home, as its device has submitted it.
    Tag(Tag),
    /// The link may omit the signatures of `sender_route`. The recipient's home compares that route
    /// with one from its cache or the directory, and otherwise answers `RouteUnknown`.
    UnsignedRoute,
    /// The envelope is a copy of a [`crate::SubmitMany`], so the link may omit the bytes that it has
    /// sent with another. It does not change the verdict.
    SharedBody,
}

impl Extensions<DeliverExtension> {
    /// Returns the envelope's tag.
    pub fn get_tag(&self) -> Option<Tag> {
        self.iter().find_map(|extension| match *extension {
            DeliverExtension::Tag(tag) => Some(tag),
            _ => None,
        })
    }
}

/// The answer to a [`FlowRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FlowReply {
    /// The flow of the request.
    pub flow: FlowId,
    /// The key of the request.
    pub key: MessageKey,
    /// The incarnation of the request.
    pub incarnation: u64,
    /// The attempt of the request. `Delivered` is valid for any, so its highest bit is a flag.
    pub attempt: u32,
    /// The result.
    pub verdict: Verdict,
}

impl FlowReply {
    const OFFLINE_FLAG: u32 = 1 << 31;

    /// Marks a `Delivered` whose recipient has no session, so that its commit may be deferred.
    pub fn mark_recipient_offline(&mut self) {
        self.attempt |= Self::OFFLINE_FLAG;
    }

    /// Returns whether this answers a request of `attempt`.
    pub fn is_for_attempt(&self, attempt: u32) -> bool {
        (self.attempt ^ attempt) & !Self::OFFLINE_FLAG == 0
    }

    /// Returns whether [`Self::mark_recipient_offline`] was applied.
    pub fn is_recipient_offline(&self) -> bool {
        self.verdict == Verdict::Delivered && self.attempt & Self::OFFLINE_FLAG != 0
    }
}

/// The result of a [`FlowRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The message is in the timeline.
    Delivered,
    /// The message is not in the timeline and never will be.
    Expired(ExpiryReason),
    /// The answer to `Cancel`: unresolved messages above `delivered_through` are expired.
    Cancelled {
        /// The highest key that was appended.
        delivered_through: MessageKey,
    },
    /// `previous_key` has not been appended.
    OutOfOrder,
    /// A quota, the clock or the relay's condition prevents a decision for now.
    RetryLater,
    /// The recipient is changing home.
    Moving,
    /// The recipient's home or incarnation is the one in this route.
    Moved(Box<CommittedRoute>),
    /// The request is invalid, or the requesting relay is not the sender's newest known home.
    Refused,
    /// The request must be repeated with the signatures of its route. Needs protocol version 4.
    RouteUnknown,
}

/// A request for one chunk of an account's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pull {
    /// The account's route to the requesting relay, which authorizes the export.
    pub route: Signed<Route>,
    /// A random identifier of this attempt to copy the account.
    pub transfer_id: u64,
    /// The index of the chunk, from 0.
    pub chunk_index: u64,
}

/// The answer to a [`Pull`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PullReply {
    /// The account of the request.
    pub account: AccountId,
    /// The transfer id of the request.
    pub transfer_id: u64,
    /// The chunk index of the request.
    pub chunk_index: u64,
    /// The result.
    pub result: PullResult,
}

/// The result of a [`Pull`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PullResult {
    /// The requested chunk.
    Chunk(Chunk),
    /// The source has no such transfer; the destination starts another.
    Restart,
    /// The route is a standby route and the source has not offered it.
    NotOffered,
    /// The source cannot read part of the account.
    Damaged,
}

/// Changes to apply, in order, to the destination's copy of an account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chunk {
    /// Rows to write or delete.
    pub rows: Vec<Row>,
    /// The approximate size of the account, for progress reports.
    pub estimated_bytes: u64,
    /// Present in the last chunk.
    pub release: Option<Signed<Release>>,
}

/// One row of an account's data.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    /// The table's tag followed by the row's key within the table.
    pub key: Blob,
    /// The encoded value, or none to delete the row.
    pub value: Option<Blob>,
}

/// A home's statement that it has fenced an account and sent all of its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Release {
    /// The account.
    pub account: AccountId,
    /// The rank of the route that is fenced.
    pub rank: RouteRank,
    /// The register's fence epoch when the account was fenced.
    pub fence_epoch: u64,
    /// The current home or its exporter, which signs the release.
    pub source: RelayId,
    /// The next home.
    pub destination: RelayId,
    /// The hash chain over the rows of every chunk.
    pub digest: Digest,
}

impl Signable for Release {
    const DOMAIN: &'static str = "vireo/release/1";

    fn get_signer(&self) -> [u8; 32] {
        self.source.0
    }
}
