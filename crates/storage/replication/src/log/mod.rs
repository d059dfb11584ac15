//! The Raft log and vote, stored in `raft/` under the data directory.

mod index;
mod progress_record;
mod replay;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use vireo_storage::{LogReader, StoreError, read_checked_file, remove_durably, write_checked_file};

use self::index::{EntrySource, LogIndex};
use self::progress_record::ProgressRecord;
pub(crate) use self::replay::read_unapplied_entries;
use self::replay::replay_log;
use self::writer::{Command, LogWriter, MAX_MERGED_COMMANDS, Operation, Record};
use crate::election::VoteDelay;
use crate::types::{Entry, LogId, Membership, NodeKey, Types, Vote};

/// The file whose presence makes a data directory a member of a group.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub key: NodeKey,
    /// The `replication.address` with which the node joined.
    pub address: String,
    vote: Option<Vote>,
    last_purged: Option<LogId>,
    first_record_index: u64,
}

impl NodeState {
    pub fn read_from(data_directory: &Path) -> Result<Option<Self>, StoreError> {
        read_checked_file(&data_directory.join(STATE_FILE_NAME))
    }

    /// Removes the state and then the log.
    pub fn remove_from(data_directory: &Path) -> Result<(), StoreError> {
        remove_durably(&data_directory.join(STATE_FILE_NAME))?;
        remove_durably(&data_directory.join(LOG_DIRECTORY_NAME))
    }

    /// Replaces any previous state and log with those of a new node.
    pub fn create_in(
        data_directory: &Path,
        key: NodeKey,
        address: &str,
    ) -> Result<Self, StoreError> {
        Self::remove_from(data_directory)?;
        let state_path = data_directory.join(STATE_FILE_NAME);
        let address = address.to_owned();
        let state = Self { key, address, vote: None, last_purged: None, first_record_index: 1 };
        write_checked_file(&state_path, &state)?;
        Ok(state)
    }
}

/// Clones share one log.
#[derive(Clone)]
pub(crate) struct RaftLog {
    pub progress_record: Arc<ProgressRecord>,
    pub vote_delay: Arc<VoteDelay>,
    index: Arc<Mutex<LogIndex>>,
    vote: Arc<Mutex<Option<Vote>>>,
    directory: PathBuf,
    reader: LogReader,
    commands: mpsc::Sender<Command>,
    payload_appends: watch::Sender<()>,
}

impl RaftLog {
    /// Replays the log, which blocks, and starts its writer on the current runtime.
    ///
    /// `applied` is the last entry in the checkpoint of the state machine.
    pub fn open(
        data_directory: &Path,
        mut state: NodeState,
        applied: Option<LogId>,
    ) -> Result<Self, StoreError> {
        let directory = data_directory.join(LOG_DIRECTORY_NAME);
        let (log, index) = replay_log(data_directory, &mut state, applied)?;
        let (index, vote) = (Arc::new(Mutex::new(index)), Arc::new(Mutex::new(state.vote)));
        let (reader, state_path) = (log.reader(), data_directory.join(STATE_FILE_NAME));
        let progress_record = Arc::new(ProgressRecord::open(&state));
        let writer = LogWriter {
            log: log.into(),
            index: index.clone(),
            state: state.into(),
            state_path,
            progress_record: progress_record.clone(),
            directory: directory.clone(),
            writes: Default::default(),
        };
        let (commands, receiver) = mpsc::channel(MAX_MERGED_COMMANDS);
        tokio::task::spawn_blocking(move || writer.run_commands(receiver));
        Ok(Self {
            progress_record,
            vote_delay: Default::default(),
            index,
            vote,
            directory,
            reader,
            commands,
            payload_appends: Default::default(),
        })
    }

    /// Returns a receiver that is notified of each later append of a payload, before it is durable.
    pub fn subscribe_payload_appends(&self) -> watch::Receiver<()> {
        self.payload_appends.subscribe()
    }

    /// Returns the last vote, including one that is not yet durable.
    pub fn get_vote(&self) -> Option<Vote> {
        *self.vote.lock()
    }

    /// Returns the id of the last entry, including one that is not yet durable.
    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.index.lock().last_log_id()
    }

    /// Returns the index after the last purged entry.
    pub fn get_first_index(&self) -> u64 {
        self.index.lock().last_purged.next_index()
    }

    /// Returns the last membership entry from `index` on.
    pub fn find_membership(&self, index: u64) -> Option<Membership> {
        self.index.lock().find_membership(index).cloned()
    }

    /// Returns false if no node has obtained a recovery bound from an entry after `log_id`.
    pub fn may_have_barrier_after(&self, log_id: Option<LogId>) -> bool {
        self.index.lock().may_have_barrier_after(log_id)
    }

    /// Returns the total size of the entries with `indexes`.
    pub fn count_bytes(&self, indexes: Range<u64>) -> u64 {
        self.index.lock().count_bytes(indexes)
    }

    /// Returns the last index that is followed by at least `byte_count` bytes of entries.
    pub fn find_index_before_suffix(&self, byte_count: u64) -> Option<u64> {
        self.index.lock().find_index_before_suffix(byte_count)
    }

    async fn submit_operation(
        &self,
        operation: Operation,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        let result = self.commands.send((operation, callback)).await;
        result.map_err(|_| io::Error::other("the Raft log writer has stopped"))
    }

    async fn run_operation(&self, operation: Operation) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.submit_operation(operation, IOFlushed::signal(sender)).await?;
        receiver.await.map_err(io::Error::other)?
    }

    async fn read_entries(&self, indexes: Range<u64>, max_bytes: u64) -> io::Result<Vec<Entry>> {
        let sources = self.index.lock().list_sources(indexes, max_bytes);
        if sources.iter().all(|source| matches!(source, EntrySource::Cached(_))) {
            return self.load_entries(sources);
        }
        let log = self.clone();
        tokio::task::spawn_blocking(move || log.load_entries(sources)).await?
    }

    /// Blocks on the disk unless all `sources` are cached.
    fn load_entries(&self, sources: Vec<EntrySource>) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::with_capacity(sources.len());
        let mut record_entries = Vec::new().into_iter();
        for source in sources {
            match source {
                EntrySource::Cached(entry) => entries.push(entry),
                EntrySource::Stored(log_id, location) => {
                    let has_log_id = |entry: &Entry| entry.log_id == log_id;
                    if !record_entries.as_slice().first().is_some_and(has_log_id) {
                        let result = self.reader.read_record(location);
                        if Some(log_id) <= self.index.lock().last_purged {
                            // The record was purged during the read, and may be overwritten.
                            entries.clear();
                            continue;
                        }
                        let record =
                            result.and_then(|bytes| decode_record(&self.directory, &bytes));
                        if let Record::Append(decoded) = record.map_err(io::Error::other)? {
                            record_entries = decoded.into_iter();
                        }
                    }
                    entries.push(record_entries.find(has_log_id).ok_or_else(|| {
                        io::Error::other(format!("entry {log_id} is missing from {location:?}"))
                    })?);
                }
            }
        }
        Ok(entries)
    }
}

impl RaftLogReader<Types> for RaftLog {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        self.read_entries(start..end, u64::MAX).await
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_entries(start..end, MAX_READ_BYTES).await
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for RaftLog {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let index = self.index.lock();
        Ok(LogState { last_purged_log_id: index.last_purged, last_log_id: index.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        *self.vote.lock() = Some(*vote);
        self.vote_delay.measure_save(self.run_operation(Operation::SaveVote(*vote))).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = Vec::from_iter(entries);
        for entry in &entries {
            self.index.lock().push_entry(entry.clone()).map_err(io::Error::other)?;
        }
        if entries.iter().any(|entry| matches!(entry.payload, EntryPayload::Normal(_))) {
            self.payload_appends.send_replace(());
        }
        self.submit_operation(Operation::Append(entries), callback).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        // Waiting first ensures that no earlier append sets the location of a replacement entry.
        self.run_operation(Operation::TruncateFrom(last_log_id.next_index())).await?;
        self.index.lock().truncate_from(last_log_id.next_index());
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.index.lock().purge_through(log_id);
        self.submit_operation(Operation::SavePurge, IOFlushed::noop()).await
    }
}

fn decode_record(directory: &Path, bytes: &[u8]) -> Result<Record, StoreError> {
    postcard::from_bytes(bytes).map_err(|error| StoreError::from_damage(directory, error))
}

const STATE_FILE_NAME: &str = "raft-state";
const LOG_DIRECTORY_NAME: &str = "raft";
const SEGMENT_BYTES: u64 = 16 << 20;
/// One replication request ends with the entry that reaches this size. Encoding a larger one for a
/// lagging follower would delay commits, which use the same thread.
const MAX_READ_BYTES: u64 = 1 << 20;
