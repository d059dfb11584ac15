//! The library's errors, classified by the responsible party.

use std::path::PathBuf;

use vireo_protocol::attachment::AttachmentId;
use vireo_protocol::call::UnexpectedResponse;
use vireo_protocol::{ApiError, ErrorCode};

/// The result of a library call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A relay refused the request.
    #[error(transparent)]
    Refused(#[from] ApiError),
    /// The home does not accept this device. An earlier attempt may have taken effect.
    #[error("the home relay refuses this device: {0}")]
    LoginRefused(ApiError),
    /// A relay or the directory did not answer. The request may have taken effect.
    #[error("{0}")]
    Unreachable(String),
    /// A relay violated the protocol.
    #[error("the relay violated the protocol: {0}")]
    RelayMisbehaved(String),
    /// An argument is invalid.
    #[error("{0}")]
    InvalidArgument(String),
    /// The profile cannot be read or written.
    #[error("{0}")]
    Profile(String),
    /// The profile has no account yet.
    #[error("profile {0:?} has no account")]
    NoAccount(PathBuf),
    /// The profile already has an account.
    #[error("profile {0:?} already has an account")]
    AccountExists(PathBuf),
    /// The operation needs the account key, and this device does not have it.
    #[error("this device does not have the account key; use the device that created the account")]
    MissingAccountKey,
    /// The message was removed from the outbox with `cancel_message`.
    #[error("the message was cancelled")]
    Cancelled,
    /// This device has no such group. Its invitation may be unread.
    #[error("this device does not know the group {0}")]
    UnknownGroup(String),
    /// This account's role in a group does not allow the call.
    #[error("{0}")]
    NotPermitted(String),
    /// A link names another account than the directory or this device's pin.
    #[error("{0}")]
    AddressConflict(String),
    /// A file, or another source or sink of an attachment, cannot be read or written.
    #[error("{0}")]
    File(String),
    /// A download would replace this file.
    #[error("{0:?} exists, and has other content")]
    FileExists(PathBuf),
    /// No stored message has this attachment.
    #[error("no message in this profile has the attachment {0}")]
    UnknownAttachment(AttachmentId),
    /// The file was modified or truncated during its upload.
    #[error("{0}")]
    AttachmentChanged(String),
    /// The owner's home has deleted the attachment after its retention.
    #[error("attachment {0} has expired")]
    AttachmentExpired(AttachmentId),
    /// The attachment has been deleted or lost, or an operator refuses to serve it.
    #[error("{0}")]
    AttachmentUnavailable(String),
    /// A relay or the sender has supplied other bytes than the message describes.
    #[error("the attachment is corrupt: {0}")]
    AttachmentCorrupt(String),
    /// A relay runs a release that lacks what the call needs.
    #[error("{0}")]
    Unsupported(String),
    /// The client or session has been dropped.
    #[error("the client is closed")]
    Closed,
}

impl Error {
    /// Returns a stable identifier in snake case: the relay's code, or the variant's name.
    pub fn to_code(&self) -> String {
        match self {
            Self::Refused(error) | Self::LoginRefused(error) => error.code.name(),
            Self::Unreachable(_) => "unreachable",
            Self::RelayMisbehaved(_) => "relay_misbehaved",
            Self::InvalidArgument(_) => "invalid_argument",
            Self::Profile(_) => "profile",
            Self::NoAccount(_) => "no_account",
            Self::AccountExists(_) => "account_exists",
            Self::MissingAccountKey => "missing_account_key",
            Self::Cancelled => "cancelled",
            Self::UnknownGroup(_) => "unknown_group",
            Self::NotPermitted(_) => "not_permitted",
            Self::AddressConflict(_) => "address_conflict",
            Self::File(_) => "file",
            Self::FileExists(_) => "file_exists",
            Self::UnknownAttachment(_) => "unknown_attachment",
            Self::AttachmentChanged(_) => "attachment_changed",
            Self::AttachmentExpired(_) => "attachment_expired",
            Self::AttachmentUnavailable(_) => "attachment_unavailable",
            Self::AttachmentCorrupt(_) => "attachment_corrupt",
            Self::Unsupported(_) => "unsupported",
            Self::Closed => "closed",
        }
        .to_owned()
    }

    /// Returns whether a relay refused the request with `code`.
    pub fn is_refusal(&self, code: ErrorCode) -> bool {
        matches!(self, Self::Refused(error) if error.code == code)
    }

    /// Returns whether the same request can succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Refused(error) => error.code.is_retryable() || error.code == ErrorCode::Moved,
            Self::Unreachable(_) => true,
            _ => false,
        }
    }
}

impl From<vireo_protocol::InvalidAddress> for Error {
    fn from(error: vireo_protocol::InvalidAddress) -> Self {
        Self::InvalidArgument(error.to_string())
    }
}

impl From<UnexpectedResponse> for Error {
    fn from(error: UnexpectedResponse) -> Self {
        Self::RelayMisbehaved(error.to_string())
    }
}
