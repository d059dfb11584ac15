//! The authorization and dispatch of a device's request.

use vireo_protocol::{
    AccountId, AccountInfo, AccountRequest, AccountResponse, ApiError, DeviceId, DeviceList,
    ErrorCode, Signed,
};
use vireo_state::ReadError;

use super::{Account, Presence, create_moving_error, create_unauthorized_error};
use crate::lookup::Purpose;
use crate::partition::Step;
use crate::{RequestId, Result};

/// Why a device's request failed. A handler refuses before its first write.
pub(crate) enum RequestError {
    Refused(ApiError),
    Damaged(ReadError),
}

impl From<ApiError> for RequestError {
    fn from(error: ApiError) -> Self {
        Self::Refused(error)
    }
}

impl From<ReadError> for RequestError {
    fn from(error: ReadError) -> Self {
        Self::Damaged(error)
    }
}

pub(crate) type RequestResult = Result<AccountResponse, RequestError>;

impl Step<'_> {
    pub fn handle_request(
        &mut self,
        request_id: RequestId,
        account: AccountId,
        device: DeviceId,
        request: AccountRequest,
    ) -> Result {
        if let AccountRequest::ReadTimeline(read) = request
            && read.archived
        {
            let result = self.read_archive(account, device, read);
            return self.send_result(request_id, result);
        }
        self.serve_account(request_id, account, |step, account| {
            let devices = step.read_devices(account.storage)?;
            // The account key signs the device list, so it may also read and replace it.
            let is_account_key = device.0 == account.id().0
                && matches!(request, AccountRequest::GetAccount | AccountRequest::SetDevices(_));
            if !devices.is_active(device) && !is_account_key {
                return Err(create_unauthorized_error(account.id(), device).into());
            }
            match request {
                AccountRequest::Submit(submit) => step.submit_message(account, device, submit),
                AccountRequest::GetStatus(key) => {
                    step.get_message_status(account, key).map(AccountResponse::Status)
                }
                AccountRequest::ReadTimeline(read) => step.read_timeline(account, read),
                AccountRequest::Acknowledge(cursor) => {
                    step.acknowledge_entries(account, device, cursor)
                }
                AccountRequest::GetAccount => step.describe_account(account, device, devices),
                AccountRequest::SetDevices(new_devices) => {
                    step.set_devices(account, &devices, &new_devices)
                }
                AccountRequest::AddPrekeys(upload) => step.add_prekeys(account, device, upload),
                AccountRequest::SetStandbyRoutes(routes) => {
                    step.set_standby_routes(account, routes)
                }
                AccountRequest::SetBlocked { sender, blocked } => {
                    step.set_blocked(account, sender, blocked)
                }
                AccountRequest::SetPushSubscription(subscription) => {
                    step.set_push_subscription(account, device, subscription)
                }
                AccountRequest::CloseAccount => step.close_account(account),
            }
        })
    }

    /// Replies with the result of `handler` if the account is active, and otherwise with the cause.
    pub(super) fn serve_account(
        &mut self,
        request_id: RequestId,
        account: AccountId,
        handler: impl FnOnce(&mut Self, &mut Account) -> RequestResult,
    ) -> Result {
        let result = match self.get_presence(account)? {
            Presence::Active(mut account) => handler(self, &mut account),
            Presence::Moving => Err(create_moving_error().into()),
            Presence::Moved(route) => Err(ApiError::new_moved(*route).into()),
            Presence::Unknown => {
                return self.start_lookup(account, Purpose::RedirectDevice(request_id));
            }
            Presence::LeaseMissing => Err(ApiError::new(
                ErrorCode::Unavailable,
                "the relay has no lease from the directory",
            )
            .into()),
        };
        self.send_result(request_id, result)
    }

    fn send_result(&mut self, request_id: RequestId, result: RequestResult) -> Result {
        let result = match result {
            Ok(response) => Ok(response),
            Err(RequestError::Refused(error)) => Err(error),
            Err(RequestError::Damaged(error)) => return Err(error),
        };
        self.send_reply(request_id, result);
        Ok(())
    }

    fn describe_account(
        &mut self,
        account: &Account,
        device: DeviceId,
        devices: Signed<DeviceList>,
    ) -> RequestResult {
        let prekeys = self.read_or_default(&account.storage.prekeys_key(device))?;
        Ok(AccountResponse::Account(Box::new(AccountInfo {
            route: account.route,
            devices,
            last_position: account.header.last_position,
            acknowledged_position: self.update_cursor(account.storage, device, 0)?,
            pending_message_count: account.header.outbox_count,
            timeline_bytes: account.header.timeline_bytes,
            prekey_count: prekeys.one_time_keys.len() as u32,
            has_fallback_prekey: prekeys.fallback_key.is_some(),
            standby_homes: self
                .read_standby_routes(account)?
                .iter()
                .map(|route| route.home)
                .collect(),
            closed: account.header.is_closed,
        })))
    }
}
