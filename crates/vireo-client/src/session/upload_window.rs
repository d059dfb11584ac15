//! How many bytes of backlog may be unanswered. No I/O.

use std::time::Duration;

use crate::platform::time::Instant;

/// Keeps the link busy, and the queue in front of it short.
///
/// Nothing can overtake bytes that are in a socket buffer or a proxy, so the limit is what the
/// link delivers in two round trips plus [`QUEUE_DELAY`].
pub(super) struct UploadWindow {
    limit_bytes: usize,
    answered_bytes: u64,
    /// When `answered_bytes` last grew, or the link stopped being idle.
    answered_at: Option<Instant>,
    /// The latency without a queue. It includes the home's commit, which waits for a mirror.
    round_trip: Duration,
    /// When a request last started on an idle link.
    idle_at: Option<Instant>,
    /// Whether the window must empty, so that `round_trip` can be measured again.
    is_draining: bool,
}

/// The state of an [`UploadWindow`] when a request was sent.
#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub sent_at: Instant,
    answered_bytes: u64,
    answered_at: Instant,
    was_idle: bool,
}

impl Default for UploadWindow {
    fn default() -> Self {
        Self::new(Duration::ZERO)
    }
}

impl UploadWindow {
    pub fn new(round_trip: Duration) -> Self {
        Self {
            limit_bytes: MIN_WINDOW_BYTES,
            answered_bytes: 0,
            answered_at: None,
            round_trip,
            idle_at: None,
            is_draining: false,
        }
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns the size to which the unanswered backlog must fall before more is sent.
    pub fn get_refill_bytes(&self) -> usize {
        if self.is_draining { 0 } else { self.limit_bytes / 2 }
    }

    pub fn start_transmission(&mut self, now: Instant, is_idle: bool) -> Transmission {
        if is_idle {
            (self.answered_at, self.idle_at, self.is_draining) = (None, Some(now), false);
        }
        let answered_at = *self.answered_at.get_or_insert(now);
        Transmission {
            sent_at: now,
            answered_bytes: self.answered_bytes,
            answered_at,
            was_idle: is_idle,
        }
    }

    pub fn record_response(&mut self, transmission: Transmission, byte_count: usize, now: Instant) {
        self.answered_bytes += byte_count as u64;
        self.answered_at = Some(now);
        let latency = now - transmission.sent_at;
        let is_short = byte_count <= MAX_SAMPLE_BYTES;
        if latency < self.round_trip || (transmission.was_idle && is_short) {
            self.round_trip = latency;
        }
        let target_latency = 2 * self.round_trip + QUEUE_DELAY;
        let delivered_bytes = (self.answered_bytes - transmission.answered_bytes) as f64;
        // Longer than `latency` if the request was sent in the middle of a large one.
        let delivery_time = now - transmission.answered_at;
        // The cap keeps a burst that a rate limiter lets through from opening the whole window.
        let gain = target_latency.div_duration_f64(delivery_time).min(MAX_GAIN);
        let estimate =
            ((delivered_bytes * gain) as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        // A low rate at a low latency only shows that there was little to send.
        if estimate > self.limit_bytes || latency > target_latency {
            self.limit_bytes = estimate;
        }
        // Either the link is slow, or the round trip has grown.
        self.is_draining = latency > target_latency
            && (self.is_draining || is_short)
            && self.idle_at.is_none_or(|time| now - time > DRAIN_INTERVAL_FACTOR * latency);
    }
}

pub(super) const MAX_WINDOW_BYTES: usize = 4 * 1024 * 1024;
const MIN_WINDOW_BYTES: usize = 64 * 1024;
const QUEUE_DELAY: Duration = Duration::from_millis(250);
const MAX_GAIN: f64 = 4.0;
/// The latency of a longer request depends on the link's rate.
const MAX_SAMPLE_BYTES: usize = 2048;
/// Keeps the link idle for under a quarter of the time, and far less if it is slow.
const DRAIN_INTERVAL_FACTOR: u32 = 4;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_latency_above_the_handshake_round_trip_does_not_close_the_window() {
        let (mut window, mut now) = (UploadWindow::new(Duration::ZERO), Instant::now());
        for _ in 0..10 {
            let requests = 0..window.limit_bytes() / 1000;
            let requests: Vec<_> =
                requests.map(|index| window.start_transmission(now, index == 0)).collect();
            now += Duration::from_millis(300);
            requests.into_iter().for_each(|request| window.record_response(request, 1000, now));
        }
        assert_eq!(window.limit_bytes(), MAX_WINDOW_BYTES);
    }

    #[test]
    fn text_that_is_sent_near_the_end_of_a_large_message_does_not_open_the_window() {
        let started_at = Instant::now();
        let get_time = |offset_ms| started_at + Duration::from_millis(offset_ms);
        let mut window = UploadWindow::new(Duration::from_millis(50));
        let large = window.start_transmission(get_time(0), true);
        let text = window.start_transmission(get_time(940), false);
        window.record_response(large, 240_000, get_time(1000));
        window.record_response(text, 500, get_time(1002));
        assert_eq!(window.limit_bytes() / 1000, 84);
    }
}
