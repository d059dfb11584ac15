//! Local names for accounts.

use std::collections::BTreeMap;

use rusqlite::Connection;
use vireo_protocol::AccountId;

use super::sql::{Encoded, Statements};
use crate::Result;

pub(crate) fn store_contact(database: &Connection, name: &str, account: AccountId) -> Result<()> {
    database.execute_cached("REPLACE INTO contacts VALUES (?, ?)", (name, Encoded(account)))?;
    Ok(())
}

pub(crate) fn load_contacts(database: &Connection) -> Result<BTreeMap<String, AccountId>> {
    let rows = database.query_rows("SELECT name, account FROM contacts", [])?;
    Ok(rows.into_iter().map(|(name, Encoded(account))| (name, account)).collect())
}
