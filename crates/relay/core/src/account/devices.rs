//! An account's device list.

use vireo_protocol::{AccountId, AccountResponse, ApiError, DeviceList, ErrorCode, Signed};
use vireo_state::ReadError;

use super::cache::ActiveDevices;
use super::{AccountTransaction, RequestResult, create_unauthorized_error};
use crate::store::{DeviceCursor, StorageId};
use crate::transaction::Transaction;
use crate::{Output, Result};

impl Transaction<'_> {
    pub fn read_devices(&mut self, storage: StorageId) -> Result<Signed<DeviceList>> {
        self.read_row(&storage.devices_key())?
            .ok_or_else(|| ReadError::Damaged(format!("{storage:?} has no device list")))
    }

    /// Revokes in `archive` the devices that are not active in `source`. An archive's list never
    /// leaves the relay, so its signature need not match.
    pub fn copy_revocations(&mut self, source: StorageId, archive: StorageId) -> Result {
        let (current, mut archived) = (self.read_devices(source)?, self.read_devices(archive)?);
        for device in &mut archived.record.devices {
            device.revoked |= !current.is_active(device.id);
        }
        self.write_row(&archive.devices_key(), &archived);
        Ok(())
    }

    /// Stores `devices`, and a cursor for each active device that `previous` does not have.
    pub fn write_devices(
        &mut self,
        storage: StorageId,
        previous: Option<&DeviceList>,
        devices: &Signed<DeviceList>,
    ) {
        self.write_row(&storage.devices_key(), devices);
        let cursor = DeviceCursor { acknowledged_position: 0, last_active_at: self.runtime.now };
        for device in devices.iter_active() {
            if !previous.is_some_and(|previous| previous.is_active(device.id)) {
                self.write_row(&storage.cursor_key(device.id), &cursor);
            }
        }
    }
}

impl AccountTransaction<'_> {
    pub(super) fn read_active_devices(&mut self) -> Result<ActiveDevices> {
        self.read_unless_cached(
            |copy| copy.get_active_devices().cloned(),
            |account| {
                let devices = account.transaction.read_devices(account.storage)?;
                Ok(devices.iter_active().map(|device| device.id).collect())
            },
            |copy, devices| copy.set_active_devices(devices.clone()),
        )
    }

    pub(super) fn set_devices(
        &mut self,
        current: &DeviceList,
        devices: &Signed<DeviceList>,
    ) -> RequestResult {
        validate_devices(self.id(), devices)?;
        if devices.record == *current {
            return Ok(AccountResponse::Done);
        }
        if devices.version <= current.version {
            let detail = format!(
                "device list version {} is not above the current {}",
                devices.version, current.version
            );
            return Err(ApiError::new(ErrorCode::DeviceListConflict, detail).into());
        }
        self.write_read_floors(current, devices)?;
        self.transaction.write_devices(self.storage, Some(current), devices);
        for device in
            current.iter_active().map(|device| device.id).filter(|id| !devices.is_active(*id))
        {
            self.delete_cursor(device)?;
            self.transaction.delete_row(&self.storage.prekeys_key(device));
            if device != self.to_key_id() {
                self.transaction.delete_row(&self.storage.read_floor_key(device));
            }
            self.set_push_subscription(device, None)?;
            let error = create_unauthorized_error(self.id(), device);
            self.transaction.outputs.push(Output::CloseSessions {
                account: self.id(),
                device: Some(device),
                error,
            });
        }
        self.schedule_trim(self.transaction.config.timeline_retention)?;
        Ok(AccountResponse::Done)
    }

    /// The setting is stored as a read floor of the account key.
    pub(super) fn hide_history(&mut self) -> RequestResult {
        let key = self.storage.read_floor_key(self.to_key_id());
        if self.transaction.read_row(&key)?.is_none() {
            self.transaction.write_row(&key, &0);
        }
        Ok(AccountResponse::Done)
    }

    /// After `HideHistory`, hides from each added device the entries that any device has
    /// acknowledged. With their envelopes, it could ask the senders to encrypt them for it.
    fn write_read_floors(&mut self, current: &DeviceList, devices: &DeviceList) -> Result {
        if self.transaction.read_row(&self.storage.read_floor_key(self.to_key_id()))?.is_none() {
            return Ok(());
        }
        let (read_by_any, _) = self.read_acknowledged_positions()?;
        for device in devices.iter_active().filter(|device| !current.is_active(device.id)) {
            self.transaction.write_row(&self.storage.read_floor_key(device.id), &read_by_any);
        }
        Ok(())
    }
}

pub(crate) fn validate_devices(account: AccountId, devices: &DeviceList) -> Result<(), ApiError> {
    if devices.account != account {
        let detail = format!("the device list belongs to {}; expected {account}", devices.account);
        return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
    }
    devices.validate()
}
