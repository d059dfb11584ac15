//! The rows in memory: the changes that no checkpoint contains yet, and a cache of `Records`.
//!
//! A writer stores each row here when it writes it, before that is durable. Applying its commit
//! later only raises the writer's [`AppliedCommit`]. See `journal/storage-write-back.md`.
//!
//! A shard has the keys with one first byte, which in a relay is the slot. One partition owns each
//! slot, so the shard's lock is uncontended and its rows stay in one core's cache.

mod active;
mod frozen;
mod key_order;
mod locked_writes;
mod row_cache;
mod row_index;
mod row_table;
mod undo_log;

use std::hash::BuildHasher;
use std::sync::Arc;

use active::ActiveRows;
use bytes::Bytes;
use frozen::FrozenRows;
use hashbrown::DefaultHashBuilder;
use itertools::Itertools;
use key_order::ShardRange;
pub(crate) use locked_writes::MAX_LOCKED_WRITES;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use row_cache::{RowCache, RowCacheBudget};
pub(crate) use undo_log::{AppliedCommit, Observer, WriteId};
use vireo_state::{Keyspace, ScanLimit};

use crate::batch::{OperationKind, take_operation};
use crate::rows::{Change, merge_changes};

/// One shard for each value of a key's first byte, so that shard order is key order.
const SHARD_COUNT: usize = 256;
/// Rows that a checkpoint updates in a row cache while it holds the shard's lock.
const CACHE_UPDATE_ROWS: usize = 256;

pub(crate) struct Memtable {
    shards: Box<[ShardLock]>,
    hasher: DefaultHashBuilder,
    cache_budget: Arc<RowCacheBudget>,
}

/// Aligned, so that two partitions' locks share no cache line. `None` until the shard is used.
#[derive(Default)]
#[repr(align(64))]
struct ShardLock(Mutex<Option<Box<Shard>>>);

/// Its layers are in order, newest first. The engine is below them.
struct Shard {
    active: ActiveRows,
    frozen: Option<Arc<FrozenRows>>,
    /// Has the engine's value of each of its keys that is not in `frozen`. No write touches it.
    cache: RowCache,
    freeze_count: u64,
}

/// The shard of one key, locked.
pub(crate) struct LockedRow<'a> {
    shard: MappedMutexGuard<'a, Shard>,
    keyspace: Keyspace,
    key: &'a [u8],
    key_hash: u64,
}

/// The applied changes at the start of a checkpoint, by shard index.
pub(crate) struct FrozenMemtable(Vec<(usize, Arc<FrozenRows>)>);

/// Shows that no change of a key was in memory. See [`LockedRow::cache_value`].
pub(crate) struct Miss {
    freeze_count: u64,
}

impl Memtable {
    pub fn new(row_cache_bytes: u64) -> Self {
        Self::with_hasher(DefaultHashBuilder::default(), row_cache_bytes)
    }

    fn with_hasher(hasher: DefaultHashBuilder, row_cache_bytes: u64) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| ShardLock::default()).collect();
        Self { shards, hasher, cache_budget: Arc::new(RowCacheBudget::new(row_cache_bytes)) }
    }

    #[inline]
    pub fn lock_row<'a>(&'a self, keyspace: Keyspace, key: &'a [u8]) -> LockedRow<'a> {
        let key_hash = self.compute_hash(key);
        LockedRow { shard: self.lock_shard(get_shard_index(key)), keyspace, key, key_hash }
    }

    /// Applies the durable, expanded `batch`, and returns the change of memory. None of its keys may
    /// have a pending write.
    ///
    /// `trusts_inserts` must be false if the older layers may already contain the batch.
    pub fn apply_batch(&self, mut batch: &[u8], trusts_inserts: bool) -> isize {
        let mut byte_count = 0;
        let mut operations = Vec::with_capacity(MAX_LOCKED_WRITES);
        while !batch.is_empty() {
            let mut operation = take_operation(&mut batch).expect("the batch has been expanded");
            if operation.kind == OperationKind::Insert && !trusts_inserts {
                operation.kind = OperationKind::Put;
            }
            operations.push(operation);
            if operations.len() == MAX_LOCKED_WRITES || batch.is_empty() {
                byte_count += self.lock_writes(&operations).add_durable_writes();
                operations.clear();
            }
        }
        byte_count
    }

    /// Returns the first changes with `start <= key < end`: at most `max_count`, and none after the
    /// present rows have reached `limit`. Also returns whether further ones may exist.
    pub fn list_changes(
        &self,
        keyspace: Keyspace,
        (start, end): (&[u8], &[u8]),
        observer: Observer<'_>,
        (limit, max_count): (ScanLimit, usize),
    ) -> (Vec<Change>, bool) {
        let (mut changes, mut row_count, mut byte_count) = (Vec::new(), 0, 0);
        if start >= end {
            return (changes, false);
        }
        let (first_index, last_index) = (get_shard_index(start), get_shard_index(end));
        for index in first_index..=last_index {
            let mut guard = self.shards[index].0.lock();
            let Some(Shard { active, frozen, .. }) = guard.as_deref_mut() else { continue };
            let range = ShardRange {
                start: (index == first_index && !start.is_empty()).then_some(start),
                end: (index == last_index).then_some(end),
            };
            let is_truncated = merge_changes(
                active.iterate_changes(keyspace, range, observer),
                frozen.iter().flat_map(|rows| rows.iterate_changes(keyspace, range)),
            )
            .any(|(key, value)| {
                changes.push((Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice)));
                row_count += usize::from(value.is_some());
                byte_count += value.map_or(0, |value| key.len() + value.len());
                changes.len() >= max_count || limit.is_reached(row_count, byte_count)
            });
            if is_truncated {
                return (changes, true);
            }
        }
        (changes, false)
    }

    /// Starts a checkpoint of exactly the applied writes. No commit may be applied meanwhile.
    pub fn freeze_applied_rows(&self) -> FrozenMemtable {
        let freeze_shard = |(index, lock): (usize, &ShardLock)| {
            let mut guard = lock.0.lock();
            let shard = guard.as_mut()?;
            shard.freeze_count += 1;
            Some((index, shard.frozen.insert(Arc::new(shard.active.freeze_applied_rows())).clone()))
        };
        FrozenMemtable(self.shards.iter().enumerate().filter_map(freeze_shard).collect())
    }

    /// Ends the checkpoint of `frozen`, whose rows the engine now has.
    pub fn release_frozen_rows(&self, frozen: FrozenMemtable) {
        for (index, rows) in frozen.0 {
            let changes = rows.iterate_changes(Keyspace::Records, ShardRange::default());
            let changes = changes.map(|(key, value)| (key, self.compute_hash(key), value));
            for chunk in &changes.chunks(CACHE_UPDATE_ROWS) {
                let (chunk, mut shard) = (Vec::from_iter(chunk), self.lock_shard(index));
                for (key, key_hash, value) in chunk {
                    shard.cache.update_row(key, key_hash, value);
                }
            }
            let mut shard = self.lock_shard(index);
            shard.frozen = None;
            // Its share shrinks when another shard takes one.
            shard.cache.update_capacity();
            drop(shard);
        }
    }

    /// Moves all pending writes to a new memtable. No commit may be applied meanwhile.
    pub fn remove_pending_writes(&self) -> Self {
        let removed = Self::with_hasher(self.hasher.clone(), 0);
        for (index, lock) in self.shards.iter().enumerate() {
            if let Some(shard) = &mut *lock.0.lock() {
                let writes = shard.active.remove_pending_writes();
                removed.lock_shard(index).active.add_removed_writes(writes);
            }
        }
        removed
    }

    #[inline]
    fn compute_hash(&self, key: &[u8]) -> u64 {
        self.hasher.hash_one(key)
    }

    #[inline]
    fn lock_shard(&self, index: usize) -> MappedMutexGuard<'_, Shard> {
        MutexGuard::map(self.shards[index].0.lock(), |shard| {
            &mut **shard.get_or_insert_with(|| {
                let cache = RowCache::new(self.cache_budget.clone());
                Box::new(Shard {
                    active: ActiveRows::default(),
                    frozen: None,
                    cache,
                    freeze_count: 0,
                })
            })
        })
    }
}

impl LockedRow<'_> {
    /// Returns the value that `observer` sees, unless only the engine has it. Only writers use the cache.
    #[inline]
    pub fn get_value(&self, observer: Observer<'_>) -> Result<Option<&[u8]>, Miss> {
        let Self { ref shard, keyspace, key, key_hash } = *self;
        let uses_cache = keyspace == Keyspace::Records && observer.is_some();
        (shard.active.get_change(keyspace, key, key_hash as u32, observer))
            .or_else(|| shard.frozen.as_ref()?.get_change(keyspace, key, key_hash as u32))
            .or_else(|| uses_cache.then(|| shard.cache.get_row(key, key_hash))?)
            .ok_or(Miss { freeze_count: shard.freeze_count })
    }

    /// Caches the `value` that the engine has returned after `miss`, unless a checkpoint has started
    /// since and may have replaced it.
    pub fn cache_value(&mut self, miss: Miss, value: Option<&[u8]>) {
        if miss.freeze_count == self.shard.freeze_count {
            self.shard.cache.insert_row(self.key, self.key_hash, value);
        }
    }

    /// Reverts the last write, which must be pending.
    pub fn revert_write(&mut self) {
        self.shard.active.revert_write(self.keyspace, self.key, self.key_hash as u32);
    }

    /// Returns the change of the shard's memory since the last call.
    #[inline]
    pub fn take_unreported_bytes(&mut self) -> isize {
        self.shard.active.take_unreported_bytes()
    }
}

impl FrozenMemtable {
    /// Iterates over the changes of `keyspace` in key order.
    pub fn iterate_changes(
        &self,
        keyspace: Keyspace,
    ) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        (self.0.iter())
            .flat_map(move |(_, rows)| rows.iterate_changes(keyspace, ShardRange::default()))
    }
}

fn get_shard_index(key: &[u8]) -> usize {
    key.first().map_or(0, |&byte| byte.into())
}
