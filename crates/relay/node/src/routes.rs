//! The bounded cache of verified, committed routes.

use std::collections::HashMap;

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use vireo_protocol::{AccountId, Route, RouteRank};

pub(crate) struct RouteCache {
    routes: Cache<AccountId, Route>,
    /// Locked during each change of `routes`, so that no insertion misses an invalidation.
    reported_ranks: RwLock<ReportedRanks>,
}

impl RouteCache {
    pub fn new(partition_count: usize) -> Self {
        let routes = Cache::new(ROUTES_PER_PARTITION * partition_count);
        Self { routes, reported_ranks: RwLock::default() }
    }

    pub fn get_route(&self, account: AccountId) -> Option<Route> {
        self.routes.get(&account)
    }

    /// A race can leave the older of two routes, until the change feed reports the newer.
    pub fn update_route(&self, route: Route) {
        let reported_ranks = self.reported_ranks.read();
        if self.routes.peek(&route.account).is_none_or(|cached| cached.rank() < route.rank())
            && !reported_ranks.is_superseded(&route)
        {
            self.routes.insert(route.account, route);
        }
    }

    /// Removes the account's route if it is below `rank`, and returns whether it was. Such a
    /// route is also refused if it arrives later.
    pub fn invalidate_route(&self, account: AccountId, rank: RouteRank) -> bool {
        let mut reported_ranks = self.reported_ranks.write();
        reported_ranks.record_rank(account, rank);
        self.routes.remove_if(&account, |cached| cached.rank() < rank).is_some()
    }

    /// Returns whether the change feed has recently reported a higher rank than that of `route`.
    pub fn is_superseded(&self, route: &Route) -> bool {
        self.reported_ranks.read().is_superseded(route)
    }
}

/// The ranks in the last changes of the feed, in two generations.
#[derive(Default)]
struct ReportedRanks {
    current: HashMap<AccountId, RouteRank>,
    previous: HashMap<AccountId, RouteRank>,
}

impl ReportedRanks {
    fn record_rank(&mut self, account: AccountId, rank: RouteRank) {
        if self.current.len() >= RANKS_PER_GENERATION {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(account, rank);
    }

    fn is_superseded(&self, route: &Route) -> bool {
        let rank = self.current.get(&route.account).or_else(|| self.previous.get(&route.account));
        rank.is_some_and(|&rank| route.rank() < rank)
    }
}

/// About 20 MiB.
const ROUTES_PER_PARTITION: usize = 131_072;
/// Under 3 MiB, and 8 minutes of changes at 100 a second.
const RANKS_PER_GENERATION: usize = 50_000;

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;

    use super::*;

    #[test]
    fn route_that_arrives_after_its_invalidation_is_not_cached() {
        let cache = RouteCache::new(1);
        let outdated = Route::new(AccountId([1; 32]), RelayId([2; 32]));
        let expected = outdated.recover_at(RelayId([3; 32]));
        cache.invalidate_route(expected.account, expected.rank());
        for _generation in 0..2 {
            cache.update_route(outdated);
            assert_eq!(cache.get_route(expected.account), None);
            for _ in 0..RANKS_PER_GENERATION {
                cache.invalidate_route(AccountId(rand::random()), 2.into());
            }
        }
        assert!(!cache.is_superseded(&outdated), "the reported ranks are unbounded");

        cache.invalidate_route(expected.account, expected.rank());
        cache.update_route(expected);
        assert_eq!(cache.get_route(expected.account), Some(expected));
    }
}
