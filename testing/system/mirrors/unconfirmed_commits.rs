//! Starts with commits that no mirror has.

use vireo_faults::{ActiveFault, Fault, Target, flip_bit_in_pattern};
use vireo_storage::{Store, StoreConfig};

use super::{MessageLog, fetch_status, find_mirror};
use crate::support::{TIMEOUT, TestFederation, stop_node, wait_until};

#[tokio::test]
async fn start_sends_only_the_missing_commits_although_a_checkpoint_covers_them() {
    let federation = TestFederation::start(2).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    find_mirror(&federation).await;
    let outage = crash_with_unconfirmed_message(&federation, 1000).await;
    // A start that waits for its mirror writes this checkpoint after 30 s.
    let store = Store::open(&node.data_directory, &StoreConfig::default()).unwrap();
    drop(store.into_database().unwrap());
    federation.remove_fault(outage).await.unwrap();
    node.start().unwrap();
    messages.assert_complete().await;
    assert!(!node.read_log_tail().contains("copying its store"));
    find_mirror(&federation).await;
    messages.assert_survives_erasure(&federation).await;
}

#[tokio::test]
async fn first_start_repairs_a_damaged_store_whose_log_is_ahead_of_the_mirror() {
    let federation = TestFederation::start(2).await;
    let (node, mut messages) = (federation.get_node(0), MessageLog::create(&federation).await);
    stop_node(node).await;
    node.start().unwrap();
    find_mirror(&federation).await;
    let outage = crash_with_unconfirmed_message(&federation, 1000).await;
    // Every start reads the row that names the store's relay.
    let tables = node.data_directory.join("tables-0/records/tables");
    assert!(flip_bit_in_pattern(&tables, &federation.get_relay(0).id.0).unwrap() > 0);
    federation.remove_fault(outage).await.unwrap();
    node.start().unwrap();
    node.wait_until_ready(TIMEOUT).await.unwrap();
    messages.assert_complete().await;
    assert!(!fetch_status(node).await.unwrap().is_damaged);
}

/// Kills every node, after relay 0 has logged a message of `length` bytes that no mirror has.
pub(super) async fn crash_with_unconfirmed_message(
    federation: &TestFederation,
    length: usize,
) -> ActiveFault {
    let (node, account) = (federation.get_node(0), federation.create_account(0).await);
    account.deliver_text(account.id, "confirmed").await;
    let relays = (1..federation.cluster().relays().len()).map(Target::Relay);
    let targets = Vec::from_iter([Target::Directory].into_iter().chain(relays));
    let outage = federation.inject_fault(Fault::ProcessKill, &targets).await.unwrap();
    let text = "u".repeat(length);
    let is_logged = async || {
        node.data_directory.join("log").read_dir().unwrap().any(|entry| {
            let content = std::fs::read(entry.unwrap().path()).unwrap_or_default();
            content.windows(32).any(|bytes| bytes == [b'u'; 32])
        })
    };
    tokio::select! {
        _ = account.send_text(account.id, &text) => panic!("the message is saved without a mirror"),
        () = wait_until(is_logged) => node.kill().await.unwrap(),
    }
    outage
}
