//! One flow's unresolved messages on disk, and the one path that resolves them.

use vireo_protocol::{Envelope, Event, FlowId, MessageKey, MessageStatus, Tag};
use vireo_state::ScanLimit;

use crate::account::AccountTransaction;
use crate::damage::ignore_damage;
use crate::store::{KeyRecord, OutboxId, OutboxRow, OutgoingFlow, WORK_LIMIT, decode_row};
use crate::{Output, Result, Rule};

/// A flow of an active sender, loaded for one handler.
pub(crate) struct Outbox<'o, 'a> {
    pub account: &'o mut AccountTransaction<'a>,
    pub id: OutboxId,
    pub flow: OutgoingFlow,
}

/// What resolving a message needs to know about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct OutboxEntry {
    pub key: MessageKey,
    pub byte_count: u32,
    /// That of its key record, if it is known.
    pub digest: Option<[u8; 12]>,
    pub body_key: Option<MessageKey>,
}

impl From<&OutboxRow> for OutboxEntry {
    fn from(row: &OutboxRow) -> Self {
        let body = row.get_body_reference();
        let byte_count =
            row.stored_envelope.byte_count() as u32 + body.map_or(0, |body| body.byte_count);
        Self { key: row.key(), byte_count, digest: None, body_key: body.map(|body| body.key) }
    }
}

/// An unresolved message with its whole ciphertext.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct OutboxMessage {
    pub envelope: Envelope,
    /// For the recipient's home.
    pub tag: Option<Tag>,
    /// That of the shared body, if its row has one.
    pub body_key: Option<MessageKey>,
}

impl std::ops::Deref for OutboxMessage {
    type Target = Envelope;

    fn deref(&self) -> &Envelope {
        &self.envelope
    }
}

impl From<&OutboxMessage> for OutboxEntry {
    fn from(message: &OutboxMessage) -> Self {
        let OutboxMessage { ref envelope, body_key, .. } = *message;
        let byte_count = envelope.byte_count() as u32;
        Self { key: envelope.message.key, byte_count, digest: None, body_key }
    }
}

impl<'o, 'a> Outbox<'o, 'a> {
    pub fn open(account: &'o mut AccountTransaction<'a>, flow: FlowId) -> Result<Self> {
        let id = OutboxId { storage: account.storage, flow };
        let flow = account.transaction.read_or_default(&id.flow_key())?;
        Ok(Self { account, id, flow })
    }

    /// Reads the unresolved message `key`.
    pub fn read_message(&mut self, key: MessageKey) -> Result<Option<OutboxMessage>> {
        let row = self.account.transaction.read_row(&self.id.outbox_key(key))?;
        row.map(|row| self.account.expand_outbox_row(row)).transpose()
    }

    /// Reads the unresolved messages above `after` and at most `through`, in key order.
    pub fn read_messages(
        &mut self,
        after: MessageKey,
        through: MessageKey,
        limit: ScanLimit,
    ) -> Result<Vec<OutboxMessage>> {
        let rows = self.read_rows(after, through, limit)?;
        rows.into_iter().map(|row| self.account.expand_outbox_row(row)).collect()
    }

    /// Like [`Self::read_messages`], without their shared bodies.
    pub fn read_rows(
        &mut self,
        after: MessageKey,
        through: MessageKey,
        limit: ScanLimit,
    ) -> Result<Vec<OutboxRow>> {
        let (after, row_count) = (after.max(self.flow.resolved_through), self.flow.pending_count);
        if row_count == 0 || after >= through.min(self.flow.last_key) {
            return Ok(Vec::new());
        }
        let transaction = &mut self.account.transaction;
        let (after, through) = (self.id.outbox_key(after), self.id.outbox_key(through));
        let page = match ignore_damage(transaction.scan_range(after, through, limit))? {
            Some(page) => page,
            None => {
                transaction.scan_counted_rows(&self.id.outbox_prefix(), row_count, &after, limit)?
            }
        };
        let rows = page.rows.iter().take_while(|(key, _)| key[..] <= through[..]);
        rows.map(|(_, value)| decode_row(value)).collect()
    }

    /// Returns the lowest unresolved key above `after`.
    pub fn find_pending_key(&mut self, after: MessageKey) -> Result<Option<MessageKey>> {
        Ok(self
            .read_rows(after, MessageKey::MAX, ScanLimit::from_row_count(1))?
            .first()
            .map(OutboxRow::key))
    }

    /// Resolves a bounded number of the first messages above `after` and at most `through`. Returns
    /// their number.
    pub fn resolve_range(
        &mut self,
        after: MessageKey,
        through: MessageKey,
        get_status: impl Fn(MessageKey) -> MessageStatus,
    ) -> Result<usize> {
        let rows = self.read_rows(after, through, WORK_LIMIT)?;
        let attach_status = |row: &OutboxRow| (row.into(), get_status(row.key()));
        let verdicts: Vec<(OutboxEntry, MessageStatus)> = rows.iter().map(attach_status).collect();
        self.resolve_entries(&verdicts, after <= self.flow.resolved_through)?;
        Ok(verdicts.len())
    }

    /// Commits the final status of unresolved messages, which start the outbox if `is_prefix`.
    pub fn resolve_entries(
        &mut self,
        verdicts: &[(OutboxEntry, MessageStatus)],
        is_prefix: bool,
    ) -> Result {
        let Some((last_entry, _)) = verdicts.last() else { return Ok(()) };
        for &(entry, status) in verdicts {
            self.resolve_entry(entry, status)?;
        }
        let Self { account, id, flow } = self;
        flow.pending_count = flow.pending_count.saturating_sub(verdicts.len() as u64);
        let resolved_count = account.header.outbox_count.min(verdicts.len() as u64);
        account.header.outbox_count -= resolved_count;
        account.transaction.adjust_counters(account.id(), 0, -resolved_count.cast_signed())?;
        if is_prefix {
            flow.resolved_through = last_entry.key;
        }
        if flow.pending_count == 0 {
            account.transaction.delete_row(&id.queue_key(flow.peer()));
        }
        account.transaction.write_row(&id.flow_key(), flow);
        Ok(())
    }

    fn resolve_entry(&mut self, entry: OutboxEntry, status: MessageStatus) -> Result {
        let (flow, key) = (self.id.flow, entry.key);
        let record_key = self.id.storage.key_record_key(key);
        let record = match entry.digest.filter(|_| flow.sender != flow.recipient) {
            Some(digest) => Some(KeyRecord { digest, status, retain_until: None }),
            None => self.account.transaction.read_row(&record_key)?,
        };
        // A discarded sent copy already has its status and its report.
        let discarded_status = record
            .map(|record| record.status)
            .filter(|stored| flow.sender == flow.recipient && stored.is_resolved());
        let (is_discarded, status) =
            (discarded_status.is_some(), discarded_status.unwrap_or(status));
        if let Some(mut record) = record {
            record.status = status;
            record.retain_until = self.account.transaction.is_overdue(key).then(|| {
                self.account.transaction.runtime.now
                    + self.account.transaction.config.delivery_window
            });
            self.account.transaction.write_row(&record_key, &record);
        }
        self.account.transaction.delete_row(&self.id.outbox_key(key));
        entry.body_key.map_or(Ok(()), |key| self.account.release_shared_body(key))?;
        let header = &mut self.account.header;
        header.outbox_bytes = header.outbox_bytes.saturating_sub(entry.byte_count.into());
        self.account.transaction.outputs.push(Output::Resolved { flow, key, status });
        let (rule, report) = match status {
            MessageStatus::Expired(reason) => {
                (Rule::ResolvedExpired, Some(Event::Expired { flow, key, reason }))
            }
            MessageStatus::Unknown => (Rule::ResolvedUnknown, Some(Event::Unknown { flow, key })),
            _ => (Rule::ResolvedDelivered, None),
        };
        self.account.transaction.record_rule(rule);
        report.filter(|_| !is_discarded).map_or(Ok(()), |event| self.account.append_event(event))
    }
}
