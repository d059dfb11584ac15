//! The deletion of a timeline's oldest entries.
//!
//! Deleting an entry needs its size and the key of its index row. Both are in that small row, whereas
//! each entry is a random read of several kilobytes. The index is ordered by flow, so a trim first
//! scans all of it. See `journal/trimming.md`.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{AccountId, DeviceId, Event, FlowId, Message, MessageKey};
use vireo_state::ScanLimit;

use super::AccountTransaction;
use super::timeline::get_event_bytes;
use crate::damage::ignore_damage;
use crate::store::{
    IndexedMessage, Page, StorageId, TABLE_PREFIX_BYTES, Table, WORK_LIMIT, parse_field,
    parse_position,
};
use crate::timer::{TimerKind, TimerProgress};
use crate::unordered_map::UnorderedMap;
use crate::{Result, Rule};

/// The scans of the trims that take several steps. Losing one only repeats it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct IndexScans(UnorderedMap<StorageId, IndexScan>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct IndexScan {
    first_position: u64,
    /// By position. None for an entry whose index row has not been found.
    summaries: Vec<Option<EntrySummary>>,
    /// The key after which the scan continues; none once it has ended.
    cursor: Option<Bytes>,
    used_at: Duration,
}

/// What the deletion of an entry needs to know about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct EntrySummary {
    byte_count: u32,
    /// The sender, the device and the key, if the entry is a message.
    message: Option<(AccountId, DeviceId, MessageKey)>,
}

impl From<&Event> for EntrySummary {
    fn from(event: &Event) -> Self {
        let message = match event {
            Event::Message(envelope) => {
                let Message { flow, key, .. } = envelope.message;
                Some((flow.sender, flow.device, key))
            }
            _ => None,
        };
        Self { byte_count: get_event_bytes(event) as u32, message }
    }
}

impl IndexScans {
    /// Removes the scans whose timer has lapsed, because the account has become inactive.
    pub fn remove_abandoned(&mut self, uptime: Duration) {
        self.0.retain(|_, scan| uptime < scan.used_at + SCAN_TIMEOUT);
        self.0.shrink_if_sparse();
    }

    /// Returns the scan that covers the oldest entry of `account`, and starts one for the entries up
    /// to `through` if there is none. Returns none if reading those entries costs less.
    fn find_or_start_scan(
        &mut self,
        account: &AccountTransaction<'_>,
        through: u64,
    ) -> Option<&mut IndexScan> {
        let AccountTransaction { storage, ref header, ref transaction, .. } = *account;
        let (first_position, used_at) = (header.trimmed_position + 1, transaction.runtime.uptime);
        if self.0.get(&storage).is_none_or(|scan| scan.get_summaries(first_position).is_empty()) {
            self.0.remove(&storage);
            let summary_count: usize = self.0.values().map(|scan| scan.summaries.len()).sum();
            let free_count = MAX_SUMMARY_COUNT.saturating_sub(summary_count) / 2;
            let length = (through - header.trimmed_position).min(free_count as u64);
            let retained_count = header.last_position - header.trimmed_position;
            if retained_count > length * INDEX_ROWS_PER_ENTRY || self.0.len() >= MAX_SCAN_COUNT {
                return None;
            }
            let (summaries, cursor) = (vec![None; length as usize], Some(Bytes::new()));
            self.0.insert(storage, IndexScan { first_position, summaries, cursor, used_at });
        }
        let scan = self.0.get_mut(&storage)?;
        scan.used_at = used_at;
        Some(scan)
    }
}

impl IndexScan {
    /// Returns those from `position` on.
    fn get_summaries(&self, position: u64) -> &[Option<EntrySummary>] {
        let index = position.checked_sub(self.first_position);
        index.and_then(|index| self.summaries.get(index as usize..)).unwrap_or_default()
    }

    /// Reads the next page of the index. Damage ends the scan, and the other entries are then read.
    fn read_page(&mut self, account: &mut AccountTransaction<'_>) -> Result {
        let Some(after) = &self.cursor else { return Ok(()) };
        let prefix = account.storage.table_prefix::<IndexedMessage>(Table::MessageIndex);
        let page = account.transaction.scan_prefix(&prefix, after, PAGE_LIMIT);
        let result = page.and_then(|page| self.add_rows(page));
        self.cursor = ignore_damage(result)?.flatten();
        Ok(())
    }

    /// Returns the cursor of `page`.
    fn add_rows(&mut self, page: Page<IndexedMessage>) -> Result<Option<Bytes>> {
        let cursor = page.cursor.clone();
        for (key, IndexedMessage { position, byte_count, .. }) in page.decode_rows()? {
            let index = position.checked_sub(self.first_position);
            if let Some(summary) = index.and_then(|index| self.summaries.get_mut(index as usize)) {
                let sender = AccountId(parse_field(&key, TABLE_PREFIX_BYTES)?);
                let device = DeviceId(parse_field(&key, TABLE_PREFIX_BYTES + 32)?);
                let key = MessageKey(parse_field(&key, TABLE_PREFIX_BYTES + 64)?);
                *summary = Some(EntrySummary { byte_count, message: Some((sender, device, key)) });
            }
        }
        Ok(cursor)
    }
}

impl AccountTransaction<'_> {
    /// Handles a `Trim` timer: takes one bounded step, and arms the timer for the next.
    pub fn trim_timeline(&mut self, scans: &mut IndexScans, progress: TimerProgress) -> Result {
        let through = parse_position(&progress.cursor).min(self.header.last_position);
        if self.header.trimmed_position < through {
            match scans.find_or_start_scan(self, through) {
                Some(scan) => {
                    scan.read_page(self)?;
                    if scan.cursor.is_none() {
                        let summaries = scan.get_summaries(self.header.trimmed_position + 1);
                        self.delete_summarized_entries(summaries, through)?;
                    }
                }
                None => self.read_and_delete_entries(through)?,
            }
        }
        if self.header.trimmed_position < through {
            self.arm_timer_with(TimerKind::Trim, self.transaction.runtime.now, &progress);
        } else {
            scans.0.remove(&self.storage);
        }
        self.schedule_trim(self.transaction.config.timeline_retention)
    }

    /// Deletes one batch of the oldest entries up to `through`, of which `summaries` are the first.
    fn delete_summarized_entries(
        &mut self,
        summaries: &[Option<EntrySummary>],
        through: u64,
    ) -> Result {
        let due_count = (through - self.header.trimmed_position) as usize;
        let summaries = &summaries[..summaries.len().min(due_count).min(WORK_LIMIT.row_count)];
        for run in summaries.chunk_by(|left, right| left.is_none() && right.is_none()) {
            let end_position = self.header.trimmed_position + run.len() as u64;
            match run[0] {
                Some(summary) => self.delete_oldest_entry(Some(summary)),
                None => self.read_and_delete_entries(end_position)?,
            }
            if self.header.trimmed_position < end_position {
                break;
            }
        }
        Ok(())
    }

    /// Reads and deletes one batch of the oldest entries up to `through`.
    pub(super) fn read_and_delete_entries(&mut self, through: u64) -> Result {
        // No device needs an unreadable entry. It counts against the quota until the timeline is empty.
        match self.read_oldest_entries(through)? {
            Some(entries) => {
                entries.into_iter().for_each(|entry| self.delete_oldest_entry(Some(entry)))
            }
            None => self.delete_oldest_entry(None),
        }
        Ok(())
    }

    /// Returns one batch of the oldest entries up to `through`, unless the first is unreadable.
    pub(super) fn read_oldest_entries(
        &mut self,
        through: u64,
    ) -> Result<Option<Vec<EntrySummary>>> {
        let (after, through) =
            (self.header.trimmed_position, through.min(self.header.last_position));
        match self.transaction.read_entries(self.storage, after, through, WORK_LIMIT) {
            Ok(entries) => Ok(Some(entries.iter().map(|entry| (&entry.event).into()).collect())),
            Err(error) => self.transaction.report_damage(error).map(|()| None),
        }
    }

    /// Deletes the oldest entry, whose `summary` is none if it is unreadable.
    pub(super) fn delete_oldest_entry(&mut self, summary: Option<EntrySummary>) {
        let header = &mut self.header;
        header.trimmed_position += 1;
        let byte_count = summary.map_or(0, |summary| summary.byte_count);
        header.timeline_bytes = header.timeline_bytes.saturating_sub(byte_count.into());
        self.transaction.delete_row(&self.storage.timeline_key(header.trimmed_position));
        if let Some((sender, device, key)) = summary.and_then(|summary| summary.message) {
            let flow = FlowId { sender, device, recipient: self.id() };
            self.transaction.delete_row(&self.storage.message_index_key(flow, key));
        }
        self.transaction.record_rule(Rule::TimelineTrimmed);
        if self.header.trimmed_position == self.header.last_position {
            self.header.timeline_bytes = 0;
        }
    }
}

/// Reading one entry from the disk costs about as much as scanning this many index rows.
const INDEX_ROWS_PER_ENTRY: u64 = 32;
const PAGE_LIMIT: ScanLimit = ScanLimit::from_row_count(512);
/// For each partition: 5.5 MiB. A scan takes at most half of those that are free.
const MAX_SUMMARY_COUNT: usize = 65_536;
const MAX_SCAN_COUNT: usize = 256;
const SCAN_TIMEOUT: Duration = Duration::from_secs(30);
