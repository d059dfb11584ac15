//! A message to send, and the result of sending it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, MessageKey, MessageStatus};

/// A message to send.
#[derive(Clone)]
pub struct Draft {
    /// The receiving account.
    pub recipient: AccountId,
    /// The plaintext, of at most [`MAX_CONTENT_BYTES`].
    pub content: Bytes,
    /// Any string. Sending again from this profile with the same key and content returns the
    /// original result and sends nothing; other content is refused with `key_conflict`.
    /// `KEY`, `KEY/RECIPIENT` and `KEY/RECIPIENT/0` for one recipient name the same message.
    pub idempotency_key: Option<String>,
}

impl Draft {
    /// Creates a draft without an idempotency key.
    pub fn new(recipient: AccountId, content: impl Into<Bytes>) -> Self {
        Self { recipient, content: content.into(), idempotency_key: None }
    }

    /// Sets the idempotency key.
    pub fn with_key(self, idempotency_key: impl Into<String>) -> Self {
        Self { idempotency_key: Some(idempotency_key.into()), ..self }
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
