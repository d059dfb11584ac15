//! Accepts connections and exchanges frames on them.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::OptionFuture;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::bytes::BytesMut;
use tokio_util::codec::{Encoder, FramedRead};
use vireo_directory_core::Caller;
use vireo_mirror_host::MirrorHost;
use vireo_protocol::directory::{
    Request, RequestFrame, Response, ResponseFrame, UNSOLICITED_REQUEST_ID,
};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ApiError, MIRROR_PROTOCOLS, RelayId};
use vireo_reliability::ProgressReporter;
use vireo_transport::{Accepted, Arrival, FrameCodec, Listener, get_open_file_limit};

use crate::service::Service;

/// The limits of a class of clients. Devices cannot exhaust those of the relays.
struct Limits {
    connection_count: usize,
    /// After this time the node closes a connection. A client that is still active reconnects.
    connection_lifetime: Duration,
    /// The node closes a connection that has had no request or response in progress for this long.
    idle_timeout: Option<Duration>,
    /// Requests of all connections whose response is being computed or written.
    total_request_count: usize,
    /// The node stops reading a connection that has this many unanswered requests.
    connection_request_count: usize,
    request_bytes: usize,
}

struct ClientClass {
    limits: Limits,
    connection_permits: Arc<Semaphore>,
    request_permits: Arc<Semaphore>,
}

impl ClientClass {
    fn new(limits: Limits) -> Arc<Self> {
        Arc::new(Self {
            connection_permits: Arc::new(Semaphore::new(limits.connection_count)),
            request_permits: Arc::new(Semaphore::new(limits.total_request_count)),
            limits,
        })
    }
}

/// Serves clients until the future is dropped, which closes their connections.
pub(crate) async fn serve_clients(
    mut listener: Listener,
    service: Arc<Service>,
    mirror: &MirrorHost,
) -> Infallible {
    // Devices must not take the file descriptors that the store needs.
    let connection_count = DEVICE_LIMITS.connection_count.min(get_open_file_limit() / 4);
    let relays = ClientClass::new(RELAY_LIMITS);
    let devices = ClientClass::new(Limits { connection_count, ..DEVICE_LIMITS });
    let mut device_connections = vireo_transport::ConnectionShares::default();
    let mut connections = JoinSet::new();
    loop {
        service.metrics.connections.set(connections.len() as i64);
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(result) = connections.join_next_with_id() => {
                device_connections.remove_task(result.map_or_else(|error| error.id(), |(id, ())| id));
                continue;
            }
        };
        if MIRROR_PROTOCOLS.get_version(accepted.alpn_name()).is_some() {
            mirror.accept_connection(accepted);
            continue;
        }
        let is_device = !service.is_federation_member(accepted.peer_key);
        let (class, peer_address) =
            (if is_device { &devices } else { &relays }, accepted.peer_address);
        let mut permit = class.connection_permits.clone().try_acquire_owned().ok();
        if permit.is_none() && is_device && device_connections.evict_task_for(peer_address.ip()) {
            permit = class.connection_permits.clone().acquire_owned().await.ok();
        }
        if permit.is_none() {
            service.metrics.refused_connections.inc();
            continue;
        }
        let connection = serve_connection(accepted, service.clone(), class.clone());
        let connection = timeout(class.limits.connection_lifetime, connection);
        let task = connections.spawn(async move {
            if let Ok(Err(error)) = connection.await {
                tracing::debug!(%peer_address, %error, "closed a client connection");
            }
            drop(permit);
        });
        if is_device {
            device_connections.add_task(peer_address.ip(), task);
        }
    }
}

async fn serve_connection(
    accepted: Accepted,
    service: Arc<Service>,
    class: Arc<ClientClass>,
) -> io::Result<()> {
    let connection = service.connections.add_connection(accepted.peer_address.ip());
    let caller = Caller { relay: RelayId(accepted.peer_key), connection: connection.id };
    let is_relay = service.read_applied_record(caller.relay).is_ok_and(|record| record.is_some());
    let get_status = || service.get_status().map(Response::GetStatus);
    let monitor = accepted.stream.get_ref().0.monitor().clone();
    let mut reporter = ProgressReporter::default();
    let (reader, mut writer) = tokio::io::split(accepted.stream);
    let mut frames =
        FramedRead::new(reader, FrameCodec::<RequestFrame>::new(class.limits.request_bytes));
    let mut status = service.replica.subscribe_status();
    let mut requests = JoinSet::new();
    loop {
        let has_capacity = requests.len() < class.limits.connection_request_count;
        let idle_timer = OptionFuture::from(class.limits.idle_timeout.map(sleep));
        let (request_id, result, _permit) = tokio::select! {
            arrival = monitor.wait_for_arrival(frames.next()), if has_capacity => {
                let Arrival::Complete(frame) = arrival else {
                    if reporter.record_arrival(Instant::now()) {
                        let result = Ok(Response::Receiving);
                        write_response(&mut writer, UNSOLICITED_REQUEST_ID, result).await?;
                    }
                    continue;
                };
                let Some(RequestFrame { request_id, request }) = frame.transpose()? else {
                    return Ok(());
                };
                service.metrics.relay_requests.inc_by(is_relay.into());
                // A probe measures the network, so it does not queue behind other requests.
                if let Request::GetStatus(_) = request {
                    (request_id, get_status(), None)
                } else {
                    let service = service.clone();
                    let permit = class.request_permits.clone().acquire_owned();
                    requests.spawn(async move {
                        let permit = permit.await.ok();
                        (request_id, service.handle_request(caller, request).await, permit)
                    });
                    continue;
                }
            }
            Some(response) = requests.join_next() => response?,
            Ok(()) = status.changed() => (UNSOLICITED_REQUEST_ID, get_status(), None),
            Some(()) = idle_timer, if requests.is_empty() => return Ok(()),
        };
        write_response(&mut writer, request_id, result).await?;
    }
}

async fn write_response(
    writer: &mut (impl AsyncWrite + Unpin),
    request_id: u64,
    result: Result<Response, ApiError>,
) -> io::Result<()> {
    let mut bytes = BytesMut::new();
    FrameCodec::<ResponseFrame>::new(MAX_FRAME_BYTES)
        .encode(ResponseFrame { request_id, result }, &mut bytes)?;
    for part in bytes.chunks(MIN_BYTES_PER_WRITE_TIMEOUT) {
        let write = async {
            writer.write_all(part).await?;
            writer.flush().await
        };
        timeout(WRITE_TIMEOUT, write).await??;
    }
    Ok(())
}

/// Sized for 4,000 relays of three nodes.
const RELAY_LIMITS: Limits = Limits {
    connection_count: 12_288,
    connection_lifetime: Duration::MAX,
    idle_timeout: None,
    total_request_count: 8192,
    connection_request_count: 64,
    request_bytes: MAX_FRAME_BYTES,
};
/// Devices use the directory only when their home is unreachable. The largest lookup fits.
const DEVICE_LIMITS: Limits = Limits {
    connection_count: 4096,
    // The largest lookup and its response take about 3 minutes at 32 kbit/s.
    connection_lifetime: Duration::from_mins(5),
    idle_timeout: Some(Duration::from_secs(15)),
    total_request_count: 256,
    connection_request_count: 4,
    request_bytes: 65 * 1024,
};
/// A response holds a request permit, so a client that reads more slowly is disconnected.
const MIN_BYTES_PER_WRITE_TIMEOUT: usize = 16 << 10;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
