//! Turns the timeline's events into history entries, within one transaction.

use std::collections::HashMap;

use bytes::Bytes;
use rusqlite::Connection;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{Cursor, Event, InvalidSignature, Message, MessageKey, Timestamp, decode};

use super::deferred::{defer_entry, take_deferred_entry};
use super::flows::IncomingFlows;
use super::replay::{EarlierResult, Replay, has_reached};
use crate::block_history::store_block_report;
use crate::block_reports::record_linked_device;
use crate::crypto::opener::{OpenError, Opener, Recipient, create_unreadable_error};
use crate::crypto::payload::{
    Header, MessageId, Notice, Original, Payload, Purpose, get_key_suffix,
};
use crate::crypto::ratchets::Peer;
use crate::device_changes::{apply_changes, is_removal_known};
use crate::devices::compute_incarnation;
use crate::former_homes::records::record_archive;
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
    replayed_ids: HashMap<Peer, Vec<MessageId>>,
    /// The number of messages that have extended a read range.
    read_count: u64,
    /// The incarnation and the unstored last key of each range that this transaction has extended.
    range_ends: HashMap<Peer, (u64, MessageKey)>,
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
    /// keeps its cursor and is not requested, and a notice is not answered again.
    pub fn open_forgotten_event(
        &mut self,
        event: Event,
        signature: Result<(), InvalidSignature>,
    ) -> Result<EntryKind> {
        (self.is_forgotten, self.deferred_origin) = (true, None);
        match &event {
            Event::Message(envelope)
                if decode::<Payload>(&envelope.message.ciphertext)
                    .is_ok_and(|payload| payload.purpose == Purpose::Message) =>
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
        self.to_repairs().store_receipts(
            peer.device,
            &payload.sender_devices,
            &payload.decode_receipts(),
        )?;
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
                record_linked_device(self.database, device)?;
                match apply_changes(self.database, peer.account, vec![device], Vec::new())? {
                    // A later entry has reported the device of this archived link.
                    EntryKind::Control if self.deferred_origin.is_some() => Ok(EntryKind::Control),
                    _ => Ok(EntryKind::DeviceLinked { device }),
                }
            }
            Purpose::Notice => self.open_notice(peer, message.key, &payload),
            Purpose::Copies => {
                let content = self.opener.decrypt_content(message, &payload, identity_key);
                self.open_copies(peer, message.key, &payload, content)
            }
            Purpose::Message => {
                let content = if self.is_resend_for_another_device(peer, &payload)? {
                    Err(create_unreadable_error("the resend is for another device"))
                } else {
                    self.opener.decrypt_content(message, &payload, identity_key)
                };
                let entry = self.open_content(peer, message.key, &payload, content);
                let is_new = matches!(entry, Ok(EntryKind::Message { .. }));
                self.update_read_range(peer, message.key, &payload, is_new)?;
                entry
            }
        }
    }

    /// Handles the receipts in `message` ahead of the history, and also the message if it is a notice
    /// that needs an answer. Returns whether it is. [`Self::open_message`] later creates its entry.
    pub fn scan_message(&mut self, message: &Message) -> Result<bool, OpenError> {
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        let (payload, _) = self.opener.authenticate_sender(message)?;
        self.to_repairs().store_receipts(
            peer.device,
            &payload.sender_devices,
            &payload.decode_receipts(),
        )?;
        if payload.purpose != Purpose::Notice {
            self.opener.retain_session(peer, &payload)?;
            return Ok(false);
        }
        let notice = payload.decode_notice().map_err(create_unreadable_error)?;
        if !notice.is_handled_by_scan(self.recipient.device) {
            return Ok(false);
        }
        if let Some(header) = payload.decode_header() {
            self.opener.record_header(peer, header, message.key);
        }
        self.answer_notice(peer, &notice)?;
        Ok(true)
    }

    pub fn store_changes(self) -> Result<()> {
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
        self.opener.store_changes()
    }

    /// Inherited keys also open the resends of messages from before the link, which are history.
    fn is_resend_for_another_device(&self, peer: Peer, payload: &Payload) -> Result<bool> {
        let Some(Header { id, original_key: Some(_), .. }) = payload.decode_header() else {
            return Ok(false);
        };
        Ok(!payload.has_key_for(self.recipient.device)
            && !self.to_repairs().is_shown_or_requested(peer.account, id)?)
    }

    fn advance_flow(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
    ) -> Result<(), OpenError> {
        let Some(flows) = &mut self.flows else { return Ok(()) };
        let incarnation = compute_incarnation(payload.sender_devices.version);
        let last_key = flows.advance_flow(peer, key, incarnation)?;
        if payload.get_previous_key() != Some(get_key_suffix(last_key)) {
            self.close_read_range(peer)?;
        }
        Ok(())
    }

    /// `is_new` is whether the envelope with `key` has become a `Message` entry.
    fn update_read_range(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
        is_new: bool,
    ) -> Result<()> {
        let (Some(_), Some(_), Some(header)) =
            (&self.flows, payload.get_previous_key(), payload.decode_header())
        else {
            return Ok(());
        };
        let repairs = self.to_repairs();
        if !is_new && !repairs.is_shown(peer.account, header.id)? {
            return self.close_read_range(peer);
        }
        self.read_count += 1;
        let incarnation = compute_incarnation(payload.sender_devices.version);
        match self.range_ends.insert(peer, (incarnation, key)) {
            Some((last_incarnation, _)) if last_incarnation == incarnation => return Ok(()),
            Some((last_incarnation, last_key)) => {
                repairs.extend_read_range(peer, last_incarnation, last_key)?
            }
            None => {}
        }
        repairs.extend_read_range(peer, incarnation, key)
    }

    fn close_read_range(&mut self, peer: Peer) -> Result<()> {
        if let Some((incarnation, key)) = self.range_ends.remove(&peer) {
            self.to_repairs().extend_read_range(peer, incarnation, key)?;
        }
        self.to_repairs().close_read_range(peer)
    }

    fn open_content(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
        content: Result<Bytes, OpenError>,
    ) -> Result<EntryKind, OpenError> {
        let (header, is_addressee) =
            (payload.decode_header(), payload.has_key_for(self.recipient.device));
        let earlier_result = self.replay.and_then(|replay| replay.get_earlier_result(self.cursor));
        if let Some(Header { id, original_key: None, token: None, .. }) = header
            && is_addressee
            && earlier_result.is_none()
            && !self.is_forgotten
        {
            self.to_repairs().report_first_read(peer.account, id, payload)?;
        }
        let (reason, header) = match (content, header) {
            (Ok(content), header) => {
                // Applications may rely on the limit, for example to forward the content.
                vireo_protocol::ApiError::check_limit(
                    "message length",
                    content.len(),
                    crate::MAX_CONTENT_BYTES,
                )
                .map_err(create_unreadable_error)?;
                let Peer { account: sender, device } = peer;
                let key = header.map_or(key, |header| header.to_original(key).key);
                let kind = EntryKind::Message { sender, device, key, content };
                return Ok(self.accept_entry(header.map(|header| header.id), kind)?);
            }
            (Err(OpenError::Unreadable(reason)), Some(header)) => (reason, header),
            (Err(error), _) => return Err(error),
        };
        let (repairs, original) = (self.to_repairs(), header.to_original(key));
        if self.is_forgotten && is_addressee {
            // The device may only have requested it, so its id is not recorded and an offer finds it missing.
            return Ok(repairs.skip_replayed_message(peer.account, original)?);
        }
        let needs_entry = match earlier_result.filter(|_| is_addressee) {
            Some(EarlierResult::Shown) => {
                self.replayed_ids.entry(peer).or_default().push(header.id);
                let entry = repairs.skip_replayed_message(peer.account, original)?;
                // A restored sender or an unread archive may have another envelope of this message.
                repairs.accept_content(peer.account, original)?;
                return Ok(entry);
            }
            Some(EarlierResult::Requested) => {
                repairs.resume_repair(peer, original, header.token)? && original.key == key
            }
            None => {
                if is_addressee && !repairs.is_shown(peer.account, header.id)? {
                    self.unshown_cursors.push(self.cursor);
                }
                self.request_repair(peer, key, payload, header)?
            }
        };
        if needs_entry {
            Err(OpenError::Unreadable(format!("{reason}; the sender is asked to send it again")))
        } else {
            Ok(EntryKind::Control)
        }
    }

    /// Returns the entry for `kind`. A message with an `id` is shown once, however often it arrives.
    fn accept_entry(&self, id: Option<MessageId>, mut kind: EntryKind) -> Result<EntryKind> {
        let (Some(id), EntryKind::Message { sender, key, .. }) = (id, &mut kind) else {
            return Ok(kind);
        };
        let repairs = self.to_repairs();
        if let Some(origin) = self.deferred_origin {
            if !repairs.is_shown(*sender, id)? {
                defer_entry(self.database, self.recipient.account, Some(id), &kind, origin)?;
            }
        } else if let Some(shown_key) =
            repairs.accept_content(*sender, Original { id, key: *key })?
        {
            *key = shown_key;
            return Ok(kind);
        }
        Ok(EntryKind::Control)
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
        let original = header.to_original(key);
        if payload.has_key_for(self.recipient.device) || header.token.is_some() {
            return Ok(repairs.start_repair(peer, original, header.token)? && original.key == key);
        }
        repairs.report_missed_resend(peer.account, header.id)?;
        // A restored sender ignores requests for a message until it has left the outbox.
        if header.original_key.is_none() && !repairs.retry_repair(peer.account, header.id)? {
            repairs.report_withheld_message(peer.account, original, payload)?;
        }
        Ok(false)
    }

    fn open_notice(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
    ) -> Result<EntryKind, OpenError> {
        let mut notice = payload.decode_notice().map_err(create_unreadable_error)?;
        if let Notice::Offer { originals, .. } = &mut notice {
            originals.iter_mut().for_each(|original| *original = original.replace_future_key(key));
        }
        if let (Notice::DevicesChanged { added, .. }, Some(_)) = (&mut notice, self.deferred_origin)
        {
            for device in std::mem::take(added) {
                added.extend((!is_removal_known(self.database, device)?).then_some(device));
            }
        }
        if !self.is_scanned {
            self.answer_notice(peer, &notice)?;
        }
        match notice {
            Notice::Placeholder { id } if peer.account == self.recipient.account => {
                let Some((id, kind)) = take_deferred_entry(self.database, id)? else {
                    return Ok(EntryKind::Control);
                };
                Ok(self.accept_entry(id, kind)?)
            }
            Notice::FormerHome { archive, devices }
                if peer.account == self.recipient.account
                    && devices.contains(&self.recipient.device) =>
            {
                record_archive(self.database, archive)?;
                Ok(EntryKind::Control)
            }
            Notice::Replayed { device, ids } if !payload.has_only_shown_ids() => {
                self.to_repairs().handle_ambiguous_replay(peer, device, &ids)?;
                Ok(EntryKind::Control)
            }
            _ => Ok(self.to_repairs().handle_notice(peer, notice)?),
        }
    }

    /// Does the work of a notice for which [`Notice::is_handled_by_scan`] holds.
    fn answer_notice(&mut self, peer: Peer, notice: &Notice) -> Result<()> {
        let is_request = notice.is_request_to(self.recipient.device);
        if is_request {
            self.opener.record_session_request(peer);
        }
        let repairs = self.to_repairs();
        match *notice {
            Notice::RepairRequest { original, token, .. }
                if is_request
                    && !repairs.is_replayed_request(peer, original.id, self.cursor)? =>
            {
                repairs.answer_request(peer, original, token)
            }
            // The requester and the sending device now report any failure.
            Notice::RepairRequest { original, .. } if !is_request => {
                repairs.delete_offer(peer.account, original.id)
            }
            Notice::CopyRequest { key, .. }
                if is_request && peer.account == self.recipient.account =>
            {
                repairs.repeat_copies(peer.device, key)
            }
            Notice::Blocks { ref observations } if peer.account == self.recipient.account => {
                store_block_report(self.database, self.entry_incarnation, peer.device, observations)
            }
            Notice::FirstRead { id } => repairs.offer_to_omitted_devices(peer, id),
            Notice::OfferAnswer { ref shown, ref missing } => {
                repairs.handle_offer_answer(peer, shown, missing)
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
                let records: Vec<SentRecord> = decode(&content).map_err(create_unreadable_error)?;
                for record in &records {
                    store_copied_record(self.database, record, device, self.cursor)?;
                }
                let incarnation = compute_incarnation(payload.sender_devices.version);
                self.to_repairs().track_copies(records, incarnation)?;
                false
            }
            Err(_) => {
                queue_notice(self.database, account, Notice::CopyRequest { device, key })?;
                payload.has_copies_for(self.recipient.device)
            }
        };
        Ok(if is_missing {
            EntryKind::SentMessagesMissing { device, key }
        } else {
            EntryKind::Control
        })
    }
}
