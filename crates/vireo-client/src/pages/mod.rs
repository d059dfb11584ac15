//! Reads the timeline ahead of the history, in pages that adapt to the speed of the connection.

pub(crate) mod capacity;
pub(crate) mod positions;

use std::time::Duration;

use vireo_protocol::limits::MAX_PAGE_ENTRIES;
use vireo_protocol::{Cursor, ReadTimeline};

use self::positions::{Item, check_positions};
use crate::Result;
use crate::context::Context;
use crate::platform::time::Instant;
use crate::session::Push;

pub(crate) struct PageReader<'a> {
    context: &'a Context,
    limit: u32,
    has_entries: bool,
}

impl<'a> PageReader<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self { context, limit: 1, has_entries: true }
    }

    /// Reads the unverified entries after `cursor` and advances it. Returns `None` at the end.
    pub async fn read_page(&mut self, cursor: &mut Cursor) -> Result<Option<Vec<Item>>> {
        if !self.has_entries {
            return Ok(None);
        }
        let (Self { context, limit, .. }, started_at) = (&*self, Instant::now());
        let read = ReadTimeline { after: *cursor, limit: *limit, archived: false };
        let page = context.session.read_timeline(read).await?;
        if page.entries.is_empty() {
            return Ok(None);
        }
        let is_fast =
            started_at.elapsed() < context.federation.add_round_trips(TARGET_PAGE_TIME, 1);
        self.limit = if is_fast { limit * 4 } else { limit / 4 }.clamp(1, MAX_PAGE_ENTRIES);
        let start = Push::Started {
            incarnation: page.incarnation,
            first_retained_position: page.first_retained_position,
            last_position: page.last_position,
        };
        let pushes = std::iter::once(start).chain(page.entries.into_iter().map(Push::Entry));
        let items = check_positions(cursor, pushes.collect())?;
        self.has_entries = cursor.position < page.last_position;
        Ok(Some(items))
    }
}

/// A page delays the answers to later requests by its transfer time.
const TARGET_PAGE_TIME: Duration = Duration::from_millis(250);
