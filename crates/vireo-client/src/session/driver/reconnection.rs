//! Replaces a lost connection, with backoff or by failover.

use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use tokio::time::Instant;
use vireo_protocol::{ErrorCode, RouteRank};

use super::Driver;
use crate::Error;
use crate::session::federation::NodeConnection;

impl Driver {
    /// Runs until the task is aborted.
    pub async fn run(mut self) {
        let connector = self.connector.clone();
        let options = connector.federation.options();
        let mut failure_count = 0;
        loop {
            let mut route_rank = RouteRank::from(u64::MAX);
            // Boxed, so that a connected session does not keep the memory of the handshake.
            let error = match self.wait_disconnected(Box::pin(connector.connect())).await {
                Ok(connection) => {
                    let connected_at = Instant::now();
                    route_rank = connector.state.borrow().route_rank;
                    let error = self.serve_home(connection).await;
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
                let delay = options.compute_retry_delay(failure_count, &error);
                failure_count += u32::from(tokio::time::timeout(delay, newer_route).await.is_err());
            };
            self.wait_disconnected(Box::pin(back_off)).await;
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
            let result = self.serve_connection(connection, &mut failover).await;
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
                    let attempt = match failover {
                        Some(attempt) => attempt,
                        None => connector.attempt_login(Some(&url)).boxed(),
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
