//! Timelines: append, read and acknowledge.

use vireo_protocol::limits::{MAX_PAGE_ENTRIES, PAGE_BYTES};
use vireo_protocol::{
    AccountId, AccountResponse, ApiError, Cursor, DeviceId, ErrorCode, Event, ReadTimeline,
    TimelineEntry, TimelinePage,
};
use vireo_state::{Keyspace, ReadError, ScanLimit};

use super::{Account, RequestResult, create_moving_error, create_unauthorized_error};
use crate::partition::Step;
use crate::store::{Header, StorageId, decode_value};
use crate::{Output, Result};

impl Step<'_> {
    /// Appends `event` at the next position. The caller saves the header.
    pub fn append_event(&mut self, account: &mut Account, event: Event) -> Result {
        account.header.last_position += 1;
        account.header.timeline_bytes += get_event_bytes(&event);
        let entry = TimelineEntry {
            incarnation: account.route.incarnation,
            position: account.header.last_position,
            appended_at: self.runtime.now,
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
        if !self.read_devices(storage)?.is_active(device) {
            return Err(create_unauthorized_error(account, device).into());
        }
        let header = self.read_or_default(&storage.header_key())?;
        self.read_page(storage, &header, Cursor { incarnation, ..read.after }, read.limit)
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
        let rows = self
            .state
            .scan(Keyspace::Timelines, &start, &end, limit)
            .or_else(|_| self.read_entry_row(storage, after + 1).map(|row| vec![row]))?;
        let entries: Vec<TimelineEntry> =
            rows.iter().map(|(_, value)| decode_value(value)).collect::<Result<_>>()?;
        if entries.last().is_none_or(|last| last.position != after + entries.len() as u64) {
            return Err(ReadError::Damaged(format!(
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
pub(super) fn get_event_bytes(event: &Event) -> u64 {
    match event {
        Event::Message(envelope) => envelope.byte_count() as u64,
        Event::Expired { .. } | Event::Unknown { .. } | Event::Reset => 128,
    }
}
