//! Turns the timeline's events into history entries, within one transaction.

use bytes::Bytes;
use rusqlite::Connection;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{Cursor, Event, InvalidSignature, Message, MessageKey, Timestamp, decode};

use super::flows::IncomingFlows;
use crate::crypto::opener::{OpenError, Opener, Recipient, create_unreadable_error};
use crate::crypto::payload::{Header, Notice, Original, Payload, Purpose};
use crate::crypto::ratchets::Peer;
use crate::device_changes::apply_changes;
use crate::devices::compute_incarnation;
use crate::profile::history::load_cursor;
use crate::profile::outbox::{JOB_RETENTION, find_job, queue_notice};
use crate::profile::scan_cursor::load_scanned_cursor;
use crate::profile::sent::{SentRecord, store_copied_record};
use crate::repair::Repairs;
use crate::{EntryKind, Result, SentStatus};

pub(crate) struct EntryReader<'a> {
    database: &'a Connection,
    recipient: Recipient,
    opener: Opener<'a>,
    /// `None` if the order of keys is not checked.
    flows: Option<IncomingFlows<'a>>,
    /// The time on the home's clock.
    now: Timestamp,
    /// The position at which copies of sent messages are stored.
    cursor: Cursor,
    /// The last entry that a scan for requests has passed.
    scanned: Cursor,
    /// Whether that scan has passed the current entry.
    is_scanned: bool,
}

impl<'a> EntryReader<'a> {
    pub fn new(database: &'a Connection, recipient: Recipient) -> Result<Self> {
        Ok(Self {
            database,
            recipient,
            opener: Opener::new(database, recipient)?,
            flows: Some(IncomingFlows::new(database)),
            now: Timestamp(0),
            cursor: load_cursor(database)?,
            scanned: load_scanned_cursor(database)?,
            is_scanned: false,
        })
    }

    /// Accepts messages that later ones have overtaken. A ratchet still decrypts each only once.
    pub fn ignore_flow_order(&mut self) {
        self.flows = None;
    }

    /// Advances to the entry at `cursor`, which is handled at `now` on the home's clock.
    pub fn advance_to(&mut self, cursor: Cursor, now: Timestamp) {
        self.cursor = self.cursor.max(cursor);
        self.is_scanned = cursor.incarnation == self.scanned.incarnation && cursor <= self.scanned;
        self.now = self.now.max(now);
        self.opener.set_time(self.now);
    }

    fn to_repairs(&self) -> Repairs<'a> {
        Repairs { database: self.database, own: self.recipient, now: self.now }
    }

    pub fn open_event(
        &mut self,
        event: Event,
        signature: Result<(), InvalidSignature>,
    ) -> Result<EntryKind> {
        let message = match event {
            Event::Message(envelope) => envelope.message,
            Event::Expired { flow, key, reason } => {
                return self.to_repairs().handle_undelivered(
                    flow,
                    key,
                    SentStatus::Expired(reason),
                );
            }
            Event::Unknown { flow, key } => {
                return self.to_repairs().handle_undelivered(flow, key, SentStatus::Unknown);
            }
            Event::Reset => return Ok(EntryKind::Reset),
        };
        match signature.map_err(create_unreadable_error).and_then(|()| self.open_message(&message))
        {
            Ok(kind) => Ok(kind),
            Err(OpenError::Unreadable(reason)) => Ok(EntryKind::Unreadable {
                claimed_sender: message.flow.sender,
                key: message.key,
                reason,
            }),
            Err(OpenError::Profile(error)) => Err(error),
        }
    }

    /// Opens the next message of the timeline, and asks its sender to repeat it if it is unreadable.
    pub fn open_message(&mut self, message: &Message) -> Result<EntryKind, OpenError> {
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        let (payload, identity_key) = self.opener.authenticate_sender(message)?;
        let incarnation = compute_incarnation(payload.sender_devices.version);
        let order = self
            .flows
            .as_mut()
            .map_or(Ok(()), |flows| flows.advance_flow(peer, message.key, incarnation));
        let header = payload.decode_header();
        if let (Ok(()), Some(header)) = (&order, header) {
            self.opener.record_header(peer, header, message.key);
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
                let content = self.opener.decrypt_content(message, &payload, identity_key);
                self.open_copies(peer, message.key, &payload, content)
            }
            Purpose::Message => {
                match (self.opener.decrypt_content(message, &payload, identity_key), header) {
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
        self.opener.authenticate_sender(message)?;
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        if let Some(header) = payload.decode_header() {
            self.opener.record_header(peer, header, message.key);
        }
        self.answer_notice(peer, &notice)?;
        Ok(true)
    }

    pub fn store_changes(self) -> Result<()> {
        self.flows.map_or(Ok(()), IncomingFlows::store_changes)?;
        self.opener.store_changes()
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
            self.opener.record_session_request(peer);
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
        payload: &Payload,
        content: Result<Bytes, OpenError>,
    ) -> Result<EntryKind, OpenError> {
        let is_missing = match content {
            Err(error @ OpenError::Profile(_)) => return Err(error),
            // A restored profile does not know the copies that it has sent since the backup.
            _ if device == self.recipient.device => {
                self.to_repairs().now < key.timestamp() + (JOB_RETENTION - MAX_CLOCK_SKEW)
                    && find_job(self.database, key)?.is_none()
            }
            Ok(content) => {
                for record in
                    decode::<Vec<SentRecord>>(&content).map_err(create_unreadable_error)?
                {
                    store_copied_record(self.database, &record, device, self.cursor)?;
                }
                false
            }
            Err(_) => {
                queue_notice(self.database, account, Notice::CopyRequest { device, key })?;
                payload.wrapped_keys.iter().any(|wrapped| wrapped.device == self.recipient.device)
            }
        };
        Ok(if is_missing {
            EntryKind::SentMessagesMissing { device, key }
        } else {
            EntryKind::Control
        })
    }
}
