//! The events that drive a partition.

use vireo_protocol::attachment::ChunkQuery;
use vireo_protocol::{
    AccountId, AccountRequest, ApiError, CommittedRoute, DeviceId, ErrorCode, InitialSettings,
    KeyQuery, MoveOrRecover, PeerMessage, Placement, PullResult, Register, RelayId, Route,
    SignatureChecks, Signed, Verdict, Verify,
};

use crate::partition::{SLOT_COUNT, get_slot, get_slot_owner};
use crate::placement::add_row_checks;
use crate::recipient::ReplyAddress;
use crate::{AdminQuery, Output};

/// Chosen by the runtime and echoed in the one reply to a request.
pub type RequestId = u64;

/// An event for a partition.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// A request of a device that has proved possession of its key. The partition checks that the
    /// device belongs to the account, so `GetAccount` completes a login.
    Request {
        /// Echoed in [`Output::Reply`].
        request_id: RequestId,
        /// The account that the device acts for.
        account: AccountId,
        /// The authenticated device.
        device: DeviceId,
        /// The request.
        request: AccountRequest,
    },
    /// A registration, move or recovery that this relay's policy admits. The reply comes when it
    /// has completed or failed, or after about a second with its progress.
    Place {
        /// Echoed in [`Output::Reply`].
        request_id: RequestId,
        /// The request.
        placement: Placement,
        /// The settings with which a recovered account starts.
        settings: Option<Box<Signed<InitialSettings>>>,
    },
    /// Like `Place`, for a move that may become a recovery.
    MoveOrRecover {
        /// Echoed in [`Output::Reply`].
        request_id: RequestId,
        /// The request.
        request: Box<MoveOrRecover>,
    },
    /// A query for the keys of an account at this relay. For another account the reply is `moved`.
    GetKeys {
        /// Echoed in [`Output::Reply`].
        request_id: RequestId,
        /// The query.
        query: KeyQuery,
    },
    /// Like `GetKeys`, for a chunk of an attachment. It has no order with the owner's other inputs.
    GetChunk {
        /// Echoed in [`Output::Reply`].
        request_id: RequestId,
        /// The query.
        query: ChunkQuery,
        /// Whether a device of the owner asks.
        is_owner: bool,
    },
    /// Asks whether `account` is at this relay, is open and accepts messages from `sender`. Changes nothing.
    CheckEphemeral {
        /// Echoed in [`Output::Reply`].
        request_id: RequestId,
        /// The sender or the recipient of an ephemeral message.
        account: AccountId,
        /// Its sender.
        sender: AccountId,
    },
    /// A message from a relay, possibly this one. Pass an `OfferMove` only if policy admits it.
    Peer {
        /// The relay that the link authenticated.
        peer: RelayId,
        /// The message.
        message: PeerMessage,
    },
    /// The result of an [`Output::LookUp`].
    LookedUp {
        /// The id of the lookup.
        lookup_id: u64,
        /// The account of the lookup.
        account: AccountId,
        /// The result.
        result: LookupResult,
    },
    /// The value of a register after an [`Output::Directory`] operation. A failed operation needs
    /// no input and no retry: the partition repeats it.
    Register {
        /// The account of the operation.
        account: AccountId,
        /// The value, or none if the account is not registered.
        register: Option<Register>,
    },
    /// The directory reports a claim on an account whose home is, or was, this relay.
    Claim(Signed<Route>),
    /// The directory has a route that may have been committed while this relay was taken over.
    Departure(CommittedRoute),
    /// Answered with [`crate::AdminResponse::Barrier`] after every earlier `Claim` and `Departure` of
    /// the partition has been handled. They are therefore durable when the answer is released.
    Barrier {
        /// Echoed in [`Output::AdminReply`].
        request_id: RequestId,
    },
    /// For every partition: messages to or from the peer may have been lost, or its link has become
    /// unreachable. Also serves as "retry now".
    LinkChanged(RelayId),
    /// For every partition: the link to the peer has come up or has credit again.
    CreditAvailable(RelayId),
    /// An operator's query.
    Admin {
        /// Echoed in [`Output::AdminReply`].
        request_id: RequestId,
        /// The query.
        query: AdminQuery,
    },
}

/// The result of a route lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LookupResult {
    /// A route of the account, possibly stale.
    Found(CommittedRoute),
    /// A linearizable read that started after the lookup was requested found no such account.
    NotFound,
    /// The directory did not answer.
    Failed,
}

impl Input {
    /// Returns which of `partition_count` partitions handles the input, or none if each does.
    pub fn get_partition_index(&self, partition_count: usize) -> Option<usize> {
        let slot = match self {
            // The result returns to the partition that asked, which need not hold the account.
            Self::LookedUp { lookup_id, .. } => (*lookup_id % SLOT_COUNT as u64) as u8,
            _ => get_slot(self.account()?),
        };
        Some(get_slot_owner(slot, partition_count))
    }

    /// Returns the account that the input concerns, if there is one.
    pub fn account(&self) -> Option<AccountId> {
        match self {
            Self::Request { account, .. }
            | Self::CheckEphemeral { account, .. }
            | Self::LookedUp { account, .. }
            | Self::Register { account, .. } => Some(*account),
            Self::Place { placement, .. } => Some(placement.route.account),
            Self::MoveOrRecover { request, .. } => Some(request.move_route.account),
            Self::GetChunk { query, .. } => Some(query.owner),
            Self::GetKeys { query, .. } => Some(query.account),
            Self::Peer { message, .. } => Some(message.get_target_account()),
            Self::Claim(route) => Some(route.account),
            Self::Departure(route) => Some(route.account),
            Self::Admin { query, .. } => query.account(),
            Self::LinkChanged(_) | Self::CreditAvailable(_) | Self::Barrier { .. } => None,
        }
    }

    /// Returns the answer, if one is due, for an input that is not handled because of `error`,
    /// such as an invalid signature or overload.
    pub fn create_refusal(&self, error: ApiError) -> Option<Output> {
        let is_damaged = error.code == ErrorCode::DataDamaged;
        match *self {
            Self::Request { request_id, .. }
            | Self::Place { request_id, .. }
            | Self::MoveOrRecover { request_id, .. }
            | Self::CheckEphemeral { request_id, .. }
            | Self::GetChunk { request_id, .. }
            | Self::GetKeys { request_id, .. } => {
                Some(Output::Reply { request_id, result: Err(error) })
            }
            Self::Admin { request_id, .. } => {
                Some(Output::AdminReply { request_id, result: Err(error) })
            }
            Self::Peer { peer, message: PeerMessage::FlowRequest(ref request) } => {
                let is_retryable = is_damaged || error.code.is_retryable();
                let verdict = if is_retryable { Verdict::RetryLater } else { Verdict::Refused };
                Some(ReplyAddress::new(peer, request)?.create_reply(verdict))
            }
            Self::Peer { peer, message: PeerMessage::Pull(ref pull) } => {
                is_damaged.then(|| Output::new_pull_reply(peer, pull, PullResult::Damaged))
            }
            _ => None,
        }
    }
}

impl Verify for Input {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        match self {
            Self::Request { request, .. } => request.add_checks(checks),
            Self::MoveOrRecover { request, .. } => request.add_checks(checks),
            Self::Place { placement, settings, .. } => {
                placement.add_checks(checks);
                settings.iter().for_each(|settings| settings.add_checks(checks));
            }
            Self::Peer { message, .. } => {
                message.add_checks(checks);
                add_row_checks(message, checks);
            }
            // A redirect forwards these signatures, but the link has authenticated the directory.
            Self::LookedUp { result: LookupResult::Found(route), .. } => {
                checks.add_route_evidence(route)
            }
            Self::Register { register, .. } => register.add_checks(checks),
            Self::Claim(route) => route.add_checks(checks),
            Self::Departure(route) => route.add_checks(checks),
            Self::GetKeys { .. }
            | Self::GetChunk { .. }
            | Self::CheckEphemeral { .. }
            | Self::LookedUp { .. }
            | Self::LinkChanged(_)
            | Self::CreditAvailable(_)
            | Self::Barrier { .. }
            | Self::Admin { .. } => {}
        }
    }
}
