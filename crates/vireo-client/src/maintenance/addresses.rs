//! Keeps the own address known to this device and to the directory, and the pins to the other devices.

use std::sync::Arc;
use std::time::Duration;

use crate::platform::time::sleep;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AddressBinding, Timestamp};

use crate::Result;
use crate::addresses::{Origin, UnknownOwnAddress, find_binding, pin_binding, share_addresses};
use crate::context::Context;
use crate::profile::properties::Property;

impl Context {
    /// Applies `update`, and then sends the account's other devices what they lack.
    pub async fn update_addresses<T: Send + 'static>(
        &self,
        update: impl FnOnce(&Connection) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let own = self.to_recipient();
        let write = move |database: &_| Ok((update(database)?, share_addresses(database, own)?));
        let (result, has_queued_rows) = self.profile.write(write).await?;
        if has_queued_rows {
            self.outbox_wakeup.notify_one();
        }
        Ok(result)
    }

    /// Returns the account's binding. A profile from an exported key first asks the directory, in one attempt.
    pub async fn get_own_binding(&self) -> Result<Option<AddressBinding>> {
        let account = self.account;
        let load = self.profile.read(move |database| {
            Ok((find_binding(database, account)?, UnknownOwnAddress::load(database)?))
        });
        let (stored, unknown) = load.await?;
        let (None, Some(UnknownOwnAddress), Some(key)) = (&stored, unknown, &self.account_key)
        else {
            return Ok(stored);
        };
        let binding = self.federation.fetch_own_binding(key).await?;
        self.update_addresses(move |database| {
            if let Some(binding) = &binding {
                pin_binding(database, account, binding, Origin::Lookup)?;
            }
            UnknownOwnAddress::delete(database).map(|()| binding)
        })
        .await
    }

    /// Repairs a restored directory to which the relay that granted the address does not report.
    pub async fn run_address_presentations(self: Arc<Self>) {
        loop {
            if let Err(error) = self.present_address_if_due().await {
                tracing::debug!(%error, "cannot present the address to the directory");
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn present_address_if_due(&self) -> Result<()> {
        let Some(binding) = self.get_own_binding().await? else { return Ok(()) };
        let now = self.session.wait_for_relay_time().await?;
        let last = self.profile.read(LastPresentation::load).await?;
        if last.is_some_and(|LastPresentation(time)| (time..time + REPEAT_INTERVAL).contains(&now))
        {
            return Ok(());
        }
        self.federation.present_binding(binding).await?;
        self.profile.write(move |database| LastPresentation(now).store(database)).await
    }
}

#[derive(Serialize, Deserialize)]
struct LastPresentation(Timestamp);

impl Property for LastPresentation {
    const NAME: &'static str = "address_presentation";
}

const REPEAT_INTERVAL: Duration = Duration::from_hours(24);
const RETRY_INTERVAL: Duration = Duration::from_mins(10);
