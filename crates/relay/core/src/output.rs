//! The effects that a partition requests.

use vireo_protocol::{
    AccountId, AccountResponse, ApiError, DeviceId, FlowId, MessageKey, MessageStatus, PeerMessage,
    Pull, PullReply, PullResult, PushSubscription, RegisterOperation, RelayId, TimelineEntry,
};
use vireo_state::ReadError;

use crate::RequestId;

/// An effect to perform once every write that precedes it is durable.
///
/// `Connect`, `LookUp` and `Damage` reveal no state and may be performed at once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Answers a device's request.
    Reply {
        /// The id of the input.
        request_id: RequestId,
        /// The result.
        result: Result<AccountResponse, ApiError>,
    },
    /// Answers an operator's query.
    AdminReply {
        /// The id of the input.
        request_id: RequestId,
        /// The result.
        result: Result<crate::AdminResponse, ApiError>,
    },
    /// Sends a message, opening the link if necessary. It may be dropped.
    Send {
        /// The receiving relay, possibly this one.
        peer: RelayId,
        /// The message.
        message: PeerMessage,
    },
    /// Opens the link to a peer, subject to its backoff. Repeated while messages wait for it.
    Connect(RelayId),
    /// Looks an account's route up in the directory. Answered with [`crate::Input::LookedUp`].
    LookUp {
        /// Echoed in the result.
        lookup_id: u64,
        /// The account.
        account: AccountId,
    },
    /// Executes an operation at the directory's leader. Answered with [`crate::Input::Register`].
    Directory(RegisterOperation),
    /// Pushes a new entry to the account's subscribers.
    Appended {
        /// The account.
        account: AccountId,
        /// The entry.
        entry: TimelineEntry,
    },
    /// Follows `Appended`: wakes those of the devices that are not subscribed.
    Wake {
        /// The account.
        account: AccountId,
        /// The devices that have a wake-up endpoint.
        subscriptions: Vec<(DeviceId, PushSubscription)>,
    },
    /// Pushes a message's final status to the sending device.
    Resolved {
        /// The message's flow.
        flow: FlowId,
        /// The message's key.
        key: MessageKey,
        /// The final status.
        status: MessageStatus,
    },
    /// Ends sessions, because the account has left or the device was revoked.
    CloseSessions {
        /// The account.
        account: AccountId,
        /// The device, or none for every device.
        device: Option<DeviceId>,
        /// The cause to report to the device.
        error: ApiError,
    },
    /// Reports unreadable data to the operator. The operation that read it had no effect.
    Damage(ReadError),
}

impl Output {
    pub(crate) fn new_pull_reply(peer: RelayId, pull: &Pull, result: PullResult) -> Self {
        let Pull { route, transfer_id, chunk_index } = *pull;
        let reply = PullReply { account: route.account, transfer_id, chunk_index, result };
        Self::Send { peer, message: PeerMessage::PullReply(reply) }
    }
}
