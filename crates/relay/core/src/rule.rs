//! The protocol rules, named for metrics and for the simulator's coverage report.

use strum::{IntoStaticStr, VariantArray};

/// One branch of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Rule {
    /// A submit named another incarnation of its account.
    SubmitStaleIncarnation,
    /// A submit repeated a saved key with the same content.
    SubmitRepeated,
    /// A submit repeated a saved key with different content.
    SubmitConflict,
    /// A submitted key was at or below the key floor, or a key of an earlier incarnation.
    SubmitTooOld,
    /// A submitted key was over 5 minutes in the future.
    SubmitInFuture,
    /// A submitted key was not above its flow's last key.
    SubmitOutOfOrder,
    /// A submit named a predecessor that was not saved.
    SubmitAfterNotSaved,
    /// A submit found the account closed.
    SubmitAccountClosed,
    /// A submit found the account suspended by the operator.
    SubmitAccountSuspended,
    /// A submit found the outbox full.
    SubmitOverQuota,
    /// A submit found the clock untrusted or the disk nearly full.
    SubmitSuspended,
    /// A message was saved.
    SubmitSaved,
    /// A request concerned an account that has left.
    AccountMoved,
    /// A request concerned an account that is changing home.
    AccountMoving,
    /// A request concerned an account that this relay has never hosted.
    AccountUnknown,
    /// A request arrived while the relay had no lease.
    LeaseMissing,
    /// A flow request was invalid or did not come from the sender's newest known home.
    PeerRefused,
    /// A flow request waited for a lookup of its sender.
    SenderLookedUp,
    /// The directory did not answer, so a request was checked against its flow record alone.
    SenderAssumed,
    /// A flow request was answered with `retry_later`, because its sender could not be looked up.
    SenderDeferred,
    /// A flow request without the signatures of its route was answered `RouteUnknown`.
    SenderRouteUnknown,
    /// A flow request named another incarnation of the recipient.
    IncarnationMismatch,
    /// A delivery repeated an appended message.
    DeliverRepeated,
    /// A delivery repeated a cancelled message.
    DeliverCancelled,
    /// A delivery preceded its predecessor.
    DeliverOutOfOrder,
    /// A delivered key was at or below the flow floor.
    DeliverBelowFloor,
    /// A delivery was answered with `retry_later`.
    DeliverDeferred,
    /// A delivery expired because the sender is blocked or the account is closed.
    DeliverRefused,
    /// A message was appended to a timeline.
    DeliverAppended,
    /// A cancellation was early.
    CancelDeferred,
    /// A cancellation was committed.
    CancelAccepted,
    /// The home asked a sender's home to confirm that a flow is resolved.
    RetireRequested,
    /// The sender's home confirmed that a flow is resolved.
    RetireConfirmed,
    /// The sender's home had an unresolved message in a flow to be retired.
    RetireWithheld,
    /// A flow record was deleted.
    FlowRetired,
    /// A recovered sender's home learned the highest key that a flow has delivered.
    FlowProbed,
    /// A `Deliver` was sent.
    Transmitted,
    /// A `Deliver` was sent for a message that had been sent before.
    Retransmitted,
    /// A peer did not answer a flow's requests in time.
    FlowTimedOut,
    /// A `moved` verdict changed a flow's destination.
    Redirected,
    /// The sender's home committed `delivered`.
    ResolvedDelivered,
    /// The sender's home committed `expired`.
    ResolvedExpired,
    /// The sender's home committed `unknown`.
    ResolvedUnknown,
    /// Messages expired without ever having been transmitted.
    ExpiredLocally,
    /// Untransmitted messages expired early, because of a suspension, a block or an erasure.
    Withdrawn,
    /// A key record was deleted.
    KeyCollected,
    /// A flow's last key was deleted.
    LastKeyCollected,
    /// An acknowledged timeline entry was deleted.
    TimelineTrimmed,
    /// An account was registered here.
    Registered,
    /// An account was offered to another relay under its standby policy or a standby route.
    MoveOffered,
    /// A chunk was exported while the account was active.
    ChunkPreCopied,
    /// An account was fenced for a move.
    Fenced,
    /// The source asked the directory to abort a move.
    MoveAborting,
    /// A fenced account became active again.
    Unfenced,
    /// An account's last chunk was imported.
    Imported,
    /// A complete import was discarded.
    ImportDiscarded,
    /// An import started again because a hop or a takeover had changed its source.
    ImportOvertaken,
    /// An imported account became active.
    MovedIn,
    /// A fenced account was deleted after its move.
    MovedOut,
    /// An account's route version rose without a change of home.
    Renewed,
    /// A claim stopped this relay from serving an account.
    ClaimRecorded,
    /// A recovered account became active.
    Recovered,
    /// An account's data became read-only.
    Archived,
    /// The erasure of an account's content started.
    Erased,
}

impl Rule {
    /// Every rule, in discriminant order.
    pub const ALL: &'static [Self] = Self::VARIANTS;

    /// Returns the rule's name in snake case.
    pub fn name(self) -> &'static str {
        self.into()
    }
}
