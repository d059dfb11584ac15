//! Durable changes that no checkpoint contains yet.
//!
//! Adding a batch only queues its operations on their shards. The next thread that reads a shard
//! inserts them. That is usually the writer that made them, so insertion runs in parallel, without
//! lock contention, and on the core whose cache holds the shard.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use vireo_state::Keyspace;

use crate::batch::{OperationKind, take_operation};
use crate::rows::{Change, SortKey};

/// One shard for each value of a key's first byte, so that shard order is key order.
const SHARD_COUNT: usize = 256;
/// Memory of a B-tree entry. Repeated writes of a key roughly offset the nodes' unused space.
const ROW_OVERHEAD_BYTES: u64 = (size_of::<SortKey>() + size_of::<Row>()) as u64;
/// Rows that an iterator copies while it holds a shard's lock.
const ITERATOR_CHUNK_ROWS: usize = 32;

type Rows = BTreeMap<SortKey, Row>;

/// Keys and values are slices of the applied batches, so applying one copies nothing.
pub(crate) struct Memtable {
    shards: Box<[Shard]>,
}

#[derive(Default)]
struct Shard {
    keyspaces: RwLock<[Rows; Keyspace::ALL.len()]>,
    /// Batches whose operations are not in `keyspaces` yet, each with its `trusts_inserts`.
    queued_batches: Mutex<Vec<(Bytes, bool)>>,
    /// Changed under `queued_batches`, and cleared only under the write lock of `keyspaces`.
    has_queued_batches: AtomicBool,
}

struct Row {
    /// `None` is a tombstone.
    value: Option<Bytes>,
    /// The key is absent from the older layers, so deleting it needs no tombstone.
    is_new: bool,
}

impl Memtable {
    pub fn new() -> Self {
        Self { shards: (0..SHARD_COUNT).map(|_| Shard::default()).collect() }
    }

    /// Applies `batch`, and returns an estimate of the memory that this added.
    ///
    /// `trusts_inserts` must be false if the older layers may already contain the batch.
    pub fn apply_batch(&self, batch: &Bytes, trusts_inserts: bool) -> postcard::Result<u64> {
        let mut byte_count = batch.len() as u64;
        // The shard index and end offset of each run of consecutive operations on one shard.
        let mut runs: Vec<(usize, usize)> = Vec::new();
        let mut remainder = &batch[..];
        while !remainder.is_empty() {
            let operation = take_operation(&mut remainder)?;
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
        Ok(byte_count)
    }

    /// Returns `None` if `key` is unchanged, and `Some(None)` if it is deleted.
    pub fn get_change(&self, keyspace: Keyspace, key: &SortKey) -> Option<Option<Bytes>> {
        let rows = self.shards[get_shard_index(&key.bytes)].lock_rows(keyspace);
        rows.get(key).map(|row| row.value.clone())
    }

    /// Iterates over the changes with `start <= key < end`.
    pub fn iterate_range<'a>(
        &'a self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Change> + use<'a> {
        let range = SortKey::create_range(start, end);
        let shard_indexes = get_shard_index(start)..=get_shard_index(&range.end.bytes);
        self.shards[shard_indexes].iter().flat_map(move |shard| {
            let range = range.clone();
            shard.iterate_rows(keyspace, Bound::Included(range.start), Bound::Excluded(range.end))
        })
    }

    pub fn iterate_keyspace(&self, keyspace: Keyspace) -> impl Iterator<Item = Change> {
        let shards = self.shards.iter();
        shards
            .flat_map(move |shard| shard.iterate_rows(keyspace, Bound::Unbounded, Bound::Unbounded))
    }
}

impl Shard {
    fn queue_batch(&self, batch: Bytes, trusts_inserts: bool) {
        let mut queued_batches = self.queued_batches.lock();
        queued_batches.push((batch, trusts_inserts));
        self.has_queued_batches.store(true, Ordering::Release);
    }

    /// Returns the rows of `keyspace`, including those of every queued batch.
    fn lock_rows(&self, keyspace: Keyspace) -> MappedRwLockReadGuard<'_, Rows> {
        if self.has_queued_batches.load(Ordering::Acquire) {
            let mut keyspaces = self.keyspaces.write();
            let mut queued_batches = self.queued_batches.lock();
            self.has_queued_batches.store(false, Ordering::Release);
            let batches = std::mem::take(&mut *queued_batches);
            drop(queued_batches);
            for (batch, trusts_inserts) in batches {
                // `from_owner` gives the rows a reference count that no other shard touches.
                insert_batch(&mut *keyspaces, &Bytes::from_owner(batch), trusts_inserts);
            }
        }
        RwLockReadGuard::map(self.keyspaces.read(), |keyspaces| &keyspaces[keyspace as usize])
    }

    fn iterate_rows(
        &self,
        keyspace: Keyspace,
        start: Bound<SortKey>,
        end: Bound<SortKey>,
    ) -> impl Iterator<Item = Change> {
        let mut next_start = Some(start);
        std::iter::from_fn(move || {
            let start = next_start.take()?;
            let chunk: Vec<Change> =
                (self.lock_rows(keyspace).range((start.as_ref(), end.as_ref())))
                    .take(ITERATOR_CHUNK_ROWS)
                    .map(|(key, row)| (key.bytes.clone(), row.value.clone()))
                    .collect();
            let last_of_full_chunk = chunk.get(ITERATOR_CHUNK_ROWS - 1);
            next_start =
                last_of_full_chunk.map(|(key, _)| Bound::Excluded(SortKey::new(key.clone())));
            Some(chunk)
        })
        .flatten()
    }
}

fn insert_batch(keyspaces: &mut [Rows], batch: &Bytes, trusts_inserts: bool) {
    let mut remainder = &batch[..];
    while !remainder.is_empty() {
        let operation = take_operation(&mut remainder).expect("apply_batch has decoded this batch");
        let value =
            (operation.kind != OperationKind::Delete).then(|| batch.slice_ref(operation.value));
        let key = SortKey::new(batch.slice_ref(operation.key));
        match keyspaces[operation.keyspace as usize].entry(key) {
            Entry::Occupied(row) if value.is_none() && row.get().is_new => drop(row.remove()),
            Entry::Occupied(mut row) => row.get_mut().value = value,
            Entry::Vacant(slot) => {
                let is_new = trusts_inserts && operation.kind == OperationKind::Insert;
                slot.insert(Row { value, is_new });
            }
        }
    }
}

fn get_shard_index(key: &[u8]) -> usize {
    key.first().map_or(0, |&byte| byte.into())
}
