//! Garbage collection of blob files, with a bounded number of open files.
//!
//! The collector of `lsm-tree` opens all the files that it rewrites at once. This one is a
//! compaction filter that stores their live values again, and reads through the descriptor cache.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::panic::AssertUnwindSafe;

use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict};
use lsm_tree::{AbstractTree, AnyTree, SeqNo};
use parking_lot::Mutex;

use super::tree::classify_read_error;
use super::view::View;

/// The compaction filter factory of one tree.
#[derive(Default)]
pub(super) struct BlobRelocator {
    /// Taken by the next compaction.
    plan: AssertUnwindSafe<Mutex<Option<Plan>>>,
}

struct Plan {
    file_ids: BTreeSet<u64>,
    view: View,
}

impl BlobRelocator {
    /// Moves the live values out of the emptiest blob files, which the next compaction then deletes.
    pub fn relocate_values(&self, tree: &AnyTree, table_bytes: u64) -> lsm_tree::Result<()> {
        let file_ids = select_files(tree)?;
        if file_ids.is_empty() {
            return Ok(());
        }
        *self.plan.lock() = Some(Plan { file_ids, view: View::from_tree(tree) });
        let result = tree.major_compact(table_bytes, SeqNo::MAX);
        *self.plan.lock() = None;
        result
    }
}

/// Returns the emptier half of the partly deleted files, which halves the free space needed.
fn select_files(tree: &AnyTree) -> lsm_tree::Result<BTreeSet<u64>> {
    let version = tree.current_version();
    let mut live_bytes = BTreeMap::<u64, u64>::new();
    for table in version.iter_tables() {
        for link in table.list_blob_file_references()?.into_iter().flatten() {
            *live_bytes.entry(link.blob_file_id).or_default() += link.on_disk_bytes;
        }
    }
    let mut candidates = Vec::new();
    for file in version.blob_files.iter().filter(|file| version.gc_stats().contains_key(&file.id()))
    {
        let Some(live_bytes) = live_bytes.get(&file.id()) else { continue };
        let live_percent = live_bytes * 100 / fs::metadata(file.path())?.len().max(1);
        if live_percent <= MAX_LIVE_PERCENT {
            candidates.push((live_percent, file.id()));
        }
    }
    candidates.sort_unstable();
    candidates.truncate(candidates.len().div_ceil(2));
    Ok(candidates.into_iter().map(|(_, file_id)| file_id).collect())
}

impl Factory for BlobRelocator {
    fn name(&self) -> &str {
        "blob-relocation"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Filter(self.plan.lock().take()))
    }
}

struct Filter(Option<Plan>);

impl CompactionFilter for Filter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        if let Some(Plan { file_ids, view }) = &self.0
            && item.is_indirection()
            && view
                .find_blob_file_id(item.key())
                .map_err(classify_read_error)?
                .is_some_and(|id| file_ids.contains(&id))
        {
            return item.value().map(Verdict::ReplaceValue).map_err(classify_read_error);
        }
        Ok(Verdict::Keep)
    }
}

/// A fuller file is not worth rewriting.
const MAX_LIVE_PERCENT: u64 = 75;
