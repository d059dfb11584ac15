//! The controller's commands to agents.

use serde::{Deserialize, Serialize};

use crate::NodeReport;

/// An action on one machine's node of one cell. Repeating it has no further effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    /// The index of the machine in the plan.
    pub machine_index: usize,
    /// The index of the cell in the plan.
    pub cell_index: usize,
    /// What the agent does.
    pub action: Action,
}

/// See [`Step`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "action")]
pub enum Action {
    /// Creates an empty node, which joins its group as a voter once it has caught up.
    CreateNode {
        /// The replication addresses at which it finds the group.
        peers: Vec<String>,
        /// Whether it creates the group, if a majority of `peers` has none.
        is_founder: bool,
    },
    /// Stops a node that is not a voter, and deletes its files.
    DeleteNode,
    /// Restarts a node with the current binary and settings.
    RestartNode,
    /// Has the group remove a member.
    RemoveMember {
        /// The member's replication address.
        address: String,
        /// The voters from which the controller has decided.
        voters: Vec<String>,
    },
    /// Has the group change its leader.
    TransferLeadership {
        /// The new leader's replication address.
        address: String,
    },
}

impl Action {
    /// Returns whether the action is still due, given the `node` as it is now. An agent checks this last.
    pub fn applies_to(&self, node: Option<&NodeReport>) -> bool {
        let Some(node) = node else { return matches!(self, Self::CreateNode { .. }) };
        match self {
            Self::CreateNode { .. } => false,
            Self::DeleteNode => {
                node.group.is_none() && (node.is_stalled || !(node.is_running && node.is_joining))
            }
            Self::RestartNode => node.is_outdated,
            Self::RemoveMember { voters, .. } => {
                node.group.as_ref().is_some_and(|group| group.list_voters() == *voters)
            }
            Self::TransferLeadership { address } => {
                node.group.as_ref().is_some_and(|group| group.leader != *address)
            }
        }
    }
}
