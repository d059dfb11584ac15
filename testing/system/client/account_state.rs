//! Blocks, push subscriptions and the closure survive a recovery, and a lost device blocks nothing.

use axum::http::StatusCode;
use futures_util::future::try_join_all;
use vireo_client::session::{DeviceConfig, DeviceSession};
use vireo_client::{AccountId, Client, EntryKind, Error, ErrorCode, ExpiryReason, MessageStatus};
use vireo_protocol::limits::MAX_PAGE_BLOCKED_SENDERS;
use vireo_protocol::{AccountRequest, AccountSettings, InitialSettings, Request, SecretKey};

use super::devices::link_device;
use super::{read_entries, read_texts, send_text};
use crate::support::{RawSocket, TestFederation, apply_timeout, run_cli};
use crate::web_push::PushService;

const BLOCKED: MessageStatus = MessageStatus::Expired(ExpiryReason::SenderBlocked);
const CLOSED: MessageStatus = MessageStatus::Expired(ExpiryReason::AccountClosed);

/// Returns a federation, a sender on relay 0, and the device `phone` on relay 1.
async fn start_federation() -> (TestFederation, Client, Client) {
    let federation = TestFederation::start(2).await;
    let (alice, phone) =
        (federation.create_client("alice", 0).await, federation.create_client("phone", 1).await);
    (federation, alice, phone)
}

/// Ends relay 1 permanently, so that a recovery from it commits at once.
pub(super) async fn destroy_home(federation: &TestFederation) {
    destroy_relay(federation, 1).await;
}

pub(crate) async fn destroy_relay(federation: &TestFederation, relay_index: usize) {
    federation.get_node(relay_index).kill().await.unwrap();
    let config = federation.get_node(relay_index).config_path.to_str().unwrap();
    run_cli(&["relay", "decommission", "--yes", "--discard-accounts", "--config", config], "")
        .await
        .expect_success();
}

async fn recover_account(federation: &TestFederation, client: &Client) {
    apply_timeout(client.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
}

pub(super) async fn recover_from_key(
    federation: &TestFederation,
    name: &str,
    export: &str,
) -> Client {
    let (path, url) = (federation.get_profile_path(name), &federation.get_relay(0).url);
    apply_timeout(Client::recover_from_key(path, export, "p", url, None, &drop)).await.unwrap()
}

#[tokio::test]
async fn recovery_from_a_lost_home_keeps_the_settings_of_an_offline_device() {
    let (federation, alice, phone) = start_federation().await;
    let carol = federation.create_client("carol", 0).await;
    send_text(&alice, phone.account(), "starts a session").await;
    for (sender, blocked) in [(&alice, true), (&carol, true), (&carol, false)] {
        phone.set_blocked(sender.account(), blocked).await.unwrap();
    }
    let mut service = PushService::listen(StatusCode::CREATED).await;
    phone.set_push_subscription(Some(service.to_subscription())).await.unwrap();
    let laptop = link_device(&federation, &phone, "laptop", true).await;
    drop(phone);
    destroy_home(&federation).await;
    service.discard_wake_ups();

    // This message is transmitted as soon as the recovery commits.
    let draft = vireo_client::Draft::new(laptop.account(), "queued");
    let queued = apply_timeout(alice.send(draft)).await.unwrap();
    recover_account(&federation, &laptop).await;
    assert_ne!(
        apply_timeout(alice.wait_for_outcome(queued.key)).await,
        Ok(MessageStatus::Delivered)
    );
    assert_eq!(send_text(&alice, laptop.account(), "blocked").await, BLOCKED);
    assert_eq!(send_text(&carol, laptop.account(), "text").await, MessageStatus::Delivered);
    service.receive_wake_up().await;
}

#[tokio::test]
async fn device_repeats_the_settings_that_the_recovering_device_did_not_know() {
    let (federation, alice, phone) = start_federation().await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    drop(phone);
    laptop.set_blocked(alice.account(), true).await.unwrap();
    let mut service = PushService::listen(StatusCode::CREATED).await;
    laptop.set_push_subscription(Some(service.to_subscription())).await.unwrap();
    destroy_home(&federation).await;
    service.discard_wake_ups();

    let phone = Client::open(federation.get_profile_path("phone")).await.unwrap();
    recover_account(&federation, &phone).await;
    let send_messages = async {
        loop {
            send_text(&phone, phone.account(), "wakes the laptop").await;
        }
    };
    tokio::select! { _ = service.receive_wake_up() => {}, () = send_messages => {} }
    assert_eq!(send_text(&alice, phone.account(), "blocked").await, BLOCKED);
}

#[tokio::test]
async fn recovery_from_a_key_takes_the_settings_from_the_export_or_from_the_old_home() {
    let (federation, alice, phone) = start_federation().await;
    phone.set_blocked(alice.account(), true).await.unwrap();
    let (account, export) = (phone.account(), phone.export_key("p").await.unwrap());
    drop(phone);
    destroy_home(&federation).await;
    let laptop = recover_from_key(&federation, "laptop", &export).await;
    assert_eq!(send_text(&alice, account, "blocked").await, BLOCKED);

    laptop.set_blocked(alice.account(), false).await.unwrap();
    let tablet = recover_from_key(&federation, "tablet", &export).await;
    assert_eq!(send_text(&alice, account, "text").await, MessageStatus::Delivered);

    tablet.close_account().await.unwrap();
    drop(tablet);
    assert!(
        recover_from_key(&federation, "watch", &export).await.get_account().await.unwrap().closed
    );
    assert_eq!(send_text(&alice, account, "closed").await, CLOSED);
}

/// Closes an account only at its home, like 3adfe4f and the HTTP API, and recovers it without that home.
async fn assert_home_closure_survives(is_closure_repeated: bool) {
    let (federation, alice, phone) = start_federation().await;
    let (account, export) = (phone.account(), phone.export_key("p").await.unwrap());
    phone.close().await.unwrap();
    let (key, home) = (federation.load_account_key("phone"), federation.get_relay(1).id);
    let session =
        DeviceSession::start(&federation.client, DeviceConfig::new(account, key, home, 0));
    apply_timeout(session.update_account(AccountRequest::CloseAccount)).await.unwrap();
    if is_closure_repeated {
        federation.run_user_command("phone", &["account", "close", "--yes"]).await.expect_success();
    }
    destroy_home(&federation).await;
    recover_from_key(&federation, "laptop", &export).await;
    assert_eq!(send_text(&alice, account, "closed").await, CLOSED, "the account is open again");
}

#[tokio::test]
#[should_panic(expected = "the account is open again")]
async fn unsigned_closure_outlasts_its_home() {
    assert_home_closure_survives(false).await;
}

#[tokio::test]
async fn unsigned_closure_outlasts_its_home_once_it_is_repeated() {
    assert_home_closure_survives(true).await;
}

#[tokio::test]
async fn closure_outlasts_its_home_for_an_earlier_export() {
    let (federation, alice, phone) = start_federation().await;
    let (account, export) = (phone.account(), phone.export_key("p").await.unwrap());
    phone.close_account().await.unwrap();
    drop(phone);
    destroy_home(&federation).await;
    recover_from_key(&federation, "laptop", &export).await;
    assert_eq!(send_text(&alice, account, "closed").await, CLOSED);
}

#[tokio::test]
async fn recovery_keeps_more_blocks_than_one_page_holds() {
    let (federation, alice, phone) = start_federation().await;
    let export = phone.export_key("p").await.unwrap();
    // These ids sort before that of `alice`, which is therefore on the second page.
    let senders = (0..MAX_PAGE_BLOCKED_SENDERS)
        .map(|index| AccountId([&[0; 24][..], &index.to_be_bytes()].concat().try_into().unwrap()));
    let blocks = senders
        .chain([alice.account()])
        .map(|sender| AccountRequest::SetBlocked { sender, blocked: true });
    let session = federation.start_device_session("phone");
    apply_timeout(try_join_all(blocks.map(|request| session.update_account(request))))
        .await
        .unwrap();
    let laptop = recover_from_key(&federation, "laptop", &export).await;
    assert_eq!(send_text(&alice, laptop.account(), "blocked").await, BLOCKED);
}

#[tokio::test]
async fn only_the_account_key_closes_an_account_and_it_stays_closed() {
    let (federation, alice, phone) = start_federation().await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    assert_eq!(laptop.close_account().await, Err(Error::MissingAccountKey));
    let refusal = federation
        .start_device_session("laptop")
        .update_account(AccountRequest::CloseAccount)
        .await;
    assert!(refusal.unwrap_err().is_refusal(ErrorCode::Unauthorized));
    let is_closed = async |name, arguments: &[&str]| {
        federation.run_user_command(name, arguments).await.expect_success()[0]["closed"]
            .as_bool()
            .unwrap()
    };
    assert!(!is_closed("laptop", &["account", "show"]).await);

    assert!(is_closed("phone", &["account", "close", "--yes"]).await);
    assert!(is_closed("laptop", &["account", "show"]).await);
    destroy_home(&federation).await;
    assert!(
        is_closed("phone", &["account", "recover", "--to", &federation.get_relay(0).url]).await
    );
    assert_eq!(send_text(&alice, phone.account(), "closed").await, CLOSED);
}

#[tokio::test]
async fn recovery_with_settings_that_the_account_did_not_sign_for_it_is_refused() {
    let federation = TestFederation::start(1).await;
    let (relay, account) = (federation.get_relay(0), federation.create_account(0).await);
    let other_key = SecretKey::generate();
    for (key, signed_account, incarnation, expected) in [
        (&other_key, account.id, 2, ErrorCode::InvalidSignature),
        (&other_key, other_key.to_id(), 2, ErrorCode::InvalidRequest),
        (&account.account_key, account.id, 3, ErrorCode::InvalidRequest),
    ] {
        let settings = AccountSettings { closed: true, ..AccountSettings::default() };
        let settings = key.sign(
            federation.client.id(),
            InitialSettings { account: signed_account, incarnation, settings },
        );
        let request = Request::Recover {
            placement: account.sign_claim(relay.id).await,
            invite: None,
            settings,
        };
        let mut socket = RawSocket::log_in(relay, &account).await.unwrap();
        assert_eq!(socket.send_request(request).await.unwrap_err().code, expected);
    }
}

#[tokio::test]
async fn lost_phone_does_not_block_delivery_and_gets_a_dropped_entry() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides =
            toml::toml! { limits.max_timeline_bytes = 200_000 };
    })
    .await;
    let (alice, phone) =
        (federation.create_client("alice", 0).await, federation.create_client("phone", 0).await);
    let export = phone.export_key("p").await.unwrap();
    let laptop =
        apply_timeout(Client::import_key(federation.get_profile_path("laptop"), &export, "p"))
            .await
            .unwrap();
    for count in 1..=10 {
        assert_eq!(
            send_text(&alice, phone.account(), &"x".repeat(90_000)).await,
            MessageStatus::Delivered
        );
        assert_eq!(read_texts(&laptop).await.len(), count);
    }
    assert_eq!(read_entries(&phone).await[0], EntryKind::Dropped { first_position: 1 });
    assert_eq!(read_texts(&phone).await.len(), 3);
}
