//! SHA-256 and AES-256-GCM for bulk data. Each future is ready at its first poll.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};

/// Unlike `Digest::compute`, this is vectorized on a CPU without SHA instructions too.
pub async fn compute_sha256(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

pub struct AesGcmKey(LessSafeKey);

impl AesGcmKey {
    pub async fn import(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 32 bytes")))
    }

    /// Returns the ciphertext of `bytes`, followed by its tag.
    pub async fn encrypt(&self, nonce: [u8; 12], context: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let result = self.0.seal_in_place_append_tag(nonce, Aad::from(context), &mut bytes);
        result.map(|()| bytes).expect("the plaintext has under 64 GiB")
    }

    /// Returns `None` unless `bytes` are authentic.
    pub async fn decrypt(
        &self,
        nonce: [u8; 12],
        context: &[u8],
        mut bytes: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let length = self.0.open_in_place(nonce, Aad::from(context), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }
}
