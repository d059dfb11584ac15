//! Accounts move under their standby policy while offline, and their users stay in control.

use futures_util::future::join_all;
use serde_json::{Value, json};
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_faults::Fault;
use vireo_protocol::{PeerMessage, Request};

use crate::support::{RawPeer, RawSocket, TestAccount, TestFederation, wait_until};

#[tokio::test]
async fn offline_accounts_survive_three_drains_although_a_preferred_home_has_closed() {
    let federation = TestFederation::start_with(4, |spec| {
        for relay in &mut spec.cluster.relays {
            relay.config_overrides = toml::toml! { admission.moves = "invite" };
        }
    })
    .await;
    let (names, first_url) = (["alice", "bob", "carol"], &federation.get_relay(0).url);
    let run = async |name, arguments: &[&str]| run_command(&federation, name, arguments).await;
    run("sender", &["account", "create", "--relay", &federation.get_relay(3).url]).await;
    let accounts = join_all(names.map(async |name| {
        let line = run(name, &["account", "create", "--relay", first_url]).await;
        line["account"].as_str().unwrap().to_owned()
    }))
    .await;
    let [second, third] = [1, 2].map(|index| federation.get_relay(index).id.to_string());
    run("carol", &["account", "standby", "--prefer", &second, "--prefer", &third]).await;

    let get_route = async || federation.look_up_route(accounts[2].parse().unwrap()).await.unwrap();
    for hop_count in 1..=3 {
        let home = get_route().await.home;
        drain_relay(
            &federation,
            (0..3).find(|&index| federation.get_relay(index).id == home).unwrap(),
        )
        .await;
        wait_until(async || get_route().await.rank().hop_count == hop_count).await;
        for account in &accounts {
            run("sender", &["send", account, &hop_count.to_string(), "--wait"]).await;
        }
    }
    for name in names {
        let lines = federation.run_user_command(name, &["timeline"]).await.expect_success();
        let texts: Vec<_> = lines.iter().filter_map(|line| line["text"].as_str()).collect();
        assert_eq!(texts, ["1", "2", "3"], "{name}");
        assert_eq!(
            run(name, &["account", "show"]).await["home"],
            json!(federation.get_relay(3).id)
        );
    }
}

#[tokio::test]
async fn preferences_outlast_a_move_and_a_recovery_and_can_change_during_a_drain() {
    let federation = TestFederation::start(3).await;
    let run = async |arguments: &[&str]| run_command(&federation, "user", arguments).await;
    let [first, second, third] = [0, 1, 2].map(|index| federation.get_relay(index));
    run(&["account", "create", "--relay", &second.url]).await;
    assert_eq!(
        run(&["account", "standby"]).await,
        json!({ "preferred_homes": [], "any_relay": true })
    );
    run(&["account", "standby", "--no-other-relays"]).await;
    run(&["account", "move", "--to", &third.url]).await;
    run(&["account", "recover", "--to", &first.url]).await;
    let output = crate::drain::run_drain(&federation, &["--wait"]).await;
    assert_eq!(output.lines[0]["reason"], "no_standby_route");

    let preferences =
        run(&["account", "standby", "--prefer", &third.url, "--no-other-relays"]).await;
    assert_eq!(preferences, json!({ "preferred_homes": [third.id], "any_relay": false }));
    wait_until(async || run(&["account", "show"]).await["home"] == json!(third.id)).await;
    let moved = run(&["account", "move", "--to", &second.url]).await;
    assert_eq!((&moved["route_version"], &moved["hop_count"]), (&json!(6), &json!(0)));
}

#[tokio::test]
async fn move_that_a_hop_has_overtaken_completes_without_its_device() {
    let federation = TestFederation::start(3).await;
    let (account, contact) =
        (federation.create_account(0).await, federation.create_account(1).await);
    account.set_standby_homes(&[federation.get_relay(1).id]).await;
    contact.deliver_text(account.id, "before").await;
    let (source, destination) = (federation.get_relay(0).id.to_string(), federation.get_relay(2));
    federation.wait_for_descriptors().await;
    federation.get_node(2).run_admin_command(&["pause", &source]).await.unwrap();
    let request = Request::Place { placement: account.sign_move(destination.id), invite: None };
    RawSocket::connect(destination).await.send_request(request).await.unwrap();

    drain_relay(&federation, 0).await;
    federation.wait_for_rule(2, "moved_in").await;
    contact.deliver_text(account.id, "after").await;
    assert_eq!(account.read_texts().await, ["before", "after"]);
    assert_eq!(
        *account.session.get_account().await.unwrap().route,
        account.route().move_to(destination.id)
    );
}

#[tokio::test]
async fn standby_routes_are_used_until_the_account_signs_a_policy() {
    let federation = TestFederation::start(3).await;
    let [first, second, third] = [0, 1, 2].map(|index| federation.get_relay(index).id);
    let register = async || TestAccount::register(&federation.client, first, &[second]).await;
    let (with_routes, with_policy) = (register().await, register().await);
    with_policy.set_standby_homes(&[third]).await;
    federation.restart_relay(Fault::PowerLoss, 0).await;

    drain_relay(&federation, 0).await;
    for (account, expected) in [(with_routes, (second, 2, 0)), (with_policy, (third, 1, 1))] {
        let route = account.session.get_account().await.unwrap().route;
        assert_eq!((route.home, route.version, route.rank().hop_count), expected);
    }
}

#[tokio::test]
async fn invite_only_relay_accepts_offers_only_from_a_closing_home() {
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.disable_mirrors();
        spec.cluster.relays[2].config_overrides.extend(toml::toml! { admission.moves = "invite" });
    })
    .await;
    let accounts = [federation.create_account(0).await, federation.create_account(1).await];
    let [first_offer, second_offer] = accounts.each_ref().map(|account| {
        let hop = account.route().hop_to(federation.get_relay(2).id, true).unwrap();
        PeerMessage::OfferMove {
            route: account.account_key.sign(federation.client.id(), hop),
            current: Box::new(account.route()),
        }
    });
    let mut open_home = RawPeer::replace_relay(&federation, 0, 2).await;
    open_home.send_message(first_offer.clone()).await;

    let mut closing_home = RawPeer::replace_relay(&federation, 1, 2).await;
    let options = ClientOptions { key: federation.get_relay(1).key.clone(), ..Default::default() };
    DirectoryClient::new(federation.client.info().clone(), options).close_relay().await.unwrap();
    // The second pull repeats the first, after the relay has had time to handle the foreign offer.
    for offer in [second_offer, first_offer] {
        closing_home.send_message(offer).await;
        let PeerMessage::Pull(pull) = closing_home.read_message().await else {
            panic!("expected a pull")
        };
        assert_eq!(pull.route.account, accounts[1].id);
    }
    let moves = federation.get_node(2).run_admin_command(&["moves"]).await.unwrap();
    assert_eq!(Vec::from_iter(moves.iter().map(|line| &line["account"])), [&json!(accounts[1].id)]);
}

async fn drain_relay(federation: &TestFederation, relay_index: usize) {
    federation.get_node(relay_index).run_admin_command(&["drain", "--wait"]).await.unwrap();
}

async fn run_command(federation: &TestFederation, name: &str, arguments: &[&str]) -> Value {
    federation.run_user_command(name, arguments).await.expect_success().remove(0)
}
