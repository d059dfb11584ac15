//! The `[mirror_host]` section of a node's configuration.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use vireo_protocol::mirror::MirrorKind;

/// What a node offers to other relays. On a relay or a directory node, their data also never takes
/// more than half of the disk space that would be free without it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostConfig {
    /// Disk space for all mirrored relays. The default is 4,096 on a directory node, and otherwise
    /// unlimited.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_disk_mib: Option<u64>,
    /// The default is 8 on a relay, and otherwise 1,024. With 0, the node accepts no new relay.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_relay_count: Option<usize>,
    /// Both directions together. The default is 1,000, and unlimited on a standalone mirror.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_bandwidth_mbit_s: Option<NonZeroU64>,
}

/// A [`HostConfig`] with its defaults applied.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub disk_bytes: u64,
    /// The fraction of the otherwise free space that mirrored data may take.
    pub free_space_fraction: f64,
    pub relay_count: usize,
    pub bytes_per_second: f64,
}

impl HostConfig {
    pub(crate) fn compute_limits(&self, kind: MirrorKind) -> Limits {
        let (disk_mib, free_space_fraction, relay_count, mbit_s) = match kind {
            MirrorKind::Standalone => (u64::MAX, 0.95, 1024, u64::MAX),
            MirrorKind::Relay => (u64::MAX, 0.5, 8, 1000),
            MirrorKind::Directory => (4096, 0.5, 1024, 1000),
        };
        Limits {
            disk_bytes: self.max_disk_mib.unwrap_or(disk_mib).saturating_mul(1 << 20),
            free_space_fraction,
            relay_count: self.max_relay_count.unwrap_or(relay_count),
            bytes_per_second: self.max_bandwidth_mbit_s.map_or(mbit_s, u64::from) as f64
                * 125_000.0,
        }
    }
}
