//! One flow's unresolved messages on disk, and the one path that resolves them.

use vireo_protocol::{Envelope, Event, MessageKey, MessageStatus};
use vireo_state::ScanLimit;

use crate::account::Account;
use crate::partition::Step;
use crate::store::{OutboxId, OutgoingFlow, WORK_LIMIT, decode_value};
use crate::{Output, Result, Rule};

/// A flow of an active sender, loaded for one handler.
pub(crate) struct Outbox<'a> {
    pub account: &'a mut Account,
    pub id: OutboxId,
    pub flow: OutgoingFlow,
}

/// What resolving a message needs to know about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct OutboxEntry {
    pub key: MessageKey,
    pub byte_count: u32,
}

impl From<&Envelope> for OutboxEntry {
    fn from(envelope: &Envelope) -> Self {
        Self { key: envelope.message.key, byte_count: envelope.byte_count() as u32 }
    }
}

impl Step<'_> {
    pub fn open_outbox<'a>(
        &mut self,
        account: &'a mut Account,
        flow: vireo_protocol::FlowId,
    ) -> Result<Outbox<'a>> {
        let id = OutboxId { storage: account.storage, flow };
        Ok(Outbox { account, id, flow: self.read_or_default(&id.flow_key())? })
    }

    /// Reads the unresolved messages above `after`, in key order.
    pub fn read_envelopes(
        &mut self,
        outbox: &Outbox<'_>,
        after: MessageKey,
        limit: ScanLimit,
    ) -> Result<Vec<Envelope>> {
        let after = outbox.id.outbox_key(after.max(outbox.flow.resolved_through));
        let page = self.scan_counted_rows(
            &outbox.id.outbox_prefix(),
            outbox.flow.pending_count,
            &after,
            limit,
        )?;
        page.rows.iter().map(|(_, value)| decode_value(value)).collect()
    }

    /// Returns the lowest unresolved key above `after`.
    pub fn find_pending_key(
        &mut self,
        outbox: &Outbox<'_>,
        after: MessageKey,
    ) -> Result<Option<MessageKey>> {
        Ok(self
            .read_envelopes(outbox, after, ScanLimit::from_row_count(1))?
            .first()
            .map(|envelope| envelope.message.key))
    }

    /// Resolves a bounded number of consecutive messages above `after`, for as long as
    /// `get_status` returns a status. Returns their number.
    pub fn resolve_range(
        &mut self,
        outbox: &mut Outbox<'_>,
        after: MessageKey,
        get_status: impl Fn(MessageKey) -> Option<MessageStatus>,
    ) -> Result<usize> {
        let envelopes = self.read_envelopes(outbox, after, WORK_LIMIT)?;
        let attach_status =
            |envelope: &Envelope| Some((envelope.into(), get_status(envelope.message.key)?));
        let verdicts: Vec<(OutboxEntry, MessageStatus)> =
            envelopes.iter().map_while(attach_status).collect();
        self.resolve_entries(outbox, &verdicts, after <= outbox.flow.resolved_through)?;
        Ok(verdicts.len())
    }

    /// Commits the final status of unresolved messages, which start the outbox if `is_prefix`.
    pub fn resolve_entries(
        &mut self,
        outbox: &mut Outbox<'_>,
        verdicts: &[(OutboxEntry, MessageStatus)],
        is_prefix: bool,
    ) -> Result {
        let Some((last_entry, _)) = verdicts.last() else { return Ok(()) };
        for &(entry, status) in verdicts {
            self.resolve_entry(outbox, entry, status)?;
        }
        let Outbox { account, id, flow } = outbox;
        flow.pending_count = flow.pending_count.saturating_sub(verdicts.len() as u64);
        let resolved_count = account.header.outbox_count.min(verdicts.len() as u64);
        account.header.outbox_count -= resolved_count;
        self.adjust_counters(account.id(), 0, -resolved_count.cast_signed())?;
        if is_prefix {
            flow.resolved_through = last_entry.key;
        }
        if flow.pending_count == 0 {
            self.delete_row(&id.queue_key(flow.peer()));
        }
        self.write_row(&id.flow_key(), flow);
        self.save_header(account);
        Ok(())
    }

    fn resolve_entry(
        &mut self,
        outbox: &mut Outbox<'_>,
        entry: OutboxEntry,
        status: MessageStatus,
    ) -> Result {
        let (flow, key) = (outbox.id.flow, entry.key);
        let record_key = outbox.id.storage.key_record_key(key);
        if let Some(mut record) = self.read_row(&record_key)? {
            record.status = status;
            record.retain_until =
                self.is_overdue(key).then(|| self.runtime.now + self.config.delivery_window);
            self.write_row(&record_key, &record);
        }
        self.delete_row(&outbox.id.outbox_key(key));
        let header = &mut outbox.account.header;
        header.outbox_bytes = header.outbox_bytes.saturating_sub(entry.byte_count.into());
        self.outputs.push(Output::Resolved { flow, key, status });
        let (rule, report) = match status {
            MessageStatus::Expired(reason) => {
                (Rule::ResolvedExpired, Some(Event::Expired { flow, key, reason }))
            }
            MessageStatus::Unknown => (Rule::ResolvedUnknown, Some(Event::Unknown { flow, key })),
            _ => (Rule::ResolvedDelivered, None),
        };
        self.host.record_rule(rule);
        report.map_or(Ok(()), |event| self.append_event(outbox.account, event))
    }
}
