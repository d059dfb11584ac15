//! Leases, and the recovery of an account from a home that is unreachable or keeps running.

mod stalled_nodes;

use std::time::{Duration, Instant};

use serde_json::Value;
use vireo_client::session::{DeviceConfig, DeviceSession, Federation, SessionOptions};
use vireo_faults::{Fault, Target};
use vireo_protocol::{Cursor, ErrorCode, MessageKey, Placement, RelayDescriptor, Timestamp};

use crate::support::{RawSocket, TIMEOUT, TestFederation, apply_timeout, wait_until};

const LEASE_DURATION: Duration = Duration::from_secs(6);

#[tokio::test]
async fn account_recovers_from_an_unreachable_home_and_the_conversation_resumes() {
    let federation =
        TestFederation::start_with(3, |spec| spec.cluster.lease_period = LEASE_DURATION).await;
    let (alice, bob) = start_conversation(&federation).await;
    let earlier_message = bob.run_command(&["send", &alice.id, "earlier", "--wait"]).await;

    // The link stays up, so the message is transmitted and never answered.
    let fault = federation.inject_relay_fault(Fault::ProcessPause, 1).await;
    let transmitted_message = alice.run_command(&["send", &bob.id, "transmitted"]).await;
    let account =
        bob.run_command(&["account", "recover", "--to", &federation.get_relay(2).url]).await;
    assert_eq!(account["home"], federation.get_relay(2).id.to_string());
    assert_eq!(account["route_version"], 2);

    wait_until(async || alice.get_status(&transmitted_message).await != "pending").await;
    assert_eq!(alice.get_status(&transmitted_message).await, "unknown");
    assert_eq!(bob.get_status(&earlier_message).await, "unknown");
    // Until her history reports the message, Alice resends it once she refreshes Bob's device list.
    wait_until(async || alice.read_timeline().await.iter().any(|entry| entry["kind"] == "unknown"))
        .await;
    federation.remove_fault(fault).await.unwrap();
    assert_conversation_resumes(&alice, &bob).await;
    federation.wait_for_rule(1, "claim_recorded").await;
}

#[tokio::test]
async fn connected_device_follows_a_recovery_from_a_home_without_a_lease() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.lease_period = LEASE_DURATION;
        spec.cluster.disable_mirrors();
    })
    .await;
    let (account, destination) = (federation.create_account(0).await, federation.get_relay(1).id);
    let claim = account.sign_claim(destination).await;
    let _fault = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
    let state = account.session.state();
    wait_until(async || state.borrow().home == destination).await;
}

#[tokio::test]
async fn running_home_acknowledges_a_claim_without_waiting_for_its_lease() {
    let federation =
        TestFederation::start_with(3, |spec| spec.cluster.lease_period = Duration::from_hours(24))
            .await;
    let (alice, bob) = start_conversation(&federation).await;
    bob.run_command(&["account", "recover", "--to", &federation.get_relay(2).url]).await;
    assert!(federation.get_rule_count(1, "claim_recorded").await > 0);
    assert_conversation_resumes(&alice, &bob).await;
}

#[tokio::test]
async fn restarted_sender_home_does_not_transmit_to_the_earlier_incarnation() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    alice.deliver_text(bob.id, "before").await;
    let claim = bob.sign_claim(federation.get_relay(2).id).await;
    apply_timeout(federation.client.place_account(claim, None, drop)).await.unwrap();
    federation.restart_relay(Fault::ProcessKill, 0).await;
    alice.deliver_text(bob.id, "after").await;
}

#[tokio::test]
async fn flow_without_a_cached_route_uses_its_stored_destination_in_a_directory_outage() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(0).await);
    alice.deliver_text(bob.id, "before").await;
    federation.restart_relay(Fault::ProcessKill, 0).await;
    alice.session.get_account().await.unwrap();
    federation.cluster().wait_until_mirrored().await.unwrap();
    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    alice.deliver_text(bob.id, "during").await;
    assert_eq!(bob.read_texts().await, ["before", "during"]);
}

#[tokio::test]
async fn archive_read_continues_when_the_former_home_closes_the_sessions_during_its_login() {
    let federation = TestFederation::start(2).await;
    let bob = federation.create_account(0).await;
    bob.deliver_text(bob.id, "unread").await;
    let route = bob.route().recover_at(federation.get_relay(1).id);
    let claim = bob.sign_claim(route.home).await;
    let _fault = federation
        .inject_relay_fault(Fault::SlowDisk { sync_delay: Duration::from_millis(300) }, 0)
        .await;
    let read_archive = async {
        // The counter rises before the commit, whose outputs close the account's sessions.
        federation.wait_for_rule(0, "archived").await;
        let after = Cursor { incarnation: 1, position: 0 };
        federation.client.read_archive(bob.route().home, bob.id, &bob.device_key, after).await
    };
    let (recovered, page) =
        tokio::join!(federation.client.place_account(claim, None, |_| {}), read_archive);
    assert_eq!(recovered.unwrap().route, route);
    assert_eq!(page.unwrap().entries.len(), 1);
}

#[tokio::test]
async fn recovery_without_initial_state_names_the_cause_and_succeeds_with_it() {
    let federation = TestFederation::start(2).await;
    let client = &federation.client;
    for destination in federation.cluster().relays() {
        let bob = federation.create_account(0).await;
        let route = bob.route().recover_at(destination.id);
        let claim = bob.sign_claim(route.home).await;
        let incomplete = Placement { initial_state: None, ..claim };
        let error = apply_timeout(client.place_account(incomplete, None, drop)).await.unwrap_err();
        assert!(error.is_refusal(ErrorCode::InvalidRequest), "{error}");
        assert!(error.to_string().contains("needs initial_state"), "{error}");
        let committed = apply_timeout(client.place_account(claim, None, drop)).await.unwrap();
        assert_eq!(committed.route, route);
    }
}

#[tokio::test]
async fn home_without_the_directory_stops_serving_before_the_claim_commits_and_never_resumes() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.lease_period = LEASE_DURATION).await;
    let (home, destination) = (federation.get_relay(0), federation.get_relay(1).id);
    let (bob, unclaimed) = (federation.create_account(0).await, federation.create_account(0).await);
    let claim = bob.sign_claim(destination).await;

    let fault = federation.inject_relay_fault(Fault::Partition, 0).await;
    apply_timeout(federation.client.place_account(claim, None, |_| {})).await.unwrap();
    assert_eq!(federation.list_serving_relays(&bob).await, [destination]);
    assert_eq!(
        RawSocket::log_in(home, &unclaimed).await.err().unwrap().code,
        ErrorCode::Unavailable
    );

    federation.remove_fault(fault).await.unwrap();
    wait_until(async || {
        let has_lease = RawSocket::log_in(home, &unclaimed).await.is_ok();
        assert_eq!(federation.list_serving_relays(&bob).await, [destination]);
        has_lease
    })
    .await;
}

#[tokio::test]
async fn session_closes_if_the_lease_ends_before_a_verdict_is_pushed() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.lease_period = LEASE_DURATION;
        spec.cluster.disable_mirrors();
    })
    .await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let key = alice.deliver_text(bob.id, "opens the link").await;
    let envelope =
        alice.sign_envelope(bob.id, MessageKey::generate_after(key, Timestamp::now()), "second");
    let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 1).await;
    socket.submit_envelope(&envelope).await.unwrap();

    let _slow_disk =
        federation.inject_relay_fault(Fault::SlowDisk { sync_delay: 2 * LEASE_DURATION }, 0).await;
    federation.remove_fault(pause).await.unwrap();
    // The counter rises before the commit.
    wait_until(async || federation.get_rule_count(0, "resolved_delivered").await == 2).await;
    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    assert_eq!(
        apply_timeout(socket.read_response()).await.unwrap_err().code,
        ErrorCode::Unavailable
    );
}

#[tokio::test]
async fn running_relays_deliver_without_the_directory_and_a_starting_relay_waits_for_it() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    alice.deliver_text(bob.id, "caches the route").await;
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    alice.deliver_text(bob.id, "during the outage").await;

    let kill = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    federation.remove_fault(kill).await.unwrap();
    let (key, start_time) = (alice.send_text(bob.id, "queued").await, Instant::now());
    wait_until(async || {
        assert!(!federation.get_node(1).is_ready().await);
        assert!(!alice.get_status(key).await.is_resolved());
        start_time.elapsed() > Duration::from_secs(3)
    })
    .await;

    federation.remove_fault(outage).await.unwrap();
    federation.get_node(1).wait_until_ready(TIMEOUT).await.unwrap();
    alice.wait_for_resolution(key).await;
    assert_eq!(bob.read_texts().await, ["caches the route", "during the outage", "queued"]);
}

#[tokio::test]
async fn mirrored_relays_deliver_without_the_directory_and_resume_after_a_restart_without_it() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    alice.deliver_text(bob.id, "caches the route").await;
    federation.cluster().wait_until_mirrored().await.unwrap();
    let outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    alice.deliver_text(bob.id, "during the outage").await;

    let kill = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    // Without a reboot, the relay would continue from its restart records.
    crate::rollback::simulate_reboot(&federation, 1);
    federation.remove_fault(kill).await.unwrap();
    tokio::join!(alice.deliver_text(bob.id, "queued"), async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(!federation.get_node(1).is_ready().await);
        federation.remove_fault(outage).await.unwrap();
    });
    assert_eq!(bob.read_texts().await, ["caches the route", "during the outage", "queued"]);
}

#[tokio::test]
async fn device_finds_the_new_home_when_the_former_one_refuses_it_without_a_redirect() {
    // The relay of `other` has the key of relay 0, and knows nothing of the account.
    let start_federation = |relay_count| {
        TestFederation::start_with(relay_count, |spec| spec.cluster.key_seed = [1; 32])
    };
    let (federation, other) = tokio::join!(start_federation(2), start_federation(1));
    let bob = federation.create_account(0).await;
    let former_route = bob.route();
    let route = bob.move_to(federation.get_relay(1).id).await.unwrap();

    let former_home = other.get_relay(0);
    let descriptor = RelayDescriptor {
        relay: former_route.home,
        version: u64::MAX,
        client_urls: vec!["not a URL".to_owned(), former_home.url.clone()],
        peer_addresses: Vec::new(),
        protocol_versions: vec![1],
    };
    let client = Federation::new(federation.client.info().clone(), SessionOptions::default());
    client.add_descriptor(former_home.key.sign(client.id(), descriptor)).unwrap();
    let error = client.probe_relay(former_route.home, bob.id, &bob.device_key).await.unwrap_err();
    assert!(error.is_refusal(ErrorCode::AccountNotFound), "{error}");
    let config = DeviceConfig::new(bob.id, bob.device_key, former_route.home, former_route.version);
    let session = DeviceSession::start(&client, config);
    wait_until(async || session.get_account().await.is_ok_and(|info| info.route == route)).await;
}

/// A profile of the command line.
pub(crate) struct User<'a> {
    federation: &'a TestFederation,
    name: &'static str,
    id: String,
}

impl User<'_> {
    /// Returns the last output line of a command that must succeed.
    pub(crate) async fn run_command(&self, arguments: &[&str]) -> Value {
        self.federation.run_user_command(self.name, arguments).await.expect_success().pop().unwrap()
    }

    async fn deliver_text(&self, recipient: &Self, text: &str) {
        assert_eq!(
            self.run_command(&["send", &recipient.id, text, "--wait"]).await["status"],
            "delivered"
        );
        assert_eq!(recipient.read_timeline().await.last().unwrap()["text"], text);
    }

    /// Omits control entries, such as the offer of resends that follows a recovery.
    async fn read_timeline(&self) -> Vec<Value> {
        let output = self.federation.run_user_command(self.name, &["timeline"]).await;
        output.expect_success().into_iter().filter(|entry| entry["kind"] != "control").collect()
    }

    async fn get_status(&self, message: &Value) -> Value {
        self.run_command(&["status", message["message_key"].as_str().unwrap()]).await["status"]
            .take()
    }
}

/// Returns users on relays 0 and 1 that have exchanged encrypted messages.
pub(crate) async fn start_conversation(federation: &TestFederation) -> (User<'_>, User<'_>) {
    let create_user = async |name, relay_index| {
        let user = User { federation, name, id: String::new() };
        let account = user
            .run_command(&["account", "create", "--relay", &federation.get_relay(relay_index).url])
            .await;
        User { id: account["account"].as_str().unwrap().to_owned(), ..user }
    };
    let (alice, bob) = (create_user("alice", 0).await, create_user("bob", 1).await);
    alice.deliver_text(&bob, "first").await;
    bob.deliver_text(&alice, "second").await;
    (alice, bob)
}

/// Asserts that messages decrypt in both directions, in a timeline that starts with `reset`.
pub(crate) async fn assert_conversation_resumes<'a>(sender: &User<'a>, recovered: &User<'a>) {
    sender.deliver_text(recovered, "after the recovery").await;
    recovered.deliver_text(sender, "reply").await;
    let entries = recovered.read_timeline().await;
    let new_entries = entries.iter().filter(|entry| entry["incarnation"] == 2);
    let kinds: Vec<_> = new_entries
        .map(|entry| (entry["position"].as_u64().unwrap(), entry["kind"].as_str().unwrap()))
        .collect();
    assert_eq!(kinds, [(1, "reset"), (2, "message")]);
}
