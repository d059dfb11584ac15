//! Incoming node-to-node connections.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use crate::identity::{Identity, PublicKey, get_peer_key, start_server_config};
use crate::socket::{bind_tcp_listener, configure_stream};
use crate::verifier::ClientVerifier;

/// The accepting end of a connection.
pub type ServerStream = tokio_rustls::server::TlsStream<TcpStream>;

/// Accepts mutually authenticated connections, with a bounded number of concurrent handshakes.
pub struct Listener {
    socket: TcpListener,
    acceptor: TlsAcceptor,
    handshakes: JoinSet<io::Result<Accepted>>,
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
}

impl Listener {
    /// Listens on `address` as `identity`, for clients of the ALPN `protocol`.
    pub fn bind(address: SocketAddr, identity: &Identity, protocol: &[u8]) -> io::Result<Self> {
        let mut config = start_server_config()
            .with_client_cert_verifier(Arc::new(ClientVerifier))
            .with_cert_resolver(identity.to_resolver());
        config.alpn_protocols = vec![protocol.to_vec()];
        config.send_tls13_tickets = 0;
        let acceptor = TlsAcceptor::from(Arc::new(config));
        Ok(Self { socket: bind_tcp_listener(address)?, acceptor, handshakes: JoinSet::new() })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next connection that completes its handshake. Cancel safe.
    pub async fn accept(&mut self) -> Accepted {
        loop {
            tokio::select! {
                result = self.socket.accept(), if self.handshakes.len() < MAX_HANDSHAKE_COUNT => {
                    self.start_handshake(result).await;
                }
                Some(Ok(result)) = self.handshakes.join_next() => match result {
                    Ok(accepted) => return accepted,
                    Err(error) => tracing::debug!(%error, "TLS handshake failed"),
                },
                else => {}
            }
        }
    }

    async fn start_handshake(&mut self, result: io::Result<(TcpStream, SocketAddr)>) {
        let (stream, peer_address) = match result {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                return tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        };
        let acceptor = self.acceptor.clone();
        self.handshakes.spawn(async move {
            configure_stream(&stream)?;
            let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
            let peer_key = get_peer_key(stream.get_ref().1)
                .ok_or_else(|| io::Error::other("the client presented no Ed25519 key"))?;
            Ok(Accepted { stream, peer_key, peer_address })
        });
    }
}

/// Admits every relay of a federation reconnecting at once. Others wait in the kernel's backlog.
const MAX_HANDSHAKE_COUNT: usize = 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Prevents a busy loop while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
