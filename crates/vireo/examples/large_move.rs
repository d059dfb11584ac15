//! Moves one large account under traffic over a slow link, and measures how long it is fenced.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::RngCore;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use vireo_client::session::{DeviceConfig, DeviceSession, Federation, SessionOptions, Submission};
use vireo_cluster::{ClusterSpec, Node};
use vireo_faults::{Fault, NetworkSpec, Target, Testbed, TestbedSpec};
use vireo_protocol::{
    AccountId, Cursor, Device, DeviceList, Digest, EncryptionKey, Event, MessageStatus,
    ReadTimeline, RelayId, Route, SecretKey,
};

#[derive(Parser)]
struct Arguments {
    /// Path of the `vireo` binary
    #[arg(long, default_value = "target/release/vireo")]
    binary: PathBuf,
    /// Number of senders, each of which sends one message before the move
    #[arg(long, default_value_t = 100_000)]
    flow_count: usize,
    #[arg(long, default_value_t = 1024)]
    mail_mib: usize,
    /// Number of further accounts on the source, each with one message of 10 KiB
    #[arg(long, default_value_t = 0)]
    bystander_count: usize,
    #[arg(long, default_value_t = 100.0)]
    bandwidth_mbit_s: f64,
    /// Round trip between the source and the destination
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    /// Rate of messages to the account during the move
    #[arg(long, default_value_t = 200)]
    messages_per_second: u32,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments {
        binary,
        flow_count,
        mail_mib,
        bystander_count,
        bandwidth_mbit_s,
        round_trip_ms,
        messages_per_second,
    } = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let cluster = ClusterSpec::new(binary.canonicalize()?, directory.path(), 3);
    let (near, far) = (Duration::ZERO, Duration::from_millis(round_trip_ms));
    let site_round_trips = vec![vec![near, far], vec![far, near]];
    let network = Some(NetworkSpec { site_round_trips, ..NetworkSpec::default() });
    let testbed =
        Testbed::start(TestbedSpec { cluster, limits: Vec::new(), network, preload: false })
            .await?;
    let [source, destination, other] = testbed.cluster().relays() else { unreachable!() };
    let federation =
        &Federation::new(testbed.cluster().federation().clone(), SessionOptions::default());

    let (key, recipient) = create_account(federation, source.id).await?;
    let account = key.to_id();
    let send_messages = async |_| {
        let (_, sender) = create_account(federation, other.id).await?;
        anyhow::Ok(deliver_message(sender, account, (mail_mib << 20) / flow_count).await?.0)
    };
    let mut expected: Vec<Digest> =
        stream::iter(0..flow_count).map(send_messages).buffer_unordered(256).try_collect().await?;
    let create_bystander = async |_| {
        let (key, session) = create_account(federation, source.id).await?;
        deliver_message(session, key.to_id(), BYSTANDER_MAIL_BYTES).await.map(drop)
    };
    stream::iter(0..bystander_count).map(Ok).try_for_each_concurrent(256, create_bystander).await?;

    let _limit = testbed
        .inject_fault(Fault::BandwidthLimit { bandwidth_mbit_s }, &[Target::Relay(0)])
        .await?;
    let (sender, stop) = (create_account(federation, other.id).await?.1, CancellationToken::new());
    let traffic = tokio::spawn(send_traffic(sender, account, messages_per_second, stop.clone()));
    let placement = federation.sign_move(&key, Route::new(account, source.id), destination.id);
    let start_time = Instant::now();
    let move_account = async { Ok(federation.place_account(placement, None, |_| {}).await?) };
    let (_, fence_time) = tokio::try_join!(move_account, wait_for_fence(&source.nodes[0]))?;
    println!("move: {:.2?}, fenced: at most {:.0?}", start_time.elapsed(), fence_time.elapsed());
    tokio::time::sleep(Duration::from_secs(3)).await;
    stop.cancel();

    let (digests, mut delays): (Vec<_>, Vec<_>) = traffic.await??.into_iter().unzip();
    delays.sort();
    println!(
        "delivery during the move: p99 {:.0?}, max {:.0?}",
        delays[delays.len() * 99 / 100],
        delays[delays.len() - 1]
    );
    expected.extend(digests);
    expected.sort();
    ensure!(
        read_sorted_digests(&recipient).await? == expected,
        "the timeline differs from the sent messages"
    );
    println!("all {} messages are in the timeline once", expected.len());
    Ok(())
}

async fn create_account(
    federation: &Federation,
    home: RelayId,
) -> Result<(SecretKey, Arc<DeviceSession>)> {
    let (key, device_key) = (SecretKey::generate(), SecretKey::generate());
    let account = key.to_id();
    let device = Device {
        id: device_key.to_id(),
        encryption_key: EncryptionKey(rand::random()),
        revoked: false,
    };
    let devices = DeviceList { account, version: 1, devices: vec![device] };
    let placement = federation.sign_initial_placement(&key, Route::new(account, home), devices);
    federation.place_account(placement, None, |_| {}).await?;
    Ok((
        key,
        DeviceSession::start(federation, DeviceConfig::new(account, device_key, home, 1)).into(),
    ))
}

/// Returns the digest of a random message, and the time until its status was `delivered`.
async fn deliver_message(
    sender: Arc<DeviceSession>,
    recipient: AccountId,
    byte_count: usize,
) -> Result<(Digest, Duration)> {
    let mut payload = vec![0; byte_count];
    rand::rng().fill_bytes(&mut payload);
    let (digest, start_time) = (Digest::compute(&[&payload]), Instant::now());
    let saved = sender
        .submit(Submission::Unsigned {
            recipient,
            ciphertext: Bytes::from(payload).into(),
            key: None,
        })
        .await?;
    while sender.get_status(saved.key).await? != MessageStatus::Delivered {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok((digest, start_time.elapsed()))
}

async fn send_traffic(
    sender: Arc<DeviceSession>,
    recipient: AccountId,
    messages_per_second: u32,
    stop: CancellationToken,
) -> Result<Vec<(Digest, Duration)>> {
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / messages_per_second);
    let mut deliveries = JoinSet::new();
    while stop.run_until_cancelled(ticks.tick()).await.is_some() {
        deliveries.spawn(deliver_message(sender.clone(), recipient, 500));
    }
    deliveries.join_all().await.into_iter().collect()
}

/// Returns the last instant at which `node` is known not to have fenced an account.
async fn wait_for_fence(node: &Node) -> Result<Instant> {
    let mut unfenced_time = Instant::now();
    loop {
        let request_time = Instant::now();
        if node.fetch_metrics().await?.sum("vireo_rules_total{rule=\"fenced\"}") > 0.0 {
            return Ok(unfenced_time);
        }
        unfenced_time = request_time;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn read_sorted_digests(session: &DeviceSession) -> Result<Vec<Digest>> {
    let mut digests = Vec::new();
    loop {
        let after = Cursor { incarnation: 1, position: digests.len() as u64 };
        let page =
            session.read_timeline(ReadTimeline { after, limit: 1000, archived: false }).await?;
        if page.entries.is_empty() {
            digests.sort();
            return Ok(digests);
        }
        for entry in page.entries {
            let Event::Message(envelope) = entry.event else { bail!("unexpected entry {entry:?}") };
            digests.push(Digest::compute(&[&envelope.message.ciphertext]));
        }
    }
}

const BYSTANDER_MAIL_BYTES: usize = 10 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
