//! The mirror rules hold under faults, and each of their conditions is necessary.

use clap::ValueEnum;
use rayon::prelude::*;
use vireo_sim::{Condition, MirrorBounds, check_mirror_model, run_mirror_seed};

#[test]
fn seeded_walks_lose_nothing_and_return_to_service() {
    let failure =
        (0..4000).into_par_iter().find_map_first(|seed| run_mirror_seed(seed, None).err());
    assert!(failure.is_none(), "{}", failure.unwrap());
}

#[test]
fn reboots_without_the_directory_lose_no_commit() {
    let failure = (6000..7000).into_par_iter().find_map_first(|seed| {
        run_mirror_seed(seed, None).err().map(|trace| format!("seed {seed}: {trace}"))
    });
    assert!(failure.is_none(), "{}", failure.unwrap());
}

#[test]
fn removing_any_condition_gives_a_violation() {
    // These have scripted tests in the library.
    let scripted = [
        Condition::FenceBeforeRestore,
        Condition::BarrierRoundTrip,
        Condition::KeepCompletedParts,
        Condition::KeepDamagedSegment,
        Condition::KeepReleasedForLaterSegment,
        Condition::AnswersBeforeMissing,
    ];
    // These need restart records, which only the walks from seed 2000 on have.
    let resumption = [
        Condition::ResumeAtSentTail,
        Condition::ResumeAfterCopy,
        Condition::NoResumptionAfterProposal,
        Condition::ResumeWithCurrentDisk,
        Condition::ResumeOnlyUnsealed,
    ];
    let reboot = [
        Condition::ReopenWithNewHandle,
        Condition::ReopenAtLongestLog,
        Condition::ReopenOnlyUnsealed,
        Condition::ReopenWithSyncedLog,
    ];
    let conditions = Condition::value_variants().iter();
    for &condition in conditions.filter(|item| !scripted.contains(item)) {
        let mut seeds = match condition {
            _ if reboot.contains(&condition) => 6000..8000,
            _ if resumption.contains(&condition) => 2000..4000,
            _ => 0..2000,
        };
        let has_violation = seeds.any(|seed| run_mirror_seed(seed, Some(condition)).is_err());
        assert!(has_violation, "no seed fails without {condition:?}");
    }
}

#[test]
fn exhaustive_search_finds_a_violation_only_without_a_condition() {
    let bounds = MirrorBounds {
        mirror_count: 2,
        segment_mirror_count: 1,
        quorum: 1,
        entry_count: 2,
        segment_count: 1,
        mirror_restart_count: 1,
        snapshot_count: 0,
        fence_count: 1,
        store_fault_count: 0,
        takeover_count: 0,
        resumption_count: 0,
        reboot_count: 0,
        catch_up: false,
        without: None,
    };
    check_mirror_model(bounds).unwrap_or_else(|trace| panic!("{trace}"));
    check_mirror_model(MirrorBounds { without: Some(Condition::Seal), ..bounds }).unwrap_err();
}
