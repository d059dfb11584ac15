//! Every accepted message is shown or reported as failed, and only a fault makes one fail.

use vireo_client::{Entry, EntryKind, RepairFailure, SentStatus};

use super::{ACCEPTED, Checker, Report, SHOWN, get_shown_message};
use crate::envelopes::StoredEnvelope;
use crate::history::{Phase, get_failed_key};

impl<'a> Checker<'a> {
    pub(super) fn check_delivery(&self, report: &mut Report) {
        for (index, message) in self.history.messages.iter().enumerate() {
            let failures = self.list_failures(index);
            if let Some(failure) = failures.iter().find(|failure| !self.has_cause(index, failure)) {
                report.add_violation(
                    "failure has a cause",
                    format!("message {index} failed with {failure:?}"),
                );
            }
            self.check_readers(index, !failures.is_empty(), report);
            if message.phase != Phase::Faults {
                self.check_message_after_faults(index, !failures.is_empty(), report);
            }
            if message.accepted_at.is_none() {
                continue;
            }
            report.summary.add_count(ACCEPTED, 1);
            let mut observations = self.iter_observations(message.recipient_index);
            if observations.any(|observation| get_shown_message(observation.entry) == Some(index)) {
                report.summary.add_count(SHOWN, 1);
                report.summary.add_count(
                    "messages shown, and also reported as failed or unknown",
                    usize::from(!failures.is_empty()),
                );
            } else if !failures.is_empty() {
                report.summary.add_count("messages reported as failed or unknown", 1);
            } else if message.is_refused && self.has_been_removed(message.device_index) {
                report.summary.add_count("messages refused with an error on a removed device", 1);
            } else if let Some(cause) = self.find_discard_cause(index) {
                report.summary.add_count(
                    format!("messages discarded: sender restored or removed, {cause}"),
                    1,
                );
            } else {
                report.add_violation("shown or reported", format!("message {index} is lost"));
            }
        }
    }

    /// Returns the entries that report the message to the sending account as failed.
    fn list_failures(&self, index: usize) -> Vec<&'a EntryKind> {
        let account_index =
            self.history.devices[self.history.messages[index].device_index].account_index;
        let account = self.history.accounts[account_index].id;
        let kinds =
            self.iter_observations(account_index).map(|observation| &observation.entry.kind);
        kinds
            .filter(|kind| {
                get_failed_key(kind, account).is_some_and(|(_, key)| self.is_key_of(key, index))
            })
            .collect()
    }

    /// Returns the acts of users that destroyed both the sender's copy and the envelope, if any did.
    fn find_discard_cause(&self, index: usize) -> Option<&'static str> {
        let (history, message) = (self.history, &self.history.messages[index]);
        let (sender, recipient) =
            (&history.devices[message.device_index], &history.accounts[message.recipient_index]);
        if !self.is_lost_by_restore(message) && sender.final_state.is_some() {
            return None;
        }
        // A device with the sent copy reports what a recovery of the recipient loses.
        let has_copy = self
            .iter_active_devices(sender.account_index)
            .any(|(_, state)| state.sent.iter().any(|(sent_index, _)| *sent_index == index));
        let envelopes = self.list_envelopes(index);
        let Some(last) = envelopes.last() else {
            if message.saved_at.is_none() || self.may_precede_sender_recovery(index) {
                return Some("before its delivery");
            }
            return (recipient.has_unreadable_archive && !has_copy).then_some(UNREAD_AT_RECOVERY);
        };
        let is_first_envelope = |entry: &Entry| is_entry_of(entry, envelopes[0]);
        if self
            .iter_active_devices(message.recipient_index)
            .any(|(_, state)| state.entries.iter().any(is_first_envelope))
        {
            None
        } else if self
            .iter_observations(message.recipient_index)
            .any(|observation| self.is_unreadable_entry(observation.entry, index))
        {
            Some("and the device that requested it was too")
        } else {
            (last.cursor.incarnation < recipient.incarnation && !has_copy)
                .then_some(UNREAD_AT_RECOVERY)
        }
    }

    /// Each active device that has passed the message's position shows it, or both sides know why not.
    fn check_readers(&self, index: usize, is_reported: bool, report: &mut Report) {
        // A recovery can lose the first envelope, and a resend is for one device.
        let Some(first) =
            self.list_envelopes(index).into_iter().find(|envelope| !envelope.is_resend)
        else {
            return;
        };
        for (device_index, state) in
            self.iter_active_devices(self.history.messages[index].recipient_index)
        {
            if state.entries.iter().all(|entry| !is_entry_of(entry, first))
                || state.entries.iter().any(|entry| get_shown_message(entry) == Some(index))
            {
                continue;
            }
            let failure = state.entries.iter().map(|entry| &entry.kind).find(|kind| matches!(kind, EntryKind::RepairFailed { key, .. } if self.is_key_of(*key, index)));
            let rule = match failure {
                // An envelope that may repeat an earlier one is only for the devices that the sender knew.
                None if !self.is_addressee(first, device_index)
                    && !first.has_token
                    && self.may_be_repeated(index)
                    && !state
                        .entries
                        .iter()
                        .any(|entry| self.is_unreadable_entry(entry, index)) =>
                {
                    continue;
                }
                None => "every device",
                Some(EntryKind::RepairFailed { reason: RepairFailure::AlreadyRead, .. })
                    if self.was_read_earlier(index, device_index) =>
                {
                    report.summary.add_count(
                        "messages not repeated to a device after a receipt or a restore",
                        1,
                    );
                    continue;
                }
                Some(failure) if !self.has_cause(index, failure) => "failure has a cause",
                Some(_) if !is_reported => "both sides",
                Some(_) => continue,
            };
            report.add_violation(rule, format!("device {device_index} does not show message {index}; its failure entry is {failure:?}"));
        }
    }

    /// Returns whether the device showed the message before a restore, or another device did and this
    /// one was no addressee.
    fn was_read_earlier(&self, index: usize, device_index: usize) -> bool {
        let is_addressee = self.is_addressee(self.list_envelopes(index)[0], device_index);
        self.iter_observations(self.history.messages[index].recipient_index).any(|observation| {
            get_shown_message(observation.entry) == Some(index)
                && (observation.device_index == device_index || !is_addressee)
        })
    }

    fn check_message_after_faults(&self, index: usize, is_reported: bool, report: &mut Report) {
        let message = &self.history.messages[index];
        let iter_devices = |account_index| {
            self.iter_active_devices(account_index).filter(|(index, _)| !self.is_reinstated(*index))
        };
        for (device_index, state) in iter_devices(message.recipient_index) {
            if !state.entries.iter().any(|entry| get_shown_message(entry) == Some(index)) {
                report.add_violation(
                    "service resumes",
                    format!("device {device_index} does not show message {index}"),
                );
            }
            if message.phase == Phase::Steady
                && state.entries.iter().any(|entry| self.is_unreadable_entry(entry, index))
            {
                report.add_violation(
                    "no further repair",
                    format!("device {device_index} could not read message {index}"),
                );
            }
        }
        for (device_index, state) in
            iter_devices(self.history.devices[message.device_index].account_index)
        {
            let copies: Vec<_> =
                state.sent.iter().filter(|(sent_index, _)| *sent_index == index).collect();
            if (message.phase == Phase::Steady || device_index == message.device_index)
                && !matches!(copies[..], [(_, status)] if *status == SentStatus::Delivered || is_reported)
            {
                report.add_violation(
                    "whole conversation",
                    format!("device {device_index} lists the sent message {index} as {copies:?}"),
                );
            }
        }
    }
}

fn is_entry_of(entry: &Entry, envelope: &StoredEnvelope) -> bool {
    entry.cursor == envelope.cursor && !matches!(entry.kind, EntryKind::Dropped { .. })
}

const UNREAD_AT_RECOVERY: &str = "and unread at a recovery of the recipient";
