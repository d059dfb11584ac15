//! The bounds of repairs, on an in-memory profile with a simulated clock.

mod hostile_notices;

use std::collections::BTreeSet;

use vireo_protocol::{
    ApiError, Device, DeviceList, EncryptionKey, Envelope, ErrorCode, FederationId, FlowId,
    Message, MessageKey, SecretKey,
};

use super::*;
use crate::conversations::deletion::{Reach, erase_message};
use crate::crypto::prekeys::create_identity;
use crate::entry::START_CURSOR;
use crate::message_id::HeaderId;
use crate::outbox::results::Results;
use crate::payload::attributes::Target;
use crate::payload::notice::Notice;
use crate::payload::{Original, ReadReceipt, RepairToken, get_device_prefix};
use crate::peer::Peer;
use crate::profile::MIGRATIONS;
use crate::profile::addressees::record_addressees;
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::outbox::{Job, load_queued_row, store_envelope, store_job_key};
use crate::profile::properties::Identity;
use crate::profile::sent::{SentRecord, load_status, store_copied_record, store_own_record};
use crate::profile::sql::Encoded;
use crate::{EntryKind, MAX_CONTENT_BYTES, RepairFailure, SentStatus};

const START_TIME: Timestamp = Timestamp(1_800_000_000_000);
const MILLISECOND: Duration = Duration::from_millis(1);

/// A device with one contact.
struct Fixture {
    database: Connection,
    identity: Identity,
    /// The contact's device for which messages are sent.
    addressee: Peer,
    /// The contact's device that was added later.
    new_device: Peer,
}

impl Fixture {
    fn new() -> Self {
        let database = Connection::open_in_memory().unwrap();
        database.execute_batch(&MIGRATIONS.concat()).unwrap();
        let store_devices = |account_key: &SecretKey, devices| {
            let list = DeviceList { account: account_key.to_id(), version: 1, devices };
            store_device_list(&database, &account_key.sign(FederationId([1; 32]), list)).unwrap();
        };
        let own_key = SecretKey::generate();
        let identity = create_identity(&database, own_key.to_id(), None).unwrap();
        store_devices(&own_key, vec![identity.to_device()]);
        let account_key = SecretKey::generate();
        let account = account_key.to_id();
        let devices = [(); 2].map(|()| Device {
            id: SecretKey::generate().to_id(),
            encryption_key: EncryptionKey([9; 32]),
            revoked: false,
        });
        store_devices(&account_key, devices.to_vec());
        record_addressees(&database, account, &devices[..1]).unwrap();
        let [addressee, new_device] = devices.map(|device| Peer { account, device: device.id });
        Self { database, identity, addressee, new_device }
    }

    fn to_repairs(&self, elapsed: Duration) -> Repairs<'_> {
        let (account, device) = (self.identity.account, self.identity.to_device().id);
        let own = Recipient { federation: FederationId([1; 32]), account, device };
        Repairs { database: &self.database, own, now: START_TIME + elapsed }
    }

    fn store_message(&self, length: usize) -> Original {
        let (id, key) = (HeaderId::generate(), MessageKey::new(START_TIME, rand::random()));
        let (recipient, content) = (self.addressee.account, Some(vec![0; length].into()));
        let record = SentRecord { id, key, recipient, status: SentStatus::Delivered, content };
        store_own_record(&self.database, &record, START_CURSOR).unwrap();
        Original { id, key }
    }

    fn queue_resends(&self, elapsed: Duration) {
        self.to_repairs(elapsed).queue_due_resends(&BTreeSet::new()).unwrap();
    }

    /// Stores the addressee's receipt for `key`, from a list with its first `device_count` devices.
    fn store_receipt(&self, key: MessageKey, incarnation: u32, device_count: usize) {
        let Peer { account, device: reader } = self.addressee;
        let mut list = load_device_list(&self.database, account).unwrap().unwrap().record;
        list.devices.truncate(device_count);
        let device = get_device_prefix(self.identity.to_device().id);
        let receipt = ReadReceipt { device, incarnation, first_key: key, last_key: key };
        self.to_repairs(Duration::ZERO).store_receipts(reader, &list, &[receipt]).unwrap();
    }

    fn take_jobs(&self) -> Vec<Job> {
        let sql = "SELECT job FROM outbox_queued CROSS JOIN outbox USING (id) ORDER BY id";
        let rows = self.database.query_rows(sql, []).unwrap();
        self.database.execute_cached("DELETE FROM outbox_queued", []).unwrap();
        rows.into_iter().map(|(Encoded(job),)| job).collect()
    }

    /// Returns `None` if the request gets no answer.
    fn send_request(
        &self,
        elapsed: Duration,
        requester: Peer,
        original: Original,
        token: Option<RepairToken>,
    ) -> Option<Result<(), RepairFailure>> {
        self.to_repairs(elapsed).answer_request(requester, original, token).unwrap();
        self.queue_resends(elapsed);
        match self.take_jobs()[..] {
            [] => None,
            [Job::Resend { device, .. }, Job::Notice(Notice::Resent { .. })]
                if device == requester.device =>
            {
                Some(Ok(()))
            }
            [Job::Notice(Notice::RepairRefused { reason, .. })] => Some(Err(reason)),
            _ => panic!("expected at most one resend or refusal"),
        }
    }

    /// Seals the first queued row, which must be a resend, and stores a refusal with `code`.
    fn refuse_resend(&self, code: ErrorCode) {
        let Repairs { database, own, now } = self.to_repairs(Duration::ZERO);
        let recipient = self.addressee.account;
        let row = load_queued_row(database, recipient, 0).unwrap().unwrap();
        assert!(matches!(row.job, Some(Job::Resend { .. })), "row {} is not a resend", row.id);
        let flow = FlowId { sender: own.account, device: own.device, recipient };
        let key = MessageKey::new(now, rand::random());
        let messages = [Message { flow, key, ciphertext: Vec::new().into() }];
        let envelopes = Envelope::sign_batch(&messages, own.federation, &SecretKey::generate());
        store_envelope(database, row.id, &envelopes[0], 1).unwrap();
        store_job_key(database, row.id, key).unwrap();
        let refusal = Err(ApiError::new(code, String::new()));
        Results::new(database, own, now).store_answer(row.id, key, refusal).unwrap();
    }

    /// Returns the sender's entry for an answered request.
    fn read_request(&self, original: Original) -> EntryKind {
        let repairs = self.to_repairs(Duration::ZERO);
        let request = Notice::RepairRequest { device: repairs.own.device, original, token: None };
        repairs.handle_notice(self.addressee, request).unwrap()
    }
}

fn get_failure(entry: EntryKind) -> Option<RepairFailure> {
    let EntryKind::RepairFailed { reason, .. } = entry else { return None };
    Some(reason)
}

#[test]
fn message_is_resent_for_30_days_and_the_refusal_is_one_entry() {
    let (fixture, age) = (Fixture::new(), Duration::from_hours(30 * 24));
    let original = fixture.store_message(1);
    let send_request = |elapsed| fixture.send_request(elapsed, fixture.addressee, original, None);
    assert_eq!(send_request(age), Some(Ok(())));
    assert_eq!(fixture.read_request(original), EntryKind::Control);
    assert_eq!(send_request(age + MILLISECOND), Some(Err(RepairFailure::TooOld)));
    assert_eq!(get_failure(fixture.read_request(original)), Some(RepairFailure::TooOld));
    assert_eq!(fixture.read_request(original), EntryKind::Control);
}

#[test]
fn request_is_refused_if_its_message_disappears_before_the_resend() {
    for is_resend_queued in [false, true] {
        let fixture = Fixture::new();
        let (original, repairs) = (fixture.store_message(1), fixture.to_repairs(Duration::ZERO));
        repairs.answer_request(fixture.addressee, original, None).unwrap();
        if is_resend_queued {
            fixture.queue_resends(Duration::ZERO);
        }
        let (own, target) = (repairs.own, Target { id: original.id, key: None });
        erase_message(&fixture.database, own, own.account, target, Reach::BothAccounts).unwrap();
        fixture.queue_resends(Duration::ZERO);
        let jobs = fixture.take_jobs();
        let is_reported = matches!(
            jobs[usize::from(is_resend_queued)..],
            [Job::Notice(Notice::RepairRefused { .. }), Job::Notice(Notice::Undelivered { .. })]
        );
        assert!(is_reported, "is_resend_queued is {is_resend_queued}");
    }
}

/// The device cannot tell which incarnation has got the message.
#[test]
fn copy_from_after_a_recovery_is_unconfirmed_once_no_device_has_its_message() {
    let fixture = Fixture::new();
    let (repairs, recipient) = (fixture.to_repairs(Duration::ZERO), fixture.addressee.account);
    repairs.record_copy_recipient(recipient).unwrap();
    let recovered_at = START_TIME - Duration::from_mins(1);
    fixture.database.execute("UPDATE recipients SET recovered_at = ?", [recovered_at.0]).unwrap();
    let (id, key) = (HeaderId::generate(), MessageKey::new(START_TIME, [0; 10]));
    let content = Some(vec![0].into());
    let record = SentRecord { id, key, recipient, status: SentStatus::Delivered, content };
    let removed_device = SecretKey::generate().to_id();
    store_copied_record(&fixture.database, &record, removed_device, START_CURSOR).unwrap();
    repairs.track_copies(vec![record], 1).unwrap();
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::Offer { .. })]));

    let unconfirmed = SentStatus::Unreadable(RepairFailure::Unconfirmed);
    let statuses = [fixture.addressee, fixture.new_device].map(|reader| {
        repairs.handle_offer_answer(reader, &[], &[id]).unwrap();
        load_status(&fixture.database, key).unwrap().unwrap()
    });
    assert_eq!(statuses, [SentStatus::Delivered, unconfirmed]);
}

#[test]
fn message_is_resent_32_times() {
    let fixture = Fixture::new();
    let original = fixture.store_message(1);
    let send_request = || fixture.send_request(Duration::ZERO, fixture.addressee, original, None);
    (0..32).for_each(|_| assert_eq!(send_request(), Some(Ok(()))));
    assert_eq!(send_request(), Some(Err(RepairFailure::NotPermitted)));
    assert_eq!(get_failure(fixture.read_request(original)), Some(RepairFailure::NotPermitted));
}

/// A home refuses the keys of a restored profile until they exceed the flow's last key.
#[test]
fn resend_with_refused_keys_counts_once_toward_the_limit_and_the_quota() {
    let fixture = Fixture::new();
    let (requester, original) = (fixture.addressee, fixture.store_message(MAX_CONTENT_BYTES));
    fixture.to_repairs(Duration::ZERO).answer_request(requester, original, None).unwrap();
    fixture.queue_resends(Duration::ZERO);
    for _ in 0..(64_usize << 20).div_ceil(MAX_CONTENT_BYTES) {
        fixture.refuse_resend(ErrorCode::KeyOutOfOrder);
    }
    assert!(matches!(
        fixture.take_jobs()[..],
        [Job::Notice(Notice::Resent { .. }), Job::Resend { .. }]
    ));
    let send_request = || fixture.send_request(Duration::ZERO, requester, original, None);
    (1..32).for_each(|_| assert_eq!(send_request(), Some(Ok(()))));
    assert_eq!(send_request(), Some(Err(RepairFailure::NotPermitted)));
}

#[test]
fn new_device_needs_the_token_of_the_first_envelope() {
    let fixture = Fixture::new();
    let original = fixture.store_message(1);
    let refusal = Err(RepairFailure::NotPermitted);
    for (id, expected) in
        [(None, refusal), (Some(HeaderId::generate()), refusal), (Some(original.id), Ok(()))]
    {
        let token = id.map(|id| RepairToken::derive(&fixture.identity.device_seed, id));
        assert_eq!(
            fixture.send_request(Duration::ZERO, fixture.new_device, original, token),
            Some(expected)
        );
    }
}

#[test]
fn one_account_gets_64_mib_an_hour_and_then_only_short_messages() {
    let (fixture, period) = (Fixture::new(), Duration::from_hours(1));
    let originals = [(); 10].map(|()| fixture.store_message(MAX_CONTENT_BYTES));
    let send_request = |elapsed, index: usize| {
        fixture.send_request(elapsed, fixture.addressee, originals[index % 10], None)
    };
    for index in 0..(64_usize << 20).div_ceil(MAX_CONTENT_BYTES + 1024) {
        assert_eq!(send_request(Duration::ZERO, index), Some(Ok(())));
    }
    assert_eq!(send_request(period - MILLISECOND, 0), None);
    let text = fixture.store_message(4096);
    assert_eq!(fixture.send_request(Duration::ZERO, fixture.addressee, text, None), Some(Ok(())));
    // The deferred resend needs no further request.
    fixture.queue_resends(period);
    assert!(
        matches!(fixture.take_jobs()[..], [Job::Resend { original, .. }, _] if original.id == originals[0].id)
    );
}

#[test]
fn recipients_beyond_their_reserve_get_100_000_envelopes_a_week() {
    let (fixture, period) = (Fixture::new(), Duration::from_hours(7 * 24));
    let (original, repairs) = (fixture.store_message(1), fixture.to_repairs(Duration::ZERO));
    (0..128).for_each(|_| repairs.charge_quota(fixture.addressee.account, 0).unwrap());
    (129..100_000).for_each(|_| repairs.charge_quota(fixture.identity.account, 0).unwrap());
    let send_request = |elapsed| fixture.send_request(elapsed, fixture.addressee, original, None);
    assert_eq!(send_request(Duration::ZERO), Some(Ok(())));
    assert_eq!(send_request(period - MILLISECOND), None);
    assert_eq!(send_request(period), Some(Ok(())));
}

#[test]
fn requester_gives_up_after_8_requests_and_tells_the_sender_again_after_a_recovery() {
    let fixture = Fixture::new();
    let sender = fixture.addressee;
    let original = Original { id: HeaderId::generate(), key: MessageKey::MIN };
    let repairs = fixture.to_repairs(Duration::ZERO);
    assert!(repairs.start_repair(sender, original, None).unwrap());
    for _ in 0..8 {
        repairs.review_sender(sender.account, false, START_TIME).unwrap();
        assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::RepairRequest { .. })]));
        repairs.review_sender(sender.account, false, START_TIME + MILLISECOND).unwrap();
    }
    let Some(Job::Notice(notice)) = fixture.take_jobs().pop() else { panic!("expected a notice") };
    let own = Peer { account: repairs.own.account, device: repairs.own.device };
    let entry = repairs.handle_notice(own, notice).unwrap();
    assert_eq!(get_failure(entry), Some(RepairFailure::Unanswered));
    let assert_sender_is_told = || {
        let jobs = fixture.take_jobs();
        assert!(matches!(jobs[..], [Job::Notice(Notice::RepairAbandoned { .. })]));
    };
    assert_sender_is_told();

    repairs.handle_timeline_gap().unwrap();
    assert_sender_is_told();

    recipients::record_recipient(&fixture.database, sender.account, START_TIME).unwrap();
    fixture
        .database
        .execute_batch("UPDATE recipients SET incarnation = 0, has_changed = 1")
        .unwrap();
    repairs.review_changed_recipients().unwrap();
    assert_sender_is_told();
}

#[test]
fn stale_offer_fails_unless_the_message_is_confirmed_or_requested() {
    let fixture = Fixture::new();
    let (recipient, repairs) = (fixture.addressee.account, fixture.to_repairs(Duration::ZERO));
    let [confirmed, requested, missing] = [(); 3].map(|()| fixture.store_message(1));
    repairs.offer_messages_since(recipient, START_TIME).unwrap();
    repairs.handle_offer_answer(fixture.addressee, &[confirmed.id], &[missing.id]).unwrap();
    repairs.fail_stale_offers(START_TIME).unwrap();
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::Offer { .. })]));
    assert_eq!(
        fixture.send_request(Duration::ZERO, fixture.addressee, requested, None),
        Some(Ok(()))
    );

    repairs.fail_stale_offers(START_TIME + MILLISECOND).unwrap();
    let [Job::Notice(Notice::Undelivered { key, status, .. })] = fixture.take_jobs()[..] else {
        panic!("expected one failure report")
    };
    assert_eq!((key, status), (missing.key, SentStatus::Unreadable(RepairFailure::Unconfirmed)));
}

#[test]
fn message_that_format_3_has_shown_is_not_requested() {
    let fixture = Fixture::new();
    let (sender, original) = (fixture.addressee, fixture.store_message(1));
    let sql = "INSERT INTO migrated_flows VALUES (?, ?)";
    fixture.database.execute_cached(sql, (Encoded(sender), original.key.0)).unwrap();
    let repairs = fixture.to_repairs(Duration::ZERO);
    repairs.answer_offer(sender, &[repairs.own.device], &[original]).unwrap();
    let jobs = fixture.take_jobs();
    assert!(
        matches!(&jobs[..], [Job::Notice(Notice::OfferAnswer { shown, .. })] if *shown == [original.id])
    );
}

#[test]
fn receipt_ends_resends_to_its_reader_and_to_devices_that_it_does_not_list() {
    let refusal = Err(RepairFailure::AlreadyRead);
    for (incarnation, device_count, expected) in
        [(1, 1, [refusal, refusal]), (1, 2, [refusal, Ok(())]), (2, 1, [Ok(()), Ok(())])]
    {
        let fixture = Fixture::new();
        let [read, unread] = [(); 2].map(|()| fixture.store_message(1));
        fixture.store_receipt(read.key, incarnation, device_count);
        for (original, expected) in [(read, expected), (unread, [Ok(()); 2])] {
            let token = Some(RepairToken::derive(&fixture.identity.device_seed, original.id));
            let answers = [fixture.addressee, fixture.new_device]
                .map(|requester| fixture.send_request(Duration::ZERO, requester, original, token));
            assert_eq!(answers, expected.map(Some));
            assert_eq!(fixture.read_request(original), EntryKind::Control);
        }
    }
}

#[test]
fn receipt_for_a_resend_counts_for_its_original() {
    let fixture = Fixture::new();
    let (requester, original) = (fixture.addressee, fixture.store_message(1));
    let send_request = || fixture.send_request(Duration::ZERO, requester, original, None);
    assert_eq!(send_request(), Some(Ok(())));
    let key = MessageKey::generate_after(original.key, START_TIME);
    resends::store_resend_key(&fixture.database, requester, original.id, key, 1).unwrap();
    fixture.store_receipt(key, 1, 2);
    assert_eq!(send_request(), Some(Err(RepairFailure::AlreadyRead)));
}

#[test]
fn reader_that_never_replies_sends_one_receipt_for_25_messages_and_four_a_day() {
    let fixture = Fixture::new();
    let (sender, message_count) = (fixture.addressee, 500);
    let mut receipt_count = 0;
    for index in 0..message_count {
        let repairs = fixture.to_repairs(Duration::from_hours(24) * index / message_count);
        repairs.extend_read_range(sender, 1, MessageKey::new(repairs.now, [0; 10])).unwrap();
        repairs.add_receipt_credit(1).unwrap();
        repairs.queue_overdue_receipts().unwrap();
        for _ in fixture.take_jobs() {
            let receipts = read_ranges::take_receipts(&fixture.database, sender.account).unwrap();
            let [ReadReceipt { first_key, last_key, .. }] = receipts[..] else {
                panic!("expected one receipt, got {receipts:?}")
            };
            assert_eq!((first_key.timestamp(), last_key.timestamp()), (START_TIME, repairs.now));
            receipt_count += 1;
        }
    }
    assert_eq!(receipt_count, message_count / 25 + 4);
}

#[test]
fn read_message_that_two_devices_lack_is_offered_once_and_not_reported() {
    let fixture = Fixture::new();
    let (original, repairs) = (fixture.store_message(1), fixture.to_repairs(Duration::ZERO));
    fixture.store_receipt(original.key, 1, 1);
    fixture.database.execute_batch("DELETE FROM addressees").unwrap();
    repairs.offer_messages_since(fixture.addressee.account, START_TIME).unwrap();
    for device in [fixture.addressee, fixture.new_device] {
        repairs.handle_offer_answer(device, &[], &[original.id]).unwrap();
    }
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::Offer { .. })]));
}

#[test]
fn sender_without_a_known_device_list_is_not_gone() {
    let fixture = Fixture::new();
    let (original, repairs) = (fixture.store_message(1), fixture.to_repairs(Duration::ZERO));
    let sender = Peer { account: SecretKey::generate().to_id(), ..fixture.addressee };
    repairs.start_repair(sender, original, None).unwrap();
    repairs.review_sender(sender.account, false, START_TIME).unwrap();
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::RepairRequest { .. })]));
}

#[test]
fn offers_are_answered_once_in_a_transaction_and_use_no_attempts() {
    let fixture = Fixture::new();
    let sender = fixture.addressee;
    let original = Original { id: HeaderId::generate(), key: MessageKey::MIN };
    let assert_one_request =
        || assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::RepairRequest { .. })]));
    for index in 0..2 * MAX_ATTEMPTS {
        let repairs = fixture.to_repairs(MILLISECOND * index);
        (0..3).for_each(|_| {
            repairs.answer_offer(sender, &[repairs.own.device], &[original]).unwrap()
        });
        assert_one_request();
    }
    fixture.to_repairs(Duration::ZERO).retry_repair(sender.account, original.id).unwrap();
    assert_one_request();
}

#[test]
fn open_offer_is_repeated_when_the_device_list_changes() {
    let fixture = Fixture::new();
    let (recipient, repairs) = (fixture.addressee.account, fixture.to_repairs(Duration::ZERO));
    fixture.store_message(1);
    recipients::record_recipient(&fixture.database, recipient, START_TIME).unwrap();
    repairs.offer_messages_since(recipient, START_TIME).unwrap();
    fixture.take_jobs();
    fixture.database.execute_batch("UPDATE recipients SET has_changed = 1").unwrap();
    repairs.review_changed_recipients().unwrap();
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::Offer { .. })]));
}

#[test]
fn timeline_gap_repeats_a_request_whose_attempts_are_exhausted() {
    let fixture = Fixture::new();
    let (sender, repairs) = (fixture.addressee, fixture.to_repairs(Duration::ZERO));
    let original = Original { id: HeaderId::generate(), key: MessageKey::MIN };
    for _ in 0..MAX_ATTEMPTS {
        repairs.start_repair(sender, original, None).unwrap();
    }
    assert_eq!(fixture.take_jobs().len(), MAX_ATTEMPTS as usize);

    repairs.handle_timeline_gap().unwrap();
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::RepairRequest { .. })]));
    repairs.review_sender(sender.account, false, START_TIME + MILLISECOND).unwrap();
    assert!(matches!(fixture.take_jobs()[..], [Job::Notice(Notice::RepairEnded { .. })]));
}

#[test]
fn expired_message_is_not_resent_and_keeps_its_status() {
    let fixture = Fixture::new();
    let (original, status) =
        (fixture.store_message(1), SentStatus::Expired(crate::ExpiryReason::SenderBlocked));
    fixture.database.execute_cached("UPDATE sent SET status = ?", [Encoded(status)]).unwrap();
    let answer = fixture.send_request(Duration::ZERO, fixture.addressee, original, None);
    assert_eq!(answer, Some(Err(RepairFailure::NotPermitted)));
    assert_eq!(
        crate::profile::sent::load_status(&fixture.database, original.key),
        Ok(Some(status))
    );
}

#[test]
fn confirmed_message_is_offered_only_to_an_addressee_that_lacks_it() {
    let fixture = Fixture::new();
    let (original, repairs) = (fixture.store_message(1), fixture.to_repairs(Duration::ZERO));
    repairs.handle_offer_answer(fixture.new_device, &[original.id], &[]).unwrap();
    for device in [fixture.new_device, fixture.addressee] {
        repairs.handle_offer_answer(device, &[], &[original.id]).unwrap();
    }
    assert!(
        matches!(&fixture.take_jobs()[..], [Job::Notice(Notice::Offer { devices, .. })] if *devices == [fixture.addressee.device])
    );
}

#[test]
fn message_of_an_outbox_that_is_restored_after_a_year_is_shown_once() {
    let fixture = Fixture::new();
    let original = Original { id: HeaderId::generate(), key: MessageKey::new(START_TIME, [0; 10]) };
    let is_shown_after = |day_count: u64| {
        let repairs = fixture.to_repairs(Duration::from_hours(day_count * 24));
        delete_obsolete_rows(&fixture.database, repairs.now).unwrap();
        repairs.accept_content(fixture.addressee.account, original).unwrap().is_some()
    };
    assert_eq!([0, 365].map(is_shown_after), [true, false]);
    assert!(!is_shown_after(366), "the recipient has forgotten the message id");
}

/// Returns a profile that has shown one message `age` ago.
fn show_old_message(age: Duration) -> (Fixture, Original) {
    let fixture = Fixture::new();
    let original = Original { id: HeaderId::generate(), key: MessageKey::new(START_TIME, [0; 10]) };
    fixture.to_repairs(Duration::ZERO).accept_content(fixture.addressee.account, original).unwrap();
    delete_obsolete_rows(&fixture.database, START_TIME + age).unwrap();
    (fixture, original)
}

#[test]
#[should_panic(expected = "known issue")]
fn device_that_is_linked_a_year_later_shows_no_message_of_a_restored_outbox() {
    let age = RECEIVED_ID_RETENTION + MILLISECOND;
    let ((approver, original), linked) = (show_old_message(age), Fixture::new());
    let repairs = linked.to_repairs(age);
    inherited::InheritedRepairs::load(&approver.database).unwrap().store(repairs).unwrap();
    let shown_key = repairs.accept_content(approver.addressee.account, original).unwrap();
    assert_eq!(shown_key, None, "known issue: the linked device gets history");
}

#[test]
#[should_panic(expected = "known issue")]
fn received_message_takes_no_space_after_a_century() {
    let (fixture, _) = show_old_message(100 * RECEIVED_ID_RETENTION);
    let rows = fixture.database.query_rows::<(i64,)>("SELECT digest FROM received_digests", []);
    assert_eq!(rows.unwrap(), [], "known issue: the profile keeps a digest");
}

#[test]
fn message_that_is_offered_twice_is_reported_as_undeliverable_once() {
    let fixture = Fixture::new();
    let (repairs, sender) = (fixture.to_repairs(Duration::ZERO), fixture.addressee);
    let original = Original { id: HeaderId::generate(), key: MessageKey::new(START_TIME, [0; 10]) };
    let is_reported = [(); 2].map(|()| {
        repairs.answer_offer(sender, &[repairs.own.device], &[original]).unwrap();
        let entry = repairs.fail_repair(sender.account, original.id, RepairFailure::Undeliverable);
        entry.unwrap() != EntryKind::Control
    });
    assert_eq!(is_reported, [true, false]);
}
