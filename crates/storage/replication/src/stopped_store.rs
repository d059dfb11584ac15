//! Reads the store of a stopped node without changing it.

use std::path::Path;

use bytes::Bytes;
use openraft::EntryPayload;
use vireo_storage::{CommitLog, Database, StoreConfig};

use crate::ReplicationError;
use crate::log::{NodeState, read_unapplied_entries};
use crate::state_machine::decode_snapshot_meta;

/// Returns the last checkpoint in `directory` with every logged commit applied in memory, including
/// unconfirmed ones, or `None` if there is no store. Locks the directory, and blocks.
pub fn read_stopped_store(
    directory: &Path,
    config: &StoreConfig,
) -> Result<Option<Database>, ReplicationError> {
    let Some(database) = Database::open_read_only(directory, config)? else { return Ok(None) };
    let Some(state) = NodeState::read_from(directory)? else {
        CommitLog::open(&database)?;
        return Ok(Some(database));
    };
    let snapshot = decode_snapshot_meta(&database.last_checkpoint());
    let applied = snapshot.map_err(ReplicationError::from_failure)?.last_log_id;
    for entry in read_unapplied_entries(directory, &state, applied)? {
        if let EntryPayload::Normal(payload) = entry.payload {
            database.apply(entry.log_id.index, &payload.0, Bytes::new())?;
        }
    }
    Ok(Some(database))
}
