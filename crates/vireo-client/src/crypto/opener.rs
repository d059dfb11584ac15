//! Authenticates and decrypts incoming messages, within one transaction.

use std::collections::HashMap;

use bytes::Bytes;
use rusqlite::Connection;
use vireo_protocol::{
    AccountId, DeviceId, DeviceList, EncryptionKey, FederationId, FlowId, Message, MessageKey,
    Signed, Verify, decode, encode,
};

use super::payload::{Payload, Purpose, decrypt_once};
use super::ratchets::{Peer, Ratchets};
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::sql::{Encoded, Statements};
use crate::{EntryKind, Error, Result};

/// The receiving device.
#[derive(Clone, Copy)]
pub(crate) struct Recipient {
    pub federation: FederationId,
    pub account: AccountId,
    pub device: DeviceId,
}

/// Takes messages whose envelope signature the caller has verified.
pub(crate) struct Opener<'a> {
    database: &'a Connection,
    recipient: Recipient,
    /// This device, then those whose keys it inherited, newest first.
    owners: Vec<DeviceId>,
    ratchets: Ratchets<'a>,
    verified_lists: HashMap<AccountId, Signed<DeviceList>>,
    last_keys: HashMap<Peer, MessageKey>,
    is_checking_order: bool,
}

pub(crate) enum OpenError {
    /// The message is at fault, and later ones are unaffected.
    Unreadable(String),
    /// The profile is at fault, and the transaction must be rolled back.
    Profile(Error),
}

impl From<Error> for OpenError {
    fn from(error: Error) -> Self {
        Self::Profile(error)
    }
}

impl<'a> Opener<'a> {
    pub fn new(database: &'a Connection, recipient: Recipient) -> Result<Self> {
        let sql = "SELECT owner FROM olm_accounts ORDER BY expires_at DESC NULLS FIRST";
        Ok(Self {
            database,
            recipient,
            owners: database.query_rows(sql, [])?.into_iter().map(|(id,)| DeviceId(id)).collect(),
            ratchets: Ratchets::new(database, recipient.device),
            verified_lists: HashMap::new(),
            last_keys: HashMap::new(),
            is_checking_order: true,
        })
    }

    /// Accepts messages that later ones have overtaken. A ratchet still decrypts each only once.
    pub fn ignore_flow_order(&mut self) {
        self.is_checking_order = false;
    }

    /// Opens the next message of the timeline.
    pub fn open_message(&mut self, message: &Message) -> Result<EntryKind, OpenError> {
        let FlowId { sender, device, .. } = message.flow;
        let (payload, identity_key) = self.authenticate_sender(message)?;
        if self.is_checking_order {
            self.advance_flow(Peer { account: sender, device }, message.key)?;
        }
        match payload.purpose {
            Purpose::DeviceLink { device, .. } => Ok(EntryKind::DeviceLinked { device }),
            Purpose::Message => {
                let content = self.decrypt_content(message, &payload, identity_key)?;
                Ok(EntryKind::Message { sender, device, key: message.key, content })
            }
        }
    }

    /// Decrypts a message out of timeline order.
    pub fn decrypt_message(&mut self, message: &Message) -> Result<Bytes, OpenError> {
        let (payload, identity_key) = self.authenticate_sender(message)?;
        self.decrypt_content(message, &payload, identity_key)
    }

    pub fn store_changes(self) -> Result<()> {
        for (peer, key) in self.last_keys {
            let sql = "REPLACE INTO incoming_flows VALUES (?, ?, NULL)";
            self.database.execute_cached(sql, (Encoded(peer), key.0))?;
        }
        self.ratchets.store_changes()
    }

    /// Checks that the sending account lists the signing device, and returns the device's Olm key.
    fn authenticate_sender(
        &mut self,
        message: &Message,
    ) -> Result<(Payload, EncryptionKey), OpenError> {
        let FlowId { sender, device, recipient } = message.flow;
        if recipient != self.recipient.account {
            return Err(create_unreadable_error(format!(
                "the message is addressed to {recipient}"
            )));
        }
        let payload: Payload = decode(&message.ciphertext).map_err(create_unreadable_error)?;
        if payload.purpose != Purpose::Message && sender != recipient {
            return Err(create_unreadable_error("a device link comes from another account"));
        }
        let list = &payload.sender_devices;
        let listed =
            list.iter_active().find(|listed| listed.id == device && list.account == sender);
        let Some(&listed) = listed else {
            return Err(create_unreadable_error(format!("{sender} does not list {device}")));
        };
        if self.verified_lists.get(&sender) != Some(list) {
            if load_device_list(self.database, sender)?.as_ref() != Some(list) {
                list.verify(self.recipient.federation).map_err(create_unreadable_error)?;
                store_device_list(self.database, list)?;
            }
            self.verified_lists.insert(sender, list.clone());
        }
        Ok((payload, listed.encryption_key))
    }

    fn advance_flow(&mut self, peer: Peer, key: MessageKey) -> Result<(), OpenError> {
        let sql = "SELECT last_key FROM incoming_flows WHERE peer = ?";
        let last_key = match self.last_keys.get(&peer) {
            Some(last_key) => *last_key,
            None => self.database.query_value(sql, [Encoded(peer)])?.unwrap_or_default(),
        };
        if key <= last_key {
            return Err(create_unreadable_error(format!(
                "the message is repeated or out of order: its flow has reached key {last_key}"
            )));
        }
        self.last_keys.insert(peer, key);
        Ok(())
    }

    fn decrypt_content(
        &mut self,
        message: &Message,
        payload: &Payload,
        identity_key: EncryptionKey,
    ) -> Result<Bytes, OpenError> {
        let find_key = |owner| payload.wrapped_keys.iter().find(|wrapped| wrapped.device == owner);
        let wrapped = self.owners.iter().copied().find_map(find_key);
        let wrapped = wrapped.ok_or_else(|| {
            create_unreadable_error(
                "the message is not encrypted for this device, which was not in the sender's copy \
                 of the device list; read it on an older device, or ask the sender to repeat it",
            )
        })?;
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        let content_key = self
            .ratchets
            .unwrap_key(peer, identity_key, wrapped)?
            .map_err(OpenError::Unreadable)?;
        let associated_data = encode(&(message.flow, message.key));
        <[u8; 32]>::try_from(content_key)
            .ok()
            .and_then(|key| decrypt_once(&key, &associated_data, &payload.ciphertext))
            .map(Bytes::from)
            .ok_or_else(|| create_unreadable_error("the content does not match its key"))
    }
}

pub(crate) fn create_unreadable_error(reason: impl ToString) -> OpenError {
    OpenError::Unreadable(reason.to_string())
}
