//! Deleted and expired plaintext leaves every profile, nothing else does, and all devices show the last edit.

use vireo_client::{Entry, EntryKind, MessageId};

use super::{Checker, Report};
use crate::history::FinalState;
use crate::revisions::{RevisedMessage, parse_version};

impl Checker<'_> {
    pub(super) fn check_revisions(&self, report: &mut Report) {
        for (index, message) in self.history.revised_messages.iter().enumerate() {
            let is_deleted = message.has_lifetime || self.is_deletion_guaranteed(message);
            report
                .summary
                .add_count("revised messages deleted or expired", usize::from(is_deleted));
            report
                .summary
                .add_count("revised messages edited", usize::from(message.last_version > 0));
            for account_index in [message.account_index, message.recipient_index] {
                for (device_index, state) in self.iter_active_devices(account_index) {
                    if let Some(rule) =
                        self.find_violated_rule(index, is_deleted, device_index, state)
                    {
                        let detail = format!(
                            "revised message {index} ({:?}) on device {device_index}",
                            message.id
                        );
                        report.add_violation(rule, detail);
                    }
                }
            }
        }
        for account_index in 0..self.history.accounts.len() {
            for observation in self.iter_observations(account_index) {
                if !self.has_revision_cause(observation.entry) {
                    let detail = format!(
                        "device {} at {:?}",
                        observation.device_index, observation.entry.cursor
                    );
                    report.add_violation("revision has a cause", detail);
                }
            }
        }
    }

    fn find_violated_rule(
        &self,
        index: usize,
        is_deleted: bool,
        device_index: usize,
        state: &FinalState,
    ) -> Option<&'static str> {
        let message = &self.history.revised_messages[index];
        let has_deletion_entry = state.entries.iter().any(
            |entry| matches!(entry.kind, EntryKind::Deleted { id, .. } if Some(id) == message.id),
        );
        let versions = Vec::from_iter(
            state.revised.iter().filter(|listed| listed.0 == index).map(|listed| listed.1),
        );
        let is_steady = message.is_steady && !self.is_reinstated(device_index);
        if is_deleted || has_deletion_entry {
            (state.plaintexts.contains(&index) || !versions.is_empty())
                .then_some("no deleted plaintext")
        } else if is_steady && message.is_deletion_issued {
            Some("deletion succeeds")
        } else if is_steady {
            (versions != [message.last_version]).then_some("last edit")
        } else {
            (versions.len() > 1).then_some("shown once")
        }
    }

    /// A recovery can lose the notice of a deletion, which only the deleting profile repeats.
    fn is_deletion_guaranteed(&self, message: &RevisedMessage) -> bool {
        let accounts = [message.account_index, message.recipient_index];
        let has_recovery =
            accounts.iter().any(|index| self.history.accounts[*index].incarnation > 1);
        message.deletions.iter().any(|(device_index, issued_at)| {
            let device = &self.history.devices[*device_index];
            let is_kept = device.final_state.is_some()
                && device.lost_periods.iter().all(|period| period.end < *issued_at);
            is_kept || !has_recovery
        })
    }

    fn has_revision_cause(&self, entry: &Entry) -> bool {
        let messages = &self.history.revised_messages;
        // A process can be killed before it prints the id.
        let has_id =
            |message: &RevisedMessage, id: &MessageId| message.id.is_none_or(|known| known == *id);
        match &entry.kind {
            EntryKind::Erased { id, .. } => messages.iter().any(|message| {
                has_id(message, id) && (message.has_lifetime || message.is_deletion_issued)
            }),
            EntryKind::Deleted { id, .. } => {
                messages.iter().any(|message| message.id == Some(*id) && message.is_deletion_issued)
            }
            EntryKind::Edited { id, content, .. } => {
                parse_version(content).is_some_and(|(index, version)| {
                    messages[index].id == Some(*id)
                        && (1..=messages[index].last_version).contains(&version)
                })
            }
            EntryKind::Message { id, content, .. } => parse_version(content)
                .is_none_or(|(index, version)| has_id(&messages[index], id) && version == 0),
            _ => true,
        }
    }
}

/// Returns whether `current` is `entry`, or stands for its erased content.
pub(super) fn is_same_or_erased(entry: &Entry, current: &Entry) -> bool {
    entry == current
        || entry.cursor == current.cursor
            && matches!(current.kind, EntryKind::Erased { id, .. } if entry.kind.get_message_id() == Some(id))
}
