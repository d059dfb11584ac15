//! After a repair, a store that accounts may have left is neither exported nor served until the
//! routes of all other relays are restored.
//!
//! The destinations may be the only relays that know those routes, so without their reports an older
//! copy would replace an account.

use vireo_protocol::RelayId;
use vireo_protocol::directory::{Admission, MAX_LISTED_RELAY_COUNT, UnreportedRelays};
use vireo_protocol::takeover::{Takeover, TakeoverPhase};
use vireo_state::ReadError;

use crate::history::read_head;
use crate::rows::{EXPORT_HOLDS, ExportHold, RELAYS, RelayRow, UNKNOWN_DEPARTURES};
use crate::{RequestError, Transaction, read_skipped_relays};

impl Transaction<'_> {
    /// Records that the exporter has reported the routes of the relay, and returns whether it may
    /// release accounts. Otherwise its renewals omit `takeover`, which the caller writes.
    pub(crate) fn admit_export(&mut self, takeover: &mut Takeover) -> Result<bool, ReadError> {
        let key = EXPORT_HOLDS.join(&takeover.relay.0);
        if !self.is_held(takeover.relay)? {
            // A skipped relay can end its return before its report.
            if self.is_unreported(takeover.relay)? {
                key.write(self.state, &ExportHold::Released);
            }
            return Ok(true);
        }
        let missing_relay = self.list_unreported_relays(takeover.relay)?.relays.pop();
        takeover.wait_reason = missing_relay.map(|relay| {
            format!(
                "the directory was restored, and {relay} may have newer copies of the accounts. The \
                 export waits until that relay has started with a current release, is taken over, \
                 or is declared lost with `vireo directory declare-lost --with-mirrors`"
            )
        });
        let is_released = missing_relay.is_none();
        key.write(
            self.state,
            if is_released { &ExportHold::Released } else { &ExportHold::Waiting },
        );
        self.set_export_listed(takeover, is_released)?;
        Ok(is_released)
    }

    /// Returns whether `relay` has neither returned from the last repair nor been released for export.
    pub(crate) fn is_held(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        let hold = EXPORT_HOLDS.join(&relay.0).read(self.state)?;
        Ok(matches!(hold, Some(ExportHold::Unreported | ExportHold::Waiting)))
    }

    /// Gives a waiting export of `relay` back to its exporter, unless a report is still missing.
    pub(crate) fn resume_export(&mut self, relay: RelayId) -> Result<(), ReadError> {
        if EXPORT_HOLDS.join(&relay.0).read(self.state)? == Some(ExportHold::Waiting)
            && let mut takeover = self.read_takeover(relay)?
            && takeover.phase == TakeoverPhase::Sealing
        {
            self.admit_export(&mut takeover)?;
            self.write_takeover(&takeover);
        }
        Ok(())
    }

    /// Sets whether an account may have left `relay` by a recovery that it has not
    /// learned of. The snapshots keep that across a restore.
    pub(crate) fn set_unknown_departures(
        &mut self,
        relay: RelayId,
        is_set: bool,
    ) -> Result<(), ReadError> {
        let key = UNKNOWN_DEPARTURES.join(&relay.0);
        match (key.read(self.state)?, is_set) {
            (None | Some(NO_DEPARTURE_GENERATION), true) => {
                let generation = read_head(self.state)?.get_generation();
                key.write(self.state, &generation)
            }
            (Some(_), false) => key.delete(self.state),
            _ => {}
        }
        Ok(())
    }

    /// Makes the snapshot of the skipped `relay` tell later repairs that it may have started. The
    /// row lasts until its next lease, and does not delay its own return.
    pub(crate) fn record_possible_start(&mut self, relay: RelayId) -> Result<(), ReadError> {
        let key = UNKNOWN_DEPARTURES.join(&relay.0);
        if key.read(self.state)?.is_none() {
            key.write(self.state, &NO_DEPARTURE_GENERATION);
        }
        Ok(())
    }

    /// Handles [`vireo_protocol::directory::ReportLeaseGap`].
    pub fn report_lease_gap(&mut self, caller: RelayId) -> Result<(), RequestError> {
        self.authorize_relay(caller)?;
        if EXPORT_HOLDS.join(&caller.0).read(self.state)?.is_some() {
            UNKNOWN_DEPARTURES.join(&caller.0).write(self.state, &0);
        }
        Ok(())
    }

    /// Returns why `relay` cannot end its return from a repair.
    pub(crate) fn find_return_blocker(
        &mut self,
        relay: RelayId,
    ) -> Result<Option<RequestError>, ReadError> {
        // The registers have every departure of the current generation.
        let generation = read_head(self.state)?.get_generation();
        if UNKNOWN_DEPARTURES
            .join(&relay.0)
            .read(self.state)?
            .is_none_or(|since| since >= generation)
            || EXPORT_HOLDS.join(&relay.0).read(self.state)?.is_none()
        {
            return Ok(None);
        }
        Ok(self.list_unreported_relays(relay)?.relays.pop().map(RequestError::ReturnHeld))
    }

    /// Returns the relays other than `caller` whose routes the registers may lack. The last
    /// one has not reported.
    pub fn list_unreported_relays(
        &mut self,
        caller: RelayId,
    ) -> Result<UnreportedRelays, ReadError> {
        if read_head(self.state)?.repair_stage.is_some() {
            return self.list_discontinuous_relays(caller);
        }
        let skipped_relays = read_skipped_relays(self.state)?.unwrap_or_default();
        let (mut relays, mut reported_relays, mut has_deferral) = (Vec::new(), Vec::new(), false);
        for row in self.list_relay_rows()?.into_iter().filter(|row| row.relay != caller) {
            if self.may_have_unreported_routes(&row, &skipped_relays)? {
                has_deferral |= self.has_deferred_routes(row.relay)?;
                relays.push(row.relay);
            } else {
                reported_relays.push(row.relay);
            }
        }
        relays.truncate(MAX_LISTED_RELAY_COUNT);
        // A deferred route may be part of any report, so no report ends a fence meanwhile.
        if has_deferral {
            reported_relays.truncate(MAX_LISTED_RELAY_COUNT - relays.len());
            relays.splice(..0, reported_relays);
        }
        Ok(UnreportedRelays { epoch: self.read_takeover(caller)?.epoch, relays })
    }

    /// Fails if the registers may lack accounts of `relay`, so that their count proves nothing.
    pub fn check_routes_reported(&mut self, relay: RelayId) -> Result<(), RequestError> {
        let skipped_relays = read_skipped_relays(self.state)?.unwrap_or_default();
        match RELAYS.join(&relay.0).read(self.state)? {
            Some(row) if self.may_have_unreported_routes(&row, &skipped_relays)? => {
                Err(RequestError::Unreported(relay))
            }
            _ => Ok(()),
        }
    }

    fn may_have_unreported_routes(
        &mut self,
        row: &RelayRow,
        skipped_relays: &[RelayId],
    ) -> Result<bool, ReadError> {
        // The first start of a skipped relay may be in no reported snapshot.
        let is_skipped =
            row.admission != Admission::Decommissioned && skipped_relays.contains(&row.relay);
        Ok(self.is_unreported(row.relay)?
            && (is_skipped
                || self.may_host_accounts(row)?
                || self.has_deferred_routes(row.relay)?))
    }

    /// Returns whether neither `relay` nor its exporter has reported its routes to the last repair.
    pub(crate) fn is_unreported(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        let hold = EXPORT_HOLDS.join(&relay.0).read(self.state)?;
        Ok(matches!(hold, None | Some(ExportHold::Unreported)) && self.is_report_missing(relay)?)
    }
}

/// A value of [`UNKNOWN_DEPARTURES`] that no repair follows.
const NO_DEPARTURE_GENERATION: u64 = u64::MAX;
