//! The state of the simulated directory, mirrors and relay machines.

use std::collections::BTreeSet;

use vireo_mirror_rules::{
    Adoption, Catalog, ExportSeal, LocalLog, Mirror, SegmentCopy, Source, Startup,
};
use vireo_protocol::mirror::{
    BlockHeader, LogPosition, MirrorAddress, MirrorKind, MirrorRegister, Segment, SegmentHandle,
    SegmentId, SegmentMirror,
};
use vireo_protocol::{RelayId, decode};

use super::{Condition, MirrorBounds};

pub(super) const RELAY: RelayId = RelayId([0xff; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct World {
    /// The counts are those that remain.
    pub bounds: MirrorBounds,
    pub register: MirrorRegister,
    /// The value before the last append, which a delayed answer returns.
    pub stale_register: MirrorRegister,
    pub mirrors: Vec<MirrorNode>,
    pub machines: [Machine; 2],
    pub relay_snapshot: LocalDisk,
    /// Indexed by segment id.
    pub transmissions: Vec<Transmission>,
    /// Present from a takeover until the next segment.
    pub export_seal: Option<ExportSeal>,
    pub recorded_tails: Vec<(usize, Option<LogPosition>)>,
    pub record_count: u32,
    /// The longest log that any process has confirmed.
    pub confirmed: LogPosition,
    /// The one disk that is old or empty, until every copy is complete again.
    pub faulty_disk: Option<Disk>,
    pub violation: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Disk {
    Relay,
    Mirror(usize),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct MirrorNode {
    pub rules: Mirror,
    pub snapshot: Catalog,
    /// The first boot after the last rollback or erasure of the disk.
    pub rollback_boot_id: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Machine {
    pub disk: LocalDisk,
    pub process: Process,
    /// Present from a crash until the next start.
    pub previous_writer: Option<Writer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LocalDisk {
    /// `None` if it is unreadable.
    pub log: Option<LocalLog>,
    pub has_unmirrored_commits: bool,
}

impl LocalDisk {
    pub fn new(log: LocalLog) -> Self {
        Self { log: Some(log), has_unmirrored_commits: false }
    }
}

impl Default for LocalDisk {
    fn default() -> Self {
        Self::new(LocalLog::default())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Process {
    #[default]
    Down,
    Starting(Startup),
    Running(Writer),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Writer {
    pub id: u64,
    pub source: Source,
    /// The source before its proposal, if [`Condition::SuspendDuringProposal`] is removed.
    pub unsuspended_source: Option<Source>,
    pub adoption: Adoption,
    /// The register in which the writer last found its own segment.
    pub register: MirrorRegister,
    pub proposal: Option<SegmentId>,
    pub entries: Vec<Entry>,
    pub synced_count: usize,
    /// The parts that it has uploaded since it was superseded.
    pub late_upload_count: u8,
    /// Whether the mirrors could not restore the relay at any time since its segment was activated.
    pub has_only_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    pub sequence: u64,
    pub tail: LogPosition,
    /// What any process had confirmed when the entry was created. Its answers must reflect that.
    pub required: LogPosition,
}

/// Everything that was sent for one segment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Transmission {
    pub segment: Segment,
    pub is_self_contained: bool,
    pub machine: usize,
    pub entries: Vec<Entry>,
    /// For each mirror of the segment, how many of `entries` it has acknowledged.
    pub acknowledged_counts: Vec<usize>,
}

impl World {
    /// Returns a new relay that serves with its first segment.
    pub fn new(bounds: MirrorBounds) -> Self {
        let mirror = MirrorNode {
            rules: Mirror::new(0, Catalog::default()),
            snapshot: Catalog::default(),
            rollback_boot_id: 0,
        };
        let mut world = Self {
            bounds,
            register: MirrorRegister::default(),
            stale_register: MirrorRegister::default(),
            mirrors: vec![mirror; bounds.mirror_count.into()],
            machines: Default::default(),
            relay_snapshot: LocalDisk::default(),
            transmissions: Vec::new(),
            export_seal: None,
            recorded_tails: Vec::new(),
            record_count: 0,
            confirmed: LogPosition::default(),
            faulty_disk: None,
            violation: None,
        };
        world.start_first_writer();
        world.bounds = bounds;
        world
    }

    pub fn lacks(&self, condition: Condition) -> bool {
        self.bounds.without == Some(condition)
    }

    pub fn get_last_segment(&self) -> &Segment {
        self.register.segments.last().expect("the first segment is registered in `new`")
    }

    /// Returns the machine that proposed the register's last segment.
    pub fn get_owner(&self) -> usize {
        self.transmissions[self.get_last_segment().id.0 as usize].machine
    }

    pub fn get_writer(&mut self, machine: usize) -> Option<&mut Writer> {
        match &mut self.machines[machine].process {
            Process::Running(writer) => Some(writer),
            _ => None,
        }
    }

    /// Returns the current processes of the mirrors whose bits are set in `mask`.
    pub fn list_mirrors(&self, mask: u8) -> Vec<SegmentMirror> {
        let indexes = (0..self.bounds.mirror_count).filter(|index| mask & (1 << index) != 0);
        let create_mirror = |index: u8| SegmentMirror {
            address: MirrorAddress {
                kind: MirrorKind::Relay,
                key: RelayId([index; 32]),
                address: String::new(),
            },
            boot_id: self.mirrors[usize::from(index)].rules.boot_id(),
        };
        indexes.map(create_mirror).collect()
    }

    /// Returns what the mirrors with `indexes` hold of the segments of `register`.
    pub fn list_copies(
        &self,
        register: &MirrorRegister,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Vec<SegmentCopy> {
        let list_mirror = |index: usize| {
            let summaries = self.mirrors[index].rules.catalog().list_segments(RELAY);
            SegmentCopy::from_summaries(register, index, &summaries, |_, part| {
                decode(&part.label).ok()
            })
        };
        indexes.into_iter().flat_map(list_mirror).collect()
    }

    /// Omits the mirrors that `register` does not list, whose operators may have deleted them.
    pub fn list_registered_copies(&self, register: &MirrorRegister) -> Vec<SegmentCopy> {
        let mirrors = register.segments.iter().flat_map(|segment| &segment.mirrors);
        self.list_copies(register, BTreeSet::from_iter(mirrors.map(get_node_index)))
    }

    pub fn get_mirror_tail(&self, mirror: usize, segment: SegmentId) -> Option<LogPosition> {
        let summaries = self.mirrors[mirror].rules.catalog().list_segments(RELAY);
        summaries.into_iter().find(|summary| summary.id == segment)?.tail
    }
}

impl Writer {
    pub fn new(id: u64, source: Source, adoption: Adoption) -> Self {
        let (unsuspended_source, register, proposal, entries, synced_count) = Default::default();
        Self {
            id,
            source,
            unsuspended_source,
            adoption,
            register,
            proposal,
            entries,
            synced_count,
            late_upload_count: 0,
            has_only_copy: false,
        }
    }

    pub fn get_tail(&self) -> LogPosition {
        self.entries.last().map_or(self.adoption.base, |entry| entry.tail)
    }
}

pub(super) fn get_node_index(mirror: &SegmentMirror) -> usize {
    mirror.address.key.0[0].into()
}

pub(super) fn create_handle(segment: &Segment, mirror: &SegmentMirror) -> SegmentHandle {
    SegmentHandle { id: segment.id, epoch: segment.epoch, boot_id: mirror.boot_id }
}

/// Returns the first `index` records of `log`.
pub(super) fn get_prefix(log: LogPosition, index: u64) -> LogPosition {
    let suffix = (0..index).fold(log.hash, |bits, _| bits & bits.wrapping_sub(1));
    LogPosition { index: index.min(log.index), hash: log.hash & !suffix }
}

pub(super) fn is_prefix(prefix: LogPosition, log: LogPosition) -> bool {
    get_prefix(log, prefix.index) == prefix
}

/// Returns the block of record `index` of `log`.
pub(super) fn create_header(log: LogPosition, index: u64) -> BlockHeader {
    let (previous_hash, hash) = (get_prefix(log, index - 1).hash, get_prefix(log, index).hash);
    BlockHeader { index, number: 0, is_last: true, previous_hash, hash }
}
