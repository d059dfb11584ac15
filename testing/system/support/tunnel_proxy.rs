//! An HTTP proxy whose tunnels are slow links.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

/// Serves `CONNECT` on loopback until it is dropped.
pub struct TunnelProxy {
    /// The value for `HTTPS_PROXY`.
    pub url: String,
    targets: Arc<Mutex<Vec<String>>>,
    traffic: Arc<Traffic>,
    /// Counts the calls of [`Self::silence_tunnels`].
    generation: watch::Sender<u32>,
    _task: AbortOnDropHandle<()>,
}

impl TunnelProxy {
    /// Starts a proxy with `bits_per_second` in each direction of each tunnel.
    pub async fn start(bits_per_second: u32, round_trip: Duration) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let link = Link { bits_per_second, delay: round_trip / 2 };
        let targets = Arc::<Mutex<_>>::default();
        let (shared_targets, traffic) = (targets.clone(), Arc::<Traffic>::default());
        let shared_traffic = traffic.clone();
        let (generation, generations) = watch::channel(0);
        let task = tokio::spawn(async move {
            let mut tunnels = tokio::task::JoinSet::new();
            while let Ok((stream, _)) = listener.accept().await {
                let (targets, mut generations) = (shared_targets.clone(), generations.clone());
                generations.mark_unchanged();
                let traffic = shared_traffic.clone();
                tunnels.spawn(async move {
                    let mut tunnel = std::pin::pin!(link.serve_tunnel(stream, targets, &traffic));
                    tokio::select! {
                        biased;
                        _ = generations.changed() => std::future::pending().await,
                        result = &mut tunnel => result,
                    }
                });
            }
        });
        Self { url, targets, traffic, generation, _task: AbortOnDropHandle::new(task) }
    }

    /// Makes the open tunnels forward nothing more without closing them, like a NAT that has lost its state.
    pub fn silence_tunnels(&self) {
        self.generation.send_modify(|generation| *generation += 1);
    }

    /// Resets each tunnel once it has carried `byte_count` bytes in one direction, and discards what it has buffered.
    pub fn reset_tunnels_after(&self, byte_count: usize) {
        self.traffic.reset_bytes.store(byte_count, Relaxed);
    }

    /// Returns the bytes that all tunnels have read in both directions since the last call.
    pub fn take_byte_count(&self) -> usize {
        self.traffic.byte_count.swap(0, Relaxed)
    }

    /// Returns the `host:port` of each tunnel so far.
    pub fn list_targets(&self) -> Vec<String> {
        self.targets.lock().clone()
    }
}

#[derive(Default)]
struct Traffic {
    byte_count: AtomicUsize,
    /// 0 for no limit.
    reset_bytes: AtomicUsize,
}

#[derive(Clone, Copy)]
struct Link {
    bits_per_second: u32,
    delay: Duration,
}

impl Link {
    async fn serve_tunnel(
        self,
        mut client: TcpStream,
        targets: Arc<Mutex<Vec<String>>>,
        traffic: &Traffic,
    ) -> std::io::Result<()> {
        client.set_nodelay(true)?;
        let (client_reader, mut client_writer) = client.split();
        let (mut client_reader, mut request) = (BufReader::new(client_reader), String::new());
        while client_reader.read_line(&mut request).await? > "\r\n".len() {}
        let Some(target) = request.split(' ').nth(1) else { return Ok(()) };
        targets.lock().push(target.to_owned());
        let mut server = TcpStream::connect(target).await?;
        server.set_nodelay(true)?;
        tokio::time::sleep(2 * self.delay).await;
        client_writer.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
        let (server_reader, server_writer) = server.split();
        tokio::try_join!(
            self.forward_bytes(client_reader, server_writer, traffic),
            self.forward_bytes(server_reader, client_writer, traffic)
        )
        .map(drop)
    }

    /// Reads without limit, so that a sender's writes show nothing of the link's progress.
    async fn forward_bytes(
        self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        traffic: &Traffic,
    ) -> std::io::Result<()> {
        let (sender, mut packets) = tokio::sync::mpsc::unbounded_channel();
        let read = async move {
            let (mut packet, mut free_at) = ([0; 1400], Instant::now());
            let mut byte_count = 0;
            while let Ok(length @ 1..) = reader.read(&mut packet).await {
                traffic.byte_count.fetch_add(length, Relaxed);
                byte_count += length;
                if (1..byte_count).contains(&traffic.reset_bytes.load(Relaxed)) {
                    return Err(std::io::ErrorKind::ConnectionReset.into());
                }
                let duration = Duration::from_secs(8 * length as u64) / self.bits_per_second;
                free_at = free_at.max(Instant::now()) + duration;
                let _ = sender.send((free_at + self.delay, packet[..length].to_vec()));
            }
            Ok(())
        };
        let write = async {
            while let Some((arrival_time, packet)) = packets.recv().await {
                sleep_until(arrival_time).await;
                writer.write_all(&packet).await?;
            }
            writer.shutdown().await
        };
        tokio::try_join!(read, write).map(drop)
    }
}
