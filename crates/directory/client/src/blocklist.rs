//! The relays with which a node exchanges nothing.

use std::sync::Arc;

use parking_lot::RwLock;
use vireo_protocol::RelayId;

/// A list that can change while the node runs. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Blocklist(Arc<RwLock<Vec<RelayId>>>);

impl Blocklist {
    /// Returns whether `relay` is listed.
    pub fn contains(&self, relay: &RelayId) -> bool {
        self.0.read().contains(relay)
    }

    /// Replaces the list.
    pub fn set_relays(&self, relays: Vec<RelayId>) {
        *self.0.write() = relays;
    }
}
