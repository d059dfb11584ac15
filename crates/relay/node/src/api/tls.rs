//! The certificate of the client API, and its renewal.

use std::fs::DirBuilder;
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use arc_swap::ArcSwap;
use futures_util::{Stream, StreamExt};
use prometheus_client::metrics::gauge::Gauge;
use rustls::ServerConfig;
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls_acme::{Event, EventError, EventOk};
use tokio::task::JoinSet;
use url::Url;
use vireo_protocol::Timestamp;
use vireo_transport::{Identity, build_device_server_config, build_web_client_config};

use crate::api::ServerOptions;
use crate::api::certificate::{ExpiryRecorder, check_expiry};
use crate::api::config::{AcmeConfig, CertificateFiles, TlsConfig};
use crate::api::tickets::{TicketKeyResolver, TicketKeys};
use crate::settings::Settings;

/// Returns `None` behind a reverse proxy. The renewal and rotation tasks are added to `tasks`.
pub(crate) fn build_server_config(
    options: &ServerOptions,
    renewal_deadline: Gauge,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<Option<Arc<ServerConfig>>> {
    let ServerOptions { api: config, relay_key, data_directory, .. } = options;
    let mut alpn_protocols = vec![b"http/1.1".to_vec()];
    let resolver: Arc<dyn ResolvesServerCert> = match &config.tls {
        TlsConfig::Proxy => return Ok(None),
        TlsConfig::SelfSigned => Identity::from_seed(&relay_key.to_seed()).to_resolver(),
        TlsConfig::Files(files) => {
            options.settings.certificate.store(Some(load_certificate(files)?));
            let resolver = Arc::new(FileResolver(options.settings.clone()));
            tasks.spawn(resolver.clone().reload_periodically());
            resolver
        }
        TlsConfig::Acme(acme) => {
            alpn_protocols.push(rustls_acme::acme::ACME_TLS_ALPN_NAME.to_vec());
            start_acme_client(acme, &config.url, tasks)?
        }
    };
    let resolver = match &config.fleet_certificate {
        Some(files) => {
            let certificate = ArcSwap::new(load_certificate(files)?);
            let resolver = Arc::new(NameResolver { certificate, fallback: resolver });
            tasks.spawn(resolver.clone().reload_periodically(files.clone()));
            resolver
        }
        None => resolver,
    };
    let resolver = Arc::new(ExpiryRecorder::new(resolver, renewal_deadline));
    let ticket_keys = Arc::new(TicketKeys::load(data_directory, Timestamp::now()));
    tasks.spawn(ticket_keys.clone().rotate_periodically());
    let resolver = Arc::new(TicketKeyResolver { resolver, keys: ticket_keys.clone() });
    let mut server_config = build_device_server_config(resolver);
    server_config.alpn_protocols = alpn_protocols;
    server_config.ticketer = ticket_keys;
    // A client uses a ticket once, also in an attempt that fails.
    server_config.send_tls13_tickets = 2;
    Ok(Some(Arc::new(server_config)))
}

struct FileResolver(Arc<Settings>);

impl std::fmt::Debug for FileResolver {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.certificate.fmt(formatter)
    }
}

impl FileResolver {
    async fn reload_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let TlsConfig::Files(files) = &self.0.get_config().api.tls else { continue };
            match load_valid_certificate(files) {
                Ok(certificate) => self.0.certificate.store(Some(certificate)),
                Err(error) => tracing::warn!("keeping the previous certificate: {error:#}"),
            }
        }
    }
}

impl ResolvesServerCert for FileResolver {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.0.certificate.load_full()
    }
}

/// Presents `certificate` to a client that asks for one of its names.
#[derive(Debug)]
struct NameResolver {
    certificate: ArcSwap<CertifiedKey>,
    fallback: Arc<dyn ResolvesServerCert>,
}

impl NameResolver {
    async fn reload_periodically(self: Arc<Self>, files: CertificateFiles) {
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            match load_valid_certificate(&files) {
                Ok(certificate) => self.certificate.store(certificate),
                Err(error) => tracing::warn!("keeping the previous fleet certificate: {error:#}"),
            }
        }
    }
}

impl ResolvesServerCert for NameResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let select_named = || {
            let (name, certificate) =
                (ServerName::try_from(hello.server_name()?).ok()?, self.certificate.load_full());
            let parsed = ParsedCertificate::try_from(certificate.cert.first()?).ok()?;
            verify_server_name(&parsed, &name).ok().map(|()| certificate.clone())
        };
        select_named().or_else(|| self.fallback.resolve(hello))
    }
}

/// Fails if the certificate has expired.
pub(crate) fn load_valid_certificate(
    files: &CertificateFiles,
) -> anyhow::Result<Arc<CertifiedKey>> {
    load_certificate(files).and_then(check_expiry)
}

/// Reads a certificate and its key, and checks that they match.
pub fn load_certificate(files: &CertificateFiles) -> anyhow::Result<Arc<CertifiedKey>> {
    let CertificateFiles { certificate_file, private_key_file } = files;
    let chain = CertificateDer::pem_file_iter(certificate_file)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificate_file {certificate_file:?}"))?;
    let private_key = PrivateKeyDer::from_pem_file(private_key_file)
        .with_context(|| format!("cannot read private_key_file {private_key_file:?}"))?;
    let certificate = rustls::crypto::ring::sign::any_supported_type(&private_key)
        .map(|signing_key| CertifiedKey::new(chain, signing_key))
        .and_then(|certificate| certificate.keys_match().map(|()| certificate))
        .with_context(|| {
            format!("{private_key_file:?} is not the key of a certificate in {certificate_file:?}")
        })?;
    Ok(Arc::new(certificate))
}

fn start_acme_client(
    config: &AcmeConfig,
    base_url: &str,
    tasks: &mut JoinSet<()>,
) -> anyhow::Result<Arc<dyn ResolvesServerCert>> {
    let url = Url::parse(base_url)?;
    let domain = url
        .domain()
        .with_context(|| format!("ACME needs a domain name in api.url, got {base_url:?}"))?;
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(&config.cache_directory)
        .with_context(|| format!("cannot create cache_directory {:?}", config.cache_directory))?;
    let client_config = Arc::new(build_web_client_config());
    let events = rustls_acme::AcmeConfig::new_with_client_config([domain], client_config)
        .directory(&config.directory_url)
        .contact(config.email.iter().map(|email| format!("mailto:{email}")))
        .cache(rustls_acme::caches::DirCache::new(config.cache_directory.clone()))
        .state();
    let resolver = events.resolver();
    tasks.spawn(poll_acme_client(events));
    Ok(resolver)
}

/// The client makes requests only while it is polled, so a pause replaces its own 1 s backoff.
async fn poll_acme_client(mut events: impl Stream<Item = Event<io::Error, io::Error>> + Unpin) {
    let mut retry_delay = MIN_ACME_RETRY_DELAY;
    while let Some(event) = events.next().await {
        match event {
            Ok(EventOk::AccountCacheStore) => {}
            Ok(event) => {
                tracing::info!(?event, "ACME certificate updated");
                retry_delay = MIN_ACME_RETRY_DELAY;
            }
            Err(error @ (EventError::Order(_) | EventError::NewCertParse(_))) => {
                tracing::warn!(%error, ?retry_delay, "ACME request failed");
                tokio::time::sleep(retry_delay).await;
                retry_delay = (retry_delay * 8).min(MAX_ACME_RETRY_DELAY);
            }
            Err(error) => tracing::warn!(%error, "cannot use the ACME cache_directory"),
        }
    }
}

const RELOAD_INTERVAL: Duration = Duration::from_secs(10);
const MIN_ACME_RETRY_DELAY: Duration = Duration::from_secs(15);
const MAX_ACME_RETRY_DELAY: Duration = Duration::from_hours(1);

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn failed_orders_stay_below_the_limit_of_five_an_hour() {
        let mut order_count = 0;
        let events = futures_util::stream::repeat_with(|| {
            order_count += 1;
            let error = rustls_acme::OrderError::TooManyAttemptsAuth("relay.example".into());
            EventError::Order(error)
        });
        let client = poll_acme_client(events.take(100).map(Err));
        let _ = tokio::time::timeout(Duration::from_hours(1), client).await;
        assert_eq!(order_count, 4);
    }
}
