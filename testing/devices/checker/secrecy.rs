//! No key is used twice, a new device gets no history, and a revoked one gets nothing new.

use std::collections::BTreeMap;

use vireo_client::{Entry, EntryKind};

use super::{Checker, Observation, Report, get_shown_message};
use crate::history::{DeviceRecord, Phase, Run};

impl Checker<'_> {
    pub(super) fn check_secrecy(&self, report: &mut Report) {
        self.check_key_reuse(report);
        for account_index in 0..self.history.accounts.len() {
            for observation in self.iter_observations(account_index) {
                if let Some(index) = get_shown_message(observation.entry)
                    .filter(|index| *index < self.history.messages.len())
                {
                    self.check_new_device(observation, index, report);
                    self.check_revoked_device(observation, index, report);
                }
            }
        }
        for (index, message) in self.history.messages.iter().enumerate() {
            for envelope in
                self.list_envelopes(index).into_iter().filter(|_| message.phase == Phase::Steady)
            {
                for (device_index, device) in self.history.devices.iter().enumerate() {
                    if device.final_state.is_none() && self.is_addressee(envelope, device_index) {
                        report.add_violation(
                            "revocation",
                            format!(
                                "message {index} is encrypted for the removed device {device_index}"
                            ),
                        );
                    }
                }
            }
        }
    }

    fn check_key_reuse(&self, report: &mut Report) {
        let (mut message_keys, mut ratchet_keys) = (BTreeMap::new(), BTreeMap::new());
        for envelope in self.history.accounts.iter().flat_map(|account| &account.envelopes) {
            if *message_keys.entry(envelope.key).or_insert(envelope.digest) != envelope.digest {
                report.add_violation(
                    "message key reuse",
                    format!("two envelopes have the key {}", envelope.key),
                );
            }
            for (_, ratchet_key) in &envelope.addressees {
                if *ratchet_keys.entry(ratchet_key).or_insert(envelope.digest) != envelope.digest {
                    report.add_violation(
                        "ratchet key reuse",
                        format!("envelope {} repeats a ratchet key and chain index", envelope.key),
                    );
                }
            }
        }
    }

    /// A device shows no message that another had shown and acknowledged before it was created.
    /// A linked one reads on from its approver's position, with the keys that it was given.
    fn check_new_device(
        &self,
        Observation { device_index, entry, .. }: Observation,
        index: usize,
        report: &mut Report,
    ) {
        let device = &self.history.devices[device_index];
        let is_resend = self.list_envelopes(index).iter().skip(1).any(|envelope| {
            envelope.cursor == entry.cursor && self.is_addressee(envelope, device_index)
        });
        let is_history = || {
            self.iter_observations(device.account_index).any(|earlier| {
                let acknowledgements = &self.history.devices[earlier.device_index].acknowledgements;
                earlier.time < device.created_at
                    && get_shown_message(earlier.entry) == Some(index)
                    && acknowledgements.iter().any(|(time, cursor)| {
                        *time < device.created_at && *cursor >= earlier.entry.cursor
                    })
            })
        };
        // A recovery destroys the evidence that a restored outbox has sent the message before.
        let is_undetectable = self.may_be_in_restored_outbox(index)
            && (self.may_precede_sender_recovery(index)
                || self.may_precede_recipient_recovery(index));
        if is_resend
            && !is_undetectable
            && is_history()
            && !self.has_inherited_repair(device, index)
        {
            let origin = if device.is_linked { "linked" } else { "imported" };
            report.add_violation(
                "no history",
                format!("the {origin} device {device_index} got message {index} through a repair"),
            );
        }
    }

    /// Returns whether another device may have had a pending repair of the message when `device` was linked.
    fn has_inherited_repair(&self, device: &DeviceRecord, index: usize) -> bool {
        let (devices, runs) = (&self.history.devices, &self.history.runs);
        let ends_repair = |entry: &Entry| {
            get_shown_message(entry) == Some(index)
                || matches!(entry.kind, EntryKind::RepairFailed { sender, recipient, key, .. }
                    // Within one account, the entry can be the sender's, which ends no repair.
                    if sender != recipient && self.is_key_of(key, index))
        };
        // Runs with the same `restore_count` share a profile, which the next restore discards.
        let has_ended = |run: &Run| {
            let next_restore = devices[run.device_index].lost_periods.get(run.restore_count);
            next_restore.is_some_and(|period| period.end < device.created_at)
                || runs
                    .iter()
                    .filter(|other| {
                        (other.device_index, other.restore_count)
                            == (run.device_index, run.restore_count)
                    })
                    .flat_map(|other| &other.entries)
                    .any(|(time, entry)| *time < device.created_at && ends_repair(entry))
        };
        device.is_linked
            && runs.iter().any(|run| {
                let other = &devices[run.device_index];
                other.account_index == device.account_index
                    && other.id != device.id
                    && run.entries.iter().any(|(_, entry)| self.is_unreadable_entry(entry, index))
                    && !has_ended(run)
            })
    }

    fn check_revoked_device(
        &self,
        Observation { device_index, entry, .. }: Observation,
        index: usize,
        report: &mut Report,
    ) {
        let device = &self.history.devices[device_index];
        let Some(revoked_at) =
            device.revoked_at.filter(|time| *time < self.history.messages[index].issued_at)
        else {
            return;
        };
        // A recovery that had begun before the revocation undoes it.
        let first_recovery_at = self.history.accounts[device.account_index].first_recovery_at;
        let is_later_incarnation = !self.iter_observations(device.account_index).any(|other| {
            other.time < revoked_at && other.entry.cursor.incarnation >= entry.cursor.incarnation
        });
        if entry.cursor.incarnation > 1
            && is_later_incarnation
            && first_recovery_at.is_some_and(|time| time < revoked_at)
        {
            return;
        }
        report.add_violation(
            "revocation",
            format!("the revoked device {device_index} shows the later message {index}"),
        );
    }
}
