//! Compaction threads: one per keyspace, so that a long compaction delays no other keyspace.

use vireo_state::Keyspace;

use super::Shared;
use crate::StoreError;

pub(super) fn run_compactions(shared: &Shared, keyspace: Keyspace) -> Result<(), StoreError> {
    loop {
        let checkpoint_count = shared.progress.lock().statistics.checkpoint_count;
        let has_compacted = compact_once(shared, keyspace)?;
        let mut progress = shared.progress.lock();
        shared.progress_changed.wait_while(&mut progress, |progress| {
            let has_new_tables = progress.statistics.checkpoint_count > checkpoint_count;
            !(has_compacted || has_new_tables || progress.is_stopping)
        });
        if progress.is_stopping {
            return Ok(());
        }
    }
}

/// Damage suspends compaction without stopping the node, so that intact accounts can move away.
fn compact_once(shared: &Shared, keyspace: Keyspace) -> Result<bool, StoreError> {
    let _engine_guard = shared.engine_lock.read();
    if shared.progress.lock().compaction_errors[keyspace as usize].is_some() {
        return Ok(false);
    }
    let engine = shared.get_engine();
    match shared.retry_while_disk_full(|| engine.get_tree(keyspace).compact_tables()) {
        Err(error @ StoreError::Damaged { .. }) => {
            tracing::error!(%error, "compaction is suspended; drain this relay or replace this node");
            shared.progress.lock().compaction_errors[keyspace as usize] = Some(error);
            Ok(false)
        }
        result => result,
    }
}
