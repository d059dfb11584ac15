//! A writer's writes since its last commit, which become that commit's batch.
//!
//! The latest ones are *unstored*: they enter the memtable together, before anything reads them.

use std::ops::Range;

use vireo_state::Keyspace;
use vireo_state::key_layout::is_flow_key;

use super::{Operation, OperationKind, append_compact};

/// The capacity that is kept after a commit for the encoded writes.
pub(crate) const MAX_RETAINED_BYTES: usize = 256 << 10;
/// Likewise for their list.
const MAX_RETAINED_WRITES: usize = 2048;

#[derive(Default)]
pub(crate) struct UncommittedWrites {
    /// The plain encoding.
    encoded: Vec<u8>,
    writes: Vec<Write>,
    /// The length of `writes` at the savepoint.
    savepoint_count: usize,
    /// The index in `writes` of the current input's first write.
    input_index: usize,
    /// The number of leading `writes` that are in the memtable.
    stored_count: usize,
    /// Has the bit of the key of each unstored write.
    unstored_keys: [u64; 32],
}

/// The ranges refer to `encoded`, where `value` ends the operation.
struct Write {
    key: Range<usize>,
    value: Range<usize>,
    keyspace: Keyspace,
    kind: OperationKind,
    /// The write is the first of an input.
    starts_input: bool,
    /// A later write has the same key.
    is_replaced: bool,
    /// The index of the previous write of this key.
    replaced_index: Option<u32>,
}

impl UncommittedWrites {
    /// Adds `operation`, and returns the number of unstored writes.
    #[inline]
    pub fn add_write(&mut self, operation: &Operation<'_>) -> usize {
        let (word_index, bit) = self.locate_key(operation.key);
        self.unstored_keys[word_index] |= bit;
        let index = self.writes.len();
        let key_offset = operation.append_to(&mut self.encoded);
        self.writes.push(Write {
            key: key_offset..key_offset + operation.key.len(),
            value: self.encoded.len() - operation.value.len()..self.encoded.len(),
            keyspace: operation.keyspace,
            kind: operation.kind,
            starts_input: index == self.input_index,
            is_replaced: false,
            replaced_index: None,
        });
        self.writes.len() - self.stored_count
    }

    /// Returns false if no unstored write has `key`.
    #[inline]
    pub fn may_have_unstored(&self, key: &[u8]) -> bool {
        let (word_index, bit) = self.locate_key(key);
        self.unstored_keys[word_index] & bit != 0
    }

    /// Passes the unstored writes to `store`, if there are any, with the index of the first. It adds
    /// a pair of indexes for each write that replaces an earlier one: the earlier and the later.
    pub fn store_writes(
        &mut self,
        store: impl FnOnce(&[Operation<'_>], u32, &mut Vec<(u32, u32)>),
    ) {
        let first_index = std::mem::replace(&mut self.stored_count, self.writes.len());
        if first_index == self.writes.len() {
            return;
        }
        let operations = self.writes[first_index..].iter().map(|write| self.get_operation(write));
        let mut replacements = Vec::new();
        let first_index = u32::try_from(first_index).expect("a commit is bounded");
        store(&Vec::from_iter(operations), first_index, &mut replacements);
        for (replaced_index, index) in replacements {
            self.writes[replaced_index as usize].is_replaced = true;
            self.writes[index as usize].replaced_index = Some(replaced_index);
        }
        self.unstored_keys.fill(0);
    }

    /// Returns the length of the plain encoding.
    pub fn count_bytes(&self) -> usize {
        self.encoded.len()
    }

    /// Appends the compact encoding to `batch`, and removes the writes, which must all be stored.
    pub fn take_batch(&mut self, batch: &mut Vec<u8>) {
        batch.reserve(self.encoded.len());
        let mut operations = Vec::new();
        for input_writes in self.writes.chunk_by(|_, next| !next.starts_input) {
            operations.clear();
            operations.extend(input_writes.iter().filter_map(|write| {
                let operation = self.get_operation(write);
                // Omitting a row that several senders change would show that they wrote to one account.
                let is_omitted = write.is_replaced
                    && write.kind == OperationKind::Put
                    && is_flow_key(operation.key);
                (!is_omitted).then_some(operation)
            }));
            append_compact(batch, &operations);
        }
        self.encoded.clear();
        self.encoded.shrink_to(MAX_RETAINED_BYTES);
        self.writes.clear();
        self.writes.shrink_to(MAX_RETAINED_WRITES);
        (self.savepoint_count, self.input_index, self.stored_count) = (0, 0, 0);
    }

    pub fn set_savepoint(&mut self) {
        self.input_index = self.writes.len();
        self.advance_savepoint();
    }

    pub fn advance_savepoint(&mut self) {
        self.savepoint_count = self.writes.len();
    }

    /// Moves the savepoint to the last commit.
    pub fn clear_savepoint(&mut self) {
        self.savepoint_count = 0;
    }

    /// Removes the writes since the savepoint, and passes the stored ones to `visit`, newest first.
    pub fn roll_back(&mut self, mut visit: impl FnMut(Keyspace, &[u8])) {
        while self.writes.len() > self.savepoint_count
            && let Some(write) = self.writes.pop()
        {
            if self.stored_count > self.writes.len() {
                self.stored_count = self.writes.len();
                visit(write.keyspace, &self.encoded[write.key]);
            }
            if let Some(index) = write.replaced_index {
                self.writes[index as usize].is_replaced = false;
            }
        }
        self.encoded.truncate(self.writes.last().map_or(0, |write| write.value.end));
    }

    fn get_operation(&self, write: &Write) -> Operation<'_> {
        let (key, value) = (&self.encoded[write.key.clone()], &self.encoded[write.value.clone()]);
        Operation { kind: write.kind, keyspace: write.keyspace, key, value }
    }

    /// Returns the word index and the bit of `key` in `unstored_keys`. A collision only stores the
    /// writes earlier, so the first and the last 8 bytes suffice.
    #[inline]
    fn locate_key(&self, key: &[u8]) -> (usize, u64) {
        let [first, last] = [key.first_chunk(), key.last_chunk()]
            .map(|bytes| bytes.copied().map_or(0, u64::from_le_bytes));
        let word = first ^ last.rotate_left(29) ^ key.len() as u64;
        let hash = word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48;
        (hash as usize / 64 % self.unstored_keys.len(), 1 << (hash % 64))
    }
}
