//! A MAC tag replaces an envelope's signature check, and gives no relay a way to forge a message.

use vireo_protocol::{
    AccountRequest, DeliverExtension, Envelope, ErrorCode, ExpiryReason, Extensions, FlowOperation,
    MessageKey, MessageStatus, Request, Signature, Submit, SubmitExtension, TagKey, Timestamp,
    Verdict, call,
};

use crate::support::{RawPeer, RawSocket, TestAccount, TestFederation, generate_texts, wait_until};

#[tokio::test]
async fn session_fetches_each_key_once_and_both_homes_accept_its_tags() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let count_tags = async |index| read_counter(&federation, index, "accepted_tags").await;
    wait_until(async || {
        alice.deliver_text(bob.id, "first").await;
        count_tags(0).await > 0 && count_tags(1).await > 0
    })
    .await;
    let initial_counts = [count_tags(0).await, count_tags(1).await];
    alice.send_texts(bob.id, &generate_texts("tagged", 18)).await;
    alice.deliver_text(bob.id, "last").await;
    alice.deliver_text(federation.create_account(1).await.id, "to another account").await;
    for index in [0, 1] {
        assert!(count_tags(index).await >= initial_counts[index] + 20);
        assert_eq!(read_counter(&federation, index, "issued_tag_keys").await, 1);
    }

    // The tag is now for a former home, so the new one verifies the signature.
    bob.move_to(federation.get_relay(2).id).await.unwrap();
    alice.deliver_text(bob.id, "moved").await;
    assert_eq!(count_tags(2).await, 0);
    wait_until(async || {
        alice.deliver_text(bob.id, "corrected").await;
        count_tags(2).await > 0
    })
    .await;
}

#[tokio::test]
async fn profile_keeps_the_keys_for_later_processes() {
    let federation = TestFederation::start(2).await;
    let mut ids = Vec::new();
    for (index, name) in ["alice", "bob"].into_iter().enumerate() {
        let arguments = ["account", "create", "--relay", &federation.get_relay(index).url];
        let lines = federation.run_user_command(name, &arguments).await.expect_success();
        ids.push(lines.last().unwrap()["account"].as_str().unwrap().to_owned());
    }
    let send_message = async || {
        let arguments = ["send", &ids[1], "text", "--wait"];
        federation.run_user_command("alice", &arguments).await.expect_success();
        read_counter(&federation, 1, "issued_tag_keys").await
    };
    // A process can exit before it has stored a key.
    wait_until(async || {
        send_message().await;
        read_counter(&federation, 1, "accepted_tags").await > 0
    })
    .await;
    let tag_count = read_counter(&federation, 1, "accepted_tags").await;
    assert_eq!(send_message().await, send_message().await);
    assert!(read_counter(&federation, 1, "accepted_tags").await >= tag_count + 2);
}

#[tokio::test]
async fn former_home_cannot_reuse_a_tag_for_a_modified_envelope() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let [home_key, recipient_key] = fetch_keys(&federation, &alice).await;
    let envelope = alice.sign_envelope(bob.id, generate_key(), "authentic");
    let tag = recipient_key.compute_tag(&envelope);
    let mut peer = RawPeer::replace_relay(&federation, 0, 1).await;
    let mut deliver = async |envelope, tag| {
        let extensions = Extensions(vec![DeliverExtension::Tag(tag)]);
        let operation = FlowOperation::Deliver { envelope, previous_key: None, extensions };
        peer.request_verdict(alice.route(), operation).await
    };
    let mut other_text = envelope.clone();
    other_text.message.ciphertext = "forged".into();
    let other_signature = Envelope { signature: Signature([1; 64]), ..envelope.clone() };
    let other_proof =
        Envelope { proof: vec![envelope.message.compute_digest()], ..envelope.clone() };
    for forged in [other_text, other_signature, other_proof] {
        for tag in [tag, home_key.compute_tag(&forged)] {
            assert_eq!(deliver(forged.clone(), tag).await, Verdict::Refused);
        }
    }
    assert_eq!(deliver(envelope, tag).await, Verdict::Delivered);
    assert_eq!(bob.read_texts().await, ["authentic"]);
}

#[tokio::test]
async fn invalid_signature_has_a_true_outcome_with_any_tags() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let [home_key, recipient_key] = fetch_keys(&federation, &alice).await;
    let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let mut last_key = MessageKey::MIN;
    let mut submit_invalid = async |text, home_key: TagKey, recipient_key: Option<TagKey>| {
        last_key = MessageKey::generate_after(last_key, Timestamp::now());
        let mut envelope = alice.sign_envelope(bob.id, last_key, text);
        envelope.signature = Signature([1; 64]);
        let home_tag = SubmitExtension::HomeTag(home_key.compute_tag(&envelope));
        let recipient_tag =
            recipient_key.map(|key| SubmitExtension::RecipientTag(key.compute_tag(&envelope)));
        let extensions = [home_tag].into_iter().chain(recipient_tag).collect();
        let submit = Submit { envelope, after: None, incarnation: 1, extensions };
        let result = socket.send_request(Request::Account(AccountRequest::Submit(submit))).await;
        result.map(|_| last_key).map_err(|error| error.code)
    };
    let refusal = submit_invalid("refused", recipient_key, Some(recipient_key)).await;
    assert_eq!(refusal, Err(ErrorCode::InvalidSignature));
    let key = submit_invalid("both tags", home_key, Some(recipient_key)).await.unwrap();
    assert_eq!(alice.wait_for_resolution(key).await, MessageStatus::Delivered);
    let key = submit_invalid("one tag", home_key, None).await.unwrap();
    let expired = MessageStatus::Expired(ExpiryReason::InvalidSignature);
    assert_eq!(alice.wait_for_resolution(key).await, expired);
    alice.deliver_text(bob.id, "valid").await;
    bob.move_to(federation.get_relay(2).id).await.unwrap();
    assert_eq!(bob.read_texts().await, ["both tags", "valid"]);
}

#[tokio::test]
async fn key_of_another_relay_needs_a_login() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_account(0).await;
    let mut socket = RawSocket::connect(federation.get_relay(0)).await;
    let request = call::get_tag_key(alice.device_key.to_id(), federation.get_relay(1).id).request;
    assert_eq!(socket.send_request(request).await.unwrap_err().code, ErrorCode::Unauthorized);
}

/// Returns the keys of the device of `account` for its home, relay 0, and for relay 1.
async fn fetch_keys(federation: &TestFederation, account: &TestAccount) -> [TagKey; 2] {
    federation.wait_for_descriptors().await;
    let mut socket = RawSocket::log_in(federation.get_relay(0), account).await.unwrap();
    let mut fetch_key = async |index| {
        let request =
            call::get_tag_key(account.device_key.to_id(), federation.get_relay(index).id).request;
        let key = socket.send_request(request).await.unwrap().into_tag_key().unwrap();
        key.decrypt(federation.client.id(), &account.device_key).unwrap()
    };
    [fetch_key(0).await, fetch_key(1).await]
}

fn generate_key() -> MessageKey {
    MessageKey::new(Timestamp::now(), rand::random())
}

async fn read_counter(federation: &TestFederation, relay_index: usize, name: &str) -> u64 {
    let metrics = federation.get_node(relay_index).fetch_metrics().await.unwrap();
    metrics.sum(&format!("vireo_{name}_total")) as u64
}
