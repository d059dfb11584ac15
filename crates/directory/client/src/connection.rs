//! One multiplexed connection to one directory node.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use tokio_util::codec::Framed;
use vireo_protocol::directory::{NodeStatus, Request, RequestFrame, Response, ResponseFrame};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_protocol::{ApiError, DIRECTORY_PROTOCOLS, ErrorCode, MIN_PROTOCOL_VERSION};
use vireo_reliability::{PendingRequests, StallTimer};
use vireo_transport::{Arrival, ClientStream, FrameCodec};

/// One attempt of a request.
pub(crate) struct Call {
    pub request: Request,
    pub reply: oneshot::Sender<Result<Response, ApiError>>,
    /// The caller's timer, which a slow transfer on the call's connection restarts.
    pub timer: Option<SharedTimer>,
}

pub(crate) type SharedTimer = Arc<Mutex<StallTimer<Instant>>>;

/// Returns true once `timer` has expired, or false when it finds it stopped.
pub(crate) async fn wait_for_expiry(timer: &Mutex<StallTimer<Instant>>) -> bool {
    loop {
        let Some(deadline) = timer.lock().get_deadline() else { return false };
        if deadline <= Instant::now() {
            return true;
        }
        sleep_until(deadline).await;
    }
}

/// Sends `calls` on `stream` until the channel closes or the connection fails.
///
/// `handle_status` receives each status, with the round-trip time if it was requested.
pub(crate) async fn run_connection(
    stream: ClientStream,
    round_trip: Duration,
    calls: &mut mpsc::Receiver<Call>,
    handle_status: impl Fn(&NodeStatus, Option<Duration>),
) -> io::Result<()> {
    let codec = FrameCodec::<ResponseFrame, RequestFrame>::new(MAX_FRAME_BYTES);
    let monitor = stream.get_ref().0.monitor().clone();
    let version = DIRECTORY_PROTOCOLS.get_version(stream.get_ref().1.alpn_protocol());
    let (mut sink, mut frames) = Framed::new(stream, codec).split();
    let permits = Semaphore::new(MAX_PENDING_CALL_COUNT);
    let pending = Mutex::new(PendingRequests::default());
    let (timer, timer_started) = (Mutex::new(StallTimer::new(RESPONSE_TIMEOUT)), Notify::new());
    timer.lock().record_round_trip(round_trip);
    let write_requests = async {
        loop {
            let permit = permits.acquire().await;
            let Some(Call { request, reply, timer: call_timer }) = calls.recv().await else {
                return Ok(());
            };
            // Serving calls that have timed out would keep an overloaded node overloaded.
            if reply.is_closed() && !matches!(request, Request::GetStatus(_)) {
                continue;
            }
            // A node of that release would close the connection, which looks like an outage.
            if version == Some(MIN_PROTOCOL_VERSION)
                && matches!(request, Request::ReadSettings(_) | Request::RecordSettings(_))
            {
                let detail = "the directory runs an earlier release, which stores no settings";
                let _ = reply.send(Err(ApiError::new(ErrorCode::InvalidRequest, detail)));
                continue;
            }
            if let Some(call_timer) = &call_timer {
                call_timer.lock().set_round_trip(timer.lock().get_round_trip().get_smoothed());
            }
            let request_id = pending.lock().insert((reply, Instant::now(), call_timer, permit));
            timer.lock().start(Instant::now());
            timer_started.notify_one();
            sink.send(RequestFrame { request_id, request }).await?;
        }
    };
    let read_responses = async {
        loop {
            let frame = match monitor.wait_for_arrival(frames.next()).await {
                Arrival::Complete(frame) => Some(frame.ok_or(io::ErrorKind::UnexpectedEof)??),
                Arrival::Partial => None,
            };
            let now = Instant::now();
            timer.lock().record_progress(now);
            let Some(ResponseFrame { request_id, result }) =
                frame.filter(|frame| frame.result != Ok(Response::Receiving))
            else {
                // Every call on the connection waits for the transfer, or is the transfer.
                let pending = pending.lock();
                let call_timers = pending.iter().filter_map(|(_, (_, _, timer, _))| timer.as_ref());
                call_timers.for_each(|timer| timer.lock().record_progress(now));
                continue;
            };
            let call = pending.lock().remove(request_id);
            if pending.lock().is_empty() {
                timer.lock().stop();
            }
            if let Ok(Response::GetStatus(status)) = &result {
                let round_trip = call.as_ref().map(|(_, sent_at, ..)| now - *sent_at);
                round_trip.into_iter().for_each(|sample| timer.lock().record_round_trip(sample));
                handle_status(status, round_trip);
            }
            if let Some((reply, ..)) = call {
                // The caller may have timed out or failed over.
                let _ = reply.send(result);
            }
        }
    };
    let wait_for_stall = async {
        while !wait_for_expiry(&timer).await {
            timer_started.notified().await;
        }
    };
    tokio::select! {
        biased;
        result = read_responses => result,
        result = write_requests => result,
        () = wait_for_stall => Err(io::ErrorKind::TimedOut.into()),
    }
}

/// Bounds the unanswered calls of a connection, and separately those that wait to be sent. A sent
/// call cannot be withdrawn, so a low bound also limits the work that timeouts waste.
pub(crate) const MAX_PENDING_CALL_COUNT: usize = 32;
/// The silence, beyond a round trip, that closes a connection. Failover does not wait for it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
