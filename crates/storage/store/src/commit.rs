//! The queue that combines the commits of all writers into groups.

mod hold;
mod schedule;

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

pub use self::hold::GroupHold;
use self::schedule::Schedule;
pub use self::schedule::Urgency;
use crate::database::{PendingWrites, StoredCommit};
use crate::{CommitError, Database, Reader, Writer};

/// A group ends with the commit that reaches this length.
const MAX_GROUP_BYTES: usize = 2 << 20;
/// The usual batch of [`Writer::prefix_groups`] is shorter.
const PREFIX_BYTES: usize = 256;
/// Writers report congestion while their unconfirmed commits exceed this size.
const MAX_PENDING_BYTES: usize = 8 << 20;
/// Charged against `MAX_PENDING_BYTES` for each commit, so that barriers are bounded too.
const COMMIT_OVERHEAD_BYTES: usize = 256;

/// Resolves once a commit and all earlier commits are durable.
pub struct Ticket(pub(crate) oneshot::Receiver<Result<(), CommitError>>);

impl Ticket {
    /// Blocks until the ticket resolves. Async code awaits the ticket instead.
    pub fn wait(self) -> Result<(), CommitError> {
        self.0.blocking_recv().unwrap_or(Err(CommitError::Closed))
    }
}

impl Future for Ticket {
    type Output = Result<(), CommitError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|result| result.unwrap_or(Err(CommitError::Closed)))
    }
}

/// Orders the commits of its writers for one consumer, which makes them durable.
#[derive(Clone)]
pub struct CommitQueue(pub(crate) Arc<Queue>);

pub(crate) struct Queue {
    pub reader: Reader,
    pub pending_writes: Arc<PendingWrites>,
    /// Total size of the commits that are queued or in an incomplete group.
    pending_bytes: AtomicUsize,
    finished_group_count: AtomicUsize,
    state: Mutex<QueueState>,
    state_changed: Condvar,
    /// See [`Writer::prefix_groups`].
    group_prefix: Mutex<Option<GroupPrefix>>,
}

/// Takes a group's payload. It may append a batch, and then returns its commit.
type GroupPrefix = Box<dyn FnMut(&mut Vec<u8>) -> Option<Commit> + Send>;

#[derive(Default)]
struct QueueState {
    /// Only the last one takes more commits.
    groups: VecDeque<QueuedGroup>,
    /// The length of the last taken group, which the next is likely to have too.
    last_group_bytes: usize,
    schedule: Schedule,
    /// The number of [`GroupHold`]s.
    hold_count: usize,
    /// Whether the consumer must be woken when the last hold ends.
    is_wake_up_held: bool,
    taken_group_count: usize,
    /// The number, from 1, of the first group that can contain the last immediate or batched commit.
    last_immediate_group: usize,
    close_error: Option<CommitError>,
}

/// The writers append to `payload`, which the log, the mirrors and Raft then share without a copy.
struct QueuedGroup {
    payload: Vec<u8>,
    commits: Vec<Commit>,
}

pub(crate) struct Commit {
    /// The length of its batch.
    pub byte_count: usize,
    /// `None` for a barrier, and once the commit is in a group.
    pub stored: Option<StoredCommit>,
    pub callback: Box<dyn FnOnce(Result<(), CommitError>) + Send>,
}

/// Consecutive commits that become durable together. Dropping it closes the queue.
pub struct Group {
    queue: CommitQueue,
    payload: Bytes,
    commits: Vec<Commit>,
    result: Result<(), CommitError>,
}

impl CommitQueue {
    /// Creates a queue over `database`. The queue closes once the database has applied a payload
    /// that is not its next group, or has got another queue.
    pub fn new(database: &Database) -> Self {
        Self(Arc::new(Queue {
            reader: database.reader(),
            pending_writes: database.attach_writers(),
            pending_bytes: AtomicUsize::new(0),
            finished_group_count: AtomicUsize::new(0),
            state: Mutex::default(),
            state_changed: Condvar::new(),
            group_prefix: Mutex::default(),
        }))
    }

    /// Creates a writer. No two writers that exist at the same time may use the same key.
    pub fn create_writer(&self) -> Writer {
        Writer::new(self.clone())
    }

    /// Blocks until commits are due. Returns `None` once the queue is closed.
    pub fn take_group(&self) -> Option<Group> {
        let mut state = self.0.state.lock();
        loop {
            match state.schedule.deadline() {
                _ if state.close_error.is_some() => return None,
                Some(deadline) if deadline <= Instant::now() => break,
                Some(deadline) => _ = self.0.state_changed.wait_until(&mut state, deadline),
                None => self.0.state_changed.wait(&mut state),
            }
        }
        let QueuedGroup { mut payload, mut commits } =
            state.groups.pop_front().expect("only a queued commit has a deadline");
        state.taken_group_count += 1;
        state.last_group_bytes = payload.len();
        let has_more_commits = !state.groups.is_empty();
        state.schedule.start_group(Instant::now(), payload.len(), has_more_commits);
        drop(state);
        let prefix = self.0.group_prefix.lock().as_mut().and_then(|prefix| prefix(&mut payload));
        if let Some(commit) = prefix {
            self.0.pending_bytes.fetch_add(commit.get_size(), Ordering::Relaxed);
            commits.insert(0, commit);
        }
        // The caches of the mirrors and of Raft count only the length.
        if payload.capacity() > 3 * payload.len() {
            payload.shrink_to_fit();
        }
        let payload = Bytes::from(payload);
        if !payload.is_empty() {
            let stored_commits = commits.iter_mut().filter_map(|commit| commit.stored.take());
            self.0.pending_writes.add_group(payload.clone(), stored_commits.collect());
        }
        Some(Group { queue: self.clone(), payload, commits, result: Err(CommitError::Closed) })
    }

    /// Fails the queued commits and all later ones with `error`, unless already closed.
    pub fn close(&self, error: CommitError) {
        let mut state = self.0.state.lock();
        let error = state.close_error.get_or_insert(error).clone();
        let commits = std::mem::take(&mut state.groups).into_iter().flat_map(|group| group.commits);
        drop(state);
        // Its writer refers to this queue.
        *self.0.group_prefix.lock() = None;
        self.0.state_changed.notify_all();
        self.resolve_commits(commits, &Err(error));
    }

    pub(crate) fn set_group_prefix(&self, prefix: GroupPrefix) {
        let state = self.0.state.lock();
        if state.close_error.is_none() {
            *self.0.group_prefix.lock() = Some(prefix);
        }
    }

    pub(crate) fn push_commit(&self, commit: Commit, batch: &[u8], urgency: Urgency) {
        if self.0.pending_writes.get_detached_rows().is_some() {
            self.close(CommitError::NotLeader);
        }
        let urgency = if self.is_congested() { Urgency::Immediate } else { urgency };
        let mut state = self.0.state.lock();
        if let Some(error) = state.close_error.clone() {
            drop(state);
            return (commit.callback)(Err(error));
        }
        self.0.pending_bytes.fetch_add(commit.get_size(), Ordering::Relaxed);
        if urgency <= Urgency::Batched {
            let number = state.taken_group_count + 1;
            let previous_number = std::mem::replace(&mut state.last_immediate_group, number);
            if previous_number > self.0.finished_group_count.load(Ordering::Relaxed) {
                state.schedule.record_overlap();
            }
        }
        let is_due_earlier = state.schedule.add_commit(Instant::now(), urgency, batch.len());
        state.add_commit(commit, batch);
        if state.hold_count > 0 {
            state.is_wake_up_held |= is_due_earlier;
        } else if is_due_earlier {
            drop(state);
            self.0.state_changed.notify_one();
        }
    }

    /// Returns the length of the commits that are in no group yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.state.lock().schedule.get_queued_bytes()
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.0.pending_bytes.load(Ordering::Relaxed) > MAX_PENDING_BYTES
    }

    fn resolve_commits(
        &self,
        commits: impl IntoIterator<Item = Commit>,
        result: &Result<(), CommitError>,
    ) {
        for commit in commits {
            self.0.pending_bytes.fetch_sub(commit.get_size(), Ordering::Relaxed);
            (commit.callback)(result.clone());
        }
    }
}

impl QueueState {
    fn add_commit(&mut self, commit: Commit, batch: &[u8]) {
        if self.groups.back().is_none_or(|group| group.payload.len() >= MAX_GROUP_BYTES) {
            let expected_bytes = self.last_group_bytes.min(MAX_GROUP_BYTES).max(batch.len());
            let payload = Vec::with_capacity(expected_bytes * 3 / 2 + PREFIX_BYTES);
            self.groups.push_back(QueuedGroup { payload, commits: Vec::new() });
        }
        let group = self.groups.back_mut().expect("a group was added above");
        group.payload.extend_from_slice(batch);
        group.commits.push(commit);
    }
}

impl Commit {
    fn get_size(&self) -> usize {
        self.byte_count + COMMIT_OVERHEAD_BYTES
    }
}

impl Group {
    /// Returns the batch for [`Database::apply`]. It is empty if all commits are barriers.
    pub fn payload(&self) -> &Bytes {
        &self.payload
    }

    /// Reports `result` to the writers. An error also closes the queue.
    ///
    /// Report success in the order of `take_group`, once the payload is durable and applied.
    pub fn complete(mut self, result: Result<(), CommitError>) {
        self.result = result;
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.queue.0.finished_group_count.fetch_add(1, Ordering::Relaxed);
        self.queue.resolve_commits(self.commits.drain(..), &self.result);
        if let Err(error) = &self.result {
            self.queue.close(error.clone());
        }
    }
}
