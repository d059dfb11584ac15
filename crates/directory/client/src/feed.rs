//! The reader of the change feed.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use vireo_protocol::directory::{Change, ChangePage, ReadChanges};

use crate::DirectoryClient;

/// Follows the directory's changes from the time of its first answer, across failovers and outages.
///
/// It first reports the route changes among the 4,096 preceding changes, which a lagging node may
/// still lack when it answers a later lookup.
pub struct ChangeFeed {
    client: DirectoryClient,
    sequence: Option<u64>,
    /// The sequence number in the first answer.
    start_sequence: u64,
    next_poll_time: Instant,
}

/// Consecutive changes.
#[derive(Debug, Default)]
pub struct ChangeBatch {
    /// The changes, oldest first.
    pub changes: Vec<Change>,
    /// Whether the directory no longer had some changes between the previous batch and this one.
    pub follows_gap: bool,
}

impl ChangeFeed {
    /// Creates a reader.
    pub fn new(client: DirectoryClient) -> Self {
        Self { client, sequence: None, start_sequence: 0, next_poll_time: Instant::now() }
    }

    /// Returns the sequence number up to which the feed has reported every change, or else a gap.
    pub fn get_sequence(&self) -> Option<u64> {
        self.sequence
    }

    /// Waits for the first answer. Every change after it is reported, or else a gap.
    pub async fn wait_until_started(&mut self) {
        while self.sequence.is_none() {
            self.poll_changes().await;
        }
    }

    /// Waits for at least one change. Cancel safe.
    pub async fn next_changes(&mut self) -> ChangeBatch {
        loop {
            let batch = self.poll_changes().await;
            if !batch.changes.is_empty() || batch.follows_gap {
                return batch;
            }
        }
    }

    /// Returns no changes for the first answer, or if the directory does not answer.
    async fn poll_changes(&mut self) -> ChangeBatch {
        sleep_until(self.next_poll_time).await;
        self.next_poll_time = Instant::now() + POLL_INTERVAL;
        let result = self.client.execute_request(ReadChanges { after: self.sequence }).await;
        result.map(|page| self.handle_page(page)).unwrap_or_default()
    }

    fn handle_page(&mut self, page: ChangePage) -> ChangeBatch {
        let ChangePage { mut changes, sequence, has_more } = page;
        if has_more || self.sequence.is_none() {
            self.next_poll_time = Instant::now();
        }
        let Some(previous_sequence) = self.sequence.replace(sequence) else {
            self.start_sequence = sequence;
            self.sequence = Some(sequence.saturating_sub(REPLAYED_CHANGE_COUNT));
            return ChangeBatch::default();
        };
        let mut change_sequence = sequence.saturating_sub(changes.len() as u64);
        let follows_gap = change_sequence > previous_sequence;
        changes.retain(|change| {
            change_sequence += 1;
            change_sequence > self.start_sequence || matches!(change, Change::Route { .. })
        });
        ChangeBatch { changes, follows_gap }
    }
}

/// One page: 10 minutes of moves among 30 million accounts.
const REPLAYED_CHANGE_COUNT: u64 = 4096;
/// Polling costs a node one request per relay and interval, whatever the rate of changes.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use vireo_protocol::{AccountId, FederationId, FederationInfo, RelayId};

    use super::*;
    use crate::ClientOptions;

    #[tokio::test]
    async fn feed_replays_earlier_route_changes_and_reports_a_gap() {
        let federation = FederationInfo {
            id: FederationId([1; 32]),
            delivery_window_ms: 1000,
            directory_addresses: Vec::new(),
        };
        let mut feed = ChangeFeed::new(DirectoryClient::new(federation, ClientOptions::default()));
        feed.handle_page(ChangePage { changes: Vec::new(), sequence: 5000, has_more: false });
        assert_eq!(feed.sequence, Some(904));

        let route = Change::Route { account: AccountId([2; 32]), rank: 2.into() };
        let relay = Change::Relay(RelayId([3; 32]));
        for (changes, sequence, expected_changes, expected_gap) in [
            ([vec![route], vec![relay; 4096]].concat(), 5001, vec![route, relay], false),
            (vec![], 5001, vec![], false),
            (vec![route], 5003, vec![route], true),
        ] {
            let batch = feed.handle_page(ChangePage { changes, sequence, has_more: false });
            assert_eq!((batch.changes, batch.follows_gap), (expected_changes, expected_gap));
        }
    }
}
