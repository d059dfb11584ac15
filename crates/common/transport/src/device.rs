//! TLS between a device and a relay's client API.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, ResolvesServerCert};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::identity::{PROVIDER, PublicKey, start_client_config, start_server_config};
use crate::verifier::ServerVerifier;

/// Builds a device's TLS configuration, without ALPN protocols. It accepts a certificate that:
///
/// - has `expected_key`, the relay id; or
/// - has any Ed25519 key, if `expected_key` is `None` and the server name is loopback; or
/// - is valid for the server name under the system's roots (or those of `SSL_CERT_FILE`).
///
/// Connections that share a configuration resume each other's TLS sessions.
pub fn build_device_client_config(expected_key: Option<PublicKey>) -> ClientConfig {
    start_client_config()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ServerVerifier::Device { expected_key }))
        .with_no_client_auth()
}

/// Builds the TLS configuration of a client API, without ALPN protocols. For a self-signed
/// certificate, `resolver` is [`Identity::to_resolver`](crate::Identity::to_resolver).
pub fn build_device_server_config(resolver: Arc<dyn ResolvesServerCert>) -> ServerConfig {
    start_server_config().with_no_client_auth().with_cert_resolver(resolver)
}

/// Builds the TLS configuration for a third party's service, which may offer only TLS 1.2.
pub fn build_web_client_config() -> ClientConfig {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the provider has cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ServerVerifier::Device { expected_key: None }))
        .with_no_client_auth()
}

/// Returns whether [`build_device_client_config`] accepts any key from `server_name`. Such a
/// connection must not pass through a proxy, which would choose the server.
pub fn accepts_any_key(expected_key: Option<PublicKey>, server_name: &ServerName<'_>) -> bool {
    let is_loopback = match server_name {
        ServerName::IpAddress(address) => IpAddr::from(*address).is_loopback(),
        ServerName::DnsName(name) => name.as_ref().eq_ignore_ascii_case("localhost"),
        _ => false,
    };
    is_loopback && expected_key.is_none()
}

pub(crate) fn is_trusted_key(
    key: Option<PublicKey>,
    expected_key: Option<PublicKey>,
    server_name: &ServerName<'_>,
) -> bool {
    key.is_some() && (key == expected_key || accepts_any_key(expected_key, server_name))
}

pub(crate) fn verify_web_pki(
    certificate: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    server_name: &ServerName<'_>,
    now: UnixTime,
) -> Result<(), rustls::Error> {
    let parsed = ParsedCertificate::try_from(certificate)?;
    let algorithms = PROVIDER.signature_verification_algorithms.all;
    verify_server_cert_signed_by_trust_anchor(
        &parsed,
        &get_roots(),
        intermediates,
        now,
        algorithms,
    )?;
    verify_server_name(&parsed, server_name)
}

/// Caches only a complete load, because an error may be transient, as at the limit on open files.
fn get_roots() -> Arc<RootCertStore> {
    static ROOTS: OnceLock<Arc<RootCertStore>> = OnceLock::new();
    ROOTS.get().cloned().unwrap_or_else(|| match load_roots() {
        (roots, true) => ROOTS.get_or_init(|| roots.into()).clone(),
        (roots, false) => roots.into(),
    })
}

/// These systems do not let a library list their roots, so Mozilla's are compiled in.
#[cfg(any(target_os = "android", target_os = "ios"))]
fn load_roots() -> (RootCertStore, bool) {
    (RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.to_vec() }, true)
}

/// Returns the system's roots, and whether all of them were readable.
#[cfg(not(any(target_os = "android", target_os = "ios")))]
fn load_roots() -> (RootCertStore, bool) {
    let loaded = rustls_native_certs::load_native_certs();
    for error in &loaded.errors {
        tracing::warn!(%error, "cannot load a root certificate");
    }
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(loaded.certs);
    let is_complete = loaded.errors.is_empty() && !roots.is_empty();
    // Windows lists only the roots that it has already downloaded.
    #[cfg(windows)]
    roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    (roots, is_complete)
}
