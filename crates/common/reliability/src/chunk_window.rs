//! Tells from the delays of a transfer's chunks whether more of them may be in flight.
//!
//! A chunk that waits in a queue, on the link or at either relay, delays other accounts' messages as
//! much. See `journal/bulk-copies.md`.

use std::collections::VecDeque;
use std::time::Duration;

/// A delay-based window, which yields to other traffic. It takes acknowledgements to be in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ChunkWindow {
    /// For each unacknowledged chunk, oldest first: when it was sent, and how many were then in flight.
    sent_chunks: VecDeque<(Duration, u32)>,
    /// The moving average of the chunks that were sent alone. A minimum would take jitter for a queue.
    base_delay: Option<Duration>,
    /// How many chunks may be in flight beside the requested one.
    extra_count: u32,
    /// The latest chunks that have all been late.
    late_count: u32,
    /// The acknowledgements until `extra_count` may grow again.
    remaining_hold_count: u32,
}

impl ChunkWindow {
    /// Adds a chunk to those in flight.
    pub fn record_send(&mut self, uptime: Duration) {
        self.sent_chunks.push_back((uptime, self.sent_chunks.len() as u32 + 1));
    }

    /// The first acknowledgement only sets `base_delay`, so a small account gets no window.
    pub fn record_acknowledgement(&mut self, uptime: Duration) {
        let Some((sent_at, in_flight_count)) = self.sent_chunks.pop_front() else { return };
        let delay = uptime.saturating_sub(sent_at);
        let is_first = self.base_delay.is_none();
        if in_flight_count == 1 {
            self.base_delay = Some(self.base_delay.map_or(delay, |base| (base + delay) / 2));
        }
        let Some(base_delay) = self.base_delay.filter(|_| !is_first) else { return };
        let max_delay = (base_delay + MAX_QUEUE_DELAY.max(base_delay / 4)).min(MAX_DELAY);
        self.late_count = if delay > max_delay { self.late_count + 1 } else { 0 };
        if self.late_count > 0 {
            // Commits make single chunks late. Only a queue delays a whole window.
            if in_flight_count == 1 || self.late_count < in_flight_count {
                return;
            }
            // At the rate that this chunk has seen, so many take `max_delay`.
            let count = (max_delay * in_flight_count).div_duration_f64(delay).round() as u32;
            if count <= self.extra_count {
                (self.extra_count, self.remaining_hold_count) =
                    (count.saturating_sub(1), HOLD_COUNT);
            }
        } else if self.remaining_hold_count > 0 {
            self.remaining_hold_count -= 1;
        } else {
            self.extra_count = self.extra_count.max(in_flight_count);
        }
    }

    /// Chunks that are sent again have no meaningful delay, and show that the window was too large.
    pub fn discard_sent_chunks(&mut self) {
        if !self.sent_chunks.is_empty() {
            *self = Self {
                base_delay: self.base_delay,
                remaining_hold_count: HOLD_COUNT,
                ..Self::default()
            };
        }
    }

    /// Removes a chunk that has failed, and so has no meaningful delay.
    pub fn record_failure(&mut self) {
        self.sent_chunks.pop_front();
    }

    /// Returns the number of chunks in flight.
    pub fn count_sent_chunks(&self) -> usize {
        self.sent_chunks.len()
    }

    /// Returns whether a chunk may be sent, which the first always may.
    pub fn can_send(&self, max_chunk_count: usize) -> bool {
        self.sent_chunks.is_empty()
            || (self.has_spare_capacity() && self.sent_chunks.len() < max_chunk_count)
    }

    /// Returns whether a further chunk may be sent.
    pub fn has_spare_capacity(&self) -> bool {
        self.extra_count > 0 && self.sent_chunks.len() as u32 <= self.extra_count
    }
}

/// On a long path a quarter of `base_delay` is allowed.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// A chunk that takes longer is limited by the bandwidth, and a second one would only wait.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// A slow link thus has a second chunk in its queue for a few percent of the time.
const HOLD_COUNT: u32 = 32;

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the total time of 200 chunks, and the longest wait in the link's queue, in milliseconds.
    fn simulate_copy(round_trip_ms: u64, transmission_ms: u64, jitter_ms: u64) -> (u64, u64) {
        let (mut delays, mut arrivals) = (ChunkWindow::default(), VecDeque::new());
        let (mut now, mut link_free_at, mut max_wait) = (0, 0_u64, 0);
        for index in 0..200 {
            while arrivals.is_empty() || (delays.has_spare_capacity() && arrivals.len() < 16) {
                delays.record_send(Duration::from_millis(now));
                max_wait = max_wait.max(link_free_at.saturating_sub(now));
                link_free_at = link_free_at.max(now) + transmission_ms;
                arrivals.push_back(link_free_at + round_trip_ms + index * 7 % 10 * jitter_ms / 10);
            }
            now = now.max(arrivals.pop_front().unwrap());
            delays.record_acknowledgement(Duration::from_millis(now));
        }
        (now, max_wait)
    }

    #[test]
    fn window_fills_a_long_link_and_keeps_the_queue_of_a_slow_one_short() {
        let (duration, max_wait) = simulate_copy(100, 4, 0);
        assert!(duration < 200 * 104 / 8 && max_wait <= 20, "{duration} {max_wait}");
        let (duration, max_wait) = simulate_copy(200, 4, 80);
        assert!(duration < 200 * 244 / 4 && max_wait <= 60, "{duration} {max_wait}");
        let (duration, max_wait) = simulate_copy(10, 42, 0);
        assert!(duration < 200 * 52 && max_wait <= 2 * 42, "{duration} {max_wait}");
        assert_eq!(simulate_copy(10, 2000, 0), (200 * 2010, 0));
    }
}
