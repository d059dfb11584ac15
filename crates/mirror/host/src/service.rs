//! One boot of a mirror: the state that its connections and its background work share.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{Instant, timeout};
use vireo_protocol::RelayId;
use vireo_protocol::directory::TypedRequest;
use vireo_protocol::mirror::MirrorOffer;
use vireo_reliability::Backoff;
use vireo_storage::{StoreError, get_available_bytes};
use vireo_transport::Accepted;

use crate::admission::Client;
use crate::bandwidth::BandwidthLimiter;
use crate::config::Limits;
use crate::disk::{Disk, SyncTicket};
use crate::headroom::Headroom;
use crate::reboots::UnsealedFile;
use crate::{NodeNeeds, Shared, maintenance};

/// The state that the tasks of the mirror's thread share.
pub(crate) struct Service {
    pub shared: Arc<Shared>,
    pub directory: PathBuf,
    pub disk: RefCell<Disk>,
    pub unsealed_file: RefCell<UnsealedFile>,
    /// The size of the incomplete parts of each source that has one.
    pub upload_bytes: RefCell<BTreeMap<RelayId, u64>>,
    /// Wakes the task that saves the catalog, which also notices a failed disk.
    pub disk_changed: Notify,
    pub clients: RefCell<HashMap<RelayId, Client>>,
    pub limits: Limits,
    pub quota_bytes: Cell<u64>,
    /// What the volume can hold beside half of the node's own reserve. It bounds `headroom`.
    pub volume_bytes: Cell<u64>,
    pub headroom: RefCell<Headroom>,
    pub bandwidth: RefCell<BandwidthLimiter>,
    pub authorizations: Semaphore,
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
    vireo_storage::request_short_time_slice();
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
        let limits = shared.options.config.compute_limits(shared.options.kind);
        let mut disk = Disk::open(&directory, &shared.options.key)?;
        let unsealed_file = UnsealedFile::open(&directory, &shared.options.key, &mut disk.rules);
        let headroom = Headroom::restore(&directory, limits.disk_bytes, disk.rules.source_bytes());
        Ok(Self {
            disk: RefCell::new(disk),
            unsealed_file: RefCell::new(unsealed_file),
            directory,
            upload_bytes: RefCell::default(),
            disk_changed: Notify::new(),
            clients: RefCell::default(),
            limits,
            quota_bytes: Cell::new(0),
            volume_bytes: Cell::new(0),
            headroom: RefCell::new(headroom),
            bandwidth: RefCell::new(BandwidthLimiter::new(limits.bytes_per_second, Instant::now())),
            authorizations: Semaphore::new(MAX_PENDING_AUTHORIZATION_COUNT),
            shared,
        })
    }

    /// Starts to make every change durable. That blocks the thread unless only overlapped writes
    /// remain, so that the requests that arrive meanwhile share the next sync. Every answer waits for a
    /// ticket, so a mirror with a stalled disk answers nothing.
    pub fn start_sync(&self) -> Result<SyncTicket, StoreError> {
        let mut disk = self.disk.borrow_mut();
        let result = disk.start_sync();
        if result.is_err() || disk.needs_new_catalog() {
            self.disk_changed.notify_one();
        }
        result
    }

    /// Resolves once the changes before `ticket` are durable.
    pub async fn finish_sync(&self, ticket: &SyncTicket) -> Result<(), StoreError> {
        ticket.wait_for_writes().await.inspect_err(|_| self.disk_changed.notify_one())
    }

    /// Adjusts the quota to the free disk space, and publishes the status.
    pub fn update_status(&self) {
        let free_bytes = get_available_bytes(&self.directory).unwrap_or(0) + self.get_used_bytes();
        let NodeNeeds { reserved_bytes: node_bytes, missing_bytes, .. } =
            *self.shared.node_needs.lock();
        let free_bytes = free_bytes.saturating_sub(missing_bytes);
        let unreserved_bytes = free_bytes.saturating_sub(node_bytes.max(MIN_RESERVED_BYTES));
        let share = unreserved_bytes as f64 * self.limits.free_space_fraction;
        let quota_bytes = self.limits.disk_bytes.min(share as u64);
        if quota_bytes < self.quota_bytes.get().min(2 * self.get_used_bytes()) {
            self.renew_headroom();
        }
        self.quota_bytes.set(quota_bytes);
        self.volume_bytes.set(free_bytes.saturating_sub((node_bytes / 2).max(MIN_FREE_BYTES)));
        let mut status = self.shared.status.lock();
        (status.stored_bytes, status.quota_bytes) = (self.get_used_bytes(), self.quota_bytes.get());
        status.relay_count = self.count_mirrored_relays();
        status.sync_count += self.disk.borrow_mut().take_sync_count();
    }

    pub fn create_offer(&self, source: RelayId) -> MirrorOffer {
        let rules = &self.disk.borrow().rules;
        let has_room = !self.shared.node_needs.lock().is_closing && self.has_slot(source);
        MirrorOffer {
            boot_id: rules.boot_id(),
            failure_domain: self.shared.options.failure_domain.clone(),
            stored_bytes: rules.source_bytes().get(&source).copied().unwrap_or(0),
            available_bytes: if has_room { self.offer_available_bytes(source) } else { 0 },
            other_source_count: self.count_mirrored_relays()
                - usize::from(self.is_mirrored(source)),
        }
    }

    /// Returns `None` if the directory does not answer or refuses `request`.
    pub async fn call_directory<R>(&self, request: R) -> Option<R::Output>
    where
        R: TypedRequest<Output: Send> + Send + 'static,
    {
        let directory = self.shared.options.directory.clone();
        let call = async move { directory.execute_request(request).await };
        self.shared.runtime.spawn(call).await.ok()?.ok()
    }
}

const RESTART_BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(2));
const MAX_PENDING_AUTHORIZATION_COUNT: usize = 1024;
const MIN_RESERVED_BYTES: u64 = 128 << 20;
/// Headroom leaves this much for the journal, the catalog, and the store of a directory node.
const MIN_FREE_BYTES: u64 = 32 << 20;
