//! Decides which standby routes to offer, and when. It does no I/O.
//!
//! A destination does not answer an offer that it refuses. So an offer counts as accepted when the
//! export starts, and as refused after a timeout.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use vireo_core::{AccountState, AccountSummary, MAX_ADMIN_ROWS};
use vireo_protocol::{AccountId, RelayId, Route, Signed};

/// The record of each relay that a standby route has named in the last [`DESTINATION_RETENTION`].
#[derive(Default)]
pub(crate) struct Destinations(HashMap<RelayId, Destination>);

#[derive(Clone, Copy, Default)]
struct Destination {
    pending_count: usize,
    moved_count: usize,
    /// Offers that have timed out since the last completed move.
    refusal_count: u32,
    last_offer_time: Option<Instant>,
}

impl Destination {
    fn get_load(&self) -> usize {
        self.moved_count + self.pending_count
    }

    fn is_refusing(&self) -> bool {
        self.refusal_count >= REFUSAL_THRESHOLD
    }

    /// A refusing destination gets one offer at a time, which finds out when it accepts again.
    fn has_capacity(&self) -> bool {
        self.pending_count < if self.is_refusing() { 1 } else { MAX_MOVES_PER_DESTINATION }
    }
}

impl Destinations {
    pub fn remove_idle_entries(&mut self, now: Instant) {
        self.0.retain(|_, destination| {
            destination.pending_count > 0
                || destination
                    .last_offer_time
                    .is_some_and(|time| now < time + DESTINATION_RETENTION)
        });
    }

    fn get(&self, relay: RelayId) -> Destination {
        self.0.get(&relay).copied().unwrap_or_default()
    }
}

/// What one scan over a partition's accounts found.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScanResult {
    /// Hosted accounts that have a standby route or are leaving already.
    pub movable_count: u64,
    /// Accounts that were admitted before the drain, and may yet become hosted.
    pub arriving_count: u64,
}

/// Scans the accounts of one partition repeatedly, with a window of moves in progress.
pub(crate) struct PartitionScheduler {
    /// The last listed account of the current scan.
    pub cursor: Option<AccountId>,
    pub last_scan: Option<ScanResult>,
    current_scan: ScanResult,
    next_scan_time: Instant,
    /// At most two pages of accounts and one window of retries.
    queue: VecDeque<Candidate>,
    offers: BTreeMap<AccountId, Offer>,
    /// The sum of `transit_bytes` over `offers`.
    transit_bytes: u64,
}

/// An account that can move.
struct Candidate {
    account: AccountId,
    untried_routes: Vec<Signed<Route>>,
    /// What its move takes of [`MAX_TRANSIT_BYTES`].
    transit_bytes: u64,
}

struct Offer {
    destination: RelayId,
    deadline: Instant,
    candidate: Candidate,
}

impl PartitionScheduler {
    pub fn new(now: Instant) -> Self {
        let (cursor, last_scan, current_scan, queue, offers) = Default::default();
        Self {
            cursor,
            last_scan,
            current_scan,
            next_scan_time: now,
            queue,
            offers,
            transit_bytes: 0,
        }
    }

    /// A long queue allows large batches. A scan starts on an empty one, so no account is in it twice.
    pub fn needs_page(&self, now: Instant) -> bool {
        match self.cursor {
            Some(_) => self.queue.len() < MAX_ADMIN_ROWS,
            None => self.queue.is_empty() && now >= self.next_scan_time,
        }
    }

    /// Takes the accounts after `cursor`. An empty page ends the scan.
    pub fn handle_page(&mut self, page: Vec<AccountSummary>, now: Instant) {
        self.cursor = page.last().map(|summary| summary.account);
        if page.is_empty() {
            self.last_scan = Some(std::mem::take(&mut self.current_scan));
            self.next_scan_time = now + SCAN_INTERVAL;
        }
        // A retry of an offer from the previous scan can be queued before its page is listed.
        let queued_accounts: HashSet<AccountId> =
            self.queue.iter().map(|candidate| candidate.account).collect();
        for summary in page {
            match summary.state {
                AccountState::Departed | AccountState::Damaged => {}
                AccountState::Arriving => self.current_scan.arriving_count += 1,
                AccountState::Active if summary.standby_routes.is_empty() => {}
                state => {
                    self.current_scan.movable_count += 1;
                    if state == AccountState::Active
                        && !self.offers.contains_key(&summary.account)
                        && !queued_accounts.contains(&summary.account)
                    {
                        self.queue.push_back(Candidate {
                            account: summary.account,
                            untried_routes: summary.standby_routes,
                            transit_bytes: summary.timeline_bytes.min(MAX_TRANSIT_BYTES_PER_MOVE),
                        });
                    }
                }
            }
        }
    }

    pub fn list_offered_accounts(&self) -> Vec<AccountId> {
        self.offers.keys().copied().collect()
    }

    /// Takes the state of an offered account. Returns whether it is leaving or has left.
    pub fn handle_state(
        &mut self,
        account: AccountId,
        state: AccountState,
        destinations: &mut Destinations,
        now: Instant,
    ) -> bool {
        let is_leaving = matches!(state, AccountState::Exporting | AccountState::Fenced);
        let has_left = state == AccountState::Departed;
        let is_refused =
            !is_leaving && self.offers.get(&account).is_some_and(|offer| now >= offer.deadline);
        if (has_left || is_refused)
            && let Some(offer) = self.offers.remove(&account)
        {
            let destination = destinations.0.entry(offer.destination).or_default();
            destination.pending_count -= 1;
            self.transit_bytes -= offer.candidate.transit_bytes;
            if has_left {
                destination.moved_count += 1;
                destination.refusal_count = 0;
            } else {
                destination.refusal_count = destination.refusal_count.saturating_add(1);
                self.queue.push_front(offer.candidate);
            }
        }
        is_leaving || has_left
    }

    /// Returns the next route to offer: that of the next account's least loaded destination.
    pub fn poll_offer(
        &mut self,
        destinations: &mut Destinations,
        now: Instant,
    ) -> Option<Signed<Route>> {
        while self.has_capacity() {
            let routes = &self.queue.front()?.untried_routes;
            let candidates = routes.iter().map(|route| destinations.get(route.home)).enumerate();
            let best = candidates.min_by_key(|(_, destination)| {
                (destination.is_refusing(), !destination.has_capacity(), destination.get_load())
            });
            match best {
                Some((index, destination)) if destination.has_capacity() => {
                    return self.start_offer(0, index, destinations, now);
                }
                Some((_, destination)) if !destination.is_refusing() => return None,
                // The next scan finds the account again.
                _ => drop(self.queue.pop_front()),
            }
        }
        None
    }

    /// Returns a route of any queued account to `home`, which has just received an offer.
    ///
    /// Moves that start together share the destination's fsyncs and directory requests.
    pub fn poll_offer_to(
        &mut self,
        home: RelayId,
        destinations: &mut Destinations,
        now: Instant,
    ) -> Option<Signed<Route>> {
        let destination = destinations.get(home);
        if !self.has_capacity() || !destination.has_capacity() {
            return None;
        }
        let is_preferable = |route: &Signed<Route>| {
            let other = destinations.get(route.home);
            !other.is_refusing() && other.get_load() + MAX_IMBALANCE <= destination.get_load()
        };
        let (queue_index, route_index) =
            self.queue.iter().enumerate().find_map(|(queue_index, candidate)| {
                let routes = &candidate.untried_routes;
                let route_index = routes.iter().position(|route| route.home == home)?;
                (!routes.iter().any(is_preferable)).then_some((queue_index, route_index))
            })?;
        self.start_offer(queue_index, route_index, destinations, now)
    }

    fn has_capacity(&self) -> bool {
        self.offers.len() < MAX_MOVES_PER_PARTITION && self.transit_bytes < MAX_TRANSIT_BYTES
    }

    fn start_offer(
        &mut self,
        queue_index: usize,
        route_index: usize,
        destinations: &mut Destinations,
        now: Instant,
    ) -> Option<Signed<Route>> {
        let mut candidate = self.queue.remove(queue_index)?;
        self.transit_bytes += candidate.transit_bytes;
        let route = candidate.untried_routes.swap_remove(route_index);
        let destination = destinations.0.entry(route.home).or_default();
        destination.pending_count += 1;
        destination.last_offer_time = Some(now);
        let offer = Offer { destination: route.home, deadline: now + OFFER_TIMEOUT, candidate };
        self.offers.insert(route.account, offer);
        Some(route)
    }
}

/// The number of exports that a partition runs at once. A move waits for about 15 fsyncs in turn,
/// so this sets the rate on slow disks and long links.
const MAX_MOVES_PER_PARTITION: usize = 256;
/// Keeps a partition's exports below the memory at which it stops answering new ones.
const MAX_TRANSIT_BYTES: u64 = 16 << 20;
/// A large account is copied in chunks, so 64 of any size move at once.
const MAX_TRANSIT_BYTES_PER_MOVE: u64 = MAX_TRANSIT_BYTES / 64;
/// The number of imports that a destination with one partition runs at once.
const MAX_MOVES_PER_DESTINATION: usize = 32;
/// An account joins a batch unless another of its destinations has received this many fewer accounts.
const MAX_IMBALANCE: usize = 16;
/// Covers opening a link, a directory read and the first pull, at a round trip of 300 ms.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);
const REFUSAL_THRESHOLD: u32 = 3;
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
const DESTINATION_RETENTION: Duration = Duration::from_mins(5);
