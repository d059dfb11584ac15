//! The waiting side of a timeout that follows progress.

use std::time::Duration;

use crate::{Backoff, MonotonicTime, RoundTripEstimator};

/// Expires when a peer that owes an answer has shown no progress for a base timeout plus a round
/// trip. Keep it across the connections to one peer.
///
/// Each expiry doubles the timeout until the next complete response, so that a path on which
/// progress shows only at long intervals does not repeat one transfer without end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StallTimer<Time> {
    base_timeout: Duration,
    round_trip: RoundTripEstimator,
    expiry_count: u32,
    /// The start of the wait or the last progress, whichever is later. `None` while stopped.
    silent_since: Option<Time>,
}

impl<Time: MonotonicTime> StallTimer<Time> {
    /// Creates a stopped timer. `base_timeout` is the time that the peer may take to react.
    pub fn new(base_timeout: Duration) -> Self {
        let round_trip = RoundTripEstimator::default();
        Self { base_timeout, round_trip, expiry_count: 0, silent_since: None }
    }

    /// Replaces the base timeout.
    pub fn set_base_timeout(&mut self, base_timeout: Duration) {
        self.base_timeout = base_timeout;
    }

    /// Call it when a request is sent. It has no effect on a running timer.
    pub fn start(&mut self, now: Time) {
        self.silent_since.get_or_insert(now);
    }

    /// Call it when the peer owes nothing more.
    pub fn stop(&mut self) {
        self.silent_since = None;
    }

    /// Call it when any byte arrives from the peer. A completed write is not progress.
    pub fn record_progress(&mut self, now: Time) {
        self.silent_since = self.silent_since.map(|since| since.max(now));
    }

    /// Call it when a complete response arrives. It is progress, and ends the doubling.
    pub fn record_response(&mut self, now: Time) {
        self.record_progress(now);
        self.expiry_count = 0;
    }

    /// Call it after giving up on an expired timer. Stops the timer and doubles its timeout.
    pub fn record_expiry(&mut self) {
        self.stop();
        self.expiry_count = self.expiry_count.saturating_add(1);
    }

    /// Adds the duration of a handshake step or of a ping.
    pub fn record_round_trip(&mut self, sample: Duration) {
        self.round_trip.add_sample(sample);
    }

    /// Replaces the estimate of the round-trip time, as for a new path.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = RoundTripEstimator::default();
        self.round_trip.add_sample(round_trip);
    }

    /// Returns the estimate of the round-trip time.
    pub fn get_round_trip(&self) -> RoundTripEstimator {
        self.round_trip
    }

    /// Returns the silence after which the timer expires.
    pub fn get_timeout(&self) -> Duration {
        let timeout = self.base_timeout.saturating_add(self.round_trip.get_upper_bound());
        Backoff::new(timeout, timeout.max(MAX_DOUBLED_TIMEOUT)).compute_delay(self.expiry_count)
    }

    /// Returns the start of the current silence, or `None` while the timer is stopped.
    pub fn get_silence_start(&self) -> Option<Time> {
        self.silent_since
    }

    /// Returns when the timer expires without further progress, or `None` while it is stopped.
    pub fn get_deadline(&self) -> Option<Time> {
        self.silent_since.map(|since| since + self.get_timeout())
    }

    /// Returns whether the deadline has passed.
    pub fn is_expired(&self, now: Time) -> bool {
        self.get_deadline().is_some_and(|deadline| deadline <= now)
    }
}

const MAX_DOUBLED_TIMEOUT: Duration = Duration::from_secs(20);

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn only_progress_postpones_the_deadline() {
        let mut timer = StallTimer::new(SECOND);
        timer.record_progress(SECOND);
        assert_eq!(timer.get_deadline(), None);
        timer.start(2 * SECOND);
        timer.start(3 * SECOND);
        assert!(timer.is_expired(3 * SECOND));
        timer.record_progress(3 * SECOND);
        assert_eq!(timer.get_deadline(), Some(4 * SECOND));
        timer.record_round_trip(4 * SECOND);
        assert_eq!(timer.get_deadline(), Some(9 * SECOND));
    }

    #[test]
    fn expiries_double_the_timeout_until_a_response() {
        let mut timer = StallTimer::new(4 * SECOND);
        for expected_seconds in [8, 16, 20, 20] {
            timer.record_expiry();
            timer.record_progress(SECOND);
            assert_eq!(timer.get_timeout(), expected_seconds * SECOND);
        }
        timer.record_response(SECOND);
        assert_eq!(timer.get_timeout(), 4 * SECOND);
    }
}
