//! Whether a connection is making progress, and how long its frames are in transit.

use std::time::Duration;

use vireo_reliability::StallTimer;

use crate::PeerViolation;

/// A connection is pinged when a request is followed by silence, and continually while it is busy.
/// `Ping` and `Pong` queue behind all other frames, so they measure the delay of both directions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Liveness {
    close_timer: StallTimer<Duration>,
    /// Its expiries are the dials of the peer's other nodes.
    failover_timer: StallTimer<Duration>,
    /// Of a busy connection.
    ping_interval: Duration,
    pinged_at: Duration,
    is_ping_unanswered: bool,
    /// The traffic in both directions since `counted_since`.
    recent_bytes: u64,
    counted_since: Duration,
    /// The longest recent duration of a ping, which counts until `peak_expires_at`.
    peak_delay: Duration,
    peak_expires_at: Duration,
}

impl Liveness {
    /// The caller sends a `Ping` at once, which corrects the handshake's `round_trip`.
    pub fn new(now: Duration, round_trip: Duration) -> Self {
        let mut liveness = Self {
            close_timer: StallTimer::new(CLOSE_TIMEOUT),
            failover_timer: StallTimer::new(FAILOVER_TIMEOUT),
            ping_interval: PING_INTERVAL,
            pinged_at: now,
            is_ping_unanswered: false,
            recent_bytes: 0,
            counted_since: now,
            peak_delay: Duration::ZERO,
            peak_expires_at: now,
        };
        liveness.update_timers(|timer| timer.set_round_trip(round_trip));
        liveness.record_ping(now);
        liveness
    }

    pub fn set_batching(&mut self, is_enabled: bool) {
        self.ping_interval = if is_enabled { BATCHING_PING_INTERVAL } else { PING_INTERVAL };
    }

    pub fn record_request(&mut self, now: Duration) {
        self.update_timers(|timer| timer.start(now));
    }

    pub fn record_traffic(&mut self, now: Duration, byte_count: u64) {
        if self.recent_bytes < BUSY_BYTES && now >= self.counted_since + BUSY_PERIOD {
            (self.recent_bytes, self.counted_since) = (0, now);
        }
        self.recent_bytes += byte_count;
    }

    /// Causes a ping, because a frame of unknown size is arriving or has been requested.
    pub fn expect_large_frame(&mut self) {
        self.recent_bytes = self.recent_bytes.max(BUSY_BYTES);
    }

    /// A peer may leave a request unanswered, so any byte ends the wait for one, but not for a `Pong`.
    pub fn record_arrival(&mut self, now: Duration) {
        match self.is_ping_unanswered {
            true => self.update_timers(|timer| timer.record_progress(now)),
            false => self.update_timers(StallTimer::stop),
        }
    }

    pub fn record_ping(&mut self, now: Duration) {
        (self.pinged_at, self.is_ping_unanswered) = (now, true);
        (self.recent_bytes, self.counted_since) = (0, now);
        self.record_request(now);
    }

    pub fn record_pong(&mut self, now: Duration) -> Result<(), PeerViolation> {
        if !std::mem::take(&mut self.is_ping_unanswered) {
            return Err(PeerViolation::UnsolicitedPong);
        }
        let delay = now - self.pinged_at;
        if delay >= self.peak_delay || now >= self.peak_expires_at {
            self.peak_delay = delay;
            self.peak_expires_at = now + delay * PINGS_PER_EXCHANGE;
        }
        // Queueing must not delay a failover, so the timers use the shortest round trip.
        if delay < self.get_round_trip() {
            self.update_timers(|timer| timer.set_round_trip(delay));
        }
        if delay < self.get_round_trip() + FAILOVER_TIMEOUT {
            self.failover_timer.record_response(now);
        }
        self.update_timers(StallTimer::stop);
        Ok(())
    }

    /// Doubles the time to the next failover dial until a ping is answered promptly.
    pub fn record_failover_dial(&mut self, now: Duration) {
        self.failover_timer.record_expiry();
        self.failover_timer.start(now);
    }

    pub fn postpone_failover(&mut self, now: Duration) {
        self.failover_timer.record_progress(now);
    }

    pub fn is_ping_unanswered(&self) -> bool {
        self.is_ping_unanswered
    }

    pub fn is_silent_since(&self, time: Duration) -> bool {
        self.close_timer.get_silence_start().is_some_and(|start| start <= time)
    }

    pub fn get_ping_time(&self, is_replicated: bool) -> Option<Duration> {
        let timeout = if is_replicated { FAILOVER_TIMEOUT } else { CLOSE_TIMEOUT };
        let silent_time = self.close_timer.get_silence_start().map(|start| start + timeout / 4);
        let busy_time =
            (self.recent_bytes >= BUSY_BYTES).then_some(self.pinged_at + self.ping_interval);
        silent_time.into_iter().chain(busy_time).min().filter(|_| !self.is_ping_unanswered)
    }

    pub fn get_failover_time(&self) -> Option<Duration> {
        self.failover_timer.get_deadline()
    }

    pub fn close_timer(&self) -> &StallTimer<Duration> {
        &self.close_timer
    }

    /// It grows faster than time passes while a ping is unanswered, so a timeout that includes it
    /// does not expire before the frames that precede the ping have arrived.
    pub fn get_transit_time(&self, now: Duration) -> Duration {
        let mut delay = self.get_round_trip();
        if now < self.peak_expires_at {
            delay = delay.max(self.peak_delay);
        }
        if self.is_ping_unanswered {
            delay = delay.max(now - self.pinged_at);
        }
        (delay * PINGS_PER_EXCHANGE).min(MAX_TRANSIT_TIME)
    }

    pub fn get_round_trip(&self) -> Duration {
        self.close_timer.get_round_trip().get_smoothed()
    }

    fn update_timers(&mut self, update: impl Fn(&mut StallTimer<Duration>)) {
        update(&mut self.close_timer);
        update(&mut self.failover_timer);
    }
}

const CLOSE_TIMEOUT: Duration = Duration::from_secs(8);
/// About one election, after which another of the peer's nodes can answer.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// An unanswered request still causes a ping as soon as otherwise.
const BATCHING_PING_INTERVAL: Duration = Duration::from_secs(1);
/// Less traffic than `BUSY_BYTES` in `BUSY_PERIOD` (16 kbit/s) builds no queue and causes no ping.
pub(crate) const BUSY_BYTES: u64 = 8 << 10;
const BUSY_PERIOD: Duration = Duration::from_secs(4);
/// The ping that is unanswered when a request is sent, the one behind the request, and the one
/// whose `Pong` is behind the reply.
const PINGS_PER_EXCHANGE: u32 = 3;
/// Bounds what a peer gains by sending bytes but no `Pong`. Full socket buffers drain in this time
/// at 32 kbit/s.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(1800);
