//! The bounded cache of verified, committed routes.

use std::collections::HashMap;

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use vireo_protocol::{AccountId, Route, RouteRank};

pub(crate) struct RouteCache {
    routes: Cache<AccountId, CachedRoute>,
    /// Locked during each change of `routes`, so that no insertion misses an invalidation.
    reported_ranks: RwLock<ReportedRanks>,
}

#[derive(Clone, Copy)]
struct CachedRoute {
    route: Route,
    /// Whether a lookup has returned this route or an earlier one, so that the change feed reports
    /// every later one.
    is_confirmed: bool,
}

impl RouteCache {
    pub fn new(core_count: usize) -> Self {
        let routes = Cache::new(ROUTES_PER_CORE * core_count);
        Self { routes, reported_ranks: RwLock::default() }
    }

    pub fn get_route(&self, account: AccountId) -> Option<Route> {
        self.routes.get(&account).map(|cached| cached.route)
    }

    /// See [`vireo_core::Host::get_confirmed_rank`].
    pub fn get_confirmed_rank(&self, account: AccountId) -> Option<RouteRank> {
        match self.routes.get(&account) {
            Some(CachedRoute { route, is_confirmed: true }) => Some(route.rank()),
            _ => self.reported_ranks.read().get_rank(account),
        }
    }

    /// Caches a committed route from any source.
    pub fn update_route(&self, route: Route) {
        self.insert_route(route, false);
    }

    /// Caches a route that a lookup has returned.
    pub fn confirm_route(&self, route: Route) {
        self.insert_route(route, true);
    }

    /// Removes the account's route if it is below `rank`, and returns whether it was. Such a
    /// route is also refused if it arrives later.
    pub fn invalidate_route(&self, account: AccountId, rank: RouteRank) -> bool {
        let mut reported_ranks = self.reported_ranks.write();
        reported_ranks.record_rank(account, rank);
        self.routes.remove_if(&account, |cached| cached.route.rank() < rank).is_some()
    }

    /// Returns whether the change feed has recently reported a higher rank than that of `route`.
    pub fn is_superseded(&self, route: &Route) -> bool {
        self.reported_ranks.read().is_superseded(route)
    }

    /// Forgets everything, because the change feed has skipped changes.
    pub fn clear(&self) {
        let mut reported_ranks = self.reported_ranks.write();
        *reported_ranks = ReportedRanks::default();
        self.routes.clear();
    }

    /// A race can lose a confirmation, or leave the older of two routes until the change feed or a
    /// lookup reports the newer.
    fn insert_route(&self, route: Route, is_confirmed: bool) {
        let reported_ranks = self.reported_ranks.read();
        let entry = match self.routes.peek(&route.account) {
            _ if reported_ranks.is_superseded(&route) => return,
            None => CachedRoute { route, is_confirmed },
            Some(cached) if cached.route.rank() < route.rank() => {
                CachedRoute { route, is_confirmed: is_confirmed || cached.is_confirmed }
            }
            Some(cached) if is_confirmed && !cached.is_confirmed => {
                CachedRoute { is_confirmed, ..cached }
            }
            Some(_) => return,
        };
        self.routes.insert(route.account, entry);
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

    fn get_rank(&self, account: AccountId) -> Option<RouteRank> {
        self.current.get(&account).or_else(|| self.previous.get(&account)).copied()
    }

    fn is_superseded(&self, route: &Route) -> bool {
        self.get_rank(route.account).is_some_and(|rank| route.rank() < rank)
    }
}

/// About 20 MiB.
const ROUTES_PER_CORE: usize = 131_072;
/// Under 3 MiB, and 8 minutes of changes at 100 a second.
const RANKS_PER_GENERATION: usize = 50_000;

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;

    use super::*;

    #[test]
    fn only_a_lookup_or_the_change_feed_confirms_a_rank_until_an_eviction_or_a_gap() {
        let cache = RouteCache::new(1);
        let first = Route::new(AccountId([1; 32]), RelayId([2; 32]));
        let (account, second) = (first.account, first.move_to(RelayId([3; 32])));
        cache.update_route(second);
        assert_eq!(cache.get_confirmed_rank(account), None);
        cache.confirm_route(first);
        assert_eq!(cache.get_confirmed_rank(account), Some(second.rank()));

        cache.routes.remove(&account);
        cache.update_route(first);
        assert_eq!(cache.get_confirmed_rank(account), None);
        cache.confirm_route(first);
        cache.invalidate_route(account, second.rank());
        cache.confirm_route(first);
        assert_eq!(cache.get_confirmed_rank(account), Some(second.rank()));

        cache.confirm_route(second);
        cache.clear();
        assert_eq!(cache.get_confirmed_rank(account), None);
    }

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
