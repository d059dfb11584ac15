//! Copies of sent messages and of their outcomes, for the account's other devices.

use std::collections::BTreeMap;

use rusqlite::Connection;
use vireo_protocol::{AccountId, DeviceId, MessageKey, decode, encode};

use crate::message_id::HeaderId;
use crate::payload::attributes::Attributes;
use crate::peer::Recipient;
use crate::profile::attributes::load_attributes;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::{Copies, Job, queue_job};
use crate::profile::sent::{SentRecord, load_record, raise_status};
use crate::{MAX_CONTENT_BYTES, Result, SentStatus};

/// Stores the status of a message that this device has sent, and copies a change.
pub(crate) fn update_status(
    database: &Connection,
    own: Recipient,
    key: MessageKey,
    status: SentStatus,
) -> Result<()> {
    if raise_status(database, key, status)? {
        copy_to_other_devices(database, own, BTreeMap::from([(key, false)]))?;
    }
    Ok(())
}

/// `keys` maps each message to whether the other devices need its content.
pub(crate) fn copy_to_other_devices(
    database: &Connection,
    own: Recipient,
    keys: BTreeMap<MessageKey, bool>,
) -> Result<()> {
    if keys.is_empty() {
        return Ok(());
    }
    let list = load_own_device_list(database, own.account)?;
    let devices: Vec<DeviceId> =
        list.iter_active().map(|device| device.id).filter(|id| *id != own.device).collect();
    if !devices.is_empty() {
        let copies = Copies { keys: keys.into_iter().collect(), devices, attempt_count: 1 };
        queue_copies(database, own.account, copies)?;
    }
    Ok(())
}

/// Queues `copies` in as few envelopes as hold them, and returns their length in bytes.
pub(crate) fn queue_copies(
    database: &Connection,
    account: AccountId,
    copies: Copies,
) -> Result<usize> {
    let Copies { keys, devices, attempt_count } = copies;
    let mut batches = Vec::new();
    let mut free_bytes = 0;
    for (key, has_content) in keys {
        let record = load_record(database, key, has_content)?;
        // Every device reads a message to its own account from the timeline.
        let Some(record) = record.filter(|record| record.recipient != account) else { continue };
        let mut length = RECORD_BYTES + record.content.as_ref().map_or(0, |content| content.len());
        if has_content && load_attributes(database, record.id)? != Attributes::default() {
            length += ATTRIBUTES_BYTES;
        }
        if length > free_bytes {
            batches.push((Vec::new(), Vec::new()));
            free_bytes = RECORD_BYTES + MAX_CONTENT_BYTES;
        }
        free_bytes = free_bytes.saturating_sub(length);
        if let Some((keys, records)) = batches.last_mut() {
            keys.push((key, has_content));
            records.push(record);
        }
    }
    let mut byte_count = 0;
    for (keys, records) in batches {
        let job = Job::Copies(Copies { keys, devices: devices.clone(), attempt_count });
        let content = encode(&records);
        byte_count += content.len();
        queue_job(database, account, &job, &content)?;
    }
    Ok(byte_count)
}

/// Returns the attributes that the envelope with the encoded `records` carries.
pub(crate) fn load_copied_attributes(
    database: &Connection,
    records: &[u8],
) -> Result<Vec<(HeaderId, Attributes)>> {
    let mut copied = Vec::new();
    for SentRecord { id, content, .. } in decode::<Vec<_>>(records).unwrap_or_default() {
        let attributes = load_attributes(database, id)?;
        if content.is_some() && attributes != Attributes::default() {
            copied.push((id, attributes));
        }
    }
    Ok(copied)
}

/// At least the encoded length of an id and its attributes.
const ATTRIBUTES_BYTES: usize = 72;
/// At least the encoded length of a record without its content.
const RECORD_BYTES: usize = 80;
