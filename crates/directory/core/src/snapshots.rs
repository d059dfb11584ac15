//! The snapshot of each relay's rows, and its merge into a restored directory.
//!
//! Each part of a snapshot has its own order, in which the directory's decisions only rise. A merge
//! takes the maximum of each part, so its result depends on neither order nor repetition, and a
//! relay cannot outrank its revocation by changing the parts that it controls.

use std::cmp::{Reverse, max_by_key};

use vireo_protocol::directory::{Admission, RelaySnapshot, RepairStage, SNAPSHOT_PAGE_BYTES};
use vireo_protocol::takeover::{Takeover, TakeoverPhase};
use vireo_protocol::{FederationId, Receipt, RelayId, Signed, encode};
use vireo_state::{ReadError, RowSource, ScanLimit, decode_row};

use crate::history::read_head;
use crate::rows::*;
use crate::{RequestError, Transaction};

/// Returns one page of the snapshots above the sequence number `after`. There are none while a
/// repair collects them, because they would replace the newer ones that relays hold.
pub fn read_snapshots(
    source: &mut impl RowSource,
    federation: FederationId,
    after: u64,
) -> Result<Vec<RelaySnapshot>, ReadError> {
    let limit = ScanLimit { row_count: usize::MAX, byte_count: SNAPSHOT_PAGE_BYTES };
    let rows = SNAPSHOTS.scan(source, &build_snapshot_key(after), limit)?.decode_rows()?;
    if read_head(source)?.repair_stage == Some(RepairStage::Snapshots) {
        return Ok(Vec::new());
    }
    let convert_row = |(_, SnapshotRow { relay, sequence, content })| {
        let extension = SNAPSHOT_EXTENSIONS.join(&relay.0).read(source)?.unwrap_or_default();
        let evidence = ROLLBACK_EVIDENCE.join(&relay.0).read(source)?;
        let content = match (evidence, DOMAINS.join(&relay.0).read(source)?) {
            (evidence, Some(domain)) => encode(&(content, extension, evidence, Some(domain))),
            (Some(evidence), None) => encode(&(content, extension, Some(evidence))),
            (None, None) => encode(&(content, extension)),
        };
        Ok::<_, ReadError>(RelaySnapshot { federation, relay, sequence, content: content.into() })
    };
    let (mut page, mut byte_count) = (Vec::new(), 0);
    for snapshot in rows.into_iter().map(convert_row) {
        let snapshot = snapshot?;
        byte_count += snapshot.content.len();
        page.push(snapshot);
        if byte_count >= SNAPSHOT_PAGE_BYTES {
            break;
        }
    }
    Ok(page)
}

/// Returns the sequence number of the snapshot of `relay`, or 0 if it has none.
pub fn read_snapshot_sequence(
    source: &mut impl RowSource,
    relay: RelayId,
) -> Result<u64, ReadError> {
    Ok(SNAPSHOT_SEQUENCES.join(&relay.0).read(source)?.unwrap_or(0))
}

/// Returns whether, by its `snapshot`, a relay may continue the mirror segment of the register's
/// `epoch`: it is admitted, and no takeover, start or switch has followed that.
pub fn is_segment_current(snapshot: &RelaySnapshot, epoch: u64) -> bool {
    decode_snapshot(snapshot).is_ok_and(|(content, ..)| {
        content.admission == Admission::Admitted
            && content.takeover.phase == TakeoverPhase::Inactive
            && content.mirrors.is_some_and(|(register, deposit)| {
                register.epoch < epoch || (register.epoch == epoch && deposit.tails.is_empty())
            })
    })
}

/// Relays still store the shorter snapshots that earlier releases have signed.
fn decode_snapshot(
    RelaySnapshot { content, .. }: &RelaySnapshot,
) -> Result<SnapshotParts, ReadError> {
    decode_row(content)
        .or_else(|_| {
            decode_row(content).map(|(row, extension, evidence)| (row, extension, evidence, None))
        })
        .or_else(|_| decode_row(content).map(|(row, extension)| (row, extension, None, None)))
        .or_else(|_| decode_row(content).map(|row| (row, Default::default(), None, None)))
}

type SnapshotParts =
    (SnapshotContent, SnapshotExtension, Option<Signed<Receipt>>, Option<DomainRow>);

impl Transaction<'_> {
    /// Replaces the snapshot of `relay` if its rows have changed.
    pub(crate) fn update_snapshot(&mut self, relay: RelayId) -> Result<(), ReadError> {
        let Some(content) = self.build_snapshot(relay)? else { return Ok(()) };
        let has_new_extension = self.update_extension(relay)?;
        self.write_snapshot(relay, content, has_new_extension)
    }

    /// Gives the snapshot of `relay` a new sequence number, so that the other relays read it again.
    pub(crate) fn replace_snapshot(&mut self, relay: RelayId) -> Result<(), ReadError> {
        let content = self.build_snapshot(relay)?;
        content.map_or(Ok(()), |content| self.write_snapshot(relay, content, true))
    }

    pub(crate) fn merge_snapshot(&mut self, snapshot: &RelaySnapshot) -> Result<(), RequestError> {
        let (content, extension, evidence, domain) = decode_snapshot(snapshot)?;
        let stored = self.build_snapshot(snapshot.relay)?;
        let is_void = stored.as_ref().is_some_and(|stored| stored.generation > content.generation);
        self.merge_content(snapshot.relay, content, stored)?;
        if let Some(evidence) = evidence.filter(|_| !is_void) {
            for prefix in [ROLLBACK_EVIDENCE, RECEIPTS] {
                self.merge_receipt(&prefix, snapshot.relay, &evidence)?;
            }
        }
        if let Some(domain) = domain.filter(|_| !is_void) {
            self.merge_domain(snapshot.relay, domain)?;
        }
        if is_void { Ok(()) } else { self.merge_extension(snapshot.relay, extension) }
    }

    fn merge_content(
        &mut self,
        relay: RelayId,
        presented: SnapshotContent,
        stored: Option<SnapshotContent>,
    ) -> Result<(), RequestError> {
        let merged = stored.iter().cloned().fold(presented, merge_contents);
        if stored.as_ref() == Some(&merged) {
            return Ok(());
        }
        let previous_takeover = self.read_takeover(relay)?;
        self.set_export_listed(&previous_takeover, false)?;
        self.write_takeover(&merged.takeover);
        if let Some((register, deposit)) = &merged.mirrors {
            MIRROR_REGISTERS.join(&relay.0).write(self.state, register);
            DEPOSITS.join(&relay.0).write(self.state, deposit);
        }
        match merged.remaining_arrival_count {
            Some(count) => CLOSING_RELAYS.join(&relay.0).write(self.state, &count),
            None => CLOSING_RELAYS.join(&relay.0).delete(self.state),
        }
        WITHDRAWN_BOOTS.join(&relay.0).write(self.state, &merged.withdrawn_boot_ids);
        let receipt = RECEIPTS.join(&relay.0).read(self.state)?;
        if receipt.is_some_and(|receipt| merged.withdrawn_boot_ids.contains(&receipt.boot_id)) {
            RECEIPTS.join(&relay.0).delete(self.state);
        }
        if stored.is_none_or(|stored| stored.admission != merged.admission) {
            self.write_relay(RelayRow { relay, admission: merged.admission, descriptor: None })?;
        }
        Ok(self.write_snapshot(relay, merged, false)?)
    }

    fn merge_extension(
        &mut self,
        relay: RelayId,
        presented: SnapshotExtension,
    ) -> Result<(), RequestError> {
        let key = SNAPSHOT_EXTENSIONS.join(&relay.0);
        if presented.sequence <= key.read(self.state)?.unwrap_or_default().sequence {
            return Ok(());
        }
        key.write(self.state, &presented);
        EXPORT_CONSENTS.join(&relay.0).write(self.state, &presented.export_consents);
        FALLBACK_EXPORTERS.join(&relay.0).write(self.state, &presented.fallback_exporters);
        if let Some(value) = presented.possible_start {
            POSSIBLE_STARTS.join(&relay.0).write(self.state, &value);
        }
        match presented.policy_export {
            Some(export) => POLICY_EXPORTS.join(&relay.0).write(self.state, &export),
            None => POLICY_EXPORTS.join(&relay.0).delete(self.state),
        }
        match self.get_admission(relay)? {
            Some(admission @ Admission::Admitted) => {
                self.write_relay(RelayRow { relay, admission, descriptor: presented.descriptor })
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the extension has changed. While a repair collects snapshots, a new sequence
    /// number would make the restored rows outrank all of them.
    fn update_extension(&mut self, relay: RelayId) -> Result<bool, ReadError> {
        let key = SNAPSHOT_EXTENSIONS.join(&relay.0);
        let previous = key.read(self.state)?.unwrap_or_default();
        let mut extension = SnapshotExtension {
            sequence: previous.sequence,
            descriptor: RELAYS.join(&relay.0).read(self.state)?.and_then(|row| row.descriptor),
            export_consents: EXPORT_CONSENTS.join(&relay.0).read(self.state)?.unwrap_or_default(),
            fallback_exporters: self.read_fallback_exporters(relay)?,
            possible_start: POSSIBLE_STARTS.join(&relay.0).read(self.state)?,
            policy_export: POLICY_EXPORTS.join(&relay.0).read(self.state)?,
        };
        let has_changed = extension != previous
            && read_head(self.state)?.repair_stage != Some(RepairStage::Snapshots);
        if has_changed {
            extension.sequence = self.record_decision()?;
            key.write(self.state, &extension);
        }
        Ok(has_changed)
    }

    fn build_snapshot(&mut self, relay: RelayId) -> Result<Option<SnapshotContent>, ReadError> {
        let Some(admission) = self.get_admission(relay)? else { return Ok(None) };
        let deposit = DEPOSITS.join(&relay.0).read(self.state)?.unwrap_or_default();
        let (head, takeover) = (read_head(self.state)?, self.read_takeover(relay)?);
        let mut content = SnapshotContent {
            generation: 0,
            admission,
            admission_version: 0,
            remaining_arrival_count: CLOSING_RELAYS.join(&relay.0).read(self.state)?,
            closing_version: 0,
            mirrors: Some((self.read_mirrors(relay)?, deposit))
                .filter(|mirrors| encode(mirrors).len() <= MAX_MIRROR_BYTES),
            takeover: Takeover {
                silence_ms: 0,
                remaining_count: None,
                wait_reason: None,
                ..takeover
            },
            withdrawn_boot_ids: WITHDRAWN_BOOTS
                .join(&relay.0)
                .read(self.state)?
                .unwrap_or_default(),
        };
        if let Some(SnapshotRow { content: previous, .. }) = self.read_snapshot(relay)? {
            let [was_closing, is_closing] =
                [&previous, &content].map(|content| content.remaining_arrival_count.is_some());
            content.generation = previous.generation;
            content.admission_version =
                previous.admission_version + u64::from(previous.admission != admission);
            content.closing_version =
                previous.closing_version + u64::from(was_closing != is_closing);
        }
        if head.repair_stage.is_none() {
            content.generation = head.get_generation();
        }
        Ok(Some(content))
    }

    fn read_snapshot(&mut self, relay: RelayId) -> Result<Option<SnapshotRow>, ReadError> {
        let sequence = SNAPSHOT_SEQUENCES.join(&relay.0).read(self.state)?;
        sequence.map_or(Ok(None), |sequence| build_snapshot_key(sequence).read(self.state))
    }

    fn write_snapshot(
        &mut self,
        relay: RelayId,
        content: SnapshotContent,
        has_new_extension: bool,
    ) -> Result<(), ReadError> {
        match self.read_snapshot(relay)? {
            Some(previous) if previous.content == content && !has_new_extension => return Ok(()),
            Some(previous) => build_snapshot_key(previous.sequence).delete(self.state),
            None => {}
        }
        let sequence = self.record_decision()?;
        build_snapshot_key(sequence).insert(self.state, &SnapshotRow { relay, sequence, content });
        SNAPSHOT_SEQUENCES.join(&relay.0).write(self.state, &sequence);
        Ok(())
    }
}

/// A tie keeps the `stored` part.
fn merge_contents(presented: SnapshotContent, stored: SnapshotContent) -> SnapshotContent {
    // Whatever a finished repair has not merged is void.
    if presented.generation != stored.generation {
        return max_by_key(presented, stored, |content| content.generation);
    }
    let admission = max_by_key(&presented, &stored, |content| {
        let is_final = content.admission == Admission::Decommissioned;
        (is_final, content.admission_version, content.admission == Admission::Revoked)
    });
    let closing = max_by_key(&presented, &stored, |content| {
        (content.closing_version, content.remaining_arrival_count.map(Reverse))
    });
    let mirrors = max_by_key(&presented.mirrors, &stored.mirrors, |mirrors| {
        mirrors.as_ref().map(|(register, deposit)| {
            (register.epoch, Reverse(register.segments.len()), deposit.tails.len())
        })
    });
    let takeover = max_by_key(&presented.takeover, &stored.takeover, |takeover| {
        let Takeover { epoch, phase, base, is_disk_lost, lost_mirrors, .. } = takeover;
        let phase_index = match phase {
            TakeoverPhase::Sealing | TakeoverPhase::Returning => 0,
            TakeoverPhase::Exporting | TakeoverPhase::Inactive => 1,
            TakeoverPhase::Complete => 2,
        };
        (*epoch, phase_index, base.is_some(), *is_disk_lost, lost_mirrors.len())
    });
    let boots = max_by_key(&presented, &stored, |content| content.withdrawn_boot_ids.len());
    SnapshotContent {
        generation: stored.generation,
        admission: admission.admission,
        admission_version: admission.admission_version,
        remaining_arrival_count: closing.remaining_arrival_count,
        closing_version: closing.closing_version,
        mirrors: mirrors.clone(),
        takeover: takeover.clone(),
        withdrawn_boot_ids: boots.withdrawn_boot_ids.clone(),
    }
}

/// Every relay holds every snapshot. This admits about 80 segments; a register usually has one.
const MAX_MIRROR_BYTES: usize = 16 << 10;
