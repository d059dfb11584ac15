//! Turns the last voter of a group into a single node.

use std::path::Path;

use bytes::Bytes;
use openraft::EntryPayload;
use vireo_storage::{Database, StoreConfig};

use crate::ReplicationError;
use crate::bootstrap::create_directory_error;
use crate::log::{NodeState, read_unapplied_entries};
use crate::state_machine::{CheckpointMetadata, StateMachine};

/// If `directory` belongs to a stopped node or a backup of a group, makes it the store of a single
/// node. Fails unless the group has one voter, and that is this node. Blocks.
///
/// After a crash the directory is still the node, or a backup of it.
pub fn dissolve_group(directory: &Path, config: &StoreConfig) -> Result<(), ReplicationError> {
    let state = NodeState::read_from(directory)?;
    let database = Database::open(directory, config)?;
    let metadata = CheckpointMetadata::from_position(&database.last_checkpoint());
    let metadata = metadata.map_err(ReplicationError::from_failure)?;
    let Some(CheckpointMetadata { group_id, applied }) = metadata else { return Ok(()) };
    let read_entries = |state| read_unapplied_entries(directory, state, applied.last_log_id);
    let entries = state.as_ref().map(read_entries).transpose()?.unwrap_or_default();
    let logged_membership = entries.iter().rev().find_map(|entry| match &entry.payload {
        EntryPayload::Membership(membership) => Some(membership),
        _ => None,
    });
    let membership = logged_membership.unwrap_or(applied.last_membership.membership());
    let voters = Vec::from_iter(membership.voter_ids());
    if voters.len() != 1 || state.as_ref().is_some_and(|state| voters != [state.key.node_id]) {
        let problem = "belongs to a replication group with other voters, but the configuration has \
                       no [replication] section; restore it, and remove those voters first";
        return Err(create_directory_error(directory, problem));
    }
    let state_machine = StateMachine::new(database.clone(), group_id);
    let state_machine = state_machine.map_err(ReplicationError::from_failure)?;
    // The only voter would commit its whole log.
    for entry in entries {
        state_machine.apply_entry(entry).map_err(ReplicationError::from_failure)?;
    }
    database.write_checkpoint()?;
    NodeState::remove_from(directory)?;
    database.apply(database.applied_index() + 1, &Bytes::new(), Bytes::new())?;
    database.write_checkpoint()?;
    tracing::warn!("this node was its group's only voter, and continues as a single node");
    Ok(())
}
