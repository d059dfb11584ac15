//! The destination of a partition's response.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::oneshot;
use vireo_protocol::{AccountResponse, ApiError, ErrorCode, Response};

use crate::api::session::{PageRequest, Session};

/// Delivers one response, from any thread and without blocking. If it is dropped instead, the
/// response is `unavailable`.
pub struct Reply(Option<Destination>);

enum Destination {
    Channel(oneshot::Sender<Result<AccountResponse, ApiError>>),
    Request { session: Arc<Session>, request_id: u64, reserved_bytes: usize, received_at: Instant },
    Subscription { session: Arc<Session>, request: PageRequest },
}

impl Reply {
    /// Creates a reply and the future of its response.
    pub fn channel() -> (Self, impl Future<Output = Result<AccountResponse, ApiError>>) {
        let (sender, receiver) = oneshot::channel();
        let response = async { receiver.await.expect("a dropped reply sends a response") };
        (Self(Some(Destination::Channel(sender))), response)
    }

    /// Creates the reply to a request, which occupies `reserved_bytes` of its session until then.
    pub(crate) fn to_request(
        session: &Arc<Session>,
        request_id: u64,
        reserved_bytes: usize,
    ) -> Self {
        session.reserve_bytes(reserved_bytes);
        let (session, received_at) = (session.clone(), Instant::now());
        Self(Some(Destination::Request { session, request_id, reserved_bytes, received_at }))
    }

    pub(crate) fn to_subscription(session: &Arc<Session>, request: PageRequest) -> Self {
        Self(Some(Destination::Subscription { session: session.clone(), request }))
    }

    /// Delivers `result`.
    pub fn send(mut self, result: Result<AccountResponse, ApiError>) {
        if let Some(destination) = self.0.take() {
            destination.send(result);
        }
    }
}

impl Drop for Reply {
    fn drop(&mut self) {
        if let Some(destination) = self.0.take() {
            let detail = "the node stopped serving before the request completed";
            destination.send(Err(ApiError::new(ErrorCode::Unavailable, detail)));
        }
    }
}

impl Destination {
    fn send(self, result: Result<AccountResponse, ApiError>) {
        match self {
            // The receiver is gone if the requester has disconnected.
            Self::Channel(sender) => _ = sender.send(result),
            Self::Request { session, request_id, reserved_bytes, received_at } => {
                if let Ok(AccountResponse::Saved(_) | AccountResponse::SavedMany(_)) = result {
                    session.metrics.observe_submit(received_at);
                }
                session.send_response(request_id, reserved_bytes, result.map(Response::Account));
            }
            Self::Subscription { session, request } => {
                let page =
                    result.and_then(|response| Ok(Response::Account(response).into_timeline()?));
                session.push_page(request, page);
            }
        }
    }
}
