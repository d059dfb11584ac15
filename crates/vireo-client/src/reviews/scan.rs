//! Finds the requests to a client that does not read its timeline.
//!
//! A scan stores no entry and acknowledges none, so the timeline stays unread for the application,
//! for wake-ups and for new devices.

use std::sync::atomic::Ordering;

use rusqlite::Connection;
use vireo_protocol::{Cursor, Event, TimelineEntry, Timestamp};

use crate::context::Context;
use crate::copies::update_status;
use crate::crypto::opener::OpenError;
use crate::pages::PageReader;
use crate::pages::positions::{Item, verify_signatures};
use crate::peer::Recipient;
use crate::profile::properties::Property;
use crate::profile::scan_cursor::{Scanned, load_scan_start};
use crate::reader::EntryReader;
use crate::{Result, SentStatus};

impl Context {
    /// Answers the requests up to the end of the timeline, and returns whether there were any.
    pub async fn scan_timeline(&self) -> Result<bool> {
        let (mut pages, mut has_requests) = (PageReader::new(self), false);
        let has_sent = self
            .profile
            .read(|database| Ok(database.prepare_cached("SELECT 1 FROM recipients")?.exists([])?));
        let has_sent = has_sent.await?;
        while has_sent && !self.review.is_inbox_started.load(Ordering::Relaxed) {
            let mut cursor = self.profile.read(load_scan_start).await?;
            let Some(items) = pages.read_page(&mut cursor).await? else { break };
            self.find_replayed_requests(&items).await?;
            let (own, now) = (self.to_recipient(), self.session.wait_for_relay_time().await?);
            let scan = move |database: &_| scan_items(database, own, items, now);
            has_requests |=
                self.profile.write_with_deferred_erasure(scan, |result| result.1).await?.0;
        }
        if has_requests {
            self.outbox_wakeup.notify_one();
            self.replace_suspect_prekeys().await?;
        }
        Ok(has_requests)
    }
}

/// Skips the items that another process has handled. Returns whether one was a request, and whether one
/// has removed deleted plaintext.
fn scan_items(
    database: &Connection,
    own: Recipient,
    items: Vec<Item>,
    now: Timestamp,
) -> Result<(bool, bool)> {
    let (mut scanned, mut has_requests) = (load_scan_start(database)?, false);
    let mut reader = EntryReader::new(database, own)?;
    for item in verify_signatures(own.federation, items) {
        let Item::Entry(TimelineEntry { incarnation, position, event, .. }, signature) = item
        else {
            continue;
        };
        let cursor = Cursor { incarnation, position };
        // A later request must find that its message has expired.
        if let Event::Expired { key, reason, .. } = event {
            update_status(database, own, key, SentStatus::Expired(reason))?;
        }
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
    let has_erased = reader.store_changes()?;
    Scanned(scanned).store(database).map(|()| (has_requests, has_erased))
}
