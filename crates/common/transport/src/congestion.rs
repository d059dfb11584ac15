//! Whether this machine's own network link loses packets. See `journal/link-congestion.md`.
//!
//! The evidence is the retransmissions on the node-to-node sockets of this process. Those of devices
//! are left out, because mobile networks lose packets all the time. Loss towards a few addresses is
//! their problem; loss towards most has its cause here.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use tokio::net::TcpStream;

use crate::get_prefix;
use crate::tcp_info::{SegmentCounts, read_tcp_info};

/// The state of this machine's link. It reports no loss unless [`LinkMonitor::run`] is running.
pub static LINK_MONITOR: LinkMonitor = LinkMonitor {
    is_running: AtomicBool::new(false),
    sockets: Mutex::new(Vec::new()),
    last_loss_time: Mutex::new(None),
};

/// See [`LINK_MONITOR`].
pub struct LinkMonitor {
    is_running: AtomicBool,
    /// Bounded by the open node-to-node connections.
    sockets: Mutex<Vec<WatchedSocket>>,
    last_loss_time: Mutex<Option<Instant>>,
}

/// Keeps a socket among those that [`LINK_MONITOR`] samples, and open, until it is dropped.
pub struct LossWatch {
    _duplicate: Arc<Socket>,
}

struct WatchedSocket {
    socket: Weak<Socket>,
    address: SocketAddr,
    counts: SegmentCounts,
}

impl LinkMonitor {
    /// Returns whether the link has lost packets in the last 30 s. Traffic that can wait
    /// then waits, and a timeout proves nothing about the other end.
    pub fn is_congested(&self) -> bool {
        self.get_time_since_loss().is_some()
    }

    /// Returns the time since the link last lost packets, while it counts as congested.
    pub fn get_time_since_loss(&self) -> Option<Duration> {
        Some(self.last_loss_time.lock().as_ref()?.elapsed()).filter(|&time| time < CONGESTION_HOLD)
    }

    /// Samples the sockets that are connected from now on.
    pub fn run(&self) -> impl Future<Output = Infallible> {
        self.is_running.store(true, Relaxed);
        async {
            let (mut window, mut was_congested) = (VecDeque::new(), false);
            loop {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
                window.push_front(self.sample_sockets());
                window.truncate(WINDOW_SAMPLE_COUNT);
                if is_losing_packets(window.iter().flatten().copied()) {
                    *self.last_loss_time.lock() = Some(Instant::now());
                }
                let is_congested = self.is_congested();
                match (std::mem::replace(&mut was_congested, is_congested), is_congested) {
                    (false, true) => tracing::warn!(
                        "the network link loses packets to most addresses; traffic that can wait is held back"
                    ),
                    (true, false) => tracing::info!("the network link no longer loses packets"),
                    _ => {}
                }
            }
        }
    }

    pub(crate) fn watch_socket(&self, stream: &TcpStream) -> Option<LossWatch> {
        let mut address = stream.peer_addr().ok()?;
        // A connection within the machine does not cross the link.
        if !self.is_running.load(Relaxed) || address.ip() == stream.local_addr().ok()?.ip() {
            return None;
        }
        // The nodes of a local federation differ only in their ports.
        if !address.ip().is_loopback() {
            address = (get_prefix(address.ip()), 0).into();
        }
        let socket = Arc::new(SockRef::from(stream).try_clone().ok()?);
        self.sockets.lock().push(WatchedSocket {
            socket: Arc::downgrade(&socket),
            address,
            counts: read_segment_counts(&socket)?,
        });
        Some(LossWatch { _duplicate: socket })
    }

    /// Returns the segments since the last call, of each socket that has any.
    fn sample_sockets(&self) -> Vec<(SocketAddr, SegmentCounts)> {
        let mut samples = Vec::new();
        self.sockets.lock().retain_mut(|watched| {
            let socket = watched.socket.upgrade();
            let Some(counts) = socket.as_deref().and_then(read_segment_counts) else {
                return false;
            };
            let previous = std::mem::replace(&mut watched.counts, counts);
            let sample = counts.combine(previous, u32::wrapping_sub);
            if sample.sent > 0 || sample.delivered > 0 {
                samples.push((watched.address, sample));
            }
            true
        });
        samples
    }
}

impl SegmentCounts {
    fn count_lost(&self) -> u32 {
        self.retransmitted.saturating_sub(self.spurious)
    }

    fn combine(self, other: Self, operation: fn(u32, u32) -> u32) -> Self {
        Self {
            sent: operation(self.sent, other.sent),
            retransmitted: operation(self.retransmitted, other.retransmitted),
            spurious: operation(self.spurious, other.spurious),
            delivered: operation(self.delivered, other.delivered),
        }
    }
}

fn is_losing_packets(samples: impl Iterator<Item = (SocketAddr, SegmentCounts)>) -> bool {
    let mut totals = HashMap::<_, SegmentCounts>::new();
    for (address, counts) in samples {
        let total = totals.entry(address).or_default();
        *total = total.combine(counts, u32::saturating_add);
    }
    // An address that acknowledges nothing is down or cut off, unless all are.
    let (mut reachable, silent): (Vec<_>, Vec<_>) =
        totals.into_values().partition(|counts| counts.delivered > 0);
    if reachable.is_empty() {
        return silent.iter().filter(|counts| counts.retransmitted > 0).count() >= 2;
    }
    reachable.sort_unstable_by_key(SegmentCounts::count_lost);
    reachable.truncate(reachable.len() - reachable.len().div_ceil(IGNORED_ADDRESS_DIVISOR));
    let add_counts = |total: SegmentCounts, counts| total.combine(counts, u32::saturating_add);
    let total = reachable.into_iter().fold(SegmentCounts::default(), add_counts);
    total.count_lost() >= MIN_LOST_COUNT.max(total.sent / LOSS_DIVISOR)
}

fn read_segment_counts(socket: &Socket) -> Option<SegmentCounts> {
    read_tcp_info(socket).map(|info| info.counts)
}

/// Outlasts the backlog that a loss leaves, which would otherwise fill the link again.
const CONGESTION_HOLD: Duration = Duration::from_secs(30);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// Includes two heartbeats to a mirror and two renewals of the lease.
const WINDOW_SAMPLE_COUNT: usize = 4;
/// The tenth of the addresses with the most loss, and at least one, does not count.
const IGNORED_ADDRESS_DIVISOR: usize = 10;
/// A loss of 2%.
const LOSS_DIVISOR: u32 = 50;
const MIN_LOST_COUNT: u32 = 8;

#[cfg(test)]
mod tests {
    use super::*;

    /// Each group is a number of addresses, and the sent, retransmitted and delivered segments of each.
    fn classify_groups(groups: &[(u8, [u32; 3])]) -> bool {
        is_losing_packets((0..).zip(groups).flat_map(|(group_index, &(count, counts))| {
            let [sent, retransmitted, delivered] = counts;
            let spurious = (delivered + retransmitted).saturating_sub(sent);
            let counts = SegmentCounts { sent, retransmitted, spurious, delivered };
            (0..count).map(move |index| (([10, 0, group_index, index], 0).into(), counts))
        }))
    }

    #[test]
    fn loss_towards_most_addresses_is_congestion() {
        assert!(classify_groups(&[(3, [200, 10, 190])]));
        assert!(classify_groups(&[(40, [3, 1, 2]), (160, [2, 0, 2])]), "quiet peers");
        assert!(classify_groups(&[(2, [3, 3, 0])]), "an outage");
    }

    #[test]
    fn loss_towards_some_addresses_is_no_congestion() {
        assert!(!classify_groups(&[]));
        assert!(!classify_groups(&[(20, [100, 30, 100])]), "busy receivers");
        assert!(!classify_groups(&[(20, [1000, 5, 995])]), "a loss of 0.5%");
        assert!(!classify_groups(&[(1, [900, 400, 500]), (2, [20, 0, 20])]), "a lossy mirror");
        assert!(!classify_groups(&[(100, [4, 4, 0]), (3, [20, 0, 20])]), "a site that is down");
        assert!(!classify_groups(&[(1, [9, 9, 0])]), "the only address is down");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn socket_is_sampled_until_it_is_dropped() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};

        let monitor = LinkMonitor {
            is_running: true.into(),
            sockets: Mutex::default(),
            last_loss_time: Mutex::default(),
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.2:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        let duplicate = monitor.watch_socket(&client).unwrap();
        client.write_u8(1).await.unwrap();
        let byte = server.read_u8().await.unwrap();
        server.write_u8(byte).await.unwrap();
        client.read_u8().await.unwrap();
        let [(_, counts)] = monitor.sample_sockets()[..] else { panic!("expected one sample") };
        assert_eq!((counts.sent - counts.retransmitted, counts.delivered), (1, 1));
        drop(duplicate);
        assert!(monitor.sample_sockets().is_empty() && monitor.sockets.lock().is_empty());
    }
}
