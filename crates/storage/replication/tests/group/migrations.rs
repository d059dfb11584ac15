//! Migrations convert each row once on every node, before any node serves.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use bytes::Bytes;
use vireo_state::{Keyspace, Migration, State};

use crate::fixture::Group;

/// Appends a byte to the row whose key is `cursor`. A repetition would append another.
fn convert_row(state: &mut dyn State, cursor: &[u8]) -> Option<Bytes> {
    let index = cursor.try_into().map_or(0, usize::from_be_bytes);
    let value = state.get(Keyspace::Records, &index.to_be_bytes()).unwrap()?;
    state.put(Keyspace::Records, &index.to_be_bytes(), convert_value(&value));
    Some((index + 1).to_be_bytes().to_vec().into())
}

fn convert_value(value: &Bytes) -> Bytes {
    [value, &b"+"[..]].concat().into()
}

#[tokio::test]
async fn single_node_migrates_at_its_first_start_only() {
    let mut group = Group::new(1);
    group.options[0].replication = None;
    group.start_nodes([0]).await;
    group.write_rows(5).await;
    group.migrations = &[Migration { name: "test", run_step: convert_row }];
    group.values = group.values.iter().map(convert_value).collect();
    for _ in 0..2 {
        group.stop_nodes([0]).await;
        group.start_nodes([0]).await;
        group.verify_rows_when_ready(0).await;
    }
}

#[tokio::test]
async fn interrupted_migration_resumes_and_reaches_old_and_empty_disks() {
    static IS_PAUSED: AtomicBool = AtomicBool::new(true);
    static PAUSED_STEP_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut group = Group::start_voters(3).await;
    group.stop_nodes(0..3).await;
    group.copy_disk(1);
    group.migrations = &[Migration {
        name: "test",
        run_step: |state, cursor| {
            if cursor == 3_usize.to_be_bytes() && IS_PAUSED.load(SeqCst) {
                PAUSED_STEP_COUNT.fetch_add(1, SeqCst);
                return Some(Bytes::copy_from_slice(cursor));
            }
            convert_row(state, cursor)
        },
    }];
    group.values = group.values.iter().map(convert_value).collect();
    group.start_nodes(0..3).await;
    group.wait_until("the pause", || (PAUSED_STEP_COUNT.load(SeqCst) > 0).then_some(())).await;
    group.assert_no_node_serves().await;

    group.stop_nodes(0..3).await;
    IS_PAUSED.store(false, SeqCst);
    group.start_nodes(0..3).await;
    for index in 0..3 {
        group.verify_rows_when_ready(index).await;
        group.replicas[&index].database().write_checkpoint().unwrap();
    }
    for (index, replace_disk) in [(1, Group::restore_disk as fn(&Group, _)), (2, Group::erase_disk)]
    {
        group.stop_nodes([index]).await;
        replace_disk(&group, index);
        group.start_nodes([index]).await;
        group.verify_rows_when_ready(index).await;
    }
}
