//! The rules of a running relay: when a commit is confirmed, and how the mirrors change.

use std::collections::VecDeque;

use vireo_protocol::mirror::{
    LogPosition, MirrorAddress, MirrorRegister, Segment, SegmentId, SegmentMirror,
};

use crate::Adoption;

/// One writer of a relay's log, from its start until it stops or is superseded.
///
/// Its *entries* are numbered from 1 by a sequence. An entry is a record, or a barrier for answers
/// that write nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Source {
    writer_id: u64,
    /// The epoch of the register that this writer last read or wrote.
    epoch: u64,
    phase: Phase,
    /// Whether the base is on the local disk only, so that it may not be proposed yet.
    needs_base_copy: bool,
    /// See [`Self::set_copy_missing`].
    is_copy_missing: bool,
    /// The end of the log at each unconfirmed entry.
    unconfirmed: VecDeque<LogPosition>,
    confirmed: LogPosition,
    confirmed_sequence: u64,
    locally_synced_sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// The writer has no segment yet.
    Starting,
    /// The relay has data but no mirror yet. The local disk confirms alone.
    Unmirrored,
    /// The register may or may not list the segment.
    Proposing(Segment),
    Active {
        segment: Segment,
        synced_sequences: Vec<u64>,
    },
    Superseded,
}

/// What a register means for a [`Source`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegisterOutcome {
    /// Nothing has changed. A proposal must be repeated.
    Unchanged,
    /// The proposed segment is registered.
    Activated,
    /// Another party has changed the register. Only a new start may continue.
    Superseded,
}

impl Source {
    /// Creates the writer of a start that read the register at `epoch`, and whose disk holds the
    /// base of `adoption`. It confirms nothing before its first segment is registered.
    pub fn new(writer_id: u64, epoch: u64, adoption: Adoption) -> Self {
        Self {
            writer_id,
            epoch,
            phase: Phase::Starting,
            needs_base_copy: adoption.base != adoption.mirrored,
            is_copy_missing: false,
            unconfirmed: VecDeque::new(),
            confirmed: adoption.base,
            confirmed_sequence: 0,
            locally_synced_sequence: 0,
        }
    }

    /// Creates the writer of a relay whose register has no segment. If the log up to `tail` is not
    /// empty, it was confirmed without a mirror, and so is each commit until the first proposal.
    pub fn without_segment(writer_id: u64, epoch: u64, tail: LogPosition) -> Self {
        let phase = if tail.index == 0 { Phase::Starting } else { Phase::Unmirrored };
        Self {
            phase,
            ..Self::new(writer_id, epoch, Adoption { base: tail, mirrored: tail, writer_id })
        }
    }

    /// Continues the writer of the previous process, whose segment is the last of `register`.
    ///
    /// That process must have had no undecided proposal. `tail` must be the last record that it
    /// sent, because another record with that index would be acknowledged as a duplicate. The local
    /// disk and the segment's mirrors must have synced `tail`.
    pub fn resume_segment(register: &MirrorRegister, tail: LogPosition) -> Option<Self> {
        let segment = register.segments.last().filter(|segment| !segment.mirrors.is_empty())?;
        let Segment { writer_id, ref mirrors, .. } = *segment;
        let synced_sequences = vec![0; mirrors.len()];
        Some(Self {
            phase: Phase::Active { segment: segment.clone(), synced_sequences },
            ..Self::new(
                writer_id,
                register.epoch,
                Adoption { base: tail, mirrored: tail, writer_id },
            )
        })
    }

    /// Returns the id of this start.
    pub fn writer_id(&self) -> u64 {
        self.writer_id
    }

    /// Returns the epoch of the next segment.
    pub fn next_epoch(&self) -> u64 {
        self.epoch + 1
    }

    /// Returns whether the local disk confirms alone.
    pub fn is_unmirrored(&self) -> bool {
        self.phase == Phase::Unmirrored
    }

    /// Returns the sequence of the last entry whose outputs may be released.
    pub fn confirmed_sequence(&self) -> u64 {
        self.confirmed_sequence
    }

    /// Returns the last confirmed record.
    pub fn confirmed_position(&self) -> LogPosition {
        self.confirmed
    }

    /// Returns the sequence of the last entry.
    pub fn last_sequence(&self) -> u64 {
        self.confirmed_sequence + self.unconfirmed.len() as u64
    }

    /// Returns the last record, confirmed or not.
    pub fn get_tail(&self) -> LogPosition {
        self.unconfirmed.back().copied().unwrap_or(self.confirmed)
    }

    /// Adds an entry after which the log ends at `tail`, and returns its sequence.
    pub fn add_entry(&mut self, tail: LogPosition) -> u64 {
        self.unconfirmed.push_back(tail);
        self.last_sequence()
    }

    /// Records that the local disk has synced the entries up to `sequence`.
    pub fn handle_local_sync(&mut self, sequence: u64) {
        self.locally_synced_sequence = sequence;
        self.confirm_entries();
    }

    /// Records that a mirror of `segment_id` has synced the entries up to `sequence`.
    pub fn handle_mirror_sync(
        &mut self,
        segment_id: SegmentId,
        mirror_index: usize,
        sequence: u64,
    ) {
        if let Phase::Active { segment, synced_sequences } = &mut self.phase
            && segment.id == segment_id
        {
            synced_sequences[mirror_index] = sequence.max(synced_sequences[mirror_index]);
            self.confirm_entries();
        }
    }

    /// Records that the mirrors of the next proposal have synced the records of the base that were
    /// on the local disk only.
    pub fn handle_base_copied(&mut self) {
        self.needs_base_copy = false;
    }

    /// Sets whether the mirrors may lack older data, without which no new record can be restored.
    /// Nothing is confirmed while `is_missing`.
    pub fn set_copy_missing(&mut self, is_missing: bool) {
        self.is_copy_missing = is_missing;
        self.confirm_entries();
    }

    /// Stops confirming and returns the segment to append, which has no mirrors for a graceful
    /// stop. Returns `None` if the base is on one disk, a proposal is undecided, or the writer is
    /// superseded.
    pub fn propose_segment(
        &mut self,
        id: SegmentId,
        mirrors: Vec<SegmentMirror>,
        quorum: usize,
        image_mirror: Option<MirrorAddress>,
    ) -> Option<Segment> {
        if self.needs_base_copy || matches!(self.phase, Phase::Proposing(_) | Phase::Superseded) {
            return None;
        }
        let (epoch, writer_id) = (self.next_epoch(), self.writer_id);
        let segment =
            Segment { id, epoch, writer_id, base: self.confirmed, mirrors, quorum, image_mirror };
        self.phase = Phase::Proposing(segment.clone());
        Some(segment)
    }

    /// Handles a register that the directory returned at any earlier time. After
    /// [`RegisterOutcome::Activated`], the caller sends every unconfirmed entry to the new mirrors.
    pub fn handle_register(&mut self, register: &MirrorRegister) -> RegisterOutcome {
        let last_id = register.segments.last().map(|segment| segment.id);
        match &self.phase {
            Phase::Superseded => RegisterOutcome::Superseded,
            _ if register.epoch <= self.epoch => RegisterOutcome::Unchanged,
            Phase::Proposing(segment)
                if last_id == Some(segment.id) && register.epoch == segment.epoch =>
            {
                let synced_sequences = vec![0; segment.mirrors.len()];
                self.epoch = register.epoch;
                self.phase = Phase::Active { segment: segment.clone(), synced_sequences };
                RegisterOutcome::Activated
            }
            _ => {
                self.phase = Phase::Superseded;
                RegisterOutcome::Superseded
            }
        }
    }

    fn confirm_entries(&mut self) {
        let mirrored_sequence = match &self.phase {
            Phase::Unmirrored => u64::MAX,
            Phase::Active { segment, synced_sequences } if !self.is_copy_missing => {
                let has_quorum = |sequence: &u64| {
                    synced_sequences.iter().filter(|&other| other >= sequence).count()
                        >= segment.quorum
                };
                synced_sequences.iter().copied().filter(has_quorum).max().unwrap_or(0)
            }
            _ => 0,
        };
        while self.confirmed_sequence < mirrored_sequence.min(self.locally_synced_sequence)
            && let Some(position) = self.unconfirmed.pop_front()
        {
            self.confirmed = position;
            self.confirmed_sequence += 1;
        }
    }
}
