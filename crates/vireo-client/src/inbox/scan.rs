//! Finds the requests to a client that does not read its timeline.
//!
//! A scan stores no entry and acknowledges none, so the timeline stays unread for the application,
//! for wake-ups and for new devices.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rusqlite::Connection;
use tokio::time::Instant;
use vireo_protocol::limits::MAX_PAGE_ENTRIES;
use vireo_protocol::{Cursor, Event, ReadTimeline, TimelineEntry, Timestamp};

use super::positions::{Item, check_positions, verify_signatures};
use super::reader::EntryReader;
use crate::Result;
use crate::client::Context;
use crate::crypto::opener::{OpenError, Recipient};
use crate::profile::properties::Property;
use crate::profile::scan_cursor::{Scanned, load_scan_start};
use crate::session::Push;

impl Context {
    /// Answers the requests up to the end of the timeline, and returns whether there were any.
    pub async fn scan_timeline(&self) -> Result<bool> {
        let (mut limit, mut has_requests) = (1, false);
        let has_sent = self
            .profile
            .read(|database| Ok(database.prepare_cached("SELECT 1 FROM recipients")?.exists([])?));
        let mut has_entries = has_sent.await?;
        while has_entries && !self.review.is_inbox_started.load(Ordering::Relaxed) {
            let mut cursor = self.profile.read(load_scan_start).await?;
            let started_at = Instant::now();
            let read = ReadTimeline { after: cursor, limit, archived: false };
            let page = self.session.read_timeline(read).await?;
            if page.entries.is_empty() {
                break;
            }
            let is_fast =
                started_at.elapsed() < self.federation.add_round_trips(TARGET_PAGE_TIME, 1);
            limit = if is_fast { limit * 4 } else { limit / 4 }.clamp(1, MAX_PAGE_ENTRIES);
            let start = Push::Started {
                incarnation: page.incarnation,
                first_retained_position: page.first_retained_position,
                last_position: page.last_position,
            };
            let pushes = std::iter::once(start).chain(page.entries.into_iter().map(Push::Entry));
            let items = check_positions(&mut cursor, pushes.collect())?;
            has_entries = cursor.position < page.last_position;
            let (own, now) = (self.to_recipient(), self.session.wait_for_relay_time().await?);
            has_requests |=
                self.profile.write(move |database| scan_items(database, own, items, now)).await?;
        }
        if has_requests {
            self.outbox_wakeup.notify_one();
            self.replace_suspect_prekeys().await?;
        }
        Ok(has_requests)
    }
}

/// Skips the items that another process has handled.
fn scan_items(
    database: &Connection,
    own: Recipient,
    items: Vec<Item>,
    now: Timestamp,
) -> Result<bool> {
    let (mut scanned, mut has_requests) = (load_scan_start(database)?, false);
    let mut reader = EntryReader::new(database, own)?;
    for item in verify_signatures(own.federation, items) {
        let Item::Entry(TimelineEntry { incarnation, position, event, .. }, signature) = item
        else {
            continue;
        };
        let cursor = Cursor { incarnation, position };
        if let (true, Event::Message(envelope), Ok(())) = (cursor > scanned, event, signature) {
            reader.advance_to(cursor, now);
            match reader.scan_message(&envelope.message) {
                Ok(is_request) => has_requests |= is_request,
                Err(OpenError::Unreadable(_)) => {}
                Err(OpenError::Profile(error)) => return Err(error),
            }
        }
        scanned = scanned.max(cursor);
    }
    reader.store_changes()?;
    Scanned(scanned).store(database).map(|()| has_requests)
}

/// A page delays the answers to later requests by its transfer time.
const TARGET_PAGE_TIME: Duration = Duration::from_millis(250);
