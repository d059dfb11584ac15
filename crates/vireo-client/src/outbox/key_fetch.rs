//! Fetching a recipient's device list and prekeys.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use vireo_protocol::{DeviceId, DeviceList, ErrorCode, KeyQuery, Prekey, Signed};

use crate::client::Context;
use crate::{Error, Result};

pub(super) struct KeyFetch {
    pub query: KeyQuery,
    /// Whether the profile has keys to go on with if the recipient's home does not answer.
    pub is_optional: bool,
}

#[derive(Clone, Default)]
pub(super) struct FetchedKeys {
    /// The account is unregistered or closed.
    pub is_absent: bool,
    /// `None` if an optional fetch got no answer.
    pub devices: Option<Signed<DeviceList>>,
    pub claimed_devices: Vec<DeviceId>,
    pub prekeys: Vec<Prekey>,
}

/// Retries a required fetch until it succeeds, and calls `on_failure` if the first attempt fails.
pub(super) async fn fetch_keys(
    context: &Context,
    fetch: KeyFetch,
    on_failure: impl Fn(),
) -> FetchedKeys {
    let KeyFetch { query, is_optional } = fetch;
    let request = retry_request(context, &query, on_failure);
    if !is_optional {
        return request.await;
    }
    let result = timeout(OPTIONAL_FETCH_TIMEOUT, request).await;
    result.unwrap_or(FetchedKeys { claimed_devices: query.claim_devices, ..FetchedKeys::default() })
}

async fn retry_request(context: &Context, query: &KeyQuery, on_failure: impl Fn()) -> FetchedKeys {
    let mut failure_count = 0;
    loop {
        match request_keys(context, query).await {
            Ok(keys) => return keys,
            Err(error) => {
                if failure_count == 0 {
                    tracing::warn!(account = %query.account, %error, "retrying a fetch of keys");
                    on_failure();
                }
                sleep(context.federation.options().compute_retry_delay(failure_count, &error))
                    .await;
                failure_count += 1;
            }
        }
    }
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

const OPTIONAL_FETCH_TIMEOUT: Duration = Duration::from_millis(1500);
