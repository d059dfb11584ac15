//! Finds relays and verifies what they say about an account, without a profile.

use vireo_protocol::{
    AccountId, AccountInfo, CommittedRoute, DeviceList, PlacementStatus, RelayId, RouteRank,
    SecretKey, Signed,
};

use crate::session::{DeviceConfig, DeviceSession, Federation, RelayUrl, SessionOptions};
use crate::{Error, Result};

/// Gets each intermediate status of a registration, move or recovery, and each retried error.
pub type ProgressCallback<'a> = &'a (dyn Fn(Result<PlacementStatus>) + Sync);

/// Starts a session with the account key as its device key. It logs in whatever the device list says.
pub(crate) fn start_account_key_session(
    federation: &Federation,
    account_key: &SecretKey,
    home: RelayId,
    route_rank: RouteRank,
) -> DeviceSession {
    let config = DeviceConfig::new(account_key.to_id(), account_key.clone(), home, route_rank);
    DeviceSession::start(federation, config)
}

/// Checks that the route and the device list in `info` are those of `account`, and returns the list.
pub(crate) fn verify_account(
    federation: &Federation,
    account: AccountId,
    info: &AccountInfo,
) -> Result<Signed<DeviceList>> {
    verify_route(federation, account, info.route)?;
    federation.verify_device_list(account, info.devices.clone())
}

pub(crate) fn verify_route(
    federation: &Federation,
    account: AccountId,
    route: CommittedRoute,
) -> Result<CommittedRoute> {
    if route.account != account {
        let detail = format!("got the route of {}, expected that of {account}", route.account);
        return Err(Error::RelayMisbehaved(detail));
    }
    federation.verify_record(route)
}

pub(crate) async fn discover_federation(
    url: &RelayUrl,
    options: &SessionOptions,
    on_progress: ProgressCallback<'_>,
) -> Result<(Federation, RelayId)> {
    options
        .retry_request(|| Federation::discover(url, options.clone()), report_retries(on_progress))
        .await
}

pub(crate) async fn discover_destination(
    federation: &Federation,
    relay_url: &str,
    on_progress: ProgressCallback<'_>,
) -> Result<RelayId> {
    let url = relay_url.parse()?;
    federation
        .options()
        .retry_request(|| federation.discover_relay(&url), report_retries(on_progress))
        .await
}

/// Returns the predicate that retries each retryable error and passes it to `on_progress`.
pub(crate) fn report_retries(on_progress: ProgressCallback<'_>) -> impl Fn(&Error) -> bool {
    move |error| {
        if error.is_retryable() {
            on_progress(Err(error.clone()));
        }
        error.is_retryable()
    }
}
