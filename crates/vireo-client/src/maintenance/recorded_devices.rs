//! The directory's copy of the device list, which keeps a recovery from reinstating a removed device.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_protocol::Timestamp;
use vireo_protocol::directory::{RecordDeviceList, TypedRequest};

use crate::context::Context;
use crate::device_list::compute_incarnation;
use crate::platform::time::{Instant, sleep};
use crate::profile::device_lists::{load_own_device_list, store_device_list};
use crate::profile::properties::Property;
use crate::{Error, Result};

/// The last list that this device has given to the directory.
#[derive(Serialize, Deserialize)]
struct RecordedList {
    version: u64,
    recorded_at: Timestamp,
}

impl Property for RecordedList {
    const NAME: &'static str = "recorded_device_list";
}

impl Context {
    /// Gives the directory the profile's list if that has removed a device and is not recorded yet.
    /// Stores the list that the directory had, and returns whether there was one.
    pub async fn record_devices(&self) -> Result<bool> {
        self.record_devices_within(RECORD_TIMEOUT).await
    }

    async fn record_devices_within(&self, retry_duration: Duration) -> Result<bool> {
        let (account, now) = (self.account, self.session.wait_for_relay_time().await?);
        let load = self.profile.read(move |database| {
            Ok((load_own_device_list(database, account)?, RecordedList::load(database)?))
        });
        let (list, recorded) = load.await?;
        let version = list.version;
        let has_removal =
            compute_incarnation(version) > 1 || list.devices.iter().any(|device| device.revoked);
        let is_recorded = recorded.is_some_and(|recorded| {
            recorded.version == version && now < recorded.recorded_at + REPEAT_INTERVAL
        });
        if !has_removal || is_recorded || list.devices.len() > RecordDeviceList::MAX_DEVICE_COUNT {
            return Ok(false);
        }
        let previous = self.record_at_directory(RecordDeviceList(list), retry_duration).await?;
        let previous =
            previous.map(|list| self.federation.verify_device_list(account, list)).transpose()?;
        let store = self.profile.write(move |database| {
            previous.iter().try_for_each(|list| store_device_list(database, list))?;
            RecordedList { version, recorded_at: now }.store(database).map(|()| previous.is_some())
        });
        store.await
    }

    /// Also repeats a revocation that the former home accepted while the claim was pending.
    pub async fn record_recovered_devices(&self) -> Result<()> {
        if self.record_devices().await? {
            self.repeat_revocations(&self.fetch_account().await?).await?;
            self.record_devices().await?;
        }
        Ok(())
    }

    /// Repeats `request` for `retry_duration`, on connections that end with the call.
    pub async fn record_at_directory<R: TypedRequest + Clone>(
        &self,
        request: R,
        retry_duration: Duration,
    ) -> Result<R::Output> {
        let (federation, deadline) = (&self.federation, Instant::now() + retry_duration);
        let directory = federation.connect_to_directory(&self.get_location().federation);
        let attempt = || federation.call_directory(directory.execute_request(request.clone()));
        let result = federation.options().retry_request(attempt, |_| Instant::now() < deadline);
        result.await.map_err(|error| {
            Error::Unreachable(format!(
                "the home has made the change, but a recovery can undo it until the directory has recorded it: {error}"
            ))
        })
    }

    /// Repeats what an interrupted call, or a restore of the directory, has left unrecorded.
    pub async fn run_device_records(self: Arc<Self>) {
        let mut retry_duration = RECORD_TIMEOUT;
        loop {
            // Only the first pass retries, so that an outage costs one attempt in each interval.
            let retry_duration = std::mem::take(&mut retry_duration);
            if let Err(error) = self.record_devices_within(retry_duration).await {
                tracing::debug!(%error, "cannot record the device list at the directory");
            }
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Below a command's default timeout, so that its user gets this error.
pub(crate) const RECORD_TIMEOUT: Duration = Duration::from_secs(20);
const REPEAT_INTERVAL: Duration = Duration::from_hours(24);
const RETRY_INTERVAL: Duration = Duration::from_mins(10);
