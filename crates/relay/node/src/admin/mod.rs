//! The local admin API and dashboard of a relay, and its client.
//!
//! The API listens on loopback and needs a token. The node writes both to a private file in its
//! data directory at each start, where [`AdminClient`] finds them.

mod backend;
mod client;
mod dashboard;
mod endpoint;
mod message;
mod queue;
mod relay_backend;
mod routes;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use crate::api::Problem;
use crate::api::extract::get_bearer_token;
use anyhow::Context;
use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::{Next, from_fn_with_state, map_request_with_state};
use axum::response::Response;
use axum::routing::get;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use subtle::ConstantTimeEq;
use vireo_metrics::{Registry, encode_metrics};
use vireo_protocol::{ApiError, ErrorCode};
use vireo_transport::bind_tcp_listener;

pub use crate::admin::backend::{Backend, LinkStatus, NodeStatus};
pub use crate::admin::client::{AdminClient, ClientError};
use crate::admin::endpoint::Endpoint;
pub use crate::admin::message::MessageReport;
pub use crate::admin::queue::{AGE_BUCKETS, FlowQuery, PeerReport, PeersReport};
pub use crate::admin::routes::{AccountQuery, BackupRequest};

/// The `[admin]` section.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdminConfig {
    /// A loopback address. By default the port is any free one.
    #[serde(deserialize_with = "deserialize_loopback_address")]
    pub listen: SocketAddr,
}

impl Default for AdminConfig {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 0).into() }
    }
}

/// Serves the admin API, with `extra_routes`, and the dashboard until the future is dropped.
pub async fn serve(
    config: &AdminConfig,
    data_directory: &Path,
    backend: Arc<dyn Backend>,
    registry: Arc<Registry>,
    extra_routes: Router,
) -> anyhow::Result<()> {
    let listener = bind_tcp_listener(config.listen).context("admin.listen")?;
    let token = hex::encode(rand::random::<[u8; 16]>());
    let endpoint = Endpoint { address: listener.local_addr()?, token };
    endpoint.write_file(data_directory)?;
    let extra_routes = extra_routes.layer(from_fn_with_state(backend.clone(), report_full_disk));
    let router = routes::build_routes()
        .with_state(backend.clone())
        .merge(extra_routes)
        .route_layer(map_request_with_state(backend, refuse_blocked_change))
        .route("/metrics", get(move || async move { encode_metrics(&registry) }))
        .layer(map_request_with_state(endpoint.token, check_token))
        .merge(dashboard::build_routes());
    Ok(axum::serve(listener, router).await?)
}

async fn refuse_blocked_change(
    backend: State<Arc<dyn Backend>>,
    path: MatchedPath,
    request: Request,
) -> Result<Request, Problem> {
    let paths_without_commit = [
        "/backup",
        "/mirror/declare-lost",
        "/peers/{peer}/retry",
        "/reload",
        "/replication/remove",
        "/replication/transfer",
    ];
    if !request.method().is_safe() && !paths_without_commit.contains(&path.as_str()) {
        backend.check_writable().await?;
    }
    Ok(request)
}

async fn report_full_disk(
    backend: State<Arc<dyn Backend>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    Ok(backend.wait_for_commit(next.run(request)).await?)
}

async fn check_token(State(expected): State<String>, request: Request) -> Result<Request, Problem> {
    let token = get_bearer_token(request.headers()).unwrap_or_default();
    if !bool::from(token.as_bytes().ct_eq(expected.as_bytes())) {
        let detail = "the admin token is missing or from an earlier start of the relay; \
                      `vireo admin dashboard` prints the current link";
        return Err(ApiError::new(ErrorCode::Unauthorized, detail).into());
    }
    if !request.method().is_safe() {
        tracing::info!(path = request.uri().path(), "admin request");
    }
    Ok(request)
}

fn deserialize_loopback_address<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<SocketAddr, D::Error> {
    let address = SocketAddr::deserialize(deserializer)?;
    if !address.ip().is_loopback() {
        return Err(D::Error::custom(format!(
            "expected a loopback address, got {address}; use an SSH tunnel for remote access"
        )));
    }
    Ok(address)
}
