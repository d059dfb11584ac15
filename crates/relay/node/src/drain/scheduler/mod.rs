//! Decides which relay to offer each account to, and when. It does no I/O.
//!
//! A destination does not answer an offer that it refuses. So an offer counts as accepted when the
//! export starts, and as refused after a timeout.

mod destinations;
#[cfg(test)]
mod tests;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::{Duration, Instant};

use vireo_core::{AccountState, AccountSummary, MAX_ADMIN_ROWS};
use vireo_protocol::{AccountId, RelayId, StandbyPreferences};

use self::destinations::Destination;
pub(crate) use self::destinations::Destinations;
pub use self::destinations::Tier;

/// An offer to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Assignment {
    pub account: AccountId,
    pub destination: RelayId,
}

/// What one scan over a partition's accounts found.
#[derive(Clone, Copy, Default)]
pub(crate) struct ScanResult {
    /// Hosted accounts that allow some relay or are leaving already.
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
    /// The sum of `weight` over `offers`.
    weight: usize,
    /// The current scan defers the accounts with more, so that small accounts move first.
    max_attachment_bytes: u64,
    /// The smallest of the accounts that it has deferred.
    min_deferred_bytes: Option<u64>,
}

/// An account that can move.
struct Candidate {
    account: AccountId,
    /// The allowed relays, without the preferred ones that have had an offer.
    untried: StandbyPreferences,
    /// What its move takes of [`MAX_TRANSIT_BYTES`].
    transit_bytes: u64,
    attachment_bytes: u64,
}

struct Offer {
    destination: RelayId,
    sent_at: Instant,
    /// When to query the account's state next.
    query_at: Instant,
    /// What it takes of [`MAX_WEIGHT`]: the less, the longer the moves to `destination` take.
    weight: usize,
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
            weight: 0,
            max_attachment_bytes: MAX_SMALL_ATTACHMENT_BYTES,
            min_deferred_bytes: None,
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
            if let Some(byte_count) = self.min_deferred_bytes.take() {
                (self.max_attachment_bytes, self.next_scan_time) =
                    (byte_count.saturating_mul(SCAN_SIZE_FACTOR), now);
            }
        }
        // A retry of an offer from the previous scan can be queued before its page is listed.
        let queued_accounts: HashSet<AccountId> =
            self.queue.iter().map(|candidate| candidate.account).collect();
        for summary in page {
            let destinations = summary.merge_standby_destinations();
            match summary.state {
                AccountState::Departed | AccountState::Damaged => {}
                AccountState::Arriving => self.current_scan.arriving_count += 1,
                AccountState::Active if destinations.is_none() => {}
                state => {
                    self.current_scan.movable_count += 1;
                    let AccountSummary { timeline_bytes, attachment_bytes, .. } = summary;
                    if attachment_bytes > self.max_attachment_bytes {
                        let min_bytes = self.min_deferred_bytes.get_or_insert(attachment_bytes);
                        *min_bytes = attachment_bytes.min(*min_bytes);
                    } else if state == AccountState::Active
                        && !self.offers.contains_key(&summary.account)
                        && !queued_accounts.contains(&summary.account)
                        && let Some(untried) = destinations
                    {
                        self.queue.push_back(Candidate {
                            account: summary.account,
                            untried,
                            transit_bytes: (timeline_bytes + attachment_bytes)
                                .min(MAX_TRANSIT_BYTES_PER_MOVE),
                            attachment_bytes,
                        });
                    }
                }
            }
        }
    }

    /// Returns the offered accounts whose state is due to be queried.
    pub fn list_due_accounts(&self, now: Instant) -> Vec<AccountId> {
        let offers = self.offers.iter().filter(|(_, offer)| offer.query_at <= now);
        offers.map(|(account, _)| *account).collect()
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
        if let Entry::Occupied(mut entry) = self.offers.entry(account) {
            let age = now - entry.get().sent_at;
            entry.get_mut().query_at = now + (age / 8).min(MAX_QUERY_INTERVAL);
            if has_left || (!is_leaving && age >= OFFER_TIMEOUT) {
                let Offer { destination, weight, candidate, .. } = entry.remove();
                destinations.record_result(
                    destination,
                    candidate.transit_bytes,
                    has_left.then_some(age),
                );
                self.transit_bytes -= candidate.transit_bytes;
                self.weight -= weight;
                if !has_left {
                    self.queue.push_front(candidate);
                }
            }
        }
        is_leaving || has_left
    }

    /// Returns the offer of the next account to its least loaded destination.
    pub fn poll_offer(
        &mut self,
        destinations: &mut Destinations,
        now: Instant,
    ) -> Option<Assignment> {
        let fallback = destinations.choose_among_all(false);
        while self.has_capacity() {
            let candidate = self.queue.front()?;
            match candidate.choose_destination(destinations, fallback) {
                Some((home, destination)) if candidate.fits(destination) => {
                    return self.start_offer(0, home, destinations, now);
                }
                Some((_, destination)) if !destination.is_refusing() => return None,
                // The next scan finds the account again.
                _ => drop(self.queue.pop_front()),
            }
        }
        None
    }

    /// Returns an offer of any queued account to `home`, which has just received one.
    ///
    /// Moves that start together share the destination's fsyncs and directory requests.
    pub fn poll_offer_to(
        &mut self,
        home: RelayId,
        destinations: &mut Destinations,
        now: Instant,
    ) -> Option<Assignment> {
        let destination = destinations.get(home);
        if !self.has_capacity() || !destination.has_capacity() {
            return None;
        }
        let fallback = destinations.choose_among_all(false);
        let queue_index = self.queue.iter().position(|candidate| {
            let is_preferred = |relay| candidate.untried.preferred_homes.contains(&relay);
            (is_preferred(home) || candidate.untried.any_relay)
                && candidate.fits(destination)
                && candidate.choose_destination(destinations, fallback).is_some_and(
                    |(best_home, best)| {
                        is_preferred(home) == is_preferred(best_home)
                            && (is_preferred(home) || destination.tier == best.tier)
                            && destination.get_load() < best.get_load() + MAX_IMBALANCE
                    },
                )
        })?;
        self.start_offer(queue_index, home, destinations, now)
    }

    fn has_capacity(&self) -> bool {
        self.weight < MAX_WEIGHT && self.transit_bytes < MAX_TRANSIT_BYTES
    }

    fn start_offer(
        &mut self,
        queue_index: usize,
        destination: RelayId,
        destinations: &mut Destinations,
        now: Instant,
    ) -> Option<Assignment> {
        let mut candidate = self.queue.remove(queue_index)?;
        let account = candidate.account;
        self.transit_bytes += candidate.transit_bytes;
        candidate.untried.preferred_homes.retain(|home| *home != destination);
        destinations.record_offer(destination, candidate.transit_bytes, now);
        let state = destinations.get(destination);
        let weight = (NEAR_MOVE_WEIGHT / state.get_window_scale()).max(MIN_MOVE_WEIGHT);
        // An earlier query would nearly always find the move in progress.
        let query_at = now + state.min_duration.unwrap_or_default().min(OFFER_TIMEOUT) * 3 / 4;
        self.weight += weight;
        self.offers
            .insert(account, Offer { destination, sent_at: now, query_at, weight, candidate });
        Some(Assignment { account, destination })
    }
}

impl Candidate {
    /// Large accounts leave half of a destination's window to the small ones of other partitions.
    fn fits(&self, destination: Destination) -> bool {
        destination.has_capacity()
            && !(self.attachment_bytes > 0 && destination.is_version_3)
            && (self.attachment_bytes <= MAX_SMALL_ATTACHMENT_BYTES
                || destination.is_under_half_full())
    }

    /// Returns a preferred home, unless each is closed, has been tried, or refuses and is being
    /// probed. `fallback` is the best of all open relays.
    fn choose_destination(
        &self,
        destinations: &Destinations,
        fallback: Option<(RelayId, Destination)>,
    ) -> Option<(RelayId, Destination)> {
        let has_attachments = self.attachment_bytes > 0;
        let fallback = match fallback {
            Some((_, best)) if has_attachments && best.is_version_3 => {
                destinations.choose_among_all(true)
            }
            fallback => fallback,
        };
        destinations
            .choose_among(&self.untried.preferred_homes, has_attachments)
            .filter(|(_, destination)| destination.has_capacity() || !destination.is_refusing())
            .or(fallback.filter(|_| self.untried.any_relay))
    }
}

/// A partition runs 256 moves to near relays at once, and up to 4,096 to distant ones.
const MAX_WEIGHT: usize = 256 * NEAR_MOVE_WEIGHT;
const NEAR_MOVE_WEIGHT: usize = 1024;
const MIN_MOVE_WEIGHT: usize = MAX_WEIGHT / 4096;
const MAX_QUERY_INTERVAL: Duration = Duration::from_millis(500);
/// Keeps a partition's exports below the memory at which it stops answering new ones.
const MAX_TRANSIT_BYTES: u64 = 16 << 20;
/// A large account is copied in chunks, so 64 of any size move at once.
const MAX_TRANSIT_BYTES_PER_MOVE: u64 = MAX_TRANSIT_BYTES / 64;
/// An account joins a batch unless another of its destinations has received this many fewer accounts.
const MAX_IMBALANCE: usize = 16;
/// Covers opening a link, a directory read and the first pull, at a round trip of 300 ms.
const OFFER_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_SMALL_ATTACHMENT_BYTES: u64 = 1 << 20;
/// Four scans reach the default quota for attachments.
const SCAN_SIZE_FACTOR: u64 = 16;
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
