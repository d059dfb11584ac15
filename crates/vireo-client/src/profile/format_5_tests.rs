//! Two profiles that release 1b487a5 wrote. Their keys are for tests only.

use vireo_protocol::MessageKey;

use super::format_3_tests::open_fixture;
use super::sql::{Encoded, Statements};
use super::{contacts, history, outbox};
use crate::entry::START_CURSOR;
use crate::{EntryKind, SentStatus};

/// Has one sealed and one queued message for [`PEER`].
const SENDER: &[u8] = include_bytes!("../../tests/fixtures/profile-5/profile.sqlite");
/// A restored backup, which has requested the message "unreadable", and 300 that a stranger has offered.
const PEER: &[u8] = include_bytes!("../../tests/fixtures/profile-5-peer/profile.sqlite");

#[tokio::test]
async fn version_5_keeps_its_contacts_history_outbox_and_sent_messages() {
    let (_directory, sender) = open_fixture(SENDER).await;
    let read = sender.read(|database| {
        let peer = contacts::load_contacts(database)?["peer"];
        let entries = history::load_entries(database, START_CURSOR)?.into_iter();
        let received = entries.filter_map(|entry| match entry.kind {
            EntryKind::Message { content, .. } => Some(content),
            _ => None,
        });
        assert_eq!(received.collect::<Vec<_>>(), ["stored", "answer"]);
        assert_eq!(outbox::load_queued_row(database, peer, 0)?.unwrap().content, b"queued");
        assert!(outbox::load_sealed_row(database, MessageKey::MIN)?.is_some());
        let sql = "SELECT content, status FROM sent JOIN sent_contents USING (id) ORDER BY key";
        let rows = database.query_rows::<(Vec<u8>, Encoded<SentStatus>)>(sql, [])?;
        Ok(Vec::from_iter(rows.into_iter().map(|(content, status)| (content, status.0))))
    });
    let expected = [
        ("sent", SentStatus::Delivered),
        ("unreadable", SentStatus::Delivered),
        ("saved", SentStatus::Delivered),
        ("sealed", SentStatus::Pending),
    ];
    assert_eq!(read.await.unwrap(), expected.map(|(text, status)| (Vec::from(text), status)));
}

#[tokio::test]
async fn version_5_keeps_its_received_ids_receipts_and_pending_repairs() {
    let (_directory, peer) = open_fixture(PEER).await;
    let sql = "SELECT (SELECT count(*) FROM received), (SELECT count(*) FROM receipts),
               (SELECT count(*) FROM repairs), (SELECT count(*) FROM offered_messages)";
    let read = peer.read(|database| database.query_rows::<(u32, u32, u32, u32)>(sql, []));
    assert_eq!(read.await.unwrap(), [(3, 1, 1 + 256, 300 - 256)]);
}
