//! Copies of sent messages and of their outcomes, for the account's other devices.
//!
//! The home saves a message's *early copy* before the message. It is *unconfirmed* until the other
//! devices get an outcome, or learn that the message is saved.

use std::collections::BTreeMap;

use rusqlite::Connection;
use vireo_protocol::{AccountId, DeviceId, MessageKey, Timestamp, decode, encode};

use crate::device_list::compute_incarnation;
use crate::message_id::HeaderId;
use crate::payload::attributes::Attributes;
use crate::peer::Recipient;
use crate::profile::attributes::{is_deletion_reported, load_attributes};
use crate::profile::deliveries::replace_delivery_keys;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::{Copies, Job, queue_job};
use crate::profile::properties::{Location, Property};
use crate::profile::sent::{SentRecord, load_record, raise_status};
use crate::profile::sql::Statements;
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

/// `keys` maps each message to whether it is newly saved or refused, and otherwise has a new status.
pub(crate) fn copy_to_other_devices(
    database: &Connection,
    own: Recipient,
    mut keys: BTreeMap<MessageKey, bool>,
) -> Result<()> {
    replace_delivery_keys(database, &mut keys)?;
    if keys.is_empty() {
        return Ok(());
    }
    let devices = list_other_devices(database, own.account, own.device)?;
    if devices.is_empty() {
        return Ok(());
    }
    let mut copied_keys = Vec::new();
    for (key, is_new) in keys {
        // The outcome usually follows within milliseconds, and then confirms the early copy.
        let sql = "SELECT 1 FROM sent WHERE key = ? AND is_unconfirmed AND status = x'00'";
        if !(is_new && database.prepare_cached(sql)?.exists([key.0])?) {
            let sql = "UPDATE sent SET is_unconfirmed = 0 WHERE key = ? AND is_unconfirmed";
            let has_early_copy = database.execute_cached(sql, [key.0])? > 0;
            copied_keys.push((key, is_new && !has_early_copy));
        }
    }
    queue_copies(database, own.account, Copies { keys: copied_keys, devices, attempt_count: 1 })
        .map(drop)
}

/// Queues the copies of the messages with `keys`, which this transaction has sealed.
pub(crate) fn queue_early_copies(
    database: &Connection,
    account: AccountId,
    devices: Vec<DeviceId>,
    keys: Vec<MessageKey>,
) -> Result<()> {
    for key in &keys {
        database.execute_cached("UPDATE sent SET is_unconfirmed = 1 WHERE key = ?", [key.0])?;
    }
    let keys = keys.into_iter().map(|key| (key, true)).collect();
    queue_copies(database, account, Copies { keys, devices, attempt_count: 1 }).map(drop)
}

/// Tells the other devices which messages with an early copy are saved and still pending.
pub(crate) fn confirm_early_copies(database: &Connection, own: Recipient) -> Result<()> {
    let sql =
        "SELECT key FROM sent INDEXED BY sent_unconfirmed WHERE is_unconfirmed AND device IS NULL
               AND NOT EXISTS (SELECT 1 FROM unsaved WHERE id = sent.id)";
    let rows = database.query_rows(sql, [])?;
    copy_to_other_devices(
        database,
        own,
        rows.into_iter().map(|(key,)| (MessageKey(key), false)).collect(),
    )
}

/// Has each unsaved message copied again once it is saved, for a device that its early copy omits.
pub(crate) fn forget_early_copies(database: &Connection) -> Result<()> {
    let sql = "UPDATE sent INDEXED BY sent_unconfirmed SET is_unconfirmed = 0
               WHERE is_unconfirmed AND device IS NULL AND EXISTS (SELECT 1 FROM unsaved WHERE id = sent.id)";
    database.execute_cached(sql, []).map(drop)
}

/// Returns whether the account's devices may know only the early copy of `key`.
pub(crate) fn is_unconfirmed(database: &Connection, key: MessageKey) -> Result<bool> {
    let sql = "SELECT 1 FROM sent WHERE key = ? AND is_unconfirmed";
    Ok(database.prepare_cached(sql)?.exists([key.0])?)
}

/// Returns whether `key` is another device's message that this one knows only from its early copy, and
/// that the home may yet save.
pub(crate) fn may_be_saved_later(
    database: &Connection,
    account: AccountId,
    key: MessageKey,
    now: Timestamp,
) -> Result<bool> {
    let sql = "SELECT device, key_incarnation FROM sent WHERE key = ? AND is_unconfirmed AND device IS NOT NULL";
    let Some((device, incarnation)) = database.query_rows::<(_, u64)>(sql, [key.0])?.pop() else {
        return Ok(false);
    };
    let list = load_own_device_list(database, account)?;
    let window = Location::load(database)?.map(|location| location.federation.delivery_window());
    Ok(list.is_active(DeviceId(device))
        && incarnation >= compute_incarnation(list.version)
        && window.is_some_and(|window| now < key.deadline(window)))
}

pub(crate) fn list_other_devices(
    database: &Connection,
    account: AccountId,
    own_device: DeviceId,
) -> Result<Vec<DeviceId>> {
    let list = load_own_device_list(database, account)?;
    Ok(list.iter_active().map(|device| device.id).filter(|id| *id != own_device).collect())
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
        let Some(mut record) = record.filter(|record| record.recipient != account) else {
            continue;
        };
        let mut length = RECORD_BYTES;
        if has_content {
            let attributes = load_attributes(database, record.id)?;
            // A device that was imported after the deletion would keep the content.
            if is_deletion_reported(database, account, attributes.get_target_id(record.id))? {
                record.content = None;
            }
            length += record.content.as_ref().map_or(0, |content| content.len());
            length += if attributes == Attributes::default() { 0 } else { ATTRIBUTES_BYTES };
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
