//! The requesting end of a replication connection.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::stream::{self, Fuse};
use futures_util::{SinkExt, Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_util::codec::Framed;
use vireo_reliability::{PendingRequests, StallTimer};
use vireo_transport::{Arrival, ClientStream, DialPolicy, Dialer, FrameCodec, Identity, PublicKey};

use super::message::{LeaderRequest, Report, Request, Response};
use super::{MAX_FRAME_BYTES, MAX_UNANSWERED_COUNT, PROTOCOL};
use crate::election::Impairment;
use crate::startup::Progress;
use crate::types::{GroupId, LogId};
use crate::{MemberKeys, ReplicaOptions, ReplicationConfig};

/// Reaches the other nodes of the group.
#[derive(Clone)]
pub(crate) struct Connector {
    policy: DialPolicy,
    pub member_keys: watch::Receiver<MemberKeys>,
    /// Whether `member_keys` come from a key file of their own, as in a directory.
    pub has_member_key_file: bool,
    group_key: PublicKey,
    own_address: String,
    /// The round trip and the failed attempts of each address, which extend its next attempt.
    dial_timers: Arc<Mutex<HashMap<String, StallTimer<Instant>>>>,
    /// The silence, beyond a round trip, that ends a connection attempt or a small request.
    pub timeout: Duration,
}

impl Connector {
    pub fn new(options: &ReplicaOptions, config: &ReplicationConfig) -> Self {
        let timeout = config.election_timeout() * 4;
        let connector = Self::with_timeout(
            &options.seed,
            options.source_address,
            config.address.clone(),
            timeout,
        );
        Self {
            member_keys: options.member_keys.clone().unwrap_or(connector.member_keys),
            has_member_key_file: options.member_keys.is_some(),
            ..connector
        }
    }

    pub(super) fn with_timeout(
        seed: &[u8; 32],
        source_address: Option<IpAddr>,
        own_address: String,
        timeout: Duration,
    ) -> Self {
        let identity = Identity::from_seed(seed);
        // The addresses come from the operator's own configuration files.
        let policy = DialPolicy {
            source_address,
            allow_private_addresses: true,
            timeout: timeout.max(DialPolicy::default().timeout),
        };
        let group_key = identity.public_key();
        Self {
            group_key,
            policy,
            member_keys: watch::channel(MemberKeys { identity, accepted_keys: vec![group_key] }).1,
            has_member_key_file: false,
            own_address,
            dial_timers: Arc::default(),
            timeout,
        }
    }

    pub async fn fetch_report(&self, address: &str) -> io::Result<Option<Report>> {
        match self.create_client(address).send_request((Request::GetReport, self.timeout)).await? {
            Response::Report(report) => Ok(report),
            response => Err(response.into_error()),
        }
    }

    pub async fn fetch_time_without_start(
        &self,
        address: &str,
        last_log_id: Option<LogId>,
    ) -> io::Result<Option<Duration>> {
        let request = (Request::GetTimeWithoutStart(last_log_id), self.timeout);
        match self.create_client(address).send_request(request).await? {
            Response::TimeWithoutStart(duration) => Ok(duration),
            response => Err(response.into_error()),
        }
    }

    pub async fn fetch_impairment(&self, address: &str) -> io::Result<Impairment> {
        let request = (Request::GetImpairment, self.timeout);
        match self.create_client(address).send_request(request).await? {
            Response::Impairment(impairment) => Ok(impairment),
            response => Err(response.into_error()),
        }
    }

    pub async fn send_leader_request(
        &self,
        address: &str,
        group_id: GroupId,
        request: LeaderRequest,
    ) -> io::Result<Progress> {
        let request = Request::Leader(group_id, request);
        match self.create_client(address).send_request((request, self.timeout * 2)).await? {
            Response::Committed(progress) => Ok(progress),
            response => Err(response.into_error()),
        }
    }

    pub(super) fn create_client(&self, address: &str) -> Client {
        Client {
            connector: self.clone(),
            address: address.to_owned(),
            connection: None,
            base_timeouts: PendingRequests::default(),
            timer: StallTimer::new(self.timeout),
        }
    }

    /// Returns a connection to `address` and its round-trip time.
    async fn connect(&self, address: &str) -> io::Result<(Connection, Duration)> {
        let stored_timer = self.dial_timers.lock().get(address).copied();
        let mut timer = stored_timer.unwrap_or(StallTimer::new(self.timeout));
        let started_at = Instant::now();
        let dialer = Dialer::new(self.member_keys.borrow().identity.clone(), self.policy);
        let dial = dialer.dial(address, &self.group_key, PROTOCOL);
        let result = timeout_at(started_at + timer.get_timeout(), dial).await;
        if result.is_ok() {
            timer.set_round_trip(started_at.elapsed());
            timer.record_response(Instant::now());
        } else {
            timer.record_expiry();
        }
        {
            let mut timers = self.dial_timers.lock();
            if timers.len() >= MAX_DIAL_TIMER_COUNT {
                timers.clear();
            }
            timers.insert(address.to_owned(), timer);
        }
        let stream = result?.map_err(io::Error::other)?;
        let mut connection = Framed::new(stream, FrameCodec::new(MAX_FRAME_BYTES));
        connection.start_send_unpin(Request::Hello(self.own_address.clone()))?;
        // TCP and TLS take one round trip each.
        Ok((connection, started_at.elapsed() / 2))
    }
}

/// Connects on demand, and reuses the connection while every request on it has been answered.
pub(super) struct Client {
    pub connector: Connector,
    pub address: String,
    connection: Option<Connection>,
    base_timeouts: PendingRequests<Duration>,
    timer: StallTimer<Instant>,
}

type Connection = Framed<ClientStream, FrameCodec<Response, Request>>;

/// A request, and the time that the other node may take to answer it once it has arrived.
pub(super) type TimedRequest = (Request, Duration);

impl Client {
    pub async fn send_request(&mut self, request: TimedRequest) -> io::Result<Response> {
        let responses = self.send_requests(stream::iter([request]));
        std::pin::pin!(responses).next().await.expect("each request has one result")
    }

    /// Pipelines `requests` and returns their responses in order. The stream ends after an error.
    pub fn send_requests(
        &mut self,
        requests: impl Stream<Item = TimedRequest> + Unpin,
    ) -> impl Stream<Item = io::Result<Response>> {
        // After an error or a cancellation, a late response must not be misread.
        if self.base_timeouts.drain().count() > 0 {
            self.connection = None;
        }
        stream::try_unfold((self, requests.fuse()), |(client, mut requests)| async move {
            let response = client.get_next_response(&mut requests).await?;
            Ok(response.map(|response| (response, (client, requests))))
        })
    }

    /// Writes requests until a response arrives. Returns `None` once all are answered.
    async fn get_next_response(
        &mut self,
        requests: &mut Fuse<impl Stream<Item = TimedRequest> + Unpin>,
    ) -> io::Result<Option<Response>> {
        loop {
            let unanswered_count = self.base_timeouts.len();
            tokio::select! {
                biased;
                response = self.read_response(), if unanswered_count > 0 => return response.map(Some),
                Some(request) = requests.next(), if unanswered_count < MAX_UNANSWERED_COUNT => {
                    self.queue_request(request).await?;
                }
                else => return Ok(None),
            }
        }
    }

    /// Queues a request, which [`Self::read_response`] writes while it reads.
    async fn queue_request(&mut self, (request, base_timeout): TimedRequest) -> io::Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let (connection, round_trip) = self.connector.connect(&self.address).await?;
                self.timer.set_round_trip(round_trip);
                connection
            }
        };
        connection.start_send_unpin(request)?;
        self.connection = Some(connection);
        if self.base_timeouts.is_empty() {
            self.timer.stop();
        }
        self.timer.start(Instant::now());
        self.base_timeouts.insert(base_timeout);
        Ok(())
    }

    /// Cancel safe.
    async fn read_response(&mut self) -> io::Result<Response> {
        let connection = self.connection.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        if let Some((_, &base_timeout)) = self.base_timeouts.iter().next() {
            self.timer.set_base_timeout(base_timeout);
        }
        loop {
            let arrival = poll_fn(|context| {
                if let Poll::Ready(Err(error)) = connection.poll_flush_unpin(context) {
                    return Poll::Ready(Arrival::Complete(Some(Err(error))));
                }
                let response = connection.poll_next_unpin(context);
                connection.get_ref().get_ref().0.monitor().classify_poll(response)
            });
            let deadline = self.timer.get_deadline().ok_or(io::ErrorKind::TimedOut)?;
            let arrival = timeout_at(deadline, arrival).await;
            match arrival.inspect_err(|_| self.timer.record_expiry())? {
                Arrival::Partial | Arrival::Complete(Some(Ok(Response::Receiving))) => {
                    self.timer.record_progress(Instant::now())
                }
                Arrival::Complete(response) => {
                    let response = response.ok_or(io::ErrorKind::UnexpectedEof)??;
                    self.base_timeouts.remove_oldest();
                    self.timer.record_response(Instant::now());
                    return Ok(response);
                }
            }
        }
    }
}

impl Response {
    /// Converts a response that is not of the type that the request expects.
    pub(super) fn into_error(self) -> io::Error {
        match self {
            Self::Refused(reason) => io::Error::other(reason),
            _ => io::Error::other("the response type does not match the request"),
        }
    }
}

/// Far above the members of a group. Forgetting an address costs it one failed attempt.
const MAX_DIAL_TIMER_COUNT: usize = 1024;
