//! When the free space of a data directory counts as low.

use std::path::Path;

use crate::config::MIB;
use crate::{StoreError, get_available_bytes};

/// Returns the free space that a store of `disk_bytes` needs, because a compaction rewrites part of it
/// before it frees the old files.
pub fn compute_reserved_bytes(disk_bytes: u64) -> u64 {
    (disk_bytes / 10).max(128 * MIB)
}

/// The free space below which a restore, which also writes rows that it later deletes, waits for a
/// sweep. It is half of what the last sweep has left, so sweeps that free nothing stay few.
#[derive(Default)]
pub struct SweepThreshold(Option<u64>);

impl SweepThreshold {
    pub(crate) fn sweep_if_reached(
        &mut self,
        directory: &Path,
        sweep: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let available_bytes = get_available_bytes(directory)?;
        if available_bytes < *self.0.get_or_insert(available_bytes / 3) {
            sweep()?;
            self.0 = Some(get_available_bytes(directory)? / 2);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use vireo_state::{Keyspace, State};

    use super::*;
    use crate::{Store, StoreConfig, Urgency};

    #[test]
    fn reached_threshold_frees_deleted_bodies_before_the_call_returns() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), &StoreConfig::default()).unwrap();
        let (database, mut writer) = (store.database(), store.commit_queue().create_writer());
        for key in 0..100 {
            let length = if key == 0 { MIB as usize } else { 1 };
            writer.put(Keyspace::Timelines, &[key], vec![1; length].into());
        }
        writer.commit(Urgency::Immediate).wait().unwrap();
        database.write_checkpoint().unwrap();
        writer.delete(Keyspace::Timelines, &[0]);
        writer.commit(Urgency::Immediate).wait().unwrap();
        for (threshold, is_freed) in [(0, false), (u64::MAX, true)] {
            database.reclaim_space(&mut SweepThreshold(Some(threshold))).unwrap();
            assert_eq!(database.collect_statistics().disk_bytes < MIB, is_freed);
        }
    }
}
