//! All nodes of the directory restart, from current or old disks, and most witnesses stay missing.
//!
//! Each account must keep one home in either case. With current disks, no fence between two relays
//! that reach the directory may last.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::AccountState;
use vireo_directory_core::queries;
use vireo_protocol::directory::{AbortMoveTo, ExtendLease};
use vireo_protocol::{Register, RegisterOperation, Verified};

use super::actions::{ACTION_WEIGHTS, Action, create_receipt_update};
use super::repair::{READABLE, RepairCondition};
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
    world.repair.without = without;
    let is_copy = world.random.random_bool(0.75);
    // A move from relay 0 is in any of its steps when the disks are copied.
    let (account, destination) = (create_account_id(0), world.random.random_range(1..RELAY_COUNT));
    let placement = world.create_placement(account, destination);
    world.run_node(destination, Some(placement));
    for _ in 0..world.random.random_range(0..12) {
        std::mem::take(&mut world.packets)
            .into_iter()
            .for_each(|packet| world.deliver_packet(packet));
    }
    let disks = world.directory_state.clone();
    if is_copy {
        // Only the relays that have missed the lost decisions reach the directory afterwards.
        world.repair.is_cut_off = [true, world.random.random(), world.random.random()];
        world.run_walk()?;
        if world.random.random() {
            world.run_takeover_of_cut_off_relay();
        }
        world.repair.is_cut_off = world.repair.is_cut_off.map(|is_cut_off| !is_cut_off);
    } else {
        world.repair.is_cut_off[RELAY_COUNT - destination] = true;
    }
    world.packets.retain(|packet| matches!(packet, Packet::Message { .. }));
    world.restart_directory(disks);
    world.run_transaction(|transaction| transaction.start_history_check());
    world.repair.is_unconfirmed = true;
    if is_copy {
        return world.run_walk();
    }
    // The destination either completes the move or has lost its import.
    if world.random.random() {
        world.packets.clear();
        world.restart_relay(destination);
    }
    for _ in 0..MAX_FENCE_SECONDS {
        world.advance_time();
        world.deliver_all_packets();
        world.check_safety()?;
    }
    let home = get_relay_index(world.read_register(account).route.home);
    let state = world.nodes[home].summarize_account(account).map(|summary| summary.state);
    match state == Some(AccountState::Active) && world.can_serve(home) {
        true => Ok(()),
        false => Err(format!("the account is {state:?} at relay {home}, expected service")),
    }
}

impl World {
    /// Sends the request of a relay whose renewal was refused.
    pub(super) fn extend_lease(&mut self, index: usize) -> Option<()> {
        (!self.repair.is_cut_off[index]).then_some(())?;
        let receipt = self.issue_receipt();
        self.receive_receipt(index, receipt);
        let is_suspended = index == 0 && self.is_suspended;
        let is_valid =
            self.time < self.lease_ends[index] || self.omits(RepairCondition::ExtendValidLeases);
        (is_valid && !is_suspended).then_some(())?;
        let renewal = self.request_extension(index)?;
        self.handle_renewal(index, renewal);
        Some(())
    }

    pub(super) fn apply_unconfirmed_operation(
        &mut self,
        index: usize,
        operation: RegisterOperation,
    ) -> Option<Register> {
        let is_reachable = index < RELAY_COUNT && !self.repair.is_cut_off[index];
        (is_reachable && !self.omits(RepairCondition::DecideContinuousMoves)).then_some(())?;
        let (caller, account) = (create_relay_id(index), operation.account());
        let route = queries::read_routes(&mut self.directory_state, &[account]).expect(READABLE)[0];
        let home = route.map_or(index, |route| get_relay_index(route.home));
        if self.omits(RepairCondition::ContinuousHome)
            || (self.omits(RepairCondition::CommitBeforeExtension)
                && !self.repair.is_cut_off[home]
                && self.time < self.lease_ends[home])
        {
            self.request_extension(home);
        }
        let result = if let RegisterOperation::AbortMove { rank, fence_epoch, .. } = operation {
            let destination = match self.omits(RepairCondition::ContinuousDestination) {
                true => caller,
                false => self.nodes[index].summarize_account(account)?.fence_destination?,
            };
            let request = AbortMoveTo { account, rank, fence_epoch, destination };
            self.run_transaction(|transaction| transaction.abort_move_to(caller, request))?
        } else if matches!(operation, RegisterOperation::Create(_))
            && (account != create_account_id(REPEATED_ACCOUNT)
                || self.omits(RepairCondition::OnlyFirstRoute))
        {
            let operation = Verified::assume(operation).into();
            self.run_transaction(|transaction| transaction.register_only_route(caller, operation))?
        } else {
            let operations = vec![Ok(Verified::assume(operation).into())];
            self.run_transaction(|transaction| {
                transaction.apply_unconfirmed_operations(caller, operations)
            })?
            .remove(0)
        };
        result.ok()?
    }

    fn request_extension(&mut self, index: usize) -> Option<vireo_protocol::directory::Renewal> {
        let (term_id, update) = (self.issue_receipt().term_id, create_receipt_update(index));
        let request = ExtendLease { term_id, update, has_all_receipts: true };
        self.run_transaction(|transaction| transaction.extend_lease(create_caller(index), request))
            .expect(READABLE)
    }

    /// Lets the exporter, if it reaches the directory, move the accounts of relay 0 to itself.
    fn run_takeover_of_cut_off_relay(&mut self) {
        (0..4).for_each(|_| self.advance_time());
        if self.start_export(create_account_id(0)).is_some() {
            for _ in 0..4 {
                self.drain_export(0);
                self.advance_time();
                self.deliver_all_packets();
            }
        }
    }

    /// Runs a walk without restarts of relay 0, in which time passes at a random rate.
    pub(super) fn run_walk(&mut self) -> Result<(), String> {
        let weights = ACTION_WEIGHTS.map(|(action, weight)| match action {
            Action::StopRenewals | Action::StallMirror | Action::StartExport => (action, 0),
            _ => (action, weight << self.random.random_range(0..4)),
        });
        for _ in 0..self.random.random_range(0..WALK_STEP_COUNT) {
            let choice = weights.choose_weighted(&mut self.random, |(_, weight)| *weight);
            self.apply_action(choice.expect("a weight is positive").0);
            self.check_exclusive_service()?;
        }
        Ok(())
    }
}

/// Its client signs a first route for each relay that it tries.
pub(super) const REPEATED_ACCOUNT: usize = ACCOUNT_COUNT + 1;
const WALK_STEP_COUNT: usize = 1000;
/// The bound of promise 5, which is also twice the lease.
const MAX_FENCE_SECONDS: usize = 60;
