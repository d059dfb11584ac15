//! Each device reads by itself what a recovery has left at the former home.

use vireo_client::EntryKind;
use vireo_faults::Fault;

use super::devices::link_device;
use super::{read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Keeps the profile `name` from recording a former home, so that a recovery loses its unread messages.
pub(super) fn forget_former_homes(federation: &TestFederation, name: &str) {
    let sql = "CREATE TRIGGER forget_former_homes BEFORE INSERT ON properties
               WHEN NEW.name = 'former_homes' BEGIN SELECT RAISE(IGNORE); END";
    federation.edit_profile(name, sql);
}

#[tokio::test]
async fn every_device_reads_the_archive_and_keeps_the_order_unless_the_former_home_is_down() {
    let federation = TestFederation::start_with(2, |spec| {
        spec.cluster.relays[0].config_overrides = toml::toml! { mirror.enabled = false };
    })
    .await;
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
