//! The previous versions of one shard's pending writes.
//!
//! A write is *pending* until [`crate::Database::apply`] has been called for its commit. The undo log
//! serves rollbacks, hides pending writes from other readers, and removes them from a checkpoint.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vireo_state::Keyspace;

use super::row_table::{RowId, RowState, Version};
use crate::batch::OperationKind;

/// The number of one writer's last applied commit. Its address identifies the writer.
#[derive(Default)]
pub(crate) struct AppliedCommit(pub AtomicU64);

/// Identifies a pending write.
#[derive(Clone, Copy)]
pub(crate) struct WriteId<Writer> {
    pub writer: Writer,
    pub commit_number: u64,
    /// The write's position in its commit.
    pub write_index: u32,
}

/// An index of [`UndoLog::writers`].
#[derive(Clone, Copy)]
pub(super) struct WriterIndex(u32);

/// The writer whose pending writes a read observes, if any.
pub(crate) type Observer<'a> = Option<&'a Arc<AppliedCommit>>;

/// Has a record for each pending write, oldest first. Later writes remove those of applied ones.
#[derive(Default)]
pub(super) struct UndoLog {
    /// `None` for a reverted write.
    records: VecDeque<Option<UndoRecord>>,
    /// The number of records before the first. They are numbered from 1.
    removed_count: u32,
    /// The short values of the records, in order, after `removed_value_bytes` of earlier ones.
    values: Vec<u8>,
    removed_value_bytes: usize,
    /// One for each series of writes by one writer. A reference in each record would cost two atomic
    /// operations, which wait for all earlier cache misses.
    writers: Vec<Arc<AppliedCommit>>,
}

pub(super) struct UndoRecord {
    pub id: WriteId<WriterIndex>,
    pub kind: OperationKind,
    pub keyspace: Keyspace,
    pub key_hash: u32,
    pub row: RowId,
    pub previous_number: u32,
    pub previous_state: RowState,
    pub previous_value: StoredValue,
}

pub(super) enum StoredValue {
    /// Counts from the first value that the log has had.
    Short(Range<usize>),
    Long(Box<[u8]>),
}

impl UndoLog {
    #[inline]
    pub fn get_next_number(&self) -> u32 {
        let number = self.removed_count as usize + self.records.len() + 1;
        u32::try_from(number).expect("the writes between two checkpoints are bounded")
    }

    /// Returns `id` in the form that a record of this log stores.
    #[inline]
    pub fn register_write(&mut self, id: WriteId<&Arc<AppliedCommit>>) -> WriteId<WriterIndex> {
        if self.writers.last().is_none_or(|writer| !Arc::ptr_eq(writer, id.writer)) {
            self.writers.push(id.writer.clone());
        }
        id.with_writer(WriterIndex(self.writers.len() as u32 - 1))
    }

    #[inline]
    pub fn get_writer(&self, id: WriteId<WriterIndex>) -> &Arc<AppliedCommit> {
        &self.writers[id.writer.0 as usize]
    }

    /// Returns the `write_index` of record `number`, if that belongs to the commit of `id`.
    #[inline]
    pub fn find_write_index(&self, number: u32, id: WriteId<&Arc<AppliedCommit>>) -> Option<u32> {
        let other = self.get_record(number)?.id;
        (other.commit_number == id.commit_number && Arc::ptr_eq(self.get_writer(other), id.writer))
            .then_some(other.write_index)
    }

    /// Copies the previous `value` of the next record.
    #[inline]
    pub fn store_short_value(&mut self, value: &[u8]) -> StoredValue {
        let start = self.removed_value_bytes + self.values.len();
        self.values.extend_from_slice(value);
        StoredValue::Short(start..start + value.len())
    }

    #[inline]
    pub fn add_record(&mut self, record: UndoRecord) {
        self.records.push_back(Some(record));
    }

    #[inline]
    pub fn get_record(&self, number: u32) -> Option<&UndoRecord> {
        self.records.get(number.checked_sub(self.removed_count + 1)? as usize)?.as_ref()
    }

    /// Removes record `number`, which must exist.
    pub fn take_record(&mut self, number: u32) -> UndoRecord {
        let record = self.records[(number - self.removed_count - 1) as usize].take();
        while self.records.pop_back_if(|record| record.is_none()).is_some() {}
        record.expect("a row's last write is not reverted")
    }

    /// Removes all records, and returns those of pending writes with their numbers, oldest first.
    pub fn take_pending_records(&mut self) -> Vec<(u32, UndoRecord)> {
        let last_number = self.get_next_number() - 1;
        let first_number = std::mem::replace(&mut self.removed_count, last_number) + 1;
        let records = (first_number..).zip(self.records.drain(..));
        let records = records.filter_map(|(number, record)| Some((number, record?)));
        records.filter(|(_, record)| !record.id.is_applied(&self.writers)).collect()
    }

    /// Also works for a record that has just been taken.
    pub fn get_previous_version<'a>(&'a self, record: &'a UndoRecord) -> Version<'a> {
        let value = match &record.previous_value {
            StoredValue::Short(range) => {
                &self.values[range.start - self.removed_value_bytes..][..range.len()]
            }
            StoredValue::Long(value) => value,
        };
        Version { state: record.previous_state, value }
    }

    /// Returns the latest version that is applied, or that `observer` has written, of a row whose
    /// latest `version` has the record `number`.
    #[inline]
    pub fn find_version<'a>(
        &'a self,
        mut version: Version<'a>,
        mut number: u32,
        observer: Observer<'_>,
    ) -> Version<'a> {
        while let Some(record) = self.get_record(number)
            && !observer.is_some_and(|writer| Arc::ptr_eq(self.get_writer(record.id), writer))
            && !record.id.is_applied(&self.writers)
        {
            (version, number) = (self.get_previous_version(record), record.previous_number);
        }
        version
    }

    /// Removes the leading records of applied writes, and their long values from `byte_count`.
    #[inline]
    pub fn remove_applied_records(&mut self, byte_count: &mut isize) {
        let is_obsolete = |record: &mut Option<UndoRecord>| {
            record.as_ref().is_none_or(|it| it.id.is_applied(&self.writers))
        };
        let mut unused_length = 0;
        while let Some(record) = self.records.pop_front_if(is_obsolete) {
            self.removed_count += 1;
            match record.map(|record| record.previous_value) {
                Some(StoredValue::Short(range)) => {
                    unused_length = range.end - self.removed_value_bytes
                }
                Some(StoredValue::Long(value)) => *byte_count -= value.len().cast_signed(),
                None => {}
            }
        }
        if self.records.is_empty() {
            unused_length = self.values.len();
        }
        // Moves at most as many bytes as it removes.
        if unused_length > 0 && 2 * unused_length >= self.values.len() {
            self.values.drain(..unused_length);
            self.removed_value_bytes += unused_length;
        }
    }
}

impl<Writer> WriteId<Writer> {
    #[inline]
    pub(super) fn with_writer<Other>(&self, writer: Other) -> WriteId<Other> {
        WriteId { writer, commit_number: self.commit_number, write_index: self.write_index }
    }
}

impl WriteId<WriterIndex> {
    #[inline]
    fn is_applied(self, writers: &[Arc<AppliedCommit>]) -> bool {
        self.commit_number <= writers[self.writer.0 as usize].0.load(Ordering::Acquire)
    }
}
