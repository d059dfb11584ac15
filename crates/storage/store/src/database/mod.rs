//! Applied state: a memtable over an LSM engine, with background checkpoints and compaction.

mod checkpoint;
mod compaction;
mod damage;
mod image;
mod incoming_image;
mod manifest;
mod pending;
mod purge;
mod reader;
mod shared;
mod snapshot;

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
pub use image::{Image, ImageOrigin, OpenImage};
pub use incoming_image::IncomingImage;
use manifest::Manifest;
pub use manifest::{FORMAT_VERSION, Position};
pub(crate) use pending::{PendingWrites, StoredCommit};
pub use reader::Reader;
pub(crate) use reader::Scan;
pub(crate) use shared::Shared;
pub use snapshot::{CheckpointBatches, Snapshot};
use vireo_state::Keyspace;

use crate::batch::expand_batch;
use crate::engine::{Engine, PartialFiles};
use crate::files::create_directory;
use crate::log::get_encoded_length;
use crate::{DirectoryLock, StoreConfig, StoreError};

const MISSING_MANIFEST: &str = "file `manifest` is missing";

/// The state that results from the commits of a log.
///
/// It has no log of its own: after `open`, the caller applies every commit above
/// [`Self::last_checkpoint`] again. Dropping the last clone releases the data directory.
#[derive(Clone)]
pub struct Database {
    pub(crate) shared: Arc<Shared>,
    _workers: Arc<Workers>,
}

/// Sizes, and counters since the database was opened.
#[derive(Clone, Debug, Default)]
pub struct Statistics {
    /// Size of all table files. The log is not included.
    pub disk_bytes: u64,
    /// Size of the table files of each of [`Keyspace::ALL`].
    pub keyspace_disk_bytes: [u64; Keyspace::ALL.len()],
    /// Free space for the data directory, less `missing_bytes`; 0 if it cannot be queried or writes
    /// wait for space.
    pub available_bytes: u64,
    /// The part of `disk_bytes` that a restore has yet to write.
    pub missing_bytes: u64,
    /// Applied non-empty group commits. On a single node each costs one fsync.
    pub commit_count: u64,
    /// Total length of those commits.
    pub commit_bytes: u64,
    /// The part of `commit_bytes` that no checkpoint contains yet.
    pub unflushed_bytes: u64,
    /// Completed checkpoints.
    pub checkpoint_count: u64,
    /// Time for which commits waited because the write buffer was full.
    pub stall_duration: Duration,
    /// A compaction has found a damaged table.
    pub is_damaged: bool,
}

impl Statistics {
    /// Returns about the size of the table files after a checkpoint.
    pub fn estimate_store_bytes(&self) -> u64 {
        // About half of a commit's bytes reach the tables.
        self.disk_bytes + self.unflushed_bytes / 2
    }
}

/// Stops the background threads, and then releases the directory lock.
struct Workers {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    _directory_lock: DirectoryLock,
}

impl Database {
    /// Opens or creates the database in `directory`, and locks the directory.
    pub fn open(directory: &Path, config: &StoreConfig) -> Result<Self, StoreError> {
        Self::open_directory(directory, config, false)
    }

    /// Like [`Self::open`], but an interrupted restore is no damage. The caller then writes the pages of
    /// [`Self::get_partial_files`], for which reads wait.
    pub fn open_restorable(directory: &Path, config: &StoreConfig) -> Result<Self, StoreError> {
        Self::open_directory(directory, config, true)
    }

    fn open_directory(
        directory: &Path,
        config: &StoreConfig,
        may_be_partial: bool,
    ) -> Result<Self, StoreError> {
        create_directory(directory)?;
        let directory_lock = DirectoryLock::acquire(directory)?;
        let stored_manifest = Manifest::read_from(directory)?;
        let is_new = stored_manifest.is_none();
        let (format_version, manifest) = stored_manifest.unwrap_or_default();
        let engine_path = manifest.get_engine_path(directory);
        let mut partial_files = None;
        if !is_new {
            if may_be_partial {
                partial_files = PartialFiles::reopen(&engine_path)?.map(Arc::new);
            }
            match partial_files {
                Some(_) => Engine::verify_partial_table_lists(&engine_path)?,
                None => Engine::verify_table_lists(&engine_path)?,
            }
            manifest.remove_other_generations(directory)?;
        } else if damage::has_later_generation(directory)? {
            return Err(StoreError::from_damage(directory, MISSING_MANIFEST));
        }
        incoming_image::remove_incoming_images(directory)?;
        let budget = config.compute_budget();
        let engine = Engine::open_partial(&engine_path, budget, partial_files)?;
        engine.partial_files.iter().try_for_each(|files| files.forget_removed_files())?;
        let has_rows = |keyspace| engine.get_tree(keyspace).get_disk_bytes() > 0;
        if is_new && Keyspace::ALL.into_iter().any(has_rows) {
            return Err(StoreError::from_damage(directory, MISSING_MANIFEST));
        }
        engine.verify_bounds(manifest.table_bounds)?;
        // An earlier release must refuse the directory before it holds anything in this format.
        if format_version < FORMAT_VERSION {
            manifest.write_to(directory)?;
        }

        let shared = Arc::new(Shared::new(directory, budget, manifest, engine));
        let mut workers = Workers {
            shared: shared.clone(),
            threads: Vec::new(),
            _directory_lock: directory_lock,
        };
        workers.threads.push(shared.spawn_thread("checkpoint", checkpoint::run_checkpoints)?);
        workers.threads.push(shared.spawn_thread("purge", purge::run_purges)?);
        for keyspace in Keyspace::ALL {
            let run = move |shared: &Shared| compaction::run_compactions(shared, keyspace);
            workers.threads.push(shared.spawn_thread(&format!("compact-{keyspace:?}"), run)?);
        }
        Ok(Self { shared, _workers: Arc::new(workers) })
    }

    /// Opens the database in `directory`, if there is one, without background threads and without
    /// upgrading its format. Applied commits stay in memory unless the caller writes a checkpoint.
    pub fn open_read_only(
        directory: &Path,
        config: &StoreConfig,
    ) -> Result<Option<Self>, StoreError> {
        if !directory.is_dir() {
            return Ok(None);
        }
        let directory_lock = DirectoryLock::acquire(directory)?;
        let Some((_, manifest)) = Manifest::read_from(directory)? else { return Ok(None) };
        let (engine_path, budget) = (manifest.get_engine_path(directory), config.compute_budget());
        Engine::verify_table_lists(&engine_path)?;
        let engine = Engine::open(&engine_path, budget)?;
        engine.verify_bounds(manifest.table_bounds)?;
        let shared = Arc::new(Shared::new(directory, budget, manifest, engine));
        // Otherwise `apply` would wait for a checkpoint once the write buffer is full.
        shared.request_stop();
        let workers = Workers {
            shared: shared.clone(),
            threads: Vec::new(),
            _directory_lock: directory_lock,
        };
        Ok(Some(Self { shared, _workers: Arc::new(workers) }))
    }

    /// Returns a reader of the applied state.
    pub fn reader(&self) -> Reader {
        Reader { layers: self.shared.layers.clone() }
    }

    /// Applies the durable commit `index`, whose `payload` comes from a [`crate::Group`] or is empty.
    ///
    /// Indexes must increase. Checkpoints save `metadata` with the index. The call blocks while the
    /// write buffer is full.
    pub fn apply(&self, index: u64, payload: &Bytes, metadata: Bytes) -> Result<(), StoreError> {
        self.apply_with_suffix(index, payload, &Bytes::new(), metadata)
    }

    /// Like [`Self::apply`], for a commit in which the batch `suffix` follows `payload`. No
    /// [`crate::Writer`] may use the keys of `suffix`.
    pub fn apply_with_suffix(
        &self,
        index: u64,
        payload: &Bytes,
        suffix: &Bytes,
        metadata: Bytes,
    ) -> Result<(), StoreError> {
        let shared = &*self.shared;
        let mut progress = shared.progress.lock();
        while shared.is_write_buffer_full(&progress) && !progress.is_stopping {
            let start_time = Instant::now();
            shared.progress_changed.wait(&mut progress);
            progress.statistics.stall_duration += start_time.elapsed();
        }
        shared.check_failure()?;
        let expand = |batch| {
            expand_batch(batch).map_err(|error| {
                let detail = format!("commit {index} cannot be decoded: {error}");
                StoreError::from_damage(&shared.directory, detail)
            })
        };
        let batches = expand(suffix).and_then(|suffix| {
            let stored_bytes =
                progress.pending_writes.as_ref().and_then(|pending| pending.apply_group(payload));
            let batch = if stored_bytes.is_some() { Bytes::new() } else { expand(payload)? };
            Ok((stored_bytes.unwrap_or(0), batch, suffix))
        });
        let (mut memory_bytes, batch, suffix) =
            batches.map_err(|error| shared.record_failure(&mut progress, error))?;
        if !batch.is_empty() {
            shared.detach_writers(&mut progress);
        } else if !payload.is_empty() {
            shared.layers.load().engine.cpu_budget.record_commit();
        }
        let trusts_inserts = index > progress.manifest.max_written_index;
        for batch in [&batch, &suffix] {
            memory_bytes += shared.layers.load().memtable.apply_batch(batch, trusts_inserts);
        }

        let was_due = shared.is_checkpoint_due(&progress);
        let (active, length) = (&mut progress.active, payload.len() + suffix.len());
        active.memory_bytes = active.memory_bytes.saturating_add_signed(memory_bytes as i64);
        active.payload_bytes += length as u64;
        active.log_bytes += get_encoded_length(length);
        progress.applied = Position { index, metadata };
        progress.statistics.commit_count += u64::from(length > 0);
        progress.statistics.commit_bytes += length as u64;
        progress.statistics.unflushed_bytes += length as u64;
        if !was_due && shared.is_checkpoint_due(&progress) {
            shared.progress_changed.notify_all();
        }
        Ok(())
    }

    /// Returns the number of non-empty groups applied since `open`, which covers every resolved ticket.
    pub fn applied_group_count(&self) -> u64 {
        self.shared.progress.lock().statistics.commit_count
    }

    /// Returns the index of the last applied commit.
    pub fn applied_index(&self) -> u64 {
        self.shared.progress.lock().applied.index
    }

    /// Returns the position up to which the log is no longer needed.
    pub fn last_checkpoint(&self) -> Position {
        self.shared.progress.lock().manifest.checkpoint.clone()
    }

    /// Writes a checkpoint of every applied commit, and blocks until it is durable.
    pub fn write_checkpoint(&self) -> Result<(), StoreError> {
        checkpoint::write_checkpoint(&self.shared, checkpoint::Pacing::Urgent)
    }

    /// Resolves once a write has failed, after which nothing commits. The process should exit.
    pub async fn wait_for_failure(&self) -> StoreError {
        self.shared.failure.wait().await.clone()
    }

    /// Returns the error of [`Self::wait_for_failure`], if there is one already.
    pub fn check_failure(&self) -> Result<(), StoreError> {
        self.shared.check_failure()
    }

    /// Starts a thread whose error or panic fails the database.
    pub fn spawn_thread(
        &self,
        name: &str,
        run: impl FnOnce() -> Result<(), StoreError> + Send + 'static,
    ) -> Result<JoinHandle<()>, StoreError> {
        self.shared.spawn_thread(name, |_| run())
    }

    /// Ends background work and the waits for disk space, before a shutdown.
    pub fn request_stop(&self) {
        self.shared.request_stop();
    }

    /// Returns the current sizes and counters.
    pub fn collect_statistics(&self) -> Statistics {
        let engine = self.shared.get_engine();
        let keyspace_disk_bytes =
            Keyspace::ALL.map(|keyspace| engine.get_tree(keyspace).get_disk_bytes());
        let available_bytes = self.shared.get_available_bytes().unwrap_or(0);
        let progress = self.shared.progress.lock();
        Statistics {
            disk_bytes: keyspace_disk_bytes.iter().sum(),
            keyspace_disk_bytes,
            available_bytes: if progress.is_disk_full() { 0 } else { available_bytes },
            missing_bytes: self.shared.get_missing_bytes(),
            is_damaged: Keyspace::ALL
                .into_iter()
                .any(|keyspace| engine.get_tree(keyspace).is_quarantined()),
            ..progress.statistics
        }
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.shared.request_stop();
        self.shared.get_engine().cancel_compactions();
        for thread in self.threads.drain(..) {
            thread.join().expect("spawn_thread catches panics");
        }
    }
}
