//! Deleted bodies leave the disk within a stated time, however few they are.

use std::time::{Duration, SystemTime};

use vireo_state::{Keyspace, State};
use vireo_storage::{Store, Urgency};

use crate::support::{CONFIG, create_store, read_all_rows, read_files};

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
