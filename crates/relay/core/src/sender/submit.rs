//! The rules that save a message, and its status.

use std::time::Duration;

use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{
    AccountResponse, ApiError, DeviceId, ErrorCode, MessageKey, MessageStatus, Submit,
};

use crate::account::{
    Account, RequestError, RequestResult, check_not_closed, create_disk_full_error,
};
use crate::partition::Step;
use crate::store::{KeyRecord, OutboxId, OutgoingFlow, parse_field};
use crate::timer::TimerKind;
use crate::{Result, Rule, TrafficClass};

impl Step<'_> {
    pub fn submit_message(
        &mut self,
        account: &mut Account,
        device: DeviceId,
        submit: Submit,
    ) -> RequestResult {
        validate_submit(account, device, &submit)?;
        let Submit { envelope, after, .. } = submit;
        let key = envelope.message.key;
        let digest = parse_field(&envelope.message.compute_digest().0, 0)?;
        if let Some(record) = self.find_key_record(account, key)? {
            if record.digest != digest {
                let detail = format!("message key {key} was saved with different content");
                return self.refuse_submit(
                    Rule::SubmitConflict,
                    ApiError::new(ErrorCode::KeyConflict, detail),
                );
            }
            self.host.record_rule(Rule::SubmitRepeated);
            return Ok(AccountResponse::Saved(self.derive_status(key, record)));
        }
        let id = OutboxId { storage: account.storage, flow: envelope.message.flow };
        let mut flow = self.read_or_default(&id.flow_key())?;
        self.check_key_order(account, &flow, key, after)?;
        self.check_capacity(account)?;
        self.adjust_counters(account.id(), 0, 1)?;

        let record = KeyRecord { digest, status: MessageStatus::Pending, retain_until: None };
        self.insert_row(&account.storage.key_record_key(key), &record);
        self.insert_row(&id.outbox_key(key), &envelope);
        if flow.pending_count == 0 {
            self.adopt_cached_route(&mut flow, id.flow.recipient);
            self.insert_row(&id.queue_key(flow.peer()), &account.id());
        }
        self.memory.scheduler.record_earlier_key(id, flow.last_key);
        flow.last_key = key;
        flow.pending_count += 1;
        self.write_row(&id.flow_key(), &flow);

        account.header.highest_key = account.header.highest_key.max(key);
        account.header.outbox_count += 1;
        account.header.outbox_bytes += envelope.byte_count() as u64;
        let deadline = key.deadline(self.config.delivery_window);
        self.arm_timer(account, TimerKind::Expiry, deadline);
        self.arm_timer(account, TimerKind::Collect, deadline);
        self.save_header(account);

        self.memory.scheduler.load_flow(
            id,
            flow.peer(),
            TrafficClass::Live,
            flow.pending_count == 1,
        );
        self.host.record_rule(Rule::SubmitSaved);
        Ok(AccountResponse::Saved(MessageStatus::Pending))
    }

    pub fn get_message_status(
        &mut self,
        account: &Account,
        key: MessageKey,
    ) -> Result<MessageStatus, RequestError> {
        match self.find_key_record(account, key)? {
            Some(record) => Ok(self.derive_status(key, record)),
            None if key <= account.header.key_floor => Err(create_too_old_error(key).into()),
            // The key may have been saved by an earlier incarnation.
            None if account.route.incarnation > 1 => Ok(MessageStatus::Unknown),
            None => Err(ApiError::new(
                ErrorCode::NotFound,
                format!("message key {key} has not been saved"),
            )
            .into()),
        }
    }

    fn check_key_order(
        &mut self,
        account: &Account,
        flow: &OutgoingFlow,
        key: MessageKey,
        after: Option<MessageKey>,
    ) -> Result<(), RequestError> {
        if key <= account.header.key_floor {
            return self.refuse_submit(Rule::SubmitTooOld, create_too_old_error(key));
        }
        if self.is_in_future(key) {
            let lead_seconds = key.timestamp().duration_since(self.runtime.now).as_secs();
            let detail = format!(
                "message key {key} is {lead_seconds} s ahead of the relay's clock; the maximum is {} s",
                MAX_CLOCK_SKEW.as_secs()
            );
            return self.refuse_submit(
                Rule::SubmitInFuture,
                ApiError::new(ErrorCode::KeyInFuture, detail),
            );
        }
        if key <= flow.last_key {
            let detail =
                format!("message key {key} is not above the flow's last key {}", flow.last_key);
            return self.refuse_submit(
                Rule::SubmitOutOfOrder,
                ApiError::new(ErrorCode::KeyOutOfOrder, detail),
            );
        }
        if let Some(after) = after
            && after != flow.last_key
            && after > account.header.key_floor
            && self.find_key_record(account, after)?.is_none()
        {
            let detail = format!("message key {after}, which `after` names, has not been saved");
            return self.refuse_submit(
                Rule::SubmitAfterNotSaved,
                ApiError::new(ErrorCode::AfterNotSaved, detail),
            );
        }
        Ok(())
    }

    fn check_capacity(&mut self, account: &mut Account) -> Result<(), RequestError> {
        check_not_closed(account)?;
        if !self.runtime.is_clock_trusted {
            let detail = "the relay's clock is over 5 minutes from the directory's";
            let error = ApiError::new(ErrorCode::Unavailable, detail).with_retry_after_ms(1000);
            return self.refuse_submit(Rule::SubmitSuspended, error);
        }
        if !self.runtime.has_disk_space {
            return self.refuse_submit(Rule::SubmitSuspended, create_disk_full_error());
        }
        if account.header.outbox_bytes >= self.config.max_outbox_bytes {
            let detail = format!(
                "the outbox holds {} bytes of unresolved messages; the maximum is {}",
                account.header.outbox_bytes, self.config.max_outbox_bytes
            );
            let error = ApiError::new(ErrorCode::QuotaExceeded, detail).with_retry_after_ms(1000);
            return self.refuse_submit(Rule::SubmitOverQuota, error);
        }
        // Expiry reports are appended even to a full timeline, so only this bounds them.
        if account.header.timeline_bytes
            >= self.config.max_timeline_bytes.saturating_add(self.config.max_outbox_bytes)
        {
            self.schedule_trim(account, Duration::ZERO)?;
            let detail =
                "the timeline is full of unacknowledged entries; read and acknowledge them";
            let error = ApiError::new(ErrorCode::QuotaExceeded, detail).with_retry_after_ms(1000);
            return self.refuse_submit(Rule::SubmitOverQuota, error);
        }
        Ok(())
    }

    fn refuse_submit<T>(&mut self, rule: Rule, error: ApiError) -> Result<T, RequestError> {
        self.host.record_rule(rule);
        Err(error.into())
    }

    fn find_key_record(&mut self, account: &Account, key: MessageKey) -> Result<Option<KeyRecord>> {
        if key > account.header.highest_key {
            Ok(None)
        } else {
            self.read_row(&account.storage.key_record_key(key))
        }
    }

    fn derive_status(&self, key: MessageKey, record: KeyRecord) -> MessageStatus {
        if !record.status.is_resolved() && self.is_overdue(key) {
            MessageStatus::Overdue
        } else {
            record.status
        }
    }
}

fn validate_submit(account: &Account, device: DeviceId, submit: &Submit) -> Result<(), ApiError> {
    submit.envelope.validate()?;
    let flow = submit.envelope.message.flow;
    if (flow.sender, flow.device) != (account.id(), device) {
        let detail = format!(
            "the envelope is from {} of {}; expected {device} of {}",
            flow.device,
            flow.sender,
            account.id()
        );
        return Err(ApiError::new(ErrorCode::Unauthorized, detail));
    }
    // An earlier incarnation may have saved and resolved the key, and its records are lost.
    if submit.incarnation != account.route.incarnation {
        let detail = format!(
            "the submit names incarnation {}; the account's is {}",
            submit.incarnation, account.route.incarnation
        );
        return Err(ApiError::new(ErrorCode::StaleIncarnation, detail));
    }
    Ok(())
}

fn create_too_old_error(key: MessageKey) -> ApiError {
    ApiError::new(
        ErrorCode::KeyTooOld,
        format!("message key {key} is past its delivery window; its outcome is no longer known"),
    )
}
