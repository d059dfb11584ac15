//! One home at a time (P4), and moves that drop and duplicate nothing (P5).

use vireo_faults::Fault;
use vireo_protocol::{
    AccountRequest, AccountResponse, EncryptionKey, ErrorCode, KeyQuery, MessageKey, MessageStatus,
    PlacementStatus, Prekey, PrekeyUpload, Request, Response, Timestamp,
};

use crate::support::{RawSocket, TestFederation, generate_texts, wait_until};

#[tokio::test]
async fn account_moves_back_and_forth_under_traffic_in_both_directions() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) = (federation.create_account(2).await, federation.create_account(0).await);
    let texts = generate_texts("message", 1200);
    for (hop_index, hop_texts) in texts.chunks(200).enumerate() {
        let send_messages = async {
            for burst in hop_texts.chunks(5) {
                tokio::join!(alice.send_texts(bob.id, burst), bob.send_texts(alice.id, burst));
            }
        };
        let (route, ()) =
            tokio::join!(bob.move_to(federation.get_relay(1 - hop_index % 2).id), send_messages);
        assert_eq!(route.unwrap().version, hop_index as u64 + 2);
    }
    tokio::join!(
        alice.deliver_text(bob.id, "message 1200"),
        bob.deliver_text(alice.id, "message 1200")
    );
    assert_eq!(bob.read_texts().await, generate_texts("message", 1201));
    assert_eq!(alice.read_texts().await, generate_texts("message", 1201));
}

#[tokio::test]
async fn former_home_refuses_and_supplies_the_newer_route() {
    let federation = TestFederation::start(3).await;
    let (alice, bob) = (federation.create_account(2).await, federation.create_account(0).await);
    alice.deliver_text(bob.id, "before").await;
    federation.wait_for_descriptors().await;
    let _stale_route_cache = federation.inject_relay_fault(Fault::LookupOutage, 2).await;
    let mut stale_socket = RawSocket::log_in(federation.get_relay(0), &bob).await.unwrap();
    let route = bob.move_to(federation.get_relay(1).id).await.unwrap();

    let envelope = bob.sign_envelope(
        alice.id,
        MessageKey::generate_after(MessageKey::MIN, Timestamp::now()),
        "refused",
    );
    let submit_error = stale_socket.submit_envelope(&envelope).await.unwrap_err();
    assert!(matches!(submit_error.code, ErrorCode::Moving | ErrorCode::Moved), "{submit_error:?}");
    alice.deliver_text(bob.id, "after").await;
    federation.wait_for_rule(0, "moved_out").await;
    let login_error = RawSocket::log_in(federation.get_relay(0), &bob).await.err().unwrap();
    assert_eq!((login_error.code, login_error.route), (ErrorCode::Moved, Some(Box::new(route))));
    assert_eq!(bob.read_texts().await, ["before", "after"]);
    assert!(alice.read_texts().await.is_empty());
}

/// Delivers messages whose acknowledgements are lost, then moves the sender or the recipient to relay 2.
async fn move_after_lost_acknowledgements(is_sender_moving: bool) {
    let federation = TestFederation::start(3).await;
    // The partition includes the directory, which a relay needs to finish its first mirror switch.
    federation.wait_for_descriptors().await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let texts = generate_texts("message", 31);
    let mut keys = vec![alice.deliver_text(bob.id, &texts[0]).await];
    let partition = federation.inject_relay_fault(Fault::OutboundPartition, 1).await;
    keys.extend(alice.send_texts(bob.id, &texts[1..10]).await);
    wait_until(async || bob.read_texts().await.len() == 10).await;
    // The restart discards the connection on which the acknowledgements are held.
    federation.restart_relay(Fault::ProcessKill, 0).await;
    keys.extend(alice.send_texts(bob.id, &texts[10..30]).await);
    assert_eq!(alice.get_status(keys[1]).await, MessageStatus::Pending);

    if is_sender_moving {
        alice.move_to(federation.get_relay(2).id).await.unwrap();
        federation.remove_fault(partition).await.unwrap();
    } else {
        let pause = federation.inject_relay_fault(Fault::ProcessPause, 0).await;
        federation.remove_fault(partition).await.unwrap();
        bob.move_to(federation.get_relay(2).id).await.unwrap();
        federation.remove_fault(pause).await.unwrap();
    }

    keys.push(alice.deliver_text(bob.id, &texts[30]).await);
    for (key, text) in keys.into_iter().zip(&texts) {
        assert_eq!(
            alice.submit_text(bob.id, Some(key), text).await.unwrap().status,
            MessageStatus::Delivered
        );
        alice.assert_key_conflict(bob.id, key, "other").await;
    }
    assert_eq!(bob.read_texts().await, texts);
}

#[tokio::test]
async fn sender_moves_with_unacknowledged_and_untransmitted_messages() {
    move_after_lost_acknowledgements(true).await;
}

#[tokio::test]
async fn recipient_moves_after_its_acknowledgements_are_lost() {
    move_after_lost_acknowledgements(false).await;
}

#[tokio::test]
async fn exactly_one_of_two_concurrent_moves_commits() {
    let federation = TestFederation::start(3).await;
    let alice = federation.create_account(0).await;
    futures_util::future::join_all((0..20).map(async |_| {
        let bob = federation.create_account(0).await;
        let second_bob = bob.add_device().await;
        alice.send_text(bob.id, "before").await;
        let route = match tokio::join!(
            bob.move_to(federation.get_relay(1).id),
            second_bob.move_to(federation.get_relay(2).id)
        ) {
            (Ok(route), Err(error)) | (Err(error), Ok(route))
                if error.is_refusal(ErrorCode::RouteConflict) =>
            {
                route
            }
            results => panic!("expected one route and one route_conflict, got {results:?}"),
        };
        alice.deliver_text(bob.id, "after").await;
        assert_eq!(federation.list_serving_relays(&bob).await, [route.home]);
        assert_eq!(bob.read_texts().await, ["before", "after"]);
        assert_eq!(second_bob.read_timeline().await, bob.read_timeline().await);
    }))
    .await;
}

#[tokio::test]
async fn consecutive_and_concurrent_moves_keep_accounts_separate() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(0).await);
    tokio::join!(alice.deliver_text(bob.id, "for bob"), bob.deliver_text(alice.id, "for alice"));
    alice.move_to(federation.get_relay(1).id).await.unwrap();
    bob.move_to(federation.get_relay(1).id).await.unwrap();
    tokio::try_join!(
        alice.move_to(federation.get_relay(0).id),
        bob.move_to(federation.get_relay(0).id)
    )
    .unwrap();
    assert_eq!(alice.read_texts().await, ["for alice"]);
    assert_eq!(bob.read_texts().await, ["for bob"]);
}

#[tokio::test]
async fn fence_times_out_and_the_move_completes_without_a_device() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(0).await);
    federation.wait_for_descriptors().await;
    let source_outage = federation.inject_relay_fault(Fault::LookupOutage, 0).await;
    let request =
        Request::Place { placement: bob.sign_move(federation.get_relay(1).id), invite: None };
    RawSocket::connect(federation.get_relay(1)).await.send_request(request).await.unwrap();
    federation.wait_for_rule(0, "chunk_pre_copied").await;
    let destination_outage = federation.inject_relay_fault(Fault::LookupOutage, 1).await;
    federation.remove_fault(source_outage).await.unwrap();
    federation.wait_for_rule(1, "imported").await;

    // Both messages are refused while the account is fenced, and are missing from the stale import.
    tokio::join!(alice.deliver_text(bob.id, "to bob"), bob.deliver_text(alice.id, "to alice"));
    assert_eq!(federation.get_rule_count(0, "unfenced").await, 1);
    federation.remove_fault(destination_outage).await.unwrap();
    federation.wait_for_rule(1, "import_discarded").await;
    // The restart ends the 30 s during which the source does not fence again.
    federation.restart_relay(Fault::ProcessKill, 0).await;
    federation.wait_for_rule(1, "moved_in").await;
    assert_eq!(federation.list_serving_relays(&bob).await, [federation.get_relay(1).id]);
    assert_eq!(bob.read_texts().await, ["to bob"]);
    assert_eq!(alice.read_texts().await, ["to alice"]);
}

#[tokio::test]
async fn move_from_an_unreachable_home_names_it_and_transfers_nothing() {
    let federation = TestFederation::start(2).await;
    let bob = federation.create_account(0).await;
    bob.deliver_text(bob.id, "held by the source").await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;

    let request =
        Request::Place { placement: bob.sign_move(federation.get_relay(1).id), invite: None };
    let status = PlacementStatus::Copying {
        source: bob.route().home,
        source_reachable: false,
        copied_bytes: 0,
        estimated_bytes: 0,
    };
    let expected = Response::Account(AccountResponse::Placement(status));
    let mut socket = RawSocket::connect(federation.get_relay(1)).await;
    wait_until(async || socket.send_request(request.clone()).await.unwrap() == expected).await;
    assert_eq!(federation.look_up_route(bob.id).await, Some(bob.route()));

    federation.remove_fault(outage).await.unwrap();
    bob.move_to(federation.get_relay(1).id).await.unwrap();
    assert_eq!(bob.read_texts().await, ["held by the source"]);
}

#[tokio::test]
async fn prekeys_move_with_the_account_and_each_is_claimed_once() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(0).await);
    let device = bob.device_key.to_id();
    let sign_prekey = |byte| {
        bob.device_key.sign(
            federation.client.id(),
            Prekey { device, key: EncryptionKey([byte; 32]), fallback: false },
        )
    };
    let prekeys = [1, 2].map(sign_prekey);
    bob.session
        .update_account(AccountRequest::AddPrekeys(PrekeyUpload {
            sequence: 1,
            prekeys: prekeys.into(),
        }))
        .await
        .unwrap();
    let claim_prekeys = async || {
        alice
            .session
            .get_keys(KeyQuery { account: bob.id, claim_devices: vec![device] })
            .await
            .unwrap()
            .prekeys
    };

    assert_eq!(claim_prekeys().await, prekeys[..1]);
    bob.move_to(federation.get_relay(1).id).await.unwrap();
    assert_eq!(claim_prekeys().await, prekeys[1..]);
    assert_eq!(claim_prekeys().await, []);
}
