//! The rows of one keyspace in one shard, each with its latest version.

use hashbrown::HashTable;

use crate::batch::{Operation, OperationKind};

/// Memory of a row, its index entry and its entry in the key order, besides the key and the value.
const ROW_OVERHEAD_BYTES: isize = 96;

/// Rows are never removed, so an index into `rows` stays valid.
#[derive(Default)]
pub(super) struct RowTable {
    pub rows: Vec<Row>,
    /// The hash of each key, and its index in `rows`.
    indexes: HashTable<(u32, u32)>,
}

pub(super) struct Row {
    pub version: Version,
    /// The number of the undo record of the write that made `version`, or 0 if it had none.
    pub undo_number: u64,
    /// The row is in the table's key order.
    pub is_listed: bool,
}

#[derive(Default)]
pub(super) struct Version {
    /// One allocation, so that a read touches few cache lines.
    key_and_value: Box<[u8]>,
    key_length: u16,
    pub state: RowState,
}

/// How a version relates to the older layers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum RowState {
    /// The older layers decide.
    #[default]
    Unchanged,
    /// Present, and absent from the older layers.
    Inserted,
    /// Inserted and then deleted, which needs no tombstone.
    Cancelled,
    Replaced,
    Deleted,
}

impl RowTable {
    #[inline]
    pub fn find_index(&self, key: &[u8], key_hash: u32) -> Option<u32> {
        let has_key = |&(hash, index): &(u32, u32)| {
            hash == key_hash && self.rows[index as usize].version.get_key() == key
        };
        self.indexes.find(widen_hash(key_hash), has_key).map(|&(_, index)| index)
    }

    /// Applies `operation`, and adds the change of the table's memory to `byte_count`.
    ///
    /// Returns the row's index and its previous version, whose memory is still counted.
    #[inline]
    pub fn apply_operation(
        &mut self,
        operation: &Operation<'_>,
        key_hash: u32,
        byte_count: &mut isize,
    ) -> (u32, Version) {
        let index = self.find_index(operation.key, key_hash).unwrap_or_else(|| {
            let index = u32::try_from(self.rows.len()).expect("the write buffer is bounded");
            let rehash = |entry: &(u32, u32)| widen_hash(entry.0);
            self.indexes.insert_unique(widen_hash(key_hash), (key_hash, index), rehash);
            self.rows.push(Row { version: Version::default(), undo_number: 0, is_listed: false });
            *byte_count += ROW_OVERHEAD_BYTES;
            index
        });
        let version = &mut self.rows[index as usize].version;
        let next_version = Version {
            key_and_value: [operation.key, operation.value].concat().into(),
            key_length: u16::try_from(operation.key.len()).expect("an operation's key is valid"),
            state: version.state.compute_next(operation.kind),
        };
        *byte_count += next_version.count_bytes();
        (index, std::mem::replace(version, next_version))
    }
}

impl Version {
    #[inline]
    pub fn get_key(&self) -> &[u8] {
        &self.key_and_value[..self.key_length.into()]
    }

    /// Returns the value, which is empty unless the row is present.
    pub fn get_value(&self) -> &[u8] {
        &self.key_and_value[self.key_length.into()..]
    }

    /// Returns `None` if the row is unchanged, and `Some(None)` if it is absent.
    #[inline]
    pub fn get_change(&self) -> Option<Option<&[u8]>> {
        match self.state {
            RowState::Unchanged => None,
            RowState::Inserted | RowState::Replaced => Some(Some(self.get_value())),
            RowState::Cancelled | RowState::Deleted => Some(None),
        }
    }

    /// Returns whether the version differs from the older layers, or may do so.
    pub fn has_effect(&self) -> bool {
        !matches!(self.state, RowState::Unchanged | RowState::Cancelled)
    }

    pub fn count_bytes(&self) -> isize {
        self.key_and_value.len().cast_signed()
    }

    /// Returns to `previous`, and returns the replaced version. An unchanged row keeps its key.
    pub fn restore(&mut self, mut previous: Self) -> Self {
        if previous.key_and_value.is_empty() {
            (previous.key_and_value, previous.key_length) =
                (self.get_key().into(), self.key_length);
        }
        std::mem::replace(self, previous)
    }
}

impl RowState {
    fn compute_next(self, kind: OperationKind) -> Self {
        match (self, kind) {
            (Self::Inserted | Self::Cancelled, OperationKind::Delete) => Self::Cancelled,
            (Self::Inserted | Self::Cancelled, _) | (Self::Unchanged, OperationKind::Insert) => {
                Self::Inserted
            }
            (_, OperationKind::Delete) => Self::Deleted,
            _ => Self::Replaced,
        }
    }
}

/// The table uses both the highest and the lowest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
