//! Registration, moves and recovery: everything that changes which relay is an account's home.

mod consistency;
mod copy;
mod export;
mod import;
mod request;
mod rows;
mod settle;

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_protocol::{AccountId, Route};

use self::export::Export;
use self::import::Import;
pub(crate) use self::rows::add_row_checks;
use crate::RequestId;
use crate::partition::Step;
use crate::store::StorageId;

/// The volatile state of the placements in progress. After a crash, a copy starts again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Transfers {
    exports: BTreeMap<StorageId, Export>,
    imports: BTreeMap<AccountId, Import>,
    /// Until when an account whose move timed out is not fenced again.
    cooldowns: BTreeMap<AccountId, Duration>,
    /// The requests that wait, for at most a second, for the outcome of a route.
    waiters: BTreeMap<AccountId, Vec<(RequestId, Route)>>,
}

impl Transfers {
    pub fn is_empty(&self) -> bool {
        self.exports.is_empty() && self.cooldowns.is_empty()
    }

    pub fn is_exporting(&self, storage: StorageId) -> bool {
        self.exports.contains_key(&storage)
    }

    pub fn iter_exported_accounts(&self) -> impl Iterator<Item = AccountId> {
        self.exports.values().map(Export::account)
    }

    /// Tells the export of the row's account, if there is one, that the row has changed.
    pub fn mark_dirty(&mut self, key: &[u8]) {
        if let Some(prefix) = key.first_chunk()
            && let Some(export) = self.exports.get_mut(&StorageId::from_bytes(*prefix))
        {
            export.mark_dirty(key);
        }
    }
}

impl Step<'_> {
    pub fn time_out_transfers(&mut self) {
        let uptime = self.runtime.uptime;
        self.memory.transfers.exports.retain(|_, export| !export.is_abandoned(uptime));
        self.memory.transfers.cooldowns.retain(|_, until| uptime < *until);
    }
}
