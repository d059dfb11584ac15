//! Device cursors, and the deletion of the timeline entries that no device retains.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{DeviceId, Timestamp};

use super::Account;
use super::timeline::get_event_bytes;
use crate::partition::Step;
use crate::store::{StorageId, WORK_LIMIT, parse_position};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Result, Rule};

impl Step<'_> {
    /// Records that `device` is in use and has acknowledged `position`; returns its highest position.
    pub(super) fn update_cursor(
        &mut self,
        storage: StorageId,
        device: DeviceId,
        position: u64,
    ) -> Result<u64> {
        let key = storage.cursor_key(device);
        let mut cursor = self.read_or_default(&key)?;
        let now =
            if self.runtime.is_clock_trusted { self.runtime.now } else { cursor.last_active_at };
        if position > cursor.acknowledged_position
            || now > cursor.last_active_at + IDLE_CHECK_INTERVAL
        {
            cursor.acknowledged_position = cursor.acknowledged_position.max(position);
            cursor.last_active_at = now;
            self.write_row(&key, &cursor);
        }
        Ok(cursor.acknowledged_position)
    }

    /// Arms the timer that deletes, after `retention`, the entries that no device retains now.
    pub fn schedule_trim(&mut self, account: &mut Account, retention: Duration) -> Result {
        let now = self.runtime.now;
        if !self.runtime.is_clock_trusted
            || account.is_timer_due_by(TimerKind::Trim, now + retention)
        {
            return Ok(());
        }
        let (read_by_any, through) = self.read_acknowledged_positions(account)?;
        if through > account.header.trimmed_position {
            self.arm_trim_timer(account, now + retention, through);
        } else if read_by_any > account.header.trimmed_position {
            self.arm_timer(account, TimerKind::Trim, now + retention.max(IDLE_CHECK_INTERVAL));
        } else {
            return Ok(());
        }
        self.save_header(account);
        Ok(())
    }

    /// Deletes the entries through the unreadable `position` at the next poll, unless a device
    /// retains that one. The unreadable entries that follow it are deleted too, if none retains them.
    pub fn trim_if_acknowledged(&mut self, account: &mut Account, position: u64) -> Result<bool> {
        let (_, acknowledged_position) = self.read_acknowledged_positions(account)?;
        let is_acknowledged = self.runtime.is_clock_trusted && position <= acknowledged_position;
        if is_acknowledged {
            let through = self.find_unreadable_positions(account, position + 1).end - 1;
            self.arm_trim_timer(account, self.runtime.now, through.min(acknowledged_position));
            self.save_header(account);
        }
        Ok(is_acknowledged)
    }

    /// Returns the highest position that any device has acknowledged, and the highest that none retains.
    fn read_acknowledged_positions(&mut self, account: &Account) -> Result<(u64, u64)> {
        let (mut read_by_any, mut read_by_active) = (0, u64::MAX);
        for device in self.read_devices(account.storage)?.iter_active() {
            let cursor = self.read_or_default(&account.storage.cursor_key(device.id))?;
            read_by_any = read_by_any.max(cursor.acknowledged_position);
            if self.runtime.now < cursor.last_active_at + DEVICE_IDLE_TIMEOUT {
                read_by_active = read_by_active.min(cursor.acknowledged_position);
            }
        }
        Ok((read_by_any, read_by_any.min(read_by_active)))
    }

    fn arm_trim_timer(&mut self, account: &mut Account, due_at: Timestamp, through: u64) {
        let cursor = Bytes::copy_from_slice(&through.to_be_bytes());
        let progress = TimerProgress { cursor, ..TimerProgress::default() };
        self.arm_timer_with(account, TimerKind::Trim, due_at, &progress);
    }

    pub fn trim_timeline(&mut self, account: &mut Account, progress: TimerProgress) -> Result {
        let through = parse_position(&progress.cursor).min(account.header.last_position);
        let entry_sizes = match self.read_entries(
            account.storage,
            account.header.trimmed_position,
            through,
            WORK_LIMIT,
        ) {
            Ok(entries) => entries.iter().map(|entry| get_event_bytes(&entry.event)).collect(),
            Err(error) => {
                // No device needs the entry. It counts against the quota until the timeline is empty.
                self.report_damage(error);
                vec![0]
            }
        };
        for byte_count in entry_sizes {
            let header = &mut account.header;
            header.trimmed_position += 1;
            header.timeline_bytes = header.timeline_bytes.saturating_sub(byte_count);
            self.delete_row(&account.storage.timeline_key(header.trimmed_position));
            self.host.record_rule(Rule::TimelineTrimmed);
        }
        if account.header.trimmed_position == account.header.last_position {
            account.header.timeline_bytes = 0;
        }
        if account.header.trimmed_position < through {
            self.arm_timer_with(account, TimerKind::Trim, self.runtime.now, &progress);
        }
        self.schedule_trim(account, self.config.timeline_retention)
    }
}

/// After this time without a login or an acknowledgement, a device stops retaining entries that
/// another device has read.
const DEVICE_IDLE_TIMEOUT: Duration = Duration::from_secs(90 * 24 * 3600);
/// The resolution at which idle devices are detected.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);
