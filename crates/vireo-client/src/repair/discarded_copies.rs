//! Fetches the copies that the home has discarded for lack of space from the device that sent them.
//!
//! The requester asks only at the end of its timeline, where the home has space again, and the sending
//! device answers with one page at a time.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{DeviceId, MessageKey};

use super::Repairs;
use crate::Result;
use crate::copies::queue_copies;
use crate::payload::notice::{KeyRange, Notice};
use crate::profile::outbox::{Copies, Job, queue_notice};
use crate::profile::properties::Property;
use crate::profile::sql::{Encoded, Statements};

/// For each other device, the keys of its envelopes of copies that this one has yet to request.
#[derive(Default, Serialize, Deserialize)]
struct DiscardedCopies(BTreeMap<DeviceId, KeyRange>);

impl Property for DiscardedCopies {
    const NAME: &'static str = "discarded_copies";
}

pub(crate) fn has_discarded_copies(database: &Connection) -> Result<bool> {
    Ok(DiscardedCopies::load(database)?.is_some())
}

impl Repairs<'_> {
    pub(super) fn record_discarded_copies(self, device: DeviceId, range: KeyRange) -> Result<()> {
        let mut discarded = DiscardedCopies::load(self.database)?.unwrap_or_default();
        let known = discarded.0.entry(device).or_insert(range);
        *known = KeyRange { first: known.first.min(range.first), last: known.last.max(range.last) };
        discarded.store(self.database)
    }

    pub fn request_discarded_copies(self) -> Result<()> {
        for (device, range) in DiscardedCopies::load(self.database)?.unwrap_or_default().0 {
            let notice = Notice::CopyRangeRequest { device, range };
            queue_notice(self.database, self.own.account, notice)?;
        }
        DiscardedCopies::delete(self.database)
    }

    /// Repeats the first page of the contents that the envelopes in `range` had for `device`, and names the rest.
    pub fn repeat_copy_range(self, device: DeviceId, mut range: KeyRange) -> Result<()> {
        let (database, account) = (self.database, self.own.account);
        // The repetitions get higher keys.
        range.last = range.last.min(MessageKey::load(database)?.unwrap_or_default());
        let (mut byte_count, mut repeated_keys) = (0, BTreeSet::new());
        for _ in 0..MAX_PAGE_CHUNKS {
            let sql = "SELECT key, job FROM outbox WHERE key BETWEEN ? AND ? ORDER BY key LIMIT ?";
            let parameters = (range.first.0, range.last.0, CHUNK_ROWS + 1);
            let mut rows = database.query_rows::<(_, Encoded<Job>)>(sql, parameters)?;
            let next_key = rows.split_off(CHUNK_ROWS.min(rows.len())).pop().map(|(key, _)| key);
            let mut keys = Vec::new();
            for (_, Encoded(job)) in rows {
                if let Job::Copies(copies) = job
                    && copies.devices.contains(&device)
                {
                    keys.extend(copies.keys);
                }
            }
            keys.retain(|&(key, has_content)| has_content && repeated_keys.insert(key));
            let copies = Copies { keys, devices: vec![device], attempt_count: 1 };
            byte_count += queue_copies(database, account, copies)?;
            let Some(next_key) = next_key else { return Ok(()) };
            range.first = MessageKey(next_key);
            if byte_count >= MAX_PAGE_BYTES {
                break;
            }
        }
        queue_notice(database, account, Notice::CopyRangeRest { device, range })
    }
}

/// A chunk's contents share envelopes.
const CHUNK_ROWS: usize = 32;
/// With the bytes, far fewer envelopes than the unread entries from which a home discards by default.
const MAX_PAGE_CHUNKS: usize = 256;
const MAX_PAGE_BYTES: usize = 4 << 20;
