//! The bounded cache of verified, committed routes.

use std::collections::HashMap;

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use vireo_protocol::{AccountId, Route};

pub(crate) struct RouteCache {
    routes: Cache<AccountId, Route>,
    /// Locked during each change of `routes`, so that no insertion misses an invalidation.
    reported_versions: RwLock<ReportedVersions>,
}

impl RouteCache {
    pub fn new(partition_count: usize) -> Self {
        let routes = Cache::new(ROUTES_PER_PARTITION * partition_count);
        Self { routes, reported_versions: RwLock::default() }
    }

    pub fn get_route(&self, account: AccountId) -> Option<Route> {
        self.routes.get(&account)
    }

    /// A race can leave the older of two routes, until the change feed reports the newer.
    pub fn update_route(&self, route: Route) {
        let reported_versions = self.reported_versions.read();
        if self.routes.peek(&route.account).is_none_or(|cached| cached.version < route.version)
            && !reported_versions.is_superseded(&route)
        {
            self.routes.insert(route.account, route);
        }
    }

    /// Removes the account's route if it is below `version`, and returns whether it was. Such a
    /// route is also refused if it arrives later.
    pub fn invalidate_route(&self, account: AccountId, version: u64) -> bool {
        let mut reported_versions = self.reported_versions.write();
        reported_versions.record_version(account, version);
        self.routes.remove_if(&account, |cached| cached.version < version).is_some()
    }

    /// Returns whether the change feed has recently reported a higher version than that of `route`.
    pub fn is_superseded(&self, route: &Route) -> bool {
        self.reported_versions.read().is_superseded(route)
    }
}

/// The versions in the last changes of the feed, in two generations.
#[derive(Default)]
struct ReportedVersions {
    current: HashMap<AccountId, u64>,
    previous: HashMap<AccountId, u64>,
}

impl ReportedVersions {
    fn record_version(&mut self, account: AccountId, version: u64) {
        if self.current.len() >= VERSIONS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(account, version);
    }

    fn is_superseded(&self, route: &Route) -> bool {
        let version =
            self.current.get(&route.account).or_else(|| self.previous.get(&route.account));
        version.is_some_and(|&version| route.version < version)
    }
}

/// About 20 MiB.
const ROUTES_PER_PARTITION: usize = 131_072;
/// Under 3 MiB, and 8 minutes of changes at 100 a second.
const VERSIONS_PER_GENERATION: usize = 50_000;

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;

    use super::*;

    #[test]
    fn route_that_arrives_after_its_invalidation_is_not_cached() {
        let cache = RouteCache::new(1);
        let outdated = Route::new(AccountId([1; 32]), RelayId([2; 32]));
        let expected = outdated.recover_at(RelayId([3; 32]));
        cache.invalidate_route(expected.account, expected.version);
        for _generation in 0..2 {
            cache.update_route(outdated);
            assert_eq!(cache.get_route(expected.account), None);
            for _ in 0..VERSIONS_PER_GENERATION {
                cache.invalidate_route(AccountId(rand::random()), 2);
            }
        }
        assert!(!cache.is_superseded(&outdated), "the reported versions are unbounded");

        cache.invalidate_route(expected.account, expected.version);
        cache.update_route(expected);
        assert_eq!(cache.get_route(expected.account), Some(expected));
    }
}
