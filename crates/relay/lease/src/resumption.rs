//! Passes a lease to the next process on the same machine.

use serde::{Deserialize, Serialize};
use vireo_state::RowSource;

use crate::history::read_last_receipt;
use crate::{Host, LeaseClock, LeaseHolder};

/// What a process knows from its renewals. Its times are on the machine's uptime clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedLease {
    clock: [u64; 7],
    delivery_window_ms: u64,
    withdrawn_boot_ids: Vec<u64>,
}

impl LeaseHolder {
    /// Returns the current lease.
    pub fn save_lease(&self, clock: &LeaseClock) -> SavedLease {
        SavedLease {
            clock: clock.load_fields(),
            delivery_window_ms: self.delivery_window_ms,
            withdrawn_boot_ids: self.withdrawn_boot_ids.clone(),
        }
    }

    /// Continues `saved`, if it has not ended and was granted for the store's last boot. The store must
    /// end with the last commit of the process that saved it, and only this process may resume it.
    pub fn resume_lease(
        &mut self,
        saved: SavedLease,
        source: &mut impl RowSource,
        clock: &LeaseClock,
        host: &impl Host,
    ) -> bool {
        let saved_clock = LeaseClock::new(host);
        saved_clock.store_fields(saved.clock);
        let boot_id = read_last_receipt(source).ok().flatten().map(|receipt| receipt.boot_id);
        let is_valid = saved_clock.has_lease(host)
            && boot_id == Some(saved_clock.get_lease_boot_id())
            && saved.delivery_window_ms == self.delivery_window_ms
            && self.check_recorded_evidence(source).is_ok();
        if is_valid {
            self.handle_withdrawn_boots(saved.withdrawn_boot_ids);
            clock.store_fields(saved.clock);
        }
        is_valid
    }
}
