//! Wake-ups, against a push service that the test runs.

use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use ring::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::time::Instant;
use vireo_protocol::{AccountRequest, Cursor, PushSubscription, Request};

use crate::support::{RawSocket, TestAccount, TestFederation, apply_timeout, generate_texts};

pub struct PushService {
    origin: String,
    requests: mpsc::UnboundedReceiver<(HeaderMap, Bytes)>,
}

impl PushService {
    /// Starts a service that answers `status`, and subscribes the device of `account` to it.
    async fn start(account: &TestAccount, status: StatusCode) -> Self {
        let service = Self::listen(status).await;
        service.subscribe_device(account).await;
        service
    }

    pub async fn listen(status: StatusCode) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let origin = format!("http://{}", listener.local_addr().unwrap());
        let (sender, requests) = mpsc::unbounded_channel();
        let handler = axum::routing::post(move |headers, body| async move {
            _ = sender.send((headers, body));
            status
        });
        tokio::spawn(
            axum::serve(listener, axum::Router::new().route("/push", handler)).into_future(),
        );
        Self { origin, requests }
    }

    pub fn to_subscription(&self) -> PushSubscription {
        PushSubscription {
            endpoint: format!("{}/push", self.origin),
            vapid_key: Some(vec![7; 32].into()),
        }
    }

    pub fn has_wake_ups(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn discard_wake_ups(&mut self) {
        while self.requests.try_recv().is_ok() {}
    }

    async fn subscribe_device(&self, account: &TestAccount) {
        let request = AccountRequest::SetPushSubscription(Some(self.to_subscription()));
        apply_timeout(account.session.update_account(request)).await.unwrap();
    }

    /// Waits for a valid wake-up and returns its VAPID public key.
    pub async fn receive_wake_up(&mut self) -> String {
        let (headers, body) = apply_timeout(self.requests.recv()).await.unwrap();
        assert!(body.is_empty() && headers.contains_key("ttl"), "{headers:?}");
        let authorization = headers["authorization"].to_str().unwrap();
        let (token, key) =
            authorization.strip_prefix("vapid t=").unwrap().split_once(", k=").unwrap();
        let (content, signature) = token.rsplit_once('.').unwrap();
        let decode = |text| BASE64_URL_SAFE_NO_PAD.decode(text).unwrap();
        let verifier = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, decode(key));
        verifier.verify(content.as_bytes(), &decode(signature)).unwrap();
        let claims: serde_json::Value =
            serde_json::from_slice(&decode(content.split_once('.').unwrap().1)).unwrap();
        assert_eq!(claims["aud"], self.origin);
        key.to_owned()
    }
}

#[tokio::test]
async fn wake_ups_of_a_burst_are_coalesced() {
    const INTERVAL_SECONDS: u64 = 5;
    let federation = TestFederation::start(1).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(0).await);
    let mut service = PushService::start(&recipient, StatusCode::CREATED).await;
    let started_at = Instant::now();
    sender.send_text(recipient.id, "first").await;
    service.receive_wake_up().await;
    for text in generate_texts("burst", 30) {
        sender.deliver_text(recipient.id, &text).await;
    }
    service.receive_wake_up().await;
    let wake_up_count = 2 + service.requests.len() as u64;
    assert!(wake_up_count <= 1 + started_at.elapsed().as_secs() / INTERVAL_SECONDS);
}

#[tokio::test]
async fn new_home_wakes_the_device_with_the_same_key() {
    let federation = TestFederation::start(2).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(0).await);
    let mut service = PushService::start(&recipient, StatusCode::CREATED).await;
    sender.deliver_text(recipient.id, "before").await;
    let key = service.receive_wake_up().await;
    recipient.move_to(federation.get_relay(1).id).await.unwrap();
    sender.deliver_text(recipient.id, "after").await;
    assert_eq!(service.receive_wake_up().await, key);
}

#[tokio::test]
async fn subscriber_that_does_not_acknowledge_is_woken_and_a_failure_is_retried() {
    let federation = TestFederation::start(1).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(0).await);
    let mut service = PushService::start(&recipient, StatusCode::SERVICE_UNAVAILABLE).await;
    let mut socket = RawSocket::log_in(federation.get_relay(0), &recipient).await.unwrap();
    socket.send_request(Request::Subscribe(Cursor { incarnation: 1, position: 0 })).await.unwrap();
    sender.deliver_text(recipient.id, "unread").await;
    assert_eq!(service.receive_wake_up().await, service.receive_wake_up().await);
}

#[tokio::test]
async fn expired_endpoint_gets_no_wake_up_until_the_device_stores_it_again() {
    let federation = TestFederation::start(1).await;
    let sender = federation.create_account(0).await;
    let check_status = async |status| {
        let (recipient, control) =
            (federation.create_account(0).await, federation.create_account(0).await);
        let mut service = PushService::start(&recipient, status).await;
        let mut control_service = PushService::start(&control, StatusCode::CREATED).await;
        sender.deliver_text(recipient.id, "first").await;
        service.receive_wake_up().await;
        sender.deliver_text(recipient.id, "second").await;
        // The second wake-up of `recipient` would precede the second one of `control`.
        for text in ["first", "second"] {
            sender.deliver_text(control.id, text).await;
            control_service.receive_wake_up().await;
        }
        assert!(service.requests.is_empty(), "a wake-up followed {status}");
        service.subscribe_device(&recipient).await;
        sender.deliver_text(recipient.id, "third").await;
        service.receive_wake_up().await;
    };
    tokio::join!(check_status(StatusCode::NOT_FOUND), check_status(StatusCode::GONE));
}
