//! Reaches the directory through relays. A relay can only withhold a response, so a request goes to
//! one relay after another until a valid response arrives.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use vireo_directory_client::{DirectoryError, Forwarder};
use vireo_protocol::directory::{ForwardedRequest, ListRelays, Request, Response};
use vireo_protocol::{ApiError, RelayDescriptor, RelayId, Signed, call};

use super::federation::WeakFederation;
use super::{CONNECTION_ROUND_TRIP_COUNT, Federation};
use crate::platform::time::{Instant, sleep_until, timeout};
use crate::{Error, Result};

/// Sends the requests of one directory client through the relays whose descriptors are cached.
pub(super) struct RelayForwarder {
    federation: WeakFederation,
    timeout: Duration,
    /// The last relay that returned a valid response.
    preferred_relay: Mutex<Option<RelayId>>,
}

impl Forwarder for RelayForwarder {
    fn send_request(&self, request: Request) -> BoxFuture<'_, Result<Response, DirectoryError>> {
        Box::pin(async move {
            let mut cause = "no response".to_owned();
            let result = match self.federation.upgrade() {
                Some(federation) => {
                    let attempts = self.try_relays(&federation, &request, &mut cause);
                    timeout(self.timeout, attempts).await.ok()
                }
                None => None,
            };
            let result = result.ok_or(DirectoryError::Unavailable { timeout: self.timeout, cause });
            result?.map_err(DirectoryError::Refused)
        })
    }
}

impl RelayForwarder {
    pub fn new(federation: WeakFederation, timeout: Duration) -> Self {
        Self { federation, timeout, preferred_relay: Mutex::default() }
    }

    /// Returns the directory's result. Sets `cause` to the error of each failed attempt.
    async fn try_relays(
        &self,
        federation: &Federation,
        request: &Request,
        cause: &mut String,
    ) -> Result<Response, ApiError> {
        let request = ForwardedRequest::new(request);
        let delay = federation.add_round_trips(ATTEMPT_INTERVAL, CONNECTION_ROUND_TRIP_COUNT);
        let (mut attempts, mut pending_relays) = (FuturesUnordered::new(), HashSet::new());
        let (mut untried_relays, mut start_time) = (VecDeque::new(), Instant::now());
        loop {
            tokio::select! {
                () = sleep_until(start_time) => {
                    if untried_relays.is_empty() {
                        untried_relays.extend(self.select_relays(federation));
                        untried_relays.retain(|relay| !pending_relays.contains(relay));
                    }
                    if let Some(relay) = untried_relays.pop_front() {
                        pending_relays.insert(relay);
                        let attempt = federation.forward_request(relay, &request);
                        attempts.push(attempt.map(move |result| (relay, result)));
                    }
                    start_time = Instant::now() + delay;
                }
                Some((relay, result)) = attempts.next() => match result {
                    Ok(result) => {
                        *self.preferred_relay.lock() = Some(relay);
                        return result;
                    }
                    Err(error) => {
                        *cause = error.to_string();
                        pending_relays.remove(&relay);
                        if !untried_relays.is_empty() {
                            start_time = Instant::now();
                        }
                    }
                },
            }
        }
    }

    fn select_relays(&self, federation: &Federation) -> Vec<RelayId> {
        let descriptors = federation.list_descriptors().into_iter();
        let mut relays = Vec::from_iter(
            descriptors
                .filter_map(|descriptor| can_forward(&descriptor).then_some(descriptor.relay)),
        );
        relays.shuffle(&mut rand::rng());
        let preferred_relay = *self.preferred_relay.lock();
        relays.sort_by_key(|&relay| Some(relay) != preferred_relay);
        relays.truncate(FORWARDER_COUNT);
        relays
    }
}

impl Federation {
    /// Draws relays that can forward from the directory's own list, so that no home chooses them.
    pub(crate) async fn sample_forwarders(&self) -> Result<Vec<Signed<RelayDescriptor>>> {
        let directory = self.connect_to_directory(self.info());
        let mut descriptors = Vec::new();
        for after in [Some(RelayId(rand::random())), None] {
            let page = directory.execute_request(ListRelays { after }).await;
            let page = page.map_err(ApiError::from)?.into_iter();
            descriptors = page.filter_map(|record| record.descriptor).collect();
            descriptors.retain(|descriptor| can_forward(descriptor));
            if descriptors.len() >= FORWARDER_COUNT {
                break;
            }
        }
        descriptors.shuffle(&mut rand::rng());
        descriptors.truncate(FORWARDER_COUNT);
        Ok(descriptors)
    }

    /// Makes one attempt. Not on a shared connection, whose failure would ask the directory in turn.
    async fn forward_request(
        &self,
        relay: RelayId,
        request: &ForwardedRequest,
    ) -> Result<Result<Response, ApiError>> {
        let mut socket = self.connect(relay).await?.socket;
        let response = socket.send_request(call::forward_to_directory(request.clone())).await?;
        request.verify_response(self.id(), &response).ok_or_else(|| {
            Error::RelayMisbehaved(format!(
                "{relay} forwarded an invalid response of the directory"
            ))
        })
    }
}

fn can_forward(descriptor: &RelayDescriptor) -> bool {
    descriptor.protocol_versions.iter().any(|&version| version >= 4)
}

const FORWARDER_COUNT: usize = 8;
/// The wait for a silent relay, besides the round trips, before the next one is tried too.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(400);
