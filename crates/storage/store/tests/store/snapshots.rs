//! Snapshot streams and online backups.

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use tempfile::TempDir;
use vireo_state::{Keyspace, State};
use vireo_storage::{
    CommitQueue, Database, IncomingImage, Position, Store, StoreError, Urgency, Writer, append_put,
    list_numbered_entries,
};

use crate::support::{CONFIG, create_store, put_row, read_all_rows, wait_until};

/// Returns a database with `row_count` rows of 100 KB, checkpointed at `index`.
fn create_database(row_count: u8, index: u64) -> (TempDir, Database) {
    let (directory, store) = create_store();
    for (number, keyspace) in (0..row_count).zip(Keyspace::ALL.into_iter().cycle()) {
        put_row(&store, keyspace, &[number, row_count], &vec![number; 100_000]);
    }
    let database = store.into_database().unwrap();
    database.apply(index, &Bytes::new(), "metadata".into()).unwrap();
    database.write_checkpoint().unwrap();
    (directory, database)
}

#[test]
fn snapshot_replaces_the_whole_state_durably() {
    let (_source_directory, source) = create_database(30, 100);
    let (directory, destination) = create_database(5, 200);
    let reader = destination.reader();
    destination.install_snapshot(source.open_snapshot()).unwrap();
    assert_eq!(reader.get(Keyspace::Records, &[0, 5]), Ok(None));
    assert!(reader.get(Keyspace::Records, &[0, 30]).unwrap().is_some());
    drop((reader, destination));

    let destination = Database::open(directory.path(), &CONFIG).unwrap();
    assert_eq!(destination.last_checkpoint(), Position { index: 100, metadata: "metadata".into() });
    assert!(read_all_rows(&destination).unwrap() == read_all_rows(&source).unwrap());
}

/// Passes the first `chunk_count` chunks of the image of `source` to `destination`.
fn copy_image(source: &Database, destination: &Database, chunk_count: usize) -> IncomingImage {
    let image = source.open_image().unwrap();
    let (mut incoming, mut indexes) = (
        destination.receive_image(image.image.clone(), image.max_written_index).unwrap(),
        0..chunk_count,
    );
    image
        .read_chunks(|chunk| indexes.next().map_or(Ok(()), |_| incoming.write_chunk(&chunk)))
        .unwrap();
    incoming
}

#[test]
fn incoming_image_replaces_the_state_only_if_it_is_complete_and_leaves_no_files() {
    let (_source_directory, source) = create_database(30, 100);
    let (directory, destination) = create_database(5, 200);
    let count_images = || list_numbered_entries(directory.path(), "incoming-").unwrap().len();
    let old_rows = read_all_rows(&destination).unwrap();
    let incoming = copy_image(&source, &destination, 2);
    let error = destination.install_incoming_image(incoming, Bytes::new()).unwrap_err();
    assert!(matches!(error, StoreError::InvalidSnapshot(_)), "{error}");
    assert!(read_all_rows(&destination).unwrap() == old_rows && count_images() == 0);

    let mut incoming = copy_image(&source, &destination, usize::MAX);
    assert!(matches!(incoming.write_chunk(&[0; 8192]), Err(StoreError::InvalidSnapshot(_))));
    // The store keeps working beside the image.
    destination.apply(201, &Bytes::new(), Bytes::new()).unwrap();
    destination.write_checkpoint().unwrap();
    destination.install_incoming_image(incoming, "new".into()).unwrap();
    // As after a crash during a transfer.
    std::mem::forget(copy_image(&source, &destination, 0));
    assert_eq!(count_images(), 1);
    drop(destination);

    let destination = Database::open(directory.path(), &CONFIG).unwrap();
    assert_eq!(count_images(), 0);
    assert_eq!(destination.last_checkpoint(), Position { index: 100, metadata: "new".into() });
    // A later write must be newer than the copied rows, which have the source's sequence numbers.
    let mut batch = Vec::new();
    append_put(&mut batch, Keyspace::Records, &[0, 30], b"later");
    for database in [&source, &destination] {
        database.apply(101, &batch.clone().into(), Bytes::new()).unwrap();
        database.write_checkpoint().unwrap();
    }
    assert!(read_all_rows(&destination).unwrap() == read_all_rows(&source).unwrap());
}

/// Applies the writes of `write_rows` as commit `index`, and returns its payload.
fn apply_writes(database: &Database, index: u64, write_rows: impl FnOnce(&mut Writer)) -> Bytes {
    let queue = CommitQueue::new(database);
    let mut writer = queue.create_writer();
    write_rows(&mut writer);
    writer.commit_with(Urgency::Immediate, drop);
    let group = queue.take_group().unwrap();
    let payload = group.payload().clone();
    database.apply(index, &payload, Bytes::new()).unwrap();
    group.complete(Ok(()));
    payload
}

#[test]
fn row_from_an_interrupted_checkpoint_can_be_deleted_after_a_copy_of_the_image() {
    let keyspaces = [Keyspace::Records, Keyspace::Queues];
    let (source_directory, source) = create_database(0, 100);
    let insertion = apply_writes(&source, 101, |writer| {
        keyspaces.into_iter().for_each(|keyspace| writer.insert(keyspace, b"key", Bytes::new()));
    });
    // The checkpoint writes `Records`, and fails on `Queues`.
    let queue_tables = source_directory.path().join("tables-0/queues/tables");
    std::fs::remove_dir(&queue_tables).unwrap();
    source.write_checkpoint().unwrap_err();
    drop(source);
    std::fs::create_dir(&queue_tables).unwrap();
    let source = Database::open(source_directory.path(), &CONFIG).unwrap();

    let (_directory, destination) = create_database(0, 1);
    let incoming = copy_image(&source, &destination, usize::MAX);
    destination.install_incoming_image(incoming, Bytes::new()).unwrap();
    assert_eq!((destination.applied_index(), read_all_rows(&destination).unwrap().len()), (100, 1));
    destination.apply(101, &insertion, Bytes::new()).unwrap();
    apply_writes(&destination, 102, |writer| {
        keyspaces.into_iter().for_each(|keyspace| writer.delete(keyspace, b"key"));
    });
    destination.write_checkpoint().unwrap();
    assert_eq!(read_all_rows(&destination).unwrap().len(), 0);
}

#[test]
fn stream_without_one_of_its_chunks_changes_nothing() {
    let (_source_directory, source) = create_database(15, 100);
    let (_directory, destination) = create_database(5, 200);
    let expected_rows = read_all_rows(&destination).unwrap();
    let chunks: Vec<_> = source.open_snapshot().collect();
    assert_eq!(chunks.len(), 4);
    for missing_index in 0..chunks.len() {
        let mut chunks = chunks.clone();
        chunks.remove(missing_index).unwrap();
        let error = destination.install_snapshot(chunks.into_iter()).unwrap_err();
        assert!(matches!(error, StoreError::InvalidSnapshot(_)), "{error}");
        assert_eq!(destination.last_checkpoint().index, 200);
        assert!(read_all_rows(&destination).unwrap() == expected_rows);
    }
}

#[test]
fn open_snapshot_is_unaffected_by_later_checkpoints_and_compaction() {
    let (_directory, store) = create_store();
    put_row(&store, Keyspace::Timelines, b"key", &[1; 5000]);
    store.database().write_checkpoint().unwrap();
    let expected_rows = read_all_rows(store.database()).unwrap();
    let snapshot = store.database().open_snapshot();
    let mut writer = store.commit_queue().create_writer();
    writer.delete(Keyspace::Timelines, b"key");
    writer.commit(Urgency::Immediate).wait().unwrap();
    store.database().write_checkpoint().unwrap();
    wait_until("the table is gone", || store.database().collect_statistics().disk_bytes == 0);

    let (_destination_directory, destination) = create_database(0, 1);
    destination.install_snapshot(snapshot).unwrap();
    assert_eq!(read_all_rows(&destination), Ok(expected_rows));
}

#[test]
fn backup_under_load_contains_whole_commits() {
    let (directory, store) = create_store();
    let backup_path = directory.path().join("backup");
    let is_finished = AtomicBool::new(false);
    let result = std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut writer = store.commit_queue().create_writer();
            for number in (1u64..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                for keyspace in Keyspace::ALL {
                    writer.put(keyspace, b"counter", number.to_be_bytes().repeat(100).into());
                }
                writer.commit(Urgency::Immediate).wait().unwrap();
            }
        });
        wait_until("100 commits are durable", || store.database().applied_group_count() >= 100);
        let result = store.database().write_backup(&backup_path);
        is_finished.store(true, Ordering::Relaxed);
        result
    });
    result.unwrap();
    assert!(store.database().write_backup(&backup_path).is_err(), "a backup was overwritten");

    let backup = Store::open(&backup_path, &CONFIG).unwrap();
    let values: Vec<_> = read_all_rows(backup.database()).unwrap().into_values().collect();
    assert_eq!(values, vec![values[0].clone(); Keyspace::ALL.len()]);
    assert!(values[0][..8] >= 100u64.to_be_bytes()[..]);
}
