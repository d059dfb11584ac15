//! Operators, who suspend, block and erase accounts at random.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::{AdminQuery, Input, Restriction};

use super::profile::{Profile, choose_value};
use super::{Event, Simulation};
use crate::checker::CheckResult;
use crate::fixtures::{create_account_id, create_relay_id};

/// They have their own random numbers, so that a seed without them runs as if they did not exist.
pub struct Operators {
    random: Xoshiro256PlusPlus,
    max_interval_ms: u64,
    erasure_probability: f64,
}

impl Operators {
    /// Returns the operators of a quarter of the seeds, and shortens their retention in `profile`.
    pub fn generate(seed: u64, profile: &mut Profile) -> Option<Self> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
        random.random_bool(0.25).then(|| {
            profile.config.closed_account_retention = Duration::from_secs(3);
            Self {
                max_interval_ms: choose_value(&mut random, [1000, 6000]),
                erasure_probability: choose_value(&mut random, [0.0, 0.1, 0.3]),
                random,
            }
        })
    }
}

impl Simulation {
    /// Makes one decision at one relay. After the load, every restriction is lifted.
    pub(super) fn run_operator_step(&mut self) -> CheckResult {
        let Some(Operators { random, max_interval_ms, erasure_probability }) = &mut self.operators
        else {
            return Ok(());
        };
        let interval = Duration::from_millis(random.random_range(0..=*max_interval_ms));
        let index = random.random_range(0..self.relays.len());
        let account = create_account_id(random.random_range(0..self.profile.account_count));
        let peer_index = (index + random.random_range(1..self.relays.len())) % self.relays.len();
        let restriction = choose_value(
            random,
            [
                Restriction::Suspended(account),
                Restriction::QueueCancelled(account),
                Restriction::AccountBlocked(account),
                Restriction::RelayBlocked(create_relay_id(peer_index)),
            ],
        );
        let query = match random.random_bool(*erasure_probability) {
            true => AdminQuery::EraseAccount(account),
            false => AdminQuery::ApplyRetention { after: None },
        };
        let is_over = self.time >= self.profile.load_duration;
        let is_restricted = |index: &usize| {
            self.is_running(*index)
                && self.relays[*index].node.config.restrictions.iter().next().is_some()
        };
        if !is_over {
            let node = &self.relays[index].node;
            let current = BTreeSet::from_iter(node.config.restrictions.iter());
            self.set_restrictions(index, &current ^ &BTreeSet::from([restriction]))?;
            self.run_relay(index, &[Input::Admin { request_id: 0, query }])?;
        } else if let Some(index) = (0..self.relays.len()).find(is_restricted) {
            self.set_restrictions(index, BTreeSet::new())?;
        } else {
            return Ok(());
        }
        self.schedule_event(interval, Event::RunOperatorStep);
        Ok(())
    }

    fn set_restrictions(
        &mut self,
        index: usize,
        restrictions: BTreeSet<Restriction>,
    ) -> CheckResult {
        if !self.is_running(index) {
            return Ok(());
        }
        let inputs = self.relays[index].node.set_restrictions(restrictions.into_iter().collect());
        self.run_relay(index, &inputs)
    }
}
