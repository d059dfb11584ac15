//! Nothing that a relay stores or issues during a step of its wall clock has the wrong time.

use std::time::Duration;

use toml::toml;
use vireo_cluster::find_leader;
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

#[tokio::test]
async fn wrong_clock_of_the_directory_leader_suspends_no_submit() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    let nodes = federation.cluster().directory_nodes();
    let step_leader = async {
        for offset_ms in [DAY_MS, -6 * 60_000] {
            let leader = find_leader(nodes).await.unwrap();
            let index = nodes.iter().position(|node| node.name == leader.name).unwrap();
            let fault = Fault::ClockOffset { offset_ms };
            let step = federation.inject_fault(fault, &[Target::DirectoryNode(index)]).await;
            let name = "vireo_directory_clock_offset_seconds";
            let offset_s = leader.fetch_metrics().await.unwrap().sum(name);
            assert!((offset_s - offset_ms as f64 / 1000.0).abs() < 5.0, "{name} is {offset_s}");
            wait_until(async || leader.fetch_metrics().await.unwrap().sum("vireo_leader") == 0.0)
                .await;
            federation.remove_fault(step.unwrap()).await.unwrap();
            let successor = find_leader(nodes).await.unwrap();
            let name = "vireo_directory_lease_renewals_total";
            let initial_count = successor.fetch_metrics().await.unwrap().sum(name);
            wait_until(async || {
                successor.fetch_metrics().await.unwrap().sum(name) >= initial_count + 3.0
            })
            .await;
        }
    };
    let submit_texts = async {
        while federation.get_rule_count(0, "submit_suspended").await == 0 {
            let submit = alice.send_text(alice.id, "text");
            tokio::select! {
                _ = submit => tokio::time::sleep(Duration::from_millis(200)).await,
                () = federation.wait_for_rule(0, "submit_suspended") => {}
            }
        }
    };
    tokio::select! {
        () = step_leader => {}
        () = submit_texts => panic!("one wrong clock has suspended submits"),
    }
}
