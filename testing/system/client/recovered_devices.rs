//! What a recovery by one device means for the account's other devices.

use std::time::Duration;

use vireo_client::{Client, EntryKind};
use vireo_faults::{Fault, Target, copy_directory};
use vireo_protocol::{Timestamp, decode, encode};

use super::account_state::{destroy_home, destroy_relay};
use super::devices::link_device;
use super::{assert_conversation, read_entries, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

#[tokio::test]
async fn device_leaves_a_former_home_that_still_accepts_its_logins() {
    // The relay of `other` has the key of relay 0, never learns of the recovery, and lists only
    // directory addresses that do not answer.
    let start_federation = |relay_count| {
        TestFederation::start_with(relay_count, |spec| {
            spec.cluster.disable_mirrors();
            spec.cluster.key_seed = [1; 32];
            spec.cluster.lease_period = Duration::from_hours(24);
        })
    };
    let (federation, other) = tokio::join!(start_federation(2), start_federation(1));
    let run_command = async |name, arguments: &[&str]| {
        federation.run_user_command(name, arguments).await.expect_success().remove(0)
    };
    run_command("phone", &["account", "create", "--relay", &federation.get_relay(0).url]).await;
    let path = federation.get_profile_path("laptop");
    copy_directory(&federation.get_profile_path("phone"), &path).unwrap();
    let database = rusqlite::Connection::open(path.join("profile.sqlite")).unwrap();
    database.execute("DELETE FROM properties WHERE name = 'location'", []).unwrap();
    run_command("laptop", &["account", "create", "--relay", &other.get_relay(0).url]).await;
    let _outage = other.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    let new_home = federation.get_relay(1);
    run_command("phone", &["account", "recover", "--to", &new_home.url]).await;
    let expire_route_check = || {
        let sql = "REPLACE INTO properties VALUES ('route_check', ?)";
        database.execute(sql, [encode(&(Timestamp(0), Timestamp(0)))]).unwrap();
    };
    let get_home = async || run_command("laptop", &["account", "show"]).await["home"].take();

    // No lookup is due within an hour of the last one.
    for _ in 0..2 {
        assert_eq!(get_home().await, other.get_relay(0).id.to_string());
    }
    // On a busy machine, one command may reach the timeout of `Client::close`.
    wait_until(async || {
        expire_route_check();
        get_home().await == new_home.id.to_string()
    })
    .await;

    let _outage = federation.inject_fault(Fault::ProcessKill, &[Target::Directory]).await.unwrap();
    expire_route_check();
    assert_eq!(get_home().await, new_home.id.to_string());
}

/// Creates an account on relay 1 whose closed profile `phone` misses a revocation. Returns the
/// revoking device and the revoked one, which both have the account key. Unless `is_recorded`, the
/// directory does not learn of it.
async fn revoke_while_phone_is_offline(
    federation: &TestFederation,
    is_recorded: bool,
) -> (Client, Client) {
    let phone = federation.create_client("phone", 1).await;
    let laptop = link_device(federation, &phone, "laptop", true).await;
    let revoked = link_device(federation, &phone, "revoked", true).await;
    phone.close().await.unwrap();
    if !is_recorded {
        let version = laptop.get_account().await.unwrap().devices.version + 1;
        let path = federation.get_profile_path("laptop").join("profile.sqlite");
        let sql = "REPLACE INTO properties VALUES ('recorded_device_list', ?)";
        let value = encode(&(version, Timestamp::now()));
        rusqlite::Connection::open(path).unwrap().execute(sql, [value]).unwrap();
    }
    apply_timeout(laptop.revoke_device(revoked.device())).await.unwrap();
    (laptop, revoked)
}

#[tokio::test]
async fn recovery_keeps_and_shows_the_devices_that_the_old_home_lists() {
    let federation = TestFederation::start(2).await;
    let (laptop, revoked) = revoke_while_phone_is_offline(&federation, false).await;
    let tablet = link_device(&federation, &laptop, "tablet", false).await;
    let laptop_id = laptop.device();
    laptop.close().await.unwrap();

    let arguments = ["account", "recover", "--to", &federation.get_relay(0).url];
    let output = federation.run_user_command("phone", &arguments).await.expect_success().remove(0);
    let phone = Client::open(federation.get_profile_path("phone")).await.unwrap();
    let list = apply_timeout(phone.get_account()).await.unwrap().devices;
    let expected = [phone.device(), laptop_id, tablet.device()];
    assert_eq!(list.iter_active().map(|device| device.id).collect::<Vec<_>>(), expected);
    assert_eq!(output["devices"], serde_json::json!(expected));

    let recovery = revoked.recover_at(&federation.get_relay(1).url, None, &drop);
    let error = apply_timeout(recovery).await.unwrap_err();
    assert!(error.to_string().contains("has been revoked"), "{error}");
}

#[tokio::test]
async fn recovery_with_a_short_timeout_places_its_claim_while_the_old_home_is_paused() {
    let federation =
        TestFederation::start_with(2, |spec| spec.cluster.lease_period = Duration::from_secs(6))
            .await;
    let phone = federation.create_client("phone", 1).await;
    let account = phone.account();
    phone.close().await.unwrap();
    let _fault = federation.inject_relay_fault(Fault::ProcessPause, 1).await;

    let arguments = ["account", "recover", "--to", &federation.get_relay(0).url, "--timeout", "3s"];
    wait_until(async || {
        federation.run_user_command("phone", &arguments).await;
        federation.look_up_route(account).await.unwrap().incarnation == 2
    })
    .await;
}

#[tokio::test]
async fn revocation_that_a_recovery_undoes_holds_for_senders_and_is_repeated() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_client("alice", 0).await;
    let (laptop, revoked) = revoke_while_phone_is_offline(&federation, false).await;
    assert_conversation(&laptop, &alice, "carries the revocation").await;
    drop((laptop, revoked));
    destroy_home(&federation).await;

    let open_client = async |name| Client::open(federation.get_profile_path(name)).await.unwrap();
    let phone = open_client("phone").await;
    apply_timeout(phone.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    let revoked = open_client("revoked").await;
    wait_until(async || revoked.get_account().await.unwrap().has_fallback_prekey).await;
    send_text(&phone, alice.account(), "carries the outdated list").await;
    read_entries(&alice).await;
    send_text(&alice, phone.account(), "secret").await;
    let is_secret = |entry: &EntryKind| matches!(entry, EntryKind::Message { content, .. } if content == "secret");
    assert!(read_entries(&phone).await.iter().any(is_secret));
    let entries = read_entries(&revoked).await;
    assert!(
        entries.iter().any(|entry| matches!(entry, EntryKind::Unreadable { .. })),
        "{entries:?}"
    );
    assert!(!entries.iter().any(is_secret));

    let _laptop = open_client("laptop").await;
    wait_until(async || !phone.get_account().await.unwrap().devices.is_active(revoked.device()))
        .await;
}

#[tokio::test]
async fn revocation_outlasts_its_home_and_the_revoking_device() {
    let federation = TestFederation::start(2).await;
    let (laptop, _) = revoke_while_phone_is_offline(&federation, true).await;
    let laptop_id = laptop.device();
    drop(laptop);
    destroy_home(&federation).await;

    let url = &federation.get_relay(0).url;
    let revoked = federation.open_client("revoked").await;
    let error = apply_timeout(revoked.recover_at(url, None, &drop)).await.unwrap_err();
    assert!(error.to_string().contains("has been revoked"), "{error}");
    let phone = federation.open_client("phone").await;
    apply_timeout(phone.recover_at(url, None, &drop)).await.unwrap();
    let list = apply_timeout(phone.get_account()).await.unwrap().devices;
    assert!(list.iter_active().map(|device| device.id).eq([phone.device(), laptop_id]), "{list:?}");
}

#[tokio::test]
async fn device_that_a_key_has_replaced_cannot_recover_from_a_lost_home() {
    let federation = TestFederation::start(2).await;
    let export = federation.create_client("phone", 0).await.export_key("p").await.unwrap();
    let (path, url) = (federation.get_profile_path("laptop"), &federation.get_relay(1).url);
    apply_timeout(Client::recover_from_key(path, &export, "p", url, None, &drop)).await.unwrap();
    destroy_home(&federation).await;

    let phone = federation.open_client("phone").await;
    let recovery = phone.recover_at(&federation.get_relay(0).url, None, &drop);
    let error = apply_timeout(recovery).await.unwrap_err();
    assert!(error.to_string().contains("replaced"), "{error}");
}

#[tokio::test]
async fn recovery_that_removes_a_reinstated_device_replaces_the_inherited_identity_key() {
    let federation = TestFederation::start(3).await;
    let (laptop, revoked) = revoke_while_phone_is_offline(&federation, false).await;
    let revoked_id = revoked.device();
    drop((laptop, revoked));
    destroy_home(&federation).await;
    let phone = federation.open_client("phone").await;
    apply_timeout(phone.recover_at(&federation.get_relay(2).url, None, &drop)).await.unwrap();
    let reinstating = apply_timeout(phone.list_devices()).await.unwrap();
    assert!(reinstating.iter().any(|device| device.id == revoked_id && !device.revoked));
    drop(phone);
    destroy_relay(&federation, 2).await;

    let laptop = federation.open_client("laptop").await;
    apply_timeout(laptop.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    assert!(!laptop.get_account().await.unwrap().devices.is_active(revoked_id));
    let _phone = federation.open_client("phone").await;
    let is_replaced = async || {
        laptop.list_devices().await.unwrap()[0].encryption_key != reinstating[0].encryption_key
    };
    wait_until(is_replaced).await;
}

#[tokio::test]
async fn recovery_from_a_lost_home_keeps_the_replaced_identity_key_of_another_device() {
    let federation = TestFederation::start(2).await;
    let (laptop, _) = revoke_while_phone_is_offline(&federation, true).await;
    let revocation_version = apply_timeout(laptop.get_account()).await.unwrap().devices.version;
    drop(laptop);
    let phone = federation.open_client("phone").await;
    let path = federation.get_profile_path("phone").join("profile.sqlite");
    let database = rusqlite::Connection::open(path).unwrap();
    let load_recorded_version = || {
        let sql = "SELECT value FROM properties WHERE name = 'recorded_device_list'";
        let value: Vec<u8> = database.query_row(sql, [], |row| row.get(0)).ok()?;
        Some(decode::<(u64, Timestamp)>(&value).unwrap().0)
    };
    wait_until(async || load_recorded_version() > Some(revocation_version)).await;
    let expected = apply_timeout(phone.list_devices()).await.unwrap()[0];
    drop(phone);
    destroy_home(&federation).await;

    let laptop = federation.open_client("laptop").await;
    apply_timeout(laptop.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    assert_eq!(apply_timeout(laptop.list_devices()).await.unwrap()[0], expected);
}

#[tokio::test]
#[should_panic(expected = "the dropped device has inherited the listed key")]
async fn approver_of_a_device_that_a_recovery_has_dropped_replaces_its_identity_key() {
    let federation = TestFederation::start(2).await;
    let phone = federation.create_client("phone", 1).await;
    let laptop = link_device(&federation, &phone, "laptop", true).await;
    phone.close().await.unwrap();
    let dropped = link_device(&federation, &laptop, "dropped", false).await.device();
    let inherited = laptop.list_devices().await.unwrap()[1].encryption_key;
    destroy_home(&federation).await;
    let phone = federation.open_client("phone").await;
    apply_timeout(phone.recover_at(&federation.get_relay(0).url, None, &drop)).await.unwrap();
    apply_timeout(laptop.synchronize()).await.unwrap();
    laptop.close().await.unwrap();
    let devices = phone.list_devices().await.unwrap();
    assert!(devices.iter().all(|device| device.id != dropped || device.revoked));
    assert_ne!(
        devices[1].encryption_key, inherited,
        "the dropped device has inherited the listed key"
    );
}
