//! Each change of the device list is an entry on all of the account's devices.

use vireo_client::{Client, DeviceId, EntryKind};
use vireo_faults::Fault;
use vireo_protocol::{AccountRequest, Device, SecretKey};

use super::devices::link_device;
use super::{read_entries, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Waits until the entries for changes, as added and removed devices, are exactly `expected`.
async fn wait_for_changes(client: &Client, expected: &[(&[DeviceId], &[DeviceId])]) {
    let expected = expected.iter().map(|(added, removed)| EntryKind::DevicesChanged {
        added: added.to_vec(),
        removed: removed.to_vec(),
    });
    wait_until(async || {
        let entries = read_entries(client).await.into_iter();
        entries.filter(|kind| matches!(kind, EntryKind::DevicesChanged { .. })).eq(expected.clone())
    })
    .await;
}

#[tokio::test]
async fn import_revocation_and_replacement_are_each_reported_once() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let export = phone.export_key("p").await.unwrap();
    let laptop =
        apply_timeout(Client::import_key(federation.get_profile_path("laptop"), &export, "p"))
            .await
            .unwrap();
    let laptop_ids = &[laptop.device()];
    wait_for_changes(&laptop, &[(laptop_ids, &[])]).await;
    phone.revoke_device(laptop.device()).await.unwrap();
    wait_for_changes(&phone, &[(laptop_ids, &[]), (&[], laptop_ids)]).await;
    let lines = federation.run_user_command("phone", &["timeline"]).await.expect_success();
    assert_eq!(lines[0]["kind"], "devices_changed");
    assert_eq!(lines[0]["added"], serde_json::json!(laptop_ids));

    let (path, url) = (federation.get_profile_path("tablet"), &federation.get_relay(0).url);
    let tablet = apply_timeout(Client::recover_from_key(path, &export, "p", url, None, &drop))
        .await
        .unwrap();
    wait_for_changes(&tablet, &[(&[tablet.device()], &[phone.device()])]).await;
}

#[tokio::test]
async fn change_by_a_program_that_sends_no_notice_is_reported() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let mut list = phone.get_account().await.unwrap().devices.record;
    let added = Device { id: SecretKey::generate().to_id(), ..list.devices[0] };
    list.devices.push(added);
    list.version += 1;
    let list = federation.load_account_key("phone").sign(federation.client.id(), list);
    federation
        .start_device_session("phone")
        .update_account(AccountRequest::SetDevices(list))
        .await
        .unwrap();
    wait_for_changes(&phone, &[(&[added.id], &[])]).await;
}

#[tokio::test]
async fn device_that_is_added_and_revoked_without_notices_is_reported_once() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let mut list = phone.get_account().await.unwrap().devices.record;
    let id = SecretKey::generate().to_id();
    list.devices.push(Device { id, revoked: true, ..list.devices[0] });
    list.version += 2;
    let list = federation.load_account_key("phone").sign(federation.client.id(), list);
    let session = federation.start_device_session("phone");
    session.update_account(AccountRequest::SetDevices(list)).await.unwrap();
    for _ in 0..2 {
        wait_for_changes(&phone, &[(&[id], &[id])]).await;
        send_text(&phone, phone.account(), "follows any further notice").await;
    }
}

#[tokio::test]
async fn link_in_a_late_archive_follows_the_cursor_of_a_reader() {
    let federation = super::archives::start_federation(2).await;
    let laptop = federation.create_client("laptop", 0).await;
    let phone = link_device(&federation, &laptop, "phone", false).await;
    apply_timeout(phone.synchronize()).await.unwrap();
    phone.close().await.unwrap();
    let tablet = link_device(&federation, &laptop, "tablet", false).await.device();
    apply_timeout(laptop.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();

    let outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let phone = federation.open_client("phone").await;
    // `synchronize` would report the change before the archive does.
    let mut entries = phone.stream_timeline(None);
    while apply_timeout(entries.next_entry()).await.unwrap().kind != EntryKind::Reset {}
    federation.remove_fault(outage).await.unwrap();
    apply_timeout(phone.fetch_archive(&federation.get_relay(0).url)).await.unwrap();
    apply_timeout(phone.synchronize()).await.unwrap();

    let history = phone.read_history(None).await.unwrap();
    let later = history.iter().skip_while(|entry| entry.kind != EntryKind::Reset);
    let reports = later.filter(|entry| match &entry.kind {
        EntryKind::DeviceLinked { device } => *device == tablet,
        EntryKind::DevicesChanged { added, .. } => added.contains(&tablet),
        _ => false,
    });
    assert_eq!(reports.count(), 1, "{history:?}");
}
