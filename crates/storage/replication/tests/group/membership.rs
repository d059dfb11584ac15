//! Growth, role changes and removals.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use vireo_replication::Role::{ReadReplica, Voter};
use vireo_transport::{DialPolicy, Dialer, Identity};

use crate::fixture::{Group, assert_error};

#[tokio::test]
async fn running_single_node_grows_to_three() {
    let mut group = Group::new(3);
    let config = group.options[0].replication.take().unwrap();
    group.start_nodes([0]).await;
    group.write_rows(10).await;

    let occupied_socket = std::net::TcpListener::bind(config.listen).unwrap();
    assert_error(group.replicas[&0].enable_replication(config.clone()).await, "cannot listen");
    drop(occupied_socket);
    group.write_rows(10).await;

    group.replicas[&0].enable_replication(config.clone()).await.unwrap();
    assert_error(group.replicas[&0].enable_replication(config).await, "already enabled");
    group.write_rows(10).await;
    group.start_nodes([1, 2]).await;
    group.write_rows(100).await;
    group.verify_rows().await;
    group.stop_nodes([0]).await;
    group.write_rows(10).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn roles_follow_the_configuration_and_members_can_be_removed() {
    let mut group = Group::start_voters(4).await;
    group.stop_nodes([3]).await;
    group.get_config(3).role = ReadReplica;
    group.options[3].service_addresses = vec!["changed".into()];
    group.start_nodes([3]).await;
    group.verify_roles(&[Voter, Voter, Voter, ReadReplica]).await;
    assert_eq!(group.get_status(0).members[3].service_addresses, ["changed"]);
    group.write_rows(5).await;
    group.verify_rows().await;

    let replica = group.replicas[&1].clone();
    assert_error(replica.transfer_leadership(group.get_address(3)).await, "is not a voter");
    assert_error(replica.remove_member("absent:1").await, "no member has address \"absent:1\"");
    replica.transfer_leadership(group.get_address(2)).await.unwrap();
    group.wait_until("the transfer", || group.get_status(2).is_leader.then_some(())).await;
    for index in [3, 2] {
        replica.remove_member(group.get_address(index)).await.unwrap();
        group.stop_nodes([index]).await;
    }
    group.write_rows(5).await;
    group.verify_roles(&[Voter, Voter]).await;
    group.verify_rows().await;
}

#[tokio::test]
async fn removal_that_would_leave_no_quorum_is_refused() {
    let mut group = Group::start_voters(3).await;
    group.stop_nodes([2]).await;
    // A member counts as responsive for 1.2 s after its last answer.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let replica = &group.replicas[&group.find_leader().await];
    assert_error(replica.remove_member(group.get_address(1)).await, "would leave no quorum");
    replica.remove_member(group.get_address(2)).await.unwrap();
    group.verify_roles(&[Voter, Voter]).await;
}

#[tokio::test]
async fn removal_is_refused_immediately_after_another_voter_has_stopped() {
    let mut group = Group::start_voters(3).await;
    let leader = group.find_leader().await;
    group.stop_nodes([(leader + 1) % 3]).await;
    let result = group.replicas[&leader].remove_member(group.get_address((leader + 2) % 3)).await;
    assert_error(result, "would leave no quorum");
    group.write_rows(1).await;
}

#[tokio::test]
async fn node_with_another_key_cannot_join() {
    let mut group = Group::start_voters(5).await;
    group.stop_nodes([3, 4]).await;
    (3..5).for_each(|index| group.erase_disk(index));
    let members = group.get_status(0).members;
    group.options[3].seed = [8; 32];
    group.start_nodes([3]).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    // A node that differs only in its key joins, although it starts later.
    group.start_nodes([4]).await;
    group.verify_rows_when_ready(4).await;
    let mut new_members = group.get_status(4).members;
    new_members.retain(|member| !members.contains(member));
    let addresses: Vec<_> = new_members.iter().map(|member| &member.address).collect();
    assert_eq!(addresses, [group.get_address(4)]);
    assert_eq!(group.get_status(3).members, []);
}

#[tokio::test]
async fn node_answers_only_a_client_with_the_key_of_its_group() {
    const GET_REPORT_FRAME: [u8; 5] = [0, 0, 0, 1, 0];
    let mut group = Group::new(1);
    group.start_nodes([0]).await;
    let group_seed = group.options[0].seed;
    let group_key = Identity::from_seed(&group_seed).public_key();
    let policy = DialPolicy { allow_private_addresses: true, ..DialPolicy::default() };
    for (seed, expected) in [(group_seed, true), ([8; 32], false)] {
        let dialer = Dialer::new(Identity::from_seed(&seed), policy);
        let mut stream =
            dialer.dial(group.get_address(0), &group_key, b"vireo-raft/5").await.unwrap();
        let result = stream.write_all(&GET_REPORT_FRAME).await.and(stream.read_u8().await);
        assert_eq!(result.is_ok(), expected, "{result:?}");
    }
}
