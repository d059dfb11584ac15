//! Handshakes, timeouts and proxies of device connections.

mod slow_links;

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ClientConnection;
use tokio_rustls::rustls::server::Acceptor;
use vireo_client::session::{Federation, ProxyRules, SessionOptions};
use vireo_faults::Fault;

use crate::support::{BINARY, TestAccount, TestFederation, TunnelProxy, apply_timeout};

#[tokio::test]
async fn tls_session_resumes_after_a_restart_of_the_relay() {
    let federation = TestFederation::start_with(1, |spec| spec.network = None).await;
    let account = federation.create_account(0).await;
    federation.restart_relay(Fault::ProcessKill, 0).await;
    account.deliver_text(account.id, "text").await;
    assert!(count_handshakes(&federation, "resumed").await > 0);
}

/// A reconnect storm sustains itself if the relay answers clients that have already timed out.
#[tokio::test]
async fn relay_answers_no_handshake_that_was_abandoned_during_an_outage() {
    let federation = TestFederation::start_with(1, |spec| spec.network = None).await;
    let address = federation.get_relay(0).url.trim_start_matches("https://");
    let outage = federation.inject_relay_fault(Fault::ProcessPause, 0).await;
    let client_hello = create_client_hello();
    let mut streams = Vec::new();
    for _ in 0..100 {
        let mut stream = TcpStream::connect(address).await.unwrap();
        // The data and the FIN share one segment, in case SIGSTOP has not taken effect yet.
        socket2::SockRef::from(&stream).set_tcp_cork(true).unwrap();
        stream.write_all(&client_hello).await.unwrap();
        stream.shutdown().await.unwrap();
        streams.push(stream);
    }
    federation.remove_fault(outage).await.unwrap();
    for stream in &mut streams {
        let response_length = apply_timeout(stream.read_to_end(&mut Vec::new())).await.unwrap();
        assert_eq!(response_length, 0);
    }
    assert!(count_handshakes(&federation, "skipped").await >= streams.len() as u64);
    let account = federation.create_account(0).await;
    account.deliver_text(account.id, "text").await;
}

#[tokio::test]
async fn transfers_that_outlast_the_timeout_complete_on_one_connection() {
    let federation = TestFederation::start(1).await;
    let proxy = TunnelProxy::start(32_000, Duration::ZERO).await;
    let account = create_proxied_account(&federation, &proxy, Duration::from_secs(3)).await;
    let connection_count = count_relay_tunnels(&federation, &proxy);
    // One TLS record of this takes 4 s.
    let text = "x".repeat(20_000);
    account.deliver_text(account.id, &text).await;
    assert_eq!(account.read_texts().await, [text]);
    assert_eq!(count_relay_tunnels(&federation, &proxy), connection_count);
}

#[tokio::test]
async fn connection_outlasts_a_stall_above_the_timeout() {
    let federation = TestFederation::start(1).await;
    let proxy = TunnelProxy::start(100_000_000, Duration::ZERO).await;
    let account = create_proxied_account(&federation, &proxy, Duration::from_secs(1)).await;
    let login = account.session.wait_for_login().await.unwrap();
    let pause = federation.inject_relay_fault(Fault::ProcessPause, 0).await;
    let save = account.submit_text(account.id, None, "text");
    let mut state = account.session.state().clone();
    drop(apply_timeout(state.wait_for(|state| state.last_error.is_some())).await.unwrap());
    federation.remove_fault(pause).await.unwrap();
    apply_timeout(save).await.unwrap();
    assert!(Arc::ptr_eq(&login, &account.session.wait_for_login().await.unwrap()));
}

/// The listener stands for a relay whose queue of handshakes is long.
#[tokio::test]
async fn idle_device_waits_for_admission_and_returns_as_urgent_with_a_send() {
    let federation = TestFederation::start_with(1, |spec| spec.network = None).await;
    let owner = federation.create_account(0).await;
    let (account_key, device_key) = (owner.account_key.clone(), owner.device_key.clone());
    let route = owner.route();
    drop(owner);
    let request_timeout = Duration::from_millis(500);
    let options = SessionOptions { request_timeout, ..SessionOptions::default() };
    let client = Federation::new(federation.client.info().clone(), options);
    let account = TestAccount::log_in(&client, account_key, device_key, route).await;
    let _outage = federation.inject_relay_fault(Fault::ProcessKill, 0).await;
    let address = federation.get_relay(0).url.trim_start_matches("https://");
    let listener = vireo_transport::bind_tcp_listener(address.parse().unwrap()).unwrap();
    let accept_hello = async || {
        let (stream, _) = listener.accept().await.unwrap();
        LazyConfigAcceptor::new(Acceptor::default(), stream).await.unwrap()
    };
    let idle_hello = apply_timeout(accept_hello()).await;
    assert!(idle_hello.client_hello().alpn().is_none());
    assert!(tokio::time::timeout(4 * request_timeout, accept_hello()).await.is_err());
    let _save = account.submit_text(account.id, None, "text");
    assert!(apply_timeout(accept_hello()).await.client_hello().alpn().is_some());
}

#[tokio::test]
async fn waiting_send_replaces_a_connection_that_is_silently_dead() {
    let federation = TestFederation::start(1).await;
    let proxy = TunnelProxy::start(100_000_000, Duration::ZERO).await;
    let account = create_proxied_account(&federation, &proxy, Duration::from_secs(1)).await;
    proxy.silence_tunnels();
    account.deliver_text(account.id, "text").await;
    assert_eq!(account.read_texts().await, ["text"]);
}

#[tokio::test]
async fn idle_device_follows_a_move_that_its_silent_connection_does_not_report() {
    let federation = TestFederation::start(2).await;
    let proxy = TunnelProxy::start(100_000_000, Duration::ZERO).await;
    let account = federation.create_account(0).await;
    let options = SessionOptions {
        proxy: ProxyRules::new(&proxy.url, ""),
        request_timeout: Duration::from_secs(1),
        ping_interval: Duration::from_secs(1),
        ..SessionOptions::default()
    };
    let client = Federation::new(federation.client.info().clone(), options);
    let (account_key, device_key) = (account.account_key.clone(), account.device_key.clone());
    let idle = TestAccount::log_in(&client, account_key, device_key, account.route()).await;
    proxy.silence_tunnels();
    let destination = federation.get_relay(1).id;
    account.move_to(destination).await.unwrap();
    let mut state = idle.session.state().clone();
    drop(apply_timeout(state.wait_for(|state| state.home == destination)).await.unwrap());
}

#[tokio::test]
async fn round_trip_above_the_configured_timeout_extends_it() {
    let federation = TestFederation::start(1).await;
    let proxy = TunnelProxy::start(1_000_000, Duration::from_millis(500)).await;
    let account = create_proxied_account(&federation, &proxy, Duration::from_millis(200)).await;
    account.deliver_text(account.id, "text").await;
}

#[tokio::test]
async fn text_overtakes_the_backlog_for_another_recipient() {
    let federation = TestFederation::start(1).await;
    let proxy = TunnelProxy::start(2_000_000, Duration::ZERO).await;
    let sender = create_proxied_account(&federation, &proxy, Duration::from_secs(10)).await;
    let (recipient, large_text) = (federation.create_account(0).await.id, "x".repeat(240_000));
    let mut backlog: Vec<_> =
        (0..80).map(|_| sender.submit_text(recipient, None, &large_text)).collect();
    backlog.remove(0).await.unwrap();
    let text_key = sender.send_text(sender.id, "text").await;
    // Keys are assigned in the order of transmission.
    assert!(text_key < backlog.remove(3).await.unwrap().key);
}

#[tokio::test]
async fn commands_reach_relay_and_directory_through_the_proxy_unless_exempt() {
    let federation = TestFederation::start(2).await;
    let urls = [0, 1].map(|index| federation.get_relay(index).url.as_str());
    for (exempt_hosts, is_proxied) in [("other.test", true), ("127.0.0.1", false)] {
        let proxy = TunnelProxy::start(100_000_000, Duration::ZERO).await;
        for arguments in [["create", "--relay", urls[0]], ["recover", "--to", urls[1]]] {
            let mut command = tokio::process::Command::new(BINARY);
            command.env("VIREO_PROFILE", federation.root_directory().join(exempt_hosts));
            command.envs([("HTTPS_PROXY", proxy.url.as_str()), ("NO_PROXY", exempt_hosts)]);
            let output =
                apply_timeout(command.arg("account").args(arguments).output()).await.unwrap();
            assert!(output.status.success(), "{output:?}");
        }
        let (targets, directory) =
            (proxy.list_targets(), &federation.client.info().directory_addresses);
        assert_eq!(directory.iter().any(|address| targets.contains(address)), is_proxied);
        assert_eq!(count_relay_tunnels(&federation, &proxy) > 0, is_proxied);
    }
}

/// Such a URL accepts any key, so a proxy could answer with another relay.
#[tokio::test]
async fn loopback_url_without_a_relay_id_bypasses_the_proxy() {
    let federation = TestFederation::start(1).await;
    let proxy = TunnelProxy::start(100_000_000, Duration::ZERO).await;
    let relay = federation.get_relay(0);
    for (url, tunnel_count) in [(relay.url.clone(), 0), (format!("{}#{}", relay.url, relay.id), 1)]
    {
        let options =
            SessionOptions { proxy: ProxyRules::new(&proxy.url, ""), ..Default::default() };
        apply_timeout(Federation::discover(&url.parse().unwrap(), options)).await.unwrap();
        assert_eq!(count_relay_tunnels(&federation, &proxy), tunnel_count, "{url}");
    }
}

async fn create_proxied_account(
    federation: &TestFederation,
    proxy: &TunnelProxy,
    request_timeout: Duration,
) -> TestAccount {
    let account = federation.create_account(0).await;
    let route = account.route();
    let proxy = ProxyRules::new(&proxy.url, "");
    let options = SessionOptions { proxy, request_timeout, ..SessionOptions::default() };
    let client = Federation::new(federation.client.info().clone(), options);
    client
        .add_descriptor((*federation.client.get_descriptor(route.home).unwrap()).clone())
        .unwrap();
    TestAccount::log_in(&client, account.account_key, account.device_key, route).await
}

fn create_client_hello() -> Vec<u8> {
    let config = vireo_transport::build_device_client_config(None);
    let mut connection =
        ClientConnection::new(Arc::new(config), "127.0.0.1".try_into().unwrap()).unwrap();
    let mut bytes = Vec::new();
    connection.write_tls(&mut bytes).unwrap();
    bytes
}

fn count_relay_tunnels(federation: &TestFederation, proxy: &TunnelProxy) -> usize {
    let url = &federation.get_relay(0).url;
    proxy.list_targets().iter().filter(|target| url.contains(*target)).count()
}

async fn count_handshakes(federation: &TestFederation, outcome: &str) -> u64 {
    let metrics = federation.get_node(0).fetch_metrics().await.unwrap();
    metrics.sum(&format!("vireo_api_handshakes_total{{outcome=\"{outcome}\"}}")) as u64
}
