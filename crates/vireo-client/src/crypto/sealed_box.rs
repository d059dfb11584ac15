//! Encrypts for the identity keys of devices, without a ratchet and so without forward secrecy.

use rusqlite::Connection;
use vireo_protocol::{Blob, Device, DeviceId, Digest, EncryptionKey};
use vodozemac::{Curve25519PublicKey, Curve25519SecretKey};

use super::cipher::{decrypt_once, encrypt_once};
use super::identity_keys::load_secrets;
use crate::Result;
use crate::payload::get_device_prefix;
use crate::payload::group::SealedBox;

/// The result does not authenticate its sender, who must sign it.
pub(crate) fn seal_box(devices: &[Device], associated_data: &[u8], plaintext: &[u8]) -> SealedBox {
    let (keys, ciphertext) = BoxKeys::encrypt_content(associated_data, plaintext);
    SealedBox { ciphertext, ..keys.create_empty_box(devices) }
}

/// The keys of one plaintext, which may be for several accounts.
pub(super) struct BoxKeys {
    secret: Curve25519SecretKey,
    public_key: EncryptionKey,
    content_key: [u8; 32],
}

impl BoxKeys {
    /// Encrypts `plaintext` under new keys.
    pub fn encrypt_content(associated_data: &[u8], plaintext: &[u8]) -> (Self, Blob) {
        let (secret, content_key) = (Curve25519SecretKey::new(), rand::random());
        let public_key = EncryptionKey(Curve25519PublicKey::from(&secret).to_bytes());
        let ciphertext = encrypt_once(&content_key, associated_data, plaintext);
        (Self { secret, public_key, content_key }, ciphertext.into())
    }

    /// Returns a box for `devices` that lacks its ciphertext.
    pub fn create_empty_box(&self, devices: &[Device]) -> SealedBox {
        let wrap_key = |device: &Device| {
            let key = derive_wrapping_key(&self.secret, device.encryption_key, self.public_key)?;
            Some((get_device_prefix(device.id), encrypt_once(&key, &[], &self.content_key).into()))
        };
        let wrapped_keys = devices.iter().filter_map(wrap_key).collect();
        SealedBox { public_key: self.public_key, wrapped_keys, ciphertext: Blob::default() }
    }
}

/// Returns `None` unless `sealed` is for `device` and has `associated_data`.
pub(crate) fn open_box(
    database: &Connection,
    device: DeviceId,
    associated_data: &[u8],
    sealed: &SealedBox,
) -> Result<Option<Vec<u8>>> {
    let mut wrapped_keys = sealed.wrapped_keys.iter();
    let Some((_, wrapped)) = wrapped_keys.find(|(prefix, _)| *prefix == get_device_prefix(device))
    else {
        return Ok(None);
    };
    let decrypt_content = |secret: [u8; 32]| {
        let secret = Curve25519SecretKey::from_slice(&secret);
        let key = derive_wrapping_key(&secret, sealed.public_key, sealed.public_key)?;
        let content_key = decrypt_once(&key, &[], wrapped)?.try_into().ok()?;
        decrypt_once(&content_key, associated_data, &sealed.ciphertext)
    };
    Ok(load_secrets(database, device)?.into_iter().find_map(decrypt_content))
}

/// Returns `None` for a `peer_key` of small order. Two devices with one identity key get the same key, under
/// which they also get the same plaintext.
fn derive_wrapping_key(
    secret: &Curve25519SecretKey,
    peer_key: EncryptionKey,
    message_key: EncryptionKey,
) -> Option<[u8; 32]> {
    let shared = secret.diffie_hellman(&peer_key.0.into())?;
    Some(Digest::compute(&[b"vireo/ephemeral-key/1", shared.as_bytes(), &message_key.0]).0)
}
