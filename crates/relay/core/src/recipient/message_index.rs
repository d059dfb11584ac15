//! The index of a timeline's messages by flow and key. A row is deleted with its entry.
//!
//! No device signs `previous_key`, so a former home that is still believed can omit it and skip a
//! message. `delivered_through` then passes that key, and only this index shows that it is missing.

use vireo_protocol::{Envelope, MessageKey};
use vireo_state::ScanLimit;

use super::IncomingFlow;
use crate::Result;
use crate::damage::ignore_damage;
use crate::store::{IndexedMessage, Page};

impl IncomingFlow<'_, '_> {
    /// Indexes the message that was just appended. Call it before `delivered_through` is raised.
    pub(super) fn index_message(&mut self, envelope: &Envelope) {
        let row_key = self.account.storage.message_index_key(self.id, envelope.message.key);
        let row = IndexedMessage {
            previous_key: self.record.delivered_through,
            position: self.account.header.last_position,
            byte_count: envelope.byte_count() as u32,
        };
        self.account.transaction.write_row(&row_key, &row);
    }

    /// Returns whether the row of a later message proves that `key` was not appended.
    pub(super) fn is_key_skipped(&mut self, key: MessageKey) -> Result<bool> {
        #[cfg(feature = "mutants")]
        if crate::Mutant::NoSkippedKeyCheck.is_enabled(&self.account.transaction) {
            return Ok(false);
        }
        if key >= self.record.delivered_through {
            return Ok(false);
        }
        let [after, through] = [key, self.record.delivered_through]
            .map(|key| self.account.storage.message_index_key(self.id, key));
        let page =
            self.account.transaction.scan_range(after, through, ScanLimit::from_row_count(1));
        let rows = ignore_damage(page.and_then(Page::decode_rows))?.unwrap_or_default();
        Ok(rows.first().is_some_and(|(_, next)| next.previous_key < key))
    }
}
