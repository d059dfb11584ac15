//! What the sessions of one process know about a federation, and how they reach its relays.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use vireo_directory_client::DirectoryClient;
use vireo_protocol::call::{self, Call};
use vireo_protocol::directory::{
    Consistency, ReadClaimDelay, ReadClosure, ReadDeviceList, RecordClosure, RestoreRoutes,
};
use vireo_protocol::{
    AccountClosure, AccountId, CommittedRoute, DeviceList, FederationId, FederationInfo,
    FleetRecord, RelayDescriptor, RelayId, SecretKey, Signed, Timestamp, Verify,
};
use vireo_reliability::{RoundTripEstimator, StallTimer};

use super::connection::SharedConnection;
use super::forwarding::RelayForwarder;
use super::node_choice::{NodeChoice, parse_client_urls, race_after_head_start};
use super::route_refreshes::RouteRefreshes;
use super::socket::{Hello, InitialTimer, ProgressTime, Socket};
use super::transport::{MAX_CACHED_RELAYS, OnFollower, Urgency};
use super::{RelayUrl, SessionOptions};
use crate::platform::time::{BootInstant, Instant, StdInstant, timeout};
use crate::{Error, Result};

/// Options, relay descriptors and the directory connection. Cheap to clone.
#[derive(Clone)]
pub struct Federation(Arc<Shared>);

/// A reference from the federation's own directory client.
pub(super) struct WeakFederation(Weak<Shared>);

impl WeakFederation {
    pub fn upgrade(&self) -> Option<Federation> {
        self.0.upgrade().map(Federation)
    }
}

struct Shared {
    info: FederationInfo,
    options: SessionOptions,
    directory: DirectoryClient,
    /// Of the handshakes with all relays, as an estimate for the directory.
    round_trip: Mutex<RoundTripEstimator>,
    relays: Cache<RelayId, KnownRelay>,
    route_refreshes: RouteRefreshes<CommittedRoute>,
    connections: Mutex<HashMap<RelayId, Weak<SharedConnection>>>,
    /// When a slow download from an archive last progressed.
    archive_progress_time: ProgressTime,
}

#[derive(Clone)]
struct KnownRelay {
    descriptor: Arc<Signed<RelayDescriptor>>,
    /// The node that last accepted a connection.
    leader_url: Option<Arc<RelayUrl>>,
    timer: InitialTimer,
}

/// An open connection to the serving node of a relay.
pub(super) struct NodeConnection {
    pub socket: Box<Socket>,
    pub hello: Hello,
}

impl Federation {
    /// Creates the context without connecting.
    pub fn new(info: FederationInfo, options: SessionOptions) -> Self {
        Self(Arc::new_cyclic(|shared| Shared {
            directory: create_directory_client(
                WeakFederation(shared.clone()),
                &info,
                &options,
                MAX_LOOKUP_TIMEOUT,
            ),
            info,
            options,
            round_trip: Mutex::default(),
            relays: Cache::new(MAX_CACHED_RELAYS),
            route_refreshes: RouteRefreshes::new(),
            connections: Mutex::default(),
            archive_progress_time: ProgressTime::default(),
        }))
    }

    /// Asks the relay at `url`, in one attempt, for its federation and its id.
    pub async fn discover(url: &RelayUrl, options: SessionOptions) -> Result<(Self, RelayId)> {
        let (socket, Hello { info, .. }) = open_socket(url, &options).await?;
        let federation = Self::new(info.federation, options);
        federation.0.round_trip.lock().add_sample(socket.round_trip);
        let relay = federation.add_descriptor(info.descriptor)?;
        Ok((federation, relay))
    }

    /// Asks the relay at `url`, in one attempt, for its id.
    pub async fn discover_relay(&self, url: &RelayUrl) -> Result<RelayId> {
        let (socket, Hello { info, .. }) = open_socket(url, self.options()).await?;
        self.0.round_trip.lock().add_sample(socket.round_trip);
        if info.federation.id != self.id() {
            let (actual, expected) = (info.federation.id, self.id());
            return Err(Error::InvalidArgument(format!(
                "{url} belongs to {actual}, and the account belongs to {expected}"
            )));
        }
        self.add_directory_addresses(&info.federation.directory_addresses);
        self.add_descriptor(info.descriptor)
    }

    /// Asks `relay`, in one attempt, for the record of its fleet; `None` if it is not a cell.
    pub async fn fetch_fleet(&self, relay: RelayId) -> Result<Option<Signed<FleetRecord>>> {
        if self.get_descriptor(relay).is_none() {
            self.refresh_descriptor(relay).await;
        }
        let descriptor = self.get_descriptor(relay);
        if descriptor.is_none_or(|descriptor| !descriptor.protocol_versions.contains(&4)) {
            return Ok(None);
        }
        let record = self.get_shared_connection(relay).send_request(call::get_fleet()).await?;
        let result = record.map(|record| record.verify_for_cell(self.id(), relay)).transpose();
        result.map_err(|error| Error::RelayMisbehaved(error.detail))
    }

    /// Asks `relay`, in one attempt, for the time on its clock.
    pub async fn fetch_relay_time(&self, relay: RelayId) -> Result<Timestamp> {
        Ok(self.connect(relay).await?.hello.clock.get_time(BootInstant::now()))
    }

    /// Gets the tag key for the device of `device_key` directly from `relay`, in one attempt.
    /// Concurrent calls for one relay are pipelined on one connection.
    #[cfg(feature = "load-driver")]
    pub async fn fetch_tag_key(
        &self,
        relay: RelayId,
        device_key: &SecretKey,
    ) -> Result<vireo_protocol::TagKey> {
        let call = call::get_tag_key(device_key.to_id(), relay);
        let key = self.get_shared_connection(relay).send_request(call).await?;
        let key = key.decrypt(self.id(), device_key);
        key.ok_or_else(|| Error::RelayMisbehaved("the tag key names no usable relay id".into()))
    }

    /// Returns the federation's id.
    pub fn id(&self) -> FederationId {
        self.0.info.id
    }

    /// Returns the federation's description.
    pub fn info(&self) -> &FederationInfo {
        &self.0.info
    }

    /// Adds the directory nodes that a relay names, which may have replaced all known ones.
    pub(super) fn add_directory_addresses(&self, addresses: &[String]) {
        self.0.directory.add_addresses(addresses);
    }

    pub(super) fn directory(&self) -> &DirectoryClient {
        &self.0.directory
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
            let timer = create_timer(self.options());
            self.0.relays.insert(relay, KnownRelay { descriptor, leader_url: None, timer });
        }
        Ok(relay)
    }

    /// Returns the cached descriptor of `relay`.
    pub fn get_descriptor(&self, relay: RelayId) -> Option<Arc<Signed<RelayDescriptor>>> {
        self.0.relays.get(&relay).map(|known| known.descriptor)
    }

    pub(super) fn list_descriptors(&self) -> Vec<Arc<Signed<RelayDescriptor>>> {
        self.0.relays.iter().map(|(_, known)| known.descriptor).collect()
    }

    /// Asks the directory for the route of `account`; `None` if it is not registered.
    pub async fn look_up_route(&self, account: AccountId) -> Result<Option<CommittedRoute>> {
        self.call_directory(self.0.directory.look_up_route(account)).await
    }

    /// Looks up the route of `account` and its home's addresses, together with other sessions. The
    /// caller verifies the route.
    pub(super) async fn refresh_route(&self, account: AccountId) -> Option<CommittedRoute> {
        let read_routes = |accounts: Vec<AccountId>| async move {
            let read = self.0.directory.read_routes(&accounts, Consistency::Linearizable);
            self.call_directory(read).await.ok()
        };
        let route = self.0.route_refreshes.read_route(account, read_routes).await?;
        if self.0.route_refreshes.start_descriptor_refresh(route.home, Instant::now()) {
            self.refresh_descriptor(route.home).await;
        }
        Some(route)
    }

    /// Like [`Self::look_up_route`], but first offers `known_route` to a directory that has lost it.
    pub(crate) async fn look_up_or_restore_route(
        &self,
        account: AccountId,
        known_route: Option<CommittedRoute>,
    ) -> Result<Option<CommittedRoute>> {
        let route = self.look_up_route(account).await?;
        let is_lost =
            |known: &CommittedRoute| route.is_none_or(|route| route.rank() < known.rank());
        let Some(lost_route) = known_route.filter(is_lost) else { return Ok(route) };
        self.call_directory(self.0.directory.execute_request(RestoreRoutes(vec![lost_route])))
            .await?;
        self.look_up_route(account).await
    }

    /// Asks the directory for how long a recovery from `home` should try a move first.
    pub(crate) async fn fetch_claim_delay(&self, home: RelayId) -> Result<Duration> {
        let request = self.0.directory.execute_request(ReadClaimDelay(home));
        self.call_directory(request).await.map(Duration::from_millis)
    }

    /// Asks the directory for the last device list that `account` has recorded.
    pub(crate) async fn fetch_recorded_devices(
        &self,
        account: AccountId,
    ) -> Result<Option<Signed<DeviceList>>> {
        let list = self.call_directory(self.0.directory.execute_request(ReadDeviceList(account)));
        list.await?.map(|list| self.verify_device_list(account, list)).transpose()
    }

    pub(crate) fn sign_closure(&self, account_key: &SecretKey) -> RecordClosure {
        RecordClosure(account_key.sign(self.id(), AccountClosure { account: account_key.to_id() }))
    }

    /// Tells the directory, in one attempt, that the account of `account_key` is closed.
    pub(crate) async fn record_closure(&self, account_key: &SecretKey) -> Result<()> {
        self.call_directory(self.0.directory.execute_request(self.sign_closure(account_key))).await
    }

    /// Asks the directory whether `account` has signed its closure.
    pub(crate) async fn is_account_closed(&self, account: AccountId) -> Result<bool> {
        let closure = self.call_directory(self.0.directory.execute_request(ReadClosure(account)));
        closure
            .await?
            .map_or(Ok(false), |closure| Ok(self.verify_record(closure)?.account == account))
    }

    pub(crate) async fn call_directory<T>(
        &self,
        request: impl Future<Output = Result<T, impl ToString>>,
    ) -> Result<T> {
        let result = self.run_lookup("the directory", request).await?;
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

    /// Connects to the first node of `relay` that accepts.
    pub(super) async fn connect(&self, relay: RelayId) -> Result<NodeConnection> {
        self.connect_with(relay, NodeChoice::Any, None, None).await
    }

    /// Like [`Self::connect`], but only to the nodes of `choice`. A session has its own `timer`, so that the
    /// answers to other sessions do not shorten its timeout.
    pub(super) async fn connect_with(
        &self,
        relay: RelayId,
        choice: NodeChoice<'_>,
        timer: Option<&InitialTimer>,
        urgency: Urgency,
    ) -> Result<NodeConnection> {
        if self.get_descriptor(relay).is_none() {
            self.refresh_descriptor(relay).await;
        }
        let create_error = || Error::Unreachable(format!("no valid address of {relay} is known"));
        let known = self.0.relays.get(&relay).ok_or_else(create_error)?;
        let known_urls = parse_client_urls(&known.descriptor);
        let connect_node = async |url: &RelayUrl| {
            let dialed_urls = match choice {
                NodeChoice::Named(url) => std::slice::from_ref(url),
                _ => &known_urls,
            };
            let (options, on_follower) = (self.options(), OnFollower::WaitAmong(dialed_urls));
            let timer = timer.unwrap_or(&known.timer).clone();
            let open = Socket::open(url, options, on_follower, timer, urgency.clone());
            let (socket, hello) = Box::pin(open).await?;
            self.0.round_trip.lock().add_sample(socket.round_trip);
            Ok::<_, Error>(NodeConnection { socket, hello })
        };
        let (first_url, other_urls) = choice.order_urls(&known_urls, known.leader_url.as_deref());
        let other_attempts = other_urls.into_iter().map(&connect_node).collect();
        let result = race_after_head_start(first_url.map(&connect_node), other_attempts).await;
        let connection = result.ok_or_else(create_error)??;
        self.add_descriptor(connection.hello.info.descriptor.clone())?;
        if let Some(known) = self.0.relays.get(&relay)
            && known.leader_url.as_deref() != Some(&connection.socket.url)
        {
            let leader_url = Some(Arc::new(connection.socket.url.clone()));
            self.0.relays.insert(relay, KnownRelay { leader_url, ..known });
        }
        Ok(connection)
    }

    pub(crate) fn get_archive_progress_time(&self) -> Option<StdInstant> {
        *self.0.archive_progress_time.lock()
    }

    pub(super) fn track_archive_progress(&self, socket: &mut Socket) {
        socket.progress_time = Some(self.0.archive_progress_time.clone());
    }

    /// Extends `timeout` by `count` round trips of the device's network.
    pub(crate) fn add_round_trips(&self, timeout: Duration, count: u32) -> Duration {
        timeout + count * self.0.round_trip.lock().get_smoothed()
    }

    /// Bounds the time for which a connection attempt waits for `lookup` at `server`.
    async fn run_lookup<T>(
        &self,
        server: impl std::fmt::Display,
        lookup: impl Future<Output = T>,
    ) -> Result<T> {
        let limit = self.compute_lookup_timeout();
        timeout(limit, lookup)
            .await
            .map_err(|_| Error::Unreachable(format!("{server} did not answer within {limit:.1?}")))
    }

    fn compute_lookup_timeout(&self) -> Duration {
        let base_timeout = self.options().request_timeout.min(BASE_LOOKUP_TIMEOUT);
        self.add_round_trips(base_timeout, CONNECTION_ROUND_TRIP_COUNT)
    }

    /// Returns a client with its own connections to the directory of `info`. Its calls time out like a lookup,
    /// unless a slow transfer progresses.
    pub(crate) fn connect_to_directory(&self, info: &FederationInfo) -> DirectoryClient {
        let client = create_directory_client(
            WeakFederation(Arc::downgrade(&self.0)),
            info,
            self.options(),
            self.compute_lookup_timeout(),
        );
        // The nodes that a relay has named may have replaced all those of `info`.
        client.add_addresses(&self.0.directory.get_federation().directory_addresses);
        client
    }

    /// Asks the directory for the descriptor of `relay`. A failure keeps the cached one.
    pub(super) async fn refresh_descriptor(&self, relay: RelayId) {
        let lookup = self.run_lookup("the directory", self.0.directory.get_descriptor(relay));
        if let Ok(Ok(Some(descriptor))) = lookup.await
            && let Err(error) = self.add_descriptor(descriptor)
        {
            tracing::warn!(%relay, %error, "the directory returned an invalid descriptor");
        }
    }

    /// Asks `source` for the descriptor of `relay`, for devices that cannot reach the directory.
    pub(super) async fn fetch_descriptor(&self, relay: RelayId, source: RelayId) {
        let request = self.request_descriptors(source, call::get_relay(relay));
        if let Err(error) = self.run_lookup(source, request).await.flatten() {
            tracing::debug!(%relay, %error, "cannot fetch the descriptor");
        }
    }

    /// Sends a request that is answered with descriptors, and caches them.
    pub(super) async fn request_descriptors(
        &self,
        source: RelayId,
        call: Call<Vec<Signed<RelayDescriptor>>>,
    ) -> Result<Vec<RelayId>> {
        let descriptors = self.get_shared_connection(source).send_request(call).await?;
        descriptors.into_iter().map(|descriptor| self.add_descriptor(descriptor)).collect()
    }

    pub(crate) fn get_shared_connection(&self, relay: RelayId) -> Arc<SharedConnection> {
        let mut connections = self.0.connections.lock();
        connections.get(&relay).and_then(Weak::upgrade).unwrap_or_else(|| {
            let connection = Arc::new(SharedConnection::start(self.clone(), relay));
            connections.retain(|_, connection| connection.strong_count() > 0);
            connections.insert(relay, Arc::downgrade(&connection));
            connection
        })
    }
}

#[cfg(not(target_family = "wasm"))]
fn create_directory_client(
    federation: WeakFederation,
    info: &FederationInfo,
    options: &SessionOptions,
    timeout: Duration,
) -> DirectoryClient {
    let directory_options = vireo_directory_client::ClientOptions {
        source_address: options.source_address,
        timeout,
        ..Default::default()
    };
    let client =
        DirectoryClient::with_proxy(info.clone(), directory_options, options.proxy.clone());
    match options.forward_directory_requests {
        true => client.with_forwarder(Arc::new(RelayForwarder::new(federation, timeout))),
        false => client,
    }
}

#[cfg(target_family = "wasm")]
fn create_directory_client(
    federation: WeakFederation,
    info: &FederationInfo,
    _: &SessionOptions,
    timeout: Duration,
) -> DirectoryClient {
    DirectoryClient::new(info.clone(), Arc::new(RelayForwarder::new(federation, timeout)))
}

async fn open_socket(url: &RelayUrl, options: &SessionOptions) -> Result<(Box<Socket>, Hello)> {
    Box::pin(Socket::open(url, options, OnFollower::Redirect, create_timer(options), None)).await
}

pub(super) fn create_timer(options: &SessionOptions) -> InitialTimer {
    Arc::new(Mutex::new(StallTimer::new(options.request_timeout)))
}

const BASE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);
/// TCP, a proxy's tunnel, TLS, the server's first frame and one request.
pub(crate) const CONNECTION_ROUND_TRIP_COUNT: u32 = 5;
const MAX_LOOKUP_TIMEOUT: Duration = Duration::from_secs(60);
