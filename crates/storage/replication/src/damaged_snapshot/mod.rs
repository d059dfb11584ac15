//! When a leader sends its damaged store as a snapshot, and when a node accepts that.
//!
//! See `journal/storage-damage.md`.

#[cfg(test)]
mod model;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use vireo_storage::{Database, StoreError};

use crate::ReplicationError;
use crate::running::RunningNode;

/// What a leader knows of another voter's store.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum VoterStore {
    Damaged,
    /// It lacks committed entries that the leader's log no longer has.
    Outdated,
    /// Also that of a voter that is unreachable, or that can still catch up.
    PossiblyIntact,
}

/// With the receiver, the leader could commit without an intact voter, which would become outdated.
pub(crate) fn may_send_damaged_snapshot(mut voters: impl Iterator<Item = VoterStore>) -> bool {
    voters.all(|store| store != VoterStore::PossiblyIntact)
}

/// An outdated store may have the last readable copy of the damaged rows.
fn may_install_damaged_snapshot(has_entries: bool, has_found_damage: bool) -> bool {
    !has_entries || has_found_damage
}

/// Searches this node's store for damage that no read has found.
#[derive(Default)]
pub(crate) struct StoreVerifier {
    /// Of the checkpoint whose verification has started last.
    checkpoint_index: Mutex<Option<u64>>,
}

impl StoreVerifier {
    /// Refuses a damaged snapshot while the store may be intact. A refusal starts its verification,
    /// once for each checkpoint, so that the leader's retry succeeds if it is not.
    pub fn admit_damaged_snapshot(
        &self,
        database: &Database,
        running: &RunningNode,
    ) -> Result<(), ReplicationError> {
        let has_entries = running.log.get_last_log_id().is_some();
        if may_install_damaged_snapshot(has_entries, database.has_found_damage()) {
            return Ok(());
        }
        let index = database.last_checkpoint().index;
        if self.checkpoint_index.lock().replace(index) != Some(index) {
            let database = database.clone();
            spawn_blocking(move || match read_all_files(&database) {
                Ok(()) => tracing::error!(
                    "this node keeps its outdated but intact store, because the leader's is damaged; \
                     to replace it, move its data directory away and restart it"
                ),
                Err(error) => {
                    tracing::warn!(%error, "this node's store has failed its verification")
                }
            });
        }
        Err(ReplicationError::from_refusal("the snapshot is damaged, and the node's store is not"))
    }
}

fn read_all_files(database: &Database) -> Result<(), StoreError> {
    database.open_image()?.read_chunks(|_| Ok(()))
}
