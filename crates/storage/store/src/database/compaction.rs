//! Compaction threads: one per keyspace, so that a long compaction delays no other keyspace.

use std::time::{Duration, Instant};

use vireo_state::Keyspace;

use super::Shared;
use crate::engine::Tree;
use crate::free_space::SweepThreshold;
use crate::{Database, StoreError, compute_reserved_bytes, get_available_bytes};

impl Database {
    /// Makes the next sweep of each keyspace free deleted rows as on a nearly full disk.
    pub fn request_sweep(&self) {
        self.shared.progress.lock().sweep_requests.fill(true);
    }

    /// Frees the space of deleted rows if `threshold` is reached. A caller that applies commits faster
    /// than the background sweeps follow calls it before each. Blocks.
    pub fn reclaim_space(&self, threshold: &mut SweepThreshold) -> Result<(), StoreError> {
        threshold.sweep_if_reached(&self.shared.directory, || {
            self.write_checkpoint()?;
            for keyspace in Keyspace::ALL {
                let sweep =
                    || run_compaction(&self.shared, keyspace, |tree| reclaim_tree(tree, true));
                while sweep().map_err(|error| self.shared.fail(error))? {}
            }
            Ok(())
        })
    }
}

pub(super) fn run_compactions(shared: &Shared, keyspace: Keyspace) -> Result<(), StoreError> {
    let mut next_sweep_at = Instant::now();
    loop {
        let checkpoint_count = shared.progress.lock().statistics.checkpoint_count;
        let mut has_compacted = run_compaction(shared, keyspace, Tree::compact_tables)?;
        let now = Instant::now();
        let sweep_delay = next_sweep_at.checked_duration_since(now);
        if !has_compacted && sweep_delay.is_none() {
            let reserved_bytes = compute_reserved_bytes(shared.get_engine().sum_disk_bytes());
            let is_requested =
                std::mem::take(&mut shared.progress.lock().sweep_requests[keyspace as usize]);
            let is_space_low = is_requested
                || get_available_bytes(&shared.directory)
                    .is_ok_and(|bytes| bytes < reserved_bytes / 2 * 3);
            has_compacted =
                run_compaction(shared, keyspace, |tree| reclaim_tree(tree, is_space_low))?;
            next_sweep_at =
                Instant::now() + (now.elapsed() * SWEEP_PAUSE_FACTOR).min(MAX_SWEEP_PAUSE);
        }
        let mut progress = shared.progress.lock();
        shared.progress_changed.wait_while_for(
            &mut progress,
            |progress| {
                let has_new_tables = progress.statistics.checkpoint_count > checkpoint_count;
                !(has_compacted || has_new_tables || progress.is_stopping)
            },
            sweep_delay.unwrap_or(Duration::MAX),
        );
        if progress.is_stopping {
            return Ok(());
        }
    }
}

fn reclaim_tree(tree: &Tree, is_space_low: bool) -> Result<bool, StoreError> {
    tree.set_urgent(is_space_low);
    let result = tree.reclaim_space(is_space_low);
    tree.set_urgent(false);
    result
}

/// Damage does not stop the node, so that it keeps serving its intact accounts.
pub(super) fn run_compaction(
    shared: &Shared,
    keyspace: Keyspace,
    compact: impl Fn(&Tree) -> Result<bool, StoreError>,
) -> Result<bool, StoreError> {
    let _compaction_guard = shared.compaction_locks[keyspace as usize].lock();
    let _engine_guard = shared.engine_lock.read();
    let engine = shared.get_engine();
    let tree = engine.get_tree(keyspace);
    match shared.retry_while_disk_full(|| compact(tree)) {
        Err(StoreError::Damaged { path, detail }) => {
            if !shared.retry_while_disk_full(|| tree.quarantine_tables())? {
                let detail = format!(
                    "{detail}; its tables cannot be quarantined. Replace the disk. Then erase the \
                     data directory of a replicated node except mirror/, or restore a single node \
                     from its backup as docs/recovery.md describes"
                );
                return Err(StoreError::Damaged { path, detail });
            }
            tracing::error!(
                error = %StoreError::Damaged { path, detail },
                "tables are quarantined: reads of damaged rows fail, other rows stay usable, and \
                 their disk space is not reclaimed. Drain a single node, or erase the data \
                 directory of a replicated node except mirror/, and replace the disk"
            );
            Ok(true)
        }
        result => result,
    }
}

/// An overloaded relay would otherwise keep moving the queued messages that it is about to delete.
const SWEEP_PAUSE_FACTOR: u32 = 30;
const MAX_SWEEP_PAUSE: Duration = Duration::from_secs(20);
