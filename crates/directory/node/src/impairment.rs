//! Moves leadership from a node that is damaged, that relays cannot reach, or whose clock is wrong.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::service::Service;

impl Service {
    /// A relay calls the leader each second, and probes every node while that does not answer.
    pub(crate) async fn report_impairment(&self) -> Infallible {
        let (mut request_count, mut was_leader, mut requested_at) = (0, false, None);
        loop {
            let is_leader = self.replica.subscribe_status().borrow().is_leader;
            // Relays need some time to find a new leader.
            if self.metrics.relay_requests.get() > request_count || (is_leader && !was_leader) {
                requested_at = Some(Instant::now());
            }
            (request_count, was_leader) = (self.metrics.relay_requests.get(), is_leader);
            let is_isolated = requested_at.is_none_or(|time| time.elapsed() > ISOLATION_TIMEOUT);
            // Damage outranks that, so that a damaged leader still finds a successor.
            let is_damaged = self.replica.database().has_found_damage();
            // The median hides a wrong clock, so any voter that relays reach is better than none.
            let faults = [is_damaged, is_isolated, self.clock.is_own_clock_wrong()];
            self.replica.set_impairment(
                faults.into_iter().fold(0, |level, fault| 2 * level + u8::from(fault)),
            );
            sleep(CHECK_INTERVAL).await;
        }
    }
}

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Long enough that a brief loss of the link causes no transfer.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(10);
