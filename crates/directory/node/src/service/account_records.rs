//! Stores and returns the records that an account signs for its own recovery.

use vireo_directory_core::{Caller, read_closure, read_device_list, read_settings};
use vireo_protocol::directory::*;
use vireo_protocol::{AccountClosure, ApiError, DeviceList, Signed, Verify};
use vireo_storage::Urgency;

use super::{Service, convert_request_error};

impl Service {
    pub(super) async fn record_closure(
        &self,
        _: Caller,
        RecordClosure(closure): RecordClosure,
    ) -> Result<(), ApiError> {
        let closure = closure
            .verify(self.key.to_id())
            .map_err(|error| convert_request_error(error.into()))?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.record_closure(closure)
        })
        .await
    }

    pub(super) async fn read_closure(
        &self,
        _: Caller,
        ReadClosure(account): ReadClosure,
    ) -> Result<Option<Signed<AccountClosure>>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        read_closure(&mut reader, account).map_err(convert_request_error)
    }

    pub(super) async fn record_device_list(
        &self,
        _: Caller,
        RecordDeviceList(list): RecordDeviceList,
    ) -> Result<Option<Signed<DeviceList>>, ApiError> {
        ApiError::check_limit(
            "device count",
            list.devices.len(),
            RecordDeviceList::MAX_DEVICE_COUNT,
        )?;
        let list =
            list.verify(self.key.to_id()).map_err(|error| convert_request_error(error.into()))?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.record_device_list(list)
        })
        .await
    }

    pub(super) async fn read_device_list(
        &self,
        _: Caller,
        ReadDeviceList(account): ReadDeviceList,
    ) -> Result<Option<Signed<DeviceList>>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        read_device_list(&mut reader, account).map_err(convert_request_error)
    }

    pub(super) async fn record_settings(
        &self,
        _: Caller,
        RecordSettings(settings): RecordSettings,
    ) -> Result<bool, ApiError> {
        let settings = settings.authenticate(self.key.to_id())?;
        self.run_on_leader(Urgency::Immediate, move |transaction| {
            transaction.record_settings(settings)
        })
        .await
    }

    pub(super) async fn read_settings(
        &self,
        _: Caller,
        ReadSettings(account): ReadSettings,
    ) -> Result<Option<Box<Signed<SealedSettings>>>, ApiError> {
        let mut reader = self.open_reader(Consistency::Linearizable).await?;
        Ok(read_settings(&mut reader, account).map_err(convert_request_error)?.map(Box::new))
    }
}
