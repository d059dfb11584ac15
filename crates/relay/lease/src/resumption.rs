//! Passes a lease to another process: the next on this machine, or one after a reboot.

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

impl SavedLease {
    /// Converts the times to a clock that is at most `offset_ms` ahead of the present one.
    ///
    /// The caller reads the target clock first, so that the lease can only become shorter.
    pub fn change_clock(mut self, offset_ms: i64) -> Self {
        let [directory_offset, agreed_offset, step_time, expiry_offset, delay_end, _, lease_end] =
            &mut self.clock;
        // Zero means that a value is absent.
        for offset in [directory_offset, agreed_offset, expiry_offset] {
            *offset = if *offset == 0 { 0 } else { offset.wrapping_sub_signed(offset_ms) };
        }
        for time in [step_time, delay_end, lease_end] {
            *time = if *time == 0 { 0 } else { time.saturating_add_signed(offset_ms).max(1) };
        }
        self
    }

    /// Shortens the lease by the time that the wall clock has counted beyond the uptime clocks. A
    /// mirror therefore cannot prolong it by reporting a slow clock.
    pub fn limit_by_wall_clock(mut self, host: &impl Host) -> Self {
        let lead_ms = self.create_clock(host).get_clock_lead(host).as_millis() as u64;
        let [.., lease_end] = &mut self.clock;
        *lease_end = lease_end.saturating_sub(lead_ms);
        self
    }

    fn create_clock(&self, host: &impl Host) -> LeaseClock {
        let clock = LeaseClock::new(host);
        clock.store_fields(self.clock);
        clock
    }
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
        let boot_id = read_last_receipt(source).ok().flatten().map(|receipt| receipt.boot_id);
        boot_id == Some(saved.create_clock(host).get_lease_boot_id())
            && self.adopt_lease(saved, source, clock, host)
    }

    /// Takes `saved` unless it has ended. It must be that of this node's current leader, whose commits
    /// include every claim that preceded it.
    pub fn adopt_lease(
        &mut self,
        saved: SavedLease,
        source: &mut impl RowSource,
        clock: &LeaseClock,
        host: &impl Host,
    ) -> bool {
        let is_valid = saved.create_clock(host).has_lease(host)
            && saved.delivery_window_ms == self.delivery_window_ms
            && self.check_recorded_evidence(source).is_ok();
        if is_valid {
            self.handle_withdrawn_boots(saved.withdrawn_boot_ids);
            clock.store_fields(saved.clock);
        }
        is_valid
    }
}
