//! Reading the timeline that a former home kept after the account was recovered elsewhere.

use rusqlite::Connection;
use vireo_protocol::{Cursor, TimelineEntry, TimelinePage, Timestamp, Verify, encode};

use crate::context::Context;
use crate::pages::capacity::take_storable_items;
use crate::pages::positions::{Item, check_positions, verify_signatures};
use crate::payload::notice::{Archive, Notice};
use crate::peer::Recipient;
use crate::profile::former_homes::{load_forgotten_position, report_unread_archives};
use crate::profile::history::{insert_entry, load_last_position, raise_cursors, store_cursor};
use crate::profile::settings::StoredSettings;
use crate::reader::EntryReader;
use crate::reader::deferred::find_last_placeholder;
use crate::session::Push;
use crate::{Entry, EntryKind, Error, Result};

/// The unverified entries that follow the stored part of an archive.
pub(crate) struct ArchivePage {
    pub items: Vec<Item>,
    pub byte_count: u64,
    /// The time of the first entry, which is also that of the dropped positions before it.
    appended_at: Timestamp,
}

impl Context {
    /// Downloads the next page of `archive`. Returns `None` at its end.
    pub async fn fetch_archive_page(
        &self,
        Archive { relay, incarnation }: Archive,
        is_retried: impl Fn(&Error) -> bool,
    ) -> Result<Option<ArchivePage>> {
        let position = self.profile.write(move |database| {
            raise_cursors(database)?;
            load_last_position(database, incarnation)
        });
        let mut cursor = Cursor { incarnation, position: position.await? };
        let read_page =
            || self.federation.read_archive(relay, self.account, &self.device_key, cursor);
        let page = self.federation.options().retry_request(read_page, is_retried).await?;
        let Some(&TimelineEntry { appended_at, .. }) = page.entries.first() else {
            return Ok(None);
        };
        let byte_count = encode(&page).len() as u64;
        let TimelinePage { first_retained_position, last_position, entries, .. } = page;
        let start = Push::Started { incarnation, first_retained_position, last_position };
        let pushes = std::iter::once(start).chain(entries.into_iter().map(Push::Entry));
        let items = check_positions(&mut cursor, pushes.collect())?;
        Ok(Some(ArchivePage { items, byte_count, appended_at }))
    }

    /// Returns the number of entries that no other task or process had stored. `is_active` is whether
    /// the current home accepts this device.
    pub async fn store_archive_page(
        &self,
        mut page: ArchivePage,
        is_active: bool,
    ) -> Result<usize> {
        let recipient = self.to_recipient();
        // The next page starts with the items that do not fit.
        let items = take_storable_items(&self.profile, &mut page.items).await?;
        let store = move |database: &_| {
            store_items(database, recipient, items, page.appended_at, is_active)
        };
        let (entry_count, _) =
            self.profile.write_with_deferred_erasure(store, |result| result.1).await?;
        self.outbox_wakeup.notify_one();
        self.review.wakeup.notify_one();
        Ok(entry_count)
    }
}

/// Returns the number of new entries, and whether one has removed deleted plaintext.
fn store_items(
    database: &Connection,
    recipient: Recipient,
    items: Vec<Item>,
    dropped_at: Timestamp,
    is_active: bool,
) -> Result<(usize, bool)> {
    let mut reader = EntryReader::new(database, recipient)?;
    // A closed account and a removed device get no further position.
    reader.start_archive(is_active && !StoredSettings::load_or_default(database)?.settings.closed);
    let (mut entry_count, last_placeholder) = (0, find_last_placeholder(database)?);
    let unshown = list_unshown_cursors(recipient, &items);
    for item in verify_signatures(recipient.federation, items) {
        let cursor = item.get_cursor();
        let first_position = load_last_position(database, cursor.incarnation)? + 1;
        if cursor.position < first_position {
            continue;
        }
        let (appended_at, kind) = match item {
            Item::Dropped { .. } => (dropped_at, EntryKind::Dropped { first_position }),
            Item::Entry(entry, signature) => {
                reader.advance_to(cursor, entry.appended_at);
                let is_forgotten =
                    entry.position <= load_forgotten_position(database, entry.incarnation)?;
                let kind = if is_forgotten && !unshown.contains(&cursor) {
                    reader.open_forgotten_event(entry.event, signature)?
                } else {
                    reader.open_event(entry.event, signature)?
                };
                (entry.appended_at, kind)
            }
        };
        insert_entry(database, &Entry { cursor, appended_at, kind })?;
        store_cursor(database, cursor)?;
        entry_count += 1;
    }
    let has_erased = reader.store_changes()?;
    if find_last_placeholder(database)? != last_placeholder {
        report_unread_archives(database, recipient)?;
    }
    Ok((entry_count, has_erased))
}

/// Lists the entries whose message this device had only requested, according to its notices in `items`.
fn list_unshown_cursors(own: Recipient, items: &[Item]) -> Vec<Cursor> {
    let mut unshown = Vec::new();
    for (_, envelope, notice) in items.iter().filter_map(Item::decode_notice) {
        if let Notice::Unshown { cursors } = notice
            && envelope.message.flow.device == own.device
            && envelope.verify(own.federation).is_ok()
        {
            unshown.extend(cursors);
        }
    }
    unshown
}
