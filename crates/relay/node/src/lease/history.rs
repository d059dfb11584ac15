//! Commits the history of receipts, and the directory's addresses, during one term.

use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval};
use vireo_lease::{History, LeaseError};
use vireo_protocol::{Receipt, Signed};
use vireo_replication::Term;
use vireo_state::{Key, ReadError, prefixes};
use vireo_storage::{Urgency, Writer};

use super::{Lease, LeaseTaskError, RENEWAL_INTERVAL, Shared};

/// Work for the task that owns the history's writer.
pub(super) enum Command {
    IssueReceipt(oneshot::Sender<Signed<Receipt>>),
    ConfirmRollback(Receipt),
}

impl Lease {
    /// Starts a boot, and then issues a receipt in each renewal interval that had a commit.
    pub(super) async fn issue_receipts(
        &self,
        term: &Term,
        mut commands: mpsc::Receiver<Command>,
    ) -> Result<(), LeaseTaskError> {
        let Shared { host, replica, clock, .. } = &*self.0;
        self.load_stored_state()?;
        let (database, mut writer) = (replica.database(), term.commit_queue().create_writer());
        let is_replicated = replica.subscribe_status().borrow().is_replicated;
        let mut history =
            History::start_boot(&mut writer, host.key.to_id(), is_replicated, rand::random())?;
        // The database's group count if nothing has been committed since the receipt.
        let mut idle_group_count = database.applied_group_count() + 1;
        writer.commit(Urgency::Lazy).await?;
        let mut receipt = host.sign_receipt(history.get_receipt());
        let mut ticks = interval(RENEWAL_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let command = tokio::select! {
                _ = ticks.tick() => None,
                Some(command) = commands.recv() => Some(command),
            };
            if let Some(Command::ConfirmRollback(evidence)) = command
                && history.record_evidence(&mut writer, evidence)?
            {
                writer.commit(Urgency::Immediate).await?;
                return Err(LeaseError::Rollback(evidence).into());
            }
            let group_count = database.applied_group_count();
            if group_count != idle_group_count && history.advance_index(&mut writer, clock, host) {
                idle_group_count = group_count + 1;
                writer.commit(Urgency::Lazy).await?;
                receipt = host.sign_receipt(history.get_receipt());
            }
            if let Some(Command::IssueReceipt(reply)) = command {
                // The caller may have timed out.
                let _ = reply.send(receipt);
            }
            self.0.receipt.send_replace(Some(receipt));
            if self.is_valid() {
                self.save_directory_addresses(&mut writer)?;
            }
        }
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
