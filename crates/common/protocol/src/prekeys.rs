//! Prekeys, which let a sender start an encrypted session with an offline device.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::limits::MAX_ACTIVE_DEVICES;
use crate::{AccountId, ApiError, DeviceId, DeviceList, EncryptionKey, Signable, Signed};

/// A public key for starting a session. Senders verify its signature; relays do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Prekey {
    /// The device that holds the secret key and signs this record.
    pub device: DeviceId,
    /// The public key.
    pub key: EncryptionKey,
    /// A fallback key is issued repeatedly once the one-time keys are exhausted.
    pub fallback: bool,
}

impl Signable for Prekey {
    const DOMAIN: &'static str = "vireo/prekey/1";

    fn get_signer(&self) -> [u8; 32] {
        self.device.0
    }
}

/// A request for an account's device list and prekeys.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct KeyQuery {
    /// The account to query.
    pub account: AccountId,
    /// The devices for which to consume one prekey each; empty to get the device list only.
    #[schema(max_items = 32)]
    pub claim_devices: Vec<DeviceId>,
}

impl KeyQuery {
    /// Checks the length of `claim_devices`.
    pub fn validate(&self) -> Result<(), ApiError> {
        ApiError::check_limit("claim_devices length", self.claim_devices.len(), MAX_ACTIVE_DEVICES)
    }
}

/// The answer to a key query.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct KeyBundle {
    /// The account's device list.
    pub devices: Signed<DeviceList>,
    /// For each claimed device that is active, a one-time key and then its fallback key, if present.
    pub prekeys: Vec<Signed<Prekey>>,
}
