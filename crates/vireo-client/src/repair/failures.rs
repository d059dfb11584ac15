//! Turns notices, and the home's reports of undelivered messages, into history entries.

use vireo_protocol::{AccountId, ExpiryReason, FlowId, MessageKey};

use super::Repairs;
use super::read_ranges::repeat_receipts;
use super::requester::list_senders;
use crate::copies::update_status;
use crate::device_changes::apply_changes;
use crate::omitted_copies::{create_omission_entry, is_key_forgotten};
use crate::payload::Original;
use crate::payload::notice::{KeyRange, Notice};
use crate::peer::Peer;
use crate::profile::outbox::{Job, find_job, queue_job, queue_notice, repeat_notices};
use crate::profile::sent::{
    find_key, list_unreported_failures, load_record, mark_reported, qualify_failure, raise_status,
};
use crate::{EntryKind, RepairFailure, Result, SentStatus};

impl Repairs<'_> {
    /// Handles a notice whose `sender` is authenticated.
    pub fn handle_notice(self, sender: Peer, notice: Notice) -> Result<EntryKind> {
        let is_own_account = sender.account == self.own.account;
        match notice {
            Notice::RepairRequest { device, original, .. } if device == self.own.device => {
                self.report_refusal(sender.account, original)
            }
            Notice::NotStored { recipient, ids, is_requested } if is_own_account => {
                self.mark_orphaned_copies(sender.device, recipient, &ids, is_requested)
            }
            Notice::Offer { devices, originals } => {
                self.answer_offer(sender, &devices, &originals).map(|()| EntryKind::Control)
            }
            Notice::RepairRefused { device, id, reason } if device == self.own.device => {
                self.fail_repair(sender.account, id, reason)
            }
            Notice::RepairAbandoned { original, reason } => {
                self.report_unreadable(sender.account, original, reason)
            }
            Notice::RepairEnded { sender: account, original, reason }
                if is_own_account && sender.device == self.own.device =>
            {
                self.abandon_repair(account, original, reason)
            }
            Notice::CopyRequest { device, key } if is_own_account && device == self.own.device => {
                self.repeat_copies(sender.device, key).map(|()| EntryKind::Control)
            }
            Notice::CopyRangeRest { device, range }
                if is_own_account && device == self.own.device =>
            {
                self.record_discarded_copies(sender.device, range).map(|()| EntryKind::Control)
            }
            Notice::Undelivered { recipient, key, outbox_id, status } if is_own_account => {
                raise_status(self.database, key, status)?;
                self.report_failure(recipient, key, outbox_id, status)
            }
            Notice::DevicesChanged { added, removed } if is_own_account => {
                self.review_missing_offers()?;
                apply_changes(self.database, self.own.account, added, removed)
            }
            Notice::Replayed { ids, .. } => {
                self.handle_replayed_messages(sender, &ids).map(|()| EntryKind::Control)
            }
            Notice::CopiesOmitted { devices, key } if is_own_account => create_omission_entry(
                self.database,
                self.own,
                self.now,
                sender.device,
                &devices,
                key,
            ),
            Notice::OnlyDeviceKey { device, key }
                if is_own_account
                    && device == self.own.device
                    && is_key_forgotten(self.database, sender.device, key)? =>
            {
                Ok(EntryKind::SentMessagesMissing { device, key })
            }
            Notice::HomeChanged { rank, home, previous_home } if is_own_account => {
                crate::home_changes::show_home_change(self.database, rank, home, previous_home)
            }
            Notice::Resent { recipient, device, keys } if is_own_account => {
                Ok(EntryKind::Resent { recipient, device, keys })
            }
            _ => Ok(EntryKind::Control),
        }
    }

    /// Handles the home's entry for the message with `key`, which is expired or unknown.
    pub fn handle_undelivered(
        self,
        FlowId { device, recipient, .. }: FlowId,
        key: MessageKey,
        status: SentStatus,
    ) -> Result<EntryKind> {
        let is_transient =
            matches!(status, SentStatus::Unknown | SentStatus::Expired(ExpiryReason::Deadline));
        // A home of ae6e30d reports a discarded copy as unknown.
        let is_discarded = recipient == self.own.account
            && matches!(
                status,
                SentStatus::Unknown | SentStatus::Expired(ExpiryReason::TimelineFull)
            );
        if is_transient && device == self.own.device {
            repeat_receipts(self.database, Some(recipient), self.now)?;
        }
        let Some(job) = find_job(self.database, key)? else {
            if device == self.own.device {
                update_status(self.database, self.own, key, status)?;
            } else if is_discarded {
                self.record_discarded_copies(
                    device,
                    KeyRange { first: key, last: MessageKey::MAX },
                )?;
                return Ok(EntryKind::SentMessagesMissing { device, key });
            } else {
                raise_status(self.database, key, status)?;
            }
            return self.report_failure(recipient, key, None, status);
        };
        let reason = RepairFailure::Undeliverable;
        match job {
            Job::Notice(Notice::RepairRequest { original, .. }) if is_transient => {
                self.retry_repair(recipient, original.id)?;
            }
            Job::Notice(Notice::RepairRequest { original, .. }) => {
                return self.fail_repair(recipient, original.id, reason);
            }
            Job::Resend { original, device } if is_transient => {
                let requester = Peer { account: recipient, device };
                self.repeat_resend(requester, original)?;
            }
            Job::Resend { original, .. } => {
                return self.report_unreadable(recipient, original, reason);
            }
            // The plaintext stays with the recipient until this arrives.
            Job::Notice(notice @ Notice::Deleted { .. }) if is_transient => {
                queue_notice(self.database, recipient, notice)?;
            }
            // Only a recovery of the recipient causes this, so the repetition ends.
            Job::Notice(notice) if status == SentStatus::Unknown => {
                queue_notice(self.database, recipient, notice)?;
            }
            job @ Job::Group(..) if status == SentStatus::Unknown => {
                queue_job(self.database, recipient, &job, &[])?;
            }
            // The next message starts an exchange of the records that have expired.
            Job::Notice(_) | Job::Copies(_) | Job::Group(..) => {}
        }
        Ok(EntryKind::Control)
    }

    /// Repeats the requests and the reports whose entries may be lost in a gap of the timeline.
    pub fn handle_timeline_gap(self) -> Result<()> {
        for (recipient, key, status) in list_unreported_failures(self.database)? {
            let notice = Notice::Undelivered { recipient, key, outbox_id: None, status };
            queue_notice(self.database, self.own.account, notice)?;
        }
        for sender in list_senders(self.database)? {
            self.repeat_requests(sender)?;
        }
        repeat_notices(self.database, None)?;
        repeat_receipts(self.database, None, self.now)?;
        self.repeat_offers()
    }

    /// Returns the entry for a request that has been answered.
    fn report_refusal(self, requester: AccountId, original: Original) -> Result<EntryKind> {
        let reason = match find_key(self.database, requester, original.id)? {
            Some(key) => {
                match load_record(self.database, key, false)?.map(|record| record.status) {
                    Some(SentStatus::Unreadable(reason)) => reason,
                    _ => return Ok(EntryKind::Control),
                }
            }
            None if self.is_queued(requester, original.id)? => return Ok(EntryKind::Control),
            None => RepairFailure::NotStored,
        };
        self.report_unreadable(requester, original, reason)
    }

    /// Returns the sender's entry for a message that a device of `recipient` will never read.
    fn report_unreadable(
        self,
        recipient: AccountId,
        original: Original,
        reason: RepairFailure,
    ) -> Result<EntryKind> {
        let status = SentStatus::Unreadable(reason);
        // The requester chose `original.key`, so it must not select a row.
        let Some(key) = find_key(self.database, recipient, original.id)? else {
            let (sender, key) = (self.own.account, original.key);
            if load_record(self.database, key, false)?.is_some() || self.is_stranger(recipient)? {
                return Ok(EntryKind::Control);
            }
            return Ok(EntryKind::RepairFailed { sender, recipient, key, reason });
        };
        update_status(self.database, self.own, key, status)?;
        self.report_failure(recipient, key, None, status)
    }

    /// Returns the entry for a failed message, once.
    pub(super) fn report_failure(
        self,
        recipient: AccountId,
        key: MessageKey,
        outbox_id: Option<u64>,
        status: SentStatus,
    ) -> Result<EntryKind> {
        let entry = match qualify_failure(self.database, key, status)? {
            SentStatus::Pending | SentStatus::Delivered => return Ok(EntryKind::Control),
            SentStatus::Expired(reason) => EntryKind::Expired { recipient, key, reason },
            SentStatus::Unknown => EntryKind::Unknown { recipient, key },
            SentStatus::Refused(reason) => {
                EntryKind::SendFailed { recipient, key, outbox_id, reason }
            }
            SentStatus::Unreadable(reason) => {
                EntryKind::RepairFailed { sender: self.own.account, recipient, key, reason }
            }
        };
        Ok(if mark_reported(self.database, key)? { entry } else { EntryKind::Control })
    }
}
