//! The queue that combines the commits of all writers into groups.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::row_cache::RowCacheBudget;
use crate::{CommitError, Database, Reader, Writer};

/// The longest time that a lazy commit waits for an immediate one to share an fsync with.
const MAX_LAZY_DELAY: Duration = Duration::from_millis(50);
/// A group ends with the commit that reaches this length.
const MAX_GROUP_BYTES: usize = 2 << 20;
/// Writers report congestion while their unconfirmed commits exceed this size.
const MAX_PENDING_BYTES: usize = 8 << 20;
/// Charged against `MAX_PENDING_BYTES` for each commit, so that barriers are bounded too.
const COMMIT_OVERHEAD_BYTES: usize = 256;

/// How soon a commit must become durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// With the next fsync, which starts as soon as possible.
    Immediate,
    /// With the next immediate commit of any writer, or after 50 ms.
    Lazy,
}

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
    pub row_cache_budget: Arc<RowCacheBudget>,
    /// Total size of the commits that are queued or in an incomplete group.
    pending_bytes: AtomicUsize,
    state: Mutex<QueueState>,
    state_changed: Condvar,
    /// See [`Writer::prefix_groups`].
    group_prefix: Mutex<Option<GroupPrefix>>,
}

/// Takes whether a group has writes, and returns the commit that precedes them.
type GroupPrefix = Box<dyn FnMut(bool) -> Option<Commit> + Send>;

#[derive(Default)]
struct QueueState {
    commits: VecDeque<Commit>,
    /// When the consumer must take the next group; `None` if `commits` is empty.
    deadline: Option<Instant>,
    close_error: Option<CommitError>,
}

pub(crate) struct Commit {
    pub batch: Vec<u8>,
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
    /// Creates a queue over `database`, which from now on may apply only this queue's groups.
    pub fn new(database: &Database) -> Self {
        Self(Arc::new(Queue {
            reader: database.reader(),
            row_cache_budget: Arc::new(RowCacheBudget::new(database.shared.budget.row_cache_bytes)),
            pending_bytes: AtomicUsize::new(0),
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
            match state.deadline {
                _ if state.close_error.is_some() => return None,
                Some(deadline) if deadline <= Instant::now() => break,
                Some(deadline) => _ = self.0.state_changed.wait_until(&mut state, deadline),
                None => self.0.state_changed.wait(&mut state),
            }
        }
        let mut commits = Vec::with_capacity(state.commits.len() + 1);
        let mut byte_count = 0;
        while byte_count < MAX_GROUP_BYTES
            && let Some(commit) = state.commits.pop_front()
        {
            byte_count += commit.batch.len();
            commits.push(commit);
        }
        if state.commits.is_empty() {
            state.deadline = None;
        }
        drop(state);
        let prefix = self.0.group_prefix.lock().as_mut().and_then(|prefix| prefix(byte_count > 0));
        if let Some(commit) = prefix {
            self.0.pending_bytes.fetch_add(commit.get_size(), Ordering::Relaxed);
            byte_count += commit.batch.len();
            commits.insert(0, commit);
        }
        let mut payload = Vec::with_capacity(byte_count);
        commits.iter().for_each(|commit| payload.extend_from_slice(&commit.batch));
        let result = Err(CommitError::Closed);
        Some(Group { queue: self.clone(), payload: payload.into(), commits, result })
    }

    /// Fails the queued commits and all later ones with `error`, unless already closed.
    pub fn close(&self, error: CommitError) {
        let mut state = self.0.state.lock();
        let error = state.close_error.get_or_insert(error).clone();
        let commits = std::mem::take(&mut state.commits);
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

    pub(crate) fn push_commit(&self, commit: Commit, urgency: Urgency) {
        let deadline = match urgency {
            Urgency::Lazy if !self.is_congested() => Instant::now() + MAX_LAZY_DELAY,
            _ => Instant::now(),
        };
        let mut state = self.0.state.lock();
        if let Some(error) = state.close_error.clone() {
            drop(state);
            return (commit.callback)(Err(error));
        }
        self.0.pending_bytes.fetch_add(commit.get_size(), Ordering::Relaxed);
        state.commits.push_back(commit);
        if state.deadline.is_none_or(|current| deadline < current) {
            state.deadline = Some(deadline);
            drop(state);
            self.0.state_changed.notify_one();
        }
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

impl Commit {
    fn get_size(&self) -> usize {
        self.batch.len() + COMMIT_OVERHEAD_BYTES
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
        self.queue.resolve_commits(self.commits.drain(..), &self.result);
        if let Err(error) = &self.result {
            self.queue.close(error.clone());
        }
    }
}
