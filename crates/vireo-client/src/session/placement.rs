//! Registering, moving and recovering accounts.

use std::time::Duration;

use vireo_protocol::{
    CommittedRoute, DeviceList, InitialState, Placement, PlacementStatus, RelayId, Route,
    SecretKey, call,
};

use super::Federation;
use crate::platform::time::{Instant, sleep};
use crate::{Error, Result};

impl Federation {
    /// Signs the placement for `route`, which is [`Route::new`] or [`Route::recover_at`].
    pub fn sign_initial_placement(
        &self,
        account_key: &SecretKey,
        route: Route,
        devices: DeviceList,
    ) -> Placement {
        let initial_state = InitialState {
            devices: account_key.sign(self.id(), devices),
            standby_routes: Vec::new(),
        };
        Placement { route: account_key.sign(self.id(), route), initial_state: Some(initial_state) }
    }

    /// Signs the placement that moves the account from `current` to `destination`.
    pub fn sign_move(
        &self,
        account_key: &SecretKey,
        current: Route,
        destination: RelayId,
    ) -> Placement {
        let route = account_key.sign(self.id(), current.move_to(destination));
        Placement { route, initial_state: None }
    }

    /// Asks `source`, in one attempt, for a random sample of the other relays.
    pub async fn sample_relays(&self, source: RelayId) -> Result<Vec<RelayId>> {
        self.request_descriptors(source, call::sample_relays()).await
    }

    /// Gives `placement` to the relay that it names, and waits until that relay serves the account.
    ///
    /// `on_progress` gets each intermediate status and each error that is retried. If another route
    /// was committed for the version, the refusal is `route_conflict`. Concurrent calls for one
    /// relay are pipelined on one connection.
    pub async fn place_account(
        &self,
        placement: Placement,
        invite: Option<String>,
        on_progress: impl FnMut(Result<PlacementStatus>),
    ) -> Result<CommittedRoute> {
        let route = placement.route.record;
        self.request_placement(route, call::place_account(placement, invite), on_progress).await
    }

    /// Repeats `request`, a `Place` or `Recover` for `route`, until it is complete.
    pub async fn request_placement(
        &self,
        route: Route,
        request: call::Call<PlacementStatus>,
        mut on_progress: impl FnMut(Result<PlacementStatus>),
    ) -> Result<CommittedRoute> {
        let connection = self.get_shared_connection(route.home);
        let started_at = Instant::now();
        let mut failure_count = 0;
        loop {
            let progress = connection.send_request(request.clone()).await;
            let delay = match &progress {
                Ok(PlacementStatus::Complete(committed)) => {
                    return self.verify_placement(route, *committed);
                }
                Ok(_) => (started_at.elapsed() / 2).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL),
                Err(error) if error.is_retryable() => {
                    failure_count += 1;
                    self.options().compute_retry_delay(failure_count - 1, error)
                }
                Err(error) => return Err(error.clone()),
            };
            on_progress(progress);
            sleep(delay).await;
        }
    }

    /// Checks that the directory committed `expected`, or the standby route that equals it.
    fn verify_placement(
        &self,
        expected: Route,
        committed: CommittedRoute,
    ) -> Result<CommittedRoute> {
        if expected != (Route { standby: expected.standby, ..committed.route }) {
            return Err(Error::RelayMisbehaved(format!(
                "the placement completed with {:?}, expected {expected:?}",
                committed.route
            )));
        }
        self.verify_record(committed)
    }
}

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[cfg(test)]
mod tests {
    use vireo_protocol::FederationInfo;

    use super::*;
    use crate::session::SessionOptions;

    #[tokio::test]
    async fn completion_needs_the_requested_route_and_the_signature_of_the_directory() {
        let [directory_key, account_key] = [(); 2].map(|()| SecretKey::generate());
        let info = FederationInfo {
            id: directory_key.to_id(),
            delivery_window_ms: 1,
            directory_addresses: Vec::new(),
        };
        let federation = Federation::new(info, SessionOptions::default());
        let current = Route::new(account_key.to_id(), RelayId([1; 32]));
        let requested = current.move_to(RelayId([2; 32]));
        for (route, signer, is_valid) in [
            (requested, &directory_key, true),
            (Route { standby: true, ..requested }, &directory_key, true),
            (requested, &account_key, false),
            (current, &directory_key, false),
            (current.move_to(RelayId([3; 32])), &directory_key, false),
        ] {
            let committed = CommittedRoute::sign(account_key.sign(federation.id(), route), signer);
            assert_eq!(
                federation.verify_placement(requested, committed).is_ok(),
                is_valid,
                "{route:?}"
            );
        }
    }
}
