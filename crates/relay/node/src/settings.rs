//! The part of the configuration that can change while the node runs, and `admin reload`.

use std::collections::BTreeSet;
use std::sync::Arc;

use arc_swap::{ArcSwap, ArcSwapOption};
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use vireo_directory_client::Blocklist;
use vireo_protocol::{ApiError, ErrorCode};

use crate::api::{Problem, RateLimits, TlsConfig, load_valid_certificate};
use crate::{Relay, RelayConfig};

/// The values of the [`RELOADABLE_KEYS`] in the last file that was accepted.
pub(crate) struct Settings {
    config: ArcSwap<RelayConfig>,
    pub blocklist: Blocklist,
    pub rate_limits: Arc<RateLimits>,
    /// That of `api.tls.files`.
    pub certificate: ArcSwapOption<CertifiedKey>,
    reload_lock: tokio::sync::Mutex<()>,
}

/// The answer of `POST /reload`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReloadReport {
    /// The keys whose new values now apply.
    pub applied_keys: Vec<String>,
    /// The keys that have changed since the start, and apply only after the next.
    pub restart_keys: Vec<String>,
}

impl Settings {
    pub fn new(config: &RelayConfig) -> Self {
        let blocklist = Blocklist::default();
        blocklist.set_relays(config.peers.blocklist.clone());
        Self {
            config: ArcSwap::from_pointee(config.clone()),
            blocklist,
            rate_limits: Arc::new(RateLimits::new(&config.rate_limits)),
            certificate: ArcSwapOption::empty(),
            reload_lock: Default::default(),
        }
    }

    /// Read only the [`RELOADABLE_KEYS`] from the result.
    pub fn get_config(&self) -> Arc<RelayConfig> {
        self.config.load_full()
    }
}

pub(crate) fn build_routes(relay: Arc<Relay>) -> Router {
    Router::new().route("/reload", post(reload_config)).with_state(relay)
}

async fn reload_config(State(relay): State<Arc<Relay>>) -> Result<Json<ReloadReport>, Problem> {
    let settings = &relay.settings;
    let _guard = settings.reload_lock.lock().await;
    let refuse = |error: anyhow::Error| {
        ApiError::new(ErrorCode::InvalidRequest, format!("nothing was applied: {error:#}"))
    };
    let config = RelayConfig::load(&relay.config.path).map_err(|error| refuse(error.into()))?;
    let has_certificate_files = match (&relay.config.api.tls, &config.api.tls) {
        (TlsConfig::Files(_), TlsConfig::Files(files)) => {
            let certificate = load_valid_certificate(files)
                .map_err(|error| refuse(error.context("key `api.tls.files`")))?;
            settings.certificate.store(Some(certificate));
            true
        }
        _ => false,
    };
    let is_reloadable = |key: &String| {
        (has_certificate_files || !key.starts_with("api."))
            && RELOADABLE_KEYS.iter().any(|prefix| key.starts_with(prefix))
    };
    let list_changes = |previous: &RelayConfig| list_changed_keys(&previous.source, &config.source);
    let report = ReloadReport {
        applied_keys: list_changes(&settings.get_config()).filter(is_reloadable).collect(),
        restart_keys: list_changes(&relay.config).filter(|key| !is_reloadable(key)).collect(),
    };
    settings.blocklist.set_relays(config.peers.blocklist.clone());
    settings.rate_limits.set_config(&config.rate_limits);
    settings.config.store(Arc::new(config));
    tracing::info!(?report.applied_keys, ?report.restart_keys, "reloaded the configuration");
    // A later term starts with the new values.
    if let Ok(leader) = relay.get_leader() {
        leader.apply_settings().await?;
    }
    Ok(Json(report))
}

/// Returns the dotted keys whose values differ, in order.
fn list_changed_keys(left: &Table, right: &Table) -> impl Iterator<Item = String> + use<> {
    let [left, right] = [left, right].map(|table| BTreeSet::from_iter(flatten_table(table)));
    BTreeSet::from_iter(left.symmetric_difference(&right).map(|(key, _)| key.clone())).into_iter()
}

/// Returns each dotted key with its value in TOML.
fn flatten_table(table: &Table) -> Vec<(String, String)> {
    let flatten_entry = |(key, value): (&String, &Value)| match value {
        Value::Table(inner) => (flatten_table(inner).into_iter())
            .map(|(inner_key, text)| (format!("{key}.{inner_key}"), text))
            .collect(),
        _ => vec![(key.clone(), value.to_string())],
    };
    table.iter().flat_map(flatten_entry).collect()
}

const RELOADABLE_KEYS: [&str; 6] =
    ["admission.", "api.tls.files.", "drain.", "limits.", "peers.blocklist", "rate_limits."];
