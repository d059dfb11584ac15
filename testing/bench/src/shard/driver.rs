//! The state that the tasks of a shard share.
//!
//! A shard has one thread. The mutexes only satisfy the adapter's `Send` callbacks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use vireo_client::session::{Federation, SessionOptions};
use vireo_protocol::ErrorCode;

use super::connection::DeviceState;
use super::identities::Identities;
use super::pacer::Action;
use super::reader::Reader;
use super::signatures::PreparedSignature;
use crate::phases::Layout;
use crate::preload::PreloadedHistory;
use crate::random::Generator;
use crate::records::{Content, Records, SendRecord};
use crate::schedule::{DeviceIndex, Schedule};
use crate::time::{Clock, Time};

/// A device whose home does not answer within this time counts as pending in the drain phase.
const IDLE_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const IDLE_QUERY_CONCURRENCY: usize = 64;

/// One shard's clients.
pub struct Driver {
    pub schedule: Schedule,
    pub identities: Identities,
    pub preloaded_history: Option<PreloadedHistory>,
    pub federation: Federation,
    /// The generator of the `[client]` table.
    pub client_generator: Generator,
    pub records: Mutex<Records>,
    /// Empty, or one item for each unsent message of the load phase.
    pub prepared_signatures: Mutex<VecDeque<PreparedSignature>>,
    /// The devices that have connected so far.
    pub devices: Mutex<FxHashMap<DeviceIndex, DeviceState>>,
    /// The devices that are online.
    pub readers: Mutex<FxHashMap<DeviceIndex, Reader>>,
    /// The actions of each device whose replacement is being added to the account.
    pub deferred_actions: Mutex<FxHashMap<DeviceIndex, Vec<Action>>>,
    /// The operations for which the drain phase waits.
    pub pending_operations: TaskTracker,
    drain_ended: CancellationToken,
    clock: Mutex<Clock>,
}

impl Driver {
    /// Creates the driver. `clock` is the coordinator's.
    pub fn new(schedule: Schedule, layout: Layout, identities: Identities, clock: Clock) -> Self {
        let client = &schedule.workload.client;
        let [initial_backoff, max_backoff] =
            client.retry_backoff_ms.map(|delay_ms| Duration::from_millis(delay_ms.into()));
        let options = SessionOptions {
            request_timeout: Duration::from_millis(client.request_timeout_ms.into()),
            initial_backoff,
            max_backoff,
            retry_jitter: client.retry_jitter,
            reset_on_close: true,
            ..SessionOptions::default()
        };
        Self {
            preloaded_history: PreloadedHistory::new(&schedule.workload, layout.setup_time),
            identities,
            federation: Federation::new(layout.federation, options),
            client_generator: Generator::for_table(schedule.workload.seed, "client", 0),
            records: Mutex::new(Records {
                sends: vec![SendRecord::default(); schedule.outgoing.len()],
                ..Records::default()
            }),
            prepared_signatures: Mutex::default(),
            devices: Mutex::default(),
            readers: Mutex::default(),
            deferred_actions: Mutex::default(),
            pending_operations: TaskTracker::new(),
            drain_ended: CancellationToken::new(),
            clock: Mutex::new(clock),
            schedule,
        }
    }

    /// Returns the clock, which reads run time once [`Self::set_start_time`] has been called.
    pub fn get_clock(&self) -> Clock {
        *self.clock.lock()
    }

    /// Makes `start_time` on the coordinator's `clock` the time 0 of the run.
    pub fn set_start_time(&self, clock: Clock, start_time: Time) {
        *self.clock.lock() = clock.with_origin(start_time);
        self.records.lock().shift_times(start_time);
    }

    /// Runs `operation` in the background until it completes or the drain phase ends.
    pub fn spawn_operation<F>(self: &Arc<Self>, operation: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.pending_operations
            .spawn(self.drain_ended.clone().run_until_cancelled_owned(operation(self.clone())));
    }

    /// Returns the relay's answer in `result`. Any other error makes the run incomplete.
    pub fn extract_answer<T>(
        &self,
        operation: &str,
        result: vireo_client::Result<T>,
    ) -> Option<Result<T, ErrorCode>> {
        match result {
            Ok(value) => Some(Ok(value)),
            Err(vireo_client::Error::Refused(refusal)) => Some(Err(refusal.code)),
            Err(error) => {
                self.records.lock().add_failure(format!("{operation}: {error}"));
                None
            }
        }
    }

    /// Returns whether no operation is pending and every online device has read its timeline.
    pub async fn is_idle(self: &Arc<Self>) -> bool {
        if !self.pending_operations.is_empty() {
            return false;
        }
        let mut devices: Vec<_> = self.readers.lock().keys().copied().collect();
        devices.retain(|&device| self.has_unread_messages(device));
        // The missing messages may have expired, which only the home can tell.
        let is_at_end = async |device| {
            let account =
                timeout(IDLE_QUERY_TIMEOUT, self.get_connection(device).session.get_account())
                    .await;
            matches!(account, Ok(Ok(account)) if account.last_position <= self.get_cursor(device).position)
        };
        stream::iter(devices)
            .map(is_at_end)
            .buffer_unordered(IDLE_QUERY_CONCURRENCY)
            .all(std::future::ready)
            .await
    }

    /// Returns whether `device` has observed fewer messages than are scheduled for its account.
    pub fn has_unread_messages(&self, device: DeviceIndex) -> bool {
        let records = self.records.lock();
        let messages = records
            .get_observations(device)
            .iter()
            .filter(|entry| matches!(entry.content, Content::Message { .. }));
        messages.count()
            < self.schedule.get_incoming_range(self.schedule.population.get_account(device)).len()
    }

    /// Stops the background operations and the subscriptions.
    pub fn end_drain(&self, drain_end: Time) {
        self.records.lock().drain_end = drain_end;
        self.drain_ended.cancel();
        self.readers.lock().clear();
    }
}
