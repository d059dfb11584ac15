//! The rows that a move transfers: their validation, and their conversion from and
//! to stored rows.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use vireo_protocol::attachment::{CHUNK_BYTES, CHUNK_TAG_BYTES, StoredAttachment};
use vireo_protocol::limits::MAX_ACTIVE_DEVICES;
use vireo_protocol::{
    AccountId, Blob, BlockChange, DeviceId, DeviceList, Envelope, Event, MessageKey, PeerMessage,
    PullReply, PullResult, PushSubscription, Route, Row, SignatureChecks, Signed, StandbyPolicy,
    TimelineEntry, Verify, decode, encode,
};

use super::PlacementHandler;
use crate::account::{AccountTransaction, validate_devices, validate_push_subscription};
use crate::store::{
    DeviceCursor, DevicePrekeys, FlowRecord, Header, IndexedMessage, Key, KeyRecord, OutboxRow,
    OutgoingFlow, RowKind, StorageId, TABLE_PREFIX_BYTES, Table, decode_row,
};
use crate::{Host, Result};

impl AccountTransaction<'_> {
    /// Converts the account's stored row `key` to its form in the protocol.
    pub(super) fn export_row(&mut self, key: &[u8], value: Option<Bytes>) -> Result<Row> {
        let kind = get_row_kind(key).expect("the row's table is transferred");
        let key = [&[kind as u8], &key[TABLE_PREFIX_BYTES..]].concat();
        let value = match value {
            Some(value) if kind == RowKind::Outbox => Some(self.export_envelope(value)?),
            value => value,
        };
        Ok(Row { key: Blob(key.into()), value: value.map(Blob) })
    }

    /// A tag that the next home could forward would escape that home's probe. The destination refuses
    /// a row that is malformed.
    fn export_envelope(&mut self, value: Bytes) -> Result<Bytes> {
        let Ok(row) = decode::<OutboxRow>(&value) else { return Ok(value) };
        #[cfg(feature = "mutants")]
        if crate::Mutant::MoveOmitsSharedBody.is_enabled(&self.transaction) {
            return Ok(encode(&row.stored_envelope).into());
        }
        Ok(encode(&self.expand_outbox_row(row)?.envelope).into())
    }
}

/// Returns the kind of an account's stored row `key`, unless no move transfers its table.
pub(super) fn get_row_kind(key: &[u8]) -> Option<RowKind> {
    let mut tables = TRANSFERRED_TABLES.into_iter();
    tables.find(|(_, table)| *table as u8 == key[StorageId::BYTE_COUNT]).map(|(kind, _)| kind)
}

/// Returns the key of a message among `rows` whose signature is invalid.
pub(super) fn find_invalid_envelope(rows: &[Row], host: &mut dyn Host) -> Option<MessageKey> {
    let outbox_rows = rows.iter().filter(|row| row.key[0] == RowKind::Outbox as u8);
    let mut envelopes = outbox_rows.filter_map(|row| decode::<Envelope>(row.value.as_ref()?).ok());
    envelopes.find(|envelope| !host.verify_envelope(envelope)).map(|envelope| envelope.message.key)
}

/// Adds the signatures of a transferred device list and standby policy, so that a former home can
/// neither add a device nor leave a policy that blocks the account's own.
pub(crate) fn add_row_checks(message: &PeerMessage, checks: &mut SignatureChecks<'_>) {
    let PeerMessage::PullReply(PullReply { result: PullResult::Chunk(chunk), .. }) = message else {
        return;
    };
    add_value_checks::<Signed<DeviceList>>(&chunk.rows, RowKind::Devices, checks);
    add_value_checks::<Signed<StandbyPolicy>>(&chunk.rows, RowKind::StandbyPolicy, checks);
}

fn add_value_checks<T: DeserializeOwned + Verify>(
    rows: &[Row],
    kind: RowKind,
    checks: &mut SignatureChecks<'_>,
) {
    for row in select_rows(rows, kind).take(MAX_ROW_COPIES_PER_CHUNK) {
        row.value.as_ref().and_then(|value| decode::<T>(value).ok()).add_checks(checks);
    }
}

fn select_rows(rows: &[Row], kind: RowKind) -> impl Iterator<Item = &Row> {
    rows.iter().filter(move |row| row.key[..] == [kind as u8])
}

/// A validated row, with its key at the destination.
pub(super) struct ImportedRow {
    pub table: Table,
    pub key: Key<()>,
    /// `None` deletes the row.
    pub value: Option<Bytes>,
}

/// Validates each of a chunk's `rows` on its own, and assigns it to `storage`.
pub(super) fn parse_rows(
    route: &Route,
    storage: StorageId,
    rows: &[Row],
) -> Result<Vec<ImportedRow>, String> {
    for (kind, name) in
        [(RowKind::Devices, "device lists"), (RowKind::StandbyPolicy, "standby policies")]
    {
        let row_count = select_rows(rows, kind).count();
        if row_count > MAX_ROW_COPIES_PER_CHUNK {
            return Err(format!(
                "a chunk has {row_count} {name}; the maximum is {MAX_ROW_COPIES_PER_CHUNK}"
            ));
        }
    }
    let parse_row = |(index, row): (usize, &Row)| {
        let table = validate_row(route, row).ok_or_else(|| {
            format!("row {index} of a chunk is malformed or belongs to another account")
        })?;
        let key = storage.table_prefix(table).join(&row.key[1..]);
        Ok(ImportedRow { table, key, value: row.value.clone().map(|value| value.0) })
    };
    rows.iter().enumerate().map(parse_row).collect()
}

/// Returns the row's table if the row is well-formed and can belong to the account of `route`.
fn validate_row(route: &Route, row: &Row) -> Option<Table> {
    let (&tag, key) = row.key.split_first()?;
    let kind = RowKind::from_repr(tag)?;
    let (_, table) = TRANSFERRED_TABLES.into_iter().find(|(other, _)| *other == kind)?;
    let account = route.account;
    let (key_length, is_value_valid) = match kind {
        RowKind::Header => (0, check_value(row, is_valid_header)),
        RowKind::Devices => (
            0,
            check_value(row, |devices: Signed<DeviceList>| {
                validate_devices(account, &devices).is_ok()
            }),
        ),
        RowKind::StandbyRoutes => (0, is_decodable::<Vec<Signed<Route>>>(row)),
        RowKind::StandbyPolicy => (
            0,
            check_value(row, |policy: Signed<StandbyPolicy>| {
                policy.account == account && policy.check_home_count().is_ok()
            }),
        ),
        RowKind::PushSubscriptions => (0, check_value(row, is_valid_subscription_list)),
        RowKind::Cursors => (
            32,
            check_value(row, |cursor: DeviceCursor| cursor.acknowledged_position <= MAX_COUNTER),
        ),
        RowKind::ReadFloors => (32, check_value(row, |position: u64| position <= MAX_COUNTER)),
        RowKind::Prekeys => (32, is_decodable::<DevicePrekeys>(row)),
        RowKind::BlockedSenders => (32, is_decodable::<()>(row)),
        RowKind::BlockChanges => (0, check_value(row, is_valid_block_changes)),
        RowKind::KeyRecords => (16, is_decodable::<KeyRecord>(row)),
        RowKind::OutgoingFlows => (64, check_value(row, is_valid_flow)),
        RowKind::FlowRecords => (64, is_decodable::<FlowRecord>(row)),
        RowKind::MessageIndex => (80, is_decodable::<IndexedMessage>(row)),
        RowKind::Outbox => (80, check_value(row, |value| is_valid_outbox_row(account, key, value))),
        RowKind::Attachments => {
            (16, check_value(row, |value: StoredAttachment| key == value.id.0 && value.is_valid()))
        }
        RowKind::AttachmentChunks => {
            (20, check_value(row, |chunk: Blob| chunk.len() <= CHUNK_BYTES + CHUNK_TAG_BYTES))
        }
        RowKind::Timeline => {
            (8, check_value(row, |value| is_valid_timeline_row(route, key, value)))
        }
    };
    (key.len() == key_length && is_value_valid).then_some(table)
}

impl PlacementHandler<'_> {
    pub(super) fn write_imported_row(&mut self, row: ImportedRow) -> Result {
        let ImportedRow { table, key, value } = row;
        #[cfg(feature = "mutants")]
        let value = crate::mutant::mutate_imported_value(&self.transaction, table, value);
        match (table, value) {
            (_, None) => self.transaction.state.delete(key.keyspace(), &key),
            (Table::OutgoingFlows, Some(value)) => {
                let flow = self.adapt_imported_flow(decode_row(&value)?);
                self.transaction.state.put(key.keyspace(), &key, encode(&flow).into());
            }
            (_, Some(value)) => self.transaction.state.put(key.keyspace(), &key, value),
        }
        Ok(())
    }

    /// A stored destination is unsigned, so a source could name any number of invented relays.
    fn adapt_imported_flow(&mut self, mut flow: OutgoingFlow) -> OutgoingFlow {
        if let Some(destination) = &mut flow.destination
            && !self.transaction.host.is_known_relay(destination.home)
        {
            destination.home = OutgoingFlow::UNKNOWN_PEER;
        }

        flow
    }
}

fn is_valid_header(header: Header) -> bool {
    let counters = [
        header.last_position,
        header.timeline_bytes,
        header.outbox_count,
        header.outbox_bytes,
        header.flow_record_count,
        header.blocked_sender_count,
        header.get_attachment_bytes(),
    ];
    header.trimmed_position <= header.last_position
        && counters.iter().all(|counter| *counter <= MAX_COUNTER)
}

fn is_valid_flow(flow: OutgoingFlow) -> bool {
    flow.pending_count <= MAX_COUNTER
        && flow.resolved_through.max(flow.transmitted_through) <= flow.last_key
}

fn is_valid_outbox_row(account: AccountId, key: &[u8], envelope: Envelope) -> bool {
    let flow = envelope.message.flow;
    let expected_key = [&flow.recipient.0[..], &flow.device.0, &envelope.message.key.0].concat();
    flow.sender == account && key == expected_key && envelope.validate().is_ok()
}

fn is_valid_timeline_row(route: &Route, key: &[u8], entry: TimelineEntry) -> bool {
    let is_own_event = match entry.event {
        Event::Message(envelope) => {
            envelope.message.flow.recipient == route.account && envelope.validate().is_ok()
        }
        Event::Expired { flow, .. } | Event::Unknown { flow, .. } => flow.sender == route.account,
        Event::Reset => true,
    };
    is_own_event && key == entry.position.to_be_bytes() && entry.incarnation == route.incarnation
}

fn is_valid_subscription_list(subscriptions: Vec<(DeviceId, PushSubscription)>) -> bool {
    subscriptions.len() <= MAX_ACTIVE_DEVICES
        && subscriptions
            .iter()
            .all(|(_, subscription)| validate_push_subscription(subscription).is_ok())
}

fn is_valid_block_changes(changes: Vec<BlockChange>) -> bool {
    changes.len() <= BlockChange::MAX_STORED_COUNT
}

fn is_decodable<T: DeserializeOwned>(row: &Row) -> bool {
    check_value(row, |_: T| true)
}

fn check_value<T: DeserializeOwned>(row: &Row, is_valid: impl FnOnce(T) -> bool) -> bool {
    row.value
        .as_ref()
        .is_none_or(|value| value.len() <= MAX_VALUE_BYTES && decode(value).is_ok_and(is_valid))
}

/// The table that stores each kind of row, in key order.
pub(super) const TRANSFERRED_TABLES: [(RowKind, Table); 18] = [
    (RowKind::Header, Table::Header),
    (RowKind::Devices, Table::Devices),
    (RowKind::StandbyRoutes, Table::StandbyRoutes),
    (RowKind::PushSubscriptions, Table::PushSubscriptions),
    (RowKind::Cursors, Table::Cursors),
    (RowKind::Prekeys, Table::Prekeys),
    (RowKind::BlockedSenders, Table::BlockedSenders),
    (RowKind::KeyRecords, Table::KeyRecords),
    (RowKind::OutgoingFlows, Table::OutgoingFlows),
    (RowKind::FlowRecords, Table::FlowRecords),
    (RowKind::Outbox, Table::Outbox),
    (RowKind::Timeline, Table::Timeline),
    (RowKind::ReadFloors, Table::ReadFloors),
    (RowKind::StandbyPolicy, Table::StandbyPolicy),
    (RowKind::MessageIndex, Table::MessageIndex),
    (RowKind::BlockChanges, Table::BlockChanges),
    (RowKind::Attachments, Table::Attachments),
    (RowKind::AttachmentChunks, Table::AttachmentChunks),
];
/// A chunk has a row at most once from the scan and once as a changed row.
const MAX_ROW_COPIES_PER_CHUNK: usize = 2;
/// Keeps imported counters far from overflow.
const MAX_COUNTER: u64 = 1 << 40;
/// Above the largest timeline entry, and small enough that a chunk with it fits a frame.
const MAX_VALUE_BYTES: usize = 260 * 1024;
