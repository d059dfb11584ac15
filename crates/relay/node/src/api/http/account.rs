//! The operations on the settings and keys of accounts.

use axum::Json;
use axum::response::NoContent;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;
use vireo_protocol::{
    AccountId, AccountInfo, AccountRequest, DeviceList, KeyBundle, KeyQuery, PrekeyUpload,
    PushSubscription, Report, Route, SettingsPage, SettingsQuery, Signed, StandbyPolicy, call,
};

use super::extract::{JsonBody, Path, Query};
use super::{Problem, Routes, ServiceState};
use crate::api::login::Caller;

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_account))
        .routes(routes!(get_settings))
        .routes(routes!(close_account))
        .routes(routes!(set_devices))
        .routes(routes!(add_prekeys))
        .routes(routes!(get_standby_policy, set_standby_policy))
        .routes(routes!(set_standby_routes))
        .routes(routes!(block_sender, unblock_sender))
        .routes(routes!(report_sender))
        .routes(routes!(set_push_subscription, remove_push_subscription))
        .routes(routes!(query_keys))
}

pub(super) type UpdateResult = Result<NoContent, Problem>;

pub(super) async fn update_account(
    service: ServiceState,
    caller: Caller,
    request: AccountRequest,
) -> UpdateResult {
    service.call_partition(caller, call::update_account(request)).await?;
    Ok(NoContent)
}

/// Describes the account.
#[utoipa::path(get, path = "/v1/account", responses((status = OK, body = AccountInfo)))]
async fn get_account(service: ServiceState, caller: Caller) -> Result<Json<AccountInfo>, Problem> {
    Ok(Json(*service.call_partition(caller, call::get_account()).await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SettingsParameters {
    /// The last blocked sender of the previous page.
    #[param(inline)]
    after: Option<AccountId>,
}

/// Gets one page of the blocked senders, with the push subscriptions and the closure.
#[utoipa::path(get, path = "/v1/account/settings", params(SettingsParameters),
    responses((status = OK, body = SettingsPage)))]
async fn get_settings(
    service: ServiceState,
    caller: Caller,
    Query(SettingsParameters { after }): Query<SettingsParameters>,
) -> Result<Json<SettingsPage>, Problem> {
    let request = call::get_settings(SettingsQuery { after, known_digest: None });
    Ok(Json(service.call_partition(caller, request).await?))
}

/// Closes the account permanently. Its timeline stays readable.
///
/// The token must be from a login with the account key.
#[utoipa::path(post, path = "/v1/account/closure", responses((status = NO_CONTENT)))]
async fn close_account(service: ServiceState, caller: Caller) -> UpdateResult {
    update_account(service, caller, AccountRequest::CloseAccount).await
}

/// Replaces the device list with a higher version.
#[utoipa::path(put, path = "/v1/account/devices", request_body = Signed<DeviceList>,
    responses((status = NO_CONTENT)))]
async fn set_devices(
    service: ServiceState,
    caller: Caller,
    JsonBody(devices): JsonBody<Signed<DeviceList>>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::SetDevices(devices)).await
}

/// Stores prekeys of this device.
#[utoipa::path(post, path = "/v1/account/prekeys", request_body = PrekeyUpload,
    responses((status = NO_CONTENT)))]
async fn add_prekeys(
    service: ServiceState,
    caller: Caller,
    JsonBody(upload): JsonBody<PrekeyUpload>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::AddPrekeys(upload)).await
}

/// The answer to a request for the standby policy.
#[derive(Serialize, ToSchema)]
struct StoredStandbyPolicy {
    /// The last stored policy, which may be for another route version.
    policy: Option<Signed<StandbyPolicy>>,
}

/// Gets the standby policy.
#[utoipa::path(get, path = "/v1/account/standby-policy",
    responses((status = OK, body = StoredStandbyPolicy)))]
async fn get_standby_policy(
    service: ServiceState,
    caller: Caller,
) -> Result<Json<StoredStandbyPolicy>, Problem> {
    let policy = service.call_partition(caller, call::get_standby_policy()).await?;
    Ok(Json(StoredStandbyPolicy { policy }))
}

/// Stores the standby policy of the current or the next route version.
#[utoipa::path(put, path = "/v1/account/standby-policy", request_body = Signed<StandbyPolicy>,
    responses((status = NO_CONTENT)))]
async fn set_standby_policy(
    service: ServiceState,
    caller: Caller,
    JsonBody(policy): JsonBody<Signed<StandbyPolicy>>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::SetStandbyPolicy(policy)).await
}

/// Standby routes for the version after the current route.
#[derive(Deserialize, ToSchema)]
struct StandbyRoutes {
    #[schema(max_items = 3)]
    routes: Vec<Signed<Route>>,
}

/// Replaces the standby routes.
#[utoipa::path(put, path = "/v1/account/standby-routes", request_body = StandbyRoutes,
    responses((status = NO_CONTENT)))]
async fn set_standby_routes(
    service: ServiceState,
    caller: Caller,
    JsonBody(StandbyRoutes { routes }): JsonBody<StandbyRoutes>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::SetStandbyRoutes(routes)).await
}

/// Blocks a sender: its messages expire instead of being appended.
#[utoipa::path(put, path = "/v1/account/blocked/{sender}", params(("sender" = AccountId, Path)),
    responses((status = NO_CONTENT)))]
async fn block_sender(
    service: ServiceState,
    caller: Caller,
    Path(sender): Path<AccountId>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::SetBlocked { sender, blocked: true }).await
}

/// Unblocks a sender.
#[utoipa::path(delete, path = "/v1/account/blocked/{sender}", params(("sender" = AccountId, Path)),
    responses((status = NO_CONTENT)))]
async fn unblock_sender(
    service: ServiceState,
    caller: Caller,
    Path(sender): Path<AccountId>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::SetBlocked { sender, blocked: false }).await
}

/// Reports the sender of a recent message to the operators of both homes.
#[utoipa::path(post, path = "/v1/reports", request_body = Report, responses((status = NO_CONTENT)))]
async fn report_sender(
    service: ServiceState,
    caller: Caller,
    JsonBody(report): JsonBody<Report>,
) -> UpdateResult {
    service.report_sender(caller, report).await?;
    Ok(NoContent)
}

/// Sets the Web Push endpoint that wakes this device while it is offline.
#[utoipa::path(put, path = "/v1/account/push-subscription", request_body = PushSubscription,
    responses((status = NO_CONTENT)))]
async fn set_push_subscription(
    service: ServiceState,
    caller: Caller,
    JsonBody(subscription): JsonBody<PushSubscription>,
) -> UpdateResult {
    update_account(service, caller, AccountRequest::SetPushSubscription(Some(subscription))).await
}

/// Removes this device's Web Push endpoint.
#[utoipa::path(delete, path = "/v1/account/push-subscription", responses((status = NO_CONTENT)))]
async fn remove_push_subscription(service: ServiceState, caller: Caller) -> UpdateResult {
    update_account(service, caller, AccountRequest::SetPushSubscription(None)).await
}

/// Gets the device list of any account of the federation, and consumes prekeys of its devices.
#[utoipa::path(post, path = "/v1/key-queries", request_body = KeyQuery,
    responses((status = OK, body = KeyBundle)))]
async fn query_keys(
    service: ServiceState,
    caller: Caller,
    JsonBody(query): JsonBody<KeyQuery>,
) -> Result<Json<KeyBundle>, Problem> {
    // The token can outlive the device's revocation, which only the partition knows of.
    service.call_partition(caller, call::get_account()).await?;
    service.rate_limits.check_key_query(caller)?;
    Ok(Json(service.backend.get_keys(query).await?))
}
