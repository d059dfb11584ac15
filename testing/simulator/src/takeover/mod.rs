//! Checks exports and returns by seeded walks over the production partitions and directory rules.
//!
//! Relay 0 is taken over and returns repeatedly, and relay 1 exports it, while three accounts send
//! messages, move, hop and recover. The mirrors are reduced to what `crate::mirror` checks: a sealed
//! relay confirms nothing, and the export holds every confirmed commit and perhaps one more.

mod actions;
mod checks;
mod world;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::actions::ACTION_WEIGHTS;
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
        world.check_single_home()
    });
    result
        .and_then(|()| world.check_liveness())
        .map_err(|violation| format!("{trace:?}\n{violation}"))
}

const WALK_STEP_COUNT: usize = 1500;
