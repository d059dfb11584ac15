//! The calls that move, recover and close the account.

use vireo_client as client;

use crate::records::{Route, StandbyPreferences, parse_text};
use crate::{Client, Result};

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Gets the account's current route.
    async fn get_route(&self) -> Result<Route> {
        self.0.run_call(|client| async move { Ok(client.get_account().await?.route.into()) }).await
    }

    /// Moves the account, with its messages, to the relay at `relay_url`.
    #[uniffi::method(default(invite = None))]
    async fn move_to(&self, relay_url: String, invite: Option<String>) -> Result<Route> {
        self.0
            .run_call(|client| async move {
                Ok(client.move_to(&relay_url, invite, &drop).await?.into())
            })
            .await
    }

    /// Claims the account for `relay_url` without its home. Unread messages are read from that home when it answers.
    #[uniffi::method(default(invite = None))]
    async fn recover_at(&self, relay_url: String, invite: Option<String>) -> Result<Route> {
        self.0
            .run_call(|client| async move {
                Ok(client.recover_at(&relay_url, invite, &drop).await?.into())
            })
            .await
    }

    /// Gets the relays to which a closing home may move the account.
    async fn get_standby_preferences(&self) -> Result<StandbyPreferences> {
        self.0
            .run_call(|client| async move {
                let preferences = client.get_standby_preferences().await?;
                let preferred_homes =
                    preferences.preferred_homes.iter().map(ToString::to_string).collect();
                Ok(StandbyPreferences { preferred_homes, any_relay: preferences.any_relay })
            })
            .await
    }

    /// Chooses up to 8 relay ids that a closing home tries first, and whether it may use others.
    #[uniffi::method(default(any_relay = true))]
    async fn set_standby_preferences(
        &self,
        preferred_homes: Vec<String>,
        any_relay: bool,
    ) -> Result<()> {
        self.0
            .run_call(|client| async move {
                let preferred_homes = preferred_homes
                    .iter()
                    .map(|home| parse_text(home))
                    .collect::<Result<_, _>>()?;
                let preferences = client::StandbyPreferences { preferred_homes, any_relay };
                Ok(client.set_standby_preferences(&preferences).await?)
            })
            .await
    }

    /// Returns the id of the federation's relay at `relay_url`.
    async fn discover_relay(&self, relay_url: String) -> Result<String> {
        self.0
            .run_call(
                |client| async move { Ok(client.discover_relay(&relay_url).await?.to_string()) },
            )
            .await
    }

    /// After a recovery, adds the unread entries that the former home at `relay_url` holds to the
    /// history at their old cursors. Returns their number.
    async fn fetch_archive(&self, relay_url: String) -> Result<u64> {
        self.0
            .run_call(|client| async move { Ok(client.fetch_archive(&relay_url).await? as u64) })
            .await
    }

    /// Asks the home whether the account has been closed.
    async fn is_account_closed(&self) -> Result<bool> {
        self.0.run_call(|client| async move { Ok(client.get_account().await?.closed) }).await
    }

    /// Closes the account permanently, which needs the account key.
    async fn close_account(&self) -> Result<()> {
        self.0.run_call(|client| async move { Ok(client.close_account().await?) }).await
    }
}
