//! A flipped bit in a checkpoint is reported, and never served as data.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use vireo_state::{Keyspace, State};
use vireo_storage::{Database, Store, StoreError, Urgency};

use crate::support::{
    CONFIG, NO_LIMIT, create_store, put_row, read_all_rows, read_files, wait_until, write_files,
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
fn damaged_table_is_quarantined_and_other_rows_stay_usable() {
    let (directory, store) = create_store();
    put_row(&store, Keyspace::Records, b"a: damaged", &[1; 8192]);
    for key in ["b: deleted", "b: intact", "b: replaced"] {
        put_row(&store, Keyspace::Records, key.as_bytes(), b"old");
    }
    drop(store);
    damage_file(&directory.path().join("tables-0/records/tables/0"), 1000);

    let mut checkpoint_count = 0_u32;
    let mut write_checkpoint = |store: &Store| {
        checkpoint_count += 1;
        let value = checkpoint_count.to_string();
        put_row(store, Keyspace::Records, b"b: replaced", value.as_bytes());
        store.database().write_checkpoint().unwrap();
        let reader = store.database().reader();
        assert_eq!(reader.get(Keyspace::Records, b"b: replaced"), Ok(Some(value.into())));
        assert!(reader.get(Keyspace::Records, b"a: damaged").is_err());
        assert!(reader.scan(Keyspace::Records, b"a", b"c", NO_LIMIT).is_err());
    };
    let store = Store::open(directory.path(), &CONFIG).unwrap();
    wait_until("a compaction reads the damaged block", || {
        write_checkpoint(&store);
        store.database().collect_statistics().is_damaged
    });
    delete_row(&store, Keyspace::Records, b"b: deleted");
    drop(store);

    let store = Store::open(directory.path(), &CONFIG).unwrap();
    assert!(store.database().collect_statistics().is_damaged);
    let count_tables =
        || directory.path().join("tables-0/records/tables").read_dir().unwrap().count();
    let initial_table_count = count_tables();
    // These 12 MiB overflow level 1.
    for index in 0..24 {
        put_row(&store, Keyspace::Records, &[b'c', index], &vec![index; 512 << 10]);
        write_checkpoint(&store);
    }
    wait_until("the new tables are merged", || count_tables() < initial_table_count + 10);
    let reader = store.database().reader();
    assert_eq!(
        reader.scan(Keyspace::Records, b"b", b"c", NO_LIMIT).unwrap(),
        [
            ("b: intact".into(), "old".into()),
            ("b: replaced".into(), checkpoint_count.to_string().into())
        ]
    );
    assert_eq!(reader.scan(Keyspace::Records, b"c", b"d", NO_LIMIT).unwrap().len(), 24);
    assert!(store.database().write_backup(&directory.path().join("backup")).is_err());
    assert!(!directory.path().join("backup").exists());
}

#[test]
fn store_fails_when_recurring_damage_exceeds_the_quarantine() {
    let (directory, store) = create_store();
    let mut writer = store.commit_queue().create_writer();
    let error = write_damaged_tables(directory.path(), &store).unwrap_err().to_string();
    assert!(error.contains("cannot be quarantined. Replace the disk"), "{error}");
    writer.put(Keyspace::Records, b"key", "unconfirmed".into());
    assert!(writer.commit(Urgency::Immediate).wait().is_err());
}

#[test]
#[should_panic(expected = "its tables cannot be quarantined")]
fn store_keeps_running_with_recurring_damage() {
    let (directory, store) = create_store();
    write_damaged_tables(directory.path(), &store).unwrap();
}

/// Writes checkpoints and damages each table, until those are more than the table list can hold as runs.
fn write_damaged_tables(directory: &Path, store: &Store) -> Result<(), StoreError> {
    let (mut writer, mut damaged_paths) = (store.commit_queue().create_writer(), BTreeSet::new());
    while damaged_paths.len() <= 255 {
        writer.put(Keyspace::Records, b"key", vec![1; 2000].into());
        let commit = writer.commit(Urgency::Immediate).wait();
        store.database().write_checkpoint()?;
        commit.unwrap();
        for entry in directory.join("tables-0/records/tables").read_dir().unwrap() {
            let path = entry.unwrap().path();
            // A failed compaction leaves an empty file.
            if path.metadata().unwrap().len() > 0 && damaged_paths.insert(path.clone()) {
                damage_file(&path, 1000);
            }
        }
    }
    Ok(())
}

#[test]
#[should_panic(expected = "the deleted body is still stored")]
fn purge_removes_a_deleted_body_from_a_quarantined_keyspace() {
    let (directory, store) = create_store();
    put_row(&store, Keyspace::Timelines, b"key", &b"deleted!".repeat(40));
    drop(store);
    damage_file(&directory.path().join("tables-0/timelines/tables/0"), 40);
    let store = Store::open(directory.path(), &CONFIG).unwrap();
    let database = store.database();
    wait_until("a compaction reads the damaged block", || {
        delete_row(&store, Keyspace::Timelines, b"key");
        database.write_checkpoint().unwrap();
        database.collect_statistics().is_damaged
    });
    for day_count in [0, 4, 8] {
        database
            .purge_deleted_rows(SystemTime::now() + Duration::from_hours(24 * day_count))
            .unwrap();
    }
    drop(store);
    let mut contents = read_files(&directory.path().join("tables-0")).into_values().flatten();
    let is_stored = contents.any(|content| content.windows(8).any(|text| text == b"deleted!"));
    assert!(!is_stored, "the deleted body is still stored");
}

#[test]
fn readable_scan_returns_the_rows_between_and_above_damaged_blocks_but_no_outdated_row() {
    for (keyspace, name) in
        [(Keyspace::Records, "records"), (Keyspace::MessageKeys, "message-keys")]
    {
        let (directory, store) = create_store();
        // The first table has an old version of each row. In the second, each row fills a block.
        for value in [&[0][..], &[1; 10_000]] {
            (0..20).for_each(|key| put_row(&store, keyspace, &[key], value));
            store.database().write_checkpoint().unwrap();
        }
        drop(store);
        let path = directory.path().join(format!("tables-0/{name}/tables/1"));
        (0..20).step_by(2).for_each(|key| damage_file(&path, key * 10_000 + 5000));

        let store = Store::open(directory.path(), &CONFIG).unwrap();
        put_row(&store, keyspace, &[2], &[2]);
        delete_row(&store, keyspace, &[3]);
        store.database().write_checkpoint().unwrap();
        put_row(&store, keyspace, &[4], &[3]);
        let mut writer = store.commit_queue().create_writer();
        writer.put(keyspace, &[6], vec![4].into());
        writer.delete(keyspace, &[7]);
        assert!(writer.scan(keyspace, &[0], &[20], NO_LIMIT).is_err());
        let rows = writer.scan_readable(keyspace, &[0], &[20], NO_LIMIT);
        let rows: Vec<(u8, u8)> = rows.iter().map(|(key, value)| (key[0], value[0])).collect();
        let mut expected_rows = vec![(1, 1), (2, 2), (4, 3), (5, 1), (6, 4)];
        expected_rows.extend((9..20).step_by(2).map(|key| (key, 1)));
        assert_eq!(rows, expected_rows, "{keyspace:?}");
    }
}

#[test]
fn immutable_row_is_readable_in_the_key_range_of_a_newer_damaged_block() {
    let (directory, store) = create_store();
    put_row(&store, Keyspace::Timelines, b"b", b"intact");
    store.database().write_checkpoint().unwrap();
    for key in [b"a", b"c"] {
        put_row(&store, Keyspace::Timelines, key, &[1; 100]);
    }
    drop(store);
    damage_file(&directory.path().join("tables-0/timelines/tables/1"), 100);

    let store = Store::open(directory.path(), &CONFIG).unwrap();
    let mut writer = store.commit_queue().create_writer();
    assert!(writer.get(Keyspace::Timelines, b"b").is_err());
    assert_eq!(writer.get_immutable(Keyspace::Timelines, b"b"), Ok(Some("intact".into())));
    assert!(writer.get_immutable(Keyspace::Timelines, b"a").is_err());
}

#[test]
fn scan_does_not_read_the_damaged_body_of_a_deleted_row() {
    let (directory, store) = create_store();
    put_row(&store, Keyspace::Queues, b"damaged", &[1; 300]);
    put_row(&store, Keyspace::Queues, b"intact", &[2; 300]);
    drop(store);
    damage_file(&directory.path().join("tables-0/queues/blobs/0"), 100);

    let store = Store::open(directory.path(), &CONFIG).unwrap();
    let scan_rows = || store.database().reader().scan(Keyspace::Queues, b"a", b"z", NO_LIMIT);
    assert!(scan_rows().is_err());
    delete_row(&store, Keyspace::Queues, b"damaged");
    assert_eq!(scan_rows().unwrap(), [("intact".into(), vec![2; 300].into())]);
}

#[test]
fn bad_sector_in_a_blob_file_is_damage() {
    let (directory, store) = create_store();
    put_row(&store, Keyspace::Timelines, b"key", &[1; 300]);
    store.database().write_checkpoint().unwrap();
    fail_reads_with_eio(&directory.path().join("tables-0/timelines/blobs/0"));
    assert!(!store.database().has_found_damage());
    assert!(store.database().reader().get(Keyspace::Timelines, b"key").is_err());
    assert!(store.database().has_found_damage());
}

#[test]
fn bad_sector_in_the_input_of_a_compaction_is_quarantined() {
    let (directory, store) = create_store();
    let write_checkpoint = || {
        put_row(&store, Keyspace::Queues, b"key", b"value");
        store.database().write_checkpoint().unwrap();
    };
    write_checkpoint();
    fail_reads_with_eio(&directory.path().join("tables-0/queues/tables/0"));
    wait_until("a compaction reads the table", || {
        write_checkpoint();
        store.database().has_found_damage()
    });
    write_checkpoint();
}

#[test]
fn bad_sector_is_damage_when_the_store_is_opened() {
    for name in ["manifest", "log/segment-00000000000000000001"] {
        let (directory, store) = create_store();
        put_row(&store, Keyspace::Records, b"key", b"value");
        let directory = write_files(&read_files(directory.path()));
        // The last segment is synced, which the file that simulates the fault does not support.
        std::fs::write(directory.path().join("log/segment-00000000000000000002"), []).unwrap();
        fail_reads_with_eio(&directory.path().join(name));
        let error = Store::open(directory.path(), &CONFIG).err().unwrap();
        let is_expected =
            matches!(&error, StoreError::Damaged { detail, .. } if detail.contains("os error 5"));
        assert!(is_expected, "{name}: {error}");
    }
}

#[test]
fn empty_file_or_invalid_blob_reference_is_damage_when_the_store_is_opened() {
    fn damage_blob_list(tree: &Path, offset: usize) {
        let (path, name) = (tree.join("tables/0"), b"linked_blob_files");
        let content = std::fs::read(&path).unwrap();
        // An entry of the table of contents has an offset, a length, a 2-byte length and the name.
        let entry = content.windows(name.len()).rposition(|bytes| bytes == name).unwrap() - 18;
        let section_offset = u64::from_le_bytes(*content[entry..].first_chunk().unwrap());
        damage_file(&path, section_offset as usize + offset);
    }
    let edits: [fn(&Path); 5] = [
        |tree| std::fs::write(tree.join("tables/0"), []).unwrap(),
        |tree| std::fs::write(tree.join("blobs/0"), []).unwrap(),
        |tree| std::fs::remove_dir_all(tree.join("blobs")).unwrap(),
        |tree| damage_blob_list(tree, 3),
        |tree| damage_blob_list(tree, 5),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let error = open_edited_tree(edit);
        assert!(matches!(error, Some(StoreError::Damaged { .. })), "edit {index}: {error:?}");
    }
}

#[test]
fn foreign_or_inaccessible_file_is_named_and_is_no_damage() {
    for name in ["tables/.0.tmp", "blobs/.0.tmp", "current"] {
        // A loop of symbolic links denies access to root too.
        let error = open_edited_tree(|tree| {
            let _ = std::fs::remove_file(tree.join(name));
            std::os::unix::fs::symlink(tree.join(name), tree.join(name)).unwrap();
        });
        let is_expected =
            matches!(&error, Some(StoreError::Io { path, .. }) if path.ends_with(name));
        assert!(is_expected, "{name}: {error:?}");
    }
}

/// Returns the error from opening a store after `edit` has changed a tree with one table and blob file.
fn open_edited_tree(edit: impl FnOnce(&Path)) -> Option<StoreError> {
    let (directory, store) = create_store();
    put_row(&store, Keyspace::Timelines, b"key", &[1; 300]);
    drop(store);
    edit(&directory.path().join("tables-0/timelines"));
    Store::open(directory.path(), &CONFIG).err()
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

fn delete_row(store: &Store, keyspace: Keyspace, key: &[u8]) {
    let mut writer = store.commit_queue().create_writer();
    writer.delete(keyspace, key);
    writer.commit(Urgency::Immediate).wait().unwrap();
}

/// The start of a process's memory is not mapped, and a read of it returns `EIO`.
fn fail_reads_with_eio(path: &Path) {
    std::fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

fn damage_file(path: &Path, offset: usize) {
    flip_bit(path, &mut std::fs::read(path).unwrap(), offset);
}

fn flip_bit(path: &Path, content: &mut [u8], offset: usize) {
    use std::os::unix::fs::FileExt;

    content[offset] ^= 1 << (offset % 8);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&content[offset..=offset], offset as u64).unwrap();
}
