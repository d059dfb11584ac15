//! Connections to the nodes, retries and failover.
//!
//! A paused or partitioned leader closes no connection. So while a call is slow, the client asks
//! every node for its status, and repeats the call as soon as one names a newer leader.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use vireo_protocol::directory::{GetStatus, NodeStatus, Request, Response};
use vireo_protocol::{ApiError, DIRECTORY_PROTOCOLS, ErrorCode, FederationId};
use vireo_reliability::{Backoff, Jitter};
use vireo_transport::Dialer;

use crate::connection::{Call, MAX_PENDING_CALL_COUNT, SharedTimer, run_connection};
use crate::topology::{Node, Topology};

/// The known nodes of one directory, and the connections to them.
pub(crate) struct NodePool {
    federation: FederationId,
    dialer: Dialer,
    topology: Mutex<Topology>,
    topology_changed: Notify,
}

impl NodePool {
    pub(crate) fn new(federation: FederationId, dialer: Dialer) -> Arc<Self> {
        let (topology, topology_changed) = Default::default();
        Arc::new(Self { federation, dialer, topology, topology_changed })
    }

    pub(crate) fn add_seeds(&self, addresses: &[String]) {
        self.topology.lock().add_seeds(addresses);
    }

    pub(crate) fn get_addresses(&self) -> Vec<String> {
        self.topology.lock().get_addresses()
    }

    pub(crate) fn get_last_error(&self) -> Option<String> {
        self.topology.lock().last_error.clone()
    }

    pub(crate) fn get_last_status(&self) -> Option<NodeStatus> {
        self.topology.lock().last_status.clone()
    }

    /// Repeats `request` until a node answers it with anything but `unavailable`.
    pub(crate) async fn execute_request(
        self: &Arc<Self>,
        request: Request,
        timer: &SharedTimer,
    ) -> Result<Response, ApiError> {
        let needs_leader = request.needs_leader();
        let mut failure_count = 0;
        loop {
            self.probe_nodes(IDLE_PROBE_INTERVAL);
            let address = self.wait_for_node(needs_leader).await;
            let result = tokio::select! {
                result = self.call_node(&address, request.clone(), Some(timer.clone())) => result,
                () = self.wait_for_replacement(&address, needs_leader, timer) => continue,
            };
            match result {
                Some(Err(error)) if error.code == ErrorCode::Unavailable => {
                    self.topology.lock().handle_failure(&address, format!("{address}: {error}"));
                }
                Some(Ok(response)) if needs_leader => {
                    self.confirm_leader(&address);
                    return Ok(response);
                }
                Some(result) => return result,
                None => {}
            }
            sleep(BACKOFF.compute_jittered_delay(failure_count, Jitter::Half, rand::random()))
                .await;
            failure_count += 1;
        }
    }

    /// Sends `request` once, to the node at `address`. Probes keep the connection open meanwhile.
    pub(crate) async fn execute_at_node(
        self: &Arc<Self>,
        address: &str,
        request: Request,
    ) -> Result<Response, ApiError> {
        let result = tokio::select! {
            result = self.call_node(address, request, None) => result,
            never = self.probe_until(|_| None) => never,
        };
        result.unwrap_or_else(|| {
            Err(ApiError::new(ErrorCode::Unavailable, format!("{address} does not answer")))
        })
    }

    /// Returns `None` if the connection failed, which its task has recorded.
    async fn call_node(
        self: &Arc<Self>,
        address: &str,
        request: Request,
        timer: Option<SharedTimer>,
    ) -> Option<Result<Response, ApiError>> {
        let connection = self.get_connection(address, self.topology.lock().nodes.get_mut(address)?);
        let (reply, result) = oneshot::channel();
        connection.send(Call { request, reply, timer }).await.ok()?;
        result.await.ok()
    }

    async fn wait_for_node(self: &Arc<Self>, needs_leader: bool) -> String {
        self.probe_until(|topology| topology.select_node(needs_leader).cloned()).await
    }

    async fn wait_for_replacement(
        self: &Arc<Self>,
        address: &str,
        needs_leader: bool,
        timer: &SharedTimer,
    ) {
        // A probe waits behind a slow transfer, so the transfer's progress counts instead.
        let called_at = Instant::now();
        let is_transferring = || {
            let progress_time = timer.lock().get_silence_start();
            progress_time
                .is_some_and(|time| time > called_at && time.elapsed() < MAX_PACKET_INTERVAL)
        };
        sleep(SLOW_CALL_DURATION).await;
        self.probe_until(|topology| {
            let is_responsive =
                topology.nodes.get(address).is_some_and(|node| node.round_trip.is_some())
                    || is_transferring();
            let is_replaced = topology.select_node(needs_leader)? != address;
            (is_replaced && (needs_leader || !is_responsive)).then_some(())
        })
        .await
    }

    async fn probe_until<T>(self: &Arc<Self>, find: impl Fn(&Topology) -> Option<T>) -> T {
        loop {
            let topology_changed = self.topology_changed.notified();
            if let Some(value) = find(&self.topology.lock()) {
                return value;
            }
            self.probe_nodes(PROBE_INTERVAL);
            let _ = timeout(PROBE_INTERVAL, topology_changed).await;
        }
    }

    /// Requests every node's status, unless the last probe is more recent than `interval`.
    fn probe_nodes(self: &Arc<Self>, interval: Duration) {
        let mut topology = self.topology.lock();
        if topology.last_probe_time.is_some_and(|time| time.elapsed() < interval) {
            return;
        }
        topology.start_probe_round();
        for (address, node) in &mut topology.nodes {
            match node.unanswered_probe_time {
                Some(time)
                    if time.elapsed() > PROBE_TIMEOUT + node.round_trip.unwrap_or_default() =>
                {
                    node.round_trip = None
                }
                Some(_) => {}
                None => self.probe_node(address, node),
            }
        }
    }

    fn probe_node(self: &Arc<Self>, address: &str, node: &mut Node) {
        let probe = Call { request: GetStatus.into(), reply: oneshot::channel().0, timer: None };
        let is_sent = self.get_connection(address, node).try_send(probe).is_ok();
        node.unanswered_probe_time = is_sent.then(Instant::now);
    }

    /// Requests the member list of a leader that has answered for the first time, and then repeatedly:
    /// a relay must learn of a replacement of nodes in time to tell its devices.
    fn confirm_leader(self: &Arc<Self>, address: &str) {
        let mut topology = self.topology.lock();
        let is_outdated = topology
            .last_leader_probe_time
            .is_none_or(|time| time.elapsed() >= MEMBER_LIST_INTERVAL);
        if topology.confirm_leader(address) || is_outdated {
            topology.last_leader_probe_time = Some(Instant::now());
            if let Some(node) = topology.nodes.get_mut(address) {
                self.probe_node(address, node);
            }
        }
    }

    fn get_connection(self: &Arc<Self>, address: &str, node: &mut Node) -> mpsc::Sender<Call> {
        node.connection.take_if(|connection| connection.is_closed());
        let open_connection = || {
            let (sender, calls) = mpsc::channel(MAX_PENDING_CALL_COUNT);
            let (pool, dialer) = (Arc::downgrade(self), self.dialer.clone());
            tokio::spawn(serve_calls(pool, dialer, self.federation, address.to_owned(), calls));
            sender
        };
        node.connection.get_or_insert_with(open_connection).clone()
    }
}

/// The task of one connection. It ends when the connection fails or the pool drops the node.
async fn serve_calls(
    pool: Weak<NodePool>,
    dialer: Dialer,
    federation: FederationId,
    address: String,
    mut calls: mpsc::Receiver<Call>,
) {
    let handle_status = |status: &NodeStatus, round_trip| {
        if let Some(pool) = pool.upgrade() {
            pool.topology.lock().handle_status(&address, status, round_trip);
            pool.topology_changed.notify_waiters();
        }
    };
    let started_at = Instant::now();
    let result = match dialer.dial_protocols(&address, &federation.0, &DIRECTORY_PROTOCOLS.0).await
    {
        // TCP and TLS take one round trip each.
        Ok(stream) => run_connection(stream, started_at.elapsed() / 2, &mut calls, handle_status)
            .await
            .map_err(|error| format!("the connection to {address} failed: {error}")),
        Err(error) => Err(error.to_string()),
    };
    // A probe that was queued after `handle_failure` would stay unanswered and block all later ones.
    calls.close();
    if let (Err(error), Some(pool)) = (result, pool.upgrade()) {
        pool.topology.lock().handle_failure(&address, error);
    }
}

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), PROBE_INTERVAL);
/// Above the longest round trip between two sites, so that a healthy call causes no probe.
const SLOW_CALL_DURATION: Duration = Duration::from_millis(500);
/// The time between probes while a call is slow or has no node.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The time between probes otherwise. They find a nearer node, or one that has lost the leader.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Below the interval of lease renewals, so that each one also updates the member list.
const MEMBER_LIST_INTERVAL: Duration = Duration::from_millis(500);
/// A node that has not answered a probe for this long, beyond its round trip, gets no stale reads.
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
/// A transfer with a longer pause no longer keeps its stale read at that node.
const MAX_PACKET_INTERVAL: Duration = Duration::from_secs(3);

#[cfg(test)]
mod tests {
    use vireo_transport::{DialPolicy, Identity};

    use super::*;

    #[test]
    fn failed_connection_refuses_calls_before_its_failure_is_recorded() {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let _context = runtime.enter();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let policy = DialPolicy { allow_private_addresses: true, ..DialPolicy::default() };
        let dialer = Dialer::new(Identity::from_seed(&[1; 32]), policy);
        let pool = NodePool::new(FederationId([2; 32]), dialer);

        let _topology = pool.topology.lock();
        let connection = pool.get_connection(&address, &mut Node::default());
        drop(listener.accept().unwrap());
        let deadline = Instant::now() + Duration::from_secs(30);
        while !connection.is_closed() {
            assert!(Instant::now() < deadline, "the failed connection still accepts calls");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
