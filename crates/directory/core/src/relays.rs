//! Admission and descriptors of relays.

use vireo_protocol::directory::{Admission, Change, MAX_RELAY_COUNT};
use vireo_protocol::takeover::TakeoverPhase;
use vireo_protocol::{RelayDescriptor, RelayId, Signed, Verify, encode, has_small_order};
use vireo_state::ReadError;

use crate::rows::{
    DEPOSITS, FALLBACK_EXPORTERS, PENDING_LOSSES, RECEIPTS, RELAY_COUNT, RELAYS, RelayRow,
};
use crate::{Caller, RequestError, Transaction};

impl Transaction<'_> {
    /// Stores the caller's descriptor if its version is higher than the stored one.
    pub fn publish_descriptor(
        &mut self,
        caller: RelayId,
        descriptor: Signed<RelayDescriptor>,
    ) -> Result<(), RequestError> {
        let row = self.read_admitted_relay(caller)?;
        if descriptor.relay != caller {
            return Err(RequestError::ForeignDescriptor { named: descriptor.relay, caller });
        }
        let byte_count = encode(&descriptor).len();
        RequestError::check_limit("descriptor size", byte_count, MAX_DESCRIPTOR_BYTES)?;
        let descriptor = descriptor.verify(self.leader.config.federation)?.into_inner();
        if row.descriptor.is_none_or(|stored| stored.version < descriptor.version) {
            self.write_relay(RelayRow { descriptor: Some(descriptor), ..row })?;
        }
        Ok(())
    }

    /// Changes the admission of `relay`, which deletes its descriptor.
    pub fn set_admission(
        &mut self,
        relay: RelayId,
        admission: Admission,
    ) -> Result<(), RequestError> {
        match self.get_admission(relay)? {
            Some(current) if current == admission => Ok(()),
            Some(Admission::Decommissioned) => Err(RequestError::Decommissioned(relay)),
            None if admission != Admission::Admitted => Err(RequestError::UnknownRelay(relay)),
            None if has_small_order(&relay.0) => Err(RequestError::SmallOrderId(relay)),
            current => {
                if current == Some(Admission::Admitted) {
                    self.record_possible_start(relay)?;
                }
                self.write_relay(RelayRow { relay, admission, descriptor: None })
            }
        }
    }

    /// Ends the caller's admission permanently. Fails unless `successor` is admitted, because a
    /// stolen key must not yield one that outlasts its revocation.
    pub fn decommission_relay(
        &mut self,
        caller: Caller,
        successor: Option<RelayId>,
    ) -> Result<(), RequestError> {
        let relay = caller.relay;
        // A repeated request succeeds.
        if self.get_admission(relay)? == Some(Admission::Decommissioned)
            && self.get_admission(successor.unwrap_or(relay))?.is_some()
        {
            return Ok(());
        }
        self.authorize_relay(relay)?;
        if self.has_other_process(caller) {
            return Err(RequestError::RelayRunning(relay));
        }
        if let Some(successor) = successor {
            self.authorize_relay(successor)?;
            self.copy_closing_state(relay, successor)?;
            self.copy_domain(relay, successor)?;
        }
        self.set_admission(relay, Admission::Decommissioned)
    }

    /// Fails unless `relay` is admitted, which open admission makes an unknown relay.
    pub fn authorize_relay(&mut self, relay: RelayId) -> Result<(), RequestError> {
        self.read_admitted_relay(relay).map(drop)
    }

    pub(crate) fn read_admitted_relay(&mut self, relay: RelayId) -> Result<RelayRow, RequestError> {
        let row = RELAYS.join(&relay.0).read(self.state)?;
        if row.is_some() {
            self.leader.request_times.insert(relay, self.host.read_term_clock());
        }
        match row {
            Some(row) if row.admission == Admission::Admitted => Ok(row),
            Some(row) if row.admission == Admission::Decommissioned => {
                Err(RequestError::Decommissioned(relay))
            }
            None if self.leader.config.open_admission => {
                self.set_admission(relay, Admission::Admitted)?;
                self.read_admitted_relay(relay)
            }
            _ => Err(RequestError::NotAdmitted(relay)),
        }
    }

    pub(crate) fn get_admission(&mut self, relay: RelayId) -> Result<Option<Admission>, ReadError> {
        Ok(RELAYS.join(&relay.0).read(self.state)?.map(|row| row.admission))
    }

    pub(crate) fn write_relay(&mut self, row: RelayRow) -> Result<(), RequestError> {
        if self.get_admission(row.relay)?.is_none() {
            let relay_count = RELAY_COUNT.read(self.state)?.unwrap_or(0) + 1;
            RequestError::check_limit("relay count", relay_count, MAX_RELAY_COUNT)?;
            RELAY_COUNT.write(self.state, &relay_count);
        }
        if row.admission != Admission::Revoked {
            PENDING_LOSSES.join(&row.relay.0).delete(self.state);
        }
        if row.admission == Admission::Decommissioned {
            self.end_takeover(row.relay, TakeoverPhase::Inactive)?;
            DEPOSITS.join(&row.relay.0).delete(self.state);
            FALLBACK_EXPORTERS.join(&row.relay.0).delete(self.state);
            RECEIPTS.join(&row.relay.0).delete(self.state);
        }
        RELAYS.join(&row.relay.0).write(self.state, &row);
        Ok(self.append_change(Change::Relay(row.relay))?)
    }
}

/// Every relay holds every descriptor in memory.
const MAX_DESCRIPTOR_BYTES: usize = 2048;
