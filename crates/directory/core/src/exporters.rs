//! Which relay exports the accounts of a silent one.

use std::cmp::Reverse;

use vireo_protocol::directory::Admission;
use vireo_protocol::mirror::{MirrorKind, MirrorRegister, Segment};
use vireo_protocol::takeover::{
    ExportOffer, MAX_ENCRYPTED_MASK_KEY_BYTES, MAX_FALLBACK_EXPORTER_COUNT, SetExportConsent,
    TakeoverPhase,
};
use vireo_protocol::{RelayId, Signed, Verify};
use vireo_state::ReadError;

use crate::rows::{DEPOSITS, EXPORT_CONSENTS, FALLBACK_EXPORTERS};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Stores the answer of `caller`, and drops those of relays that are neither mirrors nor fallback
    /// exporters. Replaces an exporter that declines.
    pub fn set_export_consent(
        &mut self,
        caller: RelayId,
        request: &SetExportConsent,
    ) -> Result<(), RequestError> {
        let register = self.read_mirrors(request.relay)?;
        let mut candidates: Vec<_> =
            register.segments.iter().flat_map(iterate_relay_mirrors).collect();
        candidates.extend(
            self.read_fallback_exporters(request.relay)?.iter().map(|offer| offer.exporter),
        );
        if candidates.contains(&caller) {
            let key = EXPORT_CONSENTS.join(&request.relay.0);
            let mut consents = key.read(self.state)?.unwrap_or_default();
            consents.retain(|relay, _| candidates.contains(relay));
            consents.insert(caller, request.has_consent);
            key.write(self.state, &consents);
            let takeover = self.read_takeover(request.relay)?;
            if !request.has_consent
                && takeover.exporter == Some(caller)
                && takeover.phase != TakeoverPhase::Complete
                && let Some(replacement) = self.choose_exporter(request.relay, &register)?
                && consents.get(&replacement) != Some(&false)
            {
                self.assign_exporter(takeover, register, replacement)?;
            }
        }
        Ok(())
    }

    /// Replaces the fallback exporters of `caller`, unless an exporter needs its stored offer.
    pub fn set_fallback_exporters(
        &mut self,
        caller: RelayId,
        offers: Vec<Signed<ExportOffer>>,
    ) -> Result<(), RequestError> {
        self.authorize_relay(caller)?;
        RequestError::check_limit("offer count", offers.len(), MAX_FALLBACK_EXPORTER_COUNT)?;
        for offer in &offers {
            let length = offer.encrypted_mask_key.len();
            RequestError::check_limit("key length", length, MAX_ENCRYPTED_MASK_KEY_BYTES)?;
            if offer.relay != caller || offer.exporter == caller {
                return Err(RequestError::ForeignOffer(offer.exporter));
            }
        }
        if self.read_takeover(caller)?.exporter.is_some() {
            return Err(RequestError::TakenOver(caller));
        }
        let offers = offers.verify(self.leader.config.federation)?;
        FALLBACK_EXPORTERS.join(&caller.0).write(self.state, &offers);
        Ok(())
    }

    /// Returns the offers that `relay` has stored.
    pub fn read_fallback_exporters(
        &mut self,
        relay: RelayId,
    ) -> Result<Vec<Signed<ExportOffer>>, ReadError> {
        Ok(FALLBACK_EXPORTERS.join(&relay.0).read(self.state)?.unwrap_or_default())
    }

    /// Returns a running relay that `relay` has chosen, and that has agreed itself.
    pub(crate) fn choose_exporter(
        &mut self,
        relay: RelayId,
        register: &MirrorRegister,
    ) -> Result<Option<RelayId>, ReadError> {
        let Some(segment) = find_last_mirrored_segment(register) else { return Ok(None) };
        let (mirror, offers) =
            (self.choose_mirror_exporter(relay, register)?, self.read_fallback_exporters(relay)?);
        let lacks_mask_key = register.segments.iter().any(Segment::has_masked_key)
            && offers.iter().all(|offer| Some(offer.exporter) != mirror);
        // If all mirrors are admitted relays, the export waits for one of them in any case.
        let mut admitted_count = 0;
        for mirror in iterate_relay_mirrors(segment) {
            admitted_count += usize::from(self.get_admission(mirror)? == Some(Admission::Admitted));
        }
        let mut fallbacks = Vec::new();
        if lacks_mask_key || (mirror.is_none() && admitted_count < segment.mirrors.len()) {
            let consents = EXPORT_CONSENTS.join(&relay.0).read(self.state)?.unwrap_or_default();
            for offer in offers {
                if self.can_export(offer.exporter)? {
                    // One that has declined may have lifted its block since.
                    let has_declined = consents.get(&offer.exporter) == Some(&false);
                    fallbacks
                        .push(((has_declined, self.is_closing(offer.exporter)?), offer.exporter));
                }
            }
        }
        let fallback = fallbacks.into_iter().min_by_key(|&(rank, _)| rank);
        Ok(fallback.map(|(_, exporter)| exporter).or(mirror.filter(|_| !segment.has_masked_key())))
    }

    /// Fails if `exporter` cannot unmask the key of the last segment that has mirrors.
    pub(crate) fn check_mask_key(
        &mut self,
        relay: RelayId,
        register: &MirrorRegister,
        exporter: RelayId,
    ) -> Result<(), RequestError> {
        let offers = self.read_fallback_exporters(relay)?;
        let expected = Vec::from_iter(offers.iter().map(|offer| offer.exporter));
        if find_last_mirrored_segment(register).is_some_and(Segment::has_masked_key)
            && !expected.contains(&exporter)
        {
            return Err(RequestError::NotFallbackExporter { exporter, expected });
        }
        Ok(())
    }

    fn choose_mirror_exporter(
        &mut self,
        relay: RelayId,
        register: &MirrorRegister,
    ) -> Result<Option<RelayId>, ReadError> {
        let mut consents = EXPORT_CONSENTS.join(&relay.0).read(self.state)?.unwrap_or_default();
        // A mirror that has recorded a tail has accepted the relay's data too.
        for (index, _) in DEPOSITS.join(&relay.0).read(self.state)?.unwrap_or_default().tails {
            if let Some(mirror) = register.segments.last().and_then(|last| last.mirrors.get(index))
            {
                consents.entry(mirror.address.key).or_insert(true);
            }
        }
        for segment in register.segments.iter().rev() {
            let mut mirrors: Vec<_> = iterate_relay_mirrors(segment).collect();
            // A mirror that has failed together with the relay may still count as committing.
            mirrors.sort_by_key(|mirror| Reverse(self.leader.commit_times.get(mirror)));
            for mirror in mirrors {
                if consents.get(&mirror) == Some(&true) && self.can_export(mirror)? {
                    return Ok(Some(mirror));
                }
            }
        }
        Ok(None)
    }

    pub(crate) fn can_export(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        Ok(self.is_committing(relay)
            && self.get_admission(relay)? == Some(Admission::Admitted)
            && self.read_takeover(relay)?.exporter.is_none())
    }
}

/// A graceful stop appends a segment without mirrors.
pub(crate) fn find_last_mirrored_segment(register: &MirrorRegister) -> Option<&Segment> {
    register.segments.iter().rfind(|segment| !segment.mirrors.is_empty())
}

fn iterate_relay_mirrors(segment: &Segment) -> impl Iterator<Item = RelayId> {
    let addresses = segment.mirrors.iter().map(|mirror| &mirror.address);
    addresses.filter(|address| address.kind == MirrorKind::Relay).map(|address| address.key)
}
