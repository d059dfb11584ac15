//! Fills a new engine from a stream of write batches.
//!
//! Consecutive batches form a run. Threads sort the runs and write their tables, and the caller
//! lists those in the order of the stream. A further thread compacts each keyspace.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, ScopedJoinHandle};

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::RwLock;
use vireo_state::Keyspace;

use super::levels::LAST_LEVEL;
use super::tree::UnlistedTables;
use super::{Engine, compute_descriptor_cache_capacity};
use crate::StoreError;
use crate::batch::{Operation, OperationKind, append_expanded, take_operation};
use crate::config::{MIB, MemoryBudget};
use crate::free_space::SweepThreshold;
use crate::rows::get_key_prefix;

type RunResult = Result<Vec<(Keyspace, UnlistedTables)>, StoreError>;

impl Engine {
    /// Applies `batches`, whose result is the state of commit `index`.
    pub fn load_batches(
        &self,
        index: u64,
        budget: MemoryBudget,
        batches: impl Iterator<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let mut batches = batches.fuse();
        let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let run_bytes = get_run_bytes(budget) as usize;
        // Nothing reads yet, so only the open files of a merge limit the runs of level 0.
        let run_count = (compute_descriptor_cache_capacity() / 4).clamp(4, MAX_MERGED_RUN_COUNT);
        // Shared by the compactions, and exclusive during a sweep.
        let sweep_lock = &RwLock::new(());
        let mut threshold = SweepThreshold::default();
        thread::scope(|scope| {
            let (notifiers, compactors): (Vec<_>, Vec<_>) = (Keyspace::ALL.into_iter())
                .map(|keyspace| {
                    let (notifier, new_runs) = sync_channel(run_count);
                    (
                        notifier,
                        scope.spawn(move || {
                            self.compact_runs(keyspace, run_count, new_runs, sweep_lock)
                        }),
                    )
                })
                .unzip();
            let write_runs = move || {
                let (mut writers, mut run) = (VecDeque::new(), Vec::new());
                for sequence in index.max(self.get_next_sequence()).. {
                    collect_run(&mut run, &mut batches, run_bytes)?;
                    if run.is_empty() {
                        break;
                    }
                    let is_busy = writers.len() >= core_count.min(MAX_THREAD_COUNT);
                    let oldest = writers.pop_front_if(|_| is_busy).map(join_thread).transpose()?;
                    // The allocator would keep each freed buffer resident for a while.
                    let (tables, buffer) = oldest.unwrap_or_default();
                    let run = std::mem::replace(&mut run, buffer);
                    writers
                        .push_back(scope.spawn(move || Ok((self.write_run(sequence, &run)?, run))));
                    self.list_run(tables, &notifiers)?;
                    threshold.sweep_if_reached(self.trees[0].path(), || {
                        let _sweep_guard = sweep_lock.write();
                        for tree in &self.trees {
                            while tree.reclaim_space(true)? {}
                        }
                        Ok(())
                    })?;
                }
                writers
                    .into_iter()
                    .try_for_each(move |writer| self.list_run(join_thread(writer)?.0, &notifiers))
            };
            let result = write_runs();
            // A failed compaction also ends the writes.
            compactors.into_iter().try_for_each(join_thread).and(result)
        })
    }

    fn compact_runs(
        &self,
        keyspace: Keyspace,
        run_count: usize,
        new_runs: Receiver<()>,
        sweep_lock: &RwLock<()>,
    ) -> Result<(), StoreError> {
        for () in new_runs {
            let _sweep_guard = sweep_lock.read();
            while self.get_tree(keyspace).compact_next_level(run_count, LAST_LEVEL)? {}
        }
        Ok(())
    }

    fn write_run(&self, sequence: u64, run: &[u8]) -> RunResult {
        let mut offsets = Keyspace::ALL.map(|_| Vec::new());
        let mut remainder = run;
        while !remainder.is_empty() {
            let offset = (run.len() - remainder.len()) as u32;
            let operation = take_operation(&mut remainder).expect("the run has been expanded");
            offsets[operation.keyspace as usize]
                .push((get_key_prefix(operation.key).to_be_bytes(), offset));
        }
        // A key prefix and an offset take half of the memory of a decoded operation.
        let decode_at = |offset: u32| {
            take_operation(&mut &run[offset as usize..]).expect("the operation was decoded above")
        };
        let mut tables = Vec::new();
        for (keyspace, mut offsets) in Keyspace::ALL.into_iter().zip(offsets) {
            // The sort is stable, so the last write of a key stays first. Sorted rows take one pass.
            offsets.reverse();
            offsets.sort_by(|left, right| {
                let order = u128::from_be_bytes(left.0).cmp(&u128::from_be_bytes(right.0));
                order.then_with(|| decode_at(left.1).key.cmp(decode_at(right.1).key))
            });
            let operations = offsets.into_iter().map(|(_, offset)| decode_at(offset));
            let changes = operations.dedup_by(|first, second| first.key == second.key).map(
                |Operation { kind, key, value, .. }| {
                    (key, (kind != OperationKind::Delete).then_some(value))
                },
            );
            let written = self.get_tree(keyspace).write_tables(sequence, changes)?;
            tables.extend(written.map(|written| (keyspace, written)));
        }
        Ok(tables)
    }

    fn list_run(
        &self,
        run: Vec<(Keyspace, UnlistedTables)>,
        notifiers: &[SyncSender<()>],
    ) -> Result<(), StoreError> {
        for (keyspace, tables) in run {
            self.get_tree(keyspace).list_tables(tables)?;
            notifiers[keyspace as usize].send(()).map_err(|_| create_thread_error())?;
        }
        Ok(())
    }
}

/// Returns whether a load of `byte_count` bytes of batches may add too many runs for level 0 to hold.
pub(crate) fn needs_merges(budget: MemoryBudget, byte_count: u64) -> bool {
    byte_count / get_run_bytes(budget) > MAX_UNMERGED_RUN_COUNT
}

fn get_run_bytes(budget: MemoryBudget) -> u64 {
    budget.write_buffer_bytes.min(MAX_RUN_BYTES)
}

/// Fills `run` with batches until they reach `run_bytes`. It is empty after the last batch.
fn collect_run(
    run: &mut Vec<u8>,
    batches: &mut impl Iterator<Item = Result<Bytes, StoreError>>,
    run_bytes: usize,
) -> Result<(), StoreError> {
    run.clear();
    run.reserve_exact(run_bytes + run_bytes / 8);
    while run.len() < run_bytes
        && let Some(batch) = batches.next()
    {
        append_expanded(run, &batch?)
            .map_err(|error| StoreError::InvalidSnapshot(error.to_string()))?;
    }
    Ok(())
}

fn join_thread<T>(thread: ScopedJoinHandle<Result<T, StoreError>>) -> Result<T, StoreError> {
    thread.join().unwrap_or_else(|_| Err(create_thread_error()))
}

fn create_thread_error() -> StoreError {
    StoreError::Panicked("bulk-load".to_owned())
}

/// Memory holds one run for each thread, and one more.
const MAX_RUN_BYTES: u64 = 16 * MIB;
/// A level has up to 255 runs, of which an image has up to 64. This leaves room for batches that expand
/// to four times their size.
const MAX_UNMERGED_RUN_COUNT: u64 = 40;
const MAX_THREAD_COUNT: usize = 3;
/// As many further runs may be listed while these are merged.
const MAX_MERGED_RUN_COUNT: usize = 32;
