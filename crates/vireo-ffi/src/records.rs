//! The library's values as UniFFI types. Ids and message keys are their text forms.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use vireo_client::{
    self as client, ConversationId, Cursor, ExpiryReason, MessageKey, MessageStatus,
};

use crate::attachments::Attachment;
use crate::groups::GroupChange;
use crate::messages::SentMessage;

/// A failed call.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub(crate) enum Error {
    /// `code` is stable, such as `key_conflict`; `detail` names the cause.
    #[error("{detail}")]
    Failed { code: String, detail: String },
}

impl From<client::Error> for Error {
    fn from(error: client::Error) -> Self {
        Self::Failed { code: error.to_code(), detail: error.to_string() }
    }
}

pub(crate) fn parse_text<T: FromStr<Err: Display>>(text: &str) -> Result<T, Error> {
    text.parse().map_err(|error: T::Err| client::Error::InvalidArgument(error.to_string()).into())
}

/// A position in the timeline.
#[uniffi::remote(Record)]
pub struct Cursor {
    /// 1, plus 1 for each recovery of the account.
    pub incarnation: u64,
    /// The index in that incarnation, from 1.
    pub position: u64,
}

/// Why a message expired.
#[uniffi::remote(Enum)]
pub enum ExpiryReason {
    Deadline,
    AccountNotFound,
    SenderBlocked,
    AccountClosed,
    InvalidSignature,
    AccountSuspended,
    RecipientBlocked,
    TimelineFull,
}

/// A message to send.
#[derive(uniffi::Record)]
#[cfg_attr(target_family = "wasm", uniffi(input))]
pub(crate) struct Draft {
    /// An account id or a group id.
    pub recipient: String,
    /// At most 244 KiB, or 16 KiB to a group.
    pub content: Vec<u8>,
    /// Any string. Sending again with it returns the original result and sends nothing.
    #[uniffi(default = None)]
    pub idempotency_key: Option<String>,
    /// Every device of both accounts deletes the message this long after it is sent.
    #[uniffi(default = None)]
    pub lifetime: Option<Duration>,
    /// Whether the message causes no push wake-up and is never unread, as for a read receipt.
    #[uniffi(default = false)]
    pub is_silent: bool,
    /// Up to 32 uploaded or received attachments.
    #[uniffi(default = [])]
    pub attachments: Vec<Attachment>,
}

impl TryFrom<Draft> for client::Draft {
    type Error = Error;

    fn try_from(draft: Draft) -> Result<Self, Error> {
        let Draft { recipient, content, idempotency_key, lifetime, is_silent, attachments } = draft;
        Ok(Self {
            recipient: parse_text::<ConversationId>(&recipient)?.to_address(),
            content: content.into(),
            idempotency_key,
            lifetime,
            is_silent,
            attachments: attachments
                .into_iter()
                .map(TryInto::try_into)
                .collect::<Result<_, _>>()?,
        })
    }
}

/// The status of a saved message; the last three are final.
#[derive(uniffi::Enum)]
pub(crate) enum Status {
    Pending,
    Overdue,
    Delivered,
    Expired,
    Unknown,
}

/// A saved message and its status.
#[derive(uniffi::Record)]
pub(crate) struct Outcome {
    key: String,
    status: Status,
    /// Set if the message expired.
    reason: Option<ExpiryReason>,
    /// The argument of `edit_message` and `delete_message`. Set by the calls that send.
    #[uniffi(default = None)]
    message_id: Option<String>,
}

impl From<client::Saved> for Outcome {
    fn from(saved: client::Saved) -> Self {
        Self { message_id: Some(saved.id.to_string()), ..Self::new(saved.key, saved.status) }
    }
}

impl Outcome {
    pub fn new(key: MessageKey, status: MessageStatus) -> Self {
        let (status, reason) = match status {
            MessageStatus::Pending => (Status::Pending, None),
            MessageStatus::Overdue => (Status::Overdue, None),
            MessageStatus::Delivered => (Status::Delivered, None),
            MessageStatus::Expired(reason) => (Status::Expired, Some(reason)),
            MessageStatus::Unknown => (Status::Unknown, None),
        };
        Self { key: key.to_string(), status, reason, message_id: None }
    }
}

/// The result for one draft of a batch: either `saved` or both error fields.
#[derive(uniffi::Record)]
pub(crate) struct SendResult {
    saved: Option<Outcome>,
    error_code: Option<String>,
    error_detail: Option<String>,
}

impl From<client::Result<client::Saved>> for SendResult {
    fn from(result: client::Result<client::Saved>) -> Self {
        Self {
            error_code: result.as_ref().err().map(client::Error::to_code),
            error_detail: result.as_ref().err().map(client::Error::to_string),
            saved: result.ok().map(Outcome::from),
        }
    }
}

/// A decrypted message whose sender has been verified.
#[derive(uniffi::Record)]
pub(crate) struct Message {
    sender: String,
    device: String,
    key: String,
    content: Vec<u8>,
    /// The argument of `delete_message`.
    #[uniffi(default = "")]
    id: String,
    /// When a disappearing message is deleted, on the home's clock since the Unix epoch.
    #[uniffi(default = None)]
    expires_at_ms: Option<u64>,
    /// Whether the sender asks for no notification.
    #[uniffi(default = false)]
    is_silent: bool,
    /// Set if the message is to a group.
    #[uniffi(default = None)]
    group: Option<String>,
    /// The arguments of `download_attachment`.
    #[uniffi(default = [])]
    attachments: Vec<Attachment>,
}

/// The author's edit of a received message.
#[derive(uniffi::Record)]
pub(crate) struct Edit {
    content: Vec<u8>,
    /// The highest revision applies, and among equal ones the content that sorts last.
    revision: u32,
}

/// What a timeline entry reports.
#[derive(uniffi::Enum)]
pub(crate) enum EntryKind {
    Message,
    Expired,
    Unknown,
    Reset,
    DeviceLinked,
    Unreadable,
    Dropped,
    SendFailed,
    RepairFailed,
    Control,
    DevicesChanged,
    SentMessagesMissing,
    Resent,
    Sent,
    Edited,
    Deleted,
    Erased,
    HomeChanged,
    GroupInvitation,
    GroupChanged,
    GroupMessagesMissing,
    GroupMessageRefused,
    AddressConflict,
    AttachmentUnavailable,
}

/// One position of the timeline.
#[derive(uniffi::Record)]
pub(crate) struct Entry {
    /// Store it to resume after this entry.
    cursor: Cursor,
    /// The home's clock when it appended the entry, since the Unix epoch.
    appended_at_ms: u64,
    kind: EntryKind,
    /// Set for the kind `Message`.
    message: Option<Message>,
    /// The message from this account, for the kinds `Expired` and `Unknown`.
    outcome: Option<Outcome>,
    /// That message's recipient, the linked or sending device, why a message is unreadable or failed, the first
    /// dropped position, the new home, the scope of a deletion, the name of an invitation's group, the address that
    /// `sender` claims while it is pinned to `recipient`, or the id of an unavailable attachment.
    detail: Option<String>,
    /// The sender of the message or the invitation that the entry concerns. It is unverified for `Unreadable`.
    #[uniffi(default = None)]
    sender: Option<String>,
    /// The recipient of a message that has failed or was sent again.
    #[uniffi(default = None)]
    recipient: Option<String>,
    /// The key of the message that the entry concerns.
    #[uniffi(default = None)]
    key: Option<String>,
    /// The id that `enqueue` returned, for the kind `SendFailed`.
    #[uniffi(default = None)]
    outbox_id: Option<u64>,
    /// The new devices, for the kinds `DeviceLinked` and `DevicesChanged`.
    #[uniffi(default = [])]
    added_devices: Vec<String>,
    /// The revoked or replaced devices, for the kind `DevicesChanged`.
    #[uniffi(default = [])]
    removed_devices: Vec<String>,
    /// The messages that were sent again to the device in `detail`, for the kind `Resent`.
    #[uniffi(default = [])]
    resent_keys: Vec<String>,
    /// Set for the kinds `Message`, `Edited`, `Deleted` and `Erased`.
    #[uniffi(default = None)]
    message_id: Option<String>,
    /// Set for the kind `Edited`.
    #[uniffi(default = None)]
    edit: Option<Edit>,
    /// What the device in `detail` has sent or edited, for the kind `Sent`.
    #[uniffi(default = [])]
    sent_messages: Vec<SentMessage>,
    /// The group of a message, an edit, an invitation, a change, or missing or refused messages.
    #[uniffi(default = None)]
    group: Option<String>,
    /// Set for the kind `GroupChanged`.
    #[uniffi(default = [])]
    group_changes: Vec<GroupChange>,
}

impl From<client::Entry> for Entry {
    fn from(entry: client::Entry) -> Self {
        let (mut message, mut outcome, mut outbox_id) = (None, None, None);
        let (sender, recipient, key) = match entry.kind {
            client::EntryKind::Message { sender, key, .. }
            | client::EntryKind::Edited { sender, key, .. }
            | client::EntryKind::Erased { sender, key, .. }
            | client::EntryKind::GroupMessagesMissing { sender, key, .. }
            | client::EntryKind::GroupMessageRefused { sender, key, .. }
            | client::EntryKind::Unreadable { claimed_sender: sender, key, .. } => {
                (Some(sender), None, Some(key))
            }
            client::EntryKind::Expired { recipient, key, .. }
            | client::EntryKind::Unknown { recipient, key }
            | client::EntryKind::SendFailed { recipient, key, .. } => {
                (None, Some(recipient), Some(key))
            }
            client::EntryKind::RepairFailed { sender, recipient, key, .. } => {
                (Some(sender), Some(recipient), Some(key))
            }
            client::EntryKind::SentMessagesMissing { key, .. } => (None, None, Some(key)),
            client::EntryKind::Resent { recipient, .. }
            | client::EntryKind::AttachmentUnavailable { recipient, .. } => {
                (None, Some(recipient), None)
            }
            client::EntryKind::GroupInvitation { inviter, .. } => (Some(inviter), None, None),
            client::EntryKind::AddressConflict { pinned, claimant, .. } => {
                (Some(claimant), Some(pinned), None)
            }
            client::EntryKind::Deleted { sender, key, .. } => (Some(sender), None, key),
            _ => (None, None, None),
        };
        let (mut resent_keys, mut sent_messages, mut edit) = (Vec::new(), Vec::new(), None);
        let message_id = entry.kind.get_message_id().map(|id| id.to_string());
        let (mut added_devices, mut removed_devices) = (Vec::new(), Vec::new());
        let (group, mut group_changes) =
            (entry.kind.get_group().map(|group| group.to_string()), Vec::new());
        let (kind, detail) = match entry.kind {
            client::EntryKind::Message {
                sender,
                device,
                key,
                content,
                expires_at,
                is_silent,
                attachments,
                ..
            } => {
                let (sender, device, key) =
                    (sender.to_string(), device.to_string(), key.to_string());
                message = Some(Message {
                    sender,
                    device,
                    key,
                    content: content.into(),
                    id: message_id.clone().unwrap_or_default(),
                    expires_at_ms: expires_at.map(|time| time.0),
                    is_silent,
                    group: group.clone(),
                    attachments: attachments.into_iter().map(Attachment::from).collect(),
                });
                (EntryKind::Message, None)
            }
            client::EntryKind::Expired { recipient, key, reason } => {
                outcome = Some(Outcome::new(key, MessageStatus::Expired(reason)));
                (EntryKind::Expired, Some(recipient.to_string()))
            }
            client::EntryKind::Unknown { recipient, key } => {
                outcome = Some(Outcome::new(key, MessageStatus::Unknown));
                (EntryKind::Unknown, Some(recipient.to_string()))
            }
            client::EntryKind::Reset => (EntryKind::Reset, None),
            client::EntryKind::DeviceLinked { device } => {
                added_devices.push(device);
                (EntryKind::DeviceLinked, Some(device.to_string()))
            }
            client::EntryKind::Unreadable { reason, .. } => (EntryKind::Unreadable, Some(reason)),
            client::EntryKind::Dropped { first_position } => {
                (EntryKind::Dropped, Some(first_position.to_string()))
            }
            client::EntryKind::SendFailed { outbox_id: id, reason, .. } => {
                outbox_id = id;
                (EntryKind::SendFailed, Some(reason.name().to_owned()))
            }
            client::EntryKind::RepairFailed { reason, .. } => {
                (EntryKind::RepairFailed, Some(reason.to_string()))
            }
            client::EntryKind::DevicesChanged { added, removed } => {
                (added_devices, removed_devices) = (added, removed);
                (EntryKind::DevicesChanged, None)
            }
            client::EntryKind::SentMessagesMissing { device, .. } => {
                (EntryKind::SentMessagesMissing, Some(device.to_string()))
            }
            client::EntryKind::Resent { device, keys, .. } => {
                resent_keys.extend(keys.iter().map(ToString::to_string));
                (EntryKind::Resent, Some(device.to_string()))
            }
            client::EntryKind::Sent { device, messages } => {
                sent_messages.extend(messages.into_iter().map(SentMessage::from));
                (EntryKind::Sent, Some(device.to_string()))
            }
            client::EntryKind::Edited { content, revision, .. } => {
                edit = Some(Edit { content: content.into(), revision });
                (EntryKind::Edited, None)
            }
            client::EntryKind::Deleted { is_for_everyone, .. } => (
                EntryKind::Deleted,
                Some(if is_for_everyone { "everyone" } else { "account" }.to_owned()),
            ),
            client::EntryKind::HomeChanged { home, .. } => {
                (EntryKind::HomeChanged, Some(home.to_string()))
            }
            client::EntryKind::Erased { .. } => (EntryKind::Erased, None),
            client::EntryKind::GroupInvitation { name, .. } => {
                (EntryKind::GroupInvitation, Some(name))
            }
            client::EntryKind::GroupChanged { changes, .. } => {
                group_changes.extend(changes.into_iter().map(GroupChange::from));
                (EntryKind::GroupChanged, None)
            }
            client::EntryKind::GroupMessagesMissing { .. } => {
                (EntryKind::GroupMessagesMissing, None)
            }
            client::EntryKind::GroupMessageRefused { .. } => (EntryKind::GroupMessageRefused, None),
            client::EntryKind::AddressConflict { address, .. } => {
                (EntryKind::AddressConflict, Some(address.to_string()))
            }
            client::EntryKind::AttachmentUnavailable { attachment, .. } => {
                (EntryKind::AttachmentUnavailable, Some(attachment.to_string()))
            }
            client::EntryKind::Control => (EntryKind::Control, None),
        };
        Self {
            cursor: entry.cursor,
            appended_at_ms: entry.appended_at.0,
            kind,
            message,
            outcome,
            detail,
            sender: sender.map(|sender| sender.to_string()),
            recipient: recipient.map(|recipient| ConversationId::from(recipient).to_string()),
            key: key.map(|key| key.to_string()),
            outbox_id,
            added_devices: added_devices.iter().map(ToString::to_string).collect(),
            removed_devices: removed_devices.iter().map(ToString::to_string).collect(),
            resent_keys,
            message_id,
            edit,
            sent_messages,
            group,
            group_changes,
        }
    }
}

/// An account's home and route version.
#[derive(uniffi::Record)]
pub(crate) struct Route {
    /// The id of the home relay.
    home: String,
    version: u64,
    /// How often the account has moved under the standby policy of `version`.
    hop_count: u16,
    incarnation: u64,
}

impl From<client::CommittedRoute> for Route {
    fn from(route: client::CommittedRoute) -> Self {
        Self {
            home: route.home.to_string(),
            version: route.version,
            hop_count: route.rank().hop_count,
            incarnation: route.incarnation,
        }
    }
}

/// The relays that may take the account over if its home closes.
#[derive(uniffi::Record)]
pub(crate) struct StandbyPreferences {
    /// The ids of the relays that are tried first.
    pub preferred_homes: Vec<String>,
    /// Whether any other relay is allowed.
    pub any_relay: bool,
}

/// A device of the account.
#[derive(uniffi::Record)]
pub(crate) struct Device {
    pub id: String,
    pub revoked: bool,
}
