//! A message to send, and the result of sending it.

use crate::attachment::{MAX_MESSAGE_ATTACHMENTS, join_content};
use crate::{Attachment, GroupId};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, ApiError, Digest, MessageKey, MessageStatus};

/// A message to send.
#[derive(Clone)]
pub struct Draft {
    /// The receiving account, or a group's [`GroupId::to_address`].
    pub recipient: AccountId,
    /// The plaintext, of at most [`MAX_CONTENT_BYTES`].
    pub content: Bytes,
    /// Any string. Sending again from this profile with the same key and content returns the
    /// original result and sends nothing; other content is refused with `key_conflict`.
    /// `KEY`, `KEY/RECIPIENT` and `KEY/RECIPIENT/0` for one recipient name the same message.
    pub idempotency_key: Option<String>,
    /// If set, every device of both accounts deletes the message this long after it is sent.
    pub lifetime: Option<Duration>,
    /// Whether the message causes no push wake-up and is never unread, as for a read receipt.
    pub is_silent: bool,
    /// Up to 32. Each takes about 160 bytes of the content's limit, plus its name.
    pub attachments: Vec<Attachment>,
}

impl Draft {
    /// Creates a draft without an idempotency key.
    pub fn new(recipient: AccountId, content: impl Into<Bytes>) -> Self {
        Self {
            recipient,
            content: content.into(),
            idempotency_key: None,
            lifetime: None,
            is_silent: false,
            attachments: Vec::new(),
        }
    }

    /// Creates a draft for the members of `group`, with at most [`MAX_GROUP_CONTENT_BYTES`].
    pub fn to_group(group: GroupId, content: impl Into<Bytes>) -> Self {
        Self::new(group.to_address(), content)
    }

    /// Sets the idempotency key.
    pub fn with_key(self, idempotency_key: impl Into<String>) -> Self {
        Self { idempotency_key: Some(idempotency_key.into()), ..self }
    }

    /// Makes the message disappear.
    pub fn with_lifetime(self, lifetime: Duration) -> Self {
        Self { lifetime: Some(lifetime), ..self }
    }

    /// Makes the message silent.
    pub fn silent(self) -> Self {
        Self { is_silent: true, ..self }
    }

    /// Adds an uploaded or received attachment.
    pub fn with_attachment(mut self, attachment: Attachment) -> Self {
        self.attachments.push(attachment);
        self
    }

    /// Returns what is encrypted.
    pub(crate) fn to_plaintext(&self) -> Bytes {
        join_content(&self.content, &self.attachments)
    }

    pub(crate) fn check_limits(&self) -> Result<(), ApiError> {
        ApiError::check_limit("attachment count", self.attachments.len(), MAX_MESSAGE_ATTACHMENTS)?;
        check_content_length(self.recipient, &self.to_plaintext())
    }

    /// Returns what a repetition with the same idempotency key must share. It may have uploaded its files again.
    pub(crate) fn compute_digest(&self) -> Digest {
        let digest = Digest::compute(&[&self.recipient.0, &self.content]);
        self.attachments.iter().fold(digest, |digest, attachment| {
            Digest::compute(&[&digest.0, &attachment.digest.0, attachment.name.as_bytes()])
        })
    }
}

/// The home has saved a message durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// The message's key.
    pub key: MessageKey,
    /// The message's status at the time of the response.
    pub status: MessageStatus,
}

/// Maximum length of a message. It leaves 12 KiB of an envelope for the keys of 32 devices.
pub const MAX_CONTENT_BYTES: usize = 244 * 1024;

/// Maximum length of a message to a group. Each member's timeline holds a copy.
pub const MAX_GROUP_CONTENT_BYTES: usize = 16 * 1024;

/// Refuses `content` if it is too long for `recipient`.
pub(crate) fn check_content_length(recipient: AccountId, content: &[u8]) -> Result<(), ApiError> {
    match GroupId::from_address(recipient) {
        Some(_) => {
            ApiError::check_limit("group message length", content.len(), MAX_GROUP_CONTENT_BYTES)
        }
        None => ApiError::check_limit("message length", content.len(), MAX_CONTENT_BYTES),
    }
}
