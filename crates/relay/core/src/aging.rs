//! Writes the deduplication state that days of traffic would leave, for benchmarks.

use std::time::Duration;

use serde::Serialize;
use vireo_protocol::{AccountId, FlowId, MessageKey, MessageStatus, encode};
use vireo_state::{ScanLimit, State};

use crate::store::{
    AccountEntry, FlowRecord, Header, Key, KeyRecord, StorageId, Timer, build_entry_prefix,
    decode_value,
};
use crate::timer::{TimerKind, TimerProgress};
use crate::{Result, SLOT_COUNT};

/// An account of a stopped relay.
pub struct StoredAccount {
    /// The account.
    pub id: AccountId,
    storage: StorageId,
}

impl StoredAccount {
    /// Returns the hosted accounts in the order of their rows.
    pub fn list_all(state: &mut dyn State) -> Result<Vec<Self>> {
        let mut accounts = Vec::new();
        for prefix in (0..SLOT_COUNT as u8).map(build_entry_prefix) {
            let limit = ScanLimit::from_row_count(usize::MAX);
            for (_, value) in
                state.scan(prefix.keyspace, &prefix, &prefix.get_prefix_end(), limit)?
            {
                if let Some(hosting) = decode_value::<AccountEntry>(&value)?.hosting {
                    accounts.push(Self { id: hosting.route.account, storage: hosting.storage });
                }
            }
        }
        accounts.sort_unstable_by_key(|account| account.storage);
        Ok(accounts)
    }

    /// Records `sent_keys` (with content digests) and the last keys of `incoming_flows` as
    /// delivered. The account must not have sent or received a message.
    pub fn add_history(
        &self,
        state: &mut dyn State,
        delivery_window: Duration,
        sent_keys: impl Iterator<Item = (MessageKey, [u8; 12])>,
        incoming_flows: impl Iterator<Item = (FlowId, MessageKey)>,
    ) -> Result {
        let storage = self.storage;
        let header_key = storage.header_key();
        let stored_header = state.get(header_key.keyspace, &header_key)?;
        let mut header: Header =
            stored_header.as_deref().map(decode_value).transpose()?.unwrap_or_default();
        let mut oldest_key = MessageKey::MAX;
        for (key, digest) in sent_keys {
            let record = KeyRecord { digest, status: MessageStatus::Delivered, retain_until: None };
            put_row(state, &storage.key_record_key(key), &record);
            header.highest_key = header.highest_key.max(key);
            oldest_key = oldest_key.min(key);
        }
        for (flow, key) in incoming_flows {
            let record = FlowRecord {
                delivered_through: key,
                sender_route_version: 1,
                ..FlowRecord::default()
            };
            put_row(state, &storage.flow_record_key(flow), &record);
            header.flow_record_count += 1;
            oldest_key = oldest_key.min(key);
        }
        if oldest_key != MessageKey::MAX {
            let (kind, due_at) = (TimerKind::Collect, oldest_key.deadline(delivery_window));
            header.timers[kind as usize] = Some(due_at);
            let timer = Timer { kind, due_at, account: self.id, storage };
            put_row(state, &timer.to_key(), &TimerProgress::default());
        }
        put_row(state, &header_key, &header);
        Ok(())
    }
}

fn put_row<T: Serialize>(state: &mut dyn State, key: &Key<T>, value: &T) {
    state.put(key.keyspace, key, encode(value).into());
}
