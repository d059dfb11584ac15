//! Stores the home's answers. A row that the home has not saved is queued again or reported.

use std::collections::BTreeMap;

use rusqlite::Connection;
use vireo_protocol::{
    AccountId, ApiError, ErrorCode, ExpiryReason, MessageKey, MessageStatus, Timestamp,
};

use super::restore_check::skip_refused_keys;
use super::transaction::Output;
use crate::copies::{copy_to_other_devices, is_unconfirmed, may_be_saved_later, queue_copies};
use crate::draft::Saved;
use crate::payload::notice::Notice;
use crate::peer::{Peer, Recipient};
use crate::profile::outbox::{self as table, ALL_ADDRESSEES, Copies, Job, RowId, SubmitResult};
use crate::profile::properties::{Location, Property};
use crate::profile::sent::{
    MAX_RESEND_AGE, SentRecord, erase_deleted_records, is_unsaved, load_record, qualify_failure,
    raise_status,
};
use crate::profile::sql::Statements;
use crate::reader::deferred::restore_deferred_entry;
use crate::repair::Repairs;
use crate::repair::read_ranges::repeat_receipts;
use crate::{Error, Result, SentStatus};

/// The answers of one transaction.
pub(crate) struct Results<'a> {
    database: &'a Connection,
    own: Recipient,
    now: Timestamp,
    /// The changed messages, and whether each is newly saved.
    changed_keys: BTreeMap<MessageKey, bool>,
    finished: Vec<(RowId, Result<Saved>)>,
    expired_keys: Vec<MessageKey>,
}

impl<'a> Results<'a> {
    pub fn new(database: &'a Connection, own: Recipient, now: Timestamp) -> Self {
        Self {
            database,
            own,
            now,
            changed_keys: BTreeMap::new(),
            finished: Vec::new(),
            expired_keys: Vec::new(),
        }
    }

    /// Stores the answer to the envelope of `key`, unless another process already has.
    pub fn store_answer(&mut self, id: RowId, key: MessageKey, result: SubmitResult) -> Result<()> {
        match result {
            Ok(saved) if table::delete_envelope(self.database, key)? => {
                self.finish_row(id, key, Ok(saved), saved.status.into())
            }
            Ok(_) => Ok(()),
            Err(error) => self.store_refusal(id, key, error),
        }
    }

    /// Stores the outcome of a saved message. The device that has sent it tells the others.
    pub fn store_outcome(&mut self, key: MessageKey, status: MessageStatus) -> Result<()> {
        // That device may have stopped after the early copy, from which no other can derive a delivery.
        if status == MessageStatus::Delivered && is_unconfirmed(self.database, key)? {
            self.changed_keys.entry(key).or_insert(false);
        }
        // A new home does not know the key of a message that the outbox is about to send again.
        if status == MessageStatus::Unknown
            && (is_unsaved(self.database, key)?
                || may_be_saved_later(self.database, self.own.account, key, self.now)?)
            || !raise_status(self.database, key, status.into())?
        {
            return Ok(());
        }
        self.changed_keys.entry(key).or_insert(false);
        // The timeline has no entry if a former home has lost the message, or if it is in a gap.
        if status == MessageStatus::Unknown
            && let Some(record) = load_record(self.database, key, false)?
        {
            self.report_failure(record.recipient, key, None, SentStatus::Unknown)?;
        }
        Ok(())
    }

    /// Finishes the queued row `id`, whose earlier `key` has expired at a former home.
    pub fn finish_expired_row(
        &mut self,
        id: RowId,
        key: MessageKey,
        reason: ExpiryReason,
    ) -> Result<()> {
        self.database.execute_cached("DELETE FROM outbox_queued WHERE id = ?", [id])?;
        self.expired_keys.push(key);
        let status = MessageStatus::Expired(reason);
        self.finish_row(id, key, Ok(Saved { key, status }), status.into())
    }

    /// Queues the copies for the account's other devices, and passes the finished rows to `output`.
    pub(super) fn store_changes(mut self, output: &mut Output) -> Result<()> {
        if !self.changed_keys.is_empty() {
            copy_to_other_devices(self.database, self.own, std::mem::take(&mut self.changed_keys))?;
            // The history may never get the archive's entry. No device shows both.
            for &key in &self.expired_keys {
                if let Some(record) = load_record(self.database, key, false)? {
                    self.report_failure(record.recipient, key, None, record.status)?;
                }
            }
            output.has_erased |= erase_deleted_records(self.database)?;
        }
        output.finished = self.finished;
        Ok(())
    }

    fn store_refusal(&mut self, id: RowId, key: MessageKey, error: ApiError) -> Result<()> {
        let database = self.database;
        let Some(envelope) = table::load_envelope(database, key)? else { return Ok(()) };
        let recipient = envelope.message.flow.recipient;
        table::delete_envelope(database, key)?;
        // Before its deadline, a key is too old only for a flow that a recovery has set back.
        let is_overtaken = error.code == ErrorCode::KeyTooOld
            && Location::load(database)?.is_some_and(|location| {
                self.now < key.deadline(location.federation.delivery_window())
            });
        // An earlier submit may have been delivered, which the recipient detects by the message id.
        let needs_new_key = is_overtaken
            || matches!(
                error.code,
                ErrorCode::StaleIncarnation | ErrorCode::KeyInFuture | ErrorCode::KeyOutOfOrder
            );
        if needs_new_key || error.code == ErrorCode::KeyTooOld {
            repeat_receipts(database, Some(recipient), self.now)?;
        }
        if is_overtaken || error.code == ErrorCode::KeyOutOfOrder {
            skip_refused_keys(database, key, self.now)?;
        }
        if let Some(job) = table::find_job(database, key)? {
            if needs_new_key || error.code == ErrorCode::KeyTooOld {
                self.repeat_job(recipient, job)?;
            } else if let Job::Notice(Notice::Placeholder { id }) = job {
                restore_deferred_entry(Repairs { database, own: self.own, now: self.now }, id)?;
            } else if let Job::Copies(Copies { keys, devices, .. }) = job
                && let Some(&(key, _)) = keys.iter().filter(|(_, has_content)| *has_content).max()
            {
                // The home of a closed account still saves notices.
                table::queue_notice(database, recipient, Notice::CopiesOmitted { devices, key })?;
            }
            return table::store_result(database, id, &Err(error), self.now);
        }
        if needs_new_key
            && self.now <= key.timestamp() + MAX_RESEND_AGE
            && let Some(SentRecord { id: message_id, content: Some(content), .. }) =
                load_record(database, key, true)?
        {
            table::insert_queued_row(database, id, recipient, message_id, &content)?;
            let saved_key = (error.code == ErrorCode::StaleIncarnation).then_some(key.0);
            let sql = "UPDATE outbox_queued SET addressee_key = (
                       SELECT coalesce(nullif(addressee_key, key), ?, iif(addressee_key = key, ?, NULL))
                       FROM sent WHERE key = ?) WHERE id = ?";
            let parameters = (saved_key, ALL_ADDRESSEES.0, key.0, id);
            return database.execute_cached(sql, parameters).map(drop);
        }
        tracing::warn!(%key, %error, "the home refused a message");
        let (status, result) = match error.code {
            ErrorCode::StaleIncarnation | ErrorCode::KeyTooOld => {
                (SentStatus::Unknown, Ok(Saved { key, status: MessageStatus::Unknown }))
            }
            code if is_definite_refusal(code) => {
                (qualify_failure(database, key, SentStatus::Refused(code))?, Err(error))
            }
            _ => (SentStatus::Unknown, Err(error)),
        };
        self.report_failure(recipient, key, Some(id as u64), status)?;
        self.finish_row(id, key, result, status)
    }

    fn repeat_job(&self, recipient: AccountId, job: Job) -> Result<()> {
        match job {
            Job::Notice(notice) => table::queue_notice(self.database, recipient, notice),
            Job::Resend { original, device } => {
                let repairs = Repairs { database: self.database, own: self.own, now: self.now };
                let requester = Peer { account: recipient, device };
                repairs.replace_resend(requester, original)
            }
            Job::Copies(copies) => queue_copies(self.database, recipient, copies).map(drop),
            Job::Group(..) => table::queue_job(self.database, recipient, &job, &[]).map(drop),
        }
    }

    fn report_failure(
        &self,
        recipient: AccountId,
        key: MessageKey,
        outbox_id: Option<u64>,
        status: SentStatus,
    ) -> Result<()> {
        let notice = Notice::Undelivered { recipient, key, outbox_id, status };
        table::queue_notice(self.database, self.own.account, notice)
    }

    fn finish_row(
        &mut self,
        id: RowId,
        key: MessageKey,
        result: SubmitResult,
        status: SentStatus,
    ) -> Result<()> {
        table::store_result(self.database, id, &result, self.now)?;
        if status != SentStatus::Pending {
            raise_status(self.database, key, status)?;
        }
        self.changed_keys.insert(key, true);
        self.finished.push((id, result.map_err(Error::from)));
        Ok(())
    }
}

/// Returns whether `code` proves that no earlier submit of the same envelope was saved.
fn is_definite_refusal(code: ErrorCode) -> bool {
    matches!(
        code,
        ErrorCode::AccountClosed
            | ErrorCode::AccountSuspended
            | ErrorCode::InvalidRequest
            | ErrorCode::InvalidSignature
            | ErrorCode::KeyConflict
            | ErrorCode::KeyInFuture
            | ErrorCode::KeyOutOfOrder
            | ErrorCode::TooLarge
    )
}
