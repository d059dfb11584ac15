//! One device's network: an HTTP `CONNECT` proxy that can be slow or silent.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkState {
    Fast,
    /// The limits apply to each connection, in each direction.
    Slow {
        round_trip: Duration,
        kbit_s: u32,
    },
    /// Holds all data, as a network does that loses every packet.
    Silent,
}

pub struct Proxy {
    pub address: SocketAddr,
    pub state: watch::Sender<LinkState>,
    _listener: JoinSet<()>,
}

impl Proxy {
    pub async fn start() -> Self {
        // An address of its own keeps thousands of proxies from exhausting the ports of one.
        let host = Ipv4Addr::new(127, 200, rand::random(), rand::random_range(1..255));
        let listener = TcpListener::bind((host, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let (state, receiver) = watch::channel(LinkState::Fast);
        let mut task = JoinSet::new();
        task.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let (stream, _) = listener.accept().await.unwrap();
                connections.spawn(serve_connection(stream, receiver.clone()));
                while connections.try_join_next().is_some() {}
            }
        });
        Self { address, state, _listener: task }
    }
}

async fn serve_connection(
    mut device: TcpStream,
    state: watch::Receiver<LinkState>,
) -> io::Result<()> {
    device.set_nodelay(true)?;
    let (device_reader, mut device_writer) = device.split();
    let (mut device_reader, mut request) = (BufReader::new(device_reader), String::new());
    while device_reader.read_line(&mut request).await? > "\r\n".len() {}
    let target = request.split(' ').nth(1).and_then(|target| target.parse::<SocketAddr>().ok());
    let target =
        target.filter(|target| target.ip().is_loopback()).ok_or(io::ErrorKind::InvalidInput)?;
    let mut node = TcpStream::connect(target).await?;
    node.set_nodelay(true)?;
    device_writer.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    let (node_reader, node_writer) = node.split();
    tokio::select! {
        result = forward_data(device_reader, node_writer, state.clone()) => result,
        result = forward_data(node_reader, device_writer, state) => result,
    }
}

async fn forward_data(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    mut state: watch::Receiver<LinkState>,
) -> io::Result<()> {
    let (sender, mut packets) = mpsc::channel(MAX_QUEUED_PACKETS);
    let read = async move {
        let mut buffer = [0; PACKET_BYTES];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            let _ = sender.send((Instant::now(), buffer[..length].to_vec())).await;
        }
        Ok(())
    };
    let write = async {
        while let Some((received_at, packet)) = packets.recv().await {
            let link = *state
                .wait_for(|link| *link != LinkState::Silent)
                .await
                .map_err(io::Error::other)?;
            if let LinkState::Slow { round_trip, kbit_s } = link {
                let transmission_time = Duration::from_millis(8 * packet.len() as u64) / kbit_s;
                sleep_until(Instant::now().max(received_at + round_trip / 2) + transmission_time)
                    .await;
            }
            writer.write_all(&packet).await?;
        }
        io::Result::Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}

const PACKET_BYTES: usize = 1460;
const MAX_QUEUED_PACKETS: usize = 64;
