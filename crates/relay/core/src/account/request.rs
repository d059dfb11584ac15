//! The authorization and dispatch of a device's request.

use vireo_protocol::{
    AccountId, AccountInfo, AccountRequest, AccountResponse, ApiError, DeviceId, Digest, ErrorCode,
};
use vireo_state::ReadError;

use super::{AccountTransaction, HostingState, create_moving_error, create_unauthorized_error};
use crate::lookup::Purpose;
use crate::placement::Transfers;
use crate::sender::{SavedMessage, Scheduler};
use crate::transaction::Transaction;
use crate::{RequestId, Result};

/// Why a device's request failed. A handler refuses before its first write.
pub(crate) enum RequestError {
    Refused(ApiError),
    Read(ReadError),
}

impl From<ApiError> for RequestError {
    fn from(error: ApiError) -> Self {
        Self::Refused(error)
    }
}

impl From<ReadError> for RequestError {
    fn from(error: ReadError) -> Self {
        Self::Read(error)
    }
}

/// Returns a failed read as the outer error, and a refusal as the inner one.
pub(crate) fn separate_refusal<T>(result: Result<T, RequestError>) -> Result<Result<T, ApiError>> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(RequestError::Refused(error)) => Ok(Err(error)),
        Err(RequestError::Read(error)) => Err(error),
    }
}

pub(crate) type RequestResult = Result<AccountResponse, RequestError>;

pub(crate) fn handle_request(
    transaction: &mut Transaction<'_>,
    scheduler: &mut Scheduler,
    transfers: &Transfers,
    request_id: RequestId,
    (account, device): (AccountId, DeviceId),
    request: &AccountRequest,
    message_digest: Option<Digest>,
) -> Result {
    if let AccountRequest::ReadTimeline(read) = *request
        && read.archived
    {
        let result = transaction.read_archive(account, device, read);
        return send_result(transaction, request_id, result);
    }
    let execute_request = |account: &mut AccountTransaction<'_>,
                           scheduler: &mut Scheduler,
                           saved_message: &mut Option<SavedMessage>|
     -> RequestResult {
        account.authorize_request(device, request)?;
        match *request {
            AccountRequest::Submit(ref submit) => {
                let status;
                (status, *saved_message) =
                    account.submit_message(device, submit, message_digest)?;
                Ok(AccountResponse::Saved(status))
            }
            AccountRequest::SubmitMany(ref submit) => {
                scheduler.submit_copies(account, device, submit)
            }
            AccountRequest::GetStatus(key) => {
                account.get_message_status(key).map(AccountResponse::Status)
            }
            AccountRequest::GetStatuses { first_key, key_count } => {
                let mut statuses = Vec::new();
                for key in (0..key_count.into()).map(|index| first_key.add_offset(index)) {
                    let result = separate_refusal(account.get_message_status(key))?;
                    statuses.push(result.map_err(|error| error.code));
                }
                Ok(AccountResponse::Statuses(statuses))
            }
            AccountRequest::HideHistory => account.hide_history(),
            AccountRequest::GetHighestKey => {
                Ok(AccountResponse::HighestKey(account.header.highest_key))
            }
            AccountRequest::ReadTimeline(read) => account.read_timeline(device, read),
            AccountRequest::Acknowledge(cursor) => account.acknowledge_entries(device, cursor),
            AccountRequest::GetAccount => account.describe_account(device),
            AccountRequest::SetDevices(ref new_devices) => {
                let devices = account.transaction.read_devices(account.storage)?;
                account.set_devices(&devices, new_devices)
            }
            AccountRequest::AddPrekeys(ref upload) => account.add_prekeys(device, upload),
            AccountRequest::SetStandbyRoutes(ref routes) => {
                account.set_standby_routes(routes.clone())
            }
            AccountRequest::SetStandbyPolicy(ref policy) => account.set_standby_policy(policy),
            AccountRequest::GetStandbyPolicy => {
                Ok(AccountResponse::StandbyPolicy(account.read_standby_policy()?))
            }
            AccountRequest::SetBlocked { sender, blocked } => account.set_blocked(sender, blocked),
            AccountRequest::RepeatBlocked { sender, blocked } => {
                account.repeat_blocked(sender, blocked)
            }
            AccountRequest::GetBlockChanges => {
                Ok(AccountResponse::BlockChanges(account.read_block_changes()?))
            }
            AccountRequest::SetPushSubscription(ref subscription) => {
                account.set_push_subscription(device, subscription.clone())
            }
            AccountRequest::GetSettings(query) => account.read_settings(query),
            AccountRequest::CloseAccount => account.close_account(),
            AccountRequest::StoreClosure(ref closure) => account.store_closure(closure),
            AccountRequest::Attachment(ref request) => {
                account.handle_attachment_request(request, transfers.is_exporting(account.storage))
            }
        }
    };
    open_active_account(transaction, request_id, account, |account| {
        let mut saved_message = None;
        let result = execute_request(account, scheduler, &mut saved_message);
        send_result(&mut account.transaction, request_id, result)?;
        // This may resolve the message, which the device must learn after the reply.
        if let Some(message) = saved_message {
            scheduler.finish_submit(account, message);
        }
        Ok(())
    })
}

/// Replies with the result of `handler` if the account is active, and otherwise with the cause.
pub(super) fn serve_account(
    transaction: &mut Transaction<'_>,
    request_id: RequestId,
    account: AccountId,
    handler: impl FnOnce(&mut AccountTransaction<'_>) -> RequestResult,
) -> Result {
    open_active_account(transaction, request_id, account, |account| {
        let result = handler(account);
        send_result(&mut account.transaction, request_id, result)
    })
}

/// Runs `handler` if the account is active, and otherwise replies with the cause.
fn open_active_account(
    transaction: &mut Transaction<'_>,
    request_id: RequestId,
    account: AccountId,
    handler: impl FnOnce(&mut AccountTransaction<'_>) -> Result,
) -> Result {
    let result = match transaction.get_hosting_state(account)? {
        HostingState::Active(hosting) => return transaction.with_account(hosting, handler),
        HostingState::Moving => Err(create_moving_error().into()),
        HostingState::Moved(route) => Err(ApiError::new_moved(*route).into()),
        HostingState::Unknown => {
            transaction.start_lookup(account, Purpose::RedirectDevice(request_id));
            return Ok(());
        }
        HostingState::LeaseMissing => {
            Err(ApiError::new(ErrorCode::Unavailable, "the relay has no lease from the directory")
                .into())
        }
    };
    send_result(transaction, request_id, result)
}

fn send_result(
    transaction: &mut Transaction<'_>,
    request_id: RequestId,
    result: RequestResult,
) -> Result {
    transaction.send_reply(request_id, separate_refusal(result)?);
    Ok(())
}

impl AccountTransaction<'_> {
    /// Returns the id with which the account key logs in.
    pub(super) fn to_key_id(&self) -> DeviceId {
        DeviceId(self.id().0)
    }

    fn authorize_request(
        &mut self,
        device: DeviceId,
        request: &AccountRequest,
    ) -> Result<(), RequestError> {
        if self.header.is_erased() {
            return Err(self.create_erased_error().into());
        }
        let is_account_key = device == self.to_key_id();
        match request {
            AccountRequest::GetAccount
            | AccountRequest::GetHighestKey
            | AccountRequest::GetSettings(_)
            | AccountRequest::GetBlockChanges
            | AccountRequest::GetStandbyPolicy
            | AccountRequest::SetDevices(_)
            | AccountRequest::CloseAccount
                if is_account_key =>
            {
                Ok(())
            }
            _ if !self.read_active_devices()?.contains(&device) => {
                Err(create_unauthorized_error(self.id(), device).into())
            }
            AccountRequest::CloseAccount => {
                let detail =
                    format!("closing an account needs a login with the account key; got {device}");
                Err(ApiError::new(ErrorCode::Unauthorized, detail).into())
            }
            _ => Ok(()),
        }
    }

    fn describe_account(&mut self, device: DeviceId) -> RequestResult {
        let devices = self.transaction.read_devices(self.storage)?;
        let prekeys = self.transaction.read_or_default(&self.storage.prekeys_key(device))?;
        Ok(AccountResponse::Account(Box::new(AccountInfo {
            route: self.route,
            devices,
            last_position: self.header.last_position,
            acknowledged_position: self.record_activity(device)?,
            pending_message_count: self.header.outbox_count,
            timeline_bytes: self.header.timeline_bytes,
            prekey_count: prekeys.one_time_keys.len() as u32,
            has_fallback_prekey: prekeys.fallback_key.is_some(),
            standby_homes: self.read_standby_routes()?.iter().map(|route| route.home).collect(),
            closed: self.header.is_closed,
        })))
    }
}
