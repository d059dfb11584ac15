//! One multiplexed connection to one directory node.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout};
use tokio_util::codec::Framed;
use vireo_protocol::ApiError;
use vireo_protocol::directory::{NodeStatus, Request, RequestFrame, Response, ResponseFrame};
use vireo_protocol::limits::MAX_FRAME_BYTES;
use vireo_transport::{ClientStream, FrameCodec};

/// A request and the destination of its result.
pub(crate) type Call = (Request, oneshot::Sender<Result<Response, ApiError>>);

/// Sends `calls` on `stream` until the channel closes or the connection fails.
///
/// `handle_status` receives each status, with the round-trip time if it was requested.
pub(crate) async fn run_connection(
    stream: ClientStream,
    calls: &mut mpsc::Receiver<Call>,
    handle_status: impl Fn(&NodeStatus, Option<Duration>),
) -> io::Result<()> {
    let codec = FrameCodec::<ResponseFrame, RequestFrame>::new(MAX_FRAME_BYTES);
    let (mut sink, mut frames) = Framed::new(stream, codec).split();
    let permits = Semaphore::new(MAX_PENDING_CALL_COUNT);
    let pending = Mutex::new(HashMap::new());
    let write_requests = async {
        for request_id in 1.. {
            let permit = permits.acquire().await;
            let Some((request, reply)) = calls.recv().await else { break };
            // Serving calls that have timed out would keep an overloaded node overloaded.
            if reply.is_closed() && !matches!(request, Request::GetStatus(_)) {
                continue;
            }
            pending.lock().insert(request_id, (reply, Instant::now(), permit));
            sink.send(RequestFrame { request_id, request }).await?;
        }
        Ok(())
    };
    let read_responses = async {
        loop {
            let Ok(frame) = timeout(RESPONSE_TIMEOUT / 2, frames.next()).await else {
                if pending.lock().values().any(|(_, sent, _)| sent.elapsed() > RESPONSE_TIMEOUT) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                continue;
            };
            let ResponseFrame { request_id, result } =
                frame.ok_or(io::ErrorKind::UnexpectedEof)??;
            let call = pending.lock().remove(&request_id);
            if let Ok(Response::GetStatus(status)) = &result {
                handle_status(status, call.as_ref().map(|(_, sent, _)| sent.elapsed()));
            }
            if let Some((reply, ..)) = call {
                // The caller may have timed out or failed over.
                let _ = reply.send(result);
            }
        }
    };
    tokio::select! {
        result = write_requests => result,
        result = read_responses => result,
    }
}

/// Bounds the unanswered calls of a connection, and separately those that wait to be sent. A sent
/// call cannot be withdrawn, so a low bound also limits the work that timeouts waste.
pub(crate) const MAX_PENDING_CALL_COUNT: usize = 32;
/// A silent connection is closed once a call is this old. Failover does not wait for it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
