//! One thread's view of the state: the applied rows and its own pending writes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tokio::sync::oneshot;
use vireo_state::{Keyspace, ReadError, ScanLimit, State};

use crate::batch::{MAX_RETAINED_BYTES, Operation, OperationKind, UncommittedWrites};
use crate::commit::Commit;
use crate::database::{Scan, StoredCommit};
use crate::memtable::{AppliedCommit, MAX_LOCKED_WRITES, Memtable, WriteId};
use crate::{CommitError, CommitQueue, GroupHold, Reader, Ticket, Urgency};

/// Reads and writes a set of keys that no other writer uses.
///
/// Dropping it reverts the writes since its last commit.
pub struct Writer {
    queue: CommitQueue,
    uncommitted: UncommittedWrites,
    /// Empty, and kept for its capacity. Encoding into the group would hold the queue's lock.
    batch_buffer: Vec<u8>,
    /// The number of commits so far, which is also the number of the last one.
    commit_count: u64,
    /// The number of commits that have been reported as successful.
    resolved_count: Arc<AtomicU64>,
    applied_commit: Arc<AppliedCommit>,
    /// The change of the memtable's memory that no commit has reported yet.
    unreported_bytes: isize,
}

impl Writer {
    pub(crate) fn new(queue: CommitQueue) -> Self {
        Self {
            queue,
            uncommitted: UncommittedWrites::default(),
            batch_buffer: Vec::new(),
            commit_count: 0,
            resolved_count: Arc::default(),
            applied_commit: Arc::default(),
            unreported_bytes: 0,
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

    /// Lets the commits of all writers accumulate until the result is dropped.
    pub fn hold_groups(&self) -> GroupHold {
        GroupHold::new(self.queue.clone())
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
        let mut batch = std::mem::take(&mut self.batch_buffer);
        let commit = self.take_commit(&mut batch, callback);
        self.queue.push_commit(commit, &batch, urgency);
        batch.clear();
        batch.shrink_to(MAX_RETAINED_BYTES);
        self.batch_buffer = batch;
    }

    /// Adds this writer's writes to each later group, so that they are atomic with the group and
    /// reported before its other commits. They end its payload, which equals any other order because
    /// no two writers share a key. Replaces the queue's previous such writer.
    ///
    /// `write_rows` runs on a storage thread. It takes whether the group has other writes, and
    /// returns the callback for the success of its own, if it has any.
    pub fn prefix_groups<Callback: FnOnce() + Send + 'static>(
        mut self,
        mut write_rows: impl FnMut(&mut Self, bool) -> Callback + Send + 'static,
    ) {
        self.queue.clone().set_group_prefix(Box::new(move |payload| {
            let callback = write_rows(&mut self, !payload.is_empty());
            (self.uncommitted_bytes() > 0)
                .then(|| self.take_commit(payload, |result| result.map_or((), |()| callback())))
        }));
    }

    /// Appends the commit's batch to `output`.
    fn take_commit(
        &mut self,
        output: &mut Vec<u8>,
        callback: impl FnOnce(Result<(), CommitError>) + Send + 'static,
    ) -> Commit {
        self.store_writes();
        self.commit_count += 1;
        let (number, resolved_count) = (self.commit_count, self.resolved_count.clone());
        let callback = Box::new(move |result: Result<(), CommitError>| {
            if result.is_ok() {
                resolved_count.store(number, Ordering::Release);
            }
            callback(result);
        });
        let start = output.len();
        self.uncommitted.take_batch(output);
        let byte_count = output.len() - start;
        let stored = (byte_count > 0).then(|| StoredCommit {
            writer: self.applied_commit.clone(),
            number,
            byte_count: std::mem::take(&mut self.unreported_bytes),
        });
        Commit { byte_count, stored, callback }
    }

    /// Returns whether the log is behind. The caller should take no new input until one of this
    /// writer's commits resolves; a writer without pending commits is never congested.
    pub fn is_congested(&self) -> bool {
        self.queue.is_congested() && self.resolved_count.load(Ordering::Acquire) < self.commit_count
    }

    /// Returns the uncompressed length of the writes since the last commit.
    pub fn uncommitted_bytes(&self) -> usize {
        self.uncommitted.count_bytes()
    }

    pub(crate) fn reader(&self) -> &Reader {
        &self.queue.0.reader
    }

    /// Returns whether `get` reads no file for `key`.
    pub(crate) fn is_in_memory(&mut self, keyspace: Keyspace, key: &[u8]) -> bool {
        self.store_writes_of(key);
        let layers = self.reader().layers.load();
        layers.memtable.lock_row(keyspace, key).get_value(Some(&self.applied_commit)).is_ok()
    }

    #[inline]
    fn write_row(&mut self, kind: OperationKind, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        let operation = Operation { kind, keyspace, key, value };
        if self.uncommitted.add_write(&operation) == MAX_LOCKED_WRITES {
            self.store_writes();
        }
    }

    /// Makes the memtable have every write of `key`.
    #[inline]
    fn store_writes_of(&mut self, key: &[u8]) {
        if self.uncommitted.may_have_unstored(key) {
            self.store_writes();
        }
    }

    /// Makes the memtable have every write.
    fn store_writes(&mut self) {
        self.uncommitted.store_writes(|operations, first_index, replacements| {
            let (layers, pending) =
                (self.queue.0.reader.layers.load(), &self.queue.0.pending_writes);
            let writes =
                pending.lock_memtable(&layers.memtable, |rows| rows.lock_writes(operations));
            let create_id = |index| WriteId {
                writer: &self.applied_commit,
                commit_number: self.commit_count + 1,
                write_index: first_index + index as u32,
            };
            self.unreported_bytes +=
                writes.add_pending_writes(create_id, |replaced_index, index| {
                    replacements.push((replaced_index, first_index + index as u32));
                });
        });
    }

    fn scan_rows(&mut self, scan: Scan<'_>) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.store_writes();
        let (layers, observer) = (self.reader().layers.load(), Some(&self.applied_commit));
        let rows = layers.scan_rows(scan, observer, &[]);
        let Some(detached_rows) = self.get_detached_rows() else { return rows };
        let no_limit = (ScanLimit::from_row_count(usize::MAX), usize::MAX);
        let (changes, _) =
            detached_rows.list_changes(scan.keyspace, (scan.start, scan.end), observer, no_limit);
        layers.scan_rows(scan, observer, &changes)
    }

    fn get_detached_rows(&self) -> Option<&Memtable> {
        self.queue.0.pending_writes.get_detached_rows()
    }
}

impl State for Writer {
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.store_writes_of(key);
        let observer = Some(&self.applied_commit);
        let result = self.reader().layers.load().get_value(keyspace, key, observer);
        if let Some(detached_rows) = self.get_detached_rows()
            && let Ok(value) = detached_rows.lock_row(keyspace, key).get_value(observer)
        {
            return Ok(value.map(Bytes::copy_from_slice));
        }
        result
    }

    fn get_immutable(
        &mut self,
        keyspace: Keyspace,
        key: &[u8],
    ) -> Result<Option<Bytes>, ReadError> {
        self.get(keyspace, key).or_else(|error| {
            let view = self.reader().layers.load().engine.get_tree(keyspace).get_view();
            view.find_readable_version(key).map(Some).ok_or(error)
        })
    }

    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.scan_rows(Scan { keyspace, start, end, limit, skips_damage: false })
    }

    fn scan_readable(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        let scan = Scan { keyspace, start, end, limit, skips_damage: true };
        self.scan_rows(scan).expect("this scan skips errors")
    }

    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.put_slice(keyspace, key, &value);
    }

    fn put_slice(&mut self, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        self.write_row(OperationKind::Put, keyspace, key, value);
    }

    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.insert_slice(keyspace, key, &value);
    }

    fn insert_slice(&mut self, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        self.write_row(OperationKind::Insert, keyspace, key, value);
    }

    fn delete(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.write_row(OperationKind::Delete, keyspace, key, &[]);
    }

    fn set_savepoint(&mut self) {
        self.uncommitted.set_savepoint();
    }

    fn advance_savepoint(&mut self) {
        self.uncommitted.advance_savepoint();
    }

    fn roll_back(&mut self) {
        self.uncommitted.roll_back(|keyspace, key| {
            let layers = self.queue.0.reader.layers.load();
            let mut row = self
                .queue
                .0
                .pending_writes
                .lock_memtable(&layers.memtable, |rows| rows.lock_row(keyspace, key));
            row.revert_write();
            self.unreported_bytes += row.take_unreported_bytes();
        });
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // A panic may have interrupted a write. Those that stay pending are invisible to others.
        if !std::thread::panicking() {
            self.uncommitted.clear_savepoint();
            self.roll_back();
        }
    }
}
