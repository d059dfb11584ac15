//! The write-ahead log of a single node's database.

use std::ops::Range;

use bytes::Bytes;

use crate::{Database, Log, StoreError, remove_durably};

pub(crate) const LOG_DIRECTORY_NAME: &str = "log";

/// Makes commits durable until a checkpoint covers them. The caller applies them.
pub struct CommitLog {
    log: Log,
    database: Database,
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

    /// Releases the commits that the last checkpoint covers. Call it for an empty commit too: a
    /// relay that refuses messages appends nothing, and may need the space of the spare segments.
    pub fn purge_checkpointed(&mut self) -> Result<(), StoreError> {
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
