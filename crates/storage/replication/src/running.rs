//! A started Raft instance, and queries of its state.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;

use crate::ReplicationError;
use crate::log::RaftLog;
use crate::startup::Progress;
use crate::types::{Membership, Metrics, NodeId, NodeKey, Raft, Vote};

pub(crate) struct RunningNode {
    pub key: NodeKey,
    pub raft: Raft,
    pub log: RaftLog,
    /// See [`crate::startup`].
    pub recovery_bound: Mutex<Progress>,
    /// The first index that the last leader retained. Purging beyond it would force a snapshot
    /// on a lagging member if this node were elected.
    pub leader_first_index: AtomicU64,
    /// When this node last accepted a heartbeat or entries from a leader.
    pub last_append_time: Mutex<tokio::time::Instant>,
    /// When a leader last told this node that it has a quorum.
    pub quorum_confirmed_at: Mutex<Option<tokio::time::Instant>>,
    /// Held from reading the membership until the change that is based on it has committed.
    pub membership_lock: tokio::sync::Mutex<()>,
    pub request_timeout: Duration,
}

impl RunningNode {
    /// Returns whether the log has reached the recovery bound.
    pub fn has_reached_bound(&self) -> bool {
        self.recovery_bound.lock().allows_candidate(self.log.get_last_log_id())
    }

    pub fn get_metrics(&self) -> Metrics {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Returns the last membership in the log, committed or not.
    pub fn get_membership(&self) -> Membership {
        self.get_metrics().membership_config.membership().clone()
    }

    /// Returns whether `node_id` is this node, or has recently answered this node as its leader.
    pub fn is_responsive(&self, metrics: &Metrics, node_id: NodeId) -> bool {
        let answer_time = metrics.heartbeat.as_ref().and_then(|times| *times.get(&node_id)?);
        node_id == self.key.node_id
            || answer_time.is_some_and(|time| time.elapsed() < self.request_timeout)
    }

    pub async fn wait_until(
        &self,
        condition: impl Fn(&Metrics) -> bool,
    ) -> Result<(), ReplicationError> {
        let mut receiver = self.raft.metrics();
        while !condition(&receiver.borrow_and_update()) {
            receiver.changed().await.map_err(|_| self.get_stop_error())?;
        }
        Ok(())
    }

    pub async fn wait_for_leadership_loss(&self, vote: Vote) -> Result<(), ReplicationError> {
        self.wait_until(|metrics| metrics.vote != vote || !metrics.state.is_leader()).await
    }

    /// Returns why Raft has stopped.
    pub fn get_stop_error(&self) -> ReplicationError {
        match self.get_metrics().running_state {
            Err(fatal) => ReplicationError::from_failure(fatal),
            Ok(()) => ReplicationError::from_failure("the Raft task panicked"),
        }
    }
}
