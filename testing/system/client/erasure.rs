//! Deleted plaintext leaves the profile's files while the application runs.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use rustix::fs::inotify;
use vireo_client::{Cursor, Draft};

use super::conversation::list_texts;
use super::devices::link_device;
use super::outbox::leave_sealed_text;
use super::repair::start_conversation;
use super::send_text;
use crate::support::{BINARY, TestFederation, apply_timeout, wait_until};

const MARKER: &str = "secret#";

pub(super) fn read_profile_files(directory: &Path) -> Vec<u8> {
    // Closing a descriptor of the database in this process would release its SQLite locks.
    let paths = std::fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
    std::process::Command::new("cat").args(paths).output().unwrap().stdout
}

/// Returns the size of the files in `directory`, and the indexes of the messages that they contain.
pub(super) fn scan_profile(directory: &Path) -> (usize, BTreeSet<usize>) {
    let bytes = read_profile_files(directory);
    let text = String::from_utf8_lossy(&bytes);
    let indexes = text
        .split(MARKER)
        .skip(1)
        .filter_map(|rest| rest.get(..5)?.strip_suffix(';')?.parse().ok());
    (bytes.len(), indexes.collect())
}

#[tokio::test]
async fn deleted_history_leaves_no_sent_or_received_plaintext_and_the_profile_shrinks() {
    let federation = TestFederation::start(1).await;
    let (alice, bob) =
        (federation.create_client("alice", 0).await, federation.create_client("bob", 0).await);
    let mut checkpoints = Vec::new();
    for first_index in (0..1000).step_by(25) {
        let drafts = (first_index..first_index + 25).map(|index| {
            let repeat_count = if index % 50 == 0 { 20_000 } else { 1 + index * index % 97 };
            Draft::new(bob.account(), format!("{MARKER}{index:04};").repeat(repeat_count))
        });
        for outgoing in alice.enqueue(drafts.collect()).await.unwrap() {
            let saved = apply_timeout(outgoing.wait_until_saved()).await.unwrap();
            apply_timeout(alice.wait_for_outcome(saved.key)).await.unwrap();
        }
        super::assert_conversation(&alice, &bob, "checkpoint").await;
        let cursors = (alice.synchronize().await.unwrap(), bob.synchronize().await.unwrap());
        checkpoints.push((first_index + 25, cursors));
    }
    assert_eq!(scan_profile(&federation.get_profile_path("bob")).1.len(), 1000);

    for (deleted_count, cursors) in checkpoints {
        for (name, client, cursor) in [("alice", &alice, cursors.0), ("bob", &bob, cursors.1)] {
            client.delete_history(cursor).await.unwrap();
            let (byte_count, indexes) = scan_profile(&federation.get_profile_path(name));
            assert_eq!(indexes.range(..deleted_count).next(), None, "in the profile of {name}");
            assert!(
                deleted_count < 1000 || byte_count < 1_000_000,
                "{name} has {byte_count} bytes"
            );
        }
    }
}

#[tokio::test]
async fn deletion_keeps_the_messages_sent_after_the_entry_whether_or_not_it_was_read_by_then() {
    let federation = TestFederation::start(1).await;
    let bob = federation.create_client("bob", 0).await;
    let started_at = std::time::Instant::now();
    let alice = federation.create_client("alice", 0).await;
    // An upper bound of the error in the client's reading of the home's clock.
    let clock_error = started_at.elapsed() + Duration::from_millis(5);
    for (received, sent, is_read) in [("1", "2", true), ("3", "4", false), ("5", "6", false)] {
        // Otherwise the order of the keys depends on the error in Bob's reading of the clock.
        bob.synchronize().await.unwrap();
        send_text(&bob, alice.account(), received).await;
        if is_read {
            alice.synchronize().await.unwrap();
        } else {
            tokio::time::sleep(clock_error).await;
        }
        send_text(&alice, bob.account(), sent).await;
    }
    alice.synchronize().await.unwrap();
    for (position, expected) in [(1, "23456"), (2, "456"), (3, "6"), (3, "6"), (u64::MAX, "")] {
        alice.delete_history(Cursor { incarnation: 1, position }).await.unwrap();
        assert_eq!(list_texts(&alice, bob.account()).await.concat(), expected);
    }
}

#[tokio::test]
async fn deleted_messages_leave_the_files_once_they_are_saved_and_copied() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let laptop = link_device(&federation, &alice, "laptop", false).await;
    let texts = ["secret#0001;", "secret#0002;"];
    let outage = leave_sealed_text(&federation, &alice, bob.account(), texts[0]).await;
    drop(alice);
    let alice = federation.open_client("alice").await;
    alice.enqueue(vec![Draft::new(bob.account(), texts[1])]).await.unwrap();
    alice.delete_history(Cursor { incarnation: 1, position: u64::MAX }).await.unwrap();
    let path = federation.get_profile_path("alice");
    assert_eq!(scan_profile(&path).1.len(), 2);

    federation.remove_fault(outage).await.unwrap();
    wait_until(async || {
        laptop.synchronize().await.unwrap();
        list_texts(&laptop, bob.account()).await == texts
    })
    .await;
    assert!(list_texts(&alice, bob.account()).await.is_empty());
    wait_until(async || scan_profile(&path).1.is_empty()).await;
}

#[tokio::test]
async fn deletion_that_waits_for_a_reader_does_not_block_sending() {
    let federation = TestFederation::start(2).await;
    let (alice, bob) = start_conversation(&federation).await;
    let path = federation.get_profile_path("alice").join("profile.sqlite");
    let reader = rusqlite::Connection::open(path).unwrap();
    reader.execute_batch("BEGIN").unwrap();
    reader.query_row("SELECT count(*) FROM history", [], |_| Ok(())).unwrap();
    let cursor = alice.get_history_cursor().await.unwrap();
    let send = async {
        wait_until(async || alice.read_history(None).await.unwrap().is_empty()).await;
        send_text(&alice, bob.account(), "first").await;
        send_text(&alice, bob.account(), "second").await;
        reader.execute_batch("COMMIT").unwrap();
    };
    tokio::join!(alice.delete_history(cursor), send).0.unwrap();
}

#[tokio::test]
async fn migration_of_a_large_profile_creates_no_file_outside_it() {
    let (profile, temporary) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let path = profile.path().join("profile.sqlite");
    let fixture =
        include_bytes!("../../../crates/vireo-client/tests/fixtures/profile-2/profile.sqlite");
    std::fs::write(&path, fixture).unwrap();
    let sql = "INSERT INTO properties VALUES ('padding', randomblob(8000000))";
    rusqlite::Connection::open(&path).unwrap().execute(sql, []).unwrap();
    // SQLite's temporary files have no name.
    let events = inotify::init(inotify::CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&events, temporary.path(), inotify::WatchFlags::MODIFY).unwrap();
    let mut command = tokio::process::Command::new(BINARY);
    command.env("VIREO_PROFILE", profile.path()).env("SQLITE_TMPDIR", temporary.path());
    // An unusable proxy prevents connections to the addresses in the fixture.
    command.envs([("HTTPS_PROXY", "ftp://none.test"), ("NO_PROXY", "none.test")]);
    let output = apply_timeout(command.args(["contact", "list"]).output()).await.unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("self"), "{output:?}");
    assert_eq!(rustix::io::ioctl_fionread(&events), Ok(0), "a temporary file was written");
    assert!(scan_profile(profile.path()).0 < 9_000_000, "a copy of the database remains");
}
