//! Verified and decrypted timeline entries. Their encoding is part of the profile format.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vireo_protocol::attachment::AttachmentId;
use vireo_protocol::{
    AccountId, Cursor, DeviceId, ErrorCode, ExpiryReason, MessageKey, MessageStatus, RelayId,
    Timestamp,
};

use crate::{Attachment, ConversationId, GroupId, MessageId};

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
        /// The message's key. After a repair, it is the key of the `Unreadable` entry.
        key: MessageKey,
        /// The plaintext.
        content: Bytes,
        /// The argument of `edit_message` and `delete_message`.
        id: MessageId,
        /// When a disappearing message is deleted, on the home's clock.
        expires_at: Option<Timestamp>,
        /// Whether the sender asks for no notification.
        is_silent: bool,
        /// Set if the message is to a group, of which this device knows the sender as a member.
        group: Option<GroupId>,
        /// The arguments of `download_attachment`.
        attachments: Vec<Attachment>,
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
    /// A message from this account may or may not have been delivered: a home was lost, or has
    /// dropped the outcome.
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
    /// A message that failed verification or that this device cannot decrypt. In the second case
    /// a `Message` or a `RepairFailed` with the same key follows.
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
    /// The home refused a message from this account, which has left the outbox.
    SendFailed {
        /// The message's recipient.
        recipient: AccountId,
        /// The message's key.
        key: MessageKey,
        /// Its id in the sending device's outbox; `None` if a recovery has lost the first report.
        outbox_id: Option<u64>,
        /// The refusal.
        reason: ErrorCode,
    },
    /// A device of `recipient` cannot read a delivered message, and no resend follows. Both
    /// accounts get this entry. If the sender's conversation with `recipient` lacks `key`, its entry
    /// is only that account's claim.
    RepairFailed {
        /// The message's sender.
        sender: AccountId,
        /// The message's recipient.
        recipient: AccountId,
        /// The message's key.
        key: MessageKey,
        /// The cause.
        reason: RepairFailure,
    },
    /// A position that the library has used for itself: a request to resend, a repeated message,
    /// or the outcomes of sent messages. Applications ignore it.
    Control,
    /// This account's device list has changed, other than by a link.
    DevicesChanged {
        /// The devices that are now active.
        added: Vec<DeviceId>,
        /// The devices that were revoked or replaced.
        removed: Vec<DeviceId>,
    },
    /// This device's conversations may lack messages that `device` of this account has sent: this
    /// profile was restored from a backup, the home had no space for the copies, or `device` did not
    /// know of this device yet.
    SentMessagesMissing {
        /// The sending device, which may be this one.
        device: DeviceId,
        /// A key whose timestamp locates the gap.
        key: MessageKey,
    },
    /// A device of this account has sent messages again, at the request of a device of their recipient.
    Resent {
        /// The messages' recipient.
        recipient: AccountId,
        /// The requesting device.
        device: DeviceId,
        /// The messages' keys.
        keys: Vec<MessageKey>,
    },
    /// Another device of this account has sent or edited messages. `read_messages` returns their content.
    Sent {
        /// The sending device.
        device: DeviceId,
        /// The messages, which that device reports in batches.
        messages: Vec<SentMessage>,
    },
    /// The author has edited a message to this account. The message itself may follow after a repair.
    Edited {
        /// The author, verified.
        sender: AccountId,
        /// The editing device, verified.
        device: DeviceId,
        /// The key of the edit.
        key: MessageKey,
        /// The new plaintext.
        content: Bytes,
        /// The edited message.
        id: MessageId,
        /// The highest revision applies, and among equal ones the content that sorts last.
        revision: u32,
        /// Set if the edit is to a group.
        group: Option<GroupId>,
    },
    /// A message has been deleted by its author, or for this account by one of its devices. This device
    /// has erased it.
    Deleted {
        /// The message's author.
        sender: AccountId,
        /// The deleted message.
        id: MessageId,
        /// Its key, unless it was deleted before it had one.
        key: Option<MessageKey>,
        /// Whether its author has deleted it for both accounts.
        is_for_everyone: bool,
    },
    /// Replaces the `Message` and `Edited` entries of a message that is deleted or has disappeared.
    Erased {
        /// The message's author.
        sender: AccountId,
        /// The key of the replaced entry.
        key: MessageKey,
        /// The message.
        id: MessageId,
    },
    /// A drain or a takeover has moved the account. One entry covers the moves that happened while
    /// no device was connected.
    HomeChanged {
        /// The new home, whose operator sees the account's metadata.
        home: RelayId,
        /// The last one that the reporting device knew.
        previous_home: Option<RelayId>,
    },
    /// An admin has added this account to a group. Answer with `accept_group` or `leave_group`.
    GroupInvitation {
        /// The group.
        group: GroupId,
        /// Its name, which its owner has chosen.
        name: String,
        /// The admin, verified.
        inviter: AccountId,
    },
    /// The members or admins of a group have changed in this device's view.
    GroupChanged {
        /// The group.
        group: GroupId,
        /// The changes, in the order in which this device has applied them.
        changes: Vec<GroupChange>,
    },
    /// A member has written to a group after this account's addition, and before it knew of that. It does not
    /// send those messages again.
    GroupMessagesMissing {
        /// The group.
        group: GroupId,
        /// The member, verified.
        sender: AccountId,
        /// The key of the last such message of one of its devices.
        key: MessageKey,
    },
    /// A message to a group is not shown, because its sender is no member in this device's view. It may have been
    /// sent just before that sender's removal.
    GroupMessageRefused {
        /// The group.
        group: GroupId,
        /// The sending account, verified.
        sender: AccountId,
        /// The key of its envelope.
        key: MessageKey,
    },
    /// A valid binding gives a pinned address to another account, which only a faulty or restored directory
    /// causes. The pin stays.
    AddressConflict {
        /// The address.
        address: crate::Address,
        /// The account to which it still resolves.
        pinned: AccountId,
        /// The other account.
        claimant: AccountId,
    },
    /// A device could not download an attachment that this account has sent, because that has expired or is lost.
    /// An upload with `restored_attachment` makes it available again.
    AttachmentUnavailable {
        /// The device's account, verified.
        recipient: AccountId,
        /// The attachment.
        attachment: AttachmentId,
    },
}

impl EntryKind {
    /// Returns the id of the received or deleted message that this entry concerns.
    pub fn get_message_id(&self) -> Option<MessageId> {
        match *self {
            Self::Message { id, .. }
            | Self::Edited { id, .. }
            | Self::Deleted { id, .. }
            | Self::Erased { id, .. } => Some(id),
            _ => None,
        }
    }

    /// Returns the group that this entry concerns.
    pub fn get_group(&self) -> Option<GroupId> {
        match *self {
            Self::Message { group, .. } | Self::Edited { group, .. } => group,
            Self::GroupInvitation { group, .. }
            | Self::GroupChanged { group, .. }
            | Self::GroupMessagesMissing { group, .. }
            | Self::GroupMessageRefused { group, .. } => Some(group),
            _ => None,
        }
    }

    /// Returns the sender and the key of an entry that a message's content has caused.
    pub(crate) fn get_content_key(&mut self) -> Option<(AccountId, &mut MessageKey)> {
        match self {
            Self::Message { sender, key, .. }
            | Self::Edited { sender, key, .. }
            | Self::Erased { sender, key, .. } => Some((*sender, key)),
            _ => None,
        }
    }

    pub(crate) fn erase_content(&mut self) {
        if let Self::Message { sender, key, id, .. } | Self::Edited { sender, key, id, .. } = *self
        {
            *self = Self::Erased { sender, key, id };
        }
    }
}

/// One message of an [`EntryKind::Sent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SentMessage {
    /// The sent or edited message.
    pub id: MessageId,
    /// The receiving account or group.
    pub recipient: ConversationId,
    /// The key of the message, or of the edit.
    pub key: MessageKey,
    /// Whether the device has edited the message.
    pub is_edit: bool,
}

/// One change of an [`EntryKind::GroupChanged`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupChange {
    /// Who has made the change, verified. It is the owner if the change follows from a demotion or a revocation.
    pub author: AccountId,
    /// The account that it concerns.
    pub account: AccountId,
    /// What has happened to that account.
    pub kind: GroupChangeKind,
}

/// The kind of a [`GroupChange`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupChangeKind {
    /// It has become a member.
    Added,
    /// It has been removed.
    Removed,
    /// It has left.
    Left,
    /// It has become an admin.
    Promoted,
    /// It is no longer an admin, and still a member.
    Demoted,
    /// Its removal has become void, because the signer has lost its authority. The author has seen that removal,
    /// and sends it nothing until an admin adds it again.
    Disputed,
}

/// Why an unreadable message is not sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RepairFailure {
    /// The sending device has deleted the message, or was restored from an earlier backup.
    #[error("the sending device no longer has it")]
    NotStored,
    /// The message is older than 30 days.
    #[error("it is too old to be sent again")]
    TooOld,
    /// The requesting device is revoked, the message was read before that device was added, or it
    /// has been resent too often.
    #[error("the receiving device may not request it")]
    NotPermitted,
    /// The sending device is revoked or replaced, or its account is closed.
    #[error("the sending device is no longer active")]
    SenderGone,
    /// The sending device has not answered any request.
    #[error("the sending device did not answer")]
    Unanswered,
    /// One account has blocked the other or is closed.
    #[error("one account has blocked the other or is closed")]
    Undeliverable,
    /// The recipient has lost its home or a device, and no remaining device confirms that it has
    /// shown the message. A lost device may have. Only the sending account gets this entry.
    #[error("the recipient has lost its home or a device, and may not have read it")]
    Unconfirmed,
    /// The device had read the entry before its profile was restored, or another device had before this
    /// one was added. Only the receiving device gets this entry.
    #[error("it was read before this profile was restored or created")]
    AlreadyRead,
}

/// What this device knows about the outcome of a sent message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SentStatus {
    /// No outcome is known yet.
    Pending,
    /// The message is in the recipient's timeline.
    Delivered,
    /// The message will never be delivered.
    Expired(ExpiryReason),
    /// The outcome was lost with a relay, or the home dropped it and the timeline does not imply it.
    Unknown,
    /// The home refused the message.
    Refused(ErrorCode),
    /// The message was delivered, and a device of the recipient cannot read it.
    Unreadable(RepairFailure),
}

impl From<MessageStatus> for SentStatus {
    fn from(status: MessageStatus) -> Self {
        match status {
            MessageStatus::Pending | MessageStatus::Overdue => Self::Pending,
            MessageStatus::Delivered => Self::Delivered,
            MessageStatus::Expired(reason) => Self::Expired(reason),
            MessageStatus::Unknown => Self::Unknown,
        }
    }
}

/// Precedes every entry.
pub(crate) const START_CURSOR: Cursor = Cursor { incarnation: 1, position: 0 };
