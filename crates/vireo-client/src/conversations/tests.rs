//! Edits, deletions and expiry on in-memory profiles, in orders and from senders that a test of real
//! processes cannot produce.

use std::time::Duration;

use vireo_protocol::limits::MAX_CIPHERTEXT_BYTES;
use vireo_protocol::{AccountId, Blob, Cursor, Event, Message, Timestamp, encode};

use super::deletion::{Reach, Scope, delete_message, erase_message, inherit_deletion};
use super::expiry::erase_expired_messages;
use super::index::index_history;
use super::reading::Page;
use crate::approvals::state::{load_link_state, open_inherited_state, seal_inherited_state};
use crate::copies::queue_copies;
use crate::crypto::prekeys::create_prekey_upload;
use crate::crypto::sealer::{Label, Sealer};
use crate::entry::START_CURSOR;
use crate::message_id::HeaderId;
use crate::payload::attributes::{Attributes, Edit, Expiry, Target};
use crate::payload::notice::Notice;
use crate::payload::{Extension, Original, Purpose};
use crate::profile::attributes::store_attributes;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::history::{insert_entry, load_cursor, store_cursor};
use crate::profile::outbox::{Copies, Job, load_queued_row, queue_job};
use crate::profile::sent::{SentRecord, store_own_record};
use crate::profile::sql::{Encoded, Statements};
use crate::reader::EntryReader;
use crate::test_device::{FEDERATION, TestDevice};
use crate::{Entry, EntryKind, LinkCode, MessageId, MessageKey, SentStatus};

const ID: HeaderId = HeaderId([1; 16]);
const TARGET: Target = Target { id: ID, key: None };

impl TestDevice {
    fn seal_labeled(
        &self,
        recipient: &Self,
        label: Label,
        attributes: Attributes,
        content: &[u8],
    ) -> Message {
        self.seal_extended(recipient, label, Extension::Attributes(attributes), content)
    }

    fn seal_extended(
        &self,
        recipient: &Self,
        label: Label,
        extension: Extension,
        content: &[u8],
    ) -> Message {
        let (account, device) = (recipient.identity.account, recipient.identity.to_device());
        let upload = create_prekey_upload(
            &recipient.database,
            FEDERATION,
            &recipient.identity.to_device_key(),
            0,
        );
        let sender = self.to_sender();
        let mut sealer = Sealer::new(&self.database, &sender).unwrap();
        if !sealer.select_sessions(account, &[device]).unwrap().is_empty() {
            sealer.start_session(account, device, &[upload.unwrap().prekeys[0].record]).unwrap();
        }
        sealer.add_extension(extension);
        sealer.encrypt_row(1, account, &[device], label, content).unwrap();
        sealer.store_changes().unwrap();
        self.take_sealed_messages().remove(0)
    }

    fn send_text(
        &self,
        recipient: &Self,
        id: HeaderId,
        attributes: Attributes,
        text: &str,
    ) -> EntryKind {
        let label = Label { id, ..Purpose::Message.into() };
        recipient.store_message(&self.seal_labeled(recipient, label, attributes, text.as_bytes()))
    }

    fn send_edit(&self, recipient: &Self, target: Target, revision: u32, text: &str) -> EntryKind {
        let attributes = Attributes {
            is_silent: true,
            edit: Some(Edit { target, revision }),
            ..Attributes::default()
        };
        self.send_text(recipient, HeaderId::generate(), attributes, text)
    }

    fn send_deletion(
        &self,
        recipient: &Self,
        author: &Self,
        target: Target,
        is_for_everyone: bool,
    ) -> EntryKind {
        let notice = Notice::Deleted { author: author.identity.account, target, is_for_everyone };
        let label = Purpose::Notice.into();
        recipient.store_message(&self.seal_labeled(
            recipient,
            label,
            Attributes::default(),
            &encode(&notice),
        ))
    }

    /// Stores the records that the outbox has after it has sealed an edit of `TARGET`.
    fn store_own_edit(&self, recipient: &Self) {
        let (id, key) = (HeaderId::generate(), MessageKey::new(Timestamp(5), [5; 10]));
        let (recipient, content) = (recipient.identity.account, Some("secret, edited".into()));
        let record = SentRecord { id, key, recipient, status: SentStatus::Pending, content };
        store_own_record(&self.database, &record, START_CURSOR).unwrap();
        let edit = Some(Edit { target: TARGET, revision: 1 });
        store_attributes(&self.database, id, Attributes { edit, ..Attributes::default() }).unwrap();
    }

    /// Lists `target` and `is_for_everyone` of each deletion notice that is queued for `recipient`.
    fn list_queued_deletions(&self, recipient: &Self) -> Vec<(Target, bool)> {
        let sql = "SELECT job FROM outbox_queued CROSS JOIN outbox USING (id) WHERE recipient = ?";
        let rows = self.database.query_rows(sql, [recipient.identity.account.0]).unwrap();
        let convert_row = |(Encoded(job),)| match job {
            Job::Notice(Notice::Deleted { target, is_for_everyone, .. }) => {
                Some((target, is_for_everyone))
            }
            _ => None,
        };
        rows.into_iter().filter_map(convert_row).collect()
    }

    /// Returns a device that has got the state of this one.
    fn approve_device(&self) -> Self {
        let (device, now) = (Self::new_unlisted(self.account_key.clone()), Timestamp::now());
        let mut list = load_own_device_list(&self.database, self.identity.account).unwrap().record;
        list.devices.push(device.identity.to_device());
        self.set_devices(list.version + 1, list.devices);
        let code = LinkCode::create(&device.database, &device.identity, now).unwrap();
        let state = encode(&load_link_state(&self.database, None, now).unwrap());
        seal_inherited_state(&self.database, &self.to_sender(), &code, &state).unwrap();
        let parts = self.take_sealed_messages();
        assert!(parts.iter().all(|part| part.ciphertext.len() <= MAX_CIPHERTEXT_BYTES));
        open_inherited_state(&device.database, device.to_recipient(), &parts, now).unwrap();
        device
    }

    /// Sends the copy of an edit of `TARGET` to `device` of the same account.
    fn send_copied_edit(&self, device: &Self) {
        let (id, key) = (HeaderId::generate(), MessageKey::new(Timestamp::now(), rand::random()));
        let (recipient, content) = (AccountId([2; 32]), Some("secret, edited".into()));
        let record = SentRecord { id, key, recipient, status: SentStatus::Pending, content };
        let edit = Some(Edit { target: TARGET, revision: 1 });
        let attributes = vec![(id, Attributes { edit, ..Attributes::default() })];
        let (extension, records) = (Extension::CopiedAttributes(attributes), encode(&vec![record]));
        device.store_message(&self.seal_extended(
            device,
            Purpose::Copies.into(),
            extension,
            &records,
        ));
    }

    fn advance_cursor(&self) -> Cursor {
        let previous = load_cursor(&self.database).unwrap();
        let cursor = Cursor { position: previous.position + 1, ..previous };
        store_cursor(&self.database, cursor).map(|()| cursor).unwrap()
    }

    fn store_message(&self, message: &Message) -> EntryKind {
        let mut reader = EntryReader::new(&self.database, self.to_recipient()).unwrap();
        let key = self.identity.to_device_key();
        let envelope =
            vireo_protocol::Envelope::sign_batch(std::slice::from_ref(message), FEDERATION, &key)
                .remove(0);
        let kind = reader.open_event(Event::Message(envelope), Ok(())).unwrap();
        let entry = Entry { cursor: self.advance_cursor(), appended_at: Timestamp(1), kind };
        insert_entry(&self.database, &entry).unwrap();
        reader.store_changes().unwrap();
        entry.kind
    }

    fn list_texts(&self, contact: &Self) -> Vec<String> {
        index_history(&self.database).unwrap();
        let page = Page::new(&self.database, self.to_recipient(), contact.identity.account, 10);
        let messages = page.load_messages(None).unwrap().into_iter();
        messages.map(|message| String::from_utf8(message.content.into()).unwrap()).collect()
    }

    fn has_plaintext(&self) -> bool {
        let sql = "SELECT 1 FROM (SELECT entry AS bytes FROM history UNION ALL SELECT kind FROM deferred_entries
                   UNION ALL SELECT content FROM sent_contents UNION ALL SELECT content FROM outbox_queued)
                   WHERE instr(bytes, CAST('secret' AS BLOB))";
        self.database.prepare(sql).unwrap().exists([]).unwrap()
    }
}

#[test]
fn only_the_author_edits_or_deletes_a_message() {
    let [alice, bob, mallory] = [(); 3].map(|()| TestDevice::generate());
    let EntryKind::Message { id, key, .. } =
        alice.send_text(&bob, ID, Attributes::default(), "text")
    else {
        panic!()
    };
    let target = Target { id: ID, key: Some(key) };
    for (author, is_for_everyone) in [(&alice, true), (&alice, false), (&mallory, false)] {
        let kind = mallory.send_deletion(&bob, author, target, is_for_everyone);
        assert!(
            matches!(&kind, EntryKind::Unreadable { reason, .. } if reason.contains("deletion")),
            "{kind:?}"
        );
    }
    let expiring = Attributes { expiry: Some(Expiry::At(Timestamp(0))), ..Attributes::default() };
    for kind in [
        mallory.send_edit(&bob, target, 1, "forged"),
        mallory.send_text(&bob, ID, expiring, "same header id"),
        mallory.send_deletion(&bob, &mallory, target, true),
    ] {
        assert!(kind.get_message_id().is_some_and(|other| other != id), "{kind:?}");
    }
    assert_eq!(bob.list_texts(&alice), ["text"]);
    let error = delete_message(&bob.database, bob.to_recipient(), id, Scope::Everyone).unwrap_err();
    assert!(error.to_string().contains("only its author"), "{error}");
}

#[test]
fn every_order_of_a_message_and_its_edits_and_deletion_has_the_same_result() {
    for order in 0..5 * 4 * 3 * 2 {
        let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
        let (mut steps, mut rest, mut has_deleted) = (vec![0, 1, 2, 3, 4], order, false);
        while !steps.is_empty() {
            let step = steps.remove(rest % steps.len());
            rest /= steps.len() + 1;
            if step == 4 && steps.is_empty() {
                assert_eq!(bob.list_texts(&alice), ["secret c"], "order {order}");
            }
            match step {
                0 => alice.send_text(&bob, ID, Attributes::default(), "secret"),
                1 => alice.send_edit(&bob, TARGET, 1, "secret z"),
                2 => alice.send_edit(&bob, TARGET, 2, "secret b"),
                3 => alice.send_edit(&bob, TARGET, 2, "secret c"),
                _ => alice.send_deletion(&bob, &alice, TARGET, true),
            };
            has_deleted |= step == 4;
            assert_eq!(bob.has_plaintext(), !has_deleted, "order {order}, step {step}");
        }
        assert_eq!(alice.send_deletion(&bob, &alice, TARGET, true), EntryKind::Control);
    }
}

#[test]
fn message_that_format_6_has_stored_without_its_id_is_edited_and_deleted_by_its_key() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let (sender, key) = (alice.identity.account, MessageKey::new(Timestamp(5), [5; 10]));
    let cursor = bob.advance_cursor();
    let entry = (
        cursor,
        Timestamp(5),
        0_u8,
        sender,
        alice.identity.to_device().id,
        key,
        Blob::from("secret"),
    );
    bob.database.execute_cached("INSERT INTO history VALUES (1, 1, ?)", [Encoded(entry)]).unwrap();
    let (target, expected) =
        (Target { id: ID, key: Some(key) }, Some(MessageId::new(sender, key.into())));
    assert_eq!(alice.send_edit(&bob, target, 1, "secret, edited").get_message_id(), expected);
    assert_eq!(bob.list_texts(&alice), ["secret, edited"]);
    assert_eq!(alice.send_deletion(&bob, &alice, target, true).get_message_id(), expected);
    alice.send_edit(&bob, target, 2, "secret, late");
    assert!(!bob.has_plaintext());
}

#[test]
fn deadline_erases_a_message_with_its_edits_and_its_deferred_entry() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let deadline = Timestamp::now();
    let attributes = Attributes { expiry: Some(Expiry::At(deadline)), ..Attributes::default() };
    let kind = alice.send_text(&bob, ID, attributes, "secret");
    alice.send_edit(&bob, TARGET, 1, "secret, edited");
    let sql = "INSERT INTO deferred_entries VALUES (1, '', NULL, ?, NULL)";
    bob.database.execute_cached(sql, [Encoded(kind)]).unwrap();
    for (now, expected) in [(deadline - Duration::from_millis(1), false), (deadline, true)] {
        assert_eq!(erase_expired_messages(&bob.database, bob.to_recipient(), now), Ok(expected));
        assert_eq!(bob.has_plaintext(), !expected);
    }
}

#[test]
fn deletion_for_everyone_removes_the_queued_copies_and_resends() {
    for (reach, expected) in [(Reach::OwnAccount, true), (Reach::BothAccounts, false)] {
        let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
        let (database, own, recipient) =
            (&alice.database, alice.to_recipient(), bob.identity.account);
        let (key, content) = (MessageKey::new(Timestamp(5), [5; 10]), Some("secret".into()));
        let record = SentRecord { id: ID, key, recipient, status: SentStatus::Delivered, content };
        store_own_record(database, &record, START_CURSOR).unwrap();
        let copies = Copies { keys: vec![(key, true)], devices: Vec::new(), attempt_count: 1 };
        queue_copies(database, own.account, copies).unwrap();
        let job = Job::Resend { original: Original { id: ID, key }, device: own.device };
        queue_job(database, recipient, &job, b"secret").unwrap();
        let sql = "INSERT INTO resends VALUES (?, ?, ?, 0, NULL, NULL)";
        database.execute_cached(sql, (ID.0, Encoded((recipient, own.device)), key.0)).unwrap();
        erase_message(database, own, own.account, TARGET, reach).unwrap();
        assert_eq!((alice.has_plaintext(), alice.list_texts(&bob).len()), (expected, 0));
    }
}

#[test]
fn device_that_is_linked_after_a_deletion_erases_a_later_edit() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    // These fill the link's first part for deletions.
    for _ in 0..4096 {
        inherit_deletion(&bob.database, AccountId([0; 32]), HeaderId(rand::random())).unwrap();
    }
    // The recipient's deletion for its account, and the author's for everyone.
    let carol = TestDevice::generate();
    for (deleter, approver, is_for_everyone) in [(&carol, &carol, false), (&alice, &bob, true)] {
        deleter.send_deletion(approver, &alice, TARGET, is_for_everyone);
        let device = approver.approve_device().approve_device();
        alice.send_edit(&device, TARGET, 1, "secret, edited");
        assert!(!device.has_plaintext());
    }
}

#[test]
fn device_that_is_linked_after_a_deletion_erases_a_later_copy_of_an_edit() {
    for is_for_everyone in [None, Some(false), Some(true)] {
        let alice = TestDevice::generate();
        erase_message(
            &alice.database,
            alice.to_recipient(),
            alice.identity.account,
            TARGET,
            Reach::OwnAccount,
        )
        .unwrap();
        if let Some(is_for_everyone) = is_for_everyone {
            alice.approve_device().send_deletion(&alice, &alice, TARGET, is_for_everyone);
        }
        let device = alice.approve_device();
        alice.send_copied_edit(&device);
        // A deletion from one device is not inherited.
        assert_eq!(device.has_plaintext(), is_for_everyone.is_none());
    }
}

#[test]
fn deletion_follows_an_edit_that_was_sealed_before_the_deletion_was_read() {
    for is_for_everyone in [true, false] {
        let (deleter, bob) = (TestDevice::generate(), TestDevice::generate());
        let [editor, new_device] =
            [(); 2].map(|()| TestDevice::new_unlisted(deleter.account_key.clone()));
        let devices = [&deleter, &editor, &new_device];
        for device in devices {
            device.set_devices(2, devices.map(|device| device.identity.to_device()).into());
        }
        editor.store_own_edit(&bob);
        // Neither reader has had the first deletion notice, which precedes its link.
        let readers = [(&new_device, true), (&bob, is_for_everyone)];
        for (reader, _) in readers {
            editor.send_edit(reader, TARGET, 1, "secret, edited");
            assert!(reader.has_plaintext());
        }
        for _ in 0..2 {
            deleter.send_deletion(&editor, &deleter, TARGET, is_for_everyone);
        }
        let queued_notices = readers.map(|(reader, _)| editor.list_queued_deletions(reader));
        for ((reader, is_in_scope), notices) in readers.into_iter().zip(queued_notices) {
            assert_eq!(notices, Vec::from_iter(is_in_scope.then_some((TARGET, is_for_everyone))));
            for (target, is_for_everyone) in notices {
                editor.send_deletion(reader, &editor, target, is_for_everyone);
            }
            assert_eq!(reader.has_plaintext(), !is_in_scope);
        }
    }
}

#[test]
fn deletion_is_not_repeated_by_its_sender_or_by_a_device_without_an_edit() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let other = TestDevice::new_unlisted(alice.account_key.clone());
    for device in [&alice, &other] {
        device.set_devices(2, vec![alice.identity.to_device(), other.identity.to_device()]);
    }
    alice.store_own_edit(&bob);
    let author = alice.identity.account;
    let notice = Notice::Deleted { author, target: TARGET, is_for_everyone: true };
    queue_job(&alice.database, author, &Job::Notice(notice), &[]).unwrap();
    for (sender, reader, expected_count) in [(&other, &alice, 1), (&alice, &other, 0)] {
        let kind = sender.send_deletion(reader, &alice, TARGET, true);
        assert!(matches!(kind, EntryKind::Deleted { .. }), "{kind:?}");
        assert_eq!(reader.list_queued_deletions(&alice).len(), expected_count);
        assert_eq!(reader.list_queued_deletions(&bob), []);
    }
}

#[test]
fn deletion_for_everyone_is_repeated_after_one_for_the_account() {
    let (editor, bob) = (TestDevice::generate(), TestDevice::generate());
    let deleter = editor.approve_device();
    editor.store_own_edit(&bob);
    for is_for_everyone in [false, true] {
        deleter.send_deletion(&editor, &deleter, TARGET, is_for_everyone);
    }
    assert_eq!(editor.list_queued_deletions(&bob), [(TARGET, true)]);
}

#[test]
fn copy_of_an_edit_has_no_content_after_a_deletion_for_the_account() {
    let alice = TestDevice::generate();
    let (database, account) = (&alice.database, alice.identity.account);
    alice.approve_device().send_deletion(&alice, &alice, TARGET, false);
    let (id, key) = (HeaderId::generate(), MessageKey::new(Timestamp(5), [5; 10]));
    let (recipient, content) = (AccountId([2; 32]), Some("secret, edited".into()));
    let record = SentRecord { id, key, recipient, status: SentStatus::Pending, content };
    store_own_record(database, &record, START_CURSOR).unwrap();
    let edit = Some(Edit { target: TARGET, revision: 1 });
    store_attributes(database, id, Attributes { edit, ..Attributes::default() }).unwrap();
    let copies = Copies { keys: vec![(key, true)], devices: Vec::new(), attempt_count: 1 };
    queue_copies(database, account, copies).unwrap();
    let row = load_queued_row(database, account, 0).unwrap().unwrap();
    assert_eq!(row.content, encode(&vec![SentRecord { content: None, ..record }]));
}

#[test]
fn only_a_notice_that_carries_nothing_but_receipts_is_silent() {
    let alice = TestDevice::generate();
    let (sender, author) = (alice.to_sender(), alice.identity.account);
    let mut sealer = Sealer::new(&alice.database, &sender).unwrap();
    let deletion = Notice::Deleted { author, target: TARGET, is_for_everyone: true };
    for (row_id, notice) in [(1, Notice::EMPTY), (2, deletion)] {
        let content = sealer.encode_notice(&notice);
        sealer.encrypt_row(row_id, author, &[], Purpose::Notice, &content).unwrap();
    }
    sealer.store_changes().unwrap();
    let messages = alice.take_sealed_messages();
    assert_eq!(Vec::from_iter(messages.iter().map(Message::is_silent)), [true, false]);
    assert_eq!(alice.store_message(&messages[0]), EntryKind::Control);
}

#[test]
fn relay_recognizes_only_a_silent_message_as_silent() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    for is_silent in [true, false] {
        let attributes = Attributes { is_silent, ..Attributes::default() };
        let message = alice.seal_labeled(&bob, Purpose::Message.into(), attributes, b"text");
        assert_eq!(
            (message.is_silent(), bob.open_message(&message)),
            (is_silent, Ok("text".to_owned()))
        );
    }
}
