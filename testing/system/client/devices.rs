//! Linking, revoking and importing devices.

use vireo_client::{Client, Draft, EntryKind, Error};

use super::repair::wait_for_texts;
use super::{assert_conversation, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Links a device through relay 0, which need not be the home.
pub(super) async fn link_device(
    federation: &TestFederation,
    approver: &Client,
    name: &str,
    share_account_key: bool,
) -> Client {
    let (path, url) = (federation.get_profile_path(name), &federation.get_relay(0).url);
    let request = Client::request_link(path, url, approver.account(), &drop).await.unwrap();
    let code = request.code().to_string().parse().unwrap();
    // A repeated approval, as after a timeout, is harmless.
    for _ in 0..2 {
        apply_timeout(approver.approve_link(&code, share_account_key)).await.unwrap();
    }
    apply_timeout(request.wait_for_approval()).await.unwrap()
}

#[tokio::test]
async fn linked_device_reads_messages_from_a_sender_with_a_stale_device_list() {
    let federation = TestFederation::start(2).await;
    let (alice, phone) =
        (federation.create_client("alice", 0).await, federation.create_client("phone", 1).await);
    assert_conversation(&alice, &phone, "before").await;
    phone.set_contact("alice", alice.account()).await.unwrap();
    let laptop = link_device(&federation, &phone, "laptop", true).await;
    assert_eq!(laptop.list_contacts().await.unwrap()["alice"], alice.account());

    assert_conversation(&alice, &phone, "stale").await;
    federation.move_client(&laptop, 0).await;
    assert_conversation(&alice, &laptop, "current").await;
    assert_eq!(read_texts(&laptop).await, ["stale", "current"]);
    assert_eq!(read_texts(&phone).await, ["before", "stale", "current"]);
}

#[tokio::test]
async fn revoked_device_is_refused_and_its_earlier_message_is_read() {
    let federation = TestFederation::start(1).await;
    let (alice, phone) =
        (federation.create_client("alice", 0).await, federation.create_client("phone", 0).await);
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    assert_eq!(laptop.revoke_device(phone.device()).await, Err(Error::MissingAccountKey));
    send_text(&laptop, alice.account(), "from the laptop").await;
    let mut timeline = laptop.stream_timeline(Some(laptop.synchronize().await.unwrap()));

    phone.revoke_device(laptop.device()).await.unwrap();
    assert_conversation(&phone, &alice, "after").await;
    let refusal =
        apply_timeout(laptop.send(Draft::new(alice.account(), "revoked"))).await.unwrap_err();
    assert_eq!(refusal.to_code(), "unauthorized");
    loop {
        match apply_timeout(timeline.next_entry()).await {
            // The copy of its own message.
            Ok(entry) => assert_eq!(entry.kind, EntryKind::Control),
            Err(error) => break assert_eq!(error.to_code(), "unauthorized"),
        }
    }
    assert_eq!(read_texts(&alice).await, ["from the laptop", "after"]);
}

#[tokio::test]
async fn imported_key_adds_a_device_after_the_account_has_moved() {
    let federation = TestFederation::start(2).await;
    let (alice, phone) =
        (federation.create_client("alice", 0).await, federation.create_client("phone", 1).await);
    let export = phone.export_key("pässword").await.unwrap();
    federation.move_client(&phone, 0).await;
    federation.get_node(1).kill().await.unwrap();

    let path = federation.get_profile_path("laptop");
    assert!(matches!(
        Client::import_key(&path, &export, "wrong").await,
        Err(Error::InvalidArgument(_))
    ));
    let laptop = apply_timeout(Client::import_key(&path, &export, "pässword")).await.unwrap();
    assert_conversation(&alice, &laptop, "text").await;
    assert_eq!(read_texts(&phone).await, ["text"]);
}

#[tokio::test]
async fn device_that_is_linked_after_a_recovery_reads_no_earlier_archive() {
    let federation = TestFederation::start(2).await;
    let phone = federation.create_client("phone", 0).await;
    let [former_url, url] = [0, 1].map(|index| &federation.get_relay(index).url);
    let path = federation.get_profile_path("laptop");
    let request = Client::request_link(&path, url, phone.account(), &drop).await.unwrap();
    // The former home lists the device, whose link does not complete there.
    apply_timeout(phone.approve_link(request.code(), false)).await.unwrap();
    drop(request);
    apply_timeout(phone.recover_at(url, None, &drop)).await.unwrap();
    assert_eq!(apply_timeout(phone.synchronize()).await.unwrap().incarnation, 2);
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    assert_eq!(apply_timeout(laptop.fetch_archive(former_url)).await, Ok(0));
}

pub(super) async fn import_device(
    federation: &TestFederation,
    device: &Client,
    name: &str,
) -> Client {
    let export = device.export_key("secret").await.unwrap();
    apply_timeout(Client::import_key(federation.get_profile_path(name), &export, "secret"))
        .await
        .unwrap()
}

#[tokio::test]
async fn linked_device_does_not_show_an_earlier_message_that_is_resent_to_its_approver() {
    let federation = TestFederation::start(2).await;
    let (alice, phone) =
        (federation.create_client("alice", 0).await, federation.create_client("phone", 1).await);
    let _timeline = alice.stream_timeline(None);
    send_text(&alice, phone.account(), "earlier").await;
    let laptop = import_device(&federation, &phone, "laptop").await;
    assert_eq!(read_texts(&phone).await, ["earlier"]);
    let tablet = link_device(&federation, &laptop, "tablet", false).await;
    wait_for_texts(&laptop, &["earlier"]).await;
    send_text(&alice, phone.account(), "later").await;
    assert_eq!(read_texts(&tablet).await, ["later"]);
}

#[tokio::test]
async fn next_process_finishes_an_approval_that_has_listed_its_device() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let (path, url) = (federation.get_profile_path("laptop"), &federation.get_relay(0).url);
    let request = Client::request_link(path, url, phone.account(), &drop).await.unwrap();
    let sql = "CREATE TRIGGER fail BEFORE INSERT ON outbox_sealed BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile("phone", sql);
    apply_timeout(phone.approve_link(request.code(), false)).await.unwrap_err();
    assert_eq!(phone.list_devices().await.unwrap().len(), 2);
    drop(phone);
    federation.edit_profile("phone", "DROP TRIGGER fail");

    let _phone = federation.open_client("phone").await;
    apply_timeout(request.wait_for_approval()).await.unwrap();
    assert!(federation.load_keys("laptop").1.is_none());
}

#[tokio::test]
async fn revocation_replaces_identity_keys_and_an_earlier_backup_needs_no_repair() {
    let federation = TestFederation::start(2).await;
    let phone = federation.create_client("phone", 0).await;
    let laptop = link_device(&federation, &phone, "laptop", true).await;
    let tablet = link_device(&federation, &laptop, "tablet", false).await.device();
    let (account, before) = (phone.account(), phone.list_devices().await.unwrap());
    drop(phone);
    federation.back_up_profile("phone", "phone backup");
    laptop.revoke_device(tablet).await.unwrap();
    let is_replaced = async |index: usize| {
        laptop.list_devices().await.unwrap()[index].encryption_key != before[index].encryption_key
    };
    assert!(is_replaced(1).await, "the revoking device keeps its key");
    let phone = federation.open_client("phone").await;
    wait_until(async || is_replaced(0).await).await;
    drop(phone);
    // Its sender is gone, so no repair can replace this message.
    send_text(&federation.create_client("alice", 1).await, account, "for the new key").await;

    let phone = federation.open_client("phone backup").await;
    for device in [&phone, &laptop] {
        assert_eq!(read_texts(device).await, ["for the new key"]);
    }
    let bob = federation.create_client("bob", 1).await;
    send_text(&phone, bob.account(), "from the new key").await;
    drop(phone);
    assert_eq!(read_texts(&bob).await, ["from the new key"]);
}
