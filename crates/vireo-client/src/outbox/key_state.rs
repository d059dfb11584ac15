//! The state of the outbox that outlasts a transaction, and is not stored.

use std::collections::{HashMap, HashSet};

use rusqlite::Connection;
use vireo_protocol::{AccountId, MessageKey};

use super::expiry_check::ExpiryCheck;
use super::group_sealing::TimelineEnd;
use super::restore_check::RestoreChecks;
use crate::Result;
use crate::key_fetch::FetchedKeys;
use crate::platform::time::Instant;
use crate::profile::sql::Statements;

/// What this process knows about its recipients' keys.
#[derive(Default)]
pub(super) struct KeyState {
    pub restore_checks: RestoreChecks,
    pub expiry_check: ExpiryCheck,
    /// While it is set, keys are fetched and no row is sealed.
    pub is_checking_for_gap: bool,
    /// The home may refuse the sealed rows up to this key, which then need new keys. `None` makes it the
    /// last sealed key: at the start, when the profile may be a backup, and after a refusal.
    pub doubtful_through: Option<MessageKey>,
    pub fetching: HashSet<AccountId>,
    /// Those of `fetching` whose first attempt has failed.
    pub unreachable: HashSet<AccountId>,
    pub timeline_end: TimelineEnd,
    /// Fetched and not yet used.
    pub fetched: HashMap<AccountId, FetchedKeys>,
    /// Used by a transaction that has not committed yet.
    pub uncommitted: HashMap<AccountId, FetchedKeys>,
    /// Holds the device lists refreshed within `DEVICE_LIST_LIFETIME`.
    pub refreshed_at: HashMap<AccountId, Instant>,
}

impl KeyState {
    /// Lists the recipients for which a row that is sealed now could overtake a refused message.
    pub fn list_waiting_recipients(&mut self, database: &Connection) -> Result<HashSet<AccountId>> {
        let last_key = match self.doubtful_through {
            Some(key) => key,
            None => {
                let sql = "SELECT key FROM outbox_sealed ORDER BY key DESC LIMIT 1";
                *self.doubtful_through.insert(database.query_value(sql, [])?.unwrap_or_default())
            }
        };
        let sql = "SELECT DISTINCT recipient FROM outbox_sealed CROSS JOIN sent USING (key) WHERE key <= ?";
        let rows = database.query_rows(sql, [last_key.0])?;
        Ok(rows.into_iter().map(|(account,)| AccountId(account)).collect())
    }

    /// After a rollback, the next transaction must store the fetched lists again.
    pub fn finish_transaction(&mut self, is_committed: bool) {
        for (account, fetched) in self.uncommitted.drain().filter(|_| !is_committed) {
            self.refreshed_at.remove(&account);
            self.fetched.insert(account, fetched);
        }
    }
}
