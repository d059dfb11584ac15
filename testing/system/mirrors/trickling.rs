//! A mirror that shows progress but completes nothing neither stops its relay nor causes a takeover.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use toml::toml;
use vireo_cluster::PortReservation;
use vireo_faults::Fault;
use vireo_protocol::mirror::MirrorKind;

use super::placement::start_standalone_mirror;
use super::takeover::list_takeovers;
use super::unconfirmed_commits::crash_with_unconfirmed_message;
use super::{MessageLog, find_mirror, is_protected_by, wait_for_status};
use crate::support::{TestFederation, wait_until};

#[tokio::test]
async fn trickling_mirror_is_replaced() {
    let federation = TestFederation::start(1).await;
    let mirror = TricklingMirror::start(&federation).await;
    let mut messages = MessageLog::create(&federation).await;
    mirror.is_trickling.store(true, Relaxed);
    messages.save_messages(1, 60_000).await;
    let node = federation.get_node(0);
    wait_for_status(node, |status| is_protected_by(status, MirrorKind::Directory)).await;
    messages.assert_complete().await;
}

#[tokio::test]
async fn start_copies_its_last_commits_to_another_mirror_if_the_previous_one_trickles() {
    let federation = TestFederation::start(1).await;
    let mirror = TricklingMirror::start(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    // Without the directory, the running relay cannot switch.
    let outage = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    mirror.is_trickling.store(true, Relaxed);
    let restart_relay = async {
        wait_for_status(node, |status| status.check_committing().is_err()).await;
        node.kill().await.unwrap();
        federation.remove_fault(outage).await.unwrap();
        node.start().unwrap();
    };
    tokio::join!(messages.save_messages(1, 60_000), restart_relay);
    messages.assert_complete().await;
}

#[tokio::test]
async fn start_continues_with_a_quorum_while_its_other_mirror_trickles() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { mirror.count = 2 };
    })
    .await;
    let mirror = TricklingMirror::start(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    wait_for_status(node, |status| status.mirrors.len() == 2).await;
    mirror.is_trickling.store(true, Relaxed);
    let outage = crash_with_unconfirmed_message(&federation, 60_000).await;
    federation.remove_fault(outage).await.unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn relay_that_cannot_commit_or_start_is_not_taken_over() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.directory_config_overrides = toml! { takeover_delay = "3s" };
    })
    .await;
    let mut messages = MessageLog::create(&federation).await;
    find_mirror(&federation).await;
    let (node, relay) = (federation.get_node(0), federation.get_relay(0).id.to_string());
    let partition = federation.inject_relay_fault(Fault::MirrorPartition, 0).await;
    let outlast_delay = async {
        for _ in 0..2 {
            let wait_for_takeover = wait_until(async || {
                let takeovers = list_takeovers(&federation).await;
                takeovers.iter().any(|item| item["relay"] == relay && !item["exporter"].is_null())
            });
            timeout(Duration::from_secs(8), wait_for_takeover).await.unwrap_err();
            node.kill().await.unwrap();
            node.start().unwrap();
        }
        federation.remove_fault(partition).await.unwrap();
    };
    tokio::join!(messages.save_messages(1, 20), outlast_delay);
    messages.assert_complete().await;
}

#[tokio::test]
async fn mirror_whose_connections_are_closed_or_silent_is_dialed_again_and_stays() {
    let federation = TestFederation::start(1).await;
    let mirror = TricklingMirror::start(&federation).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let status =
        wait_for_status(node, |status| is_protected_by(status, MirrorKind::Standalone)).await;
    for interruption in [Interruption::Close, Interruption::Silence] {
        mirror.interruptions.send_replace(interruption);
        messages.save_messages(3, 20).await;
        assert_eq!(wait_for_status(node, |_| true).await.switch_count, status.switch_count);
    }
    messages.assert_survives_erasure(&federation).await;
}

#[derive(Clone, Copy, PartialEq)]
enum Interruption {
    Close,
    Silence,
}

/// The standalone mirror of relay 0, behind a proxy.
struct TricklingMirror {
    /// While set, the mirror gets 20 bytes a second once a connection has opened a segment.
    is_trickling: Arc<AtomicBool>,
    /// Each value applies to the connections that are open when it is sent.
    interruptions: watch::Sender<Interruption>,
    _resources: (Child, PortReservation, AbortOnDropHandle<()>),
}

impl TricklingMirror {
    async fn start(federation: &TestFederation) -> Self {
        let port = PortReservation::bind(0).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (proxy_address, mirror_address) = (listener.local_addr().unwrap(), port.address());
        let is_trickling = Arc::<AtomicBool>::default();
        let flag = is_trickling.clone();
        let (interruptions, receiver) = watch::channel(Interruption::Close);
        let proxy = AbortOnDropHandle::new(tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                let (flag, mut receiver) = (flag.clone(), receiver.clone());
                receiver.mark_unchanged();
                connections.spawn(async move {
                    let mut forward = pin!(forward_connection(client, mirror_address, flag));
                    tokio::select! {
                        biased;
                        _ = receiver.changed() => {}
                        _ = &mut forward => return,
                    }
                    if *receiver.borrow() == Interruption::Silence {
                        std::future::pending().await
                    }
                });
            }
        }));
        let process = start_standalone_mirror(federation, &port, proxy_address).await;
        Self { is_trickling, interruptions, _resources: (process, port, proxy) }
    }
}

async fn forward_connection(
    mut client: TcpStream,
    mirror_address: SocketAddr,
    is_trickling: Arc<AtomicBool>,
) -> std::io::Result<()> {
    /// Enough for a handshake, a seal and the opening of a segment.
    const UNLIMITED_BYTES: usize = 8 << 10;
    let mut mirror = TcpStream::connect(mirror_address).await?;
    client.set_nodelay(true).and(mirror.set_nodelay(true))?;
    let ((mut client_reader, mut client_writer), (mut mirror_reader, mut mirror_writer)) =
        (client.split(), mirror.split());
    let forward_requests = async {
        let (mut buffer, mut byte_count) = ([0; 1024], 0);
        while let length @ 1.. = client_reader.read(&mut buffer).await? {
            byte_count += length;
            if byte_count <= UNLIMITED_BYTES || !is_trickling.load(Relaxed) {
                mirror_writer.write_all(&buffer[..length]).await?;
                continue;
            }
            for &byte in &buffer[..length] {
                mirror_writer.write_u8(byte).await?;
                sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    };
    tokio::select! {
        result = forward_requests => result,
        result = tokio::io::copy(&mut mirror_reader, &mut client_writer) => result.map(drop),
    }
}
