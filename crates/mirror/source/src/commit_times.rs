//! What the recent commit times say about a mirror and about the environment. No I/O.
//!
//! See `journal/mirror-switches.md`.

use std::time::Duration;

use tokio::time::Instant;

/// By how much one mirror's time with slow commits exceeds a quarter of all its time.
#[derive(Default)]
pub(crate) struct SlowTime {
    excess: Duration,
    /// The slow syncs since `excess` was last zero.
    slow_count: u32,
    last_sync_time: Option<Instant>,
}

impl SlowTime {
    /// Records a sync at `now`. It stands for the time since the previous one, up to its `latency` or
    /// the interval of an idle relay's commits.
    ///
    /// A surge of this relay's traffic usually loads the mirror's machine too. It ends by itself, and a
    /// copy would add to it, so the time of a surge counts much less.
    pub fn record_sync(&mut self, now: Instant, latency: Duration, is_slow: bool, is_surge: bool) {
        let interval = self.last_sync_time.replace(now).map_or(latency, |time| now - time);
        let weight = interval.min(latency.max(IDLE_COMMIT_INTERVAL));
        let weight = if is_surge { weight / SURGE_TIME_DIVISOR } else { weight };
        if is_slow {
            self.excess += weight;
            self.slow_count = self.slow_count.saturating_add(1);
        } else {
            // Any longer history would outlast its cause.
            self.excess = self.excess.min(MAX_EXCESS).saturating_sub(weight / FAST_TIME_DIVISOR);
            self.slow_count *= u32::from(!self.excess.is_zero());
        }
    }

    pub fn exceeds(&self, min_duration: Duration) -> bool {
        self.excess >= min_duration.min(MAX_EXCESS) && self.slow_count >= MIN_SLOW_SYNC_COUNT
    }
}

/// Detects that the relay commits many more bytes than usual.
#[derive(Default)]
pub(crate) struct SurgeDetector {
    /// In bytes per second, averaged over [`RECENT_RATE_WINDOW`] and [`USUAL_RATE_WINDOW`].
    recent_rate: f64,
    usual_rate: f64,
    updated_at: Option<Instant>,
    last_surge_time: Option<Instant>,
}

impl SurgeDetector {
    pub fn record_commit(&mut self, now: Instant, byte_count: u64) {
        let elapsed = self.updated_at.replace(now).map_or(Duration::ZERO, |time| now - time);
        let update_rate = |rate: f64, window: Duration| {
            rate * (-elapsed.div_duration_f64(window)).exp()
                + byte_count as f64 / window.as_secs_f64()
        };
        self.recent_rate = update_rate(self.recent_rate, RECENT_RATE_WINDOW);
        self.usual_rate = update_rate(self.usual_rate, USUAL_RATE_WINDOW);
        if self.recent_rate > self.usual_rate * SURGE_RATIO + MIN_SURGE_BYTES_PER_SECOND {
            self.last_surge_time = Some(now);
        }
    }

    /// Returns true during a surge, and for [`SURGE_HOLD`] after it.
    pub fn is_surge(&self, now: Instant) -> bool {
        self.last_surge_time.is_some_and(|time| now - time < SURGE_HOLD)
    }
}

/// The longest recent wait for any mirror. It halves in each [`PEAK_HALF_LIFE`].
#[derive(Default)]
pub(crate) struct PeakLatency(Option<(Duration, Instant)>);

impl PeakLatency {
    pub fn record_latency(&mut self, now: Instant, latency: Duration) {
        if latency > self.get_peak(now) {
            self.0 = Some((latency, now));
        }
    }

    /// Returns the silence that the recent waits do not explain. Where commits take long and then
    /// complete, as on machines that are short of CPU, another mirror would be no better.
    pub fn get_silence_limit(&self, now: Instant) -> Duration {
        (self.get_peak(now) * SILENCE_FACTOR).clamp(MIN_SILENCE_LIMIT, MAX_SILENCE_LIMIT)
    }

    fn get_peak(&self, now: Instant) -> Duration {
        self.0.map_or(Duration::ZERO, |(peak, time)| {
            peak.mul_f64((-(now - time).div_duration_f64(PEAK_HALF_LIFE)).exp2())
        })
    }
}

/// Each renewal of the lease follows a commit.
const IDLE_COMMIT_INTERVAL: Duration = Duration::from_secs(1);
/// Three seconds of fast commits make up for one of slow ones.
const FAST_TIME_DIVISOR: u32 = 3;
/// A small relay then leaves a mirror that is always slow after 48 s.
const SURGE_TIME_DIVISOR: u32 = 16;
const RECENT_RATE_WINDOW: Duration = Duration::from_secs(2);
const USUAL_RATE_WINDOW: Duration = Duration::from_secs(30);
/// Detects a doubled rate before 3 s of slow commits have accumulated.
const SURGE_RATIO: f64 = 1.4;
/// What one message of the largest size adds to the recent rate.
const MIN_SURGE_BYTES_PER_SECOND: f64 = 32_768.0;
/// Outlasts the backlog that a surge leaves.
const SURGE_HOLD: Duration = Duration::from_secs(30);
const MAX_EXCESS: Duration = Duration::from_hours(1);
/// Fewer slow syncs may be those of one large message.
const MIN_SLOW_SYNC_COUNT: u32 = 6;
const PEAK_HALF_LIFE: Duration = Duration::from_secs(10);
const SILENCE_FACTOR: u32 = 3;
const MIN_SILENCE_LIMIT: Duration = Duration::from_millis(800);
/// Below the 10 s after which a relay without commits refuses requests.
const MAX_SILENCE_LIMIT: Duration = Duration::from_secs(8);

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many seconds a mirror counts as slow whose commits take 300 ms in
    /// `slow_seconds` of every 10, and otherwise 5 ms.
    fn find_detection_second(slow_seconds: u64, is_surge: bool) -> Option<u64> {
        let (mut slow_time, start) = (SlowTime::default(), Instant::now());
        let mut elapsed = Duration::ZERO;
        while elapsed < Duration::from_secs(600) && !slow_time.exceeds(Duration::from_secs(5)) {
            let is_slow = elapsed.as_secs() % 10 < slow_seconds;
            let latency = Duration::from_millis(if is_slow { 300 } else { 5 });
            elapsed += latency;
            slow_time.record_sync(start + elapsed, latency, is_slow, is_surge);
        }
        Some(elapsed.as_secs()).filter(|&seconds| seconds < 600)
    }

    #[test]
    fn mirror_is_slow_if_it_is_so_for_over_a_quarter_of_the_time() {
        let seconds = [10, 4, 2, 0].map(|slow_seconds| find_detection_second(slow_seconds, false));
        assert_eq!(seconds, [Some(5), Some(13), None, None]);
    }

    #[test]
    fn slow_mirror_is_detected_later_during_a_surge() {
        let seconds = [10, 4, 2].map(|slow_seconds| find_detection_second(slow_seconds, true));
        assert_eq!(seconds, [Some(80), Some(343), None]);
    }

    /// Returns the seconds from 100 to 300 that count as a surge, with 50 commits in each.
    fn list_surge_seconds(get_bytes_per_second: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut detector, start) = (SurgeDetector::default(), Instant::now());
        let run_second = |&second: &u64| {
            let time = start + Duration::from_secs(second);
            for index in 0..50 {
                let now = time + Duration::from_millis(20) * index;
                detector.record_commit(now, get_bytes_per_second(second) / 50);
            }
            detector.is_surge(time + Duration::from_secs(1)) && second >= 100
        };
        (0..300).filter(run_second).collect()
    }

    #[test]
    fn doubled_rate_is_a_surge_until_the_usual_rate_has_followed_it() {
        for rate in [200_000, 30_000_000] {
            assert_eq!(list_surge_seconds(|_| rate), [0; 0], "{rate}");
            let seconds = list_surge_seconds(|second| rate * (1 + u64::from(second >= 200)));
            let (first, last) = (seconds[0], seconds[seconds.len() - 1]);
            assert!((200..203).contains(&first) && (235..250).contains(&last), "{seconds:?}");
        }
    }

    #[test]
    fn few_messages_after_idle_time_are_no_surge() {
        assert_eq!(list_surge_seconds(|second| 20_000 * u64::from(second >= 200)), [0; 0]);
    }

    #[test]
    fn one_long_commit_does_not_make_a_mirror_slow() {
        let mut slow_time = SlowTime::default();
        slow_time.record_sync(Instant::now(), Duration::from_secs(7), true, false);
        assert!(!slow_time.exceeds(Duration::from_secs(3)));
    }

    #[test]
    fn silence_limit_follows_recent_waits_and_returns_to_its_minimum() {
        let (mut peak, start) = (PeakLatency::default(), Instant::now());
        peak.record_latency(start, Duration::from_millis(250));
        assert_eq!(peak.get_silence_limit(start), MIN_SILENCE_LIMIT);
        peak.record_latency(start, Duration::from_secs(1));
        peak.record_latency(start, Duration::from_millis(5));
        let get_limit = |seconds| peak.get_silence_limit(start + Duration::from_secs(seconds));
        assert_eq!([0, 10, 20].map(|seconds| get_limit(seconds).as_millis()), [3000, 1500, 800]);
    }
}
