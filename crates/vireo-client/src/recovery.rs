//! Recovering the account without the cooperation of its home.

use std::path::Path;

use vireo_protocol::{ApiError, CommittedRoute, Device, DeviceList, RelayId, SecretKey, Timestamp};

use crate::account::{discover_destination, retry_request};
use crate::key_export::prepare_import;
use crate::profile::Profile;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::history::load_cursor;
use crate::profile::properties::Location;
use crate::session::Federation;
use crate::{Client, ProgressCallback, Result};

impl Client {
    /// Claims the account for the relay at `relay_url` without the cooperation of its home, with
    /// the devices that this profile last knew.
    ///
    /// Messages that only the old home has are lost. If that home does not answer, the claim takes
    /// effect when its lease ends. Repeating an interrupted call finishes the same recovery, unless
    /// this device has read the new incarnation meanwhile.
    pub async fn recover_at(
        &self,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CommittedRoute> {
        let context = &self.context;
        let account = context.account;
        let list =
            context.profile.read(move |database| load_own_device_list(database, account)).await?;
        let claim = Claim {
            profile: &context.profile,
            federation: &context.federation,
            account_key: context.get_account_key()?,
            device_key: &context.device_key,
            devices: list.record.devices,
        };
        let route = claim.submit(relay_url, invite, on_progress).await?;
        context.session.update_route(route);
        context.maintain_account().await?;
        Ok(route)
    }

    /// Creates a profile in `directory` from an exported key and recovers the account at
    /// `relay_url`, like [`Client::recover_at`]. The new device replaces all others.
    pub async fn recover_from_key(
        directory: impl AsRef<Path>,
        export: &str,
        passphrase: &str,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Self> {
        let (profile, account_key, location) =
            prepare_import(directory.as_ref(), export, passphrase).await?;
        let federation = location.to_federation()?;
        let (account, device_key) = (profile.identity.account, profile.identity.to_device_key());
        let claim = Claim {
            profile: &profile.profile,
            federation: &federation,
            account_key: &account_key,
            device_key: &device_key,
            devices: vec![profile.identity.to_device()],
        };
        let home = claim.submit(relay_url, invite, on_progress).await?.home;
        // After an interrupted call, the home has that call's list, whose version is lower.
        let info =
            retry_request(on_progress, || federation.probe_relay(home, account, &device_key))
                .await?;
        let devices = federation.verify_device_list(account, info.devices)?;
        profile.complete(Location::new(&federation, home, 0), devices).await
    }
}

/// One device's request to recover its account.
struct Claim<'a> {
    profile: &'a Profile,
    federation: &'a Federation,
    account_key: &'a SecretKey,
    device_key: &'a SecretKey,
    devices: Vec<Device>,
}

impl Claim<'_> {
    /// Waits until the relay at `relay_url` serves the account, and returns its route.
    async fn submit(
        self,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<CommittedRoute> {
        let destination = discover_destination(self.federation, relay_url, on_progress).await?;
        let (current, is_recovered) = retry_request(on_progress, || async {
            let account = self.account_key.to_id();
            let route = self.federation.look_up_route(account).await?;
            let route = route.ok_or_else(|| ApiError::new_not_registered(account))?;
            Ok((route, self.is_recovered_at(destination, route).await?))
        })
        .await?;
        if is_recovered {
            return Ok(current);
        }
        // The lost home may have had a later list than this device has seen, which senders cache.
        let version = Timestamp::now().0;
        let devices = DeviceList { account: current.account, version, devices: self.devices };
        let route = current.recover_at(destination);
        let placement =
            self.federation.sign_initial_placement(self.account_key, route, devices, &[]);
        self.federation.place_account(placement, invite, on_progress).await
    }

    /// Returns whether `destination` serves this device an incarnation that it has not read yet.
    /// Another claim would discard the messages of that incarnation.
    async fn is_recovered_at(&self, destination: RelayId, route: CommittedRoute) -> Result<bool> {
        let cursor = self.profile.read(load_cursor).await?;
        if route.home != destination || route.incarnation <= cursor.incarnation {
            return Ok(false);
        }
        match self.federation.probe_relay(destination, route.account, self.device_key).await {
            Err(error) if error.is_retryable() => Err(error),
            result => Ok(result.is_ok()),
        }
    }
}
