//! Overdue messages, and the scans of an account's unresolved flows.
//!
//! A lost acknowledgement looks like a lost message, so only the recipient's home can expire a
//! message that has been transmitted.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{ExpiryReason, FlowOperation, MessageKey, MessageStatus, Timestamp};
use vireo_state::ScanLimit;

use super::outbox::Outbox;
use super::scheduler::Phase;
use crate::account::Account;
use crate::partition::Step;
use crate::store::{Destination, OutboxId, Table, WORK_LIMIT};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Mutant, Result, Rule, TrafficClass};

impl Step<'_> {
    /// Expires the account's overdue messages that were never transmitted, and loads the flows
    /// that must cancel the others.
    pub fn expire_messages(&mut self, account: &mut Account, progress: TimerProgress) -> Result {
        let mut next_due_at = progress.next_due_at;
        let cursor = self.visit_pending_flows(account, progress.cursor, |step, outbox| {
            if step.expire_untransmitted(outbox)? > 0 {
                return Ok(Visit::Repeat);
            }
            if step
                .find_pending_key(outbox, MessageKey::MIN)?
                .is_some_and(|key| step.is_overdue(key))
            {
                step.memory.scheduler.load_flow(
                    outbox.id,
                    outbox.flow.peer(),
                    TrafficClass::Backlog,
                    false,
                );
            }
            if let Some(key) = step.find_pending_key(outbox, step.get_highest_overdue_key())? {
                next_due_at = next_due_at.min(key.deadline(step.config.delivery_window));
            }
            Ok(Visit::Next)
        })?;
        let minimum_interval = (self.config.delivery_window / 10_000).max(MIN_EXPIRY_INTERVAL);
        self.continue_scan(account, TimerKind::Expiry, cursor, next_due_at, minimum_interval);
        Ok(())
    }

    /// Lists each unresolved flow of a newly active account in its peer's queue, and loads it.
    pub fn resume_flows(&mut self, account: &mut Account, progress: TimerProgress) -> Result {
        let cursor = self.visit_pending_flows(account, progress.cursor, |step, outbox| {
            step.write_row(&outbox.id.queue_key(outbox.flow.peer()), &outbox.id.flow.sender);
            step.memory.scheduler.load_flow(
                outbox.id,
                outbox.flow.peer(),
                TrafficClass::Live,
                true,
            );
            // Replies that arrived while the account was fenced were ignored.
            step.memory.scheduler.restart_flow(outbox.id, None);
            Ok(Visit::Next)
        })?;
        if let Some(cursor) = cursor {
            let progress = TimerProgress { cursor, next_due_at: Timestamp::MAX };
            self.arm_timer_with(account, TimerKind::Resume, self.runtime.now, &progress);
        }
        Ok(())
    }

    /// Resolves the start of a loaded flow whose first unresolved message, `first_key`, is overdue.
    pub(super) fn cancel_overdue_prefix(
        &mut self,
        outbox: &mut Outbox<'_>,
        destination: Destination,
        first_key: MessageKey,
    ) -> Result {
        let transmitted_through = self.get_transmitted_through(outbox);
        if first_key > transmitted_through {
            self.expire_untransmitted(outbox)?;
            self.memory.scheduler.mark_ready(outbox.id);
            return Ok(());
        }
        let key = transmitted_through.min(self.get_highest_overdue_key());
        // The key of a message, not a bound derived from this clock, is overdue soonest at the peer.
        let envelopes = self.read_envelopes(outbox, MessageKey::MIN, WORK_LIMIT)?;
        let key = envelopes
            .iter()
            .map(|envelope| envelope.message.key)
            .rfind(|pending| *pending <= key)
            .unwrap_or(first_key);
        self.get_loaded_flow(outbox.id).phase = Phase::Cancelling;
        self.send_flow_request(
            outbox,
            destination,
            FlowOperation::Cancel { flow: outbox.id.flow, key },
        );
        Ok(())
    }

    pub(super) fn finish_cancellation(
        &mut self,
        outbox: &mut Outbox<'_>,
        cancelled_through: MessageKey,
        delivered_through: MessageKey,
    ) -> Result {
        let through = cancelled_through.min(outbox.flow.transmitted_through);
        self.resolve_range(outbox, MessageKey::MIN, |key| {
            (key <= through).then_some(if key <= delivered_through {
                MessageStatus::Delivered
            } else {
                EXPIRED
            })
        })?;
        self.get_loaded_flow(outbox.id).failure_count = 0;
        self.memory.scheduler.restart_flow(outbox.id, None);
        Ok(())
    }

    fn expire_untransmitted(&mut self, outbox: &mut Outbox<'_>) -> Result<usize> {
        let highest_overdue_key = self.get_highest_overdue_key();
        let after = self.get_transmitted_through(outbox);
        let expired_count = self
            .resolve_range(outbox, after, |key| (key <= highest_overdue_key).then_some(EXPIRED))?;
        if expired_count > 0 {
            self.host.record_rule(Rule::ExpiredLocally);
        }
        Ok(expired_count)
    }

    fn get_transmitted_through(&self, outbox: &Outbox<'_>) -> MessageKey {
        if self.is_mutant(Mutant::ExpireTransmitted) {
            MessageKey::MIN
        } else {
            outbox.flow.transmitted_through
        }
    }

    fn get_highest_overdue_key(&self) -> MessageKey {
        MessageKey::new(self.runtime.now - self.config.delivery_window, [0xff; 10])
    }

    /// Visits a bounded number of flows with unresolved messages after `cursor`. Returns the cursor
    /// if more may follow.
    fn visit_pending_flows(
        &mut self,
        account: &mut Account,
        mut cursor: Bytes,
        mut visit: impl FnMut(&mut Self, &mut Outbox<'_>) -> Result<Visit>,
    ) -> Result<Option<Bytes>> {
        let prefix = account.storage.table_prefix::<()>(Table::Outbox);
        for _ in 0..MAX_VISITS_PER_STEP {
            let (row_count, limit) = (account.header.outbox_count, ScanLimit::from_row_count(1));
            let page = self.scan_counted_rows(&prefix, row_count, &cursor, limit)?;
            let Some((key, _)) = page.rows.first() else { return Ok(None) };
            let id = OutboxId::parse_row_key(account.id(), key)?;
            let mut outbox = self.open_outbox(account, id.flow)?;
            if let Visit::Next = visit(self, &mut outbox)? {
                cursor = Bytes::copy_from_slice(&id.outbox_key(MessageKey::MAX));
            }
        }
        Ok(Some(cursor))
    }
}

enum Visit {
    Next,
    Repeat,
}

const EXPIRED: MessageStatus = MessageStatus::Expired(ExpiryReason::Deadline);
const MAX_VISITS_PER_STEP: usize = 32;
const MIN_EXPIRY_INTERVAL: Duration = Duration::from_millis(200);
