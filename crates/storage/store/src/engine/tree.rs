//! The LSM tree of one keyspace.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use arc_swap::ArcSwap;
use bytes::Bytes;
use itertools::izip;
use lsm_tree::{AbstractTree, AnyTree, BlobFile, Config, InternalValue, SeqNo, Table, ValueType};
use parking_lot::{Mutex, RwLock};
use vireo_state::{Keyspace, ScanLimit};

use super::image::PartialTree;
use super::integrity::{FILE_DIRECTORY_NAMES, read_list_pointer, verify_blob_references};
use super::levels::{LAST_LEVEL, Levels};
use super::prefix_filter::{PrefixFilter, PrefixHash};
use super::quarantine;
use super::relocation::BlobRelocator;
use super::scan::RowScan;
use super::tuning::{get_max_run_count, tune_tables};
use super::view::{PrefixFilters, View};
use super::writeback::Writeback;
use crate::StoreError;
use crate::config::MemoryBudget;
use crate::error::is_unreadable;
use crate::files::{create_directory, get_available_bytes, list_numbered_entries};
use crate::pacing::CpuBudget;
use crate::reclamation::drop_after_readers;
use crate::rows::Change;

pub(super) type UnlistedTables = (Vec<Table>, Option<Vec<BlobFile>>);

/// Every read takes the latest list of tables, and an iterator keeps its files alive.
pub(crate) struct Tree {
    inner: AnyTree,
    view: ArcSwap<View>,
    /// A copy that can be read while `inner` is locked.
    disk_bytes: AtomicU64,
    /// Set once a compaction has found damage, after which the last level is never rewritten.
    is_quarantined: AtomicBool,
    /// Set once a read has found damage.
    has_damaged_read: Arc<AtomicBool>,
    /// Set once the table list on disk differs from that in memory, after which no update starts.
    list_failure: OnceLock<StoreError>,
    /// Its lock also keeps an older `view` or `disk_bytes` from replacing a newer one.
    prefix_filters: Mutex<PrefixFilters>,
    /// Shared while new files are written; exclusive while incomplete ones are removed.
    files_lock: RwLock<()>,
    relocator: Arc<BlobRelocator>,
    partial: Option<PartialTree>,
    keyspace: Keyspace,
    budget: MemoryBudget,
    /// A test replaces it to simulate a full disk.
    pub(super) get_available_bytes: fn(&Path) -> Result<u64, StoreError>,
}

impl Tree {
    pub(super) fn open(
        config: Config,
        keyspace: Keyspace,
        budget: MemoryBudget,
        cpu_budget: Arc<CpuBudget>,
        partial: Option<PartialTree>,
    ) -> Result<Self, StoreError> {
        let path = config.path.clone();
        create_directory(&path)?;
        let relocator = Arc::new(BlobRelocator::new(path.join("tables"), cpu_budget));
        let config = config.with_compaction_filter_factory(Some(relocator.clone()));
        // Opening an existing tree writes no data.
        let exists = path.join("current").exists();
        let inner = tune_tables(config, keyspace).open().map_err(|error| match error {
            _ if !exists => convert_error(&path)(error),
            // The engine has sought to a trailer before the start of a file.
            lsm_tree::Error::Io(error) if error.kind() == ErrorKind::InvalidInput => {
                StoreError::from_damage(
                    &path,
                    format!("a table or blob file has no valid trailer: {error}"),
                )
            }
            error => convert_error(&path)(classify_read_error(error)),
        })?;
        let is_quarantined = quarantine::is_quarantined(&inner);
        if !is_quarantined {
            verify_blob_references(&inner)?;
        }
        Ok(Self {
            view: ArcSwap::from_pointee(create_view(&inner, partial.as_ref())),
            disk_bytes: inner.disk_space().into(),
            is_quarantined: is_quarantined.into(),
            list_failure: OnceLock::new(),
            inner,
            has_damaged_read: Arc::default(),
            prefix_filters: Mutex::default(),
            files_lock: RwLock::default(),
            relocator,
            partial,
            keyspace,
            budget,
            get_available_bytes,
        })
    }

    pub fn get_view(&self) -> Arc<View> {
        self.view.load_full()
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.view
            .load()
            .get_value(key)
            .map_err(convert_read_error(self.path(), &self.has_damaged_read))
    }

    /// Returns the rows with `start <= key < end` after the newer `changes`, until `limit` is reached.
    pub fn scan_with_changes(
        &self,
        changes: impl Iterator<Item = Change>,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, StoreError> {
        self.view
            .load()
            .scan_with_changes(changes, start, end, limit)
            .map_err(convert_read_error(self.path(), &self.has_damaged_read))
    }

    /// Returns the present rows from `start` on, whatever is written later.
    pub fn scan_rows(&self, start: &[u8]) -> RowScan {
        let (path, has_damaged_read) = (self.path().to_owned(), self.has_damaged_read.clone());
        let convert_error = move |error| convert_read_error(&path, &has_damaged_read)(error);
        // An update waits for the readers of `self.view`.
        RowScan::new(self.keyspace, View::from_tree(&self.inner), start, self.budget, convert_error)
    }

    /// Returns `error`, after recording it if it is damage.
    pub(super) fn record_error(&self, error: StoreError) -> StoreError {
        self.has_damaged_read
            .fetch_or(matches!(error, StoreError::Damaged { .. }), Ordering::Relaxed);
        error
    }

    /// A sweep reads every table and some blob files.
    fn can_sweep(&self) -> bool {
        !self.is_quarantined()
            && self.partial.as_ref().is_none_or(|tree| tree.files.get_missing_bytes() == 0)
    }

    pub fn has_found_damage(&self) -> bool {
        self.is_quarantined() || self.has_damaged_read.load(Ordering::Relaxed)
    }

    pub(super) fn get_next_sequence(&self) -> u64 {
        self.inner.get_highest_persisted_seqno().map_or(0, |sequence| sequence + 1)
    }

    /// Returns the version of the table list, which each checkpoint and compaction raises.
    pub(super) fn get_list_version(&self) -> u64 {
        self.inner.current_version().id()
    }

    /// Writes the sorted `changes` atomically and durably. `sequence` is above that of every row.
    /// Returns the version of a table list that contains them, unless there are none.
    pub fn write_changes<T: AsRef<[u8]>>(
        &self,
        sequence: u64,
        changes: impl Iterator<Item = (T, Option<T>)>,
    ) -> Result<Option<u64>, StoreError> {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return Ok(None);
        }
        self.update_tables(|tree| {
            let name = if matches!(tree, AnyTree::Blob(_)) { "blobs" } else { "tables" };
            let writeback = Writeback::new(self.path().join(name));
            let mut hashes = Vec::new();
            let changes = changes.inspect(|(key, _)| {
                let hash = PrefixHash::from_key(key.as_ref());
                hashes.extend(hash.filter(|hash| hashes.last() != Some(hash)));
            });
            let tables = write_tables(tree, sequence, changes, Some(writeback))?;
            let Some(tables) = tables.filter(|_| self.list_failure.get().is_none()) else {
                return Ok(());
            };
            let filter = Arc::new(PrefixFilter::new(&hashes));
            let filters = Vec::from_iter(tables.0.iter().map(|table| (table.id(), filter.clone())));
            list_tables(tree, tables).map(|()| self.prefix_filters.lock().extend(filters))
        })?;
        Ok(Some(self.get_list_version()))
    }

    /// Writes the sorted `changes` to files that are not part of the tree until [`Self::list_tables`].
    /// Tables must be listed in the order of their `sequence`.
    pub(super) fn write_tables<'a>(
        &self,
        sequence: u64,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<Option<UnlistedTables>, StoreError> {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return Ok(None);
        }
        write_tables(&self.inner, sequence, changes, None).map_err(convert_error(self.path()))
    }

    pub(super) fn list_tables(&self, tables: UnlistedTables) -> Result<(), StoreError> {
        self.update_tables(|tree| list_tables(tree, tables))
    }

    /// Runs one compaction if one is due, and returns whether another may be due.
    pub fn compact_tables(&self) -> Result<bool, StoreError> {
        self.classify_result(self.run_due_compaction())
    }

    /// Rewrites the tree if much of it is deleted, and returns whether it shrank.
    pub fn reclaim_space(&self, is_space_low: bool) -> Result<bool, StoreError> {
        Ok(self.can_sweep() && self.classify_result(self.run_due_sweeps(is_space_low))?)
    }

    /// Removes every deleted row, except for the bodies in files newer than `cutoff`. Returns false
    /// if the tree is quarantined or has missing pages.
    pub fn purge_rows(&self, cutoff: SystemTime) -> Result<bool, StoreError> {
        Ok(self.can_sweep() && self.classify_result(self.purge_files(cutoff).map(|()| true))?)
    }

    /// Sets whether the current and the next compactions run without pauses.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.relocator.lag.is_urgent.store(is_urgent, Ordering::Relaxed);
    }

    #[cfg(test)]
    pub fn is_urgent(&self) -> bool {
        self.relocator.lag.is_urgent.load(Ordering::Relaxed)
    }

    pub(super) fn cancel_compactions(&self) {
        self.relocator.is_cancelled.store(true, Ordering::Relaxed);
    }

    fn classify_result(&self, result: Result<bool, StoreError>) -> Result<bool, StoreError> {
        self.check_list_failure()?;
        result.or_else(|error| match error {
            _ if self.relocator.is_cancelled.load(Ordering::Relaxed) => Ok(false),
            // The engine does not say whether a read or a write has failed.
            StoreError::Io { .. } if !error.is_disk_full() => {
                Err(self.find_unreadable_table().unwrap_or(error))
            }
            error => Err(error),
        })
    }

    /// Reads the table files, newest first, and returns the first damage.
    fn find_unreadable_table(&self) -> Option<StoreError> {
        self.inner.current_version().iter_tables().find_map(|table| {
            let result = fs::File::open(&*table.path)
                .and_then(|mut file| io::copy(&mut file, &mut io::sink()));
            result.err().filter(is_unreadable).map(StoreError::from_read(&table.path))
        })
    }

    fn run_due_compaction(&self) -> Result<bool, StoreError> {
        if self.is_quarantined() {
            return self.update_tables(|tree| quarantine::compact_upper_levels(tree, self.budget));
        }
        self.compact_next_level(self.get_max_run_count(), LAST_LEVEL)
    }

    /// Runs the most urgent compaction that changes no level after `last_level`, and returns false
    /// if none is due. Level 0 is due once it has `max_run_count` runs.
    pub(super) fn compact_next_level(
        &self,
        max_run_count: usize,
        last_level: usize,
    ) -> Result<bool, StoreError> {
        // A merge reads its tables without fetching them.
        let last_level = match self.get_view().find_partial_level() {
            Some(0 | 1) => return Ok(false),
            Some(level) => last_level.min(level - 1),
            None => last_level,
        };
        for strategy in Levels::from_tree(&self.inner).list_strategies(max_run_count, last_level) {
            let version = self.get_list_version();
            self.update_tables(|tree| tree.compact(strategy, SeqNo::MAX))?;
            if self.get_list_version() != version {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn get_max_run_count(&self) -> usize {
        get_max_run_count(self.keyspace, self.sum_table_bytes())
    }

    /// Excludes the present tables from later compactions. Returns false if that is impossible.
    pub fn quarantine_tables(&self) -> Result<bool, StoreError> {
        self.is_quarantined.store(true, Ordering::Relaxed);
        self.update_tables(quarantine::quarantine_tables)
    }

    pub fn is_quarantined(&self) -> bool {
        self.is_quarantined.load(Ordering::Relaxed)
    }

    /// Returns the number of sorted runs that await compaction. A read may visit each.
    pub fn count_uncompacted_runs(&self) -> usize {
        self.inner.l0_run_count()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Ordering::Relaxed)
    }

    /// Returns the size of the tree without its blob files.
    pub(super) fn sum_table_bytes(&self) -> u64 {
        self.inner.current_version().iter_levels().map(|level| level.size()).sum()
    }

    pub(super) fn read_tables<T>(
        &self,
        read: impl FnOnce(&AnyTree) -> lsm_tree::Result<T>,
    ) -> Result<T, StoreError> {
        read(&self.inner).map_err(convert_read_error(self.path(), &self.has_damaged_read))
    }

    pub(super) fn update_tables<T>(
        &self,
        update: impl FnOnce(&AnyTree) -> lsm_tree::Result<T>,
    ) -> Result<T, StoreError> {
        let initial_file_ids = self.list_file_ids();
        let files_guard = self.files_lock.read();
        self.check_list_failure()?;
        let result = update(&self.inner).map_err(convert_error(self.path()));
        let space_error = result.as_ref().err().filter(|error| error.is_disk_full());
        if let Some(error) = space_error {
            self.detect_list_failure(error)?;
        }
        self.check_list_failure()?;
        drop(files_guard);
        if space_error.is_some() {
            self.remove_incomplete_files(&initial_file_ids)?;
        }
        let mut filters = self.prefix_filters.lock();
        let mut view = create_view(&self.inner, self.partial.as_ref());
        view.add_filters(&mut filters);
        let previous_view = self.view.swap(Arc::new(view));
        self.disk_bytes.store(self.inner.disk_space(), Ordering::Relaxed);
        let excess_count = self.count_uncompacted_runs().saturating_sub(self.get_max_run_count());
        self.relocator.lag.excess_run_count.store(excess_count, Ordering::Relaxed);
        drop(filters);
        // The last owner deletes the replaced files, which would delay a reader.
        drop_after_readers(previous_view);
        result
    }

    /// Stops all updates if `error` stems from an fsync after the rename of file `current`. The stored
    /// list then names the update's output, and the next update would overwrite that list in place.
    fn detect_list_failure(&self, error: &StoreError) -> Result<(), StoreError> {
        // In this order, a concurrent update that succeeds cannot make the stored version higher.
        let (stored_version, _) = read_list_pointer(self.path())?;
        if stored_version > self.get_list_version() {
            let convert = StoreError::from_io("fsync the table list of", self.path());
            self.list_failure.get_or_init(|| convert(io::Error::other(error.to_string())));
            self.cancel_compactions();
        }
        Ok(())
    }

    pub(super) fn check_list_failure(&self) -> Result<(), StoreError> {
        self.list_failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Removes the output of a failed update, which would keep the disk full until a restart.
    fn remove_incomplete_files(
        &self,
        initial_file_ids: &[BTreeSet<u64>; 2],
    ) -> Result<(), StoreError> {
        let _files_guard = self.files_lock.write();
        self.check_list_failure()?;
        let directories = FILE_DIRECTORY_NAMES.map(|name| self.path().join(name));
        let groups = izip!(directories, initial_file_ids, self.list_file_ids());
        for (directory, initial_ids, current_ids) in groups.filter(|group| group.0.exists()) {
            for id in list_numbered_entries(&directory, "")? {
                // Older unlisted files are complete, and an iterator may still need them.
                if Some(&id) > initial_ids.last() && !current_ids.contains(&id) {
                    let path = directory.join(id.to_string());
                    fs::remove_file(&path).map_err(StoreError::from_io("remove", &path))?;
                }
            }
        }
        Ok(())
    }

    /// Returns the ids of the listed tables and of the listed blob files.
    fn list_file_ids(&self) -> [BTreeSet<u64>; 2] {
        let version = self.inner.current_version();
        [
            version.iter_tables().map(|table| table.id()).collect(),
            version.blob_files.iter().map(|file| file.id()).collect(),
        ]
    }

    /// Returns the tree for reads. Changes need [`Self::update_tables`].
    pub(super) fn inner(&self) -> &AnyTree {
        &self.inner
    }

    pub(super) fn relocator(&self) -> &BlobRelocator {
        &self.relocator
    }

    pub(super) fn keyspace(&self) -> Keyspace {
        self.keyspace
    }

    pub(super) fn budget(&self) -> MemoryBudget {
        self.budget
    }

    pub(super) fn path(&self) -> &Path {
        &self.inner.tree_config().path
    }
}

fn create_view(tree: &AnyTree, partial: Option<&PartialTree>) -> View {
    let mut view = View::from_tree(tree);
    view.partial = partial.filter(|tree| tree.files.get_missing_bytes() > 0).cloned();
    view
}

fn write_tables<T: AsRef<[u8]>>(
    tree: &AnyTree,
    sequence: u64,
    changes: impl Iterator<Item = (T, Option<T>)>,
    mut writeback: Option<Writeback>,
) -> lsm_tree::Result<Option<UnlistedTables>> {
    tree.flush_to_tables(changes.map(|(key, value)| {
        let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
        let value = value.as_ref().map(T::as_ref).unwrap_or_default();
        if let Some(writeback) = &mut writeback {
            writeback.add_bytes(key.as_ref().len() + value.len())?;
        }
        Ok(InternalValue::from_components(key.as_ref(), value, sequence, kind))
    }))
}

fn list_tables(tree: &AnyTree, (tables, blob_files): UnlistedTables) -> lsm_tree::Result<()> {
    tree.register_tables(&tables, blob_files.as_deref(), None, &[], SeqNo::MAX)?;
    // A quarantine needs a table in the last level.
    if tree.table_count() == tables.len() {
        quarantine::move_to_last_level(tree, 0)?;
    }
    Ok(())
}

fn convert_read_error(
    path: &Path,
    has_damaged_read: &AtomicBool,
) -> impl FnOnce(lsm_tree::Error) -> StoreError {
    move |error| {
        let error = convert_error(path)(classify_read_error(error));
        has_damaged_read.fetch_or(matches!(error, StoreError::Damaged { .. }), Ordering::Relaxed);
        error
    }
}

/// Makes [`convert_error`] report a bad sector as damage. `error` must stem from a read.
pub(super) fn classify_read_error(error: lsm_tree::Error) -> lsm_tree::Error {
    match error {
        lsm_tree::Error::Io(error) if is_unreadable(&error) => {
            io::Error::new(ErrorKind::InvalidData, error).into()
        }
        error => error,
    }
}

fn convert_error(path: &Path) -> impl FnOnce(lsm_tree::Error) -> StoreError {
    move |error| match error {
        lsm_tree::Error::Io(error)
            if !matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData) =>
        {
            StoreError::from_io("read, write or fsync", path)(error)
        }
        error => StoreError::from_damage(path, format!("{error:?}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreConfig;
    use crate::engine::Engine;

    #[test]
    fn full_disk_after_the_replacement_of_the_table_list_deletes_no_table_and_is_final() {
        let directory = tempfile::tempdir().unwrap();
        let open_engine =
            || Engine::open(directory.path(), StoreConfig::default().compute_budget()).unwrap();
        let write_row = |engine: &Engine, key: &'static str| {
            let changes = [(key, Some("value"))].into_iter();
            engine.get_tree(Keyspace::Records).write_changes(0, changes)
        };
        let engine = open_engine();
        let result = engine.get_tree(Keyspace::Records).update_tables::<()>(|_| {
            // Like a failed fsync after the rename, this changes the list only on the disk.
            write_row(&open_engine(), "listed").unwrap();
            Err(io::Error::from(ErrorKind::StorageFull).into())
        });
        assert!(!result.unwrap_err().is_disk_full());
        write_row(&engine, "retried").unwrap_err();
        drop(engine);
        let value = open_engine().get_tree(Keyspace::Records).get(b"listed");
        assert_eq!(value, Ok(Some("value".into())));
    }
}
