//! Keeps reads that wait for the disk off a partition's thread. See `journal/cold-reads.md`.
//!
//! The engine cannot tell whether a read would block, so reads are timed. While those of a keyspace
//! wait, a read of its tables fails with `NotCached` and requests a [`Load`]. That is the same read
//! on another thread, and only fills the caches: every returned value comes from the writer. A read of a page
//! that a restore has not fetched yet does the same.

use std::hash::BuildHasher;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hashbrown::{DefaultHashBuilder, HashSet};
use vireo_state::{Keyspace, ReadError, ScanLimit, State};

use crate::engine::without_waiting;
use crate::pacing::read_thread_cpu_time;
use crate::{Reader, Writer};

/// A [`Writer`] whose reads can fail with [`ReadError::NotCached`].
pub struct NonBlockingWriter {
    /// For commits. Its own reads block.
    pub writer: Writer,
    /// For each keyspace, the moving average of the time that a read of its tables waits.
    mean_waits: [Duration; Keyspace::ALL.len()],
    /// The reads of cold keyspaces since the savepoint.
    cold_read_count: usize,
    reads_until_sample: u32,
    /// Each parked input, flow or timer queue requests one load at a time, which bounds both.
    requested_loads: Vec<Load>,
    pending_ids: HashSet<u64>,
    /// The recently finished loads, in two generations.
    loaded_ids: [HashSet<u64>; 2],
    hasher: DefaultHashBuilder,
}

/// A read that may block.
pub struct Load {
    id: u64,
    reader: Reader,
    keyspace: Keyspace,
    key: Box<[u8]>,
    /// Present for a scan that starts at `key`.
    scan_end: Option<(Box<[u8]>, ScanLimit)>,
}

/// The result of [`Load::run`].
pub struct FinishedLoad {
    id: u64,
    keyspace: Keyspace,
    wait: Duration,
}

impl Load {
    /// Blocks until the rows are cached. The repeated read reports any error.
    pub fn run(self) -> FinishedLoad {
        let Self { id, reader, keyspace, key, scan_end } = self;
        let ((), wait) = measure_wait(|| match scan_end {
            None => drop(reader.get(keyspace, &key)),
            Some((end, limit)) => drop(reader.scan(keyspace, &key, &end, limit)),
        });
        FinishedLoad { id, keyspace, wait }
    }
}

impl NonBlockingWriter {
    /// Wraps `writer`. Its reads block until some have waited for the disk.
    pub fn new(writer: Writer) -> Self {
        Self {
            writer,
            mean_waits: Default::default(),
            cold_read_count: 0,
            reads_until_sample: 0,
            requested_loads: Vec::new(),
            pending_ids: HashSet::new(),
            loaded_ids: Default::default(),
            hasher: DefaultHashBuilder::default(),
        }
    }

    /// Returns the loads that failed reads have requested. Pass each result to [`Self::finish_load`].
    pub fn take_loads(&mut self) -> Vec<Load> {
        std::mem::take(&mut self.requested_loads)
    }

    /// Lets the reads that wait for `load` succeed.
    pub fn finish_load(&mut self, load: FinishedLoad) {
        self.pending_ids.remove(&load.id);
        self.mark_loaded(load.id);
        self.record_wait(load.keyspace, load.wait);
    }

    fn read_rows<T>(
        &mut self,
        keyspace: Keyspace,
        key: &[u8],
        scan_end: Option<(&[u8], ScanLimit)>,
        read: impl Fn(&mut Writer) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let is_cold = self.mean_waits[keyspace as usize] >= MIN_COLD_WAIT;
        self.reads_until_sample =
            self.reads_until_sample.checked_sub(1).unwrap_or(SAMPLE_INTERVAL - 1);
        let result = if !(is_cold || self.reads_until_sample == 0)
            || (scan_end.is_none() && self.writer.is_in_memory(keyspace, key))
        {
            without_waiting(|| read(&mut self.writer))
        } else if !is_cold {
            let (result, wait) = measure_wait(|| without_waiting(|| read(&mut self.writer)));
            self.record_wait(keyspace, wait);
            result
        } else {
            Err(ReadError::NotCached)
        };
        if !matches!(result, Err(ReadError::NotCached)) {
            return result;
        }
        self.cold_read_count += 1;
        // The end of a scan may depend on the time, and would then never match.
        let id = self.hasher.hash_one((keyspace, key, scan_end.is_some()));
        if self.cold_read_count > MAX_LOADS_PER_HANDLER {
            return read(&mut self.writer);
        }
        if self.loaded_ids.iter().any(|ids| ids.contains(&id)) {
            self.mark_loaded(id);
            return read(&mut self.writer);
        }
        if self.pending_ids.insert(id) {
            let scan_end = scan_end.map(|(end, limit)| (end.into(), limit));
            let reader = self.writer.reader().clone();
            self.requested_loads.push(Load { id, reader, keyspace, key: key.into(), scan_end });
        }
        Err(ReadError::NotCached)
    }

    fn mark_loaded(&mut self, id: u64) {
        if self.loaded_ids[0].len() >= IDS_PER_GENERATION {
            self.loaded_ids.swap(0, 1);
            self.loaded_ids[0].clear();
        }
        self.loaded_ids[0].insert(id);
    }

    fn record_wait(&mut self, keyspace: Keyspace, wait: Duration) {
        let mean = &mut self.mean_waits[keyspace as usize];
        *mean =
            (*mean * (AVERAGED_WAIT_COUNT - 1) + wait.min(MAX_RECORDED_WAIT)) / AVERAGED_WAIT_COUNT;
    }
}

impl State for NonBlockingWriter {
    fn get(&mut self, keyspace: Keyspace, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.read_rows(keyspace, key, None, |writer| writer.get(keyspace, key))
    }

    fn get_immutable(
        &mut self,
        keyspace: Keyspace,
        key: &[u8],
    ) -> Result<Option<Bytes>, ReadError> {
        self.writer.get_immutable(keyspace, key)
    }

    fn scan(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Result<Vec<(Bytes, Bytes)>, ReadError> {
        self.read_rows(keyspace, start, Some((end, limit)), |writer| {
            writer.scan(keyspace, start, end, limit)
        })
    }

    fn scan_readable(
        &mut self,
        keyspace: Keyspace,
        start: &[u8],
        end: &[u8],
        limit: ScanLimit,
    ) -> Vec<(Bytes, Bytes)> {
        self.writer.scan_readable(keyspace, start, end, limit)
    }

    fn put(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.writer.put(keyspace, key, value);
    }

    fn insert(&mut self, keyspace: Keyspace, key: &[u8], value: Bytes) {
        self.writer.insert(keyspace, key, value);
    }

    fn put_slice(&mut self, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        self.writer.put_slice(keyspace, key, value);
    }

    fn insert_slice(&mut self, keyspace: Keyspace, key: &[u8], value: &[u8]) {
        self.writer.insert_slice(keyspace, key, value);
    }

    fn delete(&mut self, keyspace: Keyspace, key: &[u8]) {
        self.writer.delete(keyspace, key);
    }

    fn set_savepoint(&mut self) {
        self.cold_read_count = 0;
        self.writer.set_savepoint();
    }

    fn advance_savepoint(&mut self) {
        self.writer.advance_savepoint();
    }

    fn roll_back(&mut self) {
        self.writer.roll_back();
    }
}

/// Also returns the time for which the thread did not run during `read`.
fn measure_wait<T>(read: impl FnOnce() -> T) -> (T, Duration) {
    let (initial_cpu_time, started_at) = (read_thread_cpu_time(), Instant::now());
    let result = read();
    let elapsed = started_at.elapsed();
    if elapsed < MIN_COLD_WAIT {
        return (result, Duration::ZERO);
    }
    (result, elapsed.saturating_sub(read_thread_cpu_time().saturating_sub(initial_cpu_time)))
}

/// About the CPU time that a load and the repetition of its handler add.
const MIN_COLD_WAIT: Duration = Duration::from_micros(30);
/// A preemption looks like a long wait, so one sample must not make a keyspace cold.
const MAX_RECORDED_WAIT: Duration = Duration::from_micros(500);
const AVERAGED_WAIT_COUNT: u32 = 64;
/// A prime, so that no periodic sequence of reads hides one of its rows.
const SAMPLE_INTERVAL: u32 = 17;
/// Each load repeats the handler, so one that reads hundreds of cold rows blocks for the rest.
const MAX_LOADS_PER_HANDLER: usize = 16;
/// About 300 KiB.
const IDS_PER_GENERATION: usize = 14_000;

#[cfg(test)]
mod tests {
    use Keyspace::{MessageKeys, Timelines};

    use super::*;
    use crate::{Store, StoreConfig, Urgency};

    const VALUE: Bytes = Bytes::from_static(b"value");

    /// Returns a store with the keys `[0]` to `[255]` in the tables of `MessageKeys`, which is cold.
    fn create_cold_store() -> (tempfile::TempDir, Store, NonBlockingWriter) {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path(), &StoreConfig { memory_mib: Some(4) }).unwrap();
        let mut state = NonBlockingWriter::new(store.commit_queue().create_writer());
        (0..=255).for_each(|key| state.put(MessageKeys, &[key], VALUE));
        state.writer.commit(Urgency::Immediate).wait().unwrap();
        store.database().write_checkpoint().unwrap();
        state.writer = store.commit_queue().create_writer();
        (0..AVERAGED_WAIT_COUNT).for_each(|_| state.record_wait(MessageKeys, MAX_RECORDED_WAIT));
        (directory, store, state)
    }

    fn run_loads(state: &mut NonBlockingWriter) -> usize {
        let loads = state.take_loads();
        let load_count = loads.len();
        loads.into_iter().for_each(|load| state.finish_load(load.run()));
        load_count
    }

    #[test]
    fn cold_read_succeeds_after_one_load_and_sees_the_writes_in_between() {
        let (_directory, _store, mut state) = create_cold_store();
        let limit = ScanLimit::from_row_count(1);
        for _ in 0..2 {
            assert_eq!(state.get(MessageKeys, &[1]), Err(ReadError::NotCached));
            assert_eq!(state.scan(MessageKeys, &[2], &[9], limit), Err(ReadError::NotCached));
        }
        state.record_wait(Timelines, Duration::from_secs(1));
        assert_eq!(state.get(Timelines, &[1]), Ok(None));
        assert_eq!(run_loads(&mut state), 2);
        state.delete(MessageKeys, &[2]);
        assert_eq!(state.get(MessageKeys, &[2]), Ok(None));
        assert_eq!(state.get(MessageKeys, &[1]), Ok(Some(VALUE)));
        assert_eq!(state.scan(MessageKeys, &[2], &[9], limit), Ok(vec![(vec![3].into(), VALUE)]));
    }

    #[test]
    fn handler_of_many_cold_rows_is_repeated_a_bounded_number_of_times() {
        let (_directory, _store, mut state) = create_cold_store();
        let mut load_count = 0;
        while (0..=255).any(|key| state.get(MessageKeys, &[key]).is_err()) {
            load_count += run_loads(&mut state);
            state.set_savepoint();
        }
        assert_eq!(load_count, MAX_LOADS_PER_HANDLER);
    }

    #[test]
    fn reads_block_again_once_loads_no_longer_wait() {
        let (_directory, _store, mut state) = create_cold_store();
        for id in 0..(4 * AVERAGED_WAIT_COUNT).into() {
            state.finish_load(FinishedLoad { id, keyspace: MessageKeys, wait: Duration::ZERO });
        }
        assert_eq!(state.get(MessageKeys, &[1]), Ok(Some(VALUE)));
    }
}
