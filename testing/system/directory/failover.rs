//! Faults on directory nodes cost time, never a committed route.

use std::time::Duration;

use vireo_client::{Draft, MessageStatus};
use vireo_cluster::find_leader;
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::{Fault, Target};
use vireo_protocol::SecretKey;
use vireo_protocol::directory::Consistency;

use super::MockRelay;
use crate::replication::verify_old_disk_waits;
use crate::support::{TIMEOUT, TestFederation, apply_timeout, wait_until};

#[tokio::test]
async fn writes_and_lookups_continue_during_each_fault_on_the_leader() {
    let federation =
        TestFederation::start_with(0, |spec| spec.cluster.directory_read_replica_count = 1).await;
    let [relay, reader] = [(); 2].map(|()| MockRelay::new(federation.cluster().federation()));
    let (key, mut route) = relay.register_account().await;
    for fault in [
        Fault::ProcessKill,
        Fault::ProcessPause,
        Fault::Partition,
        Fault::PowerLoss,
        Fault::DiskErase,
    ] {
        let active = federation.inject_fault(fault, &[Target::DirectoryLeader]).await.unwrap();
        route = relay.renew_route(&key, route).await;
        let (_, new_route) = relay.register_account().await;

        // The reader's cached leader is the old one, which is reachable if it is partitioned.
        let current = reader.client.look_up_route(route.account).await.unwrap();
        assert_eq!(current.unwrap().route, route, "during {fault:?}");
        let found = reader.client.look_up_routes(&[new_route.account], |_| false).await.unwrap();
        assert_eq!(found[0].unwrap().route, new_route, "during {fault:?}");

        federation.remove_fault(active).await.unwrap();
        for node in federation.cluster().directory_nodes() {
            node.wait_until_ready(TIMEOUT).await.unwrap();
        }
    }
}

#[tokio::test]
async fn old_disk_and_lagging_node_answer_no_lookup_until_the_current_node_returns() {
    let federation = TestFederation::start(0).await;
    let cluster = federation.cluster();
    let relay = MockRelay::new(cluster.federation());
    let (key, route) = relay.register_account().await;
    let options = ClientOptions { timeout: Duration::from_millis(500), ..ClientOptions::default() };
    let reader = DirectoryClient::new(cluster.federation().clone(), options);

    let renew = async { _ = relay.renew_route(&key, route).await };
    let is_served = async || reader.read_routes(&[route.account], Consistency::Stale).await.is_ok();
    verify_old_disk_waits(cluster.directory_nodes(), renew, is_served).await;
    assert_eq!(relay.client.look_up_route(route.account).await.unwrap().unwrap().version, 2);
}

#[tokio::test]
async fn first_messages_need_no_quorum_also_beside_unregistered_recipients() {
    let federation = TestFederation::start(2).await;
    federation.wait_for_descriptors().await;
    let (alice, bob) =
        (federation.create_client("alice", 0).await, federation.create_client("bob", 1).await);
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let nodes = federation.cluster().directory_nodes();
    let mut survivor = None;
    wait_until(async || {
        survivor = find_leader(nodes).await.ok();
        survivor.is_some()
    })
    .await;
    for node in nodes.iter().filter(|node| node.name != survivor.unwrap().name) {
        node.kill().await.unwrap();
    }
    for _ in 0..16 {
        sender.send_text(SecretKey::generate().to_id(), "unregistered").await;
    }
    sender.deliver_text(recipient.id, "first").await;
    let saved =
        apply_timeout(alice.send(Draft::new(bob.account(), "first".to_owned()))).await.unwrap();
    assert_eq!(
        apply_timeout(alice.wait_for_outcome(saved.key)).await.unwrap(),
        MessageStatus::Delivered
    );
}
