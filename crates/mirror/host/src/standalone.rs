//! `vireo mirror run`: a process that is only a mirror.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;
use vireo_config::{ConfigError, load_toml, read_federation_file, read_key_file, resolve_path};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_metrics::{MetricsConfig, create_registry, serve_metrics};
use vireo_protocol::MIRROR_PROTOCOLS;
use vireo_protocol::RelayId;
use vireo_protocol::mirror::MirrorKind;
use vireo_storage::{DirectoryLock, create_directory};
use vireo_transport::{Identity, Listener, bind_tcp_listener};

use crate::directory_addresses::{poll_directory_leader, track_directory_addresses};
use crate::{HostConfig, HostOptions, MirrorHost};

/// The configuration file of a standalone mirror.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandaloneConfig {
    /// The directory of the mirrored data.
    #[serde(deserialize_with = "vireo_config::deserialize_path")]
    pub data_directory: PathBuf,
    /// The file with the mirror's own secret key.
    pub key_file: PathBuf,
    /// The federation's public file.
    pub federation_file: PathBuf,
    /// The socket address on which the mirror accepts relays.
    pub listen: SocketAddr,
    /// The local address of connections to the directory.
    pub source_address: Option<IpAddr>,
    /// The relays that may use this mirror.
    pub relays: Vec<RelayId>,
    /// The limits of disk space and bandwidth.
    #[serde(default)]
    pub mirror_host: HostConfig,
    /// The metrics listener.
    #[serde(default)]
    pub metrics: MetricsConfig,
}

impl StandaloneConfig {
    /// Reads the file at `path`. Its relative paths are relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        for file_path in
            [&mut config.data_directory, &mut config.key_file, &mut config.federation_file]
        {
            resolve_path(path, file_path);
        }
        if config.relays.is_empty() {
            return Err(ConfigError::new_invalid(
                path,
                "key `relays` is empty, expected a relay id",
            ));
        }
        Ok(config)
    }
}

/// Runs a mirror until `shutdown` is cancelled.
pub async fn run(config: StandaloneConfig, shutdown: CancellationToken) -> anyhow::Result<()> {
    let key = read_key_file(&config.key_file)?;
    let federation = read_federation_file(&config.federation_file)?;
    create_directory(&config.data_directory)?;
    let _lock = DirectoryLock::acquire(&config.data_directory)?;
    let identity = Identity::from_seed(&key.to_seed());
    let mut listener = Listener::bind_protocols(config.listen, &identity, &MIRROR_PROTOCOLS.0)
        .context("listen")?;
    let metrics_listener =
        config.metrics.listen.map(bind_tcp_listener).transpose().context("metrics.listen")?;
    tracing::info!(id = %key.to_id::<RelayId>(), listen = %config.listen, "mirror started");
    let options = ClientOptions {
        key: key.clone(),
        source_address: config.source_address,
        ..ClientOptions::default()
    };
    let directory = DirectoryClient::new(federation, options);
    let host = Arc::new(MirrorHost::start(HostOptions {
        data_directory: config.data_directory,
        key,
        kind: MirrorKind::Standalone,
        config: config.mirror_host,
        failure_domain: None,
        directory: directory.clone(),
        is_allowed: Box::new(move |relay| config.relays.contains(&relay)),
    })?);
    let serve_metrics = async {
        let Some(listener) = metrics_listener else { return std::future::pending().await };
        let (mut registry, host) = (create_registry(), host.clone());
        host.register_metrics(&mut registry);
        serve_metrics(listener, registry, move || host.get_status().error.map_or(Ok(None), Err))
            .await
    };
    let accept_connections = async {
        loop {
            host.accept_connection(listener.accept().await);
        }
    };
    tokio::select! {
        () = shutdown.cancelled() => Ok(()),
        () = accept_connections => Ok(()),
        never = poll_directory_leader(&directory) => match never {},
        never = track_directory_addresses(&directory, &config.federation_file, || true) => match never {},
        result = serve_metrics => Ok(result?),
    }
}
