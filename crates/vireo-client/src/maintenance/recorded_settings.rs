//! Decides when a device exchanges the settings record with the directory.

use std::time::Duration;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{Digest, Signed, StandbyPolicy, encode};

use crate::Result;
use crate::context::Context;
use crate::context::record_exchange::RecordExchange;
use crate::context::settings_fetch::read_home_time;
use crate::payload::notice::HomeTime;
use crate::platform::time::sleep;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::properties::Property;
use crate::settings_record::SettingsRecord;

/// The last exchange of any process.
#[derive(Serialize, Deserialize)]
struct LastExchange {
    started_at: HomeTime,
    /// Counts an exchange from its start, because its process may end first.
    failure_count: u32,
    /// Of the record and the device list that the directory has.
    digest: Option<Digest>,
}

impl Property for LastExchange {
    const NAME: &'static str = "settings_exchange";
}

impl Context {
    /// Gives the directory the changes that it lacks, and a record for each active device.
    pub async fn record_settings(&self) -> Result<()> {
        if self.has_unrecorded_settings().await? {
            self.exchange_record(MAX_RETRY_DELAY, |_| ()).await?;
        }
        Ok(())
    }

    /// Like [`Self::record_settings`], and waits for the directory's rate limit.
    pub async fn flush_settings(&self) -> Result<()> {
        let _guard = self.is_maintained.lock().await;
        while self.has_unrecorded_settings().await?
            && let (_, delay) = self.load_retry_delay(MAX_RETRY_DELAY).await?
            && delay <= MIN_RETRY_DELAY
        {
            sleep(delay).await;
            self.exchange_record(MIN_RETRY_DELAY, |_| ()).await?;
        }
        Ok(())
    }

    /// Returns the result of [`RecordExchange::update_record`], or `None` after a failure. It then makes no attempt
    /// for an increasing delay of at most `max_delay`.
    pub async fn exchange_record(
        &self,
        max_delay: Duration,
        update: impl Fn(&mut SettingsRecord),
    ) -> Result<Option<(SettingsRecord, bool)>> {
        let (next, delay) = self.load_retry_delay(max_delay).await?;
        if !delay.is_zero() {
            return Ok(None);
        }
        let (account, started_at) = (self.account, next.started_at);
        self.profile.write(move |database| next.store(database)).await?;
        let list =
            self.profile.read(move |database| load_own_device_list(database, account)).await?;
        let exchange = RecordExchange {
            directory: self.federation.connect_to_directory(&self.get_location().federation),
            profile: &self.profile,
            federation: self.federation.id(),
            account,
            key: self.account_key.as_ref().unwrap_or(&self.device_key),
        };
        let (record, is_shared) = match exchange.update_record(update).await {
            Ok(result) => result,
            Err(error) => {
                tracing::warn!(%error, "the directory has not recorded the blocks and standby preferences yet");
                return Ok(None);
            }
        };
        let store = self.profile.write(move |database| {
            let digest = Some(compute_digest(&record, list.version));
            LastExchange { started_at, failure_count: 0, digest }.store(database)?;
            record.queue_report(database, account, started_at.incarnation, is_shared)?;
            Ok(Some((record, is_shared)))
        });
        store.await.inspect(|_| self.outbox_wakeup.notify_one())
    }

    /// Returns the state for an exchange that starts now, and the time until one may start.
    async fn load_retry_delay(&self, max_delay: Duration) -> Result<(LastExchange, Duration)> {
        let now = read_home_time(&self.session).await?;
        let last = self.profile.read(LastExchange::load).await?.filter(|last| {
            last.started_at.incarnation == now.incarnation && last.started_at <= now
        });
        let (failure_count, elapsed) = last.map_or((0, Duration::ZERO), |last| {
            (last.failure_count, now.timestamp.duration_since(last.started_at.timestamp))
        });
        let delay =
            failure_count.checked_sub(IMMEDIATE_ATTEMPT_COUNT).map_or(Duration::ZERO, |exponent| {
                max_delay.min(MIN_RETRY_DELAY * 4_u32.saturating_pow(exponent))
            });
        let next = LastExchange { started_at: now, failure_count: failure_count + 1, digest: None };
        Ok((next, delay.saturating_sub(elapsed)))
    }

    pub(super) async fn has_unrecorded_settings(&self) -> Result<bool> {
        let (account, now) = (self.account, self.session.wait_for_relay_time().await?);
        let check = move |database: &Connection| {
            let mut record = SettingsRecord::load(database)?.unwrap_or_default();
            Signed::<StandbyPolicy>::load(database)?
                .inspect(|policy| record.observe_policy(policy));
            let digest = compute_digest(&record, load_own_device_list(database, account)?.version);
            let is_recorded = LastExchange::load(database)?.is_some_and(|last| {
                last.digest == Some(digest) && now < last.started_at.timestamp + REPEAT_INTERVAL
            });
            Ok(record.has_changes() && !is_recorded)
        };
        self.profile.read(check).await
    }
}

fn compute_digest(record: &SettingsRecord, list_version: u64) -> Digest {
    Digest::compute(&[&encode(&(record, list_version))])
}

const IMMEDIATE_ATTEMPT_COUNT: u32 = 3;
/// The directory accepts one write of an account in this time.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// For a change or a query that the user has just made.
pub(crate) const MAX_CALL_RETRY_DELAY: Duration = Duration::from_secs(10);
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_mins(20);
/// Repairs the record after a restore of the directory.
const REPEAT_INTERVAL: Duration = Duration::from_hours(24);
