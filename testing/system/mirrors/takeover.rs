//! The accounts of relay 0 move off its mirror once it has vanished.

use std::time::Duration;

use serde_json::Value;
use vireo_cluster::PortReservation;
use vireo_faults::{ActiveFault, Fault, TestbedSpec};
use vireo_protocol::takeover::ReadFallbackExporters;
use vireo_protocol::{
    AccountRequest, ExpiryReason, MessageStatus, StandbyPolicy, StandbyPreferences,
};

use super::placement::start_standalone_mirror;
use super::{MessageLog, find_mirror, wait_for_status};
use crate::support::{CliOutput, TestAccount, TestFederation, apply_timeout, run_cli, wait_until};

#[tokio::test]
async fn accounts_move_after_the_delay_with_mail_outbox_and_keys() {
    let federation = start_federation(set_short_delay).await;
    let (alice, bob) =
        (create_movable_account(&federation).await, federation.create_account(1).await);
    let mut remaining = MessageLog::create(&federation).await;
    bob.deliver_text(alice.id, "unread").await;
    let delivered_key = alice.deliver_text(bob.id, "delivered").await;
    // The relay keeps running, and its devices still reach it.
    let partition = federation.inject_relay_fault(Fault::OutboundPartition, 0).await;
    let queued_key = alice.send_text(bob.id, "queued").await;
    let unanswered_key = bob.send_text(alice.id, "unanswered").await;

    wait_for_departure(&federation, &alice).await;
    assert_eq!(bob.wait_for_resolution(unanswered_key).await, MessageStatus::Delivered);
    assert_eq!(alice.wait_for_resolution(queued_key).await, MessageStatus::Delivered);
    alice.submit_text(bob.id, Some(delivered_key), "delivered").await.unwrap();
    alice.assert_key_conflict(bob.id, delivered_key, "changed").await;

    let pid = federation.get_node(0).pid();
    federation.remove_fault(partition).await.unwrap();
    remaining.assert_complete().await;
    assert_eq!(federation.get_node(0).pid(), pid);
    assert_single_home(&federation, &alice).await;
    assert_eq!(alice.read_texts().await, ["unread", "unanswered"]);
    assert_eq!(bob.read_texts().await, ["delivered", "queued"]);
    wait_until(async || list_takeovers(&federation).await.is_empty()).await;
}

#[tokio::test]
async fn account_is_exported_from_an_image_and_the_later_commits() {
    let federation = start_federation(|_| {}).await;
    let mut messages = MessageLog::create(&federation).await;
    messages.save_messages(50, 3000).await;
    super::on_demand::replace_log_with_image(&federation).await;
    messages.save_messages(5, 300).await;
    let _fault = federation.inject_relay_fault(Fault::DiskErase, 0).await;
    start_takeover(&federation).await;
    messages.account.move_to(federation.get_relay(1).id).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn relay_that_returns_keeps_only_the_accounts_that_have_not_left() {
    let federation = start_federation(|_| {}).await;
    let (mut moving, mut remaining) =
        (MessageLog::create(&federation).await, MessageLog::create(&federation).await);
    let refusal = run_relay_command(&federation, &["take-over"]).await.expect_error("failed");
    assert!(refusal.contains("renewed its lease"), "{refusal}");
    for (fault, destination_index) in [(Fault::PowerLoss, 1), (Fault::DiskErase, 2)] {
        let recovering = federation.create_account(0).await;
        let destination = federation.get_relay(destination_index).id;
        let claim = recovering.sign_claim(destination).await;
        find_mirror(&federation).await;
        let fault = federation.inject_relay_fault(fault, 0).await;
        start_takeover(&federation).await;
        moving.account.move_to(destination).await.unwrap();
        moving.assert_complete().await;
        // The lease lasts for a day.
        apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();

        federation.remove_fault(fault).await.unwrap();
        remaining.assert_complete().await;
        assert_single_home(&federation, &moving.account).await;
        assert_single_home(&federation, &recovering).await;
        moving.account.move_to(federation.get_relay(0).id).await.unwrap();
        moving.assert_complete().await;
    }
}

#[tokio::test]
async fn user_moves_from_a_vanished_home_by_command() {
    let federation = start_federation(set_short_delay).await;
    let run_command = async |arguments: &[&str]| {
        federation.run_user_command("alice", arguments).await.expect_success()
    };
    run_command(&["account", "create", "--relay", &federation.get_relay(0).url]).await;
    let _fault = kill_relay(&federation, 0).await;
    let output = run_command(&["account", "move", "--to", &federation.get_relay(2).url]).await;
    let destination = federation.get_relay(2).id.to_string();
    assert!(output.last().unwrap().to_string().contains(&destination), "{output:?}");
    wait_for_takeover(&federation, |takeover| takeover["phase"] == "complete").await;
}

#[tokio::test]
async fn mirror_that_has_recorded_its_tail_can_restart() {
    let federation = start_federation(|_| {}).await;
    let (mut messages, mirror_index) =
        (MessageLog::create(&federation).await, find_mirror(&federation).await);
    let _fault = kill_relay(&federation, 0).await;
    let (log_path, relay) =
        (federation.get_node(mirror_index).log_path(), federation.get_relay(0).id.to_string());
    let is_record = |line: &str| line.contains("silent relay's log") && line.contains(&relay);
    wait_until(async || std::fs::read_to_string(&log_path).unwrap().lines().any(is_record)).await;
    federation.restart_relay(Fault::PowerLoss, mirror_index).await;
    start_takeover(&federation).await;
    wait_for_takeover(&federation, |takeover| takeover["remaining_count"] == 1).await;
    let mirror_fault = kill_relay(&federation, mirror_index).await;
    let config = federation.get_node(mirror_index).config_path.to_str().unwrap();
    run_cli(&["relay", "decommission", "--yes", "--config", config], "")
        .await
        .expect_error("mirrored_relays_remaining");
    // The export starts again.
    federation.remove_fault(mirror_fault).await.unwrap();
    messages.account.move_to(federation.get_relay(1).id).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn export_without_one_of_two_mirrors_needs_both_declarations() {
    let federation = start_federation(|spec| {
        spec.cluster.relays[0].config_overrides = toml::toml! { mirror.count = 2 };
    })
    .await;
    let mut messages = MessageLog::create(&federation).await;
    let status = wait_for_status(federation.get_node(0), |status| {
        status.mirrors.len() == 2 && super::is_protected_by(status, super::MirrorKind::Relay)
    })
    .await;
    let lost_mirror =
        status.mirrors.iter().find(|mirror| mirror.address.key == federation.get_relay(2).id);
    // Without the directory the relay keeps its segment, and confirms through the other mirror.
    let _outage = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    let _mirror_fault = kill_relay(&federation, 2).await;
    messages.assert_complete().await;
    let _relay_fault = kill_relay(&federation, 0).await;
    start_takeover(&federation).await;
    run_relay_command(&federation, &["declare-lost", "--yes", "--mirror", "other:1"])
        .await
        .expect_error("failed");
    for options in [&["--mirror", &lost_mirror.unwrap().address.address][..], &["--disk"]] {
        wait_for_takeover(&federation, |takeover| {
            takeover["wait_reason"].to_string().contains(options[0])
        })
        .await;
        run_relay_command(&federation, &[&["declare-lost", "--yes"], options].concat())
            .await
            .expect_success();
    }
    messages.account.move_to(federation.get_relay(1).id).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn relay_that_is_lost_with_its_mirrors_blocks_no_recovery_and_no_status() {
    let federation = start_federation(|spec| {
        spec.cluster.delivery_window = Duration::from_secs(5);
        spec.cluster.relays[1].config_overrides = toml::toml! { mirror_host.max_relay_count = 0 };
    })
    .await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let claim = alice.sign_claim(federation.get_relay(1).id).await;
    bob.deliver_text(alice.id, "delivered").await;
    let declaration = ["declare-lost", "--with-mirrors", "--yes"];
    run_relay_command(&federation, &[&declaration[..], &["--discard-accounts"]].concat())
        .await
        .expect_error("failed");
    let _partition = federation.inject_relay_fault(Fault::OutboundPartition, 0).await;
    let transmitted_key = bob.send_text(alice.id, "transmitted").await;
    wait_until(async || alice.read_texts().await.len() == 2).await;
    let _fault = kill_relay(&federation, 0).await;
    let _mirror_fault = kill_relay(&federation, 2).await;
    wait_until(async || bob.get_status(transmitted_key).await == MessageStatus::Overdue).await;

    wait_until(async || run_relay_command(&federation, &declaration).await.is_success).await;
    assert_eq!(bob.wait_for_resolution(transmitted_key).await, MessageStatus::Unknown);
    let later_key = bob.send_text(alice.id, "later").await;
    assert_eq!(
        bob.wait_for_resolution(later_key).await,
        MessageStatus::Expired(ExpiryReason::Deadline)
    );
    apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
}

#[tokio::test]
async fn revoked_relay_that_keeps_running_is_exported_from_its_standalone_mirror() {
    let (federation, port) = (start_federation(|_| {}).await, PortReservation::bind(0).unwrap());
    let _mirror = start_standalone_mirror(&federation, &port, port.address()).await;
    let mut messages = MessageLog::create(&federation).await;
    run_relay_command(&federation, &["revoke"]).await.expect_success();
    let exporter = federation.get_relay(1).id.to_string();
    run_relay_command(&federation, &["take-over", "--exporter", &exporter]).await.expect_success();
    messages.account.move_to(federation.get_relay(2).id).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn connected_devices_follow_their_account_from_a_relay_that_cannot_commit() {
    let (federation, port) = (start_federation(|_| {}).await, PortReservation::bind(0).unwrap());
    let _mirror = start_standalone_mirror(&federation, &port, port.address()).await;
    let mut messages = MessageLog::create(&federation).await;
    let other_account = federation.create_account(0).await;
    // A revoked relay does not learn of its takeover.
    run_relay_command(&federation, &["revoke"]).await.expect_success();
    let exporter = federation.get_relay(1).id.to_string();
    run_relay_command(&federation, &["take-over", "--exporter", &exporter]).await.expect_success();
    let destination = federation.get_relay(2).id;
    messages.account.move_to(destination).await.unwrap();
    let _submission = other_account.submit_text(other_account.id, None, "never durable");

    let state = messages.account.session.state();
    wait_until(async || state.borrow().home == destination).await;
    messages.assert_complete().await;
}

#[tokio::test]
async fn relay_on_a_directory_mirror_is_exported_by_a_relay_that_cannot_leave_meanwhile() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[1].config_overrides = toml::toml! {
            mirror.enabled = false
            mirror_host.max_relay_count = 0
        };
    })
    .await;
    let mut messages = MessageLog::create(&federation).await;
    wait_for_fallback_exporter(&federation).await;
    let _fault = kill_relay(&federation, 0).await;
    start_takeover(&federation).await;
    wait_for_takeover(&federation, |takeover| takeover["remaining_count"] == 1).await;
    let exporter_fault = kill_relay(&federation, 1).await;
    let config = federation.get_node(1).config_path.to_str().unwrap();
    run_cli(&["relay", "decommission", "--yes", "--config", config], "")
        .await
        .expect_error("mirrored_relays_remaining");
    federation.remove_fault(exporter_fault).await.unwrap();
    messages.account.move_to(federation.get_relay(1).id).await.unwrap();
    messages.assert_complete().await;
}

#[tokio::test]
async fn account_without_a_policy_gives_the_takeover_a_wait_reason() {
    let federation = start_federation(set_short_delay).await;
    federation.create_account(0).await;
    let _fault = kill_relay(&federation, 0).await;
    wait_for_takeover(&federation, |takeover| {
        takeover["wait_reason"].to_string().contains("standby policy")
    })
    .await;
}

#[tokio::test]
async fn relay_leaves_a_revoked_mirror() {
    let federation = start_federation(|_| {}).await;
    let mirror_index = find_mirror(&federation).await;
    let mirror = federation.get_relay(mirror_index).id.to_string();
    run_directory_command(&federation, &["revoke", &mirror]).await.expect_success();
    wait_until(async || find_mirror(&federation).await != mirror_index).await;
}

async fn start_federation(configure: impl FnOnce(&mut TestbedSpec)) -> TestFederation {
    let federation = TestFederation::start_with(3, configure).await;
    find_mirror(&federation).await;
    federation
}

async fn wait_for_fallback_exporter(federation: &TestFederation) {
    let directory = super::restore::create_directory_client(federation);
    let request = ReadFallbackExporters(federation.get_relay(0).id);
    wait_until(async || {
        directory.execute_request(request.clone()).await.is_ok_and(|offers| !offers.is_empty())
    })
    .await;
}

pub(super) async fn kill_relay(federation: &TestFederation, relay_index: usize) -> ActiveFault {
    federation.inject_relay_fault(Fault::ProcessKill, relay_index).await
}

/// Creates an account on relay 0 with the default standby policy.
pub(super) async fn create_movable_account(federation: &TestFederation) -> TestAccount {
    let account = federation.create_account(0).await;
    let preferences = StandbyPreferences { preferred_homes: Vec::new(), any_relay: true };
    let policy = StandbyPolicy::sign(
        &account.account_key,
        federation.client.id(),
        account.route().route,
        &preferences,
    );
    account.session.update_account(AccountRequest::SetStandbyPolicy(policy)).await.unwrap();
    account
}

pub(super) async fn wait_for_departure(federation: &TestFederation, account: &TestAccount) {
    wait_until(async || {
        federation.look_up_route(account.id).await.unwrap().home != federation.get_relay(0).id
    })
    .await;
}

pub(super) async fn assert_single_home(federation: &TestFederation, account: &TestAccount) {
    let home = federation.look_up_route(account.id).await.unwrap().home;
    assert_eq!(federation.list_serving_relays(account).await, [home]);
}

/// Repeats the command until the directory considers relay 0 silent.
pub(crate) async fn start_takeover(federation: &TestFederation) {
    wait_until(async || run_relay_command(federation, &["take-over"]).await.is_success).await;
}

pub(super) async fn wait_for_takeover(
    federation: &TestFederation,
    condition: impl Fn(&Value) -> bool,
) {
    wait_until(async || list_takeovers(federation).await.iter().any(&condition)).await;
}

pub(super) async fn list_takeovers(federation: &TestFederation) -> Vec<Value> {
    run_directory_command(federation, &["takeovers"]).await.expect_success()
}

/// Runs a `vireo directory` command that names relay 0.
pub(super) async fn run_relay_command(
    federation: &TestFederation,
    arguments: &[&str],
) -> CliOutput {
    let relay = federation.get_relay(0).id.to_string();
    run_directory_command(federation, &[arguments, &[&relay]].concat()).await
}

async fn run_directory_command(federation: &TestFederation, arguments: &[&str]) -> CliOutput {
    let config = federation.cluster().directory_nodes()[0].config_path.to_str().unwrap();
    run_cli(&[&["directory"], arguments, &["--config", config]].concat(), "").await
}

pub(super) fn set_short_delay(spec: &mut TestbedSpec) {
    spec.cluster.directory_config_overrides = toml::toml! { takeover_delay = "3s" };
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn mirror_cannot_read_its_copy_in_a_takeover() {
    let federation = TestFederation::start(2).await;
    federation.create_account(0).await;
    let mirror = federation.get_relay(find_mirror(&federation).await).id.to_string();
    let _fault = kill_relay(&federation, 0).await;
    start_takeover(&federation).await;
    wait_for_takeover(&federation, |takeover| takeover["remaining_count"] == 1).await;
    let takeover = list_takeovers(&federation).await.remove(0);
    assert_ne!(takeover["exporter"], mirror, "known issue: the mirror has decrypted the store");
}
