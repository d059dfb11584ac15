//! Writes the Raft log and the node state file. Only purges may complete out of submission order.

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use openraft::storage::IOFlushed;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use vireo_storage::{
    Log, MAX_OVERLAPPED_WRITES, OverlappedWrites, RecordLocation, RecordWrite, StoreError,
    write_checked_file,
};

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
    pub directory: PathBuf,
    pub writes: OverlappedWrites,
}

/// The callbacks of one operation. Dropping it reports `result`.
struct Callbacks {
    callbacks: Vec<IOFlushed<Types>>,
    result: Result<(), StoreError>,
}

impl Callbacks {
    fn complete(mut self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        self.result = result.clone();
        result
    }
}

impl Drop for Callbacks {
    fn drop(&mut self) {
        for callback in self.callbacks.drain(..) {
            callback.io_completed(self.result.clone().map_err(io::Error::other));
        }
    }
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
        let (mut received, mut buffer, mut started_at) = (Vec::new(), Vec::new(), Instant::now());
        loop {
            // A leader holds small groups back, so any append is worth a sync.
            if let Err(error) = self.writes.wait_for_turn(started_at, || true) {
                _ = failure.set(error);
            }
            if commands.blocking_recv_many(&mut received, MAX_MERGED_COMMANDS) == 0 {
                // The callbacks have had the results. The next start must find no write in flight.
                _ = self.writes.wait_for_all();
                return;
            }
            started_at = Instant::now();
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
                let error = StoreError::Panicked("raft-log".to_owned());
                let callbacks = Callbacks { callbacks, result: Err(error) };
                let result = match failure.get() {
                    Some(error) => callbacks.complete(Err(error.clone())),
                    None => self.run_operation(operation, callbacks, &purges, &mut buffer),
                };
                if let Err(error) = result {
                    _ = failure.set(error);
                }
            }
        }
    }

    fn run_operation(
        &self,
        operation: Operation,
        callbacks: Callbacks,
        purges: &SyncSender<Purge>,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let result = match operation {
            Operation::Append(entries) => return self.append_entries(entries, callbacks, buffer),
            Operation::TruncateFrom(index) => {
                self.append_record(encode_record(&Record::TruncateFrom(index), buffer)).map(drop)
            }
            Operation::SaveVote(vote) => self.save_vote(vote),
            Operation::SavePurge => self.start_purge(purges),
        };
        callbacks.complete(result)
    }

    /// Returns before the entries are durable if the disk is slow.
    fn append_entries(
        &self,
        entries: Vec<Entry>,
        callbacks: Callbacks,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StoreError> {
        let log_ids = Vec::from_iter(entries.iter().map(|entry| entry.log_id));
        let (index, progress_record) = (self.index.clone(), self.progress_record.clone());
        let finish = move |result: Result<RecordLocation, StoreError>| {
            callbacks.complete(result.map(|location| {
                let last_log_id = log_ids.last().copied();
                progress_record.add_progress(Progress { vote: None, last_log_id });
                let mut index = index.lock();
                log_ids.iter().for_each(|log_id| index.set_location(log_id.index, location));
            }))
        };
        let record = encode_record(&Record::Append(entries), buffer);
        match self.reserve_record(record) {
            Ok(Some((location, write))) => self.writes.spawn_write(
                &self.directory,
                Some(move || write.write_record()),
                move |result| finish(result.map(|()| location)),
            ),
            Ok(None) => finish(self.append_record(record)),
            Err(error) => finish(self.writes.wait_for_all().and(Err(error))),
        }
    }

    /// Returns `None` if `record` must not overlap other writes.
    fn reserve_record(
        &self,
        record: &[u8],
    ) -> Result<Option<(RecordLocation, RecordWrite)>, StoreError> {
        let lag = self.writes.count_unfinished()?;
        if self.writes.get_slow_latency().is_none() || lag >= MAX_OVERLAPPED_WRITES {
            return Ok(None);
        }
        let mut log = self.log.lock();
        let location = log.next_location();
        Ok(log.reserve_record(lag, [record, &[]])?.map(|write| (location, write)))
    }

    fn append_record(&self, record: &[u8]) -> Result<RecordLocation, StoreError> {
        self.writes.run_write(|| self.log.lock().append(record))
    }

    fn save_vote(&self, vote: Vote) -> Result<(), StoreError> {
        self.writes.wait_for_all()?;
        let mut state = self.state.lock();
        state.vote = Some(vote);
        write_checked_file(&self.state_path, &*state)?;
        self.progress_record.add_progress(Progress { vote: Some(vote), last_log_id: None });
        Ok(())
    }

    fn start_purge(&self, purges: &SyncSender<Purge>) -> Result<(), StoreError> {
        let read_index = || {
            let index = self.index.lock();
            (index.first_location(), index.last_purged)
        };
        let (location, last_purged) = match read_index() {
            // The first entry may be in flight.
            (None, _) => self.writes.wait_for_all().map(|()| read_index())?,
            result => result,
        };
        let Some(location) = location else {
            // The next entry may follow a gap, which a replay must not see.
            let first_record_index = self.log.lock().next_index();
            return self.save_purge(Purge { last_purged, first_record_index });
        };
        // If the purging thread has stopped, its error fails a later command.
        _ = purges.send(Purge { last_purged, first_record_index: location.index });
        Ok(())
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
}

fn encode_record<'a>(record: &Record, buffer: &'a mut Vec<u8>) -> &'a [u8] {
    buffer.clear();
    postcard::to_io(record, &mut *buffer).expect("a record has a postcard encoding");
    buffer
}

const MAX_QUEUED_PURGES: usize = 4;
/// Consecutive appends share one record and one fsync, up to this many.
pub(super) const MAX_MERGED_COMMANDS: usize = 64;
