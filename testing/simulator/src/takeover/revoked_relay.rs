//! One operator revokes a running relay and declares it lost, while others may admit it again.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_directory_core::{LOSS_DELAY, queries};
use vireo_protocol::directory::Admission;
use vireo_protocol::takeover::Loss;

use super::TakeoverCondition;
use super::repair::READABLE;
use super::world::*;
use crate::fixtures::create_relay_id;

/// The relay must be decommissioned exactly when a declaration has stood for the delay.
pub(super) fn run_seed(seed: u64, without: Option<TakeoverCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), without);
    let (relay, caller) = (create_relay_id(2), create_caller(2));
    let (mut admission, mut pending_time) = (Admission::Admitted, None::<Duration>);
    for _ in 0..STEP_COUNT {
        world.time += Duration::from_secs(1);
        if admission == Admission::Admitted || !world.lacks(TakeoverCondition::DelayLoss) {
            world.run_transaction(|transaction| transaction.renew_lease(caller, None));
        }
        let mut set_admission = |world: &mut World, new| {
            world.run_transaction(|transaction| transaction.set_admission(relay, new));
            admission = new;
        };
        match world.random.random_range(0..16) {
            0 => {
                if pending_time.take().is_none() || !world.lacks(TakeoverCondition::CancelLoss) {
                    set_admission(&mut world, Admission::Admitted);
                }
            }
            1 | 2 => set_admission(&mut world, Admission::Revoked),
            3..6 => {
                world.run_transaction(|transaction| {
                    transaction.declare_loss(relay, Loss::RelayAndMirrors)
                });
                pending_time =
                    pending_time.or((admission == Admission::Revoked).then_some(Duration::ZERO));
            }
            6 => world.restart_directory(world.directory_state.clone()),
            7 if admission == Admission::Revoked => {
                // The relay's own key changes nothing.
                world.run_transaction(|transaction| transaction.close_relay(relay));
                world.run_transaction(|transaction| transaction.report_liveness(relay));
                world.run_transaction(|transaction| transaction.decommission_relay(caller, None));
            }
            _ => {
                let elapsed = Duration::from_hours(world.random.random_range(0..6));
                world.run_transaction(|transaction| {
                    transaction.check_silence(Duration::MAX, elapsed)
                });
                pending_time = pending_time.map(|time| time + elapsed);
            }
        }
        let record = queries::read_relay(&mut world.directory_state, relay).expect(READABLE);
        let is_lost = record.is_some_and(|record| record.admission == Admission::Decommissioned);
        if is_lost != (pending_time >= Some(LOSS_DELAY)) {
            return Err(format!(
                "is_lost is {is_lost} after a declaration of age {pending_time:?}"
            ));
        } else if is_lost {
            break;
        }
    }
    Ok(())
}

const STEP_COUNT: usize = 100;
