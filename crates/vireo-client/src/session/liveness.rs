//! Decides when a silent connection is pinged, and when the relay's other nodes are tried.

use std::ops::Range;
use std::time::Duration;

use super::SessionOptions;
use crate::platform::time::Instant;

/// The times of one connection's last frame and ping.
pub(super) struct Liveness {
    is_replicated: bool,
    /// Whether a follower will report a change of the leader.
    is_watched: bool,
    max_ping_interval: Duration,
    min_ping_interval: Duration,
    /// Shortens the next interval, so that devices that connected together do not ping together.
    interval_factor: f64,
    /// When the device last sent or received a message.
    pub active_at: Instant,
    connected_at: Instant,
    received_at: Instant,
    /// When the ping was sent after which nothing has been received.
    pub pinged_at: Option<Instant>,
    failover_delay: Duration,
    /// When a transfer last progressed that the answer to a submit may be waiting for.
    pub progressed_at: Instant,
}

impl Liveness {
    pub fn new(options: &SessionOptions, is_replicated: bool, now: Instant) -> Self {
        let failover_delay = INITIAL_FAILOVER_DELAY;
        Self {
            is_replicated,
            is_watched: false,
            max_ping_interval: options.ping_interval,
            min_ping_interval: options.failover_ping_interval,
            interval_factor: rand::random_range(FIRST_INTERVAL_FACTORS),
            active_at: now,
            connected_at: now,
            received_at: now,
            pinged_at: None,
            failover_delay,
            progressed_at: now,
        }
    }

    pub fn record_frame(&mut self, now: Instant, is_pong: bool) {
        self.received_at = now;
        if let Some(pinged_at) = self.pinged_at.take() {
            if !self.is_watched {
                self.interval_factor = rand::random_range(INTERVAL_FACTORS);
            }
            let delay = MIN_FAILOVER_DELAY + 2 * (now - pinged_at);
            // Any other arrival shows only that the round trip is at least this long.
            self.failover_delay = if is_pong { delay } else { delay.max(self.failover_delay) };
        }
    }

    /// Records whether a follower has just confirmed the leader. Returns whether a ping should follow
    /// now, while the modem is awake.
    pub fn record_watch_event(&mut self, now: Instant, is_confirmed: bool) -> bool {
        self.is_watched = is_confirmed;
        if is_confirmed {
            // The next confirmation precedes the end of the whole interval.
            self.interval_factor = 1.0;
        }
        self.pinged_at.is_none() && now >= self.received_at + self.max_ping_interval / 2
    }

    fn detects_failover(&self) -> bool {
        self.is_replicated && !self.is_watched
    }

    /// `requested_at` is the transmission time of the oldest unanswered request.
    pub fn get_ping_time(&self, requested_at: Option<Instant>) -> Option<Instant> {
        let idle_time = self.received_at + self.compute_ping_interval();
        let ping_time = match requested_at.filter(|_| self.detects_failover()) {
            Some(time) => idle_time.min(time.max(self.received_at) + REQUEST_PING_DELAY),
            None => idle_time,
        };
        self.pinged_at.is_none().then_some(ping_time)
    }

    /// A device that has just had a message probably gets another soon, and so must notice a failed
    /// leader quickly. One that has been idle lets its modem sleep.
    fn compute_ping_interval(&self) -> Duration {
        if !self.detects_failover() {
            return self.max_ping_interval.mul_f64(self.interval_factor);
        }
        let interval = (self.received_at - self.active_at) / IDLE_TIME_DIVISOR;
        interval
            .min(self.max_ping_interval)
            .mul_f64(self.interval_factor)
            .max(self.min_ping_interval)
    }

    /// `submitted_at` is when the oldest unanswered submit became the oldest. It counts although
    /// pongs arrive, because a leader without a quorum still answers pings.
    pub fn get_failover_time(&self, submitted_at: Option<Instant>) -> Option<Instant> {
        let overdue_at = submitted_at
            .filter(|&time| time >= self.connected_at + BACKLOG_PERIOD)
            .map(|time| time.max(self.progressed_at) + REQUEST_PING_DELAY);
        let stalled_at = self.pinged_at.into_iter().chain(overdue_at).min();
        stalled_at.filter(|_| self.detects_failover()).map(|time| time + self.failover_delay)
    }
}

const FIRST_INTERVAL_FACTORS: Range<f64> = 0.1..1.0;
const INTERVAL_FACTORS: Range<f64> = 0.8..1.0;
const IDLE_TIME_DIVISOR: u32 = 5;
/// With the failover delay, at most one election, so that handshakes overlap with it.
const REQUEST_PING_DELAY: Duration = Duration::from_millis(150);
/// A needless failover costs only handshakes with followers: the connection stays open meanwhile.
const MIN_FAILOVER_DELAY: Duration = Duration::from_millis(150);
const INITIAL_FAILOVER_DELAY: Duration = Duration::from_millis(400);
/// A new leader is slow to answer a connection's first submits, because every device resubmits.
const BACKLOG_PERIOD: Duration = Duration::from_secs(2);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failover_delay_follows_the_round_trip_of_the_last_pong() {
        let now = Instant::now();
        let mut liveness = Liveness::new(&SessionOptions::default(), true, now);
        for (round_trip_ms, is_pong, expected_ms) in [
            (1, false, 400),
            (10, true, 170),
            (5, false, 170),
            (90, false, 330),
            (2000, true, 4150),
        ] {
            liveness.pinged_at = Some(now);
            liveness.record_frame(now + Duration::from_millis(round_trip_ms), is_pong);
            assert_eq!(liveness.get_failover_time(None), None);
            liveness.pinged_at = Some(now);
            assert_eq!(
                liveness.get_failover_time(None),
                Some(now + Duration::from_millis(expected_ms))
            );
        }
    }

    #[test]
    fn pings_to_a_replicated_relay_become_rare_while_idle_and_frequent_after_a_message() {
        let start = Instant::now();
        let mut liveness = Liveness::new(&SessionOptions::default(), true, start);
        let mut counts_by_minute = [0; 10];
        while let Some(now) = liveness.get_ping_time(None)
            && let Some(count) = counts_by_minute.get_mut((now - start).as_secs() as usize / 60)
        {
            *count += 1;
            liveness.pinged_at = Some(now);
            liveness.record_frame(now, true);
        }
        assert!(counts_by_minute[1] <= 5 && counts_by_minute[9] <= 2, "{counts_by_minute:?}");
        let now = liveness.received_at;
        assert_eq!(liveness.get_ping_time(Some(now)), Some(now + REQUEST_PING_DELAY));
        liveness.active_at = now;
        assert_eq!(liveness.get_ping_time(None), Some(now + Duration::from_secs(1)));
    }

    #[test]
    fn submit_sets_a_failover_time_only_at_a_replicated_relay_after_the_backlog_period() {
        let connected_at = Instant::now();
        for (is_replicated, age_ms, expected_ms) in
            [(true, 2000, Some(2550)), (true, 1999, None), (false, 2000, None)]
        {
            let get_time = |offset_ms| connected_at + Duration::from_millis(offset_ms);
            let liveness = Liveness::new(&SessionOptions::default(), is_replicated, connected_at);
            let failover_time = liveness.get_failover_time(Some(get_time(age_ms)));
            assert_eq!(failover_time, expected_ms.map(get_time));
        }
    }
}
