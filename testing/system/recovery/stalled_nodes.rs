//! A node that runs but cannot serve is not taken for one that serves.

use vireo_cluster::find_leader;
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::{Fault, Target};
use vireo_protocol::directory::ReadClaimDelay;
use vireo_protocol::takeover::ReadTakeover;

use crate::rollback::start_group;
use crate::support::{TIMEOUT, TestFederation, stop_node, wait_until};

#[tokio::test]
async fn recovery_waits_for_a_home_that_reaches_no_mirror() {
    let federation = TestFederation::start(2).await;
    federation.wait_for_descriptors().await;
    let fault = federation.inject_relay_fault(Fault::MirrorPartition, 0).await;
    wait_until(async || is_claim_delayed(&federation).await).await;
    federation.remove_fault(fault).await.unwrap();
    wait_until(async || !is_claim_delayed(&federation).await).await;
}

#[tokio::test]
async fn relay_whose_disk_hangs_is_silent_and_not_ready() {
    let federation = TestFederation::start(2).await;
    federation.wait_for_descriptors().await;
    let alice = federation.create_account(0).await;
    let _fault =
        federation.inject_relay_fault(Fault::SlowDisk { sync_delay: 4 * TIMEOUT }, 0).await;
    let _submission = alice.submit_text(alice.id, None, "never durable");
    let (directory, relay) = (create_directory_client(&federation), federation.get_relay(0).id);
    // Above the interval at which a report of liveness would end the silence.
    wait_until(async || {
        directory.execute_request(ReadTakeover(relay)).await.unwrap().silence_ms >= 4000
    })
    .await;
    wait_until(async || !federation.get_node(0).is_ready().await).await;
}

#[tokio::test]
async fn leader_without_a_lease_is_replaced_by_a_ready_one_during_a_directory_outage() {
    let federation = start_group().await;
    let (nodes, alice) = (&federation.get_relay(0).nodes, federation.create_account(0).await);
    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    // The only node that has published the descriptor loses its lease.
    let restarted = find_leader(nodes).await.unwrap();
    stop_node(restarted).await;
    restarted.start().unwrap();
    let transfer = ["replication", "transfer", &restarted.replication_listener.advertised_address];
    wait_until(async || restarted.run_admin_command(&transfer).await.is_ok()).await;

    alice.send_text(alice.id, "saved by a node with a lease").await;
    wait_until(async || find_leader(nodes).await.unwrap().is_ready().await).await;
}

#[tokio::test]
async fn relay_that_starts_with_a_wrong_clock_is_not_ready_and_names_the_cause() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let node = federation.get_node(0);
    let fault = federation.inject_relay_fault(Fault::ClockOffset { offset_ms: 600_000 }, 0).await;
    stop_node(node).await;
    node.start().unwrap();
    wait_until(async || {
        let status = node.run_admin_command(&["status"]).await;
        status.is_ok_and(|lines| lines[0]["unavailable_reason"].to_string().contains("clock"))
    })
    .await;
    assert!(!node.is_ready().await);
    federation.remove_fault(fault).await.unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn starting_relay_reports_no_account_count() {
    let federation = TestFederation::start(1).await;
    let (node, _alice) = (federation.get_node(0), federation.create_account(0).await);
    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    node.kill().await.unwrap();
    node.start().unwrap();
    wait_until(async || node.run_admin_command(&["status"]).await.is_ok()).await;
    let status = node.run_admin_command(&["status"]).await.unwrap().remove(0);
    assert_eq!(status.get("account_count"), Some(&serde_json::Value::Null));
}

/// Returns whether a recovery from relay 0 would wait for its return.
async fn is_claim_delayed(federation: &TestFederation) -> bool {
    let request = ReadClaimDelay(federation.get_relay(0).id);
    create_directory_client(federation).execute_request(request).await.unwrap() > 0
}

fn create_directory_client(federation: &TestFederation) -> DirectoryClient {
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    DirectoryClient::new(federation.cluster().federation().clone(), options)
}
