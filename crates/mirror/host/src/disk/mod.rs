//! A mirror's durable state: one journal for all sources, numbered data files, and the catalog.
//!
//! A small commit costs one sync of the journal, however many sources share it. Its blocks reach the
//! data files later, in large writes, and are synced only when the catalog is saved. A large commit
//! is a [direct](crate::direct) write.

use std::collections::HashSet;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::{
    Catalog, Change, Cipher, FileEffect, FileExtent, Mirror, OpenSegment, SegmentKey,
};
use vireo_protocol::mirror::{Block, MirrorRefusal, SegmentHandle, SegmentId};
use vireo_protocol::{Blob, Digest, RelayId, SecretKey, decode, encode};
use vireo_storage::{
    DirectoryLock, Log, MAX_RESUMPTION_DELAY, OverlappedWrites, RestartRecord, StoreError,
    create_directory, list_numbered_entries, read_checked_file, remove_durably, write_checked_file,
};

use crate::block_file::{BlockReader, FILE_PREFIX, encode_block, get_file_path};
use crate::data_files::DataFiles;
use crate::direct::{DirectWriter, recover_blocks};

pub(crate) struct Disk {
    pub rules: Mirror,
    /// The size of the journal after the saved catalog.
    pub journal_bytes: u64,
    sync_count: u64,
    cipher: Cipher,
    journal: Log,
    /// Taken from `rules`, but not yet in the journal.
    pending_changes: Vec<(SegmentKey, Change, FileEffect)>,
    /// The blocks of the changes that are not yet in the journal.
    unsynced_blocks: Vec<u8>,
    files: DataFiles,
    direct: DirectWriter,
    /// Whether the saved catalog has an earlier format, whose readers lack some kinds of changes.
    has_old_format: bool,
    /// After a failed write, `rules` is ahead of the disk, so nothing more may be answered.
    failure: Option<StoreError>,
    restart_record: RestartRecord<Vec<OpenSegment>>,
    _lock: DirectoryLock,
}

/// A catalog, with the files to sync before it may replace the start of the journal.
pub(crate) struct CatalogUpdate {
    directory: PathBuf,
    unsynced_files: HashSet<u64>,
    next_journal_index: u64,
    journal_bytes: u64,
    catalog: Blob,
}

/// Data files that the catalog does not list.
pub(crate) struct UnlistedFiles {
    directory: PathBuf,
    pub files: Vec<u64>,
}

impl UnlistedFiles {
    /// Blocks. A file may never have left its write buffer, and the next boot removes any that remains.
    pub fn remove_files(self) -> Self {
        for &file in &self.files {
            let _ = std::fs::remove_file(get_file_path(&self.directory, file));
        }
        self
    }
}

/// The direct writes that [`Disk::start_sync`] has left in flight.
pub(crate) struct SyncTicket {
    writes: OverlappedWrites,
    write_count: u64,
}

impl SyncTicket {
    /// Resolves once every change before the ticket is durable.
    pub async fn wait_for_writes(&self) -> Result<(), StoreError> {
        self.writes.await_count(self.write_count).await
    }
}

/// When a change is written to the journal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Priority {
    Deferred,
    IfSpaceAllows,
    Required,
}

impl Disk {
    /// Opens the mirror in `directory` with a new boot id. If its metadata is damaged, it starts
    /// empty, which its sources handle like any lost disk.
    pub fn open(directory: &Path, key: &SecretKey) -> anyhow::Result<Self> {
        match Self::load(directory, key) {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::Damaged { .. })) => {
                tracing::error!(%error, "the mirror discards its data; its relays copy it again");
                // Without the catalog, the rest of a partly removed journal is damage again.
                remove_durably(&directory.join(CATALOG_FILE_NAME))?;
                remove_durably(&directory.join(JOURNAL_DIRECTORY_NAME))?;
                Self::load(directory, key)
            }
            result => result,
        }
    }

    fn load(directory: &Path, key: &SecretKey) -> anyhow::Result<Self> {
        create_directory(directory)?;
        let lock = DirectoryLock::acquire(directory)?;
        let cipher = Cipher::derive(key, METADATA_SEGMENT);
        let stored = read_catalog(directory, &cipher)?;
        let has_catalog = stored.is_some();
        let (version, first_index, mut catalog) =
            stored.unwrap_or((FORMAT_VERSION, 1, Catalog::default()));
        let mut files = DataFiles::new(directory);
        let (journal_path, mut journal_bytes) = (directory.join(JOURNAL_DIRECTORY_NAME), 0);
        let journal = Log::open(&journal_path, JOURNAL_SEGMENT_BYTES, first_index, |_, record| {
            let create_error =
                || StoreError::from_damage(&journal_path, "a record is not authentic");
            let (changes, blocks): (Blob, Blob) = decode(&record).map_err(|_| create_error())?;
            let changes: Vec<(SegmentKey, Change)> =
                cipher.decrypt_value(&changes).ok_or_else(create_error)?;
            journal_bytes += get_journal_length(&record);
            let effects = changes.iter().map(|(key, change)| catalog.apply_change(*key, change));
            files.apply_effects(effects, &blocks)
        })?;
        let listed_files: HashSet<_> = catalog.iterate_files().map(|file| file.1.file).collect();
        for file in list_numbered_entries(directory, FILE_PREFIX)? {
            if !listed_files.contains(&file) {
                ignore_full_disk(remove_durably(&get_file_path(directory, file)))?;
            }
        }
        // The nodes of a group share their key.
        let path = Digest::compute(&[directory.canonicalize()?.as_os_str().as_encoded_bytes()]);
        let path_id = u64::from_le_bytes(*path.0.first_chunk().expect("a digest has 32 bytes"));
        let record_name = format!("mirror-{path_id:x}-{}", key.to_id::<RelayId>());
        let mut disk = Self {
            rules: Mirror::new(rand::random(), catalog),
            sync_count: 0,
            journal_bytes,
            cipher,
            journal,
            pending_changes: Vec::new(),
            unsynced_blocks: Vec::new(),
            files,
            direct: DirectWriter::new(directory),
            has_old_format: version < FORMAT_VERSION,
            failure: None,
            restart_record: RestartRecord::new(record_name),
            _lock: lock,
        };
        recover_blocks(directory, &mut disk.rules)?;
        let segments = disk.restart_record.take_value(MAX_RESUMPTION_DELAY);
        disk.rules.resume_segments(&segments.unwrap_or_default());
        disk.store_restart_record();
        if !has_catalog {
            disk.prepare_catalog()?.save()?;
        }
        Ok(disk)
    }

    /// Appends those `blocks` that the segment lacks. They are durable after [`Self::sync`].
    pub fn append_blocks(
        &mut self,
        source: RelayId,
        handle: SegmentHandle,
        blocks: &[Block],
    ) -> Result<Result<(), MirrorRefusal>, StoreError> {
        let byte_count: usize = blocks.iter().map(Block::get_max_encoded_length).sum();
        self.run_write(|disk| match disk.rules.open_segment(source, handle) {
            Ok(key) if disk.direct.accepts_append(key, byte_count) && !disk.has_old_format => {
                disk.direct.append_blocks(&mut disk.rules, key, blocks)
            }
            result => Ok(result.and_then(|key| disk.append_to_journal(key, blocks))),
        })
    }

    pub fn has_unsynced_blocks(&self) -> bool {
        !self.unsynced_blocks.is_empty()
    }

    /// Makes every change durable. Blocks.
    ///
    /// On a full disk, changes that only remove data stay pending, so that reads continue.
    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.start_sync()?;
        self.run_write(|disk| disk.direct.writes.wait_for_all())
    }

    /// Like [`Self::sync`], but does not wait for direct writes unless the journal must.
    pub fn start_sync(&mut self) -> Result<SyncTicket, StoreError> {
        self.sync_journal(Priority::Deferred)?;
        self.store_restart_record();
        let writes = self.direct.writes.clone();
        Ok(SyncTicket { write_count: writes.get_started_count(), writes })
    }

    fn store_restart_record(&mut self) {
        self.restart_record.store_value(&self.rules.list_open_segments().collect());
    }

    /// Like [`Self::sync`], and also writes the pending changes, which bounds the search of a start.
    pub fn update_journal(&mut self) -> Result<(), StoreError> {
        self.direct.remove_deleted_segments(self.rules.catalog());
        self.sync_journal(Priority::IfSpaceAllows)?;
        // The record of an idle mirror would otherwise expire.
        self.store_restart_record();
        Ok(())
    }

    /// Returns the number of syncs for commits since the last call.
    pub fn take_sync_count(&mut self) -> u64 {
        std::mem::take(&mut self.sync_count) + std::mem::take(&mut self.direct.sync_count)
    }

    /// Returns a reader of a listed `extent`. It needs no free disk space.
    pub fn open_reader(&mut self, extent: FileExtent) -> Result<BlockReader, StoreError> {
        self.sync()?;
        self.run_write(|disk| ignore_full_disk(disk.files.flush_file(extent.file)).map(drop))?;
        Ok(BlockReader::new(&self.files.directory, extent, self.files.copy_buffers(extent.file)))
    }

    /// Returns the files that durable changes have unlisted, for the caller to remove.
    pub fn list_unlisted_files(&self) -> UnlistedFiles {
        let files = self.files.unlisted_files.keys().copied().collect();
        UnlistedFiles { directory: self.files.directory.clone(), files }
    }

    /// Stops counting the `removed` files.
    pub fn record_removal(&mut self, removed: &UnlistedFiles) {
        removed.files.iter().for_each(|file| _ = self.files.unlisted_files.remove(file));
    }

    /// Removes the unlisted files at once if their size exceeds `max_bytes`. Blocks.
    pub fn limit_unlisted_bytes(&mut self, max_bytes: u64) {
        if self.files.unlisted_files.values().sum::<u64>() > max_bytes {
            self.record_removal(&self.list_unlisted_files().remove_files());
        }
    }

    /// Schedules the removal of a file that never became a part.
    pub fn abandon_file(&mut self, extent: FileExtent) {
        self.files.unlisted_files.insert(extent.file, extent.byte_count);
    }

    pub fn needs_new_catalog(&self) -> bool {
        self.has_old_format
            || self.journal_bytes >= MAX_JOURNAL_BYTES
            || self.journal.has_expired_segment()
    }

    /// After an error other than a full disk, the caller must drop the disk at once.
    pub fn prepare_catalog(&mut self) -> Result<CatalogUpdate, StoreError> {
        self.sync()?;
        // The catalog must not contain a change that the journal will repeat.
        self.write_journal()?;
        self.files.flush_all()?;
        Ok(CatalogUpdate {
            journal_bytes: self.journal_bytes,
            directory: self.files.directory.clone(),
            unsynced_files: std::mem::take(&mut self.files.unsynced_files),
            next_journal_index: self.journal.next_index(),
            catalog: self.cipher.encrypt_value(self.rules.catalog()),
        })
    }

    /// Releases the part of the journal that the saved `update` covers.
    pub fn purge_journal(&mut self, update: &CatalogUpdate) -> Result<(), StoreError> {
        self.has_old_format = false;
        self.journal_bytes -= update.journal_bytes;
        self.journal.purge_through(update.next_journal_index - 1)
    }

    fn append_to_journal(
        &mut self,
        key: SegmentKey,
        blocks: &[Block],
    ) -> Result<(), MirrorRefusal> {
        for block in blocks {
            let start = self.unsynced_blocks.len();
            encode_block(block, &mut self.unsynced_blocks);
            let byte_count = (self.unsynced_blocks.len() - start) as u64;
            let result = self.rules.extend_log(
                key,
                block.header,
                byte_count,
                self.direct.get_journal_layout(key),
            );
            match result {
                Ok(FileEffect::Write { .. }) => self.direct.record_journal_block(key),
                _ => self.unsynced_blocks.truncate(start),
            }
            result?;
        }
        Ok(())
    }

    fn sync_journal(&mut self, min_priority: Priority) -> Result<(), StoreError> {
        self.run_write(|disk| {
            let changes = disk.rules.take_changes();
            let priorities = changes.iter().map(|(_, change, effect)| get_priority(change, effect));
            let priority = priorities.fold(min_priority, Priority::max);
            disk.pending_changes.extend(changes);
            match priority {
                _ if disk.pending_changes.len() > MAX_PENDING_CHANGE_COUNT => disk.write_journal(),
                Priority::Deferred => Ok(()),
                Priority::IfSpaceAllows => ignore_full_disk(disk.write_journal()).map(drop),
                Priority::Required => disk.write_journal(),
            }
        })
    }

    fn write_journal(&mut self) -> Result<(), StoreError> {
        if self.pending_changes.is_empty() {
            return Ok(());
        }
        let changes: Vec<_> =
            self.pending_changes.iter().map(|(key, change, _)| (key, change)).collect();
        let blocks = Blob::from(std::mem::take(&mut self.unsynced_blocks));
        let record = encode(&(self.cipher.encrypt_value(&changes), &blocks));
        self.direct.writes.run_write(|| self.journal.append(&record))?;
        self.journal_bytes += get_journal_length(&record);
        self.sync_count += 1;
        self.files
            .apply_effects(self.pending_changes.drain(..).map(|(_, _, effect)| effect), &blocks)
    }

    fn run_write<T>(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.failure.clone().map_or(Ok(()), Err)?;
        self.direct.writes.count_unfinished()?;
        write(self).inspect_err(|error| self.failure = Some(error.clone()))
    }
}

impl CatalogUpdate {
    /// Syncs the files and saves the catalog. Blocks.
    pub fn save(self) -> Result<Self, StoreError> {
        let paths = self.unsynced_files.iter().map(|&file| get_file_path(&self.directory, file));
        paths.chain([self.directory.clone()]).try_for_each(|path| sync_path(&path))?;
        let content = (FORMAT_VERSION, self.next_journal_index, &self.catalog);
        write_checked_file(&self.directory.join(CATALOG_FILE_NAME), &content)?;
        Ok(self)
    }
}

fn get_priority(change: &Change, effect: &FileEffect) -> Priority {
    match (change, effect) {
        // A start finds the block, unless it is in a new file.
        (_, FileEffect::Write { is_direct: true, offset: 1.., .. }) => Priority::Deferred,
        (Change::Trim { .. } | Change::MarkDamaged | Change::Delete, _) => Priority::IfSpaceAllows,
        _ => Priority::Required,
    }
}

/// Syncs a file or a directory, unless it has been removed.
pub(crate) fn sync_path(path: &Path) -> Result<(), StoreError> {
    match File::open(path).and_then(|file| file.sync_all()) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.map_err(StoreError::from_io("fsync", path)),
    }
}

/// Returns `None` if a write has failed only because the volume is full or read-only. Unlike a sync, it
/// may be repeated.
pub(crate) fn ignore_full_disk<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Io {
            operation,
            kind: ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::ReadOnlyFilesystem,
            ..
        }) if operation != "fsync" => Ok(None),
        result => result.map(Some),
    }
}

/// The log gives each record whole disk blocks.
fn get_journal_length(record: &[u8]) -> u64 {
    record.len().next_multiple_of(4096) as u64
}

/// Returns the format version, the first needed index of the journal, and the catalog before it.
fn read_catalog(directory: &Path, cipher: &Cipher) -> anyhow::Result<Option<(u32, u64, Catalog)>> {
    let path = directory.join(CATALOG_FILE_NAME);
    if let Some(found) = read_checked_file::<u32>(&path)?.filter(|&found| found > FORMAT_VERSION) {
        let path = directory.to_owned();
        return Err(StoreError::NewerFormat { path, found, supported: FORMAT_VERSION }.into());
    }
    let Some((version, first_index, catalog)) = read_checked_file::<(u32, u64, Blob)>(&path)?
    else {
        return Ok(None);
    };
    let Some(catalog) = cipher.decrypt_value(&catalog) else {
        anyhow::bail!("{} was written with another key_file", directory.display());
    };
    Ok(Some((version, first_index, catalog)))
}

/// The version of the catalog, the journal and the data files.
const FORMAT_VERSION: u32 = 2;
/// The catalog is saved once the journal has grown by this much.
pub(crate) const MAX_JOURNAL_BYTES: u64 = 8 << 20;
const CATALOG_FILE_NAME: &str = "catalog";
const JOURNAL_DIRECTORY_NAME: &str = "journal";
const JOURNAL_SEGMENT_BYTES: u64 = 4 << 20;
const MAX_PENDING_CHANGE_COUNT: usize = 4096;
/// Selects the key of the mirror's own metadata. Real segment ids are random.
const METADATA_SEGMENT: SegmentId = SegmentId(0);

#[cfg(test)]
mod tests;
