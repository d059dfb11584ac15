//! Fixes the exact bytes of a write batch, a log record, a manifest and a snapshot in `golden.txt`.
//!
//! They outlive upgrades and travel between the nodes of a group, so a changed line needs a new
//! format version. `UPDATE_EXPECT=1` rewrites the file.

use std::fs;

use bytes::Bytes;
use tempfile::TempDir;
use vireo_state::prefixes::AccountTable;
use vireo_state::{Key, Keyspace, State};
use vireo_storage::{CommitQueue, Database, Log, Urgency};

use crate::support::CONFIG;

#[test]
fn golden_encodings_are_unchanged() {
    let directory = TempDir::new().unwrap();
    let database = Database::open(directory.path(), &CONFIG).unwrap();
    let queue = CommitQueue::new(&database);
    let mut writer = queue.create_writer();
    writer.put(Keyspace::Records, b"put", "first".into());
    writer.insert(Keyspace::MessageKeys, b"insert", Bytes::new());
    // The log record spans two sectors.
    writer.put(Keyspace::Timelines, b"long", vec![0x55; 500].into());
    writer.delete(Keyspace::Queues, b"delete");
    // The rows of an account form a section.
    writer.set_savepoint();
    let key = Key::<()>::for_account([1, 0x80, 0, 0, 0, 0, 0, 2], AccountTable::Outbox);
    let (key, value) = (key.join(&[0x66; 16]), [&[0; 16][..], b"id", &[0x66; 16], &[0x77; 100]]);
    writer.insert(key.keyspace(), &key, value.concat().into());
    writer.delete(key.keyspace(), &key.join(&[0x66; 17]));
    drop(writer.commit(Urgency::Immediate));
    let batch = queue.take_group().unwrap().payload().clone();

    let mut log = Log::open(&directory.path().join("log"), 1 << 20, 7, |_, _| Ok(())).unwrap();
    log.append(&batch).unwrap();
    database.apply(7, &batch, "metadata".into()).unwrap();
    database.write_backup(&directory.path().join("backup")).unwrap();

    let read_file = |path| Bytes::from(fs::read(directory.path().join(path)).unwrap());
    let mut vectors = vec![
        ("batch", batch),
        ("log_record", read_file("log/segment-00000000000000000007").slice(..1024)),
        // The rest depends on concurrent compactions, which a backup does not have.
        ("manifest_prefix", read_file("manifest").slice(..16)),
        ("backup_manifest", read_file("backup/manifest")),
    ];
    vectors.extend(database.open_snapshot().map(|chunk| ("snapshot_chunk", chunk.unwrap())));
    let lines: Vec<_> = vectors.iter().map(|(name, bytes)| format!("{name} {bytes:x}\n")).collect();
    expect_test::expect_file!["golden.txt"].assert_eq(&lines.concat());
}
