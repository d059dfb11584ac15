//! The identity of the machine on which a node runs.

use vireo_protocol::mirror::MachineTags;
use vireo_protocol::{Digest, RelayId};

/// Returns the tags with which `source` and `mirror` compare their machines.
///
/// The boot id covers clones of a disk image, which share a machine id, and containers without one.
pub fn read_machine_tags(source: RelayId, mirror: RelayId) -> MachineTags {
    MachineTags(["/etc/machine-id", "/proc/sys/kernel/random/boot_id"].map(|path| {
        let text = std::fs::read_to_string(path).ok()?;
        let id = Some(text.trim().as_bytes()).filter(|id| id.len() >= MIN_ID_LENGTH)?;
        Some(Digest::compute(&[b"vireo/machine-tag/1", &source.0, &mirror.0, id]))
    }))
}

/// Excludes an empty machine id and `uninitialized`.
const MIN_ID_LENGTH: usize = 32;
