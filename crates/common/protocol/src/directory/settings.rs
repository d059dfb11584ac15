//! The encrypted record of an account's blocks and standby preferences, which a recovery reads.

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ApiError, Blob, DeviceId, DeviceList, ErrorCode, FederationId, Signable, Signed,
    Verified, Verify,
};

/// Settings that only the account key and the active `devices` can decrypt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSettings {
    /// The account.
    pub account: AccountId,
    /// One more than that of the record that this one replaces; 1 for the first.
    pub version: u64,
    /// The account's incarnation at the time of the write.
    pub incarnation: u64,
    /// The device that signs the record. Without one, the account key signs it.
    pub writer: Option<DeviceId>,
    /// The newest list that the writer knows.
    pub devices: Option<Signed<DeviceList>>,
    /// The public half of the key that has wrapped the content key.
    pub ephemeral_key: [u8; 32],
    /// The content key for each of [`Self::list_readers`], in that order.
    pub wrapped_keys: Vec<[u8; 32]>,
    /// At most [`Self::MAX_CIPHERTEXT_BYTES`].
    pub ciphertext: Blob,
}

impl SealedSettings {
    /// With the other fields, this stays below the 65 KiB of a device's request.
    pub const MAX_CIPHERTEXT_BYTES: usize = 56 * 1024;

    /// Lists the public keys of the account and of its active devices.
    pub fn list_readers(&self) -> impl Iterator<Item = [u8; 32]> {
        let devices = self.devices.iter().flat_map(|list| list.iter_active());
        [self.account.0].into_iter().chain(devices.map(|device| device.id.0))
    }
}

impl Signable for SealedSettings {
    const DOMAIN: &'static str = "vireo/settings-record/1";

    fn get_signer(&self) -> [u8; 32] {
        self.writer.map_or(self.account.0, |device| device.0)
    }
}

impl Signed<SealedSettings> {
    /// Checks the sizes, and that the account key or a device that it has listed is the signer.
    pub fn authenticate(self, federation: FederationId) -> Result<Verified<Self>, ApiError> {
        let (length, list) = (self.ciphertext.len(), self.devices.as_ref());
        ApiError::check_limit("ciphertext length", length, SealedSettings::MAX_CIPHERTEXT_BYTES)?;
        ApiError::check_limit("key count", self.wrapped_keys.len(), self.list_readers().count())?;
        let is_listed = |device| list.is_some_and(|list| list.is_active(device));
        if list.is_some_and(|list| list.account != self.account)
            || !self.writer.is_none_or(is_listed)
        {
            let detail = format!("the writer is not an active device of {}", self.account);
            return Err(ApiError::new(ErrorCode::Unauthorized, detail));
        }
        list.verify(federation)?;
        Ok(self.verify(federation)?)
    }
}

/// From any client: replaces the record of a registered account. Returns `false`, and changes nothing, unless
/// the stored record has the preceding version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSettings(pub Box<Signed<SealedSettings>>);

/// From any client: reads the stored record of an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSettings(pub AccountId);
