//! The admin API's routes for the replication group.

use crate::api::Problem;
use crate::api::extract::JsonBody;
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use vireo_protocol::{ApiError, ErrorCode};
use vireo_replication::{Replica, ReplicationConfig, ReplicationError, Status};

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
