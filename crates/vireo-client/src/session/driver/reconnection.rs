//! Replaces a lost connection, with backoff or by failover.

use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use tokio::sync::watch;
use vireo_protocol::{ErrorCode, RouteRank};
use vireo_reliability::{Backoff, Jitter};

use super::Driver;
use crate::platform::time::{Instant, timeout};
use crate::session::federation::NodeConnection;
use crate::session::login::ELECTION_TIME;
use crate::session::node_choice::NodeChoice;
use crate::session::options::MAX_RETRY_DELAY;
use crate::{Error, Result};

/// What has become of the messages on one connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum TransferOutcome {
    None,
    /// Only parts of frames have arrived, which the next connection must transfer again.
    Started,
    /// An entry or the answer to a submit has arrived.
    Completed,
}

impl Driver {
    /// Runs until the task is aborted.
    pub async fn run(mut self) {
        let connector = self.connector.clone();
        let options = connector.federation.options();
        let (mut failure_count, mut wasted_count) = (0, 0);
        loop {
            let mut min_delay = Duration::ZERO;
            let mut route_rank = RouteRank::from(u64::MAX);
            let error = match self.connect_home().await {
                Ok(connection) => {
                    let connected_at = Instant::now();
                    route_rank = connector.state.borrow().route_rank;
                    self.transfers = TransferOutcome::None;
                    let error = self.serve_home(connection).await;
                    let is_wasted = self.transfers == TransferOutcome::Started;
                    if is_wasted && wasted_count > 0 {
                        let (index, random) = (wasted_count - 1, rand::random());
                        min_delay =
                            WASTE_BACKOFF.compute_jittered_delay(index, Jitter::Half, random);
                    }
                    wasted_count = if is_wasted { wasted_count + 1 } else { 0 };
                    if connected_at.elapsed() > STABLE_CONNECTION_AGE {
                        failure_count = 0;
                    }
                    error
                }
                Err(error) => {
                    self.submits.fail_all(&error);
                    self.calls.fail_unsent(&error);
                    error
                }
            };
            let back_off = async {
                connector.handle_error(&error).await;
                let mut state = connector.state.subscribe();
                let newer_route = state.wait_for(|state| state.route_rank > route_rank);
                let delay = options.compute_retry_delay(failure_count, &error).max(min_delay);
                tokio::select! {
                    biased;
                    _ = newer_route => {}
                    () = connector.wait_for_retry(delay, &error) => failure_count += 1,
                }
            };
            self.wait_disconnected(Box::pin(back_off)).await;
        }
    }

    /// Logs in, urgently if that is the session's first login or once a request waits.
    async fn connect_home(&mut self) -> Result<NodeConnection> {
        let connector = self.connector.clone();
        let (is_urgent, urgency) = watch::channel(connector.state.borrow().clock.is_none());
        // Boxed, so that a connected session does not keep the memory of the handshake.
        let mut login = Box::pin(connector.connect(Some(urgency)));
        loop {
            if !self.submits.is_empty() || self.calls.has_unsent() {
                is_urgent.send_if_modified(|is_urgent| !std::mem::replace(is_urgent, true));
            }
            tokio::select! {
                result = &mut login => return result,
                Some(command) = self.commands.recv() => self.handle_command(command),
            }
        }
    }

    /// Queues commands until `future` completes.
    async fn wait_disconnected<T>(&mut self, mut future: BoxFuture<'_, T>) -> T {
        loop {
            tokio::select! {
                output = &mut future => return output,
                Some(command) = self.commands.recv() => self.handle_command(command),
            }
        }
    }

    /// Serves `connection` and those that replace it by failover, and returns why the last ended.
    async fn serve_home(&mut self, mut connection: NodeConnection) -> Error {
        loop {
            self.is_reset_requested = false;
            let url = connection.socket.url.clone();
            let mut failover = None;
            let mut watch = self.connector.watch_leader(&connection);
            let result = self.serve_connection(connection, &mut failover, watch.as_mut()).await;
            self.abandon_unanswered_requests();
            match result {
                Ok(replacement) => connection = replacement,
                // The node has lost leadership, so a handshake with it would be wasted.
                Err(error)
                    if error.is_refusal(ErrorCode::Unavailable)
                        && self.connector.is_home_replicated() =>
                {
                    let connector = self.connector.clone();
                    connector.handle_error(&error).await;
                    if let Some(mut watch) = watch.filter(|watch| watch.get_leader_url().is_some())
                    {
                        let successor = timeout(ELECTION_TIME, watch.wait_for_successor(&url));
                        _ = self.wait_disconnected(successor.boxed()).await;
                        return error;
                    }
                    let attempt = match failover {
                        Some(attempt) => attempt,
                        None => connector.attempt_login(NodeChoice::Except(&url), None).boxed(),
                    };
                    match self.wait_disconnected(attempt).await {
                        Ok(replacement) => connection = replacement,
                        Err(error) => return error,
                    }
                }
                Err(error) => return error,
            }
        }
    }
}

/// A connection that lasted this long resets the reconnection backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);
/// Follows the second connection in a row that ends within its first message.
const WASTE_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), MAX_RETRY_DELAY);
