//! A connection without a login, shared by concurrent requests to one relay.

use tokio::sync::{mpsc, oneshot};
use vireo_protocol::call::Call;
use vireo_protocol::{ErrorCode, RelayId, Request, Response};
use vireo_reliability::PendingRequests;

use super::Federation;
use crate::platform::task::spawn;
use crate::platform::time::Instant;
use crate::{Error, Result};

pub(super) type Reply = oneshot::Sender<Result<Response>>;

/// Connects on demand, and closes when dropped.
pub(crate) struct SharedConnection {
    requests: mpsc::Sender<(Request, Reply)>,
}

impl SharedConnection {
    pub fn start(federation: Federation, relay: RelayId) -> Self {
        let (requests, receiver) = mpsc::channel(MAX_UNANSWERED_REQUESTS);
        spawn(run_connections(federation, relay, receiver));
        Self { requests }
    }

    /// Makes one attempt.
    pub async fn send_request<Output>(&self, call: Call<Output>) -> Result<Output> {
        let (reply, response) = oneshot::channel();
        self.requests.send((call.request, reply)).await.map_err(|_| Error::Closed)?;
        Ok((call.parse_response)(response.await.map_err(|_| Error::Closed)??)?)
    }
}

async fn run_connections(
    federation: Federation,
    relay: RelayId,
    mut requests: mpsc::Receiver<(Request, Reply)>,
) {
    let mut unsent = Vec::new();
    let mut unanswered = PendingRequests::default();
    while requests.recv_many(&mut unsent, MAX_UNANSWERED_REQUESTS).await > 0 {
        let connection =
            run_connection(&federation, relay, &mut requests, &mut unsent, &mut unanswered);
        let Err(error) = connection.await else { return };
        let replies = unsent.drain(..).map(|(_, reply)| reply);
        for reply in replies.chain(unanswered.drain()) {
            let _ = reply.send(Err(error.clone()));
        }
        federation.refresh_descriptor(relay).await;
    }
}

async fn run_connection(
    federation: &Federation,
    relay: RelayId,
    requests: &mut mpsc::Receiver<(Request, Reply)>,
    unsent: &mut Vec<(Request, Reply)>,
    unanswered: &mut PendingRequests<Reply>,
) -> Result<()> {
    let mut socket = federation.connect(relay).await?.socket;
    loop {
        if unanswered.is_empty() {
            socket.timer.stop();
        }
        for (request, reply) in unsent.drain(..) {
            unanswered.insert_with_id(socket.enqueue_request(request), reply);
            socket.timer.start(Instant::now());
        }
        let capacity = MAX_UNANSWERED_REQUESTS - unanswered.len();
        tokio::select! {
            count = requests.recv_many(unsent, capacity), if capacity > 0 => if count == 0 {
                return Ok(());
            },
            frame = socket.receive_frame() => {
                if let vireo_protocol::RelayFrame::Response { request_id, result } = frame?
                    && let Some(reply) = unanswered.remove(request_id)
                {
                    let result = result.map_err(Error::from);
                    let error = result.as_ref().err().cloned();
                    let _ = reply.send(result);
                    // A former leader closes only logged-in connections, and refuses all requests.
                    if let Some(error) = error.filter(|error| error.is_refusal(ErrorCode::Unavailable)) {
                        return Err(error);
                    }
                }
            }
        }
    }
}

const MAX_UNANSWERED_REQUESTS: usize = 1024;
