//! How a mirror divides its bandwidth. No I/O.
//!
//! Commits have precedence over bulk transfers. Once they alone exceed the limit, only the sources
//! that are above an equal share wait.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::Instant;
use vireo_protocol::RelayId;

/// Each time is when the transfers so far would end at the permitted rate.
pub(crate) struct BandwidthLimiter {
    bytes_per_second: f64,
    total_end: Instant,
    append_end: Instant,
    /// For each source that has appended within [`ACTIVITY_WINDOW`].
    source_ends: HashMap<RelayId, Instant>,
    pruned_at: Instant,
}

impl BandwidthLimiter {
    pub fn new(bytes_per_second: f64, now: Instant) -> Self {
        Self {
            bytes_per_second,
            total_end: now,
            append_end: now,
            source_ends: HashMap::new(),
            pruned_at: now,
        }
    }

    /// Accounts for commits, and returns how long the next ones of `source` must wait.
    pub fn record_append(&mut self, source: RelayId, byte_count: u64, now: Instant) -> Duration {
        if byte_count == 0 {
            return Duration::ZERO;
        } else if now - self.pruned_at >= ACTIVITY_WINDOW {
            self.source_ends.retain(|_, end| *end + ACTIVITY_WINDOW > now);
            self.pruned_at = now;
        }
        let duration = self.add_to_total(byte_count, now);
        self.append_end = self.append_end.max(now) + duration;
        let previous_end = *self.source_ends.entry(source).or_insert(now);
        // A source owes nothing for bandwidth that the others have left unused.
        let end =
            self.append_end.min(previous_end.max(now) + duration * self.source_ends.len() as u32);
        self.source_ends.insert(source, end);
        end - (now + APPEND_BURST)
    }

    /// Accounts for a part or a read, and returns how long its next frame must wait.
    pub fn record_bulk_transfer(&mut self, byte_count: u64, now: Instant) -> Duration {
        self.add_to_total(byte_count, now);
        self.total_end - (now + BULK_BURST)
    }

    fn add_to_total(&mut self, byte_count: u64, now: Instant) -> Duration {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        self.total_end = self.total_end.max(now) + duration;
        duration
    }
}

/// Absorbs the commits that have accumulated during a switch.
const APPEND_BURST: Duration = Duration::from_secs(1);
const BULK_BURST: Duration = Duration::from_millis(10);
const ACTIVITY_WINDOW: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCES: [RelayId; 2] = [RelayId([0; 32]), RelayId([1; 32])];

    /// Sends 100 bytes each 10 ms for the first source, and as much as allowed through `transfer`.
    /// Returns the bytes of the latter in 100 s, at a limit of 50,000 a second.
    fn run_beside_commits(transfer: fn(&mut BandwidthLimiter, u64, Instant) -> Duration) -> u64 {
        let start = Instant::now();
        let (mut limiter, mut resume_at, mut byte_count) =
            (BandwidthLimiter::new(50_000.0, start), start, 0);
        for now in (0..10_000).map(|step| start + Duration::from_millis(10) * step) {
            assert_eq!(limiter.record_append(SOURCES[0], 100, now), Duration::ZERO);
            if now >= resume_at {
                resume_at = now + transfer(&mut limiter, 20_000, now);
                byte_count += 20_000;
            }
        }
        byte_count
    }

    #[test]
    fn bulk_transfer_gets_what_commits_leave() {
        let byte_count = run_beside_commits(BandwidthLimiter::record_bulk_transfer);
        assert!((3_900_000..4_100_000).contains(&byte_count), "{byte_count}");
    }

    #[test]
    fn only_the_source_above_its_share_waits() {
        let byte_count = run_beside_commits(|limiter, byte_count, now| {
            limiter.record_append(SOURCES[1], byte_count, now)
        });
        assert!((3_900_000..4_100_000).contains(&byte_count), "{byte_count}");
    }
}
