//! The error of a call.

use std::time::Duration;

use vireo_protocol::{ApiError, ErrorCode, InvalidSignature};

/// Why a call failed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum DirectoryError {
    /// A write may or may not have taken effect.
    #[error("the directory did not answer within {timeout:?}: {cause}")]
    Unavailable { timeout: Duration, cause: String },
    #[error("the directory refused the request: {0}")]
    Refused(ApiError),
    #[error("the directory sent a response that does not match the request")]
    UnexpectedResponse,
    #[error("the directory sent an invalid record")]
    InvalidRecord(#[from] InvalidSignature),
}

impl DirectoryError {
    /// Returns whether the leader has refused the request because it may lack decisions. An election
    /// or an overload is retried instead, and ends as [`Self::Unavailable`].
    pub fn is_unconfirmed(&self) -> bool {
        matches!(self, Self::Refused(error) if error.code == ErrorCode::Unavailable)
    }
}

impl From<DirectoryError> for ApiError {
    fn from(error: DirectoryError) -> Self {
        Self::new(ErrorCode::Unavailable, error.to_string())
    }
}
