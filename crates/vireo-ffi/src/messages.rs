//! The outbox and conversations as UniFFI types.

use vireo_client::{self as client, ExpiryReason};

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
            recipient: message.recipient.to_string(),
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
}

impl From<client::ConversationMessage> for ConversationMessage {
    fn from(message: client::ConversationMessage) -> Self {
        let (mut reason, mut detail) = (None, None);
        let status = message.status.map(|status| match status {
            client::SentStatus::Pending => SentStatus::Pending,
            client::SentStatus::Delivered => SentStatus::Delivered,
            client::SentStatus::Unknown => SentStatus::Unknown,
            client::SentStatus::Expired(cause) => {
                reason = Some(cause);
                SentStatus::Expired
            }
            client::SentStatus::Refused(code) => {
                detail = Some(code.name().to_owned());
                SentStatus::Refused
            }
            client::SentStatus::Unreadable(cause) => {
                detail = Some(cause.to_string());
                SentStatus::Unreadable
            }
        });
        Self {
            outbox_id: message.get_outbox_id(),
            sender: message.sender.to_string(),
            device: message.device.to_string(),
            key: message.key.to_string(),
            sent_at_ms: message.key.timestamp().0,
            content: message.content.into(),
            status,
            reason,
            detail,
        }
    }
}
