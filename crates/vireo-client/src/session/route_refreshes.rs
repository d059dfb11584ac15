//! Merges the directory requests of the sessions of one process whose home does not answer.
//!
//! They share one connection, which has 32 requests in flight. One request for each of hundreds of
//! sessions would time out in its queue, and be repeated.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use vireo_protocol::{AccountId, RelayId};

use crate::platform::time::Instant;

/// `Route` is the result for one account.
pub(super) struct RouteRefreshes<Route> {
    waiting: Mutex<Vec<(AccountId, oneshot::Sender<Option<Route>>)>>,
    request_permits: Semaphore,
    /// The starts of the recent refreshes of descriptors.
    descriptor_times: Mutex<HashMap<RelayId, Instant>>,
}

impl<Route> RouteRefreshes<Route> {
    pub fn new() -> Self {
        Self {
            waiting: Mutex::default(),
            request_permits: Semaphore::new(MAX_REQUEST_COUNT),
            descriptor_times: Mutex::default(),
        }
    }

    /// Returns the result for `account` of a read that starts after this call, or none if that fails.
    /// Any waiting caller may run it with its own `read_routes`.
    pub async fn read_route<Read: Future<Output = Option<Vec<Option<Route>>>>>(
        &self,
        account: AccountId,
        read_routes: impl Fn(Vec<AccountId>) -> Read,
    ) -> Option<Route> {
        loop {
            if let Ok(route) = self.attempt_read(account, &read_routes).await {
                return route;
            }
        }
    }

    /// Fails if the caller that runs the read is cancelled.
    async fn attempt_read<Read: Future<Output = Option<Vec<Option<Route>>>>>(
        &self,
        account: AccountId,
        read_routes: &impl Fn(Vec<AccountId>) -> Read,
    ) -> Result<Option<Route>, oneshot::error::RecvError> {
        let (sender, mut result) = oneshot::channel();
        self.waiting.lock().push((account, sender));
        loop {
            let _permit = tokio::select! {
                biased;
                route = &mut result => return route,
                permit = self.request_permits.acquire() => permit,
            };
            let (accounts, senders): (Vec<_>, Vec<_>) = {
                let mut waiting = self.waiting.lock();
                waiting.retain(|(_, sender)| !sender.is_closed());
                let count = waiting.len().min(MAX_BATCH_LENGTH);
                waiting.drain(..count).unzip()
            };
            if accounts.is_empty() {
                break;
            }
            let mut routes = read_routes(accounts).await.unwrap_or_default().into_iter();
            // A caller may have been cancelled.
            senders.into_iter().for_each(|sender| _ = sender.send(routes.next().flatten()));
        }
        result.await
    }

    /// Returns false if another session has just started to refresh the descriptor of `relay`.
    pub fn start_descriptor_refresh(&self, relay: RelayId, now: Instant) -> bool {
        let mut times = self.descriptor_times.lock();
        times.retain(|_, time| now < *time + DESCRIPTOR_INTERVAL);
        let is_due = !times.contains_key(&relay);
        times.entry(relay).or_insert(now);
        is_due
    }
}

/// The directory serves this many requests of a device's connection at once.
const MAX_REQUEST_COUNT: usize = 4;
const MAX_BATCH_LENGTH: usize = 256;
/// Below the interval between two lookups of one session.
const DESCRIPTOR_INTERVAL: Duration = Duration::from_millis(400);

#[cfg(test)]
mod tests {
    use futures_util::future::{join, join_all};

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(280);

    #[tokio::test(start_paused = true)]
    async fn concurrent_sessions_share_requests_and_each_gets_its_own_route() {
        let (refreshes, batch_lengths) = (RouteRefreshes::new(), &Mutex::new(Vec::new()));
        let read_routes = |accounts: Vec<AccountId>| async move {
            batch_lengths.lock().push(accounts.len());
            tokio::time::sleep(ROUND_TRIP).await;
            Some(accounts.into_iter().map(Some).collect())
        };
        let accounts = Vec::from_iter((0..700).map(|_| AccountId(rand::random())));
        let reads = accounts.iter().map(|&account| refreshes.read_route(account, read_routes));
        let routes = join_all(reads).await;
        assert!(routes.into_iter().eq(accounts.into_iter().map(Some)));
        assert_eq!(*batch_lengths.lock(), [1, 1, 1, 1, 256, 256, 184]);
    }

    #[tokio::test(start_paused = true)]
    async fn session_gets_its_route_although_the_caller_of_its_request_is_cancelled() {
        let (refreshes, account) = (RouteRefreshes::new(), AccountId([1; 32]));
        let read_routes = |accounts: Vec<AccountId>| async move {
            tokio::time::sleep(ROUND_TRIP).await;
            Some(accounts.into_iter().map(Some).collect())
        };
        // The last of these gets the first free permit, and is cancelled during its request.
        let other_reads = (0..=MAX_REQUEST_COUNT).map(|_| {
            let read = refreshes.read_route(AccountId([2; 32]), read_routes);
            tokio::time::timeout(ROUND_TRIP * 3 / 2, read)
        });
        let (_, route) =
            join(join_all(other_reads), refreshes.read_route(account, read_routes)).await;
        assert_eq!(route, Some(account));
    }

    #[tokio::test(start_paused = true)]
    async fn failed_request_is_not_repeated() {
        let (refreshes, account_count) = (RouteRefreshes::<()>::new(), &Mutex::new(0));
        let read_routes = |accounts: Vec<AccountId>| async move {
            *account_count.lock() += accounts.len();
            assert!(*account_count.lock() <= 10);
            tokio::time::sleep(ROUND_TRIP).await;
            None
        };
        let reads = (0..10).map(|index| refreshes.read_route(AccountId([index; 32]), read_routes));
        assert_eq!(join_all(reads).await, [None; 10]);
    }

    #[test]
    fn descriptor_is_refreshed_once_in_each_interval() {
        let (refreshes, start) = (RouteRefreshes::<()>::new(), Instant::now());
        let results = [(1, 0), (1, 399), (2, 399), (1, 400)].map(|(relay, time_ms)| {
            let now = start + Duration::from_millis(time_ms);
            refreshes.start_descriptor_refresh(RelayId([relay; 32]), now)
        });
        assert_eq!(results, [true, false, true, true]);
    }
}
