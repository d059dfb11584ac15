//! Changing the account's device list.

use std::time::Duration;

use vireo_protocol::{
    AccountInfo, AccountRequest, Device, DeviceId, DeviceList, ErrorCode, SecretKey, Signed,
};

use crate::account::verify_account;
use crate::client::Context;
use crate::crypto::identity_keys::replace_identity_key;
use crate::device_changes::{list_active_ids, report_own_change};
use crate::profile::device_lists::{
    load_own_device_list, load_revocations, remove_reinstated_devices, store_device_list,
};
use crate::session::{CONNECTION_ROUND_TRIP_COUNT, DeviceSession, Federation};
use crate::{Client, Error, Result};

impl Client {
    /// Lists the account's devices, with the most recently revoked ones.
    pub async fn list_devices(&self) -> Result<Vec<Device>> {
        Ok(self.get_account().await?.devices.record.devices)
    }

    /// Revokes another device: the home refuses its logins, and senders stop encrypting for it.
    ///
    /// If the directory does not record that for a recovery within 20 s, the call fails although the
    /// home has revoked the device.
    pub async fn revoke_device(&self, device: DeviceId) -> Result<()> {
        if device == self.device() {
            return Err(Error::InvalidArgument(format!(
                "{device} is this device; revoke it from another device, or close the account"
            )));
        }
        let (context, account) = (&self.context, self.context.account);
        context.revoke_device(device).await?;
        context.record_devices().await?;
        // A recovery that was pending has replaced the list meanwhile.
        let list = context.profile.read(move |database| load_own_device_list(database, account));
        if list.await?.is_active(device) {
            context.revoke_device(device).await?;
            context.record_devices().await?;
        }
        Ok(())
    }
}

impl Context {
    /// Revokes the devices that a recovery has reinstated, if this device has the account key.
    pub async fn repeat_revocations(&self, info: &AccountInfo) -> Result<()> {
        if self.account_key.is_none() {
            return Ok(());
        }
        let mut list = info.devices.record.clone();
        let reinstated =
            self.profile.read(move |database| remove_reinstated_devices(database, &mut list));
        for device in reinstated.await? {
            if device.id != self.device_key.to_id() {
                self.revoke_device(device.id).await?;
            }
        }
        Ok(())
    }

    /// Signs the list again if a recovery gave it a version that an earlier incarnation can outrank.
    pub async fn raise_list_version(&self, info: &AccountInfo) -> Result<()> {
        if let Some(account_key) = &self.account_key
            && info.devices.version < compute_first_version(info.route.incarnation)
        {
            update_devices(&self.federation, &self.session, account_key, |_| Ok(())).await?;
            self.fetch_account().await?;
        }
        Ok(())
    }

    /// Replaces this device's identity key if another device has made a revocation.
    pub async fn maintain_identity_key(&self, info: &AccountInfo) -> Result<()> {
        let revocations = self.load_own_revocations().await?;
        let replace = |devices: &mut Vec<Device>| {
            replace_identity_key(devices, &self.device_key, &revocations);
            Ok(())
        };
        let mut expected = info.devices.devices.clone();
        replace(&mut expected)?;
        if let Some(account_key) = &self.account_key
            && expected != info.devices.devices
        {
            update_devices(&self.federation, &self.session, account_key, replace).await?;
            self.fetch_account().await?;
            // A recovery would sign the directory's list, with the replaced key. After a failure,
            // `run_device_records` repeats this.
            let duration = self
                .federation
                .add_round_trips(KEY_RECORD_TIMEOUT, CONNECTION_ROUND_TRIP_COUNT + 1);
            drop(tokio::time::timeout(duration, self.record_devices()).await);
        }
        Ok(())
    }

    /// Stores the list of the current login, from which a restored profile derives its identity keys.
    pub async fn store_login_devices(&self) -> Result<()> {
        let devices = self.session.wait_for_login().await?.devices.clone();
        let devices = self.federation.verify_device_list(self.account, devices)?;
        self.profile.write(move |database| store_device_list(database, &devices)).await
    }

    async fn load_own_revocations(&self) -> Result<Vec<DeviceId>> {
        let account = self.account;
        self.profile.read(move |database| load_revocations(database, account)).await
    }

    async fn revoke_device(&self, device: DeviceId) -> Result<()> {
        let revocations = self.load_own_revocations().await?;
        let revoke =
            |devices: &mut _| apply_revocation(devices, device, &self.device_key, &revocations);
        let list = update_devices(&self.federation, &self.session, self.get_account_key()?, revoke)
            .await?;
        let previous = list_active_ids(&list).into_iter().chain([device]).collect();
        self.profile.write(move |database| report_own_change(database, &previous, &list)).await?;
        self.outbox_wakeup.notify_one();
        Ok(())
    }
}

/// Marks `device` as revoked, and replaces the identity key of the revoking device, which has `device_key`.
pub(crate) fn apply_revocation(
    devices: &mut Vec<Device>,
    device: DeviceId,
    device_key: &SecretKey,
    revocations: &[DeviceId],
) -> Result<()> {
    let index = devices.iter().position(|listed| listed.id == device).ok_or_else(|| {
        Error::InvalidArgument(format!("{device} is not a device of this account"))
    })?;
    // Moving an earlier revocation to the end would bring back its identity keys.
    if !devices[index].revoked {
        let revoked = Device { revoked: true, ..devices.remove(index) };
        if devices.iter().filter(|listed| listed.revoked).count() >= MAX_REVOKED_DEVICES
            && let Some(oldest_index) = devices.iter().position(|listed| listed.revoked)
        {
            devices.remove(oldest_index);
        }
        devices.push(revoked);
    }
    replace_identity_key(devices, device_key, revocations);
    Ok(())
}

/// Adds `device` to the list unless it is listed, and returns the list.
pub(crate) async fn add_device(
    federation: &Federation,
    session: &DeviceSession,
    account_key: &SecretKey,
    device: Device,
) -> Result<Signed<DeviceList>> {
    let add = |devices: &mut Vec<Device>| {
        match devices.iter().find(|listed| listed.id == device.id) {
            None => devices.push(device),
            // The device may have replaced its `encryption_key`.
            Some(listed) if !listed.revoked => {}
            Some(_) => {
                let detail = format!("{} has been revoked; use a new profile", device.id);
                return Err(Error::InvalidArgument(detail));
            }
        }
        Ok(())
    };
    update_devices(federation, session, account_key, add).await
}

/// Applies `change` to the home's list, again if another device changes it concurrently.
async fn update_devices(
    federation: &Federation,
    session: &DeviceSession,
    account_key: &SecretKey,
    change: impl Fn(&mut Vec<Device>) -> Result<()>,
) -> Result<Signed<DeviceList>> {
    loop {
        let info = session.get_account().await?;
        let mut list = verify_account(federation, account_key.to_id(), &info)?.record;
        change(&mut list.devices)?;
        list.version = compute_first_version(info.route.incarnation).max(list.version + 1);
        list.validate()?;
        let list = account_key.sign(federation.id(), list);
        match session.update_account(AccountRequest::SetDevices(list.clone())).await {
            Err(error) if error.is_refusal(ErrorCode::DeviceListConflict) => {}
            result => return result.map(|()| list),
        }
    }
}

/// Returns a version above every list of the incarnations before `incarnation`. Senders may cache
/// one that only a lost home had.
pub(crate) fn compute_first_version(incarnation: u64) -> u64 {
    match incarnation {
        ..=1 => 1,
        _ => MAX_TIMESTAMP_VERSION + incarnation * VERSIONS_PER_INCARNATION,
    }
}

/// Returns the incarnation in which a list with `version` was signed.
pub(crate) fn compute_incarnation(version: u64) -> u64 {
    (version.saturating_sub(MAX_TIMESTAMP_VERSION) / VERSIONS_PER_INCARNATION).max(1)
}

/// Above any wall time in milliseconds, which stored lists have as their version: the year 10889.
const MAX_TIMESTAMP_VERSION: u64 = 1 << 48;
/// Keeps the versions of 500 million incarnations below 2^53, so that they are exact in JSON.
const VERSIONS_PER_INCARNATION: u64 = 1 << 24;
/// Bounds the delay of the other maintenance during a directory outage.
const KEY_RECORD_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the list that each message carries.
pub(crate) const MAX_REVOKED_DEVICES: usize = 16;
