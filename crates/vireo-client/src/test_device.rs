//! A device on an in-memory profile without a relay, for tests and the ciphertext fuzzer.

use std::sync::Arc;

use rusqlite::Connection;
use vireo_protocol::{
    Device, DeviceList, FederationId, Message, MessageKey, Prekey, SecretKey, Signed, Timestamp,
    encode,
};

use crate::crypto::ephemerals::{open_ephemeral, seal_ephemeral};
use crate::crypto::opener::OpenError;
use crate::crypto::prekeys::{create_identity, create_prekey_upload};
use crate::crypto::ratchets::Run;
use crate::crypto::sealer::{Sealer, Sender};
use crate::entry::START_CURSOR;
use crate::groups::Groups;
use crate::groups::exchange::Reading;
use crate::groups::listing::load_group;
use crate::message_id::HeaderId;
use crate::payload::attributes::Target;
use crate::payload::notice::Notice;
use crate::payload::{Original, Purpose};
use crate::peer::Recipient;
use crate::profile::MIGRATIONS;
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::outbox::{Job, insert_draft, load_queued_row, load_sealed_row};
use crate::profile::properties::Identity;
use crate::profile::sent::{SentRecord, store_own_record};
use crate::reader::EntryReader;
use crate::{Draft, EntryKind, RepairFailure, SentStatus};

pub(crate) const FEDERATION: FederationId = FederationId([1; 32]);

/// A device of its own account.
pub struct TestDevice {
    pub(crate) database: Connection,
    pub(crate) identity: Identity,
    pub(crate) account_key: SecretKey,
    pub(crate) run: Arc<Run>,
}

impl TestDevice {
    /// Creates a device with random keys.
    pub fn generate() -> Self {
        let device = Self::new_unlisted(SecretKey::generate());
        device.set_devices(1, vec![device.identity.to_device()]);
        device
    }

    pub(crate) fn new_unlisted(account_key: SecretKey) -> Self {
        let database = Connection::open_in_memory().unwrap();
        database.execute_batch(&MIGRATIONS.concat()).unwrap();
        let identity = create_identity(&database, account_key.to_id(), None).unwrap();
        Self { database, identity, account_key, run: Run::generate() }
    }

    pub(crate) fn set_devices(&self, version: u64, devices: Vec<Device>) {
        let list = DeviceList { account: self.identity.account, version, devices };
        store_device_list(&self.database, &self.account_key.sign(FEDERATION, list)).unwrap();
    }

    fn load_listed_device(&self) -> Device {
        let device = self.identity.to_device();
        let list = load_device_list(&self.database, self.identity.account).unwrap();
        let find_device = |list: Signed<DeviceList>| {
            list.iter_active().copied().find(|listed| listed.id == device.id)
        };
        list.and_then(find_device).unwrap_or(device)
    }

    pub(crate) fn to_sender(&self) -> Sender {
        let (account, device_key) = (self.identity.account, self.identity.to_device_key());
        Sender {
            federation: FEDERATION,
            account,
            device_key,
            incarnation: 1,
            now: Timestamp::now(),
            run: self.run.clone(),
        }
    }

    pub(crate) fn to_recipient(&self) -> Recipient {
        let device = self.identity.to_device().id;
        Recipient { federation: FEDERATION, account: self.identity.account, device }
    }

    pub(crate) fn seal_messages(
        &self,
        recipients: &[&Self],
        text: &str,
        count: usize,
    ) -> Vec<Message> {
        let mut prekeys = Vec::new();
        for Self { database, identity, .. } in recipients {
            let upload = create_prekey_upload(database, FEDERATION, &identity.to_device_key(), 1);
            prekeys.extend(upload.unwrap().prekeys.iter().map(|prekey| prekey.record));
        }
        self.seal_with_prekeys(recipients, prekeys, text, count)
    }

    pub(crate) fn seal_with_prekeys(
        &self,
        recipients: &[&Self],
        mut prekeys: Vec<Prekey>,
        text: &str,
        count: usize,
    ) -> Vec<Message> {
        let (sender, account) = (self.to_sender(), recipients[0].identity.account);
        let devices: Vec<_> = recipients.iter().map(|device| device.load_listed_device()).collect();
        let mut sealer = Sealer::new(&self.database, &sender).unwrap();
        for _ in 0..count {
            for device in sealer.select_sessions(account, &devices).unwrap() {
                sealer.start_session(account, device, &prekeys).unwrap();
            }
            // Later sessions start from the stored fallback key.
            prekeys.clear();
            let id = insert_draft(&self.database, &Draft::new(account, "")).unwrap().unwrap();
            sealer.encrypt_row(id, account, &devices, Purpose::Message, text.as_bytes()).unwrap();
        }
        sealer.store_changes().unwrap();
        self.take_sealed_messages()
    }

    /// Encrypts `text` for `recipient`.
    pub fn seal_message(&self, recipient: &Self, text: &str) -> Message {
        self.seal_messages(&[recipient], text, 1).remove(0)
    }

    /// Has another device of this account send a notice or copies, selected by `index`, whose
    /// plaintext `edit` has changed. Panics if that fails the profile or is shown as a message.
    pub fn receive_control_message(&self, index: usize, edit: impl Fn(Vec<u8>) -> Vec<u8>) {
        let (account, device) = (self.identity.account, self.identity.to_device());
        let other = Self::new_unlisted(self.account_key.clone());
        other.set_devices(2, vec![device, other.identity.to_device()]);
        self.open_message(&other.seal_message(self, "starts the session")).unwrap();
        let (id, key) = (HeaderId([1; 16]), MessageKey::new(Timestamp::now(), [1; 10]));
        let content = Some(b"text".to_vec().into());
        let record =
            SentRecord { id, key, recipient: account, status: SentStatus::Pending, content };
        store_own_record(&self.database, &record, START_CURSOR).unwrap();

        let (original, reason) = (Original { id, key }, RepairFailure::NotStored);
        let status = SentStatus::Unreadable(reason);
        let notices = [
            Notice::RepairRequest { device: device.id, original, token: None },
            Notice::Offer { devices: vec![device.id], originals: vec![original] },
            Notice::OfferAnswer { shown: Vec::new(), missing: vec![id] },
            Notice::RepairRefused { device: device.id, id, reason },
            Notice::RepairEnded { sender: account, original, reason },
            Notice::RepairAbandoned { original, reason },
            Notice::CopyRequest { device: device.id, key },
            Notice::Undelivered { recipient: account, key, outbox_id: Some(1), status },
            Notice::Deleted {
                author: account,
                target: Target { id, key: Some(key) },
                is_for_everyone: true,
            },
        ];
        let (purpose, plaintext) = match notices.get(index % (notices.len() + 1)) {
            Some(notice) => (Purpose::Notice, encode(notice)),
            None => (Purpose::Copies, encode(&vec![record])),
        };
        let sender = other.to_sender();
        let mut sealer = Sealer::new(&other.database, &sender).unwrap();
        assert_eq!(sealer.select_sessions(account, &[device]).unwrap(), []);
        sealer.encrypt_row(1, account, &[device], purpose, &edit(plaintext)).unwrap();
        sealer.store_changes().unwrap();
        self.open_message(&other.take_sealed_messages()[0]).unwrap_err();
    }

    /// Opens an ephemeral message whose ciphertext `edit` has changed before it is signed. Panics if that
    /// fails the profile or yields other content.
    pub fn receive_ephemeral(&self, edit: impl Fn(Vec<u8>) -> Vec<u8>) {
        let (sender, devices) = (self.to_sender(), [self.identity.to_device()]);
        let mut message =
            seal_ephemeral(&self.database, &sender, sender.account, &devices, None, b"text")
                .unwrap()
                .record;
        message.ciphertext = edit(message.ciphertext.to_vec()).into();
        let message = sender.device_key.sign(FEDERATION, message);
        let content = open_ephemeral(&self.database, self.to_recipient(), &message).unwrap();
        assert!(content.is_none_or(|content| content == (None, "text".into())));
    }

    /// Handles an invitation whose plaintext `edit` has changed, and returns whether it is accepted. Panics if that
    /// fails the profile or yields another group.
    pub fn receive_group_notice(&self, edit: impl Fn(Vec<u8>) -> Vec<u8>) -> bool {
        let (owner, account) = (Self::generate(), self.identity.account);
        let group = owner.to_groups().create_group("name".to_owned(), [account].into()).unwrap();
        let Some(Job::Group(_, job)) =
            load_queued_row(&owner.database, account, 0).unwrap().unwrap().job
        else {
            panic!("expected an invitation");
        };
        let plaintext = owner.to_groups().encode_job(&mut Default::default(), account, group, &job);
        let (plaintext, inviter) = (edit(plaintext.unwrap().unwrap()), owner.identity.account);
        let entry =
            match self.to_groups().handle_notice(inviter, &plaintext, Reading::History).unwrap() {
                Ok(EntryKind::Control) | Err(_) => return false,
                Ok(entry) => entry,
            };
        assert_eq!(entry, EntryKind::GroupInvitation { group, name: "name".to_owned(), inviter });
        assert_eq!(load_group(&self.database, account, group).unwrap().members, [inviter, account]);
        true
    }

    pub(crate) fn to_groups(&self) -> Groups<'_> {
        Groups { database: &self.database, own: self.to_recipient(), now: Timestamp::now() }
    }

    pub(crate) fn take_sealed_messages(&self) -> Vec<Message> {
        let mut after = MessageKey::MIN;
        let load_next = || {
            let message = load_sealed_row(&self.database, after).unwrap()?.1.0.message;
            after = message.key;
            Some(message)
        };
        let messages = std::iter::from_fn(load_next).collect();
        self.database.execute_batch("DELETE FROM outbox_sealed").unwrap();
        messages
    }

    /// Returns the content and the attachments of a message that claims to have attachments.
    #[cfg(feature = "test-device")]
    pub fn split_plaintext(plaintext: Vec<u8>) -> (bytes::Bytes, Vec<crate::Attachment>) {
        crate::attachment::split_content(plaintext.into(), true)
    }

    /// Returns the text, or why the message is unreadable.
    pub fn open_message(&self, message: &Message) -> Result<String, String> {
        let mut reader = EntryReader::new(&self.database, self.to_recipient()).unwrap();
        let result = reader.open_message(message);
        reader.store_changes().unwrap();
        match result {
            Ok(EntryKind::Message { content, .. }) => {
                Ok(String::from_utf8(content.into()).unwrap())
            }
            Ok(kind) => Err(format!("expected a message, got {kind:?}")),
            Err(OpenError::Unreadable(reason)) => Err(reason),
            Err(OpenError::Profile(error)) => panic!("{error}"),
        }
    }
}
