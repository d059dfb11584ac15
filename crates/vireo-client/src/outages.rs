//! Retries whose cost during a long outage is a few attempts an hour.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio_util::sync::CancellationToken;

use crate::platform::time::{Instant, sleep, timeout};

/// Returns the delay before the next attempt, once the attempts have failed for `duration`. It
/// lengthens the outage by at most an eighth.
pub(crate) fn compute_outage_delay(duration: Duration) -> Duration {
    (duration / 8).min(MAX_OUTAGE_DELAY)
}

/// The outages for which requests wait, by the text of their error. Each has a waiting request.
#[derive(Default)]
pub(crate) struct Outages(Mutex<HashMap<String, Weak<Outage>>>);

impl Outages {
    /// Returns the current outage with `cause`, or starts one.
    pub fn join_outage(&self, cause: String) -> Arc<Outage> {
        let mut outages = self.0.lock();
        if outages.len() == outages.capacity() {
            outages.retain(|_, outage| outage.strong_count() > 0);
        }
        let current = outages.get(&cause).and_then(Weak::upgrade);
        current.filter(|outage| !outage.ended.is_cancelled()).unwrap_or_else(|| {
            let (probe, ended) = Default::default();
            let outage = Arc::new(Outage { started_at: Instant::now(), probe, ended });
            outages.insert(cause, Arc::downgrade(&outage));
            outage
        })
    }
}

/// The requests that fail for one cause. They retry one at a time, until one succeeds.
pub(crate) struct Outage {
    started_at: Instant,
    /// Held by the request that makes the next attempt.
    probe: Arc<tokio::sync::Mutex<()>>,
    ended: CancellationToken,
}

impl Outage {
    /// Waits until the caller may retry. It holds the result during its attempt.
    pub async fn wait_for_attempt(&self, min_delay: Duration) -> Option<OwnedMutexGuard<()>> {
        let wait_for_probe = async {
            let guard = self.probe.clone().lock_owned().await;
            sleep(min_delay.max(compute_outage_delay(self.started_at.elapsed()))).await;
            guard
        };
        // One account can leave the relay while the requests for all others still fail.
        let max_wait = self.started_at.elapsed().clamp(MIN_QUEUE_TIMEOUT, MAX_QUEUE_TIMEOUT);
        self.ended.run_until_cancelled(timeout(max_wait, wait_for_probe)).await?.ok()
    }

    /// Lets every waiting request retry.
    pub fn end_outage(&self) {
        self.ended.cancel();
    }
}

const MAX_OUTAGE_DELAY: Duration = Duration::from_mins(20);
const MIN_QUEUE_TIMEOUT: Duration = Duration::from_mins(5);
const MAX_QUEUE_TIMEOUT: Duration = Duration::from_hours(6);

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures_util::future::join_all;

    use super::*;

    /// Returns the times of the failed attempts of `request_count` requests, and when all had succeeded.
    async fn run_requests(request_count: usize, duration: Duration) -> (Vec<Duration>, Duration) {
        let (outages, started_at) = (Outages::default(), Instant::now());
        let failure_times = RefCell::new(Vec::new());
        let run_request = async |_| {
            let outage = outages.join_outage("cause".to_owned());
            loop {
                let _guard = outage.wait_for_attempt(Duration::from_secs(1)).await;
                if started_at.elapsed() >= duration {
                    return outage.end_outage();
                }
                failure_times.borrow_mut().push(started_at.elapsed());
            }
        };
        join_all((0..request_count).map(run_request)).await;
        (failure_times.into_inner(), started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn requests_share_their_attempts_and_all_continue_after_the_outage() {
        let (times, end_time) = run_requests(300, Duration::from_mins(2)).await;
        assert!(times.iter().filter(|time| time.as_secs() >= 60).count() <= 6, "{times:?}");
        assert!(end_time <= Duration::from_secs(135), "{end_time:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn long_outage_costs_three_attempts_an_hour() {
        let (times, end_time) = run_requests(1, Duration::from_hours(48)).await;
        assert_eq!(times.iter().filter(|time| **time >= Duration::from_hours(24)).count(), 3 * 24);
        assert!(end_time <= Duration::from_hours(48) + MAX_OUTAGE_DELAY, "{end_time:?}");
    }
}
