//! One WebSocket to one node of a relay.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};

use futures_util::future::select_ok;
use futures_util::{SinkExt, StreamExt};
use quick_cache::sync::Cache;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::{Duration, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{
    ClientFrame, LEADER_HEADER, Nonce, RelayFrame, RelayId, RelayInfo, Request, Response,
    WAIT_FOR_LEADERSHIP_HEADER, decode, encode,
};
use vireo_transport::{ClientStream, MonitoredStream, build_device_client_config};

use super::relay_clock::RelayClock;
use super::{RelayUrl, SessionOptions};
use crate::{Error, Result};

/// A connection that writes its queued requests while its owner waits for a frame.
pub(super) struct Socket {
    stream: WebSocketStream<ClientStream>,
    /// Bounded by the owner's window of unanswered requests.
    unsent: VecDeque<Message>,
    needs_flush: bool,
    last_request_id: u64,
    /// Whether the relay has sent `Closing`.
    pub is_closed: bool,
}

/// The content of a relay's first frame.
pub(super) struct Hello {
    pub info: RelayInfo,
    pub nonce: Nonce,
    pub clock: RelayClock,
}

/// What [`Socket::open`] does at a node that is not its relay's leader.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OnFollower {
    /// Waits for the node to win an election. The caller tries the other nodes meanwhile.
    Wait,
    /// Connects to the leader that the node names.
    Redirect,
}

impl Socket {
    pub async fn open(
        url: &RelayUrl,
        options: &SessionOptions,
        on_follower: OnFollower,
    ) -> Result<(Box<Self>, Hello)> {
        let (stream, requested_at) = open_stream(url, options, on_follower)
            .await
            .map_err(|error| Error::Unreachable(format!("cannot connect to {url}: {error}")))?;
        let mut socket = Box::new(Self {
            stream,
            unsent: VecDeque::new(),
            needs_flush: false,
            last_request_id: 0,
            is_closed: false,
        });
        match socket.receive_frame().await? {
            RelayFrame::Hello { info, nonce } => match url.relay {
                Some(expected) if expected != info.descriptor.relay => Err(Error::Unreachable(
                    format!("{url} is relay {}, expected {expected}", info.descriptor.relay),
                )),
                _ => {
                    let clock = RelayClock::new(info.time, requested_at, boot_time::Instant::now())
                        .ok_or_else(|| {
                            Error::Unreachable(format!("the time of {url} arrived too late"))
                        })?;
                    Ok((socket, Hello { info, nonce, clock }))
                }
            },
            _ => Err(Error::new_unexpected_response("Hello")),
        }
    }

    /// Queues `request` and returns its id.
    pub fn enqueue_request(&mut self, request: Request) -> u64 {
        self.last_request_id += 1;
        let frame = ClientFrame { request_id: self.last_request_id, request };
        self.unsent.push_back(Message::binary(encode(&frame)));
        self.last_request_id
    }

    pub fn enqueue_ping(&mut self) {
        self.unsent.push_back(Message::Ping(Default::default()));
    }

    /// Sends `request` and waits for its response, discarding other frames.
    pub async fn send_request(&mut self, request: Request) -> Result<Response> {
        let expected_id = self.enqueue_request(request);
        loop {
            if let RelayFrame::Response { request_id, result } = self.receive_frame().await?
                && request_id == expected_id
            {
                return Ok(result?);
            }
        }
    }

    /// Returns the next frame. Cancel safe.
    pub async fn receive_frame(&mut self) -> Result<RelayFrame> {
        loop {
            if let Some(frame) = poll_fn(|context| self.poll_frame(context, true)).await? {
                return Ok(frame);
            }
        }
    }

    /// Writes queued requests and, if `is_reading`, reads a frame: `None` for a ping or a pong, and
    /// an error for `Closing`.
    pub fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        is_reading: bool,
    ) -> Poll<Result<Option<RelayFrame>>> {
        // While reading, a write error is left to the read side, which first gets `Closing`.
        if let (Poll::Ready(Err(error)), false) = (self.poll_write(context), is_reading) {
            return Poll::Ready(Err(convert_socket_error(error)));
        }
        if !is_reading {
            return Poll::Pending;
        }
        Poll::Ready(match ready!(self.stream.poll_next_unpin(context)) {
            Some(Ok(Message::Binary(bytes))) => match decode(&bytes) {
                Ok(RelayFrame::Closing(error)) => {
                    self.is_closed = true;
                    Err(error.into())
                }
                Ok(frame) => Ok(Some(frame)),
                Err(error) => Err(Error::RelayMisbehaved(error.to_string())),
            },
            Some(Ok(Message::Ping(_) | Message::Pong(_))) => Ok(None),
            Some(Ok(Message::Close(_))) | None => {
                Err(convert_socket_error(tungstenite::Error::ConnectionClosed))
            }
            Some(Ok(_)) => Err(Error::RelayMisbehaved("a frame is not binary".to_owned())),
            Some(Err(error)) => Err(convert_socket_error(error)),
        })
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<tungstenite::Result<()>> {
        while let Some(message) = self.unsent.front() {
            ready!(self.stream.poll_ready_unpin(context))?;
            self.stream.start_send_unpin(message.clone())?;
            self.unsent.pop_front();
            self.needs_flush = true;
        }
        if self.needs_flush {
            ready!(self.stream.poll_flush_unpin(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }
}

/// Bounds one attempt by `limit`; `peer` names the other side in the error.
pub(super) async fn apply_timeout<T>(
    limit: Duration,
    peer: impl std::fmt::Display,
    attempt: impl Future<Output = Result<T>>,
) -> Result<T> {
    timeout(limit, attempt).await.unwrap_or_else(|_| {
        Err(Error::Unreachable(format!("{peer} did not answer within {limit:?}")))
    })
}

/// Starts `attempts` 100 ms apart and returns the first success or the last error, or `None` if
/// there is no attempt.
pub(super) async fn race_attempts<T, E>(
    attempts: Vec<impl Future<Output = Result<T, E>>>,
) -> Option<Result<T, E>> {
    let mut staggered = Vec::new();
    for (index, attempt) in (0..).zip(attempts) {
        staggered.push(Box::pin(async move {
            if index > 0 {
                sleep(ATTEMPT_INTERVAL * index).await;
            }
            attempt.await
        }));
    }
    staggered.first()?;
    Some(select_ok(staggered).await.map(|(value, _)| value))
}

/// Returns the stream, and when its upgrade was requested.
async fn open_stream(
    url: &RelayUrl,
    options: &SessionOptions,
    on_follower: OnFollower,
) -> io::Result<(WebSocketStream<ClientStream>, boot_time::Instant)> {
    let addresses = lookup_host((url.host_name(), url.port)).await?;
    let attempts = addresses.map(|address| connect_tcp(address, options)).collect();
    let stream = race_attempts(attempts).await.ok_or(io::ErrorKind::AddrNotAvailable)??;
    let server_name = ServerName::try_from(url.host_name().to_owned()).map_err(io::Error::other)?;
    let stream = TlsConnector::from(get_tls_config(url.relay))
        .connect(server_name, MonitoredStream::new(stream))
        .await
        .map_err(explain_tls_error)?;
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_FRAME_BYTES))
        .max_frame_size(Some(MAX_FRAME_BYTES));
    let mut request = url.to_socket_url().into_client_request().map_err(io::Error::other)?;
    if on_follower == OnFollower::Wait {
        request.headers_mut().insert(WAIT_FOR_LEADERSHIP_HEADER, 1.into());
    }
    let requested_at = boot_time::Instant::now();
    let error = match Box::pin(client_async_with_config(request, stream, Some(config))).await {
        Ok((stream, _)) => return Ok((stream, requested_at)),
        Err(error) => error,
    };
    match parse_leader_url(&error).filter(|_| on_follower == OnFollower::Redirect) {
        Some(mut leader_url) => {
            leader_url.relay = url.relay;
            Box::pin(open_stream(&leader_url, options, OnFollower::Wait)).await
        }
        None => Err(io::Error::other(error)),
    }
}

fn explain_tls_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|source| source.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(rustls::CertificateError::UnknownIssuer)) => {
            io::Error::other(format!(
                "{error}; a relay with a self-signed certificate needs its own id in the URL, as \
                 in https://HOST#RELAY_ID"
            ))
        }
        _ => error,
    }
}

fn parse_leader_url(error: &tungstenite::Error) -> Option<RelayUrl> {
    let tungstenite::Error::Http(response) = error else { return None };
    response.headers().get(LEADER_HEADER)?.to_str().ok()?.parse().ok()
}

async fn connect_tcp(address: SocketAddr, options: &SessionOptions) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(source_address) = options.source_address {
        socket.bind((source_address, 0).into())?;
    }
    if options.reset_on_close {
        socket.set_zero_linger()?;
    }
    socket.set_nodelay(true)?;
    socket.connect(address).await
}

/// Shares one configuration for each relay, so that its connections resume TLS sessions.
fn get_tls_config(relay: Option<RelayId>) -> Arc<ClientConfig> {
    static CONFIGS: LazyLock<Cache<Option<RelayId>, Arc<ClientConfig>>> =
        LazyLock::new(|| Cache::new(MAX_CACHED_RELAYS));
    CONFIGS.get(&relay).unwrap_or_else(|| {
        let config = Arc::new(build_device_client_config(relay.map(|relay| relay.0)));
        CONFIGS.insert(relay, config.clone());
        config
    })
}

fn convert_socket_error(error: tungstenite::Error) -> Error {
    Error::Unreachable(format!("the connection to the relay failed: {error}"))
}

/// Maximum number of relays whose descriptor and TLS configuration are cached.
pub(super) const MAX_CACHED_RELAYS: usize = 4096;
const READ_BUFFER_BYTES: usize = 8 * 1024;
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
