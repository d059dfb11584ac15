//! The local log of a mirrored store.
//!
//! Each commit ends with a write of one row, the *head*, that holds the commit's position in the
//! hash chain. Checkpoints and backups therefore carry their position, and the log's format is that
//! of an unmirrored store.

use std::collections::VecDeque;

use bytes::Bytes;
use vireo_mirror_rules::{ChainKey, LocalLog, Record};
use vireo_protocol::encode;
use vireo_protocol::mirror::LogPosition;
use vireo_state::{Key, prefixes};
use vireo_storage::{CommitLog, Database, StoreError, append_put};

/// The index, the hash and the writer. Arrays give the row a constant length.
type Head = ([u8; 8], [u8; 16], [u8; 8]);
const HEAD: Key<Head> = Key::new(prefixes::relay::MIRROR_HEAD);

/// The store during a start.
pub(crate) struct LocalStore {
    pub database: Database,
    /// After an error, such as damage, the database holds the commits before it.
    pub log: Result<CommitLog, StoreError>,
    /// The last commits of the log as it was opened.
    recent_payloads: VecDeque<Bytes>,
}

impl LocalStore {
    /// Replays the log into `database`. Blocks.
    pub fn open(database: Database) -> Result<Self, StoreError> {
        let (mut recent_payloads, mut byte_count) = (VecDeque::new(), 0);
        let log = CommitLog::open(&database, |payload| {
            byte_count += payload.len();
            recent_payloads.push_back(payload);
            while byte_count > MAX_RECENT_BYTES {
                byte_count -= recent_payloads.pop_front().map_or(0, |payload| payload.len());
            }
        });
        match log {
            Ok(_) | Err(StoreError::Damaged { .. }) => Ok(Self { database, log, recent_payloads }),
            Err(error) => Err(error),
        }
    }

    /// Returns the end of the log, or `None` if its last commit was not mirrored or is unreadable.
    pub fn read_tail(&self) -> Option<LocalLog> {
        let applied_index = self.database.applied_index();
        if applied_index == 0 {
            return Some(LocalLog::default());
        }
        let (index, hash, writer_id) = HEAD.read(&mut self.database.reader()).ok()??;
        let tail =
            LogPosition { index: u64::from_le_bytes(index), hash: u128::from_le_bytes(hash) };
        let writer_id = u64::from_le_bytes(writer_id);
        (tail.index == applied_index).then_some(LocalLog { tail, writer_id })
    }

    /// Returns the records from after `start` to the end of the log, which is `tail`, if the log
    /// still has them.
    pub fn list_records(
        &self,
        chain_key: &ChainKey,
        start: LogPosition,
        tail: LogPosition,
    ) -> Option<Vec<Record>> {
        let record_count = usize::try_from(tail.index - start.index).ok()?;
        let payloads =
            self.recent_payloads.range(self.recent_payloads.len().checked_sub(record_count)?..);
        let (head_length, mut position) = (add_head(&[], LocalLog::default()).len(), start);
        let create_record = |payload: &Bytes| {
            let payload = payload.slice(..payload.len().saturating_sub(head_length));
            let record = chain_key.create_record(position, payload);
            position = record.position();
            record
        };
        let records = payloads.map(create_record).collect();
        (position == tail).then_some(records)
    }

    /// Starts a hash chain after commits that were not mirrored, and returns its end. Blocks.
    pub fn start_chain(&mut self) -> Result<LogPosition, StoreError> {
        let tail = LogPosition { index: self.database.applied_index() + 1, hash: rand::random() };
        self.commit_payload(&add_head(&[], LocalLog { tail, writer_id: 0 }))?;
        Ok(tail)
    }

    /// Makes `payload` durable and applies it. Blocks.
    pub fn commit_payload(&mut self, payload: &Bytes) -> Result<(), StoreError> {
        let index = self.log.as_mut().map_err(|error| error.clone())?.append(payload)?;
        self.database.apply(index, payload, Bytes::new())
    }

    /// Runs `update`, which changes the database without logging, between two checkpoints. Blocks.
    pub fn update_without_log(
        &mut self,
        update: impl FnOnce(&Database) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.recent_payloads.clear();
        self.log = Err(StoreError::InvalidSnapshot("a restore has removed the log".into()));
        CommitLog::remove(&self.database)?;
        let result = update(&self.database);
        self.database.write_checkpoint()?;
        self.log = Ok(CommitLog::open(&self.database, drop)?);
        result
    }
}

/// Returns the batch `payload` followed by the write of the head.
pub(crate) fn add_head(payload: &[u8], LocalLog { tail, writer_id }: LocalLog) -> Bytes {
    let head: Head = (tail.index.to_le_bytes(), tail.hash.to_le_bytes(), writer_id.to_le_bytes());
    let mut batch = Vec::with_capacity(payload.len() + 2 * size_of::<Head>());
    batch.extend_from_slice(payload);
    append_put(&mut batch, HEAD.keyspace(), &HEAD, &encode(&head));
    batch.into()
}

/// Above the unconfirmed commits that the commit queue admits. If the mirrors lack more than these,
/// a start sends a checkpoint instead.
const MAX_RECENT_BYTES: usize = 32 << 20;
