//! The set of open client connections.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use vireo_directory_core::ConnectionId;

/// Bounded by the server's connection limits. Clones share the set.
#[derive(Clone, Default)]
pub(crate) struct OpenConnections(Arc<Mutex<ConnectionSet>>);

#[derive(Default)]
struct ConnectionSet {
    last_id: u64,
    ids: HashSet<ConnectionId>,
}

impl OpenConnections {
    pub fn add_connection(&self) -> ConnectionGuard {
        let mut set = self.0.lock();
        set.last_id += 1;
        let id = ConnectionId(set.last_id);
        set.ids.insert(id);
        ConnectionGuard { id, connections: self.clone() }
    }

    pub fn contains(&self, id: ConnectionId) -> bool {
        self.0.lock().ids.contains(&id)
    }
}

/// Removes its connection from the set when it is dropped.
pub(crate) struct ConnectionGuard {
    pub id: ConnectionId,
    connections: OpenConnections,
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.connections.0.lock().ids.remove(&self.id);
    }
}
