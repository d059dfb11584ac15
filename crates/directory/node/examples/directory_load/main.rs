//! Measures a directory of three local processes: registrations, lookups, failover and idle relays.

mod idle_relays;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use tokio::task::JoinSet;
use vireo_cluster::{Cluster, ClusterSpec, Signal, find_leader};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_protocol::{FederationInfo, RegisterOperation, Route, SecretKey, Signed};

#[derive(Parser)]
struct Arguments {
    /// Path of the `vireo` binary
    #[arg(long, default_value = "target/release/vireo")]
    binary: PathBuf,
    #[arg(long, default_value_t = 2_000_000)]
    account_count: usize,
    #[arg(long, default_value_t = 32)]
    relay_count: usize,
    /// The outstanding registration requests of each relay; a real one has up to 4
    #[arg(long, default_value_t = 1)]
    request_count: usize,
    #[arg(long, default_value_t = 256)]
    batch_size: usize,
    /// Measure this many relays that only renew their leases and follow the feed, and nothing else
    #[arg(long)]
    idle_relay_count: Option<usize>,
}

#[derive(Clone)]
struct Relay {
    client: DirectoryClient,
    routes: Arc<[Signed<Route>]>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments {
        binary,
        account_count,
        relay_count,
        request_count,
        batch_size,
        idle_relay_count,
    } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let cluster = Cluster::create(&ClusterSpec::new(binary.canonicalize()?, directory.path(), 0))?;
    cluster.start().await?;
    if let Some(relay_count) = idle_relay_count {
        return idle_relays::measure_idle_relays(&cluster, relay_count).await;
    }
    let mut tasks = JoinSet::new();
    for _ in 0..relay_count {
        let federation = cluster.federation().clone();
        tasks.spawn_blocking(move || create_relay(federation, account_count / relay_count));
    }
    let relays = tasks.join_all().await;

    let registrations = relays.iter().flat_map(|relay| {
        let parts = relay.routes.chunks(relay.routes.len().div_ceil(request_count));
        parts.map(|part| {
            register_accounts(Relay { routes: part.into(), ..relay.clone() }, batch_size)
        })
    });
    let registrations = Vec::from_iter(registrations).into_iter();
    measure_rate(&cluster, "registrations", registrations).await?;
    let lookups = relays.iter().map(|relay| look_up_accounts(relay.clone(), batch_size));
    measure_rate(&cluster, "lookups", lookups).await?;
    let leader = find_leader(cluster.directory_nodes()).await?;
    let (memory_mib, disk_mib) =
        (leader.read_usage().peak_resident_bytes >> 20, leader.measure_storage_bytes() >> 20);
    println!("leader: {memory_mib} MiB of peak memory, {disk_mib} MiB of disk");
    for signal in [Signal::KILL, Signal::STOP].repeat(3) {
        println!(
            "failover after {signal:?}: {:.2?}",
            measure_failover(&cluster, &relays[0], signal).await?
        );
    }
    Ok(())
}

fn create_relay(federation: FederationInfo, account_count: usize) -> Relay {
    let options = ClientOptions { timeout: Duration::from_secs(60), ..ClientOptions::default() };
    let sign_route = |_| {
        let key = SecretKey::generate();
        key.sign(federation.id, Route::new(key.to_id(), options.key.to_id()))
    };
    Relay {
        routes: (0..account_count).map(sign_route).collect(),
        client: DirectoryClient::new(federation, options).with_witness(Arc::default()),
    }
}

async fn register_accounts(relay: Relay, batch_size: usize) -> Result<usize> {
    for routes in relay.routes.chunks(batch_size) {
        let operations: Vec<_> = routes.iter().copied().map(RegisterOperation::Create).collect();
        for (result, expected) in
            relay.client.apply_operations(&operations).await?.into_iter().zip(routes)
        {
            ensure!(result?.map(|register| register.route.route) == Some(expected.record));
        }
    }
    Ok(relay.routes.len())
}

async fn look_up_accounts(relay: Relay, batch_size: usize) -> Result<usize> {
    for routes in relay.routes.chunks(batch_size) {
        let accounts: Vec<_> = routes.iter().map(|route| route.account).collect();
        for (route, expected) in
            relay.client.look_up_routes(&accounts, |_| false).await?.into_iter().zip(routes)
        {
            ensure!(route.map(|route| route.route) == Some(expected.record));
        }
    }
    Ok(relay.routes.len())
}

async fn measure_rate(
    cluster: &Cluster,
    name: &str,
    tasks: impl Iterator<Item = impl Future<Output = Result<usize>> + Send + 'static>,
) -> Result<()> {
    let leader = find_leader(cluster.directory_nodes()).await?;
    let read_cpu_time = || cluster.nodes().map(|node| node.read_usage().cpu_time).sum::<Duration>();
    let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
    let start_leader_time = leader.read_usage().cpu_time;
    let count = JoinSet::from_iter(tasks).join_all().await.into_iter().sum::<Result<usize>>()?;
    let rate = count as f64 / start_time.elapsed().as_secs_f64();
    let cpu_time = (read_cpu_time() - start_cpu_time).div_f64(count as f64);
    let leader_time = (leader.read_usage().cpu_time - start_leader_time).div_f64(count as f64);
    println!(
        "{name}: {rate:.0}/s; CPU each: {leader_time:.1?} on the leader, {cpu_time:.1?} on all nodes"
    );
    Ok(())
}

/// Returns the time from `signal` to the next answer of a leader.
async fn measure_failover(cluster: &Cluster, relay: &Relay, signal: Signal) -> Result<Duration> {
    let leader = find_leader(cluster.directory_nodes()).await?;
    relay.client.renew_lease(None).await?;
    leader.send_signal(signal)?;
    let start_time = Instant::now();
    register_accounts(Relay { routes: relay.routes[..1].into(), ..relay.clone() }, 1).await?;
    let duration = start_time.elapsed();
    leader.kill().await?;
    leader.start()?;
    leader.wait_until_ready(Duration::from_secs(60)).await?;
    Ok(duration)
}
