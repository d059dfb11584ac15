//! The Prometheus, health and readiness endpoints of Vireo's nodes.

#[cfg(target_os = "linux")]
mod process;
mod sampled;

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::text;
pub use prometheus_client::registry::Registry;
pub use sampled::{register_counter_fn, register_gauge_fn};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

/// The `[metrics]` section of a node's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MetricsConfig {
    /// The address of the endpoints, which use plain HTTP without authentication. If absent, they
    /// are not served.
    pub listen: Option<SocketAddr>,
}

/// Creates a registry with the prefix `vireo_` and, on Linux, the metrics of this process.
pub fn create_registry() -> Registry {
    let mut registry = Registry::with_prefix("vireo");
    #[cfg(target_os = "linux")]
    process::register_process_metrics(&mut registry);
    registry
}

/// Serves `/metrics`, `/healthz` and `/readyz` until the future is dropped.
///
/// An error of `check_readiness` is the body of a 503 response to `/readyz`. A warning is appended to
/// the body of a 200 response.
pub async fn serve_metrics(
    mut listener: TcpListener,
    registry: impl Into<Arc<Registry>>,
    check_readiness: impl Fn() -> Result<Option<String>, String> + Send + Sync + 'static,
) -> io::Result<()> {
    let (registry, check_readiness) = (registry.into(), Arc::new(check_readiness));
    let get_metrics =
        move || async move { ([(header::CONTENT_TYPE, CONTENT_TYPE)], encode_metrics(&registry)) };
    let get_readiness = move || async move {
        match check_readiness() {
            Ok(None) => (StatusCode::OK, "ready\n".to_owned()),
            Ok(Some(warning)) => (StatusCode::OK, format!("ready; {warning}\n")),
            Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
        }
    };
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get("running\n"))
        .route("/readyz", get(get_readiness));
    let mut connections = VecDeque::<AbortOnDropHandle<_>>::new();
    loop {
        let (stream, _) = axum::serve::Listener::accept(&mut listener).await;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= MAX_CONNECTION_COUNT
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        let connection = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        connections.push_back(AbortOnDropHandle::new(tokio::spawn(connection)));
    }
}

/// Returns the current values of `registry` in the OpenMetrics text format.
pub fn encode_metrics(registry: &Registry) -> String {
    let mut body = String::new();
    text::encode(&mut body, registry).expect("writing to a string cannot fail");
    body
}

/// A further connection replaces the oldest, so that idle ones neither exhaust the node's file
/// descriptors nor block a health check.
const MAX_CONNECTION_COUNT: usize = 64;
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
