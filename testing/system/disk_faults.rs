//! A disk that fails or returns damaged data never causes a false acknowledgement or a wrong answer.

use std::time::Duration;

use futures_util::future::join_all;
use rand::{
    SeedableRng,
    distr::{Alphanumeric, SampleString},
    rngs::StdRng,
};
use vireo_faults::{Fault, Target, flip_bit_in_pattern};
use vireo_protocol::{ErrorCode, MessageStatus};

use crate::support::{TIMEOUT, TestAccount, TestFederation, stop_node, wait_until};

async fn fail_disks_of_both_homes(fault: Fault, expected_log_text: &str) {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    alice.deliver_text(bob.id, "before").await;
    let wait_for_failure = async |relay_index| {
        let node = federation.get_node(relay_index);
        wait_until(async || node.read_log_tail().contains(expected_log_text)).await;
        if fault == Fault::FsyncFailure {
            assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
        } else {
            // The node waits for free space. A false acknowledgement would arrive in this time.
            assert!(node.wait_for_exit(Duration::from_secs(2)).await.is_err());
        }
    };

    let active = federation.inject_relay_fault(fault, 1).await;
    let key = alice.send_text(bob.id, "recipient fails").await;
    wait_for_failure(1).await;
    assert_eq!(alice.get_status(key).await, MessageStatus::Pending);
    federation.remove_fault(active).await.unwrap();
    assert_eq!(alice.wait_for_resolution(key).await, MessageStatus::Delivered);

    let active = federation.inject_relay_fault(fault, 0).await;
    let submission = tokio::spawn(alice.submit_text(bob.id, None, "sender fails"));
    wait_for_failure(0).await;
    assert!(!submission.is_finished(), "the relay answered although its disk failed");
    federation.remove_fault(active).await.unwrap();
    submission.await.unwrap().unwrap();

    alice.deliver_text(bob.id, "after").await;
    assert_eq!(bob.read_texts().await, ["before", "recipient fails", "sender fails", "after"]);
}

#[tokio::test]
async fn full_disk_acknowledges_nothing_and_the_retry_delivers_once() {
    fail_disks_of_both_homes(Fault::DiskFull, "No space left").await;
}

#[tokio::test]
async fn failed_fsync_acknowledges_nothing_and_the_retry_delivers_once() {
    fail_disks_of_both_homes(Fault::FsyncFailure, "Input/output error").await;
}

#[tokio::test]
async fn crash_during_a_disk_fault_is_reported_instead_of_restarted() {
    let federation = TestFederation::start(2).await;
    for (relay_index, fault) in [Fault::DiskFull, Fault::FsyncFailure].into_iter().enumerate() {
        // The pause keeps the node from exiting by itself.
        let pause = federation.inject_relay_fault(Fault::ProcessPause, relay_index).await;
        let active = federation.inject_relay_fault(fault, relay_index).await;
        let node = federation.get_node(relay_index);
        node.kill().await.unwrap();
        federation.remove_fault(active).await.unwrap();
        let error = federation.remove_fault(pause).await.unwrap_err().to_string();
        assert!(error.contains("ended unexpectedly with signal: 9"), "{error}");
        node.start().unwrap();
    }
}

#[tokio::test]
async fn relay_stops_taking_input_when_replies_accumulate_behind_a_stalled_write() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_account(0).await;
    for text in generate_large_texts(6) {
        alice.deliver_text(alice.id, &text).await;
    }
    let mut readers = Vec::new();
    for _ in 0..40 {
        let (account_key, device_key) = (alice.account_key.clone(), alice.device_key.clone());
        readers.push(
            TestAccount::log_in(&federation.client, account_key, device_key, alice.route()).await,
        );
    }
    let fault = federation.inject_relay_fault(Fault::DiskFull, 0).await;
    wait_until(async || federation.get_node(0).read_log_tail().contains("No space left")).await;

    // Each page has 600 kB. The rule counter shows whether the submit that follows it was handled.
    let (mut reads, mut submits) = (Vec::new(), Vec::new());
    loop {
        let reader = readers.pop().expect("the relay holds 24 MB of replies and still takes input");
        let saved_count = federation.get_rule_count(0, "submit_saved").await;
        reads.push(tokio::spawn(async move { reader.read_page(0).await }));
        submits.push(alice.submit_text(alice.id, None, "held"));
        let handled =
            wait_until(async || federation.get_rule_count(0, "submit_saved").await > saved_count);
        if tokio::time::timeout(Duration::from_secs(1), handled).await.is_err() {
            break;
        }
    }
    federation.remove_fault(fault).await.unwrap();
    assert!(join_all(submits).await.iter().all(Result::is_ok));
    for page in join_all(reads).await {
        assert_eq!(page.unwrap().unwrap().entries.len(), 6);
    }
}

/// Returns random texts, each larger than a storage block, so that damage to one spares the others.
pub(crate) fn generate_large_texts(count: usize) -> Vec<String> {
    let mut random = StdRng::seed_from_u64(1);
    (0..count).map(|_| Alphanumeric.sample_string(&mut random, 100_000)).collect()
}

#[tokio::test]
async fn flipped_bit_in_a_stored_message_is_reported_and_does_not_affect_the_others() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (alice, bob) = (federation.create_account(0).await, federation.create_account(1).await);
    let texts = generate_large_texts(7);
    for text in &texts {
        alice.deliver_text(bob.id, text).await;
    }
    let timeline = bob.read_timeline().await;
    let node = federation.get_node(1);
    stop_node(node).await;
    assert!(
        flip_bit_in_pattern(&node.data_directory, &texts[3].as_bytes()[50_000..51_000]).unwrap()
            > 0
    );
    node.start().unwrap();

    assert!(bob.read_page(3).await.unwrap_err().is_refusal(ErrorCode::DataDamaged));
    assert!(
        bob.move_to(federation.get_relay(0).id)
            .await
            .unwrap_err()
            .is_refusal(ErrorCode::DataDamaged)
    );
    assert_eq!(bob.read_page(4).await.unwrap().entries, timeline[4..]);
    assert_eq!(bob.read_page(0).await.unwrap().entries.first(), timeline.first());
    assert_eq!(bob.read_page(2).await.unwrap().entries, timeline[2..3]);
    bob.deliver_text(alice.id, "still served").await;

    // A subscription waits at the damaged entry, on a connection that stays usable.
    let mut state = bob.session.state().clone();
    let login = state.borrow().login.clone().unwrap();
    let _pushes = bob.session.subscribe(vireo_protocol::Cursor { incarnation: 1, position: 3 }, 1);
    let refusal = state.wait_for(|state| {
        state.last_error.as_ref().is_some_and(|error| error.is_refusal(ErrorCode::DataDamaged))
    });
    drop(tokio::time::timeout(TIMEOUT, refusal).await.unwrap());
    bob.deliver_text(alice.id, "on the same connection").await;
    assert!(std::sync::Arc::ptr_eq(&login, &bob.session.wait_for_login().await.unwrap()));
}

#[tokio::test]
async fn move_waits_for_the_repair_of_a_flipped_bit_from_the_mirror() {
    let federation = TestFederation::start(2).await;
    let (alice, texts) = (federation.create_account(0).await, generate_large_texts(1));
    alice.deliver_text(alice.id, &texts[0]).await;
    federation.wait_for_descriptors().await;
    let (node, pattern) = (federation.get_node(0), &texts[0].as_bytes()[50_000..51_000]);
    stop_node(node).await;
    assert!(flip_bit_in_pattern(&node.data_directory, pattern).unwrap() > 0);
    // No device repeats the request, and the destination pulls as soon as the home serves.
    let destination = federation.get_relay(1);
    let request =
        vireo_protocol::Request::Place { placement: alice.sign_move(destination.id), invite: None };
    crate::support::RawSocket::connect(destination).await.send_request(request).await.unwrap();
    node.start().unwrap();
    wait_until(async || federation.look_up_route(alice.id).await.unwrap().home == destination.id)
        .await;
    assert!(alice.read_texts().await == texts);
}

#[tokio::test]
async fn flipped_bit_in_the_log_stops_the_relay_instead_of_truncating_it() {
    let federation = TestFederation::start_without_mirrors(1).await;
    let alice = federation.create_account(0).await;
    alice.deliver_text(alice.id, &"marker in the log ".repeat(4)).await;
    let node = federation.get_node(0);
    node.kill().await.unwrap();
    assert!(flip_bit_in_pattern(&node.data_directory, b"marker in the log").unwrap() > 0);
    node.start().unwrap();

    assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(node.read_log_tail().contains("checksum mismatch"));
}

#[tokio::test]
async fn directory_keeps_every_route_through_faults_of_its_leader() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_account(0).await;
    let faults = [
        Fault::ProcessKill,
        Fault::ProcessPause,
        Fault::PowerLoss,
        Fault::Partition,
        Fault::OutboundPartition,
        Fault::SlowDisk { sync_delay: Duration::from_millis(200) },
        Fault::DiskFull,
        Fault::FsyncFailure,
        Fault::DiskErase,
    ];
    for (index, fault) in faults.into_iter().enumerate() {
        eprintln!("injecting {fault:?}");
        let active = federation.inject_fault(fault, &[Target::DirectoryLeader]).await.unwrap();
        let route = alice.move_to(federation.get_relay(1 - index % 2).id).await.unwrap();
        federation.remove_fault(active).await.unwrap();
        for node in federation.cluster().directory_nodes() {
            node.wait_until_ready(TIMEOUT).await.unwrap();
        }
        assert_eq!(federation.look_up_route(alice.id).await, Some(route));
    }
}

#[tokio::test]
async fn random_bit_flip_in_a_relay_or_directory_node_never_returns_incorrect_data() {
    let federation = TestFederation::start_without_mirrors(8).await;
    let texts = generate_large_texts(3);
    let directory_flip = federation
        .inject_fault(Fault::BitFlip { seed: 0 }, &[Target::DirectoryLeader])
        .await
        .unwrap();
    federation.remove_fault(directory_flip).await.unwrap();
    let mut report_count = 0;
    for relay_index in 0..8 {
        let (account, node) =
            (federation.create_account(relay_index).await, federation.get_node(relay_index));
        let keys = account.send_texts(account.id, &texts).await;
        account.wait_for_resolution(keys[2]).await;
        let timeline = account.read_timeline().await;
        if relay_index % 2 == 0 {
            // A graceful stop moves the data from the log to the tables.
            stop_node(node).await;
            node.start().unwrap();
        }
        let flip = federation
            .inject_relay_fault(Fault::BitFlip { seed: relay_index as u64 }, relay_index)
            .await;
        federation.remove_fault(flip).await.unwrap();

        let read_entries = async {
            for (position, entry) in timeline.iter().enumerate() {
                match account.read_page(position as u64).await {
                    Ok(page) => assert_eq!(page.entries.first(), Some(entry)),
                    Err(error) if error.is_refusal(ErrorCode::DataDamaged) => return 1,
                    Err(error) => panic!("{error}"),
                }
            }
            0
        };
        report_count += tokio::select! {
            count = read_entries => count,
            status = node.wait_for_exit(TIMEOUT) => {
                assert_eq!(status.unwrap().code(), Some(1), "expected an error report, not a panic");
                1
            }
        };
    }
    assert!(report_count > 0, "no flip hit live data");
}

#[tokio::test]
async fn random_bit_flip_in_a_mirrored_relay_is_repaired_and_never_returns_incorrect_data() {
    let federation = TestFederation::start(4).await;
    let (texts, mut repair_count) = (generate_large_texts(3), 0);
    for relay_index in 0..4 {
        let (account, node) =
            (federation.create_account(relay_index).await, federation.get_node(relay_index));
        let keys = account.send_texts(account.id, &texts).await;
        account.wait_for_resolution(keys[2]).await;
        let timeline = account.read_timeline().await;
        if relay_index % 2 == 0 {
            stop_node(node).await;
            node.start().unwrap();
        }
        let fault = Fault::BitFlip { seed: relay_index as u64 };
        let flip = federation.inject_relay_fault(fault, relay_index).await;
        let log_offset = std::fs::read_to_string(node.log_path()).unwrap().len();
        federation.remove_fault(flip).await.unwrap();
        for (position, entry) in timeline.iter().enumerate() {
            wait_until(async || match account.read_page(position as u64).await {
                Err(error) if error.is_refusal(ErrorCode::DataDamaged) => false,
                result => {
                    assert_eq!(result.unwrap().entries.first(), Some(entry));
                    true
                }
            })
            .await;
        }
        let log = std::fs::read_to_string(node.log_path()).unwrap();
        repair_count += usize::from(log[log_offset..].contains("restoring from the mirror"));
    }
    assert!(repair_count > 0, "no flip hit live data");
}
