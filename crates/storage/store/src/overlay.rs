//! A writer's recent writes: their plain encoding, and an index into that encoding.
//!
//! Writes go to the newer of two generations. The older one is cleared once the database has
//! applied all of it, so a write allocates nothing and no row is removed individually.

use std::hash::BuildHasher;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashTable};
use vireo_state::Keyspace;
use vireo_state::key_layout::is_flow_key;

use crate::batch::{Operation, OperationKind, append_compact};
use crate::rows::{Change, get_key_prefix, merge_changes};

/// The capacity that a cleared generation keeps for its encoded writes.
const MAX_RETAINED_BYTES: usize = 256 << 10;
/// The capacity that a cleared generation keeps in each of its indexes.
const MAX_RETAINED_ROWS: usize = 1024;

#[derive(Default)]
pub(crate) struct Overlay {
    newer: Generation,
    older: Generation,
    hasher: DefaultHashBuilder,
    /// The length of `newer.encoded` at the last commit.
    committed_length: usize,
    /// The length of `newer.writes` at the last commit.
    committed_write_count: usize,
    /// The length of `newer.writes` at the savepoint.
    savepoint_write_count: usize,
}

/// Consecutive commits. The congestion limit of the commit queue bounds their size.
#[derive(Default)]
struct Generation {
    encoded: Vec<u8>,
    writes: Vec<Write>,
    /// The hash of each key, and the index in `writes` of its first write.
    first_writes: HashTable<(u32, u32)>,
    /// The same indexes, for each keyspace.
    key_lists: [KeyList; Keyspace::ALL.len()],
    last_commit_number: u64,
}

/// Most keys are never scanned, so they are sorted on demand.
#[derive(Default)]
struct KeyList {
    write_indexes: Vec<u32>,
    /// This many leading ones are in key order.
    sorted_count: usize,
}

/// The ranges refer to `Generation::encoded`, where `value` ends the operation.
struct Write {
    key_prefix: u128,
    key_hash: u32,
    key: Range<usize>,
    value: Range<usize>,
    keyspace: Keyspace,
    kind: OperationKind,
    /// The write is the first after a savepoint.
    starts_input: bool,
    /// A later write has the same key.
    is_replaced: bool,
    /// The index of the generation's previous write of this key.
    replaced_index: Option<u32>,
    /// In the first write of a key, the index of the last.
    last_index: u32,
}

impl Overlay {
    pub fn add_write(&mut self, operation: &Operation<'_>) {
        let starts_input = self.newer.writes.len() == self.savepoint_write_count;
        self.newer.push_write(operation, self.hasher.hash_one(operation.key) as u32, starts_input);
    }

    /// Returns `None` if `key` has no recent write, and `Some(None)` if it is deleted.
    pub fn get_change(&self, keyspace: Keyspace, key: &[u8]) -> Option<Option<Bytes>> {
        let key_hash = self.hasher.hash_one(key) as u32;
        [&self.newer, &self.older].into_iter().find_map(|generation| {
            let (_, value) =
                generation.get_row(generation.find_first_write(keyspace, key, key_hash)?);
            Some(value.map(Bytes::copy_from_slice))
        })
    }

    /// Iterates over the changes with `start <= key < end`.
    pub fn iterate_range(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Change> {
        let [newer_rows, older_rows] = [&mut self.newer, &mut self.older].map(|generation| {
            generation.sort_keys(keyspace);
            let (generation, start) = (&*generation, (get_key_prefix(start), start));
            let indexes = &generation.key_lists[keyspace as usize].write_indexes;
            let position = indexes.partition_point(|&index| {
                generation.writes[index as usize].get_sort_key(&generation.encoded) < start
            });
            let indexes = indexes[position..].iter();
            indexes.map(|&index| generation.get_row(index)).take_while(move |(key, _)| *key < end)
        });
        merge_changes(newer_rows, older_rows)
            .map(|(key, value)| (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice)))
    }

    /// Returns the length of the plain encoding of the writes since the last commit.
    pub fn count_uncommitted_bytes(&self) -> usize {
        self.newer.encoded.len() - self.committed_length
    }

    /// Returns the compact encoding of the writes since the last commit.
    pub fn encode_uncommitted_batch(&self) -> Vec<u8> {
        let mut batch = Vec::with_capacity(self.count_uncommitted_bytes());
        let mut operations = Vec::new();
        let writes = &self.newer.writes[self.committed_write_count..];
        for input_writes in writes.chunk_by(|_, next| !next.starts_input) {
            operations.clear();
            operations.extend(input_writes.iter().filter_map(|write| {
                let operation = self.newer.get_operation(write);
                // Omitting a row that several senders change would show that they wrote to one account.
                let is_omitted = write.is_replaced
                    && write.kind == OperationKind::Put
                    && is_flow_key(operation.key);
                (!is_omitted).then_some(operation)
            }));
            append_compact(&mut batch, &operations);
        }
        batch
    }

    /// Ends commit `commit_number`, and may discard the writes of commits up to `applied_number`.
    pub fn finish_commit(&mut self, commit_number: u64, applied_number: u64) {
        self.newer.last_commit_number = commit_number;
        if self.older.last_commit_number <= applied_number {
            self.older.clear();
            std::mem::swap(&mut self.newer, &mut self.older);
        }
        self.committed_length = self.newer.encoded.len();
        self.committed_write_count = self.newer.writes.len();
        self.set_savepoint();
    }

    pub fn set_savepoint(&mut self) {
        self.savepoint_write_count = self.newer.writes.len();
    }

    /// Reverts the writes since the savepoint, and passes each of their keys to `visit`.
    pub fn roll_back(&mut self, mut visit: impl FnMut(Keyspace, &[u8])) {
        while let Some(write) = self.newer.writes[self.savepoint_write_count..].last() {
            visit(write.keyspace, &self.newer.encoded[write.key.clone()]);
            self.newer.pop_write();
        }
    }
}

impl Generation {
    fn push_write(&mut self, operation: &Operation<'_>, key_hash: u32, starts_input: bool) {
        let &Operation { kind, keyspace, key, value } = operation;
        let index = u32::try_from(self.writes.len()).expect("pending commits are bounded");
        let replaced_index = self.find_first_write(keyspace, key, key_hash).map(|first_index| {
            std::mem::replace(&mut self.writes[first_index as usize].last_index, index)
        });
        if let Some(index) = replaced_index {
            self.writes[index as usize].is_replaced = true;
        } else {
            self.first_writes.insert_unique(widen_hash(key_hash), (key_hash, index), |entry| {
                widen_hash(entry.0)
            });
            self.key_lists[keyspace as usize].write_indexes.push(index);
        }
        let key_offset = operation.append_to(&mut self.encoded);
        self.writes.push(Write {
            key_prefix: get_key_prefix(key),
            key_hash,
            key: key_offset..key_offset + key.len(),
            value: self.encoded.len() - value.len()..self.encoded.len(),
            keyspace,
            kind,
            starts_input,
            is_replaced: false,
            replaced_index,
            last_index: index,
        });
    }

    fn pop_write(&mut self) {
        let Some(write) = self.writes.last() else { return };
        let &Write { keyspace, key_hash, replaced_index, .. } = write;
        let first_index =
            self.find_first_write(keyspace, &self.encoded[write.key.clone()], key_hash);
        let first_index = first_index.expect("every written key is indexed");
        if let Some(index) = replaced_index {
            self.writes[first_index as usize].last_index = index;
            self.writes[index as usize].is_replaced = false;
        } else {
            let entry =
                self.first_writes.find_entry(widen_hash(key_hash), |entry| entry.1 == first_index);
            entry.expect("the entry was just found").remove();
            let list = &mut self.key_lists[keyspace as usize];
            let position = list.write_indexes.iter().rposition(|&index| index == first_index);
            let position = position.expect("every written key is listed");
            list.write_indexes.remove(position);
            list.sorted_count -= usize::from(position < list.sorted_count);
        }
        self.writes.pop();
        self.encoded.truncate(self.writes.last().map_or(0, |write| write.value.end));
    }

    fn find_first_write(&self, keyspace: Keyspace, key: &[u8], key_hash: u32) -> Option<u32> {
        let has_key =
            |write: &Write| write.keyspace == keyspace && self.encoded[write.key.clone()] == *key;
        let is_match =
            |&(hash, index): &(u32, u32)| hash == key_hash && has_key(&self.writes[index as usize]);
        self.first_writes.find(widen_hash(key_hash), is_match).map(|&(_, index)| index)
    }

    fn sort_keys(&mut self, keyspace: Keyspace) {
        let KeyList { write_indexes, sorted_count } = &mut self.key_lists[keyspace as usize];
        let get_key = |&index: &u32| self.writes[index as usize].get_sort_key(&self.encoded);
        if write_indexes.len() - *sorted_count > *sorted_count / 8 {
            // The stable sort merges the part that is already sorted.
            write_indexes.sort_by_key(get_key);
        } else {
            for count in *sorted_count..write_indexes.len() {
                let key = get_key(&write_indexes[count]);
                let position = write_indexes[..count].partition_point(|index| get_key(index) < key);
                write_indexes[position..=count].rotate_right(1);
            }
        }
        *sorted_count = write_indexes.len();
    }

    /// Returns the key of write `first_index`, and its last value.
    fn get_row(&self, first_index: u32) -> (&[u8], Option<&[u8]>) {
        let last_index = self.writes[first_index as usize].last_index;
        let Operation { kind, key, value, .. } =
            self.get_operation(&self.writes[last_index as usize]);
        (key, (kind != OperationKind::Delete).then_some(value))
    }

    fn get_operation(&self, write: &Write) -> Operation<'_> {
        let (key, value) = (&self.encoded[write.key.clone()], &self.encoded[write.value.clone()]);
        Operation { kind: write.kind, keyspace: write.keyspace, key, value }
    }

    fn clear(&mut self) {
        clear_and_shrink(&mut self.encoded, MAX_RETAINED_BYTES);
        clear_and_shrink(&mut self.writes, MAX_RETAINED_ROWS);
        self.first_writes.clear();
        self.first_writes.shrink_to(MAX_RETAINED_ROWS, |entry| widen_hash(entry.0));
        for list in &mut self.key_lists {
            clear_and_shrink(&mut list.write_indexes, MAX_RETAINED_ROWS);
            list.sorted_count = 0;
        }
    }
}

impl Write {
    fn get_sort_key<'a>(&self, encoded: &'a [u8]) -> (u128, &'a [u8]) {
        (self.key_prefix, &encoded[self.key.clone()])
    }
}

/// The table uses both the highest and the lowest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn clear_and_shrink<T>(vector: &mut Vec<T>, max_capacity: usize) {
    vector.clear();
    vector.shrink_to(max_capacity);
}
