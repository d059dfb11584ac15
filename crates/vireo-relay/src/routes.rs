//! The bounded cache of verified, committed routes.

use quick_cache::sync::Cache;
use vireo_protocol::{AccountId, Route};

pub(crate) struct RouteCache(Cache<AccountId, Route>);

impl RouteCache {
    pub fn new(partition_count: usize) -> Self {
        Self(Cache::new(ROUTES_PER_PARTITION * partition_count))
    }

    pub fn get_route(&self, account: AccountId) -> Option<Route> {
        self.0.get(&account)
    }

    /// A race can leave the older of two routes, which has the effect of a stale lookup.
    pub fn update_route(&self, route: Route) {
        if self.0.peek(&route.account).is_none_or(|cached| cached.version < route.version) {
            self.0.insert(route.account, route);
        }
    }

    /// Removes the account's route if it is below `version`, and returns whether it was.
    pub fn invalidate_route(&self, account: AccountId, version: u64) -> bool {
        self.0.remove_if(&account, |cached| cached.version < version).is_some()
    }
}

/// About 20 MiB.
const ROUTES_PER_PARTITION: usize = 131_072;
