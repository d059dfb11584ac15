//! Which nodes could mirror this relay, and in which order to ask them. No I/O.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::Instant;
use vireo_protocol::mirror::{MirrorAddress, MirrorKind, MirrorOffer};
use vireo_reliability::Backoff;

use crate::MirrorConfig;
use crate::quota::compute_reserve;

pub(crate) struct Placement {
    own_host: String,
    failure_domain: Option<String>,
    quorum: usize,
    /// The size of the relay's store.
    pub store_bytes: u64,
    /// Whether commits wait and no mirror was found, so that one with little room will do.
    pub is_last_resort: bool,
    candidates: HashMap<MirrorAddress, Candidate>,
}

#[derive(Default)]
struct Candidate {
    offer: Option<MirrorOffer>,
    /// Close to the minimum of the samples, so that load does not look like distance.
    round_trip: Option<Duration>,
    /// When `round_trip` last rose.
    raised_at: Option<Instant>,
    /// `None` until a probe has succeeded.
    is_on_own_machine: Option<bool>,
    /// Since when the relay has deferred new messages for lack of room on this mirror.
    full_since: Option<Instant>,
    failure_count: u32,
    /// Whether the last failure was an answer, such as an offer without room.
    has_refused: bool,
    next_probe_at: Option<Instant>,
    /// The level and the time of the last penalty. Unlike `failure_count`, no probe clears it.
    penalty: Option<(u32, Instant)>,
}

impl Candidate {
    fn get_penalty(&self, now: Instant) -> u32 {
        self.penalty.map_or(0, |(level, time)| {
            level.saturating_sub(((now - time).as_secs() / PENALTY_DECAY_INTERVAL.as_secs()) as u32)
        })
    }

    fn is_avoided(&self) -> bool {
        self.penalty
            .is_some_and(|(level, time)| time.elapsed() < PENALTY_BACKOFF.compute_delay(level))
    }
}

/// Lower is better, field by field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unusable: bool,
    is_nearly_full: bool,
    /// One disk may then hold both copies.
    may_be_on_own_machine: bool,
    kind: MirrorKind,
    /// Doubles with the round trip.
    distance: u32,
    is_new: bool,
    other_source_count: usize,
    random: u64,
}

impl Placement {
    pub fn new(own_address: &str, config: &MirrorConfig) -> Self {
        Self {
            own_host: get_host(own_address).to_owned(),
            failure_domain: config.failure_domain.clone(),
            quorum: config.quorum,
            store_bytes: 0,
            is_last_resort: false,
            candidates: HashMap::new(),
        }
    }

    /// Removes the candidates for which `is_retained` is false, and adds `addresses` up to a limit.
    pub fn update_candidates(
        &mut self,
        addresses: Vec<MirrorAddress>,
        is_retained: impl Fn(&MirrorAddress) -> bool,
    ) {
        self.candidates.retain(|address, _| is_retained(address));
        for address in addresses {
            if self.candidates.len() < MAX_CANDIDATE_COUNT || address.kind != MirrorKind::Relay {
                self.candidates.entry(address).or_default();
            }
        }
    }

    pub fn record_offer(&mut self, address: &MirrorAddress, offer: MirrorOffer, sample: Duration) {
        let candidate = self.candidates.entry(address.clone()).or_default();
        let mut max_round_trip = candidate.round_trip.unwrap_or(sample);
        // The current mirror is sampled each second, and must not drift faster than the others.
        if sample > max_round_trip
            && candidate.raised_at.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
        {
            (max_round_trip, candidate.raised_at) =
                (max_round_trip + max_round_trip / 16, Some(Instant::now()));
        }
        let round_trip = sample.min(max_round_trip);
        (candidate.offer, candidate.round_trip) = (Some(offer), Some(round_trip));
        candidate.failure_count = 0;
    }

    /// Records whether the relay defers new messages for lack of room on the mirror.
    pub fn record_fullness(&mut self, address: &MirrorAddress, is_full: bool, now: Instant) {
        let candidate = self.candidates.entry(address.clone()).or_default();
        candidate.full_since = candidate.full_since.or(Some(now)).filter(|_| is_full);
    }

    /// Records a successful probe. If it could not compare the machines, the addresses decide.
    pub fn record_probe(
        &mut self,
        address: &MirrorAddress,
        is_same_machine: Option<bool>,
        now: Instant,
    ) {
        let is_local_address = get_host(&address.address) == self.own_host
            || address.address.parse().is_ok_and(|socket: SocketAddr| socket.ip().is_loopback());
        let candidate = self.candidates.entry(address.clone()).or_default();
        candidate.is_on_own_machine = is_same_machine.or(Some(is_local_address));
        candidate.next_probe_at = Some(now + PROBE_INTERVAL);
    }

    /// Returns `None` until a probe has succeeded.
    pub fn is_on_own_machine(&self, address: &MirrorAddress) -> Option<bool> {
        self.candidates.get(address)?.is_on_own_machine
    }

    /// The failures before the next probe count as one, so that the backoff follows the outage's length.
    pub fn record_failure(&mut self, address: &MirrorAddress, now: Instant) {
        let candidate = self.candidates.entry(address.clone()).or_default();
        candidate.has_refused = false;
        if candidate.failure_count > 0 && candidate.next_probe_at > Some(now) {
            return;
        }
        candidate.next_probe_at = Some(now + PROBE_BACKOFF.compute_delay(candidate.failure_count));
        candidate.failure_count += 1;
    }

    /// Records the failure of a node that has answered, and so can still be asked to export.
    pub fn record_refusal(&mut self, address: &MirrorAddress, now: Instant) {
        self.record_failure(address, now);
        self.candidates.entry(address.clone()).or_default().has_refused = true;
    }

    /// Ranks a mirror that has delayed commits last, for a time that doubles with each level.
    pub fn add_penalty(&mut self, address: &MirrorAddress, level_count: u32, now: Instant) {
        let candidate = self.candidates.entry(address.clone()).or_default();
        candidate.penalty = Some((candidate.get_penalty(now) + level_count, now));
    }

    /// Returns false while a penalty lasts, and for a mirror that is no longer a candidate.
    pub fn may_return(&self, address: &MirrorAddress) -> bool {
        self.candidates.get(address).is_some_and(|candidate| !candidate.is_avoided())
    }

    pub fn has_penalty(&self, address: &MirrorAddress, now: Instant) -> bool {
        self.candidates.get(address).is_some_and(|candidate| candidate.get_penalty(now) > 0)
    }

    /// Returns the last offer and the round trip, which are zero if they are unknown.
    pub fn get_measurements(&self, address: &MirrorAddress) -> (MirrorOffer, Duration) {
        let candidate = self.candidates.get(address);
        let measurements =
            candidate.and_then(|candidate| candidate.offer.clone().zip(candidate.round_trip));
        measurements.unwrap_or_default()
    }

    /// Returns why the relay cannot use a mirror that makes `offer`.
    pub fn check_offer(&self, offer: &MirrorOffer) -> Result<(), String> {
        if self.failure_domain.is_some() && offer.failure_domain == self.failure_domain {
            return Err("it is in this relay's failure domain".to_owned());
        }
        let copy_bytes =
            self.store_bytes + self.store_bytes / if self.is_last_resort { 4 } else { 1 };
        // A mirror that has a copy is better than none, because reads and deletions need one too.
        let needed_bytes = MIN_AVAILABLE_BYTES
            + if offer.stored_bytes > self.store_bytes / 8 { 0 } else { copy_bytes };
        if offer.available_bytes < needed_bytes {
            return Err(format!("it has no room for {} MiB more", needed_bytes.div_ceil(1 << 20)));
        }
        Ok(())
    }

    /// Returns whether `offer` may be that of a draining mirror with the relay's copy, and no other was found.
    pub fn may_use_draining_mirror(&self, offer: &MirrorOffer) -> bool {
        let minimal_offer = MirrorOffer { available_bytes: MIN_AVAILABLE_BYTES, ..offer.clone() };
        self.is_last_resort
            && offer.available_bytes == 0
            && offer.stored_bytes > 0
            && self.check_offer(&minimal_offer).is_ok()
    }

    /// Returns the candidates that are due for a probe, those that have waited longest first.
    pub fn list_due_probes(&self, now: Instant) -> Vec<MirrorAddress> {
        let candidates = self.candidates.iter();
        let mut due: Vec<_> =
            candidates.filter(|(_, candidate)| candidate.next_probe_at <= Some(now)).collect();
        due.sort_by_key(|(address, candidate)| {
            let is_used_without_probe =
                candidate.offer.is_some() && candidate.is_on_own_machine.is_none();
            (address.kind == MirrorKind::Relay, !is_used_without_probe, candidate.next_probe_at)
        });
        due.into_iter().map(|(address, _)| address.clone()).collect()
    }

    /// Returns the candidates to ask when commits wait, best first. The directory's nodes come
    /// early, because the cause of one mirror's failure may affect all relays.
    pub fn list_replacements(&self, working_mirrors: &[MirrorAddress]) -> Vec<MirrorAddress> {
        let ranked =
            self.rank_candidates(working_mirrors).into_iter().map(|(address, _)| address.clone());
        let (directory_nodes, mut others): (Vec<_>, Vec<_>) =
            ranked.partition(|address| address.kind == MirrorKind::Directory);
        let is_directory_remote = directory_nodes.first().is_some_and(|node| self.is_remote(node));
        let is_local = |address| self.is_on_own_machine(address) == Some(true);
        let earlier =
            others.iter().take_while(|address| !(is_directory_remote && is_local(address)));
        let index = earlier.count().min(working_mirrors.len() + 2);
        others.truncate(MAX_ATTEMPT_COUNT);
        others.splice(index..index, directory_nodes.into_iter().take(MAX_ATTEMPT_COUNT));
        others
    }

    /// Moves the directory's nodes behind the other `candidates` that outrank them. A switch to one
    /// would be followed by another at once.
    pub fn defer_directory_nodes(&self, candidates: &mut [MirrorAddress]) {
        candidates.sort_by_key(|address| {
            (self.is_on_own_machine(address) == Some(true), get_group_index(address))
        });
    }

    /// Returns the relays' nodes whose last probe has not failed, best first.
    pub fn list_reachable_relays(&self) -> Vec<MirrorAddress> {
        let ranked = self.rank_candidates(&[]).into_iter().map(|(address, _)| address);
        let is_reachable_relay = |address: &&MirrorAddress| {
            let Candidate { failure_count, has_refused, .. } = self.candidates[*address];
            address.kind == MirrorKind::Relay && (failure_count == 0 || has_refused)
        };
        ranked.filter(is_reachable_relay).cloned().collect()
    }

    /// Returns the candidates that are known to work, best first.
    pub fn list_usable_candidates(&self) -> Vec<MirrorAddress> {
        let ranked = self.rank_candidates(&[]).into_iter();
        ranked.filter(|(_, rank)| !rank.is_unusable).map(|(address, _)| address.clone()).collect()
    }

    /// Returns the best set of at most `count` mirrors that are known to work. The `working_mirrors`
    /// stay unless others are clearly better.
    pub fn select_best(
        &self,
        working_mirrors: &[MirrorAddress],
        count: usize,
    ) -> Vec<MirrorAddress> {
        let ranked = self.rank_candidates(working_mirrors).into_iter();
        let usable = ranked.filter(|(address, rank)| {
            !rank.is_new
                || (!rank.is_unusable
                    && !rank.is_nearly_full
                    && self.candidates[address].offer.is_some())
        });
        let mut groups = [Vec::new(), Vec::new()];
        usable.for_each(|(address, rank)| groups[get_group_index(address)].push((address, rank)));
        let group = groups.into_iter().min_by_key(|group| {
            let quorum_rank = group.get(self.quorum - 1).map(|&(_, rank)| rank);
            (quorum_rank.is_none(), quorum_rank)
        });
        let mut best: Vec<_> =
            group.into_iter().flatten().take(count).map(|(address, _)| address.clone()).collect();
        // A draining mirror offers nothing, and waits until the relay has left it.
        let has_room = |address: &MirrorAddress| {
            self.candidates[address].offer.as_ref().is_none_or(|offer| offer.available_bytes > 0)
        };
        if best.iter().filter(|address| has_room(address)).count() >= self.quorum {
            best.retain(has_room);
        }
        // A mirror on this machine answers first, and so would confirm most commits.
        if best.iter().filter(|address| self.is_remote(address)).count() >= self.quorum {
            best.retain(|address| self.is_on_own_machine(address) != Some(true));
        }
        best
    }

    /// Returns why `selected` ranks above `working_mirrors`.
    pub fn explain_selection(
        &self,
        working_mirrors: &[MirrorAddress],
        selected: &[MirrorAddress],
    ) -> &'static str {
        let ranked = self.rank_candidates(working_mirrors);
        let old = ranked.iter().find(|(address, rank)| !rank.is_new && !selected.contains(address));
        let new = ranked.iter().find(|(address, rank)| rank.is_new && selected.contains(address));
        let Some(((_, old), (_, new))) = old.zip(new) else {
            return "there are fewer mirrors than mirror.count";
        };
        if old.is_nearly_full {
            "a mirror is draining, or has too little room for the store"
        } else if old.may_be_on_own_machine && !new.may_be_on_own_machine {
            "a mirror is on this machine"
        } else if old.kind != new.kind {
            "a mirror of a preferred kind is available"
        } else {
            "a much nearer mirror is available"
        }
    }

    /// On a working mirror, the log that a new checkpoint would replace counts as room. The relay sends
    /// that checkpoint before the room ends, and a switch would send the same and more.
    fn is_nearly_full(&self, offer: &MirrorOffer, is_new: bool) -> bool {
        let checkpoint_bytes = self.store_bytes + self.store_bytes / 4;
        let log_bytes =
            if is_new { 0 } else { offer.stored_bytes.saturating_sub(checkpoint_bytes) };
        let offer = &MirrorOffer {
            stored_bytes: offer.stored_bytes - log_bytes,
            available_bytes: offer.available_bytes.saturating_add(log_bytes),
            ..offer.clone()
        };
        let missing_bytes = 2 * self.store_bytes.saturating_sub(offer.stored_bytes);
        offer.available_bytes < missing_bytes.max(compute_reserve(offer) + offer.stored_bytes / 8)
    }

    fn is_remote(&self, address: &MirrorAddress) -> bool {
        self.is_on_own_machine(address) == Some(false)
    }

    fn rank_candidates(&self, working_mirrors: &[MirrorAddress]) -> Vec<(&MirrorAddress, Rank)> {
        let rank_candidate = |address: &MirrorAddress, candidate: &Candidate| {
            let (is_new, offer) = (!working_mirrors.contains(address), candidate.offer.as_ref());
            let mut round_trip = candidate.round_trip.unwrap_or(Duration::MAX);
            if !is_new {
                round_trip = round_trip.saturating_sub(MIN_ROUND_TRIP_GAIN).min(round_trip / 2);
            }
            let is_refused = offer.is_some_and(|offer| self.check_offer(offer).is_err());
            Rank {
                is_unusable: is_new
                    && (candidate.failure_count > 0 || is_refused || candidate.is_avoided()),
                is_nearly_full: is_refused
                    || (!is_new
                        && candidate
                            .full_since
                            .is_some_and(|time| time.elapsed() > MAX_FULL_DURATION))
                    || offer.is_some_and(|offer| self.is_nearly_full(offer, is_new)),
                may_be_on_own_machine: candidate.is_on_own_machine.unwrap_or(is_new),
                kind: address.kind,
                distance: (round_trip.as_micros() / NEAR_ROUND_TRIP.as_micros())
                    .checked_ilog2()
                    .map_or(0, |log| log + 1),
                is_new,
                other_source_count: offer.map_or(0, |offer| offer.other_source_count),
                random: self.candidates.hasher().hash_one(address),
            }
        };
        let candidates = self.candidates.iter();
        let mut ranked: Vec<_> = candidates
            .map(|(address, candidate)| (address, rank_candidate(address, candidate)))
            .collect();
        ranked.sort_by_key(|&(_, rank)| rank);
        ranked
    }
}

/// The mirrors of a segment belong to one group: 1 for directory nodes, and 0 for all others. The key
/// of a segment with a directory node is masked, so the other mirrors could not export their copies.
pub(crate) fn get_group_index(address: &MirrorAddress) -> usize {
    usize::from(address.kind == MirrorKind::Directory)
}

fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

pub(crate) const MAX_CANDIDATE_COUNT: usize = 1024;
const MAX_ATTEMPT_COUNT: usize = 8;
pub(crate) const MIN_AVAILABLE_BYTES: u64 = 1 << 20;
/// All shorter round trips rank alike.
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(4);
/// A smaller gain in the round trip does not pay for a copy.
const MIN_ROUND_TRIP_GAIN: Duration = Duration::from_millis(10);
/// A checkpoint that has made no room in this time is not awaited any longer.
const MAX_FULL_DURATION: Duration = Duration::from_secs(5);
const PENALTY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_hours(1));
/// A penalty loses one level in this time.
const PENALTY_DECAY_INTERVAL: Duration = Duration::from_mins(10);
const PROBE_INTERVAL: Duration = Duration::from_mins(1);
const PROBE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(30));

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;

    use super::*;

    fn add_candidate(
        placement: &mut Placement,
        kind: MirrorKind,
        address: &str,
        round_trip_ms: u64,
        edit: impl FnOnce(&mut MirrorOffer),
    ) -> MirrorAddress {
        let address = MirrorAddress { kind, key: RelayId([0; 32]), address: address.to_owned() };
        let mut offer = MirrorOffer { available_bytes: 1 << 40, ..MirrorOffer::default() };
        edit(&mut offer);
        placement.record_offer(&address, offer, Duration::from_millis(round_trip_ms));
        placement.record_probe(&address, None, Instant::now());
        address
    }

    #[test]
    fn nearest_relay_with_room_in_another_failure_domain_is_preferred() {
        let failure_domain = Some("rack".to_owned());
        let config =
            MirrorConfig { failure_domain: failure_domain.clone(), ..MirrorConfig::default() };
        let placement = &mut Placement::new("own:1", &config);
        placement.store_bytes = 1 << 30;
        add_candidate(placement, MirrorKind::Relay, "rack:1", 1, |offer| {
            offer.failure_domain = failure_domain
        });
        add_candidate(placement, MirrorKind::Relay, "small:1", 1, |offer| {
            offer.available_bytes = 1 << 30
        });
        let failed = add_candidate(placement, MirrorKind::Relay, "failed:1", 1, |_| {});
        placement.record_failure(&failed, Instant::now());
        add_candidate(placement, MirrorKind::Relay, "own:2", 1, |_| {});
        add_candidate(placement, MirrorKind::Directory, "directory:1", 1, |_| {});
        let expected = [
            (MirrorKind::Standalone, "standalone:1", 90),
            (MirrorKind::Relay, "near:1", 10),
            (MirrorKind::Relay, "far:1", 80),
        ]
        .map(|(kind, address, round_trip_ms)| {
            add_candidate(placement, kind, address, round_trip_ms, |_| {})
        });
        assert_eq!(placement.select_best(&[], 10), expected);
    }

    #[test]
    fn relay_that_has_refused_a_segment_is_reachable_until_it_fails() {
        let placement = &mut Placement::new("own:1", &MirrorConfig::default());
        let peer = add_candidate(placement, MirrorKind::Relay, "peer:1", 1, |_| {});
        placement.record_refusal(&peer, Instant::now());
        assert_eq!(placement.list_reachable_relays(), std::slice::from_ref(&peer));
        assert_eq!(placement.select_best(&[], 1), []);
        placement.record_failure(&peer, Instant::now());
        assert_eq!(placement.list_reachable_relays(), []);
    }

    #[test]
    fn directory_node_on_another_machine_is_preferred_to_any_mirror_on_this_one() {
        for kind in [MirrorKind::Relay, MirrorKind::Standalone] {
            let placement = &mut Placement::new("own:1", &MirrorConfig::default());
            let local = [add_candidate(placement, kind, "alias:1", 0, |_| {})];
            let node = [add_candidate(placement, MirrorKind::Directory, "own:2", 80, |_| {})];
            placement.record_probe(&local[0], Some(true), Instant::now());
            for (is_node_local, expected) in [(true, &local), (false, &node)] {
                placement.record_probe(&node[0], Some(is_node_local), Instant::now());
                assert_eq!(placement.select_best(&local, 1), expected);
                assert_eq!(placement.list_replacements(&[])[..1], *expected);
            }
        }
    }

    #[test]
    fn deferred_directory_node_precedes_only_mirrors_on_this_machine() {
        let placement = &mut Placement::new("own:1", &MirrorConfig::default());
        let expected = [
            add_candidate(placement, MirrorKind::Relay, "first:1", 1, |_| {}),
            add_candidate(placement, MirrorKind::Relay, "second:1", 20, |_| {}),
            add_candidate(placement, MirrorKind::Relay, "third:1", 80, |_| {}),
            add_candidate(placement, MirrorKind::Directory, "directory:1", 1, |_| {}),
            add_candidate(placement, MirrorKind::Relay, "own:2", 1, |_| {}),
        ];
        let mut candidates = placement.list_replacements(&[]);
        assert_eq!(candidates[2], expected[3]);
        placement.defer_directory_nodes(&mut candidates);
        assert_eq!(candidates, expected);
    }

    #[test]
    fn directory_nodes_are_selected_only_together_and_only_without_a_quorum_of_others() {
        for quorum in [1, 2] {
            let config = MirrorConfig { quorum, ..MirrorConfig::default() };
            let placement = &mut Placement::new("own:1", &config);
            let mirrors = [
                add_candidate(placement, MirrorKind::Relay, "peer:1", 1, |_| {}),
                add_candidate(placement, MirrorKind::Directory, "near:1", 1, |_| {}),
                add_candidate(placement, MirrorKind::Directory, "far:1", 80, |_| {}),
            ];
            let expected = if quorum == 1 { &mirrors[..1] } else { &mirrors[1..] };
            for working_mirrors in [&[], &mirrors[..1], &mirrors[..2], &mirrors[1..]] {
                assert_eq!(placement.select_best(working_mirrors, 2), expected);
            }
        }
    }

    #[test]
    fn mirror_that_a_long_log_fills_stays_unless_the_store_itself_outgrows_it() {
        const GB: u64 = 1_000_000_000;
        for (store_gb, stays) in [(5, true), (9, false)] {
            let placement = &mut Placement::new("own:1", &MirrorConfig::default());
            placement.store_bytes = store_gb * GB;
            let current =
                [add_candidate(placement, MirrorKind::Standalone, "mirror:1", 1, |offer| {
                    (offer.stored_bytes, offer.available_bytes) = (11 * GB, 3 * GB)
                })];
            add_candidate(placement, MirrorKind::Relay, "peer:1", 1, |_| {});
            assert_eq!(placement.select_best(&current, 1) == current, stays, "{store_gb} GB");
            placement.record_fullness(&current[0], true, Instant::now() - 2 * MAX_FULL_DURATION);
            assert_ne!(placement.select_best(&current, 1), current);
        }
    }

    #[test]
    fn relay_does_not_return_to_a_former_mirror_that_its_log_fills() {
        const GB: u64 = 1_000_000_000;
        let placement = &mut Placement::new("own:1", &MirrorConfig::default());
        placement.store_bytes = 5 * GB;
        add_candidate(placement, MirrorKind::Standalone, "former:1", 1, |offer| {
            (offer.stored_bytes, offer.available_bytes) = (11 * GB, 3 * GB)
        });
        let current = [add_candidate(placement, MirrorKind::Relay, "peer:1", 1, |_| {})];
        assert_eq!(placement.select_best(&current, 1), current);
    }

    #[test]
    fn minutes_of_load_do_not_make_the_working_mirror_distant() {
        let placement = &mut Placement::new("own:1", &MirrorConfig::default());
        add_candidate(placement, MirrorKind::Relay, "other:1", 3, |_| {});
        let current = [add_candidate(placement, MirrorKind::Relay, "current:1", 5, |_| {})];
        for _ in 0..300 {
            add_candidate(placement, MirrorKind::Relay, "current:1", 60, |_| {});
        }
        assert_eq!(placement.select_best(&current, 1), current);
    }

    #[test]
    fn working_mirror_stays_under_load_and_unless_another_is_much_nearer() {
        let placement = &mut Placement::new("own:1", &MirrorConfig::default());
        let current = [add_candidate(placement, MirrorKind::Relay, "current:1", 20, |_| {})];
        add_candidate(placement, MirrorKind::Relay, "current:1", 900, |_| {});
        add_candidate(placement, MirrorKind::Relay, "similar:1", 12, |_| {});
        assert_eq!(placement.select_best(&current, 1), current);
        let nearer = add_candidate(placement, MirrorKind::Relay, "nearer:1", 2, |_| {});
        assert_eq!(placement.select_best(&current, 1), [nearer]);
    }
}
