//! Moves the memtable into the engine, which lets the caller reuse its log.

use std::time::Duration;

use vireo_state::Keyspace;

use super::shared::ActiveSizes;
use super::{Database, Shared};
use crate::StoreError;

/// A quiet node checkpoints this often, so that deleted rows release their disk space.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// At this many uncompacted runs in a keyspace, checkpoints and then commits wait for compaction.
const MAX_UNCOMPACTED_RUNS: usize = 64;

impl Database {
    /// Returns whether [`Self::apply`] would now wait neither for a checkpoint nor for another thread.
    pub fn can_apply_without_blocking(&self) -> bool {
        let progress = self.shared.progress.try_lock();
        progress.is_some_and(|progress| !self.shared.is_write_buffer_full(&progress))
    }
}

pub(super) fn run_checkpoints(shared: &Shared) -> Result<(), StoreError> {
    loop {
        let mut progress = shared.progress.lock();
        shared.progress_changed.wait_while_for(
            &mut progress,
            |progress| !progress.is_stopping && !shared.is_checkpoint_due(progress),
            MAX_CHECKPOINT_INTERVAL,
        );
        if progress.is_stopping {
            return Ok(());
        }
        drop(progress);
        write_checkpoint(shared)?;
    }
}

/// Writes a checkpoint of the applied commits. An error fails the database.
pub(super) fn write_checkpoint(shared: &Shared) -> Result<(), StoreError> {
    let _checkpoint_guard = shared.checkpoint_lock.lock();
    // A later checkpoint would omit the rows that a failed one has left frozen.
    shared.check_failure()?;
    wait_for_compaction(shared);
    flush_memtable(shared).map_err(|error| shared.fail(error))
}

fn flush_memtable(shared: &Shared) -> Result<(), StoreError> {
    let mut progress = shared.progress.lock();
    if progress.applied == progress.manifest.checkpoint && progress.active.payload_bytes == 0 {
        return Ok(());
    }
    let (position, mut manifest) = (progress.applied.clone(), progress.manifest.clone());
    let flushed_bytes = progress.statistics.unflushed_bytes;
    let layers = shared.layers.load_full();
    let (frozen, engine) = (layers.memtable.freeze_applied_rows(), &layers.engine);
    progress.active = ActiveSizes::default();
    shared.progress_changed.notify_all();
    drop(progress);

    manifest.max_written_index = manifest.max_written_index.max(position.index);
    let sequence = manifest.allocate_sequence(engine.get_next_sequence());
    manifest.table_bounds.end_sequence = Some(sequence + 1);
    shared.retry_while_disk_full(|| manifest.write_to(&shared.directory))?;
    for keyspace in Keyspace::ALL {
        let version = shared.retry_while_disk_full(|| {
            engine.get_tree(keyspace).write_changes(sequence, frozen.iterate_changes(keyspace))
        })?;
        if let Some(version) = version {
            manifest.table_bounds.min_versions[keyspace as usize] = version;
        }
    }
    manifest.checkpoint = position;
    shared.retry_while_disk_full(|| manifest.write_to(&shared.directory))?;

    let mut progress = shared.progress.lock();
    progress.manifest = manifest;
    progress.statistics.checkpoint_count += 1;
    progress.statistics.unflushed_bytes -= flushed_bytes;
    shared.progress_changed.notify_all();
    drop(progress);
    layers.memtable.release_frozen_rows(frozen);
    Ok(())
}

fn wait_for_compaction(shared: &Shared) {
    let engine = shared.get_engine();
    for keyspace in Keyspace::ALL {
        // The engine may block this call during an fsync, so `progress` is not held.
        while engine.get_tree(keyspace).count_uncompacted_runs() >= MAX_UNCOMPACTED_RUNS {
            let mut progress = shared.progress.lock();
            if progress.is_stopping {
                return;
            }
            shared.progress_changed.wait_for(&mut progress, Duration::from_millis(10));
        }
    }
}
