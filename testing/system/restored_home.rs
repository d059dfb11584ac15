//! A relay restored from a backup neither reissues a claimed prekey nor acts as a former home.

use std::time::Duration;

use vireo_client::{Client, Draft, EntryKind, MessageStatus};
use vireo_faults::copy_directory;

use crate::support::{TIMEOUT, TestFederation, apply_timeout};

/// Backs up relay 0, runs `changes`, restores the backup and asserts that the relay refuses to start.
async fn roll_back_relay(federation: &TestFederation, changes: impl Future<Output = ()>) {
    let (node, backup_directory) =
        (federation.get_node(0), federation.root_directory().join("backup"));
    node.kill().await.unwrap();
    copy_directory(&node.data_directory, &backup_directory).unwrap();
    node.start().unwrap();
    apply_timeout(changes).await;
    node.kill().await.unwrap();
    copy_directory(&backup_directory, &node.data_directory).unwrap();
    node.start().unwrap();
    assert!(!node.wait_for_exit(TIMEOUT).await.unwrap().success());
    assert!(node.read_log_tail().contains("rollback detected"));
}

async fn assert_message_decrypts(sender: &Client, recipient: &Client, text: &'static str) {
    let key = sender.send(Draft::new(recipient.account(), text)).await.unwrap().key;
    assert_eq!(sender.wait_for_outcome(key).await.unwrap(), MessageStatus::Delivered);
    recipient.synchronize().await.unwrap();
    let kind = recipient.read_history(None).await.unwrap().pop().unwrap().kind;
    assert!(matches!(&kind, EntryKind::Message { content, .. } if content == text), "{kind:?}");
}

#[tokio::test]
async fn new_session_decrypts_after_a_restore_has_undone_a_prekey_claim() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.lease_period = Duration::from_secs(10);
        spec.cluster.disable_mirrors();
    })
    .await;
    let bob = federation.create_client("bob", 0).await;
    let (alice, carol) =
        (federation.create_client("alice", 1).await, federation.create_client("carol", 1).await);
    roll_back_relay(&federation, assert_message_decrypts(&alice, &bob, "first session")).await;

    apply_timeout(bob.recover_at(&federation.get_relay(1).url, None, &|_| {})).await.unwrap();
    apply_timeout(assert_message_decrypts(&carol, &bob, "second session")).await;
}

#[tokio::test]
async fn relay_restored_to_before_a_move_does_not_act_as_the_home() {
    let federation = TestFederation::start_without_mirrors(3).await;
    let (alice, bob) = (federation.create_account(2).await, federation.create_account(0).await);
    alice.deliver_text(bob.id, "before").await;
    roll_back_relay(&federation, async {
        assert_eq!(bob.move_to(federation.get_relay(1).id).await.unwrap().version, 2)
    })
    .await;

    alice.deliver_text(bob.id, "after").await;
    assert_eq!(bob.read_texts().await, ["before", "after"]);
}
