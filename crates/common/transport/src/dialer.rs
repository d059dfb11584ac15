//! Outgoing node-to-node connections.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use rustls::client::Resumption;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::identity::{Identity, PublicKey, start_client_config};
use crate::socket::{configure_stream, create_socket};
use crate::verifier::{ServerVerifier, UNEXPECTED_KEY};
use crate::{MonitoredStream, NODE_RESOLVER, ProxyRules, Resolver, Tunnel};

/// The dialing end of a connection.
pub type ClientStream = tokio_rustls::client::TlsStream<MonitoredStream<TcpStream>>;

/// Opens mutually authenticated connections. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Dialer {
    identity: Identity,
    policy: DialPolicy,
    proxy: ProxyRules,
}

impl Dialer {
    /// Creates a dialer that authenticates as `identity`.
    pub fn new(identity: Identity, policy: DialPolicy) -> Self {
        Self { identity, policy, proxy: ProxyRules::default() }
    }

    /// Connects through a proxy, to whose address the policy then applies.
    pub fn with_proxy(self, proxy: ProxyRules) -> Self {
        Self { proxy, ..self }
    }

    /// Connects to `address` (`host:port`), whose server must hold `expected_key` and accept the
    /// ALPN `protocol`.
    pub async fn dial(
        &self,
        address: &str,
        expected_key: &PublicKey,
        protocol: &[u8],
    ) -> Result<ClientStream, DialError> {
        self.dial_protocols(address, expected_key, &[protocol]).await
    }

    /// Like [`Self::dial`], for a server that must accept one of `protocols`.
    pub async fn dial_protocols(
        &self,
        address: &str,
        expected_key: &PublicKey,
        protocols: &[&[u8]],
    ) -> Result<ClientStream, DialError> {
        let mut config = start_client_config()
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ServerVerifier::Node(*expected_key)))
            .with_client_cert_resolver(self.identity.to_resolver());
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        config.resumption = Resumption::disabled();
        let limit = self.policy.timeout;
        let create_timeout_error =
            |_| DialError::Timeout { address: address.to_owned(), timeout: limit };
        let convert_error = |cause| DialError::from_io(cause, address, protocols, limit);
        let tunnel = self.proxy.select_tunnel(address).map_err(convert_error)?;
        let next_hop =
            tunnel.as_ref().map_or_else(|| address.to_owned(), Tunnel::get_proxy_address);
        let targets = self.policy.resolve_address(&next_hop).await?;
        let mut stream = self.connect_first(&targets).await.map_err(convert_error)?;
        if let Some(tunnel) = tunnel {
            timeout(limit, tunnel.open(&mut stream))
                .await
                .map_err(create_timeout_error)?
                .map_err(convert_error)?;
        }
        let server_name = stream.peer_addr().map_err(convert_error)?.ip().into();
        let mut stream = MonitoredStream::new(stream);
        stream.watch_retransmissions();
        let handshake = TlsConnector::from(Arc::new(config)).connect(server_name, stream);
        timeout(limit, handshake).await.map_err(create_timeout_error)?.map_err(convert_error)
    }

    /// Tries `targets` in order, each for an equal share of the timeout.
    async fn connect_first(&self, targets: &[SocketAddr]) -> io::Result<TcpStream> {
        let mut last_error = io::Error::other("the host name has no address");
        for &target in targets {
            let limit = self.policy.timeout / targets.len() as u32;
            match timeout(limit, self.connect_tcp(target)).await {
                Ok(Ok(stream)) => return Ok(stream),
                Ok(Err(error)) => last_error = error,
                Err(elapsed) => last_error = elapsed.into(),
            }
        }
        Err(last_error)
    }

    async fn connect_tcp(&self, target: SocketAddr) -> io::Result<TcpStream> {
        let socket = create_socket(target)?;
        if let Some(source_address) = self.policy.source_address {
            socket.bind((source_address, 0).into())?;
        }
        let stream = socket.connect(target).await?;
        configure_stream(&stream)?;
        Ok(stream)
    }
}

/// Which addresses a node connects to, and how.
#[derive(Clone, Copy, Debug)]
pub struct DialPolicy {
    /// The local address of outgoing connections. By default the kernel selects it.
    pub source_address: Option<IpAddr>,
    /// Whether to connect to addresses for which [`is_private_address`] holds. `false` by default,
    /// because other operators choose the addresses in relay descriptors.
    pub allow_private_addresses: bool,
    /// Bound on each of the TCP connection and the TLS handshake. Each is one round trip
    /// of one packet, so there is no progress to observe within it.
    pub timeout: Duration,
}

impl Default for DialPolicy {
    fn default() -> Self {
        let timeout = Duration::from_secs(5);
        Self { source_address: None, allow_private_addresses: false, timeout }
    }
}

impl DialPolicy {
    /// Resolves `address` (`host:port`) to the socket addresses that this policy allows.
    pub async fn resolve_address(&self, address: &str) -> Result<Vec<SocketAddr>, DialError> {
        self.resolve_address_with(&NODE_RESOLVER, address).await
    }

    /// Like [`Self::resolve_address`], for names whose lookups must not delay those of nodes.
    pub async fn resolve_address_with(
        &self,
        resolver: &Resolver,
        address: &str,
    ) -> Result<Vec<SocketAddr>, DialError> {
        let targets: Vec<_> = resolver
            .resolve_address(address)
            .await
            .map_err(|cause| DialError::Io { address: address.to_owned(), cause })?
            .into_iter()
            .filter(|target| self.allow_private_addresses || !is_private_address(target.ip()))
            .take(MAX_TARGET_COUNT)
            .collect();
        if targets.is_empty() {
            return Err(DialError::PrivateAddress { address: address.to_owned() });
        }
        Ok(targets)
    }
}

/// Why [`Dialer::dial`] failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the fields")]
pub enum DialError {
    #[error("address {address:?} is private or loopback, and allow_private_addresses is false")]
    PrivateAddress { address: String },
    #[error("connecting to {address:?} timed out after {timeout:?}")]
    Timeout { address: String, timeout: Duration },
    #[error(
        "{address:?} does not support {protocol}: it is another service, or one side needs an upgrade"
    )]
    UnsupportedProtocol { address: String, protocol: String },
    #[error("cannot connect to {address:?}: {UNEXPECTED_KEY}")]
    UnexpectedKey { address: String },
    #[error("cannot connect to {address:?}: {cause}")]
    Io { address: String, cause: io::Error },
}

impl DialError {
    fn from_io(cause: io::Error, address: &str, protocols: &[&[u8]], timeout: Duration) -> Self {
        let address = address.to_owned();
        match cause.get_ref().and_then(|source| source.downcast_ref()) {
            Some(rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol)) => {
                Self::UnsupportedProtocol {
                    address,
                    protocol: protocols.join(&b" or "[..]).escape_ascii().to_string(),
                }
            }
            Some(rustls::Error::General(text)) if text == UNEXPECTED_KEY => {
                Self::UnexpectedKey { address }
            }
            _ if cause.kind() == io::ErrorKind::TimedOut => Self::Timeout { address, timeout },
            _ => Self::Io { address, cause },
        }
    }
}

/// Returns whether `address` is loopback, private, link-local, multicast or reserved.
pub fn is_private_address(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => {
            // "This network", carrier-grade NAT, IETF assignments, benchmarking, classes D and E.
            let is_reserved = matches!(
                address.octets(),
                [0, ..]
                    | [100, 64..=127, ..]
                    | [192, 0, 0, _]
                    | [198, 18 | 19, ..]
                    | [224..=255, ..]
            );
            is_reserved || address.is_private() || address.is_loopback() || address.is_link_local()
        }
        IpAddr::V6(address) => match address.segments() {
            // NAT64 embeds an IPv4 address in the low 32 bits.
            [0x64, 0xff9b, 0, 0, 0, 0, ..] => {
                is_private_address(Ipv4Addr::from_bits(address.to_bits() as u32).into())
            }
            [first_segment, ..] => !(0x2000..=0x3fff).contains(&first_segment),
        },
    }
}

/// Addresses tried for one host name.
const MAX_TARGET_COUNT: usize = 4;
