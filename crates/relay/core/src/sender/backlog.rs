//! Scans of a peer's queue on disk, which load its flows a page at a time.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::RelayId;
use vireo_reliability::Backoff;
use vireo_state::ReadError;

use super::scheduler::{PROBE_WINDOW, Scheduler};
use crate::store::{OutboxId, OutgoingFlow, build_queue_prefix};
use crate::transaction::Transaction;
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
    /// Until when flows are loaded with a window of one message, because the peer has refused one.
    probe_until: Duration,
    pub was_unreachable: bool,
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

    pub fn record_refusal(&mut self, uptime: Duration) {
        self.probe_until = uptime + 2 * MAX_SCAN_INTERVAL;
    }

    /// Ends the backoff, because a flow has been left on disk that has not failed.
    pub fn record_overflow(&mut self) {
        if self.cursor.is_none() && self.scan_count > 1 {
            self.resume_at = Duration::ZERO;
        }
        self.scan_count = 0;
    }

    /// Lets the scan in progress read its next page at once.
    pub fn skip_page_delay(&mut self) {
        if self.cursor.is_some() {
            self.resume_at = Duration::ZERO;
        }
    }
}

impl Scheduler {
    /// Requests a scan of each peer that has queue rows in an undiscovered slot.
    pub(super) fn discover_peers(&mut self, transaction: &mut Transaction<'_>) {
        for slot in std::mem::take(&mut self.undiscovered_slots) {
            match transaction.run_atomically(|transaction| list_queued_peers(transaction, slot)) {
                Ok(peers) => peers.into_iter().for_each(|peer| self.request_scan(peer)),
                Err(ReadError::NotCached) => self.parked_slots.push(slot),
                Err(ReadError::Damaged(_)) => {}
            }
        }
    }

    /// Loads the next page of the peer's queue if one is due and fits. Returns whether it read one.
    ///
    /// The queue of an unreachable peer is scanned too, slowly, because its accounts may have moved.
    pub(super) fn load_backlog(
        &mut self,
        transaction: &mut Transaction<'_>,
        peer: RelayId,
        link_state: LinkState,
    ) -> bool {
        let uptime = transaction.runtime.uptime;
        let free_count = self.count_free_entries(peer, TrafficClass::Backlog);
        let backlog = self.get_backlog(peer);
        let is_unreachable = link_state == LinkState::Unreachable;
        if std::mem::replace(&mut backlog.was_unreachable, is_unreachable) && !is_unreachable {
            (backlog.resume_at, backlog.scan_count) = (Duration::ZERO, 0);
        }
        if backlog.is_idle() || uptime < backlog.resume_at || free_count < MIN_PAGE_FLOWS {
            return false;
        }
        let after = backlog.cursor.clone().unwrap_or_default();
        let result = transaction.run_atomically(|transaction| {
            read_queue_page(transaction, peer, &after, free_count.min(MAX_PAGE_FLOWS))
        });
        if result == Err(ReadError::NotCached) {
            self.parked_peers.insert(peer);
            return false;
        }
        backlog.is_scan_needed =
            result.is_err() || (backlog.is_scan_needed && backlog.cursor.is_some());
        let (ids, cursor) = result.unwrap_or_default();
        let is_probing = uptime < backlog.probe_until;
        for &id in &ids {
            let is_loaded = self.flows.contains_key(&id);
            self.load_flow(id, peer, TrafficClass::Backlog, false);
            if let Some(flow) = self.flows.get_mut(&id).filter(|_| is_probing && !is_loaded) {
                flow.window = PROBE_WINDOW;
            }
        }
        let unreachable_peer_count = self.unreachable_peer_count;
        let backlog = self.get_backlog(peer);
        backlog.cursor = cursor;
        if backlog.cursor.is_none() {
            backlog.resume_at = uptime
                + Backoff::new(MIN_SCAN_INTERVAL, MAX_SCAN_INTERVAL)
                    .compute_delay(backlog.scan_count);
            backlog.scan_count = backlog.scan_count.saturating_add(1);
        } else if is_unreachable {
            backlog.resume_at = uptime + UNREACHABLE_PAGE_INTERVAL;
        }
        if is_unreachable && OutgoingFlow::is_relay(peer) {
            let delay = UNREACHABLE_FLOW_INTERVAL * (ids.len() * unreachable_peer_count) as u32;
            backlog.resume_at = backlog.resume_at.max(uptime + delay);
        }
        true
    }

    /// Returns whether a scan of the peer's queue waits for loaded flows to leave.
    pub(super) fn is_scan_blocked(&mut self, peer: RelayId) -> bool {
        !self.get_backlog(peer).is_idle()
            && self.count_free_entries(peer, TrafficClass::Backlog) < MIN_PAGE_FLOWS
    }

    pub(super) fn get_backlog(&mut self, peer: RelayId) -> &mut Backlog {
        &mut self.peers.entry(peer).or_default().backlog
    }
}

/// Takes one read for each peer, however long its queue.
fn list_queued_peers(transaction: &mut Transaction<'_>, slot: u8) -> Result<Vec<RelayId>> {
    let (mut peers, mut after) = (Vec::new(), Vec::new());
    loop {
        let page = transaction.scan_readable_rows(&build_queue_prefix(slot), &after, 1)?;
        let Some((key, value)) = page.rows.first() else { return Ok(peers) };
        let (peer, _) = OutboxId::parse_queue_row(key, value)?;
        peers.push(peer);
        after = build_queue_prefix(slot).join(&peer.0).join(&[0xff]).to_vec();
    }
}

/// Returns up to `flow_count` flows of `peer` after the key `after`, and the cursor if more may follow.
pub(super) fn read_queue_page(
    transaction: &mut Transaction<'_>,
    peer: RelayId,
    after: &[u8],
    flow_count: usize,
) -> Result<(Vec<OutboxId>, Option<Bytes>)> {
    let mut ids = Vec::new();
    for slot in transaction.slots.clone() {
        let prefix = build_queue_prefix(slot).join(&peer.0);
        let page = transaction.scan_readable_rows(&prefix, after, flow_count - ids.len())?;
        for (key, value) in &page.rows {
            ids.push(OutboxId::parse_queue_row(key, value)?.1);
        }
        if page.cursor.is_some() {
            return Ok((ids, page.cursor));
        }
    }
    Ok((ids, None))
}

const MIN_PAGE_FLOWS: usize = 32;
pub(super) const MAX_PAGE_FLOWS: usize = 128;
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(10);
/// Limits the lookups for a peer that stays unreachable to one page per interval.
const UNREACHABLE_PAGE_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the lookups for all unreachable peers together to one per interval.
const UNREACHABLE_FLOW_INTERVAL: Duration = Duration::from_millis(1);
