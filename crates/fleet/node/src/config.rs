//! `fleet.toml`, the settings that the operator edits.

use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_config::{ConfigError, load_toml};
use vireo_relay::api::{CertificateFiles, parse_base_url};
use vireo_transport::Balancers;

/// The settings of a fleet. `docs/fleets.md` describes each key.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FleetConfig {
    /// The `https://host[:port]` at which users register.
    pub url: String,
    /// The port on which each machine accepts the connections to `url`. By default that of `url`.
    pub entry_port: Option<u16>,
    /// The TCP balancers in front of `entry_port` that use the PROXY protocol.
    #[serde(default)]
    pub balancers: Balancers,
    /// The certificate for `url`, on the controller's machine.
    pub certificate: Option<CertificateFiles>,
    /// How long a machine is unreachable before other machines get its nodes.
    #[serde(default = "get_default_replacement_delay", with = "humantime_serde")]
    pub replacement_delay: Duration,
    /// The local address of the nodes' metrics listeners.
    #[serde(default = "get_default_metrics_interface")]
    pub metrics_interface: IpAddr,
    /// Keys of a relay's configuration, for every node.
    #[serde(default)]
    pub relay: toml::Table,
}

impl FleetConfig {
    pub(crate) fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        config.certificate.iter_mut().for_each(|files| files.resolve_paths(path));
        let create_error = |cause| ConfigError::new_invalid(path, cause);
        config.url = parse_base_url(&config.url)
            .map_err(|cause| create_error(format!("key `url`: {cause}")))?;
        if config.replacement_delay < MIN_REPLACEMENT_DELAY {
            let actual = config.replacement_delay;
            return Err(create_error(format!(
                "key `replacement_delay` is {actual:?}, expected at least {MIN_REPLACEMENT_DELAY:?}"
            )));
        }
        crate::node_config::validate_relay_settings(&config).map_err(create_error)?;
        Ok(config)
    }

    /// Returns the port on which each machine accepts the connections to `url`.
    pub fn get_entry_port(&self) -> u16 {
        let url_port = || url::Url::parse(&self.url).ok()?.port();
        self.entry_port.or_else(url_port).unwrap_or(HTTPS_PORT)
    }
}

/// Above a reboot, and below the time that copying a full machine's nodes takes.
fn get_default_replacement_delay() -> Duration {
    Duration::from_mins(10)
}

fn get_default_metrics_interface() -> IpAddr {
    Ipv4Addr::LOCALHOST.into()
}

const MIN_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
const HTTPS_PORT: u16 = 443;
