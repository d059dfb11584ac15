//! Reports the loss of a message whose sending device has been restored or removed.
//!
//! Each device offers its copies after a recovery of their recipient. It does not know their
//! addressees, so it never resends them.

use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{AccountId, DeviceId};

use super::Repairs;
use crate::message_id::HeaderId;
use crate::payload::notice::Notice;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::queue_notice;
use crate::profile::sent::{SentRecord, raise_status};
use crate::profile::sql::Statements;
use crate::{EntryKind, GroupId, RepairFailure, Result, SentStatus};

impl Repairs<'_> {
    /// Handles stored `records` from an envelope of this account's `incarnation`.
    pub fn track_copies(self, mut records: Vec<SentRecord>, incarnation: u64) -> Result<()> {
        // Only the sending device knows the deliveries of a message to a group.
        records.retain(|record| {
            record.content.is_some() && GroupId::from_address(record.recipient).is_none()
        });
        records.sort_by_key(|record| record.recipient);
        for group in records.chunk_by(|first, second| first.recipient == second.recipient) {
            let recovered_at = self.record_copy_recipient(group[0].recipient)?;
            // These copies may have arrived after the offer for that recovery.
            let late = group
                .iter()
                .filter(|record| record.key.timestamp() <= recovered_at + MAX_CLOCK_SKEW);
            self.offer_messages(group[0].recipient, &Vec::from_iter(late.map(|record| record.id)))?;
        }
        for record in records.iter().filter(|_| incarnation > 1) {
            let sql = "UPDATE sent SET key_incarnation = ? WHERE key = ? AND device IS NOT NULL";
            self.database.execute_cached(sql, (incarnation, record.key.0))?;
        }
        Ok(())
    }

    /// Tells the account's other devices which of `ids` this device does not have.
    pub(super) fn report_unstored_messages(
        self,
        recipient: AccountId,
        ids: &[HeaderId],
        is_requested: bool,
    ) -> Result<()> {
        let (database, account) = (self.database, self.own.account);
        let mut unstored = Vec::new();
        for &id in ids {
            if self.is_unknown_message(recipient, id)?
                || self.load_forgotten_message(recipient, id)?.is_some()
            {
                unstored.push(id);
            }
        }
        if unstored.is_empty()
            || load_own_device_list(database, account)?.iter_active().count() < 2
            || !self.has_quota(recipient)?
        {
            return Ok(());
        }
        self.charge_quota(recipient, size_of_val(&unstored[..]))?;
        queue_notice(
            database,
            account,
            Notice::NotStored { recipient, ids: unstored, is_requested },
        )
    }

    /// Handles the report that `device` of this account lacks the messages `ids`.
    pub(super) fn mark_orphaned_copies(
        self,
        device: DeviceId,
        recipient: AccountId,
        ids: &[HeaderId],
        is_requested: bool,
    ) -> Result<EntryKind> {
        for id in ids {
            let sql = "UPDATE sent SET is_orphaned = 1
                       WHERE message_id = ? AND recipient = ? AND device = ? RETURNING key";
            let key = self.database.query_value(sql, (id.0, recipient.0, device.0))?;
            if let (Some(key), true) = (key, is_requested) {
                let status = SentStatus::Unreadable(RepairFailure::NotStored);
                raise_status(self.database, key, status)?;
                return self.report_failure(recipient, key, None, status);
            }
        }
        self.fail_missing_offers(recipient).map(|()| EntryKind::Control)
    }
}
