//! The bounded cache of verified, committed routes.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use quick_cache::sync::Cache;
use vireo_protocol::node_query::SavedRoute;
use vireo_protocol::{AccountId, Route, RouteRank};

pub(crate) struct RouteCache {
    routes: Cache<AccountId, CachedRoute>,
    /// Locked during each change of `routes`, so that no insertion misses an invalidation.
    reported_ranks: RwLock<ReportedRanks>,
    /// Until when the directory counts as deciding. One that is restored from a backup answers
    /// lookups with old routes, but renews no lease.
    fresh_until: RwLock<Option<Instant>>,
}

#[derive(Clone, Copy, PartialEq)]
struct CachedRoute {
    route: Route,
    /// Whether a lookup has returned this route or an earlier one, so that the change feed reports
    /// every later one.
    is_confirmed: bool,
    /// See [`vireo_core::Host::is_route_fresh`].
    is_fresh: bool,
}

impl RouteCache {
    pub fn new(core_count: usize) -> Self {
        let routes = Cache::new(ROUTES_PER_CORE * core_count);
        Self { routes, reported_ranks: RwLock::default(), fresh_until: RwLock::default() }
    }

    pub fn get_route(&self, account: AccountId) -> Option<Route> {
        self.routes.get(&account).map(|cached| cached.route)
    }

    /// See [`vireo_core::Host::get_confirmed_rank`].
    pub fn get_confirmed_rank(&self, account: AccountId) -> Option<RouteRank> {
        match self.routes.get(&account) {
            Some(CachedRoute { route, is_confirmed: true, .. }) => Some(route.rank()),
            _ => self.reported_ranks.read().get_rank(account),
        }
    }

    pub fn is_route_fresh(&self, account: AccountId) -> bool {
        self.routes.peek(&account).is_some_and(|cached| cached.is_fresh)
    }

    pub fn mark_route_fresh(&self, account: AccountId, rank: RouteRank) {
        if let Some(route) = self.get_route(account).filter(|route| route.rank() == rank) {
            self.insert_route(CachedRoute { route, is_confirmed: false, is_fresh: true });
        }
    }

    /// Records that the directory has answered a lease renewal at `time`.
    pub fn record_renewal(&self, time: Instant) {
        *self.fresh_until.write() = Some(time + MAX_RENEWAL_AGE);
    }

    fn has_recent_renewal(&self) -> bool {
        Some(Instant::now()) < *self.fresh_until.read()
    }

    /// Caches a committed route from any source.
    pub fn update_route(&self, route: Route) {
        let is_fresh = self.has_recent_renewal();
        self.insert_route(CachedRoute { route, is_confirmed: false, is_fresh });
    }

    /// Caches a route that a lookup has returned.
    pub fn confirm_route(&self, route: Route) {
        let is_fresh = self.has_recent_renewal();
        self.insert_route(CachedRoute { route, is_confirmed: true, is_fresh });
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

    pub fn count_routes(&self) -> usize {
        self.routes.len()
    }

    pub fn list_routes(&self) -> Vec<SavedRoute> {
        let save_route = |(_, CachedRoute { route, is_confirmed, is_fresh })| SavedRoute {
            route,
            is_confirmed,
            is_fresh,
        };
        self.routes.iter().map(save_route).collect()
    }

    /// Caches an entry of an earlier process or another node.
    pub fn restore_route(&self, SavedRoute { route, is_confirmed, is_fresh }: SavedRoute) {
        self.insert_route(CachedRoute { route, is_confirmed, is_fresh });
    }

    /// Undoes [`Self::restore_route`] of a route that may be out of date.
    pub fn remove_unconfirmed_route(&self, route: &Route) {
        self.routes
            .remove_if(&route.account, |cached| cached.route == *route && !cached.is_confirmed);
    }

    /// Forgets everything, because the change feed has skipped changes.
    pub fn clear(&self) {
        let mut reported_ranks = self.reported_ranks.write();
        *reported_ranks = ReportedRanks::default();
        *self.fresh_until.write() = None;
        self.routes.clear();
    }

    /// A race can lose a confirmation, or leave the older of two routes until the change feed or a
    /// lookup reports the newer.
    fn insert_route(&self, mut entry: CachedRoute) {
        let reported_ranks = self.reported_ranks.read();
        if reported_ranks.is_superseded(&entry.route) {
            return;
        }
        let cached = self.routes.peek(&entry.route.account);
        if let Some(cached) = cached {
            if cached.route.rank() >= entry.route.rank() {
                entry.route = cached.route;
            }
            entry.is_confirmed |= cached.is_confirmed;
            entry.is_fresh |= cached.is_fresh;
        }
        if cached != Some(entry) {
            self.routes.insert(entry.route.account, entry);
        }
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

/// Two intervals between renewals.
const MAX_RENEWAL_AGE: Duration = Duration::from_secs(2);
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
    fn route_is_fresh_only_after_a_recent_renewal_or_an_answer_of_its_home() {
        let cache = RouteCache::new(1);
        let route = Route::new(AccountId([1; 32]), RelayId([2; 32]));
        cache.record_renewal(Instant::now() - MAX_RENEWAL_AGE);
        cache.confirm_route(route);
        assert!(!cache.is_route_fresh(route.account));
        cache.record_renewal(Instant::now() + Duration::from_hours(1));
        cache.confirm_route(route);
        assert!(cache.is_route_fresh(route.account));

        cache.clear();
        cache.confirm_route(route);
        cache.mark_route_fresh(route.account, 2.into());
        assert!(!cache.is_route_fresh(route.account));
        cache.mark_route_fresh(route.account, route.rank());
        cache.update_route(route);
        assert!(cache.is_route_fresh(route.account));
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
