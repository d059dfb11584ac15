//! Each device's timeline: no gap, no duplicate, no invented or changed entry.

use std::collections::{BTreeMap, BTreeSet};

use vireo_client::{Cursor, Entry, EntryKind};

use super::revisions::is_same_or_erased;
use super::{Checker, Report, verify_shown_message};
use crate::groups::parse_group_content;
use crate::revisions::parse_version;

impl Checker<'_> {
    pub(super) fn check_timelines(&self, report: &mut Report) {
        for run in &self.history.runs {
            let (device_index, entries) =
                (run.device_index, run.entries.iter().map(|(_, entry)| entry));
            self.check_entries(device_index, entries.clone(), report);
            let device = &self.history.devices[device_index];
            if let Some(state) = &device.final_state
                && run.restore_count == device.lost_periods.len()
                && let Some(entry) = entries.into_iter().find(|entry| {
                    !state.entries.iter().any(|current| is_same_or_erased(entry, current))
                })
            {
                report.add_violation(
                    "stable history",
                    format!("device {device_index} has lost or changed {:?}", entry.cursor),
                );
            }
        }
        for account_index in 0..self.history.accounts.len() {
            for (device_index, state) in self.iter_active_devices(account_index) {
                self.check_entries(device_index, state.entries.iter(), report);
                check_repairs_end(device_index, &state.entries, report);
                self.check_device_changes(device_index, &state.entries, report);
            }
        }
    }

    fn check_entries<'a>(
        &self,
        device_index: usize,
        entries: impl Iterator<Item = &'a Entry>,
        report: &mut Report,
    ) {
        let (mut shown, mut previous) = (BTreeSet::new(), None::<&Entry>);
        // An added device starts within its first incarnation, and within the archives before it.
        let is_added = device_index >= self.history.accounts.len();
        let first_incarnation = self.history.devices[device_index].first_incarnation;
        for entry in entries {
            let cursor = entry.cursor;
            let last = previous.replace(entry).map(|last| last.cursor);
            let is_first_of_incarnation =
                last.is_none_or(|last| last.incarnation < cursor.incarnation);
            let is_consecutive = match (&entry.kind, last) {
                _ if is_first_of_incarnation
                    && is_added
                    && cursor.incarnation <= first_incarnation =>
                {
                    true
                }
                // The home hides from an added device what others had read.
                (EntryKind::Dropped { first_position }, _) => {
                    is_added && is_first_of_incarnation && *first_position == 1
                }
                (_, Some(last)) if !is_first_of_incarnation => {
                    cursor == Cursor { position: last.position + 1, ..last }
                }
                _ => cursor.position == 1,
            };
            if !is_consecutive {
                report.add_violation(
                    "gapless positions",
                    format!("device {device_index} has a gap before {cursor:?}"),
                );
            }
            let EntryKind::Message { sender, device, key, ref content, .. } = entry.kind else {
                continue;
            };
            if parse_version(content).is_some() || parse_group_content(content).is_some() {
                continue;
            }
            let history = self.history;
            let index = verify_shown_message(entry).filter(|index| {
                history.messages.get(*index).is_some_and(|message| {
                    let source = &history.devices[message.device_index];
                    (history.accounts[source.account_index].id, source.id) == (sender, Some(device))
                        && message.recipient_index == history.devices[device_index].account_index
                        && self.message_indexes.get(&key).is_none_or(|keyed| keyed == index)
                })
            });
            match index {
                None => report.add_violation(
                    "authentic content",
                    format!("device {device_index} shows at {cursor:?} what was not sent to it"),
                ),
                Some(index) if !shown.insert(index) => report.add_violation(
                    "shown once",
                    format!("device {device_index} shows message {index} again at {cursor:?}"),
                ),
                Some(_) => {}
            }
        }
    }

    /// A device learns of each active device that came after it, and of the removal of any that it
    /// has learned of.
    fn check_device_changes(&self, device_index: usize, entries: &[Entry], report: &mut Report) {
        let mut is_announced = BTreeMap::new();
        for entry in entries {
            match &entry.kind {
                EntryKind::DeviceLinked { device } => _ = is_announced.insert(*device, true),
                EntryKind::DevicesChanged { added, removed } => {
                    is_announced.extend(added.iter().map(|id| (*id, true)));
                    is_announced.extend(removed.iter().map(|id| (*id, false)));
                }
                _ => {}
            }
        }
        let own = &self.history.devices[device_index];
        for (index, other) in self.history.devices.iter().enumerate() {
            let Some(id) = other.id.filter(|_| other.account_index == own.account_index) else {
                continue;
            };
            let is_active = other.final_state.is_some();
            let is_entry_due = is_active && Some(other.created_at) > own.ready_at;
            if is_announced.get(&id).map_or(is_entry_due, |announced| *announced != is_active) {
                report.add_violation(
                    "device changes",
                    format!(
                        "device {device_index} has no entry for the last change of device {index}"
                    ),
                );
            }
        }
    }
}

/// The content or a failure follows each unreadable entry, under the same key.
fn check_repairs_end(device_index: usize, entries: &[Entry], report: &mut Report) {
    for entry in entries {
        let EntryKind::Unreadable { key: unreadable_key, .. } = entry.kind else { continue };
        let result = entries.iter().find_map(|entry| match entry.kind {
            EntryKind::Message { key, .. }
            | EntryKind::Edited { key, .. }
            | EntryKind::Erased { key, .. }
            | EntryKind::Deleted { key: Some(key), .. }
                if key == unreadable_key =>
            {
                Some("repairs completed".to_owned())
            }
            EntryKind::RepairFailed { key, reason, .. } if key == unreadable_key => {
                Some(format!("repairs failed: {reason:?}"))
            }
            _ => None,
        });
        match result {
            Some(name) => report.summary.add_count(name, 1),
            None => report.add_violation(
                "repair ends",
                format!(
                    "device {device_index} has no result for the unreadable {:?}",
                    entry.cursor
                ),
            ),
        }
    }
}
