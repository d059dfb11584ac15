//! The configuration sections of the client API.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use url::Url;
use vireo_config::resolve_path;
use vireo_protocol::RelayId;
use vireo_transport::Balancers;

/// The `[api]` section: where devices connect.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    /// The local address of the listener.
    pub listen: SocketAddr,
    /// The `https://host[:port]` at which devices reach this node.
    #[serde(deserialize_with = "deserialize_base_url")]
    pub url: String,
    /// The source of the certificate.
    #[serde(default)]
    pub tls: TlsConfig,
    /// Also serves plain HTTP to clients on loopback, because a browser refuses a self-signed
    /// certificate. Off, because a forwarder on this machine would expose it; `vireo dev` turns it on.
    /// See `journal/browser.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_loopback_plaintext: bool,
    /// Maximum number of open connections. By default, the open-file limit less a reserve for
    /// storage and peer links.
    pub max_connections: Option<NonZeroU32>,
    /// The TCP balancers, whose connections start with a PROXY protocol header.
    #[serde(default)]
    pub balancers: Balancers,
    /// Replaces the certificate of `tls` for the names that it covers.
    pub fleet_certificate: Option<CertificateFiles>,
}

impl ApiConfig {
    /// Creates a section with a self-signed certificate.
    pub fn new(listen: SocketAddr, url: String) -> Self {
        let (tls, max_connections, balancers, fleet_certificate) = Default::default();
        Self {
            listen,
            url,
            tls,
            allow_loopback_plaintext: false,
            max_connections,
            balancers,
            fleet_certificate,
        }
    }

    /// Makes the section's relative paths relative to the directory of `config_path`.
    pub fn resolve_paths(&mut self, config_path: &Path) {
        self.fleet_certificate.iter_mut().for_each(|files| files.resolve_paths(config_path));
        match &mut self.tls {
            TlsConfig::SelfSigned | TlsConfig::Proxy => {}
            TlsConfig::Files(files) => files.resolve_paths(config_path),
            TlsConfig::Acme(acme) => resolve_path(config_path, &mut acme.cache_directory),
        }
    }
}

/// Checks that `text` is `https://host[:port]`, and returns it in canonical form.
pub fn parse_base_url(text: &str) -> Result<String, String> {
    let origin = Url::parse(text).ok().filter(|url| url.scheme() == "https").and_then(|url| {
        let origin = url.origin().ascii_serialization();
        (url.as_str().strip_suffix('/') == Some(&origin)).then_some(origin)
    });
    origin.ok_or_else(|| format!("expected https://HOST or https://HOST:PORT, got {text:?}"))
}

fn deserialize_base_url<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    parse_base_url(&String::deserialize(deserializer)?).map_err(D::Error::custom)
}

/// The source of the client API's certificate.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TlsConfig {
    /// A certificate with the relay's key, which devices check against the relay id.
    #[default]
    SelfSigned,
    /// Plain HTTP behind a reverse proxy that terminates TLS and appends to `X-Forwarded-For`.
    Proxy,
    /// PEM files, which are read again periodically.
    Files(CertificateFiles),
    /// An ACME authority, with the TLS-ALPN-01 challenge.
    Acme(AcmeConfig),
}

/// The `[api.tls.files]` section.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    /// The certificate, followed by its intermediates.
    pub certificate_file: PathBuf,
    /// The certificate's private key.
    pub private_key_file: PathBuf,
}

impl CertificateFiles {
    /// Makes the paths relative to the directory of `config_path`.
    pub fn resolve_paths(&mut self, config_path: &Path) {
        resolve_path(config_path, &mut self.certificate_file);
        resolve_path(config_path, &mut self.private_key_file);
    }
}

/// The `[api.tls.acme]` section.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AcmeConfig {
    /// The email address to which the authority sends notices.
    pub email: Option<String>,
    /// The authority's directory.
    pub directory_url: String,
    /// Where the account key and the certificate are stored.
    pub cache_directory: PathBuf,
}

impl Default for AcmeConfig {
    fn default() -> Self {
        let directory_url = rustls_acme::acme::LETS_ENCRYPT_PRODUCTION_DIRECTORY.into();
        Self { email: None, directory_url, cache_directory: "acme".into() }
    }
}

/// The `[admission]` section: which accounts may make this relay their home.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// The policy for new accounts.
    pub registrations: AdmissionPolicy,
    /// The policy for accounts that move or are recovered from another relay.
    pub moves: AdmissionPolicy,
    /// Whether to admit, unless `moves` is closed, the accounts that a closing relay offers. Their
    /// devices are offline, so they cannot present an invite.
    pub drains: bool,
    /// Relays whose accounts are admitted regardless of `moves` and `drains`.
    pub moves_from: Vec<RelayId>,
    /// Names that no account can claim as its address, in any case and with any punctuation.
    pub reserved_names: Vec<String>,
}

impl AdmissionConfig {
    /// Returns whether `name` is one of `reserved_names`.
    pub fn is_name_reserved(&self, name: &str) -> bool {
        let simplify = |name: &str| name.replace(['.', '_', '-'], "").to_ascii_lowercase();
        self.reserved_names.iter().any(|reserved| simplify(reserved) == simplify(name))
    }

    /// Returns whether a drain of `source` may move accounts here.
    pub fn admits_drain_from(&self, source: RelayId) -> bool {
        (self.drains && self.moves != AdmissionPolicy::Closed) || self.moves_from.contains(&source)
    }

    /// Returns whether the accounts of `source` may move here without an invite, outside a drain too.
    pub fn admits_all_moves_from(&self, source: RelayId) -> bool {
        self.moves == AdmissionPolicy::Open || self.moves_from.contains(&source)
    }
}

/// Their holder could pose as the operator.
const RESERVED_NAMES: &str = "abuse admin administrator help hostmaster moderator noreply operator postmaster root security support system vireo webmaster";

impl Default for AdmissionConfig {
    fn default() -> Self {
        let policy = AdmissionPolicy::Invite;
        Self {
            registrations: policy,
            moves: policy,
            drains: true,
            moves_from: Vec::new(),
            reserved_names: RESERVED_NAMES.split(' ').map(str::to_owned).collect(),
        }
    }
}

/// Who is admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdmissionPolicy {
    /// Every account.
    Open,
    /// An account that presents an invite code.
    Invite,
    /// No account.
    Closed,
}

/// The `[rate_limits]` section. Each rate allows a burst of ten seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RateLimitConfig {
    /// Whether the limits apply.
    pub enabled: bool,
    /// Requests of one logged-in device.
    pub device_requests_per_second: NonZeroU32,
    /// Requests of all devices of one account.
    pub account_requests_per_second: NonZeroU32,
    /// Key queries of one account, which consume the prekeys of others.
    pub account_key_queries_per_second: NonZeroU32,
    /// The chunks of 64 KiB that one account downloads, and those of its attachments that all others download.
    pub account_chunks_per_second: NonZeroU32,
    /// Logins and requests without a login, of one IPv4 address or IPv6 /64 prefix.
    pub address_requests_per_second: NonZeroU32,
    /// Open connections of one such address. Behind a reverse proxy, the proxy must limit them.
    pub address_connections: NonZeroU32,
    /// Registrations from one such address. See `apply_open_defaults`.
    pub address_registrations_per_hour: Option<NonZeroU32>,
    /// The flows that one account starts, each from one of its devices to one recipient.
    pub new_recipients_per_hour: Option<NonZeroU32>,
}

impl RateLimitConfig {
    /// Sets the hourly limits that are absent, if anyone can register. They allow a school class
    /// behind one address, and five groups of 1,000.
    pub(crate) fn apply_open_defaults(&mut self, admission: &AdmissionConfig) {
        if admission.registrations == AdmissionPolicy::Open {
            self.address_registrations_per_hour =
                self.address_registrations_per_hour.or(NonZeroU32::new(100));
            self.new_recipients_per_hour = self.new_recipients_per_hour.or(NonZeroU32::new(5000));
        }
    }
}

impl Default for RateLimitConfig {
    fn default() -> Self {
        const {
            Self {
                enabled: true,
                device_requests_per_second: NonZeroU32::new(10_000).unwrap(),
                account_requests_per_second: NonZeroU32::new(20_000).unwrap(),
                account_key_queries_per_second: NonZeroU32::new(500).unwrap(),
                account_chunks_per_second: NonZeroU32::new(4000).unwrap(),
                address_requests_per_second: NonZeroU32::new(500).unwrap(),
                address_connections: NonZeroU32::new(2000).unwrap(),
                address_registrations_per_hour: None,
                new_recipients_per_hour: None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn base_url_is_canonical_and_has_no_other_components() {
        assert_eq!(parse_base_url("https://Relay.Example:443/").unwrap(), "https://relay.example");
        assert_eq!(parse_base_url("https://[::1]:8443").unwrap(), "https://[::1]:8443");
        for text in ["relay.example", "http://a", "https://a/v1", "https://u@a", "https://a#b"] {
            assert!(parse_base_url(text).unwrap_err().contains(text));
        }
    }
}
