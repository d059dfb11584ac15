//! Messages that this device had resent before its profile was restored to a time without them.
//!
//! The restored profile reads their requests again. A refusal would report a message that the requester
//! may have shown, and silence would hide a resend that was never saved. So the device offers the message:
//! the requester confirms it or asks again.
//!
//! Such a message is an own row of `sent` with `is_orphaned`. It has no content, and the cursor of its
//! last `Resent` notice.

use vireo_protocol::{AccountId, Cursor, DeviceId};

use super::Repairs;
use crate::message_id::HeaderId;
use crate::payload::Original;
use crate::peer::Peer;
use crate::profile::deliveries::convert_to_local_id;
use crate::profile::sent::find_key;
use crate::profile::sql::{Encoded, Statements};
use crate::{Result, SentStatus};

/// What the timeline says about this device's resends of one message.
#[derive(Clone)]
pub(crate) struct LoggedResends {
    pub devices: Vec<DeviceId>,
    /// The last notice that names the message.
    pub cursor: Cursor,
}

impl Repairs<'_> {
    /// Returns whether the profile has no trace of the message `id`.
    pub fn is_unknown_message(self, recipient: AccountId, id: HeaderId) -> Result<bool> {
        let id = convert_to_local_id(self.database, recipient, id)?;
        Ok(find_key(self.database, recipient, id)?.is_none() && !self.is_queued(recipient, id)?)
    }

    /// Stores and offers those of the `messages` to `recipient` that the profile lacks.
    pub fn offer_forgotten_messages(
        self,
        recipient: AccountId,
        messages: Vec<(Original, LoggedResends)>,
    ) -> Result<()> {
        let mut ids = Vec::new();
        for (Original { id, key }, LoggedResends { devices, cursor }) in messages {
            // The requester chose `id`, so each key gets one row.
            let sql = "INSERT OR IGNORE INTO sent (message_id, key, recipient, status, resent_to,
                       incarnation, position, key_incarnation, is_orphaned, is_deleted, is_erased)
                       SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7, 0, 1, 1, 1
                       WHERE NOT EXISTS (SELECT 1 FROM sent WHERE key = ?2)";
            let (status, devices) = (Encoded(SentStatus::Delivered), Encoded(devices));
            let row =
                (id.0, key.0, recipient.0, status, devices, cursor.incarnation, cursor.position);
            if self.is_unknown_message(recipient, id)?
                && self.database.execute_cached(sql, row)? > 0
            {
                ids.push(id);
            }
        }
        self.offer_messages(recipient, &ids)
    }

    /// Returns whether a resend followed the request at `cursor` before the profile was restored.
    pub fn is_replayed_request(
        self,
        requester: Peer,
        id: HeaderId,
        cursor: Cursor,
    ) -> Result<bool> {
        Ok(self.load_forgotten_message(requester.account, id)?.is_some_and(|resends| {
            cursor < resends.cursor && resends.devices.contains(&requester.device)
        }))
    }

    pub(super) fn load_forgotten_message(
        self,
        recipient: AccountId,
        id: HeaderId,
    ) -> Result<Option<LoggedResends>> {
        let sql = "SELECT resent_to, incarnation, position FROM sent
                   WHERE message_id = ? AND recipient = ? AND is_orphaned AND device IS NULL";
        let row = self.database.query_rows(sql, (id.0, recipient.0))?.pop();
        Ok(row.map(|(Encoded(devices), incarnation, position)| LoggedResends {
            devices,
            cursor: Cursor { incarnation, position },
        }))
    }
}
