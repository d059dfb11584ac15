//! The decoded rows that every handler of a hosted account reads. See `journal/decoded-accounts.md`.
//!
//! A build with debug assertions also reads the stored rows, so that every test checks the cache.

use std::fmt::Debug;
use std::hash::{Hash, Hasher};

use serde::de::DeserializeOwned;
use vireo_protocol::{AccountId, DeviceId};

use crate::Result;
use crate::store::{AccountEntry, Header, Key, StorageId};
use crate::transaction::Transaction;

/// Direct-mapped by account id. Ids that are chosen to collide only cause misses.
#[derive(Debug, Default)]
pub(crate) struct AccountCache {
    /// Empty, or a power of two in length.
    entries: Vec<Option<CachedAccount>>,
    used_count: usize,
    /// The accounts that the current handler may have changed.
    changed_accounts: Vec<AccountId>,
}

#[derive(Debug)]
pub(super) struct CachedAccount {
    id: AccountId,
    pub entry: AccountEntry,
    /// That of the hosted copy, which only `with_account` writes.
    pub header: Option<Header>,
    /// The last active device that made a request.
    pub active_device: Option<DeviceId>,
}

impl AccountCache {
    pub(super) fn get_account(&self, id: AccountId) -> Option<&CachedAccount> {
        self.entries.get(self.compute_index(id))?.as_ref().filter(|cached| cached.id == id)
    }

    /// Returns the account if `storage` is its hosted copy.
    pub(super) fn get_copy(
        &mut self,
        id: AccountId,
        storage: StorageId,
    ) -> Option<&mut CachedAccount> {
        self.get_account(id)?
            .entry
            .hosting
            .as_ref()
            .filter(|hosting| hosting.storage == storage)?;
        self.changed_accounts.push(id);
        let index = self.compute_index(id);
        self.entries[index].as_mut()
    }

    pub(super) fn set_header(&mut self, id: AccountId, storage: StorageId, header: &Header) {
        if let Some(cached) = self.get_copy(id, storage) {
            cached.header = Some(header.clone());
        }
    }

    pub(super) fn insert_account(&mut self, id: AccountId, entry: AccountEntry) {
        if 2 * self.used_count >= self.entries.len() && self.entries.len() < MAX_ENTRY_COUNT {
            let length = (2 * self.entries.len()).max(2);
            self.entries.clear();
            self.entries.resize_with(length, || None);
            self.used_count = 0;
        }
        let (index, cached) = (
            self.compute_index(id),
            CachedAccount { id, entry, header: None, active_device: None },
        );
        self.used_count += usize::from(self.entries[index].replace(cached).is_none());
        self.changed_accounts.push(id);
    }

    pub fn remove_account(&mut self, id: AccountId) {
        if self.get_account(id).is_some() {
            let index = self.compute_index(id);
            self.entries[index] = None;
            self.used_count -= 1;
        }
    }

    pub fn set_savepoint(&mut self) {
        self.changed_accounts.clear();
    }

    pub fn roll_back(&mut self) {
        while let Some(id) = self.changed_accounts.pop() {
            self.remove_account(id);
        }
    }

    /// The first byte selects the partition, so it is not uniform here.
    fn compute_index(&self, id: AccountId) -> usize {
        usize::from(u16::from_le_bytes([id.0[1], id.0[2]])) & self.entries.len().wrapping_sub(1)
    }
}

impl Transaction<'_> {
    /// Returns `cached` if it is present, and otherwise reads the row.
    pub(super) fn read_unless_cached<T>(
        &mut self,
        get_key: impl FnOnce() -> Key<T>,
        cached: Option<T>,
    ) -> Result<T>
    where
        T: DeserializeOwned + Default + PartialEq + Debug,
    {
        let Some(cached) = cached else { return self.read_or_default(&get_key()) };
        debug_assert_eq!(cached, self.read_or_default(&get_key())?, "the cached row is stale");
        Ok(cached)
    }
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

const MAX_ENTRY_COUNT: usize = 16_384;
const _: () = assert!(MAX_ENTRY_COUNT * size_of::<Option<CachedAccount>>() <= 10 << 20);
