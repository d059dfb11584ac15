//! Device cursors, and which timeline entries no device retains.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{DeviceId, Timestamp};

use super::AccountTransaction;
use crate::Result;
use crate::damage::ignore_damage;
use crate::store::DeviceCursor;
use crate::timer::{TimerKind, TimerProgress};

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

    /// Deletes the cursor of a device that is no longer active. That of the account key keeps its position.
    pub(super) fn delete_cursor(&mut self, device: DeviceId) -> Result {
        let key = self.storage.cursor_key(device);
        // A damaged cursor must not prevent a revocation.
        let cursor = ignore_damage(self.transaction.read_or_default(&key))?.unwrap_or_default();
        self.transaction.delete_row(&key);
        ignore_damage(self.update_cursor(self.to_key_id(), cursor.acknowledged_position)).map(drop)
    }

    /// Records that `device` is in use, and returns its position: for the account key, that of any device.
    pub(super) fn record_activity(&mut self, device: DeviceId) -> Result<u64> {
        if device == self.to_key_id() && !self.read_active_devices()?.contains(&device) {
            return Ok(self.read_acknowledged_positions()?.0);
        }
        self.update_cursor(device, 0)
    }

    /// Returns whether the timeline is below its quota. If it is not, this first deletes the oldest
    /// entries that any device has acknowledged, so that an idle device does not block deliveries.
    pub fn reclaim_timeline_quota(&mut self) -> Result<bool> {
        let max_bytes = self.transaction.config.max_timeline_bytes;
        if self.header.timeline_bytes < max_bytes {
            return Ok(true);
        }
        let (read_by_any, _) = self.read_acknowledged_positions()?;
        for _ in 0..MAX_EVICTION_BATCHES {
            // An unreadable entry has no known size, so its deletion would free no quota.
            let Some(entries) = self.read_oldest_entries(read_by_any)? else { break };
            // The margin shares the scan of one batch among the following deliveries.
            for entry in entries {
                if self.header.timeline_bytes < max_bytes - max_bytes / 16 {
                    break;
                }
                self.delete_oldest_entry(Some(entry));
            }
            if self.header.timeline_bytes < max_bytes {
                return Ok(true);
            }
        }
        self.schedule_trim(Duration::ZERO).map(|()| false)
    }

    /// Arms the timer that deletes, after `retention`, the entries that no device retains now.
    pub fn schedule_trim(&mut self, retention: Duration) -> Result {
        let now = self.transaction.runtime.now;
        let due_at =
            if retention.is_zero() { now } else { self.round_due_time_up(now + retention) };
        if !self.transaction.runtime.is_clock_trusted
            || self.is_timer_due_by(TimerKind::Trim, due_at)
        {
            return Ok(());
        }
        let (read_by_any, through) = self.read_acknowledged_positions()?;
        if through > self.header.trimmed_position {
            let cursor = DeviceCursor { acknowledged_position: through, last_active_at: due_at };
            self.transaction.write_row(&self.storage.trim_cursor_key(), &cursor);
            self.arm_trim_timer(due_at, through);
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

    /// Deletes the entries that were appended by `cutoff`, read or not, unless a device has been in
    /// use since then.
    pub(super) fn trim_if_inactive(&mut self, cutoff: Timestamp) -> Result {
        let (mut through, mut end) = (self.header.trimmed_position, self.header.last_position);
        if through == end {
            return Ok(());
        }
        for device in self.read_active_devices()? {
            let cursor = self.transaction.read_or_default(&self.storage.cursor_key(device))?;
            if cursor.last_active_at > cutoff {
                return Ok(());
            }
        }
        while through < end {
            let position = (through + end).div_ceil(2);
            match self.transaction.read_row(&self.storage.timeline_key(position))? {
                Some(entry) if entry.appended_at <= cutoff => through = position,
                _ => end = position - 1,
            }
        }
        if through > self.header.trimmed_position {
            self.arm_trim_timer(self.transaction.runtime.now, through);
        }
        Ok(())
    }

    /// Returns the highest position that any device has acknowledged, and the highest that none retains.
    pub(super) fn read_acknowledged_positions(&mut self) -> Result<(u64, u64)> {
        let removed =
            self.transaction.read_or_default(&self.storage.cursor_key(self.to_key_id()))?;
        let (mut read_by_any, mut read_by_active) = (removed.acknowledged_position, u64::MAX);
        for device in self.read_active_devices()? {
            let cursor = self.transaction.read_or_default(&self.storage.cursor_key(device))?;
            read_by_any = read_by_any.max(cursor.acknowledged_position);
            if self.transaction.runtime.get_expiry_time()
                < cursor.last_active_at + DEVICE_IDLE_TIMEOUT
            {
                read_by_active = read_by_active.min(cursor.acknowledged_position);
            }
        }
        Ok((read_by_any, read_by_any.min(read_by_active)))
    }

    /// Arms the timer that was due at `due_at` when the account became inactive.
    pub fn restart_trim_timer(&mut self, due_at: Timestamp) -> Result {
        let cursor = ignore_damage(self.transaction.read_row(&self.storage.trim_cursor_key()))?;
        let cursor = cursor.flatten().filter(|cursor| cursor.last_active_at <= due_at);
        self.arm_trim_timer(due_at, cursor.map_or(0, |cursor| cursor.acknowledged_position));
        Ok(())
    }

    fn arm_trim_timer(&mut self, due_at: Timestamp, through: u64) {
        let cursor = Bytes::copy_from_slice(&through.to_be_bytes());
        let progress = TimerProgress { cursor, ..TimerProgress::default() };
        self.arm_timer_with(TimerKind::Trim, due_at, &progress);
    }
}

/// Enough entries of the smallest size to outweigh the largest, by which a timeline can exceed its quota.
const MAX_EVICTION_BATCHES: usize = 9;
/// After this time without a login or an acknowledgement, a device stops retaining entries that
/// another device has read.
const DEVICE_IDLE_TIMEOUT: Duration = Duration::from_secs(90 * 24 * 3600);
/// The resolution at which idle devices are detected.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);
