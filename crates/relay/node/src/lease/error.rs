//! The reasons for which the lease task ends.

use vireo_lease::LeaseError;
use vireo_replication::ReplicationError;
use vireo_state::ReadError;
use vireo_storage::CommitError;

/// Why the node must stop.
#[derive(Debug, thiserror::Error)]
pub enum LeaseTaskError {
    #[error(transparent)]
    Lease(#[from] LeaseError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Commit(#[from] CommitError),
    #[error(transparent)]
    Replication(#[from] ReplicationError),
}
