//! Keeps a directory node that stores a segment from reading it with the deposited key.

use vireo_protocol::mirror::{Segment, SegmentId};
use vireo_protocol::{Blob, SecretKey};

use crate::Cipher;

/// A relay's secret that only its fallback exporters get. Without a deposited key it decrypts nothing.
#[derive(Clone, Copy)]
pub struct MaskKey(pub [u8; 32]);

impl MaskKey {
    /// Derives the mask key from the relay's secret `key`.
    pub fn derive(key: &SecretKey) -> Self {
        Self(blake3::derive_key("vireo mirror mask key 1", &key.to_seed()))
    }

    /// Masks or unmasks the `key` of `segment`, if [`Segment::has_masked_key`].
    pub fn apply_mask(&self, segment: &Segment, key: &Blob) -> Blob {
        if !segment.has_masked_key() {
            return key.clone();
        }
        let mask = blake3::keyed_hash(&self.0, &segment.id.0.to_le_bytes());
        Vec::from_iter(key.iter().zip(mask.as_bytes()).map(|(byte, mask)| byte ^ mask)).into()
    }

    /// Encrypts the mask key under `exporter_key`, so that the exporter need not store it.
    pub fn encrypt(&self, exporter_key: &SecretKey) -> Blob {
        derive_offer_cipher(exporter_key).encrypt_value(&self.0)
    }

    /// Returns `None` unless `ciphertext` is a result of [`Self::encrypt`] with `exporter_key`.
    pub fn decrypt(ciphertext: &[u8], exporter_key: &SecretKey) -> Option<Self> {
        derive_offer_cipher(exporter_key).decrypt_value(ciphertext).map(Self)
    }
}

fn derive_offer_cipher(exporter_key: &SecretKey) -> Cipher {
    Cipher::derive(exporter_key, SegmentId(u128::from_le_bytes(*b"export offers v1")))
}

#[cfg(test)]
mod tests {
    use vireo_protocol::mirror::{LogPosition, MirrorAddress, MirrorKind, SegmentMirror};
    use vireo_protocol::takeover::MAX_ENCRYPTED_MASK_KEY_BYTES;

    use super::*;

    #[test]
    fn only_the_exporter_unmasks_the_key_of_a_segment_on_a_directory_node() {
        let [relay_key, exporter_key, directory_key] =
            [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let (kind, key) = (MirrorKind::Directory, directory_key.to_id());
        let address = MirrorAddress { kind, key, address: String::new() };
        let (mirrors, base) = (vec![SegmentMirror { address, boot_id: 1 }], LogPosition::default());
        let segment = Segment {
            id: SegmentId(1),
            epoch: 1,
            writer_id: 1,
            base,
            mirrors,
            quorum: 1,
            image_mirror: None,
        };
        let segment_key = Cipher::derive(&relay_key, segment.id).to_deposited_key();
        let deposited_key = MaskKey::derive(&relay_key).apply_mask(&segment, &segment_key);
        assert_ne!(deposited_key, segment_key);

        let ciphertext = MaskKey::derive(&relay_key).encrypt(&exporter_key);
        assert!(ciphertext.len() <= MAX_ENCRYPTED_MASK_KEY_BYTES);
        assert!(MaskKey::decrypt(&ciphertext, &directory_key).is_none());
        let mask_key = MaskKey::decrypt(&ciphertext, &exporter_key).unwrap();
        assert_eq!(mask_key.apply_mask(&segment, &deposited_key), segment_key);
    }
}
