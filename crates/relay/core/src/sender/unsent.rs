//! The messages that a loaded flow transmits next, which saves reading their rows.

use std::collections::VecDeque;

use super::outbox::{OutboxEntry, OutboxMessage};

/// A prefix of the flow's unresolved messages that are not in flight.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct UnsentMessages {
    messages: VecDeque<UnsentMessage>,
    byte_count: usize,
    /// The flow's `pending_count` as far as this queue knows. Only a submit raises the stored count,
    /// so that is lower exactly if a message that may be in this queue has been resolved.
    pending_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct UnsentMessage {
    pub envelope: OutboxMessage,
    /// That of its key record, unless the message was read from the outbox.
    pub digest: Option<[u8; 12]>,
}

impl UnsentMessage {
    pub fn to_entry(&self) -> OutboxEntry {
        OutboxEntry { digest: self.digest, ..(&self.envelope).into() }
    }

    fn count_bytes(&self) -> usize {
        // The capacity of a queue is up to twice its length.
        2 * size_of::<Self>() + self.envelope.byte_count()
    }
}

impl UnsentMessages {
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn iter_envelopes(&self) -> impl ExactSizeIterator<Item = &OutboxMessage> {
        self.messages.iter().map(|message| &message.envelope)
    }

    /// Drops the messages unless the flow still has `pending_count` unresolved ones.
    pub fn validate(&mut self, pending_count: u64) {
        if self.pending_count != pending_count {
            *self = Self { pending_count, ..Self::default() };
        }
    }

    /// Keeps the `message` that has raised the flow's count to `pending_count`, if each earlier one
    /// is in this queue or among the `in_flight_count`.
    pub fn record_submit(
        &mut self,
        message: UnsentMessage,
        pending_count: u64,
        in_flight_count: usize,
    ) {
        self.validate(pending_count - 1);
        if (in_flight_count + self.messages.len()) as u64 == self.pending_count {
            self.push_message(message);
        }
        self.pending_count = pending_count;
    }

    /// Records that a message in flight has been resolved.
    pub fn record_verdict(&mut self) {
        self.pending_count = self.pending_count.wrapping_sub(1);
    }

    pub fn push_message(&mut self, message: UnsentMessage) {
        if self.messages.capacity() == 0 {
            self.messages.reserve_exact(1);
        }
        self.byte_count += message.count_bytes();
        self.messages.push_back(message);
    }

    pub fn pop_message(&mut self) -> Option<UnsentMessage> {
        let message = self.messages.pop_front()?;
        self.byte_count -= message.count_bytes();
        if self.messages.is_empty() {
            self.clear();
        }
        Some(message)
    }

    pub fn clear(&mut self) {
        (self.messages, self.byte_count) = (VecDeque::new(), 0);
    }
}
