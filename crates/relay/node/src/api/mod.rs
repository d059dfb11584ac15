//! The HTTPS and WebSocket API that a relay serves to devices.
//!
//! This module authenticates, admits and rate-limits requests, and passes them to a [`Backend`].
//! The backend answers through a [`Reply`] and pushes through [`Sessions`].

mod activity;
mod backend;
mod certificate;
mod config;
mod dispatcher;
mod ephemeral_checks;
mod framing;
mod handshakes;
mod http;
mod invites;
mod listener;
mod login;
mod login_checks;
mod lookups;
mod metrics;
mod rate_limit;
mod reply;
mod service;
mod session;
mod sessions;
mod socket;
mod tickets;
mod tls;
mod uploads;
mod wake_ups;
mod web_push;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::task::JoinSet;
use vireo_directory_client::{DescriptorCache, DirectoryClient};
use vireo_protocol::SecretKey;
use vireo_transport::DialPolicy;

pub use crate::api::backend::Backend;
pub use crate::api::certificate::CertificateValidity;
pub use crate::api::config::*;
pub use crate::api::http::extract;
pub use crate::api::http::problem::Problem;
pub use crate::api::invites::{CreatedInvite, Invite, InviteOptions, Invites};
pub use crate::api::listener::get_connection_limit;
pub(crate) use crate::api::rate_limit::RateLimits;
pub use crate::api::reply::Reply;
use crate::api::service::Service;
pub use crate::api::sessions::Sessions;
pub use crate::api::tls::load_certificate;
pub(crate) use crate::api::tls::load_valid_certificate;
use crate::settings::Settings;

/// The settings and the shared handles that [`serve`] needs.
pub struct ServerOptions {
    /// The `[api]` section.
    pub api: ApiConfig,
    pub(crate) settings: Arc<Settings>,
    /// The addresses to which wake-ups may be sent.
    pub dial_policy: DialPolicy,
    /// Where the keys of TLS session tickets are stored.
    pub data_directory: PathBuf,
    /// The relay's key.
    pub relay_key: SecretKey,
    /// The federation's directory.
    pub directory: DirectoryClient,
    /// The descriptors of the federation's relays, which the caller keeps current.
    pub descriptors: DescriptorCache,
}

/// Accepts connections and sends wake-ups until the future is dropped.
pub async fn serve(options: ServerOptions, backend: Arc<dyn Backend>) -> anyhow::Result<()> {
    let mut tasks = JoinSet::new();
    let renewal_deadline = backend.sessions().metrics.certificate_renewal_deadline.clone();
    let tls_config = tls::build_server_config(&options, renewal_deadline, &mut tasks)?;
    let listener = listener::bind_listener(options.api.listen).context("api.listen")?;
    let connection_limit = get_connection_limit(&options.api);
    // Behind a reverse proxy, every connection comes from one address.
    let (settings, is_proxied) = (options.settings.clone(), tls_config.is_none());
    let address_limit = || {
        let limits = &settings.get_config().rate_limits;
        (limits.enabled && !is_proxied).then_some(limits.address_connections)
    };
    let config = options.api.clone();
    let service = Arc::new(Service::new(options, backend)?);
    tasks.spawn(wake_ups::send_wake_ups(service.clone()));
    tasks.spawn(remove_idle_rate_limits(service.clone()));
    let (metrics, router) = (service.metrics().clone(), http::build_router(service));
    listener::accept_connections(
        listener,
        tls_config,
        router,
        connection_limit,
        address_limit,
        config,
        metrics,
    )
    .await;
    Ok(())
}

async fn remove_idle_rate_limits(service: Arc<Service>) {
    loop {
        tokio::time::sleep(RATE_LIMIT_CLEANUP_INTERVAL).await;
        service.rate_limits.remove_idle_keys();
    }
}

const RATE_LIMIT_CLEANUP_INTERVAL: Duration = Duration::from_secs(5);
