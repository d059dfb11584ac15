//! The link between a database and the commit queue whose pending writes its memtable holds.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;

use super::shared::Progress;
use super::{Database, Shared};
use crate::memtable::{AppliedCommit, Memtable};

/// The pending writes of one commit queue.
///
/// They are *detached* once the database applies anything else or gets another queue, as after a
/// Raft term. The memtable then has only applied rows, and the queue's writers continue on a
/// private one until they notice that their commits fail.
#[derive(Default)]
pub(crate) struct PendingWrites {
    /// The groups that the consumer has taken and the database has not applied, in order.
    groups: Mutex<VecDeque<(Bytes, Vec<StoredCommit>)>>,
    /// Set before the first write leaves the memtable.
    is_detached: AtomicBool,
    /// Set once the last write has.
    detached_rows: OnceLock<Memtable>,
}

/// A commit whose writes are in the memtable.
pub(crate) struct StoredCommit {
    pub writer: Arc<AppliedCommit>,
    pub number: u64,
    /// The change of the memtable's memory since the writer's previous such commit.
    pub byte_count: isize,
}

impl PendingWrites {
    /// Announces that `payload` consists of `commits`, and follows the earlier groups.
    pub fn add_group(&self, payload: Bytes, commits: Vec<StoredCommit>) {
        self.groups.lock().push_back((payload, commits));
    }

    /// Applies the oldest group and returns the change of memory, if that group has `payload`.
    ///
    /// Equal bytes have an equal effect, so it does not matter which leader has proposed them.
    pub(super) fn apply_group(&self, payload: &Bytes) -> Option<isize> {
        let is_match = |(expected, _): &mut (Bytes, _)| {
            std::ptr::eq(&expected[..], &payload[..]) || expected == payload
        };
        let (_, commits) = self.groups.lock().pop_front_if(is_match)?;
        commits.iter().for_each(|commit| commit.writer.0.store(commit.number, Ordering::Release));
        Some(commits.iter().map(|commit| commit.byte_count).sum())
    }

    /// Returns the private memtable if the writes are detached. A read of the shared one may have
    /// missed them only if this returns one afterwards.
    #[inline]
    pub fn get_detached_rows(&self) -> Option<&Memtable> {
        self.is_detached.load(Ordering::Acquire).then(|| self.detached_rows.wait())
    }

    /// Calls `lock` for the memtable that has the pending writes, which at first is `shared`.
    #[inline]
    pub fn lock_memtable<'a, Guard>(
        &'a self,
        shared: &'a Memtable,
        lock: impl Fn(&'a Memtable) -> Guard,
    ) -> Guard {
        let guard = lock(shared);
        if !self.is_detached.load(Ordering::Acquire) {
            return guard;
        }
        drop(guard);
        lock(self.detached_rows.wait())
    }
}

impl Database {
    /// Lets the writers of a new queue use the memtable, in place of those of the previous one.
    pub(crate) fn attach_writers(&self) -> Arc<PendingWrites> {
        let mut progress = self.shared.progress.lock();
        self.shared.detach_writers(&mut progress);
        progress.pending_writes.insert(Arc::default()).clone()
    }
}

impl Shared {
    /// Removes all pending writes from the memtable.
    pub(super) fn detach_writers(&self, progress: &mut Progress) {
        if let Some(pending) = progress.pending_writes.take() {
            pending.is_detached.store(true, Ordering::Release);
            pending
                .detached_rows
                .get_or_init(|| self.layers.load().memtable.remove_pending_writes());
        }
    }
}
