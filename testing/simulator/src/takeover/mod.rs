//! Checks exports and returns by seeded walks over the production partitions and directory rules.
//!
//! Relay 0 is taken over and returns repeatedly, and relay 1 exports it, while three accounts send
//! messages, move, hop and recover. The mirrors are reduced to what `crate::mirror` checks: a sealed
//! relay confirms nothing, and the export holds every confirmed commit and perhaps one more.

mod absent_home;
mod actions;
mod checks;
mod disk_copies;
mod elections;
mod late_changes;
mod lost_rows;
mod repair;
mod repair_with_missing_relay;
mod revoked_relay;
mod stopped_destination;
mod unconfirmed_history;
mod world;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::actions::ACTION_WEIGHTS;
pub use self::repair::{RepairCondition, run_repair_seed};
use self::world::World;

/// A condition of a takeover. The simulation removes one by falsifying the input that it depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TakeoverCondition {
    /// The relay is sealed before its accounts are exported or recovered.
    SealBeforeExport,
    /// A relay that is taken over cannot continue on other mirrors.
    TakeoverBlocksSwitch,
    /// An exporter's release is valid only in its epoch.
    ReleaseEpoch,
    /// A destination discards an import whose epoch has passed.
    DiscardVoidImport,
    /// It reads the route and the epoch in one snapshot.
    RegisterSnapshot,
    /// An exporter commits no route to the relay.
    ExporterCommitsNoRoute,
    /// A returning relay commits the departures.
    CommitDepartures,
    /// It does not use its earlier lease before that.
    SuspendLease,
    /// A departure spares copies of a later route.
    DepartureRank,
    /// A relay that cannot commit reports that it is running.
    LivenessReport,
    /// A recovery from a silent home waits for its return or its export.
    ClaimDelay,
    /// A new leader continues the wait of a claim.
    ContinueClaimWait,
    /// That wait counts no time twice.
    CountTimeOnce,
    /// The refused requests of a revoked relay delay a declaration of its loss.
    DelayLoss,
    /// An admission cancels that declaration.
    CancelLoss,
}

/// Runs the walk of `seed` under faults, then ends the faults and checks that every account is
/// served with all its messages. An error lists the actions and the violated property.
pub fn run_takeover_seed(seed: u64, without: Option<TakeoverCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), without);
    // Each seed favors other actions, so that some seeds delay one kind for long.
    let weights =
        ACTION_WEIGHTS.map(|(action, weight)| (action, weight << world.random.random_range(0..4)));
    let mut trace = Vec::new();
    let result = (0..WALK_STEP_COUNT).try_for_each(|_| {
        let (action, _) = *weights
            .choose_weighted(&mut world.random, |(_, weight)| *weight)
            .expect("the weights are positive");
        trace.push(action);
        world.apply_action(action);
        world.check_safety()
    });
    result
        .and_then(|()| world.check_liveness())
        .map_err(|violation| format!("{trace:?}\n{violation}"))?;
    revoked_relay::run_seed(seed, without)?;
    elections::run_seed(seed, without)
}

const WALK_STEP_COUNT: usize = 1500;

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vireo_core::Input;

    use super::*;
    use crate::fixtures::*;

    #[test]
    fn deferred_claim_outlasts_restarts_and_repeats_and_commits_without_an_export() {
        let (mut world, account) =
            (World::new(Xoshiro256PlusPlus::seed_from_u64(0), None), create_account_id(0));
        assert_eq!(world.read_claim_delay(account), None);
        (world.is_silent, world.is_sealed) = (true, true);
        // The lease ends after 30 s, and a suspended placement is retried every 30 s.
        for (second_count, expected_incarnation) in [(100, 1), (99, 1), (35, 2)] {
            world.request_move_or_recovery(account, 2, Duration::from_secs(200));
            world.restart_relay(2);
            for _ in 0..second_count {
                world.advance_time();
                world.deliver_all_packets();
            }
            assert_eq!(world.read_register(account).route.incarnation, expected_incarnation);
        }
        let route = world.read_register(account).route.route;
        assert_eq!(world.nodes[2].get_served_route(account), Some(route));
    }

    #[test]
    fn recovery_whose_claim_a_restore_loses_commits_without_another_request() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        let route = world.read_register(create_account_id(0)).route.recover_at(create_relay_id(2));
        world.repair.backups.push(world.directory_state.clone());
        (world.is_silent, world.is_sealed) = (true, true);
        let placement = create_initial_placement(route);
        world.run_node(2, Some(Input::Place { request_id: 0, placement, settings: None }));
        world.deliver_all_packets();
        assert!(world.read_register(route.account).claim.is_some());
        world.restore_and_repair();
        world.end_repair_without(0);
        assert!(world.read_register(route.account).claim.is_none());
        // The lease ends after 30 s.
        for _ in 0..40 {
            world.advance_time();
            world.deliver_all_packets();
        }
        assert_eq!(world.nodes[2].get_served_route(route.account), Some(route));
    }

    #[test]
    fn home_that_has_recorded_a_lost_claim_lets_the_next_recovery_commit_at_once() {
        for new_home in [0, 1] {
            let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
            let route = world.read_register(create_account_id(0)).route;
            let request_recovery = |world: &mut World, index| {
                let placement = create_initial_placement(route.recover_at(create_relay_id(index)));
                world.run_node(
                    index,
                    Some(Input::Place { request_id: 0, placement, settings: None }),
                );
                world.deliver_all_packets();
                world.advance_time();
            };
            world.repair.backups.push(world.directory_state.clone());
            request_recovery(&mut world, 2);
            world.stopped_relay = Some(2);
            world.restore_and_repair();
            world.end_repair_without(2);
            assert_eq!(world.nodes[0].get_served_route(route.account), None);
            request_recovery(&mut world, new_home);
            for _ in 0..2 {
                world.advance_time();
                world.deliver_all_packets();
            }
            let served = world.nodes[new_home].get_served_route(route.account);
            assert_eq!(served, Some(route.recover_at(create_relay_id(new_home))));
        }
    }

    #[test]
    fn renewal_that_an_export_overtakes_moves_the_account_back() {
        let (mut world, account) =
            (World::new(Xoshiro256PlusPlus::seed_from_u64(0), None), create_account_id(0));
        let route = world.read_register(account).route.route;
        let (device, request) = (create_device_id(0), create_policy_request(route));
        world.run_node(0, Some(Input::Request { request_id: 0, account, device, request }));
        let renewal = route.move_to(route.home);
        world.run_node(
            0,
            Some(Input::Place { request_id: 0, placement: create_move(renewal), settings: None }),
        );
        world.is_silent = true;
        (0..5).for_each(|_| world.advance_time());
        world.start_export(account).unwrap();
        world.offer_account(account, 2);
        let wait_for_route = |world: &mut World| {
            for _ in 0..5 {
                world.advance_time();
                world.deliver_all_packets();
            }
            world.read_register(account).route.route
        };
        assert_eq!(wait_for_route(&mut world).home, create_relay_id(2));
        world.restart_relay(0);
        world.finish_return().unwrap();
        assert_eq!(wait_for_route(&mut world), renewal);
    }
}
