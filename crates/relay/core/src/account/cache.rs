//! The hosted accounts in recent use, each with the decoded rows that its messages need. See
//! `journal/decoded-accounts.md`.
//!
//! Every write also goes to the store, so an account can be dropped at any time. A build with debug
//! assertions compares each cached value with the stored row, so that every test checks the cache.

use std::any::Any;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use indexmap::IndexMap;
use smallvec::SmallVec;
use vireo_protocol::{AccountId, DeviceId, MessageKey, PushSubscription};
use vireo_state::prefetch_value;

use super::cached_table::{CachedTable, KeySuffix, UntypedTable, get_key_suffix};
use crate::store::{
    AccountEntry, DeviceCursor, FlowRecord, Header, Key, OutgoingFlow, StorageId, Table,
};

/// Evicts with the CLOCK algorithm, and only between ticks, so that an index stays valid in a handler.
#[derive(Debug, Default)]
pub(crate) struct AccountCache {
    accounts: IndexMap<AccountId, CachedAccount, foldhash::fast::RandomState>,
    byte_count: usize,
    /// The accounts that may hold values which the current handler has written.
    changed_indexes: Vec<usize>,
    /// The result of the last search, because a handler reads the entry and then opens the account.
    last_index: usize,
    clock_index: usize,
    /// The uptime up to which idle accounts have been evicted.
    swept_at: Duration,
}

/// All rows but the entry are those of the hosted copy. A value of none is not cached.
#[derive(Debug, Default)]
#[repr(C)]
struct CachedAccount {
    is_referenced: bool,
    /// The default value, which no copy has, if `entry` is none.
    storage: StorageId,
    entry: Option<AccountEntry>,
    header: Option<Header>,
    active_devices: Option<ActiveDevices>,
    outgoing_flows: CachedTable<OutgoingFlow>,
    flow_records: CachedTable<FlowRecord>,
    cursors: CachedTable<DeviceCursor>,
    blocked_senders: CachedTable<()>,
    push_subscriptions: Option<PushSubscriptions>,
    /// Its share of [`AccountCache::byte_count`].
    byte_count: usize,
}

pub(crate) type ActiveDevices = SmallVec<[DeviceId; 2]>;
pub(crate) type PushSubscriptions = Vec<(DeviceId, PushSubscription)>;

impl AccountCache {
    pub(super) fn get_entry(&mut self, id: AccountId) -> Option<&AccountEntry> {
        let index = self.find_index(id)?;
        let account = &mut self.accounts[index];
        account.is_referenced = true;
        account.entry.as_ref()
    }

    /// Caches `entry` if it has a hosted copy.
    pub(super) fn insert_entry(&mut self, id: AccountId, entry: &AccountEntry) {
        let Some(hosting) = &entry.hosting else { return };
        let occupied = self.accounts.entry(id);
        let index = occupied.index();
        let account = occupied.or_default();
        (account.is_referenced, account.storage) = (true, hosting.storage);
        account.entry = Some(entry.clone());
        self.last_index = index;
        self.changed_indexes.push(index);
        self.update_byte_count(index);
    }

    pub fn invalidate_account(&mut self, id: AccountId) {
        if let Some(index) = self.find_index(id) {
            self.invalidate_index(index);
        }
    }

    /// Returns the index of the account if `storage` is its hosted copy.
    pub(super) fn find_copy(&mut self, id: AccountId, storage: StorageId) -> Option<usize> {
        self.find_index(id).filter(|&index| self.accounts[index].storage == storage)
    }

    /// Returns the copy at `index`, unless it has been invalidated since it was found.
    pub fn open_copy(&mut self, index: usize, storage: StorageId) -> Option<CachedCopy<'_>> {
        (self.accounts[index].storage == storage).then_some(CachedCopy { cache: self, index })
    }

    /// Returns the index of a cached account, for the further prefetches.
    pub fn prefetch_account(&self, id: AccountId) -> Option<usize> {
        self.accounts.get_index_of(&id).inspect(|&index| prefetch_value(&self.accounts[index]))
    }

    pub fn prefetch_tags(&mut self, index: usize, table: Table) {
        self.accounts[index].select_table(table).inspect(|rows| rows.prefetch_tags());
    }

    pub fn prefetch_row(&mut self, index: usize, table: Table, key: &[u8]) {
        if let Some(rows) = self.accounts[index].select_table(table) {
            rows.prefetch_row(&get_key_suffix(key));
        }
    }

    pub fn get_storage(&self, index: usize) -> StorageId {
        self.accounts[index].storage
    }

    pub fn set_savepoint(&mut self) {
        self.changed_indexes.clear();
    }

    pub fn roll_back(&mut self) {
        while let Some(index) = self.changed_indexes.pop() {
            self.invalidate_index(index);
        }
    }

    /// Evicts accounts until the rest fit in `max_bytes`, and those that have become idle.
    pub fn evict_accounts(&mut self, max_bytes: usize, uptime: Duration) {
        self.changed_indexes.clear();
        let mut step_count = 0;
        let elapsed = uptime.saturating_sub(self.swept_at).min(IDLE_TIMEOUT);
        if elapsed >= SWEEP_INTERVAL {
            self.swept_at = uptime;
            step_count = (self.accounts.len() * elapsed.as_millis() as usize)
                .div_ceil(IDLE_TIMEOUT.as_millis() as usize);
            if self.accounts.len() < self.accounts.capacity() / 4 {
                self.accounts.shrink_to_fit();
            }
        }
        while !self.accounts.is_empty() && (step_count > 0 || self.byte_count > max_bytes) {
            step_count = step_count.saturating_sub(1);
            let index = self.clock_index % self.accounts.len();
            // This skips the newest account, which a removal moves to `index`.
            self.clock_index = index + 1;
            if !std::mem::take(&mut self.accounts[index].is_referenced) {
                self.byte_count -= self.accounts[index].byte_count;
                self.accounts.swap_remove_index(index);
            }
        }
    }

    fn find_index(&mut self, id: AccountId) -> Option<usize> {
        if self.accounts.get_index(self.last_index).is_none_or(|(last_id, _)| *last_id != id) {
            self.last_index = self.accounts.get_index_of(&id)?;
        }
        Some(self.last_index)
    }

    fn invalidate_index(&mut self, index: usize) {
        let account = &mut self.accounts[index];
        *account = CachedAccount { byte_count: account.byte_count, ..CachedAccount::default() };
        self.update_byte_count(index);
    }

    fn update_byte_count(&mut self, index: usize) {
        let account = &mut self.accounts[index];
        let byte_count = account.count_bytes();
        self.byte_count += byte_count;
        self.byte_count -= std::mem::replace(&mut account.byte_count, byte_count);
    }
}

/// The cached rows of one hosted copy.
pub(crate) struct CachedCopy<'a> {
    cache: &'a mut AccountCache,
    index: usize,
}

impl<'a> CachedCopy<'a> {
    pub(super) fn get_header(self) -> Option<&'a Header> {
        self.cache.accounts[self.index].header.as_ref()
    }

    pub(super) fn set_header(self, header: &Header) {
        let account = &mut self.cache.accounts[self.index];
        if account.header.replace(header.clone()).is_some() {
            return;
        }
        if header.flow_record_count == 0 {
            account.flow_records.set_all_rows(std::iter::empty());
        }
        // Only a submit creates an outgoing flow.
        if header.highest_key == MessageKey::MIN {
            account.outgoing_flows.set_all_rows(std::iter::empty());
        }
    }

    pub(super) fn get_active_devices(self) -> Option<&'a ActiveDevices> {
        self.cache.accounts[self.index].active_devices.as_ref()
    }

    pub(super) fn set_active_devices(self, devices: ActiveDevices) {
        self.cache.accounts[self.index].active_devices = Some(devices);
        self.cache.update_byte_count(self.index);
    }

    pub(super) fn get_push_subscriptions(self) -> Option<&'a PushSubscriptions> {
        self.cache.accounts[self.index].push_subscriptions.as_ref()
    }

    pub(super) fn set_push_subscriptions(self, subscriptions: PushSubscriptions) {
        self.cache.accounts[self.index].push_subscriptions = Some(subscriptions);
        self.cache.update_byte_count(self.index);
    }

    /// Returns none if the row is not cached, and `Some(None)` if it is absent.
    pub fn get_row<T: 'static>(self, table: Table, key: &[u8]) -> Option<Option<&'a T>> {
        self.get_table(table)?.get_row(&get_key_suffix(key))
    }

    /// Returns the rows of `table` in no order, each with the end of its key, if all are cached.
    pub fn iter_all_rows<T: 'static>(
        self,
        table: Table,
    ) -> Option<impl Iterator<Item = (&'a KeySuffix, &'a T)>> {
        self.get_table(table)?.iter_all_rows()
    }

    /// Caches the result of a read.
    pub fn set_row<T: Clone + 'static>(self, table: Table, key: &[u8], value: Option<&T>) {
        self.change_table(table, |rows| {
            downcast_table(rows).set_row(&get_key_suffix(key), value.cloned())
        });
    }

    /// Caches the result of a scan of the whole table.
    pub fn set_all_rows<T: Clone + 'static>(self, table: Table, rows: &[(Key<T>, T)]) {
        let rows = rows.iter().map(|(key, value)| (get_key_suffix(key), value.clone()));
        self.change_table(table, |table| downcast_table(table).set_all_rows(rows));
    }

    pub fn write_row<T: Clone + 'static>(mut self, table: Table, key: &[u8], value: &T) {
        self.record_write(table);
        self.set_row(table, key, Some(value));
    }

    pub fn delete_row(mut self, table: Table, key: &[u8]) {
        self.record_write(table);
        self.change_table(table, |rows| rows.delete_row(&get_key_suffix(key)));
    }

    fn record_write(&mut self, table: Table) {
        if self.cache.changed_indexes.last() != Some(&self.index) {
            self.cache.changed_indexes.push(self.index);
        }
        let account = &mut self.cache.accounts[self.index];
        match table {
            Table::Devices => account.active_devices = None,
            Table::PushSubscriptions => account.push_subscriptions = None,
            _ => {}
        }
    }

    fn get_table<T: 'static>(self, table: Table) -> Option<&'a CachedTable<T>> {
        Some(downcast_table(self.cache.accounts[self.index].select_table(table)?))
    }

    fn change_table(self, table: Table, change: impl FnOnce(&mut dyn UntypedTable)) {
        let Some(rows) = self.cache.accounts[self.index].select_table(table) else { return };
        let byte_count = rows.count_heap_bytes();
        change(rows);
        if rows.count_heap_bytes() != byte_count {
            self.cache.update_byte_count(self.index);
        }
    }
}

impl CachedAccount {
    #[inline]
    fn select_table(&mut self, table: Table) -> Option<&mut dyn UntypedTable> {
        match table {
            Table::OutgoingFlows => Some(&mut self.outgoing_flows),
            Table::FlowRecords => Some(&mut self.flow_records),
            Table::Cursors => Some(&mut self.cursors),
            Table::BlockedSenders => Some(&mut self.blocked_senders),
            _ => None,
        }
    }

    fn count_bytes(&self) -> usize {
        let tables: [&dyn UntypedTable; 4] =
            [&self.outgoing_flows, &self.flow_records, &self.cursors, &self.blocked_senders];
        let subscriptions = self.push_subscriptions.iter().flatten();
        size_of::<(AccountId, Self)>()
            + tables.iter().map(|table| table.count_heap_bytes()).sum::<usize>()
            + self.active_devices.as_ref().map_or(0, |devices| size_of_val(&devices[..]))
            + subscriptions.map(|item| size_of_val(item) + item.1.endpoint.len()).sum::<usize>()
    }
}

fn downcast_table<T: 'static>(table: &mut dyn UntypedTable) -> &mut CachedTable<T> {
    (table as &mut dyn Any).downcast_mut().expect("the keys of a table have one value type")
}

/// The cache is no part of a partition's state: a copy starts empty, and all caches are equal.
impl Clone for AccountCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl PartialEq for AccountCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for AccountCache {}

impl Hash for AccountCache {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// The longest time in which the clock passes all accounts. An unused one stays for at most two.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
