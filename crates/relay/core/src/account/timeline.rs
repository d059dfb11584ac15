//! Timelines: append, read and acknowledge.

use vireo_protocol::limits::{
    MAX_ACTIVE_DEVICES, MAX_CIPHERTEXT_BYTES, MAX_PAGE_ENTRIES, PAGE_BYTES,
};
use vireo_protocol::{
    AccountId, AccountResponse, ApiError, Cursor, DeviceId, Envelope, ErrorCode, Event,
    ExpiryReason, FlowId, Message, MessageKey, MessageStatus, ReadTimeline, TimelineEntry,
    TimelinePage,
};
use vireo_state::{Keyspace, ReadError, ScanLimit};

use super::{AccountTransaction, RequestResult, create_moving_error, create_unauthorized_error};
use crate::damage::ignore_damage;
use crate::store::{Header, StorageId, decode_row};
use crate::transaction::Transaction;
use crate::{Output, Result};

impl Transaction<'_> {
    pub(super) fn read_archive(
        &mut self,
        account: AccountId,
        device: DeviceId,
        read: ReadTimeline,
    ) -> RequestResult {
        let entry = self.read_entry(account)?;
        let incarnation = read.after.incarnation;
        if entry.hosting.is_some_and(|hosting| hosting.route.incarnation == incarnation)
            && (entry.get_active_hosting().is_none() || !self.runtime.has_lease)
        {
            // The copy becomes the archive once this relay has read the register.
            return Err(create_moving_error().into());
        }
        // Incarnations start at 1, so 0 selects the newest archive.
        let Some(&(incarnation, storage)) =
            entry.archives.iter().rfind(|(archived, _)| [0, *archived].contains(&incarnation))
        else {
            let detail =
                format!("this relay has no archive of incarnation {incarnation} of {account}");
            return Err(ApiError::new(ErrorCode::NotFound, detail).into());
        };
        // The archive's device list lacks the revocations of later incarnations.
        let newest_storage = (entry.hosting.map(|hosting| hosting.storage))
            .or(entry.archives.last().map(|(_, storage)| *storage));
        for storage in newest_storage.into_iter().chain([storage]) {
            if !self.read_devices(storage)?.is_active(device) {
                return Err(create_unauthorized_error(account, device).into());
            }
        }
        let header = self.read_or_default(&storage.header_key())?;
        self.read_page(storage, &header, device, Cursor { incarnation, ..read.after }, read.limit)
    }

    fn read_page(
        &mut self,
        storage: StorageId,
        header: &Header,
        device: DeviceId,
        after: Cursor,
        limit: u32,
    ) -> RequestResult {
        let floor = self.read_or_default(&storage.read_floor_key(device))?;
        let floor = floor.min(header.last_position).max(header.trimmed_position);
        let limit =
            ScanLimit { row_count: limit.min(MAX_PAGE_ENTRIES) as usize, byte_count: PAGE_BYTES };
        Ok(AccountResponse::Timeline(TimelinePage {
            incarnation: after.incarnation,
            first_retained_position: floor + 1,
            last_position: header.last_position,
            entries: self.read_entries(
                storage,
                after.position.max(floor),
                header.last_position,
                limit,
            )?,
        }))
    }

    /// Reads the entries in `after + 1..=through`, and fails instead of skipping a position.
    pub(super) fn read_entries(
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
        let rows = match ignore_damage(self.state.scan(Keyspace::Timelines, &start, &end, limit))? {
            Some(rows) => rows,
            None => vec![self.read_entry_row(storage, after + 1)?],
        };
        let entries: Vec<TimelineEntry> =
            rows.iter().map(|(_, value)| decode_row(value)).collect::<Result<_>>()?;
        if entries.last().is_none_or(|last| last.position != after + entries.len() as u64) {
            return Err(ReadError::Damaged(format!(
                "the timeline of {storage:?} has a gap after position {after}"
            )));
        }
        Ok(entries)
    }
}

impl AccountTransaction<'_> {
    /// Appends `envelope`, unless it is a sent copy for which there is no space. A run of those
    /// becomes one `Expired` entry. Returns whether it was appended.
    pub fn append_message(&mut self, envelope: &Envelope) -> Result<bool> {
        let Message { flow, key, .. } = envelope.message;
        let is_sent_copy = envelope.message.is_sent_copy();
        if is_sent_copy && !self.has_space_for_copies()? {
            self.record_discard(key)?;
            if !self.has_reported_discard(flow)? {
                let reason = ExpiryReason::TimelineFull;
                self.append_entry(Event::Expired { flow, key, reason }, is_sent_copy)?;
            }
            return Ok(false);
        }
        let is_silent = is_sent_copy || envelope.message.is_silent();
        self.append_entry(Event::Message(envelope.clone()), is_silent).map(|()| true)
    }

    /// Appends an `event` other than a message.
    pub fn append_event(&mut self, event: Event) -> Result {
        self.append_entry(event, false)?;
        // The report of a late verdict names a recipient.
        if self.header.is_erased() {
            self.start_purge();
        }
        Ok(())
    }

    fn append_entry(&mut self, event: Event, is_silent: bool) -> Result {
        self.header.last_position += 1;
        self.header.timeline_bytes += get_event_bytes(&event);
        let entry = TimelineEntry {
            incarnation: self.route.incarnation,
            position: self.header.last_position,
            appended_at: self.transaction.runtime.now,
            event,
        };
        self.transaction.insert_row(&self.storage.timeline_key(entry.position), &entry);
        self.transaction.outputs.push(Output::Appended { account: self.id(), entry });
        if self.header.has_push_subscriptions && !is_silent {
            let subscriptions = self.read_push_subscriptions()?;
            self.transaction.outputs.push(Output::Wake { account: self.id(), subscriptions });
        }
        Ok(())
    }

    /// Returns the highest position that any device has acknowledged.
    pub fn get_read_position(&mut self) -> Result<u64> {
        Ok(self.read_acknowledged_positions()?.0)
    }

    /// Gives a discarded copy its final status, which the flow's `Delivered` verdict then keeps.
    fn record_discard(&mut self, key: MessageKey) -> Result {
        let row_key = self.storage.key_record_key(key);
        if let Some(mut record) = self.transaction.read_row(&row_key)? {
            record.status = MessageStatus::Expired(ExpiryReason::TimelineFull);
            self.transaction.write_row(&row_key, &record);
        }
        Ok(())
    }

    /// Keeps unread copies below half of the quota, so that they never block messages.
    fn has_space_for_copies(&mut self) -> Result<bool> {
        let max_bytes = self.transaction.config.max_timeline_bytes / 2;
        if self.header.timeline_bytes < max_bytes {
            return Ok(true);
        }
        // Entries that any device has read are deleted on demand.
        let (read_by_any, _) = self.read_acknowledged_positions()?;
        let unread_count = self.header.last_position.saturating_sub(read_by_any);
        Ok(unread_count < max_bytes / MAX_CIPHERTEXT_BYTES as u64)
    }

    /// Returns whether the timeline ends with unread reports of discarded copies, one of them for `flow`.
    fn has_reported_discard(&mut self, flow: FlowId) -> Result<bool> {
        let (read_by_any, _) = self.read_acknowledged_positions()?;
        let positions = (read_by_any + 1..=self.header.last_position).rev();
        for position in positions.take(MAX_ACTIVE_DEVICES) {
            let entry = self.transaction.read_row(&self.storage.timeline_key(position));
            let Some(Event::Expired { flow: reported, reason: ExpiryReason::TimelineFull, .. }) =
                ignore_damage(entry)?.flatten().map(|entry| entry.event)
            else {
                break;
            };
            if reported == flow {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn read_timeline(&mut self, device: DeviceId, read: ReadTimeline) -> RequestResult {
        let after = Cursor {
            incarnation: self.route.incarnation,
            position: self.resolve_cursor(read.after)?,
        };
        self.transaction.read_page(self.storage, &self.header, device, after, read.limit)
    }

    pub(super) fn acknowledge_entries(
        &mut self,
        device: DeviceId,
        cursor: Cursor,
    ) -> RequestResult {
        self.update_cursor(device, self.resolve_cursor(cursor)?)?;
        self.schedule_trim(self.transaction.config.timeline_retention)?;
        Ok(AccountResponse::Done)
    }

    /// Returns the position of `cursor` in the current incarnation; 0 if it names an earlier one.
    fn resolve_cursor(&self, cursor: Cursor) -> Result<u64, ApiError> {
        let end =
            Cursor { incarnation: self.route.incarnation, position: self.header.last_position };
        if cursor > end {
            let detail = format!(
                "position {} of incarnation {} is past the end of the timeline, position {} of incarnation {}",
                cursor.position, cursor.incarnation, end.position, end.incarnation
            );
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        }
        Ok(if cursor.incarnation == end.incarnation { cursor.position } else { 0 })
    }
}

/// Returns the size of `event` that counts against the timeline's quota.
pub(super) fn get_event_bytes(event: &Event) -> u64 {
    match event {
        Event::Message(envelope) => envelope.byte_count() as u64,
        Event::Expired { .. } | Event::Unknown { .. } | Event::Reset => 128,
    }
}
