//! A second, idle connection to a replicated home, on which a follower names the leader.
//!
//! With it, a device neither pings the leader often nor logs in at the other nodes when an answer is
//! late. Both add load to a relay that is merely slow. See `journal/fleet-size.md`.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::sync::{Notify, watch};
use vireo_protocol::{LEADER_REPORT_INTERVAL, RelayId};
use vireo_reliability::{Backoff, Jitter};

use super::node_choice::{parse_client_urls, race_after_head_start};
use super::transport::{OnFollower, Stream, StreamEvent, open_stream};
use super::{Federation, RelayUrl};
use crate::platform::task::{AbortOnDropHandle, spawn};
use crate::platform::time::{sleep, timeout};

/// Outlives the connections to the leader. Dropping the last clone ends it.
#[derive(Clone)]
pub(super) struct LeaderWatch {
    pub relay: RelayId,
    /// The leader that a follower has named; `None` while no change would be reported.
    pub reports: watch::Receiver<Option<RelayUrl>>,
    dial_requested: Arc<Notify>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl LeaderWatch {
    pub fn start(federation: Federation, relay: RelayId, leader_url: RelayUrl) -> Self {
        let (sender, reports) = watch::channel(None);
        let dial_requested = Arc::new(Notify::new());
        let watcher = Watcher { federation, relay, leader_url, reports: sender };
        let task = spawn(watcher.run(dial_requested.clone()));
        Self { relay, reports, dial_requested, _task: Arc::new(AbortOnDropHandle::new(task)) }
    }

    pub fn get_leader_url(&self) -> Option<RelayUrl> {
        self.reports.borrow().clone()
    }

    /// Shortens the delay of the next dial, because the leader may have failed.
    pub fn request_dial(&self) {
        self.dial_requested.notify_one();
    }

    /// Returns once a follower names another leader than `url`.
    pub async fn wait_for_successor(&mut self, url: &RelayUrl) {
        _ = self.reports.wait_for(|report| report.as_ref().is_some_and(|other| other != url)).await;
    }
}

struct Watcher {
    federation: Federation,
    relay: RelayId,
    leader_url: RelayUrl,
    reports: watch::Sender<Option<RelayUrl>>,
}

impl Watcher {
    async fn run(mut self, dial_requested: Arc<Notify>) {
        let first_delay = self.federation.options().leader_watch_delay;
        let backoff = Backoff::new(first_delay, first_delay.max(MAX_DIAL_DELAY));
        let (mut delay_index, mut min_delay) = (0, Duration::ZERO);
        loop {
            sleep(min_delay).await;
            let delay = backoff.compute_jittered_delay(delay_index, Jitter::Half, rand::random());
            let is_urgent = timeout(delay, dial_requested.notified()).await.is_ok();
            let mut has_become_leader = false;
            if let Some((mut stream, node_url)) = Box::pin(self.dial_follower(is_urgent)).await {
                while let Some(url) = self.read_report(&mut stream).await {
                    (has_become_leader, delay_index) = (url == node_url, 0);
                    self.leader_url = url.clone();
                    self.reports.send_replace(Some(url));
                }
            }
            min_delay = URGENT_BACKOFF.compute_delay(delay_index);
            // The report of a new leader stays, so that the next dial follows the failover's logins.
            if has_become_leader {
                delay_index = FAILOVER_DELAY_INDEX;
            } else {
                delay_index = delay_index.saturating_add(1);
                self.reports.send_replace(None);
            }
        }
    }

    async fn dial_follower(&self, is_urgent: bool) -> Option<(Box<Stream>, RelayUrl)> {
        let mut urls = parse_client_urls(&**self.federation.get_descriptor(self.relay)?);
        urls.retain(|url| *url != self.leader_url);
        urls.shuffle(&mut rand::rng());
        let (options, (_, urgency)) = (self.federation.options(), watch::channel(is_urgent));
        let dial_node = |url: RelayUrl| {
            let (stall_timeout, urgency) = (options.request_timeout, Some(urgency.clone()));
            async move {
                let result = open_stream(&url, options, OnFollower::Watch, stall_timeout, urgency);
                result.await.map(|opened| (Box::new(opened.stream), url))
            }
        };
        let mut attempts = Vec::from_iter(urls.into_iter().map(dial_node));
        race_after_head_start(attempts.pop(), attempts).await?.ok()
    }

    /// Returns `None` if the connection has ended or is silent, or the report is invalid.
    async fn read_report(&self, stream: &mut Stream) -> Option<RelayUrl> {
        loop {
            let event = poll_fn(|context| stream.poll_event(context));
            let event = timeout(LEADER_REPORT_INTERVAL + MAX_REPORT_DELAY, event).await;
            if let StreamEvent::Frame(bytes) = event.ok()?.ok()? {
                let mut url: RelayUrl = str::from_utf8(&bytes).ok()?.parse().ok()?;
                url.relay = Some(self.relay);
                return Some(url);
            }
        }
    }
}

/// The least time between two dials.
const URGENT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(200), MAX_DIAL_DELAY);
const MAX_DIAL_DELAY: Duration = Duration::from_mins(10);
/// Twice the first delay.
const FAILOVER_DELAY_INDEX: u32 = 1;
const MAX_REPORT_DELAY: Duration = Duration::from_secs(15);
