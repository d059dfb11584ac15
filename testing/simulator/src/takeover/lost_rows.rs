//! Restores from backups that lack a route, a consent or the id of their group.

use std::time::Duration;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_protocol::directory::Admission;
use vireo_protocol::takeover::SetExportConsent;

use super::absent_home::NEW_HOME;
use super::repair::{HOSTILE, RepairCondition};
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let scenarios = [World::lose_revoked_home, World::present_void_route, World::lose_consent];
    scenarios.into_iter().try_for_each(|run_scenario| {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
        world.repair.without = without;
        world.repair.backups.push(world.directory_state.clone());
        run_scenario(&mut world)
    })
}

impl World {
    /// Only a revoked, stopped relay knows a route, and has a receipt that the backup lacks.
    fn lose_revoked_home(&mut self) -> Result<(), String> {
        let route = self.commit_move();
        self.restart_directory(self.repair.backups[0].clone());
        let is_forced = !self.omits(RepairCondition::RepairAfterBootstrap);
        self.run_transaction(|transaction| {
            transaction.set_admission(route.home, Admission::Revoked)?;
            transaction.start_term(Some(1), is_forced)
        });
        for _ in 0..8 {
            self.time += Duration::from_secs(1);
            (0..NEW_HOME).for_each(|index| _ = self.send_report(index));
            if self.omits(RepairCondition::WaitForRevoked) {
                self.finish_empty_report(NEW_HOME);
            }
        }
        match self.is_repairing() || self.read_register(route.account).route == route {
            true => Ok(()),
            false => Err(format!("the directory decides but lacks {route:?}")),
        }
    }

    /// A destination that the repair has omitted has discarded its copy when another client presents the route.
    fn present_void_route(&mut self) -> Result<(), String> {
        let route = self.commit_move();
        self.stopped_relay = Some(NEW_HOME);
        self.restore_and_repair();
        self.end_repair_without(NEW_HOME);
        self.stopped_relay = None;
        for _ in 0..3 {
            self.advance_time();
            // An earlier release discards its copy without an answer of the fenced source.
            for _ in 0..8 {
                self.answer_pulls();
                for packet in std::mem::take(&mut self.packets) {
                    self.deliver_packet(packet);
                }
            }
        }
        let caller = if self.omits(RepairCondition::KeepServedRoutes) { NEW_HOME } else { HOSTILE };
        self.restore_routes(caller, vec![route]);
        self.send_report(NEW_HOME);
        self.compare_accounts(NEW_HOME);
        self.check_liveness()
    }

    fn lose_consent(&mut self) -> Result<(), String> {
        for has_consent in [false, true] {
            self.repair.backups[0] = self.directory_state.clone();
            let consent = SetExportConsent { relay: create_relay_id(0), has_consent };
            self.run_transaction(|transaction| {
                transaction.set_export_consent(create_relay_id(EXPORTER), &consent)
            });
        }
        if !self.omits(RepairCondition::ReportExtensions) {
            self.receive_evidence(EXPORTER);
        }
        self.restore_and_repair();
        self.check_liveness()
    }
}
