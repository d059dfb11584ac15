//! Transfers between relays over slow and long paths are neither cancelled nor repeated.

use std::time::{Duration, Instant};

use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::Fault;
use vireo_protocol::AccountId;
use vireo_protocol::limits::MAX_LOOKUP_ACCOUNTS;
use vireo_transport::ProxyRules;

use crate::support::{TestFederation, TunnelProxy, apply_timeout};

async fn start_with_replicated_peer() -> TestFederation {
    TestFederation::start_with(2, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.relays[1].replica_count = 3;
        // A new leader must fetch its data again, so a stall of the machine must start no election.
        spec.cluster.relays[1].config_overrides =
            toml::toml! { replication.election_timeout = "10s" };
    })
    .await
}

/// Checks that relay 0 has sent `payload_bytes` to its peers once.
async fn assert_sent_once(federation: &TestFederation, payload_bytes: usize) {
    let metrics = federation.get_node(0).fetch_metrics().await.unwrap();
    let sent_bytes = metrics.sum("vireo_peer_sent_bytes_total") as usize;
    let expected = payload_bytes..payload_bytes * 3 / 2;
    assert!(expected.contains(&sent_bytes), "sent {sent_bytes} bytes, expected {expected:?}");
}

async fn deliver_once(byte_count: usize, bandwidth_mbit_s: f64, round_trip: Duration) {
    let federation = start_with_replicated_peer().await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let _limit = federation.inject_relay_fault(Fault::BandwidthLimit { bandwidth_mbit_s }, 0).await;
    set_round_trip_between_relays(&federation, round_trip);
    let (text, start_time) = ("x".repeat(byte_count), Instant::now());
    alice.deliver_text(bob.id, &text).await;
    println!(
        "{byte_count} bytes, {bandwidth_mbit_s} Mbit/s, {round_trip:?}: {:?}",
        start_time.elapsed()
    );
    assert!(bob.read_texts().await == [text]);
    assert_sent_once(&federation, byte_count).await;
}

/// Relay 1 is then at that distance from relay 0 and from the directory's only node.
fn set_round_trip_between_relays(federation: &TestFederation, round_trip: Duration) {
    let round_trips = [vec![Duration::ZERO, round_trip], vec![round_trip, Duration::ZERO]];
    federation.set_round_trips(&round_trips, Duration::ZERO).unwrap();
}

#[tokio::test]
async fn large_message_reaches_a_replicated_peer_at_one_megabit() {
    deliver_once(240_000, 1.0, Duration::ZERO).await;
}

#[tokio::test]
async fn message_that_takes_longer_than_the_reply_timeout_is_not_retransmitted() {
    deliver_once(50_000, 0.032, Duration::ZERO).await;
}

#[tokio::test]
async fn message_reaches_a_replicated_peer_over_a_round_trip_of_two_seconds() {
    deliver_once(240_000, 1.0, Duration::from_secs(2)).await;
}

async fn move_once(byte_count: usize, bandwidth_mbit_s: f64, round_trip: Duration) {
    let federation = start_with_replicated_peer().await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let text = "x".repeat(byte_count);
    bob.deliver_text(alice.id, &text).await;
    let _limit = federation.inject_relay_fault(Fault::BandwidthLimit { bandwidth_mbit_s }, 0).await;
    set_round_trip_between_relays(&federation, round_trip);
    let start_time = Instant::now();
    alice.move_to(federation.get_relay(1).id).await.unwrap();
    println!(
        "{byte_count} bytes, {bandwidth_mbit_s} Mbit/s, {round_trip:?}: moved in {:?}",
        start_time.elapsed()
    );
    assert!(alice.read_texts().await == [text]);
    assert_sent_once(&federation, byte_count).await;
}

#[tokio::test]
async fn chunk_that_takes_longer_than_the_export_timeout_is_sent_once() {
    move_once(240_000, 0.14, Duration::ZERO).await;
}

#[tokio::test]
async fn account_moves_over_a_round_trip_of_two_seconds() {
    move_once(100_000, 10.0, Duration::from_secs(2)).await;
}

#[tokio::test]
async fn device_lookup_that_takes_longer_than_the_idle_timeout_completes_on_one_connection() {
    let federation =
        TestFederation::start_with(1, |spec| spec.cluster.directory_voter_count = 1).await;
    let proxy = TunnelProxy::start(32_000, Duration::ZERO).await;
    let directory = DirectoryClient::with_proxy(
        federation.cluster().federation().clone(),
        ClientOptions::default(),
        ProxyRules::new(&proxy.url, ""),
    );
    let accounts = [AccountId([1; 32]); MAX_LOOKUP_ACCOUNTS];
    let routes = apply_timeout(directory.look_up_routes(&accounts, |_| false)).await.unwrap();
    assert_eq!(routes, vec![None; accounts.len()]);
    assert_eq!(proxy.list_targets().len(), 1);
}
