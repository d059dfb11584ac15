//! Terms: the periods in which this node commits writes.

use std::convert::Infallible;
use std::time::Duration;

use openraft::Instant;
use tokio_util::sync::CancellationToken;
use vireo_storage::{CommitError, CommitQueue};

use crate::ReplicationError;
use crate::commit::{RETRY_DELAY, commit_groups};
use crate::election::resign_while_impaired;
use crate::membership::{commit_barrier, leave_joint_consensus};
use crate::migration::run_migrations;
use crate::node::Node;
use crate::peers::announce_read_replica;
use crate::running::RunningNode;
use crate::types::{Metrics, Vote};

/// A period in which only this node writes. It starts with every earlier commit applied.
///
/// State derived from a term's writers must be dropped when the term ends.
#[derive(Clone)]
pub struct Term {
    commit_queue: CommitQueue,
    raft_term: Option<u64>,
    end: CancellationToken,
}

impl Term {
    pub(crate) fn new(commit_queue: CommitQueue) -> Self {
        Self { commit_queue, raft_term: None, end: CancellationToken::new() }
    }

    /// Returns the queue that creates this term's writers.
    pub fn commit_queue(&self) -> &CommitQueue {
        &self.commit_queue
    }

    /// Returns the Raft term, which rises when a whole group restarts; `None` on a single node.
    pub fn raft_term(&self) -> Option<u64> {
        self.raft_term
    }

    /// Resolves when the term has ended.
    pub async fn wait_for_end(&self) {
        self.end.cancelled().await;
    }

    pub(crate) fn signal_end(&self) {
        self.end.cancel();
    }
}

/// Publishes a term whenever this node leads with a quorum.
pub(crate) async fn run_terms(
    node: &Node,
    running: &RunningNode,
) -> Result<Infallible, ReplicationError> {
    let quorum_timeout = node.config.quorum_timeout();
    loop {
        running.wait_until(|metrics| has_quorum(metrics, quorum_timeout)).await?;
        let vote = running.get_metrics().vote;
        let watch_quorum = async {
            while has_quorum(&running.get_metrics(), quorum_timeout) {
                tokio::time::sleep(quorum_timeout / 10).await;
            }
        };
        tokio::select! {
            result = serve_term(node, running, vote) => result?,
            result = running.wait_for_leadership_loss(vote) => result?,
            () = watch_quorum => {}
            never = resign_while_impaired(node, running) => match never {},
            never = announce_read_replica(node) => match never {},
            never = complete_membership_changes(running) => match never {},
        }
        node.signals.end_term();
    }
}

pub(crate) fn has_quorum(metrics: &Metrics, timeout: Duration) -> bool {
    metrics.state.is_leader()
        && (metrics.membership_config.voter_ids().eq([metrics.id])
            || metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < timeout))
}

async fn serve_term(
    node: &Node,
    running: &RunningNode,
    vote: Vote,
) -> Result<(), ReplicationError> {
    // The barrier also applies the entries that an earlier term with this vote left in flight.
    while !commit_barrier(running).await.is_ok_and(|barrier| barrier.vote == Some(vote)) {
        tokio::time::sleep(RETRY_DELAY).await;
    }
    let queue = QueueGuard(CommitQueue::new(&node.database));
    tracing::info!(term = vote.leader_id.term, "this node is the leader");
    let start_term = async {
        if run_migrations(&queue.0, node.migrations).await?.is_ok() {
            let raft_term = Some(vote.leader_id.term);
            node.signals.start_term(Term { raft_term, ..Term::new(queue.0.clone()) });
        }
        Ok(())
    };
    tokio::select! {
        result = commit_groups(running, vote, &queue.0) => result,
        Err(error) = start_term => Err(error),
    }
}

async fn complete_membership_changes(running: &RunningNode) -> Infallible {
    loop {
        tokio::time::sleep(running.request_timeout).await;
        if let Err(error) = leave_joint_consensus(running).await {
            tracing::warn!(%error, "cannot complete a membership change");
        }
    }
}

/// Closes the queue when the term's future is dropped.
pub(crate) struct QueueGuard(pub CommitQueue);

impl Drop for QueueGuard {
    fn drop(&mut self) {
        tracing::info!("this node is no longer the leader");
        self.0.close(CommitError::NotLeader);
    }
}
