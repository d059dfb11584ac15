//! The collection of deduplication state whose deadline has passed.

use bytes::Bytes;
use vireo_protocol::{AccountId, DeviceId, FlowId, MessageKey, Timestamp};
use vireo_state::ScanLimit;

use super::AccountTransaction;
use crate::store::{
    FlowRecord, KeyRecord, OutgoingFlow, TABLE_PREFIX_BYTES, Table, WORK_LIMIT, decode_row,
    parse_field,
};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Result, Rule};

impl AccountTransaction<'_> {
    /// Scans key records first, because their deletion raises the floor that frees last keys.
    pub fn collect_records(&mut self, progress: TimerProgress) -> Result {
        let mut next_due_at = progress.next_due_at;
        let mut cursor = self.collect_key_records(&progress.cursor, &mut next_due_at)?;
        if cursor.is_none() {
            cursor = self.collect_last_keys(&progress.cursor)?;
        }
        if cursor.is_none() {
            cursor = self.collect_flow_records(&progress.cursor, &mut next_due_at)?;
        }
        self.continue_scan(
            TimerKind::Collect,
            cursor,
            next_due_at,
            self.transaction.config.collection_interval(),
        );
        Ok(())
    }

    fn collect_key_records(
        &mut self,
        after: &[u8],
        next_due_at: &mut Timestamp,
    ) -> Result<Option<Bytes>> {
        let page = self.transaction.scan_prefix(
            &self.storage.table_prefix::<()>(Table::KeyRecords),
            after,
            WORK_LIMIT,
        )?;
        for (row_key, value) in &page.rows {
            let key = MessageKey(parse_field(row_key, TABLE_PREFIX_BYTES)?);
            let deadline = key.deadline(self.transaction.config.delivery_window);
            if !self.transaction.is_overdue(key) {
                *next_due_at = deadline.min(*next_due_at);
                return Ok(None);
            }
            let record: KeyRecord = decode_row(value)?;
            let retain_until = record.retain_until.unwrap_or(deadline);
            if record.status.is_resolved() && retain_until <= self.transaction.runtime.now {
                self.transaction.delete_row(&self.storage.key_record_key(key));
                self.transaction.record_rule(Rule::KeyCollected);
                self.header.key_floor = self.header.key_floor.max(key);
            } else {
                *next_due_at = retain_until.min(*next_due_at);
            }
        }
        Ok(page.cursor)
    }

    /// A flow that stays has a key record too, which keeps the timer armed.
    fn collect_last_keys(&mut self, after: &[u8]) -> Result<Option<Bytes>> {
        let prefix = self.storage.table_prefix::<()>(Table::OutgoingFlows);
        let page = self.transaction.scan_prefix(&prefix, after, WORK_LIMIT)?;
        for (row_key, value) in &page.rows {
            let flow: OutgoingFlow = decode_row(value)?;
            if flow.pending_count == 0 && flow.last_key <= self.header.key_floor {
                self.transaction.delete_raw_row(prefix.keyspace(), row_key);
                self.transaction.record_rule(Rule::LastKeyCollected);
            }
        }
        Ok(page.cursor)
    }

    fn collect_flow_records(
        &mut self,
        after: &[u8],
        next_due_at: &mut Timestamp,
    ) -> Result<Option<Bytes>> {
        // Each row may cause a lookup and a message, so a step takes fewer of them.
        let limit = ScanLimit::from_row_count(64);
        let page = self.transaction.scan_prefix(
            &self.storage.table_prefix::<()>(Table::FlowRecords),
            after,
            limit,
        )?;
        for (row_key, value) in &page.rows {
            let highest_key = decode_row::<FlowRecord>(value)?.highest_key();
            *next_due_at =
                highest_key.deadline(self.transaction.config.delivery_window).min(*next_due_at);
            if self.transaction.is_overdue(highest_key) {
                let sender = AccountId(parse_field(row_key, TABLE_PREFIX_BYTES)?);
                let device = DeviceId(parse_field(row_key, TABLE_PREFIX_BYTES + 32)?);
                let flow = FlowId { sender, device, recipient: self.id() };
                self.request_retirement(flow, highest_key);
            }
        }
        Ok(page.cursor)
    }
}
