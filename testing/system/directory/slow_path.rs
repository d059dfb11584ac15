//! Calls whose transfer takes longer than their timeout.

use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use toml::toml;
use vireo_directory_client::{ClientOptions, DirectoryClient};
use vireo_protocol::directory::Consistency;
use vireo_protocol::limits::MAX_LOOKUP_ACCOUNTS;
use vireo_protocol::{AccountId, FederationInfo};

use super::MockRelay;
use crate::support::{TestFederation, TunnelProxy};

/// Passes each connection of `listener` through `proxy_address` to `target`.
async fn forward_connections(listener: TcpListener, proxy_address: String, target: String) {
    while let Ok((mut client, _)) = listener.accept().await {
        let mut tunnel = BufReader::new(TcpStream::connect(&proxy_address).await.unwrap());
        tunnel.write_all(format!("CONNECT {target} HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
        while tunnel.read_line(&mut String::new()).await.unwrap() > "\r\n".len() {}
        tokio::spawn(async move { copy_bidirectional(&mut client, &mut tunnel).await });
    }
}

#[tokio::test]
async fn lookup_completes_although_its_request_and_its_response_each_outlast_the_timeout() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let slow_address = listener.local_addr().unwrap().to_string();
    let federation = TestFederation::start_with(0, |spec| {
        spec.cluster.directory_voter_count = 1;
        spec.cluster.directory_config_overrides = toml! { address = (slow_address.clone()) };
    })
    .await;
    let info = federation.cluster().federation().clone();
    let proxy = TunnelProxy::start(80_000, Duration::ZERO).await;
    let proxy_address = proxy.url.trim_start_matches("http://").to_owned();
    tokio::spawn(forward_connections(listener, proxy_address, info.directory_addresses[0].clone()));
    let (_, route) = MockRelay::new(&info).register_account().await;

    // Each direction carries about 60 kB, which takes 6 s.
    let mut accounts = vec![AccountId([1; 32]); MAX_LOOKUP_ACCOUNTS];
    accounts[..300].fill(route.account);
    let client = DirectoryClient::new(
        FederationInfo { directory_addresses: vec![slow_address], ..info },
        ClientOptions { timeout: Duration::from_secs(4), ..ClientOptions::default() },
    );
    let routes = client.read_routes(&accounts, Consistency::Stale).await.unwrap();
    assert_eq!(routes.iter().flatten().count(), 300);
}
