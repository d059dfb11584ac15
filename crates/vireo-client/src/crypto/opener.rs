//! Authenticates and decrypts incoming messages, within one transaction.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use rusqlite::Connection;
use vireo_protocol::{
    AccountId, DeviceId, DeviceList, EncryptionKey, FlowId, Message, MessageKey, Signed, Timestamp,
    Verify, decode, encode,
};

use super::chains::{decrypt_label, encode_shared_context, unwrap_chain_key};
use super::cipher::decrypt_once;
use super::fallback::{replace_stored_key, update_stored_key};
use super::prekeys::SuspectPrekeys;
use super::ratchets::Ratchets;
use super::sealed_box::open_box;
use crate::payload::group::{BodyKind, GroupLabel, SealedBox};
use crate::payload::{Header, Payload, Purpose};
use crate::peer::{Peer, Recipient};
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::olm_sessions::retire_sessions;
use crate::profile::properties::Property;
use crate::profile::sql::Statements;
use crate::{Error, Result};

/// Takes messages whose envelope signature the caller has verified.
pub(crate) struct Opener<'a> {
    database: &'a Connection,
    recipient: Recipient,
    /// This device, then those whose keys it inherited, newest first.
    owners: Vec<DeviceId>,
    ratchets: Ratchets<'a>,
    verified_lists: HashMap<AccountId, Signed<DeviceList>>,
    /// Each peer's last header, and the key of its message.
    headers: HashMap<Peer, (Header, MessageKey)>,
    /// The peers that could not read a message of this device.
    requesting_peers: HashSet<Peer>,
    /// The peers with a message that is encrypted for this device and does not decrypt.
    diverged_peers: HashSet<Peer>,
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
            ratchets: Ratchets::new(database, recipient.device, Timestamp(0)),
            verified_lists: HashMap::new(),
            headers: HashMap::new(),
            requesting_peers: HashSet::new(),
            diverged_peers: HashSet::new(),
        })
    }

    /// Sets the time on the home's clock at which sessions are used.
    pub fn set_time(&mut self, now: Timestamp) {
        self.ratchets.now = now;
    }

    /// Records the fallback key in the `header` of the message with `key`.
    pub fn record_header(&mut self, peer: Peer, header: Header, key: MessageKey) {
        self.headers.insert(peer, (header, key));
    }

    /// Makes the next message to `peer` start a session from the key in its last recorded header.
    pub fn record_session_request(&mut self, peer: Peer) {
        self.requesting_peers.insert(peer);
    }

    /// Opens a box for this device, or for one whose keys it has inherited.
    pub fn open_box(&self, associated_data: &[u8], sealed: &SealedBox) -> Result<Option<Vec<u8>>> {
        let results = self
            .owners
            .iter()
            .map(|owner| open_box(self.database, *owner, associated_data, sealed));
        results.filter_map(Result::transpose).next().transpose()
    }

    /// Decrypts a message out of timeline order.
    pub fn decrypt_message(&mut self, message: &Message) -> Result<Bytes, OpenError> {
        let (payload, identity_key) = self.authenticate_sender(message)?;
        Ok(self.decrypt_content(message, &payload, identity_key)?.0)
    }

    pub fn store_changes(self) -> Result<()> {
        let database = self.database;
        self.ratchets.store_changes()?;
        for (peer, (header, key)) in self.headers {
            if self.requesting_peers.contains(&peer) {
                replace_stored_key(database, peer, header.fallback_key, key.timestamp(), true)?;
            } else {
                update_stored_key(database, peer, header.fallback_key, key.timestamp())?;
            }
        }
        for peer in self.requesting_peers.union(&self.diverged_peers) {
            retire_sessions(database, self.recipient.device, *peer)?;
        }
        // Either end of a broken session may be the restored one.
        if !self.diverged_peers.is_empty() || !self.requesting_peers.is_empty() {
            SuspectPrekeys(true).store(database)?;
        }
        Ok(())
    }

    /// Checks that the sending account lists the signing device, and returns the device's Olm key.
    pub fn authenticate_sender(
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
        if !matches!(payload.purpose, Purpose::Message | Purpose::Notice) && sender != recipient {
            return Err(create_unreadable_error(
                "a device link or a copy comes from another account",
            ));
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
        if self.ratchets.now == Timestamp(0) {
            self.ratchets.now = message.key.timestamp();
        }
        Ok((payload, listed.encryption_key))
    }

    /// Also returns the label of a message to a group.
    pub fn decrypt_content(
        &mut self,
        message: &Message,
        payload: &Payload,
        identity_key: EncryptionKey,
    ) -> Result<(Bytes, Option<GroupLabel>), OpenError> {
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        let group = payload.decode_group_header().filter(|_| payload.purpose == Purpose::Message);
        let body = group.as_ref().map_or(&BodyKind::Single, |group| &group.body);
        let (content_key, chain_group) = match body {
            BodyKind::Chain { id, wrapped_key } => {
                unwrap_chain_key(self.database, peer, *id, wrapped_key, self.ratchets.now)?
                    .map(|(key, group)| (key, Some(group)))
                    .map_err(OpenError::Unreadable)?
            }
            BodyKind::Single | BodyKind::Shared => {
                (self.unwrap_key(peer, payload, identity_key)?, None)
            }
        };
        let associated_data = match (body, payload.decode_header()) {
            (BodyKind::Single, _) | (_, None) => encode(&(message.flow, message.key)),
            (_, Some(header)) => encode_shared_context(peer.account, peer.device, header.id),
        };
        let decrypt = |key: [u8; 32]| {
            let content = decrypt_once(&key, &associated_data, &payload.ciphertext)?;
            let label = match &group {
                // A chain serves one group, whose removals end it.
                Some(group) => Some(
                    decrypt_label(&key, &group.label)
                        .filter(|label| chain_group.is_none_or(|id| id == label.group))?,
                ),
                None => None,
            };
            Some((content.into(), label))
        };
        let content = content_key.try_into().ok().and_then(decrypt);
        content.ok_or_else(|| create_unreadable_error("the content does not match its key"))
    }

    fn unwrap_key(
        &mut self,
        peer: Peer,
        payload: &Payload,
        identity_key: EncryptionKey,
    ) -> Result<Vec<u8>, OpenError> {
        let find_key = |owner| payload.wrapped_keys.iter().find(|wrapped| wrapped.device == owner);
        let wrapped = self.owners.iter().copied().find_map(find_key);
        let wrapped = wrapped.ok_or_else(|| {
            create_unreadable_error(
                "the message is not encrypted for this device, which was not in the sender's copy \
                 of the device list",
            )
        })?;
        let is_transient = payload.is_transient_session(wrapped.session_tag);
        let content_key = self.ratchets.unwrap_key(peer, identity_key, wrapped, is_transient)?;
        if content_key.is_err() && wrapped.device == self.recipient.device {
            self.diverged_peers.insert(peer);
        }
        content_key.map_err(OpenError::Unreadable)
    }
}

pub(crate) fn create_unreadable_error(reason: impl ToString) -> OpenError {
    OpenError::Unreadable(reason.to_string())
}
