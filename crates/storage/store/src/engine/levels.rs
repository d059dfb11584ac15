//! Chooses the compactions of an intact tree.
//!
//! The target size of each level follows from the size of the last one, and level 0 is merged into
//! a level of about its own size. `lsm-tree` would instead derive the first level's size from that
//! of a table, and has no interface for other strategies. This file therefore calls its strategies
//! with parameters that leave them one choice. See `journal/storage-compaction.md`.

use std::sync::Arc;

use lsm_tree::compaction::{CompactionStrategy, Leveled, MoveDown, PullDown};
use lsm_tree::{AbstractTree, AnyTree};

type Strategy = Arc<dyn CompactionStrategy>;

pub(super) struct Levels {
    sizes: [u64; LAST_LEVEL + 1],
    /// Of level 0.
    run_count: usize,
    /// Of level 0.
    table_count: usize,
}

impl Levels {
    pub fn from_tree(tree: &AnyTree) -> Self {
        let version = tree.current_version();
        let sizes =
            std::array::from_fn(|index| version.level(index).map_or(0, |level| level.size()));
        Self { sizes, run_count: version.l0().run_count(), table_count: version.l0().table_count() }
    }

    /// Returns a strategy for each level that is due, most urgent first. None changes a level after
    /// `last_level`.
    pub fn list_strategies(&self, max_run_count: usize, last_level: usize) -> Vec<Strategy> {
        if self.run_count == 1 && last_level == LAST_LEVEL && self.find_first_level() == LAST_LEVEL
        {
            // Moves rows that were written in key order, without rewriting them.
            return vec![Arc::new(Leveled::default().with_l0_threshold(u8::MAX))];
        }
        let mut scores = vec![(self.run_count as f64 / max_run_count as f64, 0)];
        let compute_score = |level| self.sizes[level] as f64 / self.get_target(level).max(1) as f64;
        scores.extend((1..last_level).map(|level| (compute_score(level), level)));
        scores.retain(|&(score, _)| score >= 1.0);
        scores.sort_by(|left, right| right.0.total_cmp(&left.0));
        scores
            .into_iter()
            .filter_map(|(_, level)| self.create_strategy(level, last_level))
            .collect()
    }

    fn create_strategy(&self, level: usize, last_level: usize) -> Option<Strategy> {
        let (size, next_size) = (self.sizes[level], self.sizes[level + 1]);
        let first_level = self.find_first_level();
        Some(if level == 0 {
            let max_target = (size * MAX_FIRST_RATIO).max(MIN_FIRST_LEVEL_BYTES);
            let is_small = |&level: &usize| self.get_target(level) <= max_target;
            Arc::new(PullDown(
                0,
                (1..=first_level.min(last_level)).rfind(is_small).unwrap_or(1) as u8,
            ))
        } else if next_size == 0 {
            Arc::new(MoveDown(level as u8, level as u8 + 1))
        } else if size + next_size <= MAX_WHOLE_MERGE_BYTES {
            Arc::new(PullDown(level as u8, level as u8 + 1))
        } else {
            Arc::new(self.create_partial_merge(level, first_level)?)
        })
    }

    /// Returns a strategy that merges a few tables of `level` into the next level.
    ///
    /// `Leveled` takes the level that is furthest above its target. The first level's target is the
    /// threshold of level 0 times the table size, and the ratios give each further one.
    fn create_partial_merge(&self, level: usize, first_level: usize) -> Option<Leveled> {
        let (mut threshold, mut table_bytes) = (u8::MAX, TABLE_BYTES);
        if level == first_level {
            // The margin is for checkpoints that end meanwhile.
            threshold = u8::try_from(self.table_count + 4).ok()?;
            table_bytes = TABLE_BYTES.min(self.sizes[level] / (u64::from(threshold) + 1));
        }
        let mut previous_target = f32::from(threshold) * table_bytes as f32;
        let ratios = (first_level + 1..=LAST_LEVEL).map(|other_level| {
            let target = if other_level == level { 1e3 } else { 1e18 };
            target / std::mem::replace(&mut previous_target, target)
        });
        let strategy = Leveled::default()
            .with_l0_threshold(threshold)
            .with_table_target_size(table_bytes)
            .with_level_ratio_policy(ratios.collect());
        // Otherwise it waits until level 0 has been merged.
        (table_bytes >= TABLE_BYTES / 4).then_some(strategy)
    }

    fn get_target(&self, level: usize) -> u64 {
        match (LAST_LEVEL - level).checked_sub(1) {
            None => self.sizes[LAST_LEVEL],
            Some(exponent) => {
                self.sizes[LAST_LEVEL] / LAST_RATIO / LEVEL_RATIO.pow(exponent as u32)
            }
        }
    }

    /// Returns the first level below 0 that has tables, or the last level.
    fn find_first_level(&self) -> usize {
        (1..LAST_LEVEL).find(|&level| self.sizes[level] > 0).unwrap_or(LAST_LEVEL)
    }
}

pub(super) const LAST_LEVEL: usize = 6;
/// The size at which a merge starts a new table. `PullDown` has no other.
pub(super) const TABLE_BYTES: u64 = 64_000_000;
/// Merging two whole levels rewrites the least, but no other compaction of the tree runs meanwhile.
const MAX_WHOLE_MERGE_BYTES: u64 = 16 * TABLE_BYTES;
/// The highest ratio of a level's target to the size of level 0 when that is merged into it.
const MAX_FIRST_RATIO: u64 = 8;
/// A smaller level would cost reads more than it saves compactions.
const MIN_FIRST_LEVEL_BYTES: u64 = 256 << 10;
const LEVEL_RATIO: u64 = 5;
/// Lower, because the last level is always full, and the others are half full on average.
const LAST_RATIO: u64 = 3;

#[cfg(test)]
mod tests {
    use lsm_tree::{Config, SeqNo};

    use super::*;

    /// This depends on how `Leveled` chooses, which a new version of `lsm-tree` may change.
    #[test]
    fn partial_merge_changes_only_its_two_levels() {
        for merged_level in 3..LAST_LEVEL {
            let directory = tempfile::tempdir().unwrap();
            let tree =
                Config::new(&directory, Default::default(), Default::default()).open().unwrap();
            for (sequence, level) in (1..).zip([6, 5, 4, 3, 2, 0, 0]) {
                tree.insert("key", [0; 2000], sequence);
                tree.flush_active_memtable(0).unwrap();
                if level > 0 {
                    tree.compact(Arc::new(MoveDown(0, level)), SeqNo::MAX).unwrap();
                }
            }
            let strategy = Levels::from_tree(&tree).create_partial_merge(merged_level, 2).unwrap();
            tree.compact(Arc::new(strategy), SeqNo::MAX).unwrap();
            let mut expected_counts = [2, 0, 1, 1, 1, 1, 1];
            expected_counts[merged_level] = 0;
            assert_eq!(
                std::array::from_fn(|level| tree.level_table_count(level).unwrap()),
                expected_counts
            );
        }
    }
}
