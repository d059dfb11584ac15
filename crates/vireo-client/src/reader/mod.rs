//! Turns the timeline's events into history entries, within one transaction.

mod copies;
pub(crate) mod deferred;
mod deletions;
mod flows;
mod groups;
mod messages;
mod notices;
mod order;
pub(crate) mod replay;

use std::collections::HashMap;

use rusqlite::Connection;
use vireo_protocol::{Cursor, Event, InvalidSignature, Message, MessageKey, Timestamp, decode};

use self::deferred::defer_entry;
use self::flows::IncomingFlows;
use self::replay::{Replay, has_reached};
use crate::addresses::read_address_notice;
use crate::conversations::expiry::erase_expired_messages;
use crate::crypto::opener::{OpenError, Opener, create_unreadable_error};
use crate::device_changes::{apply_changes, is_removal_known};
use crate::forgotten_keys::check_used_key;
use crate::groups::exchange::Reading;
use crate::message_id::HeaderId;
use crate::payload::notice::Notice;
use crate::payload::{Payload, Purpose};
use crate::peer::{Peer, Recipient};
use crate::profile::history::load_cursor;
use crate::profile::outbox::queue_notice;
use crate::profile::scan_cursor::load_scanned_cursor;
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
    /// The incarnation of the current entry, which precedes that of `cursor` in an archive.
    entry_incarnation: u64,
    /// The last entry that a scan for requests has passed.
    scanned: Cursor,
    /// Whether that scan has passed the current entry.
    is_scanned: bool,
    /// The cursor and the time of the current entry if the history continues after it, so that readers
    /// may have passed it.
    deferred_origin: Option<(Cursor, Timestamp)>,
    may_defer: bool,
    /// Whether this device had read the current entry of an archive before its profile was restored.
    is_forgotten: bool,
    /// `None` unless the profile has been restored.
    replay: Option<&'a Replay>,
    /// The entries for this device whose message it has requested in this transaction.
    unshown_cursors: Vec<Cursor>,
    /// The messages that were shown before the restore and do not decrypt now.
    replayed_ids: HashMap<Peer, Vec<HeaderId>>,
    /// The number of messages that have extended a read range.
    read_count: u64,
    /// The incarnation and the unstored last key of each range that this transaction has extended.
    range_ends: HashMap<Peer, (u64, MessageKey)>,
    /// Whether the transaction has removed deleted plaintext.
    has_erased: bool,
    /// Whether it has stored a disappearing message.
    has_expiries: bool,
    /// Whether it may have queued a row that the outbox should send at once.
    pub has_queued_rows: bool,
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
            entry_incarnation: 0,
            scanned: load_scanned_cursor(database)?,
            is_scanned: false,
            deferred_origin: None,
            may_defer: false,
            is_forgotten: false,
            replay: None,
            unshown_cursors: Vec::new(),
            replayed_ids: HashMap::new(),
            read_count: 0,
            range_ends: HashMap::new(),
            has_erased: false,
            has_expiries: false,
            has_queued_rows: false,
        })
    }

    /// Accepts messages that later ones have overtaken. A ratchet still decrypts each only once.
    pub fn start_archive(&mut self, may_defer: bool) {
        self.may_defer = may_defer;
        self.flows = None;
    }

    pub fn set_replay(&mut self, replay: Option<&'a Replay>) {
        self.replay = replay;
    }

    /// Advances to the entry at `cursor`, which is handled at `now` on the home's clock.
    pub fn advance_to(&mut self, cursor: Cursor, now: Timestamp) {
        self.deferred_origin = (self.may_defer && cursor < self.cursor).then_some((cursor, now));
        self.cursor = self.cursor.max(cursor);
        self.entry_incarnation = cursor.incarnation;
        self.is_forgotten = false;
        self.is_scanned = has_reached(self.scanned, cursor);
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
        let kind = self.convert_event(event, signature)?;
        let is_for_readers =
            !matches!(kind, EntryKind::Control | EntryKind::Reset | EntryKind::Unreadable { .. });
        let Some(origin) = self.deferred_origin.filter(|_| is_for_readers) else { return Ok(kind) };
        defer_entry(self.database, self.recipient.account, None, &kind, origin)
            .map(|()| EntryKind::Control)
    }

    /// Opens an entry of an archive that this device had read before its profile was restored. A message
    /// keeps its cursor and is not requested, a deletion applies again, and a notice is not answered again.
    pub fn open_forgotten_event(
        &mut self,
        event: Event,
        signature: Result<(), InvalidSignature>,
    ) -> Result<EntryKind> {
        (self.is_forgotten, self.deferred_origin) = (true, None);
        match &event {
            Event::Message(envelope)
                if decode::<Payload>(&envelope.message.ciphertext).is_ok_and(|payload| {
                    payload.purpose == Purpose::Message
                        || matches!(payload.decode_notice(), Ok(Notice::Deleted { .. }))
                        || payload.decode_group_notice().is_some()
                }) =>
            {
                self.convert_event(event, signature)
            }
            _ => Ok(EntryKind::Control),
        }
    }

    fn convert_event(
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
        check_used_key(self.database, self.recipient, message)?;
        self.to_repairs().store_receipts(
            peer.device,
            &payload.sender_devices,
            &payload.decode_receipts(),
        )?;
        let addresses = read_address_notice(self.database, self.recipient, peer, &payload)?;
        self.has_queued_rows |= addresses.has_queued_rows;
        let order = self.advance_flow(peer, message.key, &payload);
        let header = payload.decode_header();
        if let (Ok(()), Some(header)) = (&order, header) {
            self.opener.record_header(peer, header, message.key);
        }
        if let (Some(header), Some(alias_ids)) = (header, payload.decode_alias_ids()) {
            let original = header.to_original(message.key);
            self.to_repairs().accept_if_alias_is_shown(peer.account, original, alias_ids)?;
        }
        // The sender can repeat a message that a relay has reordered.
        if let (Err(_), Purpose::Message, Some(header)) = (&order, payload.purpose, header) {
            self.request_repair(peer, message.key, &payload, header)?;
        }
        order?;
        match payload.purpose {
            Purpose::DeviceLink { part_index: 1.., .. } => Ok(EntryKind::Control),
            Purpose::DeviceLink { device, .. }
                if self.deferred_origin.is_some() && is_removal_known(self.database, device)? =>
            {
                Ok(EntryKind::Control)
            }
            Purpose::DeviceLink { device, .. } => {
                match apply_changes(self.database, peer.account, vec![device], Vec::new())? {
                    // A later entry has reported the device of this archived link.
                    EntryKind::Control if self.deferred_origin.is_some() => Ok(EntryKind::Control),
                    _ => Ok(EntryKind::DeviceLinked { device }),
                }
            }
            Purpose::Notice => match payload.decode_group_notice() {
                Some(sealed) => {
                    let reading =
                        if self.is_scanned { Reading::HistoryAfterScan } else { Reading::History };
                    self.open_group_notice(peer, &sealed, reading)
                }
                None => addresses
                    .entry
                    .map_or_else(|| self.open_notice(peer, message.key, &payload), Ok),
            },
            Purpose::Copies => {
                let content = self.opener.decrypt_content(message, &payload, identity_key);
                self.open_copies(peer, message.key, &payload, content.map(|(content, _)| content))
            }
            Purpose::Message => {
                let content = if self.is_resend_for_another_device(peer, &payload)? {
                    Err(create_unreadable_error("the resend is for another device"))
                } else {
                    self.opener.decrypt_content(message, &payload, identity_key)
                };
                let entry = match content {
                    Ok((content, Some(label))) => {
                        self.open_group_content(peer, message.key, &payload, content, &label)
                    }
                    content => self.open_content(
                        peer,
                        message.key,
                        &payload,
                        content.map(|(content, _)| content),
                        None,
                    ),
                };
                let is_new = matches!(entry, Ok(EntryKind::Message { .. }));
                self.update_read_range(peer, message.key, &payload, is_new)?;
                entry
            }
        }
    }

    /// Follows the insertion of the entries. Returns whether the transaction has removed deleted plaintext.
    pub fn store_changes(self) -> Result<bool> {
        let repairs = self.to_repairs();
        // An archive is not acknowledged.
        if self.flows.is_some() && !self.unshown_cursors.is_empty() {
            let notice = Notice::Unshown { cursors: self.unshown_cursors };
            queue_notice(self.database, self.recipient.account, notice)?;
        }
        for (peer, ids) in self.replayed_ids {
            repairs.report_replayed_messages(peer, ids)?;
        }
        for (peer, (incarnation, key)) in self.range_ends {
            repairs.extend_read_range(peer, incarnation, key)?;
        }
        if self.read_count > 0 {
            repairs.add_receipt_credit(self.read_count)?;
        }
        self.flows.map_or(Ok(()), IncomingFlows::store_changes)?;
        self.opener.store_changes()?;
        let has_expired =
            self.has_expiries && erase_expired_messages(self.database, self.recipient, self.now)?;
        Ok(self.has_erased || has_expired)
    }
}
