//! The calls that list and revoke devices.

use vireo_protocol::{Device, DeviceId};

use crate::profile::device_lists::load_own_device_list;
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
