//! Addresses are unique, permanent and pinned.

use futures_util::future::join_all;
use serde_json::json;
use vireo_client::{AddressLink, Client, EntryKind, ErrorCode};
use vireo_protocol::{AddressClaim, SecretKey};

use super::devices::link_device;
use super::{read_entries, send_text};
use crate::directory::repair::{run_command, wait_for_repair};
use crate::directory::restored_state::{
    declare_lost, get_directory_node, restore_backup, write_backup,
};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Gives each relay the domain with its index.
async fn start_federation(domains: &[&str]) -> TestFederation {
    let federation = TestFederation::start_with(domains.len(), |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.disable_mirrors();
    })
    .await;
    for (index, domain) in domains.iter().enumerate().filter(|(_, domain)| !domain.is_empty()) {
        set_domain(&federation, index, domain).await;
    }
    federation
}

async fn set_domain(federation: &TestFederation, relay_index: usize, domain: &str) {
    let id = federation.get_relay(relay_index).id.to_string();
    let node = get_directory_node(federation);
    run_command(node, &["admit", &id, "--domain", domain]).await.expect_success();
}

async fn create_named_client(
    federation: &TestFederation,
    name: &str,
    relay_index: usize,
) -> Client {
    let client = federation.create_client(name, relay_index).await;
    apply_timeout(client.claim_address(name)).await.unwrap();
    client
}

async fn get_claim_error(client: &Client, name: &str) -> String {
    apply_timeout(client.claim_address(name)).await.unwrap_err().to_code()
}

async fn declare_relay_lost(federation: &TestFederation, relay_index: usize) {
    federation.get_node(relay_index).kill().await.unwrap();
    declare_lost(get_directory_node(federation), federation.get_relay(relay_index).id).await;
}

#[tokio::test]
async fn commands_take_addresses_and_refuse_unusable_names() {
    let federation = start_federation(&["a.test", "B.test", ""]).await;
    let create = async |profile, index: usize, name| {
        let url = &federation.get_relay(index).url;
        federation
            .run_user_command(profile, &["account", "create", "--relay", url, "--name", name])
            .await
    };
    let alice = create("alice", 0, " Alice ").await.expect_success().remove(0);
    assert_eq!(alice["address"], "alice@a.test");
    for (index, name, code) in
        [(0, "ALICE", "address_taken"), (1, "b/ob", "invalid_argument"), (2, "bob", "not_found")]
    {
        create("bob", index, name).await.expect_error(code);
        federation.run_user_command("bob", &["account", "show"]).await.expect_error("no_account");
    }
    assert!(create("bob", 1, "ad.min").await.expect_error("address_taken").contains("reserved"));
    let bob = federation.query("bob", &["account", "claim", "bob"]).await;
    assert_eq!(bob["address"], "bob@b.test");

    federation.query("alice", &["send", " BOB@b.test", "hello", "--wait"]).await;
    let entry = federation.query("bob", &["timeline"]).await;
    assert_eq!([&entry["text"], &entry["sender_address"]], [&json!("hello"), &alice["address"]]);
    assert_eq!(federation.query("bob", &["conversation", "list"]).await["request"], true);
    federation.query("bob", &["contact", "accept", alice["link"].as_str().unwrap()]).await;
    assert_eq!(federation.query("bob", &["conversation", "list"]).await["request"], false);
    assert_eq!(federation.query("alice", &["conversation", "list"]).await["request"], false);

    let group =
        federation.query("alice", &["group", "create", "team", "--member", "bob@b.test"]).await;
    assert_eq!(group["members"], json!([alice["account"], bob["account"]]));
    federation.query("bob", &["contact", "block", "alice@a.test"]).await;
    let outcome = federation.query("alice", &["send", "bob@b.test", "blocked", "--wait"]).await;
    assert_eq!(outcome["reason"], "sender_blocked");
    for (text, code) in [("carol@b.test", "not_found"), ("bob@", "invalid_argument")] {
        federation.run_user_command("alice", &["send", text, "text"]).await.expect_error(code);
    }

    let node = federation.get_node(1);
    for command in ["accounts", "suspend", "block"] {
        let lines = node.run_admin_command(&[command, "Bob@b.test"]).await.unwrap();
        let output = json!(lines).to_string();
        assert!(output.contains(bob["account"].as_str().unwrap()), "{command}: {output}");
    }
    let error = node.run_admin_command(&["block", "relay@b.test"]).await.unwrap_err();
    assert!(format!("{error:#}").contains("not_found"), "{error:#}");
}

#[tokio::test]
async fn one_of_concurrent_claims_wins_and_keeps_its_address() {
    let federation = start_federation(&["a.test", "a.test", "b.test"]).await;
    let names = ["first", "second", "third", "fourth"].into_iter().enumerate();
    let clients =
        join_all(names.map(|(index, name)| federation.create_client(name, index % 2))).await;
    let results =
        apply_timeout(join_all(clients.iter().map(|client| client.claim_address("alice")))).await;
    let (winners, losers): (Vec<_>, Vec<_>) =
        clients.iter().zip(results).partition(|(_, result)| result.is_ok());
    let ([(winner, address)], loser) = (&winners[..], losers[0].0) else {
        panic!("{} winners", winners.len())
    };
    assert!(
        losers
            .iter()
            .all(|(_, result)| result.as_ref().unwrap_err().is_refusal(ErrorCode::AddressTaken))
    );
    assert_eq!(&apply_timeout(winner.claim_address("ALICE")).await, address);
    assert_eq!(get_claim_error(winner, "other").await, "invalid_request");
    assert_eq!(get_claim_error(loser, "free@b.test").await, "invalid_request");

    // Neither a closure nor a new holder of the domain frees the name.
    apply_timeout(winner.close_account()).await.unwrap();
    set_domain(&federation, 2, "a.test").await;
    federation.move_client(loser, 2).await;
    assert_eq!(get_claim_error(loser, "alice").await, "address_taken");
    assert_eq!(apply_timeout(loser.resolve_address("alice@a.test")).await, Ok(winner.account()));
    let link = AddressLink { address: address.clone().unwrap(), account: Some(loser.account()) };
    for client in [loser, losers[1].0] {
        let error = apply_timeout(client.resolve_address(&link.to_string())).await.unwrap_err();
        assert_eq!(error.to_code(), "address_conflict");
    }
}

#[tokio::test]
async fn claim_needs_the_login_and_the_signature_of_its_account() {
    let federation = start_federation(&["a.test"]).await;
    let [alice, bob] =
        [federation.create_client("alice", 0).await, federation.create_client("bob", 0).await];
    let session = federation.start_device_session("alice");
    for (key, account, expected) in [
        (federation.load_account_key("bob"), bob.account(), ErrorCode::Unauthorized),
        (SecretKey::generate(), alice.account(), ErrorCode::InvalidSignature),
    ] {
        let claim = AddressClaim { address: "name@a.test".parse().unwrap(), account };
        let result =
            apply_timeout(session.claim_address(key.sign(federation.client.id(), claim))).await;
        assert!(result.unwrap_err().is_refusal(expected));
    }
}

#[tokio::test]
async fn address_outlasts_its_relay_and_the_loss_of_all_devices() {
    let federation = start_federation(&["a.test", "b.test"]).await;
    let (alice, bob) = (
        create_named_client(&federation, "alice", 0).await,
        federation.create_client("bob", 1).await,
    );
    let (account, export) = (alice.account(), alice.export_key("passphrase").await.unwrap());
    alice.close().await.unwrap();
    declare_relay_lost(&federation, 0).await;
    let (path, url) = (federation.get_profile_path("recovered"), &federation.get_relay(1).url);
    let recovery = Client::recover_from_key(path, &export, "passphrase", url, None, &drop);
    let alice = apply_timeout(recovery).await.unwrap();
    assert_eq!(apply_timeout(alice.get_address()).await.unwrap().unwrap().as_str(), "alice@a.test");
    assert_eq!(apply_timeout(bob.resolve_address("alice@a.test")).await, Ok(account));
}

#[tokio::test]
async fn pins_reach_earlier_and_later_devices_encrypted_and_need_no_directory() {
    let federation = start_federation(&["a.test"]).await;
    let laptop = create_named_client(&federation, "alice", 0).await;
    let phone = link_device(&federation, &laptop, "phone", false).await;
    assert_eq!(phone.get_address().await, laptop.get_address().await);
    let [bob, carol] = [
        create_named_client(&federation, "bob", 0).await,
        create_named_client(&federation, "carol", 0).await,
    ];
    apply_timeout(laptop.resolve_address("bob@a.test")).await.unwrap();
    send_text(&carol, laptop.account(), "first").await;
    read_entries(&laptop).await;
    laptop.accept_contact(carol.account()).await.unwrap();
    let tablet = link_device(&federation, &laptop, "tablet", false).await;
    send_text(&laptop, laptop.account(), "follows the notices").await;
    send_text(&carol, laptop.account(), "second").await;
    let read = vireo_protocol::ReadTimeline {
        after: vireo_client::Cursor { incarnation: 1, position: 0 },
        limit: 1000,
        archived: false,
    };
    let page =
        apply_timeout(federation.start_device_session("alice").read_timeline(read)).await.unwrap();
    let bytes = vireo_protocol::encode(&page);
    assert!(page.entries.len() > 4 && !bytes.windows(7).any(|window| window == b"@a.test"));

    get_directory_node(&federation).kill().await.unwrap();
    for device in [&phone, &tablet] {
        read_entries(device).await;
        let accounts =
            apply_timeout(device.resolve_addresses(&["bob@a.test", "carol@a.test"])).await;
        assert_eq!(accounts, Ok(vec![bob.account(), carol.account()]));
        let conversations = device.list_conversations().await.unwrap();
        assert!(conversations.len() == 2 && conversations.iter().all(|item| !item.is_request));
    }
}

#[tokio::test]
async fn repair_restores_the_domain_and_the_address_of_an_offline_account() {
    let federation = start_federation(&["", ""]).await;
    let node = get_directory_node(&federation);
    write_backup(node).await;
    set_domain(&federation, 0, "a.test").await;
    let alice = create_named_client(&federation, "alice", 0).await;
    let account = alice.account();
    alice.close().await.unwrap();
    restore_backup(node).await;
    wait_for_repair(node, json!({ "stage": null, "missing_relays": [] })).await;
    let bob = federation.create_client("bob", 0).await;
    assert_eq!(get_claim_error(&bob, "alice").await, "address_taken");
    assert_eq!(apply_timeout(bob.resolve_address("alice@a.test")).await, Ok(account));
}

#[tokio::test]
async fn second_binding_after_a_restore_is_a_conflict_and_the_first_replaces_it() {
    let federation = start_federation(&["a.test", "a.test"]).await;
    let node = get_directory_node(&federation);
    let (bob, mallory) =
        (federation.create_client("bob", 1).await, federation.create_client("mallory", 1).await);
    write_backup(node).await;
    // The first binding gets a higher number within its generation than the second.
    for _ in 0..40 {
        federation.create_account(1).await;
    }
    let alice = create_named_client(&federation, "alice", 0).await;
    federation.move_client(&alice, 1).await;
    let pinned = apply_timeout(bob.resolve_address("alice@a.test")).await.unwrap();
    alice.close().await.unwrap();
    // Returns once relay 1 holds the snapshot with the loss.
    declare_relay_lost(&federation, 0).await;
    restore_backup(node).await;
    wait_for_repair(node, json!({ "stage": null, "missing_relays": [] })).await;

    let address = apply_timeout(mallory.claim_address("alice")).await.unwrap();
    send_text(&mallory, bob.account(), "it is me").await;
    let conflict = EntryKind::AddressConflict { address, pinned, claimant: mallory.account() };
    wait_until(async || read_entries(&bob).await.contains(&conflict)).await;
    assert_eq!(bob.resolve_address("alice@a.test").await, Ok(pinned));
    assert_eq!(bob.find_address(mallory.account()).await, Ok(None));

    let _alice = federation.open_client("alice").await;
    let url = &federation.get_relay(1).url;
    wait_until(async || Client::look_up_address("", url, "alice@a.test").await == Ok(pinned)).await;
}
