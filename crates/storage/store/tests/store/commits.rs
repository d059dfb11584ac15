//! Ordering, visibility and failure of commits.

use std::sync::mpsc;

use bytes::Bytes;
use tempfile::TempDir;
use vireo_state::Keyspace::Records;
use vireo_state::State;
use vireo_storage::{CommitError, CommitQueue, Database, Store, StoreError, Urgency};

use crate::support::{CONFIG, create_store, put_row};

const VALUE: Bytes = Bytes::from_static(b"value");

/// Returns a queue whose consumer is the test.
fn create_queue() -> (TempDir, Database, CommitQueue) {
    let directory = TempDir::new().unwrap();
    let database = Database::open(directory.path(), &CONFIG).unwrap();
    let queue = CommitQueue::new(&database);
    (directory, database, queue)
}

#[test]
fn reader_observes_a_write_only_once_it_is_applied() {
    let (_directory, database, queue) = create_queue();
    let mut writer = queue.create_writer();
    writer.put(Records, b"key", VALUE);
    let ticket = writer.commit(Urgency::Immediate);
    let group = queue.take_group().unwrap();
    assert_eq!(writer.get(Records, b"key"), Ok(Some(VALUE)));
    assert_eq!(database.reader().get(Records, b"key"), Ok(None));

    database.apply(1, group.payload(), Bytes::new()).unwrap();
    group.complete(Ok(()));
    assert_eq!(ticket.wait(), Ok(()));
    assert_eq!(database.reader().get(Records, b"key"), Ok(Some(VALUE)));
}

#[test]
fn failed_group_fails_queued_and_later_commits() {
    let (_directory, _database, queue) = create_queue();
    let mut writer = queue.create_writer();
    let first_ticket = writer.commit(Urgency::Immediate);
    let group = queue.take_group().unwrap();
    let queued_ticket = writer.commit(Urgency::Lazy);
    group.complete(Err(CommitError::NotLeader));
    for ticket in [first_ticket, queued_ticket, writer.commit(Urgency::Immediate)] {
        assert_eq!(ticket.wait(), Err(CommitError::NotLeader));
    }
    assert!(queue.take_group().is_none());
}

#[test]
fn writer_is_congested_while_its_large_commit_is_pending() {
    let (_directory, database, queue) = create_queue();
    let mut writer = queue.create_writer();
    writer.put(Records, b"key", vec![0; 9 << 20].into());
    writer.commit_with(Urgency::Immediate, Result::unwrap);
    let group = queue.take_group().unwrap();
    assert!(writer.is_congested());
    assert!(!queue.create_writer().is_congested());

    database.apply(1, group.payload(), Bytes::new()).unwrap();
    group.complete(Ok(()));
    assert!(!writer.is_congested());
}

#[test]
fn barrier_follows_lazy_commits_of_other_writers_and_writes_nothing() {
    let (_directory, store) = create_store();
    let (sender, receiver) = mpsc::channel();
    let mut lazy_writer = store.commit_queue().create_writer();
    lazy_writer.put(Records, b"key", VALUE);
    lazy_writer.commit_with(Urgency::Lazy, move |result| sender.send(result).unwrap());
    let mut writer = store.commit_queue().create_writer();
    writer.commit(Urgency::Immediate).wait().unwrap();
    assert_eq!(receiver.try_recv(), Ok(Ok(())));

    writer.commit(Urgency::Lazy).wait().unwrap();
    assert_eq!(store.database().applied_group_count(), 1);
}

#[test]
fn closing_saves_queued_commits_and_refuses_later_ones() {
    let (directory, store) = create_store();
    let mut writer = store.commit_queue().create_writer();
    writer.put(Records, b"key", VALUE);
    let ticket = writer.commit(Urgency::Lazy);
    drop(store);
    assert_eq!(ticket.wait(), Ok(()));
    assert_eq!(writer.commit(Urgency::Immediate).wait(), Err(CommitError::Closed));

    let store = Store::open(directory.path(), &CONFIG).unwrap();
    assert_eq!(store.database().reader().get(Records, b"key"), Ok(Some(VALUE)));
}

#[test]
fn database_outlives_its_store_with_everything_checkpointed() {
    let (_directory, store) = create_store();
    put_row(&store, Records, b"key", &VALUE);
    let reader = store.database().reader();
    let database = store.into_database().unwrap();
    assert_eq!(database.last_checkpoint().index, 1);
    assert_eq!(reader.get(Records, b"key"), Ok(Some(VALUE)));
}

#[tokio::test]
async fn failed_write_stops_the_store() {
    let (directory, store) = create_store();
    std::fs::remove_dir_all(directory.path().join("log")).unwrap();
    let mut writer = store.commit_queue().create_writer();
    writer.put(Records, b"key", VALUE);
    assert!(matches!(writer.commit(Urgency::Immediate).await, Err(CommitError::Failed(_))));
    assert!(matches!(store.database().wait_for_failure().await, StoreError::Io { .. }));
    assert!(matches!(writer.commit(Urgency::Immediate).await, Err(CommitError::Failed(_))));
    assert_eq!(store.database().reader().get(Records, b"key"), Ok(None));
}
