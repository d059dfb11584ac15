//! Checks which relays a repair makes others wait for, also after a revocation and after an earlier repair.

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_protocol::directory::Admission;
use vireo_protocol::takeover::ExportProgress;
use vireo_state::Key;
use vireo_state::prefixes::Prefix;
use vireo_state::prefixes::directory::{POSSIBLE_STARTS, RECEIPTS};

use super::absent_home::NEW_HOME;
use super::repair::RepairCondition;
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let scenarios = [World::revoke_absent_relay, World::restore_complete_takeover];
    scenarios.into_iter().try_for_each(|run_scenario| {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
        world.repair.without = without;
        world.run_transaction(|transaction| transaction.start_term(Some(0), false));
        world.repair.backups.push(world.directory_state.clone());
        run_scenario(&mut world)
    })
}

impl World {
    /// The backup precedes the first start of the new home, which the operator revokes during the repair.
    fn revoke_absent_relay(&mut self) -> Result<(), String> {
        build_relay_key(RECEIPTS, NEW_HOME).delete(&mut self.repair.backups[0]);
        self.recover_without_witness();
        self.restore_and_repair();
        self.run_transaction(|transaction| {
            transaction.set_admission(create_relay_id(NEW_HOME), Admission::Revoked)
        });
        if self.omits(RepairCondition::RecordPossibleStart) {
            build_relay_key(POSSIBLE_STARTS, NEW_HOME).delete(&mut self.directory_state);
        }
        self.start_former_home();
        self.run_beside_stopped_home()
    }

    /// Relay 0 has no accounts left, and its copy may be deleted.
    fn restore_complete_takeover(&mut self) -> Result<(), String> {
        self.complete_takeover()?;
        self.restore_and_repair();
        self.check_no_wait_for_former_home()?;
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
        match self.is_repairing() {
            true => Err("the repair waits for a relay whose takeover was complete".into()),
            false => Ok(()),
        }
    }
}

pub(super) fn build_relay_key(prefix: Prefix, index: usize) -> Key<u8> {
    Key::new(prefix).join(&create_relay_id(index).0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the repair waits for a relay whose takeover was complete")]
    fn second_repair_does_not_wait_for_a_complete_takeover_without_a_copy() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        world.repair.backups.push(world.directory_state.clone());
        world.complete_takeover().unwrap();
        for _repair in 0..2 {
            world.restore_and_repair();
            world.advance_time();
        }
        world.check_no_wait_for_former_home().unwrap();
    }
}
