//! The reasons for which a relay refuses to serve.

use vireo_protocol::{Receipt, RelayId};
use vireo_state::ReadError;

/// Why the node must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum LeaseError {
    #[error(
        "rollback detected: this relay once issued a receipt for boot {:016x}, index {}, which \
         this data directory does not contain, so serving from it would lose or repeat messages. \
         Check that data_directory is spelled correctly, that its volume is mounted, and that it is \
         the newest copy, not a backup or snapshot. Only if the newest data is permanently lost, \
         follow docs/recovery.md",
        .0.boot_id,
        .0.durable_index
    )]
    Rollback(Receipt),
    #[error(
        "rollback detected: this data directory lacks the receipt for boot {:016x}, index {}, but \
         has served for too long since to be replaced by the copy that contains it. Neither copy \
         is complete; follow docs/recovery.md",
        .0.boot_id,
        .0.durable_index
    )]
    Diverged(Receipt),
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
}
