//! Checks with the other voters that a restart record is from the node's last process.
//!
//! A later process on another machine would have obtained its own recovery bound. It would have
//! asked every voter for a report, or a majority of the voters would have logged its barrier.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use vireo_storage::read_unslewed_clock;

use super::Progress;
use crate::ReplicationError;
use crate::membership::MAX_MEMBER_COUNT;
use crate::node::Node;
use crate::running::RunningNode;
use crate::types::LogId;

/// The starts of other nodes that this process has observed, and their confirmations of its own.
pub(crate) struct Confirmations {
    /// When each address last requested a report, and an upper bound for all other addresses.
    report_times: Mutex<(HashMap<String, Duration>, Duration)>,
    /// The nodes that have confirmed this node's restart record.
    pub(super) addresses: Mutex<BTreeSet<String>>,
}

impl Confirmations {
    pub fn new() -> Self {
        Self {
            report_times: (HashMap::new(), read_unslewed_clock()).into(),
            addresses: Mutex::default(),
        }
    }

    pub fn record_report_request(&self, address: &str) {
        let (times, other_time) = &mut *self.report_times.lock();
        if times.len() > MAX_MEMBER_COUNT {
            (*times, *other_time) = (HashMap::new(), read_unslewed_clock());
        }
        times.insert(address.to_owned(), read_unslewed_clock());
    }
}

/// Returns for how long `address` has requested no report, unless a barrier follows `last_log_id`.
pub(crate) fn measure_time_without_start(
    node: &Node,
    address: &str,
    last_log_id: Option<LogId>,
) -> Option<Duration> {
    // The log of a node that has not reached its own bound may have lost a barrier.
    let running = node.running.get().filter(|running| running.has_reached_bound())?;
    let (times, other_time) = &*node.confirmations.report_times.lock();
    (!running.log.may_have_barrier_after(last_log_id))
        .then(|| read_unslewed_clock().saturating_sub(*times.get(address).unwrap_or(other_time)))
}

/// Call it before each request for a report, because that makes every later answer negative.
pub(super) async fn request_confirmation(node: &Node, address: &str) -> io::Result<()> {
    let Some((time, progress)) = node.get_restart_record() else { return Ok(()) };
    let fetch_duration = || node.connector.fetch_time_without_start(address, progress.last_log_id);
    if confirm_age(|| time.measure_age(), fetch_duration).await? {
        node.confirmations.addresses.lock().insert(address.to_owned());
    }
    Ok(())
}

/// Returns whether a duration from `fetch_duration` covers the record's age at its arrival. Repeats
/// the request if the answer's own delay may explain the difference.
async fn confirm_age<F: Future<Output = io::Result<Option<Duration>>>>(
    measure_age: impl Fn() -> Duration,
    fetch_duration: impl Fn() -> F,
) -> io::Result<bool> {
    let compute_minimum = || Some(measure_age().mul_f64(MAX_CLOCK_RATE_RATIO));
    for _ in 0..MAX_REQUEST_COUNT {
        let minimum_at_request = compute_minimum();
        let duration = fetch_duration().await?;
        if duration >= compute_minimum() {
            return Ok(true);
        } else if duration < minimum_at_request {
            break;
        }
    }
    Ok(false)
}

/// Asks the voters before this start's own barrier can reach them. With up to three, a barrier that
/// reaches a follower commits, so the start need not wait for a voter that is down.
pub(super) async fn request_early_confirmations(node: &Node) -> Result<(), ReplicationError> {
    let mut addresses = node.config.read_peers()?;
    if addresses.len() > 3 {
        addresses.remove(&node.config.address);
        // The first round repeats a request that fails.
        join_all(addresses.iter().map(|address| request_confirmation(node, address))).await;
    }
    Ok(())
}

/// Keeps the age of an idle node's record, and so the margin for the clocks' rates, small.
pub(crate) async fn refresh_record(
    node: &Node,
    running: &RunningNode,
) -> Result<Infallible, ReplicationError> {
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        // A process that has lost its address to another machine hears no leader.
        if node.signals.status.borrow().leader.is_some() {
            running.log.progress_record.add_progress(Progress { vote: None, last_log_id: None });
        }
    }
}

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// Twice the error of 500 ppm that NTP allows an oscillator. Both nodes read clocks that are never slewed.
const MAX_CLOCK_RATE_RATIO: f64 = 1.001;
const MAX_REQUEST_COUNT: usize = 8;

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn delayed_answer_confirms_a_record_only_if_it_follows_the_last_start() {
        let record_ms = 1000;
        for (start_ms, expected) in [(900, true), (1001, false)] {
            // Each request takes 5 ms, and the first answer 300 ms.
            let (now_ms, delay_ms) = (Cell::new(2000), Cell::new(300));
            let fetch_duration = async || {
                let answer_ms = now_ms.get() + 5;
                now_ms.set(answer_ms + delay_ms.take());
                Ok(Some(Duration::from_millis(answer_ms - start_ms)))
            };
            let measure_age = || Duration::from_millis(now_ms.get() - record_ms);
            assert_eq!(confirm_age(measure_age, fetch_duration).await.unwrap(), expected);
        }
    }
}
