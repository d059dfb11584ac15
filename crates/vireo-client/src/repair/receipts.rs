//! What this device knows about the reading of its account's messages.

use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, DeviceId, DeviceList, MessageKey};

use super::{RECEIPT_RETENTION, Repairs};
use crate::Result;
use crate::message_id::HeaderId;
use crate::payload::{DevicePrefix, ReadReceipt, get_device_prefix};
use crate::peer::Peer;
use crate::profile::sql::{Encoded, Statements};

/// A device whose receipt covers a message.
pub(super) struct Reader {
    pub device: DeviceId,
    /// `None` if the reading is inferred from a replay.
    listed_devices: Option<Vec<DevicePrefix>>,
}

impl Reader {
    /// Returns whether the reader sent its receipt before it knew of `device`.
    pub fn precedes_device(&self, device: DeviceId) -> bool {
        self.listed_devices
            .as_ref()
            .is_some_and(|listed| !listed.contains(&get_device_prefix(device)))
    }
}

impl Repairs<'_> {
    /// Stores the `receipts` that `reader` has sent with `list`. No later one revokes them.
    pub fn store_receipts(
        self,
        reader: DeviceId,
        list: &DeviceList,
        receipts: &[ReadReceipt],
    ) -> Result<()> {
        let (database, account) = (self.database, list.account.0);
        let sql = "SELECT 1 FROM sent WHERE recipient = ?";
        if receipts.is_empty() || !database.prepare_cached(sql)?.exists([account])? {
            return Ok(());
        }
        let listed: Vec<_> =
            list.iter_active().map(|device| get_device_prefix(device.id)).collect();
        let max_key = MessageKey::new(self.now + MAX_CLOCK_SKEW, [u8::MAX; 10]);
        for &ReadReceipt { device, incarnation, first_key, last_key } in receipts {
            let (listed, last_key) = (&Encoded(&listed), last_key.min(max_key));
            let row = (account, reader.0, device, incarnation, first_key.0, listed, last_key.0);
            let sql = "UPDATE receipts SET last_key = max(last_key, ?7)
                       WHERE (account, reader, device_prefix, incarnation, first_key, listed_devices)
                       = (?1, ?2, ?3, ?4, ?5, ?6)";
            if database.execute_cached(sql, row)? == 0 && self.has_receipt_capacity(list.account)? {
                database
                    .execute_cached("INSERT INTO receipts VALUES (?, ?, ?, ?, ?, ?, ?)", row)?;
            }
        }
        Ok(())
    }

    /// Lists the devices of `recipient` whose receipts cover an envelope of the message `id`.
    pub(super) fn list_readers(self, recipient: AccountId, id: HeaderId) -> Result<Vec<Reader>> {
        // A restored profile can assign a key within a read range, which the home then refuses.
        if self.is_queued(recipient, id)? {
            return Ok(Vec::new());
        }
        let rows = self.database.query_rows(
            "SELECT reader, listed_devices FROM (
                 SELECT key, key_incarnation, device FROM sent WHERE message_id = ?2
                 UNION ALL SELECT key, key_incarnation, NULL FROM resends WHERE message_id = ?2
             ) CROSS JOIN receipts
             WHERE account = ?1 AND device_prefix = substr(coalesce(device, ?3), 1, 8)
             AND incarnation = key_incarnation AND key BETWEEN first_key AND last_key
             AND key NOT IN (SELECT key FROM outbox_sealed)
             UNION ALL
             SELECT replayed_by, NULL FROM sent WHERE message_id = ?2 AND replayed_by IS NOT NULL",
            (recipient.0, id.0, self.own.device.0),
        )?;
        let decode_row = |(Encoded(device), listed): (_, Option<Encoded<_>>)| Reader {
            device,
            listed_devices: listed.map(|listed| listed.0),
        };
        Ok(rows.into_iter().map(decode_row).collect())
    }

    /// Records that `reader` had shown the messages `ids` before it was restored.
    pub(super) fn handle_replayed_messages(self, reader: Peer, ids: &[HeaderId]) -> Result<()> {
        for &id in ids {
            let sql = "UPDATE sent SET replayed_by = ? WHERE message_id = ? AND recipient = ?";
            self.database.execute_cached(sql, (reader.device.0, id.0, reader.account.0))?;
        }
        Ok(())
    }

    /// Deletes the obsolete receipts of `account`, and returns whether another may be stored.
    fn has_receipt_capacity(self, account: AccountId) -> Result<bool> {
        let oldest_key = MessageKey::new(self.now - RECEIPT_RETENTION, [0; 10]);
        let sql = "DELETE FROM receipts WHERE account = ? AND last_key < ?";
        self.database.execute_cached(sql, (account.0, oldest_key.0))?;
        let sql = "SELECT 1 FROM receipts WHERE account = ? LIMIT 1 OFFSET ?";
        Ok(!self.database.prepare_cached(sql)?.exists((account.0, MAX_ACCOUNT_RECEIPTS - 1))?)
    }
}

/// A flow needs one for each reader, and another after each gap or change of the reader's devices.
const MAX_ACCOUNT_RECEIPTS: usize = 1024;
