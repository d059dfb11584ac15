//! Starts an election as soon as the leader's lease has expired.
//!
//! openraft waits for a further election timeout, although a leader without a lease has already
//! stopped sending. A pre-vote changes no state, and is refused while the lease holds elsewhere.

mod impairment;
mod vote_delay;

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

pub(crate) use self::impairment::{Impairment, resign_while_impaired};
pub(crate) use self::vote_delay::VoteDelay;
use crate::ReplicationError;
use crate::running::RunningNode;

pub(crate) async fn run_early_elections(
    running: &RunningNode,
) -> Result<Infallible, ReplicationError> {
    let raft = &running.raft;
    let lease_duration = Duration::from_millis(raft.config().election_timeout_max);
    let heartbeat_interval = Duration::from_millis(raft.config().heartbeat_interval);
    let get_lease_end = || *running.last_append_time.lock() + lease_duration;
    loop {
        sleep_until(get_lease_end()).await;
        // The jitter makes simultaneous candidates unlikely.
        sleep(heartbeat_interval.mul_f64(rand::random_range(0.25..1.0))).await;
        let metrics = running.get_metrics();
        // After this period, openraft's own timer repeats the election.
        let early_period = get_lease_end()..get_lease_end() + lease_duration / 2;
        if early_period.contains(&Instant::now())
            && metrics.state.is_follower()
            && metrics.vote.is_committed()
            && raft.runtime_config().is_elect_enabled()
        {
            raft.trigger().elect(true).await.map_err(ReplicationError::from_failure)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use openraft::raft::AppendEntriesRequest;

    use super::*;
    use crate::test_node::{TIMEOUT, list_voters, start_node};
    use crate::types::{Entry, LogId, Vote};

    /// Follows the peer in `term`, and returns whether the node campaigns before openraft would.
    async fn is_campaign_early(running: &RunningNode, term: u64) -> bool {
        let (vote, config) = (Vote::new_committed(term, 2), running.raft.config());
        let delay_ms = config.election_timeout_max + config.election_timeout_min;
        let deadline = Instant::now() + Duration::from_millis(delay_ms);
        let payload = EntryPayload::Membership(list_voters().into());
        let entries = vec![Entry { log_id: LogId::new(Vote::new(1, 2).leader_id, 0), payload }];
        let request =
            AppendEntriesRequest { vote, prev_log_id: None, entries, leader_commit: None };
        running.raft.append_entries(request).await.unwrap().unwrap();
        *running.last_append_time.lock() = Instant::now();
        let campaign = running.wait_until(|metrics| metrics.vote.leader_id.term > term);
        tokio::select! {
            Err(error) = run_early_elections(running) => panic!("{error}"),
            _ = tokio::time::timeout_at(deadline, campaign) => Instant::now() < deadline,
        }
    }

    #[tokio::test]
    async fn follower_campaigns_when_the_lease_expires_only_if_elections_are_enabled() {
        let config = openraft::Config { enable_elect: false, ..Default::default() };
        let (_directory, _, running) = start_node(config).await;
        assert!(!is_campaign_early(&running, 1).await);

        running.raft.runtime_config().elect(true);
        // A busy machine may delay an attempt until openraft's timer is due.
        let deadline = Instant::now() + TIMEOUT;
        let mut term = 100;
        while !is_campaign_early(&running, term).await {
            assert!(Instant::now() < deadline, "no early campaign within {TIMEOUT:?}");
            term += 100;
        }
    }
}
