//! The local log of a mirrored store.
//!
//! Each commit ends with a write of one row, the *head*, that holds the commit's position in the
//! hash chain. Checkpoints and backups therefore carry their position, and the log's format is that
//! of an unmirrored store.

use std::ops::Deref;

use bytes::Bytes;
use vireo_mirror_rules::{ChainKey, LocalLog, Record};
use vireo_protocol::encode;
use vireo_protocol::mirror::LogPosition;
use vireo_state::{Key, prefixes};
use vireo_storage::{
    CommitLog, Database, Image, ImageOrigin, PageRange, PartialFiles, StoreError, append_put,
};

use crate::run_blocking;

/// The index, the hash and the writer. Arrays give the row a constant length.
type Head = ([u8; 8], [u8; 16], [u8; 8]);
const HEAD: Key<Head> = Key::new(prefixes::relay::MIRROR_HEAD);

/// A [`LocalStore`] that async code can lend to a blocking task.
pub(crate) struct StoreHandle(Option<LocalStore>);

impl StoreHandle {
    pub async fn open(database: Database) -> Result<Self, StoreError> {
        Ok(Self(Some(run_blocking(|| LocalStore::open(database)).await?)))
    }

    /// If the future is dropped, the handle must be dropped too.
    pub async fn run_blocking<T: Send + 'static>(
        &mut self,
        operation: impl FnOnce(&mut LocalStore) -> T + Send + 'static,
    ) -> T {
        let mut store = self.0.take().expect(HANDLE_INVARIANT);
        let (result, store) = run_blocking(move || (operation(&mut store), store)).await;
        self.0 = Some(store);
        result
    }

    pub fn into_log(self) -> Result<CommitLog, StoreError> {
        self.0.expect(HANDLE_INVARIANT).log
    }
}

impl Deref for StoreHandle {
    type Target = LocalStore;

    fn deref(&self) -> &LocalStore {
        self.0.as_ref().expect(HANDLE_INVARIANT)
    }
}

/// The store during a start. It changes by logged commits or by an atomic replacement, so a crash
/// leaves the state of one commit.
pub(crate) struct LocalStore {
    pub database: Database,
    /// After an error, such as damage, the database holds the commits before it.
    pub log: Result<CommitLog, StoreError>,
    /// The last result of [`Self::list_records`], which outlives a replacement of the log.
    listed_records: Vec<Record>,
}

impl LocalStore {
    /// Replays the log into `database`. Blocks.
    fn open(database: Database) -> Result<Self, StoreError> {
        let log = CommitLog::open(&database);
        match log {
            Ok(_) | Err(StoreError::Damaged { .. }) => {
                Ok(Self { database, log, listed_records: Vec::new() })
            }
            Err(error) => Err(error),
        }
    }

    /// Returns the last commit that has a position in the hash chain, or `None` if that is unreadable
    /// or the rows are not those of any one commit.
    pub fn read_head(&self) -> Option<LocalLog> {
        let (index, hash, writer_id) =
            HEAD.read(&mut self.database.reader()).ok()?.unwrap_or_default();
        let tail =
            LogPosition { index: u64::from_le_bytes(index), hash: u128::from_le_bytes(hash) };
        let writer_id = u64::from_le_bytes(writer_id);
        (tail.index <= self.database.applied_index() && !self.database.has_partial_checkpoint())
            .then_some(LocalLog { tail, writer_id })
    }

    /// Returns whether commits with `mirror.enabled = false` follow the head.
    pub fn has_unmirrored_commits(&self) -> bool {
        self.read_head().is_some_and(|head| head.tail.index < self.database.applied_index())
    }

    /// Returns the records from after `start` to the end of the log, which is `tail`, if the log
    /// still has them. Blocks.
    pub fn list_records(
        &mut self,
        chain_key: &ChainKey,
        start: LogPosition,
        tail: LogPosition,
    ) -> Option<Vec<Record>> {
        if start == tail {
            return Some(Vec::new());
        }
        if !spans_positions(&self.listed_records, start, tail) {
            self.listed_records = read_records(&self.database, chain_key, start, tail)?;
        }
        Some(self.listed_records.clone())
    }

    /// Returns the end of the hash chain, after starting one if the last commit is in none. Blocks.
    pub fn continue_chain(&mut self) -> Result<LogPosition, StoreError> {
        self.log.as_ref().map_err(Clone::clone)?;
        let applied_index = self.database.applied_index();
        if let Some(head) = self.read_head().filter(|head| head.tail.index == applied_index) {
            return Ok(head.tail);
        }
        let tail = LogPosition { index: applied_index + 1, hash: rand::random() };
        self.commit_payload(&add_head(&[], LocalLog { tail, writer_id: 0 }))?;
        Ok(tail)
    }

    /// Makes `payload` durable and applies it. Blocks.
    pub fn commit_payload(&mut self, payload: &Bytes) -> Result<(), StoreError> {
        let index = self.log.as_mut().map_err(|error| error.clone())?.append(payload)?;
        self.database.apply(index, payload, Bytes::new())
    }

    /// Starts a new log after the applied commits, if the old one is damaged beyond them. Blocks.
    pub fn replace_damaged_log(&mut self) -> Result<(), StoreError> {
        if self.log.is_ok() { Ok(()) } else { self.replace_log(|_| Ok(())) }
    }

    /// Atomically replaces the store with the state at `head` that `batches` give. Blocks.
    pub fn replace_state(
        &mut self,
        head: LocalLog,
        batches: impl Iterator<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let batches = batches.chain([Ok(add_head(&[], head))]);
        self.replace_log(|database| database.install_batches(head.tail.index, batches))
    }

    /// Atomically replaces the store with an empty one. Blocks.
    pub fn clear_state(&mut self) -> Result<(), StoreError> {
        self.replace_state(LocalLog::default(), std::iter::empty())
    }

    /// Like [`Self::replace_state`], if `batches` follow `image`. See [`Database::install_image`].
    pub fn install_image(
        &mut self,
        head: LocalLog,
        image: &Image,
        origin: ImageOrigin,
        write_pages: impl FnMut(&PartialFiles, Vec<PageRange>) -> Result<(), StoreError>,
        batches: impl Iterator<Item = Result<Bytes, StoreError>>,
    ) -> Result<(), StoreError> {
        let batches = batches.chain([Ok(add_head(&[], head))]);
        self.replace_log(|database| {
            database.install_image(image, origin, write_pages, head.tail.index, batches)
        })
    }

    fn replace_log(
        &mut self,
        install: impl FnOnce(&Database) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.log = Err(StoreError::InvalidSnapshot("a restore has removed the log".into()));
        CommitLog::remove(&self.database)?;
        let result = install(&self.database);
        self.log = CommitLog::open(&self.database);
        result.and(self.log.as_ref().map(drop).map_err(Clone::clone))
    }
}

/// Like [`LocalStore::list_records`], but always reads the log. Blocks.
pub(crate) fn read_records(
    database: &Database,
    chain_key: &ChainKey,
    start: LogPosition,
    tail: LogPosition,
) -> Option<Vec<Record>> {
    if start.index >= tail.index {
        return (start == tail).then(Vec::new);
    }
    let payloads =
        CommitLog::find_payloads(database, start.index + 1..tail.index + 1, MAX_RECENT_BYTES)?;
    let (head_length, mut position) = (add_head(&[], LocalLog::default()).len(), start);
    let records = Vec::from_iter(payloads.iter().map(|payload| {
        let payload = payload.slice(..payload.len().saturating_sub(head_length));
        let record = chain_key.create_record(position, payload);
        position = record.position();
        record
    }));
    spans_positions(&records, start, tail).then_some(records)
}

fn spans_positions(records: &[Record], start: LogPosition, tail: LogPosition) -> bool {
    records.first().map(Record::previous_position) == Some(start)
        && records.last().map(Record::position) == Some(tail)
}

/// Returns the batch `payload` followed by the write of the head.
pub(crate) fn add_head(payload: &[u8], LocalLog { tail, writer_id }: LocalLog) -> Bytes {
    let head: Head = (tail.index.to_le_bytes(), tail.hash.to_le_bytes(), writer_id.to_le_bytes());
    let mut batch = Vec::with_capacity(payload.len() + 2 * size_of::<Head>());
    batch.extend_from_slice(payload);
    append_put(&mut batch, HEAD.keyspace(), &HEAD, &encode(&head));
    batch.into()
}

const HANDLE_INVARIANT: &str = "run_blocking returns the store, unless the handle is dropped";
/// Above the unconfirmed commits that the commit queue admits. If the mirrors lack more than these,
/// a start sends a checkpoint instead.
const MAX_RECENT_BYTES: usize = 32 << 20;
