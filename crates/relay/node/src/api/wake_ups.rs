//! Decides when to wake a device, and coalesces its wake-ups.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use governor::{DefaultDirectRateLimiter, Quota};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;
use url::Url;
use vireo_protocol::{ApiError, ErrorCode, PushSubscription, call};

use crate::api::login::Caller;
use crate::api::service::Service;
use crate::api::web_push::PushError;

/// The devices that have been, or are about to be, woken.
#[derive(Default)]
pub(crate) struct WakeUpQueue {
    state: Mutex<QueueState>,
    device_added: Notify,
}

#[derive(Default)]
struct QueueState {
    /// Each device has a task. The value is set if an entry arrived since the task last took it.
    devices: HashMap<Caller, Option<PushSubscription>>,
    /// The devices whose task has not been started.
    new_devices: Vec<Caller>,
}

impl WakeUpQueue {
    /// Returns false if the queue is full.
    pub(crate) fn request_wake_up(&self, caller: Caller, subscription: PushSubscription) -> bool {
        let mut state = self.state.lock();
        if state.devices.len() >= MAX_DEVICE_COUNT && !state.devices.contains_key(&caller) {
            return false;
        }
        if state.devices.insert(caller, Some(subscription)).is_none() {
            state.new_devices.push(caller);
            self.device_added.notify_one();
        }
        true
    }

    fn has_other_endpoint(&self, caller: Caller, endpoint: &str) -> bool {
        matches!(self.state.lock().devices.get(&caller), Some(Some(next)) if next.endpoint != endpoint)
    }

    /// Returns the pending request of `caller`. If there is none, its task must end.
    fn take_request(&self, caller: Caller) -> Option<PushSubscription> {
        let devices = &mut self.state.lock().devices;
        devices.get_mut(&caller)?.take().or_else(|| devices.remove(&caller)?)
    }
}

/// The hash of each device's endpoint that its push service has reported as expired.
///
/// The subscription stays stored: a removal could delete a replacement that the device has just set.
pub(crate) struct ExpiredEndpoints {
    hashes: Cache<Caller, u64>,
    hasher: RandomState,
}

impl ExpiredEndpoints {
    pub(crate) fn new() -> Self {
        Self { hashes: Cache::new(MAX_DEVICE_COUNT), hasher: RandomState::new() }
    }

    pub(crate) fn remove(&self, caller: Caller) {
        self.hashes.remove(&caller);
    }

    fn insert(&self, caller: Caller, endpoint: &str) {
        self.hashes.insert(caller, self.hasher.hash_one(endpoint));
    }

    fn contains(&self, caller: Caller, endpoint: &str) -> bool {
        self.hashes.get(&caller).is_some_and(|hash| hash == self.hasher.hash_one(endpoint))
    }
}

/// Sends the requested wake-ups until the future is dropped.
pub(crate) async fn send_wake_ups(service: Arc<Service>) {
    let queue = &service.backend.sessions().wake_ups;
    let warnings = Arc::new(DefaultDirectRateLimiter::direct(WARNING_QUOTA));
    let mut tasks = JoinSet::new();
    loop {
        tokio::select! {
            () = queue.device_added.notified() => {}
            Some(_) = tasks.join_next() => {}
        }
        let new_devices = std::mem::take(&mut queue.state.lock().new_devices);
        for caller in new_devices {
            tasks.spawn(wake_device(service.clone(), caller, warnings.clone()));
        }
    }
}

async fn wake_device(
    service: Arc<Service>,
    caller: Caller,
    warnings: Arc<DefaultDirectRateLimiter>,
) {
    let sessions = service.backend.sessions();
    'requests: while let Some(subscription) = sessions.wake_ups.take_request(caller) {
        if service.expired_endpoints.contains(caller, &subscription.endpoint) {
            continue;
        }
        // The connection of a suspended phone can stay open for a minute without being read.
        if sessions.is_subscribed(caller) {
            let result = wait_for_acknowledgement(&service, caller).await;
            if result.unwrap_or_else(|error| error.code == ErrorCode::Unauthorized) {
                continue;
            }
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            let result = service.push_client.send_wake_up(caller.account, &subscription).await;
            if matches!(result, Err(PushError::Expired(_))) {
                service.expired_endpoints.insert(caller, &subscription.endpoint);
            }
            match &result {
                Ok(()) => sessions.metrics.wake_ups.inc(),
                Err(error) => {
                    if warnings.check().is_ok() {
                        let url = Url::parse(&subscription.endpoint).ok();
                        let host = url.as_ref().and_then(Url::host_str);
                        tracing::warn!(host, %error, "wake-up failed");
                    }
                    sessions.metrics.failed_wake_ups.inc()
                }
            };
            let Err(PushError::Transient { retry_after, .. }) = result else {
                sleep(WAKE_UP_INTERVAL).await;
                break;
            };
            for _ in 0..retry_after.as_secs().div_ceil(WAKE_UP_INTERVAL.as_secs()).max(1) {
                sleep(WAKE_UP_INTERVAL).await;
                if sessions.wake_ups.has_other_endpoint(caller, &subscription.endpoint) {
                    continue 'requests;
                }
            }
        }
    }
}

/// Returns whether the device acknowledges the newest entry within one interval.
async fn wait_for_acknowledgement(service: &Service, caller: Caller) -> Result<bool, ApiError> {
    let get_account = || service.call_partition(caller, call::get_account());
    let last_position = get_account().await?.last_position;
    sleep(WAKE_UP_INTERVAL).await;
    Ok(get_account().await?.acknowledged_position >= last_position)
}

/// The minimum time between two wake-ups of a device.
const WAKE_UP_INTERVAL: Duration = Duration::from_secs(5);
const MAX_ATTEMPT_COUNT: usize = 3;
/// Users choose the endpoints, so their failures must not fill the log.
const WARNING_QUOTA: Quota = Quota::per_minute(NonZeroU32::new(6).unwrap());
/// At about 1 KiB for each, this bounds the memory while a push service is slow.
const MAX_DEVICE_COUNT: usize = 100_000;
