//! Frees the space of deleted rows. A *sweep* merges all levels of a tree into the last.
//!
//! Ordinary compaction keeps deleted rows while no new rows arrive, and keeps a whole blob file for
//! one unread message. The sweep of a large tree takes hours, so new checkpoints are compacted
//! meanwhile in the levels that it has emptied.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, SystemTime};

use lsm_tree::compaction::{MoveDown, PullDown};
use lsm_tree::{AbstractTree, SeqNo};

use super::levels::{LAST_LEVEL, TABLE_BYTES};
use super::relocation::{Candidate, list_candidates};
use super::tree::Tree;
use super::view::View;
use crate::StoreError;
use crate::config::MIB;

impl Tree {
    /// Returns whether the tree shrank. If `is_space_low`, any deleted body is worth a sweep: a few
    /// tombstones can hide most of the bodies, and a node that refuses messages compacts nothing.
    pub(super) fn run_due_sweeps(&self, is_space_low: bool) -> Result<bool, StoreError> {
        let (tree, disk_bytes) = (self.inner(), self.get_disk_bytes());
        let has_many_tombstones = tree.tombstone_count() * 5 > tree.approximate_len() as u64;
        if (has_many_tombstones && self.sum_table_bytes() <= MAX_TOMBSTONE_SWEEP_BYTES)
            || (is_space_low && tree.blob_file_count() > 0 && tree.tombstone_count() > 0)
        {
            self.sweep_levels(&[])?;
        }
        let has_many_deleted_bodies =
            || tree.stale_blob_bytes() > if is_space_low { 0 } else { tree.disk_space() / 3 };
        if has_many_deleted_bodies() {
            self.remove_dead_files()?;
        }
        if has_many_deleted_bodies() {
            let mut files = self.read_tables(list_candidates)?;
            files.retain(|file| file.live_percent <= MAX_LIVE_PERCENT);
            // The emptier half frees most of the space.
            files.truncate(files.len().div_ceil(2));
            files.truncate(self.count_fitting_files(&files)?.unwrap_or(0));
            if !files.is_empty() {
                self.sweep_levels(&files)?;
            }
        }
        Ok(self.get_disk_bytes() < disk_bytes)
    }

    /// Removes every deleted row from the tables, and from the blob files older than `cutoff`.
    pub(super) fn purge_files(&self, cutoff: SystemTime) -> Result<(), StoreError> {
        let mut is_complete = self.sweep_levels(&[])?;
        let mut files = self.read_tables(list_candidates)?;
        files.retain(|file| file.written_at <= cutoff);
        while is_complete && !files.is_empty() {
            let count = self.count_fitting_files(&files)?.unwrap_or(0);
            is_complete = count > 0 && self.sweep_levels(files.drain(..count).as_slice())?;
        }
        if !is_complete {
            tracing::warn!("deleted messages stay on the disk, because it is nearly full");
        }
        Ok(())
    }

    /// Returns how many of `files` a sweep has room for, or `None` if it has none for the tables.
    fn count_fitting_files(&self, files: &[Candidate]) -> Result<Option<usize>, StoreError> {
        // A tombstone removes itself and one row.
        let deleted_share = 2.0 * self.inner().tombstone_count() as f64
            / self.inner().approximate_len().max(1) as f64;
        let table_bytes = (self.sum_table_bytes() as f64 * (1.0 - deleted_share)) as u64;
        let file_sizes = files.iter().map(|file| file.live_bytes);
        Ok(count_fitting_sizes((self.get_available_bytes)(self.path())?, table_bytes, file_sizes))
    }

    /// Merges all levels, and replaces `files` with new ones that have only their live values.
    /// Returns false, and does nothing, if that would fill the disk.
    fn sweep_levels(&self, files: &[Candidate]) -> Result<bool, StoreError> {
        if self.count_fitting_files(files)? != Some(files.len()) {
            return Ok(false);
        }
        let plan_relocation = |first_level| {
            self.relocator().plan_relocation(files, View::from_levels(self.inner(), first_level))
        };
        if self.sum_table_bytes() <= self.budget().write_buffer_bytes {
            let _plan = plan_relocation(0);
            self.update_tables(|tree| tree.major_compact(TABLE_BYTES, SeqNo::MAX))?;
        } else {
            (0..LAST_LEVEL - 1).try_for_each(|level| self.empty_level(level))?;
            let _plan = plan_relocation(LAST_LEVEL - 1);
            self.merge_level(LAST_LEVEL - 1)?;
        }
        self.remove_dead_files().map(|()| true)
    }

    fn empty_level(&self, level: usize) -> Result<(), StoreError> {
        let is_empty = |level| self.inner().level_table_count(level) == Some(0);
        if is_empty(level) {
            Ok(())
        } else if level > 0 && is_empty(level + 1) {
            let strategy = Arc::new(MoveDown(level as u8, level as u8 + 1));
            self.update_tables(|tree| tree.compact(strategy, SeqNo::MAX))
        } else {
            self.merge_level(level)
        }
    }

    /// Merges `level` into the next on another thread, and compacts the levels above it meanwhile.
    fn merge_level(&self, level: usize) -> Result<(), StoreError> {
        let (sender, result) = channel();
        std::thread::scope(|scope| {
            let strategy = Arc::new(PullDown(level as u8, level as u8 + 1));
            scope.spawn(move || {
                sender.send(self.update_tables(|tree| tree.compact(strategy, SeqNo::MAX)))
            });
            loop {
                let has_compacted =
                    level > 1 && self.compact_next_level(self.get_max_run_count(), level - 1)?;
                match result.recv_timeout(if has_compacted {
                    Duration::ZERO
                } else {
                    POLL_INTERVAL
                }) {
                    Ok(result) => return result,
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => {
                        return Err(StoreError::Panicked("sweep".to_owned()));
                    }
                }
            }
        })
    }

    /// The engine removes a blob file only in a merge after the one that has emptied it. This is the
    /// smallest merge.
    fn remove_dead_files(&self) -> Result<(), StoreError> {
        if self.inner().stale_blob_bytes() == 0 {
            return Ok(());
        }
        self.update_tables(|tree| tree.compact(Arc::new(PullDown(1, 1)), SeqNo::MAX))
    }
}

/// A quarter of `available_bytes` is left to commits.
fn count_fitting_sizes(
    available_bytes: u64,
    table_bytes: u64,
    file_sizes: impl Iterator<Item = u64>,
) -> Option<usize> {
    let remaining_bytes = (available_bytes / 4 * 3).checked_sub(table_bytes)?;
    let subtract_size =
        |remaining: &mut u64, size| remaining.checked_sub(size).map(|rest| *remaining = rest);
    Some(file_sizes.scan(remaining_bytes, subtract_size).count())
}

/// The levels of a larger tree are rewritten often enough without a sweep.
const MAX_TOMBSTONE_SWEEP_BYTES: u64 = 1024 * MIB;
/// A fuller file is not worth rewriting for its space.
const MAX_LIVE_PERCENT: u64 = 75;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use vireo_state::Keyspace;

    use super::*;
    use crate::StoreConfig;
    use crate::engine::Engine;

    #[test]
    fn low_space_frees_a_few_large_bodies_among_many_small_rows() {
        let directory = tempfile::tempdir().unwrap();
        let engine =
            Engine::open(directory.path(), StoreConfig::default().compute_budget()).unwrap();
        let tree = engine.get_tree(Keyspace::Timelines);
        let create_key = |index: u32| Bytes::copy_from_slice(&index.to_be_bytes());
        let create_value = |index| Bytes::from(vec![1; if index < 10 { MIB as usize } else { 1 }]);
        let rows = (0..1000).map(|index| (create_key(index), Some(create_value(index))));
        tree.write_changes(0, rows).unwrap();
        tree.write_changes(1, (0..9).map(|index| (create_key(index), None))).unwrap();
        assert!(!tree.reclaim_space(false).unwrap() && tree.get_disk_bytes() > 10 * MIB);
        assert!(tree.reclaim_space(true).unwrap() && tree.get_disk_bytes() < 2 * MIB);
        assert_eq!(tree.get(&create_key(9)), Ok(Some(create_value(9))));
    }

    #[test]
    #[should_panic(expected = "the deleted body is still stored")]
    fn purge_removes_a_deleted_body_without_room_for_the_others_of_its_file() {
        let directory = tempfile::tempdir().unwrap();
        let config = lsm_tree::Config::new(&directory, Default::default(), Default::default());
        let budget = StoreConfig::default().compute_budget();
        let mut tree = Tree::open(
            config,
            Keyspace::Timelines,
            budget,
            Arc::new(crate::pacing::CpuBudget::new()),
            None,
        )
        .unwrap();
        tree.get_available_bytes = |_| Ok(MIB / 2);
        let rows = ["deleted", "live"].map(|key| (Vec::from(key), Some(vec![1; MIB as usize])));
        tree.write_changes(0, rows.into_iter()).unwrap();
        tree.write_changes(1, [("deleted", None)].into_iter()).unwrap();
        tree.purge_rows(SystemTime::now() + Duration::from_hours(1)).unwrap();
        assert!(tree.get_disk_bytes() < 2 * MIB, "the deleted body is still stored");
    }

    #[test]
    fn sweep_leaves_a_quarter_of_the_free_space() {
        let count_files =
            |available_bytes| count_fitting_sizes(available_bytes, 30, [15, 30].into_iter());
        assert_eq!(
            [36, 40, 60, 96, 100].map(count_files),
            [None, Some(0), Some(1), Some(1), Some(2)]
        );
    }
}
