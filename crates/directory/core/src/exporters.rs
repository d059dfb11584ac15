//! Which relay exports the accounts of a silent one.

use std::cmp::Reverse;

use vireo_protocol::RelayId;
use vireo_protocol::directory::Admission;
use vireo_protocol::mirror::{MirrorKind, MirrorRegister, Segment};
use vireo_protocol::takeover::SetExportConsent;
use vireo_state::ReadError;

use crate::rows::{DEPOSITS, EXPORT_CONSENTS};
use crate::{RequestError, Transaction};

impl Transaction<'_> {
    /// Stores the answer of `caller`, and drops those of relays that the register does not name.
    pub fn set_export_consent(
        &mut self,
        caller: RelayId,
        request: &SetExportConsent,
    ) -> Result<(), RequestError> {
        let register = self.read_mirrors(request.relay)?;
        let mirrors: Vec<_> = register.segments.iter().flat_map(iterate_relay_mirrors).collect();
        if mirrors.contains(&caller) {
            let key = EXPORT_CONSENTS.join(&request.relay.0);
            let mut consents = key.read(self.state)?.unwrap_or_default();
            consents.retain(|mirror, _| mirrors.contains(mirror));
            consents.insert(caller, request.has_consent);
            key.write(self.state, &consents);
        }
        Ok(())
    }

    /// Returns a running relay that `relay` has chosen as its mirror, and that has agreed itself.
    pub(crate) fn choose_exporter(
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

fn iterate_relay_mirrors(segment: &Segment) -> impl Iterator<Item = RelayId> {
    let addresses = segment.mirrors.iter().map(|mirror| &mirror.address);
    addresses.filter(|address| address.kind == MirrorKind::Relay).map(|address| address.key)
}
