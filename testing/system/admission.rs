//! Invites and the policies for registrations and incoming moves.

use futures_util::future::join_all;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use serde_json::{Value, json};
use toml::{Table, toml};
use vireo_faults::{Fault, flip_bit_in_pattern};
use vireo_relay::admin::AdminClient;

use crate::support::{CliOutput, HttpClient, TIMEOUT, TestFederation, stop_node};

async fn start_federation(admission: Table) -> TestFederation {
    TestFederation::start_with(3, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { admission = admission }
    })
    .await
}

async fn create_invite(federation: &TestFederation, options: &[&str]) -> Value {
    let arguments = [&["invite", "create"], options].concat();
    federation.get_node(0).run_admin_command(&arguments).await.unwrap().remove(0)
}

/// Runs `account create` or `account move` towards the relay with `relay_index`.
async fn place_account(
    federation: &TestFederation,
    profile: &str,
    [command, option]: [&str; 2],
    relay_index: usize,
    invite: Option<&Value>,
) -> CliOutput {
    let mut arguments = vec!["account", command, option, &federation.get_relay(relay_index).url];
    arguments
        .extend(invite.iter().flat_map(|invite| ["--invite", invite["code"].as_str().unwrap()]));
    federation.run_user_command(profile, &arguments).await
}

const CREATE: [&str; 2] = ["create", "--relay"];
const MOVE: [&str; 2] = ["move", "--to"];

#[tokio::test]
async fn invite_admits_its_number_of_accounts_until_it_expires_or_is_revoked() {
    let federation = start_federation(toml! { registrations = "invite" }).await;
    let register = |profile, invite| place_account(&federation, profile, CREATE, 0, invite);
    let invite = create_invite(&federation, &["--uses", "2"]).await;
    let expired = create_invite(&federation, &["--expires-in", "1ms"]).await;
    let revoked = create_invite(&federation, &[]).await;
    let node = federation.get_node(0);
    node.run_admin_command(&["invite", "revoke", revoked["id"].as_str().unwrap()]).await.unwrap();

    let outputs =
        join_all(["a", "b", "c", "d"].map(|profile| register(profile, Some(&invite)))).await;
    assert_eq!(outputs.iter().filter(|output| output.is_success).count(), 2, "{outputs:?}");
    federation.restart_relay(Fault::PowerLoss, 0).await;
    for (invite, expected) in [
        (None, "invite code"),
        (Some(&invite), "uses"),
        (Some(&expired), "expired"),
        (Some(&revoked), "revoked"),
    ] {
        assert!(register("e", invite).await.expect_error("not_admitted").contains(expected));
    }
    let listed = node.run_admin_command(&["invite", "list"]).await.unwrap();
    assert_eq!((listed.len(), listed[0]["accounts"].as_array().unwrap().len()), (1, 2));
    let log = std::fs::read_to_string(node.log_path()).unwrap();
    assert!(!format!("{listed:?} {log}").contains(invite["code"].as_str().unwrap()));
}

#[tokio::test]
async fn move_needs_an_invite_unless_its_source_is_listed() {
    let federation = start_federation(toml! { registrations = "closed" moves = "invite" }).await;
    let listed_source = federation.get_relay(2).id.to_string();
    federation
        .get_node(0)
        .update_config(toml! { admission = { moves_from = [listed_source] } })
        .unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    let invite = create_invite(&federation, &[]).await;

    place_account(&federation, "new", CREATE, 0, Some(&invite)).await.expect_error("not_admitted");
    place_account(&federation, "listed", CREATE, 2, None).await.expect_success();
    place_account(&federation, "listed", MOVE, 0, None).await.expect_success();
    place_account(&federation, "invited", CREATE, 1, None).await.expect_success();
    place_account(&federation, "invited", MOVE, 0, None).await.expect_error("not_admitted");
    place_account(&federation, "invited", MOVE, 0, Some(&invite)).await.expect_success();
    assert_eq!(federation.get_node(0).run_admin_command(&["accounts"]).await.unwrap().len(), 2);
}

#[tokio::test]
async fn damaged_invite_does_not_block_the_others() {
    // The invites fill several storage blocks.
    const INVITE_COUNT: usize = 150;
    let federation = TestFederation::start_with(3, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { admission.registrations = "invite" };
        // A mirror would repair the damage at an arbitrary point of the test.
        spec.cluster.disable_mirrors();
    })
    .await;
    let node = federation.get_node(0);
    let client = AdminClient::new(&node.data_directory).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let options = [(); INVITE_COUNT].map(|()| {
        let note = Alphanumeric.sample_string(&mut random, 200);
        json!({ "note": note, "lifetime": "1d", "max_uses": 1 })
    });
    let results = join_all(options.iter().map(|options| client.post("/invites", options))).await;
    let mut invites: Vec<Value> = results.into_iter().map(Result::unwrap).collect();
    invites.sort_by_key(|invite| invite["id"].to_string());
    let (intact, damaged) = (&invites[0], &invites[INVITE_COUNT / 2]);
    stop_node(node).await;
    let pattern = &damaged["note"].as_str().unwrap().as_bytes()[90..110];
    let tables = node.data_directory.join("tables-0/records/tables");
    assert!(flip_bit_in_pattern(&tables, pattern).unwrap() > 0);
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();

    let count_invites = async || node.run_admin_command(&["invite", "list"]).await.unwrap().len();
    let readable_count = count_invites().await;
    assert!((INVITE_COUNT / 2..INVITE_COUNT).contains(&readable_count), "{readable_count}");
    let created = create_invite(&federation, &[]).await;
    assert_eq!(count_invites().await, readable_count + 1);
    let register = |profile, invite| place_account(&federation, profile, CREATE, 0, Some(invite));
    register("admitted", &created).await.expect_success();
    let revoke_invite = async |invite: &Value| {
        node.run_admin_command(&["invite", "revoke", invite["id"].as_str().unwrap()]).await
    };
    revoke_invite(intact).await.unwrap();
    let error = revoke_invite(damaged).await.unwrap_err().to_string();
    assert!(error.contains("is now revoked"), "{error}");
    for invite in [intact, damaged] {
        assert!(register("refused", invite).await.expect_error("not_admitted").contains("revoked"));
    }
}

#[tokio::test]
async fn hop_of_the_first_route_version_is_admitted_as_a_move() {
    let federation = start_federation(toml! { registrations = "open" moves = "closed" }).await;
    let (alice, relay) = (federation.create_account(1).await, federation.get_relay(0));
    let hop = alice.route().hop_to(relay.id, true).unwrap();
    let route = alice.account_key.sign(federation.client.id(), hop);
    let request = json!({ "placement": { "route": route, "initial_state": null } });
    let (_, body) = HttpClient::new(relay).post("/v1/placements", &request).await;
    assert_eq!(body["detail"], "this relay admits no accounts from other relays", "{body}");
}
