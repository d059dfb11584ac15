//! Recognizes the accounts that this one has never written to, whose reports of a failure are forged.
//!
//! Only an account's first and only device knows all recipients, and only until its profile is restored.

use rusqlite::Connection;
use vireo_protocol::AccountId;

use super::Repairs;
use crate::Result;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::properties::{NeverRestored, Property};

impl Repairs<'_> {
    /// Returns whether the profile proves that no device has sent `account` a message.
    pub(super) fn is_stranger(self, account: AccountId) -> Result<bool> {
        let sql = "SELECT 1 FROM addressees WHERE account = ?1
                   UNION ALL SELECT 1 FROM sent WHERE recipient = ?1";
        Ok(knows_all_recipients(self.database, self.own.account)?
            && !self.database.prepare_cached(sql)?.exists([account.0])?)
    }
}

pub(crate) fn knows_all_recipients(database: &Connection, account: AccountId) -> Result<bool> {
    Ok(NeverRestored::load(database)?.is_some()
        && load_own_device_list(database, account)?.version == 1)
}
