//! Requests from devices that a relay must refuse without changing anything.

use std::time::Duration;

use vireo_protocol::{
    AccountRequest, Cursor, ErrorCode, InitialState, KeyQuery, MessageKey, MessageStatus,
    Placement, Request, SecretKey, Timestamp,
    limits::{MAX_ACTIVE_DEVICES, MAX_CIPHERTEXT_BYTES, MAX_FRAME_BYTES, MAX_STANDBY_ROUTES},
};

use crate::support::{RawSocket, TestFederation};

fn generate_key() -> MessageKey {
    MessageKey::generate_after(MessageKey::MIN, Timestamp::now())
}

#[tokio::test]
async fn only_the_devices_of_an_account_can_read_it_or_submit_for_it() {
    let federation = TestFederation::start(1).await;
    let (alice, mut other) =
        (federation.create_account(0).await, federation.create_account(0).await);
    let relay = federation.get_relay(0);

    let subscribe = Request::Subscribe(Cursor { incarnation: 1, position: 0 });
    assert_eq!(
        RawSocket::connect(relay).await.send_request(subscribe).await.unwrap_err().code,
        ErrorCode::Unauthorized
    );
    let envelope = alice.sign_envelope(alice.id, generate_key(), "refused");
    let mut socket = RawSocket::log_in(relay, &other).await.unwrap();
    assert_eq!(socket.submit_envelope(&envelope).await.unwrap_err().code, ErrorCode::Unauthorized);
    other.id = alice.id;
    assert_eq!(RawSocket::log_in(relay, &other).await.err().unwrap().code, ErrorCode::Unauthorized);

    alice.deliver_text(alice.id, "accepted").await;
    assert_eq!(alice.read_texts().await, ["accepted"]);
}

#[tokio::test]
async fn revoked_device_is_refused_on_open_and_new_connections_and_after_a_move() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_account(0).await;
    let revoked = alice.add_device().await;
    let old_devices = alice.session.get_account().await.unwrap().devices;
    let mut socket = RawSocket::log_in(federation.get_relay(0), &revoked).await.unwrap();
    alice.update_devices(|devices| devices[1].revoked = true).await;

    let envelope = revoked.sign_envelope(alice.id, generate_key(), "refused");
    assert_eq!(socket.submit_envelope(&envelope).await.unwrap_err().code, ErrorCode::Unauthorized);
    let error =
        alice.session.update_account(AccountRequest::SetDevices(old_devices)).await.unwrap_err();
    assert!(error.is_refusal(ErrorCode::DeviceListConflict), "{error}");
    assert_eq!(
        RawSocket::log_in(federation.get_relay(0), &revoked).await.err().unwrap().code,
        ErrorCode::Unauthorized
    );
    alice.move_to(federation.get_relay(1).id).await.unwrap();
    assert_eq!(
        RawSocket::log_in(federation.get_relay(1), &revoked).await.err().unwrap().code,
        ErrorCode::Unauthorized
    );
    assert!(alice.read_texts().await.is_empty());
}

#[tokio::test]
async fn login_is_refused_on_another_connection() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    let mut socket = RawSocket::connect(federation.get_relay(0)).await;
    let login = socket.sign_login(&alice);
    socket.send_request(login.clone()).await.unwrap();
    let error =
        RawSocket::connect(federation.get_relay(0)).await.send_request(login).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthorized);
}

#[tokio::test]
async fn route_signed_by_another_key_is_refused() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_account(0).await;
    for key in [&SecretKey::generate(), &alice.device_key, &federation.get_relay(0).key] {
        let mut placement = alice.sign_move(federation.get_relay(1).id);
        placement.route = key.sign(federation.client.id(), placement.route.record);
        let mut socket = RawSocket::connect(federation.get_relay(1)).await;
        let error =
            socket.send_request(Request::Place { placement, invite: None }).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidSignature);
    }
    assert_eq!(federation.look_up_route(alice.id).await, Some(alice.route()));
    assert_eq!(federation.list_serving_relays(&alice).await, [federation.get_relay(0).id]);
}

#[tokio::test]
async fn invalid_submits_name_their_cause_and_do_not_affect_the_pipeline() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    let future_key = MessageKey::new(Timestamp::now() + Duration::from_hours(1), [0; 10]);
    let cases = [
        (
            alice.sign_envelope(alice.id, MessageKey([1; 16]), "not a UUIDv7"),
            Some(ErrorCode::InvalidRequest),
        ),
        (
            alice.sign_envelope(alice.id, generate_key(), &"x".repeat(MAX_CIPHERTEXT_BYTES + 1)),
            Some(ErrorCode::TooLarge),
        ),
        (alice.sign_envelope(alice.id, future_key, "future"), Some(ErrorCode::KeyInFuture)),
        (alice.sign_envelope(alice.id, generate_key(), "valid"), None),
    ];

    let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let (mut expected_codes, mut codes) = (Vec::new(), Vec::new());
    for (envelope, _) in &cases {
        socket.write_submit(envelope).await;
    }
    for (_, expected_code) in &cases {
        expected_codes.push(*expected_code);
        codes.push(socket.read_response().await.err().map(|error| error.code));
    }
    // A refusal may overtake a response that waits for a commit.
    expected_codes.sort();
    codes.sort();
    assert_eq!(codes, expected_codes);
    alice.wait_for_resolution(cases[3].0.message.key).await;
    assert_eq!(alice.read_texts().await, ["valid"]);
}

#[tokio::test]
async fn envelope_with_an_invalid_signature_is_refused_and_leaves_its_key_unused() {
    let federation = TestFederation::start(2).await;
    for recipient_relay_index in [0, 1] {
        let alice = federation.create_account(0).await;
        let bob = federation.create_account(recipient_relay_index).await;
        let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
        let envelope = alice.sign_envelope(bob.id, generate_key(), "valid");
        let mut invalid_envelope = envelope.clone();
        invalid_envelope.message.ciphertext = "modified".into();
        let error = socket.submit_envelope(&invalid_envelope).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidSignature);
        socket.submit_envelope(&envelope).await.unwrap();
        assert_eq!(alice.wait_for_resolution(envelope.message.key).await, MessageStatus::Delivered);
        assert_eq!(bob.read_texts().await, ["valid"]);
    }
}

#[tokio::test]
async fn envelope_from_a_proxied_session_is_verified_before_it_is_saved() {
    let federation = TestFederation::start(1).await;
    let (alice, relay) = (federation.create_account(0).await, federation.get_relay(0));
    federation.get_node(0).update_config(toml::toml! { api.tls = "proxy" }).unwrap();
    federation.restart_relay(vireo_faults::Fault::ProcessKill, 0).await;
    let mut socket = RawSocket::open_url(relay, &relay.url.replace("https", "http")).await.unwrap();
    socket.send_request(socket.sign_login(&alice)).await.unwrap();
    let mut envelope = alice.sign_envelope(alice.id, generate_key(), "signed");
    envelope.message.ciphertext = "modified".into();
    assert_eq!(
        socket.submit_envelope(&envelope).await.unwrap_err().code,
        ErrorCode::InvalidSignature
    );
}

#[tokio::test]
async fn small_order_recipient_is_refused() {
    let federation = TestFederation::start(1).await;
    let (alice, id) = (federation.create_account(0).await, [0; 32].into());
    let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let submit = socket.submit_envelope(&alice.sign_envelope(id, generate_key(), "text")).await;
    assert_eq!(submit.unwrap_err().code, ErrorCode::InvalidRequest);
}

#[tokio::test]
async fn oversized_lists_are_refused_before_they_are_verified_or_forwarded() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    let relay = federation.get_relay(0);
    let route = SecretKey::generate().sign(federation.client.id(), alice.route().route);
    let standby_routes = vec![route; MAX_STANDBY_ROUTES + 1];
    let devices = alice.session.get_account().await.unwrap().devices;
    let unregistered_account = SecretKey::generate().to_id();
    let claim_devices = vec![alice.device_key.to_id(); MAX_ACTIVE_DEVICES + 1];
    let initial_state = Some(InitialState { devices, standby_routes: standby_routes.clone() });

    let mut socket = RawSocket::log_in(relay, &alice).await.unwrap();
    let mut codes = Vec::new();
    for request in [
        Request::Account(AccountRequest::SetStandbyRoutes(standby_routes)),
        Request::Place { placement: Placement { route, initial_state }, invite: None },
        Request::GetKeys(KeyQuery { account: unregistered_account, claim_devices }),
    ] {
        codes.push(socket.send_request(request).await.unwrap_err().code);
    }
    assert_eq!(codes, [ErrorCode::TooLarge; 3]);
}

#[tokio::test]
async fn malformed_and_oversized_frames_affect_only_their_connection() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    let mut unaffected = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    for (length, expected) in
        [(20, ErrorCode::InvalidRequest), (MAX_FRAME_BYTES + 1, ErrorCode::TooLarge)]
    {
        let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
        socket.write_bytes(vec![0xff; length]).await;
        assert_eq!(socket.read_response().await.unwrap_err().code, expected);
    }
    unaffected.send_request(Request::Account(AccountRequest::GetAccount)).await.unwrap();
}
