//! The directory starts twice from the same disks, and reaches other relays each time.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_directory_core::RELAY_CONTACT_TIMEOUT;
use vireo_protocol::directory::{Admission, RenewLease};
use vireo_state::MemoryState;

use super::repair::{HOSTILE, READABLE, RepairCondition};
use super::world::*;
use crate::fixtures::*;

pub(super) fn run_seed(seed: u64, without: Option<RepairCondition>) -> Result<(), String> {
    let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(seed), None);
    world.repair.without = without;
    // A stopped relay stops being a witness after a while, and becomes one again when it renews.
    for _ in 0..2 {
        world.stopped_relay = Some(world.random.random_range(1..=RELAY_COUNT));
        for _ in 0..world.random.random_range(1..60) {
            world.advance_time();
            world.run_transaction(|transaction| transaction.update_witnesses());
        }
    }
    let copy = world.directory_state.clone();
    world.start_from_disks(copy.clone());
    world.run_transaction(|transaction| {
        transaction.set_admission(create_relay_id(HOSTILE), Admission::Admitted)
    });
    world.start_from_disks(copy);
    match world.is_repairing() {
        true => Ok(()),
        false => Err("the directory decides from disks that lack an admission".into()),
    }
}

impl World {
    /// Returns once the directory decides or is being repaired. Only the relays that it has needed
    /// for that have reached it.
    fn start_from_disks(&mut self, disks: MemoryState) {
        self.restart_directory(disks);
        let mut receipt = self.issue_receipt();
        let check = self.run_transaction(|transaction| transaction.start_history_check());
        let (mut check, mut indexes) = (check.expect(READABLE), Vec::from_iter(0..RELAY_COUNT));
        if !self.omits(RepairCondition::RecordStart) {
            receipt = self.issue_receipt();
        }
        indexes.shuffle(&mut self.random);
        while !check.is_complete(RELAY_CONTACT_TIMEOUT) {
            let index = indexes.pop().expect("all relays together are a majority");
            if indexes.len() == RELAY_COUNT - 1 || !self.omits(RepairCondition::WaitForMajority) {
                self.admit_request(index, RenewLease(None));
                self.receive_receipt(index, receipt);
            }
            check.record_request(create_relay_id(index), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the directory decides from a snapshot")]
    fn snapshot_is_detected_although_most_relays_have_missed_the_later_decisions() {
        let mut world = World::new(Xoshiro256PlusPlus::seed_from_u64(0), None);
        let snapshot = world.directory_state.clone();
        world.run_transaction(|transaction| {
            transaction.set_admission(create_relay_id(0), Admission::Revoked)
        });
        world.receive_evidence(2);
        world.restart_directory(snapshot);
        let mut check =
            world.run_transaction(|transaction| transaction.start_history_check()).unwrap();
        for index in [0, 1] {
            world.admit_request(index, RenewLease(None));
            check.record_request(create_relay_id(index), true);
        }
        let is_deciding = check.is_complete(RELAY_CONTACT_TIMEOUT) && !world.is_repairing();
        assert!(!is_deciding, "the directory decides from a snapshot that lacks a revocation");
    }
}
