//! Device lists.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::{MAX_ACTIVE_DEVICES, MAX_LISTED_DEVICES};
use crate::{AccountId, ApiError, DeviceId, EncryptionKey, ErrorCode, Signable};

/// The devices of an account.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct DeviceList {
    /// The account, which signs the list.
    pub account: AccountId,
    /// A home replaces its list only with a higher version.
    pub version: u64,
    /// Current and revoked devices.
    pub devices: Vec<Device>,
}

/// One entry of a device list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Device {
    /// The device's signing key.
    pub id: DeviceId,
    /// The device's identity key for the double ratchet.
    pub encryption_key: EncryptionKey,
    /// A revoked device stays listed, so that recipients can verify its earlier messages.
    pub revoked: bool,
}

impl DeviceList {
    /// Returns the devices that are not revoked.
    pub fn iter_active(&self) -> impl Iterator<Item = &Device> {
        self.devices.iter().filter(|device| !device.revoked)
    }

    /// Returns whether `device` is listed and not revoked.
    pub fn is_active(&self, device: DeviceId) -> bool {
        self.iter_active().any(|listed| listed.id == device)
    }

    /// Checks the length, that ids are distinct, and that a device is active.
    pub fn validate(&self) -> Result<(), ApiError> {
        let active_count = self.iter_active().count();
        ApiError::check_limit("device count", self.devices.len(), MAX_LISTED_DEVICES)?;
        ApiError::check_limit("active device count", active_count, MAX_ACTIVE_DEVICES)?;
        let ids: BTreeSet<DeviceId> = self.devices.iter().map(|device| device.id).collect();
        if active_count == 0 || ids.len() != self.devices.len() {
            let detail = "a device list needs distinct device ids and at least 1 active device";
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        }
        Ok(())
    }
}

impl Signable for DeviceList {
    const DOMAIN: &'static str = "vireo/device-list/1";

    fn get_signer(&self) -> [u8; 32] {
        self.account.0
    }

    fn list_authorized_keys(&self) -> impl IntoIterator<Item = [u8; 32]> {
        self.devices.iter().map(|device| device.id.0)
    }
}
