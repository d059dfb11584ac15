//! Each device reads by itself what a recovery has left at the former home.

use vireo_client::{Client, Cursor, Entry, EntryKind, RepairFailure};
use vireo_faults::{ActiveFault, Fault};

use super::devices::link_device;
use super::repair::wait_for_texts;
use super::restored_sender::flush_own_notices;
use super::{assert_conversation, read_texts, send_text};
use crate::support::{TestAccount, TestFederation, apply_timeout, wait_until};

/// Starts relays that keep serving while another is down.
pub(super) async fn start_federation(relay_count: usize) -> TestFederation {
    TestFederation::start_with(relay_count, |spec| spec.cluster.disable_mirrors()).await
}

async fn recover_account(federation: &TestFederation, client: &Client, relay_index: usize) {
    let url = &federation.get_relay(relay_index).url;
    assert!(apply_timeout(client.recover_at(url, None, &drop)).await.unwrap().incarnation > 1);
}

/// Returns the only stored entry with `text`.
async fn find_message(client: &Client, text: &str) -> Entry {
    let mut entries = client.read_history(None).await.unwrap();
    entries.retain(
        |entry| matches!(&entry.kind, EntryKind::Message { content, .. } if content == text),
    );
    assert_eq!(entries.len(), 1, "{entries:?}");
    entries.remove(0)
}

#[tokio::test]
async fn every_device_reads_the_archive_and_keeps_the_order_unless_the_former_home_is_down() {
    let federation = start_federation(2).await;
    let phone = federation.create_client("phone", 1).await;
    for name in ["laptop", "tablet"] {
        let device = link_device(&federation, &phone, name, false).await;
        apply_timeout(device.synchronize()).await.unwrap();
        device.close().await.unwrap();
    }
    let alice = federation.create_client("alice", 0).await;
    send_text(&alice, phone.account(), "before").await;
    // This sender stays offline, so only the archive has its message.
    send_text(&federation.create_client("dave", 0).await, phone.account(), "unread").await;
    let route = apply_timeout(phone.recover_at(&federation.get_relay(0).url, None, &drop)).await;
    assert_eq!(route.unwrap().incarnation, 2);
    let entries = phone.read_history(None).await.unwrap();
    assert!(entries.iter().any(|entry| matches!(entry.kind, EntryKind::Message { .. })));

    send_text(&alice, phone.account(), "after").await;
    drop(alice);
    for device in [phone, federation.open_client("laptop").await] {
        assert_eq!(read_texts(&device).await, ["before", "unread", "after"]);
    }

    federation.back_up_profile("tablet", "backup");
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let tablet = federation.open_client("tablet").await;
    assert_eq!(read_texts(&tablet).await, ["after"]);
    federation.remove_fault(outage).await.unwrap();
    wait_until(async || read_texts(&tablet).await == ["after", "before", "unread"]).await;

    // The device's readers have passed the archive's cursors.
    drop(tablet);
    let restored = federation.open_client("backup").await;
    let cursor = restored.get_history_cursor().await.unwrap();
    apply_timeout(restored.synchronize()).await.unwrap();
    assert_eq!(restored.read_history(Some(cursor)).await.unwrap()[0].kind, EntryKind::Reset);
}

#[tokio::test]
async fn device_that_missed_a_move_and_a_recovery_reads_each_archive() {
    let federation = start_federation(2).await;
    let phone = federation.create_client("phone", 0).await;
    for name in ["laptop", "tablet"] {
        link_device(&federation, &phone, name, false).await;
    }
    federation.move_client(&phone, 1).await;
    // This sender stays offline, so only the archive has its message.
    send_text(&federation.create_client("alice", 0).await, phone.account(), "first").await;
    recover_account(&federation, &phone, 0).await;
    send_text(&phone, phone.account(), "note").await;
    assert_eq!(read_texts(&federation.open_client("laptop").await).await, ["first", "note"]);

    federation.move_client(&phone, 1).await;
    recover_account(&federation, &phone, 0).await;
    // The second archive names the first.
    wait_for_texts(&federation.open_client("tablet").await, &["first", "note"]).await;
}

#[tokio::test]
async fn profile_that_is_restored_after_two_recoveries_repeats_no_message_at_a_new_cursor() {
    let federation = start_federation(2).await;
    let phone = federation.create_client("phone", 0).await;
    link_device(&federation, &phone, "laptop", false).await;
    federation.back_up_profile("laptop", "backup");
    federation.move_client(&phone, 1).await;
    // This sender stays offline, so only the archive has its message.
    send_text(&federation.create_client("alice", 0).await, phone.account(), "text").await;
    let find_message_cursor = async |name| {
        let device = federation.open_client(name).await;
        wait_until(async || read_texts(&device).await.contains(&"text".to_owned())).await;
        find_message(&device, "text").await.cursor
    };
    let cursor = find_message_cursor("laptop").await;
    for relay_index in [0, 1] {
        recover_account(&federation, &phone, relay_index).await;
        flush_own_notices(&phone).await;
    }
    assert_eq!(find_message_cursor("backup").await, cursor);
}

#[tokio::test]
async fn profile_of_a_release_without_a_stored_route_reads_the_archive() {
    let federation = start_federation(2).await;
    let phone = federation.create_client("phone", 1).await;
    send_text(&federation.create_client("alice", 0).await, phone.account(), "unread").await;
    // A copy gets no notice of its own device, like a device whose account an earlier release recovers.
    federation.back_up_profile("phone", "upgraded");
    federation.edit_profile("upgraded", "DELETE FROM properties WHERE name = 'committed_route'");
    recover_account(&federation, &phone, 0).await;
    drop(phone);
    wait_for_texts(&federation.open_client("upgraded").await, &["unread"]).await;
}

#[tokio::test]
async fn restored_profile_reads_only_the_part_of_the_archive_that_its_device_has_not_shown() {
    let federation = start_federation(2).await;
    let phone = federation.create_client("phone", 1).await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    federation.back_up_profile("laptop", "backup");
    let alice = federation.create_client("alice", 0).await;
    assert_conversation(&alice, &laptop, "read").await;
    let read_entry = find_message(&laptop, "read").await;
    drop(laptop);
    send_text(&alice, phone.account(), "resent").await;
    drop(alice);
    send_text(&federation.create_client("dave", 0).await, phone.account(), "unread").await;
    recover_account(&federation, &phone, 0).await;
    drop(phone);

    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    let (alice, laptop) =
        (federation.open_client("alice").await, federation.open_client("laptop").await);
    let timeline = alice.stream_timeline(None);
    send_text(&laptop, alice.account(), "reveals the recovery").await;
    wait_for_texts(&laptop, &["read", "resent"]).await;
    apply_timeout(laptop.synchronize()).await.unwrap();
    drop((timeline, alice, laptop));

    federation.remove_fault(outage).await.unwrap();
    let restored = federation.open_client("backup").await;
    wait_until(async || read_texts(&restored).await.contains(&"unread".to_owned())).await;
    flush_own_notices(&restored).await;
    wait_for_texts(&restored, &["read", "resent", "unread", "follows the notices"]).await;
    assert_eq!(find_message(&restored, "read").await, read_entry);
}

/// Leaves "first" and "second" in two archives. Returns the laptop, which has read the new timeline
/// while both former homes were down, and their outages.
async fn start_laptop_without_archives(federation: &TestFederation) -> (Client, [ActiveFault; 2]) {
    let phone = federation.create_client("phone", 1).await;
    link_device(federation, &phone, "laptop", false).await;
    federation.back_up_profile("laptop", "backup");
    for (text, relay_index) in [("first", 2), ("second", 0)] {
        send_text(&phone, phone.account(), text).await;
        recover_account(federation, &phone, relay_index).await;
    }
    // A running sender would resend both messages.
    flush_own_notices(&phone).await;
    drop(phone);
    let (first_outage, second_outage) = tokio::join!(
        federation.inject_relay_fault(Fault::ProcessKill, 1),
        federation.inject_relay_fault(Fault::ProcessKill, 2)
    );
    let laptop = federation.open_client("laptop").await;
    assert_eq!(read_texts(&laptop).await, ["follows the notices"]);
    (laptop, [first_outage, second_outage])
}

#[tokio::test]
async fn restored_profile_continues_after_its_device_has_shown_archived_messages() {
    let federation = start_federation(3).await;
    let (laptop, [first_outage, second_outage]) = start_laptop_without_archives(&federation).await;
    federation.remove_fault(second_outage).await.unwrap();
    wait_for_texts(&laptop, &["follows the notices", "second"]).await;
    let shown_at = find_message(&laptop, "second").await.cursor;
    drop(laptop);

    federation.remove_fault(first_outage).await.unwrap();
    let login = apply_timeout(federation.start_device_session("backup").get_account()).await;
    let restored = federation.open_client("backup").await;
    // The archives are read after the replay.
    apply_timeout(restored.synchronize()).await.unwrap();
    let texts = read_texts(&restored).await;
    if login.unwrap().acknowledged_position >= shown_at.position {
        // The device has already shown "second", which therefore gets no new position.
        assert_eq!(texts, ["second", "follows the notices", "first"]);
    } else {
        assert_eq!(texts, ["follows the notices", "first", "second"]);
    }
}

#[tokio::test]
async fn restored_profile_shows_an_archived_message_whose_new_position_is_unacknowledged() {
    let federation = start_federation(3).await;
    let (laptop, [first_outage, second_outage]) = start_laptop_without_archives(&federation).await;
    drop(laptop);
    federation.remove_fault(second_outage).await.unwrap();
    // This client does not read its timeline, so it acknowledges nothing.
    let laptop = federation.open_client("laptop").await;
    assert_ne!(apply_timeout(laptop.fetch_archive(&federation.get_relay(2).url)).await, Ok(0));
    apply_timeout(laptop.close()).await.unwrap();

    federation.remove_fault(first_outage).await.unwrap();
    let restored = federation.open_client("backup").await;
    apply_timeout(restored.synchronize()).await.unwrap();
    assert_eq!(read_texts(&restored).await, ["follows the notices", "first", "second"]);
}

#[tokio::test]
async fn entries_that_an_archive_hides_from_a_device_are_reported_as_dropped() {
    let federation = start_federation(2).await;
    let phone = federation.create_client("phone", 1).await;
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    let start = apply_timeout(laptop.synchronize()).await.unwrap();
    laptop.close().await.unwrap();
    send_text(&phone, phone.account(), "read").await;
    apply_timeout(phone.synchronize()).await.unwrap();
    drop(phone);
    // The home hides the read entries from a device that is listed again.
    let (account, account_key, device_key) = federation.load_keys("phone");
    let route = federation.look_up_route(account).await.unwrap();
    let editor =
        TestAccount::log_in(&federation.client, account_key.unwrap(), device_key, route).await;
    let mut removed = Vec::new();
    editor.update_devices(|devices| removed = devices.split_off(1)).await;
    editor.update_devices(|devices| devices.extend(removed)).await;
    let phone = federation.open_client("phone").await;
    send_text(&phone, account, "unread").await;
    recover_account(&federation, &phone, 0).await;
    drop(phone);

    let laptop = federation.open_client("laptop").await;
    apply_timeout(laptop.synchronize()).await.unwrap();
    let entries = laptop.read_history(Some(start)).await.unwrap();
    assert_eq!(entries[0].kind, EntryKind::Dropped { first_position: start.position + 1 });
    let last_dropped = entries[0].cursor;
    assert_eq!(entries[1].cursor, Cursor { position: last_dropped.position + 1, ..start });
}

#[tokio::test]
async fn restored_profile_reports_an_archived_message_that_its_device_has_shown() {
    let federation = start_federation(2).await;
    let (alice, phone) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("phone", 1));
    let laptop = link_device(&federation, &phone, "laptop", false).await;
    federation.back_up_profile("laptop", "backup");
    // The ratchet step of the answer makes the next message unreadable for the backup.
    assert_conversation(&alice, &laptop, "question").await;
    assert_conversation(&alice, &laptop, "text").await;
    let Entry { cursor, kind: EntryKind::Message { sender, key, .. }, .. } =
        find_message(&laptop, "text").await
    else {
        unreachable!()
    };
    drop((alice, laptop));
    recover_account(&federation, &phone, 0).await;
    let outage = federation.inject_relay_fault(Fault::ProcessKill, 1).await;
    apply_timeout(federation.open_client("laptop").await.synchronize()).await.unwrap();
    federation.remove_fault(outage).await.unwrap();

    let (restored, mut kind) = (federation.open_client("backup").await, None);
    wait_until(async || {
        apply_timeout(restored.synchronize()).await.unwrap();
        let mut entries = restored.read_history(None).await.unwrap().into_iter();
        kind = entries.find(|entry| entry.cursor == cursor).map(|entry| entry.kind);
        kind.is_some()
    })
    .await;
    let (recipient, reason) = (restored.account(), RepairFailure::AlreadyRead);
    assert_eq!(kind, Some(EntryKind::RepairFailed { sender, recipient, key, reason }));
}
