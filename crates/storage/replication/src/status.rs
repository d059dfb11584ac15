//! One node's view of its group.

use std::convert::Infallible;

use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::leadership::has_quorum;
use crate::node::Node;
use crate::running::RunningNode;
use crate::types::{Membership, NodeId};
use crate::{ReplicationError, Role};

/// The state of this node and its group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// `false` on a single node, which has no `leader` and no `members`.
    pub is_replicated: bool,
    /// This node is a member, and has applied everything that was committed before it started.
    /// Until then it must not answer reads.
    pub is_ready: bool,
    /// This node holds a [`Term`](crate::Term).
    pub is_leader: bool,
    /// The Raft term.
    pub term: u64,
    /// The leader, if this node knows that it had a quorum in the last three election timeouts.
    pub leader: Option<Member>,
    /// All members, ordered by address.
    pub members: Vec<Member>,
    /// On the leader: the addresses of the members that have stopped answering it.
    #[serde(default)]
    pub unresponsive_members: Vec<String>,
    /// See [`Replica::require_second_voter`](crate::Replica::require_second_voter).
    #[serde(skip)]
    pub requires_second_voter: bool,
}

impl Status {
    /// Returns whether the application gets no term until another voter has caught up.
    pub fn lacks_second_voter(&self) -> bool {
        let voters = self.members.iter().filter(|member| member.role == Role::Voter);
        self.requires_second_voter && self.is_replicated && voters.count() < 2
    }

    /// Returns why this node does not count as a working member of its group.
    pub fn check_readiness(&self) -> Result<(), NotReady> {
        if self.is_replicated && self.leader.is_none() {
            return Err(NotReady::NoQuorum);
        }
        self.is_ready.then_some(()).ok_or(NotReady::NotCaughtUp)
    }
}

/// Why no other node of the group may be stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    /// See [`Status::leader`].
    #[error(
        "no quorum: the node reaches no leader that a majority of the voters answers; start or \
         reconnect the missing voters"
    )]
    NoQuorum,
    /// See [`Status::is_ready`].
    #[error(
        "the node has not caught up with its replication group; its log names what it waits for"
    )]
    NotCaughtUp,
}

/// A node of the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Identifies the node's data directory.
    pub node_id: u64,
    /// The node's `replication.address`.
    pub address: String,
    /// Whether the node votes.
    pub role: Role,
    /// The node's [`ReplicaOptions::service_addresses`](crate::ReplicaOptions).
    pub service_addresses: Vec<String>,
}

pub(crate) async fn publish_applied(
    node: &Node,
    running: &RunningNode,
) -> Result<Infallible, ReplicationError> {
    let mut receiver = running.raft.metrics();
    loop {
        let last_applied = receiver.borrow_and_update().last_applied;
        node.signals.applied.send_replace(());
        running.wait_until(|metrics| metrics.last_applied != last_applied).await?;
    }
}

pub(crate) async fn publish_status(
    node: &Node,
    running: &RunningNode,
) -> Result<Infallible, ReplicationError> {
    let quorum_timeout = node.config.quorum_timeout();
    let mut receiver = running.raft.server_metrics();
    let (mut vote, mut elected_at) = (running.log.get_vote(), None);
    loop {
        let metrics = receiver.borrow_and_update().clone();
        // An election proves a quorum before the first heartbeat does.
        if Some(metrics.vote) > vote {
            (vote, elected_at) = (Some(metrics.vote), Some(Instant::now()));
        }
        let confirmed_at = elected_at.max(*running.quorum_confirmed_at.lock());
        let has_quorum = confirmed_at.is_some_and(|time| time.elapsed() < quorum_timeout)
            || has_quorum(&running.get_metrics(), quorum_timeout);
        let leader_id = metrics.current_leader.filter(|_| has_quorum);
        let membership = metrics.membership_config.membership();
        let (members, raft_metrics) = (list_members(membership), running.get_metrics());
        let is_leader = leader_id == Some(running.key.node_id);
        let unresponsive_members = members
            .iter()
            .filter(|member| is_leader && !running.is_responsive(&raft_metrics, member.node_id))
            .map(|member| member.address.clone())
            .collect();
        node.signals.update_status(|status| {
            status.unresponsive_members = unresponsive_members;
            status.is_ready &= membership.get_node(&running.key.node_id).is_some();
            status.term = metrics.vote.leader_id.term;
            status.leader = leader_id.and_then(|id| get_member(membership, id));
            status.members = members;
        });
        if let Ok(Err(_)) = timeout(quorum_timeout / 10, receiver.changed()).await {
            return Err(running.get_stop_error());
        }
    }
}

pub(crate) fn list_members(membership: &Membership) -> Vec<Member> {
    let mut members: Vec<_> =
        membership.nodes().filter_map(|(&node_id, _)| get_member(membership, node_id)).collect();
    members.sort_by(|left, right| left.address.cmp(&right.address));
    members
}

pub(crate) fn get_member(membership: &Membership, node_id: NodeId) -> Option<Member> {
    let addresses = membership.get_node(&node_id)?.clone();
    let is_voter = membership.voter_ids().any(|voter_id| voter_id == node_id);
    Some(Member {
        node_id,
        address: addresses.replication,
        role: if is_voter { Role::Voter } else { Role::ReadReplica },
        service_addresses: addresses.services,
    })
}
