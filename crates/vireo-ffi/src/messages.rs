//! The outbox and conversations as UniFFI types.

use vireo_client::{self as client, ExpiryReason, Scope};

use crate::attachments::Attachment;

/// A message that the home has not saved yet.
#[derive(uniffi::Record)]
pub(crate) struct OutboxMessage {
    /// The argument of `cancel_message`.
    id: u64,
    recipient: String,
    /// Set once the message may have reached the home. It can then not be cancelled.
    key: Option<String>,
    idempotency_key: Option<String>,
    /// The length of the content in bytes.
    length: u64,
    /// The first 256 bytes of the content.
    excerpt: Vec<u8>,
}

impl From<client::OutboxMessage> for OutboxMessage {
    fn from(message: client::OutboxMessage) -> Self {
        Self {
            id: message.id,
            recipient: client::ConversationId::from(message.recipient).to_string(),
            key: message.key.map(|key| key.to_string()),
            idempotency_key: message.idempotency_key,
            length: message.length as u64,
            excerpt: message.excerpt,
        }
    }
}

/// What this device knows about the outcome of a sent message.
#[derive(uniffi::Enum)]
pub(crate) enum SentStatus {
    Pending,
    Delivered,
    Expired,
    Unknown,
    Refused,
    Unreadable,
}

/// Returns the status, the reason for an expiry, and the cause of another failure.
pub(crate) fn convert_status(
    status: client::SentStatus,
) -> (SentStatus, Option<ExpiryReason>, Option<String>) {
    match status {
        client::SentStatus::Pending => (SentStatus::Pending, None, None),
        client::SentStatus::Delivered => (SentStatus::Delivered, None, None),
        client::SentStatus::Unknown => (SentStatus::Unknown, None, None),
        client::SentStatus::Expired(reason) => (SentStatus::Expired, Some(reason), None),
        client::SentStatus::Refused(code) => {
            (SentStatus::Refused, None, Some(code.name().to_owned()))
        }
        client::SentStatus::Unreadable(cause) => {
            (SentStatus::Unreadable, None, Some(cause.to_string()))
        }
    }
}

/// A message that this account has sent or received.
#[derive(uniffi::Record)]
pub(crate) struct ConversationMessage {
    sender: String,
    device: String,
    key: String,
    /// The clock of the sender's home, since the Unix epoch.
    sent_at_ms: u64,
    content: Vec<u8>,
    /// Set for a sent message.
    status: Option<SentStatus>,
    /// Set for the status `Expired`.
    reason: Option<ExpiryReason>,
    /// The cause of the status `Refused` or `Unreadable`.
    detail: Option<String>,
    /// Set while the message is queued in the outbox. Its `key` is then provisional.
    #[uniffi(default = None)]
    outbox_id: Option<u64>,
    /// The argument of `edit_message` and `delete_message`.
    #[uniffi(default = "")]
    id: String,
    /// That of the last edit, which `content` reflects; 0 without one.
    #[uniffi(default = 0)]
    revision: u32,
    /// When a disappearing message is deleted, on the home's clock since the Unix epoch.
    #[uniffi(default = None)]
    expires_at_ms: Option<u64>,
    #[uniffi(default = false)]
    is_silent: bool,
    #[uniffi(default = [])]
    attachments: Vec<Attachment>,
}

impl From<client::ConversationMessage> for ConversationMessage {
    fn from(message: client::ConversationMessage) -> Self {
        let (status, reason, detail) = match message.status.map(convert_status) {
            Some((status, reason, detail)) => (Some(status), reason, detail),
            None => (None, None, None),
        };
        Self {
            outbox_id: message.get_outbox_id(),
            id: message.id.to_string(),
            revision: message.revision,
            expires_at_ms: message.expires_at.map(|time| time.0),
            is_silent: message.is_silent,
            sender: message.sender.to_string(),
            device: message.device.to_string(),
            key: message.key.to_string(),
            sent_at_ms: message.key.timestamp().0,
            content: message.content.into(),
            attachments: message.attachments.into_iter().map(Attachment::from).collect(),
            status,
            reason,
            detail,
        }
    }
}

/// The messages exchanged with one account or group. Silent messages count for neither field.
#[derive(uniffi::Record)]
pub(crate) struct Conversation {
    contact: String,
    /// With up to 256 bytes of its content.
    last_message: ConversationMessage,
    /// The received messages after the last `mark_read`.
    unread_count: u64,
    /// The pinned address of the other account.
    #[uniffi(default = None)]
    address: Option<String>,
    /// Whether only the other account has written, and the user has neither accepted nor named it.
    #[uniffi(default = false)]
    is_request: bool,
}

impl From<client::Conversation> for Conversation {
    fn from(conversation: client::Conversation) -> Self {
        Self {
            contact: conversation.contact.to_string(),
            last_message: conversation.last_message.into(),
            unread_count: conversation.unread_count,
            address: conversation.address.map(|address| address.to_string()),
            is_request: conversation.is_request,
        }
    }
}

/// A message that another device of this account has sent or edited. `read_messages` returns its content.
#[derive(uniffi::Record)]
pub(crate) struct SentMessage {
    id: String,
    recipient: String,
    key: String,
    is_edit: bool,
}

impl From<client::SentMessage> for SentMessage {
    fn from(client::SentMessage { id, recipient, key, is_edit }: client::SentMessage) -> Self {
        Self { id: id.to_string(), recipient: recipient.to_string(), key: key.to_string(), is_edit }
    }
}

/// The devices from which a message is deleted: this one, those of this account, or those of both accounts.
#[uniffi::remote(Enum)]
pub enum Scope {
    Device,
    Account,
    Everyone,
}
