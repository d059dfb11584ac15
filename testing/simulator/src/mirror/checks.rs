//! The properties: confirmed logs never fork or get lost, and service returns after the faults.

use vireo_mirror_rules::{Coverage, may_have_intact_copy};
use vireo_protocol::mirror::{LogPosition, MirrorAddress, MirrorRegister};

use super::Condition;
use super::actions::Action;
use super::world::{
    Entry, Process, RELAY, World, create_handle, get_node_index, get_prefix, is_prefix,
};

impl World {
    /// Records that a process has released the outputs of `entry`.
    pub fn confirm_entry(&mut self, entry: Entry) {
        if !is_prefix(entry.required, entry.tail) {
            self.violation = Some("an answer lacks a commit that was confirmed before its request");
        } else if is_prefix(self.confirmed, entry.tail) {
            self.confirmed = entry.tail;
        } else if !is_prefix(entry.tail, self.confirmed) {
            self.violation = Some("two processes have confirmed different commits");
        }
    }

    pub fn check_durability(&self) -> Result<(), &'static str> {
        let disk = self.machines[self.get_owner()].disk.log.unwrap_or_default();
        let last = self.get_last_segment();
        // A store cannot undo commits, so a tail that no start adopts makes the whole disk useless.
        let is_usable = disk.writer_id == last.writer_id || disk.tail.index <= last.base.index;
        let local = if is_usable { disk.tail } else { LogPosition::default() };
        let is_stored = |log| is_prefix(log, local) || self.can_restore(&self.register, local, log);
        // A start adopts at least the base, and a checkpoint of the base replaces older states.
        let base = last.base;
        match is_prefix(self.confirmed, base) {
            true if !is_stored(base) => Err("the registered base cannot be restored"),
            false if !is_stored(self.confirmed) => Err("a confirmed commit cannot be restored"),
            _ => Ok(()),
        }
    }

    /// The mirrors of `register` have no complete copy. A writer must notice that if those that have lost
    /// data answer, whichever others do not.
    pub fn check_silent_mirrors(&mut self, register: &MirrorRegister) {
        // A successor deletes the segments of a superseded writer from mirrors that have lost nothing.
        if register.segments.last().is_none_or(|last| last.id != self.get_last_segment().id) {
            return;
        }
        let (mut listed_mask, mut faulty_mask) = (0, 0);
        for mirror in register.segments.iter().flat_map(|segment| &segment.mirrors) {
            let index = get_node_index(mirror);
            listed_mask |= 1 << index;
            faulty_mask |= u8::from(mirror.boot_id < self.mirrors[index].rollback_boot_id) << index;
        }
        let intact_mask = listed_mask & !faulty_mask;
        for silent_mask in (1..=intact_mask).filter(|mask| mask & !intact_mask == 0) {
            let [silent, answering] =
                [silent_mask, listed_mask & !silent_mask].map(|mask| self.list_mirrors(mask));
            let copies = self.list_copies(register, answering.iter().map(get_node_index));
            let is_silent = |address: &MirrorAddress| {
                silent.iter().any(|mirror| mirror.address == *address)
                    || self.lacks(Condition::SilentMirrorBound)
            };
            // An old disk that still has a segment looks like a mirror that lagged behind its quorum.
            // `rollback_within_a_segment_is_detected_while_a_lagging_mirror_is_silent` shows that bug.
            let resembles_lag = register.segments.iter().any(|segment| {
                let indexes = segment.mirrors.iter().map(get_node_index);
                indexes.filter(|index| silent_mask & 1 << index != 0).count() >= segment.quorum
                    && segment.mirrors.iter().any(|mirror| {
                        let index = get_node_index(mirror);
                        mirror.boot_id < self.mirrors[index].rollback_boot_id
                            && copies.iter().any(|copy| {
                                (copy.mirror_index, copy.segment) == (index, segment.id)
                            })
                    })
            });
            if !resembles_lag && may_have_intact_copy(register, copies, is_silent) {
                self.violation = Some("a silent mirror hides the loss of the mirrors' copy");
            }
        }
    }

    /// Returns whether the data that [`Coverage`] selects turns the log `local` into `target`.
    pub fn can_restore(
        &self,
        register: &MirrorRegister,
        local: LogPosition,
        target: LogPosition,
    ) -> bool {
        let copies = self.list_registered_copies(register);
        let coverage = Coverage::compute(&copies, target.index);
        let has_log_after = |index| {
            coverage.get_log_after(index).is_some_and(|ranges| {
                ranges.iter().all(|range| {
                    let tail = self.get_mirror_tail(range.copy.mirror_index, range.copy.segment);
                    is_prefix(get_prefix(tail.unwrap_or_default(), range.last_index), target)
                })
            })
        };
        let has_checkpoint = coverage.is_complete
            && coverage.parts.iter().all(|(_, part)| is_prefix(part.label.tail, target));
        (is_prefix(local, target) && has_log_after(local.index))
            || (has_checkpoint && has_log_after(coverage.checkpoint_index))
    }

    /// Returns whether the owner serves, and each of its open mirrors holds every confirmed commit.
    pub fn is_repaired(&self) -> bool {
        let (last, owner) = (self.get_last_segment(), self.get_owner());
        matches!(&self.machines[owner].process, Process::Running(writer) if writer.register.epoch == self.register.epoch)
            && !matches!(&self.machines[1 - owner].process, Process::Starting(startup) if startup.register().epoch >= last.epoch)
            && last.mirrors.iter().all(|mirror| {
                let index = get_node_index(mirror);
                let copies = self.list_copies(&self.register, [index]);
                let mut rules = self.mirrors[index].rules.clone();
                rules.open_segment(RELAY, create_handle(last, mirror)).is_ok()
                    && Coverage::compute(&copies, self.confirmed.index.max(last.base.index))
                        .is_complete
            })
    }

    /// Ends the faults and the second process. The owner must then confirm a new commit, complete
    /// its mirrors, and leave nothing on a mirror that the register does not list.
    pub fn check_liveness(&mut self) -> Result<(), &'static str> {
        let mirrors = (1 << self.bounds.segment_mirror_count) - 1;
        let old_records = (1 << self.record_count) - 1;
        (self.bounds.entry_count, self.bounds.segment_count) = (u8::MAX, u8::MAX);
        self.bounds.fence_count = u8::MAX;
        for round in 0..MAX_RECOVERY_ROUND_COUNT {
            let owner = self.get_owner();
            self.apply_action(Action::Crash { machine: 1 - owner });
            // A timeout: a writer switches its mirrors, and a start reads the register again.
            let is_timeout = round % TIMEOUT_ROUND_COUNT == 0;
            let is_starting = matches!(self.machines[owner].process, Process::Starting(_));
            if round > MAX_RECOVERY_ROUND_COUNT / 2 {
                self.declare_erased_copies_lost(owner);
            }
            for action in self.list_actions() {
                let is_taken = match action {
                    Action::Write { is_barrier, .. } => round % 4 == 0 && !is_barrier,
                    Action::Switch { mirrors: set, .. } => is_timeout && set == mirrors,
                    Action::Crash { .. } => is_timeout && is_starting,
                    Action::Start { machine } | Action::Resume { machine } => machine == owner,
                    Action::RestartMirror { .. }
                    | Action::RebootMirror { .. }
                    | Action::ResumeAfterReboot { .. }
                    | Action::TakeSnapshot(_)
                    | Action::TakeOver
                    | Action::CatchUp { .. }
                    | Action::DamageStore
                    | Action::CommitUnmirrored
                    | Action::RecordTail { .. }
                    | Action::RollBack { .. } => false,
                    _ => true,
                };
                if is_taken {
                    self.apply_action(action);
                }
            }
            self.violation.map_or(Ok(()), Err)?;
            if self.confirmed.hash > old_records
                && self.is_repaired()
                && !self.has_unlisted_segments()
            {
                return Ok(());
            }
        }
        Err("service did not return after the faults had ended")
    }

    fn has_unlisted_segments(&self) -> bool {
        let mut stored =
            self.mirrors.iter().flat_map(|mirror| mirror.rules.catalog().list_segments(RELAY));
        stored.any(|summary| self.register.segments.iter().all(|segment| segment.id != summary.id))
    }
}

/// A round delivers one entry to each mirror, and a walk leaves up to 40.
const MAX_RECOVERY_ROUND_COUNT: usize = 200;
const TIMEOUT_ROUND_COUNT: usize = 16;
