//! The digests, the key and the encryption of an attachment. `journal/attachments.md` has the design.

use vireo_protocol::Digest;
use vireo_protocol::attachment::{AttachmentId, get_chunk_length};

use crate::Attachment;
use crate::platform::crypto::AesGcmKey;
pub(crate) use crate::platform::crypto::compute_sha256 as hash_chunk;

pub(crate) type ChunkDigest = [u8; 32];

pub(crate) fn hash_file(length: u64, chunk_digests: &[ChunkDigest]) -> Digest {
    let domain = b"vireo/attachment-digest/1";
    Digest::compute(&[domain, &length.to_be_bytes(), chunk_digests.as_flattened()])
}

/// A key belongs to one content, so that a nonce, which is a chunk's index, never has two plaintexts.
pub(crate) fn derive_key(salt: &[u8; 32], file_digest: Digest) -> [u8; 32] {
    Digest::compute(&[b"vireo/attachment-key/1", salt, &file_digest.0]).0
}

pub(crate) fn derive_salt(device_seed: &[u8; 32], idempotency_key: &str) -> [u8; 32] {
    Digest::compute(&[b"vireo/attachment-salt/1", device_seed, idempotency_key.as_bytes()]).0
}

pub(crate) struct ChunkCipher {
    key: AesGcmKey,
    id: AttachmentId,
    length: u64,
}

impl ChunkCipher {
    pub async fn new(attachment: &Attachment) -> Self {
        let key = AesGcmKey::import(&attachment.key).await;
        Self { key, id: attachment.id(), length: attachment.length }
    }

    /// Returns `None`, and encrypts nothing, unless `chunk` has the digest from which the key was derived.
    pub async fn encrypt_chunk(
        &self,
        index: u32,
        chunk: Vec<u8>,
        chunk_digests: &[ChunkDigest],
    ) -> Option<Vec<u8>> {
        if chunk_digests.get(index as usize) != Some(&hash_chunk(&chunk).await) {
            return None;
        }
        Some(self.key.encrypt(create_nonce(index), &self.id.0, chunk).await)
    }

    /// Returns `None` unless a holder of the key has encrypted `chunk` for this index and length.
    pub async fn decrypt_chunk(&self, index: u32, chunk: Vec<u8>) -> Option<Vec<u8>> {
        let chunk = self.key.decrypt(create_nonce(index), &self.id.0, chunk).await?;
        (chunk.len() == get_chunk_length(self.length, index)).then_some(chunk)
    }
}

fn create_nonce(index: u32) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[8..].copy_from_slice(&index.to_be_bytes());
    nonce
}
