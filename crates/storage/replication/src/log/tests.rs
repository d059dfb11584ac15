use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError, StorageHelper};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use vireo_storage::{Database, Log, StoreConfig};

use super::*;
use crate::state_machine::StateMachine;
use crate::test_node::TIMEOUT;
use crate::types::Payload;

/// The entries that the log must hold.
#[derive(Default)]
struct Expected {
    last_purged: Option<LogId>,
    log_ids: Vec<LogId>,
    vote: Option<Vote>,
}

/// Every fifth entry is large, so that entries leave the cache and segments are reused.
fn create_entry(log_id: LogId) -> Entry {
    let repeat_count = if log_id.index.is_multiple_of(5) { 200_000 } else { 1 };
    let payload = Payload(log_id.to_string().repeat(repeat_count).into());
    Entry { log_id, payload: EntryPayload::Normal(payload) }
}

async fn run_random_operation(log: &mut RaftLog, expected: &mut Expected, random: &mut StdRng) {
    let position = random.random_range(0..=expected.log_ids.len());
    let log_id = expected.log_ids[..position].last().copied().or(expected.last_purged);
    let vote = expected.vote.unwrap_or(Vote::new(1, 1));
    match (random.random_range(0..12), log_id) {
        (0, _) => {
            let next_vote = expected.vote.insert(Vote::new(vote.leader_id.term + 1, 1));
            log.save_vote(next_vote).await.unwrap();
            log.truncate_after(log_id).await.unwrap();
            expected.log_ids.truncate(position);
        }
        (1, Some(log_id)) => {
            log.purge(log_id).await.unwrap();
            expected.log_ids.drain(..position);
            expected.last_purged = Some(log_id);
        }
        _ => {
            let start = expected.log_ids.last().copied().or(expected.last_purged).next_index();
            let indexes = start..start + random.random_range(1..8);
            let log_ids = Vec::from_iter(indexes.map(|index| LogId::new(vote.leader_id, index)));
            log.append(log_ids.iter().copied().map(create_entry), IOFlushed::noop()).await.unwrap();
            expected.log_ids.extend(log_ids);
        }
    }
}

async fn verify_log(log: &mut RaftLog, expected: &Expected) {
    assert_eq!(log.get_vote(), expected.vote);
    assert_eq!(log.get_log_state().await.unwrap().last_purged_log_id, expected.last_purged);
    let entries = log.try_get_log_entries(..).await.unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|entry| entry.log_id)), expected.log_ids);
    for entry in entries {
        assert!(postcard::to_stdvec(&entry) == postcard::to_stdvec(&create_entry(entry.log_id)));
    }
}

#[test]
fn barrier_is_an_empty_entry_after_the_first_two_of_a_term() {
    let create_log_id = |term, index| LogId::new(Vote::new(term, 1).leader_id, index);
    let create_blank =
        |index| Entry { log_id: create_log_id(2, index), payload: EntryPayload::Blank };
    let (mut index, recorded) = (LogIndex::default(), Some(create_log_id(1, 2)));
    for entry in [
        create_entry(create_log_id(1, 1)),
        create_entry(create_log_id(1, 2)),
        create_blank(3),
        create_blank(4),
        create_entry(create_log_id(2, 5)),
    ] {
        index.push_entry(entry).unwrap();
        assert!(!index.may_have_barrier_after(recorded));
    }
    index.push_entry(create_blank(6)).unwrap();
    assert!(index.may_have_barrier_after(recorded));
    index.purge_through(create_log_id(2, 6));
    assert!(index.may_have_barrier_after(recorded));
    assert!(!index.may_have_barrier_after(Some(create_log_id(2, 6))));
}

#[test]
fn appends_truncations_and_purges_survive_reopening() {
    let directory = tempfile::tempdir().unwrap();
    NodeState::create_in(directory.path(), NodeKey { group_id: 1, node_id: 1 }, "host:1").unwrap();
    let (mut expected, mut random) = (Expected::default(), StdRng::seed_from_u64(1));
    for _ in 0..15 {
        // Dropping the runtime waits for the log's writer.
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let state = NodeState::read_from(directory.path()).unwrap().unwrap();
            let mut log = RaftLog::open(directory.path(), state, None).unwrap();
            for _ in 0..10 {
                verify_log(&mut log, &expected).await;
                run_random_operation(&mut log, &mut expected, &mut random).await;
            }
        });
    }
}

#[test]
fn appends_wait_for_a_slow_purge_only_if_it_empties_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let state = NodeState::create_in(path, NodeKey { group_id: 1, node_id: 1 }, "host:1").unwrap();
    let log = Log::open(&path.join(LOG_DIRECTORY_NAME), SEGMENT_BYTES, 1, |_, _| Ok(())).unwrap();
    let (index, state_path) = (Arc::default(), path.join(STATE_FILE_NAME));
    let progress_record = Arc::new(ProgressRecord::open(&state));
    let (log, state, directory, writes) =
        (log.into(), state.into(), path.into(), Default::default());
    let writer = LogWriter { log, index, state, state_path, progress_record, directory, writes };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let create_log_id = |index| LogId::new(Vote::new(1, 1).leader_id, index);
    std::thread::scope(|scope| {
        let (commands, receiver) = mpsc::channel(MAX_MERGED_COMMANDS);
        scope.spawn(|| writer.run_commands(receiver));
        let purge_through = |index| {
            writer.index.lock().purge_through(create_log_id(index));
            commands.blocking_send((Operation::SavePurge, IOFlushed::noop())).unwrap();
        };
        let is_appended_within = |index, timeout| {
            let (entry, (sender, result)) = (create_entry(create_log_id(index)), Types::oneshot());
            writer.index.lock().push_entry(entry.clone()).unwrap();
            commands
                .blocking_send((Operation::Append(vec![entry]), IOFlushed::signal(sender)))
                .unwrap();
            runtime.block_on(async { tokio::time::timeout(timeout, result).await.is_ok() })
        };
        // No purge can complete while the state is locked.
        let _guard = writer.state.lock();
        assert!(is_appended_within(0, TIMEOUT) && is_appended_within(1, TIMEOUT));
        purge_through(0);
        assert!(is_appended_within(2, TIMEOUT));
        purge_through(7);
        assert!(!is_appended_within(8, std::time::Duration::from_millis(200)));
    });
    assert_eq!(NodeState::read_from(path).unwrap().unwrap().last_purged, Some(create_log_id(7)));
}

struct EmptyStore;

impl StoreBuilder<Types, RaftLog, StateMachine, TempDir> for EmptyStore {
    async fn build(&self) -> Result<(TempDir, RaftLog, StateMachine), StorageError<Types>> {
        let directory = create_log_directory(&[]);
        let database = Database::open(directory.path(), &StoreConfig { memory_mib: Some(1) });
        let log = open_log(&directory, None).unwrap();
        Ok((directory, log, StateMachine::new(database.unwrap(), 1).unwrap()))
    }
}

#[tokio::test]
async fn storage_suite_of_openraft_passes() {
    Suite::test_all(EmptyStore).await.unwrap();
}

fn create_log_ids(term: u64, indexes: Range<u64>) -> Vec<LogId> {
    indexes.map(|index| LogId::new(Vote::new(term, 1).leader_id, index)).collect()
}

fn create_blank_entries(log_ids: &[LogId]) -> Vec<Entry> {
    log_ids.iter().map(|&log_id| Entry { log_id, payload: EntryPayload::Blank }).collect()
}

/// Writes one record for each of `appends`, without any check.
fn create_log_directory(appends: &[Vec<LogId>]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    NodeState::create_in(path, NodeKey { group_id: 1, node_id: 1 }, "host:1").unwrap();
    let mut log =
        Log::open(&path.join(LOG_DIRECTORY_NAME), SEGMENT_BYTES, 1, |_, _| Ok(())).unwrap();
    for log_ids in appends {
        let record = Record::Append(create_blank_entries(log_ids));
        log.append(&postcard::to_stdvec(&record).unwrap()).unwrap();
    }
    directory
}

fn open_log(directory: &TempDir, applied: Option<LogId>) -> Result<RaftLog, StoreError> {
    RaftLog::open(directory.path(), NodeState::read_from(directory.path())?.unwrap(), applied)
}

async fn read_log_ids(log: &mut RaftLog, indexes: Range<u64>) -> Vec<LogId> {
    log.try_get_log_entries(indexes).await.unwrap().iter().map(|entry| entry.log_id).collect()
}

#[tokio::test]
async fn entries_after_a_snapshot_are_not_skipped_if_its_purge_was_lost() {
    let (snapshot, later_ids) = (create_log_ids(2, 6..7), create_log_ids(4, 7..21));
    // The stale log has a lower or a higher term, and ends before, at or after the snapshot.
    for (term, end_index) in [(3, 3), (3, 7), (3, 10), (1, 3), (1, 7), (1, 10)] {
        let directory = create_log_directory(&[create_log_ids(term, 0..end_index)]);
        let (_directory, _, mut state_machine) = EmptyStore.build().await.unwrap();
        state_machine.apply_entries(create_blank_entries(&snapshot)).await.unwrap();
        let mut log = open_log(&directory, Some(snapshot[0])).unwrap();
        StorageHelper::new(&mut log, &mut state_machine)
            .with_id(1)
            .get_initial_state()
            .await
            .unwrap();
        assert_eq!(log.get_last_log_id(), Some(snapshot[0]));

        let (sender, flushed) = Types::oneshot();
        log.append(create_blank_entries(&later_ids), IOFlushed::signal(sender)).await.unwrap();
        flushed.await.unwrap().unwrap();
        assert_eq!(read_log_ids(&mut log, 7..9).await, later_ids[..2]);
        let mut log = open_log(&directory, Some(later_ids[1])).unwrap();
        assert_eq!(read_log_ids(&mut log, 0..u64::MAX).await, later_ids);
    }
}

#[tokio::test]
async fn stored_gap_is_repaired_only_if_no_later_entry_is_in_the_checkpoint() {
    let later_ids = create_log_ids(4, 7..21);
    let directory = create_log_directory(&[create_log_ids(3, 0..3), later_ids.clone()]);
    let error = open_log(&directory, Some(later_ids[5])).err().unwrap();
    assert!(error.to_string().contains("expected entry 3, found entry 7"), "{error}");
    for applied in [create_log_ids(2, 6..7)[0], later_ids[5]] {
        let mut log = open_log(&directory, Some(applied)).unwrap();
        assert_eq!(read_log_ids(&mut log, 0..u64::MAX).await, later_ids);
    }
}

#[tokio::test]
async fn append_that_leaves_a_gap_or_repeats_an_index_fails() {
    let directory = create_log_directory(&[create_log_ids(1, 0..3)]);
    let mut log = open_log(&directory, None).unwrap();
    for index in [2, 4] {
        let entries = create_blank_entries(&create_log_ids(1, index..index + 1));
        assert!(log.append(entries, IOFlushed::noop()).await.is_err());
    }
}
