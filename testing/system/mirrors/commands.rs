//! No ordinary command discards what a mirror holds.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use toml::toml;
use vireo_cluster::Node;
use vireo_faults::{Fault, Target};
use vireo_protocol::directory::Consistency;
use vireo_protocol::mirror::MirrorKind;
use vireo_storage::{Database, StoreConfig};

use super::restore::create_directory_client;
use super::takeover::{
    kill_relay, list_takeovers, run_relay_command, start_takeover, wait_for_takeover,
};
use super::{
    MessageLog, fetch_status, find_mirror, is_protected_by, list_block_files, wait_for_status,
    wait_for_two_mirrors,
};
use crate::replication::configure_replication;
use crate::support::{CliOutput, TIMEOUT, TestFederation, run_cli, stop_node, wait_until};

#[tokio::test]
async fn recovery_before_or_after_a_takeover_keeps_unread_messages_and_statuses() {
    let federation = TestFederation::start(3).await;
    let run_command = async |name, arguments: &[&str]| {
        federation.run_user_command(name, arguments).await.expect_success()
    };
    let get_text = |lines: Vec<Value>, key| lines[0][key].as_str().unwrap().to_owned();
    let create_user = async |name, relay_index| {
        let arguments = ["account", "create", "--relay", &federation.get_relay(relay_index).url];
        get_text(run_command(name, &arguments).await, "account")
    };
    let (sender, mut users) = (create_user("sender", 1).await, Vec::new());
    for name in ["before", "after"] {
        let account = create_user(name, 0).await;
        let key =
            get_text(run_command(name, &["send", &sender, "sent", "--wait"]).await, "message_key");
        run_command("sender", &["send", &account, "unread", "--wait"]).await;
        users.push((name, account, key));
    }
    find_mirror(&federation).await;
    let _fault = federation.inject_relay_fault(Fault::DiskErase, 0).await;

    let destination = federation.get_relay(2);
    let recovery = ["account", "recover", "--to", &destination.url, "--timeout", "3s"];
    // On a busy machine, the timeout can precede the request.
    wait_until(async || {
        let detail = federation.run_user_command("before", &recovery).await.expect_error("timeout");
        detail.contains(&federation.get_relay(0).id.to_string())
    })
    .await;
    federation.restart_relay(Fault::PowerLoss, 2).await;
    start_takeover(&federation).await;
    // The destination may be the mirror, which has then restarted.
    run_relay_command(&federation, &["declare-lost", "--disk", "--yes"]).await.expect_success();
    wait_for_takeover(&federation, |takeover| takeover["phase"] == "complete").await;
    let account = users[0].1.parse().unwrap();
    wait_until(async || federation.look_up_route(account).await.unwrap().version == 2).await;

    for (name, _, key) in users {
        let account = run_command(name, &recovery[..4]).await.remove(0);
        let entries = run_command(name, &["timeline"]).await;
        let texts = Vec::from_iter(entries.iter().filter_map(|entry| entry["text"].as_str()));
        assert_eq!(texts, ["unread"], "{name}");
        assert_eq!(
            (&account["home"], &account["incarnation"]),
            (&json!(destination.id), &json!(1))
        );
        assert_eq!(get_text(run_command(name, &["status", &key]).await, "status"), "delivered");
    }
}

#[tokio::test]
async fn relay_is_not_declared_lost_while_a_running_mirror_holds_its_accounts() {
    let federation = TestFederation::start(2).await;
    let mut messages = MessageLog::create(&federation).await;
    find_mirror(&federation).await;
    stop_node(federation.get_node(0)).await;
    let declare_loss =
        async || run_relay_command(&federation, &["declare-lost", "--with-mirrors", "--yes"]).await;
    let detail = declare_loss().await.expect_error("accounts_remaining");
    for expected in [" 1 account", "take-over", &federation.get_relay(1).id.to_string()] {
        assert!(detail.contains(expected), "{detail}");
    }
    start_takeover(&federation).await;
    declare_loss().await.expect_error("accounts_remaining");
    messages.account.move_to(federation.get_relay(1).id).await.unwrap();
    declare_loss().await.expect_success();
    messages.assert_complete().await;
}

#[tokio::test]
async fn commands_of_the_last_mirror_name_its_relay_and_keep_the_copy() {
    let federation = TestFederation::start(2).await;
    let (mut messages, node) = (MessageLog::create(&federation).await, federation.get_node(1));
    let (config, mirrored) =
        (node.config_path.to_str().unwrap(), federation.get_relay(0).id.to_string());
    let run_command = async |arguments: &[&str]| -> CliOutput {
        run_cli(&[arguments, &["--config", config]].concat(), "").await
    };
    let backup = federation.root_directory().join("backup");
    run_command(&["admin", "backup", backup.to_str().unwrap()]).await.expect_success();
    find_mirror(&federation).await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;

    run_command(&["admin", "drain"]).await.expect_success();
    let get_progress = async || run_command(&["admin", "drain", "--status"]).await.expect_success();
    wait_until(async || get_progress().await[0]["state"] == "complete").await;
    assert_eq!(get_progress().await[0]["mirrored_relays"], json!([mirrored]));
    stop_node(node).await;
    let output = run_command(&["relay", "reset", "--yes", "--discard-accounts"]).await;
    assert!(output.expect_error("mirrored_relays_remaining").contains(&mirrored));
    let output = run_command(&["relay", "restore", backup.to_str().unwrap()]).await;
    fs::remove_dir_all(output.expect_success()[0]["replaced_directory"].as_str().unwrap()).unwrap();
    node.start().unwrap();
    federation.remove_fault(erasure).await.unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn each_loss_of_a_decommission_needs_its_own_option() {
    let federation = TestFederation::start(2).await;
    federation.create_account(1).await;
    find_mirror(&federation).await;
    let _faults = [kill_relay(&federation, 0).await, kill_relay(&federation, 1).await];
    let (config, mirrored) = (
        federation.get_node(1).config_path.to_str().unwrap(),
        federation.get_relay(0).id.to_string(),
    );
    let command =
        ["relay", "decommission", "--yes", "--config", config, "--discard-copy-of", &mirrored];
    run_cli(&command, "").await.expect_error("accounts_remaining");
    run_cli(&[&command[..], &["--discard-accounts"]].concat(), "").await.expect_success();
}

#[tokio::test]
async fn drained_mirror_is_needed_until_the_copy_on_its_replacement_is_complete() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_bandwidth_mbit_s = 1 };
    })
    .await;
    find_mirror(&federation).await;
    // The copy of these to a directory node takes over two minutes.
    let mut messages = MessageLog::create(&federation).await;
    messages.save_messages(100, 200_000).await;
    find_mirror(&federation).await;
    let host = federation.get_node(1);
    host.run_admin_command(&["drain"]).await.unwrap();
    wait_for_status(federation.get_node(0), |status| {
        status.mirrors.iter().any(|mirror| mirror.address.kind == MirrorKind::Directory)
    })
    .await;
    let progress = host.run_admin_command(&["drain", "--wait"]).await.unwrap();
    assert_eq!(progress[0]["mirrored_relays"], json!([federation.get_relay(0).id]));

    let node = federation.get_node(0);
    configure_replication(node, &[node, host]);
    let error = node.run_admin_command(&["replication", "enable"]).await.unwrap_err();
    assert!(error.to_string().contains("copy is incomplete"), "{error}");
}

#[tokio::test]
async fn drained_mirror_is_released_although_the_remaining_one_shared_its_segment() {
    let federation = TestFederation::start_with(4, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { mirror.count = 2 };
    })
    .await;
    let mut messages = MessageLog::create(&federation).await;
    wait_for_two_mirrors(&federation).await;
    messages.assert_complete().await;
    let host_index = find_mirror(&federation).await;
    let host = federation.get_node(host_index);
    wait_until(async || {
        let progress = host.run_admin_command(&["drain", "--wait"]).await.unwrap();
        progress[0]["mirrored_relays"] == json!([])
    })
    .await;
    let _loss = kill_relay(&federation, host_index).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn drained_mirror_is_released_without_a_replacement_if_a_quorum_remains() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { mirror.count = 2 };
    })
    .await;
    let mut messages = MessageLog::create(&federation).await;
    wait_for_two_mirrors(&federation).await;
    wait_until(async || {
        let progress = federation.get_node(1).run_admin_command(&["drain", "--wait"]).await;
        progress.unwrap()[0]["mirrored_relays"] == json!([])
    })
    .await;
    let _loss = kill_relay(&federation, 1).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn relay_restarts_while_its_only_possible_mirror_drains() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.directory_config_overrides = toml! { mirror_host.max_relay_count = 0 };
        spec.cluster.relays[1].config_overrides = toml! { mirror.enabled = false };
    })
    .await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    messages.save_messages(5, 60_000).await;
    federation.get_node(1).run_admin_command(&["drain"]).await.unwrap();
    wait_for_status(node, |status| status.mirrors.iter().any(|item| item.available_bytes == 0))
        .await;
    stop_node(node).await;
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn removal_of_a_node_names_the_relays_that_it_mirrors() {
    let federation = start_with_group(3).await;
    let (host, other) = find_mirror_node(&federation).await;
    let result = remove_member(other, host).await;
    assert_eq!(result[0]["mirrored_relays"], json!([federation.get_relay(0).id]));
}

#[tokio::test]
async fn new_group_keeps_its_mirror_and_confirms_nothing_until_it_has_a_second_voter() {
    let federation = start_with_spare_addresses().await;
    let nodes @ [node, second_node] = [0, 2].map(|index| federation.get_node(index));
    let mut messages = MessageLog::create(&federation).await;
    let single_node_config = fs::read(&node.config_path).unwrap();
    let enable_replication = async || {
        find_mirror(&federation).await;
        configure_replication(node, &nodes);
        node.run_admin_command(&["replication", "enable"]).await.unwrap();
    };
    let is_waiting = async || {
        let reason = fetch_status(node).await.and_then(|status| status.unavailable_reason);
        reason.is_some_and(|reason| reason.contains("second voter"))
    };
    enable_replication().await;
    // A restart would otherwise wait for the other peer before it elects itself.
    configure_replication(node, &[node]);
    for is_erased in [false, true] {
        wait_until(is_waiting).await;
        node.run_admin_command(&["invite", "create"]).await.unwrap_err();
        node.kill().await.unwrap();
        if is_erased {
            fs::remove_dir_all(&node.data_directory).unwrap();
            fs::write(&node.config_path, &single_node_config).unwrap();
        }
        node.start().unwrap();
    }
    messages.assert_complete().await;

    second_node.kill().await.unwrap();
    fs::remove_dir_all(&second_node.data_directory).unwrap();
    configure_replication(second_node, &nodes);
    second_node.start().unwrap();
    enable_replication().await;
    messages.assert_complete().await;
    wait_until(async || list_block_files(federation.get_node(1)).is_empty()).await;
}

#[tokio::test]
async fn conversion_with_disabled_mirrors_keeps_the_copy_until_it_is_discarded() {
    let federation = start_with_spare_addresses().await;
    let nodes @ [node, _] = [0, 2].map(|index| federation.get_node(index));
    let mut messages = MessageLog::create(&federation).await;
    find_mirror(&federation).await;
    node.update_config(toml! { mirror.enabled = false }).unwrap();
    configure_replication(node, &[node]);
    let error = node.run_admin_command(&["replication", "enable"]).await.unwrap_err();
    assert!(error.to_string().contains("must name another voter"), "{error}");

    configure_replication(node, &nodes);
    node.run_admin_command(&["replication", "enable"]).await.unwrap();
    configure_replication(node, &[node]);
    stop_node(node).await;
    node.start().unwrap();
    wait_until(async || {
        assert!(!node.is_ready().await, "one voter serves without mirror.discard_copies");
        let reason = fetch_status(node).await.and_then(|status| status.unavailable_reason);
        reason.is_some_and(|reason| reason.contains("second voter"))
    })
    .await;

    stop_node(node).await;
    node.update_config(toml! { mirror.discard_copies = true }).unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn new_group_returns_from_a_takeover_once_it_has_a_second_voter() {
    let federation = start_with_spare_addresses().await;
    let nodes @ [node, second_node] = [0, 2].map(|index| federation.get_node(index));
    let mut messages = MessageLog::create(&federation).await;
    find_mirror(&federation).await;
    configure_replication(node, &nodes);
    node.run_admin_command(&["replication", "enable"]).await.unwrap();
    for node in nodes {
        node.kill().await.unwrap();
    }
    start_takeover(&federation).await;
    wait_for_takeover(&federation, |takeover| takeover["phase"] == "exporting").await;
    fs::remove_dir_all(&second_node.data_directory).unwrap();
    configure_replication(second_node, &nodes);
    nodes.iter().for_each(|node| node.start().unwrap());
    messages.assert_complete().await;
}

/// Relay 2 only provides the addresses of a second voter.
async fn start_with_spare_addresses() -> TestFederation {
    TestFederation::start_with(3, |spec| {
        spec.cluster.relays[2].config_overrides = toml! {
            mirror.enabled = false
            mirror_host.max_relay_count = 0
        };
    })
    .await
}

#[tokio::test]
async fn interrupted_backup_is_not_restored_and_does_not_block_the_next() {
    let federation = TestFederation::start(1).await;
    let node = federation.get_node(0);
    let [backup, partial] =
        ["backup", "backup.partial"].map(|name| federation.root_directory().join(name));
    // This is the first step of a backup, and the only one that writes its manifest before the last.
    drop(Database::open(&partial, &StoreConfig::default()).unwrap());
    stop_node(node).await;
    let [config, partial_name] = [&node.config_path, &partial].map(|path| path.to_str().unwrap());
    let output = run_cli(&["relay", "restore", partial_name, "--config", config], "").await;
    assert!(output.expect_error("usage").contains("interrupted"));
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    node.run_admin_command(&["backup", backup.to_str().unwrap()]).await.unwrap();
    assert!(backup.exists() && !partial.exists());
}

#[tokio::test]
async fn start_takes_no_other_node_of_a_group_for_its_removed_mirror() {
    let federation = start_with_group(2).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    let (host, other) = find_mirror_node(&federation).await;
    messages.assert_complete().await;
    let erasure = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    remove_member(other, host).await;
    host.kill().await.unwrap();
    let doctor = ["admin", "doctor", "--config", other.config_path.to_str().unwrap()];
    wait_until(async || {
        let findings = run_cli(&doctor, "").await.lines;
        findings
            .iter()
            .any(|finding| finding["check"] == "replication" && finding["severity"] == "warning")
    })
    .await;
    let directory = create_directory_client(&federation);
    wait_until(async || {
        let record =
            directory.read_relay(federation.get_relay(1).id, Consistency::Linearizable).await;
        record.unwrap().unwrap().descriptor.unwrap().peer_addresses.len() == 1
    })
    .await;
    federation.remove_fault(erasure).await.unwrap();
    wait_for_status(node, |status| {
        status
            .check_committing()
            .is_err_and(|reason| reason.contains("no reachable node with its key"))
    })
    .await;
    host.start().unwrap();
    messages.assert_complete().await;
}

/// Removes `member` through `node`, once their group has a leader. A busy machine causes elections.
async fn remove_member(node: &Node, member: &Node) -> Vec<Value> {
    let command = ["replication", "remove", &member.replication_listener.advertised_address];
    let mut result = Ok(Vec::new());
    wait_until(async || {
        result = node.run_admin_command(&command).await;
        !result.as_ref().is_err_and(|error| error.to_string().contains("no reachable leader"))
    })
    .await;
    result.unwrap()
}

/// Starts relay 0 as a single node, and relay 1 as a group that tolerates slow heartbeats.
async fn start_with_group(replica_count: usize) -> TestFederation {
    TestFederation::start_with(2, |spec| {
        spec.cluster.relays[1].replica_count = replica_count;
        spec.cluster.relays[1].config_overrides = toml! { replication.election_timeout = "2s" };
    })
    .await
}

/// Returns the node of relay 1 that protects relay 0, and another node of relay 1.
async fn find_mirror_node(federation: &TestFederation) -> (&Node, &Node) {
    let status = wait_for_status(federation.get_node(0), |status| {
        is_protected_by(status, MirrorKind::Relay)
    });
    let address = status.await.mirrors.remove(0).address.address;
    let (hosts, others): (Vec<_>, Vec<_>) = (federation.get_relay(1).nodes.iter())
        .partition(|node| node.listeners.last().unwrap().advertised_address == address);
    (hosts[0], others[0])
}

#[tokio::test]
async fn replication_is_not_enabled_without_another_voter_or_the_directory() {
    let federation = TestFederation::start(2).await;
    let nodes @ [node, _] = [0, 1].map(|index| federation.get_node(index));
    let mut messages = MessageLog::create(&federation).await;
    find_mirror(&federation).await;
    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    for (voters, expected) in [(&nodes[..1], "another voter"), (&nodes, "needs a lease")] {
        configure_replication(node, voters);
        let error = node.run_admin_command(&["replication", "enable"]).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        messages.assert_complete().await;
    }
}

#[tokio::test]
async fn group_that_waits_for_its_second_voter_is_not_taken_over() {
    let federation = TestFederation::start_with(2, |spec| {
        // The conversion counts as a graceful stop, whose delay is three quarters of the lease.
        spec.cluster.lease_period = Duration::from_secs(16);
        spec.cluster.directory_config_overrides = toml! { takeover_delay = "5s" };
    })
    .await;
    let nodes @ [node, _] = [0, 1].map(|index| federation.get_node(index));
    find_mirror(&federation).await;
    configure_replication(node, &nodes);
    node.run_admin_command(&["replication", "enable"]).await.unwrap();
    // After a restart, it is not even the leader.
    node.kill().await.unwrap();
    node.start().unwrap();
    let relay = federation.get_relay(0).id.to_string();
    let takeover = wait_until(async || {
        let takeovers = list_takeovers(&federation).await;
        takeovers.iter().any(|item| item["relay"] == relay && !item["exporter"].is_null())
    });
    tokio::time::timeout(Duration::from_secs(30), takeover).await.unwrap_err();
}
