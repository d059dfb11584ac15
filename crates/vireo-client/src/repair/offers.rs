//! Offers of delivered messages that the recipient may have lost, with its home or with a device.
//!
//! An offered message is confirmed as shown, requested, or reported as unconfirmed.

use vireo_protocol::limits::MAX_ACTIVE_DEVICES;
use vireo_protocol::{AccountId, DeviceId, MessageKey, Timestamp};

use super::Repairs;
use super::responder::queue_failure_report;
use crate::message_id::HeaderId;
use crate::payload::Original;
use crate::payload::notice::{MAX_NOTICE_IDS, Notice};
use crate::peer::Peer;
use crate::profile::addressees::Addressees;
use crate::profile::device_lists::{load_active_devices, load_own_device_list};
use crate::profile::outbox::queue_notice;
use crate::profile::sql::{Encoded, Statements};
use crate::{RepairFailure, Result};

/// A message that has not failed and that no device has confirmed.
pub(super) struct Unconfirmed {
    pub original: Original,
    /// The active devices that may request it.
    devices: Vec<DeviceId>,
    /// The sending device, unless it is this one.
    pub source: Option<DeviceId>,
}

/// The sender's side.
impl Repairs<'_> {
    /// Offers the messages to `recipient` from `start` on.
    pub(super) fn offer_messages_since(self, recipient: AccountId, start: Timestamp) -> Result<()> {
        let sql = "SELECT message_id FROM sent WHERE recipient = ? AND key >= ?";
        let ids = self.query_ids(sql, (recipient.0, MessageKey::new(start, [0; 10]).0))?;
        self.offer_messages(recipient, &ids)
    }

    /// Repeats the open offers, whose answers may be lost.
    pub(super) fn repeat_offers(self) -> Result<()> {
        self.list_offer_recipients()?
            .into_iter()
            .try_for_each(|account| self.repeat_offers_to(account))
    }

    pub(super) fn repeat_offers_to(self, recipient: AccountId) -> Result<()> {
        let sql = "SELECT message_id FROM offers WHERE recipient = ?";
        self.offer_messages(recipient, &self.query_ids(sql, [recipient.0])?)
    }

    pub fn handle_offer_answer(
        self,
        Peer { account: recipient, device }: Peer,
        shown: &[HeaderId],
        missing: &[HeaderId],
    ) -> Result<()> {
        for &id in shown {
            let sql = "UPDATE sent SET is_confirmed = 1 WHERE message_id = ? AND recipient = ?";
            self.database.execute_cached(sql, (id.0, recipient.0))?;
            self.delete_offer(recipient, id)?;
        }
        let mut unoffered = Vec::new();
        for &id in missing {
            let sql = "UPDATE offers SET is_missing = 1, missing_devices = iif(
                           instr(missing_devices, ?3) OR length(missing_devices) >= ?4,
                           missing_devices, unhex(hex(missing_devices) || hex(?3)))
                       WHERE recipient = ?1 AND message_id = ?2";
            let parameters =
                (recipient.0, id.0, device.0, MAX_ACTIVE_DEVICES * size_of::<DeviceId>());
            // The offer of a read message ends without a change, so each late answer would repeat it.
            if self.database.execute_cached(sql, parameters)? == 0
                && self.list_readers(recipient, id)?.is_empty()
            {
                let sql = "SELECT message_id FROM sent WHERE message_id = ? AND device IS NULL";
                unoffered.extend(self.query_ids(sql, [id.0])?);
            }
        }
        self.report_unstored_messages(recipient, missing, false)?;
        if !unoffered.is_empty() && self.has_quota(recipient)? {
            self.offer_messages(recipient, &unoffered)?;
        }
        self.offer_to_addressee(Peer { account: recipient, device }, missing)?;
        self.fail_missing_offers(recipient)
    }

    /// Reports the messages that a device lacks and that no active device may request.
    pub(super) fn fail_missing_offers(self, recipient: AccountId) -> Result<()> {
        let sql = "SELECT message_id FROM offers WHERE recipient = ? AND is_missing";
        for message in self.load_unconfirmed(recipient, &self.query_ids(sql, [recipient.0])?)? {
            let is_lost = match message.source {
                None => message.devices.is_empty(),
                Some(source) => self.is_copy_lost(recipient, message.original.id, source)?,
            };
            if is_lost {
                self.fail_offer(recipient, message.original)?;
            }
        }
        Ok(())
    }

    /// Like [`Self::fail_missing_offers`] for all recipients, because a sending device may be gone.
    pub fn review_missing_offers(self) -> Result<()> {
        self.list_offer_recipients()?
            .into_iter()
            .try_for_each(|account| self.fail_missing_offers(account))
    }

    /// Returns whether neither `source` nor any active device of `recipient` has the message `id`.
    fn is_copy_lost(self, recipient: AccountId, id: HeaderId, source: DeviceId) -> Result<bool> {
        let sql = "SELECT is_orphaned, missing_devices FROM offers CROSS JOIN sent
                   USING (recipient, message_id) WHERE recipient = ? AND message_id = ?";
        let (is_orphaned, missing): (bool, Vec<u8>) =
            self.database.query_rows(sql, (recipient.0, id.0))?.pop().unwrap_or_default();
        if !is_orphaned && load_own_device_list(self.database, self.own.account)?.is_active(source)
        {
            return Ok(false);
        }
        let devices = load_active_devices(self.database, recipient)?.unwrap_or_default();
        Ok(devices.iter().all(|device| missing.as_chunks().0.contains(&device.id.0)))
    }

    /// Reports the messages that were offered before `stale_before`.
    pub fn fail_stale_offers(self, stale_before: Timestamp) -> Result<()> {
        for recipient in self.list_offer_recipients()? {
            let sql = "SELECT message_id FROM offers WHERE recipient = ? AND offered_at < ?";
            let ids = self.query_ids(sql, (recipient.0, stale_before.0))?;
            for message in self.load_unconfirmed(recipient, &ids)? {
                self.fail_offer(recipient, message.original)?;
            }
            ids.into_iter().try_for_each(|id| self.delete_offer(recipient, id))?;
        }
        Ok(())
    }

    pub fn delete_offer(self, recipient: AccountId, id: HeaderId) -> Result<()> {
        let sql = "DELETE FROM offers WHERE recipient = ? AND message_id = ?";
        self.database.execute_cached(sql, (recipient.0, id.0)).map(drop)
    }

    pub(super) fn offer_messages(self, recipient: AccountId, ids: &[HeaderId]) -> Result<()> {
        let messages = self.load_unconfirmed(recipient, ids)?;
        let groups = messages.chunk_by(|first, second| first.devices == second.devices);
        for group in groups.flat_map(|group| group.chunks(MAX_NOTICE_IDS)) {
            let originals: Vec<_> = group.iter().map(|message| message.original).collect();
            for original in &originals {
                let sql =
                    "REPLACE INTO offers (recipient, message_id, offered_at) VALUES (?, ?, ?)";
                self.database.execute_cached(sql, (recipient.0, original.id.0, self.now.0))?;
            }
            self.charge_quota(recipient, size_of_val(&originals[..]))?;
            let offer = Notice::Offer { devices: group[0].devices.clone(), originals };
            queue_notice(self.database, recipient, offer)?;
        }
        Ok(())
    }

    pub(super) fn fail_offer(self, recipient: AccountId, original: Original) -> Result<()> {
        self.delete_offer(recipient, original.id)?;
        if !self.list_readers(recipient, original.id)?.is_empty() {
            return Ok(());
        }
        let reason = match self.load_forgotten_message(recipient, original.id)? {
            Some(_) => RepairFailure::NotStored,
            None => RepairFailure::Unconfirmed,
        };
        queue_failure_report(self.database, self.own.account, recipient, original, reason)
    }

    /// Returns the unconfirmed messages among `ids`, in key order.
    pub(super) fn load_unconfirmed(
        self,
        recipient: AccountId,
        ids: &[HeaderId],
    ) -> Result<Vec<Unconfirmed>> {
        let addressees = Addressees::load(self.database, recipient)?;
        let mut messages = Vec::new();
        for &id in ids {
            // The statuses are pending, delivered and unknown, which includes an outcome fetched too late.
            let rows = self.database.query_rows::<(_, _, Encoded<Vec<DeviceId>>, Option<_>)>(
                "SELECT key, coalesce(addressee_key, key), resent_to, device FROM sent
                 WHERE message_id = ? AND recipient = ?
                 AND NOT is_confirmed AND NOT is_reported AND status IN (x'00', x'01', x'03')",
                (id.0, recipient.0),
            )?;
            messages.extend(rows.into_iter().map(
                |(Encoded(key), Encoded(addressee_key), Encoded(resent_to), source)| Unconfirmed {
                    original: Original { id, key },
                    devices: match source {
                        None => addressees.list_devices(addressee_key, &resent_to),
                        Some(_) => Vec::new(),
                    },
                    source: source.map(DeviceId),
                },
            ));
        }
        messages.sort_by_key(|message| message.original.key);
        Ok(messages)
    }

    fn list_offer_recipients(self) -> Result<Vec<AccountId>> {
        let rows = self.database.query_rows("SELECT DISTINCT recipient FROM offers", [])?;
        Ok(rows.into_iter().map(|(account,)| AccountId(account)).collect())
    }

    fn query_ids(self, sql: &str, parameters: impl rusqlite::Params) -> Result<Vec<HeaderId>> {
        Ok(self
            .database
            .query_rows(sql, parameters)?
            .into_iter()
            .map(|(id,)| HeaderId(id))
            .collect())
    }
}

/// The recipient's side.
impl Repairs<'_> {
    pub(super) fn answer_offer(
        self,
        sender: Peer,
        devices: &[DeviceId],
        originals: &[Original],
    ) -> Result<()> {
        let sql = "SELECT last_key FROM migrated_flows WHERE peer = ?";
        let migrated_key: Option<MessageKey> = self.database.query_value(sql, [Encoded(sender)])?;
        let (mut shown, mut missing, mut requestable) = (Vec::new(), Vec::new(), Vec::new());
        let is_addressee = devices.contains(&self.own.device);
        for &original in originals {
            if Some(original.key) <= migrated_key || self.is_shown(sender.account, original.id)? {
                shown.push(original.id);
            } else if self.repeat_request(sender.account, original.id)? {
                continue;
            } else if is_addressee {
                requestable.push(original);
            } else {
                missing.push(original.id);
            }
        }
        self.add_offered_messages(sender, &requestable)?;
        self.queue_offer_answer(sender.account, shown, missing)
    }

    pub(super) fn queue_offer_answer(
        self,
        sender: AccountId,
        shown: Vec<HeaderId>,
        missing: Vec<HeaderId>,
    ) -> Result<()> {
        let id_count = shown.len() + missing.len();
        if id_count > 0 && self.has_quota(sender)? {
            self.charge_quota(sender, id_count * size_of::<HeaderId>())?;
            queue_notice(self.database, sender, Notice::OfferAnswer { shown, missing })?;
        }
        Ok(())
    }
}
