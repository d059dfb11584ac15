//! Turns queued outbox rows into signed envelopes, within one transaction.

use rusqlite::Connection;
use vireo_protocol::{
    AccountId, Device, DeviceList, EncryptionKey, Envelope, FederationId, FlowId, Message,
    MessageKey, Prekey, SecretKey, Signed, Timestamp, encode,
};

use super::fallback::{load_stored_key, store_fetched_key};
use super::payload::{Payload, Purpose, encrypt_once};
use super::ratchets::{Peer, Ratchets};
use crate::Result;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::{RowId, store_envelope};
use crate::profile::properties::Property;

/// The sending device while it is logged in.
pub(crate) struct Sender {
    pub federation: FederationId,
    pub account: AccountId,
    pub device_key: SecretKey,
    pub incarnation: u64,
    /// The time on the home's clock.
    pub now: Timestamp,
}

pub(crate) struct Sealer<'a> {
    database: &'a Connection,
    sender: &'a Sender,
    sender_devices: Signed<DeviceList>,
    ratchets: Ratchets<'a>,
    last_key: MessageKey,
    row_ids: Vec<RowId>,
    messages: Vec<Message>,
}

impl<'a> Sealer<'a> {
    pub fn new(database: &'a Connection, sender: &'a Sender) -> Result<Self> {
        Ok(Self {
            database,
            sender,
            sender_devices: load_own_device_list(database, sender.account)?,
            ratchets: Ratchets::new(database, sender.device_key.to_id()),
            last_key: MessageKey::load(database)?.unwrap_or_default(),
            row_ids: Vec::new(),
            messages: Vec::new(),
        })
    }

    /// Selects a session for each of `devices`, and returns those that have none.
    pub fn select_sessions(
        &mut self,
        account: AccountId,
        devices: &[Device],
    ) -> Result<Vec<Device>> {
        let mut missing = Vec::new();
        for device in devices {
            if !self.ratchets.select_sending_session(Peer { account, device: device.id })? {
                missing.push(*device);
            }
        }
        Ok(missing)
    }

    /// Starts a session from the device's one-time key in `prekeys`, or else from its fallback key.
    /// Without either it starts none.
    pub fn start_session(
        &mut self,
        account: AccountId,
        device: Device,
        prekeys: &[Prekey],
    ) -> Result<()> {
        let peer = Peer { account, device: device.id };
        let find_key = |fallback| {
            let mut prekeys = prekeys.iter();
            Some(
                prekeys
                    .find(|prekey| (prekey.device, prekey.fallback) == (device.id, fallback))?
                    .key,
            )
        };
        if let Some(key) = find_key(true) {
            store_fetched_key(self.database, peer, key)?;
        }
        match find_key(false).or(self.load_fallback_key(peer)?) {
            Some(key) => self.ratchets.start_session(peer, device.encryption_key, key),
            None => Ok(()),
        }
    }

    pub fn load_fallback_key(&self, peer: Peer) -> Result<Option<EncryptionKey>> {
        Ok(load_stored_key(self.database, peer)?
            .filter(|stored| !stored.is_expired)
            .map(|stored| stored.key))
    }

    /// Assigns the next key and encrypts `content` for those of `devices` with a selected session.
    pub fn encrypt_row(
        &mut self,
        id: RowId,
        recipient: AccountId,
        devices: &[Device],
        purpose: Purpose,
        content: &[u8],
    ) {
        self.last_key = MessageKey::generate_after(self.last_key, self.sender.now);
        let key = self.last_key;
        let flow = FlowId {
            sender: self.sender.account,
            device: self.sender.device_key.to_id(),
            recipient,
        };
        let content_key = rand::random();
        let peers = devices.iter().map(|device| Peer { account: recipient, device: device.id });
        let payload = Payload {
            purpose,
            sender_devices: self.sender_devices.clone(),
            wrapped_keys: peers
                .filter_map(|peer| self.ratchets.wrap_key(peer, &content_key))
                .collect(),
            ciphertext: encrypt_once(&content_key, &encode(&(flow, key)), content).into(),
        };
        self.row_ids.push(id);
        self.messages.push(Message { flow, key, ciphertext: encode(&payload).into() });
    }

    /// Signs and stores the envelopes, and stores the ratchets that produced them.
    pub fn store_changes(self) -> Result<()> {
        let Sender { federation, device_key, incarnation, .. } = self.sender;
        let envelopes = Envelope::sign_batch(&self.messages, *federation, device_key);
        for (id, envelope) in self.row_ids.into_iter().zip(&envelopes) {
            store_envelope(self.database, id, envelope, *incarnation)?;
        }
        if !envelopes.is_empty() {
            self.last_key.store(self.database)?;
        }
        self.ratchets.store_changes()
    }
}
