//! The simulator passes on the production code and fails on every mutant.

use vireo_core::Mutant;
use vireo_sim::{Options, Property, find_violation, run_campaign, run_seed};

#[test]
fn fixed_seeds_pass_and_fire_every_rule() {
    let report = run_campaign(0..4000, Options::default());
    assert_eq!(report.failures, []);
    assert_eq!(report.list_unfired_rules(), []);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let outcome = run_seed(seed, Options::default());
        assert_eq!(outcome, run_seed(seed, Options::default()));
        assert_ne!(outcome.state_hash, run_seed(seed + 1, Options::default()).state_hash);
    }
}

#[test]
#[cfg(debug_assertions)]
fn every_mutant_is_caught() {
    use Property::{
        AccountControl, ExactlyOnce, Idempotency, Liveness, LosslessMove, Order, SingleHome,
    };
    for &mutant in Mutant::ALL.iter().filter(|mutant| !Mutant::NEEDING_MODEL.contains(mutant)) {
        let expected_properties: &[Property] = match mutant {
            Mutant::UnfenceOnTimeout
            | Mutant::BarrierOvertakesClaims
            | Mutant::TrustUnconfirmedSender => &[SingleHome],
            Mutant::CacheUncommittedRoute => &[Liveness, ExactlyOnce],
            Mutant::MoveOmitsKeyRecords => &[LosslessMove, Idempotency],
            Mutant::ExportWithoutOffer | Mutant::HopOutranksOwnRoute => &[AccountControl],
            // Only the model has outdated routes.
            Mutant::NoDestinationProbe => continue,
            Mutant::KeepOvertakenImport => &[Liveness],
            // The relay reports the missing body as damage, which the simulator has not injected.
            Mutant::DeleteSharedBodyEarly => &[Property::NoPanic],
            Mutant::MoveOmitsLastKey => &[ExactlyOnce, Order],
            Mutant::ReplyBeforeSync => &[ExactlyOnce, Idempotency, Order, SingleHome, LosslessMove],
            _ => &[ExactlyOnce],
        };
        let options = Options { mutant: Some(mutant), ..Options::default() };
        let violation = find_violation(0..20_000, options, expected_properties);
        println!("{mutant}: {violation:?}");
        assert!(violation.is_some(), "{mutant} violates none of {expected_properties:?}");
    }
}

#[test]
#[cfg(not(debug_assertions))]
fn a_release_build_contains_no_mutant() {
    // The simulated runtime, not the core, applies these.
    let runtime_mutants = [Mutant::ReplyBeforeSync, Mutant::BarrierOvertakesClaims];
    for &mutant in Mutant::ALL.iter().filter(|mutant| !runtime_mutants.contains(mutant)) {
        let options = Options { mutant: Some(mutant), ..Options::default() };
        assert_eq!(find_violation(0..500, options, &[Property::ExactlyOnce]), None);
        assert!(
            (0..50).all(|seed| run_seed(seed, options) == run_seed(seed, Options::default())),
            "{mutant}"
        );
    }
}
