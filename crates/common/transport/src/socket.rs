//! TCP socket options.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Binds `address` with `SO_REUSEADDR` and a backlog that absorbs a reconnection burst.
pub fn bind_tcp_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).and_then(|()| socket.listen(LISTEN_BACKLOG)).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
    })
}

pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Disables Nagle's algorithm, and enables keepalive so that a dead peer's connection is closed.
pub(crate) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&keepalive)
}

/// Makes TCP's acknowledgements wait up to 40 ms for data to travel with, until one has waited in vain. Linux
/// otherwise gives each of a new connection's first 16 a packet. Connections inherit it from their listener.
pub fn delay_acknowledgements<'a, S>(socket: &'a S)
where
    SockRef<'a>: From<&'a S>,
{
    set_quick_acknowledgements(socket.into(), false);
}

/// Sends a waiting acknowledgement that no data will follow. Its timeout would end
/// [`delay_acknowledgements`], so that the next request would get one before its response.
pub fn flush_acknowledgement(socket: &std::net::TcpStream) {
    set_quick_acknowledgements(socket.into(), true);
    delay_acknowledgements(socket);
}

fn set_quick_acknowledgements(socket: SockRef<'_>, is_enabled: bool) {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let _ = socket.set_tcp_quickack(is_enabled);
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let _ = (socket, is_enabled);
}

/// Where a connection's packets rank among the others that leave this machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// First, because every answer waits for them.
    Commits,
    /// Last.
    Bulk,
}

/// Ranks the packets of `stream` in a queueing discipline that has bands. Commits are also
/// retransmitted at a fixed interval at first, instead of with backoff. Only on Linux.
pub fn set_traffic_class(stream: &TcpStream, class: TrafficClass) {
    #[cfg(target_os = "linux")]
    {
        // `TC_PRIO_INTERACTIVE` and `TC_PRIO_BULK`, which need no privilege.
        let (socket, is_commits) = (SockRef::from(stream), class == TrafficClass::Commits);
        let _ = socket.set_priority(if is_commits { 6 } else { 2 });
        let _ = socket.set_tcp_thin_linear_timeouts(is_commits);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = (stream, class);
}

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;
const KEEPALIVE_IDLE: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the address to listen on. A node with a loopback `host` listens on no other interface.
pub fn select_interface(host: &str) -> IpAddr {
    match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(address) if address.is_loopback() => address,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    }
}
