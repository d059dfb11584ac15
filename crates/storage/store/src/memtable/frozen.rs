//! The rows of one shard that a checkpoint is writing.

use std::sync::OnceLock;

use vireo_state::Keyspace;

use super::key_order::{Entry, KeyOrder, ShardRange, merge_entries};
use super::row_table::RowTable;

/// Immutable, so the checkpoint reads it without the shard's lock.
pub(super) struct FrozenRows {
    tables: [RowTable; Keyspace::ALL.len()],
    entries: [Vec<Vec<Entry>>; Keyspace::ALL.len()],
    sorted_entries: [OnceLock<Vec<Entry>>; Keyspace::ALL.len()],
}

impl FrozenRows {
    pub fn new(
        tables: [RowTable; Keyspace::ALL.len()],
        orders: [KeyOrder; Keyspace::ALL.len()],
    ) -> Self {
        Self {
            tables,
            entries: orders.map(KeyOrder::into_entries),
            sorted_entries: Default::default(),
        }
    }

    /// Returns `None` if `key` is unchanged, and `Some(None)` if it is absent.
    #[inline]
    pub fn get_change(
        &self,
        keyspace: Keyspace,
        key: &[u8],
        key_hash: u32,
    ) -> Option<Option<&[u8]>> {
        let table = &self.tables[keyspace as usize];
        table.get_version(table.get_header(table.find_row(key, key_hash)?)).get_change()
    }

    /// Iterates over the changes in `range`.
    pub fn iterate_changes<'a>(
        &'a self,
        keyspace: Keyspace,
        range: ShardRange<'a>,
    ) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let table = &self.tables[keyspace as usize];
        let run = self.sorted_entries[keyspace as usize]
            .get_or_init(|| merge_entries(table, &self.entries[keyspace as usize]));
        range.select_entries(table, run).filter_map(|entry| {
            let version = table.get_version(table.get_header(entry.row));
            Some((table.get_key(entry.row), version.get_change()?))
        })
    }
}
