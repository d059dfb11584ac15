//! Starts and stops a directory node.

use std::io;
use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use vireo_config::{ConfigError, read_key_file};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_metrics::serve_metrics;
use vireo_mirror_host::{HostOptions, MirrorHost};
use vireo_protocol::mirror::MirrorKind;
use vireo_protocol::{
    DIRECTORY_PROTOCOLS, FederationId, FederationInfo, MIRROR_PROTOCOLS, SecretKey,
};
use vireo_replication::{Replica, ReplicaOptions, ReplicationError};
use vireo_transport::{Identity, Listener, bind_tcp_listener};

use crate::DirectoryConfig;
use crate::member_keys::MemberKeyStore;
use crate::repair::record_forced_bootstrap;
use crate::server::serve_clients;
use crate::service::Service;

/// Runs a node until `shutdown` is cancelled or its store fails.
pub async fn run(config: DirectoryConfig, shutdown: CancellationToken) -> Result<(), NodeError> {
    let key = read_key_file(&config.key_file)?;
    let identity = Identity::from_seed(&key.to_seed());
    let listener = Listener::bind_protocols(
        config.listen,
        &identity,
        &[DIRECTORY_PROTOCOLS.0, MIRROR_PROTOCOLS.0].concat(),
    )?;
    let metrics_listener = config.metrics.listen.map(bind_tcp_listener).transpose()?;
    record_forced_bootstrap(&config.data_directory)?;
    let member_keys = MemberKeyStore::open(config.get_member_key_path(), &key)?;
    let replica = Replica::open(ReplicaOptions {
        data_directory: config.data_directory.clone(),
        store: config.storage.clone(),
        replication: Some(config.replication.clone()),
        seed: key.to_seed(),
        member_keys: Some(member_keys.subscribe_keys()),
        source_address: config.source_address,
        service_addresses: vec![config.address.clone()],
    })
    .await?;
    tracing::info!(federation = %key.to_id::<FederationId>(), %config.listen, "directory node started");

    let (mirror, client) = (start_mirror(&config, &key)?, create_client(&config, &key));
    let service = Arc::new(Service::new(config, key, member_keys, replica));
    let serve_metrics = async {
        let Some(listener) = metrics_listener else { return std::future::pending().await };
        let (mut registry, service) = (
            service.metrics.build_registry(&service.replica, service.clock.clone()),
            service.clone(),
        );
        mirror.register_metrics(&mut registry);
        let check_readiness = move || {
            service.check_repaired().map_err(|error| error.detail)?;
            if service.metrics.awaiting_relays.get() > 0 {
                return Err(crate::MISSING_WITNESSES_DETAIL.to_owned());
            }
            service
                .replica
                .subscribe_status()
                .borrow()
                .check_readiness()
                .map(|()| None)
                .map_err(|error| error.to_string())
        };
        serve_metrics(listener, registry, check_readiness).await
    };
    let result = tokio::select! {
        () = shutdown.cancelled() => Ok(()),
        error = service.replica.wait_for_failure() => Err(error.into()),
        error = service.follow_terms() => Err(error.into()),
        never = service.report_impairment() => match never {},
        never = service.monitor_clocks(client) => match never {},
        never = service.monitor_audit_log() => match never {},
        never = service.monitor_silence() => match never {},
        never = service.monitor_repair() => match never {},
        never = service.monitor_history() => match never {},
        result = serve_metrics => result.map_err(NodeError::from),
        never = serve_clients(listener, service.clone(), &mirror) => match never {},
    };
    service.replica.shut_down().await;
    result
}

fn create_client(config: &DirectoryConfig, key: &SecretKey) -> DirectoryClient {
    let federation = FederationInfo {
        id: key.to_id(),
        delivery_window_ms: config.delivery_window_ms(),
        directory_addresses: vec![config.address.clone()],
    };
    let options = ClientOptions {
        key: key.clone(),
        source_address: config.source_address,
        ..ClientOptions::default()
    };
    DirectoryClient::new(federation, options)
}

/// Starts the mirror of last resort, which reads registers as a client of this node.
fn start_mirror(config: &DirectoryConfig, key: &SecretKey) -> io::Result<MirrorHost> {
    MirrorHost::start(HostOptions {
        data_directory: config.data_directory.clone(),
        key: key.clone(),
        kind: MirrorKind::Directory,
        config: config.mirror_host.clone(),
        failure_domain: None,
        directory: create_client(config, key),
        is_allowed: Box::new(|_| true),
    })
}

/// Why a directory node cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The key file cannot be read.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A listener failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The store or its replication failed.
    #[error(transparent)]
    Replication(#[from] ReplicationError),
}
