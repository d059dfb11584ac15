//! The receiving side of a timeout that follows progress.

use std::time::Duration;

use crate::MonotonicTime;

/// Decides when the receiver of a slow transfer sends a small frame, which restarts the sender's
/// [`StallTimer`](crate::StallTimer). Only an arrival causes a report, so it needs no timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProgressReporter<Time> {
    reported_at: Option<Time>,
}

impl<Time> Default for ProgressReporter<Time> {
    fn default() -> Self {
        Self { reported_at: None }
    }
}

impl<Time: MonotonicTime> ProgressReporter<Time> {
    /// Call it when bytes arrive that cause no response yet, such as a part of a frame. Returns
    /// whether to send a report.
    pub fn record_arrival(&mut self, now: Time) -> bool {
        let is_due = self.reported_at.is_none_or(|time| time + REPORT_INTERVAL <= now);
        if is_due {
            self.reported_at = Some(now);
        }
        is_due
    }
}

/// Below the shortest base timeout of any connection.
const REPORT_INTERVAL: Duration = Duration::from_millis(50);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_are_an_interval_apart() {
        let mut reporter = ProgressReporter::default();
        let reports =
            [0, 49, 50, 99, 5000].map(|ms| reporter.record_arrival(Duration::from_millis(ms)));
        assert_eq!(reports, [true, false, true, false, true]);
    }
}
