//! Registration, moves and recovery: everything that changes which relay is an account's home.

mod consistency;
mod copy;
mod deferred_claim;
mod erasure;
mod export;
mod import;
mod offer;
mod reconcile;
mod request;
mod rows;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use vireo_protocol::{AccountId, PlacementStatus, RelayId, Route};
use vireo_state::ReadError;

pub(crate) use self::copy::delete_copy;
use self::export::Export;
use self::import::{Import, ImportPause};
use self::offer::Offers;
use self::request::describe_progress;
pub(crate) use self::rows::add_row_checks;
use crate::damage::ignore_damage;
use crate::store::{AccountEntry, DeferredClaim, StorageId, build_deferred_claim_key};
use crate::transaction::Transaction;
use crate::{Host, RequestId, Result};

/// The volatile state of the placements in progress. After a crash, a copy starts again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Transfers {
    exports: BTreeMap<StorageId, Export>,
    imports: BTreeMap<AccountId, Import>,
    /// At most those that a drain makes in 30 s.
    offers: BTreeMap<AccountId, Offers>,
    /// Until when an account whose move timed out is not fenced again.
    cooldowns: BTreeMap<AccountId, Duration>,
    import_pauses: BTreeMap<AccountId, ImportPause>,
    /// The requests that wait, for at most a second, for the outcome of a route.
    waiters: BTreeMap<AccountId, Vec<(RequestId, Route)>>,
    /// The cause of each recently failed export, and the uptime until which it is reported.
    export_failures: BTreeMap<AccountId, (String, Duration)>,
}

/// A handler's working copy of one account's part of [`Transfers`].
pub(crate) struct PlacementHandler<'a> {
    transaction: Transaction<'a>,
    /// The state before this handler, for the limits that all accounts share.
    transfers: &'a Transfers,
    account: AccountId,
    export: Option<Export>,
    import: Option<Import>,
    offers: Option<Offers>,
    cooldown_until: Option<Duration>,
    import_pause: Option<ImportPause>,
    waiters: Vec<(RequestId, Route)>,
    export_failure: Option<(String, Duration)>,
    /// The stored row, which belongs to the pending route.
    deferred_claim: Option<DeferredClaim>,
}

impl Transfers {
    /// Calls `run` with the entry of `account`, and keeps the handler's state if it succeeds.
    ///
    /// Damage ends the account's export and import, as a crash would. A cache miss changes nothing.
    pub fn with_placement(
        &mut self,
        transaction: &mut Transaction<'_>,
        account: AccountId,
        run: impl FnOnce(&mut PlacementHandler<'_>, AccountEntry) -> Result,
    ) -> Result {
        let entry = transaction.read_entry(account)?;
        // Only the hosted copy is exported, and no copy has the default id.
        let storage = entry.hosting.map(|hosting| hosting.storage).unwrap_or_default();
        let read_claim = || ignore_damage(transaction.read_row(&build_deferred_claim_key(account)));
        let deferred_claim = entry.pending.is_some().then(read_claim).transpose()?;
        let mut handler = PlacementHandler {
            transaction: transaction.reborrow(),
            transfers: self,
            account,
            export: self.exports.get(&storage).cloned(),
            import: self.imports.get(&account).cloned(),
            offers: self.offers.get(&account).cloned(),
            cooldown_until: self.cooldowns.get(&account).copied(),
            import_pause: self.import_pauses.get(&account).copied(),
            waiters: self.waiters.get(&account).cloned().unwrap_or_default(),
            export_failure: self.export_failures.get(&account).cloned(),
            deferred_claim: deferred_claim.flatten().flatten(),
        };
        let result = run(&mut handler, entry);
        let PlacementHandler {
            export,
            import,
            offers,
            cooldown_until,
            import_pause,
            waiters,
            export_failure,
            ..
        } = handler;
        if result == Err(ReadError::NotCached) {
            return result;
        }
        set_value(&mut self.export_failures, account, export_failure);
        set_value(&mut self.exports, storage, export.filter(|_| result.is_ok()));
        set_value(&mut self.imports, account, import.filter(|_| result.is_ok()));
        result?;
        set_value(&mut self.offers, account, offers);
        set_value(&mut self.cooldowns, account, cooldown_until);
        set_value(&mut self.import_pauses, account, import_pause);
        set_value(&mut self.waiters, account, (!waiters.is_empty()).then_some(waiters));
        if let Some(export) = self.exports.get_mut(&storage) {
            export.remove_sent_keys();
        }
        Ok(())
    }

    /// Returns whether no timeout needs the partition's tick.
    pub fn is_idle(&self) -> bool {
        self.exports.is_empty() && self.cooldowns.is_empty() && self.offers.is_empty()
    }

    pub fn sum_reserved_bytes(&self) -> u64 {
        self.imports.values().map(Import::get_reserved_bytes).sum()
    }

    pub fn has_exports(&self) -> bool {
        !self.exports.is_empty()
    }

    pub fn is_exporting(&self, storage: StorageId) -> bool {
        self.exports.contains_key(&storage)
    }

    pub fn is_export_advancing(&self, storage: StorageId, uptime: Duration) -> bool {
        self.exports.get(&storage).is_some_and(|export| export.is_advancing(uptime))
    }

    pub fn get_fence_destination(&self, storage: StorageId) -> Option<RelayId> {
        self.exports.get(&storage)?.get_fence_destination()
    }

    pub fn iter_exported_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.exports.values().map(Export::account)
    }

    /// Returns the progress of the pending route of `entry`, if it has one.
    pub fn get_progress(
        &self,
        host: &mut dyn Host,
        entry: &AccountEntry,
    ) -> Option<PlacementStatus> {
        let import = self.imports.get(&entry.pending.as_ref()?.route.account);
        Some(describe_progress(host, entry, import))
    }

    pub fn get_export_failure(&self, account: AccountId) -> Option<String> {
        self.export_failures.get(&account).map(|(cause, _)| cause.clone())
    }

    pub fn remove_export_failure(&mut self, account: AccountId) {
        self.export_failures.remove(&account);
    }

    /// Tells the export of the row's account, if there is one, that the row has changed.
    pub fn mark_dirty(&mut self, key: Bytes) {
        if let Some(prefix) = key.first_chunk()
            && let Some(export) = self.exports.get_mut(&StorageId::from_bytes(*prefix))
        {
            export.mark_dirty(key);
        }
    }

    pub fn remove_timed_out(&mut self, uptime: Duration, host: &mut dyn Host) {
        self.exports.retain(|_, export| !export.is_abandoned(uptime, host));
        self.offers.retain(|_, offers| uptime < offers.expires_at);
        self.cooldowns.retain(|_, until| uptime < *until);
        self.import_pauses.retain(|_, pause| !pause.is_obsolete(uptime));
        self.export_failures.retain(|_, (_, until)| uptime < *until);
    }
}

fn set_value<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}
