//! The side of a repair that has sent the message.

use rusqlite::Connection;
use vireo_protocol::{AccountId, DeviceId, MessageKey};

use super::{MAX_ATTEMPTS, MAX_RESEND_AGE, Repairs};
use crate::crypto::payload::{Notice, Original};
use crate::crypto::ratchets::Peer;
use crate::outbox::copies::queue_copies;
use crate::profile::device_lists::load_active_devices;
use crate::profile::outbox::{Copies, Job, find_job, queue_job, queue_notice};
use crate::profile::sent::find_key;
use crate::profile::sql::{Encoded, Statements};
use crate::{EntryKind, RepairFailure, Result, SentStatus};

impl Repairs<'_> {
    /// Queues the resend or the refusal, and returns the entry for the request.
    ///
    /// A request over the quota gets no answer, and the requester repeats it later.
    pub fn answer_request(self, requester: Peer, original: Original) -> Result<EntryKind> {
        // A restored outbox that still holds the message is about to send it.
        let sql = "SELECT 1 FROM outbox_queued WHERE recipient = ? AND message_id = ?";
        let is_queued = find_key(self.database, requester.account, original.id)?.is_none()
            && self.database.prepare_cached(sql)?.exists((requester.account.0, original.id.0))?;
        if is_queued || !self.has_quota(requester.account)? {
            return Ok(EntryKind::Control);
        }
        match self.queue_answer(requester, original)? {
            Ok(()) => Ok(EntryKind::Control),
            Err(reason) => self.report_unreadable(requester.account, original, reason),
        }
    }

    /// Answers a request again because the resend was lost.
    pub fn repeat_resend(self, requester: Peer, original: Original) -> Result<()> {
        if let Err(reason) = self.queue_answer(requester, original)? {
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
    ) -> Result<Result<(), RepairFailure>> {
        let Peer { account, device } = requester;
        let content = self.load_resendable_content(requester, original)?;
        self.charge_quota(account, content.as_ref().map_or(0, Vec::len))?;
        match &content {
            Ok(content) => {
                let sql = "UPDATE sent SET resend_count = resend_count + 1 WHERE message_id = ?";
                self.database.execute_cached(sql, [original.id.0])?;
                queue_job(self.database, account, &Job::Resend { original, device }, content)?;
            }
            &Err(reason) => {
                let refusal = Notice::RepairRefused { device, id: original.id, reason };
                queue_notice(self.database, account, refusal)?;
            }
        }
        Ok(content.map(drop))
    }

    /// Applies the resend rules.
    ///
    /// A new device cannot name the id of a message that was read before it was added, because its
    /// home does not give it that envelope.
    fn load_resendable_content(
        self,
        Peer { account, device }: Peer,
        original: Original,
    ) -> Result<Result<Vec<u8>, RepairFailure>> {
        let database = self.database;
        let mut rows = database.query_rows::<(Encoded<MessageKey>, u32, _)>(
            "SELECT key, resend_count, content FROM sent
             WHERE message_id = ? AND recipient = ? AND device IS NULL AND content IS NOT NULL",
            (original.id.0, account.0),
        )?;
        let Some((Encoded(key), resend_count, content)) = rows.pop() else {
            return Ok(Err(RepairFailure::NotStored));
        };
        let devices = load_active_devices(database, account)?.unwrap_or_default();
        Ok(if resend_count >= MAX_RESENDS || !devices.iter().any(|listed| listed.id == device) {
            Err(RepairFailure::NotPermitted)
        } else if self.now > key.timestamp() + MAX_RESEND_AGE {
            Err(RepairFailure::TooOld)
        } else {
            Ok(content)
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
    queue_notice(database, sender, Notice::Undelivered { recipient, key, outbox_id: None, status })
}

/// For one message, to all devices together.
const MAX_RESENDS: u32 = 32;
