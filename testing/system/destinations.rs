//! Where a drain or a takeover moves the accounts whose users prefer no relay.

use serde_json::{Value, json};
use toml::toml;
use vireo_faults::Fault;
use vireo_protocol::AccountId;

use crate::support::{TestFederation, run_cli, wait_until};

/// Relays 1 and 2 have the default admission, and the others are open.
async fn start_federation(relay_count: usize) -> TestFederation {
    let federation = TestFederation::start_with(relay_count, |spec| {
        spec.cluster.directory_config_overrides = toml! { takeover_delay = "10s" };
        for relay in &mut spec.cluster.relays[1..3] {
            relay.config_overrides =
                toml! { admission = { registrations = "invite", moves = "invite" } };
        }
    });
    let federation = federation.await;
    federation.wait_for_descriptors().await;
    federation
}

async fn create_users(federation: &TestFederation) -> Vec<AccountId> {
    let mut accounts = Vec::new();
    for name in ["alice", "bob", "carol", "dave"] {
        let arguments = ["account", "create", "--relay", &federation.get_relay(0).url];
        let lines = federation.run_user_command(name, &arguments).await.expect_success();
        accounts.push(lines.last().unwrap()["account"].as_str().unwrap().parse().unwrap());
    }
    accounts
}

/// Returns the index of each account's home, in ascending order.
async fn list_homes(federation: &TestFederation, accounts: &[AccountId]) -> Vec<usize> {
    let mut indexes = Vec::new();
    for &account in accounts {
        let home = federation.look_up_route(account).await.unwrap().home;
        indexes.extend((0..).find(|&index| federation.get_relay(index).id == home));
    }
    indexes.sort_unstable();
    indexes
}

async fn list_home_changes(federation: &TestFederation, name: &str) -> Vec<Value> {
    let entries = federation.run_user_command(name, &["timeline"]).await.expect_success();
    let changes = entries.into_iter().filter(|entry| entry["kind"] == "home_changed");
    changes.map(|entry| json!([entry["previous_home"], entry["home"]])).collect()
}

#[tokio::test]
async fn drain_prefers_an_open_relay_and_then_invite_only_ones_and_tells_the_user() {
    let federation = start_federation(4).await;
    let accounts = create_users(&federation).await;
    let get_id = |index| federation.get_relay(index).id;
    federation.get_node(0).run_admin_command(&["drain", "--wait"]).await.unwrap();
    assert_eq!(list_homes(&federation, &accounts).await, [3; 4]);
    let mut expected = vec![json!([get_id(0), get_id(3)])];
    wait_until(async || list_home_changes(&federation, "alice").await == expected).await;

    federation.get_node(3).run_admin_command(&["drain", "--wait"]).await.unwrap();
    let homes = list_homes(&federation, &accounts).await;
    assert!(homes.iter().all(|index| [1, 2].contains(index)), "{homes:?}");
    expected.push(json!([get_id(3), federation.look_up_route(accounts[0]).await.unwrap().home]));
    wait_until(async || list_home_changes(&federation, "alice").await == expected).await;
    assert_eq!(list_home_changes(&federation, "alice").await, expected);
}

#[tokio::test]
async fn drain_uses_only_the_successor_that_its_command_names() {
    let federation = start_federation(4).await;
    let (accounts, node) = (create_users(&federation).await, federation.get_node(0));
    let [own_id, successor] = [0, 2].map(|index| federation.get_relay(index).id.to_string());
    assert!(node.run_admin_command(&["drain", "--to", &own_id]).await.is_err());
    assert_eq!(node.run_admin_command(&["drain", "--status"]).await.unwrap()[0]["state"], "idle");
    node.run_admin_command(&["drain", "--to", &successor, "--wait"]).await.unwrap();
    assert_eq!(list_homes(&federation, &accounts).await, [2; 4]);
}

#[tokio::test]
async fn takeover_waits_for_its_deferral_and_uses_the_configured_successor() {
    let federation = start_federation(4).await;
    let (accounts, node) = (create_users(&federation).await, federation.get_node(0));
    let successor = federation.get_relay(2).id.to_string();
    node.update_config(toml! { drain.successors = [successor] }).unwrap();
    node.run_admin_command(&["reload"]).await.unwrap();
    node.run_admin_command(&["defer-takeover", "--for", "3d"]).await.unwrap();
    wait_until(async || {
        node.run_admin_command(&["status"]).await.unwrap()[0]["mirror"]["state"] == "protected"
    })
    .await;

    let _fault = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let config = federation.cluster().directory_nodes()[0].config_path.to_str().unwrap();
    wait_until(async || {
        let lines = run_cli(&["directory", "takeovers", "--config", config], "").await.lines;
        lines
            .iter()
            .any(|line| line["silent_seconds"].as_u64() > Some(11) && line["exporter"].is_null())
    })
    .await;
    assert_eq!(list_homes(&federation, &accounts).await, [0; 4]);
    node.run_admin_command(&["defer-takeover", "--for", "1s"]).await.unwrap();
    wait_until(async || !list_homes(&federation, &accounts).await.contains(&0)).await;
    assert_eq!(list_homes(&federation, &accounts).await, [2; 4]);
}
