//! Checkpointed rows: one RocksDB database per keyspace, written by table ingestion.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, DBIterator, ErrorKind,
    IngestExternalFileOptions, IteratorMode, Options, ReadOptions, SstFileWriter,
};
use vireo_state::Keyspace;

use crate::StoreError;
use crate::config::{MIB, MemoryBudget};
use crate::files::create_directory;
use crate::rows::{Change, RowResult};

pub(crate) struct Engine {
    trees: Vec<Tree>,
}

pub(crate) struct Tree {
    database: Arc<DB>,
    options: Options,
    has_blobs: bool,
}

self_cell::self_cell! {
    struct OwnedIterator {
        owner: Arc<DB>,
        #[covariant]
        dependent: DBIterator,
    }
}

impl Engine {
    pub fn open(directory: &Path, budget: MemoryBudget) -> Result<Self, StoreError> {
        let create_cache = |quarter_count| {
            Cache::new_lru_cache(budget.block_cache_bytes as usize / 4 * quarter_count)
        };
        let (records_cache, common_cache) = (create_cache(3), create_cache(1));
        let open_tree = |keyspace| {
            let path = get_tree_path(directory, keyspace);
            create_directory(&path)?;
            let cache = if keyspace == Keyspace::Records { &records_cache } else { &common_cache };
            let has_blobs = matches!(keyspace, Keyspace::Timelines | Keyspace::Queues);
            let mut options = create_options(keyspace, budget, cache);
            options.set_enable_blob_files(has_blobs);
            options.set_min_blob_size(200);
            let database = Arc::new(DB::open(&options, &path).map_err(convert_error(&path))?);
            Ok(Tree { database, options, has_blobs })
        };
        Ok(Self {
            trees: Keyspace::ALL.into_iter().map(open_tree).collect::<Result<_, StoreError>>()?,
        })
    }

    pub fn verify_table_lists(directory: &Path) -> Result<(), StoreError> {
        let paths =
            Keyspace::ALL.map(|keyspace| get_tree_path(directory, keyspace).join("CURRENT"));
        let missing_path = paths.iter().find(|path| !path.exists());
        missing_path
            .map_or(Ok(()), |path| Err(StoreError::from_damage(path, "the file is missing")))
    }

    pub fn get_tree(&self, keyspace: Keyspace) -> &Tree {
        &self.trees[keyspace as usize]
    }
}

impl Tree {
    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let value = self.database.get_pinned(key).map_err(convert_error(self.database.path()))?;
        Ok(value.as_deref().map(Bytes::copy_from_slice))
    }

    pub fn iterate_range<'a>(
        &'a self,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = RowResult> + use<'a> {
        let mut options = ReadOptions::default();
        options.set_iterate_range(start..end.max(start));
        let rows = self.database.iterator_opt(IteratorMode::Start, options);
        rows.map(|row| convert_row(&self.database, row))
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = RowResult> + Send + use<> {
        let mut rows = OwnedIterator::new(self.database.clone(), |database| {
            database.iterator(IteratorMode::Start)
        });
        std::iter::from_fn(move || {
            rows.with_dependent_mut(|database, rows| Some(convert_row(database, rows.next()?)))
        })
    }

    pub fn write_changes(
        &self,
        _index: u64,
        changes: impl Iterator<Item = Change>,
    ) -> Result<(), StoreError> {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return Ok(());
        }
        // Ingested tables cannot refer to blob files.
        let result =
            if self.has_blobs { self.flush_changes(changes) } else { self.ingest_changes(changes) };
        result.map_err(convert_error(self.database.path()))
    }

    /// RocksDB compacts on its own threads.
    pub fn compact_tables(&self) -> Result<bool, StoreError> {
        Ok(false)
    }

    pub fn count_uncompacted_runs(&self) -> usize {
        self.get_property("rocksdb.num-files-at-level0") as usize
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.get_property("rocksdb.live-sst-files-size")
            + self.get_property("rocksdb.live-blob-file-size")
    }

    fn flush_changes(&self, changes: impl Iterator<Item = Change>) -> Result<(), rocksdb::Error> {
        let mut batch = rocksdb::WriteBatch::default();
        for (key, value) in changes {
            match value {
                Some(value) => batch.put(key, value),
                None => batch.delete(key),
            }
        }
        self.database.write_without_wal(batch)?;
        self.database.flush()
    }

    fn ingest_changes(&self, changes: impl Iterator<Item = Change>) -> Result<(), rocksdb::Error> {
        let path = self.database.path().join("checkpoint.tmp");
        let mut writer = SstFileWriter::create(&self.options);
        writer.open(&path)?;
        for (key, value) in changes {
            match value {
                Some(value) => writer.put(key, value)?,
                None => writer.delete(key)?,
            }
        }
        writer.finish()?;
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        self.database.ingest_external_file_opts(&options, vec![path])
    }

    fn get_property(&self, name: &str) -> u64 {
        let value = self.database.property_value(name).ok().flatten();
        value.and_then(|value| value.parse().ok()).unwrap_or(0)
    }
}

fn create_options(keyspace: Keyspace, budget: MemoryBudget, cache: &Cache) -> Options {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_cache(cache);
    table_options.set_cache_index_and_filter_blocks(true);
    table_options.set_pin_l0_filter_and_index_blocks_in_cache(true);
    table_options.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    if keyspace != Keyspace::Timelines {
        table_options.set_bloom_filter(10.0, false);
        table_options.set_partition_filters(true);
    }
    let divisor = if keyspace == Keyspace::Records { 8 } else { 32 };
    let table_bytes = (budget.write_buffer_bytes / divisor).max(MIB);
    let level_0_table_count = match keyspace {
        Keyspace::Queues => 4,
        Keyspace::Records | Keyspace::Timelines => 8,
        Keyspace::MessageKeys => 16,
    };
    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table_options);
    options.set_compression_type(DBCompressionType::None);
    options.set_max_background_jobs(6);
    options.set_target_file_size_base(table_bytes);
    options.set_max_bytes_for_level_base(table_bytes * level_0_table_count as u64);
    options.set_level_zero_file_num_compaction_trigger(level_0_table_count);
    options.set_level_zero_slowdown_writes_trigger(64);
    options.set_level_zero_stop_writes_trigger(96);
    options
}

fn get_tree_path(directory: &Path, keyspace: Keyspace) -> PathBuf {
    directory.join(format!("{keyspace:?}").to_lowercase())
}

type StoredRow = (Box<[u8]>, Box<[u8]>);

fn convert_row(database: &DB, row: Result<StoredRow, rocksdb::Error>) -> RowResult {
    let (key, value) = row.map_err(convert_error(database.path()))?;
    Ok((key.into(), value.into()))
}

fn convert_error(path: &Path) -> impl FnOnce(rocksdb::Error) -> StoreError {
    move |error| match error.kind() {
        ErrorKind::Corruption => StoreError::from_damage(path, error),
        _ => StoreError::from_io("read, write or fsync", path)(std::io::Error::other(error)),
    }
}
