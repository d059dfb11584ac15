//! Authenticates and decrypts incoming messages, within one transaction.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use rusqlite::Connection;
use vireo_protocol::{
    AccountId, Cursor, DeviceId, DeviceList, EncryptionKey, FederationId, FlowId, Message,
    MessageKey, Signed, Timestamp, Verify, decode, encode,
};

use super::fallback::{replace_stored_key, update_stored_key};
use super::payload::{Header, Notice, Original, Payload, Purpose, decrypt_once};
use super::ratchets::{Peer, Ratchets, retire_sessions};
use crate::device_changes::apply_changes;
use crate::devices::compute_incarnation;
use crate::profile::device_lists::{load_device_list, store_device_list};
use crate::profile::history::load_cursor;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::Property;
use crate::profile::sent::{SentRecord, store_copied_record};
use crate::profile::sql::{Encoded, Statements};
use crate::repair::Repairs;
use crate::repair::review::SuspectPrekeys;
use crate::repair::scan::load_scanned_cursor;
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
    /// Each flow's last key, and the highest incarnation of its sender.
    last_keys: HashMap<Peer, (MessageKey, u64)>,
    /// Each peer's last header, and the key of its message.
    headers: HashMap<Peer, (Header, MessageKey)>,
    /// The peers that could not read a message of this device.
    requesting_peers: HashSet<Peer>,
    /// The peers with a message that is encrypted for this device and does not decrypt.
    diverged_peers: HashSet<Peer>,
    /// The position at which copies of sent messages are stored.
    cursor: Cursor,
    is_checking_order: bool,
    /// The last entry that a scan for requests has passed.
    scanned: Cursor,
    /// Whether that scan has passed the current entry.
    is_scanned: bool,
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
            last_keys: HashMap::new(),
            headers: HashMap::new(),
            requesting_peers: HashSet::new(),
            diverged_peers: HashSet::new(),
            cursor: load_cursor(database)?,
            is_checking_order: true,
            scanned: load_scanned_cursor(database)?,
            is_scanned: false,
        })
    }

    /// Accepts messages that later ones have overtaken. A ratchet still decrypts each only once.
    pub fn ignore_flow_order(&mut self) {
        self.is_checking_order = false;
    }

    /// Advances to the entry at `cursor`, which is handled at `now` on the home's clock.
    pub fn advance_to(&mut self, cursor: Cursor, now: Timestamp) {
        self.cursor = self.cursor.max(cursor);
        self.is_scanned = cursor.incarnation == self.scanned.incarnation && cursor <= self.scanned;
        self.ratchets.now = self.ratchets.now.max(now);
    }

    pub fn to_repairs(&self) -> Repairs<'a> {
        Repairs { database: self.database, own: self.recipient, now: self.ratchets.now }
    }

    /// Opens the next message of the timeline, and asks its sender to repeat it if it is unreadable.
    pub fn open_message(&mut self, message: &Message) -> Result<EntryKind, OpenError> {
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        let (payload, identity_key) = self.authenticate_sender(message)?;
        let incarnation = compute_incarnation(payload.sender_devices.version);
        let order = self.advance_flow(peer, message.key, incarnation);
        let header = payload.decode_header();
        if let (Ok(()), Some(header)) = (&order, header) {
            self.headers.insert(peer, (header, message.key));
        }
        // The sender can repeat a message that a relay has reordered.
        if let (Err(_), Purpose::Message, Some(header)) = (&order, payload.purpose, header) {
            self.request_repair(peer, message.key, &payload, header)?;
        }
        order?;
        match payload.purpose {
            Purpose::DeviceLink { device, .. } => {
                apply_changes(self.database, peer.account, vec![device], Vec::new())?;
                Ok(EntryKind::DeviceLinked { device })
            }
            Purpose::Notice => self.open_notice(peer, &payload),
            Purpose::Copies => {
                let content = self.decrypt_content(message, &payload, identity_key);
                self.open_copies(peer, message.key, content)
            }
            Purpose::Message => {
                match (self.decrypt_content(message, &payload, identity_key), header) {
                    (Ok(content), _) => {
                        Ok(self.accept_content(peer, message.key, header, content)?)
                    }
                    (Err(OpenError::Unreadable(reason)), Some(header)) => {
                        if self.request_repair(peer, message.key, &payload, header)? {
                            let reason = format!("{reason}; the sender is asked to send it again");
                            return Err(OpenError::Unreadable(reason));
                        }
                        Ok(EntryKind::Control)
                    }
                    (Err(error), _) => Err(error),
                }
            }
        }
    }

    /// Handles `message` ahead of the history if it is a notice that needs an answer, and returns
    /// whether it is. [`Self::open_message`] later creates its entry.
    pub fn scan_message(&mut self, message: &Message) -> Result<bool, OpenError> {
        let payload: Payload = decode(&message.ciphertext).map_err(create_unreadable_error)?;
        if payload.purpose != Purpose::Notice {
            return Ok(false);
        }
        let notice: Notice = decode(&payload.ciphertext).map_err(create_unreadable_error)?;
        if !notice.is_handled_by_scan(self.recipient.device) {
            return Ok(false);
        }
        self.authenticate_sender(message)?;
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        self.headers.extend(payload.decode_header().map(|header| (peer, (header, message.key))));
        self.answer_notice(peer, &notice)?;
        Ok(true)
    }

    /// Decrypts a message out of timeline order.
    pub fn decrypt_message(&mut self, message: &Message) -> Result<Bytes, OpenError> {
        let (payload, identity_key) = self.authenticate_sender(message)?;
        self.decrypt_content(message, &payload, identity_key)
    }

    pub fn store_changes(self) -> Result<()> {
        let database = self.database;
        self.ratchets.store_changes()?;
        for (peer, (key, incarnation)) in self.last_keys {
            let sql = "REPLACE INTO incoming_flows VALUES (?, ?, ?)";
            database.execute_cached(sql, (Encoded(peer), key.0, incarnation))?;
        }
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

    /// Returns the entry for decrypted content, which is shown once however often it arrives.
    fn accept_content(
        &self,
        Peer { account: sender, device }: Peer,
        key: MessageKey,
        header: Option<Header>,
        content: Bytes,
    ) -> Result<EntryKind> {
        let key = match header {
            Some(Header { id, original_key, .. }) => {
                let original = Original { id, key: original_key.unwrap_or(key) };
                self.to_repairs().accept_content(sender, original)?
            }
            None => Some(key),
        };
        Ok(key.map_or(EntryKind::Control, |key| EntryKind::Message {
            sender,
            device,
            key,
            content,
        }))
    }

    /// Returns whether the history has no entry for this message yet.
    fn request_repair(
        &self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
        header: Header,
    ) -> Result<bool> {
        let repairs = self.to_repairs();
        let original = Original { id: header.id, key: header.original_key.unwrap_or(key) };
        let is_addressee =
            payload.wrapped_keys.iter().any(|wrapped| wrapped.device == self.recipient.device);
        if is_addressee || header.token.is_some() {
            return Ok(repairs.start_repair(peer, original, header.token)? && original.key == key);
        }
        // A restored sender ignores requests for a message until it has left the outbox.
        if header.original_key.is_none() {
            repairs.retry_repair(peer.account, header.id)?;
        }
        repairs.report_missed_resend(peer.account, header.id).map(|()| false)
    }

    fn open_notice(&mut self, peer: Peer, payload: &Payload) -> Result<EntryKind, OpenError> {
        let notice = decode(&payload.ciphertext).map_err(create_unreadable_error)?;
        if !self.is_scanned {
            self.answer_notice(peer, &notice)?;
        }
        Ok(self.to_repairs().handle_notice(peer, notice)?)
    }

    /// Does the work of a notice for which [`Notice::is_handled_by_scan`] holds.
    fn answer_notice(&mut self, peer: Peer, notice: &Notice) -> Result<()> {
        let is_request = notice.is_request_to(self.recipient.device);
        if is_request {
            self.requesting_peers.insert(peer);
        }
        let repairs = self.to_repairs();
        match *notice {
            Notice::RepairRequest { original, token, .. } if is_request => {
                repairs.answer_request(peer, original, token)
            }
            Notice::CopyRequest { key, .. }
                if is_request && peer.account == self.recipient.account =>
            {
                repairs.repeat_copies(peer.device, key)
            }
            Notice::OfferAnswer { ref shown, ref missing } => {
                repairs.handle_offer_answer(peer.account, shown, missing)
            }
            _ => Ok(()),
        }
    }

    fn open_copies(
        &self,
        Peer { account, device }: Peer,
        key: MessageKey,
        content: Result<Bytes, OpenError>,
    ) -> Result<EntryKind, OpenError> {
        match content {
            Err(error @ OpenError::Profile(_)) => return Err(error),
            _ if device == self.recipient.device => {}
            Ok(content) => {
                for record in
                    decode::<Vec<SentRecord>>(&content).map_err(create_unreadable_error)?
                {
                    store_copied_record(self.database, &record, device, self.cursor)?;
                }
            }
            Err(_) => queue_notice(self.database, account, Notice::CopyRequest { device, key })?,
        }
        Ok(EntryKind::Control)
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

    /// Keys may decrease after the sender's recovery: a restored profile and the new home both lack
    /// the last one.
    fn advance_flow(
        &mut self,
        peer: Peer,
        key: MessageKey,
        incarnation: u64,
    ) -> Result<(), OpenError> {
        if !self.is_checking_order {
            return Ok(());
        }
        let sql = "SELECT last_key, incarnation FROM incoming_flows WHERE peer = ?";
        let (last_key, last_incarnation) = match self.last_keys.get(&peer) {
            Some(last) => *last,
            None => self
                .database
                .query_rows(sql, [Encoded(peer)])?
                .pop()
                .map_or((MessageKey::MIN, 1), |(Encoded(key), incarnation)| (key, incarnation)),
        };
        if key <= last_key && incarnation <= last_incarnation {
            return Err(create_unreadable_error(format!(
                "the message is repeated or out of order: its flow has reached key {last_key}"
            )));
        }
        self.last_keys.insert(peer, (key, incarnation.max(last_incarnation)));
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
                 of the device list",
            )
        })?;
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        let content_key = self.ratchets.unwrap_key(peer, identity_key, wrapped)?;
        if content_key.is_err() && wrapped.device == self.recipient.device {
            self.diverged_peers.insert(peer);
        }
        let content_key = content_key.map_err(OpenError::Unreadable)?;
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
