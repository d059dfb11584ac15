//! The operations that send and read messages.

use std::time::{Duration, Instant};

use axum::Json;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;
use vireo_protocol::limits::MAX_PAGE_ENTRIES;
use vireo_protocol::{
    AccountRequest, ApiError, Cursor, MessageKey, MessageStatus, ReadTimeline, Submit, SubmitMany,
    TimelinePage, call,
};

use super::account::{UpdateResult, update_account};
use super::extract::{JsonBody, Path, Query};
use super::{Problem, Routes, ServiceState};
use crate::api::login::Caller;
use crate::api::service::Service;
use crate::api::session::Session;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(submit_message))
        .routes(routes!(submit_copies))
        .routes(routes!(get_message_status))
        .routes(routes!(read_timeline))
        .routes(routes!(acknowledge_entries))
}

/// The status of a saved message.
#[derive(Serialize, ToSchema)]
struct SavedMessage {
    key: MessageKey,
    status: MessageStatus,
}

/// Saves a message durably.
///
/// Repeating the request with the same key and content returns the message's current status.
#[utoipa::path(post, path = "/v1/messages", request_body = Submit,
    responses((status = OK, body = SavedMessage)))]
async fn submit_message(
    service: ServiceState,
    caller: Caller,
    JsonBody(submit): JsonBody<Submit>,
) -> Result<Json<SavedMessage>, Problem> {
    let (key, received_at) = (submit.envelope.message.key, Instant::now());
    let status = service.call_partition(caller, call::submit_message(submit)).await?;
    service.metrics().observe_submit(received_at.elapsed());
    Ok(Json(SavedMessage { key, status }))
}

/// The results of a submit with many copies.
#[derive(Serialize, ToSchema)]
struct CopyResults {
    /// One for each copy, in order.
    results: Vec<CopyResult>,
}

/// What the submit of one copy would have returned: either `status` or `error`.
#[derive(Serialize, ToSchema)]
struct CopyResult {
    key: MessageKey,
    /// The status of the saved copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<MessageStatus>,
    /// Why this attempt has not saved the copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ApiError>,
}

/// Saves a copy of one message for each of up to 1,024 recipients.
///
/// It has the effect of `POST /v1/messages` for each copy, in order, and can be repeated likewise.
#[utoipa::path(post, path = "/v1/copies", request_body = SubmitMany,
    responses((status = OK, body = CopyResults)))]
async fn submit_copies(
    service: ServiceState,
    caller: Caller,
    JsonBody(submit): JsonBody<SubmitMany>,
) -> Result<Json<CopyResults>, Problem> {
    service.rate_limits.check_copies(caller, &submit)?;
    let (first_key, received_at) = (submit.first_key, Instant::now());
    let results = service.call_partition(caller, call::submit_copies(submit)).await?;
    service.metrics().observe_submit(received_at.elapsed());
    let describe_result = |(index, result): (usize, Result<_, _>)| CopyResult {
        key: first_key.add_offset(index),
        status: result.as_ref().ok().copied(),
        error: result.err(),
    };
    Ok(Json(CopyResults {
        results: results.into_iter().enumerate().map(describe_result).collect(),
    }))
}

/// Gets the status of a message that the account has submitted.
#[utoipa::path(get, path = "/v1/messages/{key}", params(("key" = MessageKey, Path)),
    responses((status = OK, body = SavedMessage)))]
async fn get_message_status(
    service: ServiceState,
    caller: Caller,
    Path(key): Path<MessageKey>,
) -> Result<Json<SavedMessage>, Problem> {
    let status = service.call_partition(caller, call::get_status(key)).await?;
    Ok(Json(SavedMessage { key, status }))
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
struct TimelineQuery {
    /// The last position that the device has; 0 by default.
    after: u64,
    /// The incarnation that `after` belongs to; 1 by default. If it is not the current one, the
    /// page starts at the first entry of the current one.
    incarnation: Option<u64>,
    /// Maximum number of entries; at most, and by default, 1,000 are returned.
    limit: Option<u64>,
    /// If there is no entry, how long to wait for one; the relay waits for at most 30 seconds.
    wait_ms: u64,
    /// Reads the timeline that this relay kept after the account was recovered elsewhere.
    archived: bool,
}

/// Reads timeline entries.
#[utoipa::path(get, path = "/v1/timeline", params(TimelineQuery),
    responses((status = OK, body = TimelinePage)))]
async fn read_timeline(
    service: ServiceState,
    caller: Caller,
    Query(query): Query<TimelineQuery>,
) -> Result<Json<TimelinePage>, Problem> {
    let after = Cursor { incarnation: query.incarnation.unwrap_or(1), position: query.after };
    let limit = query.limit.and_then(|limit| limit.try_into().ok()).unwrap_or(MAX_PAGE_ENTRIES);
    let read = ReadTimeline { after, limit, archived: query.archived };
    if query.wait_ms > 0 {
        // Subscribed before the read, so that no entry is appended unnoticed between the two.
        let session = Session::new(service.metrics().clone());
        session.subscribe(None, after);
        let _registration = service.backend.sessions().register(caller, session.clone())?;
        let page = read_page(&service, caller, read).await?;
        let is_at_end =
            (page.incarnation, page.last_position) == (after.incarnation, after.position);
        let are_entries_dropped = page.entries.is_empty() && limit > 0 && !query.archived;
        if !is_at_end && !are_entries_dropped {
            return Ok(Json(page));
        }
        let timeout = MAX_WAIT.min(Duration::from_millis(query.wait_ms));
        _ = tokio::time::timeout(timeout, session.wait_for_entry()).await;
    }
    Ok(Json(read_page(&service, caller, read).await?))
}

async fn read_page(
    service: &Service,
    caller: Caller,
    read: ReadTimeline,
) -> Result<TimelinePage, ApiError> {
    service.call_partition(caller, call::read_timeline(read)).await
}

/// Confirms that this device has stored every entry up to a position, so the relay may drop them.
#[utoipa::path(put, path = "/v1/timeline/cursor", request_body = Cursor,
    responses((status = NO_CONTENT)))]
async fn acknowledge_entries(
    service: ServiceState,
    caller: Caller,
    JsonBody(cursor): JsonBody<Cursor>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::Acknowledge(cursor)).await
}

const MAX_WAIT: Duration = Duration::from_secs(30);
