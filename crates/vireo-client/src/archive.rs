//! Reading the timeline that a former home kept after the account was recovered elsewhere.

use rusqlite::Connection;
use vireo_protocol::{Cursor, ErrorCode, TimelineEntry, TimelinePage, Timestamp, Verify, encode};

use crate::account::discover_destination;
use crate::client::Context;
use crate::crypto::inheritance::FirstIncarnation;
use crate::crypto::opener::Recipient;
use crate::crypto::payload::Notice;
use crate::former_homes::records::{Archive, load_forgotten_position, report_unread_archives};
use crate::inbox::capacity::take_storable_items;
use crate::inbox::deferred::find_last_placeholder;
use crate::inbox::positions::{Item, check_positions, verify_signatures};
use crate::inbox::reader::EntryReader;
use crate::profile::history::{insert_entry, load_last_position, raise_cursors, store_cursor};
use crate::profile::properties::Property;
use crate::session::Push;
use crate::settings::StoredSettings;
use crate::{Client, Entry, EntryKind, Error, Result};

impl Client {
    /// Adds to the history the entries that the former home at `relay_url` holds, and that this device
    /// had not read before a recovery. Returns their number. The client does this by itself,
    /// so this call usually adds none.
    ///
    /// If the history already continues after the recovery, their old cursors get `Control` entries,
    /// and each message or failure follows at a new position. Ratchets keep the keys of 40 skipped
    /// messages of a session, so earlier ones may be unreadable. A linked device gets no entry
    /// from before its link. A revoked or replaced device can call this too.
    pub async fn fetch_archive(&self, relay_url: &str) -> Result<usize> {
        let relay = discover_destination(&self.context.federation, relay_url, &drop).await?;
        let mut entry_count = 0;
        let first = self.context.profile.read(FirstIncarnation::load).await?;
        let (route, is_active) = match self.get_account().await {
            Err(error @ Error::LoginRefused(_)) => {
                let federation = &self.context.federation;
                let look_up = || federation.look_up_route(self.account());
                let route =
                    federation.options().retry_request(look_up, Error::is_retryable).await?;
                (route.ok_or(error)?, false)
            }
            result => (result?.route, true),
        };
        for incarnation in first.map_or(1, |first| first.0)..route.incarnation {
            match self.fetch_archived_incarnation(Archive { relay, incarnation }, is_active).await {
                Err(error) if error.is_refusal(ErrorCode::NotFound) => {}
                result => entry_count += result?,
            }
        }
        self.wait_for_placeholders().await.map(|()| entry_count)
    }

    /// Waits until the home's timeline has a position for each deferred entry.
    pub(crate) async fn wait_for_placeholders(&self) -> Result<()> {
        tokio::select! {
            biased;
            result = self.wait_for_last_placeholder() => result,
            _ = self.context.session.wait_for_login_refusal() => Ok(()),
        }
    }

    async fn wait_for_last_placeholder(&self) -> Result<()> {
        let Some(id) = self.context.profile.read(find_last_placeholder).await? else {
            return Ok(());
        };
        match self.wait_for_row(id).await {
            Ok(saved) => self.wait_for_outcome(saved.key).await.map(drop),
            // The outbox repeats the notice under another key.
            Err(Error::Refused(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn fetch_archived_incarnation(&self, archive: Archive, is_active: bool) -> Result<usize> {
        let mut entry_count = 0;
        while let Some(page) = self.context.fetch_archive_page(archive, Error::is_retryable).await?
        {
            entry_count += self.context.store_archive_page(page, is_active).await?;
        }
        Ok(entry_count)
    }
}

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
        let store = self.profile.write(move |database| {
            store_items(database, recipient, items, page.appended_at, is_active)
        });
        let entry_count = store.await?;
        self.outbox_wakeup.notify_one();
        self.review.wakeup.notify_one();
        Ok(entry_count)
    }
}

fn store_items(
    database: &Connection,
    recipient: Recipient,
    items: Vec<Item>,
    dropped_at: Timestamp,
    is_active: bool,
) -> Result<usize> {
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
    reader.store_changes()?;
    if find_last_placeholder(database)? != last_placeholder {
        report_unread_archives(database, recipient)?;
    }
    Ok(entry_count)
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
