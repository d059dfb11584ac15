//! Stores the copies of the messages that the account's other devices have sent.

use bytes::Bytes;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{MessageKey, decode};

use super::EntryReader;
use crate::EntryKind;
use crate::crypto::opener::{OpenError, create_unreadable_error};
use crate::device_list::compute_incarnation;
use crate::payload::Payload;
use crate::payload::notice::Notice;
use crate::peer::Peer;
use crate::profile::outbox::{JOB_RETENTION, find_job, queue_notice};
use crate::profile::sent::{SentRecord, store_copied_record};

impl EntryReader<'_> {
    pub(super) fn open_copies(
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
