//! The collection of deduplication state whose deadline has passed.
//!
//! A collection costs three range scans however little it deletes. So the next one is due only once
//! a batch of rows is, or all of them are.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, DeviceId, FlowId, MessageKey, Timestamp};
use vireo_state::ScanLimit;

use super::AccountTransaction;
use crate::damage::ignore_damage;
use crate::recipient::Retirements;
use crate::store::{
    DeviceCursor, FlowRecord, KeyRecord, OutgoingFlow, TABLE_PREFIX_BYTES, Table, WORK_LIMIT,
    decode_row, parse_field,
};
use crate::timer::{TimerKind, TimerProgress};
use crate::transaction::Transaction;
use crate::{Result, Rule};

impl AccountTransaction<'_> {
    /// Arms the timer for `due_at`, but no sooner than one interval from now: a collection scans all
    /// of the account's flows, so an old key must not start one. It never shortens a grace period.
    pub fn schedule_collection(&mut self, due_at: Timestamp) {
        if !self.is_timer_due_by(TimerKind::Collect, self.compute_grace_period_end()) {
            let earliest = self.compute_time_after(self.transaction.config.collection_interval());
            self.arm_timer(TimerKind::Collect, self.round_due_time_up(due_at.max(earliest)));
        }
    }

    /// Arms the timer that was due at `due_at` when the account became inactive. A grace period that
    /// an earlier move has started continues, or frequent moves would prevent every collection.
    pub fn restart_collection_timer(&mut self, due_at: Timestamp) -> Result {
        let served_duration = match self.read_grace_cursor()? {
            Some(cursor) => Duration::from_millis(cursor.acknowledged_position),
            None if due_at < self.compute_grace_period_end() => {
                let last_active_at = self.transaction.runtime.now;
                let cursor = DeviceCursor { acknowledged_position: 0, last_active_at };
                self.transaction.write_row(&self.storage.grace_cursor_key(), &cursor);
                Duration::ZERO
            }
            None => Duration::ZERO,
        };
        let ends_at = self.compute_grace_period_end() - served_duration;
        self.arm_timer(TimerKind::Collect, due_at.max(ends_at));
        Ok(())
    }

    /// Stores how much of a running grace period has been served, before the account is exported.
    pub fn save_grace_progress(&mut self) -> Result {
        let due_at = self.header.timers[TimerKind::Collect as usize];
        let Some((mut cursor, due_at)) = self.read_grace_cursor()?.zip(due_at) else {
            return Ok(());
        };
        let Transaction { config, runtime, service_duration, .. } = self.transaction;
        let previous = Duration::from_millis(cursor.acknowledged_position);
        let served_duration = (config.retry_grace_period())
            .saturating_sub(due_at.duration_since(runtime.now))
            .clamp(previous, previous + service_duration);
        if served_duration > previous && runtime.is_clock_trusted {
            cursor.acknowledged_position = served_duration.as_millis() as u64;
            self.transaction.write_row(&self.storage.grace_cursor_key(), &cursor);
        }
        Ok(())
    }

    fn read_grace_cursor(&mut self) -> Result<Option<DeviceCursor>> {
        Ok(ignore_damage(self.transaction.read_row(&self.storage.grace_cursor_key()))?.flatten())
    }

    /// Returns the end of a retry grace period that starts now.
    fn compute_grace_period_end(&self) -> Timestamp {
        self.compute_time_after(self.transaction.config.retry_grace_period())
    }

    /// Returns `now + delay`, or 0 if the clock is untrusted: one that is days ahead would delay the
    /// collection by as long. Before the first lease, the clock has not been checked.
    fn compute_time_after(&self, delay: Duration) -> Timestamp {
        let runtime = self.transaction.runtime;
        if runtime.is_clock_trusted && runtime.has_lease {
            runtime.now + delay
        } else {
            Timestamp(0)
        }
    }

    /// Scans key records first, because their deletion raises the floor that frees last keys.
    pub fn collect_records(
        &mut self,
        retirements: &mut Retirements,
        progress: TimerProgress,
    ) -> Result {
        let Transaction { config, runtime, service_duration, .. } = self.transaction;
        let delay = config.retry_grace_period().saturating_sub(service_duration);
        if runtime.now + delay > runtime.now {
            self.arm_timer(TimerKind::Collect, runtime.now + delay);
            return Ok(());
        }
        let grace_cursor = self.read_grace_cursor()?;
        // A continued grace period does not cover the keys that have become due since its start.
        let cutoff = (grace_cursor.as_ref())
            .filter(|cursor| cursor.acknowledged_position > 0)
            .map(|cursor| cursor.last_active_at);
        let mut next_due_at = progress.next_due_at;
        let mut cursor = None;
        if self.header.highest_key != MessageKey::MIN {
            let due_by = cutoff.unwrap_or(Timestamp::MAX).min(runtime.now);
            cursor = self.collect_key_records(&progress.cursor, due_by, &mut next_due_at)?;
        }
        if cursor.is_none() && self.header.key_floor != MessageKey::MIN {
            cursor = self.collect_last_keys(&progress.cursor)?;
        }
        let mut next_step = cursor.map(|cursor| (cursor, Duration::ZERO));
        if next_step.is_none() && self.header.flow_record_count > 0 {
            next_step =
                self.collect_flow_records(retirements, &progress.cursor, &mut next_due_at)?;
        }
        if let Some((cursor, delay)) = next_step {
            self.continue_scan(TimerKind::Collect, cursor, next_due_at, delay);
            return Ok(());
        }
        if grace_cursor.is_some() {
            self.transaction.delete_row(&self.storage.grace_cursor_key());
        }
        if cutoff.is_some() {
            next_due_at = next_due_at.max(self.compute_grace_period_end());
        }
        self.schedule_collection(next_due_at);
        Ok(())
    }

    fn collect_key_records(
        &mut self,
        after: &[u8],
        due_by: Timestamp,
        next_due_at: &mut Timestamp,
    ) -> Result<Option<Bytes>> {
        let page = self.transaction.scan_prefix(
            &self.storage.table_prefix::<()>(Table::KeyRecords),
            after,
            ScanLimit::from_row_count(4 * BATCH_ROW_COUNT),
        )?;
        let (mut due_times, mut cursor) = (Vec::new(), page.cursor);
        // A fast clock must not shorten the time in which a retry is answered.
        let clock_lead = self.transaction.host.get_clock_lead().min(MAX_CLOCK_SKEW);
        for (row_key, value) in &page.rows {
            let key = MessageKey(parse_field(row_key, TABLE_PREFIX_BYTES)?);
            let deadline = key.deadline(self.transaction.config.delivery_window);
            if !self.transaction.is_overdue(key) {
                due_times.push(deadline);
                cursor = None;
                continue;
            }
            let record: KeyRecord = decode_row(value)?;
            let retain_until = if record.status.is_resolved() {
                record.retain_until.unwrap_or(deadline) + clock_lead
            } else {
                // A late verdict is retained for a window.
                self.transaction.runtime.now + self.transaction.config.delivery_window
            };
            if record.status.is_resolved() && retain_until <= due_by {
                self.transaction.delete_row(&self.storage.key_record_key(key));
                self.transaction.record_rule(Rule::KeyCollected);
                self.header.key_floor = self.header.key_floor.max(key);
            } else {
                due_times.push(retain_until);
            }
        }
        *next_due_at = select_batch_time(due_times).min(*next_due_at);
        Ok(cursor)
    }

    /// A flow that stays has a key record too, which keeps the timer armed.
    fn collect_last_keys(&mut self, after: &[u8]) -> Result<Option<Bytes>> {
        let prefix = self.storage.table_prefix::<OutgoingFlow>(Table::OutgoingFlows);
        let (flows, cursor) = self.transaction.scan_flows(&prefix, after, WORK_LIMIT.row_count)?;
        for (row_key, flow) in flows {
            if flow.pending_count == 0 && flow.last_key <= self.header.key_floor {
                self.transaction.delete_row(&row_key);
                self.transaction.record_rule(Rule::LastKeyCollected);
            }
        }
        Ok(cursor)
    }

    /// Returns the cursor and the delay of the next step, if the scan is incomplete.
    fn collect_flow_records(
        &mut self,
        retirements: &mut Retirements,
        after: &[u8],
        next_due_at: &mut Timestamp,
    ) -> Result<Option<(Bytes, Duration)>> {
        let prefix = self.storage.table_prefix::<FlowRecord>(Table::FlowRecords);
        // Each row may cause a lookup and a message, so a step takes fewer of them.
        let (records, next_cursor) = self.transaction.scan_flows(&prefix, after, 64)?;
        let window = self.transaction.config.delivery_window;
        let due_times = records.iter().map(|(_, record)| record.highest_key().deadline(window));
        *next_due_at = select_batch_time(due_times.collect()).min(*next_due_at);
        let mut cursor = after.max(&prefix);
        for (row_key, record) in &records {
            let sender = AccountId(parse_field(row_key, TABLE_PREFIX_BYTES)?);
            let device = DeviceId(parse_field(row_key, TABLE_PREFIX_BYTES + 32)?);
            let flow = FlowId { sender, device, recipient: self.id() };
            if self.transaction.is_overdue(record.highest_key())
                && let Some(delay) =
                    retirements.request_retirement(self, flow, record.highest_key())
            {
                return Ok(Some((Bytes::copy_from_slice(cursor), delay)));
            }
            cursor = row_key;
        }
        Ok(next_cursor.map(|cursor| (cursor, Duration::ZERO)))
    }
}

/// Returns when `BATCH_ROW_COUNT` of the rows with `due_times` are due, or all if they are fewer.
fn select_batch_time(mut due_times: Vec<Timestamp>) -> Timestamp {
    due_times.sort_unstable();
    due_times.truncate(BATCH_ROW_COUNT);
    due_times.pop().unwrap_or(Timestamp::MAX)
}

/// Waiting for a batch keeps about 1 KB of overdue key records for each account.
const BATCH_ROW_COUNT: usize = 32;
