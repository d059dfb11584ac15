//! Changing the account's device list.

use std::time::Duration;

use vireo_protocol::{
    AccountInfo, AccountRequest, Cursor, Device, DeviceId, DeviceList, ErrorCode, SecretKey, Signed,
};

use crate::context::Context;
use crate::crypto::identity_keys::replace_identity_key;
use crate::device_changes::{queue_missed_changes, report_own_change};
use crate::device_list::{MAX_REVOKED_DEVICES, compute_first_version, list_active_ids};
use crate::discovery::verify_account;
use crate::platform::time::timeout;
use crate::profile::device_lists::{load_revocations, remove_reinstated_devices};
use crate::session::{CONNECTION_ROUND_TRIP_COUNT, DeviceSession, Federation};
use crate::{Error, Result};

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
            drop(timeout(duration, self.record_devices()).await);
        }
        Ok(())
    }

    async fn load_own_revocations(&self) -> Result<Vec<DeviceId>> {
        let account = self.account;
        self.profile.read(move |database| load_revocations(database, account)).await
    }

    pub async fn revoke_device(&self, device: DeviceId) -> Result<()> {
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

    /// Queues a notice for the changes that the timeline up to `info`'s last position omits.
    pub async fn report_missed_changes(&self, info: &AccountInfo) -> Result<()> {
        let end = Cursor { incarnation: info.route.incarnation, position: info.last_position };
        let (account, is_closed) = (self.account, info.closed);
        let queue = self
            .profile
            .write(move |database| queue_missed_changes(database, account, is_closed, end));
        if queue.await? {
            self.outbox_wakeup.notify_one();
        }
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

/// Bounds the delay of the other maintenance during a directory outage.
const KEY_RECORD_TIMEOUT: Duration = Duration::from_secs(5);
