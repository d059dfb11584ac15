//! The digests, the key and the encryption of an attachment. `journal/attachments.md` has the design.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::digest::{SHA256, digest};
use vireo_protocol::Digest;
use vireo_protocol::attachment::{AttachmentId, get_chunk_length};

use crate::Attachment;

pub(crate) type ChunkDigest = [u8; 32];

/// Unlike `Digest::compute`, this is vectorized on a CPU without SHA instructions too.
pub(crate) fn hash_chunk(plaintext: &[u8]) -> ChunkDigest {
    digest(&SHA256, plaintext).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}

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
    key: LessSafeKey,
    id: AttachmentId,
    length: u64,
}

impl ChunkCipher {
    pub fn new(attachment: &Attachment) -> Self {
        let key =
            UnboundKey::new(&CHACHA20_POLY1305, &attachment.key).expect("the key has 32 bytes");
        Self { key: LessSafeKey::new(key), id: attachment.id(), length: attachment.length }
    }

    /// Returns `None`, and encrypts nothing, unless `chunk` has the digest from which the key was derived.
    pub fn encrypt_chunk(
        &self,
        index: u32,
        mut chunk: Vec<u8>,
        chunk_digests: &[ChunkDigest],
    ) -> Option<Vec<u8>> {
        if chunk_digests.get(index as usize) != Some(&hash_chunk(&chunk)) {
            return None;
        }
        let result = self.key.seal_in_place_append_tag(
            create_nonce(index),
            Aad::from(self.id.0),
            &mut chunk,
        );
        result.ok().map(|()| chunk)
    }

    /// Returns `None` unless a holder of the key has encrypted `chunk` for this index and length.
    pub fn decrypt_chunk(&self, index: u32, mut chunk: Vec<u8>) -> Option<Vec<u8>> {
        let result = self.key.open_in_place(create_nonce(index), Aad::from(self.id.0), &mut chunk);
        let length = result.ok()?.len();
        chunk.truncate(length);
        (length == get_chunk_length(self.length, index)).then_some(chunk)
    }
}

fn create_nonce(index: u32) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - 4..].copy_from_slice(&index.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
