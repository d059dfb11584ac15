//! The operations on attachments. A chunk is the raw body of its request or response.

use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, JsonRejection};
use axum::response::NoContent;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;
use vireo_protocol::attachment::{self, AttachmentId, ChunkQuery, StoredAttachment};
use vireo_protocol::{AccountId, call};

use super::account::UpdateResult;
use super::extract::{JsonBody, Path, Query};
use super::{Problem, Routes, ServiceState};
use crate::api::login::Caller;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_attachments))
        .routes(routes!(create_attachment, delete_attachment))
        .routes(routes!(put_chunk))
        .routes(routes!(get_chunk))
}

/// An attachment to upload.
#[derive(Deserialize, ToSchema)]
struct NewAttachment {
    /// The length of its plaintext.
    #[schema(maximum = 1073741824)]
    length: u64,
}

/// The ciphertext of 64 KiB of an attachment, or of its rest. It is 16 bytes longer.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it only describes a body")]
struct Chunk(Vec<u8>);

/// Reserves quota for an attachment, or renews it.
///
/// Repeating the request returns the chunks that are stored.
#[utoipa::path(put, path = "/v1/attachments/{id}", params(("id" = AttachmentId, Path)),
    request_body = NewAttachment, responses((status = OK, body = StoredAttachment)))]
async fn create_attachment(
    service: ServiceState,
    caller: Caller,
    Path(id): Path<AttachmentId>,
    JsonBody(NewAttachment { length }): JsonBody<NewAttachment>,
) -> Result<Json<StoredAttachment>, Problem> {
    Ok(Json(service.call_partition(caller, attachment::create_attachment(id, length)).await?))
}

/// Stores one chunk durably, unless it is stored already.
#[utoipa::path(put, path = "/v1/attachments/{id}/chunks/{index}",
    params(("id" = AttachmentId, Path), ("index" = u32, Path, maximum = 16383)),
    request_body(content = Chunk, content_type = "application/octet-stream"),
    responses((status = OK, body = StoredAttachment)))]
async fn put_chunk(
    service: ServiceState,
    caller: Caller,
    Path((id, index)): Path<(AttachmentId, u32)>,
    body: Result<Bytes, BytesRejection>,
) -> Result<Json<StoredAttachment>, Problem> {
    let call = attachment::put_chunk(id, index, body.map_err(JsonRejection::from)?.into());
    Ok(Json(service.call_partition(caller, call).await?))
}

/// Deletes an attachment, if it exists.
#[utoipa::path(delete, path = "/v1/attachments/{id}", params(("id" = AttachmentId, Path)),
    responses((status = NO_CONTENT)))]
async fn delete_attachment(
    service: ServiceState,
    caller: Caller,
    Path(id): Path<AttachmentId>,
) -> UpdateResult {
    service.call_partition(caller, attachment::delete_attachment(id)).await?;
    Ok(NoContent)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct ListQuery {
    /// The last id of the previous page.
    after: Option<AttachmentId>,
}

/// One page of the account's attachments.
#[derive(Serialize, ToSchema)]
struct AttachmentPage {
    /// In the order of their ids; empty at the end.
    attachments: Vec<StoredAttachment>,
}

/// Lists the account's attachments.
#[utoipa::path(get, path = "/v1/attachments", params(ListQuery),
    responses((status = OK, body = AttachmentPage)))]
async fn list_attachments(
    service: ServiceState,
    caller: Caller,
    Query(ListQuery { after }): Query<ListQuery>,
) -> Result<Json<AttachmentPage>, Problem> {
    let attachments = service.call_partition(caller, attachment::list_attachments(after)).await?;
    Ok(Json(AttachmentPage { attachments }))
}

/// Gets one chunk of any account's attachment, through this relay.
#[utoipa::path(get, path = "/v1/accounts/{account}/attachments/{id}/chunks/{index}",
    params(("account" = AccountId, Path), ("id" = AttachmentId, Path), ("index" = u32, Path, maximum = 16383)),
    responses((status = OK, body = Chunk, content_type = "application/octet-stream")))]
async fn get_chunk(
    service: ServiceState,
    caller: Caller,
    Path((owner, id, index)): Path<(AccountId, AttachmentId, u32)>,
) -> Result<Bytes, Problem> {
    // The token can outlive the device's revocation, which only the partition knows of.
    service.call_partition(caller, call::get_account()).await?;
    service.rate_limits.check_download(caller)?;
    Ok(service.backend.get_chunk(ChunkQuery { owner, id, index }, Some(caller.account)).await?.0)
}
