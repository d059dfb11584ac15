//! The parameters of a run. Each seed enables a different subset of behaviors and faults, which
//! reaches states that a uniform mix rarely does.

use std::time::Duration;

use rand::Rng;
use vireo_core::Config;

use super::devices::{ACTION_WEIGHTS, Action};
use super::faults::{FAULT_KINDS, FaultKind};
use crate::fixtures::create_relay_id;

#[derive(Debug)]
pub struct Profile {
    pub relay_count: usize,
    pub account_count: usize,
    /// The settings of relay 0; the others differ in their id only.
    pub config: Config,
    /// Faults end at this time; zero in a run without faults.
    pub fault_duration: Duration,
    /// Devices start nothing new from this time.
    pub load_duration: Duration,
    pub lease_duration: Duration,
    pub max_action_interval_ms: u64,
    pub max_fault_interval_ms: u64,
    pub max_latency_ms: u64,
    /// The probability, for each packet, of each of: loss, duplication, long delay, a replay.
    pub packet_fault_probability: f64,
    /// The credit window of each link. The small ones allow one and four deliveries.
    pub window_bytes: u64,
    /// Whether silence on a link starts a failover dial.
    pub are_peers_replicated: bool,
    /// If false, devices pipeline without `after`, so that their submits overtake each other.
    pub is_after_used: bool,
    /// The enabled actions, each repeated according to its weight.
    pub actions: Vec<Action>,
    pub fault_kinds: Vec<FaultKind>,
}

impl Profile {
    pub fn generate(random: &mut impl Rng) -> Self {
        let defaults = Config::new(
            create_relay_id(0),
            Duration::from_secs(choose_value(random, [1, 3, 3, 10, 30, 100])),
        );
        let fault_duration =
            Duration::from_secs(choose_value(random, [0, 15, 30, 30, 60, 60, 120, 120]));
        let mut config = Config {
            timeline_retention: Duration::from_secs(choose_value(random, [0, 5, 60])),
            chunk_bytes: choose_value(random, [1500, 6000, defaults.chunk_bytes]),
            ..defaults
        };
        if config.chunk_bytes < defaults.chunk_bytes {
            // The small sizes hold about one and four accounts.
            config.account_cache_bytes = config.chunk_bytes;
        }
        if !fault_duration.is_zero() && random.random_bool(0.15) {
            (config.max_timeline_bytes, config.max_outbox_bytes) =
                (crate::fixtures::SMALL_TIMELINE_QUOTA, 1000);
            config.max_flow_records = 3;
        }
        let mut actions = vec![Action::Send; 30];
        for (action, weight, probability) in ACTION_WEIGHTS {
            actions.extend(std::iter::repeat_n(
                action,
                if random.random_bool(probability) { weight } else { 0 },
            ));
        }
        Self {
            relay_count: random.random_range(2..=4),
            account_count: random.random_range(2..=4),
            config,
            fault_duration,
            load_duration: fault_duration.max(Duration::from_secs(20)),
            lease_duration: Duration::from_secs(choose_value(random, [8, 20, 60])),
            max_action_interval_ms: choose_value(random, [300, 1000, 3000]),
            max_fault_interval_ms: choose_value(random, [2000, 8000, 30_000]),
            max_latency_ms: choose_value(random, [2, 40, 300]),
            packet_fault_probability: choose_value(random, [0.0, 0.02, 0.1, 0.25]),
            window_bytes: choose_value(random, [1 << 20, 1 << 20, 4, 700]),
            are_peers_replicated: random.random(),
            is_after_used: random.random_bool(0.6),
            actions,
            fault_kinds: FAULT_KINDS
                .iter()
                .filter(|(_, probability)| random.random_bool(*probability))
                .map(|(kind, _)| *kind)
                .collect(),
        }
    }
}

pub fn choose_value<T: Copy, const N: usize>(random: &mut impl Rng, values: [T; N]) -> T {
    values[random.random_range(0..N)]
}
