//! The `vireo directory` commands, in the order in which an operator uses them.

use std::path::Path;

use tokio::process::{Child, Command};
use vireo_client::session::{DeviceConfig, DeviceSession, Federation};
use vireo_cluster::{Node, PortReservation, find_leader};
use vireo_config::{read_federation_file, write_federation_file};
use vireo_directory::{DirectoryConfig, read_member_key};
use vireo_faults::flip_bit_in_pattern;
use vireo_protocol::{ErrorCode, FederationInfo, encode};

use super::{MockRelay, get_refusal_code};
use crate::support::{
    BINARY, CliOutput, HttpClient, TIMEOUT, TestFederation, apply_timeout, run_cli, stop_node,
    wait_until,
};

#[tokio::test]
async fn operator_creates_a_federation_admits_a_relay_and_replaces_every_node() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    let ports = [(); 3].map(|()| reserve_consecutive_ports());
    let [first, second, third] = ports.each_ref().map(|ports| ports[0].address().to_string());
    run_command(root, &format!("init --node {first} --output-directory ROOT"))
        .await
        .expect_success();
    run_command(root, &format!("init --node {first} --output-directory ROOT"))
        .await
        .expect_error("already_exists");
    let first_node = start_node(root, "node-1");
    let config = "--config ROOT/node-1/directory.toml";

    let relay = MockRelay::new(&read_federation_file(&root.join("federation.toml")).unwrap());
    assert_eq!(get_refusal_code(relay.client.renew_lease(None).await), ErrorCode::NotAdmitted);
    assert_eq!(
        get_refusal_code(relay.client.set_admission(relay.id, true).await),
        ErrorCode::Unauthorized
    );
    assert_eq!(
        get_refusal_code(relay.client.remove_member(first.clone()).await),
        ErrorCode::Unauthorized
    );
    run_command(root, &format!("admit {} {config}", relay.id)).await.expect_success();
    let (key, route) = relay.register_account().await;
    let output = run_command(root, &format!("remove-node {first} {config}")).await;
    assert!(
        output
            .expect_error("failed")
            .contains("refused the request: the change would leave no quorum")
    );

    run_command(root, &format!("add-node {config} --node {second} --output-directory ROOT/voter"))
        .await
        .expect_success();
    run_command(
        root,
        &format!("add-node {config} --node {third} --read-replica --output-directory ROOT/replica"),
    )
    .await
    .expect_success();
    let _nodes = [start_node(root, "voter"), start_node(root, "replica")];
    wait_until(async || {
        let members = run_command(root, &format!("status {config}")).await.expect_success();
        members.len() == 3 && members.iter().filter(|member| member["role"] == "voter").count() == 2
    })
    .await;
    wait_until(async || {
        let config = DirectoryConfig::load(&root.join("node-1/directory.toml")).unwrap();
        config.replication.read_peers().unwrap().len() == 2
    })
    .await;
    let config = "--config ROOT/voter/directory.toml";
    run_command(root, &format!("remove-node {first} {config}")).await.expect_success();
    drop(first_node);

    // The relay's federation file names only the removed node.
    relay.renew_route(&key, route).await;
    wait_until(async || {
        let addresses = relay.client.get_federation().directory_addresses;
        addresses.len() == 2 && addresses.contains(&second) && addresses.contains(&third)
    })
    .await;
    run_command(root, &format!("export ROOT/current.toml {config}")).await.expect_success();
    assert_eq!(
        read_federation_file(&root.join("current.toml")).unwrap(),
        relay.client.get_federation()
    );

    run_command(root, &format!("revoke {} {config}", relay.id)).await.expect_success();
    assert_eq!(get_refusal_code(relay.client.renew_lease(None).await), ErrorCode::NotAdmitted);
    assert_eq!(
        run_command(root, &format!("relays {config}")).await.expect_success()[0]["admission"],
        "revoked"
    );
}

#[tokio::test]
async fn admission_after_a_revocation_restores_service_without_a_restart() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.lease_period = std::time::Duration::from_secs(5)
    })
    .await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    alice.deliver_text(bob.id, "before").await;
    let (config, relay) =
        (&federation.cluster().directory_nodes()[0].config_path, federation.get_relay(1).id);
    let peer_api = HttpClient::new(federation.get_relay(0));
    for outlasts_lease in [false, true] {
        run_command(config, &format!("revoke {relay} --config ROOT")).await.expect_success();
        wait_until(async || peer_api.get("/v1/relays").await.1["relays"] == serde_json::json!([]))
            .await;
        let key = alice.send_text(bob.id, "during").await;
        wait_until(async || !outlasts_lease || !federation.get_node(1).is_ready().await).await;

        run_command(config, &format!("admit {relay} --config ROOT")).await.expect_success();
        federation.wait_for_descriptors().await;
        assert_eq!(alice.wait_for_resolution(key).await, vireo_protocol::MessageStatus::Delivered);
        bob.deliver_text(alice.id, "after").await;
    }
    assert_eq!(bob.read_texts().await, ["before", "during", "during"]);
}

#[tokio::test]
async fn relay_publishes_its_descriptor_again_if_the_directory_holds_another() {
    let federation = TestFederation::start(1).await;
    let relay = federation.get_relay(0);
    let options =
        vireo_directory_client::ClientOptions { key: relay.key.clone(), ..Default::default() };
    let directory = vireo_directory_client::DirectoryClient::new(
        federation.cluster().federation().clone(),
        options,
    );
    let read_descriptor =
        async || directory.list_relays().await.unwrap().remove(0).descriptor.unwrap().record;
    let original = read_descriptor().await;
    let mut other = original.clone();
    other.version += 3_600_000;
    other.peer_addresses.clear();
    directory
        .publish_descriptor(relay.key.sign(federation.client.id(), other.clone()))
        .await
        .unwrap();

    wait_until(async || read_descriptor().await.version > other.version).await;
    assert_eq!(read_descriptor().await.peer_addresses, original.peer_addresses);
}

#[tokio::test]
async fn running_relay_learns_the_membership_and_restarts_without_the_nodes_of_its_file() {
    let federation = TestFederation::start(1).await;
    let (cluster, relay_node) = (federation.cluster(), federation.get_node(0));
    let (removed_node, addresses) =
        (&cluster.directory_nodes()[2], &cluster.federation().directory_addresses);
    let wait_for_address_count = async |expected_count| {
        let client = HttpClient::new(federation.get_relay(0));
        wait_until(async || {
            let (_, info) = client.get("/v1/info").await;
            info["federation"]["directory_addresses"].as_array().unwrap().len() == expected_count
        })
        .await;
    };

    let command = format!("remove-node {} --config ROOT", addresses[2]);
    run_command(&cluster.directory_nodes()[0].config_path, &command).await.expect_success();
    removed_node.kill().await.unwrap();
    wait_for_address_count(2).await;

    let path = relay_node.root_directory.join("federation.toml");
    let directory_addresses = addresses[2..].to_vec();
    std::fs::remove_file(&path).unwrap();
    let outdated = FederationInfo { directory_addresses, ..cluster.federation().clone() };
    write_federation_file(&path, &outdated).unwrap();
    stop_node(relay_node).await;
    relay_node.start().unwrap();
    relay_node.wait_until_ready(TIMEOUT).await.unwrap();

    copy_member_key(&cluster.directory_nodes()[0], removed_node);
    removed_node.start().unwrap();
    wait_for_address_count(3).await;
}

#[tokio::test]
async fn removed_leader_neither_rejoins_nor_administers_and_a_stopped_node_needs_the_new_key() {
    let federation =
        TestFederation::start_with(0, |spec| spec.cluster.directory_read_replica_count = 1).await;
    let nodes = federation.cluster().directory_nodes();
    let (removed, stopped) = (find_leader(nodes).await.unwrap(), &nodes[3]);
    let member = nodes.iter().find(|node| node.name != removed.name).unwrap();
    let get_address = |node: &Node| DirectoryConfig::load(&node.config_path).unwrap().address;
    stopped.kill().await.unwrap();
    let command = format!("remove-node {} --config ROOT", get_address(removed));
    let result = run_command(&removed.config_path, &command).await.expect_success();
    assert_eq!(result[0]["nodes_without_key"], serde_json::json!([get_address(stopped)]));

    removed.kill().await.unwrap();
    std::fs::remove_dir_all(&removed.data_directory).unwrap();
    removed.start().unwrap();
    wait_until(async || {
        let log = std::fs::read_to_string(member.log_path()).unwrap();
        log.contains("refused a replication connection")
    })
    .await;
    wait_until(async || removed.read_log_tail().contains("refuses this node's member key")).await;
    let key = read_member_key(&DirectoryConfig::load(&removed.config_path).unwrap()).unwrap();
    let client = MockRelay::with_key(federation.cluster().federation(), key).client;
    let result = client.remove_member(get_address(member)).await;
    assert_eq!(get_refusal_code(result), ErrorCode::Unauthorized);

    copy_member_key(member, stopped);
    stopped.start().unwrap();
    stopped.wait_until_ready(TIMEOUT).await.unwrap();
    let result = run_command(&stopped.config_path, "replace-key --config ROOT").await;
    assert_eq!(result.expect_success()[0]["nodes_without_key"], serde_json::json!([]));
    let members = run_command(&member.config_path, "status --config ROOT").await.expect_success();
    assert_eq!(members.len(), 3);
    assert!(!removed.is_ready().await);
}

#[tokio::test]
async fn node_reports_a_damaged_route_in_a_metric() {
    let federation =
        TestFederation::start_with(0, |spec| spec.cluster.directory_voter_count = 1).await;
    let (node, relay) = (
        &federation.cluster().directory_nodes()[0],
        MockRelay::new(federation.cluster().federation()),
    );
    let read_metric = async || node.fetch_metrics().await.unwrap().sum("vireo_directory_damaged");
    let (key, route) = relay.register_account().await;
    let write_backup = async |name| {
        let command = format!("backup {} --config ROOT", node.root_directory.join(name).display());
        run_command(&node.config_path, &command).await
    };
    // Its checkpoint moves the route to a table.
    write_backup("first").await.expect_success();
    assert_eq!(read_metric().await, 0.0);
    stop_node(node).await;
    let signature = encode(&relay.sign_record(&key, route).signature);
    let mut entries = std::fs::read_dir(&node.data_directory).unwrap().map(Result::unwrap);
    let tables = entries.find(|entry| entry.file_name().to_string_lossy().starts_with("tables-"));
    assert!(flip_bit_in_pattern(&tables.unwrap().path(), &signature[16..48]).unwrap() > 0);
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    assert!(!write_backup("second").await.is_success);
    assert_eq!(read_metric().await, 1.0);
}

#[tokio::test]
async fn running_client_learns_the_directory_nodes_from_its_home() {
    let federation = TestFederation::start(1).await;
    let (cluster, home) = (federation.cluster(), federation.get_relay(0));
    let account = federation.create_account(0).await;
    let directory_addresses = cluster.federation().directory_addresses[2..].to_vec();
    cluster.directory_nodes()[2].kill().await.unwrap();

    let outdated = FederationInfo { directory_addresses, ..cluster.federation().clone() };
    let client = Federation::new(outdated, federation.client.options().clone());
    client.add_descriptor((*federation.client.get_descriptor(home.id).unwrap()).clone()).unwrap();
    let config = DeviceConfig::new(account.id, account.device_key.clone(), home.id, 1);
    apply_timeout(DeviceSession::start(&client, config).wait_for_login()).await.unwrap();
    wait_until(async || matches!(client.look_up_route(account.id).await, Ok(Some(_)))).await;
}

#[tokio::test]
async fn added_node_inherits_allow_private_addresses() {
    let directory = tempfile::tempdir().unwrap();
    let (root, path) = (directory.path(), directory.path().join("node-1/directory.toml"));
    run_command(root, "init --node a.example --output-directory ROOT").await.expect_success();
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, format!("allow_private_addresses = true\n{text}")).unwrap();
    let command =
        "add-node --config ROOT/node-1/directory.toml --node b.example --output-directory ROOT/b";
    run_command(root, command).await.expect_success();
    let config = DirectoryConfig::load(&root.join("b/directory.toml")).unwrap();
    assert_eq!(config.allow_private_addresses, Some(true));
}

#[tokio::test]
async fn init_refuses_invalid_values_and_writes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    for (arguments, expected) in [
        ("--node 0.0.0.0", "reachable"),
        ("--node localhost:65535", "port from 1"),
        ("--node localhost --node localhost:7401", "differ by at least 3"),
        ("--node localhost --lease-duration 1s", "lease_duration"),
    ] {
        let output =
            run_command(directory.path(), &format!("init {arguments} --output-directory ROOT"))
                .await;
        let detail = output.expect_error("usage");
        assert!(detail.contains(expected), "{detail}");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

/// Runs `vireo directory` with `arguments`, in which `ROOT` stands for `root`.
async fn run_command(root: &Path, arguments: &str) -> CliOutput {
    let arguments: Vec<_> = arguments
        .split(' ')
        .map(|argument| argument.replace("ROOT", root.to_str().unwrap()))
        .collect();
    run_cli(
        &["directory"].into_iter().chain(arguments.iter().map(String::as_str)).collect::<Vec<_>>(),
        "",
    )
    .await
}

fn copy_member_key(source: &Node, destination: &Node) {
    let [source, destination] = [source, destination]
        .map(|node| DirectoryConfig::load(&node.config_path).unwrap().get_member_key_path());
    std::fs::copy(source, destination).unwrap();
}

fn start_node(root: &Path, name: &str) -> Child {
    let config_path = root.join(name).join("directory.toml");
    let mut command = Command::new(BINARY);
    command.args(["directory", "run", "--config"]).arg(config_path).env("VIREO_LOG", "off");
    command.kill_on_drop(true).spawn().unwrap()
}

fn reserve_consecutive_ports() -> Vec<PortReservation> {
    loop {
        let first_port = rand::random_range(10_000..30_000);
        if let Ok(ports) = (first_port..first_port + 3).map(PortReservation::bind).collect() {
            return ports;
        }
    }
}
