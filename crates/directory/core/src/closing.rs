//! Closing relays, from which an account moves to any other without a request of its own.

use vireo_protocol::RelayId;
use vireo_protocol::directory::Change;
use vireo_state::ReadError;

use crate::rows::{CLOSING_RELAYS, RELAYS};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Registers `relay` as closing. No request of the relay undoes that.
    pub fn close_relay(&mut self, relay: RelayId) -> Result<(), RequestError> {
        self.authorize_relay(relay)?;
        if !self.is_closing(relay)? {
            CLOSING_RELAYS.join(&relay.0).write(self.state, &MAX_LATE_ARRIVAL_COUNT);
            self.append_change(Change::Relay(relay))?;
        }
        Ok(())
    }

    /// Undoes [`Self::close_relay`], for the federation's operator.
    pub fn reopen_relay(&mut self, relay: RelayId) -> Result<(), RequestError> {
        if self.is_closing(relay)? {
            CLOSING_RELAYS.join(&relay.0).delete(self.state);
            self.append_change(Change::Relay(relay))?;
        }
        Ok(())
    }

    pub(crate) fn is_closing(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        Ok(CLOSING_RELAYS.join(&relay.0).read(self.state)?.is_some())
    }

    /// Keeps a closing `relay` from reopening under the key `successor`. It could name any
    /// relay, so one that has ever started stays open.
    pub(crate) fn copy_closing_state(
        &mut self,
        relay: RelayId,
        successor: RelayId,
    ) -> Result<(), ReadError> {
        if let Some(remaining_count) = CLOSING_RELAYS.join(&relay.0).read(self.state)?
            && let Some(row) = RELAYS.join(&successor.0).read(self.state)?
            && !self.may_host_accounts(&row)?
        {
            CLOSING_RELAYS.join(&successor.0).write(self.state, &remaining_count);
            self.append_change(Change::Relay(successor))?;
        }
        Ok(())
    }

    /// Counts an account whose home becomes `relay`. Returns false if the relay may gain no more.
    pub(crate) fn admit_arrival(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        let key = CLOSING_RELAYS.join(&relay.0);
        match key.read(self.state)? {
            Some(0) => return Ok(false),
            Some(remaining_count) => key.write(self.state, &(remaining_count - 1)),
            None => {}
        }
        Ok(true)
    }
}

/// Lets the registrations, moves and recoveries in progress finish, but not a closing relay keep
/// creating accounts for other relays to host.
const MAX_LATE_ARRIVAL_COUNT: u32 = 16_384;
