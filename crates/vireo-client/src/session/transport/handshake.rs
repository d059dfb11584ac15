//! The steps that open a WebSocket: TCP, a proxy's tunnel, TLS and the upgrade.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::future::OptionFuture;
use quick_cache::sync::Cache;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{client_async_with_config, tungstenite};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{LEADER_HEADER, RelayId, WAIT_FOR_LEADERSHIP_HEADER};
use vireo_transport::{
    Arrival, ArrivalMonitor, HeldWrites, MonitoredStream, Tunnel, WriteHold, accepts_any_key,
    build_device_client_config, delay_acknowledgements,
};

use super::{
    MAX_CACHED_RELAYS, OnFollower, OpenedStream, Stream, Urgency, create_stall_error, race_attempts,
};
use crate::platform::time::{BootInstant, Instant, sleep, timeout};
use crate::session::{RelayUrl, SessionOptions};

/// Fails with `TimedOut` after `stall_timeout` in which no step completed and no byte arrived.
pub(in crate::session) async fn open_stream(
    url: &RelayUrl,
    options: &SessionOptions,
    on_follower: OnFollower<'_>,
    stall_timeout: Duration,
    urgency: Urgency,
) -> io::Result<OpenedStream> {
    let (server_name, tunnel, address) = select_first_hop(url, options)?;
    let connection = timeout(stall_timeout, connect_host(&address, options)).await;
    let connection = connection.unwrap_or_else(|_| Err(create_stall_error(stall_timeout)));
    let (stream, connect_time) = connection.map_err(|error| match tunnel {
        Some(_) => io::Error::new(error.kind(), format!("the proxy {address} failed: {error}")),
        None => error,
    })?;
    let mut stream = MonitoredStream::new(stream);
    let arrivals = &stream.monitor().clone();
    if let Some(tunnel) = tunnel {
        run_step(arrivals, stall_timeout, Box::pin(tunnel.open(&mut stream))).await??;
    }
    // A relay admits the handshakes that name a protocol first, as those of all HTTP clients do.
    let idle_signal = urgency.filter(|is_urgent| !*is_urgent.borrow());
    let protocols = if idle_signal.is_some() { Vec::new() } else { vec![b"http/1.1".to_vec()] };
    // `Finished` shares a packet with the upgrade request.
    let write_hold = WriteHold::default();
    write_hold.set_held(true);
    let tls_handshake = TlsConnector::from(get_tls_config(url.relay))
        .with_alpn(protocols)
        .connect(server_name, HeldWrites::new(stream, write_hold.clone()));
    let wait_for_request = idle_signal.map(|mut is_urgent| async move {
        sleep(MIN_QUEUE_TIME + 4 * connect_time).await;
        is_urgent.wait_for(|&is_urgent| is_urgent).await.is_ok()
    });
    let stream = tokio::select! {
        biased;
        result = run_step(arrivals, stall_timeout, tls_handshake) => result?.map_err(explain_tls_error)?,
        // The relay has not started on this handshake, and another goes to the front of its queue.
        Some(true) = OptionFuture::from(wait_for_request) => {
            return Box::pin(open_stream(url, options, on_follower, stall_timeout, None)).await;
        }
    };
    write_hold.set_held(false);
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_FRAME_BYTES))
        .max_frame_size(Some(MAX_FRAME_BYTES));
    let mut request =
        on_follower.format_url(url).into_client_request().map_err(io::Error::other)?;
    if let OnFollower::Wait | OnFollower::WaitAmong(_) = on_follower {
        request.headers_mut().insert(WAIT_FOR_LEADERSHIP_HEADER, 1.into());
    }
    let requested_at = BootInstant::now();
    let upgrade = Box::pin(client_async_with_config(request, stream, Some(config)));
    let error = match run_step(arrivals, stall_timeout, upgrade).await? {
        Ok((stream, _)) => {
            return Ok(OpenedStream { stream: Stream::new(stream), connect_time, requested_at });
        }
        Err(error) => error,
    };
    let mut leader_url = parse_leader_url(&error);
    leader_url.iter_mut().for_each(|leader_url| leader_url.relay = url.relay);
    let is_followed = |leader_url: &RelayUrl| match on_follower {
        OnFollower::WaitAmong(urls) => !urls.contains(leader_url),
        _ => on_follower == OnFollower::Redirect,
    };
    match leader_url.filter(is_followed) {
        Some(leader_url) => {
            Box::pin(open_stream(&leader_url, options, OnFollower::Wait, stall_timeout, None)).await
        }
        None => Err(io::Error::other(error)),
    }
}

/// Opens and resets a TCP connection, which costs a fifth of the packets of a login. Returns the time
/// that the former took, and its local address.
pub(in crate::session) async fn probe_path(
    url: &RelayUrl,
    options: &SessionOptions,
) -> io::Result<(Duration, IpAddr)> {
    let (_, _, address) = select_first_hop(url, options)?;
    let (stream, connect_time) = connect_host(&address, options).await?;
    stream.set_zero_linger()?;
    Ok((connect_time, stream.local_addr()?.ip()))
}

/// Returns the name of the server, the tunnel to it if any, and the address to connect to.
fn select_first_hop(
    url: &RelayUrl,
    options: &SessionOptions,
) -> io::Result<(ServerName<'static>, Option<Tunnel>, String)> {
    let target = url.to_address();
    let server_name = ServerName::try_from(url.host_name().to_owned()).map_err(io::Error::other)?;
    let is_authenticated = !accepts_any_key(url.relay.map(|relay| relay.0), &server_name);
    let tunnel = options.proxy.select_tunnel(&target)?.filter(|_| is_authenticated);
    let address = tunnel.as_ref().map_or(target, |tunnel| tunnel.get_proxy_address());
    Ok((server_name, tunnel, address))
}

async fn run_step<T>(
    arrivals: &ArrivalMonitor,
    stall_timeout: Duration,
    step: impl Future<Output = T>,
) -> io::Result<T> {
    let mut step = pin!(step);
    loop {
        match timeout(stall_timeout, arrivals.wait_for_arrival(&mut step)).await {
            Ok(Arrival::Complete(output)) => return Ok(output),
            Ok(Arrival::Partial) => {}
            Err(_) => return Err(create_stall_error(stall_timeout)),
        }
    }
}

/// Returns the connection and the duration of its handshake.
async fn connect_host(
    address: &str,
    options: &SessionOptions,
) -> io::Result<(TcpStream, Duration)> {
    let targets = vireo_transport::NODE_RESOLVER.resolve_address(address).await?;
    let attempts = targets.into_iter().map(|address| connect_tcp(address, options));
    race_attempts(attempts.collect()).await.ok_or(io::ErrorKind::AddrNotAvailable)?
}

fn explain_tls_error(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|source| source.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(rustls::CertificateError::UnknownIssuer)) => {
            io::Error::other(format!(
                "{error}; a relay with a self-signed certificate needs its own id in the URL, as \
                 in https://HOST#RELAY_ID"
            ))
        }
        _ => error,
    }
}

fn parse_leader_url(error: &tungstenite::Error) -> Option<RelayUrl> {
    let tungstenite::Error::Http(response) = error else { return None };
    response.headers().get(LEADER_HEADER)?.to_str().ok()?.parse().ok()
}

async fn connect_tcp(
    address: SocketAddr,
    options: &SessionOptions,
) -> io::Result<(TcpStream, Duration)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(source_address) = options.source_address {
        socket.bind((source_address, 0).into())?;
    }
    #[cfg(feature = "load-driver")]
    if options.reset_on_close {
        socket.set_zero_linger()?;
    }
    socket.set_nodelay(true)?;
    delay_acknowledgements(&socket);
    let started_at = Instant::now();
    let stream = socket.connect(address).await?;
    // The end of the TCP handshake resets the setting.
    delay_acknowledgements(&stream);
    Ok((stream, started_at.elapsed()))
}

/// Shares one configuration for each relay, so that its connections resume TLS sessions.
fn get_tls_config(relay: Option<RelayId>) -> Arc<ClientConfig> {
    type CachedConfig = (Arc<ClientConfig>, BootInstant);
    static CONFIGS: LazyLock<Cache<Option<RelayId>, CachedConfig>> =
        LazyLock::new(|| Cache::new(MAX_CACHED_RELAYS));
    if let Some((config, created_at)) = CONFIGS.get(&relay)
        && created_at.elapsed() < MAX_RESUMPTION_PERIOD
    {
        return config;
    }
    let config = Arc::new(build_device_client_config(relay.map(|relay| relay.0)));
    CONFIGS.insert(relay, (config.clone(), BootInstant::now()));
    config
}

/// Each resumption yields new tickets, so only this makes a client verify a certificate again.
const MAX_RESUMPTION_PERIOD: Duration = Duration::from_hours(7 * 24);
const READ_BUFFER_BYTES: usize = 8 * 1024;
/// An unanswered `ClientHello` of this age, plus four round trips, waits for admission.
const MIN_QUEUE_TIME: Duration = Duration::from_millis(500);
