//! Exports and returns hold under faults, and each of their conditions is necessary.

use clap::ValueEnum;
use rayon::prelude::*;
use vireo_sim::{TakeoverCondition, run_takeover_seed};

#[test]
fn seeded_walks_keep_one_home_and_every_message() {
    let run_seed =
        |seed| run_takeover_seed(seed, None).err().map(|trace| format!("seed {seed}: {trace}"));
    let failure = (0..200).into_par_iter().find_map_first(run_seed);
    assert!(failure.is_none(), "{}", failure.unwrap());
}

#[test]
fn removing_any_condition_gives_a_violation() {
    for &condition in TakeoverCondition::value_variants() {
        let has_violation = (0..2000).any(|seed| run_takeover_seed(seed, Some(condition)).is_err());
        assert!(has_violation, "no seed fails without {condition:?}");
    }
}
