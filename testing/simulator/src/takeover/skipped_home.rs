//! A restore loses moves from relay 0 to relay 2 that relay 0 has not learned of.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_core::{AccountState, Input};
use vireo_protocol::directory::Admission;
use vireo_protocol::{CommittedRoute, PeerMessage, Pull, PullReply, PullResult};

use super::actions::Action;
use super::repair::{READABLE, RepairCondition};
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let scenarios = [
        World::lose_move,
        World::lose_takeover,
        World::replay_lost_route,
        World::lose_unwitnessed_recovery,
        World::lose_unwitnessed_takeover,
        World::skip_exporter,
        World::skip_unfinished_import,
        World::skip_source,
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
        self.start_former_home();
        if is_lost { self.run_beside_stopped_home() } else { self.check_old_copies() }
    }

    fn lose_unwitnessed_recovery(&mut self) -> Result<(), String> {
        self.recover_without_witness();
        self.restore_and_repair(&[]);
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

    /// Relay 0 is cut off but keeps its lease, and the exporter has not stored the snapshot.
    fn lose_unwitnessed_takeover(&mut self) -> Result<(), String> {
        let evidence = self.repair.evidence[EXPORTER].clone();
        self.is_silent = true;
        self.run_takeover()?;
        self.nodes.truncate(RELAY_COUNT);
        (self.repair.evidence[EXPORTER], self.stopped_relay) = (evidence, Some(NEW_HOME));
        self.restore_and_repair(&[]);
        self.is_silent = false;
        self.append_segment(self.mirror_epoch);
        self.send_report(0);
        self.finish_return();
        self.check_old_copies()
    }

    /// The exporter reports after the repair, and before the destination is declared lost.
    fn skip_exporter(&mut self) -> Result<(), String> {
        self.is_silent = true;
        self.run_takeover()?;
        let mut routes = Vec::new();
        if self.nodes.len() > EXPORT {
            // An exporter looks for recoveries before it saves its record.
            self.commit_departures(EXPORT);
            routes = self.list_routes(EXPORT);
        }
        self.nodes.truncate(RELAY_COUNT);
        self.stopped_relay = Some(EXPORTER);
        self.restore_and_repair(&[]);
        self.stopped_relay = Some(NEW_HOME);
        if self.omits(RepairCondition::DeferRoutes) {
            self.send_report(EXPORTER);
        }
        self.restore_routes(EXPORTER, routes);
        self.send_report(EXPORTER);
        self.run_transaction(|transaction| {
            transaction.set_admission(create_relay_id(NEW_HOME), Admission::Decommissioned)
        });
        self.start_former_home();
        self.advance_time();
        self.finish_return();
        self.run_beside_stopped_home()?;
        self.can_serve(0).then_some(()).ok_or("relay 0 does not return".into())
    }

    /// The fence cannot end by itself: for relay 2 and the directory, relay 0 may have the account.
    fn skip_unfinished_import(&mut self) -> Result<(), String> {
        let account = self.commit_move().account;
        self.deliver_all_packets();
        let input = self.create_placement(account, 0);
        self.run_node(0, Some(input));
        self.deliver_until(|world| {
            let summary = world.nodes[NEW_HOME].summarize_account(account);
            summary.is_some_and(|summary| summary.state == AccountState::Fenced)
        });
        self.is_silent = true;
        self.restore_and_repair(&[]);
        self.check_liveness()
    }

    /// Only relay 0 has learned of the move, and has deleted its copy.
    fn skip_source(&mut self) -> Result<(), String> {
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
        self.restore_and_repair(&[]);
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
        self.restart_relay(0);
        self.send_report(0);
        self.finish_return();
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
        self.send_report(NEW_HOME);
        (0..RELAY_COUNT).for_each(|index| _ = self.compare_accounts(index));
        self.advance_time();
        self.check_liveness()
    }
}

pub(super) const NEW_HOME: usize = 2;

#[cfg(test)]
mod tests {
    use vireo_state::prefixes::directory::{RECEIPTS, RELAYS};

    use super::super::late_changes::build_relay_key;
    use super::*;

    #[test]
    fn export_reports_for_a_skipped_relay_that_has_returned_without_its_report() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        world.is_silent = true;
        world.restore_and_repair(&[]);
        world.restart_relay(0);
        world.finish_return().unwrap();
        world.is_silent = true;
        (0..5).for_each(|_| world.advance_time());
        world.start_export(create_account_id(0)).unwrap();
        world.refresh_unreported_relays(NEW_HOME);
        assert_eq!(world.nodes[NEW_HOME].shared.unreported_relays.relays, []);
    }

    #[test]
    #[should_panic(expected = "relay 0 serves an older copy")]
    fn former_home_serves_no_copy_after_a_move_whose_only_witness_is_lost() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        let route = world.commit_move();
        world
            .deliver_until(|world| world.nodes[NEW_HOME].get_served_route(route.account).is_some());
        world.stopped_relay = Some(NEW_HOME);
        world.restore_and_repair(&[]);
        world.run_transaction(|transaction| {
            transaction.set_admission(route.home, Admission::Decommissioned)
        });
        (0..8).try_for_each(|_| world.run_beside_stopped_home()).unwrap();
    }

    #[test]
    #[should_panic(expected = "relay 0 serves an older copy")]
    fn former_home_serves_no_copy_after_a_recovery_whose_only_witness_is_lost() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        world.recover_without_witness();
        world.restore_and_repair(&[]);
        world.run_transaction(|transaction| {
            transaction.set_admission(create_relay_id(NEW_HOME), Admission::Decommissioned)
        });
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
        world.restore_and_repair(&[]);
        world.start_former_home();
        world.run_beside_stopped_home().unwrap();
    }

    #[test]
    #[should_panic(expected = "relay 0 waits for the skipped relay")]
    fn restarted_relay_serves_while_an_unrelated_relay_is_skipped() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        (world.is_silent, world.stopped_relay) = (true, Some(NEW_HOME));
        world.restore_and_repair(&[]);
        world.time = world.lease_ends[0];
        world.start_former_home();
        world.advance_time();
        assert!(world.can_serve(0), "relay 0 waits for the skipped relay");
    }
}
