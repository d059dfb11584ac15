//! Decides when a WebSocket reports an upload's progress, pings its device and closes. No I/O.

use std::time::Duration;

use tokio::time::Instant;
use vireo_reliability::ProgressReporter;
use vireo_transport::LINK_MONITOR;

/// The times of one connection's input and output.
pub(crate) struct Activity {
    received_at: Instant,
    /// Set while a ping is unanswered.
    pong_deadline: Option<Instant>,
    /// No ping or close is due before this time.
    postponed_until: Instant,
    /// When the output so far has left the buffers on the path, at the lowest supported bandwidth.
    drained_at: Instant,
    /// The arrivals since the last complete message.
    arrival_count: u32,
    reporter: ProgressReporter<Instant>,
    is_report_due: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum IdleAction {
    Ping,
    Close,
}

impl Activity {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            received_at: now,
            pong_deadline: None,
            postponed_until: now,
            drained_at: now,
            arrival_count: 0,
            reporter: ProgressReporter::default(),
            is_report_due: false,
        }
    }

    pub(crate) fn record_arrival(&mut self, now: Instant) {
        (self.received_at, self.pong_deadline) = (now, None);
        // The first arrival only starts the interval, so a fast link gets no report.
        self.is_report_due = self.reporter.record_arrival(now) && self.arrival_count > 0;
        self.arrival_count = self.arrival_count.saturating_add(1);
    }

    pub(crate) fn record_message(&mut self) {
        (self.arrival_count, self.reporter, self.is_report_due) = Default::default();
    }

    /// Returns whether to tell the device that an incomplete message is arriving.
    pub(crate) fn take_progress_report(&mut self) -> bool {
        std::mem::take(&mut self.is_report_due)
    }

    pub(crate) fn record_output(&mut self, now: Instant, byte_count: usize) {
        let drained_at = self.drained_at.max(now) + MAX_TIME_PER_BYTE * byte_count as u32;
        self.drained_at = drained_at.min(now + MAX_DRAIN_TIME);
    }

    pub(crate) fn get_deadline(&self) -> Instant {
        self.pong_deadline.unwrap_or(self.received_at + PING_DELAY).max(self.postponed_until)
    }

    /// `unsent_bytes` is the output that precedes a ping and has not been recorded yet.
    pub(crate) fn poll_timeout(&mut self, now: Instant, unsent_bytes: usize) -> Option<IdleAction> {
        if now < self.get_deadline() {
            return None;
        }
        // On a congested link a ping adds load, and its answer can take minutes.
        if LINK_MONITOR.is_congested() && now < self.received_at + MAX_CONGESTED_SILENCE {
            self.postponed_until = now + PONG_TIMEOUT.mul_f64(rand::random());
            return None;
        }
        let ping_arrival_time = self.drained_at.max(now) + MAX_TIME_PER_BYTE * unsent_bytes as u32;
        Some(match self.pong_deadline.replace(ping_arrival_time + PONG_TIMEOUT) {
            None => IdleAction::Ping,
            Some(_) => IdleAction::Close,
        })
    }
}

/// Below the 60 s after which common reverse proxies close an idle connection.
const PING_DELAY: Duration = Duration::from_secs(50);
const PONG_TIMEOUT: Duration = Duration::from_secs(40);
const MAX_CONGESTED_SILENCE: Duration = Duration::from_mins(10);
/// 32 kbit/s, less the overhead of TLS, TCP and retransmissions.
pub(crate) const MAX_TIME_PER_BYTE: Duration = Duration::from_micros(300);
/// The time for 3 MB, which is more than the buffers on a slow path hold.
const MAX_DRAIN_TIME: Duration = Duration::from_mins(15);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silent_device_is_closed_only_after_it_could_have_read_the_ping() {
        for (written_bytes, unsent_bytes, expected_seconds) in [
            (0, 0, 90),
            (1000, 0, 90),
            (500_000, 0, 190),
            (500_000, 100_000, 220),
            (50_000_000, 0, 940),
        ] {
            let now = Instant::now();
            let mut activity = Activity::new(now);
            activity.record_output(now, written_bytes);
            assert_eq!(activity.poll_timeout(now, 0), None);
            assert_eq!(
                activity.poll_timeout(now + PING_DELAY, unsent_bytes),
                Some(IdleAction::Ping)
            );
            let deadline = activity.get_deadline();
            assert_eq!(deadline - now, Duration::from_secs(expected_seconds));
            assert_eq!(activity.poll_timeout(deadline, 0), Some(IdleAction::Close));
        }
    }

    #[test]
    fn only_a_message_that_arrives_slowly_causes_reports() {
        let now = Instant::now();
        let mut activity = Activity::new(now);
        for (arrival_times_ms, expected) in
            [([0, 1, 2], [false; 3]), ([900, 1000, 1001], [false, true, false])]
        {
            let reports = arrival_times_ms.map(|time_ms| {
                activity.record_arrival(now + Duration::from_millis(time_ms));
                activity.take_progress_report()
            });
            assert_eq!(reports, expected);
            activity.record_message();
        }
    }
}
