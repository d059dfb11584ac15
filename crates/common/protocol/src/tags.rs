//! MAC tags, with which a relay authenticates an envelope without verifying its signature.
//!
//! A relay derives each device's key from its own secret, so it stores none. Only that relay and
//! that device know the key. A wrong key or tag costs a signature check, and nothing else.

use std::fmt;

use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha512};
use subtle::ConstantTimeEq;

use crate::{DeviceId, Digest, Envelope, FederationId, RelayId, SecretKey, has_small_order};

/// A device's MAC of an envelope, for one relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(pub [u8; 16]);

/// The MAC key that one device shares with one relay.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagKey([u8; 32]);

impl TagKey {
    /// Returns the tag of `envelope`. It covers the signature and the proof, so that no relay can
    /// get a copy appended that its recipient cannot verify.
    pub fn compute_tag(&self, envelope: &Envelope) -> Tag {
        self.compute_tag_with_digest(envelope, envelope.message.compute_digest())
    }

    fn compute_tag_with_digest(&self, envelope: &Envelope, digest: Digest) -> Tag {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&digest.0).update(&envelope.signature.0);
        for sibling in &envelope.proof {
            hasher.update(&sibling.0);
        }
        Tag(hasher.finalize().as_bytes().as_chunks().0[0])
    }
}

impl fmt::Debug for TagKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TagKey(..)")
    }
}

/// A [`TagKey`] that only its device can decrypt, so that anyone may request or forward it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncryptedTagKey {
    /// The relay that has issued the key.
    pub relay: RelayId,
    /// The key, XORed with a mask from the Diffie-Hellman secret of the relay's and the device's ids.
    pub ciphertext: [u8; 32],
}

impl EncryptedTagKey {
    /// Returns none if `relay` is no usable public key.
    pub fn decrypt(&self, federation: FederationId, device_key: &SecretKey) -> Option<TagKey> {
        let shared_secret = compute_shared_secret(device_key, &self.relay.0)?;
        let ids = [federation.0, self.relay.0, device_key.to_id()];
        Some(TagKey(apply_mask(self.ciphertext, shared_secret, ids)))
    }
}

/// A relay's side: it issues keys and checks tags.
#[derive(Clone)]
pub struct TagIssuer {
    federation: FederationId,
    relay_key: SecretKey,
    root_key: [u8; 32],
}

impl TagIssuer {
    /// Creates the issuer of the relay with `relay_key`. Each of its nodes and starts has the same keys.
    pub fn new(federation: FederationId, relay_key: &SecretKey) -> Self {
        let material = [relay_key.to_seed(), federation.0];
        let root_key = blake3::derive_key("vireo/tag-root/1", material.as_flattened());
        Self { federation, relay_key: relay_key.clone(), root_key }
    }

    /// Returns the key of `device`, or none if that is no usable public key.
    pub fn issue_key(&self, device: DeviceId) -> Option<EncryptedTagKey> {
        let relay: RelayId = self.relay_key.to_id();
        let shared_secret = compute_shared_secret(&self.relay_key, &device.0)?;
        let ids = [self.federation.0, relay.0, device.0];
        let ciphertext = apply_mask(self.derive_key(device).0, shared_secret, ids);
        Some(EncryptedTagKey { relay, ciphertext })
    }

    /// Returns whether the envelope's device has computed `tag` for this relay. `digest` is that of its message.
    pub fn is_tag_valid(&self, envelope: &Envelope, digest: Digest, tag: Tag) -> bool {
        let key = self.derive_key(envelope.message.flow.device);
        key.compute_tag_with_digest(envelope, digest).0.ct_eq(&tag.0).into()
    }

    fn derive_key(&self, device: DeviceId) -> TagKey {
        TagKey(blake3::keyed_hash(&self.root_key, &device.0).into())
    }
}

/// Multiplies `public_key` by the RFC 8032 scalar of `secret_key`, which also clears its cofactor.
/// Returns none if `public_key` is not usable.
pub fn compute_shared_secret(secret_key: &SecretKey, public_key: &[u8; 32]) -> Option<[u8; 32]> {
    if has_small_order(public_key) {
        return None;
    }
    let scalar = Sha512::digest(secret_key.to_seed()).as_chunks().0[0];
    Some(CompressedEdwardsY(*public_key).decompress()?.mul_clamped(scalar).compress().0)
}

/// `ids` are those of the federation, the relay and the device. They determine the key, so a mask
/// never encrypts two values.
fn apply_mask(bytes: [u8; 32], shared_secret: [u8; 32], ids: [[u8; 32]; 3]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("vireo/tag-key-mask/1");
    let mask = hasher.update(&shared_secret).update(ids.as_flattened()).finalize();
    std::array::from_fn(|index| bytes[index] ^ mask.as_bytes()[index])
}
