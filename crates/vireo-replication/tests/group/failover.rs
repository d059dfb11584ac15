//! Leader changes and restarts.

use std::time::Duration;

use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vireo_state::{Keyspace, State};
use vireo_storage::{CommitError, Urgency};

use crate::fixture::Group;

#[tokio::test]
async fn acknowledged_rows_survive_successive_leader_stops() {
    let mut group = Group::start_voters(3).await;
    for _ in 0..3 {
        let leader = group.find_leader().await;
        group.stop_nodes([leader]).await;
        group.write_rows(20).await;
        group.start_nodes([leader]).await;
        group.verify_rows_when_ready(leader).await;
    }
}

#[tokio::test]
async fn leader_without_a_quorum_confirms_neither_writes_nor_barriers() {
    for is_barrier in [false, true] {
        let mut group = Group::start_voters(3).await;
        let leader = group.find_leader().await;
        let term = group.replicas[&leader].wait_for_term().await.unwrap();
        group.stop_nodes((0..3).filter(|&index| index != leader)).await;
        let mut writer = term.commit_queue().create_writer();
        if !is_barrier {
            writer.put(Keyspace::Queues, b"key", "value".into());
        }
        assert_eq!(writer.commit(Urgency::Immediate).await, Err(CommitError::NotLeader));
        term.wait_for_end().await;
        assert!(!group.get_status(leader).is_leader);
    }
}

#[tokio::test]
async fn no_commit_overtakes_one_that_a_lapsed_leader_lease_has_delayed() {
    let mut group = Group::new(3);
    // The leader refuses proposals 1.5 s after it loses its quorum, and ends its term after 3 s.
    (0..3)
        .for_each(|index| group.get_config(index).election_timeout = Some(Duration::from_secs(1)));
    group.request_bootstrap(0, vireo_replication::Bootstrap::NewGroup);
    group.start_nodes(0..3).await;
    group.verify_rows().await;
    let leader = group.find_leader().await;
    let term = group.replicas[&leader].wait_for_term().await.unwrap();
    let followers = (0..3).filter(|&index| index != leader);
    group.stop_nodes(followers.clone()).await;
    tokio::time::sleep(Duration::from_millis(1600)).await;

    let (mut writer, mut tickets) = (term.commit_queue().create_writer(), Vec::new());
    for key in 0..100 {
        writer.put(Keyspace::Queues, &[key], "value".into());
        tickets.push(writer.commit(Urgency::Immediate));
        tokio::time::sleep(Duration::from_millis(5)).await;
        if key == 5 {
            group.start_nodes(followers.clone()).await;
        }
    }
    let confirmed_count = join_all(tickets).await.iter().flatten().count();
    group.write_rows(1).await;
    group.verify_rows().await;
    let reader = group.replicas[&leader].database().reader();
    let is_stored = |&key: &u8| reader.get(Keyspace::Queues, &[key]).unwrap().is_some();
    let keys = Vec::from_iter((0..100).filter(is_stored));
    assert_eq!(keys, Vec::from_iter(0..keys.len().max(confirmed_count) as u8));
}

#[tokio::test]
async fn node_restarts_while_another_of_five_is_down() {
    let mut group = Group::start_voters(5).await;
    group.stop_nodes([0, 1]).await;
    group.write_rows(5).await;
    group.start_nodes([1]).await;
    group.verify_rows_when_ready(1).await;
}

#[tokio::test]
async fn acknowledged_rows_survive_random_restarts_erasures_and_rollbacks() {
    let mut random = StdRng::seed_from_u64(1);
    let mut group = Group::start_voters(3).await;
    for _ in 0..20 {
        let index = random.random_range(0..3);
        let stopped = if random.random_bool(0.25) { 0..3 } else { index..index + 1 };
        group.stop_nodes(stopped.clone()).await;
        match (random.random_bool(0.3), group.get_copy_path(index).exists()) {
            (true, _) => group.erase_disk(index),
            (false, true) => group.restore_disk(index),
            (false, false) => group.copy_disk(index),
        }
        group.start_nodes(stopped).await;
        group.write_rows(30).await;
        group.verify_rows().await;
    }
}
