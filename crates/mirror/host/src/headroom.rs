//! The room that a source keeps when the quota or the free space falls, or other sources grow.
//!
//! A copy shrinks only by commits that delete rows and by parts that replace others, and both need room
//! first. Headroom was once offered within the quota, so it exceeds only a quota that has fallen.

use std::collections::BTreeMap;
use std::path::Path;

use vireo_protocol::RelayId;
use vireo_storage::{read_checked_file, write_checked_file};

/// The size that each source may reach whatever the quota.
#[derive(Default)]
pub(crate) struct Headroom(BTreeMap<RelayId, u64>);

impl Headroom {
    /// Gives the sources of `sizes` their headroom again, as far as the higher of `max_disk_bytes` and
    /// the previous boot's limit allows. Restarts therefore add none.
    pub fn restore(directory: &Path, max_disk_bytes: u64, sizes: &BTreeMap<RelayId, u64>) -> Self {
        let path = directory.join(LIMIT_FILE_NAME);
        let previous_limit = read_checked_file(&path).ok().flatten().unwrap_or(u64::MAX);
        let free_bytes = max_disk_bytes.max(previous_limit).saturating_sub(sizes.values().sum());
        let needed_bytes: u64 = sizes.values().map(|&size| compute_max_headroom(size)).sum();
        let fraction = (free_bytes as f64 / needed_bytes as f64).min(1.0);
        let compute_limit = |size| size + (compute_max_headroom(size) as f64 * fraction) as u64;
        let limits =
            BTreeMap::from_iter(sizes.iter().map(|(&id, &size)| (id, compute_limit(size))));
        let limit = max_disk_bytes.max(limits.values().sum());
        // A volume that is full or read-only must still serve restores.
        if limit != previous_limit
            && let Err(error) = write_checked_file(&path, &limit)
        {
            tracing::warn!(%error, "cannot record the mirror's quota");
        }
        Self(limits)
    }

    /// Returns by how much `source` may grow from `size`.
    pub fn get_remaining_bytes(&self, source: RelayId, size: u64) -> u64 {
        self.0
            .get(&source)
            .map_or(0, |limit| limit.saturating_sub(size))
            .min(compute_max_headroom(size))
    }

    /// Returns whether `source` has less than the full headroom for `size`.
    pub fn is_depleted(&self, source: RelayId, size: u64) -> bool {
        self.get_remaining_bytes(source, size) < compute_max_headroom(size)
    }

    /// Records that `source` is offered `available_bytes`, and forgets the sources that `sizes` lacks.
    pub fn record_offer(
        &mut self,
        sizes: &BTreeMap<RelayId, u64>,
        source: RelayId,
        available_bytes: u64,
    ) {
        self.0.retain(|source, _| sizes.contains_key(source));
        if let Some(&size) = sizes.get(&source) {
            let limit = self.0.entry(source).or_default();
            *limit = (size + available_bytes).max(*limit).min(size + compute_max_headroom(size));
        }
    }
}

/// Covers the commits in flight and two parts. It is below the reserve at which a source defers new
/// messages, unless the copy is tiny.
fn compute_max_headroom(size: u64) -> u64 {
    (size / 2).clamp(2 << 20, 32 << 20).max(size / 4)
}

const LIMIT_FILE_NAME: &str = "quota";

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lowered_quota_is_exceeded_and_restarts_add_nothing() {
        let (directory, source) = (tempfile::tempdir().unwrap(), RelayId([1; 32]));
        for (quota_mib, size_mib, expected_mib) in [
            (100, 40, 20),
            (100, 90, 10),
            (4, 40, 20),
            (4, 55, 5),
            (4, 60, 0),
            (4, 10, 5),
            (4, 15, 0),
        ] {
            let sizes = BTreeMap::from([(source, size_mib << 20)]);
            let headroom = Headroom::restore(directory.path(), quota_mib << 20, &sizes);
            let actual_bytes = headroom.get_remaining_bytes(source, size_mib << 20);
            assert_eq!(
                actual_bytes.div_ceil(1 << 20),
                expected_mib,
                "{size_mib} of {quota_mib} MiB"
            );
        }
    }
}
