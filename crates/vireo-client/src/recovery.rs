//! Recovering the account without the cooperation of its home.

use std::time::Duration;

use tokio::time::timeout;
use vireo_protocol::{ApiError, CommittedRoute, Device, DeviceList, RelayId, SecretKey};

use crate::account::{discover_destination, report_retries};
use crate::devices::compute_first_version;
use crate::key_export::prepare_import;
use crate::profile::Profile;
use crate::profile::device_lists::{
    load_own_device_list, remove_reinstated_devices, store_device_list,
};
use crate::profile::history::load_cursor;
use crate::profile::properties::Location;
use crate::session::{CONNECTION_ROUND_TRIP_COUNT, DeviceConfig, DeviceSession, Federation};
use crate::{Client, ClientOptions, Error, ProgressCallback, Result};

impl Client {
    /// Claims the account for the relay at `relay_url` without the cooperation of its home.
    ///
    /// It keeps the devices that the old home lists or, if that does not answer within 5 s, those
    /// that this profile last knew. Check them afterwards with [`Client::list_devices`].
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
        let claim = Claim {
            profile: &context.profile,
            federation: &context.federation,
            account_key: context.get_account_key()?,
            device_key: &context.device_key,
            sole_device: None,
        };
        let route = claim.submit(relay_url, invite, on_progress).await?;
        context.session.update_route(route);
        context.maintain_account().await?;
        Ok(route)
    }

    /// Creates a profile in `options.directory` from an exported key and recovers the account at
    /// `relay_url`, like [`Client::recover_at`]. The new device replaces all others.
    pub async fn recover_from_key(
        options: impl Into<ClientOptions>,
        export: &str,
        passphrase: &str,
        relay_url: &str,
        invite: Option<String>,
        on_progress: ProgressCallback<'_>,
    ) -> Result<Self> {
        let (profile, account_key, location) =
            prepare_import(options.into(), export, passphrase).await?;
        let federation = location.to_federation(profile.options.clone())?;
        let (account, device_key) = (profile.identity.account, profile.identity.to_device_key());
        let claim = Claim {
            profile: &profile.profile,
            federation: &federation,
            account_key: &account_key,
            device_key: &device_key,
            sole_device: Some(profile.identity.to_device()),
        };
        let home = claim.submit(relay_url, invite, on_progress).await?.home;
        // After an interrupted call, the home has that call's list.
        let info = federation
            .options()
            .retry_request(
                || federation.probe_relay(home, account, &device_key),
                report_retries(on_progress),
            )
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
    /// Replaces all devices of the account.
    sole_device: Option<Device>,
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
        let (current, is_recovered) = self
            .federation
            .options()
            .retry_request(
                || async {
                    let account = self.account_key.to_id();
                    let route = self.federation.look_up_route(account).await?;
                    let route = route.ok_or_else(|| ApiError::new_not_registered(account))?;
                    Ok((route, self.is_recovered_at(destination, route).await?))
                },
                report_retries(on_progress),
            )
            .await?;
        if is_recovered {
            return Ok(current);
        }
        let devices = match self.sole_device {
            Some(device) => vec![device],
            None => self.collect_devices(current).await?,
        };
        let route = current.recover_at(destination);
        let version = compute_first_version(route.incarnation);
        let devices = DeviceList { account: current.account, version, devices };
        let placement =
            self.federation.sign_initial_placement(self.account_key, route, devices, &[]);
        self.federation.place_account(placement, invite, on_progress).await
    }

    /// Returns the newest available list, without any device that is known to be reinstated.
    async fn collect_devices(&self, route: CommittedRoute) -> Result<Vec<Device>> {
        let account = route.account;
        // Unlike a device key, the account key logs in even if this device has been revoked.
        let config =
            DeviceConfig::new(account, self.account_key.clone(), route.home, route.version);
        let session = DeviceSession::start(self.federation, config);
        let login_timeout =
            self.federation.add_round_trips(OLD_HOME_TIMEOUT, CONNECTION_ROUND_TRIP_COUNT);
        let info = timeout(login_timeout, session.wait_for_login()).await.ok().and_then(Result::ok);
        let fetched = info.and_then(|info| {
            self.federation.verify_device_list(account, info.devices.clone()).ok()
        });
        if fetched.is_none() {
            tracing::warn!(
                home = %route.home,
                "the old home sent no device list; using this profile's, which may miss a revocation"
            );
        }
        let list = self.profile.write(move |database| {
            fetched.iter().try_for_each(|list| store_device_list(database, list))?;
            let mut list = load_own_device_list(database, account)?.record;
            remove_reinstated_devices(database, &mut list)?;
            Ok(list)
        });
        let (list, device) = (list.await?, self.device_key.to_id());
        if !list.is_active(device) {
            return Err(Error::InvalidArgument(format!(
                "{device} has been revoked or replaced; export the account key and recover from it in a new profile"
            )));
        }
        Ok(list.devices)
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

/// How long [`Client::recover_at`] waits for the old home's device list before it claims the account.
pub const OLD_HOME_TIMEOUT: Duration = Duration::from_secs(5);
