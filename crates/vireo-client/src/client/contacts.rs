//! The calls that name accounts.

use std::collections::BTreeMap;

use vireo_protocol::AccountId;

use crate::profile::contacts::{load_contacts, store_contact};
use crate::profile::sql::Statements;
use crate::{Client, Error, Result};

impl Client {
    /// Names `account` in this profile, replacing any contact of that name.
    pub async fn set_contact(&self, name: &str, account: AccountId) -> Result<()> {
        let is_valid = (1..=MAX_NAME_LENGTH).contains(&name.chars().count())
            && !name.contains(char::is_control)
            && !name.to_lowercase().starts_with("vireo1");
        if !is_valid {
            return Err(Error::InvalidArgument(format!(
                "contact name {name:?} must have 1 to {MAX_NAME_LENGTH} printable characters and not start with `vireo1`"
            )));
        }
        let name = name.to_owned();
        self.context.profile.write(move |database| store_contact(database, &name, account)).await
    }

    /// Removes a contact and returns whether it existed.
    pub async fn remove_contact(&self, name: &str) -> Result<bool> {
        let name = name.to_owned();
        let sql = "DELETE FROM contacts WHERE name = ?";
        Ok(self.context.profile.write(|database| database.execute_cached(sql, [name])).await? > 0)
    }

    /// Returns the contacts by name.
    pub async fn list_contacts(&self) -> Result<BTreeMap<String, AccountId>> {
        self.context.profile.read(load_contacts).await
    }
}

const MAX_NAME_LENGTH: usize = 48;
