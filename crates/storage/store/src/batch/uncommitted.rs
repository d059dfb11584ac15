//! A writer's writes since its last commit, which become that commit's batch.

use std::ops::Range;

use vireo_state::Keyspace;
use vireo_state::key_layout::is_flow_key;

use super::{Operation, OperationKind, append_compact};

/// The capacity that is kept after a commit for the encoded writes.
const MAX_RETAINED_BYTES: usize = 256 << 10;
/// Likewise for their list.
const MAX_RETAINED_WRITES: usize = 2048;

#[derive(Default)]
pub(crate) struct UncommittedWrites {
    /// The plain encoding.
    encoded: Vec<u8>,
    writes: Vec<Write>,
    /// The length of `writes` at the savepoint.
    savepoint_count: usize,
}

/// The ranges refer to `encoded`, where `value` ends the operation.
struct Write {
    key: Range<usize>,
    value: Range<usize>,
    keyspace: Keyspace,
    kind: OperationKind,
    /// The write is the first after a savepoint.
    starts_input: bool,
    /// A later write has the same key.
    is_replaced: bool,
    /// The index of the previous write of this key.
    replaced_index: Option<u32>,
}

impl UncommittedWrites {
    /// Adds `operation`, and returns its index.
    #[inline]
    pub fn add_write(&mut self, operation: &Operation<'_>) -> u32 {
        let index = self.writes.len();
        let key_offset = operation.append_to(&mut self.encoded);
        self.writes.push(Write {
            key: key_offset..key_offset + operation.key.len(),
            value: self.encoded.len() - operation.value.len()..self.encoded.len(),
            keyspace: operation.keyspace,
            kind: operation.kind,
            starts_input: index == self.savepoint_count,
            is_replaced: false,
            replaced_index: None,
        });
        u32::try_from(index).expect("a commit is bounded")
    }

    /// Records that write `index` has the key of the earlier write `replaced_index`.
    pub fn mark_replaced(&mut self, replaced_index: u32, index: u32) {
        self.writes[replaced_index as usize].is_replaced = true;
        self.writes[index as usize].replaced_index = Some(replaced_index);
    }

    /// Returns the length of the plain encoding.
    pub fn count_bytes(&self) -> usize {
        self.encoded.len()
    }

    /// Returns the compact encoding, and removes the writes.
    pub fn take_batch(&mut self) -> Vec<u8> {
        let mut batch = Vec::with_capacity(self.encoded.len());
        let mut operations = Vec::new();
        for input_writes in self.writes.chunk_by(|_, next| !next.starts_input) {
            operations.clear();
            operations.extend(input_writes.iter().filter_map(|write| {
                let (key, value) =
                    (&self.encoded[write.key.clone()], &self.encoded[write.value.clone()]);
                // Omitting a row that several senders change would show that they wrote to one account.
                let is_omitted =
                    write.is_replaced && write.kind == OperationKind::Put && is_flow_key(key);
                let Write { kind, keyspace, .. } = *write;
                (!is_omitted).then_some(Operation { kind, keyspace, key, value })
            }));
            append_compact(&mut batch, &operations);
        }
        self.encoded.clear();
        self.encoded.shrink_to(MAX_RETAINED_BYTES);
        self.writes.clear();
        self.writes.shrink_to(MAX_RETAINED_WRITES);
        self.savepoint_count = 0;
        batch
    }

    pub fn set_savepoint(&mut self) {
        self.savepoint_count = self.writes.len();
    }

    /// Moves the savepoint to the last commit.
    pub fn clear_savepoint(&mut self) {
        self.savepoint_count = 0;
    }

    /// Removes the writes since the savepoint, and passes their keys to `visit`, newest first.
    pub fn roll_back(&mut self, mut visit: impl FnMut(Keyspace, &[u8])) {
        while self.writes.len() > self.savepoint_count
            && let Some(write) = self.writes.pop()
        {
            visit(write.keyspace, &self.encoded[write.key]);
            if let Some(index) = write.replaced_index {
                self.writes[index as usize].is_replaced = false;
            }
        }
        self.encoded.truncate(self.writes.last().map_or(0, |write| write.value.end));
    }
}
