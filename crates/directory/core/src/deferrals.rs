//! A relay's deferral of its own takeover, for a planned outage.

use std::time::Duration;

use vireo_protocol::{RelayId, Timestamp};
use vireo_state::{Key, ReadError, prefixes};

use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Replaces the caller's deferral, and returns the end of the new one.
    pub fn defer_takeover(
        &mut self,
        caller: RelayId,
        duration: Duration,
    ) -> Result<Option<Timestamp>, RequestError> {
        self.authorize_relay(caller)?;
        let key = DEFERRALS.join(&caller.0);
        if duration.is_zero() {
            key.delete(self.state);
            return Ok(None);
        } else if self.read_takeover(caller)?.exporter.is_some() {
            return Err(RequestError::TakenOver(caller));
        }
        let ends_at = self.host.read_wall_clock() + duration;
        key.write(self.state, &ends_at);
        Ok(Some(ends_at))
    }

    /// Returns for how much longer the takeover of `relay` is deferred.
    pub(crate) fn read_deferral(&mut self, relay: RelayId) -> Result<Duration, ReadError> {
        let ends_at = DEFERRALS.join(&relay.0).read(self.state)?.unwrap_or_default();
        Ok(ends_at.duration_since(self.host.read_wall_clock()))
    }
}

const DEFERRALS: Key<Timestamp> = Key::new(prefixes::directory::TAKEOVER_DEFERRALS);
