//! The relay's permission to serve: its lease, its clock, and the check for a rollback.
//!
//! A renewal extends the lease only if the directory's receipt lies in this store's history and
//! the claims that it carries are durably recorded. So the first lease is also the start-up check.
//! `docs/recovery.md` describes the protocol.

mod clock;
mod error;
mod history;
mod renewal;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{MissedTickBehavior, interval, timeout};
use vireo_directory_client::{DirectoryClient, ReceiptUpdate};
use vireo_protocol::{FederationId, Receipt, Route, SecretKey, Signed, Verify};
use vireo_replication::{Replica, Term};

use crate::lease::clock::LeaseClock;
pub use crate::lease::error::LeaseError;
use crate::lease::history::History;

/// The lease of this process. Clones share it.
#[derive(Clone)]
pub struct Lease(Arc<Shared>);

struct Shared {
    key: SecretKey,
    federation: FederationId,
    directory: DirectoryClient,
    replica: Replica,
    clock: LeaseClock,
    extended: Notify,
    /// The newest receipt, sent once in each renewal interval while this node leads.
    receipt: watch::Sender<Option<Signed<Receipt>>>,
    /// The commands of the current or last term.
    commands: Mutex<Option<mpsc::Sender<Command>>>,
    last_error: Mutex<Option<String>>,
}

/// Work for the task that owns the history's writer.
enum Command {
    IssueReceipt(oneshot::Sender<Signed<Receipt>>),
    ConfirmRollback(Receipt),
}

impl Lease {
    /// Creates a lease that is invalid until [`Self::run`] has renewed it.
    pub fn new(key: SecretKey, directory: DirectoryClient, replica: Replica) -> Self {
        Self(Arc::new(Shared {
            key,
            federation: directory.get_federation().id,
            directory,
            replica,
            clock: LeaseClock::new(),
            extended: Notify::new(),
            receipt: watch::Sender::new(None),
            commands: Mutex::new(None),
            last_error: Mutex::new(None),
        }))
    }

    /// Renews the lease, as leader or follower, until the node must stop.
    ///
    /// `record_claims` passes claims to the partitions, and returns true once they are durable.
    pub async fn run<F: Future<Output = bool>>(
        &self,
        record_claims: impl Fn(Vec<Signed<Route>>) -> F,
    ) -> LeaseError {
        loop {
            let term = tokio::select! {
                biased;
                term = self.0.replica.wait_for_term() => term.map_err(LeaseError::from),
                Err(error) = self.renew_as_follower() => Err(error),
            };
            let result = async { self.run_term(&term?, &record_claims).await };
            if let Err(error) = result.await {
                self.0.clock.end_lease();
                return error;
            }
        }
    }

    /// Returns whether the relay may serve its accounts.
    pub fn is_valid(&self) -> bool {
        !self.get_remaining_duration().is_zero()
    }

    /// Returns for how long the relay can serve without reaching the directory.
    pub fn get_remaining_duration(&self) -> Duration {
        self.0.clock.get_remaining_lease()
    }

    /// Returns why the last renewal failed, if it did.
    pub fn get_last_error(&self) -> Option<String> {
        self.0.last_error.lock().clone()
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
        self.0.clock.is_synchronized()
    }

    /// Returns the wall clock while it is synchronized. Otherwise extrapolates from the last time
    /// that it was, if any, so that devices derive no message key from a stepped clock.
    pub fn estimate_time(&self) -> Option<vireo_protocol::Timestamp> {
        self.0.clock.estimate_time()
    }

    /// Returns the newest receipt, for peers and devices to keep.
    pub fn get_receipt(&self) -> Option<Signed<Receipt>> {
        self.0.receipt.borrow().filter(|_| self.is_valid())
    }

    /// Returns false if `receipt`, which a peer or device presents, proves a rollback. The node then
    /// stops. A receipt that this relay did not sign proves nothing.
    pub fn check_receipt(&self, receipt: Signed<Receipt>) -> bool {
        // The renewal loop stops the node if the history cannot be read.
        let is_evidence = self.is_outside_history(receipt).unwrap_or(false);
        if is_evidence {
            self.send_command(Command::ConfirmRollback(receipt.record));
        }
        !is_evidence
    }

    /// Gives the directory a receipt for every commit so far, so that any older copy of the data
    /// directory is refused. Call it after the partitions have stopped and before the replica does.
    pub async fn publish_final_receipt(&self) {
        let (reply, receipt) = oneshot::channel();
        self.send_command(Command::IssueReceipt(reply));
        let publish_receipt = async {
            let receipt = receipt.await.ok().filter(|_| self.is_valid())?;
            self.0.directory.renew_lease(Some(ReceiptUpdate { receipt, expected: None })).await.ok()
        };
        if timeout(FINAL_RECEIPT_TIMEOUT, publish_receipt).await.is_err() {
            tracing::warn!("the directory did not confirm the final receipt");
        }
    }

    async fn run_term<F: Future<Output = bool>>(
        &self,
        term: &Term,
        record_claims: &impl Fn(Vec<Signed<Route>>) -> F,
    ) -> Result<(), LeaseError> {
        let (sender, commands) = mpsc::channel(MAX_COMMAND_COUNT);
        *self.0.commands.lock() = Some(sender);
        self.0.receipt.send_replace(None);
        let error = tokio::select! {
            () = term.wait_for_end() => return Ok(()),
            Err(error) = self.issue_receipts(term, commands) => error,
            Err(error) = self.renew_as_leader(record_claims) => error,
        };
        let LeaseError::Commit(_) = error else { return Err(error) };
        tokio::select! {
            () = term.wait_for_end() => Ok(()),
            error = self.0.replica.wait_for_failure() => Err(error.into()),
        }
    }

    async fn issue_receipts(
        &self,
        term: &Term,
        mut commands: mpsc::Receiver<Command>,
    ) -> Result<(), LeaseError> {
        let Shared { key, federation, directory, replica, .. } = &*self.0;
        self.load_stored_state()?;
        let mut history = History::start_boot(key.to_id(), replica, term).await?;
        let mut receipt = key.sign(*federation, history.get_receipt());
        let mut ticks = interval(RENEWAL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let command = tokio::select! {
                _ = ticks.tick() => None,
                Some(command) = commands.recv() => Some(command),
            };
            if let Some(Command::ConfirmRollback(evidence)) = command {
                history.confirm_rollback(evidence).await?;
            }
            // An unchecked history must not grow to contain the receipt that would expose it.
            if self.is_valid() && history.advance_index().await? {
                receipt = key.sign(*federation, history.get_receipt());
            }
            if let Some(Command::IssueReceipt(reply)) = command {
                // The caller may have timed out.
                let _ = reply.send(receipt);
            }
            self.0.receipt.send_replace(Some(receipt));
            if self.is_valid() {
                history.save_directory_addresses(directory.get_federation().directory_addresses)?;
            }
        }
    }

    /// Fails if a rollback has been recorded. Restores the directory addresses of the last run.
    fn load_stored_state(&self) -> Result<(), LeaseError> {
        let reader = self.0.replica.database().reader();
        history::check_no_rollback(&reader)?;
        if !self.0.clock.has_held_lease() {
            self.0.directory.add_addresses(&history::read_directory_addresses(&reader)?);
        }
        Ok(())
    }

    fn is_outside_history(&self, receipt: Signed<Receipt>) -> Result<bool, LeaseError> {
        Ok(receipt.relay == self.0.key.to_id()
            && !history::contains_receipt(&self.0.replica.database().reader(), &receipt)?
            && receipt.verify(self.0.federation).is_ok())
    }

    fn send_command(&self, command: Command) {
        if let Some(commands) = &*self.0.commands.lock() {
            // The queue is closed on a follower, and full only if it holds other evidence.
            let _ = commands.try_send(command);
        }
    }
}

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A graceful stop does not wait for an unreachable directory.
const FINAL_RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_COMMAND_COUNT: usize = 16;
