//! Requests over slow, distant and silent paths.

use std::time::Duration;

use futures_util::SinkExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use tokio_util::codec::Framed;
use vireo_transport::{FrameCodec, Identity, Listener};

use super::message::{Request, Response};
use super::server::read_request;
use super::{Connector, MAX_FRAME_BYTES, PROTOCOL};

const SEED: [u8; 32] = [7; 32];
const TIMEOUT: Duration = Duration::from_secs(1);

/// Starts a node that answers only `Hello` requests after the first, behind a proxy that takes
/// `packet_duration` for each 1,500 bytes. Returns the proxy's address.
async fn start_node(packet_duration: Duration) -> String {
    let identity = Identity::from_seed(&SEED);
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity, PROTOCOL).unwrap();
    let node_address = listener.local_address().unwrap();
    tokio::spawn(async move {
        let stream = listener.accept().await.stream;
        let mut connection = Framed::new(stream, FrameCodec::new(MAX_FRAME_BYTES));
        read_request(&mut connection, TIMEOUT / 8).await.unwrap();
        while let Ok(Some(request)) = read_request(&mut connection, TIMEOUT / 8).await {
            if let Request::Hello(_) = request {
                connection.send(Response::ReadyForChunk).await.unwrap();
            }
        }
    });
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            let (client_reader, client_writer) = client.into_split();
            let (reader, writer) = TcpStream::connect(node_address).await.unwrap().into_split();
            tokio::spawn(forward_packets(client_reader, writer, packet_duration));
            tokio::spawn(forward_packets(reader, client_writer, packet_duration));
        }
    });
    proxy_address
}

async fn forward_packets(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    packet_duration: Duration,
) -> std::io::Result<()> {
    let mut packet = [0; 1500];
    while let length @ 1.. = reader.read(&mut packet).await? {
        sleep(packet_duration).await;
        writer.write_all(&packet[..length]).await?;
    }
    Ok(())
}

fn create_connector() -> Connector {
    Connector::with_timeout(&SEED, None, "127.0.0.1:1".to_owned(), TIMEOUT)
}

#[tokio::test]
async fn request_times_out_only_when_its_bytes_stop_arriving() {
    let mut client = create_connector().create_client(&start_node(TIMEOUT / 8).await);
    // One TLS record alone takes longer than the timeout.
    client.send_request((Request::Hello("x".repeat(30_000)), TIMEOUT)).await.unwrap();
    let error = client.send_request((Request::GetReport, TIMEOUT)).await.err().unwrap();
    assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
}

#[tokio::test]
async fn timeouts_adapt_to_a_round_trip_that_exceeds_them() {
    let mut client = create_connector().create_client(&start_node(TIMEOUT * 6 / 10).await);
    let create_request = || (Request::Hello(String::new()), TIMEOUT);
    assert!(client.send_request(create_request()).await.is_err());
    client.send_request(create_request()).await.unwrap();
}
