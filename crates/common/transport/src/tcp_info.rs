//! The kernel's statistics of a TCP connection. Only Linux provides them.

use std::time::Duration;

use socket2::{SockRef, Socket};
use tokio::net::TcpStream;

pub(crate) struct TcpInfo {
    pub counts: SegmentCounts,
    min_round_trip: Duration,
}

/// TCP segments with data, of one socket since its start or of one address in an interval.
#[derive(Clone, Copy, Default)]
pub(crate) struct SegmentCounts {
    /// Includes retransmissions.
    pub sent: u32,
    pub retransmitted: u32,
    /// Retransmissions that the receiver has reported as duplicates. A busy receiver causes them.
    pub spurious: u32,
    pub delivered: u32,
}

/// Returns the shortest round trip of `stream` in the last minutes, which no busy process extends.
pub fn read_min_round_trip(stream: &TcpStream) -> Option<Duration> {
    read_tcp_info(&SockRef::from(stream)).map(|info| info.min_round_trip)
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither socket2 nor rustix wraps TCP_INFO")]
pub(crate) fn read_tcp_info(socket: &Socket) -> Option<TcpInfo> {
    use std::os::fd::AsRawFd;

    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integer fields, and the kernel writes at most `length` bytes.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, pointer) = (socket.as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(descriptor, libc::SOL_TCP, libc::TCP_INFO, pointer, &mut length), info)
    };
    let counts = SegmentCounts {
        sent: info.tcpi_data_segs_out,
        retransmitted: info.tcpi_total_retrans,
        spurious: info.tcpi_dsack_dups,
        delivered: info.tcpi_delivered,
    };
    let min_round_trip = Duration::from_micros(info.tcpi_min_rtt.into());
    (result == 0).then_some(TcpInfo { counts, min_round_trip })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_tcp_info(_: &Socket) -> Option<TcpInfo> {
    None
}
