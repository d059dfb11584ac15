//! A relay's time, extrapolated without the device's wall clock.

use std::time::Duration;

use vireo_protocol::Timestamp;

use crate::platform::time::{BootInstant as Instant, get_min_elapsed};

/// One reading of a relay's clock, advanced on a monotonic clock that includes suspend.
///
/// The relay read its clock between the request and the response. Counting from the request makes
/// the estimate an upper bound, so a message key never shortens the message's delivery window.
#[derive(Clone, Copy, Debug)]
pub(super) struct RelayClock {
    relay_time: Timestamp,
    requested_at: Instant,
    response_time: Duration,
}

impl RelayClock {
    /// Returns `None` if the response took so long that a key could be refused as a future one,
    /// for example because the device was suspended in between.
    pub fn new(relay_time: Timestamp, requested_at: Instant, received_at: Instant) -> Option<Self> {
        let response_time = received_at - requested_at;
        (response_time <= MAX_LEAD).then_some(Self { relay_time, requested_at, response_time })
    }

    /// Adopts `reading`, which has just arrived, unless it only confirms a closer estimate.
    pub fn refine(&mut self, reading: Self, now: Instant) {
        if !(reading.relay_time..reading.get_time(now)).contains(&self.get_time(now)) {
            *self = reading;
        }
    }

    pub fn get_time(&self, now: Instant) -> Timestamp {
        let elapsed = now - self.requested_at;
        self.relay_time + (elapsed + elapsed / DRIFT_DIVISOR + ROUNDING_ERROR)
    }

    /// Returns a time that the relay's clock has certainly reached.
    pub fn get_lower_bound(&self, now: Instant) -> Timestamp {
        let elapsed = get_min_elapsed(self.requested_at, now).saturating_sub(self.response_time);
        self.relay_time + (elapsed - elapsed / DRIFT_DIVISOR)
    }
}

/// Well below the 5 minutes by which a key may lead the relay's clock.
const MAX_LEAD: Duration = Duration::from_secs(120);
/// The device's oscillator is assumed to be at most 100 ppm off.
const DRIFT_DIVISOR: u32 = 10_000;
/// A timestamp is rounded down to milliseconds.
const ROUNDING_ERROR: Duration = Duration::from_millis(1);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_leads_the_relay_by_at_most_the_response_time() {
        let (requested_at, request_time) = (Instant::now(), Timestamp(1_000_000));
        let response_time = Duration::from_secs(1);
        for read_delay in [0, 300, 1000].map(Duration::from_millis) {
            let received_at = requested_at + response_time;
            let clock = RelayClock::new(request_time + read_delay, requested_at, received_at);
            let estimate = clock.unwrap().get_time(received_at);
            assert_eq!(estimate, request_time + response_time + read_delay + ROUNDING_ERROR);
            assert_eq!(clock.unwrap().get_lower_bound(received_at), request_time + read_delay);
        }
    }

    #[test]
    fn later_reading_replaces_an_estimate_that_is_looser_or_contradicted() {
        let now = Instant::now() + MAX_LEAD;
        let create_reading = |time, response_ms| {
            RelayClock::new(Timestamp(time), now - Duration::from_millis(response_ms), now).unwrap()
        };
        for (time, response_ms, expected) in
            [(950, 900, 1101), (1000, 10, 1011), (5000, 10, 5011), (0, 10, 11)]
        {
            let mut clock = create_reading(1000, 100);
            clock.refine(create_reading(time, response_ms), now);
            assert_eq!(clock.get_time(now), Timestamp(expected));
        }
    }

    #[test]
    fn reading_that_spans_a_suspend_is_refused() {
        let requested_at = Instant::now();
        let received_at = requested_at + Duration::from_hours(1);
        assert!(RelayClock::new(Timestamp(1), requested_at, received_at).is_none());
    }
}
