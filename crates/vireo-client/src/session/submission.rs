//! What a caller gives a session to submit.

use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{
    AccountId, ApiError, Blob, Envelope, MessageCopy, MessageKey, SharedBody, SubmitMany,
};

use crate::Result;
use crate::draft::Saved;

/// A message for [`DeviceSession::submit_batch`](super::DeviceSession::submit_batch).
#[derive(Clone, Debug)]
pub enum Submission {
    /// The session signs the message just before its first transmission.
    Unsigned {
        /// The receiving account.
        recipient: AccountId,
        /// The payload.
        ciphertext: Blob,
        /// The key of an earlier attempt; `None` assigns the device's next key.
        key: Option<MessageKey>,
    },
    /// An envelope that the caller has stored. A [sent copy](vireo_protocol::Message::is_sent_copy) is saved before each
    /// later submission with a higher key, unless the home refuses it.
    Signed {
        /// The message.
        envelope: Envelope,
        /// The sending account's incarnation when the envelope was signed.
        incarnation: u64,
    },
}

/// Gets the final result of a submission, on the session's task: it must not block.
pub type SubmitCallback = Box<dyn FnOnce(Result<Saved>) + Send>;

/// A message for [`DeviceSession::submit_copies`](super::DeviceSession::submit_copies).
#[derive(Clone, Debug)]
pub enum CopySubmission {
    /// The session assigns the keys and signs the copies just before their first transmission.
    Unsigned {
        /// The bytes that all copies have.
        body: SharedBody,
        /// The recipients and their parts.
        copies: Vec<MessageCopy>,
    },
    /// A request that the caller has stored.
    Signed(Box<SubmitMany>),
}

impl Submission {
    pub(super) fn recipient(&self) -> AccountId {
        match self {
            Self::Unsigned { recipient, .. } => *recipient,
            Self::Signed { envelope, .. } => envelope.message.flow.recipient,
        }
    }

    pub(super) fn is_sent_copy(&self) -> bool {
        matches!(self, Self::Signed { envelope, .. } if envelope.message.is_sent_copy())
    }

    pub(super) fn ciphertext(&self) -> &Blob {
        match self {
            Self::Unsigned { ciphertext, .. } => ciphertext,
            Self::Signed { envelope, .. } => &envelope.message.ciphertext,
        }
    }
}

impl CopySubmission {
    pub(super) fn copies(&self) -> &[MessageCopy] {
        match self {
            Self::Unsigned { copies, .. } => copies,
            Self::Signed(request) => &request.copies,
        }
    }

    /// Checks the home's limits. It would close the connection for a frame that is too large.
    pub(super) fn validate(&self) -> Result<(), ApiError> {
        match self {
            Self::Unsigned { body, copies } => body.check_limits(copies)?,
            Self::Signed(request) => request.validate()?,
        }
        let part_bytes = self.copies().iter().map(|copy| copy.part.len()).sum();
        ApiError::check_limit("the total length of the parts", part_bytes, MAX_PART_BYTES)
    }
}

/// The maximum total length of the parts of a [`CopySubmission`]. The rest of a frame holds the body,
/// the recipients and the signatures.
pub const MAX_PART_BYTES: usize = MAX_FRAME_BYTES - 128 * 1024;
