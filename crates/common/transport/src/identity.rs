//! A node's Ed25519 key, and the self-signed certificate that carries it in TLS.

use std::fmt;
use std::sync::{Arc, LazyLock};

use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::server::ParsedCertificate;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, CommonState, ConfigBuilder, ServerConfig, WantsVerifier};
use vireo_protocol::has_small_order;

/// A raw Ed25519 public key.
pub type PublicKey = [u8; 32];

/// An Ed25519 key pair with its self-signed certificate. Clones share the key.
#[derive(Clone)]
pub struct Identity {
    public_key: PublicKey,
    certified_key: Arc<CertifiedKey>,
}

impl Identity {
    /// Derives the identity from the 32-byte secret `seed` of RFC 8032.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let private_key = PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], seed].concat());
        let key_pair =
            rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&private_key, &rcgen::PKCS_ED25519)
                .expect("any 32 bytes are an Ed25519 seed");
        let certificate = rcgen::CertificateParams::new(["localhost".into(), "127.0.0.1".into()])
            .and_then(|parameters| parameters.self_signed(&key_pair))
            .expect("the certificate parameters are constant and valid");
        let public_key =
            parse_certificate_key(certificate.der()).expect("the certificate has an Ed25519 key");
        let certified_key =
            CertifiedKey::from_der(vec![certificate.into()], private_key.into(), &PROVIDER)
                .expect("the certificate matches the private key");
        Self { public_key, certified_key: Arc::new(certified_key) }
    }

    /// Returns the key that peers pin.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the self-signed certificate and its key, for a custom certificate resolver.
    pub fn certified_key(&self) -> Arc<CertifiedKey> {
        self.certified_key.clone()
    }

    /// Returns a resolver that always presents the self-signed certificate.
    pub fn to_resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.certified_key().into())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Identity({:02x?})", self.public_key)
    }
}

/// Returns the Ed25519 key that the peer of `connection` proved it holds, or `None` if the peer
/// presented another type of key or no certificate.
pub fn get_peer_key(connection: &CommonState) -> Option<PublicKey> {
    parse_certificate_key(connection.peer_certificates()?.first()?)
}

pub(crate) fn parse_certificate_key(certificate: &CertificateDer<'_>) -> Option<PublicKey> {
    let key_info = ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info();
    key_info.strip_prefix(&SPKI_PREFIX)?.try_into().ok().filter(|key| !has_small_order(key))
}

pub(crate) fn start_client_config() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring supports TLS 1.3")
}

pub(crate) fn start_server_config() -> ConfigBuilder<ServerConfig, WantsVerifier> {
    ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("ring supports TLS 1.3")
}

#[allow(deprecated, reason = "ring has no post-quantum key exchange, but is simpler to build")]
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use rustls::crypto::ring::{cipher_suite, default_provider, kx_group};
    // A rustls server chooses P-384 whenever both sides list it, in any order. That costs an extra
    // round trip and most of a handshake's CPU time.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..default_provider() };
    // The default, AES-256, comes with SHA-384, for which processors have no instructions. That is
    // a tenth of a login's CPU time, and the key exchange has the strength of 128 bits anyway.
    provider.cipher_suites.sort_by_key(|&suite| suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
});

/// The DER that precedes the seed in an Ed25519 `PrivateKeyInfo` (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = *b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The DER that precedes the key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410, section 4).
const SPKI_PREFIX: [u8; 12] = *b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn certificate_with_a_small_order_key_has_no_key() {
        let identity = Identity::from_seed(&[1; 32]);
        let parse_with_key = |key: PublicKey| {
            let mut certificate = identity.certified_key.cert[0].to_vec();
            let offset = certificate.windows(32).position(|bytes| bytes == identity.public_key);
            certificate[offset.unwrap()..][..32].copy_from_slice(&key);
            parse_certificate_key(&certificate.into())
        };
        assert_eq!(parse_with_key([9; 32]), Some([9; 32]));
        assert_eq!(parse_with_key([0; 32]), None);
    }
}
