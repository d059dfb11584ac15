//! What the notices of any account can cost a device.

use rusqlite::StatementStatus;
use vireo_protocol::encode;

use super::*;
use crate::crypto::sealer::{Label, Sealer};
use crate::payload::notice::MAX_NOTICE_IDS;
use crate::payload::{Payload, Purpose};
use crate::reader::EntryReader;
use crate::test_device::TestDevice;

impl Fixture {
    fn generate_stranger(&self) -> Peer {
        Peer { account: SecretKey::generate().to_id(), ..self.addressee }
    }

    /// Returns the ids of the queued requests.
    fn take_requests(&self) -> Vec<HeaderId> {
        let get_id = |job| match job {
            Job::Notice(Notice::RepairRequest { original, .. }) => Some(original.id),
            _ => None,
        };
        self.take_jobs().into_iter().filter_map(get_id).collect()
    }
}

/// Returns `count` invented messages in key order.
fn generate_originals(count: usize) -> Vec<Original> {
    let keys =
        (0..count as u32).map(|index| MessageKey::new(START_TIME + MILLISECOND * index, [0; 10]));
    keys.map(|key| Original { id: HeaderId::generate(), key }).collect()
}

#[test]
fn notice_with_more_ids_than_an_offer_is_unreadable() {
    let fixture = Fixture::new();
    for (id_count, is_readable) in [(MAX_NOTICE_IDS, true), (MAX_NOTICE_IDS + 1, false)] {
        let ids = vec![HeaderId::generate(); id_count];
        for notice in [
            Notice::Offer { devices: Vec::new(), originals: generate_originals(id_count) },
            Notice::OfferAnswer { shown: ids[..1].to_vec(), missing: ids[1..].to_vec() },
            Notice::Replayed { device: fixture.addressee.device, ids },
        ] {
            let list = load_device_list(&fixture.database, fixture.addressee.account).unwrap();
            let payload = Payload {
                purpose: Purpose::Notice,
                sender_devices: list.unwrap(),
                wrapped_keys: Vec::new(),
                ciphertext: encode(&notice).into(),
            };
            assert_eq!(payload.decode_notice().is_ok(), is_readable);
        }
    }
}

#[test]
fn lookup_of_an_id_does_not_scan_the_queue() {
    let fixture = Fixture::new();
    let (repairs, stranger) = (fixture.to_repairs(Duration::ZERO), fixture.generate_stranger());
    for original in generate_originals(1000) {
        repairs.start_repair(stranger, original, None).unwrap();
    }
    assert_eq!(repairs.is_queued(stranger.account, HeaderId::generate()), Ok(false));
    let statement = fixture.database.prepare_cached(responder::IS_QUEUED_SQL).unwrap();
    let step_count = statement.get_status(StatementStatus::VmStep);
    assert!((1..100).contains(&step_count), "the lookup took {step_count} steps");
}

#[test]
fn offered_messages_are_all_requested_in_order_as_their_sender_answers() {
    let fixture = Fixture::new();
    let (repairs, sender) = (fixture.to_repairs(Duration::ZERO), fixture.generate_stranger());
    let originals = generate_originals(2000);
    for offer in originals.chunks(MAX_NOTICE_IDS) {
        repairs.answer_offer(sender, &[repairs.own.device], offer).unwrap();
    }
    for window in [0..256, 256..1280, 1280..2000, 0..0].map(|range| &originals[range]) {
        assert_eq!(
            fixture.take_requests(),
            Vec::from_iter(window.iter().map(|original| original.id))
        );
        for &original in window {
            repairs.accept_content(sender.account, original).unwrap();
        }
    }
}

#[test]
fn offer_of_a_device_that_is_gone_costs_one_window() {
    let fixture = Fixture::new();
    let (repairs, sender) = (fixture.to_repairs(Duration::ZERO), fixture.generate_stranger());
    repairs.answer_offer(sender, &[repairs.own.device], &generate_originals(1000)).unwrap();
    let ids = fixture.take_requests();
    assert_eq!(ids.len(), 256);
    for id in ids {
        repairs.fail_repair(sender.account, id, RepairFailure::SenderGone).unwrap();
    }
    repairs.advance_offer_window(sender).unwrap();
    assert!(fixture.take_jobs().is_empty());
}

#[test]
fn answers_to_strangers_are_bounded_in_bytes_and_stop_no_other_repair() {
    let fixture = Fixture::new();
    let (repairs, mut byte_count) = (fixture.to_repairs(Duration::ZERO), 0);
    let ids = vec![HeaderId::generate(); MAX_NOTICE_IDS];
    for stranger in [(); 20].map(|()| fixture.generate_stranger().account) {
        while repairs.has_quota(stranger).unwrap() {
            repairs.queue_offer_answer(stranger, Vec::new(), ids.clone()).unwrap();
            byte_count += encode(&fixture.take_jobs()).len();
            assert!(byte_count < 50 << 20, "the answers have {byte_count} bytes");
        }
    }
    fixture.store_message(1);
    for (sender, count) in [(fixture.generate_stranger(), 128), (fixture.addressee, 1000)] {
        for original in generate_originals(count) {
            repairs.start_repair(sender, original, None).unwrap();
        }
        assert_eq!(fixture.take_requests().len(), count);
    }
}

#[test]
fn offer_after_a_claimed_recovery_waits_for_the_quota() {
    let fixture = Fixture::new();
    let (repairs, account) = (fixture.to_repairs(Duration::ZERO), fixture.addressee.account);
    fixture.store_message(1);
    recipients::record_recipient(&fixture.database, account, START_TIME).unwrap();
    fixture
        .database
        .execute_batch("UPDATE recipients SET incarnation = 0, has_changed = 1")
        .unwrap();
    repairs.charge_content_quota(account, 80 << 20).unwrap();
    repairs.review_changed_recipients().unwrap();
    assert!(fixture.take_jobs().is_empty());
    fixture.to_repairs(Duration::from_hours(1)).review_changed_recipients().unwrap();
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::Offer { .. })]));
}

#[test]
fn only_its_recipient_can_report_the_key_of_a_stored_message() {
    let fixture = Fixture::new();
    let (repairs, stored) = (fixture.to_repairs(Duration::ZERO), fixture.store_message(1));
    let (forged, reason) =
        (Original { id: HeaderId::generate(), ..stored }, RepairFailure::Unanswered);
    for (sender, original, expected) in [
        (fixture.generate_stranger(), forged, None),
        (fixture.generate_stranger(), stored, None),
        (fixture.addressee, forged, None),
        (fixture.addressee, stored, Some(reason)),
    ] {
        let entry = repairs.handle_notice(sender, Notice::RepairAbandoned { original, reason });
        assert_eq!(get_failure(entry.unwrap()), expected);
    }
}

#[test]
fn invalid_device_list_is_neither_used_nor_kept() {
    let (fixture, account_key) = (Fixture::new(), SecretKey::generate());
    let (account, device) = (account_key.to_id(), fixture.identity.to_device());
    let [valid, invalid] = [1, 2].map(|count| {
        let list = DeviceList { account, version: count as u64, devices: vec![device; count] };
        account_key.sign(FederationId([1; 32]), list)
    });
    // Format 5 has stored such lists.
    let sql = "INSERT INTO device_lists (account, devices) VALUES (?, ?)";
    fixture.database.execute_cached(sql, (account.0, Encoded(&invalid))).unwrap();
    assert_eq!(load_device_list(&fixture.database, account), Ok(None));
    for list in [&valid, &invalid] {
        store_device_list(&fixture.database, list).unwrap();
        assert_eq!(load_device_list(&fixture.database, account), Ok(Some(valid.clone())));
    }
}

#[test]
fn resend_cannot_claim_a_future_key_in_its_header_or_in_an_offer() {
    for is_offered in [false, true] {
        let (stranger, device) = (TestDevice::generate(), TestDevice::generate());
        device.open_message(&stranger.seal_message(&device, "starts the session")).unwrap();
        let (sender, account) = (stranger.to_sender(), device.identity.account);
        let (id, key, listed) =
            (HeaderId::generate(), MessageKey::MAX, device.identity.to_device());
        let mut sealer = Sealer::new(&stranger.database, &sender).unwrap();
        let originals = Vec::from_iter(is_offered.then_some(Original { id, key }));
        let offer = encode(&Notice::Offer { devices: vec![listed.id], originals });
        sealer.encrypt_row(1, account, &[], Purpose::Notice, &offer).unwrap();
        assert_eq!(sealer.select_sessions(account, &[listed]), Ok(Vec::new()));
        let label = Label {
            purpose: Purpose::Message,
            id,
            original_key: Some(key),
            has_token: false,
            is_repetition: false,
        };
        sealer.encrypt_row(2, account, &[listed], label, b"text").unwrap();
        sealer.store_changes().unwrap();

        let mut reader = EntryReader::new(&device.database, device.to_recipient()).unwrap();
        let messages = stranger.take_sealed_messages();
        assert_eq!(reader.open_message(&messages[0]).ok(), Some(EntryKind::Control));
        let expected = messages[if is_offered { 0 } else { 1 }].key;
        let entry = reader.open_message(&messages[1]).ok();
        assert!(
            matches!(entry, Some(EntryKind::Message { key, .. }) if key == expected),
            "{entry:?}"
        );
    }
}

#[test]
fn stranger_cannot_report_a_key_that_was_never_sent() {
    let fixture = Fixture::new();
    let (original, reason) = (generate_originals(1)[0], RepairFailure::Unanswered);
    let notice = Notice::RepairAbandoned { original, reason };
    let entry =
        fixture.to_repairs(Duration::ZERO).handle_notice(fixture.generate_stranger(), notice);
    assert_eq!(entry.unwrap(), EntryKind::Control, "the claim becomes an entry");
}

#[test]
#[should_panic(expected = "known issue")]
fn stranger_cannot_report_an_unsent_key_to_a_second_device() {
    let (first, stranger) = (TestDevice::generate(), Fixture::new().generate_stranger());
    let second = TestDevice::new_unlisted(first.account_key.clone());
    second.set_devices(2, vec![first.identity.to_device(), second.identity.to_device()]);
    let repairs =
        Repairs { database: &second.database, own: second.to_recipient(), now: START_TIME };
    let (original, reason) = (generate_originals(1)[0], RepairFailure::Unanswered);
    let entry = repairs.handle_notice(stranger, Notice::RepairAbandoned { original, reason });
    assert_eq!(entry.unwrap(), EntryKind::Control, "known issue: the claim becomes an entry");
}

#[test]
fn many_strangers_cannot_stop_the_repair_for_a_new_contact() {
    let fixture = Fixture::new();
    let repairs = fixture.to_repairs(Duration::ZERO);
    for stranger in [(); 400].map(|()| fixture.generate_stranger().account) {
        while repairs.has_quota(stranger).unwrap() {
            repairs.charge_quota(stranger, MAX_NOTICE_IDS * size_of::<Original>()).unwrap();
        }
    }
    repairs.start_repair(fixture.generate_stranger(), generate_originals(1)[0], None).unwrap();
    assert_eq!(fixture.take_requests().len(), 1, "the weekly total is exhausted");
}

#[test]
#[should_panic(expected = "known issue")]
fn any_number_of_strangers_cannot_stop_the_repair_for_a_new_contact() {
    let fixture = Fixture::new();
    let repairs = fixture.to_repairs(Duration::ZERO);
    fixture.database.execute_batch("BEGIN").unwrap();
    // Uses the total and its first reserve.
    repairs.charge_quota(fixture.generate_stranger().account, 99_999 * 1024).unwrap();
    for _ in 0..20_000 {
        let stranger = vireo_protocol::AccountId(rand::random());
        assert_eq!(repairs.has_content_quota(stranger, 0), Ok(true));
        while repairs.has_content_quota(stranger, 0).unwrap() {
            repairs.charge_quota(stranger, 0).unwrap();
        }
    }
    repairs.start_repair(fixture.generate_stranger(), generate_originals(1)[0], None).unwrap();
    assert_eq!(fixture.take_requests().len(), 1, "known issue: the final reserve is exhausted");
}
