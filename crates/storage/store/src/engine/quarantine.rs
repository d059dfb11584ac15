//! Compaction of a tree that contains damage.
//!
//! A damaged block cannot be rewritten, and dropping it would make its rows look absent or old.
//! All tables therefore move, unread, to the last level and stay there. Later rows are merged in
//! the levels above, which keep their tombstones. See `journal/storage-damage.md`.

use std::sync::Arc;

use lsm_tree::compaction::{MoveDown, PullDown};
use lsm_tree::{AbstractTree, AnyTree, SeqNo};

use crate::config::{MIB, MemoryBudget};

/// The table list allows 255 runs in a level, and checkpoints may add 64 while the tables move.
const MAX_QUARANTINED_RUNS: usize = 190;
/// The number of runs that are merged out of level 0, and the size ratio of the levels below.
const LEVEL_RATIO: u64 = 8;

/// Returns whether the last level has overlapping runs, which only a quarantine creates.
pub(super) fn is_quarantined(tree: &AnyTree) -> bool {
    tree.current_version().iter_levels().last().is_some_and(|level| level.run_count() > 1)
}

/// Moves every table to the last level. Returns false if that level cannot take them.
pub(super) fn quarantine_tables(tree: &AnyTree) -> lsm_tree::Result<bool> {
    let version = tree.current_version();
    let run_counts: Vec<usize> = version.iter_levels().map(|level| level.run_count()).collect();
    // `lsm-tree` keeps moved runs apart only if their destination is not empty.
    if run_counts.last() == Some(&0) || run_counts.iter().sum::<usize>() > MAX_QUARANTINED_RUNS {
        return Ok(false);
    }
    // Moved runs precede those of the destination, so the oldest level moves first.
    let levels = (0..get_last_level(tree)).rev();
    for level in levels.filter(|&level| run_counts[usize::from(level)] > 0) {
        move_to_last_level(tree, level)?;
    }
    Ok(true)
}

/// Merges one level above the last into the next, and returns false if none is due.
pub(super) fn compact_upper_levels(tree: &AnyTree, budget: MemoryBudget) -> lsm_tree::Result<bool> {
    let table_bytes = (budget.write_buffer_bytes / 16).max(MIB);
    let version = tree.current_version();
    let mut levels = (0..get_last_level(tree) - 1).zip(version.iter_levels());
    let full_level = levels.find(|(index, level)| match index {
        0 => level.run_count() as u64 >= LEVEL_RATIO,
        _ => level.size() > table_bytes * LEVEL_RATIO.pow(u32::from(*index)),
    });
    let Some((index, _)) = full_level else { return Ok(false) };
    tree.compact(Arc::new(PullDown(index, index + 1)), SeqNo::MAX).map(|()| true)
}

pub(super) fn move_to_last_level(tree: &AnyTree, level: u8) -> lsm_tree::Result<()> {
    tree.compact(Arc::new(MoveDown(level, get_last_level(tree))), SeqNo::MAX)
}

fn get_last_level(tree: &AnyTree) -> u8 {
    tree.tree_config().level_count - 1
}
