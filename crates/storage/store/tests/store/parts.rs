//! The parts of a checkpoint, followed by the log after the rows that they omit, give the state.

use std::fs;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use vireo_state::{Keyspace, State};
use vireo_storage::{CommitQueue, Database, Urgency, append_put};

use crate::support::{CONFIG, read_all_rows};

/// Returns the batches of parts of `part_bytes` that cover every key.
fn read_parts(database: &Database, part_bytes: u64, log_index: Option<u64>) -> Vec<Bytes> {
    let (mut next_key, mut all_batches) = (Some(Vec::new()), Vec::new());
    while let Some(start_key) = next_key {
        let mut batches = database.read_checkpoint(&start_key);
        batches.limit_bytes(part_bytes);
        log_index.inspect(|&index| batches.omit_rows_after(index));
        all_batches.extend(batches.by_ref().map(Result::unwrap));
        next_key = batches.find_end_key().unwrap();
        assert!(next_key.as_ref().is_none_or(|key| *key > start_key));
    }
    all_batches
}

fn assert_restores(database: &Database, batches: impl IntoIterator<Item = Bytes>) {
    let directory = TempDir::new().unwrap();
    let restored = Database::open(directory.path(), &CONFIG).unwrap();
    restored.install_batches(database.applied_index(), batches.into_iter().map(Ok)).unwrap();
    assert!(read_all_rows(&restored) == read_all_rows(database), "the restored rows differ");
}

fn commit_random_rows(database: &Database, random: &mut StdRng, log: &mut Vec<Bytes>) {
    let queue = CommitQueue::new(database);
    let mut writer = queue.create_writer();
    for keyspace in Keyspace::ALL.repeat(3) {
        let key = [random.random_range(0..120)];
        match random.random_range(0..4) {
            0 => writer.delete(keyspace, &key),
            length => writer.put(keyspace, &key, vec![random.random(); 150 * length].into()),
        }
    }
    drop(writer.commit(Urgency::Immediate));
    log.push(queue.take_group().unwrap().payload().clone());
    database.apply(log.len() as u64, &log[log.len() - 1], Bytes::new()).unwrap();
}

#[test]
fn no_needed_row_is_omitted_after_interrupted_checkpoints_restarts_and_restores() {
    let (directory, mut random) = (TempDir::new().unwrap(), StdRng::seed_from_u64(1));
    let (mut database, mut log) = (Database::open(directory.path(), &CONFIG).unwrap(), Vec::new());
    for round in 1..=36 {
        (0..3).for_each(|_| commit_random_rows(&database, &mut random, &mut log));
        if round % 5 == 0 {
            // The checkpoint fails at its last keyspace. The replay then checkpoints each commit.
            let tables = directory.path().join(format!("tables-{}/queues/tables", round / 24));
            fs::rename(&tables, tables.with_extension("moved")).unwrap();
            database.write_checkpoint().unwrap_err();
            drop(database);
            fs::rename(tables.with_extension("moved"), &tables).unwrap();
            database = Database::open(directory.path(), &CONFIG).unwrap();
            for index in database.applied_index()..log.len() as u64 {
                database.apply(index + 1, &log[index as usize], Bytes::new()).unwrap();
                database.write_checkpoint().unwrap();
            }
        }
        database.write_checkpoint().unwrap();
        if round == 24 {
            database.install_batches(log.len() as u64, log.iter().cloned().map(Ok)).unwrap();
        }
        for log_index in [log.len() - 1, log.len() - 2, random.random_range(0..log.len())] {
            let parts = read_parts(&database, 3000, Some(log_index as u64));
            assert_restores(&database, parts.into_iter().chain(log[log_index..].iter().cloned()));
        }
    }
}

#[test]
fn parts_span_several_windows_and_omit_the_rows_of_later_checkpoints() {
    let directory = TempDir::new().unwrap();
    let database = Database::open(directory.path(), &CONFIG).unwrap();
    for index in 1..=20 {
        let mut batch = Vec::new();
        for account in 0..600_u16 {
            let key = [&account.to_be_bytes()[..], &[index as u8; 30]].concat();
            append_put(&mut batch, Keyspace::Timelines, &key, &key.repeat(7));
        }
        database.apply(index, &batch.into(), Bytes::new()).unwrap();
        database.write_checkpoint().unwrap();
    }
    for part_bytes in [100_000, 2 << 20, u64::MAX] {
        assert_restores(&database, read_parts(&database, part_bytes, None));
    }
    let sum_bytes = |log_index| read_parts(&database, 1 << 20, log_index).concat().len();
    assert_eq!(sum_bytes(Some(5)), sum_bytes(None) / 4);
    let sample = database.read_checkpoint(&[Keyspace::Timelines as u8]).sample_rows().unwrap();
    assert_eq!(sample[..20], Vec::from_iter((0..20).map(|index| (index, 256))));
}
