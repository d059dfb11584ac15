//! Leader changes and restarts.

use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vireo_replication::{Bootstrap, NotReady, Role};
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
async fn leadership_moves_to_the_least_impaired_voter() {
    let mut group = Group::start_voters(3).await;
    let leader = group.find_leader().await;
    let expected = (leader + 2) % 3;
    for (index, level) in [(leader, 3), ((leader + 1) % 3, 2), (expected, 1)] {
        group.replicas[&index].set_impairment(level);
    }
    group.wait_until("the transfer", || group.get_status(expected).is_leader.then_some(())).await;
    group.write_rows(1).await;
    group.verify_rows().await;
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
async fn overlapping_groups_apply_in_order_and_none_is_confirmed_without_a_quorum() {
    let mut group = Group::start_voters(3).await;
    let leader = group.find_leader().await;
    let term = group.replicas[&leader].wait_for_term().await.unwrap();
    let mut writer = term.commit_queue().create_writer();
    // Only large groups overlap. Each commit overwrites the empty row of its predecessor.
    let mut commit_row = |key: u8| {
        writer.put(Keyspace::Queues, &[key], vec![key; 2 << 20].into());
        writer.put(Keyspace::Queues, &[key + 1], "".into());
        writer.commit(Urgency::Immediate)
    };
    // On a busy machine, an election may end the term early.
    let results = join_all((0..6).map(&mut commit_row)).await;
    assert!(results.is_sorted_by_key(Result::is_err), "{results:?}");
    let reader = group.replicas[&leader].database().reader();
    for (key, _) in (0..).zip(results.iter().flatten()) {
        assert_eq!(reader.get(Keyspace::Queues, &[key]).unwrap().unwrap().first(), Some(&key));
    }

    group.stop_nodes((0..3).filter(|&index| index != leader)).await;
    assert_eq!(join_all((6..12).map(commit_row)).await, vec![Err(CommitError::NotLeader); 6]);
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

#[tokio::test]
async fn minority_reports_no_leader_until_the_quorum_returns() {
    let mut group = Group::new(6);
    group.get_config(5).role = Role::ReadReplica;
    group.request_bootstrap(0, Bootstrap::NewGroup);
    group.start_nodes(0..6).await;
    let wait_for_readiness = async |group: &Group, expected| {
        let is_expected = |&index: &usize| group.get_status(index).check_readiness() == expected;
        let are_all_expected = || group.replicas.keys().all(is_expected).then_some(());
        group.wait_until("the expected readiness", are_all_expected).await;
    };
    wait_for_readiness(&group, Ok(())).await;
    for first_offset in [1, 0] {
        // The leader is in the remaining minority only the first time.
        let leader = group.find_leader().await;
        let stopped = [0, 1, 2].map(|offset| (leader + first_offset + offset) % 5);
        group.stop_nodes(stopped.into_iter().rev()).await;
        wait_for_readiness(&group, Err(NotReady::NoQuorum)).await;
        // A leader without a quorum keeps probing its followers.
        for _ in 0..30 {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            for &index in group.replicas.keys() {
                let status = group.get_status(index);
                assert!(status.is_ready && status.leader.is_none(), "node {index}: {status:?}");
            }
        }
        group.start_nodes(stopped).await;
        wait_for_readiness(&group, Ok(())).await;
    }
}
