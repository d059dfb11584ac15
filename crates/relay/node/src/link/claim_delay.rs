//! The directory's advice on how long a recovery should wait for a silent peer.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use vireo_protocol::RelayId;
use vireo_protocol::directory::ReadClaimDelay;

use crate::Leader;

/// The last query for one peer, which all recoveries from it share.
#[derive(Default)]
pub(super) enum ClaimDelayQuery {
    #[default]
    Idle,
    Running,
    Answered {
        delay: Duration,
        received_at: Instant,
    },
}

impl Leader {
    /// Implements [`vireo_core::Host::get_claim_delay`].
    pub(crate) fn get_claim_delay(self: &Arc<Self>, home: RelayId) -> Option<Duration> {
        let peer = self.links.get_peer(home);
        let mut query = peer.claim_delay.lock();
        match *query {
            ClaimDelayQuery::Answered { delay, received_at }
                if received_at.elapsed() < ANSWER_LIFETIME =>
            {
                return Some(delay);
            }
            ClaimDelayQuery::Running => return None,
            _ => *query = ClaimDelayQuery::Running,
        }
        let (relay, peer) = (self.relay.clone(), peer.clone());
        self.spawn_task(async move {
            let result = relay.directory.execute_request(ReadClaimDelay(home)).await;
            *peer.claim_delay.lock() = match result.map(Duration::from_millis) {
                Ok(delay) => ClaimDelayQuery::Answered { delay, received_at: Instant::now() },
                Err(error) => {
                    tracing::warn!(%error, %home, "recoveries wait for the directory's claim delay");
                    ClaimDelayQuery::Idle
                }
            };
        });
        None
    }
}

/// A recovery that waits for the answer asks every second.
const ANSWER_LIFETIME: Duration = Duration::from_secs(10);
