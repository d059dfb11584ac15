//! The commit path: each group goes to the local log and to the links at once, and is applied when
//! both have it. The next group does not wait for the mirrors.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::JoinHandle;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;
use tokio::time::Instant;
use vireo_mirror_rules::{ChainKey, LocalLog, Record, Source};
use vireo_protocol::mirror::{FRAME_BLOCK_BYTES, LogPosition, SegmentId};
use vireo_storage::{
    CommitError, CommitLog, CommitQueue, Database, FORMAT_MARKER, Group, GroupHandler, StoreError,
};

use crate::local::add_head;
use crate::resumption::WriterRecords;

pub(crate) struct Pipeline {
    pub queue: CommitQueue,
    /// Changes with each new entry.
    pub entry_added: watch::Sender<()>,
    state: Mutex<State>,
    confirmed: Condvar,
    /// Locked from taking a group until it is complete, which keeps groups in order. `None` once the
    /// apply thread has ended.
    database: Mutex<Option<Database>>,
}

/// The threads of a pipeline. Dropping it closes the pipeline.
pub(crate) struct PipelineThreads {
    pub pipeline: Arc<Pipeline>,
    threads: Vec<JoinHandle<()>>,
}

struct State {
    rules: Source,
    /// The groups that are not applied yet. The commit queue bounds their size.
    groups: VecDeque<PendingGroup>,
    /// The entries after `released_sequence`.
    entries: VecDeque<Entry>,
    entry_bytes: usize,
    released_sequence: u64,
    /// The entries after this one are kept for the next segment, within the same limit.
    retained_sequence: Option<u64>,
    /// The current segment, and the sequence that each of its mirrors has synced.
    synced_sequences: (SegmentId, Vec<u64>),
    is_closed: bool,
}

struct Entry {
    /// `None` for a barrier.
    record: Option<Record>,
    added_at: Instant,
}

struct PendingGroup {
    sequence: u64,
    group: Group,
    /// The index, and the write of the head that follows the payload, unless the group is a barrier.
    commit: Option<(u64, Bytes)>,
}

impl Pipeline {
    /// Starts to commit after the confirmed position of `rules`, which is the end of `log`.
    pub fn start(
        database: &Database,
        log: CommitLog,
        rules: Source,
        chain_key: ChainKey,
        records: Arc<WriterRecords>,
    ) -> Result<PipelineThreads, StoreError> {
        let head = LocalLog { tail: rules.confirmed_position(), writer_id: rules.writer_id() };
        records.store_tail(head);
        let pipeline = Arc::new(Self {
            queue: CommitQueue::new(database),
            entry_added: watch::Sender::new(()),
            state: Mutex::new(State {
                rules,
                groups: VecDeque::new(),
                entries: VecDeque::new(),
                entry_bytes: 0,
                released_sequence: 0,
                retained_sequence: None,
                synced_sequences: (SegmentId(0), Vec::new()),
                is_closed: false,
            }),
            confirmed: Condvar::new(),
            database: Mutex::new(Some(database.clone())),
        });
        let mut threads = PipelineThreads { pipeline: pipeline.clone(), threads: Vec::new() };
        threads.threads.push(database.spawn_thread("commit-log", {
            let pipeline = pipeline.clone();
            move || pipeline.close_on_error(pipeline.write_log(log, &chain_key, &records, head))
        })?);
        threads.threads.push(database.spawn_thread("commit-apply", move || {
            let result = pipeline.close_on_error(pipeline.apply_groups());
            *pipeline.database.lock() = None;
            result
        })?);
        Ok(threads)
    }

    /// Calls the rules, and acts on the entries that they confirm.
    pub fn update_rules<T>(&self, update: impl FnOnce(&mut Source) -> T) -> T {
        self.update_state(|state| update(&mut state.rules))
    }

    /// Returns the confirmed position, and keeps the later entries for the next segment.
    pub fn retain_later_entries(&self) -> LogPosition {
        self.update_state(|state| {
            state.retained_sequence = Some(state.rules.confirmed_sequence());
            state.rules.confirmed_position()
        })
    }

    /// Returns whether all of those are present, with room for the commits during a switch.
    pub fn has_retained_entries(&self) -> bool {
        let state = self.state.lock();
        state.retained_sequence.is_some() && state.entry_bytes <= MAX_RETAINED_BYTES / 2
    }

    pub fn release_retained_entries(&self) {
        self.update_state(|state| state.retained_sequence = None);
    }

    /// Prepares for the links of a new segment. Returns the sequence after which they start.
    pub fn start_segment(&self, segment: SegmentId, mirror_count: usize) -> u64 {
        let mut state = self.state.lock();
        state.synced_sequences = (segment, vec![state.released_sequence; mirror_count]);
        state.retained_sequence = None;
        state.released_sequence
    }

    pub fn handle_mirror_sync(&self, segment: SegmentId, mirror_index: usize, sequence: u64) {
        self.update_state(|state| {
            state.rules.handle_mirror_sync(segment, mirror_index, sequence);
            if state.synced_sequences.0 == segment {
                state.synced_sequences.1[mirror_index] = sequence;
            }
        });
    }

    /// Returns the records of the next entries after `sequence`, about one frame of them, and the
    /// last sequence of those entries. Returns `None` if they have been released.
    pub fn list_records(&self, mut sequence: u64) -> Option<(Vec<Record>, u64)> {
        let state = self.state.lock();
        let start = sequence.checked_sub(state.released_sequence)? as usize;
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for entry in state.entries.range(start..) {
            sequence += 1;
            records.extend(entry.record.clone());
            byte_count += entry.get_size();
            if byte_count >= FRAME_BLOCK_BYTES {
                break;
            }
        }
        Some((records, sequence))
    }

    /// Returns when the entry after `sequence` was added, if the pipeline has one.
    pub fn get_entry_time(&self, sequence: u64) -> Option<Instant> {
        let state = self.state.lock();
        Some(state.entries.get(sequence.checked_sub(state.released_sequence)? as usize)?.added_at)
    }

    /// Returns when the first record after `sequence`, up to `last_sequence`, was added.
    pub fn find_record_time(&self, sequence: u64, last_sequence: u64) -> Option<Instant> {
        let state = self.state.lock();
        let entries =
            state.entries.range(sequence.checked_sub(state.released_sequence)? as usize..);
        let mut entries = entries.take(last_sequence.saturating_sub(sequence) as usize);
        entries.find(|entry| entry.record.is_some()).map(|entry| entry.added_at)
    }

    /// Returns the size of the entries that some mirror has not synced.
    pub fn get_backlog_bytes(&self) -> usize {
        self.state.lock().entry_bytes
    }

    fn write_log(
        self: &Arc<Self>,
        mut log: CommitLog,
        chain_key: &ChainKey,
        records: &WriterRecords,
        mut head: LocalLog,
    ) -> Result<(), StoreError> {
        // A copy may have no part of this format, so its log must stop an earlier release too.
        let mut format_marker = Some(FORMAT_MARKER);
        log.write_groups(&self.queue, self, |group| {
            let payload = (!group.payload().is_empty()).then(|| match format_marker.take() {
                Some(marker) => [&[marker], &group.payload()[..]].concat().into(),
                None => group.payload().clone(),
            });
            let record = payload.map(|payload| chain_key.create_record(head.tail, payload));
            let commit = record.as_ref().map(|record| {
                head.tail = record.position();
                (head.tail.index, add_head(&[], head))
            });
            let parts = (record.as_ref().zip(commit.as_ref()))
                .map(|(record, (_, head))| [record.payload().clone(), head.clone()]);
            let mut state = self.state.lock();
            if state.is_closed {
                return None;
            }
            if commit.is_some() {
                records.store_tail(head);
            }
            let sequence = state.rules.add_entry(head.tail);
            let entry = Entry { record, added_at: Instant::now() };
            state.entry_bytes += entry.get_size();
            state.entries.push_back(entry);
            state.groups.push_back(PendingGroup { sequence, group, commit });
            drop(state);
            self.entry_added.send_replace(());
            Some((sequence, parts.unwrap_or_default()))
        })
    }

    fn apply_groups(&self) -> Result<(), StoreError> {
        while self.wait_for_confirmed_group() {
            let mut database = self.database.lock();
            if let Some(pending) = self.take_confirmed_group() {
                pending.apply(&mut database)?;
            }
        }
        Ok(())
    }

    /// Applies the confirmed groups on the calling thread, unless that would block. Returns whether
    /// none is left for the apply thread.
    fn try_apply_groups(&self) -> bool {
        let Some(mut database) = self.database.try_lock() else { return false };
        while database.as_ref().is_some_and(Database::can_apply_without_blocking)
            && let Some(pending) = self.take_confirmed_group()
        {
            // The database has recorded the failure, which stops the node.
            let _ = self.close_on_error(pending.apply(&mut database));
        }
        self.state.lock().get_confirmed_group().is_none()
    }

    /// Returns false once the pipeline is closed.
    fn wait_for_confirmed_group(&self) -> bool {
        let mut state = self.state.lock();
        self.confirmed.wait_while(&mut state, |state| {
            !state.is_closed && state.get_confirmed_group().is_none()
        });
        !state.is_closed
    }

    fn take_confirmed_group(&self) -> Option<PendingGroup> {
        let mut state = self.state.lock();
        state.get_confirmed_group()?;
        state.groups.pop_front()
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let previous_sequence = state.rules.confirmed_sequence();
        let result = update(&mut state);
        state.release_entries();
        let has_confirmed = state.rules.confirmed_sequence() > previous_sequence;
        drop(state);
        if has_confirmed && !self.try_apply_groups() {
            self.confirmed.notify_one();
        }
        result
    }

    fn close_on_error(&self, result: Result<(), StoreError>) -> Result<(), StoreError> {
        result.inspect_err(|error| self.close(CommitError::Failed(error.to_string())))
    }

    /// Fails every commit that is not being applied. They stay in the log, for the next start.
    fn close(&self, error: CommitError) {
        self.queue.close(error.clone());
        let mut state = self.state.lock();
        state.is_closed = true;
        let groups = std::mem::take(&mut state.groups);
        drop(state);
        self.confirmed.notify_one();
        groups.into_iter().for_each(|pending| pending.group.complete(Err(error.clone())));
    }
}

impl GroupHandler for Pipeline {
    type Entry = u64;

    fn finish_group(
        &self,
        sequence: u64,
        result: Result<u64, StoreError>,
    ) -> Result<(), StoreError> {
        self.close_on_error(result.map(drop))?;
        self.update_rules(|rules| rules.handle_local_sync(sequence));
        Ok(())
    }
}

impl PendingGroup {
    /// A failure or a panic leaves `database` empty, so that no later group is applied.
    fn apply(self, database: &mut Option<Database>) -> Result<(), StoreError> {
        let Some(owned_database) = database.take() else { return Ok(()) };
        match self.commit {
            Some((index, head)) => owned_database.apply_with_suffix(
                index,
                self.group.payload(),
                &head,
                Bytes::new(),
            )?,
            None => owned_database.check_failure()?,
        }
        self.group.complete(Ok(()));
        *database = Some(owned_database);
        Ok(())
    }
}

impl State {
    fn get_confirmed_group(&self) -> Option<&Group> {
        let pending = self.groups.front()?;
        (pending.sequence <= self.rules.confirmed_sequence()).then_some(&pending.group)
    }

    /// Keeps a confirmed entry only for a mirror that lags, and only up to a limit.
    fn release_entries(&mut self) {
        let sequences = self.synced_sequences.1.iter().copied().chain(self.retained_sequence);
        let slowest_sequence = sequences.min().unwrap_or(u64::MAX);
        while self.released_sequence < self.rules.confirmed_sequence()
            && (self.released_sequence < slowest_sequence || self.entry_bytes > MAX_RETAINED_BYTES)
            && let Some(entry) = self.entries.pop_front()
        {
            self.entry_bytes -= entry.get_size();
            self.released_sequence += 1;
        }
        self.retained_sequence.take_if(|&mut sequence| sequence < self.released_sequence);
    }
}

impl PipelineThreads {
    /// Closes the pipeline, and blocks until it no longer uses the log or the database.
    pub fn join(mut self) {
        let threads = std::mem::take(&mut self.threads);
        drop(self);
        threads.into_iter().for_each(|thread| thread.join().expect("spawn_thread catches panics"));
    }
}

impl Drop for PipelineThreads {
    fn drop(&mut self) {
        self.pipeline.close(CommitError::Closed);
    }
}

impl Entry {
    fn get_size(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.record.as_ref().map_or(0, |record| record.payload().len())
    }
}

const ENTRY_OVERHEAD_BYTES: usize = 128;
const MAX_RETAINED_BYTES: usize = 32 << 20;
