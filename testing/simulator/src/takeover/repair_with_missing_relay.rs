//! A repair waits for a relay that runs but does not reach the directory, and decides meanwhile.
//!
//! Each account must keep one home and every message, and the other relays' accounts must be able
//! to register and to move.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::Input;
use vireo_protocol::directory::FinishEarlyReport;
use vireo_protocol::{AccountId, Route};

use super::repair::RepairCondition;
use super::unconfirmed_history::REPEATED_ACCOUNT;
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
    world.repair.without = without;
    world.run_transaction(|transaction| transaction.start_term(Some(0), false));
    world.repair.backups.push(world.directory_state.clone());
    let repeated = create_account_id(REPEATED_ACCOUNT);
    world.request_registration(repeated, MISSING);
    // The first account has moved since the backup. The move of the second is in any of its steps.
    let [moved, moving] = [0, 1].map(create_account_id);
    world.request_move(moved, 1);
    world.run_seconds(3)?;
    let destination = world.random.random_range(1..RELAY_COUNT);
    world.request_move(moving, destination);
    for _ in 0..world.random.random_range(0..14) {
        std::mem::take(&mut world.packets)
            .into_iter()
            .for_each(|packet| world.deliver_packet(packet));
    }
    world.packets.retain(|packet| !matches!(packet, Packet::Message { .. }));
    // The limit that no home has stored a route is documented.
    if world.restore_backup().is_none() {
        return Ok(());
    }
    world.repair.is_cut_off[MISSING] = true;
    world.run_seconds(4)?;
    for index in 0..MISSING {
        world.send_report(index);
        world.report_routes_early(index);
    }
    world.request_registration(repeated, 0);
    world.run_seconds(2)?;
    if [0, MISSING].iter().all(|&index| world.nodes[index].get_served_route(repeated).is_some()) {
        return Err(format!("two relays have registered {repeated}"));
    }
    if world.random.random() {
        world.check_decisions(moved)?;
    }
    world.run_walk()?;
    world.repair.is_cut_off[MISSING] = false;
    world.complete_repair()?;
    world.check_liveness()
}

impl World {
    fn request_move(&mut self, account: AccountId, relay: usize) {
        let placement = self.create_placement(account, relay);
        self.run_node(relay, Some(placement));
    }

    fn request_registration(&mut self, account: AccountId, relay: usize) {
        let placement = create_initial_placement(Route::new(account, create_relay_id(relay)));
        self.run_node(relay, Some(Input::Place { request_id: 0, placement, settings: None }));
    }

    fn run_seconds(&mut self, second_count: usize) -> Result<(), String> {
        (0..second_count).try_for_each(|_| {
            self.advance_time();
            self.deliver_all_packets();
            self.check_exclusive_service()
        })
    }

    fn report_routes_early(&mut self, index: usize) {
        if !self.omits(RepairCondition::ReportRoutesEarly) {
            let routes = self.list_routes(index);
            self.restore_routes(index, routes);
        }
        let request = FinishEarlyReport { generation: self.issue_receipt().get_generation() };
        if !self.omits(RepairCondition::DecideDuringRepair) {
            self.run_transaction(|transaction| {
                transaction.finish_early_report(create_relay_id(index), request)
            });
        }
    }

    /// Moves `account` from relay 1 to relay 0, and registers a new one there.
    fn check_decisions(&mut self, account: AccountId) -> Result<(), String> {
        let new_account = create_account_id(ACCOUNT_COUNT);
        self.request_registration(new_account, 0);
        let route = self.nodes[1].get_served_route(account).ok_or("the first move has failed")?;
        let placement = create_move(route.move_to(create_relay_id(0)));
        self.run_node(0, Some(Input::Place { request_id: 0, placement, settings: None }));
        self.run_seconds(5)?;
        match [account, new_account].map(|account| self.nodes[0].get_served_route(account)) {
            [Some(_), Some(_)] if self.is_repairing() => Ok(()),
            routes => {
                Err(format!("relay 0 serves {routes:?} during the repair, expected two routes"))
            }
        }
    }
}

const MISSING: usize = 2;
