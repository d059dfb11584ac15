//! Finding an account's home and logging in to it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use vireo_protocol::limits::MAX_PAGE_ENTRIES;
use vireo_protocol::{
    AccountId, AccountInfo, CommittedRoute, Cursor, ErrorCode, Login, ReadTimeline, Receipt,
    RelayId, Request, SecretKey, Signed, TimelinePage, call,
};
use vireo_reliability::{Backoff, Jitter};

use super::federation::NodeConnection;
use super::leader_watch::LeaderWatch;
use super::node_choice::NodeChoice;
use super::options::{
    MAX_RETRY_DELAY, SHORT_OUTAGE_FAILURE_COUNT, extend_for_long_outage, get_retry_after,
};
use super::socket::InitialTimer;
use super::subscription::parse_start;
use super::transport::Urgency;
use super::{Federation, RelayUrl, SessionState};
use crate::platform::time::{Instant, sleep, sleep_until, timeout};
use crate::{Error, Result};

/// Connects one device, and publishes what it learns in the session's state.
pub(super) struct Connector {
    pub federation: Federation,
    pub account: AccountId,
    pub device_key: SecretKey,
    pub state: watch::Sender<SessionState>,
    /// Notified by a submit, a call or `retry_now`, which shortens the current delay of a long outage.
    pub retry_requested: Notify,
    /// Counts submits and `retry_now`, which also restart the growth of the delays. Calls are
    /// excluded, because background tasks repeat them.
    pub request_count: AtomicU64,
    pub timer: InitialTimer,
    /// With the number of consecutive failures to reach the leader that it names.
    pub leader_watch: Mutex<Option<(LeaderWatch, u32)>>,
}

impl Connector {
    /// Logs in at the current home. Fails only if the home refuses the device.
    pub async fn connect(&self, urgency: Urgency) -> Result<NodeConnection> {
        let poll_directory = async {
            // Otherwise each failover would send all of the relay's devices to the directory.
            if self.is_home_replicated() {
                sleep(FAILOVER_PERIOD).await;
            }
            self.poll_directory(|| false).await
        };
        tokio::select! {
            result = self.retry_login(urgency) => result,
            () = poll_directory => unreachable!("the poll has no end condition"),
        }
    }

    /// Logs in at a node of the home other than `stalled_url`. An error follows the retry delay,
    /// which grows with the time since `stalled_at`.
    pub async fn fail_over(
        self: Arc<Self>,
        stalled_url: RelayUrl,
        stalled_at: Instant,
    ) -> Result<NodeConnection> {
        let result = self.attempt_login(NodeChoice::Except(&stalled_url), None).await;
        if result.is_err() {
            let window =
                (stalled_at.elapsed().saturating_sub(FAILOVER_PERIOD) / 4).min(MAX_RETRY_DELAY);
            sleep(FAILOVER_RETRY_DELAY + window.mul_f64(rand::random())).await;
        }
        result
    }

    /// Records `error` as the session's last, and follows it if it is a redirect.
    pub async fn handle_error(&self, error: &Error) {
        self.state.send_modify(|state| {
            state.login = None;
            state.last_error = Some(error.clone());
        });
        let Error::Refused(refusal) = error else { return };
        let Some(route) = &refusal.route else { return };
        let former_home = self.state.borrow().home;
        if self.federation.get_descriptor(route.home).is_none() {
            self.federation.fetch_descriptor(route.home, former_home).await;
        }
        self.update_route(route);
    }

    async fn retry_login(&self, urgency: Urgency) -> Result<NodeConnection> {
        let started_at = Instant::now();
        let mut state = self.state.subscribe();
        let mut failure_count = 0;
        let mut has_new_request = self.track_requests();
        loop {
            let home = state.borrow().home;
            let attempt = async {
                let attempted_at = Instant::now();
                let error = match self.attempt_login(NodeChoice::Any, urgency.clone()).await {
                    Ok(connection) => return Some(Ok(connection)),
                    Err(Error::Refused(error)) if is_login_refusal(error.code) => {
                        // A former home that does not cooperate sends no redirect.
                        self.refresh_route().await;
                        let is_home = self.state.borrow().home == home;
                        return is_home.then_some(Err(Error::LoginRefused(error)));
                    }
                    Err(error) => error,
                };
                self.handle_error(&error).await;
                if has_new_request() {
                    failure_count = SHORT_OUTAGE_FAILURE_COUNT.min(failure_count);
                }
                let mut delay =
                    self.federation.options().compute_retry_delay(failure_count, &error);
                if self.is_home_replicated() && started_at.elapsed() < FAILOVER_PERIOD {
                    delay = delay.min(FAILOVER_RETRY_DELAY);
                }
                // An attempt that has waited has spread the devices already.
                let delay = delay
                    .saturating_sub(attempted_at.elapsed())
                    .max(delay.min(get_retry_after(&error)));
                self.wait_for_retry(delay, &error).await;
                None
            };
            // A redirect or a route from the directory ends the attempt and its backoff.
            let result = tokio::select! {
                biased;
                result = attempt => result,
                _ = state.wait_for(|state| state.home != home) => None,
            };
            if let Some(result) = result {
                return result;
            }
            failure_count = if state.borrow().home == home { failure_count + 1 } else { 0 };
        }
    }

    /// Returns a function that returns whether `request_count` has changed since its last call.
    pub fn track_requests(&self) -> impl FnMut() -> bool {
        let mut last_count = self.request_count.load(Ordering::Relaxed);
        move || {
            let count = self.request_count.load(Ordering::Relaxed);
            std::mem::replace(&mut last_count, count) != count
        }
    }

    /// Waits for `delay`, or after a new request for as long as in a short outage.
    pub async fn wait_for_retry(&self, delay: Duration, error: &Error) {
        let options = self.federation.options();
        let short_delay = options.compute_retry_delay(SHORT_OUTAGE_FAILURE_COUNT, error);
        self.sleep_unless_requested(delay, short_delay).await
    }

    async fn sleep_unless_requested(&self, delay: Duration, short_delay: Duration) {
        let started_at = Instant::now();
        let wait_for_request = async {
            self.retry_requested.notified().await;
            sleep_until(started_at + short_delay).await
        };
        let _ = timeout(delay, wait_for_request).await;
    }

    /// Looks up the route and the home's addresses, with backoff, until `is_done` holds.
    pub async fn poll_directory(&self, is_done: impl Fn() -> bool) {
        let mut lookup_count = 0;
        let mut has_new_request = self.track_requests();
        while !is_done() {
            if has_new_request() {
                lookup_count = SHORT_OUTAGE_LOOKUP_COUNT.min(lookup_count);
            }
            let delay =
                LOOKUP_BACKOFF.compute_jittered_delay(lookup_count, Jitter::Half, rand::random());
            let excess_count = lookup_count.saturating_sub(SHORT_OUTAGE_LOOKUP_COUNT);
            self.sleep_unless_requested(extend_for_long_outage(delay, excess_count), delay).await;
            self.refresh_route().await;
            lookup_count += 1;
        }
    }

    /// Asks the directory for the route and the home's addresses. A failure keeps the known ones.
    async fn refresh_route(&self) {
        if let Some(route) = self.federation.refresh_route(self.account).await {
            self.update_route(&route);
        }
    }

    pub fn is_home_replicated(&self) -> bool {
        let descriptor = self.federation.get_descriptor(self.state.borrow().home);
        descriptor.is_some_and(|descriptor| descriptor.client_urls.len() > 1)
    }

    /// Returns the watch on the relay of `connection`, if that has other nodes and offers one.
    pub fn watch_leader(&self, connection: &NodeConnection) -> Option<LeaderWatch> {
        let (info, url) = (&connection.hello.info, &connection.socket.url);
        let mut slot = self.leader_watch.lock();
        let previous = slot.take().map(|(watch, _)| watch);
        if info.descriptor.client_urls.len() < 2 || info.get_protocol_version() < Some(4) {
            return None;
        }
        let watch = previous.filter(|watch| watch.get_leader_url().as_ref() == Some(url));
        let watch = watch.unwrap_or_else(|| {
            LeaderWatch::start(self.federation.clone(), info.descriptor.relay, url.clone())
        });
        Some(slot.insert((watch, 0)).0.clone())
    }

    /// Dials only the leader that the watch names, if it names one, and otherwise the nodes of `choice`.
    pub async fn attempt_login(
        &self,
        choice: NodeChoice<'_>,
        urgency: Urgency,
    ) -> Result<NodeConnection> {
        loop {
            let home = self.state.borrow().home;
            let watch = self.leader_watch.lock().clone().filter(|(watch, _)| watch.relay == home);
            let Some((url, mut watch)) =
                watch.and_then(|(watch, _)| Some((watch.get_leader_url()?, watch)))
            else {
                return self.log_in_at(choice, urgency).await;
            };
            let attempt = async {
                let started_at = Instant::now();
                let result = self.log_in_at(NodeChoice::Named(&url), urgency.clone()).await;
                if let Err(Error::Unreachable(_)) = result {
                    sleep_until(started_at + ELECTION_TIME).await;
                    // The follower may have failed silently before the leader.
                    self.leader_watch.lock().take_if(|(_, failure_count)| {
                        *failure_count += 1;
                        *failure_count >= MAX_NAMED_FAILURE_COUNT
                    });
                }
                result
            };
            tokio::select! {
                biased;
                result = Box::pin(attempt) => return result,
                () = watch.wait_for_successor(&url) => {}
            }
        }
    }

    async fn log_in_at(&self, choice: NodeChoice<'_>, urgency: Urgency) -> Result<NodeConnection> {
        let SessionState { home, receipt, clock, .. } = *self.state.borrow();
        let request_timeout = self.federation.options().request_timeout;
        // At a replicated home, a node that hangs must not delay the next attempt at the others.
        let may_be_queued = clock.is_some()
            && (matches!(choice, NodeChoice::Named(_)) || !self.is_home_replicated());
        let min_timeout = if may_be_queued { MIN_RECONNECTION_TIMEOUT } else { Duration::ZERO };
        self.timer.lock().set_base_timeout(request_timeout.max(min_timeout));
        let mut connection =
            self.federation.connect_with(home, choice, Some(&self.timer), urgency).await?;
        let info = self
            .federation
            .log_in(&mut connection, self.account, &self.device_key, receipt)
            .await?;
        connection.socket.timer.set_base_timeout(request_timeout);
        self.update_route(&info.route);
        let SessionState { home: expected_home, route_rank, .. } = *self.state.borrow();
        if (info.route.account, info.route.rank(), info.route.home, home)
            != (self.account, route_rank, expected_home, expected_home)
        {
            return Err(Error::RelayMisbehaved(format!(
                "{home} accepted the login at route version {}; expected {expected_home} at version {route_rank}",
                info.route.rank()
            )));
        }
        let directory_addresses = &connection.hello.info.federation.directory_addresses;
        self.federation.add_directory_addresses(directory_addresses);
        self.state.send_modify(|state| {
            state.login = Some(Arc::from(info));
            state.last_error = None;
            state.clock = Some(connection.hello.clock);
            state.directory_addresses = directory_addresses.clone();
        });
        Ok(connection)
    }

    /// Adopts `route` if it is valid and raises the rank, so that redirects cannot loop.
    pub fn update_route(&self, route: &CommittedRoute) -> bool {
        self.state.send_if_modified(|state| {
            let is_newer = route.account == self.account
                && route.rank() > state.route_rank
                && self.federation.verify_record(route).is_ok();
            if is_newer {
                (state.home, state.route_rank) = (route.home, route.rank());
            }
            is_newer
        })
    }
}

impl Federation {
    /// Logs in and subscribes at `relay` in one attempt, without following a redirect.
    pub async fn probe_relay(
        &self,
        relay: RelayId,
        account: AccountId,
        device_key: &SecretKey,
    ) -> Result<Box<AccountInfo>> {
        let mut connection = self.connect(relay).await?;
        let info = self.log_in(&mut connection, account, device_key, None).await?;
        let cursor = Cursor { incarnation: info.route.incarnation, position: info.last_position };
        let subscribe =
            call::Call { request: Request::Subscribe(cursor), parse_response: parse_start };
        connection.socket.send_request(subscribe).await?;
        Ok(info)
    }

    /// Opens and closes a connection to `relay`, in one attempt.
    pub(crate) async fn check_connection(&self, relay: RelayId) -> Result<()> {
        self.connect(relay).await.map(drop)
    }

    /// Reads, in one attempt, a page of the timeline that `relay` kept after a recovery.
    pub async fn read_archive(
        &self,
        relay: RelayId,
        account: AccountId,
        device_key: &SecretKey,
        after: Cursor,
    ) -> Result<TimelinePage> {
        let prove_device = async || {
            let mut connection = self.connect(relay).await?;
            // A former home refuses the login, and still accepts it as proof of the device.
            match self.log_in(&mut connection, account, device_key, None).await {
                Ok(_) | Err(Error::Refused(_)) => Ok(connection),
                Err(error) => Err(error),
            }
        };
        let mut connection = prove_device().await?;
        // The commit that creates the archive closes every session, including one that is logging in.
        if connection.socket.is_closed {
            connection = prove_device().await?;
        }
        self.track_archive_progress(&mut connection.socket);
        let read = ReadTimeline { after, limit: MAX_PAGE_ENTRIES, archived: true };
        connection.socket.send_request(call::read_timeline(read).into()).await
    }

    async fn log_in(
        &self,
        connection: &mut NodeConnection,
        account: AccountId,
        device_key: &SecretKey,
        receipt: Option<Signed<Receipt>>,
    ) -> Result<Box<AccountInfo>> {
        let NodeConnection { socket, hello } = connection;
        let relay = hello.info.descriptor.relay;
        if let Some(receipt) = receipt.filter(|receipt| receipt.relay == relay) {
            socket.enqueue_request(Request::PresentReceipt(receipt));
        }
        let login = Login { relay, nonce: hello.nonce, account, device: device_key.to_id() };
        socket.send_request(call::log_in(device_key.sign(self.id(), login))).await
    }
}

fn is_login_refusal(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Unauthorized | ErrorCode::AccountNotFound | ErrorCode::AccountClosed)
}

/// For this long, a replicated home is assumed to be electing a leader.
const FAILOVER_PERIOD: Duration = Duration::from_secs(5);
/// All devices of a relay may be reconnecting. One that gives up wastes the work done for it, and returns.
const MIN_RECONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// The time for which a device waits for its watch to name a successor.
pub(super) const ELECTION_TIME: Duration = Duration::from_secs(2);
const MAX_NAMED_FAILURE_COUNT: u32 = 3;
const FAILOVER_RETRY_DELAY: Duration = Duration::from_millis(200);
const LOOKUP_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(8));
/// About a minute.
const SHORT_OUTAGE_LOOKUP_COUNT: u32 = 12;

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use vireo_protocol::FederationInfo;

    use super::*;
    use crate::session::federation::create_timer;
    use crate::session::{DeviceConfig, DeviceSession, SessionOptions};

    const HOUR: Duration = Duration::from_hours(1);

    /// Neither the home nor the directory has an address, so every attempt fails.
    fn start_session() -> (Federation, DeviceSession) {
        let key = SecretKey::generate();
        let info = FederationInfo {
            id: key.to_id(),
            delivery_window_ms: 1,
            directory_addresses: Vec::new(),
        };
        let federation = Federation::new(info, SessionOptions::default());
        let config = DeviceConfig::new(key.to_id(), key, RelayId([1; 32]), 1);
        let session = DeviceSession::start(&federation, config);
        (federation, session)
    }

    async fn count_failed_logins(session: &DeviceSession, duration: Duration) -> u32 {
        let (mut state, deadline) = (session.state().clone(), Instant::now() + duration);
        state.mark_unchanged();
        let mut failure_count = 0;
        while tokio::time::timeout_at(deadline, state.changed()).await.is_ok() {
            failure_count += 1;
        }
        failure_count
    }

    #[tokio::test(start_paused = true)]
    async fn retry_now_restarts_the_login_backoff_and_a_call_does_not() {
        let (_, session) = start_session();
        sleep(6 * HOUR).await;
        let _ = timeout(Duration::from_millis(1), session.get_account()).await;
        let failure_count = count_failed_logins(&session, HOUR).await;
        assert!(failure_count < 20, "{failure_count} logins after a call");
        session.retry_now();
        let failure_count = count_failed_logins(&session, HOUR / 12).await;
        assert!(failure_count > 10, "{failure_count} logins after retry_now");
        sleep(6 * HOUR).await;
        let failure_count = count_failed_logins(&session, HOUR).await;
        assert!(failure_count < 20, "{failure_count} logins without a request");
    }

    #[tokio::test(start_paused = true)]
    async fn request_between_two_delays_restarts_the_lookup_backoff() {
        let (federation, session) = start_session();
        let device_key = SecretKey::generate();
        let connector = Connector {
            timer: create_timer(federation.options()),
            federation,
            account: device_key.to_id(),
            device_key,
            state: watch::Sender::new(session.state().borrow().clone()),
            retry_requested: Notify::new(),
            request_count: AtomicU64::new(0),
            leader_watch: Default::default(),
        };
        let lookup_times = RefCell::new(Vec::new());
        let poll = connector.poll_directory(|| {
            let mut times = lookup_times.borrow_mut();
            if times.len() == 100 {
                connector.request_count.fetch_add(1, Ordering::Relaxed);
            }
            times.push(Instant::now());
            times.len() > 200
        });
        poll.await;
        let times = lookup_times.into_inner();
        assert!(times[100] - times[90] > 3 * HOUR);
        assert!(times[110] - times[100] < HOUR / 6, "{:?}", times[110] - times[100]);
        assert!(times[200] - times[190] > 3 * HOUR);
    }
}
