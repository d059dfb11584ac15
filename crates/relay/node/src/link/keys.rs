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
    AccountId, ApiError, DeviceId, EncryptedTagKey, ErrorCode, KeyBundle, KeyQuery, LinkFrame,
    RelayId, Response, Route, Verify,
};
use vireo_reliability::PendingRequests;

use super::Permit;
use super::peer::Peer;
use crate::{Leader, Relay};

impl Leader {
    pub(crate) async fn get_keys(self: &Arc<Self>, query: KeyQuery) -> Result<KeyBundle, ApiError> {
        let request_keys = |home| self.request_keys(home, query.clone());
        let is_final = |code| matches!(code, ErrorCode::AccountClosed | ErrorCode::TooLarge);
        self.ask_home(query.account, "its keys", request_keys, is_final).await
    }

    /// Asks the home of `account` for `subject`, and follows redirects that raise the route version.
    /// `send_request` returns `None` if a relay does not answer. A refusal that is not final becomes `unavailable`.
    pub(super) async fn ask_home<T, Answer: Future<Output = Option<Result<T, ApiError>>>>(
        &self,
        account: AccountId,
        subject: &str,
        send_request: impl Fn(RelayId) -> Answer,
        is_final: impl Fn(ErrorCode) -> bool,
    ) -> Result<T, ApiError> {
        let relay = &self.relay;
        let mut route = self.resolve_route(account).await?;
        loop {
            relay.routes.update_route(route);
            let report_outage = |cause| {
                self.look_up_route(vireo_core::REFRESH_LOOKUP_ID, account);
                // A device retries only one of the queries that get equal errors.
                let detail = format!("{}, the account's home, {cause}", route.home);
                ApiError::new(ErrorCode::Unavailable, detail)
            };
            if relay.settings.blocklist.contains(&route.home) {
                return Err(report_outage("is on this relay's blocklist"));
            }
            let error = match send_request(route.home).await {
                None => return Err(report_outage("does not answer")),
                Some(Err(error)) if !is_final(error.code) => error,
                Some(result) => return result,
            };
            let newer_route =
                error.route.filter(|newer| newer.account == account && newer.rank() > route.rank());
            let Some(Ok(newer_route)) = newer_route.map(|newer| newer.verify(relay.federation))
            else {
                self.look_up_route(vireo_core::REFRESH_LOOKUP_ID, account);
                let detail = format!(
                    "{}, the home of {account}, did not provide {subject}: {:?}",
                    route.home, error.code
                );
                return Err(ApiError::new(ErrorCode::Unavailable, detail));
            };
            route = newer_route.route;
        }
    }

    /// Gets the tag key for `device` from `home`, which is another relay.
    pub(crate) async fn get_tag_key(
        self: &Arc<Self>,
        device: DeviceId,
        home: RelayId,
    ) -> Result<EncryptedTagKey, ApiError> {
        let descriptors = &self.relay.descriptors;
        let descriptor =
            if descriptors.contains_relay(home) { descriptors.get(home).await? } else { None };
        if descriptor.is_none_or(|descriptor| !descriptor.protocol_versions.contains(&4)) {
            let detail = format!("{home} is no known relay of protocol version 4");
            return Err(ApiError::new(ErrorCode::NotFound, detail));
        }
        let peer = self.links.get_peer(home);
        let send_request = |id| self.send_frame(home, LinkFrame::TagKeyRequest(id, device));
        let result = peer.tag_key_requests.run_peer_request(&peer, send_request).await;
        result.ok_or_else(|| {
            ApiError::new(ErrorCode::Unavailable, format!("{home} does not answer"))
        })?
    }

    pub(super) fn answer_tag_key_request(
        self: &Arc<Self>,
        peer: RelayId,
        id: u64,
        device: DeviceId,
        permit: Permit,
    ) {
        // On the link's loop, each key agreement would delay the deliveries behind it.
        let leader = self.clone();
        self.spawn_task(async move {
            let key = leader.relay.issue_tag_key(device).ok();
            leader.send_frame(peer, LinkFrame::TagKeyResponse(id, key));
            drop(permit);
        });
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

    /// Returns `None` if `home` does not answer.
    async fn request_keys(
        self: &Arc<Self>,
        home: RelayId,
        query: KeyQuery,
    ) -> Option<Result<KeyBundle, ApiError>> {
        let peer = self.links.get_peer(home);
        let send_request = |id| self.send_frame(home, LinkFrame::KeyRequest(id, query));
        peer.key_requests.run_peer_request(&peer, send_request).await
    }

    /// Returns the cached route of `account`, or looks it up and caches it.
    pub(crate) async fn resolve_route(&self, account: AccountId) -> Result<Route, ApiError> {
        let relay = &self.relay;
        if let Some(route) = relay.routes.get_route(account) {
            return Ok(route);
        }
        let is_superseded = |route: &_| relay.routes.is_superseded(route);
        let route = relay.directory.look_up_routes(&[account], is_superseded).await?[0];
        let route = route.ok_or_else(|| ApiError::new_not_registered(account))?;
        let route = route.verify(relay.federation).map_err(DirectoryError::from)?.route;
        relay.routes.update_route(route);
        Ok(route)
    }
}

impl Relay {
    pub(crate) fn issue_tag_key(&self, device: DeviceId) -> Result<EncryptedTagKey, ApiError> {
        self.metrics.issued_tag_keys.inc();
        self.tag_issuer.issue_key(device).ok_or_else(create_invalid_device_error)
    }
}

pub(super) fn create_invalid_device_error() -> ApiError {
    ApiError::new(ErrorCode::InvalidRequest, "the device's id is no usable public key")
}

/// The key queries that wait for one peer.
pub(super) struct KeyRequests<T = KeyBundle> {
    requests: Mutex<PendingRequests<KeyReply<T>>>,
    /// Whether the last query that ended got no answer.
    is_failing: AtomicBool,
    answered_at: Mutex<Option<Instant>>,
}

type KeyReply<T> = oneshot::Sender<Result<T, ApiError>>;

impl<T> Default for KeyRequests<T> {
    fn default() -> Self {
        Self {
            requests: Mutex::default(),
            is_failing: AtomicBool::new(false),
            answered_at: Mutex::default(),
        }
    }
}

impl<T> KeyRequests<T> {
    pub fn complete_request(&self, request_id: u64, result: Result<T, ApiError>) {
        *self.answered_at.lock() = Some(Instant::now());
        // The requester may have timed out.
        if let Some(sender) = self.requests.lock().remove(request_id) {
            let _ = sender.send(result);
        }
    }

    pub fn fail_all(&self) {
        self.requests.lock().drain().for_each(drop);
    }

    pub async fn run_peer_request(
        &self,
        peer: &Peer,
        send_request: impl FnOnce(u64),
    ) -> Option<Result<T, ApiError>> {
        // Unlike the transit time, this does not grow while the peer is silent.
        let round_trip = peer.read_link(|link, _| link.get_round_trip()).unwrap_or(DIAL_DURATION);
        self.run_request(send_request, round_trip, || peer.get_transit_time()).await
    }

    async fn run_request(
        &self,
        send_request: impl FnOnce(u64),
        round_trip: Duration,
        get_transit_time: impl Fn() -> Duration,
    ) -> Option<Result<T, ApiError>> {
        let (sender, mut receiver) = oneshot::channel();
        let Some((request_id, waiting_count)) = self.add_request(sender) else {
            let error =
                ApiError::new(ErrorCode::Overloaded, "too many key queries wait for the peer");
            return (!self.is_failing.load(Relaxed)).then_some(Err(error));
        };
        send_request(request_id);
        let sent_at = Instant::now();
        let get_deadline = || {
            let mut deadline = sent_at + KEY_REQUEST_TIMEOUT + get_transit_time();
            if waiting_count >= MAX_SILENT_KEY_REQUESTS {
                let progressed_at =
                    self.answered_at.lock().map_or(sent_at, |time| time.max(sent_at));
                deadline = deadline.min(progressed_at + SILENCE_TIMEOUT + round_trip);
            }
            deadline
        };
        let response = loop {
            match timeout_at(get_deadline(), &mut receiver).await {
                Ok(response) => break response.ok(),
                Err(_) if get_deadline() <= Instant::now() => break None,
                Err(_) => {}
            }
        };
        self.requests.lock().remove(request_id);
        self.is_failing.store(response.is_none(), Relaxed);
        response
    }

    /// Returns the request's id, and the number of earlier requests that wait; `None` at the limit.
    fn add_request(&self, sender: KeyReply<T>) -> Option<(u64, usize)> {
        let max_count =
            if self.is_failing.load(Relaxed) { MAX_KEY_PROBES } else { MAX_KEY_REQUESTS };
        let mut requests = self.requests.lock();
        if requests.len() >= max_count {
            requests.retain(|sender| !sender.is_closed());
        }
        let waiting_count = requests.len();
        (waiting_count < max_count).then(|| (requests.insert(sender), waiting_count))
    }
}

const MAX_KEY_REQUESTS: usize = 1024;
/// The limit for a peer that does not answer (a circuit breaker). Each waiting query holds a share
/// of a device's connection, which its queries for other relays need.
const MAX_KEY_PROBES: usize = 2;
const KEY_REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// Further queries fail, and open the circuit breaker, once the peer has answered none for
/// `SILENCE_TIMEOUT`.
const MAX_SILENT_KEY_REQUESTS: usize = 16;
const SILENCE_TIMEOUT: Duration = Duration::from_millis(500);
/// Stands for the round trip to a peer without a connection.
const DIAL_DURATION: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Starts 96 queries, and returns how long each took and its answer's error code.
    async fn run_requests(requests: &KeyRequests) -> Vec<(Duration, Option<ErrorCode>)> {
        let started_at = Instant::now();
        join_all((0..96).map(async |_| {
            let answer = requests.run_request(drop, Duration::ZERO, || Duration::ZERO).await;
            (started_at.elapsed(), answer.map(|answer| answer.unwrap_err().code))
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn silent_peer_holds_only_a_few_queries_for_the_whole_timeout() {
        let results = run_requests(&KeyRequests::default()).await;
        let (first, rest) = results.split_at(MAX_SILENT_KEY_REQUESTS);
        assert!(first.iter().all(|(duration, _)| *duration == KEY_REQUEST_TIMEOUT), "{first:?}");
        assert!(rest.iter().all(|(duration, _)| *duration == SILENCE_TIMEOUT), "{rest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn queries_wait_while_the_peer_answers_others() {
        let requests = KeyRequests::default();
        let answer_others = async {
            for _ in 0..16 {
                sleep(SILENCE_TIMEOUT / 2).await;
                requests.complete_request(u64::MAX, Err(ApiError::new(ErrorCode::NotFound, "")));
            }
        };
        let (results, ()) = tokio::join!(run_requests(&requests), answer_others);
        assert_eq!(results, [(KEY_REQUEST_TIMEOUT, None); 96]);
    }
}
