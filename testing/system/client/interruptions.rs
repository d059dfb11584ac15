//! Calls that a timeout interrupts, and the calls that follow them on the same profile.

use std::time::Duration;

use tokio::sync::Notify;
use vireo_client::{Client, Draft, PlacementStatus, ProgressCallback};
use vireo_faults::Fault;

use super::repair::{start_conversation, wait_for_texts};
use super::{assert_conversation, read_texts, send_text};
use crate::support::{TestFederation, apply_timeout, wait_until};

/// Runs `recovery` until its claim is pending, and then concurrently with `action`. Returns `None`
/// if `action` finishes first.
async fn run_during_claim<T>(
    recovery: impl AsyncFnOnce(ProgressCallback<'_>) -> T,
    action: impl Future<Output = ()>,
) -> Option<T> {
    let claiming = Notify::new();
    let on_progress = |progress| {
        if let Ok(PlacementStatus::Claiming { .. }) = progress {
            claiming.notify_one();
        }
    };
    tokio::select! {
        result = apply_timeout(recovery(&on_progress)) => Some(result),
        () = async { claiming.notified().await; action.await } => None,
    }
}

#[tokio::test]
async fn repeated_recovery_keeps_the_unread_messages_of_the_first() {
    let federation = TestFederation::start(2).await;
    let alice = federation.create_client("alice", 0).await;
    let bob = federation.create_client("bob", 1).await;
    let url = &federation.get_relay(0).url;
    let recover_account = async || apply_timeout(bob.recover_at(url, None, &drop)).await.unwrap();
    let route = recover_account().await;
    send_text(&alice, bob.account(), "unread").await;

    assert_eq!(recover_account().await, route);
    assert_eq!(read_texts(&bob).await, ["unread"]);
    assert_eq!(recover_account().await.incarnation, 3);
}

#[tokio::test]
async fn interrupted_recovery_from_a_key_is_resumed_or_replaced_by_a_new_account() {
    let federation = TestFederation::start(2).await;
    let export = federation.create_client("lost", 1).await.export_key("passphrase").await.unwrap();
    let url = &federation.get_relay(0).url;
    let recover_account = async |name, on_progress: ProgressCallback<'_>| {
        let path = federation.get_profile_path(name);
        Client::recover_from_key(path, &export, "passphrase", url, None, on_progress).await.unwrap()
    };
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 1).await;
    for name in ["phone", "alice"] {
        let recovery = async |callback: ProgressCallback<'_>| recover_account(name, callback).await;
        assert!(run_during_claim(recovery, async {}).await.is_none());
    }
    let resume_home = async {
        federation.remove_fault(pause).await.unwrap();
        std::future::pending().await
    };
    let recovery = async |callback: ProgressCallback<'_>| recover_account("phone", callback).await;
    let phone = run_during_claim(recovery, resume_home).await.unwrap();
    let alice = federation.create_client("alice", 0).await;
    assert_ne!(alice.account(), phone.account());

    // The list in the phone's messages must not supersede the home's next version.
    let import = Client::import_key(federation.get_profile_path("laptop"), &export, "passphrase");
    let laptop = apply_timeout(import).await.unwrap();
    assert_conversation(&phone, &alice, "text").await;
    assert_eq!(read_texts(&laptop).await, ["text"]);
}

#[tokio::test]
async fn short_command_sends_the_message_that_an_earlier_process_left_in_the_outbox() {
    // No directory node shares the site of this relay.
    const RELAY_INDEX: usize = 3;
    let federation = TestFederation::start(4).await;
    let alice = federation.create_client("alice", 0).await;
    let bob = federation.create_client("bob", RELAY_INDEX).await;
    let mut round_trips = vec![vec![Duration::ZERO; 4]; 4];
    round_trips.iter_mut().for_each(|row| row[RELAY_INDEX] = Duration::from_millis(300));
    federation.set_round_trips(&round_trips, Duration::ZERO).unwrap();
    alice.enqueue(vec![Draft::new(bob.account(), "queued")]).await.unwrap();
    drop(alice);

    // On a busy machine, one command may reach the timeout of `Client::close`.
    wait_until(async || {
        federation.run_user_command("alice", &["account", "show"]).await.expect_success();
        read_texts(&bob).await == ["queued"]
    })
    .await;
}

pub(super) fn query_profile<T: rusqlite::types::FromSql>(
    federation: &TestFederation,
    name: &str,
    sql: &str,
) -> T {
    let path = federation.get_profile_path(name).join("profile.sqlite");
    rusqlite::Connection::open(path).unwrap().query_row(sql, [], |row| row.get(0)).unwrap()
}

#[tokio::test]
async fn timeline_that_ends_before_the_history_is_an_error() {
    let federation = TestFederation::start(1).await;
    federation.create_client("bob", 0).await.close().await.unwrap();
    federation.edit_profile("bob", "REPLACE INTO cursors VALUES (1, 3, 3)");
    let bob = federation.open_client("bob").await;
    let stream_error = apply_timeout(bob.stream_timeline(None).next_entry()).await.unwrap_err();
    drop(bob);
    let bob = federation.open_client("bob").await;
    for error in [stream_error, apply_timeout(bob.synchronize()).await.unwrap_err()] {
        assert_eq!(error.to_code(), "relay_misbehaved");
    }
}

#[tokio::test]
async fn reader_that_is_never_closed_stores_the_receipts_of_its_home() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("bob", 0));
    let mut locations = std::collections::BTreeSet::<Vec<u8>>::new();
    // Maintenance alone stores the location once for each login, and then every 2 minutes.
    wait_until(async || {
        assert_conversation(&alice, &bob, "text").await;
        let sql = "SELECT value FROM properties WHERE name = 'location'";
        locations.insert(query_profile(&federation, "bob", sql));
        locations.len() == 8
    })
    .await;
}

#[tokio::test]
async fn result_is_stored_before_send_returns() {
    let federation = TestFederation::start(1).await;
    let alice = federation.create_client("alice", 0).await;
    for _ in 0..5 {
        apply_timeout(alice.send(Draft::new(alice.account(), "text"))).await.unwrap();
        let sql = "SELECT count(*) FROM outbox WHERE job IS NULL AND result IS NULL";
        assert_eq!(query_profile::<u32>(&federation, "alice", sql), 0);
    }
}

async fn create_empty_profile(federation: &TestFederation, name: &str) {
    let path = federation.get_profile_path(name);
    // Opening an empty file creates the tables.
    std::fs::create_dir(&path).unwrap();
    std::fs::write(path.join("profile.sqlite"), "").unwrap();
    assert!(Client::open(&path).await.is_err());
}

/// Creates an empty profile that cannot publish prekeys until its trigger `fail` is dropped.
async fn create_failing_profile(federation: &TestFederation, name: &str) {
    create_empty_profile(federation, name).await;
    let sql = "CREATE TRIGGER fail BEFORE UPDATE ON olm_accounts BEGIN SELECT raise(ABORT, 'killed'); END";
    federation.edit_profile(name, sql);
}

#[tokio::test]
async fn creation_that_fails_while_it_publishes_prekeys_can_be_repeated() {
    let federation = TestFederation::start(1).await;
    let (path, url) = (federation.get_profile_path("bob"), &federation.get_relay(0).url);
    create_failing_profile(&federation, "bob").await;
    let create_account = async || {
        apply_timeout(Client::create(&path, url, None, &drop))
            .await
            .err()
            .map(|error| error.to_code())
    };
    assert_eq!(create_account().await.unwrap(), "profile");
    federation.edit_profile("bob", "DROP TRIGGER fail");
    assert_eq!(create_account().await, None);
    assert_eq!(create_account().await.unwrap(), "account_exists");
}

#[tokio::test]
async fn repeated_import_keeps_the_messages_since_the_device_was_listed() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let (path, export) =
        (federation.get_profile_path("laptop"), bob.export_key("p").await.unwrap());
    create_failing_profile(&federation, "laptop").await;
    assert!(apply_timeout(Client::import_key(&path, &export, "p")).await.is_err());
    assert_eq!(bob.list_devices().await.unwrap().len(), 2);
    assert_conversation(&bob, &alice, "between").await;

    federation.edit_profile("laptop", "DROP TRIGGER fail");
    let laptop = apply_timeout(Client::import_key(&path, &export, "p")).await.unwrap();
    wait_for_texts(&laptop, &["between"]).await;
}

#[tokio::test]
async fn new_account_inherits_nothing_from_a_failed_import_in_its_profile() {
    let federation = TestFederation::start(1).await;
    let (alice, closed) =
        tokio::join!(federation.create_client("alice", 0), federation.create_client("closed", 0));
    apply_timeout(closed.close_account()).await.unwrap();
    let (path, export) =
        (federation.get_profile_path("bob"), closed.export_key("p").await.unwrap());
    assert!(Client::recover_from_key(path, &export, "p", "no URL", None, &drop).await.is_err());
    // An import stores this before its home lists the device.
    federation.edit_profile("bob", "INSERT INTO cursors VALUES (1, 5, 0)");

    assert_conversation(&alice, &federation.create_client("bob", 0).await, "text").await;
}

#[tokio::test]
async fn late_approval_of_a_link_does_not_replace_the_account_that_its_profile_has_got() {
    let federation = TestFederation::start(1).await;
    let phone = federation.create_client("phone", 0).await;
    let (path, url) = (federation.get_profile_path("bob"), &federation.get_relay(0).url);
    let request = Client::request_link(path, url, phone.account(), &drop).await.unwrap();
    let account = federation.create_client("bob", 0).await.account();
    apply_timeout(phone.approve_link(request.code(), false)).await.unwrap();
    let error = apply_timeout(request.wait_for_approval()).await.err();
    assert_eq!(error.map(|error| error.to_code().to_string()).as_deref(), Some("account_exists"));
    assert_eq!(federation.open_client("bob").await.account(), account);
}

#[tokio::test]
async fn recovery_from_a_key_stops_once_its_profile_has_another_account() {
    let federation = TestFederation::start(2).await;
    let phone = federation.create_client("phone", 1).await;
    let alice = federation.create_client("alice", 0).await;
    apply_timeout(phone.set_blocked(alice.account(), true)).await.unwrap();
    let (export, url) = (phone.export_key("p").await.unwrap(), &federation.get_relay(0).url);
    create_empty_profile(&federation, "bob").await;
    let path = federation.get_profile_path("bob");
    let mut recovery = Box::pin(Client::recover_from_key(path, &export, "p", url, None, &drop));
    // The recovery is suspended once it has stored the export's settings.
    wait_until(async || {
        assert!(futures_util::poll!(&mut recovery).is_pending());
        query_profile(&federation, "bob", "SELECT count(*) FROM properties WHERE name = 'settings'")
    })
    .await;
    let bob = federation.create_client("bob", 0).await;

    assert_eq!(apply_timeout(recovery).await.err().unwrap().to_code(), "account_exists");
    assert_eq!(federation.look_up_route(phone.account()).await.unwrap().incarnation, 1);
    assert_eq!(query_profile::<u32>(&federation, "bob", "SELECT count(*) FROM device_lists"), 1);
    assert_conversation(&alice, &bob, "text").await;
}
