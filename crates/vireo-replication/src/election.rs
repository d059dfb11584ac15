//! Starts an election as soon as the leader's lease has expired.
//!
//! openraft waits for a further election timeout, although a leader without a lease has already
//! stopped sending. A pre-vote changes no state, and is refused while the lease holds elsewhere.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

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
            && tune!("X_EE", 1) == 1
        {
            raft.trigger().elect(true).await.map_err(ReplicationError::from_failure)?;
        }
    }
}
