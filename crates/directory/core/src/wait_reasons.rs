//! The reasons for which a takeover waits that no exporter can report.

use std::time::Duration;

use vireo_protocol::RelayId;
use vireo_protocol::takeover::{Takeover, TakeoverPhase};
use vireo_state::ReadError;

use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Returns the takeover of `relay`, with the reason for which it cannot start or continue.
    pub fn describe_takeover(&mut self, relay: RelayId) -> Result<Takeover, ReadError> {
        let (mut takeover, register) = (self.read_takeover(relay)?, self.read_mirrors(relay)?);
        let request = self.read_repair_takeover(relay)?;
        let cause = match takeover.exporter {
            _ if takeover.phase == TakeoverPhase::Complete => None,
            Some(exporter) => {
                (!self.can_export(exporter)?).then_some(RequestError::ExporterNotRunning(exporter))
            }
            None if takeover.silence_ms == 0 && request.is_none() => None,
            None if self.compute_takeover_delay(&takeover, Duration::ZERO)?.is_none() => {
                Some(RequestError::NotExportable(relay))
            }
            None => self
                .choose_exporter(relay, &register)?
                .is_none()
                .then_some(RequestError::NoExporter(relay)),
        };
        let is_refused = takeover.remaining_count > Some(0) && self.is_takeover_repeated(relay)?;
        let deferral = self.read_deferral(relay)?;
        let reasons = [
            (takeover.exporter.is_none() && !deferral.is_zero()).then(|| {
                let minutes = deferral.as_secs().div_ceil(60);
                format!("its operator has deferred the takeover for another {minutes} minutes")
            }),
            request.map(|request| {
                if request.has_report { REPORTED_REASON } else { REPAIR_REASON }.to_owned()
            }),
            cause.map(|cause| cause.to_string()),
            is_refused.then(|| REPEATED_TAKEOVER_REASON.to_owned()),
            takeover.wait_reason,
        ];
        takeover.wait_reason =
            reasons.into_iter().flatten().reduce(|text, next| text + "; " + &next);
        Ok(takeover)
    }
}

const REPAIR_REASON: &str = "its exporter reports its routes in stage 2 of the directory's repair";
const REPORTED_REASON: &str = "its accounts move once the directory's repair has ended";
const REPEATED_TAKEOVER_REASON: &str = "invite-only relays refuse the accounts, because an earlier \
    takeover of this relay has moved others; to approve this one, run `vireo directory take-over`";
