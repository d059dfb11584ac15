//! The write-ahead log of a single node's database.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;

use crate::log::RecordWrite;
use crate::{
    CommitQueue, Database, Group, Log, MIN_OVERLAPPED_BYTES, OverlappedWrites, StoreError,
    remove_durably,
};

pub(crate) const LOG_DIRECTORY_NAME: &str = "log";

/// Makes commits durable until a checkpoint covers them. The caller applies them.
pub struct CommitLog {
    log: Log,
    database: Database,
}

/// What a consumer does before and after [`CommitLog::write_groups`] logs a group.
pub trait GroupHandler: Send + Sync + 'static {
    /// What [`Self::finish_group`] needs to know of a group.
    type Entry: Send + 'static;

    /// Reports the index of the group's record once that is durable, or that of the last record for
    /// a barrier. It is called in the order of the groups, on any thread.
    fn finish_group(
        &self,
        entry: Self::Entry,
        result: Result<u64, StoreError>,
    ) -> Result<(), StoreError>;
}

impl CommitLog {
    /// Applies the logged commits that `database` lacks. After an error, `database` holds the commits
    /// before the one that failed.
    pub fn open(database: &Database) -> Result<Self, StoreError> {
        let applied_index = database.applied_index();
        let directory = database.shared.directory.join(LOG_DIRECTORY_NAME);
        let log = Log::open(
            &directory,
            database.shared.budget.log_bytes / 8,
            database.last_checkpoint().index + 1,
            |location, payload| {
                if location.index > applied_index {
                    database.apply(location.index, &payload, Bytes::new())?;
                }
                Ok(())
            },
        )?;
        if database.has_partial_checkpoint() {
            let detail = "the log lacks commits of an interrupted checkpoint";
            return Err(StoreError::from_damage(&directory, detail));
        }
        Ok(Self { log, database: database.clone() })
    }

    /// Returns the commits with `indexes`, if the log of `database` still has all of them and their total
    /// length is at most `max_bytes`. Only a later commit removes those that a checkpoint covers. Blocks.
    pub fn find_payloads(
        database: &Database,
        indexes: Range<u64>,
        max_bytes: usize,
    ) -> Option<Vec<Bytes>> {
        Log::find_records(&database.shared.directory.join(LOG_DIRECTORY_NAME), indexes, max_bytes)
    }

    /// Makes `payload` durable, waiting while the disk is full, and returns its index.
    pub fn append(&mut self, payload: &[u8]) -> Result<u64, StoreError> {
        self.purge_checkpointed()?;
        let Self { log, database } = self;
        Ok(database.shared.retry_while_disk_full(|| log.append(payload))?.index)
    }

    /// Logs the groups of `queue` until it closes, with several in flight if the disk is slow.
    ///
    /// `start_group` returns the two parts of a group's record, which are empty for a barrier, or
    /// `None` to stop.
    pub fn write_groups<Handler: GroupHandler>(
        &mut self,
        queue: &CommitQueue,
        handler: &Arc<Handler>,
        mut start_group: impl FnMut(Group) -> Option<(Handler::Entry, [Bytes; 2])>,
    ) -> Result<(), StoreError> {
        crate::request_short_time_slice();
        let (writes, mut started_at) = (OverlappedWrites::default(), Instant::now());
        let mut write_next_group = || {
            writes
                .wait_for_turn(started_at, || queue.get_queued_bytes() >= MIN_OVERLAPPED_BYTES)?;
            let Some((entry, parts)) = queue.take_group().and_then(&mut start_group) else {
                return Ok(false);
            };
            started_at = Instant::now();
            self.write_group(&writes, handler, entry, [&parts[0], &parts[1]]).map(|()| true)
        };
        let result =
            std::iter::repeat_with(&mut write_next_group).find(|result| result != &Ok(true));
        writes.wait_for_all().and(result.expect("the iterator is endless").map(drop))
    }

    fn write_group<Handler: GroupHandler>(
        &mut self,
        writes: &OverlappedWrites,
        handler: &Arc<Handler>,
        entry: Handler::Entry,
        parts: [&[u8]; 2],
    ) -> Result<(), StoreError> {
        match self.start_record(writes, parts) {
            Ok(RecordProgress::InFlight(write)) => {
                let (shared, handler) = (self.database.shared.clone(), handler.clone());
                let write = write.map(|write| {
                    let shared = shared.clone();
                    move || shared.retry_while_disk_full(|| write.write_record())
                });
                let index = self.log.next_index() - 1;
                writes.spawn_write(&self.database.shared.directory, write, move |result| {
                    let result = handler.finish_group(entry, result.map(|()| index));
                    result.map_err(|error| shared.fail(error))
                })
            }
            result => {
                let result = writes.wait_for_all().and(result);
                handler.finish_group(entry, result.map(|_| self.log.next_index() - 1))
            }
        }
    }

    fn start_record(
        &mut self,
        writes: &OverlappedWrites,
        parts: [&[u8]; 2],
    ) -> Result<RecordProgress, StoreError> {
        self.purge_checkpointed()?;
        let (lag, Self { log, database }) = (writes.count_unfinished()?, self);
        if parts.iter().all(|part| part.is_empty()) {
            return Ok(if lag > 0 {
                RecordProgress::InFlight(None)
            } else {
                RecordProgress::Durable
            });
        }
        if writes.get_slow_latency().is_some()
            && let Some(write) =
                database.shared.retry_while_disk_full(|| log.reserve_record(lag, parts))?
        {
            return Ok(RecordProgress::InFlight(Some(write)));
        }
        writes.run_write(|| database.shared.retry_while_disk_full(|| log.append_parts(parts)))?;
        Ok(RecordProgress::Durable)
    }

    /// Releases the commits that the last checkpoint covers. Call it for an empty commit too: a
    /// relay that refuses messages appends nothing, and may need the space of the spare segments.
    fn purge_checkpointed(&mut self) -> Result<(), StoreError> {
        self.database.check_failure()?;
        self.log.purge_through(self.database.last_checkpoint().index)
    }

    /// Writes a checkpoint and removes the log, so that the next [`Self::open`] starts a new one
    /// after whichever checkpoint is then the last.
    pub fn remove(database: &Database) -> Result<(), StoreError> {
        database.write_checkpoint()?;
        // The directory may be a mount point. Any newest segments that a crash leaves are a log.
        let files = Log::list_files(&database.shared.directory.join(LOG_DIRECTORY_NAME))?;
        files.iter().try_for_each(|path| remove_durably(path))
    }
}

enum RecordProgress {
    Durable,
    /// With the write that remains, unless the group is a barrier.
    InFlight(Option<RecordWrite>),
}
