//! A mirror's durable state: one journal for all sources, numbered data files, and the catalog.
//!
//! A commit costs one sync of the journal, however many sources share it. Their blocks reach the
//! data files later, in large writes, and are synced only when the catalog is saved.

use std::collections::HashSet;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use vireo_mirror_rules::{Catalog, Change, Cipher, FileEffect, FileExtent, Mirror, SegmentKey};
use vireo_protocol::mirror::{Block, MirrorRefusal, SegmentHandle, SegmentId};
use vireo_protocol::{Blob, RelayId, SecretKey, decode, encode};
use vireo_storage::{
    DirectoryLock, Log, StoreError, create_directory, list_numbered_entries, read_checked_file,
    remove_durably, write_checked_file,
};

use crate::block_file::{BlockReader, FILE_PREFIX, encode_block, get_file_path};
use crate::data_files::DataFiles;

pub(crate) struct Disk {
    pub rules: Mirror,
    pub sync_count: u64,
    /// The size of the journal after the saved catalog.
    pub journal_bytes: u64,
    cipher: Cipher,
    journal: Log,
    /// Taken from `rules`, but not yet in the journal.
    pending_changes: Vec<(SegmentKey, Change, FileEffect)>,
    /// The blocks of the changes that are not yet in the journal.
    unsynced_blocks: Vec<u8>,
    files: DataFiles,
    /// After a failed write, `rules` is ahead of the disk, so nothing more may be answered.
    failure: Option<StoreError>,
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
        let (first_index, mut catalog) = stored.unwrap_or((1, Catalog::default()));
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
                remove_durably(&get_file_path(directory, file))?;
            }
        }
        let mut disk = Self {
            rules: Mirror::new(rand::random(), catalog),
            sync_count: 0,
            journal_bytes,
            cipher,
            journal,
            pending_changes: Vec::new(),
            unsynced_blocks: Vec::new(),
            files,
            failure: None,
            _lock: lock,
        };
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
    ) -> Result<(), MirrorRefusal> {
        self.rules.open_segment(source, handle)?;
        for block in blocks {
            let start = self.unsynced_blocks.len();
            encode_block(block, &mut self.unsynced_blocks);
            let byte_count = (self.unsynced_blocks.len() - start) as u64;
            let result = self.rules.append_block(source, handle, block.header, byte_count);
            if result != Ok(true) {
                self.unsynced_blocks.truncate(start);
            }
            result?;
        }
        Ok(())
    }

    pub fn get_unsynced_bytes(&self) -> usize {
        self.unsynced_blocks.len()
    }

    /// Makes every change durable. Blocks.
    ///
    /// On a full disk, changes that only remove data stay pending, so that reads continue.
    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.run_write(|disk| {
            let changes = disk.rules.take_changes();
            let is_required = changes.iter().any(|(_, change, _)| {
                !matches!(change, Change::Trim { .. } | Change::MarkDamaged | Change::Delete)
            });
            disk.pending_changes.extend(changes);
            match disk.write_journal() {
                result if is_required || disk.pending_changes.len() > MAX_PENDING_CHANGE_COUNT => {
                    result
                }
                result => ignore_full_disk(result).map(drop),
            }
        })
    }

    /// Returns a reader of a listed `extent`. It needs no free disk space.
    pub fn open_reader(&mut self, extent: FileExtent) -> Result<BlockReader, StoreError> {
        self.sync()?;
        self.run_write(|disk| ignore_full_disk(disk.files.flush_file(extent.file)).map(drop))?;
        Ok(BlockReader::new(&self.files.directory, extent, self.files.copy_buffers(extent.file)))
    }

    /// Returns the files that durable changes have unlisted, for the caller to remove.
    pub fn take_unlisted_files(&mut self) -> Vec<PathBuf> {
        let DataFiles { directory, unlisted_files, .. } = &mut self.files;
        unlisted_files.drain(..).map(|file| get_file_path(directory, file)).collect()
    }

    /// Schedules the removal of a file that never became a part.
    pub fn abandon_file(&mut self, file: u64) {
        self.files.unlisted_files.push(file);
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
        self.journal_bytes -= update.journal_bytes;
        self.journal.purge_through(update.next_journal_index - 1)
    }

    fn write_journal(&mut self) -> Result<(), StoreError> {
        if self.pending_changes.is_empty() {
            return Ok(());
        }
        let changes: Vec<_> =
            self.pending_changes.iter().map(|(key, change, _)| (key, change)).collect();
        let blocks = Blob::from(std::mem::take(&mut self.unsynced_blocks));
        let record = encode(&(self.cipher.encrypt_value(&changes), &blocks));
        self.journal.append(&record)?;
        self.journal_bytes += get_journal_length(&record);
        self.sync_count += 1;
        self.files
            .apply_effects(self.pending_changes.drain(..).map(|(_, _, effect)| effect), &blocks)
    }

    fn run_write(
        &mut self,
        write: impl FnOnce(&mut Self) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if self.failure.is_none() {
            self.failure = write(self).err();
        }
        self.failure.clone().map_or(Ok(()), Err)
    }
}

impl CatalogUpdate {
    /// Syncs the files and saves the catalog. Blocks.
    pub fn save(self) -> Result<Self, StoreError> {
        let paths = self.unsynced_files.iter().map(|&file| get_file_path(&self.directory, file));
        for path in paths.chain([self.directory.clone()]) {
            match File::open(&path).and_then(|file| file.sync_all()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result.map_err(StoreError::from_io("fsync", &path))?,
            }
        }
        let content = (FORMAT_VERSION, self.next_journal_index, &self.catalog);
        write_checked_file(&self.directory.join(CATALOG_FILE_NAME), &content)?;
        Ok(self)
    }
}

/// Returns `None` if a write has failed only for lack of space. Unlike a sync, it may be repeated.
pub(crate) fn ignore_full_disk<T>(result: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(StoreError::Io {
            operation,
            kind: ErrorKind::StorageFull | ErrorKind::QuotaExceeded,
            ..
        }) if operation != "fsync" => Ok(None),
        result => result.map(Some),
    }
}

/// The log gives each record whole disk blocks.
fn get_journal_length(record: &[u8]) -> u64 {
    record.len().next_multiple_of(4096) as u64
}

/// Returns the first needed index of the journal, and the catalog before it.
fn read_catalog(directory: &Path, cipher: &Cipher) -> anyhow::Result<Option<(u64, Catalog)>> {
    let path = directory.join(CATALOG_FILE_NAME);
    if let Some(found) = read_checked_file::<u32>(&path)?.filter(|&found| found > FORMAT_VERSION) {
        let path = directory.to_owned();
        return Err(StoreError::NewerFormat { path, found, supported: FORMAT_VERSION }.into());
    }
    let Some((_, first_index, catalog)) = read_checked_file::<(u32, u64, Blob)>(&path)? else {
        return Ok(None);
    };
    let Some(catalog) = cipher.decrypt_value(&catalog) else {
        anyhow::bail!("{} was written with another key_file", directory.display());
    };
    Ok(Some((first_index, catalog)))
}

/// The version of the catalog, the journal and the data files.
const FORMAT_VERSION: u32 = 1;
const CATALOG_FILE_NAME: &str = "catalog";
const JOURNAL_DIRECTORY_NAME: &str = "journal";
const JOURNAL_SEGMENT_BYTES: u64 = 4 << 20;
const MAX_PENDING_CHANGE_COUNT: usize = 4096;
/// Selects the key of the mirror's own metadata. Real segment ids are random.
const METADATA_SEGMENT: SegmentId = SegmentId(0);

#[cfg(test)]
mod tests {
    use vireo_mirror_rules::{ChainKey, PartLabel};
    use vireo_protocol::mirror::{LogPosition, StoredPart};

    use super::*;

    const SOURCE: RelayId = RelayId([9; 32]);

    /// A change needs a new format version, and a migration.
    #[test]
    fn stored_bytes_are_unchanged() {
        let key = SecretKey::from_seed([1; 32]);
        let handle = SegmentHandle { id: SegmentId(2), epoch: 3, boot_id: 4 };
        let (cipher, mut rules) =
            (Cipher::derive(&key, handle.id), Mirror::new(4, Catalog::default()));
        let record = ChainKey::derive(&key).create_record(LogPosition::default(), "commit".into());
        let block = cipher.encrypt_record(&record).next().unwrap();
        let label = PartLabel {
            format_version: 2,
            index: 5,
            start_key: vec![6],
            end_key: Some(vec![7]),
            tail: record.position(),
            store_bytes: 8,
            log_index: None,
        };
        rules.append_block(SOURCE, handle, block.header, 9).unwrap();
        let id = rules.allocate_file(SOURCE, handle).unwrap();
        let part = StoredPart { id, byte_count: 10, label: cipher.encrypt_value(&label) };
        rules.add_part(SOURCE, handle, part).unwrap();
        rules.trim_segment(SOURCE, handle, handle.id, 11, vec![12]).unwrap();
        let changes: Vec<_> =
            rules.take_changes().into_iter().map(|(key, change, _)| (key, change)).collect();
        let mut bytes = encode(&(rules.catalog(), changes, Change::MarkDamaged, Change::Delete));
        encode_block(&block, &mut bytes);
        assert_eq!(xxhash_rust::xxh3::xxh3_64(&bytes), 9_037_246_885_852_639_353);
    }

    #[test]
    fn synced_blocks_outlast_a_restart_which_seals_their_segment() {
        let (directory, key) = (tempfile::tempdir().unwrap(), SecretKey::generate());
        let mut disk = Disk::open(directory.path(), &key).unwrap();
        let handle = SegmentHandle { id: SegmentId(1), epoch: 1, boot_id: disk.rules.boot_id() };
        let (mut position, mut blocks) = (LogPosition::default(), Vec::new());
        for _ in 0..3 {
            let record = ChainKey::derive(&key).create_record(position, "commit".into());
            position = record.position();
            blocks.extend(Cipher::derive(&key, handle.id).encrypt_record(&record));
        }
        disk.append_blocks(SOURCE, handle, &blocks[..1]).unwrap();
        disk.prepare_catalog().unwrap().save().unwrap();
        disk.append_blocks(SOURCE, handle, &blocks[..2]).unwrap();
        disk.sync().unwrap();
        disk.append_blocks(SOURCE, handle, &blocks[2..]).unwrap();
        drop(disk);

        let error = Disk::open(directory.path(), &SecretKey::generate()).err().unwrap();
        assert!(error.to_string().contains("another key_file"), "{error}");
        let mut disk = Disk::open(directory.path(), &key).unwrap();
        let (_, extent) = disk.rules.catalog().iterate_files().next().unwrap();
        let mut reader = disk.open_reader(extent).unwrap();
        assert_eq!(reader.read_blocks().unwrap(), blocks[..2]);
        assert_eq!(disk.append_blocks(SOURCE, handle, &blocks), Err(MirrorRefusal::Sealed));
    }
}
