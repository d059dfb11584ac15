//! Nodes that start with an old, empty or foreign disk.

use std::time::Duration;

use bytes::Bytes;
use vireo_replication::{Bootstrap, ReplicationConfig, Role};
use vireo_state::{Keyspace, State};
use vireo_storage::{Urgency, remove_restart_records};

use crate::fixture::Group;

/// Longer than a round of start-up queries.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(3);
/// More than the retained log and the smallest purge together.
const PURGED_LOG_MIB: usize = 52;
const BLOB_KEY: &[u8] = b"blob";

#[tokio::test]
async fn each_erased_node_replaces_its_predecessor() {
    let mut group = Group::start_voters(3).await;
    for index in 0..3 {
        let previous_id = group.get_status(index).members[index].node_id;
        group.stop_nodes([index]).await;
        group.erase_disk(index);
        group.write_rows(10).await;
        group.start_nodes([index]).await;
        group.verify_rows_when_ready(index).await;
        group.verify_roles(&[Role::Voter; 3]).await;
        assert_ne!(group.get_status(index).members[index].node_id, previous_id);
    }
}

#[tokio::test]
async fn nodes_catch_up_beyond_the_entry_cache_and_the_retained_log() {
    let mut group = Group::start_voters(3).await;
    group.stop_nodes([2]).await;
    let value = Bytes::from_iter(rand::random_iter().take(256 << 10));
    for _ in 0..280 {
        group.write_row(value.clone()).await;
    }
    group.start_nodes([2]).await;
    group.verify_rows_when_ready(2).await;
    group.replicas.values().for_each(|replica| replica.database().write_checkpoint().unwrap());
    // A purge is the only reason for a stable follower to rewrite its state file.
    let state_path = group.options[2].data_directory.join("raft-state");
    let state = std::fs::read(&state_path).unwrap();
    while std::fs::read(&state_path).unwrap() == state {
        group.write_row(value.clone()).await;
    }
    group.stop_nodes(0..3).await;
    group.erase_disk(1);
    group.start_nodes(0..3).await;
    group.verify_rows_when_ready(1).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn voters_restart_while_another_is_down_unless_their_machine_has_rebooted() {
    let mut group = Group::start_voters(3).await;
    group.verify_roles(&[Role::Voter; 3]).await;
    group.verify_rows().await;
    group.stop_nodes([2]).await;
    for index in [0, 1, 0] {
        group.write_rows(3).await;
        group.stop_nodes([index]).await;
        group.start_nodes([index]).await;
        group.verify_rows().await;
    }
    group.stop_nodes([0]).await;
    remove_restart_records(&format!("-{}", group.get_address(0))).unwrap();
    group.start_nodes([0]).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert!(!group.get_status(0).is_ready);
    group.start_nodes([2]).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn restart_record_is_not_used_after_a_later_start_has_reached_the_other_voter() {
    let mut group = Group::start_voters(3).await;
    group.verify_roles(&[Role::Voter; 3]).await;
    group.verify_rows().await;
    group.stop_nodes([2, 0]).await;
    // An empty node has another id, so it neither reads nor replaces the record.
    group.copy_disk(0);
    group.erase_disk(0);
    group.start_nodes([0, 2]).await;
    group.verify_rows_when_ready(0).await;
    group.stop_nodes([2, 0]).await;
    group.restore_disk(0);
    group.start_nodes([0]).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(group.get_status(0).term, 0, "the node runs Raft");
}

#[tokio::test]
async fn old_disk_and_lagging_node_elect_no_leader() {
    let mut group = Group::start_voters(3).await;
    group.stop_nodes([1]).await;
    group.copy_disk(1);
    group.start_nodes([1]).await;
    group.verify_rows().await;
    group.stop_nodes([2]).await;
    group.write_rows(10).await;
    group.stop_nodes([1, 0]).await;
    group.restore_disk(1);

    group.start_nodes([1, 2]).await;
    group.assert_no_node_serves().await;
    group.start_nodes([0]).await;
    group.verify_rows_when_ready(1).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn disk_from_before_the_group_grew_does_not_elect_itself() {
    let mut group = Group::new(3);
    let peers = std::mem::take(&mut group.get_config(0).peers);
    group.request_bootstrap(0, Bootstrap::NewGroup);
    group.start_nodes([0]).await;
    group.write_rows(3).await;
    group.stop_nodes([0]).await;
    group.get_config(0).peers = peers;
    group.copy_disk(0);
    group.start_nodes(0..3).await;
    group.verify_rows().await;
    group.write_rows(3).await;
    group.stop_nodes(0..3).await;
    group.restore_disk(0);

    group.start_nodes([0]).await;
    group.assert_no_node_serves().await;
    group.start_nodes([1, 2]).await;
    group.verify_rows_when_ready(0).await;
}

#[tokio::test]
async fn restored_bootstrap_request_does_not_create_a_second_group() {
    let mut group = Group::start_voters(3).await;
    group.stop_nodes([0]).await;
    group.erase_disk(0);
    group.request_bootstrap(0, Bootstrap::NewGroup);
    group.start_nodes([0]).await;
    group.verify_rows_when_ready(0).await;
}

#[tokio::test]
async fn restored_bootstrap_request_waits_while_the_other_nodes_are_down() {
    let mut group = Group::start_voters(3).await;
    group.stop_nodes(0..3).await;
    group.erase_disk(0);
    group.request_bootstrap(0, Bootstrap::NewGroup);
    group.start_nodes([0]).await;
    group.assert_no_node_serves().await;
    group.start_nodes([1, 2]).await;
    group.verify_rows_when_ready(0).await;
}

#[tokio::test]
async fn uncommitted_entry_of_a_read_replica_does_not_prevent_an_election() {
    let mut group = Group::new(3);
    group.get_config(2).role = Role::ReadReplica;
    group.request_bootstrap(0, Bootstrap::NewGroup);
    group.start_nodes(0..3).await;
    group.write_rows(5).await;
    group.verify_rows().await;
    let leader = group.find_leader().await;
    let term = group.replicas[&leader].wait_for_term().await.unwrap();

    // The leader sends an entry before its own fsync, so a power loss can undo its copy.
    group.copy_disk(leader);
    group.stop_nodes([1 - leader]).await;
    let mut writer = term.commit_queue().create_writer();
    writer.put(Keyspace::Queues, b"key", "uncommitted".into());
    writer.commit(Urgency::Immediate).await.unwrap_err();
    group.stop_nodes([2, leader]).await;
    group.restore_disk(leader);

    group.start_nodes([2, 0, 1]).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn restored_backup_joins_as_a_new_node() {
    let mut group = Group::start_voters(3).await;
    group.replicas[&0].database().write_backup(&group.get_copy_path(2)).unwrap();
    group.write_rows(5).await;
    group.stop_nodes([2]).await;
    group.restore_disk(2);
    group.start_nodes([2]).await;
    group.verify_rows_when_ready(2).await;
    group.verify_roles(&[Role::Voter; 3]).await;
}

#[tokio::test]
async fn empty_nodes_do_not_bootstrap_by_themselves() {
    let mut group = Group::new(3);
    group.start_nodes(0..3).await;
    group.assert_no_node_serves().await;
}

#[tokio::test]
async fn forced_bootstrap_recovers_from_one_survivor() {
    let mut group = Group::start_voters(3).await;
    group.verify_rows().await;
    group.stop_nodes(0..3).await;
    group.request_bootstrap(2, Bootstrap::Forced);
    group.start_nodes([2]).await;
    group.write_rows(5).await;
    group.stop_nodes([2]).await;

    // The two other nodes are a majority of the old group, and must not revive it.
    group.start_nodes(0..3).await;
    group.assert_no_node_serves().await;
    group.stop_nodes([0, 1]).await;
    group.erase_disk(0);
    group.erase_disk(1);
    group.start_nodes([0, 1]).await;
    group.verify_rows().await;
    group.verify_roles(&[Role::Voter; 3]).await;
}

#[tokio::test]
async fn only_voter_changes_its_address_through_a_forced_bootstrap() {
    let mut group = Group::start_voters(1).await;
    group.write_rows(3).await;
    group.stop_nodes([0]).await;
    let config = group.get_config(0);
    config.address = format!("{}:17009", config.listen.ip());
    config.peers = vec![config.address.clone()];
    group.assert_start_fails(0, "only voter keeps its data with a forced bootstrap").await;
    group.request_bootstrap(0, Bootstrap::Forced);
    group.start_nodes([0]).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn configuration_must_match_the_data_directory() {
    let mut group = Group::start_voters(2).await;
    group.stop_nodes([1]).await;
    group.get_config(1).address = "no-port".into();
    group.assert_start_fails(1, "replication.address has \"no-port\"").await;
    let config = group.get_config(1);
    config.address = format!("{}:17009", config.listen.ip());
    group.assert_start_fails(1, "belongs to the node at").await;

    let config = group.options[1].replication.take();
    group.assert_start_fails(1, "has no [replication] section").await;
    group.erase_disk(1);
    group.start_nodes([1]).await;
    group.stop_nodes([1]).await;
    group.options[1].replication = config;
    group.assert_start_fails(1, "holds the data of an unreplicated node").await;
    group.assert_start_fails(1, "replication enable").await;
}

#[tokio::test]
async fn group_grows_from_its_only_copy_although_that_has_a_damaged_byte() {
    let (mut group, config) = start_single_node_with_blob(2).await;
    damage_blob(&group, 0);
    group.replicas[&0].enable_replication(config).await.unwrap();
    group.start_nodes([1]).await;
    group.verify_rows().await;
    assert!(!is_blob_readable(&group, 1));
}

#[tokio::test]
async fn new_voter_gets_a_damaged_snapshot_only_if_no_voter_is_intact() {
    for is_follower_intact in [true, false] {
        let (mut group, config) = start_single_node_with_blob(3).await;
        group.replicas[&0].enable_replication(config).await.unwrap();
        group.start_nodes([1]).await;
        group.verify_rows().await;
        group.verify_roles(&[Role::Voter; 2]).await;
        let leader = group.find_leader().await;
        damage_blob(&group, leader);
        if !is_follower_intact {
            damage_blob(&group, 1 - leader);
        }
        group.start_nodes([2]).await;
        group.verify_rows().await;
        assert_eq!(is_blob_readable(&group, 2), is_follower_intact);
        assert_eq!(is_blob_readable(&group, 1 - leader), is_follower_intact);
    }
}

#[tokio::test]
async fn damaged_snapshot_replaces_an_outdated_store_only_if_that_is_damaged_too() {
    let (mut group, config) = start_single_node_with_blob(2).await;
    group.get_config(1).role = Role::ReadReplica;
    group.replicas[&0].enable_replication(config).await.unwrap();
    group.start_nodes([1]).await;
    group.verify_rows().await;
    group.stop_nodes([1]).await;
    group.copy_disk(1);

    // The leader purges only entries that the replica has, and that rewrites its state file.
    group.start_nodes([1]).await;
    let state_path = group.options[0].data_directory.join("raft-state");
    let read_state = || std::fs::read(&state_path).unwrap();
    group.write_rows(1).await;
    let state = read_state();
    for _ in 0..PURGED_LOG_MIB {
        group.write_row(vec![1; 1 << 20].into()).await;
    }
    group.replicas[&0].database().write_checkpoint().unwrap();
    group.wait_until("a purge", || (read_state() != state).then_some(())).await;
    group.stop_nodes([1]).await;
    group.restore_disk(1);
    damage_blob(&group, 0);
    assert!(!is_blob_readable(&group, 0));

    group.start_nodes([1]).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert!(is_blob_readable(&group, 1));
    assert!(!group.get_status(1).is_ready);

    // No read finds this damage.
    group.stop_nodes([1]).await;
    damage_blob(&group, 1);
    group.start_nodes([1]).await;
    group.verify_rows().await;
}

/// Starts node 0 without replication, so that only a snapshot gives its rows to another node.
async fn start_single_node_with_blob(node_count: usize) -> (Group, ReplicationConfig) {
    let mut group = Group::new(node_count);
    let config = group.options[0].replication.take().unwrap();
    group.start_nodes([0]).await;
    group.write_rows(5).await;
    let term = group.replicas[&0].wait_for_term().await.unwrap();
    let mut writer = term.commit_queue().create_writer();
    writer.put(Keyspace::Timelines, BLOB_KEY, vec![7; 1000].into());
    writer.commit(Urgency::Immediate).await.unwrap();
    group.replicas[&0].database().write_checkpoint().unwrap();
    (group, config)
}

/// Flips one bit in the only blob file of node `index`.
fn damage_blob(group: &Group, index: usize) {
    let list_paths = |directory| {
        std::fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path())
    };
    let path = list_paths(group.options[index].data_directory.clone())
        .find_map(|generation| list_paths(generation.join("timelines/blobs")).next())
        .unwrap();
    let mut content = std::fs::read(&path).unwrap();
    content[500] ^= 1;
    std::fs::write(&path, content).unwrap();
}

/// Panics if the row is missing without an error.
fn is_blob_readable(group: &Group, index: usize) -> bool {
    let result = group.replicas[&index].database().reader().get(Keyspace::Timelines, BLOB_KEY);
    result.map(|value| assert_eq!(value, Some(vec![7; 1000].into()))).is_ok()
}
