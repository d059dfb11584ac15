//! Symmetric encryption under single-use keys.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};

/// Encrypts under a `key` that is used once, which permits a constant nonce.
pub(crate) fn encrypt_once(key: &[u8; 32], associated_data: &[u8], plaintext: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(plaintext.len() + CHACHA20_POLY1305.tag_len());
    bytes.extend_from_slice(plaintext);
    let (cipher, nonce) = create_cipher(key);
    cipher
        .seal_in_place_append_tag(nonce, Aad::from(associated_data), &mut bytes)
        .expect("a plaintext is shorter than the cipher's limit of 256 GiB");
    bytes
}

/// Reverses [`encrypt_once`]; `None` if authentication fails.
pub(crate) fn decrypt_once(
    key: &[u8; 32],
    associated_data: &[u8],
    ciphertext: &[u8],
) -> Option<Vec<u8>> {
    let ((cipher, nonce), mut bytes) = (create_cipher(key), ciphertext.to_vec());
    let length = cipher.open_in_place(nonce, Aad::from(associated_data), &mut bytes).ok()?.len();
    bytes.truncate(length);
    Some(bytes)
}

fn create_cipher(key: &[u8; 32]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN]))
}
