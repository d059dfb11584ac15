//! Errors of a replica.

use vireo_storage::StoreError;

/// Why a replica cannot start or continue, or refuses a request.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReplicationError {
    /// The local store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The configuration is invalid, or does not match the data directory.
    #[error("{0}")]
    Config(String),
    /// A membership or leadership request did not complete. The replica continues.
    #[error("{0}")]
    Refused(String),
    /// A membership change was not started, because its voters could not commit.
    #[error("the change would leave no quorum: {0} of {1} remaining voters respond")]
    NoQuorum(usize, usize),
    /// Raft stopped, usually because a disk operation failed.
    #[error("replication failed: {0}")]
    Failed(String),
    /// The replica was shut down.
    #[error("the replica is shut down")]
    Closed,
}

impl ReplicationError {
    pub(crate) fn from_failure(error: impl ToString) -> Self {
        Self::Failed(error.to_string())
    }

    pub(crate) fn from_refusal(error: impl ToString) -> Self {
        Self::Refused(error.to_string())
    }
}
