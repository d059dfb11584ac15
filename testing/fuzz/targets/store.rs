//! Write batches and snapshots: arbitrary ones never panic, an accepted batch survives a snapshot,
//! and a changed snapshot installs no other rows.
#![no_main]

mod edit;

use bytes::Bytes;
use edit::{Edit, apply_edit};
use vireo_state::{Keyspace, ScanLimit};
use vireo_storage::{Database, StoreConfig};

libfuzzer_sys::fuzz_target!(|input: (Vec<(u8, Edit)>, &[u8])| {
    let (edits, batch) = input;
    let directory = tempfile::tempdir().unwrap();
    let database = Database::open(directory.path(), &StoreConfig { memory_mib: Some(1) }).unwrap();
    if database.apply(1, &Bytes::copy_from_slice(batch), Bytes::new()).is_err() {
        return;
    }
    let (end, limit) = (vec![0xff; batch.len() + 1], ScanLimit::from_row_count(usize::MAX));
    let read_rows = || {
        Keyspace::ALL.map(|keyspace| database.reader().scan(keyspace, &[], &end, limit).unwrap())
    };
    let expected_rows = read_rows();
    database.write_checkpoint().unwrap();
    let mut chunks: Vec<Bytes> = database.open_snapshot().map(Result::unwrap).collect();
    for (chunk_index, edit) in &edits {
        let index = usize::from(*chunk_index) % chunks.len();
        chunks[index] = apply_edit(&chunks[index], edit).into();
    }
    let result = database.install_snapshot(chunks.into_iter().map(Ok));
    assert!(result.is_ok() || !edits.is_empty(), "{result:?}");
    assert_eq!(read_rows(), expected_rows);
});
