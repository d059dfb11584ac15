//! Checks a history against the library's promises.

mod causes;
mod delivery;
mod groups;
mod revisions;
mod secrecy;
pub mod tests;
mod timelines;

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_client::{Entry, EntryKind, MessageKey};

use crate::envelopes::StoredEnvelope;
use crate::history::{FinalState, History, parse_content};

#[derive(Debug)]
pub struct Violation {
    pub rule: &'static str,
    pub detail: String,
}

/// Named counts.
#[derive(Default)]
pub struct Summary(pub BTreeMap<String, usize>);

impl Summary {
    pub fn add_count(&mut self, name: impl Into<String>, count: usize) {
        *self.0.entry(name.into()).or_default() += count;
    }

    pub fn add_summary(&mut self, other: Self) {
        other.0.into_iter().for_each(|(name, count)| self.add_count(name, count));
    }
}

pub const ACCEPTED: &str = "messages accepted";
pub const SHOWN: &str = "messages shown";

pub fn check_history(history: &History) -> (Summary, Vec<Violation>) {
    let mut message_indexes = history.message_indexes.clone();
    let envelopes = history.accounts.iter().flat_map(|account| &account.envelopes);
    message_indexes
        .extend(envelopes.filter_map(|envelope| Some((envelope.key, envelope.message_index?))));
    let checker = Checker { history, message_indexes };
    let mut report = Report::default();
    for error in &history.unexpected_errors {
        report.add_violation("unexpected error", error.clone());
    }
    checker.check_timelines(&mut report);
    checker.check_delivery(&mut report);
    checker.check_secrecy(&mut report);
    checker.check_revisions(&mut report);
    checker.check_groups(&mut report);
    (report.summary, report.violations)
}

#[derive(Default)]
struct Report {
    summary: Summary,
    violations: Vec<Violation>,
}

impl Report {
    fn add_violation(&mut self, rule: &'static str, detail: String) {
        self.violations.push(Violation { rule, detail });
    }
}

struct Checker<'a> {
    history: &'a History,
    message_indexes: BTreeMap<MessageKey, usize>,
}

/// An entry that a device has given to its application.
#[derive(Clone, Copy)]
struct Observation<'a> {
    device_index: usize,
    time: Duration,
    entry: &'a Entry,
}

impl<'a> Checker<'a> {
    /// Includes the entries that a restore has discarded since.
    fn iter_observations(
        &self,
        account_index: usize,
    ) -> impl Iterator<Item = Observation<'a>> + use<'a> {
        let history = self.history;
        let runs = history
            .runs
            .iter()
            .filter(move |run| history.devices[run.device_index].account_index == account_index);
        let streamed = runs.flat_map(|run| {
            run.entries.iter().map(|(time, entry)| Observation {
                device_index: run.device_index,
                time: *time,
                entry,
            })
        });
        let stored = self.iter_active_devices(account_index).flat_map(|(device_index, state)| {
            state.entries.iter().map(move |entry| Observation {
                device_index,
                time: Duration::MAX,
                entry,
            })
        });
        streamed.chain(stored)
    }

    fn iter_active_devices(
        &self,
        account_index: usize,
    ) -> impl Iterator<Item = (usize, &'a FinalState)> + use<'a> {
        let devices = self.history.devices.iter().enumerate();
        devices
            .filter(move |(_, device)| device.account_index == account_index)
            .filter_map(|(index, device)| Some((index, device.final_state.as_ref()?)))
    }

    /// Returns the message's first envelope and those of its resends, in timeline order.
    fn list_envelopes(&self, message_index: usize) -> Vec<&'a StoredEnvelope> {
        let account = &self.history.accounts[self.history.messages[message_index].recipient_index];
        account
            .envelopes
            .iter()
            .filter(|envelope| envelope.message_index == Some(message_index))
            .collect()
    }

    fn is_key_of(&self, key: MessageKey, message_index: usize) -> bool {
        self.message_indexes.get(&key) == Some(&message_index)
    }

    fn is_unreadable_entry(&self, entry: &Entry, message_index: usize) -> bool {
        matches!(entry.kind, EntryKind::Unreadable { key, .. } if self.is_key_of(key, message_index))
    }

    fn is_addressee(&self, envelope: &StoredEnvelope, device_index: usize) -> bool {
        envelope.addressees.iter().any(|(id, _)| Some(*id) == self.history.devices[device_index].id)
    }
}

fn get_shown_message(entry: &Entry) -> Option<usize> {
    let EntryKind::Message { content, .. } = &entry.kind else { return None };
    Some(crate::history::convert_length_to_index(content.len()))
}

/// Like [`get_shown_message`], and compares every byte.
fn verify_shown_message(entry: &Entry) -> Option<usize> {
    let EntryKind::Message { content, .. } = &entry.kind else { return None };
    parse_content(content)
}
