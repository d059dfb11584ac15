//! Garbage collection of blob files, with a bounded number of open files.
//!
//! The collector of `lsm-tree` opens all the files that it rewrites at once. This one is a
//! compaction filter that stores their live values again, and reads through the descriptor cache.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::iter::Peekable;
use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::SystemTime;

use lsm_tree::compaction::filter::Context;
use lsm_tree::compaction::{CompactionFilter, Factory, ItemAccessor, Verdict};
use lsm_tree::{AbstractTree, AnyTree, ValueType};
use parking_lot::Mutex;

use super::blobs::BlobPointer;
use super::tree::classify_read_error;
use super::view::{EntryResult, View};
use super::writeback::Writeback;
use crate::pacing::{CpuBudget, Pacer};

/// The compaction filter factory of one tree.
pub(super) struct BlobRelocator {
    table_directory: PathBuf,
    /// Taken by the next merge into the last level.
    plan: AssertUnwindSafe<Mutex<Option<Plan>>>,
    /// Makes every merge fail. A filter is the engine's only way to interrupt one.
    pub is_cancelled: Arc<AtomicBool>,
    cpu_budget: AssertUnwindSafe<Arc<CpuBudget>>,
    pub lag: Arc<CompactionLag>,
}

/// How far the compaction of a tree is behind.
#[derive(Default)]
pub(super) struct CompactionLag {
    /// The runs of level 0 beyond the number at which it is due.
    pub excess_run_count: AtomicUsize,
    pub is_urgent: AtomicBool,
}

/// Withdraws a plan that no merge has taken.
pub(super) struct PlanGuard<'a>(&'a BlobRelocator);

struct Plan {
    file_ids: BTreeSet<u64>,
    /// Advances with the merge, which does not tell its filter the file of a value.
    entries: Peekable<Box<dyn Iterator<Item = EntryResult> + Send>>,
    _view: View,
}

/// A blob file with both live and deleted values.
pub(super) struct Candidate {
    id: u64,
    pub live_bytes: u64,
    pub live_percent: u64,
    pub written_at: SystemTime,
}

impl BlobRelocator {
    pub fn new(table_directory: PathBuf, cpu_budget: Arc<CpuBudget>) -> Self {
        let (plan, is_cancelled, lag) = Default::default();
        Self { table_directory, plan, is_cancelled, cpu_budget: AssertUnwindSafe(cpu_budget), lag }
    }

    /// Makes the merge of the tables in `view` move the live values out of `files`.
    pub fn plan_relocation(&self, files: &[Candidate], view: View) -> PlanGuard<'_> {
        let entries: Box<dyn Iterator<Item = _> + Send> = Box::new(view.iterate_entries(&[]));
        let file_ids = files.iter().map(|file| file.id).collect();
        let plan = Plan { file_ids, entries: entries.peekable(), _view: view };
        *self.plan.lock() = (!files.is_empty()).then_some(plan);
        PlanGuard(self)
    }
}

impl CompactionLag {
    /// See [`Pacer::pause_if_due`].
    fn compute_fraction(&self) -> f64 {
        match self.is_urgent.load(Ordering::Relaxed) {
            true => 1.0,
            false => self.excess_run_count.load(Ordering::Relaxed) as f64 / MAX_PACED_EXCESS_RUNS,
        }
    }
}

impl Drop for PlanGuard<'_> {
    fn drop(&mut self) {
        *self.0.plan.lock() = None;
    }
}

/// Returns the partly deleted files, emptiest first.
pub(super) fn list_candidates(tree: &AnyTree) -> lsm_tree::Result<Vec<Candidate>> {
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
        let Some(&live_bytes) = live_bytes.get(&file.id()) else { continue };
        let metadata = fs::metadata(file.path())?;
        let (live_percent, written_at) =
            (live_bytes * 100 / metadata.len().max(1), metadata.modified()?);
        candidates.push(Candidate { id: file.id(), live_bytes, live_percent, written_at });
    }
    candidates.sort_unstable_by_key(|file| (file.live_percent, file.id));
    Ok(candidates)
}

impl Factory for BlobRelocator {
    fn name(&self) -> &str {
        "blob-relocation"
    }

    fn make_filter(&self, context: &Context) -> Box<dyn CompactionFilter> {
        let plan = self.plan.lock().take_if(|_| context.is_last_level);
        let writeback = Writeback::new(self.table_directory.clone());
        let (pacer, lag) = (Pacer::new(self.cpu_budget.clone()), self.lag.clone());
        Box::new(Filter { plan, is_cancelled: self.is_cancelled.clone(), writeback, pacer, lag })
    }
}

struct Filter {
    plan: Option<Plan>,
    is_cancelled: Arc<AtomicBool>,
    writeback: Writeback,
    pacer: Pacer,
    lag: Arc<CompactionLag>,
}

impl CompactionFilter for Filter {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(lsm_tree::Error::Io(ErrorKind::Interrupted.into()));
        }
        self.writeback.add_bytes(TYPICAL_ROW_BYTES)?;
        self.pacer.record_row(|| self.lag.compute_fraction());
        if let Some(plan) = &mut self.plan
            && item.is_indirection()
            && plan.contains_value(item.key()).map_err(classify_read_error)?
        {
            return item.value().map(Verdict::ReplaceValue).map_err(classify_read_error);
        }
        Ok(Verdict::Keep)
    }
}

impl Plan {
    /// Returns whether the value of `key` is in one of the files. Keys must ascend.
    fn contains_value(&mut self, key: &[u8]) -> lsm_tree::Result<bool> {
        let is_reached =
            |entry: &EntryResult| !matches!(entry, Ok(entry) if entry.key.user_key[..] > *key);
        while let Some(entry) = self.entries.next_if(is_reached).transpose()? {
            if entry.key.user_key[..] == *key && entry.key.value_type == ValueType::Indirection {
                return Ok(self.file_ids.contains(&BlobPointer::decode(&entry.value)?.file_id));
            }
        }
        Ok(false)
    }
}

/// A filter cannot learn the length of a value without reading it.
const TYPICAL_ROW_BYTES: usize = 64;
/// Each further run slows the reads.
const MAX_PACED_EXCESS_RUNS: f64 = 4.0;
