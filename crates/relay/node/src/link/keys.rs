//! Key queries, which a relay forwards to the account's home on behalf of its devices.

use std::sync::Arc;
use std::time::Duration;

use crate::api::Reply;
use tokio::sync::oneshot;
use vireo_core::Input;
use vireo_protocol::{AccountResponse, ApiError, ErrorCode, KeyBundle, KeyQuery, RelayId, Verify};

use super::{LinkFrame, Permit};
use crate::Leader;

impl Leader {
    /// Asks the account's home, and follows redirects that raise the route version.
    pub(crate) async fn get_keys(self: &Arc<Self>, query: KeyQuery) -> Result<KeyBundle, ApiError> {
        let (relay, account) = (&self.relay, query.account);
        let mut route = match relay.routes.get_route(account) {
            Some(route) => route,
            None => {
                relay
                    .directory
                    .look_up_route(account)
                    .await?
                    .ok_or_else(|| ApiError::new_not_registered(account))?
                    .route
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
            let newer_route = error
                .route
                .filter(|newer| newer.account == account && newer.version > route.version);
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
            let result = response.await.map(|response| match response {
                AccountResponse::Keys(bundle) => bundle,
                _ => unreachable!("a key query is answered with keys"),
            });
            leader.send_frame(
                &leader.links.get_peer(peer),
                LinkFrame::KeyResponse(link_request_id, result),
            );
            drop(permit);
        });
    }

    async fn request_keys(
        self: &Arc<Self>,
        home: RelayId,
        query: KeyQuery,
    ) -> Result<KeyBundle, ApiError> {
        let peer = self.links.get_peer(home);
        let (request_id, (sender, receiver)) = (rand::random(), oneshot::channel());
        {
            let mut state = peer.state.lock();
            let max_count =
                if state.is_key_query_failing { MAX_KEY_PROBES } else { MAX_KEY_REQUESTS };
            let requests = &mut state.key_requests;
            if requests.len() >= max_count {
                requests.retain(|_, sender| !sender.is_closed());
            }
            if requests.len() >= max_count {
                return Err(ApiError::new(
                    ErrorCode::Overloaded,
                    "too many key queries wait for the peer",
                ));
            }
            requests.insert(request_id, sender);
        }
        self.send_frame(&peer, LinkFrame::KeyRequest(request_id, query));
        let response =
            tokio::time::timeout(KEY_REQUEST_TIMEOUT, receiver).await.ok().and_then(Result::ok);
        peer.state.lock().is_key_query_failing = response.is_none();
        response.unwrap_or_else(|| {
            Err(ApiError::new(ErrorCode::Unavailable, "the peer did not answer"))
        })
    }
}

const MAX_KEY_REQUESTS: usize = 1024;
/// The limit for a peer that does not answer (a circuit breaker). Each waiting query holds a share
/// of a device's connection, which its queries for other relays need.
const MAX_KEY_PROBES: usize = 2;
const KEY_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
