//! The encryption scheme on in-memory profiles, without a relay.

mod revocation;

use std::collections::HashSet;
use std::time::Duration;

use vireo_protocol::limits::{MAX_ACTIVE_DEVICES, MAX_CIPHERTEXT_BYTES};
use vireo_protocol::{AccountId, Cursor, Message, Prekey, SecretKey, Timestamp, decode, encode};
use vodozemac::olm::{OlmMessage, PreKeyMessage};

use super::fallback::{HomeState, record_publication, rotate_fallback_key};
use super::prekeys::{
    create_prekey_upload, generate_one_time_keys, load_olm_account, load_outbound_account,
};
use super::ratchets::{Run, delete_obsolete_keys};
use super::sealer::Sealer;
use crate::approvals::state::{load_link_state, open_inherited_state, seal_inherited_state};
use crate::device_list::MAX_REVOKED_DEVICES;
use crate::message_id::HeaderId;
use crate::payload::attributes::{Attributes, Edit, Expiry, Target};
use crate::payload::{Extension, MAX_ENVELOPE_RECEIPTS, Payload, Purpose, ReadReceipt};
use crate::profile::device_lists::load_own_device_list;
use crate::repair::read_ranges::take_receipts;
use crate::test_device::{FEDERATION, TestDevice};
use crate::{LinkCode, MAX_CONTENT_BYTES};

impl TestDevice {
    /// Runs the prekey maintenance of `day` without one-time keys, and returns the fallback key.
    fn publish_fallback_key(&self, day: u64, unread_count: u64) -> Prekey {
        let home = HomeState {
            now: Timestamp(0) + Duration::from_hours(day * 24),
            timeline_end: Cursor { incarnation: 1, position: unread_count },
            delivery_window: Duration::from_hours(7 * 24),
        };
        let device_key = self.identity.to_device_key();
        rotate_fallback_key(&self.database, device_key.to_id(), home).unwrap();
        let upload = create_prekey_upload(&self.database, FEDERATION, &device_key, 0).unwrap();
        record_publication(&self.database, &upload, home.now).unwrap();
        upload.prekeys[0].record
    }

    fn link_device(&self) -> Self {
        let linked = Self::new_unlisted(self.account_key.clone());
        let mut list = load_own_device_list(&self.database, self.identity.account).unwrap().record;
        list.devices.push(linked.identity.to_device());
        self.set_devices(list.version + 1, list.devices);
        let code = LinkCode::create(&linked.database, &linked.identity, Timestamp(0)).unwrap();
        let state = load_link_state(&self.database, None, self.to_sender().now).unwrap();
        seal_inherited_state(
            &self.database,
            &self.to_sender(),
            &code,
            &vireo_protocol::encode(&state),
        )
        .unwrap();
        let parts = self.take_sealed_messages();
        assert_eq!(
            open_inherited_state(&linked.database, linked.to_recipient(), &parts, Timestamp::now()),
            Ok(None)
        );
        linked
    }
}

#[track_caller]
fn assert_exchange(sender: &TestDevice, recipient: &TestDevice) {
    assert_eq!(recipient.open_message(&sender.seal_message(recipient, "text")).unwrap(), "text");
}

#[track_caller]
fn assert_unreadable(recipient: &TestDevice, message: &Message, expected_reason: &str) {
    let reason = recipient.open_message(message).unwrap_err();
    assert!(reason.contains(expected_reason), "{reason}");
}

fn change_payload(mut message: Message, change: impl FnOnce(&mut Payload)) -> Message {
    let mut payload = decode(&message.ciphertext).unwrap();
    change(&mut payload);
    message.ciphertext = encode(&payload).into();
    message
}

#[test]
fn ciphertext_does_not_contain_the_plaintext() {
    let message = TestDevice::generate().seal_message(&TestDevice::generate(), "a secret text");
    assert!(!message.ciphertext.windows(6).any(|window| window == b"secret"));
}

#[test]
fn simultaneous_first_messages_start_a_working_conversation() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    for _ in 0..3 {
        let (to_bob, to_alice) = (alice.seal_message(&bob, "a"), bob.seal_message(&alice, "b"));
        assert_eq!(bob.open_message(&to_bob).unwrap(), "a");
        assert_eq!(alice.open_message(&to_alice).unwrap(), "b");
    }
    assert_exchange(&alice, &bob);
    assert_exchange(&bob, &alice);
}

#[test]
fn conversation_continues_after_any_number_of_lost_messages() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    for count in [5000, 1991, 1992, 2002] {
        let messages = alice.seal_messages(&[&bob], "last", count);
        assert_eq!(bob.open_message(&messages[count - 1]).unwrap(), "last");
        assert_exchange(&bob, &alice);
    }
}

#[test]
fn device_reads_its_messages_to_its_own_account() {
    let alice = TestDevice::generate();
    (0..3).for_each(|_| assert_exchange(&alice, &alice));
}

#[test]
fn linked_devices_read_messages_to_a_stale_device_list_until_inherited_keys_expire() {
    let (alice, carol, first) =
        (TestDevice::generate(), TestDevice::generate(), TestDevice::generate());
    assert_exchange(&alice, &first);
    let reply_in_transit = first.seal_message(&alice, "reply");
    let first_contact_in_transit = carol.seal_message(&first, "stale");
    let second = first.link_device();
    let third = second.link_device();
    alice.open_message(&reply_in_transit).unwrap();
    for message in [first_contact_in_transit, alice.seal_message(&first, "stale")] {
        for device in [&first, &second, &third] {
            assert_eq!(device.open_message(&message).unwrap(), "stale");
        }
    }
    let after_expiry = Timestamp::now() + Duration::from_secs(31 * 24 * 3600);
    delete_obsolete_keys(&third.database, after_expiry).unwrap();
    assert_unreadable(&third, &alice.seal_message(&first, "late"), "not encrypted for this device");

    // The next ratchet step, which the copies cannot follow, names the device that `first` linked.
    assert_exchange(&first, &alice);
    assert_eq!(load_own_device_list(&alice.database, first.identity.account).unwrap().version, 2);
}

#[test]
fn repeated_reordered_and_misaddressed_messages_are_unreadable() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let messages = alice.seal_messages(&[&bob], "text", 2);
    assert_unreadable(&TestDevice::generate(), &messages[0], "addressed to");
    bob.open_message(&messages[1]).unwrap();
    assert_unreadable(&bob, &messages[1], "repeated or out of order");
    assert_unreadable(&bob, &messages[0], "repeated or out of order");
    assert_exchange(&alice, &bob);
}

#[test]
fn sender_must_be_listed_in_a_device_list_that_its_account_signed() {
    let (alice, bob, other) =
        (TestDevice::generate(), TestDevice::generate(), TestDevice::generate());
    let mut message = other.seal_message(&bob, "text");
    message.flow.sender = alice.identity.account;
    assert_unreadable(&bob, &message, "does not list");
    let message = change_payload(message, |payload| {
        payload.sender_devices.record.account = alice.identity.account
    });
    assert_unreadable(&bob, &message, "signature does not match");
    assert_exchange(&alice, &bob);
}

#[test]
fn damaged_payload_is_unreadable_and_leaves_the_session_usable() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    assert_exchange(&alice, &bob);
    assert_exchange(&bob, &alice);
    let length = alice.seal_message(&bob, "text").ciphertext.len();
    for (index, mut message) in alice.seal_messages(&[&bob], "text", length).into_iter().enumerate()
    {
        let mut bytes = message.ciphertext.to_vec();
        // Only the envelope's signature covers the header.
        let payload: Payload = decode(&bytes).unwrap();
        let header_end = bytes.len() - encode(&payload.ciphertext).len();
        let header = header_end - encode(&payload.wrapped_keys[1]).len()..header_end;
        bytes[index] ^= 1;
        message.ciphertext = bytes.into();
        if let Ok(text) = bob.open_message(&message) {
            assert!(header.contains(&index) && text == "text", "byte {index}");
        }
    }
    assert_exchange(&alice, &bob);
}

#[test]
fn largest_message_to_the_most_devices_fits_an_envelope() {
    let (alice, account_key) = (TestDevice::generate(), SecretKey::generate());
    let devices: Vec<_> =
        (0..MAX_ACTIVE_DEVICES).map(|_| TestDevice::new_unlisted(account_key.clone())).collect();
    alice.set_devices(
        u64::MAX,
        vec![alice.identity.to_device(); MAX_ACTIVE_DEVICES + MAX_REVOKED_DEVICES],
    );
    let text = "x".repeat(MAX_CONTENT_BYTES);
    let message = alice.seal_messages(&Vec::from_iter(&devices), &text, 1).remove(0);
    let (device, incarnation, key) = ([0; 8], u32::MAX, message.key);
    let receipt = ReadReceipt { device, incarnation, first_key: key, last_key: key };
    let extensions = [
        Extension::Receipts(vec![receipt; MAX_ENVELOPE_RECEIPTS]),
        Extension::TransientSessions(vec![[0; 8]; MAX_ACTIVE_DEVICES]),
        Extension::AliasIds([HeaderId::generate(); 2]),
        Extension::Attributes(Attributes {
            has_attachments: true,
            is_silent: true,
            expiry: Some(Expiry::At(Timestamp(1 << 48))),
            edit: Some(Edit {
                target: Target { id: HeaderId::generate(), key: Some(key) },
                revision: u32::MAX,
            }),
        }),
    ];
    // The encoding of the list's length stands for the further byte of a silent message.
    let extension_bytes = encode(&extensions.map(|extension| extension.to_wrapped_key())[..]).len();
    let byte_count = message.ciphertext.len() + extension_bytes;
    assert!(byte_count <= MAX_CIPHERTEXT_BYTES, "the envelope has {byte_count} bytes");
    assert!(devices.iter().all(|device| device.open_message(&message).unwrap() == text));
}

#[test]
fn largest_ephemeral_message_to_the_most_devices_is_valid() {
    let alice = TestDevice::generate();
    let devices = vec![alice.identity.to_device(); MAX_ACTIVE_DEVICES + MAX_REVOKED_DEVICES];
    let (sender, content) = (alice.to_sender(), [0; crate::MAX_EPHEMERAL_BYTES]);
    let message = super::ephemerals::seal_ephemeral(
        &alice.database,
        &sender,
        sender.account,
        &devices[..MAX_ACTIVE_DEVICES],
        None,
        &content,
    );
    // The profile stores no list with repeated devices, so their bytes are added here.
    assert!(
        message.unwrap().ciphertext.len() + encode(&devices).len()
            <= vireo_protocol::Ephemeral::MAX_CIPHERTEXT_BYTES
    );
}

#[test]
fn content_above_the_limit_is_unreadable_and_the_session_continues() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let message = alice.seal_message(&bob, &"x".repeat(MAX_CONTENT_BYTES + 1));
    let reason = bob.open_message(&message).map(|text| text.len()).unwrap_err();
    assert!(reason.contains("message length"), "{reason}");
    assert_exchange(&alice, &bob);
}

#[test]
fn link_code_detects_a_typo_another_account_and_expiry() {
    let TestDevice { database, identity, .. } = TestDevice::generate();
    let now = Timestamp(1_000_000);
    let text = LinkCode::create(&database, &identity, now).unwrap().to_string();
    assert!(text[..text.len() - 1].parse::<LinkCode>().is_err());
    let code: LinkCode = text.parse().unwrap();
    assert_eq!(code.validate(identity.account, now), Ok(()));
    assert!(code.validate(AccountId(identity.account.0.map(|byte| !byte)), now).is_err());
    assert!(code.validate(identity.account, Timestamp(now.0 + 601_000)).is_err());
}

#[test]
fn fallback_key_is_deleted_once_no_unread_or_future_message_can_need_it() {
    let bob = TestDevice::generate();
    let first_key = bob.publish_fallback_key(0, 0);
    let seal_message =
        || TestDevice::generate().seal_with_prekeys(&[&bob], vec![first_key], "text", 1).remove(0);
    assert_eq!(bob.publish_fallback_key(37, 0), first_key);
    let second_key = bob.publish_fallback_key(38, 0);
    assert_ne!(second_key, first_key);
    assert_eq!(bob.publish_fallback_key(75, 0), second_key);
    assert_eq!(bob.publish_fallback_key(76, 1), second_key);
    assert_eq!(bob.open_message(&seal_message()).unwrap(), "text");
    assert_ne!(bob.publish_fallback_key(76, 0), second_key);
    assert_unreadable(&bob, &seal_message(), "unknown one-time key");
}

#[test]
fn expired_fallback_key_starts_no_session_and_ends_only_an_unanswered_one() {
    for is_answered in [false, true] {
        let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
        let messages =
            alice.seal_with_prekeys(&[&bob], vec![bob.publish_fallback_key(0, 0)], "text", 1);
        if is_answered {
            bob.open_message(&messages[0]).unwrap();
            assert_exchange(&bob, &alice);
        }
        alice
            .database
            .execute_batch("UPDATE fallback_prekeys SET fetched_at = fetched_at - 30 * 86400000")
            .unwrap();
        let (sender, account, device) =
            (alice.to_sender(), bob.identity.account, bob.identity.to_device());
        let mut sealer = Sealer::new(&alice.database, &sender).unwrap();
        sealer.start_session(account, device, &[]).unwrap();
        assert_eq!(sealer.select_sessions(account, &[device]).unwrap().is_empty(), is_answered);
    }
}

#[test]
fn imported_device_names_the_stale_device_list_and_reads_later_messages() {
    let (alice, first) = (TestDevice::generate(), TestDevice::generate());
    let imported = TestDevice::new_unlisted(first.account_key.clone());
    assert_unreadable(&imported, &alice.seal_message(&first, "stale"), "copy of the device list");
    assert_exchange(&alice, &imported);
}

#[test]
fn first_message_with_a_wrong_session_tag_consumes_no_prekey() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let message = change_payload(alice.seal_message(&bob, "text"), |payload| {
        payload.wrapped_keys[0].session_tag[0] ^= 1
    });
    assert_unreadable(&bob, &message, "session tag");
    assert_exchange(&alice, &bob);
}

/// Returns the ratchet key under which the first wrapped key is encrypted.
fn get_ratchet_key(message: &Message) -> [u8; 32] {
    let wrapped = decode::<Payload>(&message.ciphertext).unwrap().wrapped_keys.remove(0);
    let message = match OlmMessage::from_parts(wrapped.message_type, &wrapped.message).unwrap() {
        OlmMessage::Normal(message) => message,
        OlmMessage::PreKey(message) => message.message().clone(),
    };
    message.ratchet_key().to_bytes()
}

#[test]
fn restored_profile_reuses_no_ratchet_key_and_no_message_key() {
    // The backup is made with an unanswered session, after a reply, and in the middle of a chain.
    for exchange_count in 1..=4 {
        let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
        for (sender, recipient) in
            [(&alice, &bob), (&bob, &alice)].iter().cycle().take(exchange_count)
        {
            assert_exchange(sender, recipient);
        }
        let directory = tempfile::tempdir().unwrap();
        let restore_backup = |name| {
            let path = directory.path().join(name);
            alice.database.execute("VACUUM INTO ?", [path.to_str()]).unwrap();
            TestDevice {
                database: rusqlite::Connection::open(path).unwrap(),
                identity: alice.identity.clone(),
                account_key: alice.account_key.clone(),
                run: Run::generate(),
            }
        };
        let messages = [&alice, &restore_backup("first"), &restore_backup("second")]
            .map(|device| device.seal_message(&bob, "text"));
        let ratchet_keys = messages.each_ref().map(get_ratchet_key);
        assert_eq!(HashSet::from(ratchet_keys).len(), 3, "{exchange_count} exchanges");
        assert_eq!(HashSet::from(messages.map(|message| message.key)).len(), 3);
    }
}

#[test]
fn new_run_continues_a_session_after_a_reply_and_starts_one_without_the_peers_home() {
    let (alice, mut bob) = (TestDevice::generate(), TestDevice::generate());
    assert_exchange(&alice, &bob);
    for expected_message_type in [1, 0, 0] {
        bob.run = Run::generate();
        let message = bob.seal_with_prekeys(&[&alice], Vec::new(), "text", 1).remove(0);
        let payload = decode::<Payload>(&message.ciphertext).unwrap();
        assert_eq!(payload.wrapped_keys[0].message_type, expected_message_type);
        assert_eq!(alice.open_message(&message).unwrap(), "text");
    }
}

#[test]
fn intact_and_truncated_control_messages_leave_the_profile_usable() {
    for (index, length) in (0..9).flat_map(|index| [(index, 1), (index, usize::MAX)]) {
        let bob = TestDevice::generate();
        bob.receive_control_message(index, |bytes| bytes.into_iter().take(length).collect());
        assert_exchange(&TestDevice::generate(), &bob);
    }
}

#[test]
fn key_may_decrease_once_after_a_recovery_of_the_sender() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    assert_exchange(&alice, &bob);
    alice.set_devices(
        crate::device_list::compute_first_version(2),
        vec![alice.identity.to_device()],
    );
    for is_readable in [true, false] {
        let sql = "UPDATE incoming_flows SET last_key = ?";
        bob.database.execute(sql, [[0xff_u8; 16]]).unwrap();
        assert_eq!(bob.open_message(&alice.seal_message(&bob, "text")).is_ok(), is_readable);
    }
}

#[test]
fn receipts_omit_missing_and_unreadable_messages() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let mut messages = alice.seal_messages(&[&bob], "text", 6);
    let mut ciphertext = messages[4].ciphertext.to_vec();
    *ciphertext.last_mut().unwrap() ^= 1;
    messages[4].ciphertext = ciphertext.into();
    for index in [0, 1, 3, 4, 5] {
        assert_eq!(bob.open_message(&messages[index]).is_ok(), index != 4);
    }
    let receipts = take_receipts(&bob.database, alice.identity.account).unwrap();
    let ranges: HashSet<_> =
        receipts.iter().map(|receipt| [receipt.first_key, receipt.last_key]).collect();
    let expected = [[0, 1], [3, 3], [5, 5]].map(|range| range.map(|index| messages[index].key));
    assert_eq!(ranges, expected.into());
}

#[test]
fn runs_without_a_reply_keep_three_sessions_and_read_a_late_reply() {
    let (mut alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let mut replies = Vec::new();
    for index in 0..20 {
        alice.run = Run::generate();
        assert_eq!(bob.open_message(&alice.seal_message(&bob, "text")).unwrap(), "text");
        replies.extend((index == 5).then(|| bob.seal_message(&alice, "reply")));
    }
    for device in [&alice, &bob] {
        let sql = "SELECT count(*) FROM olm_sessions";
        assert_eq!(device.database.query_row(sql, [], |row| row.get(0)), Ok(3));
    }
    assert_eq!(alice.open_message(&replies[0]).unwrap(), "reply");
}

#[test]
fn concurrent_runs_start_at_most_two_sessions_each() {
    let (mut alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let (runs, mut tags) = ([(); 8].map(|()| Run::generate()), HashSet::new());
    for run in runs.iter().cycle().take(5 * runs.len()) {
        alice.run = run.clone();
        let message = alice.seal_message(&bob, "text");
        assert_eq!(bob.open_message(&message).unwrap(), "text");
        tags.insert(decode::<Payload>(&message.ciphertext).unwrap().wrapped_keys[0].session_tag);
    }
    assert!(tags.len() <= 2 * runs.len(), "{} sessions", tags.len());
}

#[test]
fn lookahead_uses_each_chain_index_once_however_many_rows_follow() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    assert_exchange(&alice, &bob);
    let (sender, account) = (alice.to_sender(), bob.identity.account);
    let devices = [bob.identity.to_device()];
    let mut indexes = Vec::new();
    // As many rows as announced, fewer, more, and one among them that is for no device.
    for (row_count, omitted_row) in [(51, None), (10, None), (200, None), (51, Some(20)), (1, None)]
    {
        let mut sealer = Sealer::new(&alice.database, &sender).unwrap();
        assert_eq!(sealer.select_sessions(account, &devices).unwrap(), []);
        for id in 0..row_count {
            let devices = if Some(id) == omitted_row { &[][..] } else { &devices };
            sealer.encrypt_row(id, account, devices, Purpose::Message, b"text").unwrap();
            if id == 0 {
                sealer.expect_rows(account, devices, 50);
            }
        }
        sealer.store_changes().unwrap();
        for (id, message) in (0..).zip(alice.take_sealed_messages()) {
            if Some(id) != omitted_row {
                assert_eq!(bob.open_message(&message).unwrap(), "text");
                let wrapped =
                    decode::<Payload>(&message.ciphertext).unwrap().wrapped_keys.remove(0);
                indexes.push(
                    PreKeyMessage::from_bytes(&wrapped.message).unwrap().message().chain_index(),
                );
            }
        }
    }
    assert!(indexes.is_sorted_by(|first, second| first < second), "{indexes:?}");
    // Only unused keys leave a gap.
    assert_eq!(indexes[60..62], [61, 103]);
}

#[test]
fn starting_a_session_neither_loads_nor_loses_the_one_time_keys() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    let device = alice.identity.to_device().id;
    generate_one_time_keys(&alice.database, device, 3).unwrap();
    assert_exchange(&alice, &bob);
    let accounts = [
        load_outbound_account(&alice.database, device, None),
        load_olm_account(&alice.database, device),
    ];
    assert_eq!(accounts.map(|account| account.unwrap().stored_one_time_key_count()), [0, 3]);
}

#[test]
fn new_sessions_do_not_evict_the_session_of_an_unread_reply() {
    let (alice, bob) = (TestDevice::generate(), TestDevice::generate());
    bob.open_message(&alice.seal_message(&bob, "first")).unwrap();
    let reply = bob.seal_message(&alice, "reply");
    for _ in 0..130 {
        // As at the end of a chain.
        alice.database.execute_batch("UPDATE olm_sessions SET can_send = 0").unwrap();
        alice.seal_with_prekeys(&[&bob], Vec::new(), "later", 1);
    }
    assert_eq!(alice.open_message(&reply).unwrap(), "reply");
}
