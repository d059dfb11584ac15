//! The requesting end of a replication connection.

use std::io;
use std::time::Duration;

use futures_util::{SinkExt, TryStreamExt};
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
    /// The timeout of a connection attempt, and of a request without a payload.
    pub timeout: Duration,
}

impl Connector {
    pub fn new(options: &ReplicaOptions, config: &ReplicationConfig) -> Self {
        let identity = Identity::from_seed(&options.seed);
        let (source_address, timeout) = (options.source_address, config.election_timeout() * 4);
        // The addresses come from the operator's own configuration files.
        let policy = DialPolicy { source_address, allow_private_addresses: true, timeout };
        Self { group_key: identity.public_key(), dialer: Dialer::new(identity, policy), timeout }
    }

    pub async fn fetch_report(&self, address: &str) -> io::Result<Option<Report>> {
        match self.create_client(address).send_request(Request::GetReport, self.timeout).await? {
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
        match self.create_client(address).send_request(request, self.timeout * 2).await? {
            Response::Committed(progress) => Ok(progress),
            response => Err(response.into_error()),
        }
    }

    pub(super) fn create_client(&self, address: &str) -> Client {
        Client { connector: self.clone(), address: address.to_owned(), connection: None }
    }
}

/// Connects on demand, and reuses the connection after a complete exchange.
pub(super) struct Client {
    pub connector: Connector,
    pub address: String,
    connection: Option<Framed<ClientStream, FrameCodec<Response, Request>>>,
}

impl Client {
    pub async fn send_request(
        &mut self,
        request: Request,
        timeout: Duration,
    ) -> io::Result<Response> {
        // An error or a cancellation drops the connection, so a late response is never misread.
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let Connector { dialer, group_key, .. } = &self.connector;
                let stream = dialer.dial(&self.address, group_key, PROTOCOL).await;
                Framed::new(stream.map_err(io::Error::other)?, FrameCodec::new(MAX_FRAME_BYTES))
            }
        };
        let exchange = async {
            connection.send(request).await?;
            connection.try_next().await
        };
        let response = tokio::time::timeout(timeout, exchange).await??;
        let response = response.ok_or(io::ErrorKind::UnexpectedEof)?;
        self.connection = Some(connection);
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
