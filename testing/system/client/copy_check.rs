//! A search for the evidence of a restore that does not finish leaves no forgotten idempotency key `expired`.

use vireo_client::{Client, Draft, EntryKind, MessageStatus};
use vireo_faults::flip_bit_in_pattern;
use vireo_protocol::{Cursor, Event, ReadTimeline};

use super::devices::link_device;
use super::interruptions::query_profile;
use super::outcomes::{BLOCKED, send_draft};
use super::restored_sender::flush_own_notices;
use super::{read_entries, send_text};
use crate::support::{TestFederation, apply_timeout, stop_node, wait_until};

fn create_draft(bob: &Client) -> Draft {
    Draft::new(bob.account(), "text").with_key("key")
}

/// Creates the profile `backup` of the only device `phone`, which then delivers `create_draft` and is blocked.
async fn create_outdated_backup(federation: &TestFederation) -> (Client, Client) {
    let (phone, bob) =
        tokio::join!(federation.create_client("phone", 0), federation.create_client("bob", 1));
    federation.back_up_profile("phone", "backup");
    assert_eq!(send_draft(&phone, create_draft(&bob)).await, MessageStatus::Delivered);
    bob.set_blocked(phone.account(), true).await.unwrap();
    (phone, bob)
}

/// Closes `phone` and imports its key. Returns once the timeline has the report of the highest key.
async fn import_second_device(federation: &TestFederation, phone: Client) -> Client {
    let export = phone.export_key("secret").await.unwrap();
    phone.close().await.unwrap();
    let import = Client::import_key(federation.get_profile_path("laptop"), &export, "secret");
    let laptop = apply_timeout(import).await.unwrap();
    flush_own_notices(&laptop).await;
    laptop
}

/// Runs `action` on `backup` while its check cannot store a result. Returns the next process's client.
async fn interrupt_check(federation: &TestFederation, action: impl AsyncFnOnce(&Client)) -> Client {
    let sql = "CREATE TRIGGER fail BEFORE INSERT ON properties
               WHEN new.name = 'complete_idempotency_keys' BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile("backup", sql);
    let phone = federation.open_client("backup").await;
    let sql = "SELECT count(*) FROM properties WHERE name = 'keys_at_addition'";
    wait_until(async || query_profile(federation, "backup", sql)).await;
    action(&phone).await;
    federation.back_up_profile("backup", "interrupted");
    drop(phone);
    federation.edit_profile("interrupted", "DROP TRIGGER fail");
    federation.open_client("interrupted").await
}

#[tokio::test]
async fn forgotten_idempotency_key_is_detected_after_an_interrupted_check() {
    let federation = TestFederation::start(2).await;
    let (phone, bob) = create_outdated_backup(&federation).await;
    import_second_device(&federation, phone).await;
    let phone = interrupt_check(&federation, async |_| {}).await;
    assert_eq!(send_draft(&phone, create_draft(&bob)).await, MessageStatus::Unknown);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn forgotten_idempotency_key_is_detected_after_an_interrupted_check_of_a_gap() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[0].config_overrides =
            toml::toml! { limits.max_timeline_bytes = 200_000 };
    })
    .await;
    let (phone, bob) = create_outdated_backup(&federation).await;
    let laptop = import_second_device(&federation, phone).await;
    for _ in 0..5 {
        read_entries(&laptop).await;
        let status = send_text(&bob, laptop.account(), &"x".repeat(60_000)).await;
        assert_eq!(status, MessageStatus::Delivered);
    }
    drop(laptop);
    let read_gap = async |phone: &Client| {
        assert_eq!(read_entries(phone).await[0], EntryKind::Dropped { first_position: 1 });
    };
    let phone = interrupt_check(&federation, read_gap).await;
    assert_eq!(send_draft(&phone, create_draft(&bob)).await, MessageStatus::Unknown, "known issue");
}

#[tokio::test]
async fn forgotten_idempotency_key_is_not_expired_if_the_timeline_is_damaged() {
    let federation = TestFederation::start_without_mirrors(2).await;
    let (phone, bob) = create_outdated_backup(&federation).await;
    // Each exceeds a storage block. Together they stay below the limit of the search.
    for _ in 0..3 {
        let status = send_text(&bob, phone.account(), &"x".repeat(70_000)).await;
        assert_eq!(status, MessageStatus::Delivered);
    }
    import_second_device(&federation, phone).await;
    let after = Cursor { incarnation: 1, position: 1 };
    let read = ReadTimeline { after, limit: 1, archived: false };
    let page = apply_timeout(federation.start_device_session("phone").read_timeline(read)).await;
    let Event::Message(envelope) = page.unwrap().entries.remove(0).event else {
        panic!("expected a message at position 2");
    };
    let node = federation.get_node(0);
    stop_node(node).await;
    let pattern = &envelope.message.ciphertext[30_000..31_000];
    assert!(flip_bit_in_pattern(&node.data_directory, pattern).unwrap() > 0);
    node.start().unwrap();

    let phone = federation.open_client("backup").await;
    assert_eq!(send_draft(&phone, create_draft(&bob)).await, MessageStatus::Unknown);
}

/// A later search would exceed its limit, and assume a restore.
#[tokio::test]
async fn former_only_device_keeps_its_idempotency_keys_after_a_finished_check() {
    for is_running in [false, true] {
        let federation = TestFederation::start(2).await;
        let (phone, bob) = create_outdated_backup(&federation).await;
        let phone = if is_running {
            link_device(&federation, &phone, "laptop", false).await;
            apply_timeout(phone.synchronize()).await.unwrap();
            phone
        } else {
            import_second_device(&federation, phone).await;
            federation.open_client("phone").await
        };
        flush_own_notices(&phone).await;
        let account = phone.account();
        // `close` would scan the report, which also ends the search of later processes.
        drop(phone);
        for _ in 0..3 {
            assert_eq!(
                send_text(&bob, account, &"x".repeat(90_000)).await,
                MessageStatus::Delivered
            );
        }
        let phone = federation.open_client("phone").await;
        let status = send_draft(&phone, create_draft(&bob).with_key("new key")).await;
        assert_eq!(status, BLOCKED, "is_running is {is_running}");
    }
}
