//! The thread that runs the directory's writes during one leadership term.

use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use vireo_directory_core::{Config, ConnectionId, Host, Leader, RequestError, Transaction};
use vireo_protocol::{ApiError, CommittedRoute, Route, SecretKey, Signed, Timestamp};
use vireo_state::{ReadError, State};
use vireo_storage::{Urgency, Writer};

use crate::clock::MedianClock;
use crate::connections::OpenConnections;
use crate::service::{Service, convert_request_error, create_unavailable_error};

/// Queues transactions for the thread that owns the [`Leader`]. Dropping the last clone ends it.
#[derive(Clone)]
pub(crate) struct LeaderHandle(mpsc::Sender<Job>);

type Job = Box<dyn FnOnce(&mut Leader, &mut Writer, &NodeHost) + Send>;

impl LeaderHandle {
    pub fn start(
        service: &Service,
        mut writer: Writer,
    ) -> Result<(Self, JoinHandle<()>), ReadError> {
        let (config, key) = (&service.config, service.key.clone());
        let config = Config {
            federation: key.to_id(),
            delivery_window: config.delivery_window,
            lease_duration: config.lease_duration,
            open_admission: config.open_admission,
        };
        let mut leader = Leader::new(config, rand::random(), &mut writer)?;
        let (connections, clock) = (service.connections.clone(), service.clock.clone());
        let host = NodeHost { term_start_time: Instant::now(), key, connections, clock };
        let (sender, mut jobs) = mpsc::channel::<Job>(MAX_QUEUED_TRANSACTION_COUNT);
        let thread = tokio::task::spawn_blocking(move || {
            while let Some(job) = jobs.blocking_recv() {
                job(&mut leader, &mut writer, &host);
            }
        });
        Ok((Self(sender), thread))
    }

    /// Runs `handle_request` atomically. Returns its result, an error too, only once everything
    /// that it read or wrote is durable under confirmed leadership.
    pub async fn run_transaction<T: Send + 'static>(
        &self,
        urgency: Urgency,
        handle_request: impl FnOnce(&mut Transaction) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (reply, result) = oneshot::channel();
        let job = move |leader: &mut Leader, writer: &mut Writer, host: &NodeHost| {
            let result =
                leader.run_transaction(writer, host, handle_request).map_err(convert_request_error);
            if result.is_err() {
                writer.roll_back();
            }
            writer.commit_with(urgency, move |commit_result| {
                // The client may have disconnected.
                let _ = reply.send(commit_result.map_err(create_unavailable_error).and(result));
            });
        };
        self.0.send(Box::new(job)).await.map_err(create_unavailable_error)?;
        result.await.map_err(create_unavailable_error)?
    }
}

struct NodeHost {
    term_start_time: Instant,
    key: SecretKey,
    connections: OpenConnections,
    clock: MedianClock,
}

impl Host for NodeHost {
    fn read_term_clock(&self) -> Duration {
        self.term_start_time.elapsed()
    }

    fn read_wall_clock(&self) -> Timestamp {
        self.clock.read_time()
    }

    fn is_connection_open(&self, connection: ConnectionId) -> bool {
        self.connections.get_address(connection).is_some()
    }

    fn sign_route(&self, route: Signed<Route>) -> CommittedRoute {
        CommittedRoute::sign(route, &self.key)
    }
}

const MAX_QUEUED_TRANSACTION_COUNT: usize = 1024;
