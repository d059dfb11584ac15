//! The home saves a message only after its copy for the account's other devices.

use std::time::Duration;

use vireo_client::{AccountId, Client, Draft, MAX_CONTENT_BYTES, SentStatus};
use vireo_protocol::ErrorCode;

use super::conversation::{count_gaps, list_texts};
use super::devices::link_device;
use super::read_texts;
use super::repair::wait_for_texts;
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Returns Alice, her second device "job", and Bob.
async fn create_devices(federation: &TestFederation) -> [Client; 3] {
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 0));
    let job = link_device(federation, &alice, "job", false).await;
    apply_timeout(job.synchronize()).await.unwrap();
    [alice, job, bob]
}

/// Sends `text`, and ends the device before it has stored any answer of its home.
async fn send_and_kill(federation: &TestFederation, job: Client, recipient: &Client, text: &str) {
    let sql = "CREATE TRIGGER fail BEFORE DELETE ON outbox_sealed BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile("job", sql);
    apply_timeout(job.send(Draft::new(recipient.account(), text.to_owned()))).await.unwrap();
    drop(job);
    wait_for_texts(recipient, &[text]).await;
}

/// Ends the device after its home has saved the copy of a message, and before it has got the message.
async fn send_only_copy(federation: &TestFederation, alice: &Client, job: Client, bob: AccountId) {
    let sql = "CREATE TRIGGER lose AFTER INSERT ON outbox_sealed
               WHEN (SELECT job IS NULL FROM outbox WHERE id = new.id)
               BEGIN DELETE FROM outbox_sealed WHERE id = new.id; END;
               CREATE TRIGGER fail BEFORE UPDATE OF result ON outbox BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile("job", sql);
    job.enqueue(vec![Draft::new(bob, "text")]).await.unwrap();
    wait_for_copy(alice, bob, "text").await;
}

async fn wait_for_copy(client: &Client, contact: AccountId, text: &str) {
    wait_until(async || {
        apply_timeout(client.synchronize()).await.unwrap();
        list_texts(client, contact).await == [text]
    })
    .await;
}

async fn fetch_status(client: &Client, contact: AccountId) -> Option<SentStatus> {
    apply_timeout(client.refresh_outcomes()).await.unwrap();
    client.read_conversation(contact, None, 1).await.unwrap()[0].status
}

#[tokio::test]
async fn other_device_has_the_message_of_a_device_that_is_revoked_just_after_the_send() {
    for text in ["text".to_owned(), "x".repeat(MAX_CONTENT_BYTES)] {
        let federation = TestFederation::start(1).await;
        let [alice, job, bob] = create_devices(&federation).await;
        let device = job.device();
        send_and_kill(&federation, job, &bob, &text).await;
        apply_timeout(alice.revoke_device(device)).await.unwrap();
        wait_for_copy(&alice, bob.account(), &text).await;
        assert_eq!(fetch_status(&alice, bob.account()).await, Some(SentStatus::Delivered));
    }
}

#[tokio::test]
async fn closed_account_has_the_saved_message_and_reports_the_copy_that_it_cannot_send() {
    let federation = TestFederation::start(1).await;
    let [alice, job, bob] = create_devices(&federation).await;
    send_and_kill(&federation, job, &bob, "text").await;
    wait_for_copy(&alice, bob.account(), "text").await;
    apply_timeout(alice.close_account()).await.unwrap();
    federation.edit_profile("job", "DROP TRIGGER fail");
    let job = federation.open_client("job").await;
    assert!(apply_timeout(job.send(Draft::new(bob.account(), "refused"))).await.is_err());
    wait_until(async || count_gaps(&alice, job.device()).await == 1).await;
}

#[tokio::test]
async fn copy_of_an_unsaved_message_is_pending_until_its_device_is_revoked() {
    let federation = TestFederation::start(1).await;
    let [alice, job, bob] = create_devices(&federation).await;
    let device = job.device();
    send_only_copy(&federation, &alice, job, bob.account()).await;
    assert_eq!(fetch_status(&alice, bob.account()).await, Some(SentStatus::Pending));
    apply_timeout(alice.revoke_device(device)).await.unwrap();
    assert_eq!(fetch_status(&alice, bob.account()).await, Some(SentStatus::Unknown));
    assert!(read_texts(&bob).await.is_empty());
}

#[tokio::test]
async fn copy_of_an_unsaved_message_is_not_taken_for_delivered_after_the_window() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.delivery_window = Duration::from_secs(5);
    })
    .await;
    let [alice, job, bob] = create_devices(&federation).await;
    send_only_copy(&federation, &alice, job, bob.account()).await;
    let key = alice.read_conversation(bob.account(), None, 1).await.unwrap()[0].key;
    // The home drops this later key, which raises its floor above the unsaved one.
    super::send_text(&alice, alice.account(), "note").await;
    drop(alice);
    let session = federation.start_device_session("alice");
    wait_until(async || {
        session.get_status(key).await.is_err_and(|error| error.is_refusal(ErrorCode::KeyTooOld))
    })
    .await;
    let alice = federation.open_client("alice").await;
    apply_timeout(alice.synchronize()).await.unwrap();
    assert_eq!(fetch_status(&alice, bob.account()).await, Some(SentStatus::Unknown));
    assert_eq!(fetch_status(&alice, bob.account()).await, Some(SentStatus::Unknown));
}

#[tokio::test]
async fn device_fetches_the_copies_that_did_not_fit_its_timeline() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides =
            toml::toml! { limits.max_timeline_bytes = 8_000_000 };
    })
    .await;
    let [alice, job, bob] = create_devices(&federation).await;
    drop((alice, job));
    // This device never reads its timeline.
    let job = federation.open_client("job").await;
    let texts = Vec::from_iter((0..60).map(|index| format!("{index:02}").repeat(120_000)));
    for text in &texts {
        super::send_text(&job, bob.account(), text).await;
        apply_timeout(bob.synchronize()).await.unwrap();
    }

    let alice = federation.open_client("alice").await;
    assert_ne!(count_gaps(&alice, job.device()).await, 0, "the home has discarded no copy");
    wait_until(async || {
        // This answers the requests.
        let job = federation.open_client("job").await;
        apply_timeout(job.get_account()).await.unwrap();
        apply_timeout(job.close()).await.unwrap();
        list_texts(&alice, bob.account()).await.len() == texts.len()
    })
    .await;
    assert!(list_texts(&alice, bob.account()).await == texts);
}
