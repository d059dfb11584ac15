//! Groups: each member shows a message once or the sender knows why not, the guest reads nothing outside its
//! membership, and the devices agree on the members.

use std::collections::BTreeSet;

use vireo_client::{Entry, EntryKind, GroupChangeKind, SentStatus};

use super::{Checker, Report};
use crate::groups::{COMMON_GROUP, GUEST_ACCOUNT, GUEST_GROUP, GroupMessage, parse_group_content};
use crate::history::Phase;

impl Checker<'_> {
    pub(super) fn check_groups(&self, report: &mut Report) {
        let history = self.history;
        for run in &history.runs {
            self.check_group_entries(
                run.device_index,
                run.entries.iter().map(|(_, entry)| entry),
                report,
            );
        }
        for account_index in 0..history.accounts.len() {
            for (device_index, state) in self.iter_active_devices(account_index) {
                self.check_group_entries(device_index, state.entries.iter(), report);
                for &(index, member, status) in &state.groups.outcomes {
                    let member_index =
                        history.accounts.iter().position(|account| account.id == member).unwrap();
                    self.check_group_outcome(index, member_index, status, report);
                }
            }
        }
        for (index, message) in history.groups.messages.iter().enumerate() {
            report
                .summary
                .add_count("group messages saved", usize::from(message.saved_at.is_some()));
            if message.group_index == GUEST_GROUP {
                self.check_guest(index, message, report);
            } else if message.phase == Phase::Steady {
                self.check_steady_group_message(index, message, report);
            }
        }
        self.check_guest_group_converges(report);
    }

    fn check_group_entries<'a>(
        &self,
        device_index: usize,
        entries: impl Iterator<Item = &'a Entry>,
        report: &mut Report,
    ) {
        let (history, mut shown) = (self.history, BTreeSet::new());
        for entry in entries {
            let EntryKind::Message { sender, device, ref content, group, .. } = entry.kind else {
                continue;
            };
            let index = parse_group_content(content);
            let is_authentic =
                index.and_then(|index| history.groups.messages.get(index)).is_some_and(|message| {
                    let source = &history.devices[history.runs[message.run_index].device_index];
                    (
                        history.accounts[source.account_index].id,
                        source.id,
                        Some(history.groups.ids[message.group_index]),
                    ) == (sender, Some(device), group)
                });
            let rule = match index {
                None if group.is_none() => continue,
                _ if !is_authentic => "authentic group message",
                _ if !shown.insert(index) => "group message shown once",
                _ => continue,
            };
            report.add_violation(
                rule,
                format!(
                    "device {device_index} shows group message {index:?} at {:?}",
                    entry.cursor
                ),
            );
        }
    }

    fn check_group_outcome(
        &self,
        index: usize,
        member_index: usize,
        status: SentStatus,
        report: &mut Report,
    ) {
        let message = &self.history.groups.messages[index];
        if self.has_shown_group_message(member_index, index) {
            return report.summary.add_count("group deliveries shown", 1);
        }
        // The guest refuses what crosses its removal, and so does every member what the guest sent then.
        if message.group_index == GUEST_GROUP
            && [member_index, self.get_group_sender(message)].contains(&GUEST_ACCOUNT)
        {
            return;
        }
        match status {
            SentStatus::Pending | SentStatus::Delivered => {
                let detail = format!(
                    "group message {index} is {status:?}, and account {member_index} does not show it"
                );
                report.add_violation("group message shown or reported", detail);
            }
            _ => report.summary.add_count("group deliveries reported as failed or unknown", 1),
        }
    }

    fn check_guest(&self, index: usize, message: &GroupMessage, report: &mut Report) {
        let history = self.history;
        let is_earlier = history
            .groups
            .addition_issued_at
            .is_none_or(|added_at| message.saved_at.is_some_and(|time| time < added_at));
        let guest = history.accounts[GUEST_ACCOUNT].id;
        let is_removal = |kind: &EntryKind| {
            matches!(kind, EntryKind::GroupChanged { changes, .. }
                if changes.iter().any(|change| (change.account, change.kind) == (guest, GroupChangeKind::Removed)))
        };
        let mut entries = history.runs[message.run_index].entries.iter();
        let is_later =
            entries.any(|(time, entry)| *time < message.issued_at && is_removal(&entry.kind));
        report.summary.add_count(
            "group messages saved after a removal",
            usize::from(is_later && message.saved_at.is_some()),
        );
        let has_delivery =
            history.devices.iter().flat_map(|device| &device.final_state).any(|state| {
                state.groups.outcomes.iter().any(|outcome| (outcome.0, outcome.1) == (index, guest))
            });
        if (is_earlier || is_later)
            && (has_delivery || self.has_shown_group_message(GUEST_ACCOUNT, index))
        {
            let rule = if is_earlier {
                "new member reads nothing earlier"
            } else {
                "removed member reads nothing"
            };
            report.add_violation(rule, format!("the guest has got group message {index}"));
        }
    }

    fn check_steady_group_message(
        &self,
        index: usize,
        message: &GroupMessage,
        report: &mut Report,
    ) {
        let (history, sender_index) = (self.history, self.get_group_sender(message));

        // A device that has lost the group learns it from another account's message in the round before.
        let had_source = history.groups.messages.iter().any(|other| {
            (other.group_index, other.phase) == (COMMON_GROUP, Phase::Repair)
                && other.saved_at.is_some()
                && self.get_group_sender(other) != sender_index
        });
        let device_index = history.runs[message.run_index].device_index;
        if message.saved_at.is_none() {
            if had_source && !self.is_reinstated(device_index) {
                let detail = format!("device {device_index} cannot send group message {index}");
                report.add_violation("group service resumes", detail);
            }
            return;
        }
        for account_index in (0..history.accounts.len()).filter(|other| *other != sender_index) {
            for (device_index, state) in self.iter_active_devices(account_index) {
                if !self.is_reinstated(device_index)
                    && !state.entries.iter().any(|entry| is_group_message(entry, index))
                {
                    report.add_violation(
                        "group service resumes",
                        format!("device {device_index} does not show group message {index}"),
                    );
                }
            }
        }
    }

    /// The devices that could write to the group in the last round have the same members.
    fn check_guest_group_converges(&self, report: &mut Report) {
        let history = self.history;
        let mut views = BTreeSet::new();
        for message in &history.groups.messages {
            let device_index = history.runs[message.run_index].device_index;
            if let (GUEST_GROUP, Phase::Steady, Some(_), Some(state), false) = (
                message.group_index,
                message.phase,
                message.saved_at,
                &history.devices[device_index].final_state,
                self.is_reinstated(device_index),
            ) {
                views.extend(
                    state
                        .groups
                        .members
                        .iter()
                        .filter(|(id, _)| *id == history.groups.ids[GUEST_GROUP]),
                );
            }
        }
        if views.len() > 1 {
            report.add_violation(
                "group converges",
                format!("the devices have the members {views:?}"),
            );
        }
    }

    fn get_group_sender(&self, message: &GroupMessage) -> usize {
        self.history.devices[self.history.runs[message.run_index].device_index].account_index
    }

    fn has_shown_group_message(&self, account_index: usize, index: usize) -> bool {
        self.iter_observations(account_index)
            .any(|observation| is_group_message(observation.entry, index))
    }
}

fn is_group_message(entry: &Entry, index: usize) -> bool {
    matches!(&entry.kind, EntryKind::Message { content, .. } if parse_group_content(content) == Some(index))
}
