//! The standby policy, under which a closing home moves the account while its devices are offline.

use std::time::Duration;

use vireo_protocol::{AccountId, AccountRequest, Route, Signed, StandbyPolicy, StandbyPreferences};

use super::recorded_settings::MAX_CALL_RETRY_DELAY;
use crate::context::Context;
use crate::platform::time::timeout;
use crate::profile::Profile;
use crate::profile::properties::{Identity, Property};
use crate::session::{DeviceSession, Federation};
use crate::settings_record::SettingsRecord;
use crate::{Error, Result};

impl Context {
    /// Signs the newest known preferences for `route`, unless the home has a policy for it.
    /// Repeats them if a recovery has replaced them with older ones.
    pub async fn maintain_standby_policy(&self, route: Route) -> Result<()> {
        if self.account_key.is_none() {
            return Ok(());
        }
        let fetched = self.fetch_standby_policy().await?;
        let preferences = self.choose_standby_preferences().await?;
        let result = match fetched {
            Some(policy) if policy.applies_to(&route) => {
                // The pass after a move or recovery signs these preferences anyway.
                if preferences != policy.to_preferences()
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
            _ => self.store_standby_policy(route, &preferences, false).await,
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
        fetch_standby_policy(session, federation, profile, *account).await
    }

    pub async fn change_standby_preferences(
        &self,
        route: Route,
        preferences: &StandbyPreferences,
    ) -> Result<()> {
        self.store_standby_policy(route.move_to(route.home), preferences, true).await?;
        self.renew_route(route).await
    }

    /// Returns the last choice, which a recovery may have replaced in the home's policy.
    pub async fn choose_standby_preferences(&self) -> Result<StandbyPreferences> {
        let seen = self.profile.read(StandbyPolicy::load).await?;
        let (mut record, mut is_current) =
            (self.profile.read(SettingsRecord::load).await?.unwrap_or_default(), false);
        // That policy can also be a later choice, which only the directory's record shows.
        if seen.as_ref().is_some_and(|seen| record.is_reverted_by(seen))
            && let Some(result) = self.exchange_record(MAX_CALL_RETRY_DELAY, |_| ()).await?
        {
            (record, is_current) = result;
        }
        Ok(record.choose_preferences(seen.as_ref(), is_current))
    }

    async fn store_standby_policy(
        &self,
        route: Route,
        preferences: &StandbyPreferences,
        is_choice: bool,
    ) -> Result<()> {
        let policy =
            StandbyPolicy::sign(self.get_account_key()?, self.federation.id(), route, preferences);
        policy.check_home_count()?;
        self.session.update_account(AccountRequest::SetStandbyPolicy(policy.clone())).await?;
        store_seen_policy(&self.profile, policy, is_choice).await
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
) -> Result<Option<StandbyPolicy>> {
    let Some(policy) = session.get_standby_policy().await? else { return Ok(None) };
    if policy.account != account {
        let detail =
            format!("got the standby policy of {}, expected that of {account}", policy.account);
        return Err(Error::RelayMisbehaved(detail));
    }
    let policy = federation.verify_record(policy)?;
    store_seen_policy(profile, policy.clone(), false).await?;
    Ok(Some(policy.record))
}

/// Keeps the newest policy, so that neither a recovery nor a home can reset the preferences. One that
/// `is_choice` also becomes the last change in the profile's record.
async fn store_seen_policy(
    profile: &Profile,
    policy: Signed<StandbyPolicy>,
    is_choice: bool,
) -> Result<()> {
    let store = profile.write(move |database| {
        if is_choice {
            SettingsRecord::update_stored(database, |record| record.set_policy(policy.clone()))?;
        }
        let has_account_key =
            Identity::load(database)?.is_some_and(|own| own.account_seed.is_some());
        let is_kept = |stored: StandbyPolicy| {
            stored.version > policy.version || has_account_key && is_reverted(&stored, &policy)
        };
        if StandbyPolicy::load(database)?.is_some_and(is_kept)
            || Signed::load(database)?.as_ref() == Some(&policy)
        {
            return Ok(());
        }
        policy.record.store(database)?;
        policy.store(database)
    });
    store.await
}

/// Returns whether the device that signed `next` for a recovery had older preferences than `stored`. Each choice
/// takes a route version, so none lies between the two. This needs no record, which ae6e30d does not have.
fn is_reverted(stored: &StandbyPolicy, next: &StandbyPolicy) -> bool {
    next.version.checked_sub(1) == Some(stored.version)
        && next.incarnation > stored.incarnation
        && next.to_preferences() != stored.to_preferences()
}

/// The home may vanish, and a maintenance pass must end before the next can start.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(30);
