//! A relay's client API behind a fleet's URL: the PROXY protocol, and the fleet's certificate.

use std::net::Ipv4Addr;
use std::sync::Arc;

use base64::prelude::*;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use vireo_cluster::Relay;
use vireo_transport::{Identity, build_device_client_config, format_proxy_header};

use crate::support::{TestFederation, apply_timeout};

const BALANCER: Ipv4Addr = Ipv4Addr::new(127, 0, 9, 1);
const STRANGER: Ipv4Addr = Ipv4Addr::new(127, 0, 10, 1);

/// Returns `None` if the relay closes the connection before the end of the TLS handshake.
async fn connect_from(
    relay: &Relay,
    source: Ipv4Addr,
    client: Option<&str>,
) -> Option<TlsStream<TcpStream>> {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind((source, 0).into()).unwrap();
    let mut stream = socket.connect(relay.nodes[0].listeners[0].listen_address).await.unwrap();
    let header = client.map(|client| format_proxy_header(client.parse().unwrap()));
    stream.write_all(header.unwrap_or_default().as_bytes()).await.ok()?;
    let connector = TlsConnector::from(Arc::new(build_device_client_config(Some(relay.id.0))));
    apply_timeout(connector.connect("localhost".try_into().unwrap(), stream)).await.ok()
}

#[tokio::test]
async fn limits_apply_to_the_client_that_a_configured_balancer_names() {
    let federation = TestFederation::start_with(1, |spec| {
        (spec.network, spec.cluster.directory_voter_count) = (None, 1);
        spec.cluster.relays[0].config_overrides = toml::toml! {
            api.balancers = ["127.0.9.0/24"]
            rate_limits = { enabled = true, address_connections = 1 }
        };
    })
    .await;
    let mut connections = Vec::new();
    for (source, client, expected) in [
        (BALANCER, Some("192.0.2.1"), true),
        (BALANCER, Some("192.0.2.1"), false),
        (BALANCER, Some("192.0.2.2"), true),
        (BALANCER, None, false),
        (STRANGER, None, true),
        (Ipv4Addr::new(127, 0, 10, 2), Some("192.0.2.3"), false),
    ] {
        let connection = connect_from(federation.get_relay(0), source, client).await;
        assert_eq!(connection.is_some(), expected, "{client:?} through {source}");
        connections.push(connection);
    }
}

#[tokio::test]
async fn fleet_certificate_is_presented_only_for_its_names() {
    // This certificate is for `localhost`. Its key is the seed in a PKCS #8 structure.
    let (seed, identity) = ([7; 32], Identity::from_seed(&[7; 32]));
    let private_key =
        [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &seed].concat();
    let encode_pem = |label, bytes: &[u8]| {
        format!(
            "-----BEGIN {label}-----\n{}\n-----END {label}-----\n",
            BASE64_STANDARD.encode(bytes)
        )
    };
    let federation = TestFederation::start_with(1, |spec| {
        (spec.network, spec.cluster.directory_voter_count) = (None, 1);
        let text = encode_pem("CERTIFICATE", &identity.certified_key().cert[0]) + &encode_pem("PRIVATE KEY", &private_key);
        std::fs::write(spec.cluster.root_directory.join("fleet.pem"), text).unwrap();
        spec.cluster.relays[0].config_overrides = toml::toml! {
            api.fleet_certificate = { certificate_file = "../fleet.pem", private_key_file = "../fleet.pem" }
        };
    })
    .await;
    let relay = federation.get_relay(0);
    for (name, expected_key) in [
        ("localhost", identity.public_key()),
        ("machine.test", relay.id.0),
        ("127.0.0.1", relay.id.0),
    ] {
        let stream = TcpStream::connect(relay.nodes[0].listeners[0].listen_address).await.unwrap();
        let connector =
            TlsConnector::from(Arc::new(build_device_client_config(Some(expected_key))));
        apply_timeout(connector.connect(name.try_into().unwrap(), stream)).await.expect(name);
    }
}
