//! The declaration that a relay and its mirrors are lost, which deletes its data on every mirror.
//!
//! A revocation stops a relay's renewals, so silence proves nothing after one. While that relay still
//! connects, the declaration waits for the end of its takeover or for [`LOSS_DELAY`].

use std::time::Duration;

use vireo_protocol::RelayId;
use vireo_protocol::directory::{Admission, MAX_RELAY_COUNT};
use vireo_protocol::takeover::TakeoverPhase;
use vireo_state::{ReadError, ScanLimit};

use crate::rows::PENDING_LOSSES;
use crate::takeovers::RENEWAL_TIMEOUT;
use crate::{RequestError, Transaction};

/// Time for the federation's other operators to see the declaration, and to cancel it with `admit`.
pub const LOSS_DELAY: Duration = Duration::from_hours(24);

impl Transaction<'_> {
    /// Decommissions `relay`, or returns the time after which that will happen.
    pub fn declare_relay_lost(&mut self, relay: RelayId) -> Result<Option<Duration>, RequestError> {
        match self.get_admission(relay)?.filter(|_| self.is_connecting(relay)) {
            Some(Admission::Admitted) => Err(RequestError::NotSilent(relay)),
            Some(Admission::Revoked) if !self.is_takeover_complete(relay)? => {
                let key = PENDING_LOSSES.join(&relay.0);
                let delay_ms = key.read(self.state)?.unwrap_or(LOSS_DELAY.as_millis() as u64);
                key.write(self.state, &delay_ms);
                Ok(Some(Duration::from_millis(delay_ms)))
            }
            _ => self.set_admission(relay, Admission::Decommissioned).map(|()| None),
        }
    }

    /// Counts `elapsed`, during which this leader has been deciding, toward each delayed declaration.
    pub fn advance_pending_losses(&mut self, elapsed: Duration) -> Result<(), RequestError> {
        for (relay, delay_ms) in self.list_pending_losses()? {
            let delay_ms = delay_ms.saturating_sub(elapsed.as_millis() as u64);
            PENDING_LOSSES.join(&relay.0).write(self.state, &delay_ms);
            if delay_ms == 0 || self.is_takeover_complete(relay)? {
                self.set_admission(relay, Admission::Decommissioned)?;
                self.append_audit_entry(
                    None,
                    "declare-lost",
                    format_args!("{relay} --with-mirrors"),
                )?;
            }
        }
        Ok(())
    }

    /// A restored directory may lack the `admit` that has cancelled one.
    pub(crate) fn cancel_pending_losses(&mut self) -> Result<(), ReadError> {
        for (relay, _) in self.list_pending_losses()? {
            PENDING_LOSSES.join(&relay.0).delete(self.state);
        }
        Ok(())
    }

    fn list_pending_losses(&mut self) -> Result<Vec<(RelayId, u64)>, ReadError> {
        let page =
            PENDING_LOSSES.scan(self.state, &[], ScanLimit::from_row_count(MAX_RELAY_COUNT))?;
        let parse_id = |key: &[u8]| RelayId(*key.last_chunk().expect("the key ends with the id"));
        Ok(page
            .decode_rows()?
            .into_iter()
            .map(|(key, delay_ms)| (parse_id(&key), delay_ms))
            .collect())
    }

    fn is_takeover_complete(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        Ok(self.read_takeover(relay)?.phase == TakeoverPhase::Complete)
    }

    /// At the start of a term, every relay counts as connecting.
    pub(crate) fn is_connecting(&self, relay: RelayId) -> bool {
        let request_time = self.leader.request_times.get(&relay).copied().unwrap_or_default();
        self.host.read_term_clock() < request_time + RENEWAL_TIMEOUT
    }
}
