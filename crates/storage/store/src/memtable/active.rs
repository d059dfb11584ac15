//! A shard's changes since the last checkpoint started, pending writes included.

use std::sync::Arc;

use vireo_state::Keyspace;

use super::frozen::FrozenRows;
use super::key_order::{KeyOrder, ShardRange};
use super::row_table::{Header, RowId, RowTable, Version};
use super::undo_log::{AppliedCommit, Observer, StoredValue, UndoLog, UndoRecord, WriteId};
use crate::batch::{Operation, OperationKind};

#[derive(Default)]
pub(super) struct ActiveRows {
    tables: [RowTable; Keyspace::ALL.len()],
    orders: [KeyOrder; Keyspace::ALL.len()],
    undo_log: UndoLog,
    /// The change of memory that no caller has taken yet.
    unreported_bytes: isize,
}

/// A pending write that has been removed from its rows.
pub(super) struct RemovedWrite {
    id: WriteId<Arc<AppliedCommit>>,
    kind: OperationKind,
    keyspace: Keyspace,
    key_hash: u32,
    key: Box<[u8]>,
    value: Box<[u8]>,
}

impl ActiveRows {
    /// See [`RowTable::prefetch_index`].
    #[inline]
    pub fn prefetch_index(&self, keyspace: Keyspace, key_hash: u32) {
        self.tables[keyspace as usize].prefetch_index(key_hash);
    }

    /// See [`RowTable::prefetch_row`].
    #[inline]
    pub fn prefetch_row(&mut self, keyspace: Keyspace, key_hash: u32) {
        self.tables[keyspace as usize].prefetch_row(key_hash);
    }

    /// Returns the `write_index` of the previous write of the key, if that belongs to the same commit.
    #[inline]
    pub fn add_pending_write(
        &mut self,
        operation: &Operation<'_>,
        key_hash: u32,
        id: WriteId<&Arc<AppliedCommit>>,
    ) -> Option<u32> {
        self.undo_log.remove_applied_records(&mut self.unreported_bytes);
        let &Operation { kind, keyspace, value, .. } = operation;
        let (row, mut header) = self.open_row(operation, key_hash);
        let table = &mut self.tables[keyspace as usize];
        let replaced_index = self.undo_log.find_write_index(header.undo_number, id);
        let id = self.undo_log.register_write(id);
        let previous_value = match table.take_long_value(&mut header) {
            Some(value) => StoredValue::Long(value),
            None => self.undo_log.store_short_value(table.get_version(header).value),
        };
        let (previous_state, number) = (header.state, self.undo_log.get_next_number());
        self.undo_log.add_record(UndoRecord {
            id,
            kind,
            keyspace,
            key_hash,
            row,
            previous_number: std::mem::replace(&mut header.undo_number, number),
            previous_state,
            previous_value,
        });
        let version = Version { state: previous_state.compute_next(kind), value };
        table.set_version(row, header, version, &mut self.unreported_bytes);
        replaced_index
    }

    /// Adds a durable write of a key that has no pending one.
    pub fn add_durable_write(&mut self, operation: &Operation<'_>, key_hash: u32) {
        let (row, header) = self.open_row(operation, key_hash);
        let version =
            Version { state: header.state.compute_next(operation.kind), value: operation.value };
        let table = &mut self.tables[operation.keyspace as usize];
        table.set_version(row, header, version, &mut self.unreported_bytes);
    }

    /// Reverts the last write of `key`, which must be pending.
    pub fn revert_write(&mut self, keyspace: Keyspace, key: &[u8], key_hash: u32) {
        let table = &self.tables[keyspace as usize];
        let row = table.find_row(key, key_hash).expect("a pending write has a row");
        let record = self.undo_log.take_record(table.get_header(row).undo_number);
        self.apply_undo_record(&record);
    }

    /// Returns the change of memory since the last call.
    #[inline]
    pub fn take_unreported_bytes(&mut self) -> isize {
        std::mem::take(&mut self.unreported_bytes)
    }

    /// Reverts all pending writes, and returns them, oldest first.
    pub fn remove_pending_writes(&mut self) -> Vec<RemovedWrite> {
        let records = self.undo_log.take_pending_records().into_iter().rev();
        let mut writes = Vec::from_iter(records.map(|(number, record)| {
            let table = &self.tables[record.keyspace as usize];
            let (key, header) = (table.get_key(record.row).into(), table.get_header(record.row));
            debug_assert_eq!(
                header.undo_number, number,
                "two writers have written {key:?} at once"
            );
            let value = table.get_version(header).value.into();
            self.apply_undo_record(&record);
            let UndoRecord { id, kind, keyspace, key_hash, .. } = record;
            let id = id.with_writer(self.undo_log.get_writer(id).clone());
            RemovedWrite { id, kind, keyspace, key_hash, key, value }
        }));
        // Only their commits would have reported their memory.
        self.unreported_bytes = 0;
        writes.reverse();
        writes
    }

    /// Repeats `writes`, which stay pending. Their commits report their memory.
    pub fn add_removed_writes(&mut self, writes: Vec<RemovedWrite>) {
        for RemovedWrite { id, kind, keyspace, key_hash, key, value } in writes {
            let operation = Operation { kind, keyspace, key: &key, value: &value };
            self.add_pending_write(&operation, key_hash, id.with_writer(&id.writer));
        }
        self.unreported_bytes = 0;
    }

    /// Returns the applied rows, and keeps only the pending writes.
    pub fn freeze_applied_rows(&mut self) -> FrozenRows {
        let pending_writes = self.remove_pending_writes();
        let successor = Self {
            tables: self.tables.each_ref().map(RowTable::create_successor),
            ..Self::default()
        };
        let Self { tables, orders, .. } = std::mem::replace(self, successor);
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
        let header = table.get_header(table.find_row(key, key_hash)?);
        (self.undo_log.find_version(table.get_version(header), header.undo_number, observer))
            .get_change()
    }

    /// Iterates over the changes in `range`.
    pub fn iterate_changes<'a>(
        &'a mut self,
        keyspace: Keyspace,
        range: ShardRange<'a>,
        observer: Observer<'a>,
    ) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        self.undo_log.remove_applied_records(&mut self.unreported_bytes);
        let (table, order) =
            (&mut self.tables[keyspace as usize], &mut self.orders[keyspace as usize]);
        let undo_log = &self.undo_log;
        // An earlier version may have an effect, and may be observed or restored.
        order.sort_rows(table, |header| {
            header.state.has_effect() || undo_log.get_record(header.undo_number).is_some()
        });
        let (table, order) = (&*table, &*order);
        order.iterate_rows(table, range).filter_map(move |row| {
            let header = table.get_header(row);
            let version =
                undo_log.find_version(table.get_version(header), header.undo_number, observer);
            if !version.state.has_effect() {
                order.record_skipped_row();
                return None;
            }
            Some((table.get_key(row), version.get_change()?))
        })
    }

    /// Returns the row that `operation` writes, with a header that the caller must store.
    #[inline]
    fn open_row(&mut self, operation: &Operation<'_>, key_hash: u32) -> (RowId, Header) {
        let &Operation { keyspace, key, .. } = operation;
        let table = &mut self.tables[keyspace as usize];
        let (row, mut header) = match table.find_row(key, key_hash) {
            Some(row) => (row, table.get_header(row)),
            None => table.add_row(key, key_hash, &mut self.unreported_bytes),
        };
        if !std::mem::replace(&mut header.is_listed, true) {
            self.orders[keyspace as usize].add_row(key, row);
        }
        (row, header)
    }

    fn apply_undo_record(&mut self, record: &UndoRecord) {
        let table = &mut self.tables[record.keyspace as usize];
        let mut header = table.get_header(record.row);
        header.undo_number = record.previous_number;
        let version = self.undo_log.get_previous_version(record);
        table.set_version(record.row, header, version, &mut self.unreported_bytes);
        if let StoredValue::Long(value) = &record.previous_value {
            self.unreported_bytes -= value.len().cast_signed();
        }
    }
}
