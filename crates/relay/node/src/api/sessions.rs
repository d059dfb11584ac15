//! The logged-in sessions of all accounts, through which partitions reach devices.

use std::sync::Arc;

use dashmap::DashMap;
use prometheus_client::registry::Registry;
use tokio::time::Instant;
use vireo_protocol::{
    AccountId, ApiError, DeviceId, Ephemeral, ErrorCode, FlowId, MessageKey, MessageStatus,
    PushSubscription, RelayFrame, Signed, TimelineEntry, encode,
};
use vireo_storage::Urgency;

use crate::api::ephemeral_checks::EphemeralChecks;
use crate::api::login::Caller;
use crate::api::metrics::ApiMetrics;
use crate::api::session::{Session, get_cursor};
use crate::api::wake_ups::WakeUpQueue;

/// Delivers the durable outputs of partitions to devices. No method blocks.
#[derive(Default)]
pub struct Sessions {
    by_account: Arc<SessionMap>,
    pub(crate) wake_ups: WakeUpQueue,
    pub(crate) ephemeral_checks: EphemeralChecks,
    pub(crate) metrics: Arc<ApiMetrics>,
}

type SessionMap = DashMap<AccountId, Vec<(DeviceId, Arc<Session>)>, foldhash::fast::RandomState>;

impl Sessions {
    /// Pushes a new entry to the account's subscribed sessions.
    pub fn push_entry(&self, account: AccountId, entry: TimelineEntry) {
        if let Some(sessions) = self.by_account.get(&account) {
            let cursor = get_cursor(&entry);
            let frame = RelayFrame::Entry(entry);
            sessions.iter().for_each(|(_, session)| session.push_entry(cursor, &frame));
        }
    }

    pub(crate) fn push_ephemeral(&self, message: Signed<Ephemeral>) {
        let recipient = message.flow.recipient;
        let frame = encode(&RelayFrame::Ephemeral(Box::new(message)));
        self.visit_sessions(recipient, None, |session| session.push_ephemeral(&frame));
    }

    /// Wakes the devices that do not receive the account's newest entry through a session.
    pub fn wake_devices(
        &self,
        account: AccountId,
        subscriptions: Vec<(DeviceId, PushSubscription)>,
    ) {
        for (device, subscription) in subscriptions {
            if !self.wake_ups.request_wake_up(Caller { account, device }, subscription) {
                self.metrics.failed_wake_ups.inc();
            }
        }
    }

    /// Pushes a message's final status to the sessions of the sending device.
    pub fn push_resolved(&self, flow: FlowId, key: MessageKey, status: MessageStatus) {
        let frame = RelayFrame::Resolved { key, status };
        self.visit_sessions(flow.sender, Some(flow.device), |session| session.send_frame(&frame));
    }

    /// Closes the sessions of `device`, or of every device of the account.
    pub fn close_sessions(&self, account: AccountId, device: Option<DeviceId>, reason: &ApiError) {
        self.visit_sessions(account, device, |session| session.close(Some(reason.clone())));
    }

    /// Closes every logged-in session. Call it after the node has begun to refuse requests.
    pub fn close_all(&self, reason: &ApiError) {
        for sessions in self.by_account.iter() {
            sessions.iter().for_each(|(_, session)| session.close(Some(reason.clone())));
        }
    }

    /// Closes the sessions that are now logged in, 500 each second.
    pub(crate) async fn close_all_gradually(&self) {
        let mut sessions = Vec::new();
        for entry in self.by_account.iter() {
            sessions.extend(entry.iter().map(|(_, session)| Arc::downgrade(session)));
        }
        for chunk in sessions.chunks(50) {
            chunk
                .iter()
                .filter_map(|session| session.upgrade())
                .for_each(|session| session.close(None));
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }

    /// Returns the number of open connections, logged in or not.
    pub fn count_connections(&self) -> u64 {
        self.metrics.connections.get().unsigned_abs()
    }

    /// Adds the metrics of the client API to `registry`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry);
    }

    pub(crate) fn has_sessions(&self, account: AccountId) -> bool {
        self.by_account.contains_key(&account)
    }

    /// Returns how soon a new entry of `account` must become durable; none if it has no session.
    pub(crate) fn get_entry_urgency(&self, account: AccountId, now: Instant) -> Option<Urgency> {
        let sessions = self.by_account.get(&account)?;
        let is_in_exchange = sessions.iter().any(|(_, session)| session.is_in_exchange(now));
        Some(if is_in_exchange { Urgency::Immediate } else { Urgency::Batched })
    }

    /// Returns whether the sending device of `flow` has a session that lets no outcome wait.
    pub(crate) fn is_outcome_awaited(&self, flow: FlowId) -> bool {
        let mut is_awaited = false;
        self.visit_sessions(flow.sender, Some(flow.device), |session| {
            is_awaited |= !session.has_notification_delay();
        });
        is_awaited
    }

    pub(crate) fn is_subscribed(&self, caller: Caller) -> bool {
        let mut is_subscribed = false;
        self.visit_sessions(caller.account, Some(caller.device), |session| {
            is_subscribed |= session.is_subscribed();
        });
        is_subscribed
    }

    pub(crate) fn register(
        &self,
        caller: Caller,
        session: Arc<Session>,
    ) -> Result<Registration, ApiError> {
        let mut sessions =
            self.by_account.entry(caller.account).or_insert_with(|| Vec::with_capacity(1));
        let session_count = sessions.iter().filter(|(device, _)| *device == caller.device).count();
        if session_count >= MAX_SESSIONS_PER_DEVICE {
            let detail = format!("the device has the maximum of {session_count} open sessions");
            return Err(ApiError::new(ErrorCode::RateLimited, detail).with_retry_after_ms(1000));
        }
        sessions.push((caller.device, session.clone()));
        Ok(Registration { caller, session, by_account: self.by_account.clone() })
    }

    fn visit_sessions(
        &self,
        account: AccountId,
        device: Option<DeviceId>,
        mut visit: impl FnMut(&Session),
    ) {
        let Some(sessions) = self.by_account.get(&account) else { return };
        for (session_device, session) in sessions.iter() {
            if device.is_none_or(|device| device == *session_device) {
                visit(session);
            }
        }
    }
}

/// Keeps a session in [`Sessions`] until it is dropped.
pub(crate) struct Registration {
    pub caller: Caller,
    session: Arc<Session>,
    by_account: Arc<SessionMap>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.by_account.remove_if_mut(&self.caller.account, |_, sessions| {
            sessions.retain(|(_, session)| !Arc::ptr_eq(session, &self.session));
            sessions.is_empty()
        });
    }
}

/// Allows for scripts that run many commands on one profile concurrently.
const MAX_SESSIONS_PER_DEVICE: usize = 128;
