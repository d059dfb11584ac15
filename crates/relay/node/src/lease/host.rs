//! The node's clocks and identity, for the lease rules.

use vireo_protocol::{FederationId, Receipt, SecretKey, Signed, Timestamp, Verify};

#[derive(Clone)]
pub(super) struct LeaseHost {
    pub key: SecretKey,
    pub federation: FederationId,
}

impl LeaseHost {
    pub fn sign_receipt(&self, receipt: Receipt) -> Signed<Receipt> {
        self.key.sign(self.federation, receipt)
    }
}

impl vireo_lease::Host for LeaseHost {
    fn read_uptime_ms(&self) -> u64 {
        vireo_storage::read_uptime_ms()
    }

    fn read_wall_clock(&self) -> Timestamp {
        Timestamp::now()
    }

    fn is_own_receipt(&self, receipt: &Signed<Receipt>) -> bool {
        receipt.relay == self.key.to_id() && receipt.verify(self.federation).is_ok()
    }
}
