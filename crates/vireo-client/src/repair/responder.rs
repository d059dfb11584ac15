//! The side of a repair that has sent the message.

use rusqlite::Connection;
use vireo_protocol::{AccountId, DeviceId, MessageKey};

use super::{MAX_ATTEMPTS, MAX_RESEND_AGE, Repairs};
use crate::crypto::payload::{MessageId, Notice, Original, RepairToken};
use crate::crypto::ratchets::Peer;
use crate::outbox::copies::{queue_copies, update_status};
use crate::profile::addressees::Addressees;
use crate::profile::outbox::{Copies, Job, find_job, queue_job, queue_notice};
use crate::profile::properties::{Identity, Property};
use crate::profile::sent::{find_key, raise_status};
use crate::profile::sql::{Encoded, Statements};
use crate::{RepairFailure, Result, SentStatus};

/// Whether a resend counts toward `MAX_RESENDS` and the quotas.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ResendKind {
    Additional,
    /// Replaces an envelope that was counted and whose key this account's home has refused.
    Replacement,
}

impl Repairs<'_> {
    /// Queues the resend or the refusal. A refusal becomes the message's status.
    ///
    /// A request over the quota gets no answer, and the requester repeats it later.
    pub fn answer_request(
        self,
        requester: Peer,
        original: Original,
        token: Option<RepairToken>,
    ) -> Result<()> {
        let key = find_key(self.database, requester.account, original.id)?;
        let is_queued = key.is_none() && self.is_queued(requester.account, original.id)?;
        if is_queued || !self.has_quota(requester.account)? {
            return Ok(());
        }
        self.delete_offer(requester.account, original.id)?;
        let answer = self.queue_answer(requester, original, token, ResendKind::Additional)?;
        if let (Err(reason), Some(key)) = (answer, key) {
            update_status(self.database, self.own, key, SentStatus::Unreadable(reason))?;
        }
        Ok(())
    }

    /// Returns whether a restored outbox still holds the message, and is about to send it.
    pub(super) fn is_queued(self, recipient: AccountId, id: MessageId) -> Result<bool> {
        let sql = "SELECT 1 FROM outbox_queued WHERE recipient = ? AND message_id = ?";
        Ok(self.database.prepare_cached(sql)?.exists((recipient.0, id.0))?)
    }

    /// Answers a request again because the resend was lost or refused.
    pub fn repeat_resend(
        self,
        requester: Peer,
        original: Original,
        kind: ResendKind,
    ) -> Result<()> {
        if let Err(reason) = self.queue_answer(requester, original, None, kind)? {
            queue_failure_report(
                self.database,
                self.own.account,
                requester.account,
                original,
                reason,
            )?;
        }
        Ok(())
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
            self.charge_quota(account, queue_copies(self.database, account, copies)?)?;
        }
        Ok(())
    }

    fn queue_answer(
        self,
        requester: Peer,
        original: Original,
        token: Option<RepairToken>,
        kind: ResendKind,
    ) -> Result<Result<(), RepairFailure>> {
        let Peer { account, device } = requester;
        let content = self.authorize_resend(requester, original.id, token, kind)?;
        if kind == ResendKind::Additional {
            self.charge_quota(account, content.as_ref().map_or(0, Vec::len))?;
        }
        match &content {
            Ok(content) => {
                queue_job(self.database, account, &Job::Resend { original, device }, content)?;
            }
            &Err(reason) => {
                let refusal = Notice::RepairRefused { device, id: original.id, reason };
                queue_notice(self.database, account, refusal)?;
            }
        }
        Ok(content.map(drop))
    }

    /// Applies the resend rules. If they permit the resend, records it and returns the content.
    fn authorize_resend(
        self,
        Peer { account, device }: Peer,
        id: MessageId,
        token: Option<RepairToken>,
        kind: ResendKind,
    ) -> Result<Result<Vec<u8>, RepairFailure>> {
        let database = self.database;
        let mut rows = database.query_rows::<(Encoded<MessageKey>, _, Encoded<Vec<DeviceId>>, _)>(
            "SELECT key, coalesce(addressee_key, key), resent_to, content
             FROM sent CROSS JOIN sent_contents USING (id)
             WHERE message_id = ? AND recipient = ? AND device IS NULL",
            (id.0, account.0),
        )?;
        let Some((Encoded(key), Encoded(addressee_key), Encoded(mut resent_to), content)) =
            rows.pop()
        else {
            return Ok(Err(RepairFailure::NotStored));
        };
        let has_token = Identity::load(database)?
            .is_some_and(|identity| token == Some(RepairToken::derive(&identity.device_seed, id)));
        let addressees = Addressees::load(database, account)?;
        let is_permitted = has_token && addressees.is_active(device)
            || addressees.list_devices(addressee_key, &resent_to).contains(&device);
        if kind == ResendKind::Additional {
            resent_to.push(device);
        }
        if !is_permitted || resent_to.len() > MAX_RESENDS {
            return Ok(Err(RepairFailure::NotPermitted));
        } else if self.now > key.timestamp() + MAX_RESEND_AGE {
            return Ok(Err(RepairFailure::TooOld));
        }
        let sql = "UPDATE sent SET resent_to = ? WHERE message_id = ?";
        database.execute_cached(sql, (Encoded(resent_to), id.0))?;
        Ok(Ok(content))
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

/// For one message, to all devices together.
const MAX_RESENDS: usize = 32;
