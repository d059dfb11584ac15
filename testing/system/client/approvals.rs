//! Repeated and concurrent approvals of one link.

use std::pin::pin;

use futures_util::poll;
use vireo_client::{Client, EntryKind, LinkRequest};

use super::devices::link_device;
use super::read_entries;
use crate::support::{TestFederation, apply_timeout, wait_until};

async fn request_link(federation: &TestFederation, approver: &Client, name: &str) -> LinkRequest {
    let (path, url) = (federation.get_profile_path(name), &federation.get_relay(0).url);
    Client::request_link(path, url, approver.account(), &drop).await.unwrap()
}

#[tokio::test]
async fn repeated_approval_fails_if_it_cannot_apply_share_account_key() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let tablet = link_device(&federation, &phone, "tablet", true).await;
    for (name, is_shared, second_approver) in
        [("added", false, &phone), ("removed", true, &phone), ("other approver", false, &tablet)]
    {
        let request = request_link(&federation, &phone, name).await;
        let code = request.code().clone();
        apply_timeout(phone.approve_link(&code, is_shared)).await.unwrap();
        apply_timeout(request.wait_for_approval()).await.unwrap();
        for _ in 0..2 {
            let result = apply_timeout(second_approver.approve_link(&code, !is_shared)).await;
            assert!(result.expect_err(name).to_string().contains("first approval"));
        }
        apply_timeout(second_approver.approve_link(&code, is_shared)).await.unwrap();
        assert_eq!(federation.load_keys(name).1.is_some(), is_shared);
    }
}

#[tokio::test]
async fn approval_that_another_process_finishes_is_sent_once() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let request = request_link(&federation, &phone, "laptop").await;
    let (code, session) = (request.code().clone(), federation.start_device_session("phone"));
    let mut approval = pin!(phone.approve_link(&code, true));
    // The approval is suspended between the listing of the device and the sealing of its keys.
    wait_until(async || {
        assert!(poll!(&mut approval).is_pending());
        session.get_account().await.unwrap().devices.iter_active().count() == 2
    })
    .await;
    let _other_process = federation.open_client("phone").await;
    apply_timeout(request.wait_for_approval()).await.unwrap();

    let device = apply_timeout(approval).await.unwrap();
    let is_link = |kind: &EntryKind| *kind == EntryKind::DeviceLinked { device };
    assert_eq!(read_entries(&phone).await.into_iter().filter(is_link).count(), 1);
    assert!(federation.load_keys("laptop").1.is_some());
}

/// Unlike a first approval, this one is always suspended in time, because its device is already listed.
#[tokio::test]
async fn repeated_approval_that_another_process_finishes_is_sent_once() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let code = request_link(&federation, &phone, "laptop").await.code().clone();
    apply_timeout(phone.approve_link(&code, true)).await.unwrap();
    let path = federation.get_profile_path("phone").join("profile.sqlite");
    let database = rusqlite::Connection::open(path).unwrap();
    let load_property = |name: &str| -> Vec<u8> {
        let sql = "SELECT value FROM properties WHERE name = ?";
        database.query_row(sql, [name], |row| row.get(0)).unwrap()
    };
    let [pending, records] = ["pending_approvals", "approval_records"].map(load_property);
    let is_sealed = || load_property("approval_records") != records;
    let mut approval = pin!(phone.approve_link(&code, true));
    // A request to the home, which one poll cannot finish, lies between the storing and the sealing.
    wait_until(async || {
        assert!(poll!(&mut approval).is_pending());
        load_property("pending_approvals") != pending || is_sealed()
    })
    .await;
    let _other_process = federation.open_client("phone").await;
    wait_until(async || is_sealed()).await;

    let device = apply_timeout(approval).await.unwrap();
    let is_link = |kind: &EntryKind| *kind == EntryKind::DeviceLinked { device };
    assert_eq!(read_entries(&phone).await.into_iter().filter(is_link).count(), 2);
}

#[tokio::test]
async fn approval_after_a_recovery_reports_whether_the_device_has_the_account_key() {
    let federation = TestFederation::start(2).await;
    let cases = [false, true].map(|is_shared| [(is_shared, false), (is_shared, true)]);
    for (is_shared, is_opened_first) in cases.concat() {
        let name = format!("shared {is_shared}, opened first {is_opened_first}");
        let phone = federation.create_client(&format!("approver of {name}"), 0).await;
        let first_code = request_link(&federation, &phone, &name).await.code().clone();
        apply_timeout(phone.approve_link(&first_code, is_shared)).await.unwrap();
        let code = if is_opened_first {
            let request = request_link(&federation, &phone, &name).await;
            let code = request.code().clone();
            apply_timeout(request.wait_for_approval()).await.unwrap();
            code
        } else {
            first_code
        };
        apply_timeout(phone.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();
        let result = apply_timeout(phone.approve_link(&code, !is_shared)).await;
        if !is_opened_first {
            let request = request_link(&federation, &phone, &name).await;
            apply_timeout(request.wait_for_approval()).await.unwrap();
        }
        let has_key = federation.load_keys(&name).1.is_some();
        assert_eq!(result.is_ok(), has_key != is_shared, "{name}: {result:?}");
    }
}

#[tokio::test]
async fn approval_fails_if_another_profile_has_approved_without_the_key_after_a_recovery() {
    tokio::join!(
        assert_foreign_approval_is_reported(Repetition::None),
        assert_foreign_approval_is_reported(Repetition::Complete),
        assert_foreign_approval_is_reported(Repetition::KilledBeforeSealing)
    );
}

/// A repetition of the first approval without the account key.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Repetition {
    None,
    Complete,
    KilledBeforeSealing,
}

async fn assert_foreign_approval_is_reported(repetition: Repetition) {
    let federation = TestFederation::start(2).await;
    let phone = federation.create_client("phone", 0).await;
    let tablet = link_device(&federation, &phone, "tablet", true).await;
    let code = request_link(&federation, &phone, "laptop").await.code().clone();
    apply_timeout(phone.approve_link(&code, true)).await.unwrap();
    // A profile that learns of the recovery only after the second code keeps its record of the first approval.
    let phone = (repetition == Repetition::None).then_some(phone);
    apply_timeout(tablet.recover_at(&federation.get_relay(1).url, None, &drop)).await.unwrap();
    let request = request_link(&federation, &tablet, "laptop").await;
    let code = request.code().clone();
    apply_timeout(tablet.approve_link(&code, false)).await.unwrap();
    apply_timeout(request.wait_for_approval()).await.unwrap();

    let phone = match phone {
        Some(phone) => phone,
        None => federation.open_client("phone").await,
    };
    if repetition == Repetition::KilledBeforeSealing {
        let sql = "CREATE TRIGGER fail BEFORE INSERT ON outbox WHEN new.job IS NULL
                   BEGIN SELECT raise(ABORT, 'killed'); END";
        let is_link = |kind: &EntryKind| matches!(kind, EntryKind::DeviceLinked { .. });
        let count_links = async || read_entries(&tablet).await.into_iter().filter(is_link).count();
        let link_count = count_links().await;
        federation.edit_profile("phone", sql);
        let error = apply_timeout(phone.approve_link(&code, false)).await.unwrap_err();
        assert!(error.to_string().contains("killed"), "{error}");
        federation.edit_profile("phone", "DROP TRIGGER fail");
        // Its first pass of maintenance seals the stored approval.
        let _next_process = federation.open_client("phone").await;
        wait_until(async || count_links().await > link_count).await;
    } else if repetition == Repetition::Complete {
        drop(apply_timeout(phone.approve_link(&code, false)).await);
    }
    let result = apply_timeout(phone.approve_link(&code, true)).await;
    let has_key = federation.load_keys("laptop").1.is_some();
    assert!(
        has_key || result.is_err(),
        "{repetition:?}: the approval succeeds without the account key"
    );
}
