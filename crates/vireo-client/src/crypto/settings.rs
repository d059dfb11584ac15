//! Encrypts the settings record for the account key and for each active device.
//!
//! Each write has a new content key, so no key is passed in a link, and a revoked device reads no later version.

use vireo_protocol::directory::SealedSettings;
use vireo_protocol::{DeviceId, Digest, SecretKey, compute_shared_secret};

use super::cipher::{decrypt_once, encrypt_once};

/// Sets the keys and the ciphertext of `settings`. A recovery can have made `revoked` devices active in its list.
pub(crate) fn seal_settings(settings: &mut SealedSettings, plaintext: &[u8], revoked: &[DeviceId]) {
    let (ephemeral_key, content_key) = (SecretKey::generate(), rand::random());
    settings.ephemeral_key = ephemeral_key.to_id();
    let wrap_key = |reader| {
        let shared_secret = compute_shared_secret(&ephemeral_key, &reader)
            .filter(|_| !revoked.contains(&DeviceId(reader)));
        shared_secret.map_or([0; 32], |secret| mask_key(content_key, secret, settings, reader))
    };
    settings.wrapped_keys = settings.list_readers().map(wrap_key).collect();
    settings.ciphertext = encrypt_once(&content_key, &settings.account.0, plaintext).into();
}

/// Returns `None` if `settings` were not encrypted for `key`.
pub(crate) fn open_settings(settings: &SealedSettings, key: &SecretKey) -> Option<Vec<u8>> {
    let reader: [u8; 32] = key.to_id();
    let wrapped_key =
        settings.wrapped_keys.get(settings.list_readers().position(|id| id == reader)?)?;
    let shared_secret = compute_shared_secret(key, &settings.ephemeral_key)?;
    let content_key = mask_key(*wrapped_key, shared_secret, settings, reader);
    decrypt_once(&content_key, &settings.account.0, &settings.ciphertext)
}

fn mask_key(
    key: [u8; 32],
    shared_secret: [u8; 32],
    settings: &SealedSettings,
    reader: [u8; 32],
) -> [u8; 32] {
    let label = b"vireo/settings-key-mask/1";
    let mask = Digest::compute(&[label, &shared_secret, &settings.ephemeral_key, &reader]);
    std::array::from_fn(|index| key[index] ^ mask.0[index])
}

#[cfg(test)]
mod tests {
    use vireo_protocol::{Device, DeviceList, EncryptionKey};

    use super::*;
    use crate::test_device::FEDERATION;

    #[test]
    fn only_the_account_key_and_the_active_devices_decrypt() {
        let keys = [(); 4].map(|()| SecretKey::generate());
        let (account, encryption_key) = (keys[0].to_id(), EncryptionKey([9; 32]));
        let devices = [(&keys[1], true), (&keys[2], false)].map(|(key, revoked)| Device {
            id: key.to_id(),
            encryption_key,
            revoked,
        });
        let list = DeviceList { account, version: 1, devices: devices.into() };
        let mut settings = SealedSettings {
            account,
            version: 1,
            incarnation: 1,
            writer: None,
            devices: Some(keys[0].sign(FEDERATION, list)),
            ephemeral_key: [0; 32],
            wrapped_keys: Vec::new(),
            ciphertext: Default::default(),
        };
        seal_settings(&mut settings, b"text", &[]);
        let is_readable = |key| open_settings(&settings, key).is_some_and(|text| text == b"text");
        assert_eq!(keys.each_ref().map(is_readable), [true, false, true, false]);
        assert_eq!(settings.wrapped_keys.len(), 2);
    }
}
