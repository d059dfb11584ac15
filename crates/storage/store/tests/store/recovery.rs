//! Opening a data directory after a crash, and refusing one that must not be opened.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use vireo_state::Keyspace::{MessageKeys, Queues, Records};
use vireo_state::State;
use vireo_storage::{
    CommitLog, Database, FORMAT_VERSION, Store, StoreError, Urgency, read_checked_file,
    write_checked_file,
};

use crate::support::{
    CONFIG, create_store, put_row, read_all_rows, read_files, wait_until, write_files,
};

#[test]
fn log_restores_the_commits_after_the_last_checkpoint() {
    let (directory, store) = create_store();
    put_row(&store, Records, b"a", b"checkpointed");
    put_row(&store, Records, b"b", b"checkpointed");
    store.database().write_checkpoint().unwrap();
    put_row(&store, Records, b"b", b"logged");

    let crash_image = write_files(&read_files(directory.path()));
    let recovered = Store::open(crash_image.path(), &CONFIG).unwrap();
    assert_eq!(recovered.database().last_checkpoint().index, 2);
    assert_eq!(
        read_all_rows(recovered.database()).unwrap(),
        read_all_rows(store.database()).unwrap()
    );
}

#[test]
fn row_from_an_interrupted_checkpoint_can_be_deleted() {
    let (directory, store) = create_store();
    let mut writer = store.commit_queue().create_writer();
    writer.insert(Records, b"key", Bytes::new());
    writer.insert(Queues, b"key", Bytes::new());
    writer.commit(Urgency::Immediate).wait().unwrap();
    // The checkpoint writes `Records`, and then fails on `Queues`.
    let queue_tables = directory.path().join("tables-0/queues/tables");
    fs::remove_dir(&queue_tables).unwrap();
    store.database().write_checkpoint().unwrap_err();
    assert!(store.database().open_snapshot().any(|chunk| chunk.is_err()));
    drop((writer, store));
    fs::create_dir(&queue_tables).unwrap();

    let store = Store::open(directory.path(), &CONFIG).unwrap();
    assert_eq!(read_all_rows(store.database()).unwrap().len(), 2);
    let mut writer = store.commit_queue().create_writer();
    writer.delete(Records, b"key");
    writer.delete(Queues, b"key");
    writer.commit(Urgency::Immediate).wait().unwrap();
    assert_eq!(read_all_rows(store.database()).unwrap().len(), 0);
}

#[test]
fn deleted_rows_use_no_disk_space() {
    let (_directory, store) = create_store();
    let get_disk_bytes = || store.database().collect_statistics().disk_bytes;
    let mut writer = store.commit_queue().create_writer();
    writer.insert(Queues, b"never checkpointed", Bytes::new());
    writer.delete(Queues, b"never checkpointed");
    writer.insert(MessageKeys, b"checkpointed", Bytes::new());
    writer.commit(Urgency::Immediate).wait().unwrap();
    store.database().write_checkpoint().unwrap();
    assert_eq!(store.database().collect_statistics().keyspace_disk_bytes[Queues as usize], 0);
    assert!(get_disk_bytes() > 0);

    writer.delete(MessageKeys, b"checkpointed");
    writer.commit(Urgency::Immediate).wait().unwrap();
    store.database().write_checkpoint().unwrap();
    wait_until("compaction has removed every table", || get_disk_bytes() == 0);
}

#[test]
fn directory_in_use_is_refused() {
    let (directory, _store) = create_store();
    let error = Store::open(directory.path(), &CONFIG).err();
    assert_eq!(error, Some(StoreError::Locked(directory.path().to_owned())));
}

#[test]
fn newer_format_is_refused_untouched() {
    let error = open_modified_store(|manifest| {
        write_checked_file(manifest, &(FORMAT_VERSION + 1, "unknown layout")).unwrap();
    });
    assert!(matches!(error, StoreError::NewerFormat { found, .. } if found == FORMAT_VERSION + 1));
}

#[test]
fn opening_an_earlier_format_raises_its_version() {
    let (directory, store) = create_store();
    drop(store);
    let path = directory.path().join("manifest");
    let (_, empty_manifest): (u32, [u8; 4]) = read_checked_file(&path).unwrap().unwrap();
    write_checked_file(&path, &(1_u32, empty_manifest)).unwrap();
    let _store = Store::open(directory.path(), &CONFIG).unwrap();
    assert_eq!(read_checked_file(&path), Ok(Some(FORMAT_VERSION)));
}

#[test]
fn read_only_database_replays_the_log_of_an_earlier_format_and_changes_no_file() {
    let (directory, store) = create_store();
    put_row(&store, Records, b"key", b"logged");
    let crash_image = write_files(&read_files(directory.path()));
    write_checked_file(&crash_image.path().join("manifest"), &(1_u32, [0_u8; 4])).unwrap();
    let expected_files = read_files(crash_image.path());
    let database = Database::open_read_only(crash_image.path(), &CONFIG).unwrap().unwrap();
    CommitLog::open(&database).unwrap();
    assert_eq!(read_all_rows(&database).unwrap(), read_all_rows(store.database()).unwrap());
    drop(database);
    assert!(read_files(crash_image.path()) == expected_files);
}

#[test]
fn missing_manifest_is_refused_untouched() {
    let error = open_modified_store(|manifest| fs::remove_file(manifest).unwrap());
    assert!(matches!(error, StoreError::Damaged { .. }), "{error}");
}

#[test]
fn missing_manifest_of_a_replaced_store_is_refused_untouched() {
    let (root, store) = create_store();
    put_row(&store, Records, b"key", b"value");
    let directory = root.path().join("backup");
    store.database().write_backup(&directory).unwrap();
    fs::remove_file(directory.join("manifest")).unwrap();
    let expected_files = read_files(&directory);
    assert!(matches!(Store::open(&directory, &CONFIG), Err(StoreError::Damaged { .. })));
    assert!(read_files(&directory) == expected_files);
}

#[test]
fn interrupted_checkpoint_without_its_log_is_damage() {
    let (directory, store) = create_store();
    put_row(&store, Records, b"key", b"value");
    put_row(&store, Queues, b"key", b"value");
    let queue_tables = directory.path().join("tables-0/queues/tables");
    fs::remove_dir(&queue_tables).unwrap();
    store.database().write_checkpoint().unwrap_err();
    drop(store);
    fs::create_dir(&queue_tables).unwrap();
    fs::remove_dir_all(directory.path().join("log")).unwrap();
    assert!(matches!(Store::open(directory.path(), &CONFIG), Err(StoreError::Damaged { .. })));
}

#[test]
fn tables_from_another_checkpoint_than_the_manifest_are_damage() {
    let (directory, store) = create_store();
    let [old_files, new_files] = [b"old", b"new"].map(|key| {
        put_row(&store, Records, key, b"value");
        store.database().write_checkpoint().unwrap();
        read_files(directory.path())
    });
    for (tables, others, expected) in
        [(&old_files, &new_files, "are older"), (&new_files, &old_files, "are newer")]
    {
        let mut files = others.clone();
        files.retain(|path, _| !path.starts_with("tables-0"));
        files.extend(tables.clone().into_iter().filter(|(path, _)| path.starts_with("tables-0")));
        let error = Store::open(write_files(&files).path(), &CONFIG).err();
        let is_expected =
            matches!(&error, Some(StoreError::Damaged { detail, .. }) if detail.contains(expected));
        assert!(is_expected, "{expected}: {error:?}");
    }
}

#[test]
fn log_directory_on_another_volume_stays_when_the_log_or_the_store_is_replaced() {
    let (directory, volume) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
    let (directory, log_path) = (directory.path(), directory.path().join("log"));
    std::os::unix::fs::symlink(&volume, &log_path).unwrap();
    fs::write(log_path.join("unrelated"), "").unwrap();
    let expected_files = read_files(volume.path());
    let write_store = || {
        let store = Store::open(directory, &CONFIG).unwrap();
        put_row(&store, Records, b"key", b"value");
        assert!(read_files(volume.path()) != expected_files);
        store.into_database().unwrap()
    };
    CommitLog::remove(&write_store()).unwrap();
    assert!(log_path.is_symlink() && read_files(volume.path()) == expected_files);

    drop(write_store());
    Database::move_damaged_files(directory).unwrap();
    assert!(log_path.is_symlink() && read_files(volume.path()) == expected_files);
    let count_rows =
        |path: &Path| read_all_rows(Store::open(path, &CONFIG).unwrap().database()).unwrap().len();
    assert_eq!((count_rows(directory), count_rows(&directory.join("damaged"))), (0, 1));
}

#[test]
fn first_damaged_store_stays_when_its_replacement_is_moved_too() {
    let directory = tempfile::tempdir().unwrap();
    for row_count in 1..=3 {
        let store = Store::open(directory.path(), &CONFIG).unwrap();
        (0..row_count).for_each(|key| put_row(&store, Records, &[key], b"value"));
        drop(store);
        Database::move_damaged_files(directory.path()).unwrap();
    }
    let row_counts = ["damaged", "damaged/latest"].map(|name| {
        let store = Store::open(&directory.path().join(name), &CONFIG).unwrap();
        read_all_rows(store.database()).unwrap().len()
    });
    assert_eq!(row_counts, [1, 3]);
}

/// Returns the error from opening a store after `modify_manifest`, and checks that no file changes.
fn open_modified_store(modify_manifest: impl FnOnce(&Path)) -> StoreError {
    let (directory, store) = create_store();
    put_row(&store, Records, b"key", b"value");
    drop(store);
    modify_manifest(&directory.path().join("manifest"));
    let expected_files = read_files(directory.path());
    let error = Store::open(directory.path(), &CONFIG).err().unwrap();
    assert!(read_files(directory.path()) == expected_files);
    error
}

#[test]
fn directory_is_released_while_another_thread_starts_child_processes() {
    let (directory, store) = create_store();
    drop(store);
    let spawner = std::thread::spawn(|| {
        for _ in 0..300 {
            std::process::Command::new("true").status().unwrap();
        }
    });
    while !spawner.is_finished() {
        Database::open(directory.path(), &CONFIG).unwrap();
    }
    spawner.join().unwrap();
}
