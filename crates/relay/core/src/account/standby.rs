//! An account's standby policy, and the standby routes of clients that sign none.

use vireo_protocol::{
    AccountResponse, ApiError, ErrorCode, RelayId, Route, Signed, StandbyPolicy,
    StandbyPreferences, check_standby_route_count,
};

use super::{AccountTransaction, RequestResult};
use crate::Result;

impl AccountTransaction<'_> {
    /// Returns a route to `home` that the account has authorized in advance.
    ///
    /// A standby route comes first, because the device that signed it may not understand a hop.
    pub fn find_standby_route(&mut self, home: RelayId) -> Result<Option<Signed<Route>>> {
        match self.read_standby_routes()?.into_iter().find(|route| route.home == home) {
            None => Ok(self
                .read_standby_policy()?
                .and_then(|policy| policy.derive_route(&self.route, home))),
            route => Ok(route),
        }
    }

    /// Returns the preferences of the policy for the account's current route version.
    pub fn read_standby_preferences(&mut self) -> Result<Option<StandbyPreferences>> {
        let policy = self.read_standby_policy()?.filter(|policy| policy.applies_to(&self.route));
        Ok(policy.map(|policy| policy.to_preferences()))
    }

    /// Returns the standby routes that follow the current route and agree with the last policy.
    pub fn read_standby_routes(&mut self) -> Result<Vec<Signed<Route>>> {
        let mut routes = self.transaction.read_or_default(&self.storage.standby_routes_key())?;
        routes.retain(|route| route.is_move_from(&self.route) && route.home != self.route.home);
        if !routes.is_empty()
            && let Some(policy) = self.read_standby_policy()?
        {
            let preferences = policy.to_preferences();
            routes.retain(|route| preferences.is_first_choice(route.home));
        }
        Ok(routes)
    }

    /// Returns the last stored policy, which may be for another route version.
    pub(super) fn read_standby_policy(&mut self) -> Result<Option<Signed<StandbyPolicy>>> {
        self.transaction.read_row(&self.storage.standby_policy_key())
    }

    /// Stores a policy for the current or the next route version.
    pub(super) fn set_standby_policy(&mut self, policy: &Signed<StandbyPolicy>) -> RequestResult {
        policy.check_home_count()?;
        let route = self.route.route;
        if policy.applies_to(&route) {
            // A device that signs its defaults must not overwrite another's concurrent choice.
            let stored = self.read_standby_policy()?;
            if stored.is_some_and(|stored| stored.version >= policy.version && stored != *policy) {
                let detail = format!(
                    "route version {} already has a standby policy; sign one for the next version, \
                     and then renew the route",
                    route.version
                );
                return Err(ApiError::new(ErrorCode::RouteConflict, detail).into());
            }
        } else if !policy.applies_to(&route.move_to(route.home)) {
            let detail = format!(
                "a standby policy needs account {}, incarnation {} and version {} or the next; got \
                 {}, {} and {}",
                route.account,
                route.incarnation,
                route.version,
                policy.account,
                policy.incarnation,
                policy.version
            );
            return Err(ApiError::new(ErrorCode::RouteConflict, detail).into());
        }
        self.transaction.write_row(&self.storage.standby_policy_key(), policy);
        self.transaction.delete_row(&self.storage.standby_routes_key());
        Ok(AccountResponse::Done)
    }

    pub(super) fn set_standby_routes(&mut self, routes: Vec<Signed<Route>>) -> RequestResult {
        validate_standby_routes(&self.route, &routes)?;
        self.transaction.write_row(&self.storage.standby_routes_key(), &routes);
        Ok(AccountResponse::Done)
    }
}

pub(crate) fn validate_standby_routes(
    current: &Route,
    routes: &[Signed<Route>],
) -> Result<(), ApiError> {
    check_standby_route_count(routes)?;
    let is_valid = |route: &Signed<Route>| {
        route.home != current.home
            && **route == Route { standby: true, ..current.move_to(route.home) }
    };
    if routes.iter().all(is_valid) {
        return Ok(());
    }
    let detail = format!(
        "a standby route needs the standby flag, another home, incarnation {} and the version after {}",
        current.incarnation, current.version
    );
    Err(ApiError::new(ErrorCode::InvalidRequest, detail))
}
