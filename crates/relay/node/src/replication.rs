//! The relay's replication group: the admin API's routes, and this node's fitness to lead.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::Relay;
use crate::api::Problem;
use crate::api::extract::JsonBody;
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use vireo_protocol::{ApiError, ErrorCode};
use vireo_replication::{Replica, ReplicationConfig, ReplicationError, Status};

/// Tells the group which requests this node would refuse as the leader. Never returns.
pub(crate) async fn report_impairment(relay: Arc<Relay>) -> anyhow::Result<()> {
    loop {
        let lacks_lease = relay.lease.get_remaining_duration().is_zero();
        let lacks_directory = relay.lease.get_last_error().is_some();
        // The most severe is first.
        let faults = [
            lacks_lease,
            lacks_lease && lacks_directory,
            !relay.lease.is_clock_synchronized(),
            !relay.has_disk_space.load(Relaxed),
            // If the other nodes reach the directory, this one may have lost its public link.
            lacks_directory,
        ];
        let level = faults.into_iter().fold(0, |level, has_fault| 2 * level + u8::from(has_fault));
        relay.replica.set_impairment(level);
        tokio::time::sleep(IMPAIRMENT_INTERVAL).await;
    }
}

const IMPAIRMENT_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn build_routes(replica: Replica) -> Router {
    Router::new()
        .route("/replication", get(get_status))
        .route("/replication/enable", post(enable_replication))
        .route("/replication/remove", post(remove_member))
        .route("/replication/transfer", post(transfer_leadership))
        .with_state(replica)
}

type EmptyResult = Result<Json<()>, Problem>;

async fn get_status(replica: State<Replica>) -> Json<Status> {
    Json(replica.subscribe_status().borrow().clone())
}

async fn enable_replication(
    replica: State<Replica>,
    config: JsonBody<ReplicationConfig>,
) -> EmptyResult {
    replica.enable_replication(config.0).await.map(Json).map_err(convert_error)
}

async fn remove_member(replica: State<Replica>, address: JsonBody<String>) -> EmptyResult {
    replica.remove_member(&address.0).await.map(Json).map_err(convert_error)
}

async fn transfer_leadership(replica: State<Replica>, address: JsonBody<String>) -> EmptyResult {
    replica.transfer_leadership(&address.0).await.map(Json).map_err(convert_error)
}

fn convert_error(error: ReplicationError) -> Problem {
    let code = match error {
        ReplicationError::Config(_)
        | ReplicationError::Refused(_)
        | ReplicationError::NoQuorum(..) => ErrorCode::InvalidRequest,
        _ => ErrorCode::Unavailable,
    };
    ApiError::new(code, error.to_string()).into()
}
