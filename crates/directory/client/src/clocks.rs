//! Reads the clocks of single nodes.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::timeout;
use vireo_protocol::Timestamp;
use vireo_protocol::directory::{GetStatus, TypedRequest};

use crate::DirectoryClient;

/// A voter's clock is wrong if it is further from the voters' median.
pub const MAX_VOTER_CLOCK_OFFSET: Duration = Duration::from_secs(60);

/// One answer of a node.
#[derive(Clone, Debug)]
pub struct ClockReading {
    /// The node's address.
    pub address: String,
    /// What its clock showed.
    pub time: Timestamp,
    /// At most a second after that.
    pub received_at: Instant,
}

impl ClockReading {
    /// Returns what the node's clock shows now.
    pub fn estimate_time(&self) -> Timestamp {
        self.time + self.received_at.elapsed()
    }
}

impl DirectoryClient {
    /// Returns the clock of each of the nodes at `addresses` that answers within a second.
    pub async fn read_node_clocks(&self, addresses: &[String]) -> Vec<ClockReading> {
        self.add_addresses(addresses);
        let mut calls = Vec::new();
        for address in addresses {
            calls.push(async move {
                let sent_at = Instant::now();
                let call = self.pool.execute_at_node(address, GetStatus.into());
                let status = GetStatus::extract_output(timeout(TIMEOUT, call).await.ok()?.ok()?)?;
                let received_at = Instant::now();
                // After a pause of this process, an old answer can precede the timeout.
                let reading =
                    ClockReading { address: address.clone(), time: status.time, received_at };
                (received_at - sent_at <= TIMEOUT).then_some(reading)
            });
        }
        join_all(calls).await.into_iter().flatten().collect()
    }
}

const TIMEOUT: Duration = Duration::from_secs(1);
