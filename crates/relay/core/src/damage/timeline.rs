//! Timelines with unreadable entries. Their keys are consecutive, so each can be read on its own.

use std::ops::Range;

use bytes::Bytes;
use vireo_protocol::{Event, TimelineEntry};
use vireo_state::{ReadError, ScanLimit};

use super::ignore_damage;
use crate::account::AccountTransaction;
use crate::store::{Page, StorageId, Table, parse_position};
use crate::transaction::Transaction;
use crate::{MAX_ADMIN_ROWS, Result};

/// A failed read of one of an account's rows.
pub(crate) struct UnreadableRow {
    pub error: ReadError,
    /// The row's position, if it is a timeline entry.
    pub position: Option<u64>,
}

impl From<ReadError> for UnreadableRow {
    fn from(error: ReadError) -> Self {
        Self { error, position: None }
    }
}

impl Transaction<'_> {
    /// Returns the row of the entry at `position`, which the timeline retains.
    pub fn read_entry_row(&mut self, storage: StorageId, position: u64) -> Result<(Bytes, Bytes)> {
        let key = storage.timeline_key(position);
        let value = self.state.get_immutable(key.keyspace(), &key)?.ok_or_else(|| {
            ReadError::Damaged(format!(
                "the timeline of {storage:?} has no entry at position {position}"
            ))
        })?;
        Ok((Bytes::copy_from_slice(&key), value))
    }
}

impl AccountTransaction<'_> {
    /// Like `scan_prefix` on the timeline, but fails only if one of the page's entries is unreadable.
    pub fn scan_timeline(
        &mut self,
        after: &[u8],
        limit: ScanLimit,
    ) -> Result<Page<()>, UnreadableRow> {
        let prefix = self.storage.table_prefix::<()>(Table::Timeline);
        match self.transaction.scan_prefix(&prefix, after, limit) {
            Ok(page) => return Ok(page),
            Err(error) => self.transaction.report_damage(error)?,
        }
        let after = parse_position(after.strip_prefix(&*prefix).unwrap_or_default());
        let mut failure = None;
        let positions = after.max(self.header.trimmed_position) + 1..=self.header.last_position;
        let rows = limit.collect_rows(positions.map_while(|position| {
            let result = self.transaction.read_entry_row(self.storage, position);
            result
                .map_err(|error| failure = Some(UnreadableRow { error, position: Some(position) }))
                .ok()
        }));
        failure.map_or(Ok(Page::new(rows, limit)), Err)
    }

    /// Returns up to [`MAX_ADMIN_ROWS`] consecutive unreadable positions from `first_position`.
    pub fn find_unreadable_positions(&mut self, first_position: u64) -> Result<Range<u64>> {
        let mut positions = first_position..first_position;
        for position in (first_position..=self.header.last_position).take(MAX_ADMIN_ROWS) {
            if position <= self.header.trimmed_position
                || ignore_damage(self.transaction.read_entry_row(self.storage, position))?.is_some()
            {
                break;
            }
            positions.end += 1;
        }
        Ok(positions)
    }

    /// Replaces the consecutive unreadable entries from `first_position` with `Reset` entries, which
    /// tell the devices that messages were lost. Returns their number.
    ///
    /// Only an operator can decide this, because a failed read may be transient.
    pub fn discard_entries(&mut self, first_position: u64) -> Result<u64> {
        let positions = self.find_unreadable_positions(first_position)?;
        let (incarnation, appended_at) = (self.route.incarnation, self.transaction.runtime.now);
        for position in positions.clone() {
            let entry = TimelineEntry { incarnation, position, appended_at, event: Event::Reset };
            self.transaction.write_row(&self.storage.timeline_key(position), &entry);
        }
        Ok(positions.end - positions.start)
    }
}
