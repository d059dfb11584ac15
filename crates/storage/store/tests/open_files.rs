//! A store with more files than the process may open. The limit applies to the whole process, so
//! this test has its own binary.

use std::fs;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use vireo_state::Keyspace::Timelines;
use vireo_state::{ScanLimit, State};
use vireo_storage::{Store, StoreConfig, Urgency};

const CONFIG: StoreConfig = StoreConfig { memory_mib: Some(16) };
const OPEN_FILE_LIMIT: u64 = 128;
const BLOB_FILE_COUNT: u16 = 300;
const ROWS_PER_FILE: u8 = 4;

#[test]
fn store_with_more_blob_files_than_descriptors_opens_copies_and_reclaims_them() {
    let directory = tempfile::tempdir().unwrap();
    let (store_path, backup_path) =
        (directory.path().join("store"), directory.path().join("backup"));
    let store = Store::open(&store_path, &CONFIG).unwrap();
    for file_index in 0..BLOB_FILE_COUNT {
        let mut writer = store.commit_queue().create_writer();
        for row_index in 0..ROWS_PER_FILE {
            let (key, value) = create_row(row_index, file_index);
            writer.put(Timelines, &key, value);
        }
        writer.commit(Urgency::Immediate).wait().unwrap();
        store.database().write_checkpoint().unwrap();
    }
    drop(store);
    let count_blob_files =
        || fs::read_dir(store_path.join("tables-0/timelines/blobs")).unwrap().count();
    assert_eq!(count_blob_files(), usize::from(BLOB_FILE_COUNT));

    let limit = Rlimit { current: Some(OPEN_FILE_LIMIT), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let store = Store::open(&store_path, &CONFIG).unwrap();
    verify_rows(&store, ROWS_PER_FILE);
    store.database().write_backup(&backup_path).unwrap();
    verify_rows(&Store::open(&backup_path, &CONFIG).unwrap(), ROWS_PER_FILE);

    let mut writer = store.commit_queue().create_writer();
    for (key, _) in list_rows(ROWS_PER_FILE).into_iter().skip(BLOB_FILE_COUNT.into()) {
        writer.delete(Timelines, &key);
    }
    writer.commit(Urgency::Immediate).wait().unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while count_blob_files() > usize::from(BLOB_FILE_COUNT / 4) {
        // This fails if a compaction has failed.
        store.database().write_checkpoint().unwrap();
        assert!(Instant::now() < deadline, "{} blob files remain", count_blob_files());
        std::thread::sleep(Duration::from_millis(10));
    }
    drop((writer, store));
    verify_rows(&Store::open(&store_path, &CONFIG).unwrap(), 1);
}

/// Consecutive keys are in different files.
fn create_row(row_index: u8, file_index: u16) -> (Bytes, Bytes) {
    let key = [&[row_index][..], &file_index.to_be_bytes()].concat();
    (key.clone().into(), key.repeat(1000).into())
}

fn list_rows(rows_per_file: u8) -> Vec<(Bytes, Bytes)> {
    itertools::iproduct!(0..rows_per_file, 0..BLOB_FILE_COUNT)
        .map(|(row_index, file_index)| create_row(row_index, file_index))
        .collect()
}

fn verify_rows(store: &Store, rows_per_file: u8) {
    let limit = ScanLimit::from_row_count(usize::MAX);
    let rows = store.database().reader().scan(Timelines, &[], &[0xff], limit).unwrap();
    assert!(rows == list_rows(rows_per_file));
}
