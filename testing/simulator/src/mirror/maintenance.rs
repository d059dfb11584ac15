//! A writer's backfills, catch-ups and trims.

use vireo_mirror_rules::{
    Coverage, FormerCopy, Mirror, PartLabel, apply_operation, list_abandoned_parts,
    list_replaced_damage,
};
use vireo_protocol::encode;
use vireo_protocol::mirror::{LogPosition, MirrorOperation, SegmentHandle, SegmentId, StoredPart};

use super::Condition;
use super::world::{RELAY, World, create_handle, create_header, get_node_index};

impl World {
    /// Uploads a checkpoint, or its next half if `is_partial`, and trims what is no longer needed.
    pub fn backfill_mirror(&mut self, machine: usize, slot: usize, is_partial: bool) -> Option<()> {
        let writer = self.get_writer(machine)?;
        let (register, confirmed) = (writer.register.clone(), writer.source.confirmed_position());
        let segment = register.segments.last()?;
        let mirror = get_node_index(&segment.mirrors[slot]);
        let handle = create_handle(segment, &segment.mirrors[slot]);
        let mut copies = self.list_copies(&register, [mirror]);
        copies.retain(|copy| !copy.is_damaged);
        let coverage = Coverage::compute_for_mirror(&copies, segment);
        let range = match (is_partial, coverage.next_key.is_empty()) {
            (false, _) => ALL_KEYS,
            (true, true) => (&[][..], Some(MIDDLE_KEY)),
            (true, false) => (MIDDLE_KEY, None),
        };
        let label = create_label(confirmed, range);
        let mut parts = copies.iter().flat_map(|copy| &copy.parts);
        let is_current = coverage.is_complete && confirmed.index <= coverage.checkpoint_index;
        if !is_current && parts.all(|part| part.label != label) && self.admit_upload(machine)? {
            upload_part(&mut self.mirrors[mirror].rules, handle, &label)?;
        }
        let mut copies = self.list_copies(&register, [mirror]);
        if self.lacks(Condition::KeepDamagedSegment) {
            let parts = copies.iter_mut().flat_map(|copy| &mut copy.parts);
            parts.for_each(|part| part.label.end_key = None);
        }
        let mut trims = list_replaced_damage(&register, &copies);
        let mut copies = self.list_copies(&register, [mirror]);
        copies.retain(|copy| !copy.is_damaged);
        trims.extend(Coverage::compute_for_mirror(&copies, segment).list_trims(&copies));
        if self.lacks(Condition::KeepCompletedParts) {
            let parts = copies.iter_mut().flat_map(|copy| &mut copy.parts);
            parts.for_each(|part| _ = part.label.end_key.get_or_insert(vec![u8::MAX]));
        }
        trims.extend(list_abandoned_parts(&register, &copies));
        for trim in trims {
            let rules = &mut self.mirrors[mirror].rules;
            rules
                .trim_segment(RELAY, handle, trim.segment, trim.through_index, trim.part_ids)
                .ok()?;
        }
        Some(())
    }

    /// A successor can delete each upload of a superseded writer, so only a few keep the model finite.
    fn admit_upload(&mut self, machine: usize) -> Option<bool> {
        let owner_id = self.get_last_segment().writer_id;
        let writer = self.get_writer(machine)?;
        let is_admitted = writer.late_upload_count < MAX_LATE_UPLOAD_COUNT;
        writer.late_upload_count += u8::from(is_admitted && writer.id != owner_id);
        Some(is_admitted)
    }

    /// Proposes a segment whose mirrors first get the records that their former copies lack.
    pub fn catch_up_mirrors(&mut self, machine: usize, mask: u8) -> Option<()> {
        let id = SegmentId(self.transmissions.len() as u128);
        let writer = self.get_writer(machine)?;
        let (register, base) = (writer.register.clone(), writer.source.confirmed_position());
        let epoch = writer.source.next_epoch();
        // The proposal takes effect only when it is delivered, which is after these appends.
        self.propose_segment(machine, mask, false)?;
        for mirror in self.list_mirrors(mask) {
            let (index, handle) =
                (get_node_index(&mirror), SegmentHandle { id, epoch, boot_id: mirror.boot_id });
            let copy = FormerCopy::find(&register, &self.list_copies(&register, [index]));
            for record_index in copy.map_or(base.index, |copy| copy.last_index) + 1..=base.index {
                let header = create_header(base, record_index);
                self.mirrors[index].rules.append_block(RELAY, handle, header, 1).ok()?;
            }
        }
        Some(())
    }

    pub fn drop_segments(&mut self, machine: usize) -> Option<()> {
        let register = self.get_writer(machine)?.register.clone();
        let last = register.segments.last()?;
        let mut needed_epoch = last.epoch;
        for mirror in last.mirrors.iter().filter(|_| !self.lacks(Condition::BackfillBeforeDrop)) {
            let copies = self.list_copies(&register, [get_node_index(mirror)]);
            let coverage = Coverage::compute_for_mirror(&copies, last);
            needed_epoch = needed_epoch.min(coverage.get_first_needed_epoch());
        }
        let first_retained = register.segments.iter().find(|item| item.epoch >= needed_epoch)?.id;
        let operation = MirrorOperation::DropBefore { epoch: register.epoch, first_retained };
        apply_operation(&mut self.register, operation).ok()?;
        (needed_epoch > 0 || self.lacks(Condition::BackfillBeforeRelease)).then_some(())?;
        let operation = MirrorOperation::ReleaseFormerMirrors { epoch: register.epoch };
        apply_operation(&mut self.register, operation).ok().map(drop)
    }
}

/// Adds one part that covers every key.
pub(super) fn upload_checkpoint(
    mirror: &mut Mirror,
    handle: SegmentHandle,
    state: LogPosition,
) -> Option<()> {
    upload_part(mirror, handle, &create_label(state, ALL_KEYS))
}

/// The label's `tail` records the state that the part holds.
fn create_label(state: LogPosition, (start_key, end_key): KeyRange) -> PartLabel {
    let (start_key, end_key) = (start_key.to_vec(), end_key.map(Vec::from));
    PartLabel { index: state.index, tail: state, start_key, end_key, ..PartLabel::default() }
}

fn upload_part(mirror: &mut Mirror, handle: SegmentHandle, label: &PartLabel) -> Option<()> {
    let id = mirror.allocate_file(RELAY, handle).ok()?;
    mirror
        .add_part(RELAY, handle, StoredPart { id, byte_count: 1, label: encode(label).into() })
        .ok()
}

type KeyRange = (&'static [u8], Option<&'static [u8]>);
const ALL_KEYS: KeyRange = (&[], None);
/// Both halves of a checkpoint.
const MAX_LATE_UPLOAD_COUNT: u8 = 2;
const MIDDLE_KEY: &[u8] = &[1];
