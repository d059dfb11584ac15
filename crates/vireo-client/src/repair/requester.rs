//! The side of a repair that cannot read the message.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, DeviceId, MessageKey, Timestamp};

use super::{MAX_ATTEMPTS, Repairs, compute_id_digest};
use crate::message_id::HeaderId;
use crate::payload::notice::Notice;
use crate::payload::{Original, RepairToken};
use crate::peer::Peer;
use crate::profile::device_lists::{load_active_devices, load_device_list};
use crate::profile::outbox::queue_notice;
use crate::profile::settings::StoredSettings;
use crate::profile::sql::{Encoded, Statements};
use crate::{EntryKind, RepairFailure, Result};

#[derive(Serialize, Deserialize)]
pub(super) struct PendingRepair {
    pub sender: Peer,
    pub original: Original,
    pub token: Option<RepairToken>,
    attempt_count: u32,
    requested_at: Timestamp,
    /// The version of the sender's device list at the last request. A recovery, which may lose the
    /// request, raises it.
    list_version: u64,
    /// Whether this device has sent itself [`Notice::RepairEnded`].
    is_ending: bool,
}

impl PendingRepair {
    /// The next review sends its first request, because no list has version 0.
    fn new(sender: Peer, original: Original, token: Option<RepairToken>) -> Self {
        Self {
            sender,
            original,
            token,
            attempt_count: 0,
            requested_at: Timestamp(0),
            list_version: 0,
            is_ending: false,
        }
    }
}

impl Repairs<'_> {
    /// Records that the content of `id` is shown. Returns `None` if it has been shown before, and
    /// otherwise the key under which it was reported as unreadable, or `key`.
    pub fn accept_content(
        self,
        sender: AccountId,
        Original { id, key }: Original,
    ) -> Result<Option<MessageKey>> {
        let sql = "INSERT OR IGNORE INTO received VALUES (?, ?, ?)";
        if self.has_id_digest(sender, id)?
            || self.database.execute_cached(sql, (sender.0, id.0, self.now.0))? == 0
        {
            return Ok(None);
        }
        let Some(repair) = self.take_repair(sender, id)? else { return Ok(Some(key)) };
        self.advance_offer_window(repair.sender).map(|()| Some(repair.original.key))
    }

    /// Records the deleted message `id` as shown, so that it is not requested. Returns the key of its
    /// `Unreadable` entry if its repair was pending.
    pub fn end_deleted_repair(self, sender: AccountId, id: HeaderId) -> Result<Option<MessageKey>> {
        let key = self.load_repair(sender, id)?.map(|repair| repair.original.key);
        self.accept_content(sender, Original { id, key: key.unwrap_or_default() }).map(|_| key)
    }

    /// Records `original` as shown if this device has shown it under one of `alias_ids`.
    pub fn accept_if_alias_is_shown(
        self,
        sender: AccountId,
        original: Original,
        alias_ids: [HeaderId; 2],
    ) -> Result<()> {
        for alias_id in alias_ids {
            // A requested message has an `Unreadable` entry, which the content must follow.
            if self.is_shown(sender, alias_id)?
                && !self.is_shown_or_requested(sender, original.id)?
            {
                self.accept_content(sender, original)?;
            }
        }
        Ok(())
    }

    /// Asks for an unreadable message. Returns `false` if the history already has an entry for it.
    pub fn start_repair(
        self,
        sender: Peer,
        original: Original,
        token: Option<RepairToken>,
    ) -> Result<bool> {
        if self.is_shown(sender.account, original.id)?
            || self.retry_repair(sender.account, original.id)?
        {
            return Ok(false);
        }
        self.send_request(PendingRepair::new(sender, original, token)).map(|()| true)
    }

    /// Like [`Self::start_repair`], for a message that was requested before the profile was restored.
    /// The request waits for the end of the timeline, because a later entry may have ended the repair.
    pub fn resume_repair(
        self,
        sender: Peer,
        original: Original,
        token: Option<RepairToken>,
    ) -> Result<bool> {
        if self.is_shown(sender.account, original.id)? {
            return Ok(false);
        }
        let stored = self.load_repair(sender.account, original.id)?;
        let is_new = stored.is_none();
        let repair = stored.unwrap_or(PendingRepair::new(sender, original, token));
        self.store_repair(PendingRepair { list_version: 0, ..repair }).map(|()| is_new)
    }

    pub fn is_shown(self, sender: AccountId, id: HeaderId) -> Result<bool> {
        let sql = "SELECT 1 FROM received WHERE sender = ? AND message_id = ?";
        Ok(self.database.prepare_cached(sql)?.exists((sender.0, id.0))?
            || self.has_id_digest(sender, id)?)
    }

    fn has_id_digest(self, sender: AccountId, id: HeaderId) -> Result<bool> {
        let sql = "SELECT 1 FROM received_digests WHERE digest = ?";
        Ok(self.database.prepare_cached(sql)?.exists([compute_id_digest(sender, id)])?)
    }

    pub fn is_shown_or_requested(self, sender: AccountId, id: HeaderId) -> Result<bool> {
        Ok(self.is_shown(sender, id)? || self.load_repair(sender, id)?.is_some())
    }

    /// Handles a resend for another device, which may be lost. If this device lacks the message,
    /// the sender finds out whether any has shown it.
    pub fn report_missed_resend(self, sender: AccountId, id: HeaderId) -> Result<()> {
        if self.is_shown_or_requested(sender, id)? {
            return Ok(());
        }
        self.queue_offer_answer(sender, Vec::new(), vec![id])
    }

    /// Returns the entry for a message that this device cannot decrypt, and that it had shown
    /// before its profile was restored. The application may have processed it, so it is not requested.
    pub fn skip_replayed_message(self, sender: AccountId, original: Original) -> Result<EntryKind> {
        let (recipient, reason) = (self.own.account, RepairFailure::AlreadyRead);
        Ok(match self.fail_repair(sender, original.id, reason)? {
            EntryKind::Control if !self.is_shown(sender, original.id)? => {
                EntryKind::RepairFailed { sender, recipient, key: original.key, reason }
            }
            entry => entry,
        })
    }

    pub fn report_replayed_messages(self, sender: Peer, ids: Vec<HeaderId>) -> Result<()> {
        let Peer { account, device } = sender;
        if self.has_quota(account)? {
            self.charge_quota(account, size_of_val(&ids[..]))?;
            queue_notice(self.database, account, Notice::Replayed { device, ids })?;
        }
        Ok(())
    }

    /// Asks again after an attempt has failed. Returns whether the repair was pending.
    pub fn retry_repair(self, sender: AccountId, id: HeaderId) -> Result<bool> {
        let Some(repair) = self.load_repair(sender, id)? else { return Ok(false) };
        // After the last attempt, the answers to earlier ones may still arrive.
        if repair.attempt_count < MAX_ATTEMPTS && !repair.is_ending {
            self.send_request(repair)?;
        }
        Ok(true)
    }

    /// Answers an offer with a request, which is not a further attempt: none has failed. Returns
    /// whether the repair was pending.
    pub(super) fn repeat_request(self, sender: AccountId, id: HeaderId) -> Result<bool> {
        let Some(repair) = self.load_repair(sender, id)? else { return Ok(false) };
        // One request answers the offers of all the sender's devices in this transaction.
        let is_queued = repair.requested_at == self.now && repair.list_version != 0;
        if !is_queued && !repair.is_ending && self.has_quota(sender)? {
            let attempt_count = repair.attempt_count.saturating_sub(1);
            self.send_request(PendingRepair { attempt_count, ..repair })?;
        }
        Ok(true)
    }

    /// Ends a pending repair, and returns the entry that says so.
    pub fn fail_repair(
        self,
        sender: AccountId,
        id: HeaderId,
        reason: RepairFailure,
    ) -> Result<EntryKind> {
        let Some(repair) = self.take_repair(sender, id)? else { return Ok(EntryKind::Control) };
        match reason {
            RepairFailure::SenderGone
            | RepairFailure::Unanswered
            | RepairFailure::Undeliverable => self.delete_offered_messages(repair.sender)?,
            _ => self.advance_offer_window(repair.sender)?,
        }
        // A block also refuses the report to the sender, which therefore offers the message again.
        let sql = "INSERT OR IGNORE INTO undeliverable_messages VALUES (?, ?, ?)";
        if reason == RepairFailure::Undeliverable
            && self.database.execute_cached(sql, (sender.0, id.0, self.now.0))? == 0
        {
            return Ok(EntryKind::Control);
        }
        let (recipient, key) = (self.own.account, repair.original.key);
        Ok(EntryKind::RepairFailed { sender, recipient, key, reason })
    }

    /// Like [`Self::fail_repair`], and tells the sender.
    pub fn abandon_repair(
        self,
        sender: AccountId,
        original: Original,
        reason: RepairFailure,
    ) -> Result<EntryKind> {
        let entry = self.fail_repair(sender, original.id, reason)?;
        if entry != EntryKind::Control && sender != self.own.account {
            queue_notice(self.database, sender, Notice::RepairAbandoned { original, reason })?;
        }
        Ok(entry)
    }

    /// Repeats the requests to `sender` that date from before `stale_before` or from before a change
    /// of its devices, and ends the repairs that cannot succeed.
    pub fn review_sender(
        self,
        sender: AccountId,
        is_absent: bool,
        stale_before: Timestamp,
    ) -> Result<()> {
        let list_version = self.load_list_version(sender)?;
        let devices = load_active_devices(self.database, sender)?;
        // A linked device inherits repairs before it has the list of their sender.
        let is_active = |id: DeviceId| {
            !is_absent
                && devices
                    .as_ref()
                    .is_none_or(|devices| devices.iter().any(|device| device.id == id))
        };
        let settings = StoredSettings::load_or_default(self.database)?.settings;
        for repair in self.list_repairs(sender)? {
            let is_stale = repair.requested_at < stale_before;
            let has_attempts = repair.attempt_count < MAX_ATTEMPTS;
            if repair.is_ending && !is_stale {
                continue;
            } else if !is_active(repair.sender.device) {
                self.end_repair(repair, RepairFailure::SenderGone)?;
            } else if settings.closed || settings.blocked_senders.contains(&sender) {
                self.end_repair(repair, RepairFailure::Undeliverable)?;
            } else if has_attempts && (is_stale || repair.list_version != list_version) {
                self.send_request(repair)?;
            } else if is_stale {
                self.end_repair(repair, RepairFailure::Unanswered)?;
            }
        }
        Ok(())
    }

    pub fn end_repairs(self, sender: AccountId, reason: RepairFailure) -> Result<()> {
        let repairs = self.list_repairs(sender)?.into_iter();
        repairs
            .filter(|repair| !repair.is_ending)
            .try_for_each(|repair| self.end_repair(repair, reason))
    }

    /// Repeats the requests to `sender` after a gap of the timeline. Each gets at least one more
    /// attempt, because the answer to its last one may be lost or still in transit.
    pub(super) fn repeat_requests(self, sender: AccountId) -> Result<()> {
        for repair in self.list_repairs(sender)? {
            if repair.attempt_count >= MAX_ATTEMPTS {
                self.store_repair(PendingRepair { attempt_count: MAX_ATTEMPTS - 1, ..repair })?;
            }
        }
        self.review_sender(sender, false, Timestamp(u64::MAX))
    }

    /// Lists the pending repairs of messages from `sender`, in key order.
    fn list_repairs(self, sender: AccountId) -> Result<Vec<PendingRepair>> {
        let sql = "SELECT repair FROM repairs WHERE sender = ?";
        let mut rows = self.database.query_rows::<(Encoded<PendingRepair>,)>(sql, [sender.0])?;
        rows.sort_by_key(|(Encoded(repair),)| repair.original.key);
        Ok(rows.into_iter().map(|(Encoded(repair),)| repair).collect())
    }

    fn send_request(self, mut repair: PendingRepair) -> Result<()> {
        let Peer { account, device } = repair.sender;
        // The next review repeats a request over the quota, because no list has version 0.
        repair.list_version = 0;
        if self.has_content_quota(account, 0)? {
            repair.attempt_count += 1;
            repair.list_version = self.load_list_version(account)?;
            self.charge_quota(account, 0)?;
            let request =
                Notice::RepairRequest { device, original: repair.original, token: repair.token };
            queue_notice(self.database, account, request)?;
        }
        self.store_repair(PendingRepair { is_ending: false, ..repair })
    }

    /// The notice gives the failure a position in the timeline, after any resend that has arrived.
    fn end_repair(self, repair: PendingRepair, reason: RepairFailure) -> Result<()> {
        let notice = Notice::RepairEnded {
            sender: repair.sender.account,
            original: repair.original,
            reason,
        };
        queue_notice(self.database, self.own.account, notice)?;
        self.store_repair(PendingRepair { is_ending: true, ..repair })
    }

    fn load_list_version(self, account: AccountId) -> Result<u64> {
        Ok(load_device_list(self.database, account)?.map_or(0, |list| list.version))
    }

    fn store_repair(self, mut repair: PendingRepair) -> Result<()> {
        repair.requested_at = self.now;
        let parameters = (repair.sender.account.0, repair.original.id.0, Encoded(&repair));
        self.database.execute_cached("REPLACE INTO repairs VALUES (?, ?, ?)", parameters)?;
        Ok(())
    }

    fn load_repair(self, sender: AccountId, id: HeaderId) -> Result<Option<PendingRepair>> {
        let sql = "SELECT repair FROM repairs WHERE sender = ? AND message_id = ?";
        self.database.query_value(sql, (sender.0, id.0))
    }

    fn take_repair(self, sender: AccountId, id: HeaderId) -> Result<Option<PendingRepair>> {
        let repair = self.load_repair(sender, id)?;
        if repair.is_some() {
            let sql = "DELETE FROM repairs WHERE sender = ? AND message_id = ?";
            self.database.execute_cached(sql, (sender.0, id.0))?;
        }
        Ok(repair)
    }
}

/// Lists the accounts from which this device expects a resend.
pub(crate) fn list_senders(database: &Connection) -> Result<Vec<AccountId>> {
    let rows = database.query_rows("SELECT DISTINCT sender FROM repairs", [])?;
    Ok(rows.into_iter().map(|(Encoded(sender),)| sender).collect())
}
