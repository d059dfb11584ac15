//! Two profiles that release 9da5c7d wrote, after a message each way. Their keys are for tests only.

use vireo_protocol::MessageKey;

use super::properties::{Identity, Location, Property};
use super::{DATABASE_FILE_NAME, Profile, contacts, history, outbox};
use crate::EntryKind;
use crate::entry::START_CURSOR;
use crate::peer::Recipient;
use crate::reader::EntryReader;

/// Has one sealed and one queued message for [`PEER`].
const SENDER: &[u8] = include_bytes!("../../tests/fixtures/profile-3/profile.sqlite");
const PEER: &[u8] = include_bytes!("../../tests/fixtures/profile-3-peer/profile.sqlite");

pub(super) async fn open_fixture(fixture: &[u8]) -> (tempfile::TempDir, Profile) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join(DATABASE_FILE_NAME), fixture).unwrap();
    let profile = Profile::open(directory.path(), false).await.unwrap();
    (directory, profile)
}

#[tokio::test]
async fn version_3_keeps_its_contacts_history_outbox_and_sessions() {
    let (_directory, sender) = open_fixture(SENDER).await;
    let read = sender.read(|database| {
        let peer = contacts::load_contacts(database)?["peer"];
        let stored = history::load_entries(database, START_CURSOR)?.remove(0).kind;
        assert!(matches!(stored, EntryKind::Message { content, .. } if content == "stored"));
        assert_eq!(outbox::load_queued_row(database, peer, 0)?.unwrap().content, b"queued");
        Ok(outbox::load_sealed_row(database, MessageKey::MIN)?.unwrap().1.0.message)
    });
    assert_decrypts_to(PEER, read.await.unwrap(), "sealed").await;
}

/// Decrypts `message` with the sessions in the profile `fixture`.
pub(super) async fn assert_decrypts_to(
    fixture: &[u8],
    message: vireo_protocol::Message,
    expected: &str,
) {
    let (_directory, peer) = open_fixture(fixture).await;
    let open = peer.write(move |database| {
        let identity = Identity::load(database)?.unwrap();
        let federation = Location::load(database)?.unwrap().federation.id;
        let recipient =
            Recipient { federation, account: identity.account, device: identity.to_device().id };
        Ok(EntryReader::new(database, recipient)?.open_message(&message).ok())
    });
    let kind = open.await.unwrap();
    assert!(matches!(kind, Some(EntryKind::Message { content, .. }) if content == expected));
}
