//! The relay's configuration file.

use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::admin::AdminConfig;
use crate::api::{AdmissionConfig, ApiConfig, RateLimitConfig};
use serde::Deserialize;
use vireo_config::{ConfigError, load_toml, resolve_path, validate_address};
use vireo_metrics::MetricsConfig;
use vireo_mirror_host::HostConfig;
use vireo_mirror_source::MirrorConfig;
use vireo_protocol::RelayId;
use vireo_replication::ReplicationConfig;
use vireo_storage::StoreConfig;
use vireo_transport::DialPolicy;

/// The settings of one node. `docs/configuration.md` describes each key.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// The file that the settings were read from.
    #[serde(skip)]
    pub path: PathBuf,
    /// That file's keys and values.
    #[serde(skip)]
    pub(crate) source: toml::Table,
    /// The directory of the store.
    #[serde(deserialize_with = "vireo_config::deserialize_path")]
    pub data_directory: PathBuf,
    /// The file with the relay's secret key.
    pub key_file: PathBuf,
    /// The federation's public file.
    pub federation_file: PathBuf,
    /// The signed record of the fleet, if the relay is a cell. The fleet's agent writes it.
    pub fleet_file: Option<PathBuf>,
    /// Links to other relays.
    pub peers: PeersConfig,
    /// The listener for devices.
    pub api: ApiConfig,
    /// Which accounts may make this relay their home.
    #[serde(default)]
    pub admission: AdmissionConfig,
    /// Request rates.
    #[serde(default)]
    pub rate_limits: RateLimitConfig,
    /// Quotas of each account.
    #[serde(default)]
    pub limits: LimitsConfig,
    /// Where the accounts go in a drain or a takeover.
    #[serde(default)]
    pub drain: DrainConfig,
    /// The admin API's listener.
    #[serde(default)]
    pub admin: AdminConfig,
    /// The metrics listener.
    #[serde(default)]
    pub metrics: MetricsConfig,
    /// The store's memory.
    #[serde(default)]
    pub storage: StoreConfig,
    /// This relay's mirrors. A replicated relay has none.
    #[serde(default)]
    pub mirror: MirrorConfig,
    /// What this node offers as a mirror of other relays.
    #[serde(default)]
    pub mirror_host: HostConfig,
    /// The node's replication group, if the relay has several nodes.
    pub replication: Option<ReplicationConfig>,
}

impl RelayConfig {
    /// Reads the file at `path`. Its relative paths are relative to its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        (config.path, config.source) = (path.to_owned(), load_toml(path)?);
        for file_path in
            [&mut config.data_directory, &mut config.key_file, &mut config.federation_file]
        {
            resolve_path(path, file_path);
        }
        config.fleet_file.iter_mut().for_each(|file_path| resolve_path(path, file_path));
        config.api.resolve_paths(path);
        config.rate_limits.apply_open_defaults(&config.admission);
        validate_address("peers.address", &config.peers.address)
            .and(config.mirror.validate_values())
            .and(config.replication.as_mut().map_or(Ok(()), |section| section.resolve_paths(path)))
            .map_err(|cause| ConfigError::new_invalid(path, cause))?;
        Ok(config)
    }
}

/// The `[peers]` section.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeersConfig {
    /// The local address of the peer listener.
    pub listen: SocketAddr,
    /// The `host:port` at which other relays reach this node.
    pub address: String,
    /// The local address of outgoing connections.
    pub source_address: Option<IpAddr>,
    /// Whether to dial private and loopback addresses that other relays publish.
    #[serde(default)]
    pub allow_private_addresses: bool,
    /// Whether a mirror may run on this machine if no other is found. One disk may then hold both
    /// copies of a saved message, so this is for development and tests.
    #[serde(default)]
    pub allow_same_machine_mirror: bool,
    /// Relays with which this one exchanges nothing.
    #[serde(default)]
    pub blocklist: Vec<RelayId>,
    /// The rate past which a peer's connection is not read.
    #[serde(default = "get_default_frame_rate")]
    pub max_frames_per_second: NonZeroU32,
    /// Saves one directory request a second and the lookups of moved accounts. Off by default,
    /// because each move then costs its senders a redirect; turn it on to test that nothing depends
    /// on the feed. See `journal/drain.md`.
    #[serde(default)]
    pub ignore_change_feed: bool,
}

/// Above the traffic of the whole federation.
fn get_default_frame_rate() -> NonZeroU32 {
    const { NonZeroU32::new(500_000).unwrap() }
}

impl PeersConfig {
    pub(crate) fn to_dial_policy(&self) -> DialPolicy {
        DialPolicy {
            source_address: self.source_address,
            allow_private_addresses: self.allow_private_addresses,
            ..DialPolicy::default()
        }
    }
}

/// The `[drain]` section.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DrainConfig {
    /// The relays that get each account whose user prefers none.
    pub successors: Vec<RelayId>,
}

/// The `[limits]` section. An absent key keeps the default of [`vireo_core::Config`].
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LimitsConfig {
    /// How long a timeline keeps an entry that every device has acknowledged.
    #[serde(with = "humantime_serde")]
    pub timeline_retention: Option<Duration>,
    /// How long a closed account keeps its content.
    #[serde(with = "humantime_serde")]
    pub closed_account_retention: Option<Duration>,
    /// How long an account that no device uses keeps each unread entry.
    #[serde(with = "humantime_serde")]
    pub inactive_account_retention: Option<Duration>,
    /// The maximum size of a timeline.
    pub max_timeline_bytes: Option<NonZeroU64>,
    /// The maximum size of an account's unresolved messages.
    pub max_outbox_bytes: Option<NonZeroU64>,
    /// The maximum size of an account's attachments; 0 refuses all uploads.
    pub max_attachment_bytes: Option<u64>,
    /// How long an attachment is kept after its upload.
    #[serde(with = "humantime_serde")]
    pub attachment_retention: Option<Duration>,
}

impl LimitsConfig {
    pub(crate) fn apply_to(&self, defaults: vireo_core::Config) -> vireo_core::Config {
        vireo_core::Config {
            timeline_retention: self.timeline_retention.unwrap_or(defaults.timeline_retention),
            closed_account_retention: (self.closed_account_retention)
                .unwrap_or(defaults.closed_account_retention),
            inactive_account_retention: self.inactive_account_retention,
            max_timeline_bytes: self
                .max_timeline_bytes
                .map_or(defaults.max_timeline_bytes, u64::from),
            max_outbox_bytes: self.max_outbox_bytes.map_or(defaults.max_outbox_bytes, u64::from),
            max_attachment_bytes: self
                .max_attachment_bytes
                .unwrap_or(defaults.max_attachment_bytes),
            attachment_retention: self
                .attachment_retention
                .unwrap_or(defaults.attachment_retention),
            ..defaults
        }
    }
}
