//! The keys of TLS session tickets, which rotate daily and outlast a restart.
//!
//! A resumed TLS 1.3 session still exchanges ephemeral keys, so a ticket key decrypts no recorded
//! traffic. The keys are random, so a deleted one cannot be derived again.
//!
//! Whoever has a ticket key can impersonate the relay, so a new certificate replaces all keys.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::server::{ClientHello, ProducesTickets, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use vireo_protocol::{Timestamp, decode, encode};

pub(crate) struct TicketKeys {
    path: PathBuf,
    state: RwLock<KeyFile>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct KeyFile {
    /// By the index of their rotation interval since the Unix epoch. The last one encrypts.
    keys: BTreeMap<u64, [u8; 32]>,
    /// The DER encoding of the certificate that the keys are used with.
    certificate: Vec<u8>,
}

/// Tells `keys` the certificate of each handshake, which rustls selects before it reads a ticket.
#[derive(Debug)]
pub(crate) struct TicketKeyResolver {
    pub(crate) resolver: Arc<dyn ResolvesServerCert>,
    pub(crate) keys: Arc<TicketKeys>,
}

impl ResolvesServerCert for TicketKeyResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_acme_challenge = rustls_acme::is_tls_alpn_challenge(&hello);
        let certificate = self.resolver.resolve(hello)?;
        if !is_acme_challenge {
            self.keys.set_certificate(certificate.cert.first()?, Timestamp::now());
        }
        Some(certificate)
    }
}

impl TicketKeys {
    /// Loads the stored keys. A missing or damaged file costs each device one full handshake.
    pub(crate) fn load(data_directory: &Path, now: Timestamp) -> Self {
        let path = data_directory.join(FILE_NAME);
        let stored = std::fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        let keys = Self { path, state: RwLock::new(stored.unwrap_or_default()) };
        keys.rotate_keys(None, now);
        keys
    }

    pub(crate) async fn rotate_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(ROTATION_CHECK_INTERVAL).await;
            let keys = self.clone();
            let rotate = move || keys.rotate_keys(None, Timestamp::now());
            let _ = tokio::task::spawn_blocking(rotate).await;
        }
    }

    fn set_certificate(&self, certificate: &[u8], now: Timestamp) {
        if self.state.read().certificate != certificate {
            self.rotate_keys(Some(certificate), now);
        }
    }

    fn rotate_keys(&self, certificate: Option<&[u8]>, now: Timestamp) {
        let current_index = now.0 / ROTATION_INTERVAL.as_millis() as u64;
        let valid_indexes = current_index.saturating_sub(RETIRED_KEY_COUNT)..=current_index;
        let current = self.state.upgradable_read();
        let mut next = match certificate.filter(|certificate| *certificate != current.certificate) {
            Some(certificate) => KeyFile { keys: BTreeMap::new(), certificate: certificate.into() },
            None => current.clone(),
        };
        next.keys.retain(|index, _| valid_indexes.contains(index));
        next.keys.entry(current_index).or_insert_with(rand::random);
        if next != *current {
            if let Err(error) = self.write_file(&encode(&next)) {
                tracing::warn!(%error, path = ?self.path, "cannot store the TLS ticket keys");
            }
            *RwLockUpgradableReadGuard::upgrade(current) = next;
        }
    }

    fn write_file(&self, bytes: &[u8]) -> std::io::Result<()> {
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&self.path)?;
        file.write_all(bytes)?;
        file.sync_all()
    }
}

impl ProducesTickets for TicketKeys {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        (ROTATION_INTERVAL.as_secs() * RETIRED_KEY_COUNT) as u32
    }

    fn encrypt(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        let cipher = create_cipher(self.state.read().keys.last_key_value()?.1);
        let (nonce_bytes, mut ticket) = (rand::random(), plaintext.to_vec());
        let nonce = Nonce::assume_unique_for_key(nonce_bytes);
        cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut ticket).ok()?;
        ticket.extend(nonce_bytes);
        Some(ticket)
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (ciphertext, nonce_bytes) = ticket.split_last_chunk::<NONCE_LEN>()?;
        self.state.read().keys.values().rev().find_map(|key| {
            let (nonce, mut bytes) =
                (Nonce::assume_unique_for_key(*nonce_bytes), ciphertext.to_vec());
            Some(create_cipher(key).open_in_place(nonce, Aad::empty(), &mut bytes).ok()?.to_vec())
        })
    }
}

/// Omits the keys.
impl std::fmt::Debug for TicketKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "TicketKeys({:?})", self.path)
    }
}

fn create_cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes"))
}

const FILE_NAME: &str = "tls-ticket-keys";
const ROTATION_INTERVAL: Duration = Duration::from_hours(24);
const ROTATION_CHECK_INTERVAL: Duration = Duration::from_mins(10);
/// The number of earlier keys that still decrypt.
const RETIRED_KEY_COUNT: u64 = 2;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticket_outlasts_restarts_until_its_key_is_deleted_from_the_disk() {
        let directory = tempfile::tempdir().unwrap();
        let load = |day| TicketKeys::load(directory.path(), Timestamp(0) + ROTATION_INTERVAL * day);
        let ticket = load(10).encrypt(b"session").unwrap();
        for (day, is_valid) in [(10, true), (12, true), (13, false), (10, false)] {
            assert_eq!(load(day).decrypt(&ticket), is_valid.then(|| b"session".to_vec()), "{day}");
        }
    }

    #[test]
    fn only_another_certificate_replaces_the_keys() {
        let directory = tempfile::tempdir().unwrap();
        let load = |certificate: &str| {
            let keys = TicketKeys::load(directory.path(), Timestamp(0));
            keys.set_certificate(certificate.as_bytes(), Timestamp(0));
            keys
        };
        let first_keys = load("first");
        let ticket = first_keys.encrypt(b"session").unwrap();
        assert!(load("first").decrypt(&ticket).is_some());
        assert_eq!(first_keys.decrypt(&load("second").encrypt(b"session").unwrap()), None);
        assert_eq!((load("second").decrypt(&ticket), load("first").decrypt(&ticket)), (None, None));
    }

    #[test]
    fn damaged_file_is_replaced_and_damaged_tickets_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(FILE_NAME), "damaged").unwrap();
        let keys = TicketKeys::load(directory.path(), Timestamp(0));
        let ticket = keys.encrypt(b"session").unwrap();
        assert!(TicketKeys::load(directory.path(), Timestamp(0)).decrypt(&ticket).is_some());
        for index in 0..ticket.len() {
            let mut changed = ticket.clone();
            changed[index] ^= 1;
            assert_eq!((keys.decrypt(&changed), keys.decrypt(&ticket[..index])), (None, None));
        }
    }
}
