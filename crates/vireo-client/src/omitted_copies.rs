//! Reports the messages that a device has sent before it learned of a new device of its account.
//!
//! Only the new device knows when it was added, so it decides whether they are missing.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId, MessageKey, Timestamp};

use crate::copies::forget_early_copies;
use crate::device_list::list_active_ids;
use crate::payload::notice::Notice;
use crate::peer::Recipient;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::queue_notice;
use crate::profile::properties::Property;
use crate::profile::sent::{MAX_RESEND_AGE, load_status};
use crate::profile::sql::Statements;
use crate::{EntryKind, Result};

/// When this device was imported or linked, on the home's clock.
#[derive(Serialize, Deserialize)]
pub(crate) struct AddedAt(pub Timestamp);

impl Property for AddedAt {
    const NAME: &'static str = "added_at";
}

/// The devices for which the outbox has last made copies.
#[derive(Serialize, Deserialize)]
struct CopyTargets(BTreeSet<DeviceId>);

impl Property for CopyTargets {
    const NAME: &'static str = "copy_targets";
}

/// For each added device, the last key that this device had assigned when it learned of that one.
#[derive(Default, Serialize, Deserialize)]
struct KeysAtAddition(BTreeMap<DeviceId, MessageKey>);

impl Property for KeysAtAddition {
    const NAME: &'static str = "keys_at_addition";
}

/// Tells the devices that the stored list has gained of the last message that was not copied to them.
pub(crate) fn report_omitted_copies(database: &Connection, own: Recipient) -> Result<()> {
    let list = load_own_device_list(database, own.account)?.record;
    let active = list_active_ids(&list);
    let Some(CopyTargets(known)) = CopyTargets::load(database)? else {
        return CopyTargets(active).store(database);
    };
    if active == known {
        return Ok(());
    }
    let devices = Vec::from_iter(&active - &known);
    if !devices.is_empty() {
        let last_key = MessageKey::load(database)?.unwrap_or_default();
        let mut keys = KeysAtAddition::load(database)?.unwrap_or_default();
        keys.0.retain(|id, _| list.devices.iter().any(|device| device.id == *id));
        keys.0.extend(devices.iter().map(|&device| (device, last_key)));
        keys.store(database)?;
        forget_early_copies(database)?;
        queue_omission(database, own.account, devices)?;
    }
    CopyTargets(active).store(database)
}

/// Records that `device`, whose link this transaction approves, needs no report.
pub(crate) fn add_copy_target(
    database: &Connection,
    account: AccountId,
    device: DeviceId,
) -> Result<()> {
    let Some(mut targets) = CopyTargets::load(database)? else { return Ok(()) };
    // An earlier backup of this profile finds no copies of what it has sent as the only device.
    if targets.0.len() == 1 {
        queue_omission(database, account, Vec::new())?;
    }
    forget_early_copies(database)?;
    targets.0.insert(device);
    targets.store(database)
}

/// Returns the entry for the report that `device` has not copied its messages up to `key` to `targets`.
pub(crate) fn create_omission_entry(
    database: &Connection,
    own: Recipient,
    now: Timestamp,
    device: DeviceId,
    targets: &[DeviceId],
    key: MessageKey,
) -> Result<EntryKind> {
    let is_missing = if device == own.device {
        // A profile that has not been restored keeps the row of a message for `MAX_RESEND_AGE`.
        targets.contains(&own.device)
            || now < key.timestamp() + MAX_RESEND_AGE && load_status(database, key)?.is_none()
    } else {
        targets.contains(&own.device)
            && AddedAt::load(database)?.is_none_or(|added_at| added_at.0 <= key.timestamp())
    };
    Ok(if is_missing { EntryKind::SentMessagesMissing { device, key } } else { EntryKind::Control })
}

/// Returns whether the profile lacks `key`, which this device had saved before `added_device` was listed.
pub(crate) fn is_key_forgotten(
    database: &Connection,
    added_device: DeviceId,
    key: MessageKey,
) -> Result<bool> {
    let key_at_addition =
        KeysAtAddition::load(database)?.unwrap_or_default().0.remove(&added_device);
    Ok(key > key_at_addition.or(MessageKey::load(database)?).unwrap_or_default())
}

fn queue_omission(database: &Connection, account: AccountId, devices: Vec<DeviceId>) -> Result<()> {
    let sql = "SELECT key FROM sent WHERE device IS NULL AND parent_id IS NULL AND recipient != ?
               AND NOT EXISTS (SELECT 1 FROM unsaved WHERE id = sent.id) ORDER BY key DESC LIMIT 1";
    let Some(key) = database.query_value(sql, [account.0])? else { return Ok(()) };
    queue_notice(database, account, Notice::CopiesOmitted { devices, key })
}
