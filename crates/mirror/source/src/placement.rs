//! Which nodes could mirror this relay, and in which order to ask them. No I/O.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::time::Duration;

use tokio::time::Instant;
use vireo_protocol::mirror::{MirrorAddress, MirrorKind, MirrorOffer};
use vireo_reliability::Backoff;

use crate::MirrorConfig;

pub(crate) struct Placement {
    own_host: String,
    failure_domain: Option<String>,
    /// The size of the relay's store.
    pub store_bytes: u64,
    candidates: HashMap<MirrorAddress, Candidate>,
}

#[derive(Default)]
struct Candidate {
    offer: Option<MirrorOffer>,
    /// Close to the minimum of the samples, so that load does not look like distance.
    round_trip: Option<Duration>,
    failure_count: u32,
    next_probe_at: Option<Instant>,
}

/// Lower is better, field by field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unusable: bool,
    is_nearly_full: bool,
    kind: MirrorKind,
    is_on_own_host: bool,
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
            store_bytes: 0,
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

    pub fn record_offer(
        &mut self,
        address: &MirrorAddress,
        offer: MirrorOffer,
        sample: Duration,
        now: Instant,
    ) {
        let candidate = self.candidates.entry(address.clone()).or_default();
        let round_trip =
            candidate.round_trip.map_or(sample, |known| sample.min(known + known / 64));
        *candidate = Candidate {
            offer: Some(offer),
            round_trip: Some(round_trip),
            failure_count: 0,
            next_probe_at: Some(now + PROBE_INTERVAL),
        };
    }

    pub fn record_failure(&mut self, address: &MirrorAddress, now: Instant) {
        let candidate = self.candidates.entry(address.clone()).or_default();
        candidate.next_probe_at = Some(now + PROBE_BACKOFF.compute_delay(candidate.failure_count));
        candidate.failure_count += 1;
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
        let missing_bytes =
            (2 * self.store_bytes).saturating_sub(offer.stored_bytes.saturating_mul(2));
        let needed_bytes = missing_bytes + MIN_AVAILABLE_BYTES;
        if offer.available_bytes < needed_bytes {
            return Err(format!("it has no room for {} MiB more", needed_bytes.div_ceil(1 << 20)));
        }
        Ok(())
    }

    /// Returns the candidates that are due for a probe, those that have waited longest first.
    pub fn list_due_probes(&self, now: Instant) -> Vec<MirrorAddress> {
        let candidates = self.candidates.iter();
        let mut due: Vec<_> =
            candidates.filter(|(_, candidate)| candidate.next_probe_at <= Some(now)).collect();
        due.sort_by_key(|(address, candidate)| {
            (address.kind == MirrorKind::Relay, candidate.next_probe_at)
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
        let index = others.len().min(working_mirrors.len() + 2);
        others.truncate(MAX_ATTEMPT_COUNT);
        others.splice(index..index, directory_nodes.into_iter().take(MAX_ATTEMPT_COUNT));
        others
    }

    /// Returns the best `count` mirrors that are known to work. The `working_mirrors` stay unless
    /// another is clearly better.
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
        let best: Vec<_> = usable.take(count).map(|(address, _)| address.clone()).collect();
        // The key of a segment with a directory node is not deposited, so no exporter could read
        // the copy that another mirror starts in it. The relay leaves all directory nodes at once.
        let is_directory = |address: &MirrorAddress| address.kind == MirrorKind::Directory;
        let is_on_directory =
            working_mirrors.len() == count && working_mirrors.iter().all(is_directory);
        if is_on_directory && best.iter().any(is_directory) && !best.iter().all(is_directory) {
            return working_mirrors.to_vec();
        }
        best
    }

    fn rank_candidates(&self, working_mirrors: &[MirrorAddress]) -> Vec<(&MirrorAddress, Rank)> {
        let rank_candidate = |address: &MirrorAddress, candidate: &Candidate| {
            let (is_new, offer) = (!working_mirrors.contains(address), candidate.offer.as_ref());
            let round_trip =
                candidate.round_trip.unwrap_or(Duration::MAX) / if is_new { 1 } else { 2 };
            let is_refused = offer.is_some_and(|offer| self.check_offer(offer).is_err());
            Rank {
                is_unusable: is_new && (candidate.failure_count > 0 || is_refused),
                is_nearly_full: is_refused
                    || offer.is_some_and(|offer| offer.available_bytes < offer.stored_bytes / 8),
                kind: address.kind,
                is_on_own_host: get_host(&address.address) == self.own_host,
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

fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

pub(crate) const MAX_CANDIDATE_COUNT: usize = 1024;
const MAX_ATTEMPT_COUNT: usize = 8;
const MIN_AVAILABLE_BYTES: u64 = 1 << 20;
/// All shorter round trips rank alike.
const NEAR_ROUND_TRIP: Duration = Duration::from_millis(4);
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
        placement.record_offer(
            &address,
            offer,
            Duration::from_millis(round_trip_ms),
            Instant::now(),
        );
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
        let expected = [
            (MirrorKind::Standalone, "standalone:1", 90),
            (MirrorKind::Relay, "near:1", 10),
            (MirrorKind::Relay, "far:1", 80),
            (MirrorKind::Relay, "own:2", 1),
            (MirrorKind::Directory, "directory:1", 1),
        ]
        .map(|(kind, address, round_trip_ms)| {
            add_candidate(placement, kind, address, round_trip_ms, |_| {})
        });
        assert_eq!(placement.select_best(&[], 10), expected);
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
