//! Scans of a peer's queue on disk, which load its flows a page at a time.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::RelayId;

use crate::partition::{Step, compute_backoff};
use crate::store::{OutboxId, build_queue_prefix};
use crate::{LinkState, Result, TrafficClass};

/// The progress of the scans of one peer's queue.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Backlog {
    /// Whether a flow has been left on disk since the current or last scan started.
    pub is_scan_needed: bool,
    /// The last key read by the scan in progress.
    cursor: Option<Bytes>,
    /// No page is read before this time.
    resume_at: Duration,
    /// The number of consecutive scans that left a flow on disk.
    scan_count: u32,
    was_unreachable: bool,
}

impl Backlog {
    pub fn is_idle(&self) -> bool {
        !self.is_scan_needed && self.cursor.is_none()
    }

    /// Ends the backoff once no flow has been left on disk for a while. Returns false if it did.
    pub fn reset_if_idle(&mut self, uptime: Duration) -> bool {
        let is_active =
            !self.is_idle() || (self.scan_count > 0 && uptime < self.resume_at + MAX_SCAN_INTERVAL);
        if !is_active {
            self.scan_count = 0;
        }
        is_active
    }

    /// Lets the scan in progress read its next page at once.
    pub fn skip_page_delay(&mut self) {
        if self.cursor.is_some() {
            self.resume_at = Duration::ZERO;
        }
    }
}

impl Step<'_> {
    /// Finds each peer with queue rows, at one read for each slot and peer, however long its queue.
    pub(super) fn discover_peers(&mut self, slot: u8) -> Result {
        let mut after = Vec::new();
        loop {
            let page = self.scan_readable_rows(&build_queue_prefix(slot), &after, 1);
            let Some((key, value)) = page.rows.first() else { return Ok(()) };
            let (peer, _) = OutboxId::parse_queue_row(key, value)?;
            self.memory.scheduler.request_scan(peer);
            after = build_queue_prefix(slot).join(&peer.0).join(&[0xff]).to_vec();
        }
    }

    /// Loads the next page of the peer's queue if one is due and fits. Returns whether it read one.
    ///
    /// The queue of an unreachable peer is scanned too, slowly, because its accounts may have moved.
    pub(super) fn load_backlog(&mut self, peer: RelayId, link_state: LinkState) -> bool {
        let uptime = self.runtime.uptime;
        let free_count = self.memory.scheduler.count_free_entries(peer, TrafficClass::Backlog);
        let backlog = self.get_backlog(peer);
        let is_unreachable = link_state == LinkState::Unreachable;
        if std::mem::replace(&mut backlog.was_unreachable, is_unreachable) && !is_unreachable {
            (backlog.resume_at, backlog.scan_count) = (Duration::ZERO, 0);
        }
        if backlog.is_idle() || uptime < backlog.resume_at || free_count < MIN_PAGE_FLOWS {
            return false;
        }
        if backlog.cursor.is_none() {
            backlog.is_scan_needed = false;
        }
        let after = backlog.cursor.take().unwrap_or_default();
        let result = self
            .run_atomically(|step| step.load_page(peer, &after, free_count.min(MAX_PAGE_FLOWS)));
        let backlog = self.get_backlog(peer);
        backlog.is_scan_needed |= result.is_err();
        backlog.cursor = result.ok().flatten();
        if backlog.cursor.is_none() {
            backlog.resume_at =
                uptime + compute_backoff(MIN_SCAN_INTERVAL, backlog.scan_count, MAX_SCAN_INTERVAL);
            backlog.scan_count = backlog.scan_count.saturating_add(1);
        } else if is_unreachable {
            backlog.resume_at = uptime + UNREACHABLE_PAGE_INTERVAL;
        }
        true
    }

    /// Loads up to `flow_count` flows after the key `after`; returns the cursor if more may follow.
    fn load_page(
        &mut self,
        peer: RelayId,
        after: &[u8],
        mut flow_count: usize,
    ) -> Result<Option<Bytes>> {
        for slot in self.memory.slots.clone() {
            let prefix = build_queue_prefix(slot).join(&peer.0);
            let page = self.scan_readable_rows(&prefix, after, flow_count);
            for (key, value) in &page.rows {
                let (_, id) = OutboxId::parse_queue_row(key, value)?;
                self.memory.scheduler.load_flow(id, peer, TrafficClass::Backlog, false);
            }
            if page.cursor.is_some() {
                return Ok(page.cursor);
            }
            flow_count -= page.rows.len();
        }
        Ok(None)
    }

    pub(super) fn get_backlog(&mut self, peer: RelayId) -> &mut Backlog {
        &mut self.memory.scheduler.peers.entry(peer).or_default().backlog
    }
}

const MIN_PAGE_FLOWS: usize = 32;
const MAX_PAGE_FLOWS: usize = 128;
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// Limits the lookups for a peer that stays unreachable to one page per interval.
const UNREACHABLE_PAGE_INTERVAL: Duration = Duration::from_secs(1);
