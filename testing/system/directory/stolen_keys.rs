//! What the holder of a federation's or relay's key can do. Each test is a known issue.

use vireo_cluster::{Node, find_leader};
use vireo_directory::DirectoryConfig;
use vireo_protocol::FederationInfo;
use vireo_protocol::directory::{FinishReport, ListRepairExports, RepairStage, ReportId};
use vireo_protocol::mirror::MirrorOperation;
use vireo_protocol::takeover::ReadExport;

use super::MockRelay;
use super::repair::run_command;
use super::restored_state::{confirm_relays, declare_lost};
use super::restored_state::{restore_backup, write_backup};
use crate::mirrors::find_mirror;
use crate::support::{TestFederation, stop_node, wait_until};

#[tokio::test]
#[should_panic(expected = "the client accepts the removed node")]
async fn removed_node_cannot_pose_as_the_directory() {
    let federation = TestFederation::start(0).await;
    let (node, relay) = bootstrap_removed_node(&federation).await;
    wait_until(async || node.is_ready().await).await;
    assert!(relay.client.list_relays().await.is_err(), "the client accepts the removed node");
}

#[tokio::test]
#[should_panic(expected = "the removed node has decrypted")]
async fn removed_node_cannot_decrypt_the_keys_of_mirror_segments() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    for index in [0, 1] {
        federation.get_node(index).kill().await.unwrap();
    }
    let (node, exporter) = bootstrap_removed_node(&federation).await;
    declare_lost(node, federation.get_relay(1).id).await;
    let ids = [federation.get_relay(0).id, exporter.id].map(|id| id.to_string());
    let list_exports = async || exporter.client.execute_request(ListRepairExports).await.unwrap();
    wait_until(async || {
        let exports = list_exports().await;
        let report = ReportId { generation: 1, stage: RepairStage::Snapshots };
        exporter.client.execute_request(FinishReport(report)).await.unwrap();
        run_command(node, &["take-over", &ids[0], "--exporter", &ids[1]]).await;
        !exports.is_empty()
    })
    .await;
    let request = ReadExport(list_exports().await[0]);
    let result = exporter.client.execute_request(request).await;
    let key_count = result.map_or(0, |assignment| assignment.deposit.keys.len());
    assert!(key_count == 0, "the removed node has decrypted {key_count} keys");
}

#[tokio::test]
#[should_panic(expected = "the key alone has decommissioned the relay")]
async fn stolen_key_cannot_decommission_a_stopped_relay() {
    let federation = TestFederation::start_without_mirrors(1).await;
    federation.create_account(0).await;
    stop_node(federation.get_node(0)).await;
    let key = federation.get_relay(0).key.clone();
    let client = MockRelay::with_key(federation.cluster().federation(), key).client;
    wait_until(async || {
        !client.apply_mirror_operation(MirrorOperation::Read).await.unwrap().has_running_copy
    })
    .await;
    let result = client.decommission_relay(None).await;
    assert!(result.is_err(), "the key alone has decommissioned the relay");
}

/// Removes the leader, starts it as a group of its own, and returns a relay that dials only it.
async fn bootstrap_removed_node(federation: &TestFederation) -> (&Node, MockRelay) {
    let node = find_leader(federation.cluster().directory_nodes()).await.unwrap();
    let address = DirectoryConfig::load(&node.config_path).unwrap().address;
    write_backup(node).await;
    run_command(node, &["remove-node", &address]).await.expect_success();
    // The commands also dial the nodes in the federation file.
    for node in
        federation.cluster().directory_nodes().iter().filter(|other| other.name != node.name)
    {
        node.kill().await.unwrap();
    }
    restore_backup(node).await;
    confirm_relays(node).await;
    let info = FederationInfo {
        directory_addresses: vec![address],
        ..federation.cluster().federation().clone()
    };
    (node, MockRelay::new(&info))
}
