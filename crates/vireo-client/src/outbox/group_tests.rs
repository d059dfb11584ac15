//! Groups on in-memory profiles. The tests decide which envelope reaches whom, as a dishonest relay could.

use std::collections::{BTreeSet, HashMap};

use vireo_protocol::{
    AccountId, AccountSettings, Device, DeviceList, FlowId, Message, MessageKey, MessageStatus,
    SubmitMany, Timestamp,
};

use super::budget::Budget;
use super::group_sealing::TimelineEnd;
use super::key_state::KeyState;
use super::transaction::{Input, Sealed, run_transaction};
use crate::crypto::opener::{OpenError, Opener};
use crate::crypto::prekeys::create_prekey_upload;
use crate::crypto::ratchets::Run;
use crate::draft::Saved;
use crate::entry::START_CURSOR;
use crate::groups::listing::load_group;
use crate::groups::operations::Operation;
use crate::key_fetch::FetchedKeys;
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::groups::{GroupSummary, list_audience};
use crate::profile::outbox::insert_draft;
use crate::profile::properties::{Identity, Property};
use crate::profile::settings::StoredSettings;
use crate::profile::sql::Statements;
use crate::reader::EntryReader;
use crate::test_device::{FEDERATION, TestDevice};
use crate::{Draft, EntryKind, GroupChangeKind, GroupId};

const ALICE: usize = 0;
const BOB: usize = 1;
const CAROL: usize = 2;
const MALLORY: usize = 3;

#[test]
fn members_with_the_chain_share_one_upload_with_8_bytes_each() {
    let mut network = Network::new(&[BOB, CAROL, MALLORY]);
    network.send_text(ALICE, "brings the chain");
    network.uploads.clear();
    network.send_text(ALICE, &"x".repeat(600));
    let [upload] = &network.uploads[..] else { panic!("expected one upload") };
    assert!(upload.copies.len() == 3 && upload.copies.iter().all(|copy| copy.part.len() <= 8));
    assert!(upload.body.byte_count() < 1500);
    assert_eq!(network.list_texts(CAROL).len(), 2);
}

#[test]
fn invitations_to_a_full_group_share_their_records() {
    let mut network = Network::new(&[]);
    let invited = [BOB, CAROL, MALLORY].map(|index| network.get_account(index));
    let accounts = (0..996).map(|_| AccountId(rand::random())).chain(invited).collect();
    network.uploads.clear();
    network.change_group(ALICE, Operation::Add(accounts));
    let has_invitations =
        |upload: &&SubmitMany| upload.copies.iter().any(|copy| invited.contains(&copy.recipient));
    let [upload] = Vec::from_iter(network.uploads.iter().filter(has_invitations))[..] else {
        panic!("expected one upload")
    };
    assert!(upload.copies.len() == 3 && upload.copies.iter().all(|copy| copy.part.len() < 128));
    assert_eq!([BOB, CAROL, MALLORY].map(|index| network.count_members(index)), [1000; 3]);
}

#[test]
fn removed_member_cannot_decrypt_the_envelopes_of_others() {
    let mut network = Network::new(&[BOB, CAROL, MALLORY]);
    network.send_text(BOB, "brings the chain");
    let messages = network.seal_text(BOB, "before");
    assert!(network.can_decrypt(MALLORY, &network.find_message(&messages, CAROL)));
    network.deliver_messages(messages);

    network.change_group(ALICE, Operation::Remove([network.get_account(MALLORY)].into()));
    for text in ["starts a chain", "uses it"] {
        let messages = network.seal_text(BOB, text);
        assert_eq!(messages.len(), 2);
        assert!(!messages.iter().any(|message| network.can_decrypt(MALLORY, message)));
        network.deliver_messages(messages);
    }
    assert_eq!(network.list_texts(CAROL).len(), 4);
}

#[test]
fn removal_is_proved_again_after_a_change_of_devices() {
    let mut network = Network::new(&[MALLORY]);
    network.apply_operation(ALICE, Operation::Remove([network.get_account(MALLORY)].into()));
    let messages = network.seal_text(MALLORY, "crosses the removal");
    network.deliver_messages(messages);
    // A new device cannot decrypt these notices, and a recovery loses them.
    network.seal_rows(ALICE);
    let device = &network.devices[MALLORY];
    device.set_devices(2, vec![device.identity.to_device()]);
    device.database.execute_batch("DELETE FROM outbound_chains").unwrap();
    network.send_text(MALLORY, "has the same digest");
    assert_eq!(network.count_members(MALLORY), 1);
}

#[test]
fn revoked_device_cannot_decrypt_the_envelopes_of_others() {
    let mut network = Network::new(&[BOB, CAROL, MALLORY]);
    network.send_text(BOB, "brings the chain");
    let stolen = &network.devices[MALLORY];
    let devices = vec![
        Device { revoked: true, ..stolen.identity.to_device() },
        TestDevice::generate().identity.to_device(),
    ];
    let list = DeviceList { account: stolen.identity.account, version: 2, devices };
    store_device_list(&network.devices[BOB].database, &stolen.account_key.sign(FEDERATION, list))
        .unwrap();
    network.unreachable = Some(MALLORY);
    for text in ["starts a chain", "uses it"] {
        let messages = network.seal_text(BOB, text);
        assert!(
            !messages.is_empty()
                && !messages.iter().any(|message| network.can_decrypt(MALLORY, message))
        );
    }
}

#[test]
fn revocation_whose_notice_is_refused_by_a_block_ends_the_chain() {
    let mut network = Network::new(&[BOB, CAROL, MALLORY]);
    network.send_text(BOB, "brings the chain");
    let blocked_senders = [network.get_account(MALLORY)].into();
    let settings = StoredSettings::from(AccountSettings { blocked_senders, ..Default::default() });
    settings.store(&network.devices[BOB].database).unwrap();
    let stolen = &network.devices[MALLORY];
    let successor = TestDevice::generate().identity.to_device();
    stolen.set_devices(2, vec![Device { revoked: true, ..stolen.identity.to_device() }, successor]);
    network.keys[BOB] = KeyState::default();
    let messages = network.seal_text(BOB, "text");
    assert!(!network.can_decrypt(MALLORY, &network.find_message(&messages, CAROL)));
}

#[test]
fn member_answers_a_chain_that_its_revoked_device_may_have() {
    let mut network = Network::new(&[BOB, CAROL]);
    network.send_text(BOB, "brings the chain");
    let load_chain_id = |network: &Network| {
        let sql = "SELECT chain_id FROM outbound_chains";
        network.devices[BOB].database.query_rows::<([u8; 8],)>(sql, []).unwrap()
    };
    let (chain_id, carol) = (load_chain_id(&network), &network.devices[CAROL]);
    // Without the account key, this device does not announce the list.
    let stolen = Device { revoked: true, ..TestDevice::generate().identity.to_device() };
    carol.set_devices(2, vec![carol.identity.to_device(), stolen]);
    network.send_text(BOB, "uses the exposed chain");
    network.send_text(BOB, "starts another");
    assert_ne!(load_chain_id(&network), chain_id);
    assert_eq!(network.list_texts(CAROL).len(), 3);
}

#[test]
fn new_member_cannot_decrypt_an_earlier_message_that_is_sealed_later() {
    let mut network = Network::new(&[BOB]);
    network.send_text(ALICE, "brings the chain");
    network.unreachable = Some(CAROL);
    network.change_group(ALICE, Operation::Add([network.get_account(CAROL)].into()));
    network.send_text(ALICE, "first delayed");
    network.send_text(ALICE, "second delayed");
    network.change_group(ALICE, Operation::Add([network.get_account(MALLORY)].into()));
    network.send_text(ALICE, "brings the new member the chain");

    network.unreachable = None;
    let messages = network.seal_rows(ALICE);
    let decrypted = messages.iter().filter(|message| network.can_decrypt(MALLORY, message)).count();
    assert_eq!(decrypted, 1, "only the last message is for the new member");
    network.deliver_messages(messages);
    assert_eq!(
        network.list_texts(CAROL),
        ["first delayed", "second delayed", "brings the new member the chain"]
    );
}

#[test]
fn restored_sender_gives_a_new_member_no_used_index() {
    let mut network = Network::new(&[BOB, CAROL]);
    network.send_text(ALICE, "brings the chain");
    let database = &network.devices[ALICE].database;
    let (backup,): (String,) =
        database.query_rows("SELECT pickle FROM outbound_chains", []).unwrap().remove(0);
    network.send_text(ALICE, "uses an index");
    let earlier = network.seal_text(ALICE, "uses the next");
    network.devices[ALICE]
        .database
        .execute("UPDATE outbound_chains SET pickle = ?", [backup])
        .unwrap();
    network.devices[ALICE].run = Run::generate();

    network.change_group(ALICE, Operation::Add([network.get_account(MALLORY)].into()));
    let messages = network.seal_text(ALICE, "later");
    network.deliver_messages(vec![network.find_message(&messages, MALLORY)]);
    assert_eq!(network.list_texts(MALLORY), ["later"]);
    assert!(!earlier.iter().any(|message| network.can_decrypt(MALLORY, message)));
}

#[test]
fn shown_message_cannot_be_decrypted_again() {
    let mut network = Network::new(&[BOB]);
    network.send_text(ALICE, "brings the chain");
    let messages = network.seal_text(ALICE, "text");
    assert!(network.can_decrypt(BOB, &messages[0]));
    network.deliver_messages(messages.clone());
    assert!(!network.can_decrypt(BOB, &messages[0]));
}

#[test]
fn chain_of_another_group_is_refused() {
    let mut network = Network::new(&[BOB]);
    network.send_text(ALICE, "brings the chain");
    network.devices[BOB]
        .database
        .execute("UPDATE inbound_chains SET group_id = ?", [[0; 24]])
        .unwrap();
    let messages = network.seal_text(ALICE, "text");
    assert!(!network.can_decrypt(BOB, &messages[0]));
}

#[test]
fn change_of_a_demoted_admin_is_refused_and_affects_nobody() {
    let mut network = Network::new(&[BOB, CAROL, MALLORY]);
    network.change_group(ALICE, Operation::SetAdmins([network.get_account(MALLORY)].into()));
    network.apply_operation(MALLORY, Operation::Remove([network.get_account(CAROL)].into()));
    let backdated = network.seal_rows(MALLORY);
    network.change_group(ALICE, Operation::SetAdmins([].into()));
    for index in [ALICE, BOB, CAROL] {
        network.deliver_messages(vec![network.find_message(&backdated, index)]);
        let is_refusal = |kind: &EntryKind| matches!(kind, EntryKind::Unreadable { reason, .. } if reason.contains("no admin"));
        assert!(network.entries[index].iter().any(is_refusal), "{:?}", network.entries[index]);
        assert_eq!(network.count_members(index), 4);
    }
}

#[test]
fn void_removal_is_disputed_until_an_admin_adds_the_account_again() {
    let mut network = Network::new(&[BOB, CAROL, MALLORY]);
    let carol = network.get_account(CAROL);
    network.change_group(ALICE, Operation::SetAdmins([network.get_account(MALLORY)].into()));
    network.apply_operation(MALLORY, Operation::Remove([carol].into()));
    let removal = network.seal_rows(MALLORY);
    network.apply_operation(ALICE, Operation::SetAdmins([].into()));
    network.deliver_messages(vec![network.find_message(&removal, BOB)]);
    network.exchange_messages();

    let is_dispute = |kind: &EntryKind| matches!(kind, EntryKind::GroupChanged { changes, .. } if (changes[0].kind, changes[0].account) == (GroupChangeKind::Disputed, carol));
    assert!(network.entries[ALICE].iter().any(is_dispute));
    network.send_text(BOB, "withheld");
    network.change_group(ALICE, Operation::Add([carol].into()));
    network.send_text(BOB, "sent");
    assert_eq!(network.list_texts(CAROL), ["sent"]);
}

#[test]
fn oversized_group_is_suspended_and_keeps_the_audience_of_its_messages() {
    let mut network = Network::new(&[BOB, CAROL]);
    network.change_group(ALICE, Operation::SetAdmins([network.get_account(BOB)].into()));
    let load_summary = |network: &Network| {
        GroupSummary::load_for_sending(&network.devices[CAROL].database, network.group)
    };
    let audience =
        list_audience(&network.devices[CAROL].database, network.group, network.get_account(CAROL))
            .unwrap();
    let generate_accounts = || BTreeSet::from_iter((0..600).map(|_| AccountId(rand::random())));
    let additions = [(ALICE, generate_accounts()), (BOB, generate_accounts())];
    let deliver_change = |network: &mut Network, index, operation| {
        network.apply_operation(index, operation);
        let messages = network.seal_rows(index);
        network.deliver_messages(vec![network.find_message(&messages, CAROL)]);
    };
    for (index, accounts) in additions.clone() {
        deliver_change(&mut network, index, Operation::Add(accounts));
    }
    assert!(load_summary(&network).is_err_and(|error| error.to_string().contains("1203 members")));
    deliver_change(&mut network, BOB, Operation::Remove(additions[1].1.clone()));
    assert!(load_summary(&network).is_ok());
    let current =
        list_audience(&network.devices[CAROL].database, network.group, network.get_account(CAROL))
            .unwrap();
    assert!(audience.iter().all(|member| current.contains(member)));
}

#[test]
fn notice_with_any_changed_byte_adds_no_forged_member() {
    let device = TestDevice::generate();
    assert!(device.receive_group_notice(|plaintext| plaintext));
    for index in 0..400 {
        device.receive_group_notice(|mut plaintext| {
            let length = plaintext.len();
            plaintext[index % length] ^= 1;
            plaintext
        });
    }
}

struct Network {
    devices: Vec<TestDevice>,
    keys: Vec<KeyState>,
    entries: Vec<Vec<EntryKind>>,
    uploads: Vec<SubmitMany>,
    /// The device whose keys cannot be fetched.
    unreachable: Option<usize>,
    group: GroupId,
}

impl Network {
    /// Starts with a group of `ALICE` that `members` have accepted.
    fn new(members: &[usize]) -> Self {
        let devices = Vec::from_iter((0..4).map(|_| TestDevice::generate()));
        let owner = &devices[ALICE];
        let account_seed = Some(owner.account_key.to_seed());
        Identity { account_seed, ..owner.identity.clone() }.store(&owner.database).unwrap();
        let accounts = members.iter().map(|index| devices[*index].identity.account).collect();
        let group = devices[ALICE].to_groups().create_group("name".to_owned(), accounts).unwrap();
        let keys = devices.iter().map(|_| KeyState::default()).collect();
        let mut network = Self {
            devices,
            keys,
            entries: vec![Vec::new(); 4],
            uploads: Vec::new(),
            unreachable: None,
            group,
        };
        network.exchange_messages();
        members.iter().for_each(|index| network.change_group(*index, Operation::Accept));
        network
    }

    fn get_account(&self, index: usize) -> AccountId {
        self.devices[index].identity.account
    }

    fn find_message(&self, messages: &[Message], index: usize) -> Message {
        messages
            .iter()
            .find(|message| message.flow.recipient == self.get_account(index))
            .unwrap()
            .clone()
    }

    fn count_members(&self, index: usize) -> usize {
        load_group(&self.devices[index].database, self.get_account(index), self.group)
            .unwrap()
            .members
            .len()
    }

    fn list_texts(&self, index: usize) -> Vec<&str> {
        let entries = self.entries[index].iter();
        entries
            .filter_map(|kind| match kind {
                EntryKind::Message { content, .. } => str::from_utf8(content).ok(),
                _ => None,
            })
            .collect()
    }

    fn apply_operation(&self, index: usize, operation: Operation) {
        self.devices[index].to_groups().apply_operation(self.group, operation).unwrap();
    }

    fn change_group(&mut self, index: usize, operation: Operation) {
        self.apply_operation(index, operation);
        self.exchange_messages();
    }

    fn seal_text(&mut self, index: usize, text: &str) -> Vec<Message> {
        insert_draft(&self.devices[index].database, &Draft::to_group(self.group, text.to_owned()))
            .unwrap()
            .unwrap();
        self.seal_rows(index)
    }

    fn send_text(&mut self, index: usize, text: &str) {
        let messages = self.seal_text(index, text);
        self.deliver_messages(messages);
        self.exchange_messages();
    }

    /// Runs until no device has anything to send.
    fn exchange_messages(&mut self) {
        while let messages @ [_, ..] =
            &Vec::from_iter((0..4).flat_map(|index| self.seal_rows(index)))[..]
        {
            self.deliver_messages(messages.to_vec());
        }
    }

    fn deliver_messages(&mut self, messages: Vec<Message>) {
        for message in messages {
            let index =
                (0..4).find(|index| self.get_account(*index) == message.flow.recipient).unwrap();
            let device = &self.devices[index];
            let mut reader = EntryReader::new(&device.database, device.to_recipient()).unwrap();
            reader.advance_to(START_CURSOR, Timestamp::now());
            reader.start_archive(false);
            self.entries[index].push(match reader.open_message(&message) {
                Ok(kind) => kind,
                Err(OpenError::Unreadable(reason)) => EntryKind::Unreadable {
                    claimed_sender: message.flow.sender,
                    key: message.key,
                    reason,
                },
                Err(OpenError::Profile(error)) => panic!("{error}"),
            });
            reader.store_changes().unwrap();
        }
    }

    /// Returns whether the keys of a device decrypt `message`, whoever it is for. Changes nothing.
    fn can_decrypt(&self, index: usize, message: &Message) -> bool {
        let device = &self.devices[index];
        let transaction = device.database.unchecked_transaction().unwrap();
        let message = Message {
            flow: FlowId { recipient: self.get_account(index), ..message.flow },
            ..message.clone()
        };
        Opener::new(&transaction, device.to_recipient()).unwrap().decrypt_message(&message).is_ok()
    }

    /// Runs the outbox of a device until it has nothing to do. The home saves every envelope.
    fn seal_rows(&mut self, index: usize) -> Vec<Message> {
        let (device, keys) = (&self.devices[index], &mut self.keys[index]);
        (keys.timeline_end, keys.restore_checks.is_gap_checked) =
            (TimelineEnd::Known(START_CURSOR), true);
        let (mut messages, mut results) = (Vec::new(), Vec::new());
        let reachable =
            self.devices.iter().enumerate().filter(|(index, _)| Some(*index) != self.unreachable);
        let reachable = HashMap::<_, _>::from_iter(
            reachable.map(|(_, device)| (device.identity.account, device)),
        );
        loop {
            let input = Input {
                own: device.to_recipient(),
                now: Some(Timestamp::now()),
                own_devices: None,
                results: std::mem::take(&mut results),
                outcomes: Vec::new(),
                drafts: Vec::new(),
                polled_rows: Vec::new(),
                sender: Some(device.to_sender()),
                route: None,
                anchor: START_CURSOR.into(),
                submitted_through: MessageKey::MIN,
                budget: Budget::default(),
            };
            let output = run_transaction(&device.database, input, keys).unwrap();
            keys.finish_transaction(true);
            let mut has_progressed = !output.sealed.is_empty() || output.has_sealable_rows;
            for query in output.fetches.into_iter().map(|fetch| fetch.query) {
                let Some(TestDevice { database, identity, .. }) = reachable.get(&query.account)
                else {
                    continue;
                };
                let upload =
                    create_prekey_upload(database, FEDERATION, &identity.to_device_key(), 1)
                        .unwrap();
                let fetched = FetchedKeys {
                    is_absent: false,
                    devices: load_device_list(database, identity.account).unwrap(),
                    claimed_devices: query.claim_devices,
                    prekeys: upload.prekeys.iter().map(|prekey| prekey.record).collect(),
                };
                keys.fetched.insert(query.account, fetched);
                has_progressed = true;
            }
            for sealed in output.sealed {
                let rows = match sealed {
                    Sealed::Envelope { id, envelope, .. } => vec![(id, envelope.message)],
                    Sealed::Upload { ids, upload } => {
                        let messages =
                            upload.to_submits().into_iter().map(|submit| submit.envelope.message);
                        self.uploads.push(*upload);
                        ids.into_iter().zip(messages).collect()
                    }
                };
                for (id, message) in rows {
                    results.push((
                        id,
                        message.key,
                        Ok(Saved { key: message.key, status: MessageStatus::Delivered }),
                    ));
                    messages.push(message);
                }
            }
            if !has_progressed {
                return messages;
            }
        }
    }
}
