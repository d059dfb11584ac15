//! Derives dropped outcomes from the unread part of the timeline, without storing or acknowledging it.

use std::collections::HashMap;

use vireo_protocol::{Cursor, Event, MessageKey, MessageStatus, TimelineEntry};

use crate::Result;
use crate::context::Context;
use crate::pages::PageReader;
use crate::pages::positions::Item;
use crate::profile::dropped_outcomes::derive_outcomes;
use crate::profile::history::load_cursor;

impl Context {
    /// Returns the dropped outcomes that the history will decide once it reaches the timeline's end.
    pub async fn derive_unread_outcomes(&self) -> Result<Vec<(MessageKey, MessageStatus)>> {
        let (mut pages, mut cursor) =
            (PageReader::new(self), self.profile.read(load_cursor).await?);
        let (mut failures, mut last_gap) = (HashMap::new(), None);
        while let Some(items) = pages.read_page(&mut cursor).await? {
            let now = self.session.wait_for_relay_time().await?;
            for item in items {
                match item {
                    Item::Dropped { last, .. } => last_gap = Some((last, now)),
                    Item::Entry(TimelineEntry { incarnation, position, appended_at, event }, _) => {
                        match event {
                            Event::Message(_) => {}
                            Event::Expired { key, reason, .. } => {
                                failures.insert(key, MessageStatus::Expired(reason));
                            }
                            Event::Unknown { key, .. } => {
                                failures.insert(key, MessageStatus::Unknown);
                            }
                            Event::Reset => {
                                last_gap = Some((Cursor { incarnation, position }, appended_at))
                            }
                        }
                    }
                }
            }
        }
        let outcomes = self.profile.read(move |database| {
            // The home may have dropped entries that the inbox has stored meanwhile.
            let stored = load_cursor(database)?;
            derive_outcomes(database, cursor, last_gap.filter(|(gap, _)| *gap > stored))
        });
        let apply_failure = |(key, status)| (key, failures.remove(&key).unwrap_or(status));
        Ok(outcomes.await?.into_iter().map(apply_failure).collect())
    }
}
