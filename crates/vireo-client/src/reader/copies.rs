//! Stores the copies of the messages that the account's other devices have sent.

use bytes::Bytes;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{DeviceId, MessageKey, decode};

use super::EntryReader;
use crate::attachment::split_content;
use crate::conversations::deletion::is_deleted;
use crate::conversations::expiry::schedule_expiry;
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::device_list::compute_incarnation;
use crate::payload::Payload;
use crate::payload::notice::Notice;
use crate::peer::Peer;
use crate::profile::attachments::store_sent_attachments;
use crate::profile::attributes::store_attributes;
use crate::profile::deliveries::store_current_audience;
use crate::profile::outbox::{JOB_RETENTION, find_job, queue_notice};
use crate::profile::properties::record_restore;
use crate::profile::sent::{SentRecord, find_key, store_copied_record};
use crate::{EntryKind, GroupId, MessageId, Result, SentMessage};

impl EntryReader<'_> {
    pub(super) fn open_copies(
        &mut self,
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
                let records = decode(&content).map_err(create_unreadable_error)?;
                return Ok(self.store_copies(device, payload, records)?);
            }
            Err(_) => {
                queue_notice(self.database, account, Notice::CopyRequest { device, key })?;
                payload.has_copies_for(self.recipient.device)
            }
        };
        if is_missing && device == self.recipient.device {
            record_restore(self.database)?;
        }
        Ok(if is_missing {
            EntryKind::SentMessagesMissing { device, key }
        } else {
            EntryKind::Control
        })
    }

    /// Returns the entry for those of `records` that are new to this device.
    fn store_copies(
        &mut self,
        device: DeviceId,
        payload: &Payload,
        mut records: Vec<SentRecord>,
    ) -> Result<EntryKind> {
        let (database, account) = (self.database, self.recipient.account);
        let (copied_attributes, mut messages) = (payload.decode_copied_attributes(), Vec::new());
        for record in &mut records {
            let attributes = copied_attributes.get(&record.id).copied().unwrap_or_default();
            let target_id = attributes.get_target_id(record.id);
            if record.content.is_some() && is_deleted(database, account, target_id)? {
                record.content = None;
            }
            if record.content.is_some()
                && find_key(database, record.recipient, record.id)?.is_none()
            {
                store_attributes(database, record.id, attributes)?;
                if let Some(content) =
                    record.content.as_ref().filter(|_| attributes.has_attachments)
                {
                    let (_, attachments) = split_content(content.to_vec().into(), true);
                    store_sent_attachments(database, record.id, &attachments, None)?;
                }
                self.has_expiries |= schedule_expiry(database, account, record.id, attributes)?;
                let (id, is_edit) = (MessageId::new(account, target_id), attributes.edit.is_some());
                messages.push(SentMessage {
                    id,
                    recipient: record.recipient.into(),
                    key: record.key,
                    is_edit,
                });
                if let Some(group) = GroupId::from_address(record.recipient) {
                    store_current_audience(database, group, record.id)?;
                }
            }
            store_copied_record(database, record, device, self.cursor)?;
        }
        let incarnation = compute_incarnation(payload.sender_devices.version);
        self.to_repairs().track_copies(records, incarnation)?;
        Ok(if messages.is_empty() {
            EntryKind::Control
        } else {
            EntryKind::Sent { device, messages }
        })
    }
}
