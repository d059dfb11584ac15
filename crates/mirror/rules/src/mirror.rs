//! A mirror's rules: what it appends, seals and deletes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{
    BlockHeader, MAX_SEGMENT_COUNT, MirrorRefusal, MirrorRegister, Reopening, Segment,
    SegmentHandle, SegmentId, StoredPart,
};

use crate::{BlockLayout, Catalog, Change, FileEffect, SegmentKey};

/// One start of a mirror.
///
/// The caller makes the result of [`Self::take_changes`] durable before it sends any answer. If it
/// cannot, it starts again from its disk with another boot id.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Mirror {
    boot_id: u64,
    catalog: Catalog,
    /// One entry for each admitted relay at most. A restart resumes no sealed segment, so it is not stored.
    sealed_epochs: BTreeMap<RelayId, u64>,
    /// The handle of each stored segment that accepts writes. A *resumed* one has an earlier boot id.
    open_handles: BTreeMap<SegmentKey, SegmentHandle>,
    /// The segments that were open before a reboot. Only their writer can open them again.
    suspended_handles: BTreeMap<SegmentKey, SegmentHandle>,
    /// The size of each source that has a file.
    source_bytes: BTreeMap<RelayId, u64>,
    changes: Vec<(SegmentKey, Change, FileEffect)>,
}

/// What a mirror keeps in its restart record about an unsealed segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OpenSegment {
    /// The relay that writes it.
    pub source: RelayId,
    /// The handle that the relay presents.
    pub handle: SegmentHandle,
    /// The index and number of the last block. The log of a segment never forks.
    pub last_block: Option<(u64, u32)>,
}

impl Mirror {
    /// Starts a mirror. `boot_id` must differ from that of every earlier start.
    pub fn new(boot_id: u64, catalog: Catalog) -> Self {
        let mut source_bytes = BTreeMap::new();
        for ((source, _), extent) in catalog.iterate_files().filter(|file| file.1.byte_count > 0) {
            *source_bytes.entry(source).or_default() += extent.byte_count;
        }
        Self {
            boot_id,
            catalog,
            sealed_epochs: BTreeMap::new(),
            open_handles: BTreeMap::new(),
            suspended_handles: BTreeMap::new(),
            source_bytes,
            changes: Vec::new(),
        }
    }

    /// Returns the id of this start.
    pub fn boot_id(&self) -> u64 {
        self.boot_id
    }

    /// Returns the metadata, including the changes that are not yet taken.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Returns the size of the files of each source, unless that is 0.
    pub fn source_bytes(&self) -> &BTreeMap<RelayId, u64> {
        &self.source_bytes
    }

    /// Returns the changes since the last call.
    pub fn take_changes(&mut self) -> Vec<(SegmentKey, Change, FileEffect)> {
        std::mem::take(&mut self.changes)
    }

    /// Checks that the segment may be written, and creates it if necessary.
    pub fn open_segment(
        &mut self,
        source: RelayId,
        handle: SegmentHandle,
    ) -> Result<SegmentKey, MirrorRefusal> {
        let is_sealed = self.sealed_epochs.get(&source).is_some_and(|&epoch| handle.epoch <= epoch);
        let key = (source, handle.id);
        if self.open_handles.get(&key) == Some(&handle) {
            return Ok(key);
        } else if is_sealed || handle.boot_id != self.boot_id {
            return Err(MirrorRefusal::Sealed);
        }
        let stored_epoch = self.catalog.get_epoch(key);
        if stored_epoch.is_none()
            && self.catalog.iterate_source(source).count() >= MAX_STORED_SEGMENT_COUNT
        {
            return Err(MirrorRefusal::Full);
        }
        // A source may open a segment again with a later epoch, if it has not proposed it yet.
        if stored_epoch < Some(handle.epoch) {
            self.record_change(key, Change::Create { epoch: handle.epoch });
        }
        self.open_handles.insert(key, handle);
        Ok(key)
    }

    /// Returns the content of the restart record. The caller stores it after its sync, and before
    /// any answer.
    pub fn list_open_segments(&self) -> impl Iterator<Item = OpenSegment> {
        self.open_handles.iter().map(|(&key, &handle)| OpenSegment {
            source: key.0,
            handle,
            last_block: self.get_last_block(key).expect("an open segment is stored"),
        })
    }

    /// Accepts further writes to those `segments` of the previous process that the disk contains.
    ///
    /// This start has another boot id, so it is no witness of their tails in a takeover.
    pub fn resume_segments(&mut self, segments: &[OpenSegment]) {
        for &OpenSegment { source, handle, last_block } in segments {
            if self.get_last_block((source, handle.id)) >= Some(last_block) {
                self.open_handles.insert((source, handle.id), handle);
            }
        }
    }

    /// Returns the segments that may be reopened after a reboot. The caller stores the list durably
    /// before it answers a seal or a reopening.
    pub fn list_unsealed_segments(&self) -> Vec<(RelayId, SegmentHandle)> {
        let handles = self.suspended_handles.iter().chain(&self.open_handles);
        BTreeMap::from_iter(handles).into_iter().map(|(key, &handle)| (key.0, handle)).collect()
    }

    /// Takes the stored result of [`Self::list_unsealed_segments`].
    pub fn suspend_segments(&mut self, segments: &[(RelayId, SegmentHandle)]) {
        let handles = segments.iter().map(|&(source, handle)| ((source, handle.id), handle));
        self.suspended_handles.extend(handles);
    }

    /// Continues an unsealed segment, and returns the index of its last block.
    pub fn reopen_segment(
        &mut self,
        source: RelayId,
        reopening: Reopening,
    ) -> Result<u64, MirrorRefusal> {
        let (Reopening::SameWriter { handle, .. } | Reopening::NewWriter(handle)) = reopening;
        let key = (source, handle.id);
        let stored = self.catalog.segments.get(&key).ok_or(MirrorRefusal::Sealed)?;
        let last_index = stored.last_block.map_or(0, |block| block.index);
        let open_handle = self.open_handles.get(&key);
        let is_allowed = match reopening {
            Reopening::SameWriter { synced_index, .. } => {
                let is_partial = stored.last_block.is_some_and(|block| !block.is_last);
                open_handle.or(self.suspended_handles.get(&key)) == Some(&handle)
                    && last_index.saturating_sub(is_partial.into()) >= synced_index
            }
            Reopening::NewWriter(_) => open_handle.is_some_and(|open| open.epoch == handle.epoch),
        };
        if !is_allowed {
            return Err(MirrorRefusal::Sealed);
        }
        // Appends of the previous writer may still be on their way.
        self.seal_segments(source, handle.epoch);
        self.open_handles.insert(key, handle);
        Ok(last_index)
    }

    /// Returns whether `source` has a resumed or suspended segment.
    pub fn has_resumed_segment(&self, source: RelayId) -> bool {
        let mut handles = self.open_handles.iter().chain(&self.suspended_handles);
        handles.any(|(key, handle)| key.0 == source && handle.boot_id != self.boot_id)
    }

    /// Makes `source` switch from its resumed or suspended segment to a new one.
    pub fn seal_resumed_segments(&mut self, source: RelayId) {
        let boot_id = self.boot_id;
        self.retain_handles(|key, handle| key.0 != source || handle.boot_id == boot_id);
    }

    /// Keeps the next process from resuming the segments of `source`, unless it writes to them again.
    pub fn close_segments(&mut self, source: RelayId) {
        self.retain_handles(|key, _| key.0 != source);
    }

    fn retain_handles(&mut self, is_kept: impl Fn(&SegmentKey, &SegmentHandle) -> bool) {
        self.open_handles.retain(|key, handle| is_kept(key, handle));
        self.suspended_handles.retain(|key, handle| is_kept(key, handle));
    }

    /// Returns `None` unless the segment is stored.
    fn get_last_block(&self, key: SegmentKey) -> Option<Option<(u64, u32)>> {
        Some(self.catalog.segments.get(&key)?.last_block.map(|block| (block.index, block.number)))
    }

    /// Appends a block of `byte_count` bytes to the log. Returns false if the log already has it.
    pub fn append_block(
        &mut self,
        source: RelayId,
        handle: SegmentHandle,
        header: BlockHeader,
        byte_count: u64,
    ) -> Result<bool, MirrorRefusal> {
        let key = self.open_segment(source, handle)?;
        Ok(self.extend_log(key, header, byte_count, BlockLayout::default())? != FileEffect::None)
    }

    /// Like [`Self::append_block`], for a segment that the caller has opened, or for a direct block
    /// that a start finds on the disk. Returns where the block belongs, unless the log already has it.
    pub fn extend_log(
        &mut self,
        key: SegmentKey,
        header: BlockHeader,
        byte_count: u64,
        layout: BlockLayout,
    ) -> Result<FileEffect, MirrorRefusal> {
        let address = (header.index, header.number);
        let is_next = match self.catalog.segments[&key].last_block {
            None => header.number == 0,
            Some(last) if address <= (last.index, last.number) => return Ok(FileEffect::None),
            Some(last) if last.hash != header.previous_hash => false,
            Some(last) if last.is_last => address == (last.index.wrapping_add(1), 0),
            Some(last) => address == (last.index, last.number.wrapping_add(1)),
        };
        if !is_next {
            let detail = format!("block {address:?} does not continue the hash chain");
            return Err(MirrorRefusal::Invalid(detail));
        }
        let change = match layout == BlockLayout::default() {
            true => Change::Append { header, byte_count },
            false => Change::AppendWithLayout { header, byte_count, layout },
        };
        Ok(self.record_change(key, change))
    }

    /// Returns an unused file number, which becomes the id of a part.
    pub fn allocate_file(
        &mut self,
        source: RelayId,
        handle: SegmentHandle,
    ) -> Result<u64, MirrorRefusal> {
        let key = self.open_segment(source, handle)?;
        self.record_change(key, Change::AllocateFile);
        Ok(self.catalog.last_file())
    }

    /// Lists a part whose file is durable.
    pub fn add_part(
        &mut self,
        source: RelayId,
        handle: SegmentHandle,
        part: StoredPart,
    ) -> Result<(), MirrorRefusal> {
        let key = self.open_segment(source, handle)?;
        let parts = self.catalog.iterate_source(source).flat_map(|(_, segment)| &segment.parts);
        let sizes = parts.chain([&part]).map(|part| size_of::<StoredPart>() + part.label.len());
        if sizes.sum::<usize>() > MAX_PART_LIST_BYTES {
            return Err(MirrorRefusal::Full);
        }
        self.record_change(key, Change::AddPart(part));
        Ok(())
    }

    /// Deletes data of `segment` on behalf of the writer of `handle`.
    pub fn trim_segment(
        &mut self,
        source: RelayId,
        handle: SegmentHandle,
        segment: SegmentId,
        through_index: u64,
        part_ids: Vec<u64>,
    ) -> Result<(), MirrorRefusal> {
        self.open_segment(source, handle)?;
        if self.catalog.segments.contains_key(&(source, segment)) {
            self.record_change((source, segment), Change::Trim { through_index, part_ids });
        }
        Ok(())
    }

    /// Refuses all later writes to the segments of `source` up to `epoch`, known or not.
    pub fn seal_segments(&mut self, source: RelayId, epoch: u64) {
        let sealed_epoch = self.sealed_epochs.entry(source).or_default();
        *sealed_epoch = epoch.max(*sealed_epoch);
        self.retain_handles(|key, handle| key.0 != source || handle.epoch > epoch);
    }

    /// Records that a file of the segment has changed or missing bytes. Returns whether that is new.
    pub fn mark_damaged(&mut self, key: SegmentKey) -> bool {
        let is_new = self.catalog.segments.get(&key).is_some_and(|segment| !segment.is_damaged);
        if is_new {
            self.record_change(key, Change::MarkDamaged);
        }
        is_new
    }

    /// Deletes the segments that `register`, which may be out of date, can never list again.
    /// An empty one stays for as long: its absence would look like the loss of this disk.
    pub fn delete_unlisted(&mut self, source: RelayId, register: &MirrorRegister) {
        let segments = self.catalog.iterate_source(source).filter(|(id, stored)| {
            stored.epoch <= register.epoch
                && register.segments.iter().all(|segment| segment.id != *id)
        });
        self.delete_segments(source, segments.map(|(id, _)| id).collect());
    }

    /// Deletes the segments that `register` keeps only for other mirrors, if it names `own_key` in no
    /// stored one. `register` may be out of date.
    ///
    /// A writer that returns to this mirror counts those segments again. It first opens a segment
    /// with a later epoch, so any such segment prevents the deletion.
    pub fn delete_released(
        &mut self,
        source: RelayId,
        register: &MirrorRegister,
        own_key: RelayId,
    ) {
        let is_stored = |segment: &&Segment| self.catalog.get_epoch((source, segment.id)).is_some();
        let segments = register.segments.iter().filter(is_stored);
        let mut mirrors = segments.clone().flat_map(Segment::iterate_addresses);
        if self.catalog.find_last_epoch(source) <= Some(register.epoch)
            && mirrors.all(|mirror| mirror.key != own_key)
        {
            self.delete_segments(source, segments.map(|segment| segment.id).collect());
        }
    }

    fn delete_segments(&mut self, source: RelayId, ids: Vec<SegmentId>) {
        for id in ids {
            self.retain_handles(|&key, _| key != (source, id));
            self.record_change((source, id), Change::Delete);
        }
    }

    fn record_change(&mut self, key: SegmentKey, change: Change) -> FileEffect {
        let source_bytes = self.source_bytes.entry(key.0).or_default();
        let other_bytes = self.catalog.stored_bytes() - *source_bytes;
        let effect = self.catalog.apply_change(key, &change);
        *source_bytes = self.catalog.stored_bytes() - other_bytes;
        if *source_bytes == 0 {
            self.source_bytes.remove(&key.0);
        }
        self.changes.push((key, change, effect.clone()));
        effect
    }
}

/// For each source: a full register, and as many segments that await deletion.
const MAX_STORED_SEGMENT_COUNT: usize = 2 * MAX_SEGMENT_COUNT;
/// Keeps a source's list of segments within one frame. It admits over 2,500 parts.
const MAX_PART_LIST_BYTES: usize = 768 << 10;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn empty_segment_stays_until_the_register_has_reached_its_latest_epoch() {
        let (mut mirror, source) = (Mirror::new(1, Catalog::default()), RelayId([2; 32]));
        for epoch in [4, 5, 3] {
            let handle = SegmentHandle { id: SegmentId(6), epoch, boot_id: 1 };
            mirror.open_segment(source, handle).unwrap();
        }
        for (epoch, is_stored) in [(3, true), (4, true), (5, false)] {
            mirror.delete_unlisted(source, &MirrorRegister { epoch, segments: Vec::new() });
            assert_eq!(mirror.catalog().has_source(source), is_stored, "epoch {epoch}");
        }
    }
}
