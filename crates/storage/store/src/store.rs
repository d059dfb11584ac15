//! A single node's store: a database whose commits are made durable in a local log.

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use bytes::Bytes;

use crate::{
    CommitError, CommitLog, CommitQueue, Database, Group, GroupHandler, StoreConfig, StoreError,
    Urgency,
};

/// Dropping the store makes the queued commits durable and writes a checkpoint.
pub struct Store {
    database: Database,
    commit_queue: CommitQueue,
    log_thread: Option<JoinHandle<()>>,
}

impl Store {
    /// Opens or creates the store in `directory`, and replays its log.
    pub fn open(directory: &Path, config: &StoreConfig) -> Result<Self, StoreError> {
        let database = Database::open(directory, config)?;
        let log = CommitLog::open(&database)?;
        Self::from_log(database, log)
    }

    /// Continues `log`, all of whose commits `database` has applied.
    pub fn from_log(database: Database, log: CommitLog) -> Result<Self, StoreError> {
        let commit_queue = CommitQueue::new(&database);
        let log_thread = database.shared.spawn_thread("commit-log", {
            let (database, commit_queue) = (database.clone(), commit_queue.clone());
            move |_| run_log(log, &database, &commit_queue)
        })?;
        Ok(Self { database, commit_queue, log_thread: Some(log_thread) })
    }

    /// Returns the queue that creates this store's writers.
    pub fn commit_queue(&self) -> &CommitQueue {
        &self.commit_queue
    }

    /// Returns the applied state.
    pub fn database(&self) -> &Database {
        &self.database
    }

    /// Closes the commit queue and the log, and returns the database with every commit checkpointed.
    pub fn into_database(mut self) -> Result<Database, StoreError> {
        self.stop_log_thread();
        self.database.shared.check_failure()?;
        Ok(self.database.clone())
    }

    fn stop_log_thread(&mut self) {
        let queue = self.commit_queue.clone();
        let close_queue = move |_| queue.close(CommitError::Closed);
        self.commit_queue.create_writer().commit_with(Urgency::Immediate, close_queue);
        if let Some(thread) = self.log_thread.take() {
            thread.join().expect("spawn_thread catches panics");
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        if self.log_thread.is_some() {
            self.database.shared.request_stop();
            self.stop_log_thread();
        }
    }
}

fn run_log(mut log: CommitLog, database: &Database, queue: &CommitQueue) -> Result<(), StoreError> {
    log.write_groups(queue, &Arc::new(GroupApplier(database.clone())), |group| {
        let parts = [group.payload().clone(), Bytes::new()];
        Some((group, parts))
    })?;
    database.write_checkpoint()
}

/// Applies and completes each group as soon as it is in the log.
struct GroupApplier(Database);

impl GroupHandler for GroupApplier {
    type Entry = Group;

    fn finish_group(
        &self,
        group: Group,
        result: Result<u64, StoreError>,
    ) -> Result<(), StoreError> {
        let result = result.and_then(|index| match group.payload().is_empty() {
            true => Ok(()),
            false => self.0.apply(index, group.payload(), Bytes::new()),
        });
        group.complete(result.clone().map_err(|error| CommitError::Failed(error.to_string())));
        result
    }
}
