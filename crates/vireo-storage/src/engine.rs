//! Checkpointed rows: one LSM tree per keyspace, from fjall's `lsm-tree` crate.
//!
//! Sorted changes are written straight to table files, so the trees need no journal or memtable.
//! Every read takes the latest version, and an iterator keeps its own files alive.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::compaction::Leveled;
use lsm_tree::config::{
    BlockSizePolicy, FilterPolicy, PartitioningPolicy, PinningPolicy, RestartIntervalPolicy,
};
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Config, DescriptorTable, Guard, InternalValue, SeqNo, ValueType,
};
use vireo_state::Keyspace;
use xxhash_rust::xxh3::xxh3_128;

use crate::StoreError;
use crate::config::{MIB, MemoryBudget};
use crate::files::create_directory;
use crate::rows::{Change, RowResult};

/// Table files that stay open, over all keyspaces.
const MAX_OPEN_FILES: usize = 512;
/// A full compaction delays the tree's other compactions, so only small trees get one.
const MAX_FULL_COMPACTION_BYTES: u64 = 1024 * MIB;
/// Level 0 is merged into level 1 once it has this many tables.
const LEVEL_0_TABLE_COUNT: u8 = 4;

pub(crate) struct Engine {
    trees: Vec<AnyTree>,
    table_bytes: u64,
}

impl Engine {
    /// Opens the trees in `directory`, creating those that are missing.
    pub fn open(directory: &Path, budget: MemoryBudget) -> Result<Self, StoreError> {
        let cache = Arc::new(Cache::with_capacity_bytes(budget.block_cache_bytes));
        let descriptors = Arc::new(DescriptorTable::new(MAX_OPEN_FILES));
        let open_tree = |keyspace| {
            let path = get_tree_path(directory, keyspace);
            create_directory(&path)?;
            let config = Config::new(&path, Default::default(), Default::default())
                .use_cache(cache.clone())
                .use_descriptor_table(Some(descriptors.clone()));
            tune_tree(config, keyspace).open().map_err(|error| convert_error(&path, error))
        };
        let trees = Keyspace::ALL.into_iter().map(open_tree).collect::<Result<_, _>>()?;
        Ok(Self { trees, table_bytes: budget.write_buffer_bytes / 2 })
    }

    /// Checks that each tree exists and that its list of tables is intact.
    ///
    /// `lsm-tree` stores this checksum without verifying it, and deletes unlisted tables on open.
    pub fn verify_manifests(directory: &Path) -> Result<(), StoreError> {
        let read_file = |path: &Path| fs::read(path).map_err(|e| StoreError::from_damage(path, e));
        for keyspace in Keyspace::ALL {
            let path = get_tree_path(directory, keyspace);
            let pointer = read_file(&path.join("current"))?;
            let Some((version, checksum)) = pointer.split_first_chunk() else {
                return Err(StoreError::from_damage(&path, "file `current` is truncated"));
            };
            let manifest = read_file(&path.join(format!("v{}", u64::from_le_bytes(*version))))?;
            if !checksum.starts_with(&xxh3_128(&manifest).to_le_bytes()) {
                return Err(StoreError::from_damage(&path, "checksum mismatch in the table list"));
            }
        }
        Ok(())
    }

    pub fn get(&self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        self.run_on_tree(keyspace, |tree| Ok(tree.get(key, SeqNo::MAX)?.map(Bytes::from)))
    }

    pub fn iterate_range<'a>(
        &'a self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = RowResult> + use<'a> {
        let tree = &self.trees[keyspace as usize];
        let guards = tree.range(start..end.max(start), SeqNo::MAX, None);
        guards.map(|guard| read_row(&tree.tree_config().path, guard))
    }

    /// Iterates over the present rows, whatever is written later.
    pub fn iterate_keyspace(
        &self,
        keyspace: Keyspace,
    ) -> impl Iterator<Item = RowResult> + Send + use<> {
        let tree = &self.trees[keyspace as usize];
        let path = tree.tree_config().path.clone();
        tree.iter(SeqNo::MAX, None).map(move |guard| read_row(&path, guard))
    }

    /// Writes `changes`, which are sorted and end at commit `index`, atomically and durably.
    pub fn write_changes(
        &self,
        keyspace: Keyspace,
        index: u64,
        changes: impl Iterator<Item = Change>,
    ) -> Result<(), StoreError> {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return Ok(());
        }
        self.run_on_tree(keyspace, |tree| {
            // An interrupted checkpoint may have used a higher index.
            let sequence = tree.get_highest_persisted_seqno().map_or(0, |n| n + 1).max(index);
            let items = changes.map(|(key, value)| {
                let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
                Ok(InternalValue::from_components(key, value.unwrap_or_default(), sequence, kind))
            });
            match tree.flush_to_tables(items)? {
                Some((tables, blob_files)) => {
                    tree.register_tables(&tables, blob_files.as_deref(), None, &[], SeqNo::MAX)
                }
                None => Ok(()),
            }
        })
    }

    /// Runs one compaction if one is due, and returns whether it did.
    pub fn compact_keyspace(&self, keyspace: Keyspace) -> Result<bool, StoreError> {
        self.run_on_tree(keyspace, |tree| {
            let version = tree.current_version().id();
            // Leveled compaction alone keeps deleted rows for as long as no new rows arrive.
            let has_many_tombstones = tree.tombstone_count() * 5 > tree.approximate_len() as u64;
            if has_many_tombstones && tree.disk_space() <= MAX_FULL_COMPACTION_BYTES {
                tree.major_compact(self.table_bytes, SeqNo::MAX)?;
            } else {
                let strategy = Leveled::default()
                    .with_l0_threshold(LEVEL_0_TABLE_COUNT)
                    .with_table_target_size(self.table_bytes);
                tree.compact(Arc::new(strategy), SeqNo::MAX)?;
            }
            Ok(tree.current_version().id() != version)
        })
    }

    /// Returns the number of sorted runs that await compaction. A read may visit each.
    pub fn count_uncompacted_runs(&self, keyspace: Keyspace) -> usize {
        self.trees[keyspace as usize].l0_run_count()
    }

    pub fn get_disk_bytes(&self, keyspace: Keyspace) -> u64 {
        self.trees[keyspace as usize].disk_space()
    }

    fn run_on_tree<T>(
        &self,
        keyspace: Keyspace,
        operation: impl FnOnce(&AnyTree) -> lsm_tree::Result<T>,
    ) -> Result<T, StoreError> {
        let tree = &self.trees[keyspace as usize];
        operation(tree).map_err(|error| convert_error(&tree.tree_config().path, error))
    }
}

fn tune_tree(config: Config, keyspace: Keyspace) -> Config {
    // Levels 0 and 1 have a bounded size, so their indexes and filters stay in memory. Those of
    // deeper levels pass through the block cache in 4 KiB partitions.
    let config = config
        .index_block_pinning_policy(PinningPolicy::new([true, true, false]))
        .filter_block_pinning_policy(PinningPolicy::new([true, true, false]))
        .index_block_partitioning_policy(PartitioningPolicy::new([false, false, true]))
        .filter_block_partitioning_policy(PartitioningPolicy::new([false, false, true]));
    match keyspace {
        Keyspace::Records | Keyspace::Queues => config,
        // A restart point repeats the key's account and device.
        Keyspace::MessageKeys => config
            .data_block_size_policy(BlockSizePolicy::all(8192))
            .data_block_restart_interval_policy(RestartIntervalPolicy::all(128)),
        Keyspace::Timelines => config.filter_policy(FilterPolicy::disabled()),
    }
}

fn get_tree_path(directory: &Path, keyspace: Keyspace) -> PathBuf {
    directory.join(match keyspace {
        Keyspace::Records => "records",
        Keyspace::MessageKeys => "message-keys",
        Keyspace::Timelines => "timelines",
        Keyspace::Queues => "queues",
    })
}

fn read_row(path: &Path, guard: impl Guard) -> RowResult {
    let (key, value) = guard.into_inner().map_err(|error| convert_error(path, error))?;
    Ok((key.into(), value.into()))
}

fn convert_error(path: &Path, error: lsm_tree::Error) -> StoreError {
    match error {
        lsm_tree::Error::Io(error) => StoreError::from_io("read, write or fsync", path)(error),
        error => StoreError::from_damage(path, format!("{error:?}")),
    }
}
