//! Timelines: append, read, acknowledge and trim.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::limits::{MAX_PAGE_ENTRIES, PAGE_BYTES};
use vireo_protocol::{
    AccountId, AccountResponse, ApiError, Cursor, DeviceId, ErrorCode, Event, ReadTimeline,
    TimelineEntry, TimelinePage, Timestamp,
};
use vireo_state::{Keyspace, ReadError, ScanLimit};

use super::{Account, RequestResult, create_moving_error, create_unauthorized_error};
use crate::partition::Step;
use crate::store::{Header, StorageId, Table, WORK_LIMIT, decode_value};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Output, Result, Rule};

impl Step<'_> {
    /// Appends `event` at the next position. The caller saves the header.
    pub fn append_event(&mut self, account: &mut Account, event: Event) -> Result {
        account.header.last_position += 1;
        account.header.timeline_bytes += get_event_bytes(&event);
        let entry = TimelineEntry {
            incarnation: account.route.incarnation,
            position: account.header.last_position,
            appended_at: self.conditions.now,
            event,
        };
        self.insert_row(&account.storage.timeline_key(entry.position), &entry);
        self.outputs.push(Output::Appended { account: account.id(), entry });
        if account.header.has_push_subscriptions {
            let subscriptions = self.read_or_default(&account.storage.push_subscriptions_key())?;
            self.outputs.push(Output::Wake { account: account.id(), subscriptions });
        }
        Ok(())
    }

    pub(super) fn read_timeline(&mut self, account: &Account, read: ReadTimeline) -> RequestResult {
        let after = Cursor {
            incarnation: account.route.incarnation,
            position: resolve_cursor(account, read.after)?,
        };
        self.read_page(account.storage, &account.header, after, read.limit)
    }

    pub(super) fn read_archive(
        &mut self,
        account: AccountId,
        device: DeviceId,
        read: ReadTimeline,
    ) -> RequestResult {
        let entry = self.read_entry(account)?;
        let incarnation = read.after.incarnation;
        if entry.hosting.is_some_and(|hosting| hosting.route.incarnation == incarnation)
            && (entry.get_active_hosting().is_none() || !self.conditions.has_lease)
        {
            // The copy becomes the archive once this relay has read the register.
            return Err(create_moving_error().into());
        }
        let Some(&(_, storage)) =
            entry.archives.iter().rfind(|(archived, _)| *archived == incarnation)
        else {
            let detail =
                format!("this relay has no archive of incarnation {incarnation} of {account}");
            return Err(ApiError::new(ErrorCode::NotFound, detail).into());
        };
        if !self.read_devices(storage)?.is_active(device) {
            return Err(create_unauthorized_error(account, device).into());
        }
        let header = self.read_or_default(&storage.header_key())?;
        self.read_page(storage, &header, read.after, read.limit)
    }

    fn read_page(
        &mut self,
        storage: StorageId,
        header: &Header,
        after: Cursor,
        limit: u32,
    ) -> RequestResult {
        let limit =
            ScanLimit { row_count: limit.min(MAX_PAGE_ENTRIES) as usize, byte_count: PAGE_BYTES };
        Ok(AccountResponse::Timeline(TimelinePage {
            incarnation: after.incarnation,
            first_retained_position: header.trimmed_position + 1,
            last_position: header.last_position,
            entries: self.read_entries(
                storage,
                after.position.max(header.trimmed_position),
                header.last_position,
                limit,
            )?,
        }))
    }

    /// Reads the entries in `after + 1..=through`, and fails instead of skipping a position.
    fn read_entries(
        &mut self,
        storage: StorageId,
        after: u64,
        through: u64,
        limit: ScanLimit,
    ) -> Result<Vec<TimelineEntry>> {
        if after >= through || limit.row_count == 0 {
            return Ok(Vec::new());
        }
        let (start, end) = (storage.timeline_key(after + 1), storage.timeline_key(through + 1));
        // A damaged entry must not hide the intact entries before it.
        let rows = self.state.scan(Keyspace::Timelines, &start, &end, limit).or_else(|error| {
            let value = self.state.get(Keyspace::Timelines, &start)?.ok_or(error)?;
            Ok(vec![(start.to_vec().into(), value)])
        })?;
        let entries: Vec<TimelineEntry> =
            rows.iter().map(|(_, value)| decode_value(value)).collect::<Result<_>>()?;
        if entries.last().is_none_or(|last| last.position != after + entries.len() as u64) {
            return Err(ReadError(format!(
                "the timeline of {storage:?} has a gap after position {after}"
            )));
        }
        Ok(entries)
    }

    pub(super) fn acknowledge_entries(
        &mut self,
        account: &mut Account,
        device: DeviceId,
        cursor: Cursor,
    ) -> RequestResult {
        self.update_cursor(account.storage, device, resolve_cursor(account, cursor)?)?;
        self.schedule_trim(account, self.config.timeline_retention)?;
        Ok(AccountResponse::Done)
    }

    /// Records that `device` is in use and has acknowledged `position`; returns its highest position.
    pub(super) fn update_cursor(
        &mut self,
        storage: StorageId,
        device: DeviceId,
        position: u64,
    ) -> Result<u64> {
        let key = storage.cursor_key(device);
        let mut cursor = self.read_or_default(&key)?;
        let now = if self.conditions.is_clock_trusted {
            self.conditions.now
        } else {
            cursor.last_active_at
        };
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
        let now = self.conditions.now;
        if !self.conditions.is_clock_trusted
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

    /// Deletes the entries through `position` at the next poll, unless a device retains that one.
    pub fn trim_if_acknowledged(&mut self, account: &mut Account, position: u64) -> Result<bool> {
        let is_acknowledged = self.conditions.is_clock_trusted
            && position <= self.read_acknowledged_positions(account)?.1;
        if is_acknowledged {
            self.arm_trim_timer(account, self.conditions.now, position);
            self.save_header(account);
        }
        Ok(is_acknowledged)
    }

    /// Returns the first unreadable position among one chunk of entries above the row key `after`.
    pub fn find_unreadable_position(&mut self, account: &Account, after: &[u8]) -> Option<u64> {
        let prefix = account.storage.table_prefix::<()>(Table::Timeline);
        let after = parse_position(after.strip_prefix(&*prefix).unwrap_or_default());
        let mut free_bytes = self.config.chunk_bytes;
        for position in
            after.max(account.header.trimmed_position) + 1..=account.header.last_position
        {
            let Ok(value) =
                self.state.get(prefix.keyspace, &account.storage.timeline_key(position))
            else {
                return Some(position);
            };
            // A scan also reads the row that follows its last one.
            if free_bytes == 0 {
                break;
            }
            free_bytes = free_bytes.saturating_sub(value?.len());
        }
        None
    }

    /// Returns the highest position that any device has acknowledged, and the highest that none retains.
    fn read_acknowledged_positions(&mut self, account: &Account) -> Result<(u64, u64)> {
        let (mut read_by_any, mut read_by_active) = (0, u64::MAX);
        for device in self.read_devices(account.storage)?.iter_active() {
            let cursor = self.read_or_default(&account.storage.cursor_key(device.id))?;
            read_by_any = read_by_any.max(cursor.acknowledged_position);
            if self.conditions.now < cursor.last_active_at + DEVICE_IDLE_TIMEOUT {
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
                // An imported header can claim any number of absent entries, so those are not skipped.
                let key = account.storage.timeline_key(account.header.trimmed_position + 1);
                if self.state.get(key.keyspace, &key) == Ok(None) {
                    return Err(error);
                }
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
            self.arm_timer_with(account, TimerKind::Trim, self.conditions.now, &progress);
        }
        self.schedule_trim(account, self.config.timeline_retention)
    }
}

/// Returns 0 if `bytes` is empty.
fn parse_position(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

/// Returns the position of `cursor` in the current incarnation; 0 if it names an earlier one.
fn resolve_cursor(account: &Account, cursor: Cursor) -> Result<u64, ApiError> {
    let end =
        Cursor { incarnation: account.route.incarnation, position: account.header.last_position };
    if cursor > end {
        let detail = format!(
            "position {} of incarnation {} is past the end of the timeline, position {} of incarnation {}",
            cursor.position, cursor.incarnation, end.position, end.incarnation
        );
        return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
    }
    Ok(if cursor.incarnation == end.incarnation { cursor.position } else { 0 })
}

/// Returns the size of `event` that counts against the timeline's quota.
fn get_event_bytes(event: &Event) -> u64 {
    match event {
        Event::Message(envelope) => envelope.byte_count() as u64,
        Event::Expired { .. } | Event::Unknown { .. } | Event::Reset => 128,
    }
}

/// After this time without a login or an acknowledgement, a device stops retaining entries that
/// another device has read.
const DEVICE_IDLE_TIMEOUT: Duration = Duration::from_secs(90 * 24 * 3600);
/// The resolution at which idle devices are detected.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(24 * 3600);
