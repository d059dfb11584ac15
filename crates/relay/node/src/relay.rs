//! The state that outlives leadership terms.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use crate::api::Sessions;
use crate::directory_repair::EvidenceStore;
use crate::drain::Drain;
use crate::federation_check::check_federation;
use crate::fleet::Membership;
use crate::lease::Lease;
use arc_swap::ArcSwapOption;
use parking_lot::RwLock;
use tokio::sync::Notify;
use vireo_config::{read_federation_file, read_key_file};
use vireo_core::SLOT_COUNT;
use vireo_directory_client::{ClientOptions, DescriptorCache, DirectoryClient};
use vireo_protocol::{
    ApiError, ErrorCode, FederationId, RelayDescriptor, RelayId, Route, SecretKey, Signed,
    TagIssuer,
};
use vireo_replication::{ExternalLog, Replica, ReplicaOptions};
use vireo_transport::{Dialer, Identity};

use crate::event_loop::EventLoops;
use crate::latency::PhaseDurations;
use crate::metrics::Metrics;
use crate::mirror::{Mirroring, open_replica};
use crate::route_copies::RouteCopies;
use crate::routes::RouteCache;
use crate::settings::Settings;
use crate::{Leader, RelayConfig};

/// One node of a relay.
pub struct Relay {
    /// As of the start. `settings` has the keys that can change.
    pub(crate) config: RelayConfig,
    pub(crate) settings: Arc<Settings>,
    /// The number of cores that the node may use, which sizes its caches and link credits.
    pub(crate) core_count: usize,
    pub(crate) partition_count: usize,
    /// One for each partition.
    pub(crate) event_loops: EventLoops,
    pub(crate) key: SecretKey,
    /// The registering accounts whose clients sign one first route for each key. They repeat their requests.
    pub(crate) only_first_routes: quick_cache::sync::Cache<vireo_protocol::AccountId, ()>,
    pub(crate) tag_issuer: TagIssuer,
    pub(crate) id: RelayId,
    pub(crate) federation: FederationId,
    pub(crate) replica: Replica,
    pub(crate) mirroring: Mirroring,
    pub(crate) directory: DirectoryClient,
    pub(crate) evidence: Arc<EvidenceStore>,
    pub(crate) descriptors: DescriptorCache,
    pub(crate) lease: Lease,
    /// The claims that the lease was last extended with. A partition holds a claim only in memory
    /// while its account's entry is unreadable, so each term must start with them.
    pub(crate) last_claims: RwLock<Vec<Signed<Route>>>,
    pub(crate) drain: Drain,
    pub(crate) fleet: Membership,
    pub(crate) dialer: Dialer,
    pub(crate) routes: RouteCache,
    pub(crate) route_copies: RouteCopies,
    pub(crate) sessions: Sessions,
    pub(crate) metrics: Metrics,
    pub(crate) descriptor: RwLock<Option<Signed<RelayDescriptor>>>,
    pub(crate) leader: ArcSwapOption<Leader>,
    /// Notified when a term starts, and when it sets the descriptor.
    pub(crate) info_changed: Notify,
    pub(crate) is_descriptor_published: AtomicBool,
    pub(crate) has_disk_space: AtomicBool,
    /// The available space beyond the reserve.
    pub(crate) free_disk_bytes: AtomicU64,
    pub(crate) is_draining: AtomicBool,
}

impl Relay {
    pub(crate) async fn open(config: RelayConfig) -> anyhow::Result<(Self, Option<ExternalLog>)> {
        let key = read_key_file(&config.key_file)?;
        let federation = read_federation_file(&config.federation_file)?;
        let source_address = config.peers.source_address;
        let options =
            ClientOptions { key: key.clone(), source_address, ..ClientOptions::default() };
        let evidence = EvidenceStore::open(&config.data_directory, federation.id);
        let directory = DirectoryClient::new(federation.clone(), options)
            .with_witness(evidence.witness.clone());
        let options = ReplicaOptions {
            data_directory: config.data_directory.clone(),
            store: config.storage.clone(),
            replication: config.replication.clone(),
            seed: key.to_seed(),
            member_keys: None,
            source_address,
            service_addresses: vec![config.api.url.clone(), config.peers.address.clone()],
        };
        let (replica, log) = open_replica(&config, options, MIGRATIONS, &directory).await?;
        check_federation(replica.database(), &config.data_directory, federation.id)?;
        // A crash may have interrupted an export, and this node may never lead again.
        let _ = tokio::fs::remove_dir_all(config.data_directory.join(crate::EXPORT_DIRECTORY_NAME))
            .await;
        let descriptors = DescriptorCache::new(directory.clone());
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        // Only a power of two gives each partition the same number of slots.
        let partition_count = core_count.next_power_of_two().min(SLOT_COUNT);
        let settings = Arc::new(Settings::new(&config));
        let blocklist = settings.blocklist.clone();
        let mirroring =
            Mirroring::start(&config, &key, &replica, &directory, &descriptors, blocklist).await?;
        let relay = Self {
            core_count,
            partition_count,
            event_loops: EventLoops::start(partition_count)?,
            only_first_routes: quick_cache::sync::Cache::new(MAX_REGISTERING_ACCOUNT_COUNT),
            tag_issuer: TagIssuer::new(federation.id, &key),
            id: key.to_id(),
            federation: federation.id,
            mirroring,
            settings,
            descriptors,
            lease: Lease::new(
                key.clone(),
                directory.clone(),
                replica.clone(),
                config.peers.address.clone(),
            ),
            last_claims: RwLock::default(),
            drain: Drain::default(),
            fleet: Membership::load(&config, federation.id, key.to_id())?,
            dialer: Dialer::new(Identity::from_seed(&key.to_seed()), config.peers.to_dial_policy()),
            routes: RouteCache::new(core_count.min(SLOT_COUNT)),
            route_copies: RouteCopies::default(),
            sessions: Sessions::default(),
            metrics: Metrics::default(),
            descriptor: RwLock::default(),
            leader: ArcSwapOption::empty(),
            info_changed: Notify::new(),
            is_descriptor_published: AtomicBool::new(false),
            has_disk_space: AtomicBool::new(true),
            free_disk_bytes: AtomicU64::new(u64::MAX),
            is_draining: AtomicBool::new(false),
            config,
            key,
            replica,
            directory,
            evidence,
        };
        Ok((relay, log))
    }

    /// Returns the current settings of the state machines, without the operator's restrictions.
    pub(crate) fn create_core_config(&self) -> vireo_core::Config {
        let delivery_window = self.directory.get_federation().delivery_window();
        self.settings
            .get_config()
            .limits
            .apply_to(vireo_core::Config::new(self.id, delivery_window))
    }

    /// Returns this node's leader state, or an error if this node does not lead.
    pub(crate) fn get_leader(&self) -> Result<Arc<Leader>, ApiError> {
        self.leader.load_full().ok_or_else(create_not_leader_error)
    }

    /// Returns this node's leader state if this node may answer devices and peers.
    pub(crate) fn get_serving_leader(&self) -> Result<Arc<Leader>, ApiError> {
        let leader = self.get_leader()?;
        self.check_lease().map(|()| leader)
    }

    pub(crate) fn check_lease(&self) -> Result<(), ApiError> {
        if self.lease.is_valid() { Ok(()) } else { Err(create_no_lease_error()) }
    }

    pub(crate) fn get_phase_durations(&self) -> &PhaseDurations {
        &self.sessions.metrics.phases
    }

    /// Returns whether the relay drains, or has done so and has not been reopened.
    pub(crate) fn is_closing(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed) || self.descriptors.is_closing(self.id)
    }
}

pub(crate) fn create_no_lease_error() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "the relay has no lease from the directory")
}

pub(crate) fn create_not_leader_error() -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "this node is not the relay's leader")
}

/// The migrations of a relay's store, its own or an exported one.
pub(crate) const MIGRATIONS: &[vireo_state::Migration] = &[];
const MAX_REGISTERING_ACCOUNT_COUNT: usize = 4096;
