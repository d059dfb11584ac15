//! Writes the Raft log and the node state file. Only purges may complete out of submission order.

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};

use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use vireo_storage::{Log, RecordLocation, StoreError, write_checked_file};

use super::NodeState;
use super::index::LogIndex;
use super::progress_record::ProgressRecord;
use crate::startup::Progress;
use crate::types::{Entry, LogId, Types, Vote};

/// The payload of one record of the write-ahead log.
#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Append(Vec<Entry>),
    TruncateFrom(u64),
}

pub(super) enum Operation {
    Append(Vec<Entry>),
    TruncateFrom(u64),
    SaveVote(Vote),
    /// Makes the purges of the index durable, and releases their records.
    SavePurge,
}

pub(super) type Command = (Operation, IOFlushed<Types>);

pub(super) struct LogWriter {
    pub log: Mutex<Log>,
    pub index: Arc<Mutex<LogIndex>>,
    pub state: Mutex<NodeState>,
    pub state_path: PathBuf,
    pub progress_record: Arc<ProgressRecord>,
}

struct Purge {
    last_purged: Option<LogId>,
    first_record_index: u64,
}

impl LogWriter {
    /// Runs until every sender is dropped. After an error, all later commands fail.
    pub fn run_commands(&self, commands: mpsc::Receiver<Command>) {
        let failure = OnceLock::new();
        let (purges, receiver) = sync_channel(MAX_QUEUED_PURGES);
        // A purge takes up to 100 ms, for which appends must not wait.
        std::thread::scope(|scope| {
            scope.spawn(|| {
                if let Err(error) =
                    receiver.into_iter().try_for_each(|purge| self.save_purge(purge))
                {
                    _ = failure.set(error);
                }
            });
            self.receive_commands(commands, purges, &failure);
        });
    }

    fn receive_commands(
        &self,
        mut commands: mpsc::Receiver<Command>,
        purges: SyncSender<Purge>,
        failure: &OnceLock<StoreError>,
    ) {
        let (mut received, mut buffer) = (Vec::new(), Vec::new());
        while commands.blocking_recv_many(&mut received, MAX_MERGED_COMMANDS) > 0 {
            let mut batch = received.drain(..).peekable();
            while let Some((mut operation, callback)) = batch.next() {
                let mut callbacks = vec![callback];
                while let Operation::Append(entries) = &mut operation
                    && let Some((Operation::Append(next_entries), callback)) =
                        batch.next_if(|(next, _)| matches!(next, Operation::Append(_)))
                {
                    entries.extend(next_entries);
                    callbacks.push(callback);
                }
                let result = match failure.get() {
                    Some(error) => Err(error),
                    None => self
                        .run_operation(operation, &purges, &mut buffer)
                        .map_err(|error| failure.get_or_init(|| error)),
                };
                for callback in callbacks {
                    callback.io_completed(result.map_err(|error| io::Error::other(error.clone())));
                }
            }
        }
    }

    fn run_operation(
        &self,
        operation: Operation,
        purges: &SyncSender<Purge>,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        match operation {
            Operation::Append(entries) => {
                let indexes: Vec<_> = entries.iter().map(|entry| entry.log_id.index).collect();
                let last_log_id = entries.last().map(|entry| entry.log_id);
                let location = self.append_record(&Record::Append(entries), buffer)?;
                self.progress_record.add_progress(Progress { vote: None, last_log_id });
                let mut log_index = self.index.lock();
                indexes.into_iter().for_each(|index| log_index.set_location(index, location));
                Ok(())
            }
            Operation::TruncateFrom(index) => {
                self.append_record(&Record::TruncateFrom(index), buffer).map(drop)
            }
            Operation::SaveVote(vote) => {
                let mut state = self.state.lock();
                state.vote = Some(vote);
                write_checked_file(&self.state_path, &*state)?;
                self.progress_record.add_progress(Progress { vote: Some(vote), last_log_id: None });
                Ok(())
            }
            Operation::SavePurge => {
                let index = self.index.lock();
                let (location, last_purged) = (index.first_location(), index.last_purged);
                drop(index);
                let Some(location) = location else {
                    // The next entry may follow a gap, which a replay must not see.
                    let first_record_index = self.log.lock().next_index();
                    return self.save_purge(Purge { last_purged, first_record_index });
                };
                // If the purging thread has stopped, its error fails a later command.
                _ = purges.send(Purge { last_purged, first_record_index: location.index });
                Ok(())
            }
        }
    }

    fn save_purge(&self, purge: Purge) -> Result<(), StoreError> {
        let mut state = self.state.lock();
        if purge.last_purged <= state.last_purged {
            return Ok(());
        }
        state.last_purged = purge.last_purged;
        state.first_record_index = purge.first_record_index;
        write_checked_file(&self.state_path, &*state)?;
        drop(state);
        let segments = self.log.lock().release_through(purge.first_record_index - 1);
        segments.remove_files()
    }

    fn append_record(
        &self,
        record: &Record,
        buffer: &mut Vec<u8>,
    ) -> Result<RecordLocation, StoreError> {
        buffer.clear();
        postcard::to_io(record, &mut *buffer).expect("a record has a postcard encoding");
        self.log.lock().append(buffer)
    }
}

const MAX_QUEUED_PURGES: usize = 4;
/// Consecutive appends share one record and one fsync, up to this many.
pub(super) const MAX_MERGED_COMMANDS: usize = 64;
