//! Accepts the connections of devices, and bounds their number and their stalls.

use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, Request};
use axum::serve::Listener;
use bytes::BytesMut;
use dashmap::DashMap;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use rustls::server::Acceptor;
use rustls::{ContentType, HandshakeKind, ServerConfig};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::coop::unconstrained;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;
use vireo_protocol::ErrorCode;
use vireo_transport::threads::{follow_load, follow_task};
use vireo_transport::{
    HeldWrites, MonitoredStream, WriteHold, bind_tcp_listener, delay_acknowledgements,
    read_proxy_header,
};

use crate::api::config::ApiConfig;
use crate::api::handshakes::HandshakeQueue;
use crate::api::metrics::ApiMetrics;
use crate::event_loop::Stream;

/// A connection while Tokio serves it, with or without TLS.
pub(crate) type HttpStream = Either<Box<TlsStream<Socket>>, Socket>;
type Socket = HeldWrites<Pin<Box<TimeoutWriter<MonitoredStream<TcpStream>>>>>;

/// Prepares `stream` for an event loop. Appends the plaintext that it has buffered to `received`.
pub(crate) fn detach_stream(stream: HttpStream, received: &mut BytesMut) -> io::Result<Stream> {
    let (socket, tls) = match stream {
        Either::Left(stream) => {
            let (socket, tls) = stream.into_inner();
            (socket, Some(tls.into()))
        }
        Either::Right(socket) => (socket, None),
    };
    let (socket, held_bytes) = socket.into_parts();
    let mut stream = Stream::new(TimeoutWriter::get_ref(&socket).get_ref(), tls, received)?;
    stream.held_bytes = held_bytes;
    Ok(stream)
}

/// The origin of a request, which handlers get as a request extension.
#[derive(Clone)]
pub(crate) struct Client {
    pub address: IpAddr,
    /// Whether another process terminates TLS.
    pub is_proxied: bool,
    /// The oldest supported version, until a WebSocket handshake has selected one.
    pub protocol_version: u32,
    pub write_hold: WriteHold,
    permit: Arc<ConnectionPermit>,
}

impl Client {
    /// Returns the number of all clients' connections to this node.
    pub fn count_node_connections(&self) -> u64 {
        self.permit.metrics.connections.get().unsigned_abs()
    }
}

/// Returns the number of connections at which the listener stops accepting.
pub fn get_connection_limit(config: &ApiConfig) -> usize {
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into());
    let default = file_limit - RESERVED_FILE_COUNT.min(file_limit / 2);
    config.max_connections.map_or(default as usize, |limit| limit.get() as usize)
}

/// Binds a listener whose connections inherit their socket options.
pub(crate) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = bind_tcp_listener(address)?;
    let socket = socket2::SockRef::from(&listener);
    socket.set_tcp_nodelay(true)?;
    delay_acknowledgements(&listener);
    // Otherwise a write shows progress only when a third of a send buffer of megabytes is free.
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
    Ok(listener)
}

pub(crate) async fn accept_connections(
    mut listener: TcpListener,
    tls_config: Option<Arc<ServerConfig>>,
    router: Router,
    connection_limit: usize,
    get_address_limit: impl Fn() -> Option<NonZeroU32>,
    config: ApiConfig,
    metrics: Arc<ApiMetrics>,
) {
    let permits = Arc::new(Semaphore::new(connection_limit));
    let address_counts = Arc::new(DashMap::new());
    let worker_count = std::thread::available_parallelism().map_or(1, usize::from);
    let handshakes = Arc::new(HandshakeQueue::new(worker_count as u32));
    let queue = handshakes.clone();
    let _admissions =
        AbortOnDropHandle::new(tokio::spawn(follow_load(
            async move { queue.admit_handshakes().await },
        )));
    // Tokio's own budget would leave connections in the kernel's queue, which serves the oldest first.
    for index in (0..MAX_ACCEPTS_PER_ROUND).cycle() {
        if index == 0 {
            tokio::task::yield_now().await;
        }
        let Ok(permit) = unconstrained(permits.clone().acquire_owned()).await else { return };
        let (stream, address) = unconstrained(Listener::accept(&mut listener)).await;
        metrics.connections.inc();
        let (address_counts, metrics) = (address_counts.clone(), metrics.clone());
        let mut permit =
            ConnectionPermit { _permit: permit, prefix: None, address_counts, metrics };
        let (mut address, address_limit) = (address.ip(), get_address_limit());
        let is_balancer = config.balancers.contains_address(address);
        if !is_balancer && !permit.admit_address(address, address_limit) {
            continue;
        }
        let mut stream = MonitoredStream::new(stream);
        follow_task(&mut stream);
        let (mut tls_config, handshakes, router) =
            (tls_config.clone(), handshakes.clone(), router.clone());
        let serve = async move {
            if is_balancer {
                let client = timeout(STALL_TIMEOUT, read_proxy_header(&mut stream)).await??;
                address = client.unwrap_or(address);
                if !permit.admit_address(address, address_limit) {
                    return Ok(());
                }
            }
            let client = Client {
                address,
                is_proxied: tls_config.is_none(),
                protocol_version: vireo_protocol::MIN_PROTOCOL_VERSION,
                write_hold: WriteHold::default(),
                permit: Arc::new(permit),
            };
            if config.allow_loopback_plaintext && address.is_loopback() {
                let mut first_byte = [0];
                timeout(STALL_TIMEOUT, stream.get_ref().peek(&mut first_byte)).await??;
                tls_config.take_if(|_| first_byte != [u8::from(ContentType::Handshake)]);
            }
            serve_connection(stream, client, tls_config, &handshakes, router).await
        };
        tokio::spawn(follow_load(async move {
            if let Err(error) = serve.await {
                tracing::debug!(%error, "client connection failed");
            }
        }));
    }
}

async fn serve_connection(
    stream: MonitoredStream<TcpStream>,
    client: Client,
    tls_config: Option<Arc<ServerConfig>>,
    handshakes: &HandshakeQueue,
    router: Router,
) -> io::Result<()> {
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(WRITE_STALL_TIMEOUT));
    let stream = HeldWrites::new(Box::pin(stream), client.write_hold.clone());
    let stream: HttpStream = match tls_config {
        Some(config) => accept_tls(stream, config, handshakes, &client).await?,
        None => Either::Right(stream),
    };
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        let mut client = client.clone();
        if client.is_proxied
            && let Some(address) = get_forwarded_address(request.headers())
        {
            client.address = address;
        }
        request.extensions_mut().insert(client);
        router.call(request)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(STALL_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades()
        .await
        .map_err(io::Error::other)
}

/// Reads the `ClientHello`, which is cheap, and answers it once `handshakes` admits it.
async fn accept_tls(
    stream: Socket,
    config: Arc<ServerConfig>,
    handshakes: &HandshakeQueue,
    client: &Client,
) -> io::Result<HttpStream> {
    let metrics = &client.permit.metrics;
    let start =
        timeout(STALL_TIMEOUT, LazyConfigAcceptor::new(Acceptor::default(), stream)).await??;
    let socket = TimeoutWriter::get_ref(start.io.get_ref()).get_ref();
    // Only a device that reconnects without a waiting request names no protocol.
    let is_urgent = start.client_hello().alpn().is_some();
    let mut next_byte = [0];
    metrics.waiting_handshakes.inc();
    let is_admitted = tokio::select! {
        biased;
        Ok(0) | Err(_) = socket.peek(&mut next_byte) => false,
        result = timeout(STALL_TIMEOUT, handshakes.wait_for_admission(is_urgent)) => result.is_ok(),
    };
    metrics.waiting_handshakes.dec();
    if !is_admitted || is_closed_by_client(socket) {
        metrics.count_handshake("skipped");
        return Err(io::Error::other("it closed or timed out before its handshake started"));
    }
    // The wait for admission may have ended the listener's setting.
    delay_acknowledgements(socket);
    let handshake = async {
        client.write_hold.set_held(true);
        let result = start.into_stream(config).into_fallible().await;
        client.write_hold.set_held(false);
        match result {
            Ok(stream) => Ok(stream),
            // The held bytes include the alert.
            Err((error, mut socket)) => socket.flush().await.and(Err(error)),
        }
    };
    let stream = async { timeout(STALL_TIMEOUT, handshake).await? }
        .await
        .inspect_err(|_| metrics.count_handshake("failed"))?;
    handshakes.record_completion();
    let is_resumed = stream.get_ref().1.handshake_kind() == Some(HandshakeKind::Resumed);
    metrics.count_handshake(if is_resumed { "resumed" } else { "full" });
    Ok(Either::Left(Box::new(stream)))
}

/// Asks the kernel, because Tokio learns of a FIN only when it next polls for events.
fn is_closed_by_client(socket: &TcpStream) -> bool {
    match socket2::SockRef::from(socket).peek(&mut [MaybeUninit::uninit()]) {
        Ok(length) => length == 0,
        Err(error) => error.kind() != io::ErrorKind::WouldBlock,
    }
}

/// Returns the last address of `X-Forwarded-For`, which is the only one that the proxy wrote.
fn get_forwarded_address(headers: &HeaderMap) -> Option<IpAddr> {
    let addresses = headers.get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?;
    addresses.rsplit(',').next()?.trim().parse().ok()
}

struct ConnectionPermit {
    _permit: OwnedSemaphorePermit,
    /// The key in `address_counts`, once the client's address is known.
    prefix: Option<IpAddr>,
    address_counts: Arc<DashMap<IpAddr, u32>>,
    metrics: Arc<ApiMetrics>,
}

impl ConnectionPermit {
    /// Counts the connection for `address`, and returns whether that is within `limit`.
    fn admit_address(&mut self, address: IpAddr, limit: Option<NonZeroU32>) -> bool {
        let prefix = *self.prefix.insert(vireo_transport::get_prefix(address));
        let count = *self.address_counts.entry(prefix).and_modify(|count| *count += 1).or_insert(1);
        let is_admitted = limit.is_none_or(|limit| count <= limit.get());
        if !is_admitted {
            self.metrics.count_refusal(ErrorCode::RateLimited);
        }
        is_admitted
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        if let Some(prefix) = &self.prefix {
            self.address_counts.remove_if_mut(prefix, |_, count| {
                *count -= 1;
                *count == 0
            });
        }
        self.metrics.connections.dec();
    }
}

/// Bounds each step of a TLS handshake, the wait for a request's headers, and a pause in its body.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A slow reader frees its receive window in steps: at 32 kbit/s, this allows steps of 360 kB.
pub(crate) const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(90);
#[cfg(target_os = "linux")]
const MAX_UNSENT_SOCKET_BYTES: u32 = 64 * 1024;
const MAX_ACCEPTS_PER_ROUND: u32 = 1024;
/// File descriptors left for storage, peer links and the other listeners.
const RESERVED_FILE_COUNT: u64 = 2000;
const MAX_HEADER_BYTES: usize = 64 * 1024;

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connection_inherits_the_options_of_the_listener() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        assert!(stream.nodelay().unwrap());
        #[cfg(target_os = "linux")]
        assert_eq!(
            socket2::SockRef::from(&stream).tcp_notsent_lowat().unwrap(),
            MAX_UNSENT_SOCKET_BYTES
        );
    }

    #[test]
    fn forwarded_address_ignores_values_from_the_client() {
        let mut headers = HeaderMap::new();
        headers.append("x-forwarded-for", "192.0.2.1".parse().unwrap());
        headers.append("x-forwarded-for", "192.0.2.2, 192.0.2.3".parse().unwrap());
        assert_eq!(get_forwarded_address(&headers), Some([192, 0, 2, 3].into()));
    }
}
