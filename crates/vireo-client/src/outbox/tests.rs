//! Transactions of the outbox around a recovery, on an in-memory profile.

use vireo_protocol::{
    ApiError, CommittedRoute, Cursor, DeviceId, Digest, ErrorCode, ExpiryReason, FlowId,
    MessageKey, MessageStatus, RelayId, Route, Timestamp,
};

use super::budget::Budget;
use super::key_state::KeyState;
use super::listing;
use super::transaction::{Input, Output, Sealed, run_transaction};
use crate::context::outcomes::Outcome;
use crate::copies::queue_early_copies;
use crate::crypto::prekeys::create_prekey_upload;
use crate::crypto::sealer::Sender;
use crate::draft::Saved;
use crate::entry::START_CURSOR;
use crate::key_fetch::FetchedKeys;
use crate::message_id::HeaderId;
use crate::payload::notice::Notice;
use crate::profile::device_lists::load_device_list;
use crate::profile::history::{delete_entries, insert_entry, store_cursor};
use crate::profile::outbox::{
    Job, RowId, derive_alias_ids, insert_draft, load_queued_row, queue_notice,
};
use crate::profile::sent::{
    SentRecord, list_pending_messages, load_record, load_status, raise_status, store_copied_record,
};
use crate::profile::sql::{Encoded, Statements};
use crate::repair::Repairs;
use crate::test_device::{FEDERATION, TestDevice};
use crate::{AccountId, Draft, Entry, EntryKind, SentStatus};

const END_CURSOR: Cursor = Cursor { incarnation: 9, position: 0 };

/// A sender whose first outbox row has been sealed under `first_key`, and queued again after a recovery.
struct Fixture {
    sender: TestDevice,
    recipient: TestDevice,
    incarnation: u64,
    first_key: MessageKey,
}

impl Fixture {
    fn new() -> Self {
        let (sender, recipient) = (TestDevice::generate(), TestDevice::generate());
        let draft = Draft::new(recipient.identity.account, "text");
        let mut fixture = Self { sender, recipient, incarnation: 1, first_key: MessageKey::MIN };
        fixture.run_transaction(KeyState::default(), |input| input.drafts.push(draft));
        (fixture.first_key, fixture.incarnation) = (fixture.seal_row(), 2);
        assert!(fixture.run_transaction(KeyState::default(), |_| ()).sealed.is_empty());
        fixture
    }

    fn run_transaction(&self, mut keys: KeyState, edit: impl FnOnce(&mut Input)) -> Output {
        self.run_with_keys(&mut keys, edit)
    }

    fn run_with_keys(&self, keys: &mut KeyState, edit: impl FnOnce(&mut Input)) -> Output {
        let mut input = Input {
            own: self.sender.to_recipient(),
            now: Some(Timestamp::now()),
            own_devices: None,
            results: Vec::new(),
            outcomes: Vec::new(),
            drafts: Vec::new(),
            polled_rows: Vec::new(),
            sender: Some(Sender { incarnation: self.incarnation, ..self.sender.to_sender() }),
            route: None,
            anchor: START_CURSOR.into(),
            submitted_through: MessageKey::MIN,
            budget: Budget::default(),
        };
        edit(&mut input);
        keys.restore_checks.is_gap_checked = true;
        run_transaction(&self.sender.database, input, keys).unwrap()
    }

    fn fetch_keys(&self) -> KeyState {
        let TestDevice { database, identity, .. } = &self.recipient;
        let upload = create_prekey_upload(database, FEDERATION, &identity.to_device_key(), 1);
        let fetched = FetchedKeys {
            is_absent: false,
            devices: load_device_list(database, identity.account).unwrap(),
            claimed_devices: vec![identity.to_device().id],
            prekeys: upload.unwrap().prekeys.iter().map(|prekey| prekey.record).collect(),
        };
        let mut keys = KeyState::default();
        keys.fetched.insert(identity.account, fetched);
        keys
    }

    /// Provides the recipient's keys, and returns the key that the row gets.
    fn seal_row(&self) -> MessageKey {
        let sealed = list_sealed_keys(&self.run_transaction(self.fetch_keys(), |_| ()));
        sealed.iter().find(|(id, ..)| *id == 1).unwrap().1
    }

    fn store_saved_result(&self, key: MessageKey) -> Output {
        let result = (1, key, Ok(Saved { key, status: MessageStatus::Pending }));
        self.run_transaction(KeyState::default(), |input| input.results.push(result))
    }

    fn store_outcome(&self, key: MessageKey, outcome: Outcome) {
        self.run_transaction(KeyState::default(), |input| input.outcomes.push((key, outcome)));
    }

    fn list_polled_keys(&self) -> Vec<MessageKey> {
        let start = (AccountId([0; 32]), MessageKey::MIN);
        let page = list_pending_messages(&self.sender.database, start).unwrap();
        page.into_iter().map(|(_, key)| key).collect()
    }

    fn has_failure_report(&self) -> bool {
        let jobs = self.sender.database.query_rows("SELECT job FROM outbox WHERE job NOTNULL", []);
        let is_report = |(Encoded(job),)| matches!(job, Job::Notice(Notice::Undelivered { .. }));
        jobs.unwrap().into_iter().any(is_report)
    }

    /// Adds a device to the sender's account, and returns it.
    fn add_own_device(&self) -> DeviceId {
        let other = TestDevice::generate().identity.to_device();
        self.sender.set_devices(2, vec![self.sender.identity.to_device(), other]);
        other.id
    }

    /// Stores another device's report that the first row was delivered under `key`.
    fn store_forwarded_delivery(&self, key: MessageKey) {
        let database = &self.sender.database;
        let (Encoded(id),) = database.query_rows("SELECT message_id FROM sent", []).unwrap()[0];
        let (recipient, status) = (self.recipient.identity.account, SentStatus::Delivered);
        let record = SentRecord { id, key, recipient, status, content: None };
        store_copied_record(database, &record, DeviceId([1; 32]), END_CURSOR).unwrap();
    }

    /// Lists the messages in the outbox's copies, each with whether its content is copied.
    fn list_copied_keys(&self) -> Vec<(MessageKey, bool)> {
        let jobs = self.sender.database.query_rows("SELECT job FROM outbox WHERE job NOTNULL", []);
        let get_keys = |(Encoded(job),)| match job {
            Job::Copies(copies) => copies.keys,
            _ => Vec::new(),
        };
        jobs.unwrap().into_iter().flat_map(get_keys).collect()
    }

    fn has_content(&self, key: MessageKey) -> bool {
        load_record(&self.sender.database, key, true).unwrap().unwrap().content.is_some()
    }
}

#[test]
fn requeued_message_is_neither_polled_nor_reported_under_its_first_key() {
    let fixture = Fixture::new();
    assert_eq!(fixture.list_polled_keys(), []);
    fixture.store_outcome(fixture.first_key, Outcome::Known(MessageStatus::Unknown));
    assert!(!fixture.has_failure_report());
}

#[test]
fn resealed_message_is_polled_whatever_the_status_of_its_first_key() {
    let fixture = Fixture::new();
    raise_status(&fixture.sender.database, fixture.first_key, SentStatus::Unknown).unwrap();
    let key = fixture.seal_row();
    fixture.store_saved_result(key);
    assert_eq!(fixture.list_polled_keys(), [key]);
}

#[test]
fn delivery_of_an_early_copy_is_forwarded_once() {
    let fixture = Fixture::new();
    let (key, device) = (MessageKey::new(Timestamp::now(), [1; 10]), fixture.add_own_device());
    let (id, recipient) = (HeaderId([1; 16]), fixture.recipient.identity.account);
    let content = Some(b"text".to_vec().into());
    let record = SentRecord { id, key, recipient, status: SentStatus::Pending, content };
    store_copied_record(&fixture.sender.database, &record, device, END_CURSOR).unwrap();
    for _ in 0..2 {
        fixture.store_outcome(key, Outcome::Known(MessageStatus::Delivered));
        assert_eq!(fixture.list_copied_keys(), [(key, false)]);
    }
}

#[test]
fn forwarded_delivery_does_not_make_the_sender_copy_the_content_again() {
    let fixture = Fixture::new();
    let key = fixture.seal_row();
    let (database, account) = (&fixture.sender.database, fixture.sender.identity.account);
    let device = fixture.add_own_device();
    // This transaction handles the new device, which discards the record of all earlier copies.
    fixture.run_transaction(KeyState::default(), |_| ());
    queue_early_copies(database, account, vec![device], vec![key]).unwrap();
    fixture.store_forwarded_delivery(key);
    fixture.store_saved_result(key);
    assert_eq!(fixture.list_copied_keys(), [(key, true), (key, false)]);
}

#[test]
fn resealed_message_keeps_its_key_when_the_delivery_of_its_first_key_is_forwarded() {
    let fixture = Fixture::new();
    let key = fixture.seal_row();
    fixture.store_forwarded_delivery(fixture.first_key);
    assert_eq!(load_status(&fixture.sender.database, key), Ok(Some(SentStatus::Delivered)));
    let refusal = Err(ApiError::new(ErrorCode::StaleIncarnation, "another recovery"));
    fixture.run_transaction(KeyState::default(), |input| input.results.push((1, key, refusal)));
    assert!(!fixture.has_failure_report());
}

#[test]
fn requeued_message_keeps_its_key_and_cannot_be_cancelled() {
    let fixture = Fixture::new();
    let database = &fixture.sender.database;
    let error = listing::cancel_message(database, 1).unwrap_err();
    assert!(error.to_string().contains("may have reached"), "{error}");
    assert_eq!(listing::list_messages(database).unwrap()[0].key, Some(fixture.first_key));
}

#[test]
fn deleted_message_that_is_requeued_keeps_its_content_until_it_is_saved() {
    let fixture = Fixture::new();
    delete_entries(&fixture.sender.database, END_CURSOR).unwrap();
    let key = fixture.seal_row();
    assert!(fixture.has_content(key));
    fixture.store_saved_result(key);
    assert!(!fixture.has_content(key));
}

#[test]
fn dropped_outcome_is_derived_although_an_earlier_gap_is_read_later() {
    let fixture = Fixture::new();
    let (database, key, now) = (&fixture.sender.database, fixture.seal_row(), Timestamp::now());
    fixture.store_saved_result(key);
    let cursor = Cursor { incarnation: 2, position: 1 };
    fixture.store_outcome(key, Outcome::Dropped { timeline_end: cursor });

    insert_entry(database, &Entry { cursor, appended_at: now, kind: EntryKind::Reset }).unwrap();
    store_cursor(database, cursor).unwrap();
    Repairs { database, own: fixture.sender.to_recipient(), now }.handle_timeline_gap().unwrap();
    fixture.run_transaction(KeyState::default(), |_| ());
    assert!(!fixture.has_failure_report());
    assert_eq!(load_status(database, key), Ok(Some(SentStatus::Delivered)));
}

#[test]
fn process_at_a_former_home_neither_seals_nor_submits() {
    let mut fixture = Fixture::new();
    let (account_key, home) = (fixture.sender.account_key.clone(), RelayId([1; 32]));
    let route = Route::new(account_key.to_id(), home);
    let [former, current] = [route, route.recover_at(home)]
        .map(|route| CommittedRoute::sign(account_key.sign(FEDERATION, route), &account_key));
    for (route, newer_route, submitted_count, sealed_count) in
        [(current, None, 1, 1), (former, Some(current), 0, 1), (current, None, 3, 3)]
    {
        fixture.incarnation = route.incarnation;
        let database = &fixture.sender.database;
        queue_notice(database, route.account, Notice::EMPTY).unwrap();
        let output =
            fixture.run_transaction(KeyState::default(), |input| input.route = Some(route));
        assert_eq!((output.newer_route, output.sealed.len()), (newer_route, submitted_count));
        let sql = "SELECT count(*) FROM outbox_sealed";
        assert_eq!(database.query_rows::<(u32,)>(sql, []).unwrap(), [(sealed_count,)]);
    }
}

#[test]
fn alias_of_an_idempotency_key_conflicts_only_for_the_same_recipient() {
    let [bob, carol] = [1, 2].map(|byte| AccountId([byte; 32]));
    for (first_key, second_key) in
        [("key", &*format!("key/{bob}/0")), (&format!("key/{bob}"), "key")]
    {
        let device = TestDevice::generate();
        let insert = |recipient, text: &'static str, key: &str| {
            let draft = Draft::new(recipient, text).with_key(key);
            insert_draft(&device.database, &draft).unwrap().map_err(|error| error.code)
        };
        assert_eq!(insert(bob, "text", first_key), Ok(1));
        assert_eq!(insert(bob, "text", second_key), Ok(1));
        assert_eq!(insert(bob, "other", second_key), Err(ErrorCode::KeyConflict));
        assert_eq!(insert(carol, "other", &format!("key/{carol}")), Ok(2));
    }
}

const RECIPIENT: AccountId = AccountId([1; 32]);

/// Returns the id that a draft with `key` gets, and restores the profile to before that draft.
fn compute_draft_id(device: &TestDevice, key: &str) -> HeaderId {
    let transaction = device.database.unchecked_transaction().unwrap();
    insert_draft(&transaction, &Draft::new(RECIPIENT, "text").with_key(key)).unwrap().unwrap();
    load_queued_row(&transaction, RECIPIENT, 0).unwrap().unwrap().message_id
}

fn assert_aliases_share_an_id(device: &TestDevice) {
    let expected = compute_draft_id(device, "key");
    assert_ne!(compute_draft_id(device, &format!("key/{RECIPIENT}/1")), expected);
    for alias in [format!("key/{RECIPIENT}"), format!("key/{RECIPIENT}/0")] {
        assert_eq!(compute_draft_id(device, &alias), expected, "an alias has another message id");
    }
}

fn generate_device_of_an_earlier_release() -> TestDevice {
    let device = TestDevice::generate();
    device.database.execute("DELETE FROM properties WHERE name = 'shared_alias_ids'", []).unwrap();
    device
}

#[test]
fn aliases_of_an_idempotency_key_share_a_message_id() {
    assert_aliases_share_an_id(&TestDevice::generate());
}

#[test]
fn upgraded_device_names_the_ids_of_the_aliases_that_it_has_not_stored() {
    let device = generate_device_of_an_earlier_release();
    let aliases = [format!("key/{RECIPIENT}/0"), format!("key/{RECIPIENT}")];
    let expected = aliases.each_ref().map(|alias| compute_draft_id(&device, alias));
    let draft = Draft::new(RECIPIENT, "text").with_key("key");
    let id = insert_draft(&device.database, &draft).unwrap().unwrap();
    assert_eq!(derive_alias_ids(&device.database, id, RECIPIENT), Ok(Some(expected)));

    let sql = "INSERT INTO outbox (idempotency_key, digest) SELECT ?, digest FROM outbox";
    device.database.execute(sql, [&aliases[0]]).unwrap();
    assert_eq!(derive_alias_ids(&device.database, id, RECIPIENT), Ok(None));
}

#[test]
fn upgraded_device_keeps_its_message_ids() {
    let (device, key) = (generate_device_of_an_earlier_release(), format!("key/{RECIPIENT}"));
    let input = [&Digest::compute(&[&RECIPIENT.0, b"text"]).0, key.as_bytes()].concat();
    let expected = Digest::compute(&[b"vireo/message-id/1", &device.identity.device_seed, &input]);
    assert_eq!(compute_draft_id(&device, &key).0, expected.0[..16]);
}

#[test]
fn failure_of_a_resealed_message_is_unknown_on_a_device_without_its_record() {
    let (fixture, other_device) = (Fixture::new(), TestDevice::generate());
    let (own, expired) =
        (other_device.to_recipient(), SentStatus::Expired(ExpiryReason::SenderBlocked));
    let repairs = Repairs { database: &other_device.database, own, now: Timestamp::now() };
    let recipient = fixture.recipient.identity.account;
    let flow =
        FlowId { sender: own.account, device: fixture.sender.to_recipient().device, recipient };
    let entry = repairs.handle_undelivered(flow, fixture.first_key, expired).unwrap();
    assert!(matches!(entry, EntryKind::Expired { .. }), "{entry:?}");
    let key = fixture.seal_row();
    assert_eq!(
        repairs.handle_undelivered(flow, key, expired),
        Ok(EntryKind::Unknown { recipient, key })
    );
}

#[test]
fn no_message_overtakes_a_sealed_one_that_the_home_refuses() {
    for is_inherited in [true, false] {
        let fixture = Fixture::new();
        let create_draft = || Draft::new(fixture.recipient.identity.account, "text");
        let first_key = fixture.seal_row();
        fixture.store_saved_result(first_key);
        let mut keys = fixture.fetch_keys();
        let sealed = list_sealed_keys(
            &fixture.run_with_keys(&mut keys, |input| input.drafts = vec![create_draft(); 3]),
        );
        let ids = Vec::from_iter(sealed.iter().map(|(id, ..)| *id));
        assert_eq!(ids.len(), 3);
        if is_inherited {
            keys = fixture.fetch_keys();
            let output =
                fixture.run_with_keys(&mut keys, |input| input.drafts.push(create_draft()));
            assert_eq!(output.sealed.len(), 3, "a later message is sealed before the answers");
        }
        let mut resealed_ids = Vec::new();
        for (id, key) in &sealed {
            let error = ApiError::new(ErrorCode::KeyOutOfOrder, "");
            let output = fixture.run_with_keys(&mut keys, |input| {
                input.results.push((*id, *key, Err(error)));
                input.submitted_through = sealed[2].1;
            });
            assert_eq!(resealed_ids, [0; 0], "a message is sealed before the last answer");
            resealed_ids.extend(list_sealed_keys(&output).iter().map(|(id, ..)| *id));
        }
        assert_eq!(resealed_ids.len(), 3 + usize::from(is_inherited));
        assert_eq!(resealed_ids[..3], ids);
    }
}

#[test]
fn requeued_message_waits_for_one_search_and_is_finished_if_it_has_expired() {
    let (sender, recipient) = (TestDevice::generate(), TestDevice::generate());
    let draft = Draft::new(recipient.identity.account, "text");
    let mut fixture = Fixture { sender, recipient, incarnation: 1, first_key: MessageKey::MIN };
    fixture.run_transaction(KeyState::default(), |input| input.drafts.push(draft));
    let (key, mut keys) = (fixture.seal_row(), fixture.fetch_keys());
    fixture.incarnation = 2;
    for _ in 0..2 {
        assert!(fixture.run_with_keys(&mut keys, |_| ()).sealed.is_empty());
    }
    assert_eq!(keys.expiry_check.unstarted.take(), Some([key].into()));

    let status = MessageStatus::Expired(ExpiryReason::SenderBlocked);
    raise_status(&fixture.sender.database, key, status.into()).unwrap();
    keys.expiry_check.finish_search();
    let output = fixture.run_with_keys(&mut keys, |_| ());
    assert_eq!(output.finished, [(1, Ok(Saved { key, status }))]);
    assert!(
        list_sealed_keys(&output).iter().all(|(id, ..)| *id != 1) && fixture.has_failure_report()
    );
    assert_eq!(keys.expiry_check.unstarted, None);
}

#[test]
fn failure_is_reported_once_on_a_device_without_the_copy() {
    let (device, now) = (TestDevice::generate(), Timestamp::now());
    let (database, own) = (&device.database, device.to_recipient());
    let (key, reason) = (MessageKey::new(now, [0; 10]), ExpiryReason::SenderBlocked);
    let kind = EntryKind::Expired { recipient: RECIPIENT, key, reason };
    insert_entry(database, &Entry { cursor: END_CURSOR, appended_at: now, kind }).unwrap();
    let status = SentStatus::Expired(reason);
    let notice = Notice::Undelivered { recipient: RECIPIENT, key, outbox_id: None, status };
    let sender = crate::peer::Peer { account: own.account, device: own.device };
    assert_eq!(
        Repairs { database, own, now }.handle_notice(sender, notice),
        Ok(EntryKind::Control)
    );
}

fn list_sealed_keys(output: &Output) -> Vec<(RowId, MessageKey)> {
    let get_key = |sealed: &Sealed| match sealed {
        Sealed::Envelope { id, envelope, .. } => (*id, envelope.message.key),
        Sealed::Upload { .. } => panic!("expected no message to a group"),
    };
    output.sealed.iter().map(get_key).collect()
}
