//! The reader of the change feed.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use vireo_protocol::directory::{Change, ReadChanges};

use crate::DirectoryClient;

/// Follows the directory's changes from the time of its first answer, across failovers and outages.
pub struct ChangeFeed {
    client: DirectoryClient,
    sequence: Option<u64>,
    next_poll_time: Instant,
}

impl ChangeFeed {
    /// Creates a reader.
    pub fn new(client: DirectoryClient) -> Self {
        Self { client, sequence: None, next_poll_time: Instant::now() }
    }

    /// Waits for the first answer. Every change after it is reported.
    pub async fn wait_until_started(&mut self) {
        while self.sequence.is_none() {
            self.poll_changes().await;
        }
    }

    /// Waits for at least one change. Cancel safe.
    pub async fn next_changes(&mut self) -> Vec<Change> {
        loop {
            let changes = self.poll_changes().await;
            if !changes.is_empty() {
                return changes;
            }
        }
    }

    /// Returns no changes for the first answer, or if the directory does not answer.
    async fn poll_changes(&mut self) -> Vec<Change> {
        sleep_until(self.next_poll_time).await;
        self.next_poll_time = Instant::now() + POLL_INTERVAL;
        let request = ReadChanges { after: self.sequence };
        let Ok(page) = self.client.execute_request(request).await else { return Vec::new() };
        self.sequence = Some(page.sequence);
        if page.has_more {
            self.next_poll_time = Instant::now();
        }
        page.changes
    }
}

/// Polling costs a node one request per relay and interval, whatever the rate of changes.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
