//! A message that may repeat an earlier envelope is encrypted only for that envelope's addressees.
//! If it is new to one of them, the recipient's other devices get it too. So does an addressee that
//! the offer of a copy has omitted.

use vireo_protocol::{AccountId, DeviceId};

use super::Repairs;
use crate::message_id::HeaderId;
use crate::payload::notice::Notice;
use crate::payload::{Original, Payload};
use crate::peer::Peer;
use crate::profile::addressees::Addressees;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::outbox::queue_notice;
use crate::profile::sql::{Encoded, Statements};
use crate::{RepairFailure, Result};

impl Repairs<'_> {
    /// Handles the `payload` of such a message, before this addressee shows or requests it.
    pub fn report_first_read(
        self,
        sender: AccountId,
        id: HeaderId,
        payload: &Payload,
    ) -> Result<()> {
        let list = load_own_device_list(self.database, self.own.account)?;
        if list.iter_active().all(|device| payload.has_key_for(device.id))
            || self.is_shown_or_requested(sender, id)?
            || !self.has_quota(sender)?
        {
            return Ok(());
        }
        self.charge_quota(sender, 0)?;
        queue_notice(self.database, sender, Notice::FirstRead { id })
    }

    /// Reports such a message if this device lacks it and `payload` is for no active device. The report
    /// is for the sender's whole account, because the sending device may be gone.
    pub fn report_withheld_message(
        self,
        sender: AccountId,
        original: Original,
        payload: &Payload,
    ) -> Result<()> {
        let list = load_own_device_list(self.database, self.own.account)?;
        if list.iter_active().any(|device| payload.has_key_for(device.id))
            || self.is_shown(sender, original.id)?
            || !self.has_quota(sender)?
        {
            return Ok(());
        }
        self.charge_quota(sender, 0)?;
        let reason = RepairFailure::Unconfirmed;
        queue_notice(self.database, sender, Notice::RepairAbandoned { original, reason })
    }

    /// Offers to `reader` those of the messages `ids` that were sent for it, and that have no open offer
    /// because another device has shown them. Nothing is reported if it does not answer.
    pub(super) fn offer_to_addressee(self, reader: Peer, ids: &[HeaderId]) -> Result<()> {
        let (Peer { account, device }, mut originals) = (reader, Vec::new());
        if ids.is_empty() || !self.has_quota(account)? {
            return Ok(());
        }
        let addressees = Addressees::load(self.database, account)?;
        for &id in ids {
            let mut rows = self.database.query_rows(
                "SELECT key, coalesce(addressee_key, key) FROM sent
             CROSS JOIN sent_contents ON sent_contents.id = coalesce(parent_id, sent.id)
                 WHERE message_id = ?1 AND recipient = ?2 AND device IS NULL AND status = x'01'
                 AND NOT EXISTS (SELECT 1 FROM offers WHERE recipient = ?2 AND message_id = ?1)",
                (id.0, account.0),
            )?;
            if let Some((Encoded(key), Encoded(addressee_key))) = rows.pop()
                && addressees.list_devices(addressee_key, &[]).contains(&device)
                && self.check_resend(reader, id, None)?.is_ok()
            {
                originals.push(Original { id, key });
            }
        }
        if originals.is_empty() {
            return Ok(());
        }
        self.charge_quota(account, size_of_val(&originals[..]))?;
        queue_notice(self.database, account, Notice::Offer { devices: vec![device], originals })
    }

    /// Offers `id` to the devices that were listed, and omitted, when it was sealed. Their requests
    /// carry a prekey, which their home may not have yet.
    pub fn offer_to_omitted_devices(self, reader: Peer, id: HeaderId) -> Result<()> {
        let mut rows = self.database.query_rows::<(_, Encoded<Vec<DeviceId>>)>(
            "SELECT addressee_key, resent_to FROM sent
             CROSS JOIN sent_contents ON sent_contents.id = coalesce(parent_id, sent.id)
             WHERE message_id = ? AND recipient = ? AND device IS NULL AND addressee_key IS NOT NULL",
            (id.0, reader.account.0),
        )?;
        let Some((Encoded(addressee_key), Encoded(resent_to))) = rows.pop() else {
            return Ok(());
        };
        let addressees = Addressees::load(self.database, reader.account)?;
        let included = addressees.list_devices(addressee_key, &resent_to);
        if !included.contains(&reader.device) {
            return Ok(());
        }
        let sql = "UPDATE sent SET addressee_key = NULL, is_confirmed = 0 WHERE message_id = ?";
        self.database.execute_cached(sql, [id.0])?;
        self.offer_messages(reader.account, &[id])
    }
}
