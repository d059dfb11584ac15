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

    /// Returns the reserved address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
