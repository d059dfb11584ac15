//! One node's view of its group.

use serde::{Deserialize, Serialize};

use crate::Role;
use crate::types::{Membership, NodeId};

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
    /// The last known leader.
    pub leader: Option<Member>,
    /// All members, ordered by address.
    pub members: Vec<Member>,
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
