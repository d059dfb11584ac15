//! Decides when the next group is due. See `journal/commit-scheduling.md`.

use std::time::{Duration, Instant};

/// How soon a commit must become durable, most urgent first. Each also joins any earlier group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// At once; under concurrent load, 4 ms after the start of the previous group.
    Immediate,
    /// Like `Immediate`, but 16 ms instead of 4 while less than 8 KiB is queued.
    Batched,
    /// At once; under concurrent load, within 20 ms.
    Prompt,
    /// Within 50 ms.
    Lazy,
    /// 250 ms after the start of the previous group, and so at once in an idle store.
    #[default]
    Deferred,
}

#[derive(Default)]
pub(super) struct Schedule {
    /// When the consumer must take the next group; `None` if no commit is queued.
    deadline: Option<Instant>,
    last_group_at: Option<Instant>,
    last_immediate_commit_at: Option<Instant>,
    /// The time in which [`MIN_BATCHED_BYTES`] were queued, at the rate of the last group.
    fill_time: Duration,
    queued_bytes: usize,
    /// The number of further groups for which the load counts as concurrent.
    concurrent_group_count: u32,
}

impl Schedule {
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Notes that two immediate or batched commits were pending together. A lone client that waits for each
    /// answer never causes that, and so is never delayed.
    pub fn record_overlap(&mut self) {
        self.concurrent_group_count = GROUPS_PER_OVERLAP;
    }

    /// Returns whether the commit has made the deadline earlier.
    pub fn add_commit(&mut self, now: Instant, urgency: Urgency, byte_count: usize) -> bool {
        self.queued_bytes += byte_count;
        if urgency == Urgency::Immediate {
            self.last_immediate_commit_at = Some(now);
        }
        let after_last_group =
            |interval| self.last_group_at.map_or(now, |time| now.max(time + interval));
        let deadline = match urgency {
            _ if self.queued_bytes >= MAX_DELAYED_BYTES => now,
            _ if urgency <= Urgency::Prompt && self.concurrent_group_count == 0 => now,
            Urgency::Batched if self.queued_bytes < MIN_BATCHED_BYTES => {
                after_last_group(SMALL_GROUP_INTERVAL)
            }
            Urgency::Immediate | Urgency::Batched => after_last_group(MIN_GROUP_INTERVAL),
            Urgency::Prompt => now + MAX_PROMPT_DELAY,
            Urgency::Lazy => now + MAX_LAZY_DELAY,
            Urgency::Deferred => after_last_group(DEFERRED_GROUP_INTERVAL),
        };
        let is_earlier = self.deadline.is_none_or(|current| deadline < current);
        if is_earlier {
            self.deadline = Some(deadline);
        }
        is_earlier
    }

    /// See [`super::GroupHold::predict_next_group`].
    pub fn predict_next_group(&self, started_at: Instant) -> Option<Instant> {
        let last_group_at = self.last_group_at.filter(|_| self.concurrent_group_count > 0)?;
        let interval = match self.last_immediate_commit_at {
            Some(time) if started_at < time + EXCHANGE_TIMEOUT => MIN_GROUP_INTERVAL,
            _ => self.fill_time.clamp(MIN_GROUP_INTERVAL, SMALL_GROUP_INTERVAL),
        };
        let is_group_due = self.deadline.is_some_and(|time| time < started_at + interval);
        Some(if is_group_due { started_at } else { last_group_at } + interval)
    }

    /// Makes a group that is due before `limit` due `now`. Returns whether it was due later.
    pub fn advance_deadline(&mut self, now: Instant, limit: Instant) -> bool {
        let deadline = self.deadline.as_mut().filter(|time| now < **time && **time < limit);
        deadline.map(|time| *time = now).is_some()
    }

    /// Records a group of `byte_count` bytes. Commits that did not fit stay due.
    pub fn start_group(&mut self, now: Instant, byte_count: usize, has_more_commits: bool) {
        self.queued_bytes -= byte_count;
        let period = self.last_group_at.replace(now).map_or(Duration::ZERO, |time| now - time);
        self.fill_time =
            period.min(SMALL_GROUP_INTERVAL) * MIN_BATCHED_BYTES as u32 / byte_count.max(1) as u32;
        self.concurrent_group_count = self.concurrent_group_count.saturating_sub(1);
        self.deadline = self.deadline.filter(|_| has_more_commits);
    }
}

const MIN_GROUP_INTERVAL: Duration = Duration::from_millis(4);
/// A group costs the CPU time of several messages, on the relay and on its mirror.
const SMALL_GROUP_INTERVAL: Duration = Duration::from_millis(16);
const MIN_BATCHED_BYTES: usize = 8 << 10;
/// A client that waits for each answer sends its next request within this time.
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(20);
const MAX_LAZY_DELAY: Duration = Duration::from_millis(50);
const DEFERRED_GROUP_INTERVAL: Duration = Duration::from_millis(250);
/// A sync costs about as much as writing this, so a larger group gains nothing by waiting.
const MAX_DELAYED_BYTES: usize = 128 << 10;
const GROUPS_PER_OVERLAP: u32 = 32;

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the delay in milliseconds of a commit that arrives `idle_ms` after a group.
    fn compute_delay(
        schedule: &mut Schedule,
        idle_ms: u64,
        urgency: Urgency,
        byte_count: usize,
    ) -> u128 {
        let start = Instant::now();
        schedule.start_group(start, schedule.queued_bytes, false);
        let now = start + Duration::from_millis(idle_ms);
        assert!(schedule.add_commit(now, urgency, byte_count));
        (schedule.deadline().unwrap() - now).as_millis()
    }

    #[test]
    fn delay_follows_urgency_concurrency_idle_time_and_size() {
        for (is_concurrent, idle_ms, byte_count, expected) in [
            (false, 1, 100, [0, 0, 0, 50, 249]),
            (true, 1, 100, [3, 15, 20, 50, 249]),
            (true, 1, MIN_BATCHED_BYTES, [3, 3, 20, 50, 249]),
            (true, 300, 100, [0, 0, 20, 50, 0]),
            (true, 1, MAX_DELAYED_BYTES, [0; 5]),
        ] {
            let mut schedule = Schedule::default();
            if is_concurrent {
                schedule.record_overlap();
            }
            let delays = [
                Urgency::Immediate,
                Urgency::Batched,
                Urgency::Prompt,
                Urgency::Lazy,
                Urgency::Deferred,
            ]
            .map(|urgency| compute_delay(&mut schedule, idle_ms, urgency, byte_count));
            assert_eq!(delays, expected);
        }
    }

    #[test]
    fn next_group_follows_the_urgency_and_the_rate_of_recent_commits() {
        for (is_concurrent, urgency, last_group_bytes, expected_ms, is_advanced) in [
            (false, Urgency::Batched, 100, None, false),
            (true, Urgency::Batched, 100, Some(19), true),
            (true, Urgency::Deferred, 100, Some(16), false),
            (true, Urgency::Immediate, 100, Some(7), true),
            (true, Urgency::Batched, 2 * MIN_BATCHED_BYTES, Some(8), false),
        ] {
            let (mut schedule, start) = (Schedule::default(), Instant::now());
            let (group_at, now) = (start + SMALL_GROUP_INTERVAL, start + Duration::from_millis(19));
            schedule.start_group(start, 0, false);
            schedule.add_commit(start, Urgency::Batched, last_group_bytes);
            schedule.start_group(group_at, last_group_bytes, false);
            if is_concurrent {
                schedule.record_overlap();
            }
            schedule.add_commit(now, urgency, 100);
            let time = schedule.predict_next_group(now);
            assert_eq!(time.map(|time| (time - group_at).as_millis()), expected_ms);
            assert_eq!(schedule.advance_deadline(now, time.unwrap_or(now)), is_advanced);
        }
    }

    #[test]
    fn lone_client_is_not_delayed_once_the_concurrent_load_has_ended() {
        let mut schedule = Schedule::default();
        schedule.record_overlap();
        let delays = (0..100).map(|_| compute_delay(&mut schedule, 1, Urgency::Immediate, 100));
        assert_eq!(delays.filter(|&delay| delay > 0).count() as u32, GROUPS_PER_OVERLAP - 1);
    }
}
