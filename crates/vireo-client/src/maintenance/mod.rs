//! Keeps prekeys, revocations, settings, the standby policy and the stored location current.

mod addresses;
mod approvals;
pub(crate) mod devices;
mod expiry;
pub mod forwarders;
mod home_changes;
pub(crate) mod recorded_devices;
pub(crate) mod recorded_settings;
mod route_check;
mod settings;
pub(crate) mod standby;
pub(crate) mod tag_keys;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountInfo, AccountRequest, Cursor};

use crate::Result;
use crate::context::Context;
use crate::crypto::fallback::{
    HomeState, is_fallback_upload_due, record_publication, rotate_fallback_key,
};
use crate::crypto::prekey_retention::collect_one_time_keys;
use crate::crypto::prekeys::{create_prekey_upload, raise_upload_sequence};
use crate::platform::time::{interval, timeout};
use crate::profile::outbox::delete_finished_rows;
use crate::profile::properties::Property;

impl Context {
    /// Maintains the account after each login and periodically.
    pub async fn run_maintenance(self: Arc<Self>) {
        let mut state = self.session.state().clone();
        let mut collection_timer = interval(COLLECTION_INTERVAL);
        let mut last_login = None;
        loop {
            let new_login = async {
                let is_new =
                    state.wait_for(|state| state.login.is_some() && state.login != last_login);
                drop(timeout(MAINTENANCE_INTERVAL, is_new).await);
            };
            let result = tokio::select! {
                () = new_login => {
                    last_login = state.borrow().login.clone();
                    self.maintain_account().await
                }
                _ = collection_timer.tick() => self.collect_outbox().await,
            };
            if let Err(error) = result {
                tracing::warn!(%error, "account maintenance failed");
            }
        }
    }

    pub async fn maintain_account(&self) -> Result<()> {
        self.run_pass(&mut *self.is_maintained.lock().await).await.map(drop)
    }

    /// Runs a pass unless one has succeeded.
    pub async fn maintain_account_once(&self) -> Result<()> {
        let mut is_maintained = self.is_maintained.lock().await;
        if !*is_maintained {
            self.run_pass(&mut is_maintained).await?;
        }
        Ok(())
    }

    async fn run_pass(&self, is_maintained: &mut bool) -> Result<()> {
        *is_maintained = false;
        let info = self.fetch_account().await?;
        self.store_location().await?;
        self.report_home_change(*info.route).await?;
        let (history, keys, settings) = tokio::join!(
            self.hide_history(info.route.incarnation),
            self.maintain_keys(&info),
            self.maintain_settings(*info.route)
        );
        settings.and(keys).and(history)?;
        *is_maintained = true;
        Ok(())
    }

    /// Has the home hide the read entries from later devices, once in each incarnation.
    async fn hide_history(&self, incarnation: u64) -> Result<()> {
        let hidden = self.profile.read(HiddenIncarnation::load).await?;
        if hidden.is_some_and(|hidden| hidden.0 == incarnation) {
            return Ok(());
        }
        self.session.update_account(AccountRequest::HideHistory).await?;
        self.profile.write(move |database| HiddenIncarnation(incarnation).store(database)).await
    }

    async fn maintain_keys(&self, info: &AccountInfo) -> Result<()> {
        if info.closed {
            return Ok(());
        }
        self.refill_prekeys(info).await?;
        self.repeat_revocations(info).await?;
        self.raise_list_version(info).await?;
        self.maintain_identity_key(info).await?;
        self.finish_approvals(info).await?;
        self.update_addresses(|_| Ok(())).await?;
        self.report_missed_changes(info).await
    }

    async fn collect_outbox(&self) -> Result<()> {
        let now = self.session.wait_for_relay_time().await?;
        self.profile.write(move |database| delete_finished_rows(database, now)).await
    }

    async fn refill_prekeys(&self, info: &AccountInfo) -> Result<()> {
        let mut missing_count = TARGET_PREKEY_COUNT.saturating_sub(info.prekey_count as usize);
        let home = HomeState {
            now: self.session.wait_for_relay_time().await?,
            timeline_end: Cursor {
                incarnation: info.route.incarnation,
                position: info.last_position,
            },
            delivery_window: self.federation.info().delivery_window(),
        };
        if missing_count >= MIN_REFILL_COUNT {
            let device = self.device_key.to_id();
            let collect = move |database: &_| collect_one_time_keys(database, device, home);
            missing_count = missing_count.min(self.profile.write(collect).await?);
        }
        if info.has_fallback_prekey
            && missing_count < MIN_REFILL_COUNT
            && !self.profile.read(move |database| is_fallback_upload_due(database, home)).await?
        {
            return Ok(());
        }
        let (federation, device_key) = (self.federation.id(), self.device_key.clone());
        let upload = self.profile.write(move |database| {
            rotate_fallback_key(database, device_key.to_id(), home)?;
            raise_upload_sequence(database, home.now)?;
            create_prekey_upload(database, federation, &device_key, missing_count)
        });
        let upload = upload.await?;
        self.session.update_account(AccountRequest::AddPrekeys(upload.clone())).await?;
        let now = self.session.wait_for_relay_time().await?;
        self.profile.write(move |database| record_publication(database, &upload, now)).await
    }
}

#[derive(Serialize, Deserialize)]
struct HiddenIncarnation(u64);

impl Property for HiddenIncarnation {
    const NAME: &'static str = "hidden_incarnation";
}

const TARGET_PREKEY_COUNT: usize = 100;
const MIN_REFILL_COUNT: usize = TARGET_PREKEY_COUNT / 4;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(120);
const COLLECTION_INTERVAL: Duration = Duration::from_secs(3600);
