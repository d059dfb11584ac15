//! One submit for many recipients: each gets an ordinary envelope, with its own outcome.

use vireo_faults::Fault;
use vireo_protocol::{
    AccountRequest, ErrorCode, Event, ExpiryReason, MessageCopy, MessageKey, MessageStatus,
    Request, SecretKey, SharedBody, SubmitMany, Timestamp, Verify,
};

use crate::support::{RawSocket, TestAccount, TestFederation};

#[tokio::test]
async fn each_copy_has_its_own_outcome_through_a_crash_and_a_move() {
    let federation = TestFederation::start_without_mirrors(4).await;
    let alice = federation.create_account(0).await;
    let mut members = Vec::new();
    for relay_index in [0, 1, 1, 2, 2] {
        members.push(federation.create_account(relay_index).await);
    }
    let block = AccountRequest::SetBlocked { sender: alice.id, blocked: true };
    members[2].session.update_account(block).await.unwrap();
    let unregistered = SecretKey::generate().to_id();
    let recipients = Vec::from_iter(members.iter().map(|member| member.id).chain([unregistered]));
    let fault = federation.inject_relay_fault(Fault::ProcessKill, 2).await;

    let keys = alice.send_copies(&recipients, "hello").await;
    for (index, expected) in [
        (0, MessageStatus::Delivered),
        (1, MessageStatus::Delivered),
        (2, MessageStatus::Expired(ExpiryReason::SenderBlocked)),
        (5, MessageStatus::Expired(ExpiryReason::AccountNotFound)),
    ] {
        assert_eq!(alice.wait_for_resolution(keys[index]).await, expected);
    }
    federation.restart_relay(Fault::ProcessKill, 0).await;
    alice.move_to(federation.get_relay(3).id).await.unwrap();
    assert_eq!(alice.get_status(keys[3]).await, MessageStatus::Pending);
    federation.remove_fault(fault).await.unwrap();
    for index in [0, 1, 3, 4] {
        assert_eq!(alice.wait_for_resolution(keys[index]).await, MessageStatus::Delivered);
        assert_eq!(members[index].read_texts().await, [format!("hello {index}.")]);
        let Event::Message(envelope) = &members[index].read_timeline().await[0].event else {
            panic!("the entry is no message")
        };
        assert!(envelope.verify(federation.cluster().federation().id).is_ok());
    }
}

#[tokio::test]
async fn bad_request_is_refused_whole_and_a_conflict_refuses_one_copy() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(0).await);
    let first_key = MessageKey::generate_range_after(MessageKey::MIN, Timestamp::now(), 2000);
    let sign_copies = |sender: &TestAccount, copy_count, head: String| {
        let copies = vec![MessageCopy::new(bob.id, "".into()); copy_count];
        let (body, id) = (
            SharedBody { head: head.into(), tail: "".into() },
            federation.cluster().federation().id,
        );
        SubmitMany::sign(sender.id, first_key, body, copies, 1, id, &sender.device_key)
    };
    let mut socket = RawSocket::log_in(federation.get_relay(0), &alice).await.unwrap();
    let mut submit_copies = async |request| {
        let request = Request::Account(AccountRequest::SubmitMany(Box::new(request)));
        let response = socket.send_request(request).await.map_err(|error| error.code)?;
        let results = response.into_saved_many().unwrap().into_iter();
        Ok(Vec::from_iter(results.map(|result| result.map(drop).map_err(|error| error.code))))
    };
    let mut modified = sign_copies(&alice, 40, "text".into());
    modified.copies[39].part = "modified".into();
    for (request, expected) in [
        (sign_copies(&alice, 1025, "text".into()), ErrorCode::TooLarge),
        (sign_copies(&alice, 2, "x".repeat(65_537)), ErrorCode::TooLarge),
        (sign_copies(&alice, 0, "text".into()), ErrorCode::InvalidRequest),
        (sign_copies(&bob, 2, "text".into()), ErrorCode::Unauthorized),
        (modified, ErrorCode::InvalidSignature),
    ] {
        assert_eq!(submit_copies(request).await, Err(expected));
    }
    assert_eq!(submit_copies(sign_copies(&alice, 1, "first".into())).await, Ok(vec![Ok(())]));
    let results = submit_copies(sign_copies(&alice, 2, "second".into())).await;
    assert_eq!(results, Ok(vec![Err(ErrorCode::KeyConflict), Ok(())]));
    alice.wait_for_resolution(first_key.add_offset(1)).await;
    assert_eq!(bob.read_texts().await, ["first", "second"]);
}
