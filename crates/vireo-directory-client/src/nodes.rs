//! Node selection and failover.
//!
//! A paused or partitioned leader closes no connection. So while a call is slow, the client asks
//! every node for its status, and repeats the call as soon as one names a newer leader.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};
use vireo_protocol::{ApiError, ErrorCode, FederationId};
use vireo_transport::{Backoff, Dialer};

use crate::connection::{Call, MAX_PENDING_CALL_COUNT, run_connection};
use crate::{Consistency, NodeStatus, Request, Response};

/// The known nodes of one directory, and the connections to them.
pub(crate) struct NodePool {
    federation: FederationId,
    dialer: Dialer,
    topology: Mutex<Topology>,
    topology_changed: Notify,
}

#[derive(Default)]
struct Topology {
    /// The seeds and the members.
    nodes: BTreeMap<String, Node>,
    members: Vec<String>,
    /// The term and address of the newest known leader, unless a call to it has failed since.
    leader: Option<(u64, String)>,
    last_probe_time: Option<Instant>,
    last_error: Option<String>,
    /// The highest `change_sequence` before the last probe. A node below it is lagging.
    expected_sequence: u64,
}

struct Node {
    is_seed: bool,
    connection: Option<mpsc::Sender<Call>>,
    /// Present while the node is ready and responsive.
    round_trip: Option<Duration>,
    unanswered_probe_time: Option<Instant>,
    change_sequence: u64,
    is_lagging: bool,
    /// Spreads clients over nodes at a similar distance.
    tie_breaker: u32,
}

impl NodePool {
    pub(crate) fn new(federation: FederationId, dialer: Dialer) -> Arc<Self> {
        let (topology, topology_changed) = Default::default();
        Arc::new(Self { federation, dialer, topology, topology_changed })
    }

    pub(crate) fn add_seeds(&self, addresses: &[String]) {
        let mut topology = self.topology.lock();
        for address in addresses.iter().take(MAX_ADDRESS_COUNT) {
            topology.add_node(address).is_seed = true;
        }
    }

    /// Returns the members' addresses, or the seeds before the first answer.
    pub(crate) fn get_addresses(&self) -> Vec<String> {
        let topology = self.topology.lock();
        match topology.members.is_empty() {
            true => topology.nodes.keys().cloned().collect(),
            false => topology.members.clone(),
        }
    }

    pub(crate) fn get_last_error(&self) -> Option<String> {
        self.topology.lock().last_error.clone()
    }

    /// Repeats `request` until a node answers it with anything but `unavailable`.
    pub(crate) async fn execute_request(
        self: &Arc<Self>,
        request: Request,
    ) -> Result<Response, ApiError> {
        let needs_leader =
            !matches!(request, Request::GetStatus | Request::Read(_, Consistency::Stale));
        let mut backoff = Backoff::new(INITIAL_RETRY_DELAY, PROBE_INTERVAL);
        loop {
            self.probe_nodes(IDLE_PROBE_INTERVAL);
            let address = self.wait_for_node(needs_leader).await;
            let result = tokio::select! {
                result = self.call_node(&address, request.clone()) => result,
                () = self.wait_for_replacement(&address, needs_leader) => continue,
            };
            match result {
                Some(Err(error)) if error.code == ErrorCode::Unavailable => {
                    self.handle_failure(&address, format!("{address}: {error}"));
                }
                Some(result) => return result,
                None => {}
            }
            sleep(backoff.next_delay()).await;
        }
    }

    /// Returns `None` if the connection failed, which its task has recorded.
    async fn call_node(
        self: &Arc<Self>,
        address: &str,
        request: Request,
    ) -> Option<Result<Response, ApiError>> {
        let connection = self.get_connection(address, self.topology.lock().nodes.get_mut(address)?);
        let (reply, result) = oneshot::channel();
        connection.send((request, reply)).await.ok()?;
        result.await.ok()
    }

    async fn wait_for_node(self: &Arc<Self>, needs_leader: bool) -> String {
        self.probe_until(|topology| topology.select_node(needs_leader).cloned()).await
    }

    async fn wait_for_replacement(self: &Arc<Self>, address: &str, needs_leader: bool) {
        sleep(SLOW_CALL_DURATION).await;
        self.probe_until(|topology| {
            let is_responsive =
                topology.nodes.get(address).is_some_and(|node| node.round_trip.is_some());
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
        topology.last_probe_time = Some(Instant::now());
        let sequences = topology.nodes.values().map(|node| node.change_sequence);
        topology.expected_sequence = sequences.max().unwrap_or(0);
        for (address, node) in &mut topology.nodes {
            match node.unanswered_probe_time {
                Some(time) if time.elapsed() > PROBE_TIMEOUT => node.round_trip = None,
                Some(_) => {}
                None => {
                    let probe = (Request::GetStatus, oneshot::channel().0);
                    let is_sent = self.get_connection(address, node).try_send(probe).is_ok();
                    node.unanswered_probe_time = is_sent.then(Instant::now);
                }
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

    fn handle_status(&self, address: &str, status: &NodeStatus, round_trip: Option<Duration>) {
        let mut topology = self.topology.lock();
        let is_lagging = status.change_sequence < topology.expected_sequence;
        if let Some(node) = topology.nodes.get_mut(address) {
            (node.change_sequence, node.is_lagging) = (status.change_sequence, is_lagging);
            node.round_trip = round_trip.or(node.round_trip).filter(|_| status.is_ready);
            node.unanswered_probe_time = None;
        }
        let is_current = topology.leader.as_ref().is_none_or(|(term, _)| status.term >= *term);
        match &status.leader {
            Some(leader) if status.is_ready && is_current => {
                topology.leader = Some((status.term, leader.clone()));
                let members = status.members.iter().take(MAX_ADDRESS_COUNT);
                topology.set_members(members.map(|member| member.address.clone()).collect());
            }
            Some(_) => {}
            None => topology.last_error = Some(format!("{address} knows no leader")),
        }
        self.topology_changed.notify_waiters();
    }

    fn handle_failure(&self, address: &str, error: String) {
        tracing::debug!(error, "a directory node is unavailable");
        let mut topology = self.topology.lock();
        topology.last_error = Some(error);
        topology.leader.take_if(|(_, leader)| leader == address);
        if let Some(node) = topology.nodes.get_mut(address) {
            (node.round_trip, node.unanswered_probe_time) = (None, None);
        }
    }
}

impl Topology {
    /// Returns the leader, or the nearest responsive node that is not lagging.
    fn select_node(&self, needs_leader: bool) -> Option<&String> {
        if needs_leader {
            return self.leader.as_ref().map(|(_, address)| address);
        }
        let ranked_nodes = self.nodes.iter().filter_map(|(address, node)| {
            let distance = node.round_trip?.as_millis() / ROUND_TRIP_RESOLUTION.as_millis();
            Some((node.is_lagging, distance, node.tie_breaker, address))
        });
        ranked_nodes.min().map(|(.., address)| address)
    }

    fn set_members(&mut self, members: Vec<String>) {
        self.nodes.retain(|address, node| node.is_seed || members.contains(address));
        for address in &members {
            self.add_node(address);
        }
        self.members = members;
    }

    fn add_node(&mut self, address: &str) -> &mut Node {
        self.nodes.entry(address.to_owned()).or_insert_with(|| {
            self.last_probe_time = None;
            Node {
                is_seed: false,
                connection: None,
                round_trip: None,
                unanswered_probe_time: None,
                change_sequence: 0,
                is_lagging: false,
                tie_breaker: rand::random(),
            }
        })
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
            pool.handle_status(&address, status, round_trip);
        }
    };
    let result = match dialer.dial(&address, &federation.0, crate::DIRECTORY_PROTOCOL).await {
        Ok(stream) => run_connection(stream, &mut calls, handle_status)
            .await
            .map_err(|error| format!("the connection to {address} failed: {error}")),
        Err(error) => Err(error.to_string()),
    };
    if let (Err(error), Some(pool)) = (result, pool.upgrade()) {
        pool.handle_failure(&address, error);
    }
}

/// Bounds the addresses taken from one list of seeds or members.
const MAX_ADDRESS_COUNT: usize = 64;
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Above the longest round trip between two sites, so that a healthy call causes no probe.
const SLOW_CALL_DURATION: Duration = Duration::from_millis(500);
/// The time between probes while a call is slow or has no node.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The time between probes otherwise. They find a nearer node, or one that has lost the leader.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A node that has not answered a probe for this long receives no stale reads.
const PROBE_TIMEOUT: Duration = Duration::from_millis(700);
/// Nodes whose round-trip times fall in one interval of this length count as equally near.
const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(15);
