//! Each sender's share of a timeline that is full, or large for the free space of the disk.
//!
//! A share is a fraction of what is left, so the heaviest senders are deferred first and always
//! leave space for the others. A deferred message stays in its sender's outbox.

use std::time::Duration;

use vireo_protocol::{DeviceId, Envelope, FlowId};
use vireo_state::ScanLimit;

use super::IncomingFlow;
use crate::Result;
use crate::damage::ignore_damage;
use crate::store::{FlowRecord, Page, Table, parse_field};

impl IncomingFlow<'_, '_> {
    /// Returns whether the timeline and the disk have space for `envelope`.
    pub(super) fn has_share(&mut self, envelope: &Envelope) -> Result<bool> {
        let disk_share = self.compute_disk_share(envelope);
        let Some(share_bytes) = self.compute_timeline_share()?.into_iter().chain(disk_share).min()
        else {
            return Ok(true);
        };
        if share_bytes > 0 && self.is_sender_below(share_bytes)? {
            return Ok(true);
        }
        if disk_share.is_none() {
            return Ok(false);
        }
        // Read entries must not defer new ones. Those that no device needs must not fill the disk.
        self.account.schedule_trim(Duration::ZERO)?;
        self.is_sender_read_within(share_bytes)
    }

    /// Returns whether the timeline retains read entries, and the sender's flows together have few
    /// unread messages with less than `share_bytes`.
    fn is_sender_read_within(&mut self, share_bytes: u64) -> Result<bool> {
        let read_position = self.account.get_read_position()?;
        if read_position <= self.account.header.trimmed_position {
            return Ok(false);
        }
        let (storage, transaction) = (self.account.storage, &mut self.account.transaction);
        let prefix = storage.table_prefix::<FlowRecord>(Table::FlowRecords).join(&self.id.sender.0);
        let page =
            transaction.scan_prefix(&prefix, &[], ScanLimit::from_row_count(MAX_SHARE_MESSAGES));
        // The index row of each flow's newest message that is not counted yet.
        let mut cursors = Vec::new();
        for (key, record) in ignore_damage(page.and_then(Page::decode_rows))?.unwrap_or_default() {
            let device = DeviceId(parse_field(&key, prefix.len())?);
            cursors.push((FlowId { device, ..self.id }, record.delivered_through));
        }
        let mut byte_count = 0;
        for _ in 0..MAX_SHARE_MESSAGES {
            if byte_count >= share_bytes {
                break;
            }
            let Some((flow, key)) = cursors.pop() else { return Ok(true) };
            let row = ignore_damage(transaction.read_row(&storage.message_index_key(flow, key)))?;
            if let Some(row) = row.flatten().filter(|row| row.position > read_position) {
                cursors.push((flow, row.previous_key));
                byte_count += u64::from(row.byte_count);
            }
        }
        Ok(false)
    }

    /// Returns none below the quota. Beyond it lies a reserve, of which only contacts use the second half.
    fn compute_timeline_share(&mut self) -> Result<Option<u64>> {
        if self.account.reclaim_timeline_quota()? {
            return Ok(None);
        }
        let config = self.account.transaction.config;
        let reserve_bytes =
            config.timeline_reserve_bytes() / if self.is_contact()? { 1 } else { 2 };
        let max_bytes = config.max_timeline_bytes.saturating_add(reserve_bytes);
        Ok(Some(max_bytes.saturating_sub(self.account.header.timeline_bytes) / RESERVE_SHARE_COUNT))
    }

    /// Returns none unless the free space is scarce, and the timeline is large for it.
    fn compute_disk_share(&self, envelope: &Envelope) -> Option<u64> {
        let free_bytes = self.account.transaction.runtime.free_bytes;
        let max_bytes = free_bytes.saturating_sub(DISK_RESERVE_BYTES) / 2;
        // The message of a local sender already occupies this disk.
        (!self.is_local
            && free_bytes < SCARCE_DISK_BYTES
            && self.account.header.timeline_bytes >= max_bytes)
            .then(|| (free_bytes / DISK_SHARE_COUNT).saturating_sub(envelope.byte_count() as u64))
    }

    /// Returns whether the sender is this account, or one that it has written to within the window.
    fn is_contact(&mut self) -> Result<bool> {
        let flows = self.account.storage.table_prefix::<()>(Table::OutgoingFlows);
        let (prefix, limit) = (flows.join(&self.id.sender.0), ScanLimit::from_row_count(1));
        let page = ignore_damage(self.account.transaction.scan_prefix(&prefix, &[], limit))?;
        Ok(self.id.sender == self.id.recipient || page.is_some_and(|page| !page.rows.is_empty()))
    }

    /// Returns whether the timeline retains few messages of the sender, and less than `share_bytes`.
    fn is_sender_below(&mut self, share_bytes: u64) -> Result<bool> {
        let prefix = self.account.storage.message_index_prefix(self.id.sender);
        let limit = ScanLimit::from_row_count(MAX_SHARE_MESSAGES);
        let page = self.account.transaction.scan_prefix(&prefix, &[], limit);
        let rows = ignore_damage(page.and_then(Page::decode_rows))?.unwrap_or_default();
        let byte_count: u64 = rows.iter().map(|(_, row)| u64::from(row.byte_count)).sum();
        Ok(rows.len() < MAX_SHARE_MESSAGES && byte_count < share_bytes)
    }
}

const RESERVE_SHARE_COUNT: u64 = 16;
const DISK_SHARE_COUNT: u64 = 64;
/// With this much free space, no sender is deferred for the disk.
const SCARCE_DISK_BYTES: u64 = 256 << 20;
/// With less free space, shares apply to every timeline. It covers the age of the measurement.
const DISK_RESERVE_BYTES: u64 = 64 << 20;
/// Bounds the rows that one delivery reads.
const MAX_SHARE_MESSAGES: usize = 1024;
