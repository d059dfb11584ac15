//! Overdue messages, and the scans of an account's unresolved flows.
//!
//! A lost acknowledgement looks like a lost message, so only the recipient's home can expire a
//! message that has been transmitted.
//!
//! Nearly every message is resolved long before its deadline, so it only arms its account's
//! `Expiry` timer. That timer scans the account at most twice in a delivery window, and gives each
//! unresolved flow its own timer.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{ExpiryReason, FlowOperation, MessageKey, MessageStatus, Timestamp};
use vireo_state::ScanLimit;

use super::outbox::Outbox;
use super::scheduler::{Phase, Scheduler};
use crate::account::AccountTransaction;
use crate::damage::ignore_damage;
use crate::store::{Destination, OutboxId, OutboxRow, Table, Timer, WORK_LIMIT, parse_field};
use crate::timer::{TimerKind, TimerProgress};
use crate::transaction::Transaction;
use crate::{Result, Rule, TrafficClass};

impl Scheduler {
    /// Handles the overdue messages of each of the account's flows, and arms a timer for the others.
    pub fn expire_messages(
        &mut self,
        account: &mut AccountTransaction<'_>,
        due_at: Timestamp,
        progress: TimerProgress,
    ) -> Result {
        ignore_damage(account.settle_recovery_bound())?;
        let mut flows = Vec::new();
        let cursor = visit_pending_flows(account, progress.cursor, |outbox| {
            if outbox.expire_overdue(due_at, outbox.flow.last_key)? {
                flows.push((outbox.id, outbox.flow.peer()));
            }
            Ok(())
        })?;
        for (id, peer) in flows {
            self.load_flow(id, peer, TrafficClass::Backlog, false);
        }
        match cursor {
            Some(cursor) => account.continue_scan(
                TimerKind::Expiry,
                cursor,
                progress.next_due_at,
                Duration::ZERO,
            ),
            None => account.arm_timer(TimerKind::Expiry, progress.next_due_at),
        }
        Ok(())
    }

    /// Handles a `FlowExpiry` timer. That of an inactive account lapses, and `resume_flows` replaces it.
    pub fn expire_flow(
        &mut self,
        transaction: &mut Transaction<'_>,
        timer: Timer,
        progress: &TimerProgress,
    ) -> Result {
        let hosting = transaction.find_active_hosting(timer.account)?;
        let Some(hosting) = hosting.filter(|hosting| hosting.storage == timer.storage) else {
            return Ok(());
        };
        let id = OutboxId::parse_row_key(timer.account, &progress.cursor)?;
        let through = MessageKey(parse_field(&progress.cursor, id.outbox_prefix().len())?);
        transaction.with_account(hosting, |account| {
            let mut outbox = Outbox::open(account, id.flow)?;
            if outbox.expire_overdue(timer.due_at, through)? {
                self.load_flow(id, outbox.flow.peer(), TrafficClass::Backlog, false);
            }
            Ok(())
        })
    }

    /// Lists each unresolved flow of a newly active account in its peer's queue, arms its timer
    /// and loads it.
    pub fn resume_flows(
        &mut self,
        account: &mut AccountTransaction<'_>,
        progress: TimerProgress,
    ) -> Result {
        let mut flows = Vec::new();
        let cursor = visit_pending_flows(account, progress.cursor, |outbox| {
            outbox
                .account
                .transaction
                .write_row(&outbox.id.queue_key(outbox.flow.peer()), &outbox.id.flow.sender);
            flows.push((outbox.id, outbox.flow.peer()));
            if let Some(key) = outbox.find_pending_key(MessageKey::MIN)? {
                let deadline = key.deadline(outbox.account.transaction.config.delivery_window);
                outbox.arm_flow_timer(deadline, outbox.flow.last_key);
            }
            Ok(())
        })?;
        for (id, peer) in flows {
            self.load_flow(id, peer, TrafficClass::Live, true);
            // Replies that arrived while the account was fenced were ignored.
            self.restart_flow(id, None);
        }
        if let Some(cursor) = cursor {
            let progress = TimerProgress { cursor, next_due_at: Timestamp::MAX };
            account.arm_timer_with(TimerKind::Resume, account.transaction.runtime.now, &progress);
        }
        Ok(())
    }

    /// Resolves the start of a loaded flow whose first unresolved message, `first_key`, is overdue.
    pub(super) fn cancel_overdue_prefix(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
        first_key: MessageKey,
    ) -> Result {
        let transmitted_through = outbox.get_transmitted_through()?;
        if first_key > transmitted_through {
            outbox.expire_untransmitted()?;
            self.mark_ready(outbox.id);
            return Ok(());
        }
        let through = transmitted_through.min(outbox.get_highest_overdue_key());
        // The key of a message, not a bound derived from this clock, is overdue soonest at the peer.
        let rows = outbox.read_rows(MessageKey::MIN, through, WORK_LIMIT)?;
        let key = rows.last().map_or(first_key, OutboxRow::key);
        self.get_loaded_flow(outbox.id).phase = Phase::Cancelling;
        self.get_loaded_flow(outbox.id).send_request(
            outbox,
            destination,
            FlowOperation::Cancel { flow: outbox.id.flow, key },
        );
        Ok(())
    }

    pub(super) fn finish_cancellation(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        cancelled_through: MessageKey,
        delivered_through: MessageKey,
    ) -> Result {
        let through = cancelled_through.min(outbox.flow.transmitted_through);
        // A former home may have skipped a key below `delivered_through`.
        let needs_verdicts =
            (outbox.find_pending_key(MessageKey::MIN)?).is_some_and(|key| key < delivered_through);
        #[cfg(feature = "mutants")]
        let needs_verdicts = needs_verdicts
            && !crate::Mutant::CumulativeCancelled.is_enabled(&outbox.account.transaction);
        if needs_verdicts {
            self.get_loaded_flow(outbox.id).cancelled_through = through.min(delivered_through);
        } else {
            outbox.resolve_range(MessageKey::MIN, through, |key| {
                if key <= delivered_through { MessageStatus::Delivered } else { EXPIRED }
            })?;
        }
        self.get_loaded_flow(outbox.id).failure_count = 0;
        self.restart_flow(outbox.id, None);
        Ok(())
    }
}

impl Outbox<'_, '_> {
    /// Makes a timer fire by the deadline of the new message `key`.
    pub(super) fn schedule_expiry(&mut self, key: MessageKey) {
        let Transaction { config, runtime, .. } = self.account.transaction;
        let deadline = key.deadline(config.delivery_window);
        if deadline >= runtime.now + config.delivery_window / 2 {
            self.account.arm_timer(TimerKind::Expiry, self.account.round_due_time_down(deadline));
        } else {
            self.arm_flow_timer(deadline, key);
        }
    }

    /// Expires overdue messages that were never transmitted, and arms a timer for the next deadline of
    /// the messages up to `through`. Returns whether the flow starts with an overdue message.
    fn expire_overdue(&mut self, timer_due_at: Timestamp, through: MessageKey) -> Result<bool> {
        let Transaction { config, runtime, .. } = self.account.transaction;
        self.expire_untransmitted()?;
        let highest_overdue_key = self.get_highest_overdue_key();
        let transmitted_through = self.get_transmitted_through()?;
        // A handler that misses the cache is repeated, and its scans must then start at the same keys.
        let after = if transmitted_through <= highest_overdue_key {
            transmitted_through
        } else {
            MessageKey::new(timer_due_at - config.delivery_window, [0xff; 10])
        };
        match self.find_pending_key(after)?.filter(|key| *key <= through) {
            Some(key) if key > transmitted_through && key <= highest_overdue_key => {
                self.arm_flow_timer(runtime.now, through)
            }
            Some(key) => {
                let interval = (config.delivery_window / 10_000).max(MIN_EXPIRY_INTERVAL);
                let due_at = key.deadline(config.delivery_window).max(runtime.now + interval);
                self.arm_flow_timer(due_at, through);
            }
            None => {}
        }
        Ok(self.find_pending_key(MessageKey::MIN)?.is_some_and(|key| key <= highest_overdue_key))
    }

    /// `through` is unique in the account, so it distinguishes the timers that are due together.
    fn arm_flow_timer(&mut self, due_at: Timestamp, through: MessageKey) {
        let OutboxId { storage, flow } = self.id;
        let timer = Timer { kind: TimerKind::FlowExpiry, due_at, account: flow.sender, storage };
        let cursor = Bytes::copy_from_slice(&self.id.outbox_key(through));
        let progress = TimerProgress { cursor, ..TimerProgress::default() };
        self.account.transaction.write_row(&timer.to_key().join(&through.0), &progress);
        self.account.transaction.deferred.timers.push(timer);
    }

    /// Resolves the overdue messages that were transmitted to a home that never answers again.
    pub(super) fn resolve_unanswerable(&mut self) -> Result<usize> {
        if !self.account.transaction.runtime.is_clock_trusted {
            return Ok(0);
        }
        let through = self.get_transmitted_through()?.min(self.get_highest_overdue_key());
        self.resolve_range(MessageKey::MIN, through, |_| MessageStatus::Unknown)
    }

    fn expire_untransmitted(&mut self) -> Result<usize> {
        let (after, through) = (self.get_transmitted_through()?, self.get_highest_overdue_key());
        let expired_count = self.resolve_range(after, through, |_| EXPIRED)?;
        if expired_count > 0 {
            self.account.transaction.record_rule(Rule::ExpiredLocally);
        }
        Ok(expired_count)
    }

    /// Until its probe is answered, this includes the keys that earlier incarnations may have sent.
    pub(super) fn get_transmitted_through(&mut self) -> Result<MessageKey> {
        #[cfg(feature = "mutants")]
        if crate::Mutant::ExpireTransmitted.is_enabled(&self.account.transaction) {
            return Ok(MessageKey::MIN);
        }
        if self.needs_probe() {
            self.account.read_recovery_bound()
        } else {
            Ok(self.flow.transmitted_through)
        }
    }

    fn get_highest_overdue_key(&self) -> MessageKey {
        let transaction = &self.account.transaction;
        MessageKey::new(
            transaction.runtime.get_expiry_time() - transaction.config.delivery_window,
            [0xff; 10],
        )
    }
}

/// Visits a bounded number of flows with unresolved messages after `cursor`. Returns the cursor
/// if more may follow.
pub(super) fn visit_pending_flows(
    account: &mut AccountTransaction<'_>,
    mut cursor: Bytes,
    mut visit: impl FnMut(&mut Outbox<'_, '_>) -> Result,
) -> Result<Option<Bytes>> {
    let prefix = account.storage.table_prefix::<()>(Table::Outbox);
    let max_work_count = *account.transaction.work_count + WORK_PER_STEP;
    while *account.transaction.work_count < max_work_count {
        let (row_count, limit) = (account.header.outbox_count, ScanLimit::from_row_count(1));
        let page = account.transaction.scan_counted_rows(&prefix, row_count, &cursor, limit)?;
        let Some((key, _)) = page.rows.first() else { return Ok(None) };
        let id = OutboxId::parse_row_key(account.id(), key)?;
        let mut outbox = Outbox::open(account, id.flow)?;
        visit(&mut outbox)?;
        cursor = Bytes::copy_from_slice(&id.outbox_key(MessageKey::MAX));
    }
    Ok(Some(cursor))
}

const EXPIRED: MessageStatus = MessageStatus::Expired(ExpiryReason::Deadline);
const WORK_PER_STEP: usize = 1024;
const MIN_EXPIRY_INTERVAL: Duration = Duration::from_millis(200);
