//! The configuration file of a directory node.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_config::{ConfigError, load_toml, resolve_path};
use vireo_metrics::MetricsConfig;
use vireo_mirror_host::HostConfig;
use vireo_protocol::limits::DEFAULT_DELIVERY_WINDOW;
use vireo_replication::ReplicationConfig;
use vireo_storage::StoreConfig;

/// The settings of one directory node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryConfig {
    /// The federation's secret key, which all directory nodes share.
    pub key_file: PathBuf,
    /// The node's store.
    #[serde(deserialize_with = "vireo_config::deserialize_path")]
    pub data_directory: PathBuf,
    /// The socket address on which the node accepts relays and devices.
    pub listen: SocketAddr,
    /// The `host:port` at which they reach `listen`.
    pub address: String,
    /// The local address of connections to other directory nodes.
    pub source_address: Option<IpAddr>,
    /// The federation's delivery window. It must equal the value in the federation file.
    #[serde(default = "get_default_delivery_window", with = "humantime_serde")]
    pub delivery_window: Duration,
    /// How long a relay serves without reaching the directory, and so how long an account waits to
    /// recover from a relay that has vanished.
    #[serde(default = "get_default_lease_duration", with = "humantime_serde")]
    pub lease_duration: Duration,
    /// How long a mirrored relay can be silent before its accounts are moved off its mirror.
    #[serde(default = "get_default_takeover_delay", with = "humantime_serde")]
    pub takeover_delay: Duration,
    /// Admits every relay that connects, which saves `vireo directory admit`. Off by default,
    /// because an admitted relay can register any number of accounts; turn it on in a private
    /// network. See `journal/directory.md`.
    #[serde(default)]
    pub open_admission: bool,
    /// Whether the node probes private addresses that relays publish. By default it does only if
    /// `address` is `localhost` or a private IP address.
    pub allow_private_addresses: Option<bool>,
    /// The `[metrics]` section.
    #[serde(default)]
    pub metrics: MetricsConfig,
    /// The `[storage]` section.
    #[serde(default)]
    pub storage: StoreConfig,
    /// The `[mirror_host]` section: what the node offers to relays that find no other mirror.
    #[serde(default)]
    pub mirror_host: HostConfig,
    /// The `[replication]` section. A directory of one node is a group with one voter.
    pub replication: ReplicationConfig,
}

impl DirectoryConfig {
    /// Reads and validates the file at `path`. Paths in it are relative to the file.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        resolve_path(path, &mut config.key_file);
        resolve_path(path, &mut config.data_directory);
        config
            .replication
            .resolve_paths(path)
            .and(config.validate_values())
            .map_err(|cause| ConfigError::new_invalid(path, cause))?;
        Ok(config)
    }

    fn validate_values(&self) -> Result<(), String> {
        validate_duration("delivery_window", self.delivery_window)?;
        validate_duration("lease_duration", self.lease_duration)?;
        validate_duration("takeover_delay", self.takeover_delay)?;
        vireo_config::validate_address("address", &self.address)
    }

    /// Returns the file of the member key, which exists once that has been replaced.
    pub fn get_member_key_path(&self) -> PathBuf {
        self.replication.members_file.with_added_extension("key")
    }

    /// Returns the delivery window in milliseconds.
    pub fn delivery_window_ms(&self) -> u64 {
        self.delivery_window.as_millis() as u64
    }
}

/// Returns an error that names `key` unless `duration` is a valid delivery window, lease or delay.
pub fn validate_duration(key: &str, duration: Duration) -> Result<(), String> {
    if !DURATION_RANGE.contains(&duration) {
        return Err(format!("key `{key}` is {duration:?}, expected 2 seconds to 10 years"));
    }
    Ok(())
}

fn get_default_delivery_window() -> Duration {
    DEFAULT_DELIVERY_WINDOW
}

fn get_default_takeover_delay() -> Duration {
    Duration::from_hours(6)
}

fn get_default_lease_duration() -> Duration {
    Duration::from_hours(24)
}

/// The minimum is two renewal intervals.
const DURATION_RANGE: RangeInclusive<Duration> =
    Duration::from_secs(2)..=Duration::from_hours(10 * 366 * 24);
