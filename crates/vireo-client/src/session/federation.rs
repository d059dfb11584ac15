//! What the sessions of one process know about a federation, and how they reach its relays.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_protocol::{
    AccountId, CommittedRoute, DeviceList, FederationId, FederationInfo, RelayDescriptor, RelayId,
    Request, Response, Signed, Timestamp, Verify,
};

use super::connection::SharedConnection;
use super::socket::{Hello, MAX_CACHED_RELAYS, OnFollower, Socket, apply_timeout, race_attempts};
use super::{RelayUrl, SessionOptions};
use crate::{Error, Result};

/// Options, relay descriptors and the directory connection. Cheap to clone.
#[derive(Clone)]
pub struct Federation(Arc<Shared>);

struct Shared {
    info: FederationInfo,
    options: SessionOptions,
    directory: DirectoryClient,
    relays: Cache<RelayId, KnownRelay>,
    connections: Mutex<HashMap<RelayId, Weak<SharedConnection>>>,
}

#[derive(Clone)]
struct KnownRelay {
    descriptor: Arc<Signed<RelayDescriptor>>,
    /// The index in `client_urls` of the node that last accepted a connection.
    leader_index: usize,
}

/// An open connection to the serving node of a relay.
pub(super) struct NodeConnection {
    pub socket: Box<Socket>,
    pub hello: Hello,
    pub url: RelayUrl,
}

impl Federation {
    /// Creates the context without connecting.
    pub fn new(info: FederationInfo, options: SessionOptions) -> Self {
        let directory_options = ClientOptions {
            source_address: options.source_address,
            timeout: options.request_timeout.min(LOOKUP_TIMEOUT),
            ..ClientOptions::default()
        };
        Self(Arc::new(Shared {
            directory: DirectoryClient::new(info.clone(), directory_options),
            info,
            options,
            relays: Cache::new(MAX_CACHED_RELAYS),
            connections: Mutex::default(),
        }))
    }

    /// Asks the relay at `url`, in one attempt, for its federation and its id.
    pub async fn discover(url: &RelayUrl, options: SessionOptions) -> Result<(Self, RelayId)> {
        let info = fetch_hello(url, &options).await?.info;
        let federation = Self::new(info.federation, options);
        let relay = federation.add_descriptor(info.descriptor)?;
        Ok((federation, relay))
    }

    /// Asks the relay at `url`, in one attempt, for its id.
    pub async fn discover_relay(&self, url: &RelayUrl) -> Result<RelayId> {
        let info = fetch_hello(url, self.options()).await?.info;
        if info.federation.id != self.id() {
            let (actual, expected) = (info.federation.id, self.id());
            return Err(Error::InvalidArgument(format!(
                "{url} belongs to {actual}, and the account belongs to {expected}"
            )));
        }
        self.add_descriptor(info.descriptor)
    }

    /// Asks `relay`, in one attempt, for the time on its clock.
    pub async fn fetch_relay_time(&self, relay: RelayId) -> Result<Timestamp> {
        Ok(self.connect(relay, None).await?.hello.clock.get_time(boot_time::Instant::now()))
    }

    /// Returns the federation's id.
    pub fn id(&self) -> FederationId {
        self.0.info.id
    }

    /// Returns the federation's description.
    pub fn info(&self) -> &FederationInfo {
        &self.0.info
    }

    /// Adds the directory nodes that a home names, which may have replaced all known ones.
    pub(super) fn add_directory_addresses(&self, addresses: &[String]) {
        self.0.directory.add_addresses(addresses);
    }

    /// Returns the network settings.
    pub fn options(&self) -> &SessionOptions {
        &self.0.options
    }

    /// Verifies and caches `descriptor`, unless the same or a higher version is cached.
    pub fn add_descriptor(&self, descriptor: Signed<RelayDescriptor>) -> Result<RelayId> {
        let relay = descriptor.relay;
        if self.get_descriptor(relay).is_none_or(|cached| cached.version < descriptor.version) {
            let descriptor = Arc::new(self.verify_record(descriptor)?);
            self.0.relays.insert(relay, KnownRelay { descriptor, leader_index: 0 });
        }
        Ok(relay)
    }

    /// Returns the cached descriptor of `relay`.
    pub fn get_descriptor(&self, relay: RelayId) -> Option<Arc<Signed<RelayDescriptor>>> {
        self.0.relays.get(&relay).map(|known| known.descriptor)
    }

    /// Asks the directory for the route of `account`; `None` if it is not registered.
    pub async fn look_up_route(&self, account: AccountId) -> Result<Option<CommittedRoute>> {
        let result = self.0.directory.look_up_route(account).await;
        result.map_err(|error| Error::Unreachable(error.to_string()))
    }

    pub(crate) fn verify_record<T: Verify>(&self, record: T) -> Result<T> {
        match record.verify(self.id()) {
            Ok(verified) => Ok(verified.into_inner()),
            Err(error) => Err(Error::RelayMisbehaved(error.to_string())),
        }
    }

    pub(crate) fn verify_device_list(
        &self,
        account: AccountId,
        devices: Signed<DeviceList>,
    ) -> Result<Signed<DeviceList>> {
        if devices.account != account {
            return Err(Error::RelayMisbehaved(format!(
                "got the device list of {}, expected that of {account}",
                devices.account
            )));
        }
        self.verify_record(devices)
    }

    /// Connects to the first node of `relay` that accepts, other than `excluded_url`.
    pub(super) async fn connect(
        &self,
        relay: RelayId,
        excluded_url: Option<&RelayUrl>,
    ) -> Result<NodeConnection> {
        if self.get_descriptor(relay).is_none() {
            self.refresh_descriptor(relay).await;
        }
        let create_error = || Error::Unreachable(format!("no valid address of {relay} is known"));
        let known = self.0.relays.get(&relay).ok_or_else(create_error)?;
        let urls = &known.descriptor.client_urls;
        let mut attempts = Vec::new();
        for index in (known.leader_index..urls.len()).chain(0..known.leader_index) {
            let Ok(mut url) = urls[index].parse::<RelayUrl>() else { continue };
            url.relay = Some(relay);
            if Some(&url) != excluded_url {
                attempts.push(Box::pin(self.connect_node(url, index)));
            }
        }
        let (connection, leader_index) =
            race_attempts(attempts).await.ok_or_else(create_error)??;
        if leader_index != known.leader_index {
            self.0.relays.insert(relay, KnownRelay { leader_index, ..known });
        }
        self.add_descriptor(connection.hello.info.descriptor.clone())?;
        Ok(connection)
    }

    async fn connect_node(&self, url: RelayUrl, index: usize) -> Result<(NodeConnection, usize)> {
        let attempt = Box::pin(Socket::open(&url, self.options(), OnFollower::Wait));
        let (socket, hello) = apply_timeout(self.options().request_timeout, &url, attempt).await?;
        Ok((NodeConnection { socket, hello, url }, index))
    }

    /// Asks the directory for the descriptor of `relay`. A failure keeps the cached one.
    pub(super) async fn refresh_descriptor(&self, relay: RelayId) {
        if let Ok(Some(descriptor)) = self.0.directory.get_descriptor(relay).await
            && let Err(error) = self.add_descriptor(descriptor)
        {
            tracing::warn!(%relay, %error, "the directory returned an invalid descriptor");
        }
    }

    /// Asks `source` for the descriptor of `relay`, for devices that cannot reach the directory.
    pub(super) async fn fetch_descriptor(&self, relay: RelayId, source: RelayId) {
        let request = self.request_descriptors(source, Request::GetRelay(relay));
        if let Err(error) = apply_timeout(LOOKUP_TIMEOUT, source, request).await {
            tracing::debug!(%relay, %error, "cannot fetch the descriptor");
        }
    }

    /// Sends a request that is answered with descriptors, and caches them.
    pub(super) async fn request_descriptors(
        &self,
        source: RelayId,
        request: Request,
    ) -> Result<Vec<RelayId>> {
        match self.get_shared_connection(source).send_request(request).await? {
            Response::Relays(descriptors) => {
                descriptors.into_iter().map(|descriptor| self.add_descriptor(descriptor)).collect()
            }
            _ => Err(Error::new_unexpected_response("Relays")),
        }
    }

    pub(super) fn get_shared_connection(&self, relay: RelayId) -> Arc<SharedConnection> {
        let mut connections = self.0.connections.lock();
        connections.get(&relay).and_then(Weak::upgrade).unwrap_or_else(|| {
            let connection = Arc::new(SharedConnection::start(self.clone(), relay));
            connections.retain(|_, connection| connection.strong_count() > 0);
            connections.insert(relay, Arc::downgrade(&connection));
            connection
        })
    }
}

async fn fetch_hello(url: &RelayUrl, options: &SessionOptions) -> Result<Hello> {
    let attempt = Box::pin(Socket::open(url, options, OnFollower::Redirect));
    Ok(apply_timeout(options.request_timeout, url, attempt).await?.1)
}

/// Bounds a lookup that a connection attempt waits for.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
