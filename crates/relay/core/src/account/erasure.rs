//! The erasure of an account's content, by the operator or after its retention.
//!
//! An erased account stays hosted, with its public keys and its deduplication state. It answers
//! `Deliver`, `Cancel` and `Retire` and awaits its own verdicts as before, so each message keeps one
//! true outcome. See `journal/erasure.md`.

use vireo_protocol::{ApiError, ErrorCode, Timestamp};

use super::AccountTransaction;
use crate::store::{HeaderExtension, Table, Timer, WORK_LIMIT};
use crate::timer::{TimerKind, TimerProgress};
use crate::transaction::Transaction;
use crate::{Output, Result, Rule};

impl Transaction<'_> {
    /// Handles a `Purge` timer. That of an inactive account lapses, and activation arms it again.
    pub fn run_purge_step(&mut self, timer: Timer, progress: TimerProgress) -> Result {
        let hosting = self.find_active_hosting(timer.account)?;
        let Some(hosting) = hosting.filter(|hosting| hosting.storage == timer.storage) else {
            return Ok(());
        };
        self.with_account(hosting, |account| {
            let Some(reason) = account.find_withdrawal_reason() else { return Ok(()) };
            let cursor = match account.withdraw_messages(reason, progress.cursor.clone())? {
                None if account.header.is_erased() && account.delete_content()? => progress.cursor,
                None => return Ok(()),
                Some(cursor) => cursor,
            };
            account.transaction.write_timer(timer, &TimerProgress { cursor, ..progress });
            Ok(())
        })
    }
}

impl AccountTransaction<'_> {
    /// Stops serving the account's devices and senders, and starts to delete its content.
    pub fn start_erasure(&mut self) {
        if self.header.is_erased() {
            return;
        }
        self.header.set_erasure_time(Some(self.transaction.runtime.now));
        self.transaction.delete_row(&self.storage.push_subscriptions_key());
        self.header.has_push_subscriptions = false;
        self.transaction.record_rule(Rule::Erased);
        let (account, error) = (self.id(), self.create_erased_error());
        self.transaction.outputs.push(Output::CloseSessions { account, device: None, error });
        self.start_purge();
        self.start_sweep();
    }

    /// Arms the `Purge` timer if the account has messages to withdraw or content to delete.
    pub fn start_purge(&mut self) {
        if self.find_withdrawal_reason().is_some() {
            self.transaction.write_timer(self.create_purge_timer(), &TimerProgress::default());
        }
    }

    /// Returns whether a `Purge` timer is armed.
    pub fn is_purging(&mut self) -> Result<bool> {
        Ok(self.transaction.read_row(&self.create_purge_timer().to_key())?.is_some())
    }

    /// Erases a closed account and trims an inactive one, once their retention has ended. The clock
    /// must be trusted.
    pub fn apply_retention(&mut self) -> Result {
        let Transaction { config, runtime, .. } = self.transaction;
        self.record_closure_time();
        let closed_at = self.header.get_closure_time().unwrap_or(Timestamp::MAX);
        if closed_at + config.closed_account_retention <= runtime.get_expiry_time() {
            self.start_erasure();
        } else if let Some(retention) = config.inactive_account_retention {
            self.trim_if_inactive(runtime.get_expiry_time() - retention)?;
        }
        Ok(())
    }

    /// An account that an earlier release or a recovery has left closed gets its time here too.
    pub(super) fn record_closure_time(&mut self) {
        let runtime = self.transaction.runtime;
        if self.header.is_closed
            && self.header.get_closure_time().is_none()
            && runtime.is_clock_trusted
        {
            self.header.extensions.0.push(HeaderExtension::ClosedAt(runtime.now));
        }
    }

    /// Returns the answer to each request of an erased account's devices.
    pub fn create_erased_error(&self) -> ApiError {
        let account = self.id();
        let detail = match self.header.is_closed {
            true => format!("{account} has been closed, and its data has been erased"),
            false => format!(
                "the relay's operator has deleted {account}; `vireo account recover` continues it \
                 at another relay"
            ),
        };
        ApiError::new(ErrorCode::AccountNotFound, detail)
    }

    /// The time 0 gives each copy one key, so that its timers cannot accumulate.
    fn create_purge_timer(&self) -> Timer {
        let (account, storage) = (self.id(), self.storage);
        Timer { kind: TimerKind::Purge, due_at: Timestamp(0), account, storage }
    }

    /// Deletes a bounded number of rows. Returns whether more may remain.
    fn delete_content(&mut self) -> Result<bool> {
        if self.header.trimmed_position < self.header.last_position {
            self.header.set_erasure_time(Some(self.transaction.runtime.now));
            return self.read_and_delete_entries(self.header.last_position).map(|()| true);
        }
        #[cfg(feature = "mutants")]
        crate::mutant::erase_flow_records(self)?;
        for table in
            [Table::Prekeys, Table::BlockedSenders, Table::BlockChanges, Table::MessageIndex]
        {
            let prefix = self.storage.table_prefix::<()>(table);
            let page = self.transaction.scan_prefix(&prefix, &[], WORK_LIMIT)?;
            for (key, _) in &page.rows {
                self.transaction.delete_raw_row(table.keyspace(), key);
            }
            if table == Table::BlockedSenders {
                let count = &mut self.header.blocked_sender_count;
                *count = count.saturating_sub(page.rows.len() as u64);
            }
            if page.cursor.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
