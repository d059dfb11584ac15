//! A relay of three nodes keeps every saved message while nodes and disks fail.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use toml::toml;
use vireo_client::session::{Federation, Push, SessionOptions};
use vireo_cluster::{Node, find_leader};
use vireo_faults::{Fault, Target, copy_directory};
use vireo_protocol::Request;

use crate::support::{
    HttpClient, RawSocket, TIMEOUT, TestAccount, TestFederation, apply_timeout, generate_texts,
    run_cli, stop_node, wait_until,
};

#[tokio::test]
async fn devices_and_peers_fail_over_during_each_fault_on_the_leader() {
    let (federation, accounts) = start_replicated_relay().await;
    verify_traffic_during(&federation, async {
        for fault in [
            Fault::ProcessKill,
            Fault::ProcessPause,
            Fault::Partition,
            Fault::OutboundPartition,
            Fault::PowerLoss,
            Fault::FsyncFailure,
            Fault::DiskFull,
        ] {
            let active = federation.inject_fault(fault, &[Target::RelayLeader(0)]).await.unwrap();
            deliver_both_ways(&accounts).await;
            federation.remove_fault(active).await.unwrap();
            wait_for_readiness(federation.get_relay(0).nodes.iter().map(|node| &**node)).await;
        }
    })
    .await;
}

#[tokio::test]
async fn next_leader_looks_up_no_route_that_the_previous_one_has_cached() {
    let (federation, accounts) = start_replicated_relay().await;
    deliver_both_ways(&accounts).await;
    let nodes = &federation.get_relay(0).nodes;
    let leader = find_leader(nodes).await.unwrap();
    let read_metric = async |node: &Node, name| node.fetch_metrics().await.unwrap().sum(name);
    assert!(read_metric(leader, "vireo_route_lookups_total").await > 0.0);
    let followers = Vec::from_iter(nodes.iter().filter(|node| !Arc::ptr_eq(node, leader)));
    let mut lookup_counts = Vec::new();
    for follower in &followers {
        wait_until(async || read_metric(follower, "vireo_restored_routes_total").await >= 2.0)
            .await;
        lookup_counts.push(read_metric(follower, "vireo_route_lookups_total").await);
    }
    leader.kill().await.unwrap();
    deliver_both_ways(&accounts).await;
    for (follower, expected) in followers.into_iter().zip(lookup_counts) {
        assert_eq!(read_metric(follower, "vireo_route_lookups_total").await, expected);
    }
}

#[tokio::test]
async fn unanswered_request_starts_a_failover_before_the_ping_interval() {
    let (federation, [_, recipient]) = start_replicated_relay().await;
    let options = SessionOptions {
        failover_ping_interval: Duration::from_hours(1),
        request_timeout: Duration::from_hours(1),
        leader_watch_delay: Duration::from_hours(1),
        ..SessionOptions::default()
    };
    let client = Federation::new(federation.client.info().clone(), options);
    let sender = TestAccount::register(&client, federation.get_relay(0).id, &[]).await;
    sender.send_text(recipient.id, "before").await;
    let _pause =
        federation.inject_fault(Fault::ProcessPause, &[Target::RelayLeader(0)]).await.unwrap();
    sender.deliver_text(recipient.id, "after").await;
    assert_eq!(recipient.read_texts().await, ["before", "after"]);
}

#[tokio::test]
async fn follower_reports_a_failover_to_a_device_that_sends_no_ping() {
    let (federation, [_, sender]) = start_replicated_relay().await;
    let options = SessionOptions {
        ping_interval: Duration::from_hours(1),
        failover_ping_interval: Duration::from_hours(1),
        leader_watch_delay: Duration::from_millis(10),
        ..SessionOptions::default()
    };
    let client = Federation::new(federation.client.info().clone(), options);
    let reader = TestAccount::register(&client, federation.get_relay(0).id, &[]).await;
    let start = vireo_protocol::Cursor { incarnation: 1, position: 0 };
    let mut pushes = reader.session.subscribe(start, 8);
    let mut deliver_and_receive = async |text| {
        sender.deliver_text(reader.id, text).await;
        while !matches!(apply_timeout(pushes.recv()).await.unwrap(), Push::Entry(_)) {}
    };
    deliver_and_receive("before").await;
    let _pause =
        federation.inject_fault(Fault::ProcessPause, &[Target::RelayLeader(0)]).await.unwrap();
    deliver_and_receive("after").await;
}

#[tokio::test]
async fn stalled_submit_starts_a_failover_although_the_leader_answers_pings() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].replica_count = 3;
        // The partitioned leader keeps its term and its connections for the whole test.
        spec.cluster.relays[0].config_overrides = toml! { replication.election_timeout = "60s" };
    })
    .await;
    let options = SessionOptions {
        request_timeout: Duration::from_hours(1),
        leader_watch_delay: Duration::from_hours(1),
        ..SessionOptions::default()
    };
    let client = Federation::new(federation.client.info().clone(), options);
    let relay = federation.get_relay(0);
    let account = TestAccount::register(&client, relay.id, &[]).await;
    account.send_text(account.id, "before").await;
    // The submits of a connection's first 2 s start no failover.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let leader = find_leader(&relay.nodes).await.unwrap();
    let count_connections = async || {
        let mut count = 0.0;
        for follower in relay.nodes.iter().filter(|node| !Arc::ptr_eq(node, leader)) {
            count += follower.fetch_metrics().await.unwrap().sum("vireo_api_connections");
        }
        count
    };

    let active =
        federation.inject_fault(Fault::Partition, &[Target::RelayLeader(0)]).await.unwrap();
    let end_partition = async {
        wait_until(async || count_connections().await > 0.0).await;
        federation.remove_fault(active).await.unwrap();
    };
    tokio::join!(account.deliver_text(account.id, "during"), end_partition);
    // Only the leader watch remains.
    wait_until(async || count_connections().await == 1.0).await;
    assert_eq!(account.read_texts().await, ["before", "during"]);
}

#[tokio::test]
async fn saved_messages_survive_the_erasure_of_each_disk_and_a_total_power_loss() {
    let (federation, accounts) = start_replicated_relay().await;
    verify_traffic_during(&federation, async {
        for (node_index, node) in federation.get_relay(0).nodes.iter().enumerate() {
            let targets = [Target::RelayNode(0, node_index)];
            let active = federation.inject_fault(Fault::DiskErase, &targets).await.unwrap();
            deliver_both_ways(&accounts).await;
            federation.remove_fault(active).await.unwrap();
            wait_for_readiness([&**node]).await;
        }
        let targets = [Target::Relay(0), Target::Directory];
        let active = federation.inject_fault(Fault::PowerLoss, &targets).await.unwrap();
        federation.remove_fault(active).await.unwrap();
        deliver_both_ways(&accounts).await;
    })
    .await;
}

#[tokio::test]
async fn saved_message_survives_a_total_power_loss_that_destroys_the_disk_of_the_leader() {
    let (federation, [account, _]) = start_replicated_relay().await;
    let nodes = &federation.get_relay(0).nodes;
    let leader = find_leader(nodes).await.unwrap();
    let (leaders, followers): (Vec<_>, Vec<_>) =
        (0..3).partition(|&index| nodes[index].name == leader.name);
    let [leaders, followers] = [leaders, followers].map(|indexes| {
        Vec::from_iter(indexes.into_iter().map(|index| Target::RelayNode(0, index)))
    });
    // The power loss would interrupt an fsync that the acknowledgement had not waited for.
    let slow_disk = Fault::SlowDisk { sync_delay: Duration::from_millis(150) };
    let slow_disk = federation.inject_fault(slow_disk, &followers).await.unwrap();
    let key = account.send_text(account.id, "saved").await;

    let power_loss = federation.inject_relay_fault(Fault::PowerLoss, 0).await;
    let erasure = federation.inject_fault(Fault::DiskErase, &leaders).await.unwrap();
    for fault in [slow_disk, erasure, power_loss] {
        federation.remove_fault(fault).await.unwrap();
    }
    account.wait_for_resolution(key).await;
    assert_eq!(account.read_texts().await, ["saved"]);
}

#[tokio::test]
async fn leader_is_elected_although_saving_a_vote_takes_longer_than_the_election_timeout() {
    let (federation, [account, _]) = start_replicated_relay().await;
    let leader = find_leader(&federation.get_relay(0).nodes).await.unwrap();
    let slow_disk = Fault::SlowDisk { sync_delay: Duration::from_millis(250) };
    let _slow_disk = federation.inject_relay_fault(slow_disk, 0).await;
    leader.kill().await.unwrap();
    account.deliver_text(account.id, "after the election").await;
    assert_eq!(account.read_texts().await, ["after the election"]);
}

#[tokio::test]
async fn old_disk_and_lagging_node_serve_nothing_until_the_current_node_returns() {
    let (federation, [account, sender]) = start_replicated_relay().await;
    let relay = federation.get_relay(0);
    let deliver = async { _ = sender.deliver_text(account.id, "after the copy").await };
    let is_served = async || {
        federation.client.probe_relay(relay.id, account.id, &account.device_key).await.is_ok()
    };
    verify_old_disk_waits(&relay.nodes, deliver, is_served).await;
    assert_eq!(account.read_texts().await, ["after the copy"]);
}

#[tokio::test]
async fn account_is_created_through_the_url_of_any_node() {
    let (federation, _) = start_replicated_relay().await;
    let relay = federation.get_relay(0);
    for (index, url) in relay.urls.iter().enumerate() {
        let arguments = ["account", "create", "--relay", url];
        let output = federation.run_user_command(&format!("profile-{index}"), &arguments).await;
        assert_eq!(output.expect_success()[0]["home"], relay.id.to_string());
    }
}

#[tokio::test]
async fn discard_entries_is_refused_while_the_relay_has_another_node() {
    let (federation, [account, _]) = start_replicated_relay().await;
    let (nodes, id) = (&federation.get_relay(0).nodes, account.id.to_string());
    let discard_entries = async |node: &Node| {
        let config_path = node.config_path.to_str().unwrap();
        run_cli(&["admin", "--config", config_path, "discard-entries", &id, "1"], "").await
    };
    for node in nodes {
        let detail = discard_entries(node).await.expect_error("invalid_request");
        assert!(detail.contains("replicated relay"), "{detail}");
    }

    let leader = find_leader(nodes).await.unwrap();
    for node in nodes.iter().filter(|node| node.name != leader.name) {
        let address = &node.replication_listener.advertised_address;
        run_command(leader, &["remove", address]).await.expect_success();
    }
    wait_until(async || run_command(leader, &["status"]).await.expect_success().len() == 1).await;
    account.deliver_text(account.id, "intact").await;
    let detail = discard_entries(leader).await.expect_error("not_found");
    assert!(detail.contains("no unreadable entry"), "{detail}");
}

#[tokio::test]
async fn every_node_serves_the_current_descriptor() {
    let (federation, _) = start_replicated_relay().await;
    let relay = federation.get_relay(0);
    let wait_for_url_count = async |expected_count| {
        for url in &relay.urls[..2] {
            let client = HttpClient::new(relay).with_url(url);
            wait_until(async || {
                let (_, descriptor) = client.get(&format!("/v1/relays/{}", relay.id)).await;
                descriptor["record"]["client_urls"].as_array().map(Vec::len) == Some(expected_count)
            })
            .await;
        }
    };
    wait_for_url_count(3).await;
    let address = &relay.nodes[2].replication_listener.advertised_address;
    run_command(&relay.nodes[0], &["remove", address]).await.expect_success();
    wait_for_url_count(2).await;
}

#[tokio::test]
async fn operator_grows_a_running_relay_and_removes_its_first_node() {
    // Relays 2 and 3 only provide the addresses of the two new nodes.
    let federation = TestFederation::start(4).await;
    let accounts = create_account_pair(&federation).await;
    let nodes @ [first, second, third] = [0, 2, 3].map(|index| federation.get_node(index));
    let addresses = nodes.map(|node| node.replication_listener.advertised_address.as_str());
    assert!(run_command(first, &["enable"]).await.expect_error("usage").contains("[replication]"));
    for node in nodes {
        configure_replication(node, &nodes);
    }

    verify_traffic_during(&federation, async {
        run_command(first, &["enable"]).await.expect_success();
        restart_with_empty_disks([second, third]).await;
        let detail =
            run_command(third, &["remove", "absent:1"]).await.expect_error("invalid_request");
        assert!(detail.contains(addresses[0]), "{detail}");
        run_command(third, &["transfer", addresses[1]]).await.expect_success();
        deliver_both_ways(&accounts).await;
        run_command(second, &["remove", addresses[0]]).await.expect_success();
        first.kill().await.unwrap();
        deliver_both_ways(&accounts).await;
    })
    .await;
    wait_until(async || {
        let members = run_command(third, &["status"]).await.expect_success();
        members.len() == 2
            && members
                .iter()
                .all(|member| member["address"] != addresses[0] && member["role"] == "voter")
    })
    .await;
}

#[tokio::test]
async fn operator_rebuilds_a_relay_from_its_only_surviving_node() {
    let (federation, accounts) = start_replicated_relay().await;
    verify_traffic_during(&federation, async {
        deliver_both_ways(&accounts).await;
        let nodes = &federation.get_relay(0).nodes;
        let survivor = find_leader(nodes).await.unwrap();
        let lost_nodes = nodes.iter().map(|node| &**node).filter(|node| node.name != survivor.name);
        for node in lost_nodes.clone() {
            node.kill().await.unwrap();
        }
        assert!(!run_command(survivor, &["force-bootstrap", "--yes"]).await.is_success);
        survivor.kill().await.unwrap();
        run_command(survivor, &["force-bootstrap", "--yes"]).await.expect_success();
        survivor.start().unwrap();
        deliver_both_ways(&accounts).await;
        restart_with_empty_disks(lost_nodes).await;
        survivor.kill().await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn last_node_of_a_relay_or_the_directory_reports_that_it_has_no_quorum() {
    let (federation, _accounts) = start_replicated_relay().await;
    for (nodes, command) in [
        (&federation.get_relay(0).nodes[..], &["admin", "replication", "status"][..]),
        (federation.cluster().directory_nodes(), &["directory", "status"]),
    ] {
        for is_leader in [true, false] {
            let leader = find_leader(nodes).await.unwrap();
            let survivor =
                nodes.iter().find(|node| Arc::ptr_eq(node, leader) == is_leader).unwrap();
            let arguments =
                [command, &["--config", survivor.config_path.to_str().unwrap()]].concat();
            for node in nodes.iter().filter(|node| !Arc::ptr_eq(node, survivor)) {
                node.kill().await.unwrap();
            }
            wait_until(async || !survivor.is_ready().await).await;
            let output = run_cli(&arguments, "").await;
            assert_eq!(output.lines.iter().filter(|line| line["leader"] == false).count(), 3);
            output.expect_error("no_quorum");

            nodes.iter().for_each(|node| node.start().unwrap());
            wait_for_readiness(nodes.iter().map(|node| &**node)).await;
            wait_until(async || run_cli(&arguments, "").await.is_success).await;
        }
    }
}

#[tokio::test]
async fn follower_that_restarts_during_a_directory_outage_is_not_ready_without_a_lease() {
    let (federation, _accounts) = start_replicated_relay().await;
    let (nodes, directory_nodes) =
        (&federation.get_relay(0).nodes, federation.cluster().directory_nodes());
    let leader = find_leader(nodes).await.unwrap();
    let follower = nodes.iter().find(|node| !Arc::ptr_eq(node, leader)).unwrap();
    for node in directory_nodes.iter().chain([follower]) {
        node.kill().await.unwrap();
    }
    fs::remove_dir_all(&follower.data_directory).unwrap();
    follower.start().unwrap();
    let count_catch_ups =
        || fs::read_to_string(follower.log_path()).unwrap().matches("has caught up").count();
    wait_until(async || count_catch_ups() == 2).await;
    assert!(!follower.is_ready().await);
    wait_for_readiness([&**leader]).await;

    directory_nodes.iter().for_each(|node| node.start().unwrap());
    wait_for_readiness([&**follower]).await;
}

#[tokio::test]
async fn placement_leaves_a_running_node_that_has_lost_leadership() {
    let (federation, [_, account]) = start_replicated_relay().await;
    let relay = federation.get_relay(0);
    let outage = federation.inject_relay_fault(Fault::ProcessPause, 1).await;
    let has_progress = tokio::sync::Notify::new();
    let placement =
        federation.client.place_account(account.sign_move(relay.id), None, |progress| {
            progress.iter().for_each(|_| has_progress.notify_one())
        });
    let transfer_leadership = async {
        has_progress.notified().await;
        let leader = find_leader(&relay.nodes).await.unwrap();
        let follower = relay.nodes.iter().find(|node| !Arc::ptr_eq(node, leader)).unwrap();
        let address = &follower.replication_listener.advertised_address;
        run_command(leader, &["transfer", address]).await.expect_success();
        federation.remove_fault(outage).await.unwrap();
    };
    let (route, ()) = apply_timeout(async { tokio::join!(placement, transfer_leadership) }).await;
    assert_eq!(route.unwrap().home, relay.id);
}

#[tokio::test]
async fn former_leader_closes_a_socket_without_a_login() {
    let (federation, _) = start_replicated_relay().await;
    let relay = federation.get_relay(0);
    let leader = find_leader(&relay.nodes).await.unwrap();
    let url = &relay.urls[relay.nodes.iter().position(|node| Arc::ptr_eq(node, leader)).unwrap()];
    let mut socket = RawSocket::open_url(relay, url).await.unwrap();
    let follower = relay.nodes.iter().find(|node| !Arc::ptr_eq(node, leader)).unwrap();
    let address = &follower.replication_listener.advertised_address;
    run_command(leader, &["transfer", address]).await.expect_success();
    // Any node can answer this request, so only a `Closing` frame makes it fail.
    wait_until(async || socket.send_request(Request::SampleRelays).await.is_err()).await;
}

/// Starts relay 0 with three nodes and relay 1 with one, and creates an account on each.
async fn start_replicated_relay() -> (TestFederation, [TestAccount; 2]) {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.relays[0].replica_count = 3).await;
    let accounts = create_account_pair(&federation).await;
    (federation, accounts)
}

async fn create_account_pair(federation: &TestFederation) -> [TestAccount; 2] {
    [federation.create_account(0).await, federation.create_account(1).await]
}

async fn deliver_both_ways([first, second]: &[TestAccount; 2]) {
    tokio::join!(first.deliver_text(second.id, "last"), second.deliver_text(first.id, "last"));
}

/// Sends between relays 0 and 1 while `scenario` runs, then checks both timelines.
async fn verify_traffic_during(federation: &TestFederation, scenario: impl Future<Output = ()>) {
    let accounts = create_account_pair(federation).await;
    let [first, second] = &accounts;
    let scenario = Box::pin(scenario).shared();
    let mut expected = Vec::new();
    let send_messages = async {
        while scenario.peek().is_none() {
            let texts = generate_texts(&expected.len().to_string(), 5);
            let pacing = tokio::time::sleep(Duration::from_millis(10));
            tokio::join!(
                first.send_texts(second.id, &texts),
                second.send_texts(first.id, &texts),
                pacing
            );
            expected.extend(texts);
        }
    };
    tokio::join!(scenario.clone(), send_messages);
    deliver_both_ways(&accounts).await;
    expected.push("last".to_owned());
    assert_eq!(first.read_texts().await, expected);
    assert_eq!(second.read_texts().await, expected);
}

/// Runs `write` on nodes 0 and 1, then starts node 0 with an older disk, and node 2. Asserts that
/// they serve nothing without node 1, and serve once they have caught up and it is down again.
pub(crate) async fn verify_old_disk_waits(
    nodes: &[Arc<Node>],
    write: impl Future<Output = ()>,
    is_served: impl AsyncFn() -> bool,
) {
    /// More than twice the duration of an election.
    const OBSERVATION_PERIOD: Duration = Duration::from_millis(2500);
    let [restored, current, lagging] = nodes else { panic!("expected three nodes") };
    let copy = restored.root_directory.join("copy");
    restored.kill().await.unwrap();
    copy_directory(&restored.data_directory, &copy).unwrap();
    restored.start().unwrap();
    wait_for_readiness([&**restored]).await;
    lagging.kill().await.unwrap();
    write.await;

    current.kill().await.unwrap();
    restored.kill().await.unwrap();
    copy_directory(&copy, &restored.data_directory).unwrap();
    restored.start().and(lagging.start()).unwrap();
    let start_time = Instant::now();
    wait_until(async || {
        assert!(!restored.is_ready().await && !lagging.is_ready().await && !is_served().await);
        start_time.elapsed() > OBSERVATION_PERIOD
    })
    .await;

    current.start().unwrap();
    wait_for_readiness(nodes.iter().map(|node| &**node)).await;
    stop_node(current).await;
    wait_until(async || is_served().await).await;
}

#[tokio::test]
async fn last_voter_continues_as_a_mirrored_single_node() {
    let (federation, accounts) = start_replicated_relay().await;
    let nodes = &federation.get_relay(0).nodes;
    let replicated_config = fs::read_to_string(&nodes[0].config_path).unwrap();
    let mut single_config: toml::Table = replicated_config.parse().unwrap();
    single_config.remove("replication");
    let restart_with = async |config: &str| {
        nodes[0].kill().await.unwrap();
        fs::write(&nodes[0].config_path, config).unwrap();
        nodes[0].start().unwrap();
    };
    restart_with(&single_config.to_string()).await;
    wait_until(async || nodes[0].read_log_tail().contains("remove those voters first")).await;
    restart_with(&replicated_config).await;
    wait_for_readiness([&*nodes[0]]).await;

    for node in &nodes[1..] {
        let arguments = ["remove", &node.replication_listener.advertised_address];
        wait_until(async || run_command(&nodes[0], &arguments).await.is_success).await;
        node.kill().await.unwrap();
    }
    deliver_both_ways(&accounts).await;
    restart_with(&single_config.to_string()).await;
    wait_until(async || {
        let status = nodes[0].run_admin_command(&["status"]).await;
        status.is_ok_and(|status| status[0]["mirror"]["state"] == "protected")
    })
    .await;
    let targets = [Target::RelayNode(0, 0)];
    let erasure = federation.inject_fault(Fault::DiskErase, &targets).await.unwrap();
    federation.remove_fault(erasure).await.unwrap();
    deliver_both_ways(&accounts).await;
    assert_eq!(accounts[0].read_texts().await, ["last", "last"]);
}

#[tokio::test]
async fn node_with_another_relay_key_is_told_to_check_its_key_file() {
    let (federation, _) = start_replicated_relay().await;
    let node = &federation.get_relay(0).nodes[2];
    node.kill().await.unwrap();
    fs::remove_dir_all(&node.data_directory).unwrap();
    let key_file = federation.get_node(1).root_directory.join("node.key").display().to_string();
    node.update_config(toml! { key_file = key_file }).unwrap();
    node.start().unwrap();
    wait_until(async || node.read_log_tail().contains("not the expected key")).await;
    let log = node.read_log_tail();
    let warning = log.lines().rfind(|line| line.contains("not the expected key")).unwrap();
    assert!(warning.contains("`key_file`") && !warning.contains("replication enable"), "{warning}");
}

/// Configures `node` as one of `members`, with the key of the first.
pub(crate) fn configure_replication(node: &Node, members: &[&Node]) {
    let addresses: Vec<_> = members
        .iter()
        .map(|member| member.replication_listener.advertised_address.as_str())
        .collect();
    let section = toml! {
        key_file = (members[0].root_directory.join("node.key").display().to_string())

        [replication]
        listen = (node.replication_listener.listen_address.to_string())
        address = (node.replication_listener.advertised_address.clone())
        peers = addresses
    };
    node.update_config(section).unwrap();
}

async fn restart_with_empty_disks(nodes: impl IntoIterator<Item = &Node>) {
    for node in nodes {
        node.kill().await.unwrap();
        fs::remove_dir_all(&node.data_directory).unwrap();
        node.start().unwrap();
        wait_for_readiness([node]).await;
    }
}

async fn wait_for_readiness(nodes: impl IntoIterator<Item = &Node>) {
    for node in nodes {
        node.wait_until_ready(TIMEOUT).await.unwrap();
    }
}

async fn run_command(node: &Node, arguments: &[&str]) -> crate::support::CliOutput {
    let prefix = ["admin", "--config", node.config_path.to_str().unwrap(), "replication"];
    run_cli(&[&prefix, arguments].concat(), "").await
}

#[tokio::test]
async fn directory_node_that_starts_alone_reports_that_it_has_no_quorum() {
    let federation = TestFederation::start(0).await;
    let nodes = federation.cluster().directory_nodes();
    for node in nodes {
        node.kill().await.unwrap();
    }
    nodes[0].start().unwrap();
    wait_until(async || nodes[0].fetch_metrics().await.is_ok()).await;
    let arguments = ["directory", "status", "--config", nodes[0].config_path.to_str().unwrap()];
    run_cli(&arguments, "").await.expect_error("no_quorum");
    nodes.iter().for_each(|node| node.start().unwrap());
    wait_until(async || run_cli(&arguments, "").await.is_success).await;
}
