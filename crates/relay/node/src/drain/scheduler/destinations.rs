//! The relays that a drain can offer accounts to, with their load and their refusals.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use vireo_protocol::RelayId;

use super::MAX_TRANSIT_BYTES_PER_MOVE;

/// Each open relay, and each other one with an offer in progress. The order is random, so that
/// concurrent drains break ties differently.
#[derive(Default)]
pub(crate) struct Destinations(pub(super) HashMap<RelayId, Destination>);

/// An account without a preferred home goes to the first tier that has a relay which accepts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// The operator has named it.
    Successor,
    /// Anyone can move to it.
    #[default]
    Open,
    /// It has protocol version 3, and so cannot say.
    Unknown,
    /// It is invite-only.
    LastResort,
    /// It has not answered.
    Silent,
    /// It has said that it admits no account.
    Refusing,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Destination {
    pub is_open: bool,
    pub tier: Tier,
    /// Such a relay takes no account that has attachments.
    pub is_version_3: bool,
    pub pending_count: usize,
    /// The moves that may be in progress beyond `MIN_MOVES_PER_DESTINATION`.
    extra_move_count: usize,
    /// The duration of its fastest move, which consists of round trips and syncs.
    pub min_duration: Option<Duration>,
    /// The sum of `transit_bytes` over its offers.
    transit_bytes: u64,
    moved_count: usize,
    /// Offers that have timed out since the last completed move.
    refusal_count: u32,
    /// When the first of them was made, at the latest.
    first_refusal_time: Option<Instant>,
    /// Whether accounts wait for it although it refuses.
    is_awaited: bool,
    last_offer_time: Option<Instant>,
}

impl Destinations {
    /// Replaces the set of admitted relays that are not closing, and forgets old refusals.
    pub fn set_open_relays(&mut self, relays: Vec<(RelayId, Tier)>, now: Instant) {
        for destination in self.0.values_mut() {
            destination.is_open = false;
            if destination.last_offer_time.is_some_and(|time| now >= time + REFUSAL_RETENTION) {
                (destination.refusal_count, destination.first_refusal_time) = (0, None);
            }
        }
        for (relay, tier) in relays {
            let destination = self.0.entry(relay).or_default();
            (destination.is_open, destination.tier) = (true, tier);
            let first_refusal_time = destination.first_refusal_time.unwrap_or(now);
            destination.is_awaited =
                tier == Tier::Successor && now < first_refusal_time + SUCCESSOR_TIMEOUT;
        }
        self.0.retain(|_, destination| destination.is_open || destination.pending_count > 0);
    }

    /// Records which relays have protocol version 3.
    pub fn set_versions(&mut self, is_version_3: impl Fn(RelayId) -> bool) {
        for (&relay, destination) in &mut self.0 {
            destination.is_version_3 = is_version_3(relay);
        }
    }

    pub(super) fn get(&self, relay: RelayId) -> Destination {
        self.0.get(&relay).copied().unwrap_or_default()
    }

    /// Returns the open relay among the preferred `relays` that should get the next offer.
    pub(super) fn choose_among(
        &self,
        relays: &[RelayId],
        has_attachments: bool,
    ) -> Option<(RelayId, Destination)> {
        self.iter_open(relays, has_attachments)
            .min_by_key(|(_, destination)| destination.get_order())
    }

    /// Returns the relay that should get the next offer of an account that prefers none.
    pub(super) fn choose_among_all(&self, has_attachments: bool) -> Option<(RelayId, Destination)> {
        self.iter_open(self.0.keys(), has_attachments).min_by_key(|(_, destination)| {
            let is_eligible = destination.is_awaited || !destination.is_refusing();
            let tier = is_eligible.then_some(destination.tier);
            (tier.is_none(), tier, destination.get_order())
        })
    }

    fn iter_open<'a>(
        &self,
        relays: impl IntoIterator<Item = &'a RelayId>,
        has_attachments: bool,
    ) -> impl Iterator<Item = (RelayId, Destination)> {
        let entries = relays.into_iter().map(|&relay| (relay, self.get(relay)));
        entries.filter(move |(_, destination)| {
            destination.is_open && !(has_attachments && destination.is_version_3)
        })
    }

    pub(super) fn record_offer(&mut self, relay: RelayId, transit_bytes: u64, now: Instant) {
        let destination = self.0.entry(relay).or_default();
        destination.pending_count += 1;
        destination.transit_bytes += transit_bytes;
        destination.last_offer_time = Some(now);
    }

    /// `duration` is that of the move, or none if the offer has timed out.
    pub(super) fn record_result(
        &mut self,
        relay: RelayId,
        transit_bytes: u64,
        duration: Option<Duration>,
    ) {
        let destination = self.0.entry(relay).or_default();
        destination.pending_count -= 1;
        destination.transit_bytes -= transit_bytes;
        if let Some(duration) = duration {
            destination.moved_count += 1;
            (destination.refusal_count, destination.first_refusal_time) = (0, None);
            destination.min_duration =
                Some(destination.min_duration.unwrap_or(duration).min(duration));
            // The first moves open the whole window, which carries the rate of a near relay.
            let scale = destination.get_window_scale();
            let max_count = MIN_MOVES_PER_DESTINATION * (scale - 1);
            destination.extra_move_count = (destination.extra_move_count + scale).min(max_count);
        } else {
            destination.refusal_count = destination.refusal_count.saturating_add(1);
            destination.first_refusal_time =
                destination.first_refusal_time.or(destination.last_offer_time);
            destination.extra_move_count /= 2;
        }
    }
}

impl Destination {
    /// Refusing destinations come last, and take turns.
    fn get_order(&self) -> (Option<Instant>, bool, usize) {
        (self.last_offer_time.filter(|_| self.is_refusing()), !self.has_capacity(), self.get_load())
    }

    pub fn get_load(&self) -> usize {
        self.moved_count + self.pending_count
    }

    /// Returns how many times longer than in a data center its moves take, and so may overlap.
    pub fn get_window_scale(&self) -> usize {
        let scale = self.min_duration.unwrap_or_default().div_duration_f64(NEAR_MOVE_DURATION);
        (scale as usize).clamp(1, MAX_WINDOW_SCALE)
    }

    pub fn is_under_half_full(&self) -> bool {
        self.transit_bytes < MIN_MOVES_PER_DESTINATION as u64 * MAX_TRANSIT_BYTES_PER_MOVE / 2
    }

    pub fn is_refusing(&self) -> bool {
        self.refusal_count >= REFUSAL_THRESHOLD
    }

    /// A refusing destination gets one offer at a time, which finds out when it accepts again.
    pub fn has_capacity(&self) -> bool {
        let window = MIN_MOVES_PER_DESTINATION + self.extra_move_count;
        self.pending_count < if self.is_refusing() { 1 } else { window }
            && self.transit_bytes < MIN_MOVES_PER_DESTINATION as u64 * MAX_TRANSIT_BYTES_PER_MOVE
    }
}

/// The number of large imports that a destination with one partition runs at once.
pub(super) const MIN_MOVES_PER_DESTINATION: usize = 32;
/// So a destination gets about 400 accounts a second, up to moves of 2.6 s.
const NEAR_MOVE_DURATION: Duration = Duration::from_millis(80);
/// A destination with one partition runs 1,024 small imports at once.
const MAX_WINDOW_SCALE: usize = 32;
const REFUSAL_THRESHOLD: u32 = 3;
const REFUSAL_RETENTION: Duration = Duration::from_mins(5);
/// Covers the restart of a successor, and ends before the drain counts as stalled.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(30);
