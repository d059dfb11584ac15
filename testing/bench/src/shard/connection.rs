//! Device connections, which stay open while any operation uses them.

use std::sync::{Arc, Weak};

use tokio_util::sync::CancellationToken;
use vireo_client::session::{DeviceConfig, DeviceSession, TagKeyCache};
use vireo_protocol::{AccountId, DeviceId, MessageKey, Receipt, RelayId, RouteRank, Signed};

use super::driver::Driver;
use crate::schedule::DeviceIndex;

/// What a device keeps between its connections.
pub struct DeviceState {
    /// How many times the device has been replaced.
    pub generation: u32,
    /// The open connection of the current generation.
    pub connection: Weak<Connection>,
    /// The highest saved key.
    pub last_key: MessageKey,
    pub tag_keys: TagKeyCache,
    home: RelayId,
    route_rank: RouteRank,
    receipt: Option<Signed<Receipt>>,
}

impl DeviceState {
    /// Notes a route that the device has observed.
    pub fn update_home(&mut self, home: RelayId, route_rank: RouteRank) {
        if route_rank > self.route_rank {
            (self.home, self.route_rank) = (home, route_rank);
        }
    }
}

/// A device's session with its home.
pub struct Connection {
    pub driver: Arc<Driver>,
    pub device: DeviceIndex,
    pub account_id: AccountId,
    pub device_id: DeviceId,
    pub session: DeviceSession,
    /// Cancelled when the last operation has released the connection.
    pub closed: CancellationToken,
}

impl Drop for Connection {
    fn drop(&mut self) {
        let session = self.session.state().borrow();
        self.driver.access_device(self.device, |state| {
            state.update_home(session.home, session.route_rank);
            state.receipt = session.receipt;
        });
        self.closed.cancel();
    }
}

impl Driver {
    /// Returns the connection of `device`, and opens it if there is none.
    pub fn get_connection(self: &Arc<Self>, device: DeviceIndex) -> Arc<Connection> {
        self.access_device(device, |state| {
            if let Some(connection) = state.connection.upgrade() {
                return connection;
            }
            let account_id =
                self.identities.get_account_id(self.schedule.population.get_account(device));
            let device_key = self.identities.derive_device_key(device, state.generation);
            let device_id = device_key.to_id();
            let config = DeviceConfig {
                receipt: state.receipt,
                last_key: state.last_key,
                tag_keys: state.tag_keys.clone(),
                ..DeviceConfig::new(account_id, device_key, state.home, state.route_rank)
            };
            let session = DeviceSession::start(&self.federation, config);
            let closed = CancellationToken::new();
            let connection = Arc::new(Connection {
                driver: self.clone(),
                device,
                account_id,
                device_id,
                session,
                closed,
            });
            state.connection = Arc::downgrade(&connection);
            connection
        })
    }

    /// Calls `access` with the state of `device`.
    pub fn access_device<T>(
        &self,
        device: DeviceIndex,
        access: impl FnOnce(&mut DeviceState) -> T,
    ) -> T {
        let population = &self.schedule.population;
        access(self.devices.lock().entry(device).or_insert_with(|| DeviceState {
            generation: 0,
            connection: Weak::new(),
            last_key: MessageKey::MIN,
            tag_keys: TagKeyCache::default(),
            home: self.identities.relays
                [population.get_initial_home(population.get_account(device))],
            route_rank: 1.into(),
            receipt: None,
        }))
    }
}
