//! The rows of one shard that a checkpoint is writing.

use std::sync::OnceLock;

use vireo_state::Keyspace;

use super::key_order::{Entry, KeyOrder, ShardRange};
use super::row_table::RowTable;

/// Immutable, so the checkpoint reads it without the shard's lock.
pub(super) struct FrozenRows {
    tables: [RowTable; Keyspace::ALL.len()],
    orders: [KeyOrder; Keyspace::ALL.len()],
    sorted_entries: [OnceLock<Vec<Entry>>; Keyspace::ALL.len()],
}

impl FrozenRows {
    pub fn new(
        tables: [RowTable; Keyspace::ALL.len()],
        orders: [KeyOrder; Keyspace::ALL.len()],
    ) -> Self {
        Self { tables, orders, sorted_entries: Default::default() }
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
        table.rows[table.find_index(key, key_hash)? as usize].version.get_change()
    }

    /// Iterates over the changes in `range`.
    pub fn iterate_changes<'a>(
        &'a self,
        keyspace: Keyspace,
        range: ShardRange<'a>,
    ) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let table = &self.tables[keyspace as usize];
        let run = self.sorted_entries[keyspace as usize]
            .get_or_init(|| self.orders[keyspace as usize].merge_runs(table));
        range.select_entries(table, run).filter_map(|entry| {
            let version = &entry.get_row(table).version;
            Some((version.get_key(), version.get_change()?))
        })
    }
}
