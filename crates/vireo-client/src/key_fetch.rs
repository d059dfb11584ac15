//! Fetching a recipient's device list and prekeys.

use std::sync::Arc;
use std::time::Duration;

use vireo_protocol::{
    AccountId, DeviceId, DeviceList, ErrorCode, KeyQuery, Prekey, Signed, Timestamp,
};

use crate::context::Context;
use crate::outages::{Outage, compute_outage_delay};
use crate::platform::time::{Instant, sleep, sleep_until, timeout};
use crate::profile::outbox::RowId;
use crate::{Error, Result};

pub(crate) struct KeyFetch {
    pub query: KeyQuery,
    /// Whether the profile has keys to go on with if the recipient's home does not answer.
    pub is_optional: bool,
    /// The newest row that waits for the keys.
    pub last_row_id: RowId,
    /// When the first waiting row started to wait, on the home's clock; `None` for an optional fetch.
    pub waiting_since: Option<Timestamp>,
}

#[derive(Clone, Default)]
pub(crate) struct FetchedKeys {
    /// The account is unregistered or closed, or has had no keys for a delivery window.
    pub is_absent: bool,
    /// `None` if an optional fetch got no answer.
    pub devices: Option<Signed<DeviceList>>,
    pub claimed_devices: Vec<DeviceId>,
    pub prekeys: Vec<Prekey>,
}

/// Retries until it succeeds, or fails after rows have waited for a delivery window. Calls
/// `on_failure` if the first attempt fails.
///
/// Queries for an unreachable relay must not delay others, and a device does not know a recipient's
/// relay. So queries with fewer failures go first, and among them those for the newest messages.
pub(crate) async fn fetch_keys(
    context: &Context,
    fetch: &KeyFetch,
    on_failure: impl Fn(),
) -> FetchedKeys {
    let window = context.federation.info().delivery_window();
    let deadline = fetch.waiting_since.map(|time| time + window);
    let (mut failure_count, mut has_failed) = (0, false);
    let (mut failing_since, mut probe_guard) = (None, None);
    let mut outage: Option<Arc<Outage>> = None;
    loop {
        let permit = context.key_queries.acquire((failure_count, -fetch.last_row_id)).await;
        let started_at = Instant::now();
        let error = match request_keys(context, &fetch.query).await {
            Ok(keys) => {
                outage.inspect(|outage| outage.end_outage());
                return keys;
            }
            Err(error) => error,
        };
        // The state has no login if the failure is that of this device's connection.
        let now = context.get_sender().map(|sender| sender.now);
        let remaining_time = deadline.zip(now).map(|(deadline, now)| deadline.duration_since(now));
        if remaining_time == Some(Duration::ZERO) {
            return FetchedKeys { is_absent: true, ..FetchedKeys::default() };
        }
        // The own home's rate limit says nothing about the recipient.
        if !error.is_refusal(ErrorCode::RateLimited) && !std::mem::replace(&mut has_failed, true) {
            tracing::warn!(account = %fetch.query.account, %error, "retrying a fetch of keys");
            on_failure();
        }
        let mut delay = context.federation.options().compute_retry_delay(failure_count, &error);
        drop(probe_guard.take());
        outage = now.map(|_| context.outages.join_outage(error.to_string()));
        let attempt = async {
            let Some(outage) = &outage else {
                sleep(delay).await;
                return None;
            };
            // This also bounds the attempts if the error changes with each.
            let failing_time = failing_since.get_or_insert_with(Instant::now).elapsed();
            delay = delay.max(compute_outage_delay(failing_time));
            outage.wait_for_attempt(delay).await
        };
        let release_permit = async {
            sleep_until(started_at + MIN_FAILED_QUERY_TIME).await;
            drop(permit);
        };
        let (result, ()) =
            tokio::join!(timeout(remaining_time.unwrap_or(Duration::MAX), attempt), release_permit);
        probe_guard = result.ok().flatten();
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
