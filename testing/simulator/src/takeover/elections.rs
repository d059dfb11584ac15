//! A claim waits for the lease of a home that is cut off, while the directory keeps electing leaders.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::Input;

use super::TakeoverCondition;
use super::world::World;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<TakeoverCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), without);
    let route = world.read_register(create_account_id(0)).route.recover_at(create_relay_id(2));
    let placement = create_initial_placement(route);
    world.is_silent = true;
    world.run_node(2, Some(Input::Place { request_id: 0, placement, settings: None }));
    while world.time < RECOVERY_TIMEOUT {
        for _ in 0..world.random.random_range(4..16) {
            world.advance_time();
            if world.lacks(TakeoverCondition::ContinueClaimWait) {
                world.term_start_time = world.time;
            }
            world.deliver_all_packets();
            world.check_safety()?;
        }
        world.restart_directory(world.directory_state.clone());
        if world.lacks(TakeoverCondition::CountTimeOnce) {
            world.term_start_time = Duration::ZERO;
        }
    }
    match world.nodes[2].get_served_route(route.account) {
        Some(_) => Ok(()),
        None => Err("the claim has not committed after two leases".into()),
    }
}

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
