//! What users see of a fleet: one URL, its invites and blocks, hops, and the adoption of their relay.

use futures_util::future::join_all;
use serde_json::Value;
use vireo_cluster::{ClusterSpec, FleetSpec, LocalFleet};
use vireo_protocol::{AccountRequest, MessageStatus, RelayId, StandbyPolicy, StandbyPreferences};

use super::{list_values, run_fleet_command, start_federation};
use crate::support::{
    BINARY, TestAccount, TestFederation, apply_timeout, run_cli, stop_node, wait_until,
};

async fn run_user_command(federation: &TestFederation, profile: &str, arguments: &[&str]) -> Value {
    federation.run_user_command(profile, arguments).await.expect_success().pop().unwrap()
}

#[tokio::test]
async fn invite_of_the_fleet_admits_at_any_cell_and_its_url_is_the_home() {
    let config_overrides =
        toml::toml! { relay.admission = { registrations = "invite", moves = "invite" } };
    let federation =
        start_federation(Some(FleetSpec { cell_count: 2, config_overrides, ..FleetSpec::new(3) }))
            .await;
    let fleet = federation.cluster().fleet().unwrap();
    let invite = fleet.run_command(&["admin", "invite", "create", "--uses", "2"]).await.unwrap();
    let code = invite["code"].as_str().unwrap();
    let second_cell = fleet.cells[1].0;
    let second_url = fleet.cells[1].1[0].listeners[0].advertised_address.clone();
    let second_url = format!("https://{second_url}#{second_cell}");

    let first = run_user_command(
        &federation,
        "a",
        &["account", "create", "--relay", &fleet.url, "--invite", code],
    )
    .await;
    let second = run_user_command(
        &federation,
        "b",
        &["account", "create", "--relay", &second_url, "--invite", code],
    )
    .await;
    assert_eq!([&first["home_url"], &second["home_url"]], [&Value::from(&*fleet.url); 2]);
    assert_eq!(second["home"], second_cell.to_string());
    let third = federation
        .run_user_command("c", &["account", "create", "--relay", &second_url, "--invite", code])
        .await;
    assert!(third.expect_error("not_admitted").contains("maximum number of uses"));

    // Whichever cell answers, at least one of the accounts has another home.
    for (profile, account) in [("a", first), ("b", second)] {
        let moved =
            run_user_command(&federation, profile, &["account", "move", "--to", &fleet.url]).await;
        assert_eq!((&moved["home"], &moved["route_version"]), (&account["home"], &1.into()));
    }
}

#[tokio::test]
async fn move_to_a_fleet_succeeds_if_a_concurrent_one_to_another_of_its_cells_wins() {
    let federation = start_federation(Some(FleetSpec { cell_count: 2, ..FleetSpec::new(3) })).await;
    let fleet = federation.cluster().fleet().unwrap();
    // Whichever cell answers at the fleet's URL, half of the other moves name a different one.
    join_all((0..8).map(async |index| {
        let client = federation.create_client(&format!("user-{index}"), 0).await;
        let (cell, nodes) = &fleet.cells[index % 2];
        let cell_url = format!("https://{}#{cell}", nodes[0].listeners[0].advertised_address);
        let moves = [&cell_url, &fleet.url].map(|url| client.move_to(url, None, &drop));
        let route = apply_timeout(join_all(moves)).await.pop().unwrap().unwrap();
        assert!(fleet.cells.iter().any(|(cell, _)| *cell == route.home));
        assert_eq!(federation.look_up_route(client.account()).await.unwrap().home, route.home);
    }))
    .await;
}

async fn allow_any_relay(federation: &TestFederation, account: &TestAccount) {
    let policy = StandbyPolicy::sign(
        &account.account_key,
        federation.client.id(),
        *account.route(),
        &StandbyPreferences::default(),
    );
    apply_timeout(account.session.update_account(AccountRequest::SetStandbyPolicy(policy)))
        .await
        .unwrap();
}

async fn wait_for_account_counts(fleet: &LocalFleet, expected: &[u64]) {
    let list_counts = async || {
        list_values(&fleet.run_command(&["status"]).await.unwrap(), "cells", "account_count")
    };
    wait_until(async || list_counts().await == expected).await;
}

#[tokio::test]
async fn rebalance_moves_only_consenting_accounts_to_a_new_cell_which_keeps_the_blocks() {
    let federation = start_federation(Some(FleetSpec { cell_count: 1, ..FleetSpec::new(3) })).await;
    let fleet = federation.cluster().fleet().unwrap();
    let (first_cell, friend, spammer) =
        (fleet.cells[0].0, federation.create_account(0).await, federation.create_account(0).await);
    let mut accounts = Vec::new();
    for _ in 0..6 {
        let account = TestAccount::register(&federation.client, first_cell, &[]).await;
        friend.deliver_text(account.id, "before").await;
        accounts.push(account);
    }
    for account in &accounts[..2] {
        allow_any_relay(&federation, account).await;
    }
    fleet.run_command(&["admin", "block", &spammer.id.to_string()]).await.unwrap();
    wait_for_account_counts(fleet, &[6]).await;

    let result = fleet.run_command(&["rebalance", "--cells", "2"]).await.unwrap();
    assert_eq!(result["planned_count"], 3);
    wait_for_account_counts(fleet, &[4, 2]).await;
    let second_cell: RelayId =
        list_values(&fleet.wait_until_settled().await.unwrap(), "cells", "id")[1]
            .as_str()
            .unwrap()
            .parse()
            .unwrap();
    for (index, account) in accounts.iter().enumerate() {
        let expected = if index < 2 { second_cell } else { first_cell };
        assert_eq!(federation.look_up_route(account.id).await.unwrap().home, expected);
        let key = spammer.send_text(account.id, "spam").await;
        assert!(matches!(spammer.wait_for_resolution(key).await, MessageStatus::Expired(_)));
        friend.deliver_text(account.id, "after").await;
        assert_eq!(account.read_texts().await, ["before", "after"]);
    }

    let home =
        fleet.run_command(&["admin", "accounts", &accounts[0].id.to_string()]).await.unwrap();
    assert_eq!((&home["cell"], &home["state"]), (&1.into(), &"active".into()));

    let peer_config = federation.get_node(0).config_path.to_str().unwrap();
    let block = run_cli(
        &["admin", "--config", peer_config, "block", "--fleet", &first_cell.to_string()],
        "",
    )
    .await;
    let blocked = Vec::from_iter(
        block.expect_success().iter().map(|line| line["rule"]["block_relay"].clone()),
    );
    assert_eq!(blocked, [first_cell.to_string(), second_cell.to_string()]);
}

#[tokio::test]
async fn adopted_relay_keeps_its_accounts_after_its_machine_is_switched_off() {
    let federation = start_federation(None).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(0).await);
    sender.deliver_text(recipient.id, "before").await;
    let (node, listener) = (federation.get_node(0), &federation.get_node(0).replication_listener);
    let set_peers = |peers: Vec<String>| {
        let (listen, address) =
            (listener.listen_address.to_string(), listener.advertised_address.clone());
        node.update_config(
            toml::toml! { replication = { listen = listen, address = address, peers = peers } },
        )
        .unwrap();
    };
    // The port after the peer port may belong to another test.
    set_peers(Vec::new());
    let (cluster, spec) = (
        ClusterSpec::new(BINARY, federation.root_directory(), 0),
        FleetSpec { cell_count: 1, ..FleetSpec::new(3) },
    );
    let fleet = LocalFleet::create(
        &cluster,
        &spec,
        federation.cluster().federation(),
        Some(&node.config_path),
    )
    .unwrap();
    fleet.start().await.unwrap();

    let mut section = None;
    wait_until(async || {
        let findings = run_fleet_command(&fleet, &["doctor"]).await.lines;
        let mut fixes =
            findings.iter().filter_map(|finding| finding["fix"].as_str()?.split('`').nth(1));
        section = fixes.find_map(|text| text.parse::<toml::Table>().ok());
        section.is_some()
    })
    .await;
    set_peers(section.unwrap()["replication"]["peers"].clone().try_into().unwrap());
    run_cli(
        &["admin", "--config", node.config_path.to_str().unwrap(), "replication", "enable"],
        "",
    )
    .await
    .expect_success();
    let status = fleet.wait_until_settled().await.unwrap();
    assert_eq!(list_values(&status, "cells", "id"), [federation.get_relay(0).id.to_string()]);
    assert_eq!(list_values(&status, "machines", "node_count"), [1; 3]);

    stop_node(node).await;
    sender.deliver_text(recipient.id, "after").await;
    assert_eq!(recipient.read_texts().await, ["before", "after"]);
}

#[tokio::test]
async fn cell_is_retired_only_after_its_last_account_has_left() {
    let federation = start_federation(Some(FleetSpec { cell_count: 2, ..FleetSpec::new(3) })).await;
    let fleet = federation.cluster().fleet().unwrap();
    let ([first_cell, second_cell], sender) =
        ([0, 1].map(|index| fleet.cells[index].0), federation.create_account(0).await);
    let movable = TestAccount::register(&federation.client, second_cell, &[]).await;
    let pinned = TestAccount::register(&federation.client, second_cell, &[]).await;
    allow_any_relay(&federation, &movable).await;
    wait_for_account_counts(fleet, &[0, 2]).await;
    sender.deliver_text(movable.id, "before").await;

    run_fleet_command(fleet, &["rebalance", "--cells", "1"]).await.expect_error("usage");
    let arguments = ["rebalance", "--cells", "1", "--yes"];
    run_fleet_command(fleet, &arguments).await.expect_error("drain_stalled");
    sender.deliver_text(pinned.id, "before").await;
    pinned.move_to(first_cell).await.unwrap();
    wait_for_account_counts(fleet, &[2, 0]).await;
    assert_eq!(fleet.run_command(&arguments).await.unwrap()["retired_cells"][0], 1);
    assert_eq!(
        list_values(&fleet.wait_until_settled().await.unwrap(), "machines", "node_count"),
        [1; 3]
    );
    for account in [movable, pinned] {
        assert_eq!(federation.look_up_route(account.id).await.unwrap().home, first_cell);
        sender.deliver_text(account.id, "after").await;
        assert_eq!(account.read_texts().await, ["before", "after"]);
    }
}
