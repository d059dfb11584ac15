//! Runs the rules of `vireo-lease` against the node's store, clocks and directory client.

mod error;
mod history;
mod host;
mod local_receipts;
mod renewal;
mod resumption;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::timeout;
use vireo_directory_client::{DirectoryClient, DirectoryError};
use vireo_lease::{LeaseClock, LeaseError, LeaseHolder};
use vireo_protocol::directory::ReceiptUpdate;
use vireo_protocol::takeover::TakeoverNotice;
use vireo_protocol::{Receipt, Route, SecretKey, Signed};
use vireo_replication::{Replica, Term};

use self::error::LeaseTaskError;
use self::history::{DurableReceipt, ReceiptRequest};
use self::host::LeaseHost;
pub use self::local_receipts::is_store_current;
use self::resumption::LeaseRecord;

/// The lease of this process. Clones share it.
#[derive(Clone)]
pub struct Lease(Arc<Shared>);

struct Shared {
    host: LeaseHost,
    /// Distinguishes the relay's nodes.
    node_address: String,
    directory: DirectoryClient,
    replica: Replica,
    holder: RwLock<LeaseHolder>,
    clock: Arc<LeaseClock>,
    durable_receipt: Arc<ArcSwapOption<DurableReceipt>>,
    record: Mutex<LeaseRecord>,
    /// Whether the next term continues the boot of the previous process.
    continues_boot: AtomicBool,
    extended: Notify,
    /// The newest receipt, sent once in each renewal interval while this node commits.
    receipt: watch::Sender<Option<Signed<Receipt>>>,
    /// The last term whose commits all raise the receipts' index.
    term: watch::Sender<Option<Term>>,
    /// The uptime at which the current term started, or last completed a renewal's commit.
    committed_at_ms: AtomicU64,
    /// The queue of the current or last term.
    receipt_requests: Mutex<Option<mpsc::Sender<ReceiptRequest>>>,
    /// A receipt that the store lacks. It makes the lease invalid until a term has committed it, or
    /// until the store contains it, as that of a former leader soon does.
    pending_evidence: watch::Sender<Option<Receipt>>,
    /// Written under the lock of `pending_evidence`, which all loops would share for each request.
    has_pending_evidence: AtomicBool,
    /// The version of the descriptor in the directory, sent with each renewal.
    descriptor_version: watch::Sender<Option<u64>>,
    last_error: Mutex<Option<DirectoryError>>,
    takeovers: watch::Sender<TakeoverNotice>,
    /// A random id while the store may hold accounts that have left in a takeover, and otherwise 0.
    suspension: AtomicU64,
}

impl Lease {
    /// Creates a lease that is invalid until [`Self::run`] has renewed it.
    pub fn new(
        key: SecretKey,
        directory: DirectoryClient,
        replica: Replica,
        node_address: String,
    ) -> Self {
        let federation = directory.get_federation();
        let host = LeaseHost { key, federation: federation.id };
        let lease = Self(Arc::new(Shared {
            node_address,
            holder: RwLock::new(LeaseHolder::new(federation.delivery_window_ms)),
            clock: Arc::new(LeaseClock::new(&host)),
            durable_receipt: Arc::default(),
            record: Mutex::new(LeaseRecord::open(host.key.to_id())),
            continues_boot: AtomicBool::new(false),
            host,
            directory,
            replica,
            extended: Notify::new(),
            receipt: watch::Sender::new(None),
            term: watch::Sender::new(None),
            committed_at_ms: AtomicU64::new(0),
            receipt_requests: Mutex::new(None),
            pending_evidence: watch::Sender::new(None),
            has_pending_evidence: AtomicBool::new(false),
            descriptor_version: watch::Sender::new(None),
            last_error: Mutex::new(None),
            takeovers: watch::Sender::default(),
            suspension: AtomicU64::new(0),
        }));
        lease.load_local_receipts();
        lease
    }

    /// Renews the lease, as leader or follower, until the node must stop.
    ///
    /// `record_claims` passes claims to the partitions, and returns true once they are durable.
    pub async fn run<F: Future<Output = bool>>(
        &self,
        record_claims: impl Fn(Vec<Signed<Route>>) -> F,
    ) -> LeaseTaskError {
        loop {
            let term = tokio::select! {
                biased;
                term = self.0.replica.wait_for_term() => term.map_err(LeaseTaskError::from),
                Err(error) = self.record_applied_receipts() => Err(error.into()),
                Err(error) = self.renew_as_follower() => Err(error.into()),
            };
            let result = async { self.run_term(&term?, &record_claims).await };
            if let Err(error) = result.await {
                self.0.clock.end_lease();
                self.save_lease();
                let LeaseTaskError::Lease(LeaseError::Rollback(evidence)) = error else {
                    return error;
                };
                if let Err(error) = self.report_rollback(evidence).await {
                    return error.into();
                }
            }
        }
    }

    /// Returns a receiver of each term, from the time at which receipts cover all of its commits.
    pub fn subscribe_terms(&self) -> watch::Receiver<Option<Term>> {
        let mut terms = self.0.term.subscribe();
        terms.mark_changed();
        terms
    }

    /// Returns whether the relay may serve its accounts.
    pub fn is_valid(&self) -> bool {
        self.0.clock.has_lease(&self.0.host)
            && self.get_suspension().is_none()
            && !self.0.has_pending_evidence.load(SeqCst)
    }

    /// Makes the lease invalid until the next renewal.
    pub fn end_lease(&self) {
        self.0.clock.end_lease();
    }

    /// Makes the lease invalid until [`Self::end_suspension`], whatever a delayed renewal grants.
    pub fn start_suspension(&self) {
        self.0.suspension.store(rand::random_range(1..=u64::MAX), SeqCst);
        self.save_lease();
    }

    /// Returns the id of the current suspension.
    pub fn get_suspension(&self) -> Option<u64> {
        Some(self.0.suspension.load(SeqCst)).filter(|&id| id != 0)
    }

    /// Ends the suspension `id`, unless another has replaced it.
    pub fn end_suspension(&self, id: u64) {
        let _ = self.0.suspension.compare_exchange(id, 0, SeqCst, SeqCst);
        self.0.extended.notify_waiters();
    }

    /// Returns a receiver of what each later renewal says about takeovers.
    pub fn subscribe_takeovers(&self) -> watch::Receiver<TakeoverNotice> {
        self.0.takeovers.subscribe()
    }

    /// Returns for how long the relay can serve without reaching the directory.
    pub fn get_remaining_duration(&self) -> Duration {
        self.0.clock.get_remaining_lease(&self.0.host)
    }

    /// Returns why the last renewal failed, if it did.
    pub fn get_last_error(&self) -> Option<DirectoryError> {
        self.0.last_error.lock().clone()
    }

    /// Returns a receiver of the descriptor version that each renewal reports.
    pub fn subscribe_descriptor_version(&self) -> watch::Receiver<Option<u64>> {
        self.0.descriptor_version.subscribe()
    }

    /// Waits until [`Self::is_valid`].
    pub async fn wait_until_valid(&self) {
        loop {
            let extended = self.0.extended.notified();
            if self.is_valid() {
                return;
            }
            extended.await;
        }
    }

    /// Returns whether the wall clock is within 5 minutes of the directory's. A step of the wall
    /// clock is detected at once, also while the directory is unreachable.
    pub fn is_clock_synchronized(&self) -> bool {
        self.0.clock.is_synchronized(&self.0.host)
    }

    /// Returns the wall clock while it is synchronized. Otherwise extrapolates from the last time
    /// that it was, if any, so that devices derive no message key from a stepped clock.
    pub fn estimate_time(&self) -> Option<vireo_protocol::Timestamp> {
        self.0.clock.estimate_time(&self.0.host)
    }

    /// See [`LeaseClock::get_expiry_delay`].
    pub fn get_expiry_delay(&self) -> Duration {
        self.0.clock.get_expiry_delay(&self.0.host)
    }

    /// Returns how far the wall clock is ahead of the directory's.
    pub fn get_clock_lead(&self) -> Duration {
        self.0.clock.get_clock_lead(&self.0.host)
    }

    /// Returns how far the wall clock is behind the directory's.
    pub fn get_clock_lag(&self) -> Duration {
        self.0.clock.get_clock_lag(&self.0.host)
    }

    /// Returns false if `receipt`, which a peer or device presents, proves a rollback. The node then
    /// takes no further request, and stops. A receipt that this relay did not sign proves nothing.
    pub fn check_receipt(&self, receipt: Signed<Receipt>) -> bool {
        let mut reader = self.0.replica.database().reader();
        // The renewal loop stops the node if the history cannot be read.
        let is_evidence = self
            .0
            .holder
            .read()
            .is_rollback_evidence(&receipt, &mut reader, &self.0.host)
            .unwrap_or(false);
        if is_evidence {
            self.add_evidence(receipt.record);
        }
        !is_evidence
    }

    /// Gives the directory a receipt for every commit so far, so that any older copy of the data
    /// directory is refused. Call it after the partitions have stopped and before the replica does.
    pub async fn publish_final_receipt(&self) {
        let publish_receipt = async {
            let receipt = self.commit_receipt().await.filter(|_| self.is_valid())?;
            self.0.directory.renew_lease(Some(ReceiptUpdate { receipt, expected: None })).await.ok()
        };
        if timeout(FINAL_RECEIPT_TIMEOUT, publish_receipt).await.is_err() {
            tracing::warn!("the directory did not confirm the final receipt");
        }
    }

    /// Returns the receipt of a commit that starts after this call, or `None` on a follower.
    async fn commit_receipt(&self) -> Option<Signed<Receipt>> {
        let (reply, receipt) = oneshot::channel();
        let requests = self.0.receipt_requests.lock().clone()?;
        requests.send(reply).await.ok()?;
        receipt.await.ok()
    }

    async fn run_term<F: Future<Output = bool>>(
        &self,
        term: &Term,
        record_claims: &impl Fn(Vec<Signed<Route>>) -> F,
    ) -> Result<(), LeaseTaskError> {
        let (sender, requests) = mpsc::channel(1);
        *self.0.receipt_requests.lock() = Some(sender);
        self.0.receipt.send_replace(None);
        let error = tokio::select! {
            () = term.wait_for_end() => return Ok(()),
            Err(error) = self.issue_receipts(term, requests) => error,
            Err(error) = self.renew_as_leader(record_claims) => error.into(),
        };
        let LeaseTaskError::Commit(_) = error else { return Err(error) };
        tokio::select! {
            () = term.wait_for_end() => Ok(()),
            error = self.0.replica.wait_for_failure() => Err(error.into()),
        }
    }

    /// Keeps earlier evidence instead, if there is any. The refused witness presents `evidence` again.
    fn add_evidence(&self, evidence: Receipt) {
        self.update_evidence(|pending| pending.or(Some(evidence)));
        self.save_lease();
    }

    fn clear_pending_evidence(&self) {
        self.update_evidence(|_| None);
        self.0.extended.notify_waiters();
    }

    fn update_evidence(&self, update: impl FnOnce(Option<Receipt>) -> Option<Receipt>) {
        self.0.pending_evidence.send_modify(|pending| {
            *pending = update(*pending);
            self.0.has_pending_evidence.store(pending.is_some(), SeqCst);
        });
    }
}

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A graceful stop does not wait for an unreachable directory.
const FINAL_RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);
