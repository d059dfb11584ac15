//! Commits the history of receipts, and the directory's addresses, during one term.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use vireo_lease::{History, Host, LeaseError, LocalReceipt, record_evidence, save_clock_step};
use vireo_protocol::{Receipt, Signed};
use vireo_replication::Term;
use vireo_state::{Key, ReadError, prefixes};
use vireo_storage::{Urgency, Writer};

use super::{Lease, LeaseTaskError, RENEWAL_INTERVAL};
use crate::federation_check::save_federation;

/// The receipt of the newest durable group.
pub(super) struct DurableReceipt {
    record: Receipt,
    /// `record`, once a peer or device has needed it.
    signed: OnceLock<Signed<Receipt>>,
}

/// Asks the current term for a receipt that covers every commit so far.
pub(super) type ReceiptRequest = oneshot::Sender<Signed<Receipt>>;

impl Lease {
    /// Returns a receipt for peers and devices to keep. It covers every output released so far.
    pub fn get_receipt(&self) -> Option<Signed<Receipt>> {
        let receipt = self.0.durable_receipt.load();
        let DurableReceipt { record, signed } = receipt.as_deref()?;
        self.is_valid().then(|| *signed.get_or_init(|| self.0.host.sign_receipt(*record)))
    }

    /// Fails if the current term has completed no commit for `MAX_COMMIT_DELAY_S`.
    pub fn check_committing(&self) -> Result<(), String> {
        let committed_at_ms = self.0.committed_at_ms.load(Relaxed);
        match (self.0.host.read_uptime_ms() - committed_at_ms) / 1000 {
            ..MAX_COMMIT_DELAY_S => Ok(()),
            delay_s => Err(format!("no commit has completed for {delay_s} s; check the disk")),
        }
    }

    /// Starts a boot, and then gives each renewal the newest receipt. Each one follows a commit,
    /// because the directory takes a renewal with a receipt as proof that the relay serves.
    pub(super) async fn issue_receipts(
        &self,
        term: &Term,
        mut requests: mpsc::Receiver<ReceiptRequest>,
    ) -> Result<(), LeaseTaskError> {
        self.load_stored_state()?;
        self.start_history(term)?;
        self.record_commit_time();
        self.0.term.send_replace(Some(term.clone()));
        let mut writer = term.commit_queue().create_writer();
        let mut ticks = interval_at(Instant::now() + RENEWAL_INTERVAL, RENEWAL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut pending_evidence = self.0.pending_evidence.subscribe();
        let (mut urgency, mut request) = (Urgency::Immediate, None::<ReceiptRequest>);
        loop {
            let evidence = *pending_evidence.borrow_and_update();
            if let Some(evidence) = evidence {
                self.confirm_rollback(&mut writer, evidence).await?;
            }
            writer.commit(urgency).await?;
            self.record_commit_time();
            let receipt = self.0.durable_receipt.load().as_ref().map(|last| last.record);
            let receipt = self.0.host.sign_receipt(receipt.expect("the boot is durable"));
            if let Some(reply) = request {
                // The caller may have timed out.
                let _ = reply.send(receipt);
            }
            self.0.receipt.send_replace(Some(receipt));
            self.save_lease();
            if self.is_valid() {
                self.save_directory_addresses(&mut writer)?;
                save_federation(&mut writer, self.0.host.federation)?;
                if let Some(step) = save_clock_step(&mut writer, &self.0.clock, &self.0.host)? {
                    writer.commit(Urgency::Immediate).await?;
                    if !step.is_zero() {
                        tracing::warn!(
                            ?step,
                            "this clock and the directory's have stepped forward; expiry is delayed"
                        );
                    }
                }
                if self.0.holder.read().raise_withdrawal_floor(&mut writer, receipt.boot_id)? {
                    writer.commit_with(Urgency::Lazy, drop);
                }
            }
            (urgency, request) = tokio::select! {
                _ = ticks.tick() => (Urgency::Deferred, None),
                _ = pending_evidence.changed() => (Urgency::Immediate, None),
                Some(request) = requests.recv() => (Urgency::Immediate, Some(request)),
            };
        }
    }

    fn record_commit_time(&self) {
        self.0.committed_at_ms.store(self.0.host.read_uptime_ms(), Relaxed);
    }

    /// Commits the pending `evidence` and fails, unless the history contains it by now.
    async fn confirm_rollback(
        &self,
        writer: &mut Writer,
        evidence: Receipt,
    ) -> Result<(), LeaseTaskError> {
        let is_rollback = record_evidence(writer, evidence)?;
        if is_rollback {
            tracing::warn!(
                boot_id = evidence.boot_id,
                index = evidence.durable_index,
                "the store lacks a receipt of this relay; the node stops unless it has lost leadership"
            );
            writer.commit(Urgency::Immediate).await?;
            self.end_lease();
        }
        self.clear_pending_evidence();
        if is_rollback { Err(LeaseError::Rollback(evidence).into()) } else { Ok(()) }
    }

    /// Makes the next group start a boot, and each group with writes raise its index.
    fn start_history(&self, term: &Term) -> Result<(), LeaseError> {
        let mut writer = term.commit_queue().create_writer();
        let relay = self.0.host.key.to_id();
        let mut history = match self.0.continues_boot.swap(false, SeqCst) {
            true => History::continue_boot(&mut writer)?,
            false => History::start_boot(&mut writer, relay, term.raft_term(), rand::random())?,
        };
        let (host, clock) = (self.0.host.clone(), self.0.clock.clone());
        let durable_receipt = self.0.durable_receipt.clone();
        let record = Arc::new(Mutex::new(self.open_leader_record()));
        writer.prefix_groups(move |writer, has_other_writes| {
            let local_receipt = (has_other_writes && history.advance_index(writer, &clock, &host))
                .then(|| LocalReceipt {
                    receipt: history.get_receipt(),
                    lease_boot_id: clock.get_lease_boot_id(),
                });
            let receipt = DurableReceipt { record: history.get_receipt(), signed: OnceLock::new() };
            let (durable_receipt, record) = (Arc::clone(&durable_receipt), Arc::clone(&record));
            move || {
                if let Some(local_receipt) = local_receipt {
                    record.lock().store_value(&local_receipt);
                }
                durable_receipt.store(Some(Arc::new(receipt)));
            }
        });
        Ok(())
    }

    /// Restores the directory addresses of the last run. Fails if a rollback has been recorded.
    pub(crate) fn load_stored_state(&self) -> Result<(), LeaseError> {
        let mut reader = self.0.replica.database().reader();
        if !self.0.clock.has_held_lease() {
            self.0
                .directory
                .add_addresses(&DIRECTORY_ADDRESSES.read(&mut reader)?.unwrap_or_default());
        }
        self.0.holder.read().check_recorded_evidence(&mut reader)
    }

    fn save_directory_addresses(&self, writer: &mut Writer) -> Result<(), ReadError> {
        let addresses = self.0.directory.get_federation().directory_addresses;
        if DIRECTORY_ADDRESSES.read(writer)?.unwrap_or_default() != addresses {
            DIRECTORY_ADDRESSES.write(writer, &addresses);
            writer.commit_with(Urgency::Lazy, drop);
        }
        Ok(())
    }
}

/// Lets a later start find the directory after every node in the federation file has left it.
const DIRECTORY_ADDRESSES: Key<Vec<String>> = Key::new(prefixes::relay::DIRECTORY_ADDRESSES);
/// Far above the time of a commit on an overloaded relay.
const MAX_COMMIT_DELAY_S: u64 = 10;
