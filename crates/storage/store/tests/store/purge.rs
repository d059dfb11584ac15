//! Deleted bodies leave the disk within a stated time, however few they are.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vireo_state::{Keyspace, State};
use vireo_storage::{Store, Urgency};

use crate::support::{CONFIG, Rows, create_store, read_all_rows, read_files};

#[test]
fn purge_removes_the_only_deleted_body_of_a_file_and_keeps_the_others() {
    // The tables of the second tree exceed the write buffer, so it is swept level by level.
    for row_count in [100, 6000_u32] {
        let (directory, store) = create_store();
        let (start_time, mut writer) = (SystemTime::now(), store.commit_queue().create_writer());
        let build_key = |index: u32| index.to_le_bytes().repeat(20);
        let deleted_values = [b"deleted!".repeat(40), b"deleted!".repeat(4)];
        for keyspace in [Keyspace::Timelines, Keyspace::Queues] {
            for index in 0..row_count {
                let value = deleted_values.get(index as usize).cloned();
                writer.put(
                    keyspace,
                    &build_key(index),
                    value.unwrap_or(build_key(index).repeat(3)).into(),
                );
                if (index + 1) % (row_count / 20) == 0 {
                    writer.commit(Urgency::Immediate).wait().unwrap();
                    store.database().write_checkpoint().unwrap();
                }
            }
            (0..2).for_each(|index| writer.delete(keyspace, &build_key(index)));
        }
        writer.commit(Urgency::Immediate).wait().unwrap();
        store.database().purge_deleted_rows(start_time).unwrap();
        let expected_rows = read_all_rows(store.database());
        drop((writer, store));

        let run_purge = |day_count: u64| {
            let store = Store::open(directory.path(), &CONFIG).unwrap();
            let database = store.database();
            database.purge_deleted_rows(start_time + Duration::from_hours(24 * day_count)).unwrap();
            assert!(read_all_rows(database) == expected_rows);
            let is_log_expired = database.get_expired_index() == database.applied_index();
            drop(store);
            let mut contents =
                read_files(&directory.path().join("tables-0")).into_values().flatten();
            let is_stored =
                contents.any(|content| content.windows(8).any(|text| text == b"deleted!"));
            (is_stored, is_log_expired)
        };
        assert_eq!([2, 3, 6].map(run_purge), [(true, false), (false, false), (false, true)]);
    }
}

#[test]
fn sweeps_beside_checkpoints_change_no_row() {
    let (directory, store) = create_store();
    let (database, mut writer) = (store.database(), store.commit_queue().create_writer());
    let write_rows = move || {
        let (mut random, mut expected_rows) = (StdRng::seed_from_u64(1), Rows::new());
        for _ in 0..400 {
            for _ in 0..40 {
                let key = Bytes::from(random.random_range(0..8000_u32).to_le_bytes().repeat(100));
                if random.random_ratio(1, 4) {
                    writer.delete(Keyspace::Timelines, &key);
                    expected_rows.remove(&(Keyspace::Timelines, key));
                } else {
                    let value = Bytes::from(vec![random.random(); 250]);
                    writer.put(Keyspace::Timelines, &key, value.clone());
                    expected_rows.insert((Keyspace::Timelines, key), value);
                }
            }
            writer.commit(Urgency::Immediate).wait().unwrap();
            database.write_checkpoint().unwrap();
        }
        expected_rows
    };
    let expected_rows = std::thread::scope(|scope| {
        let (writer_thread, mut now) = (scope.spawn(write_rows), SystemTime::now());
        while !writer_thread.is_finished() {
            now += Duration::from_hours(72);
            database.purge_deleted_rows(now).unwrap();
        }
        writer_thread.join().unwrap()
    });
    assert!(database.get_expired_index() > 0);
    drop(store);
    let store = Store::open(directory.path(), &CONFIG).unwrap();
    assert!(read_all_rows(store.database()) == Ok(expected_rows), "the rows differ");
    assert!(!store.database().has_found_damage());
}
