//! The handlers of the admin API.

use std::path::PathBuf;
use std::sync::Arc;

use crate::api::extract::{JsonBody, Path, Query};
use crate::api::{CreatedInvite, Invite, InviteOptions, Problem};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use vireo_core::{AccountSummary, AdminQuery, AdminResponse, MAX_ADMIN_ROWS, QueuedFlow};
use vireo_protocol::{AccountId, ApiError, ErrorCode, MessageKey, RelayId};

use crate::admin::queue::{summarize_peers, visit_flows};
use crate::admin::{Backend, FlowQuery, MessageReport, NodeStatus, PeersReport, message};

/// Selects a page of accounts, which is empty after the last one.
#[derive(Debug, Serialize, Deserialize)]
pub struct AccountQuery {
    /// The last account of the previous page.
    pub after: Option<AccountId>,
}

/// The body of `POST /backup`.
#[derive(Debug, Serialize, Deserialize)]
pub struct BackupRequest {
    /// The absolute path of the directory that the node creates.
    pub output_directory: PathBuf,
}

pub(crate) fn build_routes() -> Router<Arc<dyn Backend>> {
    Router::new()
        .route("/status", get(get_status))
        .route("/peers", get(list_peers))
        .route("/peers/{peer}/retry", post(retry_peer))
        .route("/peers/{peer}/pause", post(|backend, peer| set_peer_paused(backend, peer, true)))
        .route("/peers/{peer}/resume", post(|backend, peer| set_peer_paused(backend, peer, false)))
        .route("/flows", get(list_flows))
        .route("/messages/{sender}/{key}", get(locate_message))
        .route("/moves", get(list_moves))
        .route("/accounts", get(list_accounts))
        .route("/accounts/{account}", get(get_account))
        .route("/accounts/{account}/entries/{position}/discard", post(discard_entries))
        .route("/invites", get(list_invites).post(create_invite))
        .route("/invites/revoke", post(revoke_invite))
        .route("/backup", post(write_backup))
}

type BackendState = State<Arc<dyn Backend>>;
type JsonResult<T> = Result<Json<T>, Problem>;

async fn get_status(backend: BackendState) -> Json<NodeStatus> {
    Json(backend.get_status())
}

async fn list_peers(
    backend: BackendState,
    Query(query): Query<FlowQuery>,
) -> JsonResult<PeersReport> {
    Ok(Json(summarize_peers(backend.as_ref(), query).await?))
}

async fn retry_peer(backend: BackendState, Path(peer): Path<RelayId>) -> JsonResult<()> {
    check_peer(&backend, peer)?;
    Ok(Json(backend.retry_peer(peer)?))
}

async fn set_peer_paused(
    backend: BackendState,
    Path(peer): Path<RelayId>,
    is_paused: bool,
) -> JsonResult<()> {
    check_peer(&backend, peer)?;
    let result = backend.wait_for_commit(backend.set_peer_paused(peer, is_paused)?).await?;
    Ok(Json(result.map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))?))
}

fn check_peer(backend: &BackendState, peer: RelayId) -> Result<(), ApiError> {
    let is_known = backend.get_peer_url(peer).is_some()
        || backend.list_links().iter().any(|(id, _)| *id == peer);
    if !is_known || peer == backend.get_status().relay {
        let detail = format!("{peer} is not another relay of this federation");
        return Err(ApiError::new(ErrorCode::NotFound, detail));
    }
    Ok(())
}

async fn list_flows(
    backend: BackendState,
    Query(query): Query<FlowQuery>,
) -> JsonResult<Vec<QueuedFlow>> {
    let mut flows = Vec::new();
    visit_flows(backend.as_ref(), query, |flow| flows.push(flow)).await?;
    flows.sort_by_key(|flow| flow.oldest_key);
    Ok(Json(flows))
}

async fn locate_message(
    backend: BackendState,
    Path((sender, key)): Path<(AccountId, MessageKey)>,
) -> JsonResult<MessageReport> {
    Ok(Json(message::locate_message(backend.as_ref(), sender, key).await?))
}

async fn list_moves(backend: BackendState) -> JsonResult<Vec<AccountSummary>> {
    let responses = backend.query_all_partitions(AdminQuery::ListMoves).await?;
    let mut accounts = Vec::new();
    for response in responses {
        accounts.extend(response.into_accounts().map_err(ApiError::from)?);
    }
    Ok(Json(accounts))
}

async fn list_accounts(
    backend: BackendState,
    Query(AccountQuery { after }): Query<AccountQuery>,
) -> JsonResult<Vec<AccountSummary>> {
    let mut accounts = Vec::new();
    for index in 0..backend.partition_count() {
        let query = AdminQuery::ListAccounts { after, limit: MAX_ADMIN_ROWS - accounts.len() };
        accounts.extend(
            backend.run_query(index, query).await?.into_accounts().map_err(ApiError::from)?,
        );
        if accounts.len() >= MAX_ADMIN_ROWS {
            break;
        }
    }
    Ok(Json(accounts))
}

async fn get_account(
    backend: BackendState,
    Path(account): Path<AccountId>,
) -> JsonResult<AccountSummary> {
    let response = backend.query_account(account, AdminQuery::GetAccount(account)).await?;
    response.into_accounts().map_err(ApiError::from)?.pop().map(Json).ok_or_else(|| {
        let detail = format!("this relay has no record of {account}");
        ApiError::new(ErrorCode::AccountNotFound, detail).into()
    })
}

async fn discard_entries(
    backend: BackendState,
    Path((account, position)): Path<(AccountId, u64)>,
) -> JsonResult<u64> {
    let query = AdminQuery::DiscardEntries { account, position };
    let AdminResponse::DiscardedEntryCount(entry_count @ 1..) =
        backend.query_account(account, query).await?
    else {
        let detail = format!(
            "nothing was discarded: {account} is not active at this relay, or its timeline has no \
             unreadable entry at position {position}"
        );
        return Err(ApiError::new(ErrorCode::NotFound, detail).into());
    };
    Ok(Json(entry_count))
}

async fn list_invites(backend: BackendState) -> JsonResult<Vec<Invite>> {
    Ok(Json(backend.wait_for_commit(backend.get_invites()?.list_invites()).await??))
}

async fn create_invite(
    backend: BackendState,
    JsonBody(options): JsonBody<InviteOptions>,
) -> JsonResult<CreatedInvite> {
    Ok(Json(backend.wait_for_commit(backend.get_invites()?.create_invite(options)).await??))
}

async fn revoke_invite(
    backend: BackendState,
    JsonBody(id): JsonBody<String>,
) -> JsonResult<Invite> {
    Ok(Json(backend.wait_for_commit(backend.get_invites()?.revoke_invite(&id)).await??))
}

async fn write_backup(
    backend: BackendState,
    JsonBody(request): JsonBody<BackupRequest>,
) -> JsonResult<()> {
    if !backend.is_store_current() || backend.database().get_partial_files().is_some() {
        let detail = "no backup was written: the store may be empty or old until the node has \
                      caught up with its mirrors or its replication group";
        return Err(ApiError::new(ErrorCode::Unavailable, detail).into());
    }
    let write = move || backend.database().write_backup(&request.output_directory);
    let result = tokio::task::spawn_blocking(write).await.expect("a backup does not panic");
    result.map(Json).map_err(|error| {
        let detail = format!("the backup failed: {:#}", anyhow::Error::from(error));
        ApiError::new(ErrorCode::Unavailable, detail).into()
    })
}
