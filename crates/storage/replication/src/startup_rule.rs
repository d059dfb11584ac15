//! The start-up rule, without I/O. `startup` and the model check both use it.
//!
//! A node cannot tell an old disk from a current one, so at every start it assumes that it has
//! forgotten votes and acknowledged entries. It obtains a *floor* that covers both, in one of two
//! ways: the leader commits a new entry without it, or every other voter reports its progress.
//! It then adopts the floor's vote, and supports no candidate, itself included, whose log is behind
//! the floor.

#[cfg(test)]
mod model;

use serde::{Deserialize, Serialize};

/// A vote and a last log id: the state of one node, or the floor of a starting node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Progress<Vote, LogId> {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

impl<Vote: PartialOrd, LogId: Ord> Progress<Vote, LogId> {
    /// Returns the floor that covers both `self` and `other`.
    pub fn merge_with(self, other: Self) -> Self {
        let vote = if other.vote > self.vote { other.vote } else { self.vote };
        Self { vote, last_log_id: self.last_log_id.max(other.last_log_id) }
    }

    /// Returns whether a node with this floor may vote for a candidate with `last_log_id`.
    pub fn allows_candidate(&self, last_log_id: Option<LogId>) -> bool {
        last_log_id >= self.last_log_id
    }
}
