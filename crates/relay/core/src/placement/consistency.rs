//! Checks that the rows of an import agree with each other.
//!
//! Rows change while they are copied, so they agree only after the last chunk. Each chunk updates a
//! summary of constant size, and the account is therefore not read again while it is fenced.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::num::Wrapping;

use bytes::Bytes;
use strum::VariantArray;
use vireo_protocol::attachment::StoredAttachment;
use vireo_protocol::{AccountId, Digest, MessageKey};
use vireo_state::ScanLimit;

use super::PlacementHandler;
use super::rows::ImportedRow;
use crate::Result;
use crate::store::{
    Header, OutboxId, OutgoingFlow, TABLE_PREFIX_BYTES, Table, count_rows, decode_row, parse_field,
    parse_position,
};

/// A summary of the rows that an import has stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct RowSummary {
    /// Keeps the source from choosing flows whose terms in `flow_balance` cancel.
    hash_seed: u64,
    /// No stored row is above this key, so the rows of the source's scan replace none.
    highest_row_key: Vec<u8>,
    row_counts: [Sum; Table::VARIANTS.len()],
    highest_position: u64,
    position_sum: Sum,
    highest_message_key: MessageKey,
    /// The sum, over all flows, of the flow's hash times `pending_count` minus its outbox rows.
    flow_balance: Sum,
    /// The number of flows with an outbox row outside `resolved_through + 1..=last_key`.
    out_of_range_flow_count: Sum,
    attachment_bytes: Sum,
    /// The sum, over all attachments, of the id's hash times its listed chunks minus its chunk rows.
    chunk_balance: Sum,
}

type Sum = Wrapping<i128>;
/// For each flow that a chunk changes, a row key below all of its outbox rows.
type FlowBounds = BTreeMap<OutboxId, Vec<u8>>;

impl RowSummary {
    pub fn new(hash_seed: u64) -> Self {
        Self { hash_seed, ..Self::default() }
    }

    /// Describes a contradiction among the rows and `header`, if there is one.
    pub fn find_contradiction(&self, header: &Header) -> Option<String> {
        for &table in Table::VARIANTS {
            let row_count = self.row_counts[table as usize].0;
            if let Some(expected) = count_rows(header, table)
                && row_count != expected.into()
            {
                return Some(format!(
                    "{table:?} has {row_count} rows; the header counts {expected}"
                ));
            }
        }
        // No other set of that many positions up to `last` has this sum.
        let (first, last) = (header.trimmed_position + 1, header.last_position);
        let expected_sum = i128::from(first + last) * i128::from(last + 1 - first) / 2;
        if self.highest_position > last || self.position_sum.0 != expected_sum {
            Some(format!("the timeline's positions are not {first} through {last}"))
        } else if self.highest_message_key > header.highest_key {
            let (key, highest_key) = (self.highest_message_key, header.highest_key);
            Some(format!("message key {key} is above the header's highest_key {highest_key}"))
        } else if header.highest_key == MessageKey::MIN
            && self.row_counts[Table::OutgoingFlows as usize].0 != 0
        {
            Some("the account has an outgoing flow, but the header has no highest_key".to_owned())
        } else if self.attachment_bytes.0 != header.get_attachment_bytes().into() {
            let (byte_count, expected) = (self.attachment_bytes.0, header.get_attachment_bytes());
            Some(format!("the attachments have {byte_count} bytes; the header counts {expected}"))
        } else if self.chunk_balance.0 != 0 {
            Some("the stored_chunks of an attachment differ from its chunk rows".to_owned())
        } else if self.flow_balance.0 != 0 {
            Some("the pending_count of a flow differs from its number of outbox rows".to_owned())
        } else {
            let flow_count = self.out_of_range_flow_count.0;
            (flow_count != 0).then(|| {
                format!("{flow_count} flows have an outbox row that is resolved or above last_key")
            })
        }
    }

    fn has_outbox_rows(&self) -> bool {
        self.row_counts[Table::Outbox as usize].0 != 0
    }

    /// Adds `row` with `value` if `sign` is 1, and removes it if `sign` is -1.
    fn count_row(&mut self, row: &ImportedRow, value: &[u8], sign: Sum) -> Result {
        self.row_counts[row.table as usize] += sign;
        let key = &row.key[TABLE_PREFIX_BYTES..];
        match row.table {
            Table::KeyRecords => {
                let key = MessageKey(parse_field(key, 0)?);
                self.highest_message_key = self.highest_message_key.max(key);
            }
            Table::OutgoingFlows => {
                let pending_count = decode_row::<OutgoingFlow>(value)?.pending_count;
                self.flow_balance +=
                    sign * self.hash_prefix::<64>(key)? * Wrapping(pending_count.into());
            }
            Table::Outbox => self.flow_balance -= sign * self.hash_prefix::<64>(key)?,
            Table::Attachments => {
                let attachment = decode_row::<StoredAttachment>(value)?;
                let chunk_count = Wrapping(attachment.count_stored_chunks().into());
                self.attachment_bytes += sign * Wrapping(attachment.get_quota_bytes().into());
                self.chunk_balance += sign * self.hash_prefix::<16>(key)? * chunk_count;
            }
            Table::AttachmentChunks => self.chunk_balance -= sign * self.hash_prefix::<16>(key)?,
            Table::Timeline => {
                let position = parse_position(key);
                self.highest_position = self.highest_position.max(position);
                self.position_sum += sign * Wrapping(position.into());
            }
            _ => {}
        }
        Ok(())
    }

    /// Hashes the first `N` bytes of `key`, which name its flow or its attachment.
    fn hash_prefix<const N: usize>(&self, key: &[u8]) -> Result<Sum> {
        let digest = Digest::compute(&[&self.hash_seed.to_le_bytes(), &parse_field::<N>(key, 0)?]);
        Ok(Wrapping(i128::from_le_bytes(parse_field(&digest.0, 0)?)))
    }
}

impl PlacementHandler<'_> {
    /// Stores one chunk of the rows of `account`, and updates `summary`.
    pub(super) fn import_rows(
        &mut self,
        account: AccountId,
        rows: Vec<ImportedRow>,
        summary: &mut RowSummary,
    ) -> Result {
        let changed_flows = self.find_changed_flows(account, &rows, summary)?;
        let previous_count = self.count_out_of_range_flows(&changed_flows, summary)?;
        for row in rows {
            if row.key[..] > summary.highest_row_key[..] {
                row.key[..].clone_into(&mut summary.highest_row_key);
            } else if let Some(replaced_value) =
                self.transaction.state.get(row.key.keyspace(), &row.key)?
            {
                summary.count_row(&row, &replaced_value, Wrapping(-1))?;
            }
            if let Some(value) = &row.value {
                summary.count_row(&row, value, Wrapping(1))?;
            }
            self.write_imported_row(row)?;
        }
        let current_count = self.count_out_of_range_flows(&changed_flows, summary)?;
        summary.out_of_range_flow_count += current_count - previous_count;
        Ok(())
    }

    /// The bounds keep the fenced chunk's scans from reading the tombstone of each message that was
    /// resolved during the copy.
    fn find_changed_flows(
        &mut self,
        account: AccountId,
        rows: &[ImportedRow],
        summary: &RowSummary,
    ) -> Result<FlowBounds> {
        let are_rows_in_range = summary.has_outbox_rows() && summary.out_of_range_flow_count.0 == 0;
        let mut flows = FlowBounds::new();
        for row in
            rows.iter().filter(|row| matches!(row.table, Table::OutgoingFlows | Table::Outbox))
        {
            let id = OutboxId::parse_row_key(account, &row.key)?;
            let bound = match flows.entry(id) {
                Entry::Vacant(entry) if are_rows_in_range => {
                    let flow = self.transaction.read_or_default(&id.flow_key())?;
                    entry.insert(id.outbox_key(flow.resolved_through).to_vec())
                }
                entry => entry.or_default(),
            };
            if row.table == Table::Outbox && row.value.is_some() && row.key[..] <= bound[..] {
                bound.clear();
            }
        }
        Ok(flows)
    }

    fn count_out_of_range_flows(
        &mut self,
        flows: &FlowBounds,
        summary: &RowSummary,
    ) -> Result<i128> {
        // The source sends all flows before the first outbox row, so idle flows cost no read.
        if !summary.has_outbox_rows() {
            return Ok(0);
        }
        flows.iter().map(|(id, bound)| self.has_out_of_range_row(id, bound).map(i128::from)).sum()
    }

    fn has_out_of_range_row(&mut self, id: &OutboxId, after: &[u8]) -> Result<bool> {
        let Some(first_key) = self.find_outbox_row(id, after)? else { return Ok(false) };
        let flow = self.transaction.read_or_default(&id.flow_key())?;
        Ok(first_key[..] <= id.outbox_key(flow.resolved_through)[..]
            || self.find_outbox_row(id, &id.outbox_key(flow.last_key))?.is_some())
    }

    /// Returns the key of the flow's first outbox row above the row key `after`.
    fn find_outbox_row(&mut self, id: &OutboxId, after: &[u8]) -> Result<Option<Bytes>> {
        let mut page = self.transaction.scan_prefix(
            &id.outbox_prefix(),
            after,
            ScanLimit::from_row_count(1),
        )?;
        Ok(page.rows.pop().map(|(key, _)| key))
    }
}
