//! The calls for standby preferences.

use vireo_protocol::{RelayId, StandbyPreferences};

use crate::discovery::discover_destination;
use crate::maintenance::recorded_settings::MAX_CALL_RETRY_DELAY;
use crate::{Client, Result};

impl Client {
    /// Gets the relays to which a closing home may move the account. By default that is any relay.
    pub async fn get_standby_preferences(&self) -> Result<StandbyPreferences> {
        let context = &self.context;
        context.fetch_standby_policy().await?;
        context.choose_standby_preferences().await
    }

    /// Replaces the preferences for all devices; needs the account key. This raises the route
    /// version, which revokes the previous policy and any move that has not completed.
    pub async fn set_standby_preferences(&self, preferences: &StandbyPreferences) -> Result<()> {
        let context = &self.context;
        // A maintenance pass that repeats an earlier choice must not overtake this one.
        let _guard = context.is_maintained.lock().await;
        let route = *context.fetch_account().await?.route;
        context.change_standby_preferences(route, preferences).await?;
        context.exchange_record(MAX_CALL_RETRY_DELAY, |_| ()).await.map(drop)
    }

    /// Returns the id of the federation's relay at `relay_url`.
    pub async fn discover_relay(&self, relay_url: &str) -> Result<RelayId> {
        discover_destination(&self.context.federation, relay_url, &drop).await
    }
}
