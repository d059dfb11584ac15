//! The faults that can explain the failure of a particular message.

use std::time::Duration;

use vireo_client::{EntryKind, RepairFailure};

use super::{Checker, get_shown_message};
use crate::history::{MessageRecord, Phase};

impl Checker<'_> {
    pub(super) fn has_cause(&self, index: usize, failure: &EntryKind) -> bool {
        let message = &self.history.messages[index];
        let mut readers = self.iter_active_devices(message.recipient_index);
        (message.phase == Phase::Faults || readers.any(|(index, _)| self.is_reinstated(index)))
            && match failure {
                EntryKind::Unknown { .. } => {
                    self.may_precede_sender_recovery(index)
                        || self.may_precede_recipient_recovery(index)
                }
                EntryKind::RepairFailed { reason, .. } => match reason {
                    RepairFailure::NotStored => self.is_lost_by_restore(message),
                    RepairFailure::SenderGone => self.has_been_removed(message.device_index),
                    RepairFailure::NotPermitted => {
                        // A restored outbox does not know the addressees of its earlier envelope.
                        self.has_removed_reader(index)
                            || self.may_be_in_restored_outbox(index)
                                && self
                                    .list_envelopes(index)
                                    .iter()
                                    .any(|envelope| !envelope.is_resend && !envelope.has_token)
                    }
                    RepairFailure::Unconfirmed => self.may_be_unconfirmed(index),
                    _ => false,
                },
                _ => false,
            }
    }

    fn may_be_unconfirmed(&self, index: usize) -> bool {
        let (devices, message) = (&self.history.devices, &self.history.messages[index]);
        let last = self.list_envelopes(index).into_iter().rfind(|envelope| !envelope.is_resend);
        let addressees: Vec<_> = (0..devices.len())
            .filter(|device_index| last.is_some_and(|last| self.is_addressee(last, *device_index)))
            .collect();
        let has_no_addressee_left = addressees.iter().all(|index| self.has_been_removed(*index))
            && (last.is_some_and(|last| !last.addressees.is_empty())
                || self.has_removed_reader(index)
                || self.may_be_repeated(index));
        // A copy does not name the recipient's incarnation, so one from after a recovery is offered too.
        let is_offered_and_missing = self.history.accounts[message.recipient_index].incarnation > 1
            && self
                .iter_observations(message.recipient_index)
                .all(|observation| get_shown_message(observation.entry) != Some(index));
        let has_only_copies = (self.may_precede_recipient_recovery(index)
            || is_offered_and_missing)
            && (self.is_lost_by_restore(message) || self.has_been_removed(message.device_index));
        has_no_addressee_left || has_only_copies
    }

    /// Returns whether a device of the recipient was removed after the message was issued. One
    /// whose link did not return may have run before its removal.
    fn has_removed_reader(&self, index: usize) -> bool {
        let message = &self.history.messages[index];
        self.history.devices.iter().enumerate().any(|(device_index, device)| {
            device.account_index == message.recipient_index
                && (self.has_been_removed(device_index) || device.id.is_none())
                && (self.is_reinstated(device_index)
                    || device.revoked_at.is_none_or(|time| time > message.issued_at))
        })
    }

    /// Returns whether the account was recovered, and no device had seen its last incarnation by `time`.
    fn may_recover_after(&self, account_index: usize, time: Duration) -> bool {
        let incarnation = self.history.accounts[account_index].incarnation;
        incarnation > 1
            && !self.iter_observations(account_index).any(|observation| {
                observation.time < time && observation.entry.cursor.incarnation == incarnation
            })
    }

    /// Returns whether the message can have been transmitted to an incarnation that a recovery ended.
    pub(super) fn may_precede_recipient_recovery(&self, index: usize) -> bool {
        let message = &self.history.messages[index];
        self.may_recover_after(
            message.recipient_index,
            message.issued_at.saturating_sub(MAX_ROUTE_LAG),
        )
    }

    /// Returns whether the sender can take the message for one that it has sent before: it was in
    /// the outbox at a recovery, or at the start of a profile that had been restored.
    pub(super) fn may_be_repeated(&self, index: usize) -> bool {
        let message = &self.history.messages[index];
        let unsaved_period = message.issued_at..message.saved_at.unwrap_or(Duration::MAX);
        self.may_precede_sender_recovery(index)
            || self.may_be_in_restored_outbox(index)
            || self.history.runs.iter().any(|run| {
                run.device_index == message.device_index
                    && run.restore_count > 0
                    && unsaved_period.contains(&run.started_at)
            })
    }

    /// Returns whether the message can have been sealed in an incarnation that a recovery ended: when
    /// it was issued, its device had seen nothing of the last incarnation since its latest restore.
    pub(super) fn may_precede_sender_recovery(&self, index: usize) -> bool {
        let message = &self.history.messages[index];
        let sender = &self.history.devices[message.device_index];
        let incarnation = self.history.accounts[sender.account_index].incarnation;
        let restore_times = sender.lost_periods.iter().map(|period| period.end);
        let restored_at = restore_times.filter(|time| *time < message.issued_at).max();
        message.phase == Phase::Faults
            && incarnation > sender.first_incarnation.max(1)
            && !self.iter_observations(sender.account_index).any(|observation| {
                observation.device_index == message.device_index
                    && observation.entry.cursor.incarnation == incarnation
                    && (restored_at.unwrap_or_default()..message.issued_at)
                        .contains(&observation.time)
            })
    }

    pub(super) fn has_been_removed(&self, device_index: usize) -> bool {
        let device = &self.history.devices[device_index];
        device.id.is_some() && device.final_state.is_none() || self.is_reinstated(device_index)
    }

    /// Returns whether a recovery may have undone the device's revocation. Senders still exclude it.
    pub(super) fn is_reinstated(&self, device_index: usize) -> bool {
        let device = &self.history.devices[device_index];
        device
            .revocation_requested_at
            .is_some_and(|time| self.may_recover_after(device.account_index, time))
    }

    pub(super) fn is_lost_by_restore(&self, message: &MessageRecord) -> bool {
        self.history.devices[message.device_index].lost_periods.iter().any(|period| {
            message.issued_at < period.end
                && message.accepted_at.is_none_or(|time| time > period.start)
        })
    }

    /// Returns whether a restored backup was made after the message was issued and before it was saved.
    pub(super) fn may_be_in_restored_outbox(&self, message_index: usize) -> bool {
        let message = &self.history.messages[message_index];
        let unsaved_period = message.issued_at..message.saved_at.unwrap_or(Duration::MAX);
        let lost_periods = &self.history.devices[message.device_index].lost_periods;
        lost_periods.iter().any(|period| unsaved_period.contains(&period.start))
    }
}

/// How long a sender's home can use a former route: the pause of a relay, and the change feed's lag.
const MAX_ROUTE_LAG: Duration = Duration::from_secs(5);
