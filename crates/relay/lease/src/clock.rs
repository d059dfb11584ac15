//! The end of the lease and the directory's time, on a clock that includes suspend and never steps.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use vireo_protocol::Timestamp;
use vireo_protocol::limits::MAX_CLOCK_SKEW;

use crate::clock_step::ClockStep;
use crate::{Host, LeaseGrant};

/// The fields are atomic because every partition reads them for every batch.
pub struct LeaseClock {
    /// The uptime at which the lease ends; 0 before the first lease.
    lease_end_ms: AtomicU64,
    lease_boot_id: AtomicU64,
    /// The directory's wall clock minus the uptime, modulo 2^64.
    directory_offset_ms: AtomicU64,
    /// The last `directory_offset_ms` that the wall clock agreed with; 0 if there is none.
    agreed_offset_ms: AtomicU64,
    /// The uptime from which a step of both clocks is accepted; 0 if there is no such step.
    step_accepted_at_ms: AtomicU64,
    /// The lowest `agreed_offset_ms` before the steps of the last delivery window.
    expiry_offset_ms: AtomicU64,
    /// The uptime one delivery window after the last accepted step.
    expiry_delay_end_ms: AtomicU64,
}

impl LeaseClock {
    /// Creates a clock without a lease.
    pub fn new(host: &impl Host) -> Self {
        let offset_ms = host.read_wall_clock().0.wrapping_sub(host.read_uptime_ms());
        Self {
            lease_end_ms: AtomicU64::new(0),
            lease_boot_id: AtomicU64::new(0),
            directory_offset_ms: offset_ms.into(),
            agreed_offset_ms: AtomicU64::new(0),
            step_accepted_at_ms: AtomicU64::new(0),
            expiry_offset_ms: AtomicU64::new(0),
            expiry_delay_end_ms: AtomicU64::new(0),
        }
    }

    /// Returns whether the relay may serve its accounts.
    pub fn has_lease(&self, host: &impl Host) -> bool {
        !self.get_remaining_lease(host).is_zero()
    }

    /// Returns for how long the relay can serve without reaching the directory.
    pub fn get_remaining_lease(&self, host: &impl Host) -> Duration {
        let lease_end_ms = self.lease_end_ms.load(Ordering::Acquire);
        Duration::from_millis(lease_end_ms.saturating_sub(host.read_uptime_ms()))
    }

    /// Returns whether this process has had a lease, which may have expired.
    pub fn has_held_lease(&self) -> bool {
        self.lease_end_ms.load(Ordering::Acquire) > 0
    }

    /// Returns the boot of the directory's receipt when it granted the lease.
    pub fn get_lease_boot_id(&self) -> u64 {
        self.lease_boot_id.load(Ordering::Relaxed)
    }

    /// Replaces the lease. The claims of the renewal that returned `grant` must be durable.
    pub fn extend_lease(&self, grant: LeaseGrant) {
        self.lease_boot_id.store(grant.boot_id, Ordering::Relaxed);
        self.lease_end_ms.store(grant.end_uptime_ms, Ordering::Release);
    }

    pub(crate) fn load_fields(&self) -> [u64; 7] {
        self.list_fields().map(|field| field.load(Ordering::SeqCst))
    }

    pub(crate) fn store_fields(&self, values: [u64; 7]) {
        for (field, value) in self.list_fields().into_iter().zip(values) {
            field.store(value, Ordering::SeqCst);
        }
    }

    /// The lease is last, because it lets other threads use the rest.
    fn list_fields(&self) -> [&AtomicU64; 7] {
        [
            &self.directory_offset_ms,
            &self.agreed_offset_ms,
            &self.step_accepted_at_ms,
            &self.expiry_offset_ms,
            &self.expiry_delay_end_ms,
            &self.lease_boot_id,
            &self.lease_end_ms,
        ]
    }

    /// Gives up the lease at once.
    pub fn end_lease(&self) {
        self.lease_end_ms.store(0, Ordering::Release);
    }

    /// Ignores an answer that was delayed, for example by a pause of this process.
    pub(crate) fn set_directory_time(
        &self,
        request_uptime_ms: u64,
        time: Timestamp,
        delivery_window_ms: u64,
        host: &impl Host,
    ) {
        let uptime_ms = host.read_uptime_ms();
        if uptime_ms - request_uptime_ms > MAX_ROUND_TRIP_MS {
            return;
        }
        let offset_ms = time.0.wrapping_sub(request_uptime_ms);
        let previous_offset_ms = self.directory_offset_ms.swap(offset_ms, Ordering::Relaxed);
        let mut accepted_at_ms = self.step_accepted_at_ms.swap(0, Ordering::Relaxed);
        if !self.is_near_directory_time(host.read_wall_clock(), host) {
            return;
        }
        if let Some(step) = self.get_directory_step() {
            // Both clocks may follow one faulty time source, so the step must last for a while.
            if accepted_at_ms == 0 || get_distance(offset_ms, previous_offset_ms) > MAX_CLOCK_SKEW {
                let delay = (step / STEP_DELAY_DIVISOR).min(MAX_STEP_DELAY);
                accepted_at_ms = uptime_ms + delay.as_millis() as u64;
            }
            if uptime_ms < accepted_at_ms {
                return self.step_accepted_at_ms.store(accepted_at_ms, Ordering::SeqCst);
            }
            let delay_ms = self.get_expiry_delay(host).as_millis() as u64;
            let agreed_ms = self.agreed_offset_ms.load(Ordering::SeqCst);
            self.expiry_offset_ms.store(agreed_ms.wrapping_sub(delay_ms), Ordering::SeqCst);
            self.expiry_delay_end_ms.store(uptime_ms + delivery_window_ms, Ordering::SeqCst);
        }
        self.agreed_offset_ms.store(offset_ms, Ordering::SeqCst);
    }

    /// Returns how far the trusted time has stepped forward, until every message from before the step
    /// has had its delivery window. Call it after reading the time.
    pub fn get_expiry_delay(&self, host: &impl Host) -> Duration {
        if host.read_uptime_ms() >= self.expiry_delay_end_ms.load(Ordering::SeqCst) {
            return Duration::ZERO;
        }
        // The wall clock can become trusted between two renewals.
        let offset_ms =
            if self.has_agreed() { &self.agreed_offset_ms } else { &self.directory_offset_ms };
        let agreed_ms = offset_ms.load(Ordering::SeqCst);
        let step_ms = agreed_ms.wrapping_sub(self.expiry_offset_ms.load(Ordering::SeqCst));
        Duration::from_millis(step_ms.cast_signed().max(0).cast_unsigned())
    }

    /// Returns whether the wall clock has agreed with the directory's at any renewal.
    pub(crate) fn has_agreed(&self) -> bool {
        self.agreed_offset_ms.load(Ordering::SeqCst) != 0
    }

    /// Returns the forward step that delays expiry, including one that is not accepted yet.
    pub(crate) fn get_step(&self, host: &impl Host) -> Option<ClockStep> {
        let (uptime_ms, delay) = (host.read_uptime_ms(), self.get_expiry_delay(host));
        let [agreed_time, directory_time] = [&self.agreed_offset_ms, &self.directory_offset_ms]
            .map(|offset_ms| Timestamp(offset_ms.load(Ordering::SeqCst).wrapping_add(uptime_ms)));
        let is_pending = self.step_accepted_at_ms.load(Ordering::SeqCst) != 0;
        let after = if is_pending { directory_time } else { agreed_time };
        Some(ClockStep { before: agreed_time - delay, after })
            .filter(|step| step.before + MAX_CLOCK_SKEW < after)
    }

    /// Continues the delay of expiry for an earlier process's `step`. The directory's clock showed
    /// `time` at `uptime_ms`. If that precedes the step, the clocks have been corrected since.
    pub(crate) fn restore_step(
        &self,
        step: ClockStep,
        uptime_ms: u64,
        time: Timestamp,
        delivery_window_ms: u64,
    ) {
        let elapsed_ms = time.0.saturating_sub(step.after.0);
        let expiry_time_ms = step.before.0.saturating_add(elapsed_ms);
        self.expiry_offset_ms.store(expiry_time_ms.wrapping_sub(uptime_ms), Ordering::SeqCst);
        let end_ms = uptime_ms + delivery_window_ms.saturating_sub(elapsed_ms);
        self.expiry_delay_end_ms.store(end_ms, Ordering::SeqCst);
    }

    /// Returns how far the directory's clock has stepped since the last agreement, if that is too
    /// far for a wall clock that has not stepped to agree with both values.
    fn get_directory_step(&self) -> Option<Duration> {
        let agreed_ms = self.agreed_offset_ms.load(Ordering::SeqCst);
        let step = get_distance(self.directory_offset_ms.load(Ordering::Relaxed), agreed_ms);
        (agreed_ms != 0 && step > 2 * MAX_CLOCK_SKEW).then_some(step)
    }

    /// Returns the wall clock while it is synchronized, else extrapolates from when it last was.
    /// Either of two clocks that disagree may have stepped, so neither is used then.
    pub fn estimate_time(&self, host: &impl Host) -> Option<Timestamp> {
        let now = host.read_wall_clock();
        if self.is_trusted_time(now, host) {
            return Some(now);
        }
        let offset_ms = self.agreed_offset_ms.load(Ordering::Relaxed);
        (offset_ms != 0).then(|| Timestamp(offset_ms.wrapping_add(host.read_uptime_ms())))
    }

    /// Returns whether the wall clock is within [`MAX_CLOCK_SKEW`] of the directory's, and the
    /// two have not just stepped together.
    pub fn is_synchronized(&self, host: &impl Host) -> bool {
        self.is_trusted_time(host.read_wall_clock(), host)
    }

    /// Returns how far the wall clock is ahead of the directory's.
    pub fn get_clock_lead(&self, host: &impl Host) -> Duration {
        host.read_wall_clock().duration_since(self.get_directory_time(host))
    }

    /// Returns how far the wall clock is behind the directory's.
    pub fn get_clock_lag(&self, host: &impl Host) -> Duration {
        self.get_directory_time(host).duration_since(host.read_wall_clock())
    }

    fn get_directory_time(&self, host: &impl Host) -> Timestamp {
        let offset_ms = self.directory_offset_ms.load(Ordering::Relaxed);
        Timestamp(offset_ms.wrapping_add(host.read_uptime_ms()))
    }

    fn is_trusted_time(&self, time: Timestamp, host: &impl Host) -> bool {
        self.is_near_directory_time(time, host) && self.get_directory_step().is_none()
    }

    fn is_near_directory_time(&self, time: Timestamp, host: &impl Host) -> bool {
        Duration::from_millis(time.0.abs_diff(self.get_directory_time(host).0)) <= MAX_CLOCK_SKEW
    }
}

fn get_distance(offset_ms: u64, other_offset_ms: u64) -> Duration {
    Duration::from_millis(offset_ms.wrapping_sub(other_offset_ms).cast_signed().unsigned_abs())
}

const MAX_ROUND_TRIP_MS: u64 = 15_000;
/// The damage of a wrong step grows with its size, so each hour must last for 5 s.
const STEP_DELAY_DIVISOR: u32 = 720;
const MAX_STEP_DELAY: Duration = Duration::from_mins(10);

#[cfg(test)]
mod tests {
    use vireo_protocol::{Receipt, Signed};
    use vireo_state::MemoryState;

    use super::*;
    use crate::clock_step::{CLOCK_STEP, save_clock_step};

    #[test]
    fn step_of_both_clocks_is_trusted_only_after_it_has_lasted() {
        let clock = LeaseClock::new(&SteppedHost { uptime_s: 0, step_days: 0 });
        // The last value is the step that the estimated time includes.
        for (uptime_s, step_days, expected_days) in [
            (0, 0, 0),
            (1, 2, 0),
            (200, 0, 0),
            (300, 2, 0),
            (539, 2, 0),
            (540, 400, 0),
            (1139, 400, 0),
            (1140, 400, 400),
        ] {
            let host = SteppedHost { uptime_s, step_days };
            clock.set_directory_time(host.read_uptime_ms(), host.read_wall_clock(), 0, &host);
            let expected = SteppedHost { uptime_s, step_days: expected_days }.read_wall_clock();
            assert_eq!(clock.estimate_time(&host), Some(expected), "uptime_s is {uptime_s}");
            assert_eq!(clock.is_synchronized(&host), step_days == expected_days);
        }
    }

    #[test]
    fn accepted_step_delays_expiry_for_one_delivery_window() {
        let clock = LeaseClock::new(&SteppedHost { uptime_s: 0, step_days: 0 });
        let window_ms = 10_000_000;
        for (uptime_s, step_days, expected_days) in [
            (0, 1, 0),
            (1, 9, 0),
            (1000, 9, 8),
            (1001, 20, 8),
            (2000, 20, 19),
            (2001, 0, 19),
            (3000, 0, 0),
            (3001, 5, 0),
            (4000, 5, 5),
            (13_999, 5, 5),
            (14_000, 5, 0),
        ] {
            let host = SteppedHost { uptime_s, step_days };
            clock.set_directory_time(
                host.read_uptime_ms(),
                host.read_wall_clock(),
                window_ms,
                &host,
            );
            let expected = Duration::from_hours(24 * expected_days);
            assert_eq!(clock.get_expiry_delay(&host), expected, "uptime_s is {uptime_s}");
        }
    }

    #[test]
    fn stored_step_delays_expiry_after_each_restart_until_its_window_ends() {
        let state = &mut MemoryState::default();
        run_process(state, &[(0, 0), (1, 9)]);
        assert_eq!(run_process(state, &[(2, 9)]), Duration::from_hours(24 * 9));
        run_process(state, &[(3, 9), (4, 20), (1000, 20)]);
        assert_eq!(run_process(state, &[(10_003, 20)]), Duration::from_hours(24 * 20));
        let delay_after_correction = run_process(&mut state.clone(), &[(1004, 0)]);
        assert_eq!(delay_after_correction, Duration::from_secs(1000));
        assert_eq!(run_process(state, &[(10_004, 20)]), Duration::ZERO);
        assert!(CLOCK_STEP.read(state).unwrap().is_none());
    }

    /// An expected failure: that step cannot be distinguished from downtime.
    #[test]
    #[should_panic(expected = "the step counts toward deadlines")]
    fn step_while_the_relay_is_down_delays_expiry() {
        let state = &mut MemoryState::default();
        run_process(state, &[(0, 0)]);
        let delay = run_process(state, &[(1, 9)]);
        assert_eq!(delay, Duration::from_hours(24 * 9), "the step counts toward deadlines");
    }

    /// Renews at each `(uptime_s, step_days)`, and returns the last delay of expiry.
    fn run_process(state: &mut MemoryState, renewals: &[(u64, u64)]) -> Duration {
        let hosts: Vec<_> = renewals
            .iter()
            .map(|&(uptime_s, step_days)| SteppedHost { uptime_s, step_days })
            .collect();
        let (clock, window_ms) = (LeaseClock::new(&hosts[0]), 10_000_000);
        if let Some(step) = CLOCK_STEP.read(state).unwrap() {
            clock.restore_step(
                step,
                hosts[0].read_uptime_ms(),
                hosts[0].read_wall_clock(),
                window_ms,
            );
        }
        for host in &hosts {
            clock.set_directory_time(
                host.read_uptime_ms(),
                host.read_wall_clock(),
                window_ms,
                host,
            );
            save_clock_step(state, &clock, host).unwrap();
        }
        clock.get_expiry_delay(hosts.last().unwrap())
    }

    struct SteppedHost {
        uptime_s: u64,
        step_days: u64,
    }

    impl Host for SteppedHost {
        fn read_uptime_ms(&self) -> u64 {
            1000 * self.uptime_s
        }

        fn read_wall_clock(&self) -> Timestamp {
            Timestamp(1_800_000_000_000 + self.read_uptime_ms())
                + Duration::from_hours(24 * self.step_days)
        }

        fn is_own_receipt(&self, _: &Signed<Receipt>) -> bool {
            true
        }
    }
}
