//! Reservation of free loopback ports.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use tokio::net::TcpSocket;

/// A loopback port that the kernel assigns to no other socket while this value exists.
///
/// The socket is bound but does not listen. A node that sets `SO_REUSEADDR` can therefore listen on
/// the port, and keeps it across restarts even while other tests allocate ports.
pub struct PortReservation {
    _socket: TcpSocket,
    address: SocketAddr,
}

impl PortReservation {
    /// Reserves `port` on 127.0.0.1, or a free port if `port` is 0.
    pub fn bind(port: u16) -> io::Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
        Ok(Self { address: socket.local_addr()?, _socket: socket })
    }

    /// Reserves a free port below the ephemeral range, which no outgoing connection takes while the
    /// reservation is released.
    pub fn bind_stable() -> io::Result<Self> {
        let bind_exclusively = |_| {
            let socket = TcpSocket::new_v4()?;
            // Without `SO_REUSEADDR`, this fails on another reservation's port.
            socket.bind((Ipv4Addr::LOCALHOST, rand::random_range(STABLE_PORTS)).into())?;
            socket.set_reuseaddr(true)?;
            Ok(Self { address: socket.local_addr()?, _socket: socket })
        };
        STABLE_PORTS
            .map(bind_exclusively)
            .find(Result::is_ok)
            .unwrap_or_else(|| Err(io::ErrorKind::AddrInUse.into()))
    }

    /// Returns the reserved address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

const STABLE_PORTS: std::ops::Range<u16> = 12_000..32_000;
