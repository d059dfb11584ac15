//! Authentication and address policy, against listeners on loopback.

use std::net::IpAddr;
use std::sync::Arc;

use futures_util::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::codec::Framed;
use vireo_transport::*;

const PROTOCOL: &[u8] = b"test";

fn create_identity(index: u8) -> Identity {
    Identity::from_seed(&[index; 32])
}

fn start_server() -> (String, PublicKey, JoinHandle<Accepted>) {
    let identity = create_identity(1);
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &identity, PROTOCOL).unwrap();
    let address = listener.local_address().unwrap().to_string();
    (address, identity.public_key(), tokio::spawn(async move { listener.accept().await }))
}

#[tokio::test]
async fn only_the_pinned_key_and_protocol_connect() {
    let (address, server_key, server) = start_server();
    let (client, source_address) = (create_identity(2), IpAddr::from([127, 0, 0, 7]));
    let policy = DialPolicy {
        source_address: Some(source_address),
        allow_private_addresses: true,
        ..DialPolicy::default()
    };
    let dialer = Dialer::new(client.clone(), policy);

    let error = dialer.dial(&address, &client.public_key(), PROTOCOL).await.unwrap_err();
    assert!(error.to_string().contains("not the expected key"), "{error}");
    let error = dialer.dial(&address, &server_key, b"other").await.unwrap_err();
    assert!(error.to_string().contains("does not support other"), "{error}");

    let stream = dialer.dial(&address, &server_key, PROTOCOL).await.unwrap();
    assert_eq!(
        stream.get_ref().1.handshake_kind(),
        Some(rustls::HandshakeKind::Full),
        "expected no HelloRetryRequest"
    );
    let mut sender = Framed::new(stream, FrameCodec::<u64>::new(16));
    sender.send(42).await.unwrap();
    let accepted = server.await.unwrap();
    assert_eq!(accepted.peer_key, client.public_key());
    assert_eq!(accepted.peer_address.ip(), source_address);
    let mut receiver = Framed::new(accepted.stream, FrameCodec::<u64>::new(16));
    assert_eq!(receiver.next().await.unwrap().unwrap(), 42);
}

#[tokio::test]
async fn stalled_handshakes_do_not_block_a_peer() {
    raise_open_file_limit().unwrap();
    let client_hello = create_client_hello();
    for sent_bytes in [&[], &client_hello[..1], &client_hello] {
        let (address, server_key, server) = start_server();
        let mut idle_sockets = Vec::new();
        for _ in 0..1100 {
            let mut socket = TcpStream::connect(&address).await.unwrap();
            socket.write_all(sent_bytes).await.unwrap();
            idle_sockets.push(socket);
        }
        let policy = DialPolicy { allow_private_addresses: true, ..DialPolicy::default() };
        let dialer = Dialer::new(create_identity(2), policy);
        let _stream = dialer.dial(&address, &server_key, PROTOCOL).await.unwrap();
        assert_eq!(server.await.unwrap().peer_key, create_identity(2).public_key());
    }
}

#[tokio::test]
async fn abandoned_handshake_is_not_answered() {
    let (address, _, _server) = start_server();
    // The listener runs on this thread, so it accepts the socket only after the shutdown.
    let mut socket = std::net::TcpStream::connect(address).unwrap();
    std::io::Write::write_all(&mut socket, &create_client_hello()).unwrap();
    socket.shutdown(std::net::Shutdown::Write).unwrap();
    socket.set_nonblocking(true).unwrap();
    TcpStream::from_std(socket).unwrap().read_u8().await.unwrap_err();
}

fn create_client_hello() -> Vec<u8> {
    let mut config = build_device_client_config(Some([0; 32]));
    config.alpn_protocols = vec![PROTOCOL.to_vec()];
    let connection = rustls::ClientConnection::new(config.into(), "localhost".try_into().unwrap());
    let mut bytes = Vec::new();
    connection.unwrap().write_tls(&mut bytes).unwrap();
    bytes
}

#[tokio::test]
async fn default_policy_refuses_loopback() {
    let (address, server_key, _server) = start_server();
    let dialer = Dialer::new(create_identity(2), DialPolicy::default());
    let result = dialer.dial(&address, &server_key, PROTOCOL).await;
    assert!(matches!(result, Err(DialError::PrivateAddress { .. })));
}

#[test]
fn addresses_are_classified() {
    let private = "0.0.0.0 10.1.2.3 100.64.0.1 127.0.0.2 169.254.0.1 172.16.0.1 192.168.0.1 \
                   224.0.0.1 :: ::1 fd00::1 fe80::1 ::ffff:10.0.0.1 64:ff9b::10.0.0.1";
    let public = "100.128.0.1 172.32.0.1 203.0.113.1 2001:db8::1 64:ff9b::203.0.113.1";
    for (addresses, expected) in [(private, true), (public, false)] {
        for address in addresses.split_whitespace() {
            assert_eq!(is_private_address(address.parse().unwrap()), expected, "{address}");
        }
    }
}

#[tokio::test]
async fn device_accepts_a_self_signed_certificate_only_if_pinned_or_on_loopback() {
    let relay = create_identity(1);
    let (relay_key, other_key) = (Some(relay.public_key()), Some(create_identity(2).public_key()));
    let acceptor = TlsAcceptor::from(Arc::new(build_device_server_config(relay.to_resolver())));
    for (server_name, expected_key, expected) in [
        ("relay.example", relay_key, true),
        ("relay.example", other_key, false),
        ("relay.example", None, false),
        ("127.0.0.1", None, true),
        ("localhost", None, true),
        ("127.0.0.1", other_key, false),
    ] {
        let connector = TlsConnector::from(Arc::new(build_device_client_config(expected_key)));
        let (client_end, server_end) = tokio::io::duplex(16 * 1024);
        let connect = connector.connect(server_name.try_into().unwrap(), client_end);
        let (result, _) = tokio::join!(connect, acceptor.accept(server_end));
        assert_eq!(result.is_ok(), expected, "{server_name} with {expected_key:?}");
    }
}
