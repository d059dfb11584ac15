//! Admission and descriptors of relays.

use vireo_directory_client::{Admission, Change, MAX_RELAY_COUNT, RelayRecord, Response};
use vireo_protocol::{ApiError, ErrorCode, RelayDescriptor, RelayId, Signed, Verify, encode};

use super::Leader;
use crate::rows::{RELAY_COUNT, RELAYS};
use crate::service::Caller;

impl Leader {
    pub fn publish_descriptor(
        &mut self,
        caller: RelayId,
        descriptor: Signed<RelayDescriptor>,
    ) -> Result<Response, ApiError> {
        let record = self.authorize_relay(caller)?;
        if descriptor.relay != caller {
            let detail =
                format!("the descriptor names {}, but the caller is {caller}", descriptor.relay);
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        }
        ApiError::check_limit("descriptor size", encode(&descriptor).len(), MAX_DESCRIPTOR_BYTES)?;
        let descriptor = descriptor.verify(self.key.to_id())?.into_inner();
        if record.descriptor.is_none_or(|stored| stored.version < descriptor.version) {
            self.write_relay(RelayRecord { descriptor: Some(descriptor), ..record })?;
        }
        Ok(Response::Done)
    }

    pub fn set_admission(
        &mut self,
        relay: RelayId,
        admission: Admission,
    ) -> Result<Response, ApiError> {
        match self.get_admission(relay)? {
            Some(current) if current == admission => {}
            Some(Admission::Decommissioned) => return Err(create_decommissioned_error(relay)),
            None if admission != Admission::Admitted => {
                let detail = format!("{relay} has never been admitted");
                return Err(ApiError::new(ErrorCode::NotFound, detail));
            }
            _ => self.write_relay(RelayRecord { relay, admission, descriptor: None })?,
        }
        Ok(Response::Done)
    }

    pub fn decommission_relay(
        &mut self,
        caller: &Caller,
        successor: Option<RelayId>,
    ) -> Result<Response, ApiError> {
        let relay = caller.relay();
        let new_relay = match successor {
            Some(successor) if self.get_admission(successor)?.is_none() => Some(successor),
            _ => None,
        };
        // A repeated request succeeds, but a decommissioned relay admits no further successor.
        if new_relay.is_none() && self.get_admission(relay)? == Some(Admission::Decommissioned) {
            return Ok(Response::Done);
        }
        self.authorize_relay(relay)?;
        if self.leases.has_other_process(caller) {
            let detail =
                format!("a process of {relay} is running and renews its lease; stop it first");
            return Err(ApiError::new(ErrorCode::InvalidRequest, detail));
        }
        if let Some(new_relay) = new_relay {
            self.set_admission(new_relay, Admission::Admitted)?;
        }
        self.set_admission(relay, Admission::Decommissioned)
    }

    /// Returns the record of `relay` if it is admitted.
    pub fn authorize_relay(&mut self, relay: RelayId) -> Result<RelayRecord, ApiError> {
        match RELAYS.get(&mut self.writer, &relay.0)? {
            Some(record) if record.admission == Admission::Admitted => Ok(record),
            Some(record) if record.admission == Admission::Decommissioned => {
                Err(create_decommissioned_error(relay))
            }
            None if self.config.open_admission => {
                self.set_admission(relay, Admission::Admitted)?;
                self.authorize_relay(relay)
            }
            _ => Err(ApiError::new(
                ErrorCode::NotAdmitted,
                format!(
                    "the federation has not admitted this relay; ask the directory's operator to \
                     run `vireo directory admit {relay}`"
                ),
            )),
        }
    }

    pub(super) fn get_admission(&mut self, relay: RelayId) -> Result<Option<Admission>, ApiError> {
        Ok(RELAYS.get(&mut self.writer, &relay.0)?.map(|record| record.admission))
    }

    fn write_relay(&mut self, record: RelayRecord) -> Result<(), ApiError> {
        if self.get_admission(record.relay)?.is_none() {
            let relay_count = RELAY_COUNT.get(&mut self.writer, &[])?.unwrap_or(0) + 1;
            ApiError::check_limit("relay count", relay_count, MAX_RELAY_COUNT)?;
            RELAY_COUNT.put(&mut self.writer, &[], &relay_count);
        }
        RELAYS.put(&mut self.writer, &record.relay.0, &record);
        self.append_change(Change::Relay(record.relay))
    }
}

fn create_decommissioned_error(relay: RelayId) -> ApiError {
    ApiError::new(ErrorCode::Unauthorized, format!("{relay} is permanently decommissioned"))
}

/// Every relay holds every descriptor in memory.
const MAX_DESCRIPTOR_BYTES: usize = 2048;
