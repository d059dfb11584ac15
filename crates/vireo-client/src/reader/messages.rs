//! Shows a message once, or requests it from its sender.

use bytes::Bytes;
use vireo_protocol::MessageKey;

use super::EntryReader;
use super::deferred::defer_entry;
use super::replay::EarlierResult;
use crate::attachment::split_content;
use crate::conversations::deletion::is_deleted;
use crate::conversations::expiry::schedule_expiry;
use crate::conversations::index::resolve_target;
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::message_id::HeaderId;
use crate::payload::attributes::{Attributes, Edit};
use crate::payload::group::GroupLabel;
use crate::payload::{Header, Original, Payload};
use crate::peer::Peer;
use crate::{EntryKind, GroupId, MessageId, Result};

impl EntryReader<'_> {
    /// Inherited keys also open the resends of messages from before the link, which are history.
    pub(super) fn is_resend_for_another_device(
        &self,
        peer: Peer,
        payload: &Payload,
    ) -> Result<bool> {
        let Some(Header { id, original_key: Some(_), .. }) = payload.decode_header() else {
            return Ok(false);
        };
        Ok(!payload.has_key_for(self.recipient.device)
            && !self.to_repairs().is_shown_or_requested(peer.account, id)?)
    }

    pub(super) fn open_content(
        &mut self,
        peer: Peer,
        key: MessageKey,
        payload: &Payload,
        content: Result<Bytes, OpenError>,
        label: Option<&GroupLabel>,
    ) -> Result<EntryKind, OpenError> {
        let (header, is_addressee) =
            (payload.decode_header(), payload.is_addressed_to(self.recipient.device));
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
                let mut original = header
                    .map_or(Original { id: key.into(), key }, |header| header.to_original(key));
                original.key = label.map_or(original.key, |label| label.key.min(key));
                let kind = self.create_content_entry(
                    peer,
                    original,
                    payload.decode_attributes(),
                    content,
                    label.map(|label| label.group),
                )?;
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

    fn create_content_entry(
        &mut self,
        Peer { account: sender, device }: Peer,
        Original { id, key }: Original,
        attributes: Attributes,
        content: Bytes,
        group: Option<GroupId>,
    ) -> Result<EntryKind> {
        let database = self.database;
        self.has_expiries |= schedule_expiry(database, sender, id, attributes)?;
        let mut kind = match attributes.edit {
            Some(Edit { target, revision }) => {
                let id = MessageId::new(sender, resolve_target(database, sender, target)?);
                EntryKind::Edited {
                    sender,
                    device,
                    key,
                    content,
                    id,
                    revision: revision.max(1),
                    group,
                }
            }
            None => {
                let (id, expires_at) = (MessageId::new(sender, id), attributes.get_expiry_time());
                let is_silent = attributes.is_silent;
                let (content, attachments) = split_content(content, attributes.has_attachments);
                EntryKind::Message {
                    sender,
                    device,
                    key,
                    content,
                    id,
                    expires_at,
                    is_silent,
                    group,
                    attachments,
                }
            }
        };
        if let Some(id) = kind.get_message_id()
            && is_deleted(database, sender, id.header_id)?
        {
            kind.erase_content();
        }
        Ok(kind)
    }

    /// Returns the entry for `kind`. A message with an `id` is shown once, however often it arrives.
    pub(super) fn accept_entry(
        &self,
        id: Option<HeaderId>,
        mut kind: EntryKind,
    ) -> Result<EntryKind> {
        let (Some(id), Some((sender, key))) = (id, kind.get_content_key()) else {
            return Ok(kind);
        };
        let repairs = self.to_repairs();
        if let Some(origin) = self.deferred_origin {
            if !repairs.is_shown(sender, id)? {
                defer_entry(self.database, self.recipient.account, Some(id), &kind, origin)?;
            }
        } else if let Some(shown_key) =
            repairs.accept_content(sender, Original { id, key: *key })?
        {
            *key = shown_key;
            return Ok(kind);
        }
        Ok(EntryKind::Control)
    }

    /// Returns whether the history has no entry for this message yet.
    pub(super) fn request_repair(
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
}
