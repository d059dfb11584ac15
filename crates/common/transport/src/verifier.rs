//! Adapters from Vireo's certificate checks to the verifier traits of rustls.

use std::fmt::Debug;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::identity::{PROVIDER, PublicKey, parse_certificate_key};

/// Implements the proof that the peer holds its certificate's key, which both traits declare.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls12_signature(message, certificate, signature, algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
}

/// The server certificates that a client accepts.
#[derive(Debug)]
pub(crate) enum ServerVerifier {
    /// Only a certificate with this key.
    Node(PublicKey),
    /// The rules of [`crate::build_device_client_config`].
    Device { expected_key: Option<PublicKey> },
}

impl ServerCertVerifier for ServerVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let key = parse_certificate_key(certificate);
        match *self {
            Self::Node(expected_key) if key == Some(expected_key) => {}
            Self::Node(_) => return Err(Error::General(UNEXPECTED_KEY.into())),
            Self::Device { expected_key } => {
                if !crate::device::is_trusted_key(key, expected_key, server_name) {
                    crate::device::verify_web_pki(certificate, intermediates, server_name, now)?;
                }
            }
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

/// Accepts any client that holds an Ed25519 key. The listener's caller authorizes the key.
#[derive(Debug)]
pub(crate) struct ClientVerifier;

impl ClientCertVerifier for ClientVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_certificate_key(certificate)
            .map(|_| ClientCertVerified::assertion())
            .ok_or_else(|| Error::General("the client's certificate has no Ed25519 key".into()))
    }

    implement_signature_verification!();
}

pub(crate) const UNEXPECTED_KEY: &str = "the server's key is not the expected key";
