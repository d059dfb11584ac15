//! Performs the steps that the production [`Startup`] chooses.

use vireo_mirror_rules::{
    Adoption, LocalLog, LocalState, StartStep, Startup, apply_operation, holds_copy,
};
use vireo_protocol::mirror::{LogPosition, MirrorOperation, SegmentHandle, SegmentId};

use super::Condition;
use super::actions::Action;
use super::maintenance::upload_checkpoint;
use super::world::{
    Disk, LocalDisk, Process, RELAY, World, Writer, create_header, get_node_index, get_prefix,
    is_prefix,
};

impl World {
    pub fn add_start_actions(
        &self,
        machine: usize,
        mirror_sets: impl Iterator<Item = u8>,
        actions: &mut Vec<Action>,
    ) -> Option<()> {
        let (startup, step) = self.choose_step(machine)?;
        let slots = 0..startup.register().segments.last()?.mirrors.len();
        match step {
            StartStep::Seal => actions.extend(slots.map(|slot| Action::Seal { machine, slot })),
            StartStep::Continue(_) => {
                for mirrors in mirror_sets.filter(|_| self.bounds.segment_count > 0) {
                    let adopt =
                        |copies_checkpoint| Action::Adopt { machine, mirrors, copies_checkpoint };
                    actions.extend([false, true].map(adopt));
                }
            }
            _ => actions
                .extend([false, true].map(|is_partial| Action::Restore { machine, is_partial })),
        }
        Some(())
    }

    /// A start on the machine that is not the owner counts as a start from an old disk.
    pub fn start_process(&mut self, machine: usize) -> Option<()> {
        if machine != self.get_owner() {
            self.add_fault(Disk::Relay)?;
        }
        let mut register = self.register.clone();
        if self.lacks(Condition::SealQuorum) {
            let segment = register.segments.last_mut()?;
            segment.quorum = segment.mirrors.len();
        }
        let startup = Startup::new(register, self.lacks(Condition::FenceBeforeRestore));
        self.machines[machine].process = Process::Starting(startup);
        self.machines[machine].previous_writer = None;
        Some(())
    }

    pub fn seal_mirror(&mut self, machine: usize, slot: usize) -> Option<()> {
        let is_sealing = !self.lacks(Condition::Seal);
        let counts_missing = self.lacks(Condition::AnswersBeforeMissing);
        let node_index = self.find_copy_holder(machine, slot)?;
        let Process::Starting(startup) = &mut self.machines[machine].process else { return None };
        let segment = startup.register().segments.last()?;
        let rules = &mut self.mirrors[node_index].rules;
        if is_sealing {
            rules.seal_segments(RELAY, segment.epoch);
        }
        let summaries = rules.catalog().list_segments(RELAY);
        match counts_missing && summaries.is_empty() {
            true => startup.handle_declared_loss(slot),
            false => startup.handle_sealed(slot, &summaries),
        }
        Some(())
    }

    /// Returns the node that a start takes for a mirror, if all others claim its key and answer first.
    fn find_copy_holder(&self, machine: usize, slot: usize) -> Option<usize> {
        let Process::Starting(startup) = &self.machines[machine].process else { return None };
        let mirror = startup.register().segments.last()?.mirrors.get(slot)?;
        let mut others = self.list_mirrors(!(1 << get_node_index(mirror))).into_iter();
        let holder = others.find(|node| {
            let summaries = self.mirrors[get_node_index(node)].rules.catalog().list_segments(RELAY);
            let mut address = node.address.clone();
            if self.lacks(Condition::MovedMirrorHoldsCopy) {
                address.address = "unregistered".to_owned();
            }
            holds_copy(&summaries, &address, startup.register(), &mirror.address)
        });
        Some(get_node_index(holder.as_ref().unwrap_or(mirror)))
    }

    /// The operator's `declare-lost`, for the awaited mirrors whose disks have lost the last segment.
    /// Such a disk can fail while a proposal is undecided, and the relay's own disk after that.
    pub fn declare_erased_copies_lost(&mut self, machine: usize) -> Option<()> {
        let (_, StartStep::Seal) = self.choose_step(machine)? else { return None };
        let Process::Starting(startup) = &mut self.machines[machine].process else { return None };
        let segment = startup.register().segments.last()?.clone();
        for (slot, mirror) in segment.mirrors.iter().enumerate() {
            let rules = &self.mirrors[get_node_index(mirror)].rules;
            if rules.boot_id() != mirror.boot_id
                && rules.catalog().list_segments(RELAY).iter().all(|item| item.id != segment.id)
            {
                startup.handle_declared_loss(slot);
            }
        }
        Some(())
    }

    /// Performs the steps between the seals and the proposal. If `is_partial`, it stops after one
    /// record.
    pub fn restore_store(&mut self, machine: usize, is_partial: bool) -> Option<()> {
        match self.choose_step(machine)?.1 {
            StartStep::Fence => {
                self.raise_epoch(machine)?;
                self.restore_store(machine, is_partial)
            }
            StartStep::Restore { adoption, prefix } => {
                self.download_log(machine, adoption, prefix, is_partial)
            }
            // The simulation has no relay without a segment, so it only checks this decision.
            StartStep::ClearRegister { .. } => {
                let log = self.machines[machine].disk.log.unwrap_or_default();
                if !is_prefix(self.confirmed, log.tail) && self.is_register_current(machine) {
                    self.violation = Some("a start deletes the only copy of a confirmed commit");
                }
                self.machines[machine].disk.has_unmirrored_commits = false;
                Some(())
            }
            // The operator follows the advice to start with an empty data directory.
            StartStep::KeepBothCopies => {
                self.machines[machine] = Default::default();
                Some(())
            }
            _ => None,
        }
    }

    /// Copies what is on the local disk only, and proposes the adopted log.
    pub fn adopt_log(&mut self, machine: usize, mask: u8, copies_checkpoint: bool) -> Option<()> {
        let (startup, StartStep::Continue(mut adoption)) = self.choose_step(machine)? else {
            return None;
        };
        let tail = self.machines[machine].disk.log?.tail;
        if self.lacks(Condition::BaseHash) && tail != adoption.base {
            adoption = Adoption { base: tail, mirrored: tail, ..adoption };
        }
        let (id, base) = (SegmentId(self.transmissions.len() as u128), adoption.base);
        let mut source = startup.create_source(adoption, id.0 as u32 + 1);
        if copies_checkpoint && base == adoption.mirrored {
            return None;
        } else if !self.is_register_current(machine) {
            // Its proposal could not be registered.
            self.machines[machine].process = Process::Down;
            return Some(());
        }
        for mirror in self.list_mirrors(mask) {
            let handle = SegmentHandle { id, epoch: source.next_epoch(), boot_id: mirror.boot_id };
            let is_skipped = self.lacks(Condition::BaseOnTwoDisks);
            let rules = &mut self.mirrors[get_node_index(&mirror)].rules;
            if copies_checkpoint {
                upload_checkpoint(rules, handle, base)?;
            } else if !is_skipped {
                for index in adoption.mirrored.index + 1..=base.index {
                    rules.append_block(RELAY, handle, create_header(base, index), 1).ok()?;
                }
            }
        }
        source.handle_base_copied();
        let writer = Writer::new(source.writer_id(), source, adoption);
        self.machines[machine].process = Process::Running(writer);
        self.propose_segment(machine, mask, copies_checkpoint)
    }

    /// Every store has the receipt, as it has while the directory is unreachable, so that no
    /// property depends on receipts.
    fn choose_step(&self, machine: usize) -> Option<(&Startup, StartStep)> {
        let Process::Starting(startup) = &self.machines[machine].process else { return None };
        let LocalDisk { mut log, has_unmirrored_commits } = self.machines[machine].disk;
        let choose_step = |log, has_unmirrored_commits| {
            let local = LocalState {
                log,
                has_unmirrored_commits,
                has_receipt: true,
                needs_repair: false,
                has_lost_tail: false,
            };
            startup.choose_step(local)
        };
        if let Some((log, condition)) = log.as_mut().zip(self.bounds.without) {
            match (condition, choose_step(None, false)) {
                (Condition::AdoptLocalLog, _) => log.writer_id = 0,
                (Condition::SameWriterTail, _) => {
                    log.writer_id = startup.register().segments.last()?.writer_id
                }
                (Condition::BaseHash, StartStep::Restore { adoption, .. })
                    if log.tail.index == adoption.base.index =>
                {
                    log.tail = adoption.base
                }
                (Condition::ProofBeforeClear, StartStep::Restore { adoption, .. })
                    if has_unmirrored_commits =>
                {
                    log.tail = adoption.base
                }
                _ => {}
            }
        }
        Some((startup, choose_step(log, has_unmirrored_commits)))
    }

    fn is_register_current(&self, machine: usize) -> bool {
        matches!(&self.machines[machine].process,
            Process::Starting(startup) if startup.register().epoch == self.register.epoch)
    }

    fn raise_epoch(&mut self, machine: usize) -> Option<()> {
        let Process::Starting(startup) = &mut self.machines[machine].process else { return None };
        self.bounds.fence_count = self.bounds.fence_count.checked_sub(1)?;
        let operation = MirrorOperation::RaiseEpoch { epoch: startup.register().epoch };
        if apply_operation(&mut self.register, operation).ok()? {
            (self.export_seal, self.recorded_tails) = Default::default();
        }
        if !startup.handle_fence(self.register.clone()) {
            self.machines[machine].process = Process::Down;
        }
        Some(())
    }

    fn download_log(
        &mut self,
        machine: usize,
        Adoption { base, mut writer_id, .. }: Adoption,
        prefix: Option<LogPosition>,
        is_partial: bool,
    ) -> Option<()> {
        let register = self.choose_step(machine)?.0.register();
        self.can_restore(register, prefix.unwrap_or_default(), base).then_some(())?;
        let tail = match is_partial {
            true => get_prefix(base, prefix.filter(|&prefix| is_prefix(prefix, base))?.index + 1),
            false => base,
        };
        if self.lacks(Condition::RestoredTailWriter) {
            writer_id = 0;
        }
        self.machines[machine].disk = LocalDisk::new(LocalLog { tail, writer_id });
        Some(())
    }
}
