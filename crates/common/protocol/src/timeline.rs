//! Timeline entries and message outcomes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Envelope, FlowId, MessageKey, Timestamp};

/// One position of an account's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct TimelineEntry {
    /// The account's incarnation.
    pub incarnation: u64,
    /// The index in the incarnation's timeline, from 1, without gaps.
    pub position: u64,
    /// The home's clock when it appended the entry.
    pub appended_at: Timestamp,
    /// What happened.
    pub event: Event,
}

/// The content of a timeline entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A message to this account.
    Message(Envelope),
    /// A message from this account will never be delivered.
    Expired {
        /// The message's flow.
        flow: FlowId,
        /// The message's key.
        key: MessageKey,
        /// The cause.
        reason: ExpiryReason,
    },
    /// A message from this account was transmitted to a home that was then lost.
    Unknown {
        /// The message's flow.
        flow: FlowId,
        /// The message's key.
        key: MessageKey,
    },
    /// The first entry after a recovery: unread entries of earlier incarnations may be lost.
    /// At any other position, it replaces an entry that a home's disk has lost.
    Reset,
}

/// The status of a saved message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MessageStatus {
    /// Not yet resolved.
    Pending,
    /// Past its deadline; the recipient's home has not yet said whether it was appended.
    Overdue,
    /// In the recipient's timeline.
    Delivered,
    /// Not in the recipient's timeline, and never will be.
    Expired(ExpiryReason),
    /// The outcome was lost with the home of the sender or the recipient.
    Unknown,
}

impl MessageStatus {
    /// Returns whether the status is final.
    pub fn is_resolved(self) -> bool {
        !matches!(self, Self::Pending | Self::Overdue)
    }
}

/// Why a message expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ExpiryReason {
    /// The delivery window ended.
    Deadline,
    /// The recipient is not registered in the federation.
    AccountNotFound,
    /// The recipient has blocked the sender, or its operator has blocked the sender or its home.
    SenderBlocked,
    /// The recipient has closed the account, or its operator has deleted it.
    AccountClosed,
    /// The envelope's signature is invalid. Only a faulty device causes this.
    InvalidSignature,
    /// The sender's operator has suspended or deleted it. This and the later ones need protocol version 4.
    AccountSuspended,
    /// The sender's operator has blocked the recipient or its home.
    RecipientBlocked,
    /// The message is a sent copy, and unread entries fill the timeline's space for those.
    TimelineFull,
}

/// Consecutive entries of a timeline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct TimelinePage {
    /// The incarnation that the positions belong to.
    pub incarnation: u64,
    /// Entries below this position were acknowledged and have been dropped.
    pub first_retained_position: u64,
    /// The position of the newest entry; 0 if there has been none.
    pub last_position: u64,
    /// The entries from the later of the requested and the first retained position.
    pub entries: Vec<TimelineEntry>,
}
