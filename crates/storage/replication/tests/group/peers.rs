//! Nodes whose `replication.peers` predates a membership change.

use std::time::Duration;

use vireo_replication::Bootstrap;
use vireo_replication::Role::{ReadReplica, Voter};

use crate::fixture::Group;

#[tokio::test]
async fn first_node_waits_for_the_recorded_voters_with_an_old_or_initial_data_directory() {
    let verify_start = async |restore_directory: fn(&Group)| {
        let mut group = grow_from_one_voter(3).await;
        group.stop_nodes(0..3).await;
        group.erase_data_directory(0);
        restore_directory(&group);
        group.start_nodes([0]).await;
        group.assert_no_node_serves().await;
        group.start_nodes([1, 2]).await;
        group.verify_rows_when_ready(0).await;
    };
    tokio::join!(
        verify_start(|group| group.install_copy(0)),
        verify_start(|group| group.request_bootstrap(0, Bootstrap::NewGroup)),
    );
}

#[tokio::test]
async fn first_node_without_its_members_file_is_found_by_the_running_group() {
    let mut group = grow_from_one_voter(3).await;
    // Node 0 then waits 2.4 s for a connection, which suffices on a busy machine.
    group.get_config(0).election_timeout = Some(Duration::from_millis(600));
    let restorations: [fn(&Group); 3] = [
        |group| group.install_copy(0),
        |group| group.request_bootstrap(0, Bootstrap::NewGroup),
        |_| {},
    ];
    for restore_directory in restorations {
        group.stop_nodes([0]).await;
        group.write_rows(1).await;
        group.erase_disk(0);
        restore_directory(&group);
        group.start_nodes([0]).await;
        group.verify_rows_when_ready(0).await;
    }
}

#[tokio::test]
async fn only_voter_restarts_after_every_configured_peer_was_removed() {
    let mut group = grow_from_one_voter(2).await;
    group.replicas[&0].remove_member(group.get_address(0)).await.unwrap();
    wait_for_peer_count(&group, 1, 1).await;
    group.stop_nodes(0..2).await;
    group.start_nodes([1]).await;
    group.verify_rows_when_ready(1).await;
}

#[tokio::test]
async fn erased_voters_join_a_read_replica_after_its_forced_bootstrap() {
    let mut group = Group::new(3);
    (0..3).for_each(|index| group.get_config(index).peers.truncate(2));
    group.get_config(2).role = ReadReplica;
    group.request_bootstrap(0, Bootstrap::NewGroup);
    group.start_nodes(0..3).await;
    group.write_rows(3).await;
    group.verify_rows().await;

    group.stop_nodes(0..3).await;
    (0..2).for_each(|index| group.erase_data_directory(index));
    group.request_bootstrap(2, Bootstrap::Forced);
    group.start_nodes([2]).await;
    group.write_rows(1).await;
    group.start_nodes(0..2).await;
    group.verify_roles(&[Voter, Voter, ReadReplica]).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn unwritable_members_file_fails_the_start() {
    let mut group = Group::new(1);
    group.get_config(0).members_file.push("in-a-missing-directory");
    group.assert_start_fails(0, "replication.members_file: ").await;
}

/// Every node lists only node 0 in `peers`. The copy of node 0 is from before the others joined.
async fn grow_from_one_voter(node_count: usize) -> Group {
    let mut group = Group::new(node_count);
    (0..node_count).for_each(|index| group.get_config(index).peers.truncate(1));
    group.request_bootstrap(0, Bootstrap::NewGroup);
    group.start_nodes([0]).await;
    group.write_rows(3).await;
    group.stop_nodes([0]).await;
    group.copy_disk(0);
    group.start_nodes(0..node_count).await;
    for index in 0..node_count {
        group.verify_rows_when_ready(index).await;
        wait_for_peer_count(&group, index, node_count).await;
    }
    group.write_rows(3).await;
    group
}

async fn wait_for_peer_count(group: &Group, index: usize, expected_count: usize) {
    let config = group.options[index].replication.as_ref().unwrap();
    let has_count = || (config.read_peers().unwrap().len() == expected_count).then_some(());
    group.wait_until("the members file", has_count).await;
}
