//! Standalone mirrors and quotas.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio::time::timeout;
use toml::toml;
use vireo_cluster::{LaunchOptions, PortReservation, SAME_MACHINE_MIRROR_VARIABLE};
use vireo_faults::Fault;
use vireo_mirror_source::SourceState;
use vireo_protocol::mirror::MirrorKind;
use vireo_protocol::{AccountRequest, Cursor};

use super::{MessageLog, find_mirror, is_protected_by, list_block_files, wait_for_status};
use crate::support::{BINARY, TestFederation, run_cli, wait_until};

#[tokio::test]
async fn relay_prefers_its_standalone_mirror() {
    let federation = TestFederation::start(2).await;
    let mut messages = MessageLog::create(&federation).await;
    let port = PortReservation::bind(0).unwrap();
    let _mirror = start_standalone_mirror(&federation, &port, port.address()).await;
    wait_until(async || list_block_files(federation.get_node(1)).is_empty()).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn commit_that_takes_seconds_on_a_slow_link_causes_no_switch() {
    let federation = TestFederation::start(1).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let (port, listener) =
        (PortReservation::bind(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap();
    tokio::spawn(forward_slowly(listener, port.address()));
    let _mirror = start_standalone_mirror(&federation, &port, address).await;
    // A busy machine may stall the mirror during one attempt, but not during all.
    wait_until(async || {
        let before =
            wait_for_status(node, |status| is_protected_by(status, MirrorKind::Standalone)).await;
        messages.save_messages(1, 200_000).await;
        wait_for_status(node, |_| true).await.switch_count == before.switch_count
    })
    .await;
}

/// Forwards connections to `destination`, with 100 kB/s towards it.
async fn forward_slowly(listener: TcpListener, destination: SocketAddr) {
    while let Ok((client, _)) = listener.accept().await {
        let Ok(server) = TcpStream::connect(destination).await else { continue };
        let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
            (client.into_split(), server.into_split());
        tokio::spawn(async move { copy(&mut server_reader, &mut client_writer).await });
        tokio::spawn(async move {
            while let Ok(1..) = copy(&mut (&mut client_reader).take(1000), &mut server_writer).await
            {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    }
}

/// Starts a mirror on `port`, and waits until it protects relay 0, which dials `address`.
pub async fn start_standalone_mirror(
    federation: &TestFederation,
    port: &PortReservation,
    address: SocketAddr,
) -> Child {
    let (node, address) = (federation.get_node(0), address.to_string());
    let arguments = [
        format!("--federation={}", node.root_directory.join("federation.toml").display()),
        format!("--address={}", port.address()),
        format!("--relay={}", federation.get_relay(0).id),
        format!("--output-directory={}", federation.root_directory().join("mirror").display()),
    ];
    let arguments = [&["mirror", "init"][..], &arguments.each_ref().map(String::as_str)].concat();
    let result = run_cli(&arguments, "").await.expect_success().remove(0);
    let [id, config_path] = ["id", "config"].map(|key| result[key].as_str().unwrap());
    // The next port is not reserved for the metrics.
    let mut config: toml::Table = fs::read_to_string(config_path).unwrap().parse().unwrap();
    config.remove("metrics").unwrap();
    fs::write(config_path, config.to_string()).unwrap();
    let mut command = Command::new(BINARY);
    command.args(["mirror", "run", "--config", config_path]).env("VIREO_LOG", "off");
    let mirror = command.kill_on_drop(true).spawn().unwrap();

    node.update_config(toml! { mirror.standalone = [{ id = id, address = address }] }).unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    wait_for_status(node, |status| {
        status.state == SourceState::Protected
            && status.mirrors.len() == status.configured_count
            && status.mirrors.iter().any(|mirror| mirror.address.kind == MirrorKind::Standalone)
    })
    .await;
    mirror
}

#[tokio::test]
async fn relay_that_outgrows_its_mirror_never_exceeds_the_quota_and_moves_on() {
    const QUOTA_MIB: u64 = 4;
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[1].config_overrides = toml! { mirror_host.max_disk_mib = QUOTA_MIB };
    })
    .await;
    find_mirror(&federation).await;
    let (host, mut messages) = (federation.get_node(1), MessageLog::create(&federation).await);
    for _ in 0..10 {
        messages.save_messages(10, 60_000).await;
        let stored_bytes: u64 =
            list_block_files(host).iter().flat_map(fs::metadata).map(|file| file.len()).sum();
        assert!(stored_bytes <= QUOTA_MIB << 20, "the mirror stores {stored_bytes} bytes");
    }
    wait_for_status(federation.get_node(0), |status| {
        is_protected_by(status, MirrorKind::Directory)
    })
    .await;
    messages.assert_survives_erasure(&federation).await;
    wait_until(async || list_block_files(host).is_empty()).await;
}

#[tokio::test]
async fn first_relays_mirror_each_other_if_the_directory_accepts_no_copy() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_relay_count = 0 };
    })
    .await;
    assert_eq!(find_mirror(&federation).await, 1);
    MessageLog::create(&federation).await.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn directory_node_does_not_replace_one_of_two_mirrors() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { mirror.count = 2 };
    })
    .await;
    let (node, stopped_relay) = (federation.get_node(0), federation.get_relay(2).id);
    wait_for_status(node, |status| {
        status.mirrors.len() == 2 && is_protected_by(status, MirrorKind::Relay)
    })
    .await;
    let _fault = federation.inject_relay_fault(Fault::ProcessKill, 2).await;
    let status = wait_for_status(node, |status| {
        status.mirrors.iter().all(|mirror| mirror.address.key != stopped_relay)
    })
    .await;
    let kind = status.mirrors[0].address.kind;
    assert!(status.mirrors.iter().all(|mirror| mirror.address.kind == kind), "{status:?}");
    wait_for_status(node, |status| {
        is_protected_by(status, MirrorKind::Relay) && status.mirrors[0].is_on_same_machine
    })
    .await;
}

#[tokio::test]
async fn relay_restores_from_a_mirror_whose_disk_is_full() {
    let federation = TestFederation::start(2).await;
    find_mirror(&federation).await;
    let mut messages = MessageLog::create(&federation).await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    let _full_disk = federation.inject_relay_fault(Fault::DiskFull, 1).await;
    federation.remove_fault(erasure).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
#[should_panic(expected = "the relay serves no read")]
async fn relay_serves_reads_while_every_write_of_its_only_mirror_fails() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_relay_count = 0 };
        spec.cluster.relays[1].config_overrides = toml! { mirror.enabled = false };
    })
    .await;
    let account = MessageLog::create(&federation).await.account;
    let _full_disk = federation.inject_relay_fault(Fault::DiskFull, 1).await;
    let read_after_acknowledgement = async {
        let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position: 1 });
        account.session.update_account(request).await.is_ok() && account.read_page(1).await.is_ok()
    };
    let result = tokio::time::timeout(Duration::from_secs(10), read_after_acknowledgement).await;
    assert!(result == Ok(true), "the relay serves no read");
}

#[tokio::test]
async fn relay_that_alone_lacks_the_directory_saves_after_a_restart_of_its_mirror() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_relay_count = 0 };
        spec.cluster.relays[1].config_overrides = toml! { mirror.enabled = false };
    })
    .await;
    let mut messages = MessageLog::create(&federation).await;
    federation.wait_for_descriptors().await;
    let status = wait_for_status(federation.get_node(0), |_| true).await;
    let outage = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    for fault in [Fault::ProcessKill, Fault::PowerLoss] {
        messages.save_messages(1, 20).await;
        federation.restart_relay(fault, 1).await;
        // Long enough for the mirror to read the register.
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    messages.save_messages(1, 20).await;
    federation.remove_fault(outage).await.unwrap();
    // Only a segment of the mirror's current boot can be exported without `declare-lost --disk`.
    wait_for_status(federation.get_node(0), |next| next.switch_count > status.switch_count).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn relay_at_the_quota_of_every_mirror_serves_reads_and_saves_again_after_deletions() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_disk_mib = 24 };
        spec.cluster.relays[0].config_overrides = toml! { limits.timeline_retention = "1s" };
    })
    .await;
    let (node, account) = (federation.get_node(0), federation.create_account(0).await);
    let (sender, recipient) = (federation.create_account(0).await, account.id);
    let texts: Vec<_> =
        (0..100).map(|_| Alphanumeric.sample_string(&mut rand::rng(), 200_000)).collect();
    let send_all = async {
        for text in &texts {
            sender.send_text(recipient, text).await;
        }
    };
    let read_all = async {
        wait_until(async || account.session.get_account().await.unwrap().timeline_bytes > 8 << 20)
            .await;
        wait_for_status(node, |status| status.mirrors.iter().any(|mirror| mirror.is_full)).await;
        federation.restart_relay(Fault::ProcessKill, 0).await;
        let mut position = 0;
        wait_until(async || {
            let page = account.read_page(position).await.unwrap();
            position += page.entries.len() as u64;
            let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position });
            account.session.update_account(request).await.unwrap();
            position == texts.len() as u64
        })
        .await;
    };
    tokio::join!(send_all, read_all);
}

#[tokio::test]
async fn relay_whose_quota_falls_below_its_copy_serves_reads_and_saves_again_after_deletions() {
    check_deletions_below_lowered_quota(0).await;
}

#[tokio::test]
async fn deletion_of_a_few_large_bodies_among_many_small_ones_frees_a_full_mirror() {
    check_deletions_below_lowered_quota(1000).await;
}

/// Another account keeps `unread_count` small messages.
async fn check_deletions_below_lowered_quota(unread_count: usize) {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.relays[0].config_overrides = toml! { limits.timeline_retention = "1s" };
    })
    .await;
    let (host, mut messages) =
        (&federation.cluster().directory_nodes()[0], MessageLog::create(&federation).await);
    if unread_count > 0 {
        let mut unread_messages = MessageLog::create(&federation).await;
        for _ in 0..unread_count / 50 {
            unread_messages.save_messages(50, 20).await;
        }
    }
    for _ in 0..8 {
        messages.save_messages(10, 240_000).await;
    }
    messages.assert_complete().await;
    host.kill().await.unwrap();
    host.update_config(toml! { mirror_host.max_disk_mib = 12 }).unwrap();
    host.start().unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    let node = federation.get_node(0);
    wait_for_status(node, |status| status.mirrors.iter().any(|mirror| mirror.is_full)).await;
    assert!(messages.account.read_texts().await == messages.texts);

    let cursor = Cursor { incarnation: 1, position: messages.texts.len() as u64 };
    messages.account.session.update_account(AccountRequest::Acknowledge(cursor)).await.unwrap();
    messages.save_messages(1, 20).await;
    wait_for_status(node, |status| {
        status.mirrors.iter().any(|mirror| mirror.stored_bytes < 12 << 20)
    })
    .await;
}

#[tokio::test]
async fn store_above_half_of_the_only_quota_is_copied_again_after_damage_or_an_erasure() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_disk_mib = 256 };
        spec.cluster.relays[0].config_overrides = toml! {
            storage.memory_mib = 16
            mirror.check_interval = "3s"
        };
    })
    .await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    for _ in 0..52 {
        messages.save_messages(10, 240_000).await;
    }
    let host = &federation.cluster().directory_nodes()[0];
    // Near its quota the relay replaces the whole copy, which can precede the next check.
    let mut truncated_paths: Vec<PathBuf> = Vec::new();
    wait_until(async || {
        let is_replaced = truncated_paths.iter().all(|path| !path.exists());
        let is_reported = wait_for_status(node, |_| true).await.damage_count > 0;
        if is_replaced && !is_reported {
            truncated_paths = list_block_files(host);
            for path in &truncated_paths {
                let _ = fs::File::options().write(true).open(path).and_then(|file| file.set_len(1));
            }
        }
        is_reported
    })
    .await;
    wait_for_status(node, |status| {
        status.switch_count > 0 && status.state == SourceState::Protected
    })
    .await;

    host.kill().await.unwrap();
    fs::remove_dir_all(host.data_directory.join("mirror")).unwrap();
    host.start().unwrap();
    messages.save_messages(1, 20).await;
    wait_for_status(node, |status| status.state == SourceState::Protected).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn relay_confirms_nothing_without_a_mirror_on_another_machine() {
    let federation = TestFederation::start(2).await;
    let (node, account) = (federation.get_node(0), federation.create_account(0).await);
    account.deliver_text(account.id, "before").await;
    node.kill().await.unwrap();
    let environment = vec![(SAME_MACHINE_MIRROR_VARIABLE.into(), "false".into())];
    node.set_launch_options(LaunchOptions { wrapper: Vec::new(), environment });
    node.start().unwrap();
    let status = wait_for_status(node, |status| {
        let reason = status.wait_reason.as_deref().unwrap_or_default();
        status.check_committing().is_ok() || reason.contains("allow_same_machine_mirror")
    })
    .await;
    assert!(status.check_committing().is_err(), "{status:?}");
    let send = timeout(Duration::from_secs(3), account.send_text(account.id, "refused"));
    assert!(send.await.is_err(), "the relay has saved a message on one machine");

    node.kill().await.unwrap();
    node.update_config(toml! { peers.allow_same_machine_mirror = true }).unwrap();
    node.start().unwrap();
    account.deliver_text(account.id, "after").await;
}
