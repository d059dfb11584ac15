//! The state that a database shares with its threads, and their failure handling.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use parking_lot::{Condvar, FairMutex, Mutex, MutexGuard, RwLock};
use tokio::sync::SetOnce;
use vireo_state::Keyspace;

use super::manifest::Manifest;
use super::pending::PendingWrites;
use super::reader::Layers;
use crate::config::MemoryBudget;
use crate::engine::Engine;
use crate::memtable::Memtable;
use crate::{Position, Statistics, StoreError};

const MIN_DISK_FULL_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_DISK_FULL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A checkpoint takes a dozen syncs in a row, however small it is.
const MIN_WRITE_BUFFER_MARGIN_BYTES: u64 = 4 << 20;

/// Locks are acquired in the order of their fields.
pub(crate) struct Shared {
    pub(crate) directory: PathBuf,
    pub(crate) budget: MemoryBudget,
    /// Held while the engine's rows or the manifest change.
    pub(super) checkpoint_lock: Mutex<()>,
    /// For each keyspace. Fair, so that continuous compaction does not keep a purge waiting.
    pub(super) compaction_locks: [FairMutex<()>; Keyspace::ALL.len()],
    /// Shared by compactions; exclusive while a snapshot replaces the engine.
    pub(super) engine_lock: RwLock<()>,
    pub(super) progress: Mutex<Progress>,
    pub(super) progress_changed: Condvar,
    /// Replaced only under `progress`.
    pub(super) layers: Arc<ArcSwap<Layers>>,
    /// The first failed write. Set only under `progress`.
    pub(super) failure: SetOnce<StoreError>,
}

#[derive(Default)]
pub(super) struct Progress {
    /// The manifest of the last complete checkpoint.
    pub manifest: Manifest,
    pub applied: Position,
    pub active: ActiveSizes,
    /// Of the queue whose writers use the memtable.
    pub pending_writes: Option<Arc<PendingWrites>>,
    pub statistics: Statistics,
    pub is_stopping: bool,
    /// The checkpoints for which a caller waits.
    pub urgent_checkpoint_count: usize,
    /// For each keyspace, whether [`crate::Database::request_sweep`] follows its last sweep.
    pub sweep_requests: [bool; Keyspace::ALL.len()],
    /// For each keyspace, when its compactions stop pausing if its next sweep has not started.
    pub sweep_deadlines: [Option<Instant>; Keyspace::ALL.len()],
    /// When a write last failed for lack of disk space.
    disk_full_at: Option<Instant>,
}

/// The sizes of the commits that have been applied since the last checkpoint started.
#[derive(Default)]
pub(super) struct ActiveSizes {
    pub memory_bytes: u64,
    pub payload_bytes: u64,
    /// Includes the framing and padding of the records.
    pub log_bytes: u64,
}

impl Progress {
    /// Also holds for an exhausted quota, which the file system's free space does not show.
    pub fn is_disk_full(&self) -> bool {
        self.disk_full_at.is_some_and(|time| time.elapsed() < 2 * MAX_DISK_FULL_RETRY_DELAY)
    }
}

impl Shared {
    pub(super) fn new(
        directory: &Path,
        budget: MemoryBudget,
        manifest: Manifest,
        engine: Engine,
    ) -> Self {
        let applied = manifest.checkpoint.clone();
        Self {
            directory: directory.to_owned(),
            budget,
            checkpoint_lock: Mutex::default(),
            compaction_locks: Default::default(),
            engine_lock: RwLock::default(),
            progress: Mutex::new(Progress { manifest, applied, ..Progress::default() }),
            progress_changed: Condvar::new(),
            layers: Arc::new(ArcSwap::new(create_layers(engine, budget))),
            failure: SetOnce::new(),
        }
    }

    /// Starts a thread whose error or panic fails the database.
    pub(crate) fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        run: impl FnOnce(&Self) -> Result<(), StoreError> + Send + 'static,
    ) -> Result<JoinHandle<()>, StoreError> {
        let shared = self.clone();
        let panic_error = StoreError::Panicked(name.to_owned());
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            let result = catch_unwind(AssertUnwindSafe(|| run(&shared)));
            if let Err(error) = result.unwrap_or(Err(panic_error)) {
                shared.fail(error);
            }
        });
        thread.map_err(StoreError::from_io("start a thread for", &self.directory))
    }

    /// Repeats `operation` while it fails for lack of disk space and the database is running.
    ///
    /// `operation` must write all of its data again, since a failed fsync discards dirty pages.
    pub(crate) fn retry_while_disk_full<T>(
        &self,
        mut operation: impl FnMut() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let backoff =
            vireo_reliability::Backoff::new(MIN_DISK_FULL_RETRY_DELAY, MAX_DISK_FULL_RETRY_DELAY);
        let mut failure_count = 0;
        loop {
            match operation() {
                Err(error) if error.is_disk_full() && !self.progress.lock().is_stopping => {
                    tracing::error!(%error, "the disk is full; writes wait for free space");
                    self.progress.lock().disk_full_at = Some(Instant::now());
                    thread::sleep(backoff.compute_delay(failure_count));
                    failure_count += 1;
                }
                result => return result,
            }
        }
    }

    /// Ends background work and retries. Explicit calls still work.
    pub(crate) fn request_stop(&self) {
        self.progress.lock().is_stopping = true;
        self.progress_changed.notify_all();
    }

    /// Stops all writes because of `error`, and returns it.
    pub(crate) fn fail(&self, error: StoreError) -> StoreError {
        self.record_failure(&mut self.progress.lock(), error)
    }

    pub(super) fn record_failure(
        &self,
        progress: &mut MutexGuard<Progress>,
        error: StoreError,
    ) -> StoreError {
        if self.failure.set(error.clone()).is_ok() {
            tracing::error!(%error, "storage failed; this node accepts no more writes");
        }
        progress.is_stopping = true;
        self.progress_changed.notify_all();
        error
    }

    pub(crate) fn check_failure(&self) -> Result<(), StoreError> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(super) fn is_checkpoint_due(&self, progress: &Progress) -> bool {
        progress.active.memory_bytes >= self.budget.write_buffer_bytes
            || progress.active.log_bytes >= self.budget.log_bytes
    }

    /// Returns whether commits must wait for the next checkpoint to start. The margin lets them
    /// continue while the checkpoint thread wakes up.
    pub(super) fn is_write_buffer_full(&self, progress: &Progress) -> bool {
        let buffer_bytes = self.budget.write_buffer_bytes;
        let margin_bytes = (buffer_bytes / 4).max(buffer_bytes.min(MIN_WRITE_BUFFER_MARGIN_BYTES));
        progress.active.memory_bytes >= buffer_bytes + margin_bytes
            || progress.active.payload_bytes >= self.budget.log_bytes / 4 * 5
    }

    pub(super) fn get_engine(&self) -> Arc<Engine> {
        self.layers.load().engine.clone()
    }

    /// Returns the size of the pages that a restore has yet to write.
    pub(super) fn get_missing_bytes(&self) -> u64 {
        self.get_engine().partial_files.as_ref().map_or(0, |files| files.get_missing_bytes())
    }

    /// Returns the free space less the missing pages, for which their sparse files have no blocks.
    pub(super) fn get_available_bytes(&self) -> Result<u64, StoreError> {
        // In this order, a page that is written between the two reads is subtracted twice, not omitted.
        let missing_bytes = self.get_missing_bytes();
        Ok(crate::get_available_bytes(&self.directory)?.saturating_sub(missing_bytes))
    }
}

/// Returns `engine` with an empty memtable.
pub(super) fn create_layers(engine: Engine, budget: MemoryBudget) -> Arc<Layers> {
    Arc::new(Layers { memtable: Memtable::new(budget.row_cache_bytes), engine: Arc::new(engine) })
}
