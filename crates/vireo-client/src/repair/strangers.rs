//! Recognizes the accounts that this one has never written to, whose reports of a failure are forged.
//!
//! Only an account's first and only device knows all recipients, and only until its profile is restored.

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use vireo_protocol::{AccountId, MessageKey};

use super::Repairs;
use crate::client::Context;
use crate::profile::device_lists::load_own_device_list;
use crate::profile::properties::Property;
use crate::{Error, Result};

/// Stored from the creation of a profile until a check for a restore fails.
#[derive(Serialize, Deserialize)]
pub(crate) struct NeverRestored;

impl Property for NeverRestored {
    const NAME: &'static str = "never_restored";
}

impl Context {
    /// Returns the home's highest key, and deletes [`NeverRestored`] unless the profile has that key.
    pub async fn check_highest_key(&self) -> Result<MessageKey> {
        let result = self.session.get_highest_key().await;
        let highest_key = *result.as_ref().unwrap_or(&MessageKey::MAX);
        let has_failed = self.profile.read(move |database| {
            Ok(NeverRestored::load(database)?.is_some()
                && highest_key > MessageKey::load(database)?.unwrap_or_default())
        });
        if has_failed.await? {
            self.profile.write(NeverRestored::delete).await?;
        }
        result
    }

    /// Must precede [`Repairs::is_stranger`], because the inbox does not wait for the outbox's check.
    pub async fn verify_known_recipients(&self) -> Result<()> {
        let account = self.account;
        if self.profile.read(move |database| knows_all_recipients(database, account)).await?
            && let Err(error @ Error::Profile(_)) = self.check_highest_key().await
        {
            return Err(error);
        }
        Ok(())
    }
}

impl Repairs<'_> {
    /// Returns whether the profile proves that no device has sent `account` a message.
    pub(super) fn is_stranger(self, account: AccountId) -> Result<bool> {
        let sql = "SELECT 1 FROM addressees WHERE account = ?1
                   UNION ALL SELECT 1 FROM sent WHERE recipient = ?1";
        Ok(knows_all_recipients(self.database, self.own.account)?
            && !self.database.prepare_cached(sql)?.exists([account.0])?)
    }
}

fn knows_all_recipients(database: &Connection, account: AccountId) -> Result<bool> {
    Ok(NeverRestored::load(database)?.is_some()
        && load_own_device_list(database, account)?.version == 1)
}
