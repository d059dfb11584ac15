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

    /// Returns the result for `account` of a read that starts after this call. Any waiting caller
    /// may run that with its own `read_routes`. Returns none if it fails or its caller gives up.
    pub async fn read_route<Read: Future<Output = Option<Vec<Option<Route>>>>>(
        &self,
        account: AccountId,
        read_routes: impl Fn(Vec<AccountId>) -> Read,
    ) -> Option<Route> {
        let (sender, mut result) = oneshot::channel();
        self.waiting.lock().push((account, sender));
        loop {
            let _permit = tokio::select! {
                biased;
                route = &mut result => return route.ok()?,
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
            let routes = read_routes(accounts).await.unwrap_or_default();
            // A caller may have given up.
            senders.into_iter().zip(routes).for_each(|(sender, route)| _ = sender.send(route));
        }
        result.await.ok()?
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
    use futures_util::future::join_all;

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
