//! Moves the memtable into the engine, which lets the caller reuse its log.

use std::thread;
use std::time::Duration;

use vireo_state::Keyspace;

use super::compaction::raise_urgency;
use super::shared::ActiveSizes;
use super::{Database, Shared};
use crate::{Pacer, StoreError};

/// A quiet node checkpoints this often, so that deleted rows release their disk space.
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// At this many uncompacted runs in a keyspace, checkpoints and then commits wait for compaction.
const MAX_UNCOMPACTED_RUNS: usize = 64;
const THREAD_NAME: &str = "checkpoint";

impl Database {
    /// Returns a pacer for background work of this thread, such as reading a checkpoint.
    pub fn create_pacer(&self) -> Pacer {
        Pacer::new(self.shared.get_engine().cpu_budget.clone())
    }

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
        write_checkpoint(shared, Pacing::Paced)?;
    }
}

/// Writes a checkpoint of the applied commits. An error fails the database.
pub(super) fn write_checkpoint(shared: &Shared, pacing: Pacing) -> Result<(), StoreError> {
    shared.progress.lock().urgent_checkpoint_count += usize::from(pacing == Pacing::Urgent);
    let result = write_next_checkpoint(shared);
    shared.progress.lock().urgent_checkpoint_count -= usize::from(pacing == Pacing::Urgent);
    result
}

/// Whether a caller waits for a checkpoint. That also ends the pauses of the one before it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pacing {
    Paced,
    Urgent,
}

fn write_next_checkpoint(shared: &Shared) -> Result<(), StoreError> {
    let _checkpoint_guard = shared.checkpoint_lock.lock();
    // A later checkpoint would omit the rows that a failed one has left frozen.
    shared.check_failure()?;
    // A compaction thread cannot do this during a merge.
    raise_urgency(shared, &Keyspace::ALL);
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
    let write_keyspace = |keyspace| {
        let mut pacer = Pacer::new(engine.cpu_budget.clone());
        shared.retry_while_disk_full(|| {
            let pace = |_: &_| pacer.record_row(|| compute_lag(shared));
            let changes = frozen.iterate_changes(keyspace).inspect(pace);
            engine.get_tree(keyspace).write_changes(sequence, changes)
        })
    };
    // Each keyspace takes about eight syncs in a row, for which a busy disk would stall the commits.
    let versions = thread::scope(|scope| {
        let threads = Keyspace::ALL.map(|keyspace| {
            let builder = thread::Builder::new().name(THREAD_NAME.to_owned());
            builder.spawn_scoped(scope, move || write_keyspace(keyspace))
        });
        threads.map(|thread| {
            let thread =
                thread.map_err(StoreError::from_io("start a thread for", &shared.directory))?;
            thread.join().unwrap_or_else(|_| Err(StoreError::Panicked(THREAD_NAME.to_owned())))
        })
    });
    for (min_version, version) in manifest.table_bounds.min_versions.iter_mut().zip(versions) {
        *min_version = version?.unwrap_or(*min_version);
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

/// Returns how far the running checkpoint is behind. It pauses less once the next one is a quarter
/// due, and not at all from three quarters on.
fn compute_lag(shared: &Shared) -> f64 {
    let progress = shared.progress.lock();
    if progress.urgent_checkpoint_count > 0 || progress.is_stopping {
        return 1.0;
    }
    let memory_fraction =
        progress.active.memory_bytes as f64 / shared.budget.write_buffer_bytes as f64;
    let log_fraction = progress.active.log_bytes as f64 / shared.budget.log_bytes as f64;
    2.0 * memory_fraction.max(log_fraction) - 0.5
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
