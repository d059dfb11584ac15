//! A shard's changes since the last checkpoint started, and the undo log of its pending writes.
//!
//! A write is *pending* until [`crate::Database::apply`] has been called for its commit. The undo log
//! serves rollbacks, hides pending writes from other readers, and removes them from a checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vireo_state::Keyspace;

use super::frozen::FrozenRows;
use super::key_order::{KeyOrder, ShardRange};
use super::row_table::{Row, RowTable, Version};
use crate::batch::{Operation, OperationKind};

/// The number of one writer's last applied commit. Its address identifies the writer.
#[derive(Default)]
pub(crate) struct AppliedCommit(pub AtomicU64);

/// Identifies a pending write.
#[derive(Clone)]
pub(crate) struct WriteId {
    pub writer: Arc<AppliedCommit>,
    pub commit_number: u64,
    /// The write's position in its commit.
    pub write_index: u32,
}

/// The writer whose pending writes a read observes, if any.
pub(crate) type Observer<'a> = Option<&'a Arc<AppliedCommit>>;

pub(super) struct ActiveRows {
    tables: [RowTable; Keyspace::ALL.len()],
    orders: [KeyOrder; Keyspace::ALL.len()],
    undo_log: UndoLog,
}

/// Has a record for each pending write, oldest first. Later writes remove those of applied ones.
struct UndoLog {
    /// `None` for a reverted write that another writer's record follows.
    records: VecDeque<Option<UndoRecord>>,
    /// The number of the first record; at least 1.
    first_number: u64,
    /// The memory of removed records that no write has reported yet.
    freed_bytes: isize,
}

struct UndoRecord {
    id: WriteId,
    kind: OperationKind,
    keyspace: Keyspace,
    key_hash: u32,
    row_index: u32,
    previous_version: Version,
    previous_number: u64,
}

/// A pending write that has been removed from its rows.
pub(super) struct RemovedWrite {
    id: WriteId,
    kind: OperationKind,
    keyspace: Keyspace,
    key_hash: u32,
    version: Version,
}

impl ActiveRows {
    pub fn new() -> Self {
        let undo_log = UndoLog { records: VecDeque::new(), first_number: 1, freed_bytes: 0 };
        Self { tables: Default::default(), orders: Default::default(), undo_log }
    }

    /// Adds a pending write, and the change of memory to `byte_count`. Returns the `write_index` of
    /// the previous write of the key, if that belongs to the same commit.
    #[inline]
    pub fn add_pending_write(
        &mut self,
        operation: &Operation<'_>,
        key_hash: u32,
        id: WriteId,
        byte_count: &mut isize,
    ) -> Option<u32> {
        self.undo_log.remove_applied_records();
        *byte_count -= std::mem::take(&mut self.undo_log.freed_bytes);
        let number = self.undo_log.get_next_number();
        let (row_index, previous_version, previous_number) =
            self.write_row(operation, key_hash, number, byte_count);
        let previous_id = self.undo_log.get_record(previous_number).map(|record| &record.id);
        let replaced_index = previous_id
            .filter(|other| other.commit_number == id.commit_number && other.is_of(&id.writer))
            .map(|other| other.write_index);
        let &Operation { kind, keyspace, .. } = operation;
        self.undo_log.records.push_back(Some(UndoRecord {
            id,
            kind,
            keyspace,
            key_hash,
            row_index,
            previous_version,
            previous_number,
        }));
        replaced_index
    }

    /// Adds a durable write of a key that has no pending one, and the change of memory to `byte_count`.
    pub fn add_durable_write(
        &mut self,
        operation: &Operation<'_>,
        key_hash: u32,
        byte_count: &mut isize,
    ) {
        let (_, previous_version, _) = self.write_row(operation, key_hash, 0, byte_count);
        *byte_count -= previous_version.count_bytes();
    }

    /// Reverts the last write of `key`, which must be pending. Returns the memory that this has freed.
    pub fn revert_write(&mut self, keyspace: Keyspace, key: &[u8], key_hash: u32) -> isize {
        let table = &self.tables[keyspace as usize];
        let row_index = table.find_index(key, key_hash).expect("a pending write has a row");
        let number = table.rows[row_index as usize].undo_number;
        let records = &mut self.undo_log.records;
        let record = records[(number - self.undo_log.first_number) as usize].take();
        while records.pop_back_if(|record| record.is_none()).is_some() {}
        self.apply_undo_record(record.expect("a row's last write is not reverted"))
            .version
            .count_bytes()
    }

    /// Reverts all pending writes, and returns them, oldest first.
    pub fn remove_pending_writes(&mut self) -> Vec<RemovedWrite> {
        self.undo_log.first_number = self.undo_log.get_next_number();
        let records = std::mem::take(&mut self.undo_log.records).into_iter().flatten().rev();
        let pending_records = records.filter(|record| !record.id.is_applied());
        let mut writes =
            Vec::from_iter(pending_records.map(|record| self.apply_undo_record(record)));
        writes.reverse();
        writes
    }

    /// Repeats `writes`, which stay pending.
    pub fn add_removed_writes(&mut self, writes: Vec<RemovedWrite>) {
        for RemovedWrite { id, kind, keyspace, key_hash, version } in writes {
            let operation =
                Operation { kind, keyspace, key: version.get_key(), value: version.get_value() };
            // Their commits report their memory.
            self.add_pending_write(&operation, key_hash, id, &mut 0);
        }
    }

    /// Returns the applied rows, and keeps only the pending writes.
    pub fn freeze_applied_rows(&mut self) -> FrozenRows {
        let pending_writes = self.remove_pending_writes();
        let Self { tables, orders, .. } = std::mem::replace(self, Self::new());
        self.add_removed_writes(pending_writes);
        FrozenRows::new(tables, orders)
    }

    /// Returns `None` if `key` is unchanged, and `Some(None)` if it is absent.
    #[inline]
    pub fn get_change(
        &self,
        keyspace: Keyspace,
        key: &[u8],
        key_hash: u32,
        observer: Observer<'_>,
    ) -> Option<Option<&[u8]>> {
        let table = &self.tables[keyspace as usize];
        let row = &table.rows[table.find_index(key, key_hash)? as usize];
        self.undo_log.find_version(row, observer).get_change()
    }

    /// Iterates over the changes in `range`.
    pub fn iterate_changes<'a>(
        &'a mut self,
        keyspace: Keyspace,
        range: ShardRange<'a>,
        observer: Observer<'a>,
        skipped_count: &'a mut usize,
    ) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        self.undo_log.remove_applied_records();
        let (table, order) =
            (&mut self.tables[keyspace as usize], &mut self.orders[keyspace as usize]);
        let undo_log = &self.undo_log;
        // An earlier version may have an effect, and may be observed or restored.
        order.sort_rows(table, |row| {
            row.version.has_effect() || row.undo_number >= undo_log.first_number
        });
        order.iterate_rows(table, range).filter_map(move |row| {
            let version = undo_log.find_version(row, observer);
            *skipped_count += usize::from(!version.has_effect());
            let value = version.get_change().filter(|_| version.has_effect())?;
            Some((version.get_key(), value))
        })
    }

    /// Records the `skipped_count` of [`Self::iterate_changes`].
    pub fn record_skipped_rows(&mut self, keyspace: Keyspace, skipped_count: usize) {
        self.orders[keyspace as usize].skipped_count += skipped_count;
    }

    /// Returns the row's index, its previous version and its previous undo number.
    #[inline]
    fn write_row(
        &mut self,
        operation: &Operation<'_>,
        key_hash: u32,
        undo_number: u64,
        byte_count: &mut isize,
    ) -> (u32, Version, u64) {
        let table = &mut self.tables[operation.keyspace as usize];
        let (row_index, previous_version) = table.apply_operation(operation, key_hash, byte_count);
        let row = &mut table.rows[row_index as usize];
        if !std::mem::replace(&mut row.is_listed, true) {
            self.orders[operation.keyspace as usize].add_row(operation.key, row_index);
        }
        (row_index, previous_version, std::mem::replace(&mut row.undo_number, undo_number))
    }

    fn apply_undo_record(&mut self, record: UndoRecord) -> RemovedWrite {
        let UndoRecord { id, kind, keyspace, key_hash, .. } = record;
        let row = &mut self.tables[keyspace as usize].rows[record.row_index as usize];
        row.undo_number = record.previous_number;
        let version = row.version.restore(record.previous_version);
        RemovedWrite { id, kind, keyspace, key_hash, version }
    }
}

impl UndoLog {
    fn get_next_number(&self) -> u64 {
        self.first_number + self.records.len() as u64
    }

    #[inline]
    fn get_record(&self, number: u64) -> Option<&UndoRecord> {
        self.records.get(number.checked_sub(self.first_number)? as usize)?.as_ref()
    }

    /// Returns the latest version of `row` that is applied, or that `observer` has written.
    #[inline]
    fn find_version<'a>(&'a self, row: &'a Row, observer: Observer<'_>) -> &'a Version {
        let (mut version, mut number) = (&row.version, row.undo_number);
        while let Some(record) = self.get_record(number)
            && !observer.is_some_and(|writer| record.id.is_of(writer))
            && !record.id.is_applied()
        {
            (version, number) = (&record.previous_version, record.previous_number);
        }
        version
    }

    #[inline]
    fn remove_applied_records(&mut self) {
        let is_obsolete =
            |record: &mut Option<UndoRecord>| record.as_ref().is_none_or(|it| it.id.is_applied());
        while let Some(record) = self.records.pop_front_if(is_obsolete) {
            self.first_number += 1;
            self.freed_bytes += record.map_or(0, |record| record.previous_version.count_bytes());
        }
    }
}

impl WriteId {
    #[inline]
    fn is_of(&self, writer: &Arc<AppliedCommit>) -> bool {
        Arc::ptr_eq(&self.writer, writer)
    }

    #[inline]
    fn is_applied(&self) -> bool {
        self.commit_number <= self.writer.0.load(Ordering::Acquire)
    }
}
