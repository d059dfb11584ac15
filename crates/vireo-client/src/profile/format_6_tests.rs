//! Two profiles that release ae6e30d wrote. Their keys are for tests only.

use vireo_protocol::{CommittedRoute, MessageKey};

use super::format_3_tests::{assert_decrypts_to, open_fixture};
use super::properties::{Identity, Property};
use super::sql::{Encoded, Statements};
use super::{Profile, contacts, device_lists, history, outbox};
use crate::entry::START_CURSOR;
use crate::{EntryKind, SentStatus};

/// Has a second device, a revoked one, a blocked account and a preferred standby home, and one
/// saved, one sealed and one queued message for [`PEER`].
const SENDER: &[u8] = include_bytes!("../../tests/fixtures/profile-6/profile.sqlite");
/// Its account has been recovered and has then moved.
const PEER: &[u8] = include_bytes!("../../tests/fixtures/profile-6-peer/profile.sqlite");

#[tokio::test]
async fn version_6_keeps_its_contacts_devices_history_outbox_and_sessions() {
    let (_directory, sender) = open_fixture(SENDER).await;
    assert_eq!(read_received_texts(&sender).await, ["stored", "answer"]);
    let read = sender.read(|database| {
        let peer = contacts::load_contacts(database)?["peer"];
        let account = Identity::load(database)?.unwrap().account;
        let list = device_lists::load_own_device_list(database, account)?;
        let revocations = Vec::from_iter(list.devices.iter().map(|device| device.revoked));
        assert_eq!(revocations, [false, false, true]);
        assert_eq!(outbox::load_queued_row(database, peer, 0)?.unwrap().content, b"queued");

        let sql = "SELECT content, status FROM sent JOIN sent_contents USING (id) ORDER BY key";
        let rows = database.query_rows::<(Vec<u8>, Encoded<SentStatus>)>(sql, [])?;
        let sent = Vec::from_iter(rows.into_iter().map(|(content, status)| (content, status.0)));
        let expected = [
            ("sent", SentStatus::Delivered),
            ("copied", SentStatus::Delivered),
            ("after the recovery", SentStatus::Delivered),
            ("saved", SentStatus::Pending),
            ("sealed", SentStatus::Pending),
        ];
        assert_eq!(sent, expected.map(|(text, status)| (Vec::from(text), status)));
        Ok(outbox::load_sealed_row(database, MessageKey::MIN)?.unwrap().1.0.message)
    });
    assert_decrypts_to(PEER, read.await.unwrap(), "sealed").await;
}

#[tokio::test]
async fn version_6_keeps_the_route_history_and_receipts_of_a_recovered_account() {
    let (_directory, peer) = open_fixture(PEER).await;
    assert_eq!(read_received_texts(&peer).await, ["sent", "copied", "after the recovery"]);
    let read = peer.read(|database| {
        let route = CommittedRoute::load(database)?.unwrap();
        assert_eq!((route.version, route.incarnation), (3, 2));
        let sql = "SELECT (SELECT count(*) FROM received), (SELECT count(*) FROM receipts)";
        database.query_rows::<(u32, u32)>(sql, [])
    });
    assert_eq!(read.await.unwrap(), [(3, 4)]);
}

async fn read_received_texts(profile: &Profile) -> Vec<bytes::Bytes> {
    let entries = profile.read(|database| history::load_entries(database, START_CURSOR));
    let get_content = |entry: crate::Entry| match entry.kind {
        EntryKind::Message { content, .. } => Some(content),
        _ => None,
    };
    entries.await.unwrap().into_iter().filter_map(get_content).collect()
}
