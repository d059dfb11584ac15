//! The destination of a partition's response.

use std::sync::Arc;
use std::time::Instant;

use tokio::sync::oneshot;
use vireo_protocol::{
    AccountRequest, AccountResponse, ApiError, ErrorCode, NOTIFICATION_REQUEST_ID, Response,
};
use vireo_storage::Urgency;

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

    /// Returns how soon the commit that answers `request` must become durable.
    pub(crate) fn get_urgency(&self, request: &AccountRequest) -> Urgency {
        use AccountRequest::{Acknowledge, Submit, SubmitMany};
        match (request, &self.0) {
            (
                Acknowledge(_),
                Some(Destination::Request { request_id: NOTIFICATION_REQUEST_ID, .. }),
            ) => Urgency::Deferred,
            (Acknowledge(_), _) => Urgency::Lazy,
            (
                Submit(_) | SubmitMany(_),
                Some(Destination::Request { session, received_at, .. }),
            ) if !session.is_in_exchange((*received_at).into()) => Urgency::Batched,
            _ => Urgency::Immediate,
        }
    }

    /// Starts to load the memory that [`Self::send`] will need.
    pub(crate) fn prefetch_destination(&self) {
        if let Some(Destination::Request { session, .. }) = &self.0 {
            vireo_state::prefetch_value(&**session);
        }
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
                    let now = Instant::now();
                    session.metrics.observe_submit(now - received_at);
                    session.record_saved(now.into());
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use vireo_protocol::{Cursor, Envelope, FlowId, Message, MessageKey, Signature, Submit};

    use super::*;

    #[test]
    fn only_a_request_that_a_device_waits_for_hastens_its_commit() {
        let (session, now) = (Session::new(Arc::default()), Instant::now());
        let get_urgency = |request: &AccountRequest, request_id, delay_ms| {
            let (session, received_at) = (session.clone(), now + Duration::from_millis(delay_ms));
            Reply(Some(Destination::Request {
                session,
                request_id,
                reserved_bytes: 0,
                received_at,
            }))
            .get_urgency(request)
        };
        let (account, device) = ([1; 32].into(), [2; 32].into());
        let flow = FlowId { sender: account, device, recipient: account };
        let message = Message { flow, key: MessageKey::MIN, ciphertext: Vec::new().into() };
        let envelope = Envelope { message, proof: Vec::new(), signature: Signature([0; 64]) };
        let submit = AccountRequest::Submit(Submit::new(envelope, None, 1));
        assert_eq!(get_urgency(&submit, 1, 0), Urgency::Batched);
        session.record_saved(now.into());
        assert_eq!(get_urgency(&submit, 2, 49), Urgency::Immediate);
        assert_eq!(get_urgency(&submit, 3, 50), Urgency::Batched);
        assert_eq!(get_urgency(&AccountRequest::GetAccount, 4, 50), Urgency::Immediate);

        let acknowledge = AccountRequest::Acknowledge(Cursor { incarnation: 1, position: 1 });
        assert_eq!(get_urgency(&acknowledge, 5, 0), Urgency::Lazy);
        assert_eq!(get_urgency(&acknowledge, NOTIFICATION_REQUEST_ID, 0), Urgency::Deferred);
    }
}
