//! The openraft type configuration.

use bytes::Bytes;
use openraft::type_config::alias;
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    /// A log entry is the payload of one group commit.
    pub(crate) Types: D = Payload, R = (), Node = Addresses
);

pub(crate) type Raft = openraft::Raft<Types, crate::state_machine::StateMachine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type Membership = openraft::Membership<NodeId, Addresses>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;

/// Chosen at random for each data directory, so that an erased node is a different node.
pub(crate) type NodeId = u64;
/// Chosen at random by each bootstrap. Nodes of different groups refuse each other.
pub(crate) type GroupId = u64;

/// Selects the one node that may handle a Raft request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NodeKey {
    pub group_id: GroupId,
    pub node_id: NodeId,
}

/// What the membership records about a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Addresses {
    pub replication: String,
    pub services: Vec<String>,
}

/// A write batch. It formats as its length, which keeps stored data out of logs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Payload(pub Bytes);

impl std::fmt::Display for Payload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

impl std::fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Payload({self})")
    }
}
