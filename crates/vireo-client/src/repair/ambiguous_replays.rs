//! Handles a `Replayed` notice without `Extension::OnlyShownIds`, which also names requested messages.

use vireo_protocol::{AccountId, DeviceId};

use super::Repairs;
use super::responder::queue_failure_report;
use crate::device_list::compute_incarnation;
use crate::message_id::HeaderId;
use crate::payload::Original;
use crate::peer::Peer;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::sql::{Encoded, Statements};
use crate::{RepairFailure, Result};

impl Repairs<'_> {
    /// `device` has sent the messages `ids`.
    pub fn handle_ambiguous_replay(
        self,
        reader: Peer,
        device: DeviceId,
        ids: &[HeaderId],
    ) -> Result<()> {
        if device == self.own.device {
            self.infer_shown_messages(reader, ids)
        } else {
            self.report_replayed_copies(device, reader.account, ids)
        }
    }

    /// Handles the messages that `reader` had acknowledged before it was restored.
    ///
    /// A device requests an unreadable message before it acknowledges it. So it has shown those
    /// without a request, unless this account's timeline has lost one.
    fn infer_shown_messages(self, reader: Peer, ids: &[HeaderId]) -> Result<()> {
        for &id in ids {
            let mut rows = self.database.query_rows::<(_, Encoded<Vec<DeviceId>>, bool)>(
                "SELECT key, resent_to,
                 (incarnation, position) < (SELECT incarnation, position FROM last_gap)
                 FROM sent WHERE message_id = ? AND recipient = ? AND device IS NULL
                 AND NOT is_confirmed AND status IN (x'00', x'01')",
                (id.0, reader.account.0),
            )?;
            let Some((Encoded(key), Encoded(resent_to), has_gap)) = rows.pop() else {
                continue;
            };
            let (original, readers) =
                (Original { id, key }, self.list_readers(reader.account, id)?);
            if resent_to.contains(&reader.device) {
                // The restore has discarded the pending repair, which would have asked again.
                if readers.iter().all(|other| other.device != reader.device)
                    && self.may_have_lost_resend(reader, id)?
                {
                    self.repeat_resend(reader, original)?;
                }
            } else if !readers.is_empty() {
                continue;
            } else if has_gap {
                let reason = RepairFailure::Unconfirmed;
                queue_failure_report(
                    self.database,
                    self.own.account,
                    reader.account,
                    original,
                    reason,
                )?;
            } else {
                let sql = "UPDATE sent SET replayed_by = ? WHERE message_id = ?";
                self.database.execute_cached(sql, (reader.device.0, id.0))?;
            }
        }
        Ok(())
    }

    /// Returns whether this account has been recovered since it last resent `id` to `requester`.
    fn may_have_lost_resend(self, requester: Peer, id: HeaderId) -> Result<bool> {
        let incarnation =
            compute_incarnation(load_own_device_list(self.database, self.own.account)?.version);
        let sql =
            "SELECT 1 FROM resends WHERE message_id = ? AND requester = ? AND key_incarnation < ?";
        Ok(self.database.prepare_cached(sql)?.exists((id.0, Encoded(requester), incarnation))?)
    }

    /// Reports the replayed messages without a receipt if their sending `device` has been removed.
    /// Only that device knew whether they had been requested.
    fn report_replayed_copies(
        self,
        device: DeviceId,
        recipient: AccountId,
        ids: &[HeaderId],
    ) -> Result<()> {
        if load_own_device_list(self.database, self.own.account)?.is_active(device) {
            return Ok(());
        }
        let messages = self.load_unconfirmed(recipient, ids)?.into_iter();
        messages
            .filter(|message| message.source == Some(device))
            .try_for_each(|message| self.fail_offer(recipient, message.original))
    }
}
