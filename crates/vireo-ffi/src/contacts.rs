//! The calls that name, block and report other accounts.

use std::collections::HashMap;

use crate::addresses::resolve_account;
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Names `account` in this profile.
    async fn set_contact(&self, name: String, account: String) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.set_contact(&name, resolve_account(&client, account).await?).await?)
            })
            .await
    }

    /// Removes a contact and returns whether it existed.
    async fn remove_contact(&self, name: String) -> Result<bool> {
        self.0.run_call(|client| async move { Ok(client.remove_contact(&name).await?) }).await
    }

    /// Returns the account id of each contact name.
    async fn list_contacts(&self) -> Result<HashMap<String, String>> {
        self.0
            .run_call(|client| async move {
                let contacts = client.list_contacts().await?.into_iter();
                Ok(contacts.map(|(name, account)| (name, account.to_string())).collect())
            })
            .await
    }

    /// Blocks or unblocks `sender`.
    async fn set_blocked(&self, sender: String, blocked: bool) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.set_blocked(resolve_account(&client, sender).await?, blocked).await?)
            })
            .await
    }

    /// Reports the sender of a recent message to the operators of both homes.
    #[uniffi::method(default(reason = ""))]
    async fn report_sender(&self, sender: String, reason: String) -> Result<()> {
        self.0
            .run_call(|client| async move {
                Ok(client.report_sender(resolve_account(&client, sender).await?, &reason).await?)
            })
            .await
    }
}
