//! Nothing that a relay stores or issues during a step of its wall clock has the wrong time.

use std::time::Duration;

use toml::toml;
use vireo_faults::{Fault, Target};
use vireo_protocol::{AccountRequest, Cursor, MessageStatus, Timestamp};

use crate::support::{HttpClient, TestFederation, wait_until};

const DAY_MS: i64 = 24 * 3_600_000;

#[tokio::test]
async fn device_that_is_added_during_a_step_retains_its_unread_entries() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { limits.timeline_retention = "1s" }
    })
    .await;
    let [alice, bob] = [federation.create_account(0).await, federation.create_account(0).await];
    let fault = Fault::ClockOffset { offset_ms: -400 * DAY_MS };
    let clock_step = federation.inject_relay_fault(fault, 0).await;
    let added_device = alice.add_device().await;
    federation.remove_fault(clock_step).await.unwrap();

    // The second of Bob's entries is trimmed a whole retention after Alice's would be.
    for (account, position) in [(&alice, 1), (&bob, 1), (&bob, 2)] {
        account.deliver_text(account.id, "text").await;
        let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position });
        account.session.update_account(request).await.unwrap();
        wait_until(async || bob.read_page(0).await.unwrap().entries.is_empty()).await;
    }
    assert_eq!(added_device.read_texts().await, ["text"]);
}

#[tokio::test]
async fn step_changes_the_lifetime_of_no_token_or_invite() {
    let federation = TestFederation::start(1).await;
    let (alice, node) = (federation.create_account(0).await, federation.get_node(0));
    let client = HttpClient::new(federation.get_relay(0));
    node.run_admin_command(&["invite", "create"]).await.unwrap();
    for offset_ms in [400 * DAY_MS, -400 * DAY_MS] {
        let started_at = Timestamp::now();
        let clock_step = federation.inject_relay_fault(Fault::ClockOffset { offset_ms }, 0).await;
        let login = client.sign_login(federation.client.id(), &alice).await;
        let (_, token) = client.post("/v1/logins", &login).await;
        let arguments = ["invite", "create", "--expires-in", "1h"];
        let invite = node.run_admin_command(&arguments).await.unwrap().remove(0);
        federation.remove_fault(clock_step).await.unwrap();
        let expected =
            started_at + Duration::from_mins(59)..Timestamp::now() + Duration::from_mins(61);
        for record in [token, invite] {
            assert!(expected.contains(&Timestamp(record["expires_at"].as_u64().unwrap())));
        }
    }
    assert_eq!(node.run_admin_command(&["invite", "list"]).await.unwrap().len(), 3);
}

#[tokio::test]
async fn reboot_after_a_step_of_all_clocks_expires_no_message_early() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let _outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let key = alice.send_text(bob.id, "pending").await;
    let fault = Fault::ClockOffset { offset_ms: 30 * DAY_MS };
    let _step =
        federation.inject_fault(fault, &[Target::Directory, Target::Relay(0)]).await.unwrap();
    let log_path = federation.get_node(0).log_path();
    wait_until(async || std::fs::read_to_string(&log_path).unwrap().contains("expiry is delayed"))
        .await;
    let kill = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    crate::rollback::simulate_reboot(&federation, 0);
    federation.remove_fault(kill).await.unwrap();
    // The partition runs its due timers after each request.
    for _ in 0..100 {
        assert_eq!(alice.get_status(key).await, MessageStatus::Pending);
    }
}

/// An expected failure: a relay cannot distinguish that step from a pause of its own machine.
#[tokio::test]
#[should_panic(expected = "one wrong clock has suspended submits")]
async fn wrong_clock_of_the_directory_leader_suspends_no_submit() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    let fault = Fault::ClockOffset { offset_ms: DAY_MS };
    let _step = federation.inject_fault(fault, &[Target::DirectoryLeader]).await.unwrap();
    let submit_texts = async {
        for _ in 0..100 {
            alice.send_text(alice.id, "text").await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = submit_texts => {}
        _ = federation.wait_for_rule(0, "submit_suspended") => {
            panic!("one wrong clock has suspended submits")
        }
    }
}
