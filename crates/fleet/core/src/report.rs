//! What the agents report about their nodes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The state of each machine of a plan, in the same order.
pub type Observation = Vec<MachineState>;

/// What the controller knows of one machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MachineState {
    /// Its agent has answered.
    Reachable {
        /// Its nodes.
        nodes: Vec<NodeReport>,
        /// False for some time after it has deleted a stalled node.
        accepts_nodes: bool,
    },
    /// Its agent has not answered for this long.
    Unreachable(Duration),
}

/// One node whose files exist.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeReport {
    /// The index of its cell in the plan.
    pub cell_index: usize,
    /// Whether its process runs.
    pub is_running: bool,
    /// Whether it has caught up and holds a lease, and so could lead.
    pub is_ready: bool,
    /// Whether it still asks its group for membership, which a removed node does not.
    pub is_joining: bool,
    /// Whether it has never caught up, and has copied no data for the replacement delay, as when it
    /// crashes repeatedly or lacks space.
    pub is_stalled: bool,
    /// Whether the binary or the settings have changed since its process started.
    pub is_outdated: bool,
    /// Whether it would pass leadership on, as with a nearly full disk.
    pub is_impaired: bool,
    /// Whether its link has been congested in the last minutes.
    pub was_congested: bool,
    /// Its group, if it has caught up and knows a leader with a quorum.
    pub group: Option<GroupReport>,
    /// The replication addresses of the voters that it last knew.
    pub peers: Vec<String>,
    /// Why it is not ready.
    pub error: Option<String>,
    /// On the leader, the number of hosted accounts.
    pub account_count: Option<u64>,
    /// On the leader, the number of unresolved outgoing messages.
    pub pending_message_count: Option<u64>,
    /// The number of connected devices.
    pub connection_count: u64,
}

/// A node's view of its replication group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupReport {
    /// The Raft term.
    pub term: u64,
    /// The leader's replication address.
    pub leader: String,
    /// The `host:port` at which devices reach the leader.
    pub leader_api_address: Option<String>,
    /// All members, ordered by address.
    pub members: Vec<GroupMember>,
}

impl GroupReport {
    /// Returns the addresses of the voters.
    pub fn list_voters(&self) -> Vec<String> {
        let voters = self.members.iter().filter(|member| member.is_voter);
        voters.map(|member| member.address.clone()).collect()
    }
}

/// A member of a replication group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMember {
    /// Its replication address.
    pub address: String,
    /// False while it copies the store.
    pub is_voter: bool,
    /// False if the reporting node leads and gets no answer from it.
    pub is_responsive: bool,
}
