//! A message leaves the outbox only when it is saved, cancelled or reported.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use serde_json::json;
use vireo_client::session::ProxyRules;
use vireo_client::{
    AccountId, Client, ClientOptions, Draft, EntryKind, Error, MAX_CONTENT_BYTES, Outgoing,
};
use vireo_faults::{ActiveFault, Fault};
use vireo_protocol::{Cursor, Event, MessageStatus, ReadTimeline};

use super::devices::link_device;
use super::repair::{start_conversation, wait_for_texts};
use super::{assert_conversation, read_entries, send_text};
use crate::support::{TestFederation, TunnelProxy, apply_timeout, wait_until};

const SHORT_PERIOD: std::time::Duration = std::time::Duration::from_secs(5);

/// Leaves `text` encrypted in the outbox of `alice`, with her home killed before it has saved it.
pub(super) async fn leave_sealed_text(
    federation: &TestFederation,
    alice: &Client,
    recipient: AccountId,
    text: &'static str,
) -> ActiveFault {
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 0).await;
    alice.enqueue(vec![Draft::new(recipient, text)]).await.unwrap();
    wait_until(async || alice.list_outbox().await.unwrap()[0].key.is_some()).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    federation.remove_fault(pause).await.unwrap();
    outage
}

#[tokio::test]
async fn recovery_sends_the_unsaved_messages_and_reports_the_saved_one() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.lease_period = SHORT_PERIOD;
        // Relay 1 restarts after the loss of relay 0, which may be its mirror.
        spec.cluster.disable_mirrors();
    })
    .await;
    let (alice, bob) = start_conversation(&federation).await;
    let recipient = bob.account();
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let key = apply_timeout(alice.send(Draft::new(recipient, "saved"))).await.unwrap().key;
    let _loss = leave_sealed_text(&federation, &alice, recipient, "sealed").await;
    alice.enqueue(vec![Draft::new(recipient, "queued")]).await.unwrap();
    federation.remove_fault(outage).await.unwrap();

    apply_timeout(alice.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();
    wait_for_texts(&bob, &["before", "sealed", "queued"]).await;
    let report = EntryKind::Unknown { recipient, key };
    wait_until(async || read_entries(&alice).await.contains(&report)).await;
    assert_eq!(alice.list_outbox().await.unwrap(), []);
}

#[tokio::test]
async fn message_with_a_key_that_is_too_old_is_reported_as_unknown() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.delivery_window = SHORT_PERIOD).await;
    let (alice, bob) = start_conversation(&federation).await;
    let recipient = bob.account();
    federation.back_up_profile("alice", "other copy");
    let outage = leave_sealed_text(&federation, &alice, recipient, "late").await;
    let listed = alice.list_outbox().await.unwrap().remove(0);
    drop(alice);
    federation.remove_fault(outage).await.unwrap();
    // Dropping the record of a later key raises the account's key floor.
    let other = federation.open_client("other copy").await;
    let key = apply_timeout(other.send(Draft::new(recipient, "later"))).await.unwrap().key;
    wait_until(async || other.get_status(key).await.is_err()).await;

    let alice = federation.open_client("alice").await;
    // The home cannot tell whether it has saved and delivered the message before.
    let report = EntryKind::Unknown { recipient, key: listed.key.unwrap() };
    wait_until(async || read_entries(&alice).await.contains(&report)).await;
}

#[tokio::test]
async fn only_a_message_that_cannot_have_reached_the_home_is_cancelled() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let outage = leave_sealed_text(&federation, &alice, bob.account(), "sealed").await;
    drop(alice);
    let alice = federation.open_client("alice").await;
    let draft = Draft::new(bob.account(), "cancelled").with_key("key");
    let outgoing = alice.enqueue(vec![draft]).await.unwrap().remove(0);
    let id = outgoing.outbox_id().unwrap();

    let lines = federation.run_user_command("alice", &["outbox", "list"]).await.expect_success();
    let queued = json!({
        "id": id, "recipient": bob.account(), "state": "queued", "message_key": null,
        "idempotency_key": "key", "length": 9, "excerpt": "cancelled",
    });
    assert_eq!((&lines[0]["state"], &lines[0]["excerpt"]), (&json!("sending"), &json!("sealed")));
    assert_eq!(lines[1..], [queued]);
    for (id, cause) in
        [(lines[0]["id"].as_u64().unwrap(), "may have reached"), (u64::MAX, "no message")]
    {
        assert!(alice.cancel_message(id).await.unwrap_err().to_string().contains(cause));
    }
    federation
        .run_user_command("alice", &["outbox", "cancel", &id.to_string()])
        .await
        .expect_success();
    assert_eq!(apply_timeout(outgoing.wait_until_saved()).await, Err(Error::Cancelled));

    federation.remove_fault(outage).await.unwrap();
    apply_timeout(alice.send(Draft::new(bob.account(), "corrected").with_key("key")))
        .await
        .unwrap();
    wait_for_texts(&bob, &["before", "sealed", "corrected"]).await;
}

#[tokio::test]
async fn long_queue_leaves_room_for_another_recipient() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let carol = federation.create_client("carol", 1).await;
    assert_conversation(&alice, &carol, "before").await;
    let _pause = federation.inject_relay_fault(Fault::ProcessPause, 0).await;
    alice.enqueue(vec![Draft::new(bob.account(), vec![0; MAX_CONTENT_BYTES]); 80]).await.unwrap();
    // Each listing runs one transaction of the outbox.
    for _ in 0..12 {
        assert!(alice.list_outbox().await.unwrap()[79].key.is_none());
    }
    alice.enqueue(vec![Draft::new(carol.account(), "text")]).await.unwrap();
    assert!(alice.list_outbox().await.unwrap()[80].key.is_some());
}

#[tokio::test]
async fn first_messages_for_a_dead_relay_do_not_block_one_for_a_healthy_relay() {
    let federation = TestFederation::start(2).await;
    let (alice, carol) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("carol", 0));
    let create_draft = async |_| Draft::new(federation.create_account(1).await.id, "first");
    let drafts = stream::iter(0..1500).map(create_draft).buffer_unordered(32).collect().await;
    let _outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    alice.enqueue(drafts).await.unwrap();
    send_text(&alice, carol.account(), "first").await;
    assert_eq!(alice.list_outbox().await.unwrap().len(), 1500);
}

#[tokio::test]
async fn failed_write_does_not_discard_a_fetched_revocation() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 0));
    let revoked = link_device(&federation, &bob, "laptop", false).await.device();
    send_text(&alice, bob.account(), "before").await;
    alice.close().await.unwrap();
    bob.revoke_device(revoked).await.unwrap();

    let sql = "CREATE TRIGGER fail BEFORE INSERT ON sent BEGIN SELECT raise(ABORT, 'full'); END";
    federation.edit_profile("alice", sql);
    let alice = federation.open_client("alice").await;
    let outgoing = alice.enqueue(vec![Draft::new(bob.account(), "after")]).await.unwrap().remove(0);
    wait_until(async || alice.enqueue(Vec::new()).await.is_err()).await;
    federation.edit_profile("alice", "DROP TRIGGER fail");
    let key = apply_timeout(outgoing.wait_until_saved()).await.unwrap().key;
    apply_timeout(alice.wait_for_outcome(key)).await.unwrap();

    let read =
        ReadTimeline { after: Cursor { incarnation: 1, position: 0 }, limit: 99, archived: false };
    let page = federation.start_device_session("bob").read_timeline(read).await.unwrap();
    let has_keys = page.entries.into_iter().filter_map(|entry| match entry.event {
        Event::Message(envelope) if envelope.message.flow.sender == alice.account() => {
            Some(envelope.message.ciphertext.windows(32).any(|window| window == revoked.0))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(has_keys), [true, false]);
}

#[tokio::test]
async fn outcome_that_the_profile_has_stored_survives_a_recovery() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let key = apply_timeout(alice.send(Draft::new(bob.account(), "text"))).await.unwrap().key;
    apply_timeout(alice.wait_for_outcome(key)).await.unwrap();
    apply_timeout(alice.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();
    assert_eq!(apply_timeout(alice.get_status(key)).await, Ok(MessageStatus::Unknown));
    assert_eq!(apply_timeout(alice.wait_for_outcome(key)).await, Ok(MessageStatus::Delivered));
}

#[tokio::test]
async fn first_message_on_a_slow_link_precedes_the_scan_of_the_timeline() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let account = alice.account();
    alice.close().await.unwrap();
    send_text(&bob, account, &"x".repeat(MAX_CONTENT_BYTES)).await;
    // The login outlasts the delay of the first scan, and that message outlasts the test's timeout.
    let proxy = TunnelProxy::start(16_000, std::time::Duration::from_millis(500)).await;
    let mut options = ClientOptions::from(federation.get_profile_path("alice"));
    options.session.proxy = ProxyRules::new(&proxy.url, "");
    let alice = Client::open(options).await.unwrap();
    apply_timeout(alice.send(Draft::new(bob.account(), "text"))).await.unwrap();
}

#[tokio::test]
async fn waiting_for_many_outcomes_stays_within_the_rate_limit() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.disable_mirrors();
        let limits = toml::toml! {
            enabled = true
            device_requests_per_second = 500
        };
        spec.cluster.relays[0].config_overrides.insert("rate_limits".to_owned(), limits.into());
    })
    .await;
    let (alice, bob) = start_conversation(&federation).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let wait_for_outcome = async |outgoing: Outgoing| {
        alice.wait_for_outcome(outgoing.wait_until_saved().await?.key).await
    };
    let outgoing = alice.enqueue(vec![Draft::new(bob.account(), "text"); 1900]).await.unwrap();
    let mut outcomes = try_join_all(outgoing.into_iter().map(wait_for_outcome));
    tokio::time::timeout(SHORT_PERIOD, &mut outcomes).await.unwrap_err();
    let metrics = federation.get_node(0).fetch_metrics().await.unwrap();
    assert_eq!(metrics.sum("vireo_api_refusals_total{code=\"rate_limited\"}"), 0.0);

    federation.remove_fault(outage).await.unwrap();
    assert_eq!(apply_timeout(outcomes).await.unwrap(), [MessageStatus::Delivered; 1900]);
}

#[tokio::test]
async fn first_message_to_a_blocked_relay_expires() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.disable_mirrors();
        spec.cluster.delivery_window = SHORT_PERIOD;
    })
    .await;
    let (node, bob) = (federation.get_node(0), federation.create_client("bob", 1).await);
    let blocked = federation.get_relay(1).id.to_string();
    node.kill().await.unwrap();
    node.update_config(toml::toml! { peers.blocklist = [blocked] }).unwrap();
    node.start().unwrap();
    let alice = federation.create_client("alice", 0).await;
    alice.enqueue(vec![Draft::new(bob.account(), "text")]).await.unwrap();
    wait_until(async || {
        alice.last_error().is_some_and(|error| error.to_string().contains("blocklist"))
    })
    .await;
    drop(alice);

    // No process lasts for a whole window.
    wait_until(async || {
        let alice = federation.open_client("alice").await;
        let entries = super::read_entries(&alice).await;
        apply_timeout(alice.close()).await.unwrap();
        entries.iter().any(|kind| {
            matches!(kind, EntryKind::Expired { recipient, .. } if *recipient == bob.account())
        })
    })
    .await;
    assert!(federation.open_client("alice").await.list_outbox().await.unwrap().is_empty());
}
