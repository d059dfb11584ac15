//! The requesting end of a replication connection.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use futures_util::stream::{self, Fuse};
use futures_util::{SinkExt, Stream, StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::codec::Framed;
use vireo_transport::{ClientStream, DialPolicy, Dialer, FrameCodec, Identity, PublicKey};

use super::message::{LeaderRequest, Report, Request, Response};
use super::{MAX_FRAME_BYTES, PROTOCOL};
use crate::startup::Progress;
use crate::types::GroupId;
use crate::{ReplicaOptions, ReplicationConfig};

/// Reaches the other nodes of the group.
#[derive(Clone)]
pub(crate) struct Connector {
    dialer: Dialer,
    group_key: PublicKey,
    own_address: String,
    /// The timeout of a connection attempt, and of a request without a payload.
    pub timeout: Duration,
}

impl Connector {
    pub fn new(options: &ReplicaOptions, config: &ReplicationConfig) -> Self {
        let identity = Identity::from_seed(&options.seed);
        let (source_address, timeout) = (options.source_address, config.election_timeout() * 4);
        // The addresses come from the operator's own configuration files.
        let policy = DialPolicy { source_address, allow_private_addresses: true, timeout };
        Self {
            group_key: identity.public_key(),
            dialer: Dialer::new(identity, policy),
            own_address: config.address.clone(),
            timeout,
        }
    }

    pub async fn fetch_report(&self, address: &str) -> io::Result<Option<Report>> {
        match self.create_client(address).send_request((Request::GetReport, self.timeout)).await? {
            Response::Report(report) => Ok(report),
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
            timeouts: VecDeque::new(),
            wait_start_time: Instant::now(),
        }
    }
}

/// Connects on demand, and reuses the connection while every request on it has been answered.
pub(super) struct Client {
    pub connector: Connector,
    pub address: String,
    connection: Option<Framed<ClientStream, FrameCodec<Response, Request>>>,
    /// The timeout of each unanswered request, oldest first.
    timeouts: VecDeque<Duration>,
    /// When the oldest unanswered request became the oldest.
    wait_start_time: Instant,
}

/// A request, and the time that the other node may take to receive or to answer it.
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
        if !std::mem::take(&mut self.timeouts).is_empty() {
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
            let unanswered_count = self.timeouts.len();
            tokio::select! {
                biased;
                response = self.read_response(), if unanswered_count > 0 => return response.map(Some),
                Some(request) = requests.next(), if unanswered_count < MAX_UNANSWERED_COUNT => {
                    self.write_request(request).await?;
                }
                else => return Ok(None),
            }
        }
    }

    async fn write_request(&mut self, (request, limit): TimedRequest) -> io::Result<()> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let Connector { dialer, group_key, own_address, .. } = &self.connector;
                let stream = dialer.dial(&self.address, group_key, PROTOCOL).await;
                let codec = FrameCodec::new(MAX_FRAME_BYTES);
                let mut connection = Framed::new(stream.map_err(io::Error::other)?, codec);
                connection.feed(Request::Hello(own_address.clone())).await?;
                connection
            }
        };
        timeout(limit, connection.send(request)).await??;
        self.connection = Some(connection);
        if self.timeouts.is_empty() {
            self.wait_start_time = Instant::now();
        }
        self.timeouts.push_back(limit);
        Ok(())
    }

    /// Cancel safe.
    async fn read_response(&mut self) -> io::Result<Response> {
        let connection = self.connection.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let deadline = self.wait_start_time + self.timeouts[0];
        let response = timeout_at(deadline, connection.try_next()).await??;
        let response = response.ok_or(io::ErrorKind::UnexpectedEof)?;
        self.timeouts.pop_front();
        self.wait_start_time = Instant::now();
        Ok(response)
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

/// Overlaps transfer with the follower's fsync. A full window makes later requests larger, so a slow
/// follower syncs less often.
const MAX_UNANSWERED_COUNT: usize = 4;
