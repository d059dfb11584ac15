//! Makes the home save a sent copy before the messages that follow it. No I/O.

use std::collections::{BTreeMap, VecDeque};

use vireo_protocol::{FlowId, MessageKey};

pub(super) struct CopyBarriers<T> {
    /// The submissions that must not overtake a copy in the fair queue, and whether each is a copy.
    held: VecDeque<(bool, T)>,
    /// Whether a released copy has yet to enter the window.
    is_copy_waiting: bool,
    /// The keys of the copies in the window, by sequence number.
    copy_keys: BTreeMap<u64, MessageKey>,
}

/// When a submit may be transmitted.
pub(super) enum Dependency {
    /// Now, with this `after`.
    After(Option<MessageKey>),
    /// After an answer, because `after` cannot name both a copy and the flow's previous message.
    Answer,
}

impl<T> Default for CopyBarriers<T> {
    fn default() -> Self {
        Self { held: VecDeque::new(), is_copy_waiting: false, copy_keys: BTreeMap::new() }
    }
}

impl<T> CopyBarriers<T> {
    pub fn held_count(&self) -> usize {
        self.held.len()
    }

    pub fn hold_item(&mut self, is_copy: bool, item: T) {
        self.held.push_back((is_copy, item));
    }

    /// Returns the next item, if it `is_due` and every earlier copy is in the window.
    pub fn release_item(&mut self, is_due: impl FnOnce(&T) -> bool) -> Option<T> {
        let (is_copy, item) =
            self.held.pop_front_if(|(_, item)| !self.is_copy_waiting && is_due(item))?;
        self.is_copy_waiting = is_copy;
        Some(item)
    }

    pub fn into_held_items(self) -> impl Iterator<Item = T> {
        self.held.into_iter().map(|(_, item)| item)
    }

    /// Records that the released copy has entered the window.
    pub fn start_copy(&mut self, sequence: u64, key: MessageKey) {
        self.is_copy_waiting = false;
        self.copy_keys.insert(sequence, key);
    }

    /// Records the final result of the submit with `sequence`, if that is a copy.
    pub fn finish_copy(&mut self, sequence: u64) {
        self.copy_keys.remove(&sequence);
    }

    /// `previous_key` is the flow's last message that is transmitted and not known to be saved.
    pub fn find_dependency(
        &self,
        sequence: u64,
        flow: FlowId,
        key: MessageKey,
        previous_key: Option<MessageKey>,
    ) -> Dependency {
        let mut copy_keys = self.copy_keys.range(..sequence).map(|(_, key)| *key);
        let copy_key = copy_keys.rfind(|copy_key| *copy_key < key);
        // The copies are in the flow to the own account. A message above a copy depends on it.
        if flow.recipient == flow.sender || previous_key > copy_key {
            Dependency::After(previous_key)
        } else if previous_key.is_none() {
            Dependency::After(copy_key)
        } else {
            Dependency::Answer
        }
    }
}
