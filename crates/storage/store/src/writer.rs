//! One thread's view of the state: its own unapplied writes over the database.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tokio::sync::oneshot;
use vireo_state::{Keyspace, ReadError, ScanLimit, State};

use crate::batch::{Operation, OperationKind};
use crate::commit::Commit;
use crate::overlay::Overlay;
use crate::row_cache::RowCache;
use crate::{CommitError, CommitQueue, Reader, Ticket, Urgency};

/// Reads and writes a set of keys that no other writer uses.
pub struct Writer {
    queue: CommitQueue,
    /// The writes that the database may not have applied yet.
    overlay: Overlay,
    /// Current values of recently read `Records` keys.
    row_cache: RowCache,
    /// The number of commits so far, which is also the number of the last one.
    commit_count: u64,
    applied_count: Arc<AtomicU64>,
}

impl Writer {
    pub(crate) fn new(queue: CommitQueue) -> Self {
        Self {
            overlay: Overlay::default(),
            row_cache: RowCache::new(queue.0.row_cache_budget.clone()),
            commit_count: 0,
            applied_count: Arc::default(),
            queue,
        }
    }

    /// Commits the writes since the last commit atomically, and sets the savepoint. Never blocks.
    ///
    /// A commit without writes is a barrier: it resolves after all earlier commits.
    pub fn commit(&mut self, urgency: Urgency) -> Ticket {
        let (sender, receiver) = oneshot::channel();
        // The caller may drop the ticket.
        self.commit_with(urgency, move |result| _ = sender.send(result));
        Ticket(receiver)
    }

    /// Commits like [`Self::commit`], and passes the result to `callback`.
    ///
    /// Successes are reported in commit order on a storage thread, so `callback` must not block.
    /// If the queue is already closed, it runs before this call returns.
    pub fn commit_with(
        &mut self,
        urgency: Urgency,
        callback: impl FnOnce(Result<(), CommitError>) + Send + 'static,
    ) {
        let commit = self.take_commit(callback);
        self.queue.push_commit(commit, urgency);
    }

    /// Makes this writer's writes the first commit of each later group, so that they are atomic
    /// with the group and reported before it. Replaces the queue's previous such writer.
    ///
    /// `write_rows` runs on a storage thread. It takes whether the group has other writes, and
    /// returns the callback for the success of its own, if it has any.
    pub fn prefix_groups<Callback: FnOnce() + Send + 'static>(
        mut self,
        mut write_rows: impl FnMut(&mut Self, bool) -> Callback + Send + 'static,
    ) {
        self.queue.clone().set_group_prefix(Box::new(move |has_other_writes| {
            let callback = write_rows(&mut self, has_other_writes);
            (self.uncommitted_bytes() > 0)
                .then(|| self.take_commit(|result| result.map_or((), |()| callback())))
        }));
    }

    fn take_commit(
        &mut self,
        callback: impl FnOnce(Result<(), CommitError>) + Send + 'static,
    ) -> Commit {
        self.commit_count += 1;
        let (commit_number, applied_count) = (self.commit_count, self.applied_count.clone());
        let callback = Box::new(move |result: Result<(), CommitError>| {
            if result.is_ok() {
                applied_count.store(commit_number, Ordering::Release);
            }
            callback(result);
        });
        let batch = self.overlay.encode_uncommitted_batch();
        self.overlay.finish_commit(commit_number, self.applied_count.load(Ordering::Acquire));
        self.row_cache.update_capacity();
        Commit { batch, callback }
    }

    /// Returns whether the log is behind. The caller should take no new input until one of this
    /// writer's commits resolves; a writer without pending commits is never congested.
    pub fn is_congested(&self) -> bool {
        self.queue.is_congested() && self.applied_count.load(Ordering::Acquire) < self.commit_count
    }

    /// Returns the uncompressed length of the writes since the last commit.
    pub fn uncommitted_bytes(&self) -> usize {
        self.overlay.count_uncommitted_bytes()
    }

    pub(crate) fn reader(&self) -> &Reader {
        &self.queue.0.reader
    }

    /// Returns whether `get` reads no file for `key`.
    pub(crate) fn is_in_memory(&self, keyspace: Keyspace, key: &[u8]) -> bool {
        (keyspace == Keyspace::Records && self.row_cache.get_row(key).is_some())
            || self.overlay.get_change(keyspace, key).is_some()
            || self.reader().is_in_memory(keyspace, key)
    }

    fn write_row(&mut self, kind: OperationKind, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        self.overlay.add_write(&Operation { kind, keyspace, key, value });
        if keyspace == Keyspace::Records {
            self.row_cache.update_row(key, (kind != OperationKind::Delete).then_some(value));
        }
    }
}

impl State for Writer {
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let is_cacheable = keyspace == Keyspace::Records;
        if is_cacheable && let Some(value) = self.row_cache.get_row(key) {
            return Ok(value);
        }
        let value = match self.overlay.get_change(keyspace, key) {
            Some(value) => value,
            None => self.queue.0.reader.get(keyspace, key)?,
        };
        if is_cacheable {
            self.row_cache.insert_row(key, value.as_deref());
        }
        Ok(value)
    }

    fn get_immutable(
        &mut self,
        keyspace: Keyspace,
        key: &[u8],
    ) -> Result<Option<Bytes>, ReadError> {
        self.get(keyspace, key).or_else(|error| {
            self.queue.0.reader.find_readable_version(keyspace, key).map(Some).ok_or(error)
        })
    }

    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        let overlay = self.overlay.iterate_range(keyspace, start, end);
        self.queue.0.reader.scan_with_overlay(overlay, keyspace, start, end, limit)
    }

    fn scan_readable(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        let overlay = self.overlay.iterate_range(keyspace, start, end);
        self.queue.0.reader.scan_readable(overlay, keyspace, start, end, limit)
    }

    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.write_row(OperationKind::Put, keyspace, key, &value);
    }

    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.write_row(OperationKind::Insert, keyspace, key, &value);
    }

    fn delete(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.write_row(OperationKind::Delete, keyspace, key, &[]);
    }

    fn set_savepoint(&mut self) {
        self.overlay.set_savepoint();
    }

    fn roll_back(&mut self) {
        self.overlay.roll_back(|keyspace, key| {
            if keyspace == Keyspace::Records {
                self.row_cache.remove_row(key);
            }
        });
    }
}
