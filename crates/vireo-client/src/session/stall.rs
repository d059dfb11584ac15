//! Replaces a connection that has stopped answering, without giving it up.
//!
//! Silence does not tell a dead path from a congested link, on which the handshakes of all devices
//! would sustain the congestion. So the connection stays open until another has logged in, that one
//! is dialed at a random time and only on a path without a queue, and the directory tells meanwhile whether the home has changed.
//! See `journal/link-congestion.md`.

use std::io::ErrorKind;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use tokio::sync::watch;
use vireo_protocol::ErrorCode;
use vireo_reliability::Backoff;

use super::federation::NodeConnection;
use super::login::Connector;
use super::node_choice::NodeChoice;
use super::options::{extend_for_long_outage, get_retry_after};
use super::socket::Socket;
use super::transport::probe_path;
use super::{RelayUrl, SessionOptions};
use crate::platform::time::{Instant, sleep_until, timeout};
use crate::{Error, Result};

/// The search for a replacement. Dropping it abandons the search.
pub(super) struct Stall {
    is_urgent: watch::Sender<bool>,
    answers_pings: watch::Sender<bool>,
    /// Fails if the stalled connection is of no further use.
    pub replacement: BoxFuture<'static, Result<NodeConnection>>,
}

impl Stall {
    pub fn start(connector: Arc<Connector>, socket: &Socket) -> Self {
        let stream = &socket.stream;
        let round_trip =
            stream.get_min_round_trip().unwrap_or(Duration::MAX).min(socket.min_round_trip);
        let path = Path {
            url: socket.url.clone(),
            local_address: stream.get_local_address(),
            max_round_trip: 2 * round_trip + MAX_QUEUEING_DELAY,
        };
        let (is_urgent, urgency) = watch::channel(false);
        let (answers_pings, pong_signal) = watch::channel(false);
        let replacement = async move {
            tokio::select! {
                result = connector.dial_replacement(path, urgency, pong_signal) => result,
                () = connector.wait_for_other_home() => {
                    Err(Error::Unreachable("the home or its address has changed".to_owned()))
                }
            }
        };
        Self { is_urgent, answers_pings, replacement: replacement.boxed() }
    }

    /// Records what is unanswered on the stalled connection.
    pub fn update_state(&self, has_request: bool, has_ping: bool) {
        for (sender, new_value) in
            [(&self.is_urgent, has_request && has_ping), (&self.answers_pings, !has_ping)]
        {
            sender.send_if_modified(|value| std::mem::replace(value, new_value) != new_value);
        }
    }
}

impl Connector {
    async fn dial_replacement(
        &self,
        mut path: Path,
        mut is_urgent: watch::Receiver<bool>,
        mut answers_pings: watch::Receiver<bool>,
    ) -> Result<NodeConnection> {
        let (mut failure_count, mut min_delay) = (0, Duration::ZERO);
        let mut has_new_request = self.track_requests();
        loop {
            if has_new_request() {
                failure_count = MAX_URGENT_FAILURE_COUNT.min(failure_count);
            }
            let (started_at, random) = (Instant::now(), rand::random());
            loop {
                // A relay that answers pings is overloaded, and would be no faster on another
                // connection. A failed attempt shows that the path is at fault, so the stalled
                // connection returns with it.
                let is_soon =
                    *is_urgent.borrow() || (failure_count == 0 && !*answers_pings.borrow());
                let delay = compute_dial_delay(is_soon, failure_count, random);
                tokio::select! {
                    () = sleep_until(started_at + delay.max(min_delay)) => break,
                    Ok(()) = is_urgent.changed() => {}
                    Ok(()) = answers_pings.changed() => {}
                    () = self.retry_requested.notified(), if failure_count > MAX_URGENT_FAILURE_COUNT => {
                        failure_count = MAX_URGENT_FAILURE_COUNT;
                    }
                }
            }
            if path.has_spare_capacity(self.federation.options()).await? {
                match self.attempt_login(NodeChoice::Any, Some(is_urgent.clone())).await {
                    Err(error) if error.is_retryable() && !error.is_refusal(ErrorCode::Moved) => {
                        min_delay = get_retry_after(&error)
                    }
                    result => return result,
                }
            }
            failure_count += 1;
        }
    }

    async fn wait_for_other_home(&self) {
        let get_location = || {
            let state = self.state.borrow();
            let descriptor = self.federation.get_descriptor(state.home);
            (state.route_rank, descriptor.map(|descriptor| descriptor.client_urls.clone()))
        };
        let location = get_location();
        self.poll_directory(|| get_location() != location).await
    }
}

/// The path of the stalled connection.
struct Path {
    url: RelayUrl,
    local_address: Option<IpAddr>,
    /// Grows by half with each probe that exceeds it, because the path may have become longer.
    max_round_trip: Duration,
}

impl Path {
    /// Devices that log in only while the link has no queue together use just its spare capacity.
    /// Fails if nothing listens any more.
    async fn has_spare_capacity(&mut self, options: &SessionOptions) -> Result<bool> {
        match timeout(PROBE_TIMEOUT + self.max_round_trip, probe_path(&self.url, options)).await {
            Ok(Ok((_, address))) if Some(address) != self.local_address => Ok(true),
            Ok(Ok((round_trip, _))) if round_trip <= self.max_round_trip => Ok(true),
            Ok(Ok(_)) => {
                self.max_round_trip += self.max_round_trip / 2;
                Ok(false)
            }
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => {
                Err(Error::Unreachable(format!("cannot connect to {}: {error}", self.url)))
            }
            Ok(Err(_)) | Err(_) => Ok(false),
        }
    }
}

/// `random` is uniform in [0, 1].
fn compute_dial_delay(is_soon: bool, failure_count: u32, random: f64) -> Duration {
    let window = if is_soon { DIAL_BACKOFF.compute_delay(failure_count) } else { IDLE_DIAL_WINDOW };
    let excess_count = failure_count.saturating_sub(MAX_URGENT_FAILURE_COUNT);
    MIN_DIAL_DELAY + extend_for_long_outage(window, excess_count).mul_f64(random)
}

/// The time in which a live connection answers the ping that its timeout causes.
const MIN_DIAL_DELAY: Duration = Duration::from_millis(500);
const DIAL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(3), Duration::from_secs(30));
const IDLE_DIAL_WINDOW: Duration = Duration::from_secs(240);
/// After this many failed dials, the delays grow as in any long outage.
const MAX_URGENT_FAILURE_COUNT: u32 = 4;
/// Below the queue of a full link, and above the delay of a busy process.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_millis(2500);
