//! The validity period of the client API's certificate.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls_acme::is_tls_alpn_challenge;
use vireo_protocol::Timestamp;

/// The times of one certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertificateValidity {
    /// The end of its validity.
    pub expires_at: Timestamp,
    /// When an automatic renewal is overdue: before the last sixth of the validity, at most 14 days.
    pub renewal_deadline: Timestamp,
}

impl CertificateValidity {
    /// Reads a certificate in DER format.
    pub fn parse(certificate: &[u8]) -> Result<Self> {
        let (_, certificate) = x509_parser::parse_x509_certificate(certificate)?;
        let validity = certificate.validity();
        let [starts_at, expires_at] = [validity.not_before, validity.not_after]
            .map(|time| Timestamp(time.timestamp().max(0).cast_unsigned() * 1000));
        let margin = (expires_at.duration_since(starts_at) / 6).min(MAX_RENEWAL_MARGIN);
        Ok(Self { expires_at, renewal_deadline: expires_at - margin })
    }
}

/// Returns `certificate` unless it has expired.
pub(crate) fn check_expiry(certificate: Arc<CertifiedKey>) -> Result<Arc<CertifiedKey>> {
    let expires_at = CertificateValidity::parse(certificate.end_entity_cert()?)?.expires_at;
    let age_s = Timestamp::now().duration_since(expires_at).as_secs();
    ensure!(age_s == 0, "the certificate in certificate_file expired {age_s} s ago");
    Ok(certificate)
}

/// Sets a gauge to the renewal deadline of the certificate that handshakes use, whatever its source.
#[derive(Debug)]
pub(crate) struct ExpiryRecorder {
    resolver: Arc<dyn ResolvesServerCert>,
    last_certificate: Mutex<Option<Arc<CertifiedKey>>>,
    deadline_seconds: Gauge,
}

impl ExpiryRecorder {
    pub(crate) fn new(resolver: Arc<dyn ResolvesServerCert>, deadline_seconds: Gauge) -> Self {
        Self { resolver, last_certificate: Mutex::default(), deadline_seconds }
    }
}

impl ResolvesServerCert for ExpiryRecorder {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        if is_tls_alpn_challenge(&hello) {
            return self.resolver.resolve(hello);
        }
        let certificate = self.resolver.resolve(hello)?;
        let previous = self.last_certificate.lock().replace(certificate.clone());
        if !previous.is_some_and(|previous| Arc::ptr_eq(&previous, &certificate))
            && let Ok(validity) = CertificateValidity::parse(certificate.cert.first()?)
        {
            self.deadline_seconds.set((validity.renewal_deadline.0 / 1000).cast_signed());
        }
        Some(certificate)
    }
}

const MAX_RENEWAL_MARGIN: Duration = Duration::from_hours(14 * 24);
