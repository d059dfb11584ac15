//! Relays that send the directory what a relay sends without a registration or a lookup.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};
use vireo_cluster::{Cluster, find_leader};
use vireo_directory_client::{ChangeFeed, ClientOptions, DirectoryClient};
use vireo_protocol::directory::*;
use vireo_protocol::{
    ApiError, Receipt, RegisterOperation, RelayDescriptor, Route, SecretKey, Signed, decode, encode,
};

/// The latency of each renewal since the last reset.
type Latencies = Arc<Mutex<Vec<Duration>>>;

/// A relay's receipt and snapshot sequence. The snapshots of all relays would need gigabytes here.
#[derive(Default)]
struct Evidence(Mutex<(Option<Signed<DirectoryReceipt>>, u64)>);

impl Evidence {
    async fn send_request<R: TypedRequest>(
        &self,
        client: &DirectoryClient,
        request: R,
    ) -> Result<R::Output> {
        let ((receipt, snapshot_sequence), request) =
            (*self.0.lock(), encode(&request.into()).into());
        let response =
            client.execute_request(CheckedRequest { receipt, snapshot_sequence, request }).await?;
        let last_sequence = response.snapshots.last().map(|snapshot| snapshot.sequence);
        let (receipt, sequence) = &mut *self.0.lock();
        (*receipt, *sequence) = (response.receipt.or(*receipt), last_sequence.unwrap_or(*sequence));
        let result: Result<Response, ApiError> = decode(&response.result)?;
        R::extract_output(result?).context("the response does not match the request")
    }
}

pub(crate) async fn measure_idle_relays(cluster: &Cluster, relay_count: usize) -> Result<()> {
    let (mut tasks, latencies) = (JoinSet::new(), Latencies::default());
    let create_relay = || {
        let options = ClientOptions { timeout: Duration::from_secs(60), ..Default::default() };
        (options.key.clone(), DirectoryClient::new(cluster.federation().clone(), options))
    };
    for index in 0..relay_count {
        let (key, client) = create_relay();
        let delay = START_DURATION.mul_f64(index as f64 / relay_count as f64);
        tasks.spawn(run_relay(key, client, delay, latencies.clone()));
    }
    // Each relay first reads every snapshot, at one page for each renewal.
    sleep(START_DURATION + Duration::from_secs(40)).await;
    let (key, client) = create_relay();
    tasks.spawn(change_records(key, client, relay_count));
    sleep(Duration::from_secs(5)).await;

    let leader = find_leader(cluster.directory_nodes()).await?;
    let read_cpu_times = || Vec::from_iter(cluster.nodes().map(|node| node.read_usage().cpu_time));
    let (start_time, start_cpu_times) = (Instant::now(), read_cpu_times());
    latencies.lock().clear();
    tokio::select! {
        () = sleep(Duration::from_secs(30)) => {}
        Some(result) = tasks.join_next() => result??,
    }
    let elapsed = start_time.elapsed();
    for ((node, start), end) in cluster.nodes().zip(start_cpu_times).zip(read_cpu_times()) {
        let role = if node.name == leader.name { "leader" } else { "follower" };
        let memory_mib = node.read_usage().peak_resident_bytes >> 20;
        println!("{role}: {:.2} cores, {memory_mib} MiB", (end - start).div_duration_f64(elapsed));
    }
    let mut latencies = std::mem::take(&mut *latencies.lock());
    latencies.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let rate = latencies.len() as f64 / elapsed.as_secs_f64();
    println!("renewals: {rate:.0}/s, median {median:.1?}, p99 {p99:.1?}");
    Ok(())
}

/// Its receipt changes every second, as that of any relay with traffic does.
async fn run_relay(
    key: SecretKey,
    client: DirectoryClient,
    delay: Duration,
    latencies: Latencies,
) -> Result<()> {
    sleep(delay).await;
    let federation = client.get_federation().id;
    client.publish_descriptor(key.sign(federation, create_descriptor(&key, 1))).await?;
    let evidence = Evidence::default();
    let renew_lease = async {
        let mut ticks = interval(Duration::from_secs(1));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for durable_index in 0.. {
            ticks.tick().await;
            let receipt = Receipt { relay: key.to_id(), boot_id: 1, durable_index };
            let update = ReceiptUpdate { receipt: key.sign(federation, receipt), expected: None };
            let start_time = Instant::now();
            let renewal = evidence.send_request(&client, RenewLease(Some(update))).await?;
            latencies.lock().push(start_time.elapsed());
            ensure!(renewal.lease_ms.is_some() && renewal.receipt == Some(update.receipt));
            evidence.send_request(&client, ReadReceipts).await?;
        }
        Ok(())
    };
    let follow_feed = async {
        // A running relay does not see every other one join.
        sleep(START_DURATION - delay + Duration::from_secs(20)).await;
        sleep(Duration::from_secs(1).mul_f64(rand::random())).await;
        let mut feed = ChangeFeed::new(client.clone());
        loop {
            for change in feed.next_changes().await.changes {
                if let Change::Relay(relay) = change {
                    let request = ReadRelay { relay, consistency: Consistency::Linearizable };
                    ensure!(evidence.send_request(&client, request).await?.is_some());
                }
            }
        }
    };
    tokio::select! {
        result = renew_lease => result,
        result = follow_feed => result,
    }
}

/// Changes the routes of 2% of 75,000 accounts for each relay in a day, and each descriptor daily.
async fn change_records(key: SecretKey, client: DirectoryClient, relay_count: usize) -> Result<()> {
    let (federation, account_key) = (client.get_federation().id, SecretKey::generate());
    let mut route = Route::new(account_key.to_id(), key.to_id());
    let mut operation = RegisterOperation::Create(account_key.sign(federation, route));
    let mut ticks = interval(Duration::from_hours(24) / (relay_count * MOVES_PER_RELAY) as u32);
    for count in 0.. {
        ticks.tick().await;
        client.apply_operations(&[operation]).await?.remove(0)?;
        route = route.move_to(route.home);
        operation = RegisterOperation::Renew(account_key.sign(federation, route));
        if count % MOVES_PER_RELAY == MOVES_PER_RELAY / 2 {
            let descriptor = create_descriptor(&key, count as u64);
            client.publish_descriptor(key.sign(federation, descriptor)).await?;
        }
    }
    Ok(())
}

fn create_descriptor(key: &SecretKey, version: u64) -> RelayDescriptor {
    RelayDescriptor {
        relay: key.to_id(),
        version,
        client_urls: vec!["https://relay.example.org".to_owned()],
        peer_addresses: vec!["relay.example.org:7410".to_owned()],
        protocol_versions: vec![vireo_protocol::PROTOCOL_VERSION],
    }
}

const START_DURATION: Duration = Duration::from_secs(20);
const MOVES_PER_RELAY: usize = 1500;
