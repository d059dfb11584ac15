//! The format of an envelope's ciphertext.

use chacha20poly1305::aead::{Aead, KeyInit, Payload as AeadPayload};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use serde::{Deserialize, Serialize};
use vireo_protocol::{Blob, DeviceId, DeviceList, Signed};

#[derive(Serialize, Deserialize)]
pub(crate) struct Payload {
    /// First, so that a later format is a new variant.
    pub purpose: Purpose,
    /// Proves that the sending device belongs to the sender, with no lookup.
    pub sender_devices: Signed<DeviceList>,
    pub wrapped_keys: Vec<WrappedKey>,
    /// The content under the content key; the flow and the message key are the associated data.
    pub ciphertext: Blob,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Message,
    /// One part of the state that a new device inherits.
    DeviceLink {
        device: DeviceId,
        part_index: usize,
        part_count: usize,
    },
}

/// The content key as an Olm message to one device.
#[derive(Serialize, Deserialize)]
pub(crate) struct WrappedKey {
    pub device: DeviceId,
    pub session_tag: SessionTag,
    /// 0 for a prekey message, 1 for a normal one.
    pub message_type: usize,
    pub message: Blob,
}

/// The first 8 bytes of an Olm session's base key.
pub(crate) type SessionTag = [u8; 8];

/// Encrypts under a `key` that is used once, which permits a constant nonce.
pub(crate) fn encrypt_once(key: &[u8; 32], associated_data: &[u8], plaintext: &[u8]) -> Vec<u8> {
    ChaCha20Poly1305::new(key.into())
        .encrypt(&Nonce::default(), AeadPayload { msg: plaintext, aad: associated_data })
        .expect("a plaintext is shorter than the cipher's limit of 256 GiB")
}

/// Reverses [`encrypt_once`]; `None` if authentication fails.
pub(crate) fn decrypt_once(
    key: &[u8; 32],
    associated_data: &[u8],
    ciphertext: &[u8],
) -> Option<Vec<u8>> {
    ChaCha20Poly1305::new(key.into())
        .decrypt(&Nonce::default(), AeadPayload { msg: ciphertext, aad: associated_data })
        .ok()
}
