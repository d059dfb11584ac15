//! Detects a restored profile by the home's highest key.

use vireo_protocol::MessageKey;

use crate::context::Context;
use crate::profile::properties::{NeverRestored, Property};
use crate::repair::strangers::knows_all_recipients;
use crate::{Error, Result};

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

    /// Must precede `Repairs::is_stranger`, because the inbox does not wait for the outbox's check.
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
