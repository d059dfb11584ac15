//! The reasons for which a relay refuses to serve.

use vireo_protocol::{Receipt, RelayId};
use vireo_replication::ReplicationError;
use vireo_state::ReadError;
use vireo_storage::CommitError;

/// Why the node must stop.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LeaseError {
    #[error(
        "rollback detected: this relay once issued a receipt for boot {:016x}, index {}, which \
         this data directory does not contain. It is a restored backup, a reverted snapshot, an \
         erased directory or a second copy, and serving from it would lose or repeat messages. If \
         the newest data directory exists, run the relay from that one. Otherwise run `vireo relay \
         reset`, and tell the users to run `vireo account recover` (see docs/recovery.md)",
        .0.boot_id,
        .0.durable_index
    )]
    Rollback(Receipt),
    #[error(
        "a second copy of this relay is running: another process renews the lease with the same \
         key. Stop this copy, or stop the other and copy its data directory again"
    )]
    RunningCopy,
    #[error("data_directory belongs to {stored}, but key_file is the key of {configured}")]
    OtherRelay { stored: RelayId, configured: RelayId },
    #[error(
        "this relay's key is permanently decommissioned; `vireo relay init` creates a new relay"
    )]
    Decommissioned,
    #[error(
        "delivery_window is {local_ms} ms in the federation file, but {directory_ms} ms in the \
         directory; get the current federation file from the directory's operator"
    )]
    DeliveryWindow { local_ms: u64, directory_ms: u64 },
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Commit(#[from] CommitError),
    #[error(transparent)]
    Replication(#[from] ReplicationError),
}
