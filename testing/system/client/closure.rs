//! A closed account gets no resend, and still loses no message without a report.

use vireo_client::session::{DeviceConfig, DeviceSession};
use vireo_client::{Client, Draft, RepairFailure};
use vireo_faults::Fault;
use vireo_protocol::AccountRequest;

use super::archives::start_federation;
use super::conversation::list_texts;
use super::devices::import_device;
use super::receipts::list_failures;
use super::repair::{start_conversation, wait_for_repair_failure};
use super::{read_texts, send_text};
use crate::support::{TestFederation, apply_timeout};

#[tokio::test]
async fn archive_is_shown_on_a_device_that_does_not_know_of_the_closure() {
    let federation = start_federation(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let laptop = import_device(&federation, &bob, "laptop").await;
    let (sender, account) = (alice.account(), bob.account());
    drop(bob);
    send_text(&alice, account, "unread").await;
    drop(alice);
    let home = federation.get_relay(0);
    apply_timeout(laptop.recover_at(&home.url, None, &drop)).await.unwrap();
    drop(laptop);
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let bob = federation.open_client("bob").await;
    assert_eq!(read_texts(&bob).await, ["before"]);

    let config = DeviceConfig::new(account, federation.load_account_key("bob"), home.id, 0);
    let session = DeviceSession::start(&federation.client, config);
    apply_timeout(session.update_account(AccountRequest::CloseAccount)).await.unwrap();
    federation.remove_fault(outage).await.unwrap();
    apply_timeout(bob.fetch_archive(&federation.get_relay(1).url)).await.unwrap();
    assert_eq!(read_texts(&bob).await, ["before", "unread"]);
    assert_eq!(list_texts(&bob, sender).await, ["before", "before", "unread"]);
}

#[tokio::test]
async fn closure_reports_an_unreadable_message_to_both_accounts() {
    let federation = TestFederation::start(2).await;
    let (alice, phone) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("phone", 1));
    send_text(&alice, phone.account(), "unread").await;
    alice.close().await.unwrap();
    let laptop = import_device(&federation, &phone, "laptop").await;
    apply_timeout(laptop.close_account()).await.unwrap();

    assert_eq!(list_failures(&laptop).await, [RepairFailure::Undeliverable]);
    let alice = federation.open_client("alice").await;
    assert_eq!(wait_for_repair_failure(&alice).await.1, RepairFailure::Undeliverable);
}

#[tokio::test]
async fn other_device_reports_its_unreadable_message_after_the_closure() {
    let federation = TestFederation::start(2).await;
    let (alice, phone) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("phone", 1));
    send_text(&alice, phone.account(), "unread").await;
    let laptop = import_device(&federation, &phone, "laptop").await;
    apply_timeout(phone.close_account()).await.unwrap();
    for client in [&laptop, &alice] {
        assert_eq!(wait_for_repair_failure(client).await.1, RepairFailure::Undeliverable);
    }
    let refusal = apply_timeout(laptop.send(Draft::new(laptop.account(), "text"))).await;
    assert_eq!(refusal.unwrap_err().to_code(), "account_closed");
}

#[tokio::test]
async fn refused_approval_adds_no_device() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    apply_timeout(phone.close_account()).await.unwrap();
    let (path, url) = (federation.get_profile_path("laptop"), &federation.get_relay(0).url);
    let request = Client::request_link(path, url, phone.account(), &drop).await.unwrap();
    let error = apply_timeout(phone.approve_link(request.code(), false)).await.unwrap_err();
    assert_eq!(error.to_code(), "account_closed");
    assert_eq!(phone.list_devices().await.unwrap().len(), 1);
}
