//! The evidence in an account's timeline that a profile has forgotten keys of its device.
//!
//! The copy check searches only unread entries, and its process can end before it does. So the reader and
//! the scan evaluate each entry that they pass.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId, Message, MessageKey, decode};

use crate::Result;
use crate::crypto::sealer::load_flow_key;
use crate::omitted_copies::is_key_forgotten;
use crate::payload::Payload;
use crate::payload::notice::Notice;
use crate::peer::Recipient;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::properties::{CompleteKeys, Property};

/// A key that this device has used, according to an entry of its timeline.
#[derive(Clone, Copy)]
pub(crate) enum UsedKey {
    /// The key of a message to the own account.
    Sent(MessageKey),
    /// The home's highest key when `added_device` became the second device.
    Reported { added_device: DeviceId, key: MessageKey },
}

impl UsedKey {
    pub fn from_message(own: Recipient, message: &Message) -> Option<Self> {
        if message.flow.sender != own.account {
            return None;
        }
        let decode_notice = || decode::<Payload>(&message.ciphertext).ok()?.decode_notice().ok();
        match message.is_notice().then(decode_notice).flatten() {
            Some(Notice::OnlyDeviceKey { device, key }) if device == own.device => {
                Some(Self::Reported { added_device: message.flow.device, key })
            }
            _ => (message.flow.device == own.device).then_some(Self::Sent(message.key)),
        }
    }

    pub fn is_forgotten(self, database: &Connection, account: AccountId) -> Result<bool> {
        match self {
            Self::Sent(key) => Ok(key > load_flow_key(database, account)?),
            Self::Reported { added_device, key } => is_key_forgotten(database, added_device, key),
        }
    }
}

/// Clears [`CompleteKeys`] if `message`, whose sender is authenticated, reveals a forgotten key.
pub(crate) fn check_used_key(
    database: &Connection,
    own: Recipient,
    message: &Message,
) -> Result<()> {
    let Some(key) = UsedKey::from_message(own, message) else { return Ok(()) };
    if key.is_forgotten(database, own.account)? {
        CompleteKeys(None).store(database)?;
    }
    if matches!(key, UsedKey::Reported { .. }) {
        WasOnlyDevice::delete(database)?;
    }
    Ok(())
}

/// Stored while this device is the only one, and until a check for a restore has covered that period.
#[derive(Serialize, Deserialize)]
pub(crate) struct WasOnlyDevice;

impl Property for WasOnlyDevice {
    const NAME: &'static str = "was_only_device";
}

impl WasOnlyDevice {
    /// Stores the property if it applies and is absent. Returns whether the profile has it.
    pub fn initialize(database: &Connection, account: AccountId) -> Result<bool> {
        if !Self::exists(database)? && is_only_device(database, account)? {
            Self.store(database)?;
        }
        Self::exists(database)
    }

    /// Requires that this process has compared the profile's last key with the home's.
    pub fn delete_after_addition(database: &Connection, account: AccountId) -> Result<()> {
        if is_only_device(database, account)? { Ok(()) } else { Self::delete(database) }
    }
}

fn is_only_device(database: &Connection, account: AccountId) -> Result<bool> {
    Ok(load_own_device_list(database, account)?.iter_active().count() == 1)
}

#[cfg(test)]
mod tests {
    use vireo_protocol::encode;

    use super::*;
    use crate::crypto::sealer::Sealer;
    use crate::payload::Purpose;
    use crate::profile::properties::may_lack_keys;
    use crate::reader::EntryReader;
    use crate::test_device::TestDevice;

    fn seal_notice(device: &TestDevice, notice: &Notice) -> Message {
        let sender = device.to_sender();
        let mut sealer = Sealer::new(&device.database, &sender).unwrap();
        sealer.encrypt_row(1, sender.account, &[], Purpose::Notice, &encode(notice)).unwrap();
        sealer.store_changes().unwrap();
        device.take_sealed_messages().remove(0)
    }

    #[test]
    fn reader_and_scan_detect_a_forgotten_idempotency_key() {
        let mut wrong_cases = Vec::new();
        for case in 0..8 {
            let [is_scan, is_reported, is_restored] = [1, 2, 4].map(|bit| case & bit != 0);
            let phone = TestDevice::generate();
            let laptop = TestDevice::new_unlisted(phone.account_key.clone());
            for device in [&phone, &laptop] {
                device
                    .set_devices(2, vec![phone.identity.to_device(), laptop.identity.to_device()]);
            }
            let (database, own) = (&phone.database, phone.to_recipient());
            database.execute_batch("SAVEPOINT backup").unwrap();
            let mut message = seal_notice(&phone, &Notice::EMPTY);
            if is_restored {
                database.execute_batch("ROLLBACK TO backup").unwrap();
            }
            if is_reported {
                let report = Notice::OnlyDeviceKey { device: own.device, key: message.key };
                message = seal_notice(&laptop, &report);
            }
            let mut reader = EntryReader::new(database, own).unwrap();
            assert!(match is_scan {
                true => reader.scan_message(&message).is_ok(),
                false => reader.open_message(&message).is_ok(),
            });
            if may_lack_keys(database, 1).unwrap() != is_restored {
                wrong_cases.push((is_scan, is_reported, is_restored));
            }
        }
        assert_eq!(wrong_cases, [], "(is_scan, is_reported, is_restored)");
    }
}
