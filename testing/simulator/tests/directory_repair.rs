//! A restored directory is repaired under faults, and each condition of the repair is necessary.

use clap::ValueEnum;
use rayon::prelude::*;
use vireo_sim::{RepairCondition, run_repair_seed};

#[test]
fn restores_keep_one_home_every_message_and_each_revocation() {
    let run_seed =
        |seed| run_repair_seed(seed, None).err().map(|trace| format!("seed {seed}: {trace}"));
    let failure = (0..200).into_par_iter().find_map_first(run_seed);
    assert!(failure.is_none(), "{}", failure.unwrap());
}

#[test]
fn removing_any_condition_gives_a_violation() {
    for &condition in RepairCondition::value_variants() {
        let has_violation = (0..2000).into_par_iter().by_exponential_blocks().any(|seed: u32| {
            let seed = u64::from(seed);
            run_repair_seed(seed, Some(condition)).is_err() && run_repair_seed(seed, None).is_ok()
        });
        assert!(has_violation, "no seed fails without {condition:?}");
    }
}
