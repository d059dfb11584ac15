//! A writer's recent writes: their plain encoding, and an index into that encoding.
//!
//! Writes go to the newer of two generations. The older one is cleared once the database has
//! applied all of it, so a write allocates nothing and no row is removed individually.

use std::ops::Range;

use bytes::Bytes;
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
    /// For each keyspace, the index in `writes` of the last write of each key, in key order.
    sorted_writes: [Vec<u32>; Keyspace::ALL.len()],
    last_commit_number: u64,
}

/// The ranges refer to `Generation::encoded`, where `value` ends the operation.
struct Write {
    key_prefix: u128,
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
}

impl Overlay {
    pub fn add_write(&mut self, operation: &Operation<'_>) {
        let starts_input = self.newer.writes.len() == self.savepoint_write_count;
        self.newer.push_write(operation, starts_input);
    }

    /// Returns `None` if `key` has no recent write, and `Some(None)` if it is deleted.
    pub fn get_change(&self, keyspace: Keyspace, key: &[u8]) -> Option<Option<Bytes>> {
        [&self.newer, &self.older].into_iter().find_map(|generation| {
            let position = generation.search_key(keyspace, key).ok()?;
            let (_, value) =
                generation.get_row(generation.sorted_writes[keyspace as usize][position]);
            Some(value.map(Bytes::copy_from_slice))
        })
    }

    /// Iterates over the changes with `start <= key < end`.
    pub fn iterate_range(
        &self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
    ) -> impl Iterator<Item = Change> {
        let [newer_rows, older_rows] = [&self.newer, &self.older].map(|generation| {
            let (Ok(position) | Err(position)) = generation.search_key(keyspace, start);
            let indexes = generation.sorted_writes[keyspace as usize][position..].iter();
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
    fn push_write(&mut self, operation: &Operation<'_>, starts_input: bool) {
        let index = u32::try_from(self.writes.len()).expect("pending commits are bounded");
        let position = self.search_key(operation.keyspace, operation.key);
        let key_offset = operation.append_to(&mut self.encoded);
        let sorted_writes = &mut self.sorted_writes[operation.keyspace as usize];
        let replaced_index = match position {
            Ok(position) => Some(std::mem::replace(&mut sorted_writes[position], index)),
            Err(position) => {
                sorted_writes.insert(position, index);
                None
            }
        };
        if let Some(index) = replaced_index {
            self.writes[index as usize].is_replaced = true;
        }
        self.writes.push(Write {
            key_prefix: get_key_prefix(operation.key),
            key: key_offset..key_offset + operation.key.len(),
            value: self.encoded.len() - operation.value.len()..self.encoded.len(),
            keyspace: operation.keyspace,
            kind: operation.kind,
            starts_input,
            is_replaced: false,
            replaced_index,
        });
    }

    fn pop_write(&mut self) {
        let Some(write) = self.writes.last() else { return };
        let position = self.search_key(write.keyspace, &self.encoded[write.key.clone()]);
        let position = position.expect("every written key is indexed");
        let sorted_writes = &mut self.sorted_writes[write.keyspace as usize];
        match write.replaced_index {
            Some(index) => {
                sorted_writes[position] = index;
                self.writes[index as usize].is_replaced = false;
            }
            None => _ = sorted_writes.remove(position),
        }
        self.writes.pop();
        self.encoded.truncate(self.writes.last().map_or(0, |write| write.value.end));
    }

    /// Returns the position of `key` in `sorted_writes`, as `slice::binary_search` does.
    fn search_key(&self, keyspace: Keyspace, key: &[u8]) -> Result<usize, usize> {
        let key_prefix = get_key_prefix(key);
        self.sorted_writes[keyspace as usize].binary_search_by(|&index| {
            let write = &self.writes[index as usize];
            write.key_prefix.cmp(&key_prefix).then_with(|| self.encoded[write.key.clone()].cmp(key))
        })
    }

    fn get_row(&self, index: u32) -> (&[u8], Option<&[u8]>) {
        let Operation { kind, key, value, .. } = self.get_operation(&self.writes[index as usize]);
        (key, (kind != OperationKind::Delete).then_some(value))
    }

    fn get_operation(&self, write: &Write) -> Operation<'_> {
        let (key, value) = (&self.encoded[write.key.clone()], &self.encoded[write.value.clone()]);
        Operation { kind: write.kind, keyspace: write.keyspace, key, value }
    }

    fn clear(&mut self) {
        clear_and_shrink(&mut self.encoded, MAX_RETAINED_BYTES);
        clear_and_shrink(&mut self.writes, MAX_RETAINED_ROWS);
        for indexes in &mut self.sorted_writes {
            clear_and_shrink(indexes, MAX_RETAINED_ROWS);
        }
    }
}

fn clear_and_shrink<T>(vector: &mut Vec<T>, max_capacity: usize) {
    vector.clear();
    vector.shrink_to(max_capacity);
}
