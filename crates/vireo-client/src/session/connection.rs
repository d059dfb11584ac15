//! A connection without a login, shared by concurrent requests to one relay.

use std::collections::HashMap;

use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use vireo_protocol::{RelayId, Request, Response};

use super::Federation;
use super::socket::apply_timeout;
use crate::{Error, Result};

pub(super) type Reply = oneshot::Sender<Result<Response>>;

/// Connects on demand, and closes when dropped.
pub(super) struct SharedConnection {
    federation: Federation,
    relay: RelayId,
    requests: mpsc::Sender<(Request, Reply)>,
}

impl SharedConnection {
    pub fn start(federation: Federation, relay: RelayId) -> Self {
        let (requests, receiver) = mpsc::channel(MAX_UNANSWERED_REQUESTS);
        tokio::spawn(run_connections(federation.clone(), relay, receiver));
        Self { federation, relay, requests }
    }

    /// Makes one attempt.
    pub async fn send_request(&self, request: Request) -> Result<Response> {
        let (reply, response) = oneshot::channel();
        self.requests.send((request, reply)).await.map_err(|_| Error::Closed)?;
        // Twice the timeout covers the time to connect, whose error is more specific.
        let limit = 2 * self.federation.options().request_timeout;
        apply_timeout(limit, self.relay, async { response.await.map_err(|_| Error::Closed)? }).await
    }
}

async fn run_connections(
    federation: Federation,
    relay: RelayId,
    mut requests: mpsc::Receiver<(Request, Reply)>,
) {
    let mut unsent = Vec::new();
    let mut unanswered = HashMap::new();
    while requests.recv_many(&mut unsent, MAX_UNANSWERED_REQUESTS).await > 0 {
        let connection =
            run_connection(&federation, relay, &mut requests, &mut unsent, &mut unanswered);
        let Err(error) = connection.await else { return };
        let replies = unsent.drain(..).map(|(_, reply)| reply);
        for reply in replies.chain(unanswered.drain().map(|(_, reply)| reply)) {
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
    unanswered: &mut HashMap<u64, Reply>,
) -> Result<()> {
    let limit = federation.options().request_timeout;
    let mut socket = federation.connect(relay, None).await?.socket;
    let mut deadline = Instant::now();
    loop {
        if unanswered.is_empty() {
            deadline = Instant::now() + limit;
        }
        for (request, reply) in unsent.drain(..) {
            unanswered.insert(socket.enqueue_request(request), reply);
        }
        let capacity = MAX_UNANSWERED_REQUESTS - unanswered.len();
        tokio::select! {
            count = requests.recv_many(unsent, capacity), if capacity > 0 => if count == 0 {
                return Ok(());
            },
            frame = socket.receive_frame() => {
                if let vireo_protocol::RelayFrame::Response { request_id, result } = frame?
                    && let Some(reply) = unanswered.remove(&request_id)
                {
                    deadline = Instant::now() + limit;
                    let _ = reply.send(result.map_err(Error::from));
                }
            }
            () = sleep_until(deadline), if !unanswered.is_empty() => {
                return Err(Error::Unreachable(format!("{relay} sent no response for {limit:?}")));
            }
        }
    }
}

const MAX_UNANSWERED_REQUESTS: usize = 1024;
