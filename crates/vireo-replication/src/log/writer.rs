//! The thread that writes the Raft log and the node state file, in submission order.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use vireo_storage::{Log, RecordLocation, StoreError, write_checked_file};

use super::NodeState;
use super::index::LogIndex;
use crate::types::{Entry, Types, Vote};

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
    pub log: Log,
    pub index: Arc<Mutex<LogIndex>>,
    pub state: NodeState,
    pub state_path: PathBuf,
    pub buffer: Vec<u8>,
}

impl LogWriter {
    /// Runs until every sender is dropped. After an error, all later commands fail.
    pub fn run_commands(mut self, mut commands: mpsc::Receiver<Command>) {
        let mut result = Ok(());
        let mut received = Vec::new();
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
                result = result.and_then(|()| self.run_operation(operation));
                for callback in callbacks {
                    callback.io_completed(result.clone().map_err(io::Error::other));
                }
            }
        }
    }

    fn run_operation(&mut self, operation: Operation) -> Result<(), StoreError> {
        match operation {
            Operation::Append(entries) => {
                let indexes: Vec<_> = entries.iter().map(|entry| entry.log_id.index).collect();
                let location = self.append_record(&Record::Append(entries))?;
                let mut log_index = self.index.lock();
                indexes.into_iter().for_each(|index| log_index.set_location(index, location));
                Ok(())
            }
            Operation::TruncateFrom(index) => {
                self.append_record(&Record::TruncateFrom(index)).map(drop)
            }
            Operation::SaveVote(vote) => {
                self.state.vote = Some(vote);
                write_checked_file(&self.state_path, &self.state)
            }
            Operation::SavePurge => {
                let index = self.index.lock();
                let location = index.first_location();
                self.state.last_purged = index.last_purged;
                drop(index);
                self.state.first_record_index =
                    location.map_or(self.log.next_index(), |location| location.index);
                write_checked_file(&self.state_path, &self.state)?;
                self.log.purge_through(self.state.first_record_index - 1)
            }
        }
    }

    fn append_record(&mut self, record: &Record) -> Result<RecordLocation, StoreError> {
        self.buffer.clear();
        postcard::to_io(record, &mut self.buffer).expect("a record has a postcard encoding");
        self.log.append(&self.buffer)
    }
}

/// Consecutive appends share one record and one fsync, up to this many.
pub(super) const MAX_MERGED_COMMANDS: usize = 64;
