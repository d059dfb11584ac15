//! Reads the other voters' clocks, so that one wrong clock does not become the directory's time.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::time::sleep;
use vireo_directory_client::{DirectoryClient, MAX_VOTER_CLOCK_OFFSET};
use vireo_directory_core::VoterClocks;
use vireo_protocol::Timestamp;

use crate::service::Service;

/// Clones share the readings.
#[derive(Clone)]
pub(crate) struct MedianClock {
    clocks: Arc<Mutex<VoterClocks>>,
    start_time: Instant,
}

impl MedianClock {
    pub fn new() -> Self {
        let mut clocks = VoterClocks::default();
        clocks.compute_median(Timestamp::now(), Duration::ZERO);
        Self { clocks: Arc::new(clocks.into()), start_time: Instant::now() }
    }

    /// A step of this node's clock has no effect until a poll has compared it with the other voters'.
    pub fn read_time(&self) -> Timestamp {
        let median = self.clocks.lock().extrapolate_median(self.start_time.elapsed());
        median.expect("the constructor computes a median")
    }

    /// Returns how far this node's clock is ahead of the median.
    pub fn read_offset_ms(&self) -> i64 {
        Timestamp::now().0.wrapping_sub(self.read_time().0).cast_signed()
    }

    pub fn is_own_clock_wrong(&self) -> bool {
        Duration::from_millis(self.read_offset_ms().unsigned_abs()) > MAX_VOTER_CLOCK_OFFSET
    }
}

impl Service {
    /// Followers run it too, so that each has the median at its election.
    pub(crate) async fn monitor_clocks(&self, client: DirectoryClient) -> Infallible {
        let (MedianClock { clocks, start_time }, mut was_wrong) = (&self.clock, false);
        loop {
            // Read first, so that the list below has every voter that joined before a step.
            let (own_time, own_uptime) = (Timestamp::now(), start_time.elapsed());
            let members = self.get_status().map(|status| status.members).unwrap_or_default();
            let voters = members.into_iter().filter(|member| member.is_voter);
            let mut addresses = Vec::from_iter(voters.map(|member| member.address));
            addresses.retain(|address| *address != self.config.address);
            let readings = client.read_node_clocks(&addresses).await;
            {
                let mut clocks = clocks.lock();
                clocks.retain_voters(&addresses);
                for reading in readings {
                    let uptime = reading.received_at.duration_since(*start_time);
                    clocks.record_time(reading.address, reading.time, uptime);
                }
                clocks.compute_median(own_time, own_uptime);
            }
            let (offset_ms, is_wrong) =
                (self.clock.read_offset_ms(), self.clock.is_own_clock_wrong());
            if is_wrong && !was_wrong {
                tracing::error!(offset_ms, "this node's clock differs from the voters' median");
            }
            was_wrong = is_wrong;
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Also bounds the delay with which the median follows a step of most clocks.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
