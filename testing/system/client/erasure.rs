//! Deleted plaintext leaves the profile's files while the application runs.

use std::collections::BTreeSet;
use std::path::Path;

use vireo_client::Draft;

use crate::support::{TestFederation, apply_timeout};

const MARKER: &str = "secret#";

/// Returns the size of the files in `directory`, and the indexes of the messages that they contain.
fn scan_profile(directory: &Path) -> (usize, BTreeSet<usize>) {
    // Closing a descriptor of the database in this process would release its SQLite locks.
    let paths = std::fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
    let bytes = std::process::Command::new("cat").args(paths).output().unwrap().stdout;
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
