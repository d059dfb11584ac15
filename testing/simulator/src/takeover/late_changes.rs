//! Checks which relays a repair makes others wait for, also after later reports and repairs.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_protocol::directory::Admission;
use vireo_protocol::takeover::ExportProgress;
use vireo_state::Key;
use vireo_state::prefixes::Prefix;
use vireo_state::prefixes::directory::{EXPORT_HOLDS, RECEIPTS, UNKNOWN_DEPARTURES};

use super::repair::RepairCondition;
use super::skipped_home::NEW_HOME;
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let scenarios = [
        World::revoke_skipped_relay,
        World::defer_route_of_serving_home,
        World::restore_complete_takeover,
        World::skip_two_moves,
    ];
    scenarios.into_iter().try_for_each(|run_scenario| {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
        world.repair.without = without;
        world.run_transaction(|transaction| transaction.start_term(Some(0), false));
        world.repair.backups.push(world.directory_state.clone());
        run_scenario(&mut world)
    })
}

impl World {
    /// The backup precedes the first start of the new home, which two repairs skip.
    fn revoke_skipped_relay(&mut self) -> Result<(), String> {
        build_relay_key(RECEIPTS, NEW_HOME).delete(&mut self.repair.backups[0]);
        self.recover_without_witness();
        self.restore_and_repair(&[]);
        if self.omits(RepairCondition::RecordSkippedRelays) {
            build_relay_key(UNKNOWN_DEPARTURES, NEW_HOME).delete(&mut self.directory_state);
        }
        self.set_new_home_admission(Admission::Revoked);
        self.receive_evidence(EXPORTER);
        self.restore_and_repair(&[]);
        self.start_former_home();
        self.run_beside_stopped_home()
    }

    /// Relay 0 has kept its lease and served since the repair. Relay 1 then reports a void move to
    /// relay 2, and a route to itself, after which relay 0 compares its accounts again.
    fn defer_route_of_serving_home(&mut self) -> Result<(), String> {
        let [served, departed] =
            [0, 1].map(|index| self.read_register(create_account_id(index)).route);
        self.stopped_relay = Some(EXPORTER);
        self.restore_and_repair(&[]);
        self.stopped_relay = Some(NEW_HOME);
        let routes = [(served, NEW_HOME), (departed, EXPORTER)]
            .map(|(route, home)| commit_route(sign_record(route.move_to(create_relay_id(home)))));
        self.restore_routes(EXPORTER, routes.to_vec());
        self.send_report(EXPORTER);
        if self.omits(RepairCondition::KeepServingHomes) {
            build_relay_key(EXPORT_HOLDS, 0).write(&mut self.directory_state, &0);
        }
        self.set_new_home_admission(Admission::Decommissioned);
        self.advance_time();
        let actual = [served, departed].map(|route| self.read_register(route.account).route);
        match actual == [served, routes[1]] {
            true => Ok(()),
            false => Err(format!("a deferred route has replaced a serving home: {actual:?}")),
        }
    }

    /// Relay 0 keeps its lease, and is still fenced when the account has moved from relay 2 to relay 1.
    /// The repair skips both, and relay 2 reports first.
    fn skip_two_moves(&mut self) -> Result<(), String> {
        let account = self.commit_move().account;
        self.is_sealed = true;
        self.deliver_all_packets();
        let input = self.create_placement(account, EXPORTER);
        self.run_node(EXPORTER, Some(input));
        self.deliver_all_packets();
        (self.is_sealed, self.stopped_relay) = (false, Some(EXPORTER));
        self.restore_and_repair(&[]);
        if self.omits(RepairCondition::HoldFencesForDeferredRoutes) {
            self.finish_late_report(NEW_HOME);
        }
        self.send_report(NEW_HOME);
        for _ in 0..40 {
            self.advance_time();
            self.deliver_all_packets();
            let is_active = |index: usize| self.nodes[index].get_served_route(account).is_some();
            if [0, EXPORTER].into_iter().all(is_active) && self.can_serve(0) {
                return Err(format!("relay 0 has ended its fence of {account}"));
            }
        }
        self.stopped_relay = None;
        self.send_report(EXPORTER);
        (0..RELAY_COUNT).for_each(|index| _ = self.compare_accounts(index));
        self.advance_time();
        self.check_liveness()
    }

    /// Relay 0 has no accounts left. Its copy may be deleted, so only a skipped relay delays others.
    fn restore_complete_takeover(&mut self) -> Result<(), String> {
        self.complete_takeover()?;
        let skips_new_home = self.random.random();
        self.stopped_relay = Some(NEW_HOME).filter(|_| skips_new_home);
        self.restore_and_repair(&[]);
        if self.omits(RepairCondition::ExemptCompleteTakeovers) {
            build_relay_key(EXPORT_HOLDS, 0).write(&mut self.directory_state, &0);
        }
        self.check_no_wait_for_former_home()?;
        if skips_new_home {
            self.run_takeover_beside_skipped_relay()?;
        }
        self.check_liveness()
    }

    fn complete_takeover(&mut self) -> Result<(), String> {
        self.is_silent = true;
        let home = create_relay_id(0);
        let accounts = (0..ACCOUNT_COUNT).map(create_account_id);
        while accounts.clone().any(|account| self.read_register(account).route.home == home) {
            self.run_takeover()?;
        }
        self.nodes.truncate(RELAY_COUNT);
        let id = self.read_takeover().to_id();
        self.run_transaction(|transaction| {
            transaction.report_export(create_relay_id(EXPORTER), id, ExportProgress::Complete)
        });
        self.advance_time();
        Ok(())
    }

    fn check_no_wait_for_former_home(&mut self) -> Result<(), String> {
        self.refresh_unreported_relays(EXPORTER);
        let relays = &self.nodes[EXPORTER].shared.unreported_relays.relays;
        match relays.contains(&create_relay_id(0)) {
            true => Err("returns wait for a relay whose takeover was complete".into()),
            false => Ok(()),
        }
    }

    /// Starts relay 2 after an attempt to export, which must release no account.
    fn run_takeover_beside_skipped_relay(&mut self) -> Result<(), String> {
        (0..5).for_each(|_| self.advance_time());
        if self.start_export(create_account_id(0)).is_some() {
            return Err("the export does not wait for the skipped relay".into());
        }
        self.stopped_relay = None;
        self.restart_relay(NEW_HOME);
        self.send_report(NEW_HOME);
        (1..RELAY_COUNT).for_each(|index| _ = self.compare_accounts(index));
        Ok(())
    }

    fn set_new_home_admission(&mut self, admission: Admission) {
        self.run_transaction(|transaction| {
            transaction.set_admission(create_relay_id(NEW_HOME), admission)
        });
    }
}

pub(super) fn build_relay_key(prefix: Prefix, index: usize) -> Key<u8> {
    Key::new(prefix).join(&create_relay_id(index).0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "returns wait for a relay whose takeover was complete")]
    fn second_repair_does_not_wait_for_a_complete_takeover_without_a_copy() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        world.complete_takeover().unwrap();
        for _repair in 0..2 {
            world.restore_and_repair(&[]);
            world.advance_time();
        }
        world.check_no_wait_for_former_home().unwrap();
    }
}
