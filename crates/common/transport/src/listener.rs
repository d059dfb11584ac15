//! Incoming node-to-node connections.

use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustls::ServerConfig;
use rustls::server::Acceptor;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::LazyConfigAcceptor;

use crate::MonitoredStream;
use crate::identity::{Identity, PublicKey, get_peer_key, start_server_config};
use crate::socket::{bind_tcp_listener, configure_stream};
use crate::verifier::ClientVerifier;

/// The accepting end of a connection.
pub type ServerStream = tokio_rustls::server::TlsStream<MonitoredStream<TcpStream>>;

/// Accepts mutually authenticated connections, with a bounded number of concurrent handshakes.
///
/// At the bound, a new connection replaces a handshake that has stalled. It never replaces one that
/// is progressing, so a burst is admitted at the rate at which handshakes complete.
pub struct Listener {
    socket: TcpListener,
    config: Arc<ServerConfig>,
    tasks: JoinSet<io::Result<Accepted>>,
    handshakes: HashMap<Id, Handshake>,
    max_handshake_count: usize,
}

struct Handshake {
    task: AbortHandle,
    accepted_at: Instant,
    /// When the `ClientHello` was complete.
    answered_at: Arc<OnceLock<Instant>>,
}

impl Handshake {
    fn get_stall_time(&self) -> Instant {
        match self.answered_at.get() {
            Some(&answered_at) => answered_at + MAX_ROUND_TRIP,
            None => self.accepted_at + MAX_CLIENT_HELLO_DELAY,
        }
    }
}

/// A connection whose peer is authenticated. The caller decides whether it is authorized.
#[derive(Debug)]
pub struct Accepted {
    /// The connection.
    pub stream: ServerStream,
    /// The key that the peer proved it holds.
    pub peer_key: PublicKey,
    /// The peer's socket address.
    pub peer_address: SocketAddr,
    /// The duration of the handshake's round trip.
    pub round_trip: Duration,
}

impl Accepted {
    /// Returns the ALPN name that the handshake has selected.
    pub fn alpn_name(&self) -> Option<&[u8]> {
        self.stream.get_ref().1.alpn_protocol()
    }
}

impl Listener {
    /// Listens on `address` as `identity`, for clients of the ALPN `protocol`.
    pub fn bind(address: SocketAddr, identity: &Identity, protocol: &[u8]) -> io::Result<Self> {
        Self::bind_protocols(address, identity, &[protocol])
    }

    /// Like [`Self::bind`], for several protocols, in order of preference. [`Accepted::alpn_name`]
    /// returns the selected one.
    pub fn bind_protocols(
        address: SocketAddr,
        identity: &Identity,
        protocols: &[&[u8]],
    ) -> io::Result<Self> {
        let mut config = start_server_config()
            .with_client_cert_verifier(Arc::new(ClientVerifier))
            .with_cert_resolver(identity.to_resolver());
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        config.send_tls13_tickets = 0;
        let (socket, config) = (bind_tcp_listener(address)?, Arc::new(config));
        // Anyone can start a handshake, which must not take the descriptors that the store needs.
        #[cfg(unix)]
        let max_handshake_count = (crate::get_open_file_limit() / 16).clamp(1, MAX_HANDSHAKE_COUNT);
        #[cfg(not(unix))]
        let max_handshake_count = MAX_HANDSHAKE_COUNT;
        Ok(Self {
            socket,
            config,
            tasks: JoinSet::new(),
            handshakes: HashMap::new(),
            max_handshake_count,
        })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next connection that completes its handshake. Cancel safe.
    pub async fn accept(&mut self) -> Accepted {
        loop {
            let replaced = self.find_replaceable_handshake();
            let next_socket = async {
                if let Some((stall_time, _)) = replaced.filter(|(time, _)| *time > Instant::now()) {
                    // The handshake may progress meanwhile, so the choice is made again.
                    sleep_until(stall_time).await;
                    return None;
                }
                Some(self.socket.accept().await)
            };
            tokio::select! {
                biased;
                Some(joined) = self.tasks.join_next_with_id() => {
                    let (id, result) = joined.unwrap_or_else(|error| (error.id(), Err(error.into())));
                    self.handshakes.remove(&id);
                    match result {
                        Ok(accepted) => return accepted,
                        Err(error) => tracing::debug!(%error, "TLS handshake failed"),
                    }
                }
                result = next_socket => match result {
                    Some(Ok((stream, peer_address))) => self.start_handshake(stream, peer_address),
                    Some(Err(error)) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                    None => {}
                },
            }
        }
    }

    /// At the bound, returns the handshake that stalls first, and when.
    fn find_replaceable_handshake(&self) -> Option<(Instant, Id)> {
        if self.handshakes.len() < self.max_handshake_count {
            return None;
        }
        self.handshakes.iter().map(|(&id, handshake)| (handshake.get_stall_time(), id)).min()
    }

    fn start_handshake(&mut self, stream: TcpStream, peer_address: SocketAddr) {
        let replaced = self.find_replaceable_handshake();
        if let Some(handshake) = replaced.and_then(|(_, id)| self.handshakes.remove(&id)) {
            handshake.task.abort();
        }
        let answered_at = Arc::new(OnceLock::new());
        let future = run_handshake(stream, peer_address, self.config.clone(), answered_at.clone());
        let task = self.tasks.spawn(async { timeout(HANDSHAKE_TIMEOUT, future).await? });
        self.handshakes
            .insert(task.id(), Handshake { task, accepted_at: Instant::now(), answered_at });
    }
}

/// Returns the part of `address` that identifies one subscriber.
pub fn get_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

async fn run_handshake(
    stream: TcpStream,
    peer_address: SocketAddr,
    config: Arc<ServerConfig>,
    answered_at: Arc<OnceLock<Instant>>,
) -> io::Result<Accepted> {
    configure_stream(&stream)?;
    let start = LazyConfigAcceptor::new(Acceptor::default(), MonitoredStream::new(stream)).await?;
    // After a pause or an overload, the backlog is full of attempts that have timed out.
    if let Ok(0) = SockRef::from(start.io.get_ref()).peek(&mut [MaybeUninit::uninit()]) {
        return Err(io::Error::other("the client abandoned the handshake"));
    }
    let answered_at = answered_at.get_or_init(Instant::now);
    let mut stream = start.into_stream(config).await?;
    stream.get_mut().0.watch_retransmissions();
    let peer_key = get_peer_key(stream.get_ref().1)
        .ok_or_else(|| io::Error::other("the client presented no Ed25519 key"))?;
    Ok(Accepted { stream, peer_key, peer_address, round_trip: answered_at.elapsed() })
}

/// Admits every relay of a federation reconnecting at once. Others wait in the kernel's backlog.
const MAX_HANDSHAKE_COUNT: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A client sends its `ClientHello` as soon as it is connected. This and the next limit apply only
/// at `MAX_HANDSHAKE_COUNT`.
const MAX_CLIENT_HELLO_DELAY: Duration = Duration::from_millis(250);
/// Below a dialer's timeout, so that stalled handshakes delay a peer without failing its attempt.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(2500);
/// Prevents a busy loop while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
