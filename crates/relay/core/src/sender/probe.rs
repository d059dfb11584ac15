//! The probe with which a recovered sender learns a flow's `delivered_through`, and any sender
//! checks a destination that the directory has not confirmed.
//!
//! A recovery loses the flow's `last_key`, but the recipient's record stays. That home would answer
//! `Delivered` for a new key below its watermark, so such a key must never be transmitted.

use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{FlowOperation, MessageKey, MessageStatus, Timestamp};

use super::outbox::Outbox;
use super::scheduler::{Phase, Scheduler};
use crate::account::AccountTransaction;
use crate::store::{Destination, DeviceCursor};
use crate::timer::TimerKind;
use crate::{Result, Rule};

impl AccountTransaction<'_> {
    /// Records that earlier incarnations may have saved keys until now.
    pub fn start_recovery_bound(&mut self) -> Result {
        self.write_recovery_cursor(UNSETTLED_POSITION, Timestamp(0));
        let runtime = self.transaction.runtime;
        // Before the first lease, the clock has not been compared with the directory's.
        if runtime.has_lease && runtime.is_clock_trusted {
            return self.settle_recovery_bound();
        }
        self.arm_timer(TimerKind::Expiry, Timestamp(0));
        Ok(())
    }

    /// Stores the current value of a bound that still follows the clock, which must be trusted.
    pub(super) fn settle_recovery_bound(&mut self) -> Result {
        if let Some(cursor) = self.read_recovery_cursor()?
            && cursor.acknowledged_position == UNSETTLED_POSITION
        {
            let time = self.read_recovery_bound()?.timestamp();
            self.write_recovery_cursor(0, time);
        }
        Ok(())
    }

    /// Records that earlier incarnations may have saved keys with timestamps up to `time`.
    fn raise_recovery_bound(&mut self, time: Timestamp) -> Result {
        if time > self.read_recovery_bound()?.timestamp() {
            let position =
                self.read_recovery_cursor()?.map_or(0, |cursor| cursor.acknowledged_position);
            self.write_recovery_cursor(position, time);
        }
        Ok(())
    }

    /// Returns the highest key that an earlier incarnation may have saved.
    pub(super) fn read_recovery_bound(&mut self) -> Result<MessageKey> {
        let Some(cursor) = self.read_recovery_cursor()? else { return Ok(MessageKey::MIN) };
        let mut time = cursor.last_active_at;
        if cursor.acknowledged_position == UNSETTLED_POSITION {
            // A key can lead the former home's clock, that the directory's, and that this one.
            time = time.max(self.transaction.runtime.now + 3 * MAX_CLOCK_SKEW);
        }
        Ok(MessageKey::new(time, [0xff; 10]))
    }

    /// Returns whether an earlier incarnation may have delivered `key` and confirmed the retirement of
    /// its flow record, after which no probe finds it.
    pub(super) fn may_be_retired(&mut self, key: MessageKey) -> Result<bool> {
        // Every submit calls this, and most accounts have never been recovered.
        if self.route.incarnation == 1 {
            return Ok(false);
        }
        let (runtime, window) = (self.transaction.runtime, self.transaction.config.delivery_window);
        // The recipient's home can lead this clock by two skews. A new key must never match.
        let max_lead = window.saturating_sub(2 * MAX_CLOCK_SKEW).min(2 * MAX_CLOCK_SKEW);
        // With a short window, only the directory's clock excludes the retirement.
        let clock_lag = self.transaction.host.get_clock_lag().min(MAX_CLOCK_SKEW);
        Ok(runtime.is_clock_trusted
            && key.deadline(window) <= runtime.now + max_lead.max(clock_lag)
            && key <= self.read_recovery_bound()?)
    }

    fn read_recovery_cursor(&mut self) -> Result<Option<DeviceCursor>> {
        if self.route.incarnation == 1 {
            return Ok(None);
        }
        self.transaction.read_row(&self.storage.recovery_cursor_key())
    }

    fn write_recovery_cursor(&mut self, position: u64, time: Timestamp) {
        let cursor = DeviceCursor { acknowledged_position: position, last_active_at: time };
        self.transaction.write_row(&self.storage.recovery_cursor_key(), &cursor);
    }
}

impl Outbox<'_, '_> {
    pub(super) fn needs_probe(&self) -> bool {
        #[cfg(feature = "mutants")]
        if crate::Mutant::NoProbe.is_enabled(&self.account.transaction) {
            return false;
        }
        self.account.route.incarnation > 1 && self.flow.transmitted_through == MessageKey::MIN
    }

    pub(super) fn get_probe_key(&self) -> MessageKey {
        MessageKey::new_probe(self.account.route.incarnation)
    }
}

impl Scheduler {
    /// Returns whether the destination may be an incarnation that ended long ago. A message that is
    /// transmitted to one becomes `unknown`, whereas a probe is only redirected.
    pub(super) fn is_destination_uncertain(&mut self, outbox: &mut Outbox<'_, '_>) -> bool {
        #[cfg(feature = "mutants")]
        if crate::Mutant::NoDestinationProbe.is_enabled(&outbox.account.transaction) {
            return false;
        }
        !(outbox.account.transaction.host.is_route_fresh(outbox.id.flow.recipient)
            || self.get_loaded_flow(outbox.id).is_destination_probed)
    }

    pub(super) fn record_probe_answer(&mut self, outbox: &mut Outbox<'_, '_>) {
        self.get_loaded_flow(outbox.id).is_destination_probed = true;
        if let Some(Destination { rank, .. }) = outbox.flow.destination {
            outbox.account.transaction.host.mark_route_fresh(outbox.id.flow.recipient, rank);
        }
        self.restart_flow(outbox.id, None);
    }

    pub(super) fn start_probe(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        destination: Destination,
        key: MessageKey,
    ) {
        let operation = FlowOperation::Cancel { flow: outbox.id.flow, key };
        self.get_loaded_flow(outbox.id).phase = Phase::Cancelling;
        self.get_loaded_flow(outbox.id).send_request(outbox, destination, operation);
    }

    /// Resolves the messages up to `delivered_through`, and restores the flow's `last_key`.
    ///
    /// Returns false, and changes nothing, if no device could submit a key above the new `last_key`.
    pub(super) fn finish_probe(
        &mut self,
        outbox: &mut Outbox<'_, '_>,
        delivered_through: MessageKey,
    ) -> Result<bool> {
        let transaction = &outbox.account.transaction;
        if delivered_through > outbox.flow.last_key
            && (!transaction.runtime.is_clock_trusted
                || transaction.is_in_future(delivered_through))
        {
            return Ok(false);
        }
        outbox.account.raise_recovery_bound(delivered_through.timestamp())?;
        // An earlier incarnation may have delivered such a key, with this content or with another.
        outbox.resolve_range(MessageKey::MIN, delivered_through, |_| MessageStatus::Unknown)?;
        if outbox.find_pending_key(MessageKey::MIN)?.is_none_or(|key| key > delivered_through) {
            outbox.flow.last_key = outbox.flow.last_key.max(delivered_through);
            outbox.flow.transmitted_through = outbox.get_probe_key().min(outbox.flow.last_key);
            outbox.account.transaction.write_row(&outbox.id.flow_key(), &outbox.flow);
            outbox.account.transaction.record_rule(Rule::FlowProbed);
        }
        self.record_probe_answer(outbox);
        Ok(true)
    }
}

/// Marks a recovery bound that follows the clock, until that is trusted.
const UNSETTLED_POSITION: u64 = 1;
