//! Keeps the route cache across restarts and failovers, in a file and on the followers.
//!
//! A copy is the cache of a process that was paused at its sequence number. It counts as confirmed
//! only after the change feed since then has been applied to it, so it extends no window in which a
//! former home is believed.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use vireo_directory_client::NodeAnswers;
use vireo_protocol::directory::{Change, ChangePage, ReadChanges};
use vireo_protocol::node_query::{NodeAnswer, NodeQuery, RouteCacheHeader, SavedRoute};
use vireo_protocol::{AccountId, RouteRank};
use vireo_storage::{read_checked_file, write_checked_file};

use crate::Relay;

type RouteCopy = (RouteCacheHeader, Vec<SavedRoute>);

#[derive(Default)]
pub(crate) struct RouteCopies {
    state: Mutex<CopyState>,
    /// Notified when the node serves although the directory does not answer.
    pub service_resumed: Notify,
}

#[derive(Default)]
struct CopyState {
    /// Up to which the cache has applied the change feed.
    sequence: Option<u64>,
    gap_count: u64,
    /// Until then, the cache may hold routes of the file that the feed has not checked.
    is_file_restored: bool,
    restored_count: u64,
    saved_version: Option<u64>,
}

impl RouteCopies {
    /// Call it once the cache has applied the changes up to `sequence`.
    pub fn record_sequence(&self, sequence: Option<u64>) {
        self.state.lock().sequence = sequence;
    }

    /// Call it before the cache is cleared.
    pub fn record_gap(&self) {
        self.state.lock().gap_count += 1;
    }
}

impl Relay {
    pub(crate) async fn maintain_route_copies(self: Arc<Self>) -> Infallible {
        let path = self.get_route_file_path();
        match spawn_blocking(move || read_checked_file::<RouteCopy>(&path)).await {
            Ok(Ok(Some(copy))) => self.restore_route_file(copy).await,
            Ok(Err(error)) => tracing::warn!(%error, "ignoring the stored route cache"),
            _ => {}
        }
        self.route_copies.state.lock().is_file_restored = true;
        let save_copies = async {
            loop {
                sleep(self.compute_copy_interval().max(MIN_SAVE_INTERVAL)).await;
                self.save_route_cache().await;
            }
        };
        let fetch_copies = async {
            let mut known_version = None;
            loop {
                sleep(self.compute_copy_interval()).await;
                if let Some(Ok(Some(copy))) = self.fetch_route_cache(known_version).await {
                    known_version = Some(copy.0.version);
                    self.restore_routes(copy).await;
                }
            }
        };
        tokio::select! {
            never = save_copies => never,
            never = fetch_copies => never,
        }
    }

    /// Replaces the file, unless the cache has gained no route since.
    pub(crate) async fn save_route_cache(self: &Arc<Self>) {
        let saved_version = self.route_copies.state.lock().saved_version;
        let Some(copy) = self.copy_route_cache(saved_version).await else { return };
        let (version, path) = (copy.0.version, self.get_route_file_path());
        match spawn_blocking(move || write_checked_file(&path, &copy)).await {
            Ok(Err(error)) => tracing::warn!(%error, "cannot save the route cache"),
            _ => self.route_copies.state.lock().saved_version = Some(version),
        }
    }

    /// Returns `None` if the cache has `known_version`, is empty, or does not follow the feed yet.
    pub(crate) async fn copy_route_cache(
        self: &Arc<Self>,
        known_version: Option<u64>,
    ) -> Option<RouteCopy> {
        let header = {
            let state = self.route_copies.state.lock();
            let sequence = state.sequence.filter(|_| state.is_file_restored)?;
            // An old copy needs a long replay, and the directory keeps 262,144 changes.
            let version =
                self.metrics.route_lookups.get() + state.restored_count + sequence / MAX_COPY_LAG;
            RouteCacheHeader { federation: self.federation, sequence, version }
        };
        (Some(header.version) != known_version).then_some(())?;
        let relay = self.clone();
        let routes = spawn_blocking(move || relay.routes.list_routes()).await.ok()?;
        (!routes.is_empty()).then_some((header, routes))
    }

    /// A node that serves during an outage needs destinations at once. It treats them as it does
    /// routes from a peer, which confirm nothing.
    async fn restore_route_file(self: &Arc<Self>, copy: RouteCopy) {
        let routes = Vec::from_iter(copy.1.iter().map(|saved| saved.route));
        let mut restore = std::pin::pin!(self.restore_routes(copy));
        tokio::select! {
            () = &mut restore => return,
            () = self.route_copies.service_resumed.notified() => {}
        }
        let relay = self.clone();
        let insert = move || {
            for route in routes {
                relay.routes.restore_route(SavedRoute {
                    route,
                    is_confirmed: false,
                    is_fresh: false,
                });
            }
        };
        let _ = spawn_blocking(insert).await;
        restore.await
    }

    /// Waits for the directory, applies the later changes to `copy`, and adds the rest to the cache.
    async fn restore_routes(self: &Arc<Self>, (header, routes): RouteCopy) {
        if header.federation != self.federation {
            return;
        }
        // The node's own feed reports every change after the replay, or a gap.
        while self.route_copies.state.lock().sequence.is_none() {
            sleep(POLL_INTERVAL).await;
        }
        let gap_count = self.route_copies.state.lock().gap_count;
        let mut replay = FeedReplay::new(header.sequence);
        loop {
            match self.directory.execute_request(ReadChanges { after: Some(replay.sequence) }).await
            {
                Ok(page) if replay.apply_page(&page) => {}
                Ok(_) => break,
                Err(_) => sleep(POLL_INTERVAL).await,
            }
        }
        let relay = self.clone();
        let insert = move || {
            for chunk in routes.chunks(ROUTES_PER_LOCK) {
                let mut state = relay.route_copies.state.lock();
                for saved in chunk {
                    match state.gap_count == gap_count && replay.is_current(saved) {
                        true => {
                            relay.routes.restore_route(*saved);
                            relay.metrics.restored_routes.inc();
                        }
                        false => relay.routes.remove_unconfirmed_route(&saved.route),
                    }
                }
                state.restored_count += 1;
            }
            tracing::debug!(route_count = routes.len(), replay.has_gap, "restored the route cache");
        };
        let _ = spawn_blocking(insert).await;
    }

    async fn fetch_route_cache(
        &self,
        known_version: Option<u64>,
    ) -> Option<std::io::Result<Option<RouteCopy>>> {
        let (address, query) =
            (self.get_leader_address()?, NodeQuery::ReadRouteCache { known_version });
        let fetch = async {
            let mut answers =
                NodeAnswers::request(&self.create_node_dialer(), self.id, &address, query).await?;
            let Some(NodeAnswer::RouteCache(header)) = answers.receive_answer().await? else {
                return Ok(None);
            };
            let mut routes = Vec::new();
            while let Some(NodeAnswer::Routes(chunk)) = answers.receive_answer().await? {
                routes.extend(chunk);
            }
            Ok(Some((header, routes)))
        };
        Some(fetch.await)
    }

    /// Copies cost about 0.5 MB/s at most.
    fn compute_copy_interval(&self) -> Duration {
        (INTERVAL_PER_ROUTE * self.routes.count_routes() as u32).max(MIN_FETCH_INTERVAL)
    }

    fn get_route_file_path(&self) -> PathBuf {
        self.config.data_directory.join("route-cache")
    }
}

/// The changes since a copy was made, at most as many as the directory keeps.
struct FeedReplay {
    sequence: u64,
    ranks: HashMap<AccountId, RouteRank>,
    has_gap: bool,
}

impl FeedReplay {
    fn new(sequence: u64) -> Self {
        Self { sequence, ranks: HashMap::new(), has_gap: false }
    }

    /// Returns whether it needs another page.
    fn apply_page(&mut self, page: &ChangePage) -> bool {
        self.has_gap |= page.sequence.saturating_sub(page.changes.len() as u64) > self.sequence;
        self.sequence = page.sequence;
        for change in &page.changes {
            if let &Change::Route { account, rank } = change {
                self.ranks.insert(account, rank);
            }
        }
        page.has_more && !self.has_gap
    }

    fn is_current(&self, SavedRoute { route, .. }: &SavedRoute) -> bool {
        !self.has_gap && self.ranks.get(&route.account).is_none_or(|&rank| rank <= route.rank())
    }
}

const INTERVAL_PER_ROUTE: Duration = Duration::from_micros(150);
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(5);
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(30);
const MAX_COPY_LAG: u64 = 32_768;
/// About a millisecond, for which the change feed may wait.
const ROUTES_PER_LOCK: usize = 4096;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use vireo_protocol::{RelayId, Route};

    use super::*;

    #[test]
    fn replay_keeps_exactly_the_routes_that_are_still_current() {
        assert!((0..SEED_COUNT).all(|seed| is_replay_right(seed, None)));
        for mutant in [Mutant::IgnoresGap, Mutant::StopsAfterOnePage] {
            assert!(!(0..SEED_COUNT).all(|seed| is_replay_right(seed, Some(mutant))), "{mutant:?}");
        }
    }

    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    enum Mutant {
        IgnoresGap,
        StopsAfterOnePage,
    }

    /// Accounts move before and after the copy, and the feed keeps its last 16 changes.
    fn is_replay_right(seed: u64, mutant: Option<Mutant>) -> bool {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut routes =
            [0, 1, 2, 3, 4, 5, 6, 7].map(|id| Route::new(AccountId([id; 32]), RelayId([9; 32])));
        let (copy_sequence, mut copy, mut feed) = (random.random_range(0..8), routes, Vec::new());
        for sequence in 1..=copy_sequence + random.random_range(0..24) {
            let route = &mut routes[random.random_range(0..8)];
            *route = route.move_to(route.home);
            feed.push(Change::Route { account: route.account, rank: route.rank() });
            copy = if sequence == copy_sequence { routes } else { copy };
        }
        let (mut replay, first_kept) =
            (FeedReplay::new(copy_sequence as u64), feed.len().saturating_sub(16));
        loop {
            let start = first_kept.max(replay.sequence as usize);
            let end = feed.len().min(start + 3);
            if mutant == Some(Mutant::IgnoresGap) {
                replay.sequence = start as u64;
            }
            let page = ChangePage {
                changes: feed[start..end].to_vec(),
                sequence: end as u64,
                has_more: end < feed.len(),
            };
            if !replay.apply_page(&page) || mutant == Some(Mutant::StopsAfterOnePage) {
                break;
            }
        }
        copy.into_iter().zip(routes).all(|(route, current)| {
            let expected = route == current && first_kept <= copy_sequence;
            replay.is_current(&SavedRoute { route, is_confirmed: true, is_fresh: true }) == expected
        })
    }

    const SEED_COUNT: u64 = 200;
}
