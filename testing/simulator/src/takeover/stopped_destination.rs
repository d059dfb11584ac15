//! A restore loses a takeover whose destination, relay 2, is stopped or revoked during the repair.
//!
//! Only it knows the routes, so the repair must wait for it, also after the takeover of relay 0.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_directory_core::read_receipt_page;
use vireo_protocol::directory::{Admission, ReceiptPage, ReceiptUpdate};
use vireo_protocol::{Receipt, Signed, Verified};

use super::actions::Action;
use super::repair::{READABLE, RepairCondition};
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
    let relay = create_relay_id(DESTINATION);
    world.repair.without = without;
    world.run_transaction(|transaction| transaction.start_term(Some(0), false));
    for _ in 0..8 {
        world.apply_action(Action::SetPolicy);
    }
    world.repair.backups.push(world.directory_state.clone());
    let receipt = sign_record(Receipt { relay, boot_id: 1, durable_index: 1 });
    let update = Some(ReceiptUpdate { receipt, expected: None });
    world
        .run_transaction(|transaction| transaction.renew_lease(create_caller(DESTINATION), update));
    world.is_silent = true;
    world.run_takeover()?;

    world.stopped_relay = Some(DESTINATION);
    if world.random.random() {
        world.run_transaction(|transaction| transaction.set_admission(relay, Admission::Revoked));
    }
    world.receive_evidence(EXPORTER);
    let page = Verified::assume(world.read_receipts(EXPORTER));
    world.restore_backup().ok_or("a route is stored by no home")?;
    if !world.omits(RepairCondition::ReportReceipts) {
        world.run_transaction(|transaction| transaction.restore_receipts(&page));
    }
    (0..4).for_each(|_| world.advance_time());
    world.continue_repair();
    let is_waiting = world.take_over_former_home().is_err();
    if !world.read_receipts(DESTINATION).receipts.contains(&(relay, receipt)) {
        return Err("the repair has lost the receipt of the stopped relay".into());
    } else if !is_waiting {
        return Err("the repair has ended without the stopped relay".into());
    }

    world.run_transaction(|transaction| transaction.set_admission(relay, Admission::Admitted));
    world.stopped_relay = None;
    world.restart_relay(DESTINATION);
    world.take_over_former_home()?;
    world.advance_time();
    world.check_liveness()
}

impl World {
    /// Lets the export run for a random time, with messages.
    pub(super) fn run_takeover(&mut self) -> Result<(), String> {
        self.nodes.truncate(RELAY_COUNT);
        for _ in 0..self.random.random_range(4..16) {
            self.advance_time();
            if self.nodes.len() > EXPORT || self.start_export(create_account_id(0)).is_some() {
                let parity = self.random.random_range(0..2);
                self.drain_export(parity);
            }
            self.apply_action(Action::SubmitMessage);
            self.deliver_all_packets();
            self.check_safety()?;
        }
        Ok(())
    }

    fn read_receipts(&mut self, index: usize) -> Signed<ReceiptPage> {
        let page = read_receipt_page(&mut self.directory_state, FEDERATION, create_relay_id(index));
        sign_record(page.expect(READABLE))
    }
}

const DESTINATION: usize = 2;
