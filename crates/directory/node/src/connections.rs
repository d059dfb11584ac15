//! The set of open client connections.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use vireo_directory_core::ConnectionId;

/// Bounded by the server's connection limits. Clones share the set.
#[derive(Clone, Default)]
pub(crate) struct OpenConnections(Arc<Mutex<ConnectionSet>>);

#[derive(Default)]
struct ConnectionSet {
    last_id: u64,
    addresses: HashMap<ConnectionId, IpAddr>,
}

impl OpenConnections {
    pub fn add_connection(&self, address: IpAddr) -> ConnectionGuard {
        let mut set = self.0.lock();
        set.last_id += 1;
        let id = ConnectionId(set.last_id);
        set.addresses.insert(id, address);
        ConnectionGuard { id, connections: self.clone() }
    }

    /// Returns the client's address, while the connection is open.
    pub fn get_address(&self, id: ConnectionId) -> Option<IpAddr> {
        self.0.lock().addresses.get(&id).copied()
    }
}

/// Removes its connection from the set when it is dropped.
pub(crate) struct ConnectionGuard {
    pub id: ConnectionId,
    connections: OpenConnections,
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.connections.0.lock().addresses.remove(&self.id);
    }
}
