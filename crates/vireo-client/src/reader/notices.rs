//! Handles the notices in the timeline.

use vireo_protocol::{Message, MessageKey};

use super::EntryReader;
use super::deferred::take_deferred_entry;
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::device_changes::is_removal_known;
use crate::forgotten_keys::check_used_key;
use crate::groups::exchange::Reading;
use crate::payload::notice::{HomeTime, Notice};
use crate::payload::{Payload, Purpose};
use crate::peer::Peer;
use crate::profile::attachments::list_sent_messages;
use crate::profile::deliveries::convert_to_local_id;
use crate::profile::former_homes::record_archive;
use crate::profile::groups::forget_chain_holder;
use crate::settings_record::previous_release::store_block_report;
use crate::{EntryKind, Result};

impl EntryReader<'_> {
    /// Handles the receipts in `message` ahead of the history, and also the message if it is a notice
    /// that needs an answer. Returns whether it is. [`Self::open_message`] later creates its entry.
    pub fn scan_message(&mut self, message: &Message) -> Result<bool, OpenError> {
        let peer = Peer { account: message.flow.sender, device: message.flow.device };
        let (payload, _) = self.opener.authenticate_sender(message)?;
        check_used_key(self.database, self.recipient, message)?;
        self.to_repairs().store_receipts(
            peer.device,
            &payload.sender_devices,
            &payload.decode_receipts(),
        )?;
        if payload.purpose != Purpose::Notice {
            return Ok(false);
        }
        if let Some(sealed) = payload.decode_group_notice() {
            return self.open_group_notice(peer, &sealed, Reading::Scan).map(|_| false);
        }
        let notice = self.decode_notice(peer, &payload)?;
        if !notice.is_handled_by_scan(self.recipient.device) {
            return Ok(false);
        }
        if let Some(header) = payload.decode_header() {
            self.opener.record_header(peer, header, message.key);
        }
        if let Notice::Deleted { author, target, is_for_everyone } = notice {
            return self.apply_deletion(peer, author, target, is_for_everyone).map(|_| false);
        }
        self.answer_notice(peer, &notice)?;
        Ok(true)
    }

    pub(super) fn open_notice(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
    ) -> Result<EntryKind, OpenError> {
        let mut notice = self.decode_notice(peer, payload)?;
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
            Notice::Deleted { author, target, is_for_everyone } => {
                self.open_deletion(peer, author, target, is_for_everyone)
            }
            Notice::Placeholder { id }
                if (peer.account, peer.device)
                    == (self.recipient.account, self.recipient.device) =>
            {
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
            Notice::AttachmentUnavailable { id }
                if !list_sent_messages(self.database, id)?.is_empty() =>
            {
                Ok(EntryKind::AttachmentUnavailable { recipient: peer.account, attachment: id })
            }
            Notice::Blocks { observations }
                if peer.account == self.recipient.account
                    && peer.device != self.recipient.device =>
            {
                let now = HomeTime { incarnation: self.entry_incarnation, timestamp: self.now };
                store_block_report(self.database, &observations, now)?;
                Ok(EntryKind::Control)
            }
            // An unread notice of a release before ae6e30d also names messages that were only requested.
            Notice::Replayed { .. } if !payload.has_only_shown_ids() => Ok(EntryKind::Control),
            _ => Ok(self.to_repairs().handle_notice(peer, notice)?),
        }
    }

    /// Replaces the id of each message to a group with that of its delivery to `peer`.
    fn decode_notice(&self, peer: Peer, payload: &Payload) -> Result<Notice, OpenError> {
        let mut notice = payload.decode_notice().map_err(create_unreadable_error)?;
        for id in notice.list_receiver_ids() {
            *id = convert_to_local_id(self.database, peer.account, *id)?;
        }
        Ok(notice)
    }

    /// Does the work of a notice for which [`Notice::is_handled_by_scan`] holds.
    fn answer_notice(&mut self, peer: Peer, notice: &Notice) -> Result<()> {
        let is_request = notice.is_request_to(self.recipient.device);
        if is_request {
            self.opener.record_session_request(peer);
            forget_chain_holder(self.database, peer.account)?;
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
            Notice::CopyRangeRequest { range, .. }
                if is_request && peer.account == self.recipient.account =>
            {
                repairs.repeat_copy_range(peer.device, range)
            }
            Notice::FirstRead { id } => repairs.offer_to_omitted_devices(peer, id),
            Notice::OfferAnswer { ref shown, ref missing } => {
                repairs.handle_offer_answer(peer, shown, missing)
            }
            _ => Ok(()),
        }
    }
}
