//! The standby policy, under which a closing home moves the account while its devices are offline.

use std::time::Duration;

use tokio::time::timeout;
use vireo_protocol::{AccountId, AccountRequest, Route, StandbyPolicy, StandbyPreferences};

use crate::context::Context;
use crate::profile::Profile;
use crate::profile::properties::Property;
use crate::session::{DeviceSession, Federation};
use crate::{Error, Result};

impl Context {
    /// Signs the newest known preferences for `route`, unless the home has a policy for it.
    /// Repeats them if a recovery has replaced them with older ones.
    pub async fn maintain_standby_policy(&self, route: Route) -> Result<()> {
        if self.account_key.is_none() {
            return Ok(());
        }
        let fetched = self.fetch_standby_policy().await?;
        let preferences = self.load_standby_preferences().await?;
        let result = match fetched {
            Some(policy) if policy.applies_to(&route) => {
                let stored = self.profile.read(StandbyPolicy::load).await?;
                // The pass after a move or recovery signs these preferences anyway.
                if stored.is_some_and(|stored| is_reverted_by_recovery(&stored, &policy))
                    && let Ok(_guard) = self.route_change.try_write()
                {
                    let change = self.change_standby_preferences(route, &preferences);
                    timeout(RENEWAL_TIMEOUT, change).await.unwrap_or(Ok(()))
                } else {
                    Ok(())
                }
            }
            // A change of the preferences was interrupted. After a timeout the next pass continues.
            Some(policy) if policy.applies_to(&route.move_to(route.home)) => {
                timeout(RENEWAL_TIMEOUT, self.renew_route(route)).await.unwrap_or(Ok(()))
            }
            _ => self.store_standby_policy(route, &preferences).await,
        };
        // The route has changed again, or another device has signed first.
        if let Err(Error::Refused(error)) = &result {
            tracing::debug!(%error, "the standby policy was refused");
            return Ok(());
        }
        result
    }

    pub async fn fetch_standby_policy(&self) -> Result<Option<StandbyPolicy>> {
        let Self { session, federation, profile, account, .. } = self;
        fetch_standby_policy(session, federation, profile, *account, self.account_key.is_some())
            .await
    }

    pub async fn change_standby_preferences(
        &self,
        route: Route,
        preferences: &StandbyPreferences,
    ) -> Result<()> {
        self.store_standby_policy(route.move_to(route.home), preferences).await?;
        self.renew_route(route).await
    }

    pub async fn load_standby_preferences(&self) -> Result<StandbyPreferences> {
        let policy = self.profile.read(StandbyPolicy::load).await?;
        Ok(policy.map(|policy| policy.to_preferences()).unwrap_or_default())
    }

    async fn store_standby_policy(
        &self,
        route: Route,
        preferences: &StandbyPreferences,
    ) -> Result<()> {
        let policy =
            StandbyPolicy::sign(self.get_account_key()?, self.federation.id(), route, preferences);
        policy.check_home_count()?;
        self.session.update_account(AccountRequest::SetStandbyPolicy(policy.clone())).await?;
        record_policy(&self.profile, policy.record, false).await
    }

    async fn renew_route(&self, route: Route) -> Result<()> {
        let placement = self.federation.sign_move(self.get_account_key()?, route, route.home);
        self.session.update_route(self.federation.place_account(placement, None, drop).await?);
        Ok(())
    }
}

/// Gets the home's policy, verifies it and records it in `profile`.
pub(crate) async fn fetch_standby_policy(
    session: &DeviceSession,
    federation: &Federation,
    profile: &Profile,
    account: AccountId,
    has_account_key: bool,
) -> Result<Option<StandbyPolicy>> {
    let Some(policy) = session.get_standby_policy().await? else { return Ok(None) };
    if policy.account != account {
        let detail =
            format!("got the standby policy of {}, expected that of {account}", policy.account);
        return Err(Error::RelayMisbehaved(detail));
    }
    let policy = federation.verify_record(policy)?.record;
    record_policy(profile, policy.clone(), has_account_key).await?;
    Ok(Some(policy))
}

/// Keeps the newest policy, so that neither a recovery nor a home can reset the preferences.
/// With `keeps_reverted_choice`, it also keeps a choice that this device has to repeat.
async fn record_policy(
    profile: &Profile,
    policy: StandbyPolicy,
    keeps_reverted_choice: bool,
) -> Result<()> {
    let store = profile.write(move |database| match StandbyPolicy::load(database)? {
        Some(stored) if stored == policy || stored.version > policy.version => Ok(()),
        Some(stored) if keeps_reverted_choice && is_reverted_by_recovery(&stored, &policy) => {
            Ok(())
        }
        _ => policy.store(database),
    });
    store.await
}

/// Returns whether the device that signed `next` for a recovery had older preferences than `stored`.
/// Each change of the preferences takes a route version, so none lies between the two.
fn is_reverted_by_recovery(stored: &StandbyPolicy, next: &StandbyPolicy) -> bool {
    next.version.checked_sub(1) == Some(stored.version)
        && next.incarnation > stored.incarnation
        && next.to_preferences() != stored.to_preferences()
}

impl Property for StandbyPolicy {
    const NAME: &'static str = "standby_policy";
}

/// The home may vanish, and a maintenance pass must end before the next can start.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(30);
