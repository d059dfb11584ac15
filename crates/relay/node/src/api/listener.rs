//! Accepts the connections of devices, and bounds their number and their stalls.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, Request};
use axum::serve::Listener;
use dashmap::DashMap;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;
use vireo_protocol::ErrorCode;

use crate::api::config::ApiConfig;
use crate::api::metrics::ApiMetrics;
use crate::api::rate_limit::get_prefix;

/// A connection, with or without TLS.
pub(crate) type Stream = Pin<Box<dyn Transport>>;

pub(crate) trait Transport: AsyncRead + AsyncWrite + Send {}

impl<T: AsyncRead + AsyncWrite + Send> Transport for T {}

/// The origin of a request, which handlers get as a request extension.
#[derive(Clone)]
pub(crate) struct Client {
    pub address: IpAddr,
    _permit: Arc<ConnectionPermit>,
}

/// Returns the number of connections at which the listener stops accepting.
pub fn get_connection_limit(config: &ApiConfig) -> usize {
    let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(u32::MAX.into());
    let default = file_limit - RESERVED_FILE_COUNT.min(file_limit / 2);
    config.max_connections.map_or(default as usize, |limit| limit.get() as usize)
}

pub(crate) async fn accept_connections(
    mut listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    connection_limit: usize,
    address_limit: Option<NonZeroU32>,
    metrics: Arc<ApiMetrics>,
) {
    let permits = Arc::new(Semaphore::new(connection_limit));
    let address_counts = Arc::new(DashMap::new());
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (stream, address) = Listener::accept(&mut listener).await;
        metrics.connections.inc();
        let prefix = get_prefix(address.ip());
        let count = *address_counts.entry(prefix).and_modify(|count| *count += 1).or_insert(1);
        let (address_counts, metrics) = (address_counts.clone(), metrics.clone());
        let permit = ConnectionPermit { _permit: permit, prefix, address_counts, metrics };
        if address_limit.is_some_and(|limit| count > limit.get()) {
            permit.metrics.count_refusal(ErrorCode::RateLimited);
            continue;
        }
        let client = Client { address: address.ip(), _permit: Arc::new(permit) };
        let (acceptor, router) = (acceptor.clone(), router.clone());
        tokio::spawn(async move {
            if let Err(error) = serve_connection(stream, client, acceptor, router).await {
                tracing::debug!(%error, "client connection failed");
            }
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    client: Client,
    acceptor: Option<TlsAcceptor>,
    router: Router,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(STALL_TIMEOUT));
    let stream = Box::pin(stream);
    let is_proxied = acceptor.is_none();
    let stream: Stream = match acceptor {
        Some(acceptor) => {
            Box::pin(tokio::time::timeout(STALL_TIMEOUT, acceptor.accept(stream)).await??)
        }
        None => stream,
    };
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<_>| {
        let mut client = client.clone();
        if is_proxied && let Some(address) = get_forwarded_address(request.headers()) {
            client.address = address;
        }
        request.extensions_mut().insert(client);
        router.call(request)
    });
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(STALL_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service)
        .with_upgrades()
        .await?;
    Ok(())
}

/// Returns the last address of `X-Forwarded-For`, which is the only one that the proxy wrote.
fn get_forwarded_address(headers: &HeaderMap) -> Option<IpAddr> {
    let addresses = headers.get_all("x-forwarded-for").iter().next_back()?.to_str().ok()?;
    addresses.rsplit(',').next()?.trim().parse().ok()
}

struct ConnectionPermit {
    _permit: OwnedSemaphorePermit,
    prefix: IpAddr,
    address_counts: Arc<DashMap<IpAddr, u32>>,
    metrics: Arc<ApiMetrics>,
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        self.address_counts.remove_if_mut(&self.prefix, |_, count| {
            *count -= 1;
            *count == 0
        });
        self.metrics.connections.dec();
    }
}

/// Bounds a TLS handshake, the wait for a request's headers or body, and a write without progress.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// File descriptors left for storage, peer links and the other listeners.
const RESERVED_FILE_COUNT: u64 = 2000;
const MAX_HEADER_BYTES: usize = 64 * 1024;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forwarded_address_ignores_values_from_the_client() {
        let mut headers = HeaderMap::new();
        headers.append("x-forwarded-for", "192.0.2.1".parse().unwrap());
        headers.append("x-forwarded-for", "192.0.2.2, 192.0.2.3".parse().unwrap());
        assert_eq!(get_forwarded_address(&headers), Some([192, 0, 2, 3].into()));
    }
}
