//! A flipped bit in a checkpoint is reported, and never served as data.

use std::path::Path;

use vireo_state::Keyspace;
use vireo_storage::{Database, Store};

use crate::support::{
    CONFIG, create_store, put_row, read_all_rows, read_files, wait_until, write_files,
};

#[test]
fn flipped_bit_in_any_checkpoint_file_returns_an_error_or_the_original_rows() {
    let (directory, store) = create_store();
    for keyspace in [Keyspace::Records, Keyspace::Timelines] {
        put_row(&store, keyspace, b"first", &[1; 300]);
        put_row(&store, keyspace, b"second", b"2");
    }
    let expected_rows = read_all_rows(store.database()).unwrap();
    drop(store);
    // Opening removes superseded table lists.
    drop(Database::open(directory.path(), &CONFIG).unwrap());

    let mut error_count = 0;
    for (path, content) in read_files(directory.path()) {
        let Some(mut content) = content.filter(|_| !path.starts_with("log")) else { continue };
        let path = directory.path().join(path);
        for offset in 0..content.len() {
            flip_bit(&path, &mut content, offset);
            if let Ok(database) = Database::open(directory.path(), &CONFIG) {
                if let Ok(rows) = read_all_rows(&database).inspect_err(|_| error_count += 1) {
                    assert_eq!(rows, expected_rows, "offset {offset} of {path:?}");
                }
                for ((keyspace, key), expected) in &expected_rows {
                    if let Ok(value) = database.reader().get(*keyspace, key) {
                        assert_eq!(value.as_ref(), Some(expected), "offset {offset} of {path:?}");
                    }
                }
            }
            flip_bit(&path, &mut content, offset);
        }
    }
    assert!(
        error_count >= 600,
        "only {error_count} reads failed, fewer than there are value bytes"
    );
    let database = Database::open(directory.path(), &CONFIG).unwrap();
    assert_eq!(read_all_rows(&database), Ok(expected_rows));
}

#[test]
fn damaged_table_suspends_compaction_and_leaves_other_rows_usable() {
    let (directory, store) = create_store();
    put_row(&store, Keyspace::Records, b"a: damaged", &[1; 8192]);
    put_row(&store, Keyspace::Records, b"b: intact", b"value");
    drop(store);
    let mut files = read_files(directory.path());
    files.get_mut(Path::new("tables-0/records/tables/0")).unwrap().as_mut().unwrap()[1000] ^= 1;

    let directory = write_files(&files);
    let store = Store::open(directory.path(), &CONFIG).unwrap();
    wait_until("a compaction reads the damaged block", || {
        put_row(&store, Keyspace::Records, b"a: new", b"value");
        store.database().write_checkpoint().unwrap();
        store.database().collect_statistics().is_damaged
    });
    put_row(&store, Keyspace::Records, b"c: later", b"value");
    let reader = store.database().reader();
    assert!(reader.get(Keyspace::Records, b"a: damaged").is_err());
    assert_eq!(reader.get(Keyspace::Records, b"b: intact"), Ok(Some("value".into())));
    assert!(store.database().write_backup(&directory.path().join("backup")).is_err());
    assert!(!directory.path().join("backup").exists());
}

#[test]
fn mutated_snapshot_chunk_is_refused_without_a_panic() {
    let (_directory, store) = create_store();
    put_row(&store, Keyspace::Records, b"k", b"value");
    let database = store.into_database().unwrap();
    let chunks: Vec<Vec<u8>> =
        database.open_snapshot().map(|chunk| chunk.unwrap().into()).collect();
    for (chunk_index, chunk) in chunks.iter().enumerate() {
        for bit_index in 0..chunk.len() * 8 {
            let mut mutated_chunks = chunks.clone();
            mutated_chunks[chunk_index][bit_index / 8] ^= 1 << (bit_index % 8);
            let result =
                database.install_snapshot(mutated_chunks.into_iter().map(|chunk| Ok(chunk.into())));
            assert!(result.is_err(), "bit {bit_index} of chunk {chunk_index}");
        }
    }
    assert_eq!(database.reader().get(Keyspace::Records, b"k"), Ok(Some("value".into())));
}

fn flip_bit(path: &Path, content: &mut [u8], offset: usize) {
    use std::os::unix::fs::FileExt;

    content[offset] ^= 1 << (offset % 8);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&content[offset..=offset], offset as u64).unwrap();
}
