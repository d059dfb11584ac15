//! Shows that the checker can fail, by corrupting the correct history of a real run.

use std::time::Duration;

use vireo_client::{
    AccountId, Cursor, Entry, EntryKind, ExpiryReason, GroupChange, GroupChangeKind, RepairFailure,
    SentStatus,
};

use super::{check_history, get_shown_message};
use crate::envelopes::StoredEnvelope;
use crate::groups::{COMMON_GROUP, GUEST_ACCOUNT, GUEST_GROUP, GroupMessage, parse_group_content};
use crate::history::{DeviceRecord, History, Phase, Run};

/// Asserts that each corruption of the history's last message violates its rule.
pub fn assert_corruptions_are_detected(history: &History) {
    for (expected, corrupt) in CORRUPTIONS {
        let index = history.messages.len() - 1;
        let account_index = history.messages[index].recipient_index;
        let mut devices = history.devices.iter();
        let reader_index = devices.position(|device| {
            device.account_index == account_index && device.final_state.is_some()
        });
        let mut target = Target {
            history: history.clone(),
            index,
            account_index,
            reader_index: reader_index.unwrap(),
        };
        corrupt(&mut target);
        let (_, violations) = check_history(&target.history);
        assert!(
            violations.iter().any(|violation| violation.rule == *expected),
            "expected a violation of {expected:?}, got {violations:?}"
        );
    }
}

type Corruption = (&'static str, fn(&mut Target));

const CORRUPTIONS: &[Corruption] = &[
    ("shown or reported", |target| target.replace_entries(&EntryKind::Control)),
    ("every device", |target| target.get_entry().kind = EntryKind::Control),
    ("service resumes", |target| target.get_entry().kind = EntryKind::Control),
    ("stable history", |target| target.get_entry().appended_at.0 += 1),
    ("gapless positions", |target| {
        target.append_entry(target.reader_index, EntryKind::Control);
        target.get_entries(target.reader_index).last_mut().unwrap().cursor.position += 1;
    }),
    ("shown once", |target| {
        let kind = target.get_entry().kind.clone();
        target.append_entry(target.reader_index, kind);
    }),
    ("authentic content", |target| {
        let EntryKind::Message { content, .. } = &mut target.get_entry().kind else {
            unreachable!()
        };
        *content = vec![0; content.len()].into();
    }),
    ("repair ends", |target| _ = target.make_unreadable()),
    ("no further repair", |target| _ = target.add_repair()),
    ("no history", |target| {
        let cursor = target.add_repair();
        let reader = &mut target.history.devices[target.reader_index];
        reader.acknowledgements.push((Duration::ZERO, cursor));
        reader.created_at = Duration::from_hours(1);
        // The restore of a backup that was made after the message was saved is no exemption.
        let sender_index = target.get_sender_index();
        let lost_period = Duration::from_hours(2)..Duration::from_hours(3);
        target.history.devices[sender_index].lost_periods.push(lost_period);
    }),
    // A linked device does not inherit a repair that ended before the link.
    ("no history", |target| {
        let cursor = target.add_repair();
        let entries = target.get_entries(target.reader_index).iter();
        let entries = entries.map(|entry| (Duration::ZERO, entry.clone())).collect();
        let History { devices, runs, .. } = &mut target.history;
        let device_index = devices.len();
        runs.push(Run { device_index, started_at: Duration::ZERO, restore_count: 0, entries });
        devices.push(DeviceRecord {
            account_index: target.account_index,
            acknowledgements: vec![(Duration::ZERO, cursor)],
            ..DeviceRecord::default()
        });
        devices[target.reader_index].is_linked = true;
        devices[target.reader_index].created_at = Duration::from_hours(1);
    }),
    ("failure has a cause", |target| {
        let (recipient, key) =
            (target.history.accounts[target.account_index].id, target.get_envelope().key);
        target.history.messages[target.index].phase = Phase::Faults;
        target.append_entry(
            target.get_sender_index(),
            EntryKind::Expired { recipient, key, reason: ExpiryReason::Deadline },
        );
    }),
    // A recovery that ended before the sending device was added explains no failure.
    ("failure has a cause", |target| {
        let (recipient, key) =
            (target.history.accounts[target.account_index].id, target.get_envelope().key);
        let (sender_index, history) = (target.get_sender_index(), &mut target.history);
        history.messages[target.index].phase = Phase::Faults;
        history.devices[sender_index].first_incarnation = 2;
        history.accounts[history.devices[sender_index].account_index].incarnation = 2;
        history.accounts[target.account_index].incarnation = 1;
        target.append_entry(sender_index, EntryKind::Unknown { recipient, key });
    }),
    // No device has shown the message that is said to be read.
    ("failure has a cause", |target| {
        let EntryKind::Message { sender, key, .. } = target.get_entry().kind else {
            unreachable!()
        };
        let (recipient, reason) =
            (target.history.accounts[target.account_index].id, RepairFailure::AlreadyRead);
        target.replace_entries(&EntryKind::RepairFailed { sender, recipient, key, reason });
    }),
    ("both sides", |target| {
        let (recipient, key) =
            (target.history.accounts[target.account_index].id, target.get_envelope().key);
        let EntryKind::Message { sender, .. } = target.make_unreadable() else { unreachable!() };
        target.append_entry(
            target.reader_index,
            EntryKind::RepairFailed { sender, recipient, key, reason: RepairFailure::NotStored },
        );
        let sender_index = target.get_sender_index();
        target.history.messages[target.index].phase = Phase::Faults;
        target.history.devices[sender_index].lost_periods.push(Duration::ZERO..Duration::MAX);
    }),
    ("whole conversation", |target| {
        let sender_index = target.get_sender_index();
        target.history.devices[sender_index].final_state.as_mut().unwrap().sent.clear();
    }),
    ("revocation", |target| {
        target.history.devices[target.reader_index].revoked_at = Some(Duration::ZERO)
    }),
    ("revocation", |target| target.history.devices[target.reader_index].final_state = None),
    ("device changes", |target| {
        let removed = vec![target.history.devices[target.reader_index].id.unwrap()];
        target.append_entry(
            target.reader_index,
            EntryKind::DevicesChanged { added: Vec::new(), removed },
        );
    }),
    ("no deleted plaintext", |target| {
        let state = target.history.devices[target.reader_index].final_state.as_mut().unwrap();
        state.plaintexts.extend(0..target.history.revised_messages.len());
    }),
    ("last edit", |target| {
        target.history.revised_messages.iter_mut().for_each(|message| message.last_version += 1)
    }),
    ("deletion succeeds", |target| {
        target
            .history
            .revised_messages
            .iter_mut()
            .for_each(|message| message.is_deletion_issued = true)
    }),
    ("revision has a cause", |target| {
        target
            .history
            .revised_messages
            .iter_mut()
            .for_each(|message| message.is_deletion_issued = false)
    }),
    ("message key reuse", |target| target.copy_envelope().digest.0[0] ^= 1),
    ("ratchet key reuse", |target| {
        let envelope = target.copy_envelope();
        envelope.digest.0[0] ^= 1;
        envelope.key.0[15] ^= 1;
    }),
    ("group message shown once", |target| {
        let (reader_index, entry) = target.find_group_entry();
        let kind = entry.kind.clone();
        target.append_entry(reader_index, kind);
    }),
    ("authentic group message", |target| {
        let EntryKind::Message { group, .. } = &mut target.find_group_entry().1.kind else {
            unreachable!()
        };
        *group = None;
    }),
    ("group service resumes", |target| target.find_group_entry().1.kind = EntryKind::Control),
    ("group message shown or reported", |target| target.add_group_delivery(COMMON_GROUP)),
    ("new member reads nothing earlier", |target| {
        target.add_group_delivery(GUEST_GROUP);
        target.history.groups.addition_issued_at = Some(Duration::MAX);
    }),
    ("removed member reads nothing", |target| {
        target.add_group_delivery(GUEST_GROUP);
        let History { groups, accounts, runs, .. } = &mut target.history;
        groups.addition_issued_at = Some(Duration::ZERO);
        let account = accounts[GUEST_ACCOUNT].id;
        let changes =
            vec![GroupChange { author: account, account, kind: GroupChangeKind::Removed }];
        let (time, entry) = &mut runs[groups.messages.last().unwrap().run_index].entries[0];
        (*time, entry.kind) =
            (Duration::ZERO, EntryKind::GroupChanged { group: groups.ids[GUEST_GROUP], changes });
    }),
    ("group converges", |target| {
        let History { groups, runs, devices, .. } = &mut target.history;
        let message = groups.messages.last_mut().unwrap();
        message.saved_at = Some(Duration::ZERO);
        let device = &mut devices[runs[message.run_index].device_index];
        device.revocation_requested_at = None;
        let members = &mut device.final_state.as_mut().unwrap().groups.members;
        members
            .extend([0, 1].map(|count| (groups.ids[GUEST_GROUP], vec![AccountId([0; 32]); count])));
    }),
];

/// A history, one of its messages, and an active device of the recipient.
struct Target {
    history: History,
    index: usize,
    account_index: usize,
    reader_index: usize,
}

impl Target {
    fn get_sender_index(&self) -> usize {
        self.history.messages[self.index].device_index
    }

    fn get_entries(&mut self, device_index: usize) -> &mut Vec<Entry> {
        &mut self.history.devices[device_index].final_state.as_mut().unwrap().entries
    }

    fn get_entry(&mut self) -> &mut Entry {
        let index = self.index;
        self.get_entries(self.reader_index)
            .iter_mut()
            .find(|entry| get_shown_message(entry) == Some(index))
            .unwrap()
    }

    fn get_envelope(&self) -> &StoredEnvelope {
        self.history.accounts[self.account_index]
            .envelopes
            .iter()
            .find(|envelope| envelope.message_index == Some(self.index))
            .unwrap()
    }

    fn copy_envelope(&mut self) -> &mut StoredEnvelope {
        let envelope = self.get_envelope().clone();
        let envelopes = &mut self.history.accounts[self.account_index].envelopes;
        envelopes.push(envelope);
        envelopes.last_mut().unwrap()
    }

    fn append_entry(&mut self, device_index: usize, kind: EntryKind) -> Cursor {
        let entries = self.get_entries(device_index);
        let mut entry = Entry { kind, ..entries.last().unwrap().clone() };
        entry.cursor.position += 1;
        entries.push(entry.clone());
        entry.cursor
    }

    /// Returns a device and its entry for a message of the last round to the common group.
    fn find_group_entry(&mut self) -> (usize, &mut Entry) {
        let History { groups, devices, .. } = &mut self.history;
        let is_steady = |entry: &&mut Entry| {
            let EntryKind::Message { content, .. } = &entry.kind else { return false };
            parse_group_content(content).map(|index| &groups.messages[index]).is_some_and(
                |message| (message.group_index, message.phase) == (COMMON_GROUP, Phase::Steady),
            )
        };
        let mut devices = devices
            .iter_mut()
            .enumerate()
            .filter(|(_, device)| device.revocation_requested_at.is_none());
        let entry = devices.find_map(|(index, device)| {
            Some((index, device.final_state.as_mut()?.entries.iter_mut().find(is_steady)?))
        });
        entry.unwrap()
    }

    /// Adds a saved message that is delivered to the guest, and that no device shows.
    fn add_group_delivery(&mut self, group_index: usize) {
        let History { groups, accounts, runs, devices, .. } = &mut self.history;
        let message = groups.messages.last().unwrap().clone();
        let state = devices[runs[message.run_index].device_index].final_state.as_mut().unwrap();
        state.groups.outcomes.push((
            groups.messages.len(),
            accounts[GUEST_ACCOUNT].id,
            SentStatus::Delivered,
        ));
        groups.messages.push(GroupMessage {
            group_index,
            saved_at: Some(Duration::ZERO),
            ..message
        });
    }

    /// Replaces the message on every device.
    fn replace_entries(&mut self, kind: &EntryKind) {
        let streamed =
            self.history.runs.iter_mut().flat_map(|run| &mut run.entries).map(|(_, entry)| entry);
        let stored = self
            .history
            .devices
            .iter_mut()
            .flat_map(|device| &mut device.final_state)
            .flat_map(|state| &mut state.entries);
        for entry in
            streamed.chain(stored).filter(|entry| get_shown_message(entry) == Some(self.index))
        {
            entry.kind = kind.clone();
        }
    }

    /// Returns the replaced entry.
    fn make_unreadable(&mut self) -> EntryKind {
        let kind = &mut self.get_entry().kind;
        let EntryKind::Message { sender, key, .. } = *kind else { unreachable!() };
        std::mem::replace(
            kind,
            EntryKind::Unreadable { claimed_sender: sender, key, reason: String::new() },
        )
    }

    /// Makes the reader show the message only after a resend, whose cursor it returns.
    fn add_repair(&mut self) -> Cursor {
        let kind = self.make_unreadable();
        let cursor = self.append_entry(self.reader_index, kind);
        self.copy_envelope().cursor = cursor;
        cursor
    }
}
