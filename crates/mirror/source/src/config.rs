//! The `[mirror]` section of a relay's configuration.

use std::time::Duration;

use serde::Deserialize;
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{MAX_MIRROR_ADDRESS_BYTES, MAX_MIRROR_COUNT};

/// How a single-node relay is mirrored.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MirrorConfig {
    /// Whether a commit waits for a mirror. Without one, a lost disk loses saved messages.
    pub enabled: bool,
    /// Confirms that a start with `enabled = false` deletes the copies on the relay's mirrors.
    pub discard_copies: bool,
    /// The number of mirrors. With 2, the relay saves through the failure of one even while the
    /// directory is down. The default is 1, because 2 doubles the cost and a start after a crash
    /// needs both. See `journal/mirrors.md`.
    pub count: usize,
    /// How many of them must sync a commit.
    pub quorum: usize,
    /// A store of this size in MiB gets an image mirror, if `count` is 1.
    pub large_store_mib: u64,
    /// Relays with the same label never mirror each other.
    pub failure_domain: Option<String>,
    /// Mirrors that are preferred to all relays.
    pub standalone: Vec<StandaloneMirror>,
    /// How often the relay reads back and authenticates each mirror's whole copy.
    #[serde(with = "humantime_serde")]
    pub check_interval: Duration,
}

/// A process of `vireo mirror run`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandaloneMirror {
    /// The mirror's public key.
    pub id: RelayId,
    /// Its `host:port`.
    pub address: String,
}

impl Default for MirrorConfig {
    fn default() -> Self {
        Self {
            enabled: true,
            discard_copies: false,
            count: 1,
            quorum: 1,
            large_store_mib: 256,
            failure_domain: None,
            standalone: Vec::new(),
            check_interval: Duration::from_hours(24),
        }
    }
}

impl MirrorConfig {
    /// Returns an error that names the first invalid key.
    pub fn validate_values(&self) -> Result<(), String> {
        let Self { count, quorum, check_interval, .. } = *self;
        if self.enabled && self.discard_copies {
            return Err("key `mirror.discard_copies` is true, expected only with \
                        `mirror.enabled = false`"
                .into());
        } else if !(1..=MAX_MIRROR_COUNT).contains(&count) {
            return Err(format!("key `mirror.count` is {count}, expected 1 to {MAX_MIRROR_COUNT}"));
        } else if !(1..=count).contains(&quorum) {
            return Err(format!("key `mirror.quorum` is {quorum}, expected 1 to `mirror.count`"));
        } else if check_interval < Duration::from_secs(1) {
            return Err(format!(
                "key `mirror.check_interval` is {check_interval:?}, expected at least 1s"
            ));
        } else if self.failure_domain.as_ref().is_some_and(|label| label.len() > MAX_LABEL_BYTES) {
            return Err(format!(
                "key `mirror.failure_domain` is longer than {MAX_LABEL_BYTES} bytes"
            ));
        }
        for (index, StandaloneMirror { id, address }) in self.standalone.iter().enumerate() {
            vireo_config::validate_address("mirror.standalone.address", address)?;
            if address.len() > MAX_MIRROR_ADDRESS_BYTES {
                return Err(format!(
                    "key `mirror.standalone.address` is longer than {MAX_MIRROR_ADDRESS_BYTES} bytes"
                ));
            } else if self.standalone[..index].iter().any(|other| other.id == *id) {
                return Err(format!("key `mirror.standalone` lists {id} twice"));
            }
        }
        Ok(())
    }
}

pub(crate) const MAX_LABEL_BYTES: usize = 255;
