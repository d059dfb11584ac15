//! The restart records of the last commit that this machine has served or applied.

use vireo_lease::{LeaseError, LeaseHolder, LocalReceipt, contains_receipt, read_last_receipt};
use vireo_protocol::{Receipt, RelayId};
use vireo_state::{ReadError, RowSource};
use vireo_storage::RestartRecord;

use super::{Lease, Shared};

impl Lease {
    /// Returns whether the store contains the directory's `stored` receipt, and this machine's.
    pub fn contains_last_receipts(&self, stored: &Receipt) -> Result<bool, ReadError> {
        self.load_local_receipts();
        let mut reader = self.0.replica.database().reader();
        Ok(contains_receipt(&mut reader, stored)?
            && self.0.holder.read().find_local_evidence(stored, &mut reader)?.is_none())
    }

    /// Another process may commit for as long as this one waits for its first lease.
    pub(super) fn load_local_receipts(&self) {
        if !self.0.clock.has_held_lease() {
            let records = [self.open_leader_record(), self.open_follower_record()];
            let receipts = records.map(|record| record.read_value().map(|(_, receipt)| receipt));
            self.0.holder.write().set_local_receipts(receipts.into_iter().flatten().collect());
        }
    }

    /// Lets this node refuse the group's old disks too, if it is the one that they elect.
    pub(super) async fn record_applied_receipts(&self) -> Result<(), LeaseError> {
        let Shared { host, replica, clock, .. } = &*self.0;
        let (mut record, mut applied) = (self.open_follower_record(), replica.subscribe_applied());
        while applied.changed().await.is_ok() {
            if clock.has_lease(host)
                && let Ok(Some(receipt)) = read_last_receipt(&mut replica.database().reader())
            {
                record.store_value(&LocalReceipt {
                    receipt,
                    lease_boot_id: clock.get_lease_boot_id(),
                });
            }
        }
        Ok(())
    }

    /// It belongs to the relay, so it also covers a copy with another configuration.
    pub(super) fn open_leader_record(&self) -> RestartRecord<LocalReceipt> {
        open_leader_record(self.0.host.key.to_id())
    }

    /// It belongs to the node, because a record has one writer and nodes may share a machine.
    fn open_follower_record(&self) -> RestartRecord<LocalReceipt> {
        let Shared { host, node_address, .. } = &*self.0;
        let relay = host.key.to_id::<RelayId>();
        RestartRecord::new_refusal_only(format!("applied-{node_address}-{relay}"))
    }
}

/// Returns whether the store of a stopped node contains the directory's `stored` receipt and the last
/// one that this machine has served, and has recorded no rollback.
pub fn is_store_current(source: &mut impl RowSource, stored: &Receipt) -> Result<bool, ReadError> {
    let mut holder = LeaseHolder::new(0);
    let local_receipt = open_leader_record(stored.relay).read_value().map(|(_, receipt)| receipt);
    holder.set_local_receipts(local_receipt.into_iter().collect());
    Ok(contains_receipt(source, stored)?
        && holder.find_local_evidence(stored, source)?.is_none()
        && holder.check_recorded_evidence(source).is_ok())
}

fn open_leader_record(relay: RelayId) -> RestartRecord<LocalReceipt> {
    RestartRecord::new_refusal_only(format!("receipt-{relay}"))
}
