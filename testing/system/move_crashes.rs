//! SIGKILL and power loss of each party at each step of a move.
//!
//! Network faults hold the move at the step. The requesting device always disconnects after its
//! first request, and repeats the request only after the crash.

use std::time::Duration;

use vireo_faults::{ActiveFault, Fault, Target};
use vireo_protocol::{ErrorCode, MessageStatus, Request};

use crate::support::{
    RawSocket, TIMEOUT, TestAccount, TestFederation, generate_texts, run_cases, wait_until,
};

const SOURCE: usize = 0;
const PEER: usize = 1;
/// In site 3, which no directory node shares.
const DESTINATION: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Step {
    Requested,
    PreCopied,
    Fenced,
    Imported,
    Committed,
    Activated,
}

/// Starts the move of `account`, and returns the faults that hold it at `step`.
async fn advance_move(
    federation: &TestFederation,
    account: &TestAccount,
    step: Step,
) -> Vec<ActiveFault> {
    federation.wait_for_descriptors().await;
    let fault = if step == Step::Requested { Fault::Partition } else { Fault::LookupOutage };
    let source_fault = federation.inject_relay_fault(fault, SOURCE).await;
    let destination = federation.get_relay(DESTINATION);
    let request = Request::Place { placement: account.sign_move(destination.id), invite: None };
    RawSocket::connect(destination).await.send_request(request).await.unwrap();
    if step == Step::Requested {
        return vec![source_fault];
    }
    federation.wait_for_rule(SOURCE, "chunk_pre_copied").await;
    if step == Step::PreCopied {
        return vec![source_fault];
    }

    let destination_fault = federation.inject_relay_fault(Fault::LookupOutage, DESTINATION).await;
    // The delay leaves time to isolate the destination before it gets the release or the commit.
    let mut round_trips = vec![vec![Duration::ZERO; 4]; 4];
    round_trips.iter_mut().for_each(|row| row[DESTINATION] = Duration::from_millis(500));
    federation.set_round_trips(&round_trips, Duration::ZERO).unwrap();
    federation.remove_fault(source_fault).await.unwrap();
    federation.wait_for_rule(SOURCE, "fenced").await;
    if step == Step::Fenced {
        return vec![
            destination_fault,
            federation.inject_relay_fault(Fault::Partition, DESTINATION).await,
        ];
    }
    federation.wait_for_rule(DESTINATION, "imported").await;
    if step == Step::Imported {
        return vec![destination_fault];
    }

    let source_fault = federation.inject_relay_fault(Fault::Partition, SOURCE).await;
    federation.remove_fault(destination_fault).await.unwrap();
    wait_until(async || matches!(federation.client.look_up_route(account.id).await, Ok(Some(route)) if route.version == 2)).await;
    if step == Step::Committed {
        return vec![
            source_fault,
            federation.inject_relay_fault(Fault::Partition, DESTINATION).await,
        ];
    }
    account.move_to(destination.id).await.unwrap();
    vec![source_fault]
}

async fn crash_during_move(step: Step, party: Target, fault: Fault) {
    let federation = TestFederation::start(4).await;
    let (alice, bob) =
        (federation.create_account(PEER).await, federation.create_account(SOURCE).await);
    let requester = bob.add_device().await;
    let texts = generate_texts("message", 41);
    let (_, keys) = tokio::join!(
        alice.send_texts(bob.id, &texts[..20]),
        bob.send_texts(alice.id, &texts[..20])
    );

    let holding_faults = advance_move(&federation, &requester, step).await;
    alice.send_texts(bob.id, &texts[20..40]).await;
    let crash_party = async {
        let crash = federation.inject_fault(fault, &[party]).await.unwrap();
        federation.set_round_trips(&[], Duration::ZERO).unwrap();
        for active in holding_faults.into_iter().chain([crash]) {
            federation.remove_fault(active).await.unwrap();
        }
    };
    tokio::join!(bob.send_texts(alice.id, &texts[20..40]), crash_party);

    let destination = federation.get_relay(DESTINATION).id;
    assert_eq!(bob.move_to(destination).await.unwrap().version, 2);
    tokio::join!(alice.deliver_text(bob.id, &texts[40]), bob.deliver_text(alice.id, &texts[40]));
    assert_eq!(
        bob.submit_text(alice.id, Some(keys[0]), &texts[0]).await.unwrap().status,
        MessageStatus::Delivered
    );
    assert_eq!(bob.read_texts().await, texts, "after {fault:?}");
    assert_eq!(alice.read_texts().await, texts, "after {fault:?}");
    federation.get_node(SOURCE).wait_until_ready(TIMEOUT).await.unwrap();
    assert_eq!(federation.list_serving_relays(&bob).await, [destination]);
    federation.check_health().await.unwrap();
}

macro_rules! define_tests {
    ($($module:ident: $step:ident),*) => {$(
        mod $module {
            use super::*;
            define_tests!(source, $step, Target::Relay(SOURCE));
            define_tests!(destination, $step, Target::Relay(DESTINATION));
            define_tests!(peer, $step, Target::Relay(PEER));
            define_tests!(directory, $step, Target::Directory);
        }
    )*};
    ($name:ident, $step:ident, $party:expr) => {
        #[test]
        fn $name() {
            let crash_with = async |fault| crash_during_move(Step::$step, $party, fault).await;
            run_cases([Fault::ProcessKill, Fault::PowerLoss], crash_with);
        }
    };
}

define_tests!(requested: Requested, pre_copied: PreCopied, fenced: Fenced);
define_tests!(imported: Imported, committed: Committed, activated: Activated);

#[tokio::test]
async fn collection_without_the_directory_keeps_an_import() {
    let federation = TestFederation::start_with(4, |spec| {
        spec.cluster.delivery_window = Duration::from_secs(10)
    })
    .await;
    let (alice, bob) =
        (federation.create_account(DESTINATION).await, federation.create_account(SOURCE).await);
    let key = bob.deliver_text(bob.id, "imported").await;
    let holding_faults = advance_move(&federation, &bob, Step::Committed).await;
    alice.deliver_text(alice.id, "collected").await;
    federation.wait_for_rule(DESTINATION, "key_collected").await;
    federation.set_round_trips(&[], Duration::ZERO).unwrap();
    for active in holding_faults {
        federation.remove_fault(active).await.unwrap();
    }

    federation.wait_for_rule(SOURCE, "moved_out").await;
    match bob.submit_text(bob.id, Some(key), "imported").await {
        Ok(saved) => assert_eq!(saved.status, MessageStatus::Delivered),
        Err(error) => assert!(error.is_refusal(ErrorCode::KeyTooOld), "{error}"),
    }
    bob.deliver_text(bob.id, "next").await;
    assert_eq!(bob.read_texts().await, ["imported", "next"]);
}
