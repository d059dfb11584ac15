//! A restore loses moves from relay 0 to relay 2 that relay 0 has not learned of.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::{AccountState, Input};
use vireo_directory_core::RELAY_CONTACT_TIMEOUT;
use vireo_protocol::{CommittedRoute, PeerMessage, Pull, PullReply, PullResult, Route};
use vireo_state::prefixes::directory::REPORTS;

use super::actions::Action;
use super::late_changes::build_relay_key;
use super::repair::{HOSTILE, RepairCondition};
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let scenarios = [
        World::lose_move,
        World::lose_takeover,
        World::replay_lost_route,
        World::lose_unwitnessed_recovery,
        World::lose_unwitnessed_takeover,
        World::take_over_only_witness,
        World::take_over_unfinished_import,
        World::return_during_takeover,
        World::omit_source,
        World::lose_source_of_new_account,
    ];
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
        self.restore_and_repair();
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
        self.restore_and_repair();
        self.restore_routes(EXPORTER, routes);
        if is_lost {
            self.declare_new_home_lost();
        }
        self.start_former_home();
        if is_lost { self.run_beside_stopped_home() } else { self.check_old_copies() }
    }

    fn lose_unwitnessed_recovery(&mut self) -> Result<(), String> {
        self.recover_without_witness();
        self.restore_and_repair();
        self.start_former_home();
        self.check_old_copies()
    }

    /// Recovers an account at relay 2 while no other relay runs, and stops relay 2.
    pub(super) fn recover_without_witness(&mut self) {
        (self.is_silent, self.stopped_relay) = (true, Some(EXPORTER));
        let route = self.read_register(create_account_id(ACCOUNT_COUNT - 1)).route;
        let placement = create_initial_placement(route.recover_at(create_relay_id(NEW_HOME)));
        self.run_node(NEW_HOME, Some(Input::Place { request_id: 0, placement, settings: None }));
        // No peer reaches relay 0.
        self.is_sealed = true;
        while self.nodes[NEW_HOME].get_served_route(route.account).is_none() {
            self.advance_time();
            self.deliver_all_packets();
        }
        self.stopped_relay = Some(NEW_HOME);
    }

    /// Relay 0 is cut off but keeps its lease, and no relay has stored the snapshot of its takeover. It switches
    /// its mirrors before the new home has reported its routes.
    fn lose_unwitnessed_takeover(&mut self) -> Result<(), String> {
        let evidence = self.repair.evidence.clone();
        self.is_silent = true;
        self.run_takeover()?;
        self.nodes.truncate(RELAY_COUNT);
        (self.repair.evidence, self.stopped_relay) = (evidence, Some(NEW_HOME));
        self.is_silent = false;
        self.restore_and_repair();
        self.send_report(NEW_HOME);
        self.run_transaction(|transaction| transaction.advance_repair());
        self.append_segment(self.mirror_epoch);
        self.send_report(0);
        self.check_old_copies()
    }

    /// An account has moved to relay 0 and got messages there. Its former home is still fenced.
    fn take_over_only_witness(&mut self) -> Result<(), String> {
        let account = self.commit_move().account;
        self.deliver_all_packets();
        self.advance_time();
        self.repair.backups[0] = self.directory_state.clone();
        let input = self.create_placement(account, 0);
        self.run_node(0, Some(input));
        self.deliver_until(|world| world.nodes[0].get_served_route(account).is_some());
        self.stopped_relay = Some(NEW_HOME);
        for _ in 0..8 {
            self.apply_action(Action::SubmitMessage);
            self.deliver_all_packets();
        }
        (self.stopped_relay, self.is_silent) = (None, true);
        self.restore_and_repair();
        self.take_over_former_home()?;
        self.check_liveness()
    }

    /// The fence cannot end by itself: for relay 2 and the directory, relay 0 may have the account.
    fn take_over_unfinished_import(&mut self) -> Result<(), String> {
        let account = self.commit_move().account;
        self.deliver_all_packets();
        let input = self.create_placement(account, 0);
        self.run_node(0, Some(input));
        self.deliver_until(|world| {
            let summary = world.nodes[NEW_HOME].summarize_account(account);
            summary.is_some_and(|summary| summary.state == AccountState::Fenced)
        });
        self.is_silent = true;
        self.restore_and_repair();
        self.take_over_former_home()?;
        self.check_liveness()
    }

    /// Relay 0 starts before or after the report of its exporter, and may stop again before its own.
    fn return_during_takeover(&mut self) -> Result<(), String> {
        self.run_beside_stopped_home()?;
        self.deliver_all_packets();
        self.is_silent = true;
        self.restore_and_repair();
        self.resolve_absence();
        if self.random.random() {
            self.resolve_absence();
        } else {
            let exporter = create_relay_id(EXPORTER);
            self.run_transaction(|transaction| transaction.list_repair_exports(exporter));
            self.run_transaction(|transaction| transaction.advance_repair());
        }
        self.read_takeover().exporter.ok_or("relay 0 has no exporter")?;
        self.restart_relay(0);
        if self.random.random() {
            self.is_silent = true;
            self.receive_evidence(EXPORTER);
            self.time += RELAY_CONTACT_TIMEOUT;
            self.take_over_former_home()?;
        } else {
            self.start_former_home();
        }
        self.check_liveness()
    }

    /// Only relay 0 has learned of the move, and has deleted its copy. The repair ends without it.
    fn omit_source(&mut self) -> Result<(), String> {
        let account = self.commit_move().account;
        self.stopped_relay = Some(NEW_HOME);
        while self.nodes[0].summarize_account(account).map(|summary| summary.state)
            != Some(AccountState::Departed)
        {
            self.advance_time();
            self.deliver_all_packets();
        }
        (self.stopped_relay, self.is_silent, self.is_sealed) = (None, true, true);
        self.restart_relay(NEW_HOME);
        self.restore_and_repair();
        self.end_repair_without(0);
        for _ in 0..self.random.random_range(1..40) {
            self.advance_time();
            if self.omits(RepairCondition::KeepVoidImports) {
                self.answer_pulls();
            }
            self.deliver_all_packets();
        }
        self.start_former_home();
        (0..RELAY_COUNT).for_each(|index| _ = self.compare_accounts(index));
        self.advance_time();
        self.check_liveness()
    }

    /// An account is newer than the backup, and its move is in any of its steps when its source is lost.
    fn lose_source_of_new_account(&mut self) -> Result<(), String> {
        let first_route = Route::new(create_account_id(ACCOUNT_COUNT), create_relay_id(NEW_HOME));
        let (account, place) = (first_route.account, |placement| {
            Some(Input::Place { request_id: 0, placement, settings: None })
        });
        self.run_node(NEW_HOME, place(create_initial_placement(first_route)));
        self.deliver_all_packets();
        let known_route = self.read_register(account).route;
        self.run_node(0, place(create_move(first_route.move_to(create_relay_id(0)))));
        for _ in 0..self.random.random_range(0..10) {
            std::mem::take(&mut self.packets)
                .into_iter()
                .for_each(|packet| self.deliver_packet(packet));
        }
        self.stopped_relay = Some(NEW_HOME);
        self.restore_and_repair();
        self.declare_new_home_lost();
        for _ in 0..self.random.random_range(0..20) {
            self.advance_time();
            self.deliver_all_packets();
        }
        // The device presents the route in its profile.
        self.restore_routes(HOSTILE, vec![known_route]);
        let route = self.find_route(account).ok_or("the device cannot restore its route")?;
        let home = self.random.random_range(0..NEW_HOME);
        for _ in 0..40 {
            if (0..NEW_HOME).any(|index| self.nodes[index].get_served_route(account).is_some()) {
                return Ok(());
            }
            self.run_node(
                home,
                place(create_initial_placement(route.recover_at(create_relay_id(home)))),
            );
            self.advance_time();
            self.deliver_all_packets();
        }
        Err(format!(
            "{account} cannot be recovered at relay {home}: {:?}",
            self.nodes[home].summarize_account(account)
        ))
    }

    /// Makes each destination believe that its source has the account.
    pub(super) fn answer_pulls(&mut self) {
        for packet in &mut self.packets {
            if let Packet::Message { source, target, message: PeerMessage::Pull(pull) } = *packet {
                let Pull { route, transfer_id, chunk_index } = pull;
                let (account, result) = (route.account, PullResult::Restart);
                let reply = PullReply { account, transfer_id, chunk_index, result };
                let message = PeerMessage::PullReply(reply);
                *packet = Packet::Message { source: target, target: source, message };
            }
        }
    }

    pub(super) fn start_former_home(&mut self) {
        self.is_silent = false;
        for _attempt in 0..2 {
            self.send_report(0);
            self.run_transaction(|transaction| transaction.advance_repair());
            self.restart_relay(0);
        }
        self.continue_repair();
        self.finish_return();
    }

    pub(super) fn declare_new_home_lost(&mut self) {
        let relay = create_relay_id(NEW_HOME);
        let result = self.run_transaction(|transaction| transaction.declare_relay_lost(relay));
        assert_eq!(result, Some(None), "relay 2 is silent");
        for node in &mut self.nodes {
            node.shared.decommissioned_relay = Some(relay);
        }
        self.continue_repair();
    }

    /// Ends the repair by a takeover of the silent relay 0.
    pub(super) fn take_over_former_home(&mut self) -> Result<(), String> {
        for _stage in 0..3 {
            self.resolve_absence();
            self.continue_repair();
        }
        (!self.is_repairing()).then_some(()).ok_or("the takeover does not end the repair".into())
    }

    /// Ends the repair as if it did not know relay `index`, or as a directory of release ae6e30d that skips it.
    pub(super) fn end_repair_without(&mut self, index: usize) {
        while self.is_repairing() {
            self.finish_empty_report(index);
            self.continue_repair();
        }
        build_relay_key(REPORTS, index).delete(&mut self.directory_state);
    }

    /// Neither home has learned of the route, but relay 1 has read it.
    fn replay_lost_route(&mut self) -> Result<(), String> {
        let message = PeerMessage::RouteUpdate(self.commit_move());
        self.restore_and_repair();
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

    /// Forces a bootstrap from the backup. The repair ends unless a relay is not running.
    pub(super) fn restore_and_repair(&mut self) {
        self.packets.clear();
        self.restart_directory(self.repair.backups[0].clone());
        self.run_transaction(|transaction| transaction.start_term(Some(1), true));
        self.time += RELAY_CONTACT_TIMEOUT;
        self.continue_repair();
    }

    /// Lets the running relays report, and return if that ends the repair.
    pub(super) fn continue_repair(&mut self) {
        let mut running = Vec::from_iter(usize::from(self.is_silent)..RELAY_COUNT);
        running.retain(|&index| self.stopped_relay != Some(index));
        for _stage in 0..2 {
            running.iter().for_each(|&index| _ = self.send_report(index));
            self.run_transaction(|transaction| transaction.advance_repair());
        }
        running.into_iter().for_each(|index| _ = self.compare_accounts(index));
    }

    pub(super) fn run_beside_stopped_home(&mut self) -> Result<(), String> {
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
        self.continue_repair();
        self.start_former_home();
        self.advance_time();
        self.check_liveness()
    }
}

pub(super) const NEW_HOME: usize = 2;

#[cfg(test)]
mod tests {
    use vireo_state::prefixes::directory::{RECEIPTS, RELAYS};

    use super::*;

    #[test]
    #[should_panic(expected = "relay 0 serves an older copy")]
    fn former_home_serves_no_copy_after_a_move_whose_only_witness_is_lost() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        let route = world.commit_move();
        world
            .deliver_until(|world| world.nodes[NEW_HOME].get_served_route(route.account).is_some());
        world.stopped_relay = Some(NEW_HOME);
        world.restore_and_repair();
        world.declare_new_home_lost();
        (0..8).try_for_each(|_| world.run_beside_stopped_home()).unwrap();
    }

    #[test]
    #[should_panic(expected = "relay 0 serves an older copy")]
    fn former_home_serves_no_copy_after_a_recovery_whose_only_witness_is_lost() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        world.recover_without_witness();
        world.restore_and_repair();
        world.declare_new_home_lost();
        world.start_former_home();
        world.run_beside_stopped_home().unwrap();
    }

    #[test]
    #[should_panic(expected = "relay 0 serves an older copy")]
    fn former_home_serves_no_copy_after_a_recovery_at_a_relay_that_no_report_names() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        // The admission of relay 2 follows the backup and the last renewals of the others.
        let mut backup = world.directory_state.clone();
        for prefix in [RELAYS, RECEIPTS] {
            build_relay_key(prefix, NEW_HOME).delete(&mut backup);
        }
        world.repair.backups.push(backup);
        for evidence in &mut world.repair.evidence {
            evidence.snapshots.remove(&create_relay_id(NEW_HOME));
        }
        world.recover_without_witness();
        world.restore_and_repair();
        world.start_former_home();
        world.run_beside_stopped_home().unwrap();
    }

    #[test]
    #[should_panic(expected = "saved ones")]
    fn returning_relay_does_not_complete_a_move_that_its_exporter_has_not_reported() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        let account = world.commit_move().account;
        world.deliver_all_packets();
        world.advance_time();
        world.repair.backups.push(world.directory_state.clone());
        let input = world.create_placement(account, 0);
        world.run_node(0, Some(input));
        world.deliver_until(|world| world.read_register(account).route.home == create_relay_id(0));
        // Only its own disk has the commit that activates the account.
        let mirrored_copy = world.nodes[0].clone();
        world.deliver_until(|world| world.nodes[0].get_served_route(account).is_some());
        let own_copy = std::mem::replace(&mut world.nodes[0], mirrored_copy);
        world.is_silent = true;
        world.restore_and_repair();
        world.take_over_former_home().unwrap();
        for _ in 0..40 {
            world.advance_time();
            world.apply_action(Action::SubmitMessage);
            world.deliver_all_packets();
        }
        assert!(world.nodes[NEW_HOME].get_served_route(account).is_some());

        world.nodes[0] = own_copy;
        world.start_former_home();
        world.check_liveness().unwrap();
    }
}
