//! A TCP proxy that applies the link table to each connection.
//!
//! A blocked link holds back data and the end of the stream until it is unblocked, which is what an
//! application sees when the packets of a TCP connection are dropped and later retransmitted.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::AsFd,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncWriteExt, Interest},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, sleep_until, timeout},
};

use super::link_table::{Link, LinkTable};
use super::link_watcher::LinkWatcher;

/// Bytes in flight per direction, about the largest TCP window that Linux uses by default.
const WINDOW_BYTES: usize = 4 << 20;
const MAX_CHUNK_BYTES: usize = 32 << 10;
/// A slow link passes single packets, so that the receiver sees its progress.
const MIN_CHUNK_BYTES: usize = 1460;
const CHUNK_DURATION: Duration = Duration::from_millis(10);
const LISTEN_BACKLOG: u32 = 4096;
/// A connection attempt that is blocked for this long is closed, which bounds their count.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(crate) struct ProxyConfig {
    pub(crate) link_table_path: PathBuf,
    /// The source address of each node. Any other address belongs to a device.
    pub(crate) source_addresses: Vec<IpAddr>,
    pub(crate) forwards: Vec<Forward>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Forward {
    pub(crate) node_index: usize,
    pub(crate) proxy_address: SocketAddr,
    pub(crate) node_address: SocketAddr,
    /// Whether a connection from another node starts with a TLS `ClientHello`.
    pub(crate) has_tls: bool,
}

/// Binds every listener and returns their tasks. A task ends only if the proxy itself fails.
pub(crate) fn start_proxy(config: &ProxyConfig) -> Result<JoinSet<io::Error>> {
    let table = LinkTable::open(&config.link_table_path, config.source_addresses.len() + 1)?;
    let links = Arc::new(LinkWatcher::new(table));
    let source_addresses: Arc<[IpAddr]> = config.source_addresses.as_slice().into();
    let mut tasks = JoinSet::new();
    for &forward in &config.forwards {
        let listener = bind_listener(forward.proxy_address).with_context(|| {
            format!("the fault proxy cannot listen on {}", forward.proxy_address)
        })?;
        tasks.spawn(accept_connections(listener, forward, source_addresses.clone(), links.clone()));
    }
    tasks.spawn(async move { links.poll_table().await });
    Ok(tasks)
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    // The kernel spreads the connections over all proxy processes.
    socket.set_reuseport(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn accept_connections(
    listener: TcpListener,
    forward: Forward,
    source_addresses: Arc<[IpAddr]>,
    links: Arc<LinkWatcher>,
) -> io::Error {
    // Bounded by the open-file limit.
    let mut connections = JoinSet::new();
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(result) = connections.join_next() => match result {
                Ok(Err(error)) if is_resource_exhaustion(&error) => Err(error),
                _ => continue,
            },
        };
        let (stream, peer_address) = match accepted {
            Ok(connection) => connection,
            Err(error) => return error,
        };
        let source = source_addresses.iter().position(|address| *address == peer_address.ip());
        let link = Link {
            source: source.unwrap_or(source_addresses.len()),
            destination: forward.node_index,
            is_mirror: false,
        };
        let (links, may_be_mirror) = (links.clone(), source.is_some() && forward.has_tls);
        connections.spawn(async move {
            let is_mirror = may_be_mirror && detect_mirror_protocol(&stream).await?;
            forward_connection(stream, forward.node_address, Link { is_mirror, ..link }, links)
                .await
        });
    }
}

/// Looks for the ALPN identifier in the `ClientHello`, which a node sends with one write.
async fn detect_mirror_protocol(client: &TcpStream) -> io::Result<bool> {
    let mut hello = vec![0; 2048];
    let length = client.peek(&mut hello).await?;
    let mut names = vireo_protocol::MIRROR_PROTOCOLS.0.into_iter();
    Ok(names.any(|name| memchr::memmem::find(&hello[..length], name).is_some()))
}

/// Returns whether `error` is the proxy's own, which would otherwise look like a fault of the node.
fn is_resource_exhaustion(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::ADDRNOTAVAIL))
}

async fn forward_connection(
    mut client: TcpStream,
    node_address: SocketAddr,
    link: Link,
    links: Arc<LinkWatcher>,
) -> io::Result<()> {
    for direction in [link, link.reverse()] {
        sleep_if_future(Instant::now() + links.table.get_delay(direction)).await;
        // A node never sees an attempt that its client abandons while the packets are dropped.
        tokio::select! {
            biased;
            result = timeout(HANDSHAKE_TIMEOUT, links.wait_until_unblocked(direction)) => result?,
            result = wait_for_close(&client) => return result,
        }
    }
    let mut server = connect_to_node(node_address).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_reader, client_writer) = client.split();
    let (server_reader, server_writer) = server.split();
    tokio::join!(
        forward_stream(client_reader, server_writer, link, &links),
        forward_stream(server_reader, client_writer, link.reverse(), &links),
    );
    Ok(())
}

/// Connects from 127.0.0.1, or from another loopback address once that has no free port.
///
/// `connect` uses no port that any socket has bound explicitly, and the nodes of a large federation
/// bind half of the ephemeral range. A storm of short connections to one node fills the other half.
async fn connect_to_node(node_address: SocketAddr) -> io::Result<TcpStream> {
    match TcpStream::connect(node_address).await {
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
            let socket = TcpSocket::new_v4()?;
            socket.bind(([127, 255, rand::random_range(0..255), 1], 0).into())?;
            socket.connect(node_address).await
        }
        result => result,
    }
}

/// Waits until the client has closed `stream`, and leaves its data unread.
async fn wait_for_close(stream: &TcpStream) -> io::Result<()> {
    // A second descriptor has its own readiness, so clearing it does not hide the data from `stream`.
    let descriptor = TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())?;
    while !descriptor.ready(Interest::READABLE).await?.is_read_closed() {
        // `WouldBlock` clears the readiness.
        let _ =
            descriptor.try_io::<()>(Interest::READABLE, || Err(io::ErrorKind::WouldBlock.into()));
    }
    Ok(())
}

async fn forward_stream(
    reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    link: Link,
    links: &LinkWatcher,
) {
    let table = &links.table;
    let window = &Semaphore::new(WINDOW_BYTES);
    // Bounded by `window`. An empty chunk is the end of the stream.
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let read_chunks = async move {
        loop {
            let max_bytes = table
                .get_capacity_bytes(link, CHUNK_DURATION)
                .clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
            let chunk = read_chunk(&reader, max_bytes).await.unwrap_or_default();
            let is_last = chunk.is_empty();
            let permit = window.acquire_many(chunk.len() as u32).await;
            sleep_if_future(Instant::now() + table.reserve_bandwidth(link, chunk.len())).await;
            if sender.send((Instant::now(), chunk, permit)).is_err() || is_last {
                std::future::pending::<()>().await;
            }
        }
    };
    let write_chunks = async {
        while let Some((send_time, chunk, _permit)) = receiver.recv().await {
            sleep_if_future(send_time + table.get_delay(link)).await;
            links.wait_until_unblocked(link).await;
            if chunk.is_empty() {
                break;
            }
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    // After a write error, the opposite direction reads the end of the stream and passes it on.
    tokio::select! {
        biased;
        () = read_chunks => {}
        _ = write_chunks => {}
    }
}

/// Reads the available bytes. An idle connection holds no buffer.
async fn read_chunk(reader: &ReadHalf<'_>, max_bytes: usize) -> io::Result<Vec<u8>> {
    loop {
        reader.readable().await?;
        let mut chunk = Vec::with_capacity(max_bytes);
        match reader.try_read_buf(&mut chunk) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            // The copy has no spare capacity.
            result => return result.map(|_| chunk.clone()),
        }
    }
}

/// Tokio rounds deadlines up to a millisecond, which would delay links that have no delay.
async fn sleep_if_future(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    const CLIENT_TO_SERVER: Link = Link { source: 0, destination: 1, is_mirror: false };
    const OBSERVATION_PERIOD: Duration = Duration::from_millis(200);

    struct Fixture {
        table: LinkTable,
        client: TcpStream,
        server: TcpStream,
        listener: TcpListener,
        _tasks: JoinSet<io::Error>,
    }

    async fn connect_through_proxy() -> Result<Fixture> {
        let file = tempfile::NamedTempFile::new()?;
        let table = LinkTable::create(file.path(), 3)?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let reservation = vireo_cluster::PortReservation::bind(0)?;
        let forward = Forward {
            node_index: 1,
            proxy_address: reservation.address(),
            node_address: listener.local_addr()?,
            has_tls: false,
        };
        let source_addresses = vec!["127.1.0.1".parse()?, "127.1.0.2".parse()?];
        let tasks = start_proxy(&ProxyConfig {
            link_table_path: file.path().into(),
            source_addresses,
            forwards: vec![forward],
        })?;
        let socket = TcpSocket::new_v4()?;
        socket.bind("127.1.0.1:0".parse()?)?;
        let client = socket.connect(forward.proxy_address).await?;
        Ok(Fixture { table, client, server: listener.accept().await?.0, listener, _tasks: tasks })
    }

    #[tokio::test]
    async fn blocked_link_holds_data_and_close_in_one_direction() -> Result<()> {
        let Fixture { table, mut client, mut server, _tasks, .. } = connect_through_proxy().await?;
        table.add_block_count(CLIENT_TO_SERVER, 1);
        client.write_u8(1).await?;
        server.write_u8(2).await?;
        assert_eq!(client.read_u8().await?, 2);
        drop(client);
        assert!(timeout(OBSERVATION_PERIOD, server.read_u8()).await.is_err());
        table.add_block_count(CLIENT_TO_SERVER, -1);
        let mut received = Vec::new();
        server.read_to_end(&mut received).await?;
        assert_eq!(received, [1]);
        Ok(())
    }

    #[tokio::test]
    async fn abandoned_attempt_on_a_blocked_link_is_closed_and_never_forwarded() -> Result<()> {
        let fixture = connect_through_proxy().await?;
        let device_to_server = Link { source: 2, destination: 1, is_mirror: false };
        fixture.table.add_block_count(device_to_server, 1);
        let mut abandoned = TcpStream::connect(fixture.client.peer_addr()?).await?;
        let mut waiting = TcpStream::connect(fixture.client.peer_addr()?).await?;
        abandoned.write_u8(1).await?;
        waiting.write_u8(2).await?;
        sleep_until(Instant::now() + OBSERVATION_PERIOD).await;
        abandoned.shutdown().await?;
        assert!(timeout(HANDSHAKE_TIMEOUT / 2, abandoned.read_u8()).await?.is_err());
        fixture.table.add_block_count(device_to_server, -1);
        assert_eq!(fixture.listener.accept().await?.0.read_u8().await?, 2);
        Ok(())
    }

    #[tokio::test]
    async fn data_arrives_no_earlier_than_the_delay() -> Result<()> {
        let mut fixture = connect_through_proxy().await?;
        fixture.table.set_delay(CLIENT_TO_SERVER, OBSERVATION_PERIOD);
        let start_time = Instant::now();
        fixture.client.write_u8(1).await?;
        fixture.server.read_u8().await?;
        assert!(start_time.elapsed() >= OBSERVATION_PERIOD);
        Ok(())
    }

    #[tokio::test]
    async fn bandwidth_limit_bounds_the_rate_and_preserves_the_data() -> Result<()> {
        let Fixture { table, mut client, mut server, _tasks, .. } = connect_through_proxy().await?;
        table.set_metered(CLIENT_TO_SERVER);
        table.add_byte_time(1, 50_000);
        let expected: Vec<u8> = (0..10_000_000).map(|index| (index % 251) as u8).collect();
        let mut received = vec![0; expected.len()];
        let start_time = Instant::now();
        tokio::try_join!(client.write_all(&expected), server.read_exact(&mut received))?;
        assert!(start_time.elapsed() >= Duration::from_millis(490));
        assert!(received == expected);
        Ok(())
    }
}
