//! Decides which standby routes to offer, and when. It does no I/O.
//!
//! A destination does not answer an offer that it refuses. So an offer counts as accepted when the
//! export starts, and as refused after a timeout.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::{Duration, Instant};

use vireo_core::{AccountState, AccountSummary};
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
    /// The untried standby routes of at most one page of accounts and one window of retries.
    queue: VecDeque<Vec<Signed<Route>>>,
    offers: BTreeMap<AccountId, Offer>,
}

struct Offer {
    destination: RelayId,
    deadline: Instant,
    untried_routes: Vec<Signed<Route>>,
}

impl PartitionScheduler {
    pub fn new(now: Instant) -> Self {
        let (cursor, last_scan, current_scan, queue, offers) = Default::default();
        Self { cursor, last_scan, current_scan, next_scan_time: now, queue, offers }
    }

    pub fn needs_page(&self, now: Instant) -> bool {
        self.queue.is_empty() && now >= self.next_scan_time
    }

    /// Takes the accounts after `cursor`. An empty page ends the scan.
    pub fn handle_page(&mut self, page: Vec<AccountSummary>, now: Instant) {
        self.cursor = page.last().map(|summary| summary.account);
        if page.is_empty() {
            self.last_scan = Some(std::mem::take(&mut self.current_scan));
            self.next_scan_time = now + SCAN_INTERVAL;
        }
        for summary in page {
            match summary.state {
                AccountState::Departed => {}
                AccountState::Arriving => self.current_scan.arriving_count += 1,
                AccountState::Active if summary.standby_routes.is_empty() => {}
                state => {
                    self.current_scan.movable_count += 1;
                    if state == AccountState::Active && !self.offers.contains_key(&summary.account)
                    {
                        self.queue.push_back(summary.standby_routes);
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
            if has_left {
                destination.moved_count += 1;
                destination.refusal_count = 0;
            } else {
                destination.refusal_count = destination.refusal_count.saturating_add(1);
                self.queue.push_front(offer.untried_routes);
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
        while self.offers.len() < MAX_MOVES_PER_PARTITION {
            let routes = self.queue.front()?;
            let candidates = routes.iter().map(|route| destinations.get(route.home)).enumerate();
            let best = candidates.min_by_key(|(_, destination)| {
                let load = destination.moved_count + destination.pending_count;
                (destination.is_refusing(), !destination.has_capacity(), load)
            });
            match best {
                Some((index, destination)) if destination.has_capacity() => {
                    let mut untried_routes = self.queue.pop_front()?;
                    let route = untried_routes.swap_remove(index);
                    let pending_count = destination.pending_count + 1;
                    destinations.0.insert(
                        route.home,
                        Destination { pending_count, last_offer_time: Some(now), ..destination },
                    );
                    let offer = Offer {
                        destination: route.home,
                        deadline: now + OFFER_TIMEOUT,
                        untried_routes,
                    };
                    self.offers.insert(route.account, offer);
                    return Some(route);
                }
                Some((_, destination)) if !destination.is_refusing() => return None,
                // The next scan finds the account again.
                _ => drop(self.queue.pop_front()),
            }
        }
        None
    }
}

/// The number of exports that a partition runs at once.
const MAX_MOVES_PER_PARTITION: usize = 64;
/// The number of imports that a destination with one partition runs at once.
const MAX_MOVES_PER_DESTINATION: usize = 32;
/// Covers opening a link, a directory read and the first pull, at a round trip of 300 ms.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);
const REFUSAL_THRESHOLD: u32 = 3;
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
const DESTINATION_RETENTION: Duration = Duration::from_mins(5);
