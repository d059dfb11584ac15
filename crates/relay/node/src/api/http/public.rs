//! The operations that need no token.

use axum::Json;
use axum::response::NoContent;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;
use vireo_protocol::{
    AccountId, ApiError, CommittedRoute, Cursor, ErrorCode, FleetRecord, InitialSettings, Login,
    Nonce, Placement, PlacementStatus, ReadTimeline, Receipt, RelayDescriptor, RelayId, RelayInfo,
    Signed, Timestamp, call,
};

use super::extract::{JsonBody, Path};
use super::{Problem, Routes, ServiceState};
use crate::api::login::TOKEN_LIFETIME;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_info))
        .routes(routes!(get_fleet))
        .routes(routes!(sample_relays))
        .routes(routes!(get_relay))
        .routes(routes!(get_route))
        .routes(routes!(place_account))
        .routes(routes!(create_challenge))
        .routes(routes!(log_in))
        .routes(routes!(present_receipt))
}

/// Describes this relay, its federation and its clock.
#[utoipa::path(get, path = "/v1/info", security(()), responses((status = OK, body = RelayInfo)))]
async fn get_info(service: ServiceState) -> Result<Json<RelayInfo>, Problem> {
    Ok(Json(service.backend.get_info()?))
}

/// Gets the record of the fleet of which this relay is a cell.
#[utoipa::path(get, path = "/v1/fleet", security(()),
    responses((status = OK, body = Signed<FleetRecord>)))]
async fn get_fleet(service: ServiceState) -> Result<Json<Signed<FleetRecord>>, Problem> {
    let create_error = || ApiError::new(ErrorCode::NotFound, "this relay is not a cell of a fleet");
    Ok(Json(service.backend.get_fleet().ok_or_else(create_error)?))
}

/// Descriptors of other relays.
#[derive(Serialize, ToSchema)]
struct RelaySample {
    relays: Vec<Signed<RelayDescriptor>>,
}

/// Lists up to 16 other relays, drawn at random, as standby destinations.
#[utoipa::path(get, path = "/v1/relays", security(()),
    responses((status = OK, body = RelaySample)))]
async fn sample_relays(service: ServiceState) -> Json<RelaySample> {
    Json(RelaySample { relays: service.sample_relays().await })
}

/// Gets the addresses of any relay of the federation.
#[utoipa::path(get, path = "/v1/relays/{relay}", security(()), params(("relay" = RelayId, Path)),
    responses((status = OK, body = Signed<RelayDescriptor>)))]
async fn get_relay(
    service: ServiceState,
    Path(relay): Path<RelayId>,
) -> Result<Json<Signed<RelayDescriptor>>, Problem> {
    Ok(Json(service.get_descriptor(relay).await?))
}

/// Gets the current route of any account from the directory.
#[utoipa::path(get, path = "/v1/routes/{account}", security(()),
    params(("account" = AccountId, Path)), responses((status = OK, body = CommittedRoute)))]
async fn get_route(
    service: ServiceState,
    Path(account): Path<AccountId>,
) -> Result<Json<CommittedRoute>, Problem> {
    Ok(Json(service.get_route(account).await?))
}

/// A request that this relay become an account's home.
#[derive(Deserialize, ToSchema)]
struct PlacementRequest {
    placement: Placement,
    /// An invite code, if the relay requires one.
    invite: Option<String>,
    /// For a recovery, the settings that apply from its first moment.
    settings: Option<Signed<InitialSettings>>,
}

/// Registers, moves or recovers an account.
///
/// Repeat the request until the status is `complete`.
#[utoipa::path(post, path = "/v1/placements", security(()), request_body = PlacementRequest,
    responses((status = OK, body = PlacementStatus)))]
async fn place_account(
    service: ServiceState,
    client: axum::Extension<crate::api::listener::Client>,
    JsonBody(request): JsonBody<PlacementRequest>,
) -> Result<Json<PlacementStatus>, Problem> {
    service.check_registration(client.address, &request.placement)?;
    Ok(Json(
        service
            .place_account(request.placement, request.settings, request.invite.as_deref())
            .await?,
    ))
}

/// A challenge for one login within 60 seconds.
#[derive(Serialize, ToSchema)]
struct Challenge {
    nonce: Nonce,
}

/// Creates the challenge for a login.
#[utoipa::path(post, path = "/v1/challenges", security(()),
    responses((status = OK, body = Challenge)))]
async fn create_challenge(service: ServiceState) -> Json<Challenge> {
    Json(Challenge { nonce: service.authenticator.create_challenge() })
}

/// The result of a login.
#[derive(Serialize, ToSchema)]
struct LoginResult {
    /// The value for `Authorization: Bearer`.
    token: String,
    expires_at: Timestamp,
    /// A receipt to keep and to present before the next login; null if the relay has none yet.
    receipt: Option<Signed<Receipt>>,
}

/// Exchanges a signed challenge for a bearer token.
#[utoipa::path(post, path = "/v1/logins", security(()), request_body = Signed<Login>,
    responses((status = OK, body = LoginResult)))]
async fn log_in(
    service: ServiceState,
    JsonBody(login): JsonBody<Signed<Login>>,
) -> Result<Json<LoginResult>, Problem> {
    let authenticator = &service.authenticator;
    let caller =
        authenticator.verify_login(&login, authenticator.consume_challenge(login.nonce)).await?;
    if let Err(refusal) = service.call_partition(caller, call::get_account()).await {
        // A former home admits the devices for which it keeps an archived timeline.
        let after = Cursor { incarnation: 0, position: 0 };
        let read = call::read_timeline(ReadTimeline { after, limit: 1, archived: true });
        service.call_partition(caller, read).await.map_err(|_| refusal)?;
    }
    let expires_at = service.backend.get_time()? + TOKEN_LIFETIME;
    let token = authenticator.create_token(caller, expires_at);
    Ok(Json(LoginResult { token, expires_at, receipt: service.backend.get_receipt() }))
}

/// Presents a receipt that this relay issued, which exposes a rollback of its storage.
#[utoipa::path(post, path = "/v1/receipts", security(()), request_body = Signed<Receipt>,
    responses((status = NO_CONTENT)))]
async fn present_receipt(
    service: ServiceState,
    JsonBody(receipt): JsonBody<Signed<Receipt>>,
) -> Result<NoContent, Problem> {
    service.check_receipt(receipt)?;
    Ok(NoContent)
}
