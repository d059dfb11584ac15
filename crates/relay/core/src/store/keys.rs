//! The layout of stored keys.
//!
//! Every key starts with a slot. Rows of the relay continue with a tag below 0x80. Rows of an
//! account continue with the rest of a [`StorageId`] and a [`Table`].

use serde::{Deserialize, Serialize};
use vireo_protocol::account_rows::*;
use vireo_protocol::{
    AccountId, BlockChange, DeviceId, DeviceList, FlowId, MessageKey, PushSubscription, RelayId,
    Route, SharedBody, Signed, StandbyPolicy, TimelineEntry, Timestamp,
};
use vireo_state::{Key, ReadError, prefixes};

use super::Table;
use super::records::*;
use crate::Result;
use crate::partition::get_slot;
use crate::timer::{TimerKind, TimerProgress};

/// Names one copy of one account's data at this relay. It is never reused, so the clean-up of an
/// old copy cannot delete a newer one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub(crate) struct StorageId(u64);

impl StorageId {
    pub const BYTE_COUNT: usize = 8;

    pub fn new(slot: u8, sequence: u64) -> Self {
        Self(u64::from(slot) << 56 | 1 << 55 | sequence)
    }

    pub fn from_bytes(bytes: [u8; Self::BYTE_COUNT]) -> Self {
        Self(u64::from_be_bytes(bytes))
    }

    pub fn to_bytes(self) -> [u8; Self::BYTE_COUNT] {
        self.0.to_be_bytes()
    }

    pub fn table_prefix<T>(self, table: Table) -> Key<T> {
        Key::for_account(self.to_bytes(), table)
    }

    pub fn header_key(self) -> Key<Header> {
        self.table_prefix(Table::Header)
    }

    pub fn devices_key(self) -> Key<Signed<DeviceList>> {
        self.table_prefix(Table::Devices)
    }

    pub fn standby_policy_key(self) -> Key<Signed<StandbyPolicy>> {
        self.table_prefix(Table::StandbyPolicy)
    }

    pub fn standby_routes_key(self) -> Key<Vec<Signed<Route>>> {
        self.table_prefix(Table::StandbyRoutes)
    }

    pub fn push_subscriptions_key(self) -> Key<Vec<(DeviceId, PushSubscription)>> {
        self.table_prefix(Table::PushSubscriptions)
    }

    pub fn cursor_key(self, device: DeviceId) -> Key<DeviceCursor> {
        self.table_prefix(Table::Cursors).join(&device.0)
    }

    /// The position and the due time of the last `Trim` timer, which move with the account.
    pub fn trim_cursor_key(self) -> Key<DeviceCursor> {
        // No device has this small-order key.
        self.cursor_key(DeviceId(OutgoingFlow::UNKNOWN_PEER.0))
    }

    /// No key of an earlier incarnation is later than the time of this row.
    pub fn recovery_cursor_key(self) -> Key<DeviceCursor> {
        // A point of order 4.
        self.cursor_key(DeviceId([0; 32]))
    }

    /// The milliseconds that the account has been served since a move started a grace period, and
    /// the time of that move.
    pub fn grace_cursor_key(self) -> Key<DeviceCursor> {
        // The other point of order 4.
        self.table_prefix(Table::Cursors).join(&[0; 31]).join(&[0x80])
    }

    /// Exists if the first message of each flow needs a valid signature, whatever its tag.
    pub fn fence_cursor_key(self) -> Key<DeviceCursor> {
        // The point of order 2.
        self.table_prefix(Table::Cursors).join(&[0xec]).join(&[0xff; 30]).join(&[0x7f])
    }

    pub fn read_floor_key(self, device: DeviceId) -> Key<u64> {
        self.table_prefix(Table::ReadFloors).join(&device.0)
    }

    pub fn prekeys_key(self, device: DeviceId) -> Key<DevicePrekeys> {
        self.table_prefix(Table::Prekeys).join(&device.0)
    }

    pub fn blocked_sender_key(self, sender: AccountId) -> Key<()> {
        self.table_prefix(Table::BlockedSenders).join(&sender.0)
    }

    pub fn block_changes_key(self) -> Key<Vec<BlockChange>> {
        self.table_prefix(Table::BlockChanges)
    }

    pub fn key_record_key(self, key: MessageKey) -> Key<KeyRecord> {
        self.table_prefix(Table::KeyRecords).join(&key.0)
    }

    pub fn shared_body_key(self, key: MessageKey) -> Key<SharedBody> {
        self.table_prefix(Table::SharedBodies).join(&key.0)
    }

    /// The number of outbox rows that refer to the shared body `key`.
    pub fn copy_count_key(self, key: MessageKey) -> Key<u32> {
        self.table_prefix(Table::SharedBodies).join(&key.0).join(&[0])
    }

    pub fn flow_record_key(self, flow: FlowId) -> Key<FlowRecord> {
        self.table_prefix(Table::FlowRecords).join(&flow.sender.0).join(&flow.device.0)
    }

    pub fn message_index_prefix(self, sender: AccountId) -> Key<IndexedMessage> {
        self.table_prefix(Table::MessageIndex).join(&sender.0)
    }

    pub fn message_index_key(self, flow: FlowId, key: MessageKey) -> Key<IndexedMessage> {
        self.message_index_prefix(flow.sender).join(&flow.device.0).join(&key.0)
    }

    pub fn timeline_key(self, position: u64) -> Key<TimelineEntry> {
        self.table_prefix(Table::Timeline).join(&position.to_be_bytes())
    }
}

/// An outgoing flow in one copy of its sender's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct OutboxId {
    pub storage: StorageId,
    pub flow: FlowId,
}

impl OutboxId {
    /// Parses the key of an `OutgoingFlows` or `Outbox` row of `sender`.
    pub fn parse_row_key(sender: AccountId, key: &[u8]) -> Result<Self> {
        Self::parse_fields(sender, parse_field(key, 0)?, key, TABLE_PREFIX_BYTES)
    }

    /// Parses a queue row into its peer and its flow.
    pub fn parse_queue_row(key: &[u8], value: &[u8]) -> Result<(RelayId, Self)> {
        let id =
            Self::parse_fields(AccountId(parse_field(value, 0)?), parse_field(key, 34)?, key, 42)?;
        Ok((RelayId(parse_field(key, 2)?), id))
    }

    fn parse_fields(
        sender: AccountId,
        storage: [u8; 8],
        key: &[u8],
        offset: usize,
    ) -> Result<Self> {
        let recipient = AccountId(parse_field(key, offset)?);
        let device = DeviceId(parse_field(key, offset + 32)?);
        Ok(Self {
            storage: StorageId::from_bytes(storage),
            flow: FlowId { sender, device, recipient },
        })
    }

    pub fn flow_key(&self) -> Key<OutgoingFlow> {
        self.join_flow(self.storage.table_prefix(Table::OutgoingFlows))
    }

    pub fn outbox_prefix(&self) -> Key<OutboxRow> {
        self.join_flow(self.storage.table_prefix(Table::Outbox))
    }

    pub fn outbox_key(&self, key: MessageKey) -> Key<OutboxRow> {
        self.outbox_prefix().join(&key.0)
    }

    /// Returns the key of the row that lists this flow, while it has unresolved messages, under `peer`.
    pub fn queue_key(&self, peer: RelayId) -> Key<AccountId> {
        self.join_flow(
            build_queue_prefix(get_slot(self.flow.sender))
                .join(&peer.0)
                .join(&self.storage.to_bytes()),
        )
    }

    fn join_flow<T>(&self, key: Key<T>) -> Key<T> {
        key.join(&self.flow.recipient.0).join(&self.flow.device.0)
    }
}

pub(crate) fn build_counters_key(slot: u8) -> Key<SlotCounters> {
    Key::for_slot(slot, prefixes::slot::COUNTERS)
}

pub(crate) fn build_counter_deltas_key(slot: u8) -> Key<SlotCounters> {
    Key::for_slot(slot, prefixes::slot::COUNTER_DELTAS)
}

pub(crate) fn build_entry_prefix(slot: u8) -> Key<AccountEntry> {
    Key::for_slot(slot, prefixes::slot::ACCOUNT_ENTRIES)
}

/// Returns the account if `key` has the bytes of an entry's key.
pub(crate) fn parse_entry_key(key: &[u8]) -> Option<AccountId> {
    let (prefix, account) = key.split_last_chunk().filter(|(prefix, _)| prefix.len() == 2)?;
    (*prefix == *build_entry_prefix(prefix[0])).then_some(AccountId(*account))
}

/// Returns the copy and the table if `key` is that of an account's row.
#[inline]
pub(crate) fn parse_table_key(key: &[u8]) -> Option<(StorageId, Table)> {
    let (storage, suffix) = key.split_first_chunk().filter(|(storage, _)| storage[1] >= 0x80)?;
    Some((StorageId::from_bytes(*storage), Table::from_repr(*suffix.first()?)?))
}

pub(crate) fn build_entry_key(account: AccountId) -> Key<AccountEntry> {
    build_entry_prefix(get_slot(account)).join(&account.0)
}

pub(crate) fn build_deferred_claim_key(account: AccountId) -> Key<DeferredClaim> {
    Key::for_slot(get_slot(account), prefixes::slot::DEFERRED_CLAIMS).join(&account.0)
}

/// The latest time to which the directory's advice may postpone the account's deferred claim.
pub(crate) fn build_claim_limit_key(account: AccountId) -> Key<Timestamp> {
    Key::for_slot(get_slot(account), prefixes::slot::DEFERRED_CLAIMS).join(&account.0).join(&[0])
}

pub(crate) fn build_queue_prefix(slot: u8) -> Key<AccountId> {
    Key::for_slot(slot, prefixes::slot::PEER_QUEUES)
}

pub(crate) fn build_timer_prefix(slot: u8, kind: TimerKind) -> Key<TimerProgress> {
    Key::for_slot(slot, prefixes::slot::TIMERS).join(&[kind as u8])
}

/// A durable timer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Timer {
    pub kind: TimerKind,
    pub due_at: Timestamp,
    pub account: AccountId,
    /// The default value for a `RetryPlacement` timer, which concerns every copy of the account.
    pub storage: StorageId,
}

impl Timer {
    pub fn parse_key(kind: TimerKind, key: &[u8]) -> Result<Self> {
        Ok(Self {
            kind,
            due_at: Timestamp(u64::from_be_bytes(parse_field(key, 3)?)),
            account: AccountId(parse_field(key, 11)?),
            storage: StorageId::from_bytes(parse_field(key, 43)?),
        })
    }

    pub fn to_key(self) -> Key<TimerProgress> {
        let prefix = build_timer_prefix(get_slot(self.account), self.kind);
        prefix
            .join(&self.due_at.0.to_be_bytes())
            .join(&self.account.0)
            .join(&self.storage.to_bytes())
    }
}

/// Returns the `N` bytes of `bytes` from `offset`.
pub(crate) fn parse_field<const N: usize>(bytes: &[u8], offset: usize) -> Result<[u8; N]> {
    let field = bytes.get(offset..).and_then(<[u8]>::first_chunk).copied();
    field.ok_or_else(|| {
        ReadError::Damaged(format!(
            "{} bytes have no field of {N} bytes at offset {offset}",
            bytes.len()
        ))
    })
}

/// Parses a big-endian timeline position. Returns 0 if `bytes` is empty.
pub(crate) fn parse_position(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
}

/// The length of a storage id and a table tag.
pub(crate) const TABLE_PREFIX_BYTES: usize = StorageId::BYTE_COUNT + 1;
