//! The side of a repair that has sent the message.

use rusqlite::Connection;
use vireo_protocol::{AccountId, DeviceId, MessageKey};

use super::{MAX_ATTEMPTS, Repairs};
use crate::copies::{queue_copies, update_status};
use crate::message_id::HeaderId;
use crate::payload::notice::Notice;
use crate::payload::{Original, RepairToken};
use crate::peer::Peer;
use crate::profile::addressees::Addressees;
use crate::profile::deliveries::GroupMessage;
use crate::profile::outbox::{Copies, Job, find_job, queue_notice};
use crate::profile::properties::{Identity, Property};
use crate::profile::sent::{MAX_RESEND_AGE, find_key, load_status, raise_status};
use crate::profile::sql::{Encoded, Statements};
use crate::{RepairFailure, Result, SentStatus};

impl Repairs<'_> {
    /// Schedules the resend, or queues the refusal. A refusal becomes the message's status.
    ///
    /// A refusal over the quota is not sent, and the requester repeats its request later.
    pub fn answer_request(
        self,
        requester: Peer,
        original: Original,
        token: Option<RepairToken>,
    ) -> Result<()> {
        let key = find_key(self.database, requester.account, original.id)?;
        if key.is_none() && self.is_queued(requester.account, original.id)? {
            return Ok(());
        }
        match self.authorize_resend(requester, original.id, token)? {
            Ok(()) => self.schedule_resend(requester, original)?,
            Err(_) if !self.has_quota(requester.account)? => return Ok(()),
            Err(reason) => {
                self.queue_refusal(requester, original.id, reason)?;
                self.report_unstored_messages(requester.account, &[original.id], true)?;
                if let Some(key) = key.filter(|_| reason != RepairFailure::AlreadyRead)
                    && !self.has_expired(key)?
                {
                    update_status(self.database, self.own, key, SentStatus::Unreadable(reason))?;
                }
            }
        }
        self.delete_offer(requester.account, original.id)
    }

    /// Returns whether a restored outbox still holds the message, and is about to send it.
    pub(super) fn is_queued(self, recipient: AccountId, id: HeaderId) -> Result<bool> {
        Ok(self.database.prepare_cached(IS_QUEUED_SQL)?.exists((recipient.0, id.0))?)
    }

    /// Answers a request again because the resend was lost.
    pub(super) fn repeat_resend(self, requester: Peer, original: Original) -> Result<()> {
        match self.authorize_resend(requester, original.id, None)? {
            Ok(()) => self.schedule_resend(requester, original),
            Err(reason) => self.cancel_resend(requester, original, reason),
        }
    }

    /// Tells both accounts that no resend follows a request that was permitted.
    pub(super) fn cancel_resend(
        self,
        requester: Peer,
        original: Original,
        reason: RepairFailure,
    ) -> Result<()> {
        self.queue_refusal(requester, original.id, reason)?;
        let key = find_key(self.database, requester.account, original.id)?;
        if reason == RepairFailure::AlreadyRead
            || key.map_or(Ok(false), |key| self.has_expired(key))?
        {
            return Ok(());
        }
        queue_failure_report(self.database, self.own.account, requester.account, original, reason)
    }

    /// Repeats the envelope of copies with `key` for `device`, if it was meant for that device.
    pub fn repeat_copies(self, device: DeviceId, key: MessageKey) -> Result<()> {
        let account = self.own.account;
        if let Some(Job::Copies(copies)) = find_job(self.database, key)?
            && copies.devices.contains(&device)
            && copies.attempt_count < MAX_ATTEMPTS
            && self.has_quota(account)?
        {
            let attempt_count = copies.attempt_count + 1;
            let copies = Copies { devices: vec![device], attempt_count, ..copies };
            self.charge_content_quota(account, queue_copies(self.database, account, copies)?)?;
        }
        Ok(())
    }

    fn has_expired(self, key: MessageKey) -> Result<bool> {
        Ok(matches!(load_status(self.database, key)?, Some(SentStatus::Expired(_))))
    }

    fn queue_refusal(self, requester: Peer, id: HeaderId, reason: RepairFailure) -> Result<()> {
        let Peer { account, device } = requester;
        self.charge_quota(account, 0)?;
        queue_notice(self.database, account, Notice::RepairRefused { device, id, reason })
    }

    /// Like [`Self::check_resend`], and counts a resend that is not scheduled yet toward `MAX_RESENDS`.
    fn authorize_resend(
        self,
        requester: Peer,
        id: HeaderId,
        token: Option<RepairToken>,
    ) -> Result<Result<(), RepairFailure>> {
        let mut resent_to = match self.check_resend(requester, id, token)? {
            Ok(_) if self.is_resend_due(requester, id)? => return Ok(Ok(())),
            Ok(resent_to) if resent_to.len() < MAX_RESENDS => resent_to,
            Ok(_) => return Ok(Err(RepairFailure::NotPermitted)),
            Err(reason) => return Ok(Err(reason)),
        };
        resent_to.push(requester.device);
        let sql = "UPDATE sent SET resent_to = ? WHERE message_id = ?";
        self.database.execute_cached(sql, (Encoded(resent_to), id.0)).map(|_| Ok(()))
    }

    /// Applies the resend rules. If they permit the resend, returns the device of each earlier one.
    pub(super) fn check_resend(
        self,
        Peer { account, device }: Peer,
        id: HeaderId,
        token: Option<RepairToken>,
    ) -> Result<Result<Vec<DeviceId>, RepairFailure>> {
        let database = self.database;
        let mut rows = database
            .query_rows::<(Encoded<MessageKey>, _, Encoded<Vec<DeviceId>>, bool)>(
                "SELECT key, coalesce(addressee_key, key), resent_to,
                    coalesce(parent_id, id) IN (SELECT id FROM sent_contents)
             FROM sent WHERE message_id = ? AND recipient = ? AND device IS NULL",
                (id.0, account.0),
            )?;
        let Some((Encoded(key), Encoded(addressee_key), Encoded(resent_to), has_content)) =
            rows.pop()
        else {
            return Ok(Err(RepairFailure::NotStored));
        };
        let message = GroupMessage::load_by_delivery(database, account, id)?;
        if !message.map_or(Ok(true), |message| message.may_send_to(database, account))? {
            return Ok(Err(RepairFailure::NotPermitted));
        }
        let wire_id = message.map_or(id, |message| message.id);
        let has_token = Identity::load(database)?.is_some_and(|identity| {
            token == Some(RepairToken::derive(&identity.device_seed, wire_id))
        });
        let addressees = Addressees::load(database, account)?;
        let is_addressee = addressees.list_devices(addressee_key, &resent_to).contains(&device);
        // A copy of the reader's profile could pass the token to a device that it has added.
        let is_read = self.list_readers(account, id)?.iter().any(|reader| {
            reader.device == device || !is_addressee && reader.precedes_device(device)
        });
        Ok(if is_read {
            Err(RepairFailure::AlreadyRead)
        } else if !has_content {
            Err(RepairFailure::NotStored)
        } else if !(is_addressee || has_token && addressees.is_active(device))
            || self.has_expired(key)?
        {
            Err(RepairFailure::NotPermitted)
        } else if self.now > key.timestamp() + MAX_RESEND_AGE {
            Err(RepairFailure::TooOld)
        } else {
            Ok(resent_to)
        })
    }
}

/// Queues the sender's entry for a repair that fails while no timeline entry is being handled.
pub(crate) fn queue_failure_report(
    database: &Connection,
    sender: AccountId,
    recipient: AccountId,
    original: Original,
    reason: RepairFailure,
) -> Result<()> {
    let Some(key) = find_key(database, recipient, original.id)? else { return Ok(()) };
    let status = SentStatus::Unreadable(reason);
    // With the status, the report is repeated if a recovery loses it.
    raise_status(database, key, status)?;
    queue_notice(database, sender, Notice::Undelivered { recipient, key, outbox_id: None, status })
}

/// Runs for each id of a notice, so it must use an index.
pub(super) const IS_QUEUED_SQL: &str =
    "SELECT 1 FROM outbox_queued WHERE recipient = ? AND message_id = ?";
/// For one message, to all devices together.
const MAX_RESENDS: usize = 32;
