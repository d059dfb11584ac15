//! Detects tables that belong to another checkpoint than the manifest, as they can in a file-by-file
//! copy of a running store.

use serde::{Deserialize, Serialize};
use vireo_state::Keyspace;

use super::Engine;
use crate::StoreError;

/// What the trees of a manifest satisfy. The default accepts any trees.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct TableBounds {
    /// For each keyspace, the version of a durable table list that contains the checkpoint.
    pub min_versions: [u64; Keyspace::ALL.len()],
    /// The sequence number of every row is below this.
    pub end_sequence: Option<u64>,
}

impl Engine {
    /// Returns the bounds of the present trees.
    pub fn compute_bounds(&self) -> TableBounds {
        TableBounds {
            min_versions: Keyspace::ALL.map(|keyspace| self.get_tree(keyspace).get_list_version()),
            end_sequence: Some(self.get_next_sequence()),
        }
    }

    /// Reports damage if a tree is older or newer than `bounds` allow.
    pub fn verify_bounds(&self, bounds: TableBounds) -> Result<(), StoreError> {
        for (tree, min_version) in self.trees.iter().zip(bounds.min_versions) {
            let relation = if tree.get_list_version() < min_version {
                "older"
            } else if bounds.end_sequence.is_some_and(|end| tree.get_next_sequence() > end) {
                "newer"
            } else {
                continue;
            };
            let detail = format!(
                "the tables are {relation} than file `manifest`, as in a copy of a running node's files"
            );
            return Err(StoreError::from_damage(tree.path(), detail));
        }
        Ok(())
    }
}
