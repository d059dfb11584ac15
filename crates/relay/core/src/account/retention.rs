//! Device cursors, and the deletion of the timeline entries that no device retains.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{DeviceId, Timestamp};

use super::AccountTransaction;
use super::timeline::get_event_bytes;
use crate::store::{WORK_LIMIT, parse_position};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Result, Rule};

impl AccountTransaction<'_> {
    /// Records that `device` is in use and has acknowledged `position`; returns its highest position.
    pub(super) fn update_cursor(&mut self, device: DeviceId, position: u64) -> Result<u64> {
        let key = self.storage.cursor_key(device);
        let mut cursor = self.transaction.read_or_default(&key)?;
        let now = if self.transaction.runtime.is_clock_trusted {
            self.transaction.runtime.now
        } else {
            cursor.last_active_at
        };
        if position > cursor.acknowledged_position
            || now > cursor.last_active_at + IDLE_CHECK_INTERVAL
        {
            cursor.acknowledged_position = cursor.acknowledged_position.max(position);
            cursor.last_active_at = now;
            self.transaction.write_row(&key, &cursor);
        }
        Ok(cursor.acknowledged_position)
    }

    /// Arms the timer that deletes, after `retention`, the entries that no device retains now.
    pub fn schedule_trim(&mut self, retention: Duration) -> Result {
        let now = self.transaction.runtime.now;
        if !self.transaction.runtime.is_clock_trusted
            || self.is_timer_due_by(TimerKind::Trim, now + retention)
        {
            return Ok(());
        }
        let (read_by_any, through) = self.read_acknowledged_positions()?;
        if through > self.header.trimmed_position {
            self.arm_trim_timer(now + retention, through);
        } else if read_by_any > self.header.trimmed_position {
            self.arm_timer(TimerKind::Trim, now + retention.max(IDLE_CHECK_INTERVAL));
        }
        Ok(())
    }

    /// Deletes the entries through the unreadable `position` at the next poll, unless a device
    /// retains that one. The unreadable entries that follow it are deleted too, if none retains them.
    pub fn trim_if_acknowledged(&mut self, position: u64) -> Result<bool> {
        let (_, acknowledged_position) = self.read_acknowledged_positions()?;
        let is_acknowledged =
            self.transaction.runtime.is_clock_trusted && position <= acknowledged_position;
        if is_acknowledged {
            let through = self.find_unreadable_positions(position + 1)?.end - 1;
            self.arm_trim_timer(self.transaction.runtime.now, through.min(acknowledged_position));
        }
        Ok(is_acknowledged)
    }

    /// Returns the highest position that any device has acknowledged, and the highest that none retains.
    fn read_acknowledged_positions(&mut self) -> Result<(u64, u64)> {
        let (mut read_by_any, mut read_by_active) = (0, u64::MAX);
        for device in self.transaction.read_devices(self.storage)?.iter_active() {
            let cursor = self.transaction.read_or_default(&self.storage.cursor_key(device.id))?;
            read_by_any = read_by_any.max(cursor.acknowledged_position);
            if self.transaction.runtime.now < cursor.last_active_at + DEVICE_IDLE_TIMEOUT {
                read_by_active = read_by_active.min(cursor.acknowledged_position);
            }
        }
        Ok((read_by_any, read_by_any.min(read_by_active)))
    }

    fn arm_trim_timer(&mut self, due_at: Timestamp, through: u64) {
        let cursor = Bytes::copy_from_slice(&through.to_be_bytes());
        let progress = TimerProgress { cursor, ..TimerProgress::default() };
        self.arm_timer_with(TimerKind::Trim, due_at, &progress);
    }

    pub fn trim_timeline(&mut self, progress: TimerProgress) -> Result {
        let through = parse_position(&progress.cursor).min(self.header.last_position);
        let entry_sizes = match self.transaction.read_entries(
            self.storage,
            self.header.trimmed_position,
            through,
            WORK_LIMIT,
        ) {
            Ok(entries) => entries.iter().map(|entry| get_event_bytes(&entry.event)).collect(),
            Err(error) => {
                // No device needs the entry. It counts against the quota until the timeline is empty.
                self.transaction.report_damage(error)?;
                vec![0]
            }
        };
        for byte_count in entry_sizes {
            let header = &mut self.header;
            header.trimmed_position += 1;
            header.timeline_bytes = header.timeline_bytes.saturating_sub(byte_count);
            self.transaction.delete_row(&self.storage.timeline_key(header.trimmed_position));
            self.transaction.record_rule(Rule::TimelineTrimmed);
        }
        if self.header.trimmed_position == self.header.last_position {
            self.header.timeline_bytes = 0;
        }
        if self.header.trimmed_position < through {
            self.arm_timer_with(TimerKind::Trim, self.transaction.runtime.now, &progress);
        }
        self.schedule_trim(self.transaction.config.timeline_retention)
    }
}

/// After this time without a login or an acknowledgement, a device stops retaining entries that
/// another device has read.
const DEVICE_IDLE_TIMEOUT: Duration = Duration::from_secs(90 * 24 * 3600);
/// The resolution at which idle devices are detected.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);
