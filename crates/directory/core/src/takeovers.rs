//! The start and the end of a takeover, and declarations of loss.

use std::time::Duration;

use vireo_protocol::RelayId;
use vireo_protocol::directory::{Admission, Change, MAX_RELAY_COUNT};
use vireo_protocol::mirror::MirrorRegister;
use vireo_protocol::takeover::{Loss, Takeover, TakeoverNotice, TakeoverPhase};
use vireo_state::{ReadError, ScanLimit};

use crate::exporters::find_last_mirrored_segment;
use crate::rows::{
    DEPOSITS, EXPORTS, MIRROR_REGISTERS, POLICY_EXPORTS, PolicyExport, RELAYS, REPAIR_MARKS,
    TAKEOVERS,
};
use crate::{RequestError, Transaction, read_repair};

impl Transaction<'_> {
    /// Adds `elapsed`, during which this leader has been committing, to the silence of each mirrored
    /// relay that neither renews its lease nor reports that it is running. Returns the takeovers that
    /// this starts. Also replaces silent exporters, and applies delayed losses.
    pub fn check_silence(
        &mut self,
        takeover_delay: Duration,
        elapsed: Duration,
    ) -> Result<Vec<Takeover>, RequestError> {
        self.advance_pending_losses(elapsed)?;
        let mut started = Vec::new();
        // If no relay renews, it is the directory that is cut off.
        if !self.leader.renewal_times.keys().any(|&relay| self.is_renewing(relay)) {
            return Ok(started);
        }
        for (_, row) in RELAYS.scan(self.state, &[], RELAY_LIMIT)?.decode_rows()? {
            let relay = row.relay;
            if row.admission == Admission::Decommissioned || self.is_renewing(relay) {
                continue;
            }
            let (mut takeover, register) = (self.read_takeover(relay)?, self.read_mirrors(relay)?);
            let timeout = if takeover.base.is_some() { EXPORTER_TIMEOUT } else { RENEWAL_TIMEOUT };
            if takeover
                .exporter
                .is_some_and(|exporter| !self.has_committed_within(exporter, timeout))
                && takeover.phase != TakeoverPhase::Complete
                && let Some(replacement) = self.choose_exporter(relay, &register)?
            {
                self.assign_exporter(takeover, register, replacement)?;
                continue;
            }
            if register.segments.is_empty()
                || takeover.exporter.is_some()
                || self.is_reporting_liveness(relay)
            {
                continue;
            }
            takeover.silence_ms += elapsed.as_millis() as u64;
            self.write_takeover(&takeover);
            if self.compute_takeover_delay(&takeover, takeover_delay)? == Some(Duration::ZERO)
                && let Some(exporter) = self.choose_exporter(relay, &register)?
            {
                started.push(self.assign_exporter(takeover, register, exporter)?);
                self.append_audit_entry(None, "take-over", relay)?;
            }
        }
        Ok(started)
    }

    /// Returns the time until the takeover of a silent relay is due, if an exporter can read its copy.
    pub(crate) fn compute_takeover_delay(
        &mut self,
        takeover: &Takeover,
        mut takeover_delay: Duration,
    ) -> Result<Option<Duration>, ReadError> {
        let register = self.read_mirrors(takeover.relay)?;
        if !self.has_deposited_key(takeover.relay, &register)? {
            return Ok(None);
        }
        // After a graceful stop the operator is likely to return.
        if register.segments.last().is_some_and(|segment| segment.mirrors.is_empty()) {
            takeover_delay = takeover_delay.max(self.leader.config.lease_duration * 3 / 4);
        }
        let delay = takeover_delay.saturating_sub(Duration::from_millis(takeover.silence_ms));
        Ok(Some(delay.max(self.read_deferral(takeover.relay)?)))
    }

    /// Takes a silent `relay` over at once, or gives its takeover to another `exporter`. The
    /// takeover then does not count as repeated.
    pub fn start_takeover(
        &mut self,
        relay: RelayId,
        exporter: Option<RelayId>,
    ) -> Result<Takeover, RequestError> {
        let (takeover, register) = (self.read_takeover(relay)?, self.read_mirrors(relay)?);
        POLICY_EXPORTS.join(&relay.0).delete(self.state);
        if let Some(report) = read_repair(self.state)? {
            return self.request_takeover(report, relay, exporter);
        }
        let exporter =
            exporter.or(takeover.exporter.filter(|&current| self.may_be_committing(current)));
        if exporter.is_some() && exporter == takeover.exporter {
            return Ok(takeover);
        }
        self.check_exportable(relay)?;
        let exporter = match exporter {
            Some(exporter) if self.can_export(exporter)? => exporter,
            Some(exporter) => return Err(RequestError::ExporterNotRunning(exporter)),
            None => {
                self.choose_exporter(relay, &register)?.ok_or(RequestError::NoExporter(relay))?
            }
        };
        self.check_mask_key(relay, &register, exporter)?;
        Ok(self.assign_exporter(takeover, register, exporter)?)
    }

    /// Records the statement of the federation's operator that a part of `relay` will never return.
    /// Returns the time after which it takes effect, unless that is now.
    pub fn declare_loss(
        &mut self,
        relay: RelayId,
        loss: Loss,
    ) -> Result<Option<Duration>, RequestError> {
        let mut takeover = self.read_takeover(relay)?;
        match loss {
            Loss::RelayAndMirrors => return self.declare_relay_lost(relay),
            _ if takeover.exporter.is_none() => return Err(RequestError::NotTakenOver(relay)),
            Loss::Disk => takeover.is_disk_lost = true,
            Loss::Mirror(address) => {
                let segments = self.read_mirrors(relay)?.segments.into_iter();
                let mirrors = segments.flat_map(|segment| segment.mirrors);
                let mut mirrors: Vec<_> = mirrors.map(|mirror| mirror.address).collect();
                mirrors.retain(|mirror| mirror.address == address);
                if mirrors.is_empty() {
                    return Err(RequestError::UnknownMirror { relay, address });
                }
                let previous_count = takeover.lost_mirrors.len();
                takeover.lost_mirrors.extend(mirrors);
                takeover.lost_mirrors.sort();
                takeover.lost_mirrors.dedup();
                // Only the lost mirror may have reached `base`. All accounts must leave from one
                // base, and a repair forgets whether any has.
                if takeover.lost_mirrors.len() > previous_count
                    && takeover.remaining_count.is_none()
                    && REPAIR_MARKS.join(&relay.0).read(self.state)?.is_none()
                    && read_repair(self.state)?.is_none()
                    && let Some(exporter) = takeover.exporter
                {
                    let register = self.read_mirrors(relay)?;
                    takeover = self.assign_exporter(
                        Takeover { base: None, ..takeover },
                        register,
                        exporter,
                    )?;
                }
            }
        }
        self.write_takeover(&takeover);
        Ok(None)
    }

    /// Lets the caller get a lease again, if it is still returning from the takeover before `epoch`.
    pub fn finish_return(&mut self, caller: RelayId, epoch: u32) -> Result<(), RequestError> {
        self.authorize_relay(caller)?;
        let takeover = self.read_takeover(caller)?;
        if (takeover.phase, takeover.epoch) == (TakeoverPhase::Returning, epoch) {
            self.write_takeover(&Takeover { phase: TakeoverPhase::Inactive, ..takeover });
            REPAIR_MARKS.join(&caller.0).delete(self.state);
        }
        Ok(())
    }

    /// Restarts the caller's `takeover_delay`, and has no other effect.
    pub fn report_liveness(&mut self, caller: RelayId) -> Result<(), RequestError> {
        self.authorize_relay(caller)?;
        self.leader.liveness_times.insert(caller, self.host.read_term_clock());
        self.end_silence(caller)?;
        Ok(())
    }

    fn end_silence(&mut self, relay: RelayId) -> Result<Takeover, ReadError> {
        let mut takeover = self.read_takeover(relay)?;
        if std::mem::take(&mut takeover.silence_ms) > 0 {
            self.write_takeover(&takeover);
        }
        Ok(takeover)
    }

    /// Ends the silence of `relay`.
    pub(crate) fn record_renewal(&mut self, relay: RelayId) -> Result<TakeoverNotice, ReadError> {
        self.leader.renewal_times.insert(relay, self.host.read_term_clock());
        let own = self.end_silence(relay)?;
        Ok(TakeoverNotice {
            own: (own.phase != TakeoverPhase::Inactive).then(|| Box::new(own)),
            exports: EXPORTS.join(&relay.0).read(self.state)?.unwrap_or_default(),
        })
    }

    /// Withdraws the authority of the exporter of `relay`, if it has one.
    pub(crate) fn end_takeover(
        &mut self,
        relay: RelayId,
        phase: TakeoverPhase,
    ) -> Result<(), ReadError> {
        let previous = self.read_takeover(relay)?;
        if previous.exporter.is_some() {
            let takeover = self.start_epoch(&previous)?;
            self.write_takeover(&Takeover { phase, ..takeover });
            let key = POLICY_EXPORTS.join(&relay.0);
            if key.read(self.state)?.is_some() {
                key.write(self.state, &PolicyExport::Earlier);
            }
        }
        Ok(())
    }

    /// Records that the takeover of `relay` has moved an account by its standby policy.
    pub(crate) fn record_policy_export(&mut self, relay: RelayId) -> Result<(), ReadError> {
        let key = POLICY_EXPORTS.join(&relay.0);
        if key.read(self.state)?.is_none() {
            key.write(self.state, &PolicyExport::Current);
        }
        Ok(())
    }

    /// Returns whether `relay` has used up its one drain, from which it could otherwise return again
    /// and again to place more accounts on invite-only relays.
    pub fn is_takeover_repeated(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        Ok(POLICY_EXPORTS.join(&relay.0).read(self.state)? == Some(PolicyExport::Earlier))
    }

    /// Returns the takeover of `relay`, which may be inactive.
    pub fn read_takeover(&mut self, relay: RelayId) -> Result<Takeover, ReadError> {
        Ok(TAKEOVERS.join(&relay.0).read(self.state)?.unwrap_or_else(|| Takeover::new(relay)))
    }

    pub(crate) fn write_takeover(&mut self, takeover: &Takeover) {
        TAKEOVERS.join(&takeover.relay.0).write(self.state, takeover);
    }

    pub(crate) fn read_mirrors(&mut self, relay: RelayId) -> Result<MirrorRegister, ReadError> {
        Ok(MIRROR_REGISTERS.join(&relay.0).read(self.state)?.unwrap_or_default())
    }

    /// Sets whether the renewals of the exporter list `takeover`.
    pub(crate) fn set_export_listed(
        &mut self,
        takeover: &Takeover,
        is_listed: bool,
    ) -> Result<(), ReadError> {
        if let Some(exporter) = takeover.exporter {
            let key = EXPORTS.join(&exporter.0);
            let mut ids = key.read(self.state)?.unwrap_or_default();
            ids.retain(|id| id.relay != takeover.relay);
            ids.extend(is_listed.then(|| takeover.to_id()));
            key.write(self.state, &ids);
        }
        Ok(())
    }

    /// The raised epoch of `register` keeps the relay from continuing on other mirrors.
    pub(crate) fn assign_exporter(
        &mut self,
        previous: Takeover,
        mut register: MirrorRegister,
        exporter: RelayId,
    ) -> Result<Takeover, ReadError> {
        register.epoch += 1;
        MIRROR_REGISTERS.join(&previous.relay.0).write(self.state, &register);
        let next = self.start_epoch(&previous)?;
        let takeover = Takeover {
            phase: TakeoverPhase::Sealing,
            exporter: Some(exporter),
            register_epoch: register.epoch,
            base: previous.base,
            remaining_count: previous.remaining_count,
            is_disk_lost: previous.is_disk_lost,
            lost_mirrors: previous.lost_mirrors,
            ..next
        };
        self.set_export_listed(&takeover, true)?;
        self.write_takeover(&takeover);
        Ok(takeover)
    }

    /// Returns an empty record with the epoch after that of `previous`.
    fn start_epoch(&mut self, previous: &Takeover) -> Result<Takeover, ReadError> {
        self.set_export_listed(previous, false)?;
        self.append_change(Change::Relay(previous.relay))?;
        Ok(Takeover { epoch: previous.epoch + 1, ..Takeover::new(previous.relay) })
    }

    fn has_deposited_key(
        &mut self,
        relay: RelayId,
        register: &MirrorRegister,
    ) -> Result<bool, ReadError> {
        let keys = DEPOSITS.join(&relay.0).read(self.state)?.unwrap_or_default().keys;
        let Some(segment) = find_last_mirrored_segment(register) else { return Ok(false) };
        Ok(keys.iter().any(|(id, _)| *id == segment.id)
            && !(segment.has_masked_key() && self.read_fallback_exporters(relay)?.is_empty()))
    }

    /// Fails unless `relay` is silent or revoked, and an exporter can read its copy.
    pub(crate) fn check_exportable(&mut self, relay: RelayId) -> Result<(), RequestError> {
        let register = self.read_mirrors(relay)?;
        match self.get_admission(relay)? {
            None => Err(RequestError::UnknownRelay(relay)),
            Some(Admission::Decommissioned) => Err(RequestError::Decommissioned(relay)),
            Some(Admission::Admitted) if self.is_renewing(relay) => {
                Err(RequestError::NotSilent(relay))
            }
            _ if !self.has_deposited_key(relay, &register)? => {
                Err(RequestError::NotExportable(relay))
            }
            _ => Ok(()),
        }
    }

    /// At the start of a term, every relay counts as renewing.
    pub(crate) fn is_renewing(&self, relay: RelayId) -> bool {
        let renewal_time = self.leader.renewal_times.get(&relay).copied().unwrap_or_default();
        self.host.read_term_clock() < renewal_time + RENEWAL_TIMEOUT
    }

    fn is_reporting_liveness(&self, relay: RelayId) -> bool {
        let report_time = self.leader.liveness_times.get(&relay);
        report_time.is_some_and(|&time| self.host.read_term_clock() < time + RENEWAL_TIMEOUT)
    }
}

/// A relay is silent once it has missed two renewals.
pub(crate) const RENEWAL_TIMEOUT: Duration = Duration::from_millis(2500);
/// A replacement repeats the restore, so an export that has begun outlasts a short interruption.
pub(crate) const EXPORTER_TIMEOUT: Duration = Duration::from_secs(15);
const RELAY_LIMIT: ScanLimit = ScanLimit::from_row_count(MAX_RELAY_COUNT);
