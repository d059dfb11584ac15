//! The JSON API, slow readers and rate limits.

use std::time::{Duration, Instant};

use reqwest::Method;
use serde_json::{Value, json};
use toml::toml;
use vireo_protocol::limits::{MAX_CIPHERTEXT_BYTES, MAX_FRAME_BYTES};
use vireo_protocol::{AccountRequest, Cursor, ErrorCode, MessageKey, Request, Submit, Timestamp};

use crate::support::{
    HttpClient, RawSocket, TestAccount, TestFederation, apply_timeout, wait_until,
};

async fn log_in(
    federation: &TestFederation,
    relay_index: usize,
    account: &TestAccount,
) -> HttpClient {
    HttpClient::new(federation.get_relay(relay_index)).log_in(federation.client.id(), account).await
}

#[track_caller]
fn assert_problem((status, body): (u16, Value), expected_status: u16, code: &str, detail: &str) {
    assert_eq!(
        (status, &body["status"], &body["code"]),
        (expected_status, &json!(status), &json!(code)),
        "{body}"
    );
    assert!(body["detail"].as_str().unwrap().contains(detail), "{body}");
}

#[tokio::test]
async fn json_client_submits_waits_reads_and_follows_a_move() {
    let federation = TestFederation::start(2).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(1).await);
    let (sending, receiving) =
        (log_in(&federation, 0, &sender).await, log_in(&federation, 1, &recipient).await);
    let key = MessageKey::generate_after(MessageKey::MIN, Timestamp::now());
    let build_submit = |text| Submit::new(sender.sign_envelope(recipient.id, key, text), None, 1);

    assert_eq!(receiving.get("/v1/timeline?wait_ms=10").await.1["entries"], json!([]));
    let submit = build_submit("first");
    let ((_, page), (status, _)) = tokio::join!(
        receiving.get("/v1/timeline?wait_ms=30000"),
        sending.post("/v1/messages", &submit)
    );
    assert_eq!((status, &page["entries"][0]["event"]["message"]), (200, &json!(submit.envelope)));
    sender.wait_for_resolution(key).await;
    let expected = (200, json!({ "key": key, "status": "delivered" }));
    assert_eq!(sending.post("/v1/messages", &submit).await, expected);
    assert_eq!(sending.get(&format!("/v1/messages/{key}")).await, expected);
    assert_problem(
        sending.post("/v1/messages", &build_submit("other")).await,
        409,
        "key_conflict",
        &key.to_string(),
    );

    let route = recipient.move_to(federation.get_relay(0).id).await.unwrap();
    wait_until(async || receiving.get("/v1/timeline").await.1["route"] == json!(route)).await;
    let (_, descriptor) = receiving.get(&format!("/v1/relays/{}", route.home)).await;
    assert_eq!(descriptor["record"]["client_urls"], json!([federation.get_relay(0).url]));
    assert_eq!(log_in(&federation, 0, &recipient).await.get("/v1/timeline").await.1, page);
}

#[tokio::test]
async fn invalid_http_requests_get_problem_details_that_name_the_cause() {
    let federation = TestFederation::start(1).await;
    let client = log_in(&federation, 0, &federation.create_account(0).await).await;
    assert_problem(client.get("/v1/missing").await, 404, "not_found", "/v1/missing");
    assert_problem(client.post("/v1/info", &()).await, 405, "invalid_request", "POST");
    assert_problem(client.get("/v1/routes/vireo1typo").await, 400, "invalid_request", "checksum");
    assert_problem(client.get("/v1/timeline?afte=1").await, 400, "invalid_request", "`afte`");
    assert_problem(
        client.post("/v1/messages", &json!({})).await,
        400,
        "invalid_request",
        "envelope",
    );
    assert_problem(
        client.post("/v1/messages", &"x".repeat(MAX_FRAME_BYTES)).await,
        413,
        "too_large",
        "1048576",
    );
    let request = client.build_request(Method::PUT, "/v1/account/push-subscription");
    let response = HttpClient::send_request(request.json(&json!({ "endpoint": "text" }))).await;
    assert_problem(response, 422, "invalid_request", "not a URL");
}

#[tokio::test]
async fn replayed_login_and_token_of_a_revoked_device_are_refused() {
    let federation = TestFederation::start(1).await;
    let account = federation.create_account(0).await;
    let anonymous = HttpClient::new(federation.get_relay(0));
    assert_problem(anonymous.get("/v1/timeline").await, 401, "unauthorized", "bearer token");
    let login = anonymous.sign_login(federation.client.id(), &account).await;
    assert_eq!(anonymous.post("/v1/logins", &login).await.0, 200);
    assert_problem(anonymous.post("/v1/logins", &login).await, 401, "unauthorized", "challenge");

    let client = log_in(&federation, 0, &account.add_device().await).await;
    let query = json!({ "account": account.id, "claim_devices": [] });
    assert_eq!(client.post("/v1/key-queries", &query).await.0, 200);
    account.update_devices(|devices| devices[1].revoked = true).await;
    assert_eq!(client.post("/v1/key-queries", &query).await.0, 401);
    assert_eq!(client.get("/v1/timeline").await.0, 401);
}

#[tokio::test]
async fn stalled_subscriber_delays_no_sender_and_then_receives_every_position() {
    const MESSAGE_COUNT: u64 = 100;
    let federation = TestFederation::start(1).await;
    let (sender, recipient) =
        (federation.create_account(0).await, federation.create_account(0).await);
    let mut socket = RawSocket::log_in(federation.get_relay(0), &recipient).await.unwrap();
    socket.send_request(Request::Subscribe(Cursor { incarnation: 1, position: 0 })).await.unwrap();
    // 25 MiB exceed the buffers of the relay and of the kernel.
    for _ in 0..MESSAGE_COUNT {
        sender.deliver_text(recipient.id, &"x".repeat(MAX_CIPHERTEXT_BYTES)).await;
    }
    for position in 1..=MESSAGE_COUNT {
        assert_eq!(socket.read_entry().await.position, position);
    }
    sender.deliver_text(recipient.id, "live").await;
    assert_eq!(socket.read_entry().await.position, MESSAGE_COUNT + 1);
}

#[tokio::test]
async fn device_over_its_rate_limit_is_refused_while_others_are_served() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides =
            toml! { rate_limits = { enabled = true, device_requests_per_second = 1 } };
    })
    .await;
    let (limited, other) = (federation.create_account(0).await, federation.create_account(0).await);
    let mut socket = RawSocket::log_in(federation.get_relay(0), &limited).await.unwrap();
    let key = MessageKey::generate_after(MessageKey::MIN, Timestamp::now());
    let envelope = limited.sign_envelope(other.id, key, "repeated");
    let error = apply_timeout(async {
        loop {
            if let Err(error) = socket.submit_envelope(&envelope).await {
                break error;
            }
        }
    })
    .await;
    assert_eq!((error.code, error.retry_after_ms.is_some()), (ErrorCode::RateLimited, true));
    assert_eq!(log_in(&federation, 0, &other).await.get("/v1/account").await.0, 200);
    let metrics = federation.get_node(0).fetch_metrics().await.unwrap();
    assert!(metrics.sum("vireo_api_refusals_total{code=\"rate_limited\"}") >= 1.0);
}

#[tokio::test]
async fn revoked_device_does_not_consume_the_key_query_limit_of_its_account() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides =
            toml! { rate_limits = { enabled = true, account_key_queries_per_second = 1 } };
    })
    .await;
    let account = federation.create_account(0).await;
    let revoked = log_in(&federation, 0, &account.add_device().await).await;
    account.update_devices(|devices| devices[1].revoked = true).await;
    let query = json!({ "account": account.id, "claim_devices": [] });
    for _ in 0..30 {
        assert_eq!(revoked.post("/v1/key-queries", &query).await.0, 401);
    }
    let active = log_in(&federation, 0, &account).await;
    assert_eq!(active.post("/v1/key-queries", &query).await.0, 200);
}

#[tokio::test]
async fn address_at_its_connection_limit_is_refused_until_one_closes() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides =
            toml! { rate_limits = { enabled = true, address_connections = 1 } };
    })
    .await;
    let client = HttpClient::new(federation.get_relay(0));
    let is_served = async || client.build_request(Method::GET, "/v1/info").send().await.is_ok();
    let socket = RawSocket::connect(federation.get_relay(0)).await;
    assert!(!is_served().await);
    drop(socket);
    wait_until(is_served).await;
}

#[tokio::test]
async fn read_waits_if_the_entries_after_its_cursor_were_dropped() {
    let federation = TestFederation::start_with(1, |spec| {
        spec.cluster.relays[0].config_overrides = toml! { limits.timeline_retention = "1s" }
    })
    .await;
    let alice = federation.create_account(0).await;
    alice.deliver_text(alice.id, "dropped").await;
    let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position: 1 });
    alice.session.update_account(request).await.unwrap();
    wait_until(async || alice.read_page(0).await.unwrap().entries.is_empty()).await;
    let client =
        HttpClient::new(federation.get_relay(0)).log_in(federation.client.id(), &alice).await;
    let started_at = Instant::now();
    assert_eq!(client.get("/v1/timeline?wait_ms=2000").await.0, 200);
    assert!(started_at.elapsed() >= Duration::from_secs(2));
}
