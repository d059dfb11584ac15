//! The bytes that the copies of one submit share. They are stored once, until the last copy is resolved.
//!
//! Only the sender's home has these rows: a `Deliver` and a move carry whole envelopes.

use vireo_protocol::{Envelope, MessageKey, SharedBody};
use vireo_state::ReadError;

use super::outbox::OutboxMessage;
use crate::Result;
use crate::account::AccountTransaction;
use crate::store::OutboxRow;

impl AccountTransaction<'_> {
    /// `key` is that of the first of the `copy_count` copies that one submit has saved, so it is new.
    pub(super) fn insert_shared_body(
        &mut self,
        key: MessageKey,
        body: &SharedBody,
        copy_count: u32,
    ) {
        #[cfg(feature = "mutants")]
        let copy_count = copy_count
            - u32::from(crate::Mutant::DeleteSharedBodyEarly.is_enabled(&self.transaction));
        self.transaction.insert_row(&self.storage.shared_body_key(key), body);
        self.transaction.insert_row(&self.storage.copy_count_key(key), &copy_count);
    }

    /// Records that a copy of the body `key` is resolved.
    pub(super) fn release_shared_body(&mut self, key: MessageKey) -> Result {
        let count_key = self.storage.copy_count_key(key);
        match self.transaction.read_row(&count_key)? {
            Some(copy_count @ 2..) => self.transaction.write_row(&count_key, &(copy_count - 1)),
            Some(_) => {
                self.transaction.delete_row(&count_key);
                self.transaction.delete_row(&self.storage.shared_body_key(key));
            }
            None => {}
        }
        Ok(())
    }

    /// Returns the message of `row` with its whole ciphertext.
    pub fn expand_outbox_row(&mut self, row: OutboxRow) -> Result<OutboxMessage> {
        let (tag, body_key) = (row.get_tag(), row.get_body_reference().map(|body| body.key));
        let mut envelope: Envelope = row.stored_envelope;
        if let Some(key) = body_key {
            let body = self.transaction.read_row(&self.storage.shared_body_key(key))?;
            let body = body.ok_or_else(|| {
                ReadError::Damaged(format!("{:?} lacks the shared body {key}", self.storage))
            })?;
            envelope.message.ciphertext = body.join_part(&envelope.message.ciphertext);
        }
        Ok(OutboxMessage { envelope, tag, body_key })
    }
}
