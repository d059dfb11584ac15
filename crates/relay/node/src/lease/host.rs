//! The node's clocks and identity, for the lease rules.

use rustix::time::clock_gettime;
use vireo_protocol::{FederationId, Receipt, SecretKey, Signed, Timestamp, Verify};
use vireo_storage::UPTIME_CLOCK;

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
        let time = clock_gettime(UPTIME_CLOCK);
        time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
    }

    fn read_wall_clock(&self) -> Timestamp {
        Timestamp::now()
    }

    fn is_own_receipt(&self, receipt: &Signed<Receipt>) -> bool {
        receipt.relay == self.key.to_id() && receipt.verify(self.federation).is_ok()
    }
}
