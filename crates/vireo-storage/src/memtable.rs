//! Durable changes that no checkpoint contains yet.

use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::Bound;

use bytes::Bytes;
use parking_lot::RwLock;
use vireo_state::Keyspace;

use crate::batch::{OperationKind, take_operation};
use crate::rows::{Change, SortKey};

/// One shard for each value of a key's first byte, so that shard order is key order.
const SHARD_COUNT: usize = 256;
/// Memory of an entry in a B-tree whose nodes are two thirds full.
const ROW_OVERHEAD_BYTES: u64 = (size_of::<SortKey>() + size_of::<Row>()) as u64 * 3 / 2;
/// Rows that an iterator copies while it holds a shard's lock.
const ITERATOR_CHUNK_ROWS: usize = 32;

type Shard = RwLock<BTreeMap<SortKey, Row>>;

/// Keys and values are slices of the applied batches, so applying one copies nothing.
pub(crate) struct Memtable {
    shards: Box<[Shard]>,
}

struct Row {
    /// `None` is a tombstone.
    value: Option<Bytes>,
    /// The key is absent from the older layers, so deleting it needs no tombstone.
    is_new: bool,
}

impl Memtable {
    pub fn new() -> Self {
        Self { shards: (0..Keyspace::ALL.len() * SHARD_COUNT).map(|_| Shard::default()).collect() }
    }

    /// Applies `batch`, and returns an upper bound on the memory that this added.
    ///
    /// `trusts_inserts` must be false if the older layers may already contain the batch.
    pub fn apply_batch(&self, batch: &Bytes, trusts_inserts: bool) -> postcard::Result<u64> {
        let mut byte_count = batch.len() as u64;
        let mut remainder = &batch[..];
        while !remainder.is_empty() {
            let operation = take_operation(&mut remainder)?;
            let value =
                (operation.kind != OperationKind::Delete).then(|| batch.slice_ref(operation.value));
            let key = SortKey::new(batch.slice_ref(operation.key));
            let shard = &self.get_shards(operation.keyspace)[get_shard_index(operation.key)];
            match shard.write().entry(key) {
                Entry::Occupied(row) if value.is_none() && row.get().is_new => drop(row.remove()),
                Entry::Occupied(mut row) => row.get_mut().value = value,
                Entry::Vacant(slot) => {
                    let is_new = trusts_inserts && operation.kind == OperationKind::Insert;
                    slot.insert(Row { value, is_new });
                    byte_count += ROW_OVERHEAD_BYTES;
                }
            }
        }
        Ok(byte_count)
    }

    /// Returns `None` if `key` is unchanged, and `Some(None)` if it is deleted.
    pub fn get_change(&self, keyspace: Keyspace, key: &SortKey) -> Option<Option<Bytes>> {
        let shard = self.get_shards(keyspace)[get_shard_index(&key.bytes)].read();
        shard.get(key).map(|row| row.value.clone())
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
        self.get_shards(keyspace)[shard_indexes].iter().flat_map(move |shard| {
            let range = range.clone();
            iterate_shard(shard, Bound::Included(range.start), Bound::Excluded(range.end))
        })
    }

    pub fn iterate_keyspace(&self, keyspace: Keyspace) -> impl Iterator<Item = Change> {
        let shards = self.get_shards(keyspace).iter();
        shards.flat_map(|shard| iterate_shard(shard, Bound::Unbounded, Bound::Unbounded))
    }

    fn get_shards(&self, keyspace: Keyspace) -> &[Shard] {
        &self.shards[keyspace as usize * SHARD_COUNT..][..SHARD_COUNT]
    }
}

fn get_shard_index(key: &[u8]) -> usize {
    key.first().map_or(0, |&byte| byte.into())
}

fn iterate_shard(
    shard: &Shard,
    start: Bound<SortKey>,
    end: Bound<SortKey>,
) -> impl Iterator<Item = Change> {
    let mut next_start = Some(start);
    std::iter::from_fn(move || {
        let start = next_start.take()?;
        let chunk: Vec<Change> = (shard.read().range((start.as_ref(), end.as_ref())))
            .take(ITERATOR_CHUNK_ROWS)
            .map(|(key, row)| (key.bytes.clone(), row.value.clone()))
            .collect();
        let last_of_full_chunk = chunk.get(ITERATOR_CHUNK_ROWS - 1);
        next_start = last_of_full_chunk.map(|(key, _)| Bound::Excluded(SortKey::new(key.clone())));
        Some(chunk)
    })
    .flatten()
}
