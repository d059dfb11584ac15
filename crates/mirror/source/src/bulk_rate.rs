//! The rate of a relay's copies, which falls while they delay commits or queue at their mirror. No I/O.
//!
//! A full link with a deep queue loses no packet, so the signal is delay, as in LEDBAT (RFC 6817). See
//! `journal/image-mirrors.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// All copies of one relay share it.
pub(crate) struct BulkRate {
    bytes_per_second: f64,
    /// The rate at which the delay last began to rise, and whether it is still high.
    limit: (f64, bool),
    /// When the frames so far would end at that rate.
    busy_until: Instant,
    updated_at: Instant,
    /// The size of the frames since `updated_at`.
    reserved_bytes: usize,
    commit_delay: QueueDelay,
    /// The lowest queueing delay of a frame since `updated_at`.
    frame_delay: Option<Duration>,
}

/// Estimates the time for which one path's requests wait in queues.
#[derive(Default)]
pub(crate) struct QueueDelay {
    /// The start and the lowest latency of each recent period, oldest first.
    minimums: VecDeque<(Instant, Duration)>,
    /// The lowest estimate since it was last taken. Single slow requests do not raise it.
    lowest_delay: Option<Duration>,
}

impl QueueDelay {
    /// Returns by how much `latency` exceeds the lowest of the last minute.
    pub fn record_latency(&mut self, now: Instant, latency: Duration) -> Duration {
        self.minimums.retain(|&(start, _)| now - start < BASE_WINDOW);
        match self.minimums.back_mut().filter(|(start, _)| now - *start < BASE_WINDOW / 6) {
            Some((_, minimum)) => *minimum = latency.min(*minimum),
            None => self.minimums.push_back((now, latency)),
        }
        let delay =
            latency - self.minimums.iter().map(|period| period.1).fold(latency, Duration::min);
        self.lowest_delay = Some(self.lowest_delay.map_or(delay, |lowest| lowest.min(delay)));
        delay
    }
}

impl BulkRate {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            limit: (0.0, false),
            busy_until: now,
            updated_at: now,
            reserved_bytes: 0,
            commit_delay: QueueDelay::default(),
            frame_delay: None,
        }
    }

    /// Forgets the latency of the previous mirror.
    pub fn reset_commit_latency(&mut self) {
        self.commit_delay = QueueDelay::default();
    }

    pub fn record_commit(&mut self, now: Instant, latency: Duration) {
        self.commit_delay.record_latency(now, latency);
    }

    /// Records the result of [`QueueDelay::record_latency`] for a full frame.
    pub fn record_frame_delay(&mut self, delay: Duration) {
        self.frame_delay = Some(self.frame_delay.map_or(delay, |lowest| lowest.min(delay)));
    }

    /// Returns when a frame of `byte_count` bytes may be sent.
    pub fn reserve_frame(&mut self, now: Instant, byte_count: usize) -> Instant {
        if now - self.updated_at >= UPDATE_INTERVAL {
            self.update_rate(now);
        }
        self.reserved_bytes += byte_count;
        // A timer is late by about a millisecond, which later frames make up for.
        let start = self.busy_until.max(now.checked_sub(MAX_BURST).unwrap_or(now));
        self.busy_until =
            start + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        start
    }

    fn update_rate(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let sent_rate = std::mem::take(&mut self.reserved_bytes) as f64 / elapsed.as_secs_f64();
        let is_delayed = self.commit_delay.lowest_delay.take() > Some(MAX_COMMIT_DELAY);
        let is_queued = self.frame_delay.take() > Some(MAX_FRAME_DELAY);
        let rate = self.bytes_per_second;
        let (is_high, (limit_rate, was_high)) = (is_delayed || is_queued, self.limit);
        self.limit = (if is_high && !was_high { rate } else { limit_rate }, is_high);
        self.bytes_per_second = if is_high {
            (rate.min(sent_rate.max(rate / 2.0)) * DECREASE_FACTOR).max(MIN_BYTES_PER_SECOND)
        } else if sent_rate > rate / 2.0 {
            let is_near_limit = (0.75 * limit_rate..1.1 * limit_rate).contains(&rate);
            rate * if is_near_limit { SLOW_INCREASE_FACTOR } else { INCREASE_FACTOR }
        } else {
            // The link has not been tested at this rate.
            rate
        };
    }
}

/// A tenth of the latency goal of a message, which waits for two commits.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(10);
/// Higher, because a mirror syncs between frames, and may share a core with its node.
const MAX_FRAME_DELAY: Duration = Duration::from_millis(50);
/// A lasting delay with another cause slows the copies for this long.
const BASE_WINDOW: Duration = Duration::from_mins(1);
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_BURST: Duration = Duration::from_millis(5);
const INITIAL_BYTES_PER_SECOND: f64 = 12e6;
/// A copy still ends on a machine whose delays always vary. On a slower link, only its losses slow a copy.
const MIN_BYTES_PER_SECOND: f64 = 4e6;
const DECREASE_FACTOR: f64 = 0.7;
/// The rate doubles in 0.7 s.
const INCREASE_FACTOR: f64 = 1.1;
/// Near the last limit, so that the queue is empty most of the time.
const SLOW_INCREASE_FACTOR: f64 = 1.01;

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates 30 s of a copy and of commits, which share a queue without a limit. Returns the copy's
    /// rate and the 90th percentile of the commits' time in the queue.
    fn simulate_link(link_rate: f64, commit_rate: f64) -> (f64, Duration) {
        const FRAME_BYTES: usize = 512 << 10;
        let (start, step) = (Instant::now(), Duration::from_millis(1));
        let (mut rate, mut next_frame_at, mut queued_bytes) =
            (BulkRate::new(start), start, 0.0_f64);
        let (mut sent_bytes, mut delays, mut answers) = (0, Vec::new(), VecDeque::new());
        for now in (0..30_000).map(|index| start + step * index) {
            queued_bytes = (queued_bytes + (commit_rate - link_rate) * step.as_secs_f64()).max(0.0);
            let delay = Duration::from_secs_f64(queued_bytes / link_rate);
            delays.push(delay);
            answers.push_back((now + delay + 2 * step, delay + 2 * step));
            while let Some((_, latency)) = answers.pop_front_if(|answer| answer.0 <= now) {
                rate.record_commit(now, latency);
            }
            while next_frame_at <= now {
                (queued_bytes, sent_bytes) =
                    (queued_bytes + FRAME_BYTES as f64, sent_bytes + FRAME_BYTES);
                next_frame_at = rate.reserve_frame(now, FRAME_BYTES);
            }
        }
        delays.sort();
        (sent_bytes as f64 / 30.0, delays[delays.len() / 10 * 9])
    }

    #[test]
    fn copy_takes_most_of_the_spare_bandwidth_and_keeps_the_queue_short() {
        for (link_rate, commit_rate) in [(75e6, 35e6), (75e6, 60e6), (125e6, 1e6), (1250e6, 100e6)]
        {
            let (copy_rate, delay) = simulate_link(link_rate, commit_rate);
            assert!(
                copy_rate > 0.7 * (link_rate - commit_rate),
                "{link_rate} {commit_rate}: {copy_rate}"
            );
            assert!(delay < Duration::from_millis(20), "{link_rate} {commit_rate}: {delay:?}");
        }
    }

    #[test]
    fn lasting_latency_is_no_queue_after_a_minute() {
        let (mut delay, start) = (QueueDelay::default(), Instant::now());
        delay.record_latency(start, Duration::from_millis(1));
        let mut record_at = |second| {
            delay.record_latency(start + Duration::from_secs(second), Duration::from_millis(31))
        };
        assert_eq!([record_at(30), record_at(61)], [Duration::from_millis(30), Duration::ZERO]);
    }
}
