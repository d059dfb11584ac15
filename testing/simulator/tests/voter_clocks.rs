//! The directory's time stays right while one voter's clock steps and another voter is down.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_directory_core::VoterClocks;
use vireo_protocol::Timestamp;

#[test]
fn minority_of_wrong_clocks_never_moves_the_time() {
    for seed in 0..SEED_COUNT {
        assert!(is_time_right(seed, None), "seed {seed}");
    }
}

#[test]
fn removing_any_rule_gives_a_wrong_time() {
    for mutant in [Mutant::OwnClockOnly, Mutant::ForgetsSilentVoters] {
        assert!((0..SEED_COUNT).any(|seed| !is_time_right(seed, Some(mutant))), "{mutant:?}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutant {
    OwnClockOnly,
    ForgetsSilentVoters,
}

/// Voter 0 computes the time. Of two voters, it may be the one that steps.
fn is_time_right(seed: u64, mutant: Option<Mutant>) -> bool {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let voter_count = random.random_range(2..=5);
    let faulty_count = usize::max(1, (voter_count - 1) / 2);
    let faulty = rand::seq::index::sample(random, voter_count, faulty_count).into_vec();
    let (mut clocks, mut offsets_ms) = (VoterClocks::default(), vec![0; voter_count]);
    (0..200).all(|second| {
        let uptime = Duration::from_secs(second);
        if second > 0 && random.random_bool(0.1) {
            offsets_ms[faulty[random.random_range(0..faulty_count)]] =
                random.random_range(-24..=24) * 3_600_000;
        }
        let time = START_TIME + uptime;
        let read_clock = |index: usize| Timestamp(time.0.wrapping_add_signed(offsets_ms[index]));
        let mut answering = Vec::new();
        for index in (1..voter_count).filter(|_| mutant != Some(Mutant::OwnClockOnly)) {
            if second == 0 || random.random() {
                clocks.record_time(index.to_string(), read_clock(index), uptime);
                answering.push(index.to_string());
            }
        }
        if mutant == Some(Mutant::ForgetsSilentVoters) {
            clocks.retain_voters(&answering);
        }
        clocks.compute_median(read_clock(0), uptime) == time
    })
}

const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
const SEED_COUNT: u64 = 500;
