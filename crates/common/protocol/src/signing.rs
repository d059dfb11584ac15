//! Secret keys and signed records.

use std::fmt;
use std::ops::Deref;

use ed25519_zebra::{SigningKey, VerificationKeyBytes};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{FederationId, Signature, SignatureChecks, Verify, encode};

/// The Ed25519 secret key of an account, a device, a relay or the directory.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// Generates a key from the operating system's entropy.
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    /// Derives a key from its RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// Returns the RFC 8032 seed.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the public key, as an identifier type or as `[u8; 32]`.
    pub fn to_id<Id: From<[u8; 32]>>(&self) -> Id {
        Id::from(VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs `record` for use in `federation`.
    pub fn sign<T: Signable>(&self, federation: FederationId, record: T) -> Signed<T> {
        let signature = self.sign_detached(T::DOMAIN, federation, &record.to_signed_content());
        Signed { signature, record }
    }

    pub(crate) fn sign_detached(
        &self,
        domain: &str,
        federation: FederationId,
        record: &impl Serialize,
    ) -> Signature {
        Signature(self.0.sign(&encode_signed_bytes(domain, federation, record)).to_bytes())
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

/// A record that names its own signer.
pub trait Signable: Serialize {
    /// The domain separator, unique to the record type.
    const DOMAIN: &'static str;

    /// Returns the public key that must have signed the record.
    fn get_signer(&self) -> [u8; 32];

    /// Returns the part of the record that the signature covers.
    fn to_signed_content(&self) -> impl Serialize {
        self
    }

    /// Returns the other signing keys that the record authorizes.
    fn list_authorized_keys(&self) -> impl IntoIterator<Item = [u8; 32]> {
        []
    }
}

/// A record and its signer's signature, which may not have been verified.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct Signed<T> {
    /// The signed content.
    pub record: T,
    /// The signature over the domain separator, the federation id and `record`.
    pub signature: Signature,
}

impl<T> Deref for Signed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.record
    }
}

impl<T: Signable> Verify for Signed<T> {
    fn add_checks(&self, checks: &mut SignatureChecks<'_>) {
        checks.add_signature(
            T::DOMAIN,
            self.get_signer(),
            &self.to_signed_content(),
            self.signature,
        );
        for key in self.list_authorized_keys() {
            checks.check_key(T::DOMAIN, &key);
        }
    }
}

pub(crate) fn encode_signed_bytes(
    domain: &str,
    federation: FederationId,
    record: &impl Serialize,
) -> Vec<u8> {
    encode(&(domain, federation, record))
}
