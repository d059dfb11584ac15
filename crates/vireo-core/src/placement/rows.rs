//! The rows that a move transfers: their digest, validation and storage.

use serde::de::DeserializeOwned;
use vireo_protocol::limits::MAX_ACTIVE_DEVICES;
use vireo_protocol::{
    DeviceId, DeviceList, Digest, Envelope, Event, MessageKey, PeerMessage, PullReply, PullResult,
    PushSubscription, Route, Row, SignatureChecks, Signed, TimelineEntry, Verify, decode, encode,
};

use crate::Mutant;
use crate::account::{validate_devices, validate_push_subscription};
use crate::partition::Step;
use crate::store::{
    DeviceCursor, DevicePrekeys, FlowRecord, Header, KeyRecord, OutgoingFlow, StorageId, Table,
};

pub(super) const INITIAL_DIGEST: Digest = Digest([0; 32]);

pub(super) fn extend_digest(digest: Digest, rows: &[Row]) -> Digest {
    Digest::compute(&[&digest.0, &encode(rows)])
}

/// Adds the signature of a transferred device list, so that a former home cannot add a device.
pub(crate) fn add_row_checks(message: &PeerMessage, checks: &mut SignatureChecks<'_>) {
    let PeerMessage::PullReply(PullReply { result: PullResult::Chunk(chunk), .. }) = message else {
        return;
    };
    for row in chunk.rows.iter().filter(|row| row.key[..] == [Table::Devices as u8]) {
        row.value
            .as_ref()
            .and_then(|value| decode::<Signed<DeviceList>>(value).ok())
            .add_checks(checks);
    }
}

/// Returns the row's table if the row is well-formed and can belong to the account of `route`.
pub(super) fn validate_row(route: &Route, row: &Row) -> Option<Table> {
    let (&tag, key) = row.key.split_first()?;
    let table = Table::from_repr(tag)?;
    let account = route.account;
    let (key_length, is_value_valid) = match table {
        Table::Header => (0, check_value(row, is_valid_header)),
        Table::Devices => (
            0,
            check_value(row, |devices: Signed<DeviceList>| {
                validate_devices(account, &devices).is_ok()
            }),
        ),
        Table::StandbyRoutes => (0, is_decodable::<Vec<Signed<Route>>>(row)),
        Table::PushSubscriptions => (0, check_value(row, is_valid_subscription_list)),
        Table::Cursors => (
            32,
            check_value(row, |cursor: DeviceCursor| cursor.acknowledged_position <= MAX_COUNTER),
        ),
        Table::Prekeys => (32, is_decodable::<DevicePrekeys>(row)),
        Table::BlockedSenders => (32, is_decodable::<()>(row)),
        Table::KeyRecords => (16, is_decodable::<KeyRecord>(row)),
        Table::OutgoingFlows => {
            (64, check_value(row, |flow: OutgoingFlow| flow.pending_count <= MAX_COUNTER))
        }
        Table::FlowRecords => (64, is_decodable::<FlowRecord>(row)),
        Table::Outbox => (
            80,
            check_value(row, |envelope: Envelope| {
                let flow = envelope.message.flow;
                let expected_key =
                    [&flow.recipient.0[..], &flow.device.0, &envelope.message.key.0].concat();
                flow.sender == account && key == expected_key && envelope.validate().is_ok()
            }),
        ),
        Table::Timeline => (
            8,
            check_value(row, |entry: TimelineEntry| {
                let is_own_event = match entry.event {
                    Event::Message(envelope) => {
                        envelope.message.flow.recipient == account && envelope.validate().is_ok()
                    }
                    Event::Expired { flow, .. } | Event::Unknown { flow, .. } => {
                        flow.sender == account
                    }
                    Event::Reset => true,
                };
                is_own_event
                    && key == entry.position.to_be_bytes()
                    && entry.incarnation == route.incarnation
            }),
        ),
    };
    (key.len() == key_length && is_value_valid).then_some(table)
}

impl Step<'_> {
    /// Stores a row that [`validate_row`] has assigned to `table`.
    pub(super) fn write_imported_row(&mut self, storage: StorageId, table: Table, row: Row) {
        let key = storage.table_prefix::<OutgoingFlow>(table).join(&row.key[1..]);
        let Some(value) = row.value else { return self.state.delete(key.keyspace, &key) };
        let write_mutated_flow = |step: &mut Self, mutate: fn(&mut OutgoingFlow)| {
            let mut flow = decode(&value).unwrap_or_default();
            mutate(&mut flow);
            step.write_row(&key, &flow);
        };
        match table {
            Table::FlowRecords if self.is_mutant(Mutant::MoveOmitsFlowRecords) => {}
            Table::KeyRecords if self.is_mutant(Mutant::MoveOmitsKeyRecords) => {}
            Table::OutgoingFlows if self.is_mutant(Mutant::MoveOmitsLastKey) => {
                write_mutated_flow(self, |flow| flow.last_key = MessageKey::MIN);
            }
            Table::OutgoingFlows if self.is_mutant(Mutant::MoveOmitsTransmitted) => {
                write_mutated_flow(self, |flow| flow.transmitted_through = MessageKey::MIN);
            }
            _ => self.state.put(key.keyspace, &key, value.0),
        }
    }
}

fn is_valid_header(header: Header) -> bool {
    let Header {
        last_position,
        timeline_bytes,
        outbox_count,
        outbox_bytes,
        flow_record_count,
        blocked_sender_count,
        ..
    } = header;
    let counters = [
        last_position,
        timeline_bytes,
        outbox_count,
        outbox_bytes,
        flow_record_count,
        blocked_sender_count,
    ];
    header.trimmed_position <= last_position
        && counters.iter().all(|counter| *counter <= MAX_COUNTER)
}

fn is_valid_subscription_list(subscriptions: Vec<(DeviceId, PushSubscription)>) -> bool {
    subscriptions.len() <= MAX_ACTIVE_DEVICES
        && subscriptions
            .iter()
            .all(|(_, subscription)| validate_push_subscription(subscription).is_ok())
}

fn is_decodable<T: DeserializeOwned>(row: &Row) -> bool {
    check_value(row, |_: T| true)
}

fn check_value<T: DeserializeOwned>(row: &Row, is_valid: impl FnOnce(T) -> bool) -> bool {
    row.value
        .as_ref()
        .is_none_or(|value| value.len() <= MAX_VALUE_BYTES && decode(value).is_ok_and(is_valid))
}

/// Keeps imported counters far from overflow.
const MAX_COUNTER: u64 = 1 << 40;
/// Above the largest timeline entry, and small enough that a chunk with it fits a frame.
const MAX_VALUE_BYTES: usize = 260 * 1024;
