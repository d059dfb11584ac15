//! The rules that save a message, and its status.

use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{
    AccountId, AccountResponse, ApiError, Blob, DeviceId, Digest, Envelope, ErrorCode, Message,
    MessageKey, MessageStatus, Submit, SubmitMany, Tag,
};

use super::outbox::{Outbox, OutboxMessage};
use super::scheduler::Scheduler;
use super::unsent::UnsentMessage;
use crate::account::{
    AccountTransaction, RequestError, RequestResult, create_closed_error, create_disk_full_error,
    separate_refusal,
};
use crate::store::{
    BodyReference, KeyRecord, OutboxExtension, OutboxId, OutboxRow, OutgoingFlow, parse_field,
};
use crate::transaction::Transaction;
use crate::{Result, Rule, TrafficClass};

impl Scheduler {
    /// Schedules the message of [`AccountTransaction::submit_message`], transmits it if it is next, and
    /// stores its flow. It follows the handler's last read.
    pub fn finish_submit(&mut self, account: &mut AccountTransaction<'_>, saved: SavedMessage) {
        let saved_flow = saved.flow.clone();
        let mut outbox = Outbox { account, id: saved.id, flow: saved_flow.clone() };
        self.schedule_message(saved);
        self.serve_if_next(&mut outbox);
        // A turn that changes the flow also stores it.
        if outbox.flow == saved_flow {
            outbox.account.transaction.write_row(&outbox.id.flow_key(), &saved_flow);
        }
    }

    /// Applies the rules to each copy in turn, and stores the body once for those that are saved.
    pub fn submit_copies(
        &mut self,
        account: &mut AccountTransaction<'_>,
        device: DeviceId,
        request: &SubmitMany,
    ) -> RequestResult {
        request.validate()?;
        check_sender((request.sender, request.device), (account.id(), device))?;
        let mut results = Vec::with_capacity(request.copies.len());
        let mut saved_copies = Vec::with_capacity(request.copies.len());
        let mut body_key = None;
        for ((submit, digest), copy) in
            request.to_submits_with_digests().into_iter().zip(&request.copies)
        {
            let key = body_key.unwrap_or(submit.envelope.message.key);
            let body = BodyReference { key, byte_count: request.body.byte_count() as u32 };
            let result = account.apply_submit(&submit, digest, Some((body, &copy.part)));
            results.push(separate_refusal(result)?.map(|(status, saved)| {
                if let Some(saved) = saved {
                    account.transaction.write_row(&saved.id.flow_key(), &saved.flow);
                    body_key = Some(key);
                    saved_copies.push(saved);
                }
                status
            }));
        }
        if let Some(key) = body_key {
            account.insert_shared_body(key, &request.body, saved_copies.len() as u32);
        }
        saved_copies.into_iter().for_each(|saved| self.schedule_message(saved));
        Ok(AccountResponse::SavedMany(results))
    }

    /// Changes volatile state, so it follows the handler's last read.
    fn schedule_message(&mut self, saved: SavedMessage) {
        let SavedMessage { id, flow, message } = saved;
        let (peer, pending_count) = (flow.peer(), flow.pending_count);
        self.load_flow(id, peer, TrafficClass::Live, pending_count == 1);
        self.change_unsent(id, |unsent, in_flight_count| {
            unsent.record_submit(message, pending_count, in_flight_count)
        });
    }
}

/// A message that rule 8 has saved, with the state of its flow afterwards, which the caller stores.
#[must_use]
pub(crate) struct SavedMessage {
    id: OutboxId,
    flow: OutgoingFlow,
    message: UnsentMessage,
}

/// A copy's shared body, and its own part of the ciphertext.
type CopyContent<'c> = (BodyReference, &'c Blob);

impl AccountTransaction<'_> {
    /// `digest` is that of the message, if it is known. Pass a saved one to [`Scheduler::finish_submit`].
    pub fn submit_message(
        &mut self,
        device: DeviceId,
        submit: &Submit,
        digest: Option<Digest>,
    ) -> Result<(MessageStatus, Option<SavedMessage>), RequestError> {
        submit.envelope.validate()?;
        let message = &submit.envelope.message;
        check_sender((message.flow.sender, message.flow.device), (self.id(), device))?;
        debug_assert!(digest.is_none_or(|digest| digest == message.compute_digest()));
        self.apply_submit(submit, digest.unwrap_or_else(|| message.compute_digest()), None)
    }

    /// Applies the first matching rule of Submit. The numbers are those of `docs/protocol.md`.
    fn apply_submit(
        &mut self,
        submit: &Submit,
        digest: Digest,
        copy: Option<CopyContent<'_>>,
    ) -> Result<(MessageStatus, Option<SavedMessage>), RequestError> {
        let tag = submit.get_recipient_tag();
        let (&Submit { ref envelope, after, incarnation, .. }, account) = (submit, self);
        let (key, digest) = (envelope.message.key, parse_field(&digest.0, 0)?);

        // 1. An earlier incarnation may have saved and resolved the key, and its records are lost.
        if incarnation != account.route.incarnation {
            return account.refuse_submit(key, Refusal::StaleIncarnation(incarnation));
        }
        // 2.
        if let Some(record) = account.find_key_record(key)? {
            if record.digest != digest {
                return account.refuse_submit(key, Refusal::Conflict);
            }
            account.transaction.record_rule(Rule::SubmitRepeated);
            return Ok((account.derive_status(key, record), None));
        }
        // 3. A submit that can never be saved is no retry: a device uses it to query `last_key`.
        let may_be_retry = after != Some(MessageKey::MAX);
        if key <= account.header.key_floor || (may_be_retry && account.may_be_retired(key)?) {
            return account.refuse_submit(key, Refusal::TooOld);
        }
        // 4.
        if account.transaction.is_in_future(key) {
            return account.refuse_submit(key, Refusal::InFuture);
        }
        // 5.
        let mut outbox = Outbox::open(account, envelope.message.flow)?;
        let last_key = outbox.flow.last_key;
        if key <= last_key {
            let refusal = match may_be_retry && key <= outbox.account.read_recovery_bound()? {
                true => Refusal::BeforeRecovery { last_key },
                false => Refusal::OutOfOrder { last_key },
            };
            return outbox.account.refuse_submit(key, refusal);
        }
        // 6.
        let account = &mut *outbox.account;
        if let Some(after) = after
            && after != last_key
            && after > account.header.key_floor
            && account.find_key_record(after)?.is_none()
        {
            return account.refuse_submit(key, Refusal::AfterNotSaved(after));
        }
        // 7.
        if let Some(refusal) = account.check_capacity(&envelope.message)? {
            return account.refuse_submit(key, refusal);
        }
        if envelope.message.flow.recipient != account.id() {
            account.admit_messages(1, u32::from(last_key == MessageKey::MIN))?;
        }
        // 8.
        let envelope = outbox.save_message(envelope.clone(), tag, digest, copy)?;
        outbox.account.transaction.record_rule(Rule::SubmitSaved);
        let message = UnsentMessage { envelope, digest: Some(digest) };
        Ok((
            MessageStatus::Pending,
            Some(SavedMessage { id: outbox.id, flow: outbox.flow, message }),
        ))
    }
}

impl Outbox<'_, '_> {
    fn save_message(
        &mut self,
        envelope: Envelope,
        tag: Option<Tag>,
        digest: [u8; 12],
        copy: Option<CopyContent<'_>>,
    ) -> Result<OutboxMessage> {
        let (id, key, byte_count) = (self.id, envelope.message.key, envelope.byte_count());
        let extensions = tag.map(OutboxExtension::Tag).into_iter().collect();
        let mut row = OutboxRow { stored_envelope: envelope, extensions };
        let whole_ciphertext = copy.map(|(body, part)| {
            row.extensions.0.push(OutboxExtension::SharedBody(body));
            std::mem::replace(&mut row.stored_envelope.message.ciphertext, part.clone())
        });
        if self.flow.pending_count == 0 {
            self.adopt_cached_route();
            self.account.transaction.insert_row(&id.queue_key(self.flow.peer()), &id.flow.sender);
        }
        self.flow.last_key = key;
        self.flow.pending_count += 1;

        let AccountTransaction { transaction, header, .. } = self.account;
        let record = KeyRecord { digest, status: MessageStatus::Pending, retain_until: None };
        transaction.insert_row(&id.storage.key_record_key(key), &record);
        transaction.insert_row(&id.outbox_key(key), &row);
        transaction.adjust_counters(id.flow.sender, 0, 1)?;
        header.highest_key = header.highest_key.max(key);
        header.outbox_count += 1;
        header.outbox_bytes += byte_count as u64;

        let deadline = key.deadline(transaction.config.delivery_window);
        self.schedule_expiry(key);
        self.account.schedule_collection(deadline);
        let mut envelope = row.stored_envelope;
        envelope.message.ciphertext = whole_ciphertext.unwrap_or(envelope.message.ciphertext);
        Ok(OutboxMessage { envelope, tag, body_key: copy.map(|(body, _)| body.key) })
    }
}

/// Why a submit is not saved.
enum Refusal {
    StaleIncarnation(u64),
    Conflict,
    TooOld,
    InFuture,
    OutOfOrder { last_key: MessageKey },
    BeforeRecovery { last_key: MessageKey },
    AfterNotSaved(MessageKey),
    AccountClosed,
    ClockUntrusted,
    DiskFull,
    OutboxFull,
    TimelineFull,
}

impl AccountTransaction<'_> {
    pub fn get_message_status(&mut self, key: MessageKey) -> Result<MessageStatus, RequestError> {
        match self.find_key_record(key)? {
            Some(record) => Ok(self.derive_status(key, record)),
            None if key <= self.header.key_floor => Err(create_too_old_error(key).into()),
            None if self.may_be_retired(key)? => Err(create_too_old_error(key).into()),
            // The key may have been saved by an earlier incarnation.
            None if self.route.incarnation > 1 => Ok(MessageStatus::Unknown),
            None => Err(ApiError::new(
                ErrorCode::NotFound,
                format!("message key {key} has not been saved"),
            )
            .into()),
        }
    }

    fn find_key_record(&mut self, key: MessageKey) -> Result<Option<KeyRecord>> {
        if key > self.header.highest_key {
            Ok(None)
        } else {
            self.transaction.read_row(&self.storage.key_record_key(key))
        }
    }

    fn derive_status(&self, key: MessageKey, record: KeyRecord) -> MessageStatus {
        if !record.status.is_resolved() && self.transaction.is_overdue(key) {
            MessageStatus::Overdue
        } else {
            record.status
        }
    }

    fn check_capacity(&mut self, message: &Message) -> Result<Option<Refusal>> {
        let Transaction { config, runtime, .. } = self.transaction;
        let max_total_bytes = config.max_timeline_bytes.saturating_add(config.max_outbox_bytes);
        // The devices of a closed account still report the messages that they cannot read.
        Ok(if self.header.is_closed && !message.is_notice() {
            Some(Refusal::AccountClosed)
        } else if !runtime.is_clock_trusted {
            Some(Refusal::ClockUntrusted)
        } else if !runtime.has_disk_space {
            Some(Refusal::DiskFull)
        } else if self.header.outbox_bytes >= config.max_outbox_bytes {
            Some(Refusal::OutboxFull)
        } else if self.header.timeline_bytes >= max_total_bytes {
            // Expiry reports are appended even to a full timeline, so only this bounds them.
            self.reclaim_timeline_quota()?;
            (self.header.timeline_bytes >= max_total_bytes).then_some(Refusal::TimelineFull)
        } else {
            None
        })
    }

    fn refuse_submit<T>(&mut self, key: MessageKey, refusal: Refusal) -> Result<T, RequestError> {
        let create_retryable_error =
            |code, detail: &str| ApiError::new(code, detail).with_retry_after_ms(1000);
        let (rule, error) = match refusal {
            Refusal::StaleIncarnation(incarnation) => {
                let detail = format!(
                    "the submit names incarnation {incarnation}; the account's is {}",
                    self.route.incarnation
                );
                (Rule::SubmitStaleIncarnation, ApiError::new(ErrorCode::StaleIncarnation, detail))
            }
            Refusal::Conflict => {
                let detail = format!("message key {key} was saved with different content");
                (Rule::SubmitConflict, ApiError::new(ErrorCode::KeyConflict, detail))
            }
            Refusal::TooOld => (Rule::SubmitTooOld, create_too_old_error(key)),
            Refusal::InFuture => {
                let detail = format!(
                    "message key {key} is {} s ahead of the relay's clock; the maximum is {} s",
                    key.timestamp().duration_since(self.transaction.runtime.now).as_secs(),
                    MAX_CLOCK_SKEW.as_secs()
                );
                (Rule::SubmitInFuture, ApiError::new(ErrorCode::KeyInFuture, detail))
            }
            Refusal::OutOfOrder { last_key } => {
                let detail =
                    format!("message key {key} is not above the flow's last key {last_key}");
                (Rule::SubmitOutOfOrder, ApiError::new(ErrorCode::KeyOutOfOrder, detail))
            }
            Refusal::BeforeRecovery { last_key } => {
                let detail = format!(
                    "message key {key} is not above the flow's last key {last_key}, and may have \
                     been delivered before the account's recovery; its outcome is no longer known"
                );
                (Rule::SubmitTooOld, ApiError::new(ErrorCode::KeyTooOld, detail))
            }
            Refusal::AfterNotSaved(after) => {
                let detail =
                    format!("message key {after}, which `after` names, has not been saved");
                (Rule::SubmitAfterNotSaved, ApiError::new(ErrorCode::AfterNotSaved, detail))
            }
            Refusal::AccountClosed => (Rule::SubmitAccountClosed, create_closed_error(self.id())),
            Refusal::ClockUntrusted => {
                let detail = "the relay's clock is over 5 minutes from the directory's";
                (Rule::SubmitSuspended, create_retryable_error(ErrorCode::Unavailable, detail))
            }
            Refusal::DiskFull => (Rule::SubmitSuspended, create_disk_full_error()),
            Refusal::OutboxFull => {
                let detail = format!(
                    "the outbox holds {} bytes of unresolved messages; the maximum is {}",
                    self.header.outbox_bytes, self.transaction.config.max_outbox_bytes
                );
                (Rule::SubmitOverQuota, create_retryable_error(ErrorCode::QuotaExceeded, &detail))
            }
            Refusal::TimelineFull => {
                let detail =
                    "the timeline is full of unacknowledged entries; read and acknowledge them";
                (Rule::SubmitOverQuota, create_retryable_error(ErrorCode::QuotaExceeded, detail))
            }
        };
        self.transaction.record_rule(rule);
        Err(error.into())
    }
}

fn check_sender(
    (sender, signer): (AccountId, DeviceId),
    (account, device): (AccountId, DeviceId),
) -> Result<(), ApiError> {
    if (sender, signer) != (account, device) {
        let detail =
            format!("the envelope is from {signer} of {sender}; expected {device} of {account}");
        return Err(ApiError::new(ErrorCode::Unauthorized, detail));
    }
    Ok(())
}

fn create_too_old_error(key: MessageKey) -> ApiError {
    ApiError::new(
        ErrorCode::KeyTooOld,
        format!("message key {key} is past its delivery window; its outcome is no longer known"),
    )
}
