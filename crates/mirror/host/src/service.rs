//! One boot of a mirror: its state, its quotas, and the admission of connections.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use vireo_protocol::RelayId;
use vireo_protocol::directory::{Admission, Consistency};
use vireo_protocol::mirror::{MirrorOffer, MirrorRefusal, MirrorRegister};
use vireo_reliability::Backoff;
use vireo_storage::{StoreError, get_available_bytes};
use vireo_transport::Accepted;

use crate::config::Limits;
use crate::connection::serve_connection;
use crate::disk::Disk;
use crate::{Shared, maintenance};

/// The state that the tasks of the mirror's thread share.
pub(crate) struct Service {
    pub shared: Arc<Shared>,
    pub directory: PathBuf,
    pub disk: RefCell<Disk>,
    /// The size of the incomplete parts.
    pub upload_bytes: Cell<u64>,
    /// Wakes the task that saves the catalog, which also notices a failed disk.
    pub disk_changed: Notify,
    /// The open connections of each source, oldest first.
    pub connections: RefCell<HashMap<RelayId, VecDeque<CancellationToken>>>,
    /// When each source last wrote to a new segment or closed a connection.
    pub activity_times: RefCell<HashMap<RelayId, Instant>>,
    limits: Limits,
    quota_bytes: Cell<u64>,
    /// When the transfers so far would end at the bandwidth limit.
    bandwidth_free_at: Cell<Instant>,
    authorizations: Semaphore,
}

/// Runs boots of the mirror until `connections` is closed.
pub(crate) fn run_host(shared: &Arc<Shared>, mut connections: mpsc::Receiver<Accepted>) {
    let mut failure_count = 0;
    while !connections.is_closed() {
        let delay = (failure_count > 0).then(|| RESTART_BACKOFF.compute_delay(failure_count - 1));
        let Err(error) = run_boot(shared, &mut connections, delay.unwrap_or_default()) else {
            return;
        };
        let error = format!("{error:#}");
        let previous_error = shared.status.lock().error.replace(error.clone());
        failure_count = if previous_error.is_some() { failure_count + 1 } else { 1 };
        if previous_error.as_ref() != Some(&error) {
            tracing::error!(error, "this node's mirror has failed; it restarts until it works");
        }
    }
}

/// Dropping the runtime ends every task and file operation of the boot before the next starts.
fn run_boot(
    shared: &Arc<Shared>,
    connections: &mut mpsc::Receiver<Accepted>,
    delay: Duration,
) -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let builder = builder.enable_all().thread_name("mirror-io").max_blocking_threads(16);
    let runtime = builder.build()?;
    LocalSet::new().block_on(&runtime, async {
        if !delay.is_zero() {
            let close_connections = async { while connections.recv().await.is_some() {} };
            let _ = timeout(delay, close_connections).await;
        }
        let service = Rc::new(Service::open(shared.clone())?);
        service.update_status();
        shared.status.lock().error = None;
        let accept_connections = async {
            while let Some(accepted) = connections.recv().await {
                spawn_local(service.clone().admit_connection(accepted));
            }
        };
        tokio::select! {
            () = accept_connections => Ok(()),
            Err(error) = maintenance::run_maintenance(&service) => Err(error),
        }
    })
}

impl Service {
    fn open(shared: Arc<Shared>) -> anyhow::Result<Self> {
        let directory = shared.options.data_directory.join("mirror");
        Ok(Self {
            disk: RefCell::new(Disk::open(&directory, &shared.options.key)?),
            directory,
            upload_bytes: Cell::new(0),
            disk_changed: Notify::new(),
            connections: RefCell::default(),
            activity_times: RefCell::default(),
            limits: shared.options.config.compute_limits(shared.options.kind),
            quota_bytes: Cell::new(0),
            bandwidth_free_at: Cell::new(Instant::now()),
            authorizations: Semaphore::new(MAX_PENDING_AUTHORIZATION_COUNT),
            shared,
        })
    }

    /// Makes every change durable. It blocks the thread, so that the requests that arrive meanwhile
    /// share the next sync, and so that a mirror with a stalled disk answers nothing.
    pub fn sync_disk(&self) -> Result<(), StoreError> {
        let mut disk = self.disk.borrow_mut();
        let result = disk.sync();
        if result.is_err() || disk.journal_bytes >= maintenance::MAX_JOURNAL_BYTES {
            self.disk_changed.notify_one();
        }
        result
    }

    /// Adjusts the quota to the free disk space, and publishes the status.
    pub fn update_status(&self) {
        let free_bytes = get_available_bytes(&self.directory).unwrap_or(0) + self.get_used_bytes();
        let reserved_bytes = self.shared.node_needs.lock().reserved_bytes.max(MIN_RESERVED_BYTES);
        let share =
            free_bytes.saturating_sub(reserved_bytes) as f64 * self.limits.free_space_fraction;
        self.quota_bytes.set(self.limits.disk_bytes.min(share as u64));
        let mut status = self.shared.status.lock();
        (status.stored_bytes, status.quota_bytes) = (self.get_used_bytes(), self.quota_bytes.get());
        let mut disk = self.disk.borrow_mut();
        status.relay_count = disk.rules.catalog().list_sources().len();
        status.sync_count += std::mem::take(&mut disk.sync_count);
    }

    pub fn create_offer(&self, source: RelayId) -> MirrorOffer {
        let disk = self.disk.borrow();
        let catalog = disk.rules.catalog();
        let stored_bytes = catalog.sum_source_bytes(source);
        let has_room = !self.shared.node_needs.lock().is_closing && self.has_slot(source);
        MirrorOffer {
            boot_id: disk.rules.boot_id(),
            failure_domain: self.shared.options.failure_domain.clone(),
            stored_bytes,
            available_bytes: if has_room { self.get_available_bytes(stored_bytes) } else { 0 },
            other_source_count: catalog.list_sources().iter().filter(|&&id| id != source).count(),
        }
    }

    /// Checks that `source` may store `byte_count` more bytes.
    pub fn check_quota(&self, source: RelayId, byte_count: u64) -> Result<(), MirrorRefusal> {
        let disk = self.disk.borrow();
        let catalog = disk.rules.catalog();
        let has_space = byte_count <= self.get_available_bytes(catalog.stored_bytes())
            || byte_count <= self.get_available_bytes(catalog.sum_source_bytes(source));
        if has_space && self.has_slot(source) { Ok(()) } else { Err(MirrorRefusal::Full) }
    }

    fn has_slot(&self, source: RelayId) -> bool {
        let disk = self.disk.borrow();
        let catalog = disk.rules.catalog();
        catalog.has_source(source) || catalog.list_sources().len() < self.limits.relay_count
    }

    /// A source must leave an eighth of its own size free, so the largest is refused first.
    fn get_available_bytes(&self, source_bytes: u64) -> u64 {
        let journal_bytes = self.disk.borrow().journal_bytes;
        let excess_journal_bytes = journal_bytes.saturating_sub(maintenance::MAX_JOURNAL_BYTES);
        let charged_bytes = self.get_used_bytes() + excess_journal_bytes + source_bytes / 8;
        self.quota_bytes.get().saturating_sub(charged_bytes)
    }

    fn get_used_bytes(&self) -> u64 {
        self.disk.borrow().rules.catalog().stored_bytes() + self.upload_bytes.get()
    }

    /// Accounts for a transfer, and waits while the transfers exceed the bandwidth limit by more
    /// than `burst`.
    pub async fn limit_bandwidth(&self, byte_count: u64, burst: Duration) {
        let now = Instant::now();
        let duration = Duration::from_secs_f64(byte_count as f64 / self.limits.bytes_per_second);
        let free_at = self.bandwidth_free_at.get().max(now) + duration;
        self.bandwidth_free_at.set(free_at);
        if free_at > now + burst {
            sleep_until(free_at - burst).await;
        }
    }

    /// Returns the admission and the register of `relay`, if the directory answers.
    pub async fn read_register(
        &self,
        relay: RelayId,
        consistency: Consistency,
    ) -> Option<(Admission, MirrorRegister)> {
        let directory = self.shared.options.directory.clone();
        let read = async move { directory.read_mirror_register(relay, consistency).await };
        self.shared.runtime.spawn(read).await.ok()?.ok()?
    }

    async fn admit_connection(self: Rc<Self>, accepted: Accepted) {
        let source = RelayId(accepted.peer_key);
        if !self.is_authorized(source).await {
            return tracing::debug!(relay = %source, "refused a mirror connection");
        }
        let closing = CancellationToken::new();
        self.update_connections(source, |connections| {
            // The oldest connection may belong to a process that has lost power.
            if connections.len() >= MAX_SOURCE_CONNECTION_COUNT {
                connections[0].cancel();
            }
            connections.push_back(closing.clone());
        });
        let connection = serve_connection(&self, source, accepted.stream);
        if let Some(Err(error)) = closing.run_until_cancelled(connection).await {
            tracing::debug!(relay = %source, "closed a mirror connection: {error:#}");
        }
        self.update_connections(source, |_| closing.cancel());
    }

    fn update_connections(
        &self,
        source: RelayId,
        update: impl FnOnce(&mut VecDeque<CancellationToken>),
    ) {
        let mut table = self.connections.borrow_mut();
        let connections = table.entry(source).or_default();
        update(connections);
        connections.retain(|connection| !connection.is_cancelled());
        if connections.is_empty() {
            table.remove(&source);
        }
        self.record_activity(source);
    }

    /// Notes that the register of `source` is likely to change.
    pub fn record_activity(&self, source: RelayId) {
        self.activity_times.borrow_mut().insert(source, Instant::now());
    }

    /// A relay whose data is here needs no directory, so its connections outlast an outage.
    async fn is_authorized(&self, source: RelayId) -> bool {
        let is_allowed = (self.shared.options.is_allowed)(source);
        if is_allowed && self.disk.borrow().rules.catalog().has_source(source) {
            return true;
        }
        let Ok(_permit) = self.authorizations.try_acquire() else { return false };
        if !is_allowed {
            return self.is_exporter(source).await;
        }
        for consistency in [Consistency::Stale, Consistency::Linearizable] {
            if let Some((Admission::Admitted, _)) = self.read_register(source, consistency).await {
                return true;
            }
        }
        false
    }
}

const RESTART_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(2));
/// Appends, maintenance and a probe, and the same again during a switch.
const MAX_SOURCE_CONNECTION_COUNT: usize = 6;
const MAX_PENDING_AUTHORIZATION_COUNT: usize = 1024;
const MIN_RESERVED_BYTES: u64 = 128 << 20;
