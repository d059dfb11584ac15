//! The rule of a start: which log a relay continues, whatever happened to its disk.
//!
//! The relay and the simulator both repeat [`Startup::choose_step`] and perform its result. No step
//! deletes a copy unless another is known to contain it; missing state is never that evidence.

use std::collections::BTreeMap;

use vireo_protocol::mirror::{LogPosition, MirrorRegister, Segment, SegmentSummary};

use crate::sealed_tails::{SealedTails, choose_log};
use crate::{Adoption, LocalLog, Source, create_writer_id};

/// One attempt to start from one value of the register.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Startup {
    register: MirrorRegister,
    /// By the mirror's index in the last segment.
    answers: BTreeMap<usize, SealAnswer>,
    is_fenced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum SealAnswer {
    Tail(Option<LogPosition>),
    /// The mirror has lost the segment.
    Missing,
    DeclaredLost,
}

/// What a start finds on the relay's own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LocalState {
    /// The last commit that has a position in the hash chain. `None` if that is unreadable, or if
    /// the rows are not those of any one commit.
    pub log: Option<LocalLog>,
    /// Whether commits with `mirror.enabled = false` follow `log`.
    pub has_unmirrored_commits: bool,
    /// Whether the store contains the directory's receipt.
    pub has_receipt: bool,
    /// Whether a block is damaged, and this start has not tried a [`StartStep::Repair`].
    pub needs_repair: bool,
    /// Whether the log is damaged after `log`.
    pub has_lost_tail: bool,
}

/// What a start does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartStep {
    /// Wait for another mirror of the last segment to be sealed or declared lost.
    Seal,
    /// Raise the register's epoch, and call [`Startup::handle_fence`]. An earlier start may have
    /// proposed the local log as a base, and that proposal must not take effect after a restore.
    Fence,
    /// Make the store end at the base of `adoption`.
    Restore {
        /// The log to restore.
        adoption: Adoption,
        /// The local tail, if the records after it may suffice.
        prefix: Option<LogPosition>,
    },
    /// Try to replace the store, which is current, with an undamaged one.
    Repair(Adoption),
    /// The store ends at the base: continue with [`Startup::create_source`].
    Continue(Adoption),
    /// The register has no segment, so the store is the only copy.
    ContinueWithoutSegment,
    /// The store contains all that the register describes. Clear that, and start again.
    ClearRegister {
        /// The argument of `Clear`.
        epoch: u64,
    },
    /// The store and the mirrors may each hold commits that the other lacks. Change neither.
    KeepBothCopies,
    /// No copy contains the directory's receipt.
    ReportRollback,
}

impl Startup {
    /// `is_fenced` is true if an earlier attempt of this process has raised the epoch.
    pub fn new(register: MirrorRegister, is_fenced: bool) -> Self {
        Self { register, answers: BTreeMap::new(), is_fenced }
    }

    /// Returns the register.
    pub fn register(&self) -> &MirrorRegister {
        &self.register
    }

    /// Records the answer of a mirror of the last segment to a seal.
    pub fn handle_sealed(&mut self, mirror_index: usize, summaries: &[SegmentSummary]) {
        let id = self.register.segments.last().map(|segment| segment.id);
        let summary = summaries.iter().find(|summary| Some(summary.id) == id);
        let answer = summary.map_or(SealAnswer::Missing, |summary| SealAnswer::Tail(summary.tail));
        self.answers.entry(mirror_index).or_insert(answer);
    }

    /// Records that the operator has declared a mirror's copy of the last segment lost. It then
    /// counts as sealed and empty. The mirror's copies of earlier segments stay usable.
    pub fn handle_declared_loss(&mut self, mirror_index: usize) {
        self.answers.insert(mirror_index, SealAnswer::DeclaredLost);
    }

    /// Returns whether [`Self::handle_declared_loss`] has been called.
    pub fn has_declared_loss(&self) -> bool {
        self.answers.values().any(|&answer| answer == SealAnswer::DeclaredLost)
    }

    /// Handles the `register` after a [`StartStep::Fence`]. Returns false if it has another last
    /// segment, so that the start must begin again.
    pub fn handle_fence(&mut self, register: MirrorRegister) -> bool {
        self.is_fenced = register.segments.last() == self.register.segments.last();
        if self.is_fenced {
            self.register = register;
        }
        self.is_fenced
    }

    /// Returns the next step for a store in the state `local`.
    pub fn choose_step(&self, local: LocalState) -> StartStep {
        let check_receipt = |step| if local.has_receipt { step } else { StartStep::ReportRollback };
        let writer_epoch = local.log.map_or(0, |log| log.get_writer_epoch());
        if writer_epoch > self.register.epoch {
            // The directory has been rolled back, so its register must not roll back the relay.
            return match local.needs_repair || local.has_lost_tail {
                true => StartStep::KeepBothCopies,
                false => check_receipt(StartStep::ClearRegister { epoch: writer_epoch }),
            };
        }
        let Some(segment) = self.register.segments.last() else {
            return check_receipt(StartStep::ContinueWithoutSegment);
        };
        let tails = self.list_tails(segment, local);
        let Some(adoption) = choose_log(segment, &tails, local.log) else { return StartStep::Seal };
        let has_base = local.log.is_some_and(|log| log.tail == adoption.base);
        if local.has_unmirrored_commits && local.has_receipt && has_base && !local.needs_repair {
            StartStep::ClearRegister { epoch: self.register.epoch }
        } else if local.has_unmirrored_commits || !has_base {
            self.choose_restore(segment, local, adoption)
        } else if local.needs_repair {
            StartStep::Repair(adoption)
        } else if !local.has_receipt && tails.len() < segment.mirrors.len() {
            // A mirror that has answered may have withheld records.
            StartStep::Seal
        } else {
            check_receipt(StartStep::Continue(adoption))
        }
    }

    /// Returns the indexes of the last segment's mirrors that keep the start from continuing with
    /// `local`: those whose seal it awaits, or else those that report the tail that it lacks.
    pub fn list_awaited_mirrors(&self, local: LocalState) -> Vec<usize> {
        let Some(segment) = self.register.segments.last() else { return Vec::new() };
        let (tails, step) = (self.list_tails(segment, local), self.choose_step(local));
        let is_awaited = |index: &usize| match step {
            StartStep::Seal => !tails.contains_key(index),
            StartStep::Restore { adoption, .. } => {
                adoption.base != segment.base && tails.get(index) == Some(&Some(adoption.base))
            }
            _ => false,
        };
        (0..segment.mirrors.len()).filter(is_awaited).collect()
    }

    /// Returns the writer that follows a [`StartStep::Continue`].
    pub fn create_source(&self, adoption: Adoption, random: u32) -> Source {
        let epoch = self.register.epoch;
        Source::new(create_writer_id(epoch + 1, random), epoch, adoption)
    }

    fn choose_restore(
        &self,
        segment: &Segment,
        local: LocalState,
        adoption: Adoption,
    ) -> StartStep {
        let may_be_only_copy = match local.log {
            Some(_) => local.has_unmirrored_commits && (local.has_receipt || local.needs_repair),
            None => self.has_declared_loss(),
        };
        if may_be_only_copy {
            return StartStep::KeepBothCopies;
        } else if !self.is_fenced && local.log.is_some_and(|log| log.is_in_segment(segment)) {
            return StartStep::Fence;
        }
        let is_extensible = !local.has_unmirrored_commits && !local.needs_repair;
        let tail = local.log.map(|log| log.tail);
        let prefix = tail.filter(|tail| is_extensible && tail.index < adoption.base.index);
        StartStep::Restore { adoption, prefix }
    }

    /// A mirror that has lost the segment proves nothing about the end of the log, so it counts only
    /// once all others have answered. If the store is known to lack that end too, only the operator may
    /// accept the loss.
    fn list_tails(&self, segment: &Segment, local: LocalState) -> SealedTails {
        let counts_missing = self.answers.len() == segment.mirrors.len()
            && !local.has_lost_tail
            && local.log.is_some_and(|log| log.is_in_segment(segment));
        let convert_answer = |(&index, &answer): (&usize, &SealAnswer)| match answer {
            SealAnswer::Tail(tail) => Some((index, tail)),
            SealAnswer::Missing => counts_missing.then_some((index, None)),
            SealAnswer::DeclaredLost => Some((index, None)),
        };
        self.answers.iter().filter_map(convert_answer).collect()
    }
}

#[cfg(test)]
mod tests {
    use vireo_protocol::RelayId;
    use vireo_protocol::mirror::{MirrorAddress, MirrorKind, SegmentId, SegmentMirror};

    use super::*;

    const WRITER_ID: u64 = 7;

    fn create_position(index: u64) -> LogPosition {
        LogPosition { index, hash: index.into() }
    }

    /// The last segment has base 10, and needs each of its `mirror_count` mirrors for a commit.
    fn create_startup(mirror_count: usize, tails: &[LogPosition]) -> Startup {
        let address = MirrorAddress {
            kind: MirrorKind::Relay,
            key: RelayId([0; 32]),
            address: String::new(),
        };
        let (id, mirrors) =
            (SegmentId(1), vec![SegmentMirror { address, boot_id: 0 }; mirror_count]);
        let (base, quorum) = (create_position(10), mirror_count);
        let segments = vec![Segment {
            id,
            epoch: 3,
            writer_id: WRITER_ID,
            base,
            mirrors,
            quorum,
            image_mirror: None,
        }];
        let mut startup = Startup::new(MirrorRegister { epoch: 3, segments }, true);
        for (index, &tail) in tails.iter().enumerate() {
            let (tail, parts) = (Some(tail), Vec::new());
            let summary = SegmentSummary {
                id,
                first_index: 11,
                tail,
                log_bytes: 1,
                parts,
                is_damaged: false,
            };
            startup.handle_sealed(index, &[summary]);
        }
        startup
    }

    fn create_state(index: u64) -> LocalState {
        let log = Some(LocalLog { tail: create_position(index), writer_id: WRITER_ID });
        LocalState {
            log,
            has_unmirrored_commits: false,
            has_receipt: true,
            needs_repair: false,
            has_lost_tail: false,
        }
    }

    #[test]
    fn store_without_a_position_is_restored_unless_the_mirror_is_declared_lost() {
        let mut startup = create_startup(1, &[create_position(20)]);
        let local = LocalState { log: None, ..create_state(20) };
        assert!(matches!(startup.choose_step(local), StartStep::Restore { prefix: None, .. }));
        startup.handle_declared_loss(0);
        assert_eq!(startup.choose_step(local), StartStep::KeepBothCopies);
    }

    #[test]
    fn unmirrored_commits_replace_the_register_only_if_they_follow_the_mirrors_tail() {
        let startup = create_startup(1, &[create_position(20)]);
        let choose_step = |index, has_receipt| {
            let local = create_state(index);
            startup.choose_step(LocalState { has_unmirrored_commits: true, has_receipt, ..local })
        };
        assert_eq!(choose_step(20, true), StartStep::ClearRegister { epoch: 3 });
        assert_eq!(choose_step(19, true), StartStep::KeepBothCopies);
        assert!(matches!(choose_step(19, false), StartStep::Restore { prefix: None, .. }));
    }

    #[test]
    fn only_an_undamaged_store_replaces_a_rolled_back_register() {
        let log = LocalLog { tail: create_position(20), writer_id: create_writer_id(5, 1) };
        let (startup, local) =
            (create_startup(1, &[]), LocalState { log: Some(log), ..create_state(20) });
        assert_eq!(startup.choose_step(local), StartStep::ClearRegister { epoch: 5 });
        for (needs_repair, has_lost_tail) in [(true, false), (false, true)] {
            let step = startup.choose_step(LocalState { needs_repair, has_lost_tail, ..local });
            assert_eq!(step, StartStep::KeepBothCopies);
        }
    }

    #[test]
    fn false_hash_of_the_local_index_causes_no_restore() {
        let startup = create_startup(1, &[LogPosition { index: 20, hash: 999 }]);
        let step = startup.choose_step(create_state(20));
        assert!(matches!(step, StartStep::Continue(log) if log.base == create_position(20)));
    }

    #[test]
    fn only_the_mirror_with_the_longest_tail_is_awaited_and_can_be_declared_lost() {
        let mut startup = create_startup(2, &[create_position(20), create_position(u64::MAX)]);
        assert_eq!(startup.list_awaited_mirrors(create_state(20)), [1]);
        startup.handle_declared_loss(1);
        assert!(matches!(startup.choose_step(create_state(20)), StartStep::Continue(_)));
    }

    #[test]
    #[should_panic(expected = "a declaration covers the running source")]
    fn source_of_a_restore_is_not_awaited_before_a_failure() {
        let startup = create_startup(1, &[create_position(20)]);
        let local = LocalState { log: None, has_receipt: false, ..create_state(0) };
        assert!(matches!(startup.choose_step(local), StartStep::Restore { .. }));
        let awaited = startup.list_awaited_mirrors(local);
        assert!(awaited.is_empty(), "a declaration covers the running source");
    }

    #[test]
    fn erased_mirror_counts_only_once_the_others_have_answered() {
        let (mut startup, local) = (create_startup(2, &[]), create_state(15));
        startup.handle_sealed(0, &[]);
        assert_eq!(startup.choose_step(local), StartStep::Seal);
        startup.handle_sealed(1, &[]);
        assert!(matches!(startup.choose_step(local), StartStep::Continue(_)));
    }

    #[test]
    fn damaged_log_continues_without_an_erased_mirror_only_after_a_declaration() {
        let mut startup = create_startup(1, &[]);
        let local = LocalState { has_lost_tail: true, ..create_state(15) };
        startup.handle_sealed(0, &[]);
        assert_eq!(startup.list_awaited_mirrors(local), [0]);
        startup.handle_declared_loss(0);
        assert!(matches!(startup.choose_step(local), StartStep::Continue(_)));
    }

    #[test]
    fn rollback_is_reported_only_once_every_mirror_has_answered() {
        let (local, tail) =
            (LocalState { has_receipt: false, ..create_state(15) }, create_position(15));
        assert_eq!(create_startup(2, &[tail]).choose_step(local), StartStep::Seal);
        assert_eq!(create_startup(2, &[tail; 2]).choose_step(local), StartStep::ReportRollback);
    }
}
