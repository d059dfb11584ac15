//! Messages from peers that a relay must refuse, deduplicate or tolerate.

use std::time::Duration;

use vireo_faults::Fault;
use vireo_protocol::{
    Chunk, CommittedRoute, DeliverExtension, Envelope, ErrorCode, Extensions, FlowOperation,
    FlowReply, MessageKey, PeerMessage, Pull, PullReply, PullResult, Release, Route, Timestamp,
    Verdict,
};

use crate::support::{
    RawPeer, TestAccount, TestFederation, apply_timeout, generate_texts, wait_until,
};

fn build_delivery(envelope: &Envelope) -> FlowOperation {
    FlowOperation::new_deliver(envelope.clone(), None)
}

#[tokio::test]
async fn peer_that_is_not_the_senders_home_is_refused() {
    let federation = TestFederation::start(3).await;
    let (alice, bob, carol) = (
        federation.create_account(0).await,
        federation.create_account(1).await,
        federation.create_account(2).await,
    );
    let mut peer = RawPeer::replace_relay(&federation, 2, 1).await;
    // If a request changed the flow record, this key would suppress Alice's next message.
    let envelope = alice.sign_envelope(
        bob.id,
        MessageKey::new(Timestamp::now() + Duration::from_secs(240), [0; 10]),
        "refused",
    );
    let relay = federation.get_relay(2);
    let uncommitted_route = CommittedRoute::sign(alice.sign_move(relay.id).route, &relay.key);
    let modified_route =
        CommittedRoute { route: Route { home: relay.id, ..alice.route().route }, ..alice.route() };

    for sender_route in [alice.route(), carol.route(), uncommitted_route, modified_route] {
        let cancel =
            FlowOperation::Cancel { flow: envelope.message.flow, key: envelope.message.key };
        for operation in [build_delivery(&envelope), cancel] {
            assert_eq!(peer.request_verdict(sender_route, operation).await, Verdict::Refused);
        }
    }
    let extensions = Extensions(vec![DeliverExtension::UnsignedRoute]);
    let unsigned = FlowOperation::Deliver { envelope, previous_key: None, extensions };
    for sender_route in [uncommitted_route, modified_route] {
        let verdict = peer.request_verdict(sender_route, unsigned.clone()).await;
        assert_eq!(verdict, Verdict::RouteUnknown);
    }
    assert_eq!(peer.request_verdict(alice.route(), unsigned).await, Verdict::Refused);
    alice.deliver_text(bob.id, "accepted").await;
    assert_eq!(bob.read_texts().await, ["accepted"]);
}

#[tokio::test]
async fn former_home_is_refused_by_the_flow_record_alone() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let superseded_route = alice.route();
    alice.move_to(federation.get_relay(2).id).await.unwrap();
    let key = alice.deliver_text(bob.id, "accepted").await;
    // The restart empties the route cache, and the outage keeps it empty.
    federation.restart_relay(Fault::PowerLoss, 1).await;
    let mut peer = RawPeer::replace_relay(&federation, 0, 1).await;
    let _outage = federation.inject_relay_fault(Fault::LookupOutage, 1).await;

    let envelope =
        alice.sign_envelope(bob.id, MessageKey::generate_after(key, Timestamp::now()), "refused");
    assert_eq!(
        peer.request_verdict(superseded_route, build_delivery(&envelope)).await,
        Verdict::Refused
    );
    assert_eq!(bob.read_texts().await, ["accepted"]);
}

#[tokio::test]
async fn former_home_is_refused_before_the_new_home_delivers_anything() {
    let federation = TestFederation::start_without_mirrors(3).await;
    let (alice, bob, carol) = (
        federation.create_account(0).await,
        federation.create_account(1).await,
        federation.create_account(1).await,
    );
    let superseded_route = alice.route();
    let key = alice.deliver_text(bob.id, "before").await;
    alice.move_to(federation.get_relay(2).id).await.unwrap();
    // If it were appended, this key would suppress Alice's next message.
    let later_key = MessageKey::new(Timestamp::now() + Duration::from_secs(240), [0; 10]);
    let assert_refusals = async |peer: &mut RawPeer| {
        for recipient in [bob.id, carol.id] {
            let delivery = build_delivery(&alice.sign_envelope(recipient, later_key, "refused"));
            assert_eq!(peer.request_verdict(superseded_route, delivery).await, Verdict::Refused);
        }
    };

    let mut peer = RawPeer::replace_relay(&federation, 0, 1).await;
    // A repeated delivery changes nothing, and shows when the change feed has reported the move.
    let repetition = build_delivery(&alice.sign_envelope(bob.id, key, "before"));
    wait_until(async || {
        peer.request_verdict(superseded_route, repetition.clone()).await == Verdict::Refused
    })
    .await;
    assert_refusals(&mut peer).await;
    federation.restart_relay(Fault::PowerLoss, 1).await;
    assert_refusals(&mut RawPeer::replace_relay(&federation, 0, 1).await).await;

    alice.deliver_text(bob.id, "after").await;
    alice.deliver_text(carol.id, "after").await;
    assert_eq!(bob.read_texts().await, ["before", "after"]);
    assert_eq!(carol.read_texts().await, ["after"]);
}

#[tokio::test]
async fn senders_home_can_repeat_an_envelope_but_not_modify_it() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let mut key = MessageKey::MIN;
    for text in ["repeated", "next"] {
        key = MessageKey::generate_after(key, Timestamp::now());
        let envelope = alice.sign_envelope(bob.id, key, text);
        let mut modified = envelope.clone();
        modified.message.ciphertext = "modified".into();
        for _connection_index in 0..2 {
            let mut peer = RawPeer::replace_relay(&federation, 0, 1).await;
            for (envelope, expected) in [
                (&modified, Verdict::Refused),
                (&envelope, Verdict::Delivered),
                (&envelope, Verdict::Delivered),
            ] {
                assert_eq!(
                    peer.request_verdict(alice.route(), build_delivery(envelope)).await,
                    expected
                );
            }
        }
    }
    assert_eq!(bob.read_texts().await, ["repeated", "next"]);
}

/// Pulls the complete export of `account` from relay 0 as relay 1, merged into one chunk.
async fn pull_export(federation: &TestFederation, account: &TestAccount) -> Chunk {
    let mut destination = RawPeer::replace_relay(federation, 1, 0).await;
    let mut pull = Pull {
        route: account.sign_move(federation.get_relay(1).id).route,
        transfer_id: 1,
        chunk_index: 0,
    };
    let mut rows = Vec::new();
    loop {
        destination.send_message(PeerMessage::Pull(pull)).await;
        let PeerMessage::PullReply(PullReply { result: PullResult::Chunk(mut chunk), .. }) =
            destination.read_message().await
        else {
            panic!("expected chunk {}", pull.chunk_index)
        };
        rows.append(&mut chunk.rows);
        if chunk.release.is_some() {
            return Chunk { rows, ..chunk };
        }
        pull.chunk_index += 1;
    }
}

#[tokio::test]
async fn export_of_one_account_is_refused_for_another() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(0).await);
    bob.deliver_text(alice.id, "for alice").await;
    let export = pull_export(&federation, &alice).await;
    let mut source = RawPeer::replace_relay(&federation, 0, 2).await;

    // Each pull gets Alice's rows, with a valid release for the requested account.
    let serve_export = async {
        loop {
            let PeerMessage::Pull(Pull { route, transfer_id, chunk_index }) =
                source.read_message().await
            else {
                continue;
            };
            let digest =
                vireo_protocol::Digest::compute(&[&[0; 32], &vireo_protocol::encode(&export.rows)]);
            let release = Release {
                account: route.account,
                destination: route.home,
                digest,
                ..export.release.unwrap().record
            };
            let release = Some(federation.get_relay(0).key.sign(federation.client.id(), release));
            let result = PullResult::Chunk(Chunk { release, ..export.clone() });
            source
                .send_message(PeerMessage::PullReply(PullReply {
                    account: route.account,
                    transfer_id,
                    chunk_index,
                    result,
                }))
                .await;
        }
    };
    let move_accounts = async {
        let error = bob.move_to(federation.get_relay(2).id).await.unwrap_err();
        assert!(error.is_refusal(ErrorCode::DataDamaged), "{error}");
        alice.move_to(federation.get_relay(2).id).await.unwrap();
    };
    tokio::select! {
        () = serve_export => {}
        () = move_accounts => {}
    }
    assert_eq!(federation.look_up_route(bob.id).await, Some(bob.route()));
    assert_eq!(alice.read_texts().await, ["for alice"]);
}

#[tokio::test]
async fn backlog_drains_although_one_percent_of_deliveries_fail() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let mut home = RawPeer::replace_relay(&federation, 1, 0).await;
    let texts = generate_texts("message", 3000);
    let accept_deliveries = async {
        let (mut delivered_keys, mut accepted_count) = (Vec::new(), 0);
        while delivered_keys.len() < texts.len() {
            let PeerMessage::FlowRequest(request) = home.read_message().await else { continue };
            let FlowOperation::Deliver { previous_key, .. } = request.operation else { continue };
            let (key, delivered_through) = (request.key(), delivered_keys.last().copied());
            let verdict = if Some(key) <= delivered_through {
                Verdict::Delivered
            } else if previous_key > delivered_through {
                Verdict::OutOfOrder
            } else {
                accepted_count += 1;
                let is_failure = accepted_count % 100 == 0;
                delivered_keys.extend((!is_failure).then_some(key));
                if is_failure { Verdict::RetryLater } else { Verdict::Delivered }
            };
            home.send_message(PeerMessage::FlowReply(FlowReply {
                flow: request.flow(),
                key,
                incarnation: 1,
                attempt: request.attempt,
                verdict,
            }))
            .await;
        }
        delivered_keys
    };
    let (keys, delivered_keys) =
        tokio::join!(alice.send_texts(bob.id, &texts), apply_timeout(accept_deliveries));
    assert_eq!(delivered_keys, keys);
    alice.wait_for_resolution(keys[keys.len() - 1]).await;
    assert_eq!(alice.session.get_account().await.unwrap().pending_message_count, 0);
}
