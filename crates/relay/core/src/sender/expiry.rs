//! Overdue messages, and the scans of an account's unresolved flows.
//!
//! A lost acknowledgement looks like a lost message, so only the recipient's home can expire a
//! message that has been transmitted.

use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{ExpiryReason, FlowOperation, MessageKey, MessageStatus, Timestamp};
use vireo_state::ScanLimit;

use super::outbox::Outbox;
use super::scheduler::{Phase, Scheduler};
use crate::account::AccountTransaction;
use crate::store::{Destination, OutboxId, Table, WORK_LIMIT};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Result, Rule, TrafficClass};

impl Scheduler {
    /// Expires the account's overdue messages that were never transmitted, and loads the flows
    /// that must cancel the others.
    pub fn expire_messages(
        &mut self,
        account: &mut AccountTransaction<'_>,
        progress: TimerProgress,
    ) -> Result {
        let mut next_due_at = progress.next_due_at;
        let mut flows = Vec::new();
        let cursor = visit_pending_flows(account, progress.cursor, |outbox| {
            if outbox.expire_untransmitted()? > 0 {
                return Ok(Visit::Repeat);
            }
            if outbox
                .find_pending_key(MessageKey::MIN)?
                .is_some_and(|key| outbox.account.transaction.is_overdue(key))
            {
                flows.push((outbox.id, outbox.flow.peer()));
            }
            if let Some(key) = outbox.find_pending_key(outbox.get_highest_overdue_key())? {
                next_due_at = next_due_at
                    .min(key.deadline(outbox.account.transaction.config.delivery_window));
            }
            Ok(Visit::Next)
        })?;
        for (id, peer) in flows {
            self.load_flow(id, peer, TrafficClass::Backlog, false);
        }
        let minimum_interval =
            (account.transaction.config.delivery_window / 10_000).max(MIN_EXPIRY_INTERVAL);
        account.continue_scan(TimerKind::Expiry, cursor, next_due_at, minimum_interval);
        Ok(())
    }

    /// Lists each unresolved flow of a newly active account in its peer's queue, and loads it.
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
            Ok(Visit::Next)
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
        let transmitted_through = outbox.get_transmitted_through();
        if first_key > transmitted_through {
            outbox.expire_untransmitted()?;
            self.mark_ready(outbox.id);
            return Ok(());
        }
        let key = transmitted_through.min(outbox.get_highest_overdue_key());
        // The key of a message, not a bound derived from this clock, is overdue soonest at the peer.
        let envelopes = outbox.read_envelopes(MessageKey::MIN, WORK_LIMIT)?;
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
        outbox: &mut Outbox<'_, '_>,
        cancelled_through: MessageKey,
        delivered_through: MessageKey,
    ) -> Result {
        let through = cancelled_through.min(outbox.flow.transmitted_through);
        outbox.resolve_range(MessageKey::MIN, |key| {
            (key <= through).then_some(if key <= delivered_through {
                MessageStatus::Delivered
            } else {
                EXPIRED
            })
        })?;
        self.get_loaded_flow(outbox.id).failure_count = 0;
        self.restart_flow(outbox.id, None);
        Ok(())
    }
}

impl Outbox<'_, '_> {
    fn expire_untransmitted(&mut self) -> Result<usize> {
        let (after, through) = (self.get_transmitted_through(), self.get_highest_overdue_key());
        let expired_count = self.resolve_range(after, |key| (key <= through).then_some(EXPIRED))?;
        if expired_count > 0 {
            self.account.transaction.record_rule(Rule::ExpiredLocally);
        }
        Ok(expired_count)
    }

    fn get_transmitted_through(&self) -> MessageKey {
        #[cfg(feature = "mutants")]
        if crate::Mutant::ExpireTransmitted.is_enabled(&self.account.transaction) {
            return MessageKey::MIN;
        }
        self.flow.transmitted_through
    }

    fn get_highest_overdue_key(&self) -> MessageKey {
        let transaction = &self.account.transaction;
        MessageKey::new(transaction.runtime.now - transaction.config.delivery_window, [0xff; 10])
    }
}

/// Visits a bounded number of flows with unresolved messages after `cursor`. Returns the cursor
/// if more may follow.
fn visit_pending_flows(
    account: &mut AccountTransaction<'_>,
    mut cursor: Bytes,
    mut visit: impl FnMut(&mut Outbox<'_, '_>) -> Result<Visit>,
) -> Result<Option<Bytes>> {
    let prefix = account.storage.table_prefix::<()>(Table::Outbox);
    for _ in 0..MAX_VISITS_PER_STEP {
        let (row_count, limit) = (account.header.outbox_count, ScanLimit::from_row_count(1));
        let page = account.transaction.scan_counted_rows(&prefix, row_count, &cursor, limit)?;
        let Some((key, _)) = page.rows.first() else { return Ok(None) };
        let id = OutboxId::parse_row_key(account.id(), key)?;
        let mut outbox = Outbox::open(account, id.flow)?;
        if let Visit::Next = visit(&mut outbox)? {
            cursor = Bytes::copy_from_slice(&id.outbox_key(MessageKey::MAX));
        }
    }
    Ok(Some(cursor))
}

enum Visit {
    Next,
    Repeat,
}

const EXPIRED: MessageStatus = MessageStatus::Expired(ExpiryReason::Deadline);
const MAX_VISITS_PER_STEP: usize = 32;
const MIN_EXPIRY_INTERVAL: Duration = Duration::from_millis(200);
