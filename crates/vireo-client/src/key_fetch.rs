//! Fetching a recipient's device list and prekeys.

use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};
use vireo_protocol::{AccountId, DeviceId, DeviceList, ErrorCode, KeyQuery, Prekey, Signed};

use crate::context::Context;
use crate::profile::outbox::RowId;
use crate::{Error, Result};

pub(crate) struct KeyFetch {
    pub query: KeyQuery,
    /// Whether the profile has keys to go on with if the recipient's home does not answer.
    pub is_optional: bool,
    /// The newest row that waits for the keys.
    pub last_row_id: RowId,
}

#[derive(Clone, Default)]
pub(crate) struct FetchedKeys {
    /// The account is unregistered or closed.
    pub is_absent: bool,
    /// `None` if an optional fetch got no answer.
    pub devices: Option<Signed<DeviceList>>,
    pub claimed_devices: Vec<DeviceId>,
    pub prekeys: Vec<Prekey>,
}

/// Retries until it succeeds, and calls `on_failure` if the first attempt fails.
///
/// Queries for an unreachable relay must not delay others, and a device does not know a recipient's
/// relay. So queries with fewer failures go first, and among them those for the newest messages.
pub(crate) async fn fetch_keys(
    context: &Context,
    fetch: &KeyFetch,
    on_failure: impl Fn(),
) -> FetchedKeys {
    let mut failure_count = 0;
    loop {
        let permit = context.key_queries.acquire((failure_count, -fetch.last_row_id)).await;
        let started_at = Instant::now();
        let error = match request_keys(context, &fetch.query).await {
            Ok(keys) => return keys,
            Err(error) => error,
        };
        if failure_count == 0 {
            tracing::warn!(account = %fetch.query.account, %error, "retrying a fetch of keys");
            on_failure();
        }
        let delay = sleep(context.federation.options().compute_retry_delay(failure_count, &error));
        sleep_until(started_at + MIN_FAILED_QUERY_TIME).await;
        drop(permit);
        delay.await;
        failure_count += 1;
    }
}

/// Makes one attempt, which claims no prekey.
pub(crate) async fn fetch_device_list(
    context: &Context,
    account: AccountId,
) -> Result<FetchedKeys> {
    request_keys(context, &KeyQuery { account, claim_devices: Vec::new() }).await
}

async fn request_keys(context: &Context, query: &KeyQuery) -> Result<FetchedKeys> {
    let bundle = match context.session.get_keys_once(query.clone()).await {
        Err(error)
            if error.is_refusal(ErrorCode::AccountNotFound)
                || error.is_refusal(ErrorCode::AccountClosed) =>
        {
            return Ok(FetchedKeys { is_absent: true, ..FetchedKeys::default() });
        }
        result => result?,
    };
    let devices = context.federation.verify_device_list(query.account, bundle.devices)?;
    devices.validate().map_err(|error| Error::RelayMisbehaved(error.detail))?;
    let prekeys = context.federation.verify_record(bundle.prekeys)?;
    let claimed_devices = query.claim_devices.clone();
    if prekeys.is_empty()
        && devices.iter_active().all(|device| claimed_devices.contains(&device.id))
    {
        return Err(Error::Unreachable(format!("{} has not published prekeys", query.account)));
    }
    let prekeys = prekeys.into_iter().map(|prekey| prekey.record).collect();
    Ok(FetchedKeys { is_absent: false, devices: Some(devices), claimed_devices, prekeys })
}

/// Below the 128 unanswered key queries at which a home stops reading the connection.
pub(crate) const MAX_CONCURRENT_QUERIES: usize = 96;
/// Keeps failing queries below a home's default limit of 500 a second.
const MIN_FAILED_QUERY_TIME: Duration = Duration::from_millis(250);
