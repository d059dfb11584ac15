//! `GET /health` of the admin API: the findings of `doctor`, for the dashboard.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use parking_lot::Mutex;
use serde::Serialize;
use vireo_relay::RelayConfig;
use vireo_relay::admin::FlowQuery;

use super::doctor::{Finding, Severity, check_environment, check_node};
use super::node::Node;
use crate::output::Output;

/// Returns the route for the node that runs with `config`.
pub(crate) fn build_routes(config: RelayConfig) -> Router {
    let node = Node { config, output: Output::new(true) };
    let checker = Checker { node, environment: Mutex::default(), is_refreshing: Arc::default() };
    Router::new().route("/health", get(get_health)).with_state(Arc::new(checker))
}

#[derive(Serialize)]
struct Health {
    state: HealthState,
    findings: Vec<Finding>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum HealthState {
    Healthy,
    /// The node has no finding, and the checks of its environment have not finished.
    Checking,
    Degraded,
    /// The node refuses some or all requests.
    Unavailable,
}

struct Checker {
    node: Node,
    /// The last result of `check_environment`, and when it ended. All requests share it, so open
    /// pages add a bounded load to the directory.
    environment: Mutex<Option<(Instant, Vec<Finding>)>>,
    is_refreshing: Arc<tokio::sync::Mutex<()>>,
}

async fn get_health(State(checker): State<Arc<Checker>>) -> Json<Health> {
    let environment = checker.get_environment_findings();
    let query = FlowQuery { limit: Some(MAX_SCANNED_FLOW_COUNT), ..FlowQuery::default() };
    let mut findings = check_node(&checker.node, query).await;
    let is_unavailable = findings.iter().any(|finding| finding.severity == Severity::Error);
    findings.extend(environment.iter().flatten().cloned());
    let state = if is_unavailable {
        HealthState::Unavailable
    } else if findings.iter().any(|finding| finding.severity != Severity::Ok) {
        HealthState::Degraded
    } else if environment.is_none() {
        HealthState::Checking
    } else {
        HealthState::Healthy
    };
    Json(Health { state, findings })
}

impl Checker {
    /// Returns the last findings unless they are outdated, and starts their refresh if it is due.
    fn get_environment_findings(self: &Arc<Self>) -> Option<Vec<Finding>> {
        let last_result = self.environment.lock().clone();
        let age = last_result.as_ref().map_or(Duration::MAX, |(time, _)| time.elapsed());
        if age >= REFRESH_INTERVAL
            && let Ok(guard) = self.is_refreshing.clone().try_lock_owned()
        {
            let checker = self.clone();
            tokio::spawn(async move {
                let findings = check_environment(&checker.node).await.unwrap_or_else(|error| {
                    let fix = "Restore the file before the node's next start.";
                    vec![Finding::new("files", error).with_fix(Severity::Error, fix)]
                });
                *checker.environment.lock() = Some((Instant::now(), findings));
                drop(guard);
            });
        }
        last_result.filter(|_| age < MAX_FINDING_AGE).map(|(_, findings)| findings)
    }
}

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_FINDING_AGE: Duration = Duration::from_secs(60);
/// Bounds the load that an open dashboard adds to a relay with a long queue.
const MAX_SCANNED_FLOW_COUNT: usize = 10_000;
