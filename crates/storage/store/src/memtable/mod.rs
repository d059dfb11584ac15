//! Durable changes that no checkpoint contains yet.
//!
//! Adding a batch only queues its operations on their shards. The next thread that reads a shard
//! inserts them. That is usually the writer that made them, so insertion runs in parallel, without
//! lock contention, and on the core whose cache holds the shard.

mod row_table;

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};
use row_table::RowTable;
use vireo_state::Keyspace;

use crate::batch::take_operation;
use crate::rows::Change;

/// One shard for each value of a key's first byte, so that shard order is key order.
const SHARD_COUNT: usize = 256;
/// Memory of a row and its indexes. Repeated writes of a key roughly offset their unused capacity.
const ROW_OVERHEAD_BYTES: u64 = 72;
/// Rows that an iterator copies while it holds a shard's lock.
const ITERATOR_CHUNK_ROWS: usize = 32;

/// Keys and values are slices of the applied batches, so applying one copies nothing.
pub(crate) struct Memtable {
    shards: Box<[Shard]>,
}

#[derive(Default)]
struct Shard {
    rows: RwLock<ShardRows>,
    /// Batches whose operations are not in `rows` yet, each with its `trusts_inserts`.
    queued_batches: Mutex<Vec<(Bytes, bool)>>,
    /// Changed under `queued_batches`, and cleared only under the write lock of `rows`.
    has_queued_batches: AtomicBool,
}

#[derive(Default)]
struct ShardRows {
    batches: Vec<Bytes>,
    /// One for each keyspace, once the shard has a row.
    tables: Vec<RowTable>,
}

impl Memtable {
    pub fn new() -> Self {
        Self { shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect() }
    }

    /// Applies the expanded `batch`, and returns an estimate of the memory that this added.
    ///
    /// `trusts_inserts` must be false if the older layers may already contain the batch.
    pub fn apply_batch(&self, batch: &Bytes, trusts_inserts: bool) -> u64 {
        let mut byte_count = batch.len() as u64;
        // The shard index and end offset of each run of consecutive operations on one shard.
        let mut runs: Vec<(usize, usize)> = Vec::new();
        let mut remainder = &batch[..];
        while !remainder.is_empty() {
            let operation = take_operation(&mut remainder).expect("the batch has been expanded");
            byte_count += ROW_OVERHEAD_BYTES;
            let shard_index = get_shard_index(operation.key);
            runs.pop_if(|run| run.0 == shard_index);
            runs.push((shard_index, batch.len() - remainder.len()));
        }
        let mut start = 0;
        for (shard_index, end) in runs {
            self.shards[shard_index].queue_batch(batch.slice(start..end), trusts_inserts);
            start = end;
        }
        byte_count
    }

    /// Returns `None` if `key` is unchanged, and `Some(None)` if it is deleted.
    pub fn get_change(&self, keyspace: Keyspace, key: &[u8]) -> Option<Option<Bytes>> {
        let rows = self.shards[get_shard_index(key)].lock_rows();
        rows.tables.get(keyspace as usize)?.get_change(&rows.batches, key)
    }

    /// Iterates over the changes with `start <= key < end`.
    pub fn iterate_range(
        &self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Change> {
        let shards = self.shards[get_shard_index(start)..=get_shard_index(end.max(start))].iter();
        shards.flat_map(move |shard| shard.iterate_changes(keyspace, start, Some(end)))
    }

    pub fn iterate_keyspace(&self, keyspace: Keyspace) -> impl Iterator<Item = Change> {
        self.shards.iter().flat_map(move |shard| shard.iterate_changes(keyspace, &[], None))
    }
}

impl Shard {
    fn queue_batch(&self, batch: Bytes, trusts_inserts: bool) {
        let mut queued_batches = self.queued_batches.lock();
        queued_batches.push((batch, trusts_inserts));
        self.has_queued_batches.store(true, Ordering::Release);
    }

    /// Returns the rows, including those of every queued batch.
    fn lock_rows(&self) -> RwLockReadGuard<'_, ShardRows> {
        if !self.has_queued_batches.load(Ordering::Acquire) {
            return self.rows.read();
        }
        let mut rows = self.rows.write();
        let mut queued_batches = self.queued_batches.lock();
        self.has_queued_batches.store(false, Ordering::Release);
        let batches = std::mem::take(&mut *queued_batches);
        drop(queued_batches);
        for (batch, trusts_inserts) in batches {
            rows.insert_batch(batch, trusts_inserts);
        }
        RwLockWriteGuard::downgrade(rows)
    }

    fn iterate_changes(
        &self,
        keyspace: Keyspace,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> impl Iterator<Item = Change> {
        let mut next_start = Some(start.to_vec());
        std::iter::from_fn(move || {
            let chunk = self.read_chunk(keyspace, &next_start.take()?, end)?;
            let last_of_full_chunk = chunk.get(ITERATOR_CHUNK_ROWS - 1);
            next_start = last_of_full_chunk.map(|(key, _)| [&key[..], &[0]].concat());
            Some(chunk)
        })
        .flatten()
    }

    /// Returns `None` if the shard is empty.
    fn read_chunk(
        &self,
        keyspace: Keyspace,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> Option<Vec<Change>> {
        let mut rows = self.lock_rows();
        if !rows.tables.get(keyspace as usize)?.is_sorted() {
            drop(rows);
            let mut guard = self.rows.write();
            let ShardRows { batches, tables } = &mut *guard;
            tables[keyspace as usize].sort_rows(batches);
            rows = RwLockWriteGuard::downgrade(guard);
        }
        let changes = rows.tables[keyspace as usize].iterate_changes(&rows.batches, start, end);
        Some(changes.take(ITERATOR_CHUNK_ROWS).collect())
    }
}

impl ShardRows {
    fn insert_batch(&mut self, batch: Bytes, trusts_inserts: bool) {
        self.tables.resize_with(Keyspace::ALL.len(), RowTable::default);
        self.batches.push(batch);
        let mut remainder = &self.batches[self.batches.len() - 1][..];
        while !remainder.is_empty() {
            let operation =
                take_operation(&mut remainder).expect("apply_batch has decoded this batch");
            self.tables[operation.keyspace as usize].apply_operation(
                &self.batches,
                &operation,
                trusts_inserts,
            );
        }
    }
}

fn get_shard_index(key: &[u8]) -> usize {
    key.first().map_or(0, |&byte| byte.into())
}
