//! Key queries, which a relay forwards to the account's home on behalf of its devices.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::api::Reply;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};
use vireo_core::Input;
use vireo_directory_client::DirectoryError;
use vireo_protocol::{
    ApiError, ErrorCode, KeyBundle, KeyQuery, LinkFrame, RelayId, Response, Verify,
};
use vireo_reliability::PendingRequests;

use super::Permit;
use crate::Leader;

impl Leader {
    /// Asks the account's home, and follows redirects that raise the route version.
    pub(crate) async fn get_keys(self: &Arc<Self>, query: KeyQuery) -> Result<KeyBundle, ApiError> {
        let (relay, account) = (&self.relay, query.account);
        let mut route = match relay.routes.get_route(account) {
            Some(route) => route,
            None => {
                let is_superseded = |route: &_| relay.routes.is_superseded(route);
                let route = relay.directory.look_up_routes(&[account], is_superseded).await?[0];
                let route = route.ok_or_else(|| ApiError::new_not_registered(account))?;
                route.verify(relay.federation).map_err(DirectoryError::from)?.route
            }
        };
        loop {
            relay.routes.update_route(route);
            let error = match self.request_keys(route.home, query.clone()).await {
                Err(error)
                    if error.code != ErrorCode::AccountClosed
                        && error.code != ErrorCode::TooLarge =>
                {
                    error
                }
                result => return result,
            };
            let newer_route =
                error.route.filter(|newer| newer.account == account && newer.rank() > route.rank());
            let Some(Ok(newer_route)) = newer_route.map(|newer| newer.verify(relay.federation))
            else {
                self.look_up_route(vireo_core::REFRESH_LOOKUP_ID, account);
                let detail = format!(
                    "{}, the home of {account}, did not provide its keys: {:?}",
                    route.home, error.code
                );
                return Err(ApiError::new(ErrorCode::Unavailable, detail));
            };
            route = newer_route.route;
        }
    }

    pub(super) fn answer_key_request(
        self: &Arc<Self>,
        peer: RelayId,
        link_request_id: u64,
        query: KeyQuery,
        permit: Permit,
    ) {
        let (reply, response) = Reply::channel();
        self.send_request(reply, |request_id| Input::GetKeys { request_id, query });
        let leader = self.clone();
        self.spawn_task(async move {
            let result =
                response.await.and_then(|response| Ok(Response::Account(response).into_keys()?));
            leader.send_frame(peer, LinkFrame::KeyResponse(link_request_id, result));
            drop(permit);
        });
    }

    async fn request_keys(
        self: &Arc<Self>,
        home: RelayId,
        query: KeyQuery,
    ) -> Result<KeyBundle, ApiError> {
        let peer = self.links.get_peer(home);
        let (sender, mut receiver) = oneshot::channel();
        let request_id = peer.key_requests.add_request(sender)?;
        self.send_frame(home, LinkFrame::KeyRequest(request_id, query));
        let sent_at = Instant::now();
        let get_deadline = || sent_at + KEY_REQUEST_TIMEOUT + peer.get_transit_time();
        let response = loop {
            match timeout_at(get_deadline(), &mut receiver).await {
                Ok(response) => break response.ok(),
                Err(_) if get_deadline() <= Instant::now() => break None,
                Err(_) => {}
            }
        };
        peer.key_requests.is_failing.store(response.is_none(), Relaxed);
        response.unwrap_or_else(|| {
            Err(ApiError::new(ErrorCode::Unavailable, "the peer did not answer"))
        })
    }
}

/// The key queries that wait for one peer.
#[derive(Default)]
pub(super) struct KeyRequests {
    requests: Mutex<PendingRequests<KeyReply>>,
    /// Whether the last query that ended got no answer.
    is_failing: AtomicBool,
}

type KeyReply = oneshot::Sender<Result<KeyBundle, ApiError>>;

impl KeyRequests {
    pub fn complete_request(&self, request_id: u64, result: Result<KeyBundle, ApiError>) {
        // The requester may have timed out.
        if let Some(sender) = self.requests.lock().remove(request_id) {
            let _ = sender.send(result);
        }
    }

    pub fn fail_all(&self) {
        self.requests.lock().drain().for_each(drop);
    }

    fn add_request(&self, sender: KeyReply) -> Result<u64, ApiError> {
        let max_count =
            if self.is_failing.load(Relaxed) { MAX_KEY_PROBES } else { MAX_KEY_REQUESTS };
        let mut requests = self.requests.lock();
        if requests.len() >= max_count {
            requests.retain(|sender| !sender.is_closed());
        }
        if requests.len() >= max_count {
            let detail = "too many key queries wait for the peer";
            return Err(ApiError::new(ErrorCode::Overloaded, detail));
        }
        Ok(requests.insert(sender))
    }
}

const MAX_KEY_REQUESTS: usize = 1024;
/// The limit for a peer that does not answer (a circuit breaker). Each waiting query holds a share
/// of a device's connection, which its queries for other relays need.
const MAX_KEY_PROBES: usize = 2;
const KEY_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
