//! After a repair, an export waits until the routes of all other relays are restored.
//!
//! An exporter keeps no record of the accounts that it has released. Only their destinations know
//! the routes, so an export without their reports would replace an account with its older copy.

use vireo_protocol::RelayId;
use vireo_protocol::takeover::{Takeover, TakeoverPhase};
use vireo_state::ReadError;

use crate::rows::{EXPORT_HOLDS, ExportHold, RELAYS, RelayRow};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Records that the exporter has reported the routes of the relay, and returns whether it may
    /// release accounts. Otherwise its renewals omit `takeover`, which the caller writes.
    pub(crate) fn admit_export(&mut self, takeover: &mut Takeover) -> Result<bool, ReadError> {
        let key = EXPORT_HOLDS.join(&takeover.relay.0);
        if matches!(key.read(self.state)?, None | Some(ExportHold::Released)) {
            return Ok(true);
        }
        let missing_relay = self.find_unreported_relay(takeover.relay)?;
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

    fn find_unreported_relay(&mut self, excluded: RelayId) -> Result<Option<RelayId>, ReadError> {
        for row in self.list_relay_rows()? {
            if row.relay != excluded && self.may_have_unreported_routes(&row)? {
                return Ok(Some(row.relay));
            }
        }
        Ok(None)
    }

    /// Fails if the registers may lack accounts of `relay`, so that their count proves nothing.
    pub fn check_routes_reported(&mut self, relay: RelayId) -> Result<(), RequestError> {
        match RELAYS.join(&relay.0).read(self.state)? {
            Some(row) if self.may_have_unreported_routes(&row)? => {
                Err(RequestError::Unreported(relay))
            }
            _ => Ok(()),
        }
    }

    fn may_have_unreported_routes(&mut self, row: &RelayRow) -> Result<bool, ReadError> {
        let hold = EXPORT_HOLDS.join(&row.relay.0).read(self.state)?;
        Ok(matches!(hold, None | Some(ExportHold::Unreported))
            && self.is_report_missing(row.relay)?
            && self.may_host_accounts(row)?)
    }
}
