//! A restore loses moves from relay 0 to relay 2 that relay 0 has not learned of.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_protocol::directory::Admission;
use vireo_protocol::{CommittedRoute, PeerMessage};

use super::actions::Action;
use super::repair::{READABLE, RepairCondition};
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let scenarios = [World::lose_move, World::lose_takeover, World::replay_lost_route];
    scenarios.into_iter().try_for_each(|run_scenario| {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
        world.repair.without = without;
        world.run_transaction(|transaction| transaction.start_term(Some(0), false));
        for _ in 0..8 {
            world.apply_action(Action::SetPolicy);
            world.apply_action(Action::SubmitMessage);
        }
        world.deliver_all_packets();
        world.repair.backups.push(world.directory_state.clone());
        run_scenario(&mut world)
    })
}

impl World {
    fn lose_move(&mut self) -> Result<(), String> {
        let route = self.commit_move();
        self.deliver_until(|world| world.nodes[NEW_HOME].get_served_route(route.account).is_some());
        if self.random.random() {
            self.restart_relay(0);
        }
        self.stopped_relay = Some(NEW_HOME);
        self.restore_and_repair(&[]);
        self.check_old_copies()
    }

    fn lose_takeover(&mut self) -> Result<(), String> {
        self.is_silent = true;
        self.run_takeover()?;
        // The exporter's record may lack the last moves, which only a lost destination makes final.
        let is_lost = self.nodes.len() > EXPORT && self.random.random();
        let is_recorded = is_lost && !self.omits(RepairCondition::ReportExportedRoutes);
        let routes = if is_recorded { self.list_routes(EXPORT) } else { Vec::new() };
        self.nodes.truncate(RELAY_COUNT);
        self.stopped_relay = Some(NEW_HOME);
        self.restore_and_repair(&routes);
        if is_lost {
            self.run_transaction(|transaction| {
                transaction.set_admission(create_relay_id(NEW_HOME), Admission::Decommissioned)
            });
        }
        self.restart_relay(0);
        self.send_report(0);
        self.finish_return();
        if is_lost { self.run_beside_stopped_home() } else { self.check_old_copies() }
    }

    /// Neither home has learned of the route, but relay 1 has read it.
    fn replay_lost_route(&mut self) -> Result<(), String> {
        let message = PeerMessage::RouteUpdate(self.commit_move());
        self.restore_and_repair(&[]);
        let source = if self.omits(RepairCondition::ConfirmRouteUpdates) { NEW_HOME } else { 1 };
        self.deliver_packet(Packet::Message { source, target: 0, message });
        self.check_liveness()
    }

    /// Returns before any relay has the directory's answer.
    pub(super) fn commit_move(&mut self) -> CommittedRoute {
        let account = create_account_id(0);
        let input = self.create_placement(account, NEW_HOME);
        self.run_node(NEW_HOME, Some(input));
        self.deliver_until(|world| world.read_register(account).route.version > 1);
        self.read_register(account).route
    }

    fn deliver_until(&mut self, is_done: impl Fn(&mut Self) -> bool) {
        while !is_done(self) {
            let packet = self.packets.remove(0);
            self.deliver_packet(packet);
        }
    }

    /// Forces a bootstrap from the backup, and skips the relays that are not running.
    pub(super) fn restore_and_repair(&mut self, exported_routes: &[CommittedRoute]) {
        self.packets.clear();
        self.restart_directory(self.repair.backups[0].clone());
        self.run_transaction(|transaction| transaction.start_term(Some(1), true));
        let running = usize::from(self.is_silent)..self.stopped_relay.unwrap_or(RELAY_COUNT);
        while let Some(status) =
            self.run_transaction(|transaction| transaction.read_repair_status()).expect(READABLE)
        {
            self.restore_routes(EXPORTER, exported_routes.to_vec());
            running.clone().for_each(|index| _ = self.send_report(index));
            self.run_transaction(|transaction| transaction.end_repair_stage(status.report));
        }
        running.for_each(|index| _ = self.compare_accounts(index));
    }

    fn run_beside_stopped_home(&mut self) -> Result<(), String> {
        for _ in 0..self.random.random_range(1..40) {
            self.advance_time();
            self.apply_action(Action::SubmitMessage);
            self.deliver_all_packets();
            for account in (0..ACCOUNT_COUNT).map(create_account_id) {
                let is_active =
                    |index: usize| self.nodes[index].get_served_route(account).is_some();
                if [0, NEW_HOME].into_iter().all(is_active) && self.can_serve(0) {
                    return Err(format!("relay 0 serves an older copy of {account}"));
                }
            }
        }
        Ok(())
    }

    /// Checks that relay 0 serves no older copy, and that nothing is lost once the new home starts.
    fn check_old_copies(&mut self) -> Result<(), String> {
        self.run_beside_stopped_home()?;
        self.stopped_relay = None;
        self.restart_relay(NEW_HOME);
        self.send_report(NEW_HOME);
        (0..RELAY_COUNT).for_each(|index| _ = self.compare_accounts(index));
        self.advance_time();
        self.check_liveness()
    }
}

pub(super) const NEW_HOME: usize = 2;
