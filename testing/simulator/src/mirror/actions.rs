//! The steps of the simulated system. One that is not possible changes nothing.

use vireo_mirror_rules::{
    Adoption, Catalog, LocalLog, Mirror, RegisterOutcome, Source, apply_operation, has_intact_copy,
};
use vireo_protocol::RelayId;
use vireo_protocol::mirror::{LogPosition, MirrorOperation, MirrorRegister, SegmentId};

use super::Condition;
use super::world::{
    Disk, Entry, LocalDisk, Process, RELAY, Transmission, World, Writer, create_handle,
    create_header, get_node_index,
};

/// `mirrors` is a bit set of nodes, `mirror` is a node, and `slot` indexes a segment's mirrors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Write {
        machine: usize,
        is_barrier: bool,
    },
    SyncLocal {
        machine: usize,
    },
    DeliverAppend {
        segment: usize,
        slot: usize,
    },
    DeliverAcknowledgement {
        segment: usize,
        slot: usize,
    },
    /// A graceful stop if `mirrors` is 0.
    Switch {
        machine: usize,
        mirrors: u8,
    },
    DeliverProposal {
        segment: usize,
    },
    ReadRegister {
        machine: usize,
        is_stale: bool,
    },
    Crash {
        machine: usize,
    },
    Start {
        machine: usize,
    },
    Resume {
        machine: usize,
    },
    /// The directory answers a restarted mirror, or the mirror has rebooted.
    ResumeAfterReboot {
        machine: usize,
    },
    RebootMirror {
        mirror: usize,
        has_old_disk: bool,
    },
    Reopen {
        machine: usize,
        slot: usize,
    },
    SealResumed {
        mirror: usize,
    },
    Seal {
        machine: usize,
        slot: usize,
    },
    Restore {
        machine: usize,
        is_partial: bool,
    },
    Adopt {
        machine: usize,
        mirrors: u8,
        copies_checkpoint: bool,
    },
    CatchUp {
        machine: usize,
        mirrors: u8,
    },
    Backfill {
        machine: usize,
        slot: usize,
        is_partial: bool,
    },
    DropSegments {
        machine: usize,
    },
    DeleteUnlisted {
        mirror: usize,
        is_stale: bool,
    },
    RestartMirror {
        mirror: usize,
    },
    TakeOver,
    SealForExport {
        slot: usize,
    },
    RecordTail {
        slot: usize,
    },
    TakeSnapshot(Disk),
    RollBack {
        disk: Disk,
        is_erased: bool,
    },
    /// Makes the position of the owner's store unreadable.
    DamageStore,
    /// A start with `mirror.enabled = false` of a release that does not read the register first.
    CommitUnmirrored,
}

impl Action {
    /// Returns the index of the variant, and how often a seeded walk takes it.
    pub fn get_kind_and_weight(&self) -> (usize, u32) {
        match self {
            Self::Write { is_barrier: false, .. } => (0, 24),
            Self::Write { .. } => (1, 4),
            Self::SyncLocal { .. } => (2, 64),
            Self::DeliverAppend { .. } => (3, 32),
            Self::DeliverAcknowledgement { .. } => (4, 32),
            Self::Switch { .. } => (5, 1),
            Self::DeliverProposal { .. } => (6, 32),
            Self::ReadRegister { .. } => (7, 16),
            Self::Crash { .. } => (8, 3),
            Self::Start { .. } => (9, 8),
            Self::Seal { .. } => (10, 16),
            Self::Adopt { .. } => (11, 16),
            Self::Backfill { is_partial: false, .. } => (12, 8),
            Self::DropSegments { .. } => (13, 8),
            Self::DeleteUnlisted { .. } => (14, 2),
            Self::RestartMirror { .. } => (15, 1),
            Self::TakeSnapshot(_) => (16, 3),
            Self::RollBack { disk: Disk::Relay, .. } => (17, 4),
            Self::RollBack { .. } => (18, 1),
            Self::TakeOver => (19, 2),
            Self::SealForExport { .. } => (20, 16),
            Self::RecordTail { .. } => (21, 1),
            Self::Restore { .. } => (22, 32),
            Self::DamageStore | Self::CommitUnmirrored => (23, 1),
            Self::Backfill { .. } => (24, 4),
            Self::CatchUp { .. } => (25, 1),
            Self::Resume { .. } => (26, 32),
            Self::SealResumed { .. } => (27, 1),
            Self::ResumeAfterReboot { .. } => (26, 32),
            Self::RebootMirror { .. } => (30, 1),
            Self::Reopen { .. } => (31, 8),
        }
    }
}

impl World {
    pub fn list_actions(&self) -> Vec<Action> {
        let mut actions = Vec::new();
        (0..self.machines.len()).for_each(|machine| self.add_relay_actions(machine, &mut actions));
        for (segment, transmission) in self.transmissions.iter().enumerate() {
            if transmission.segment.epoch > self.register.epoch {
                actions.push(Action::DeliverProposal { segment });
            }
            let has_writer = matches!(&self.machines[transmission.machine].process,
                Process::Running(writer) if writer.id == transmission.segment.writer_id);
            for (slot, mirror) in transmission.segment.mirrors.iter().enumerate() {
                let acknowledged_count = transmission.acknowledged_counts[slot];
                let mut rules = self.mirrors[get_node_index(mirror)].rules.clone();
                if acknowledged_count < transmission.entries.len()
                    && rules
                        .open_segment(RELAY, create_handle(&transmission.segment, mirror))
                        .is_ok()
                {
                    actions.push(Action::DeliverAppend { segment, slot });
                }
                if has_writer && acknowledged_count > 0 {
                    actions.push(Action::DeliverAcknowledgement { segment, slot });
                }
            }
        }
        self.add_export_actions(&mut actions);
        if self.bounds.store_fault_count > 0 {
            actions.extend([Action::DamageStore, Action::CommitUnmirrored]);
        }
        let mut disks = vec![Disk::Relay];
        for mirror in 0..self.mirrors.len() {
            actions
                .extend([false, true].map(|is_stale| Action::DeleteUnlisted { mirror, is_stale }));
            let is_resumed = self.mirrors[mirror].rules.has_resumed_segment(RELAY);
            actions.extend(is_resumed.then_some(Action::SealResumed { mirror }));
            if self.bounds.mirror_restart_count > 0 {
                actions.push(Action::RestartMirror { mirror });
                disks.push(Disk::Mirror(mirror));
                let reboots =
                    [false, true].map(|has_old_disk| Action::RebootMirror { mirror, has_old_disk });
                actions.extend(reboots.into_iter().filter(|_| self.bounds.reboot_count > 0));
            }
        }
        for disk in disks {
            actions.extend((self.bounds.snapshot_count > 0).then_some(Action::TakeSnapshot(disk)));
            actions.extend([false, true].map(|is_erased| Action::RollBack { disk, is_erased }));
        }
        actions
    }

    fn add_relay_actions(&self, machine: usize, actions: &mut Vec<Action>) {
        let has_segments = self.bounds.segment_count > 0;
        let mirror_sets = (1..1u8 << self.bounds.mirror_count)
            .filter(|set| set.count_ones() == u32::from(self.bounds.segment_mirror_count));
        match &self.machines[machine].process {
            Process::Down => {
                let previous_writer = self.machines[machine].previous_writer.as_ref();
                actions.extend(previous_writer.map(|_| Action::Resume { machine }));
                let rebooted_writer = previous_writer.filter(|_| self.bounds.reboot_count > 0);
                actions.extend(rebooted_writer.map(|_| Action::ResumeAfterReboot { machine }));
                return actions.extend(has_segments.then_some(Action::Start { machine }));
            }
            Process::Starting(_) => _ = self.add_start_actions(machine, mirror_sets, actions),
            Process::Running(writer) => {
                if writer.register.epoch < self.register.epoch {
                    actions.extend(
                        [false, true].map(|is_stale| Action::ReadRegister { machine, is_stale }),
                    );
                }
                if let Some(segment) = writer.register.segments.last() {
                    let writes =
                        [false, true].map(|is_barrier| Action::Write { machine, is_barrier });
                    actions.extend(writes.into_iter().filter(|_| self.bounds.entry_count > 0));
                    if writer.synced_count < writer.entries.len() {
                        actions.push(Action::SyncLocal { machine });
                    }
                    let sets = mirror_sets.clone().chain([0]).filter(|_| has_segments);
                    actions.extend(sets.map(|mirrors| Action::Switch { machine, mirrors }));
                    let slots = 0..segment.mirrors.len();
                    let reopenings = slots.clone().map(|slot| Action::Reopen { machine, slot });
                    actions.extend(reopenings.filter(|_| self.bounds.reboot_count > 0));
                    let backfill =
                        |is_partial| move |slot| Action::Backfill { machine, slot, is_partial };
                    actions.extend(slots.clone().map(backfill(false)));
                    if self.bounds.catch_up {
                        actions.extend(slots.map(backfill(true)));
                        let sets = mirror_sets.filter(|_| has_segments);
                        actions.extend(sets.map(|mirrors| Action::CatchUp { machine, mirrors }));
                    }
                    actions.push(Action::DropSegments { machine });
                }
            }
        }
        actions.push(Action::Crash { machine });
    }

    pub fn apply_action(&mut self, action: Action) {
        self.try_action(action);
        // A simulated mirror syncs within the step.
        self.mirrors.iter_mut().for_each(|mirror| drop(mirror.rules.take_changes()));
        self.violation =
            self.violation.or_else(|| self.check_durability().and(self.check_export()).err());
        if self.faulty_disk.is_some() && self.is_repaired() {
            self.faulty_disk = None;
        }
    }

    pub fn start_first_writer(&mut self) {
        let empty = LogPosition::default();
        let adoption = Adoption { base: empty, mirrored: empty, writer_id: 0 };
        self.machines[0].process =
            Process::Running(Writer::new(1, Source::without_segment(1, 0, empty), adoption));
        self.propose_segment(0, (1 << self.bounds.segment_mirror_count) - 1, false);
        self.try_action(Action::DeliverProposal { segment: 0 });
        self.apply_action(Action::ReadRegister { machine: 0, is_stale: false });
    }

    fn try_action(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Write { machine, is_barrier } => self.write_entry(machine, is_barrier)?,
            Action::SyncLocal { machine } => {
                let writer = self.get_writer(machine)?;
                let (entry, writer_id) = (*writer.entries.get(writer.synced_count)?, writer.id);
                writer.synced_count += 1;
                if entry.tail != self.machines[machine].disk.log?.tail {
                    self.machines[machine].disk =
                        LocalDisk::new(LocalLog { tail: entry.tail, writer_id });
                }
                self.update_source(machine, |source| source.handle_local_sync(entry.sequence))?;
            }
            Action::DeliverAppend { segment, slot } => self.deliver_append(segment, slot)?,
            Action::DeliverAcknowledgement { segment, slot } => {
                let Transmission { segment, machine, entries, acknowledged_counts, .. } =
                    &self.transmissions[segment];
                let (id, sequence) =
                    (segment.id, entries[..acknowledged_counts[slot]].last()?.sequence);
                self.update_source(*machine, |source| {
                    source.handle_mirror_sync(id, slot, sequence)
                })?;
            }
            Action::Switch { machine, mirrors } => self.propose_segment(machine, mirrors, false)?,
            Action::DeliverProposal { segment } => {
                let Transmission { segment, is_self_contained, .. } =
                    self.transmissions[segment].clone();
                let previous = self.register.clone();
                let operation = MirrorOperation::Append { segment, is_self_contained, key: None };
                apply_operation(&mut self.register, operation)
                    .ok()?
                    .then(|| self.stale_register = previous)?;
                (self.export_seal, self.recorded_tails) = (None, Vec::new());
            }
            Action::ReadRegister { machine, is_stale } => {
                self.handle_register(machine, self.read_register(is_stale))?
            }
            Action::Crash { machine } => self.crash_process(machine),
            Action::Resume { machine } => self.resume_writer(machine)?,
            Action::ResumeAfterReboot { machine } => self.resume_after_reboot(machine)?,
            Action::RebootMirror { mirror, has_old_disk } => {
                self.reboot_mirror(mirror, has_old_disk)?
            }
            Action::Reopen { machine, slot } => self.reopen_link(machine, slot)?,
            Action::SealResumed { mirror } => {
                self.mirrors[mirror].rules.seal_resumed_segments(RELAY)
            }
            Action::Start { machine } => self.start_process(machine)?,
            Action::Seal { machine, slot } => self.seal_mirror(machine, slot)?,
            Action::Restore { machine, is_partial } => self.restore_store(machine, is_partial)?,
            Action::Adopt { machine, mirrors, copies_checkpoint } => {
                self.adopt_log(machine, mirrors, copies_checkpoint)?;
            }
            Action::CatchUp { machine, mirrors } => self.catch_up_mirrors(machine, mirrors)?,
            Action::Backfill { machine, slot, is_partial } => {
                self.backfill_mirror(machine, slot, is_partial)?;
                self.get_writer(machine)?.has_only_copy.then_some(())?;
                self.monitor_copies(machine)?
            }
            Action::DropSegments { machine } => self.drop_segments(machine)?,
            Action::DeleteUnlisted { mirror, is_stale } => {
                let mut register = self.read_register(is_stale);
                if self.lacks(Condition::DeleteAfterDecision) {
                    register.epoch = u64::MAX;
                }
                self.mirrors[mirror].rules.delete_unlisted(RELAY, &register);
                if self.lacks(Condition::KeepReleasedForLaterSegment) {
                    register.epoch = u64::MAX;
                }
                let own_key = RelayId([mirror as u8; 32]);
                self.mirrors[mirror].rules.delete_released(RELAY, &register, own_key);
            }
            Action::RestartMirror { mirror } => {
                self.restart_mirror(mirror, self.mirrors[mirror].rules.catalog().clone());
            }
            Action::TakeOver => self.start_takeover(),
            Action::SealForExport { slot } => self.seal_for_export(slot)?,
            Action::RecordTail { slot } => self.record_tail(slot),
            Action::TakeSnapshot(disk) => {
                self.bounds.snapshot_count -= 1;
                match disk {
                    Disk::Relay => self.relay_snapshot = self.machines[self.get_owner()].disk,
                    Disk::Mirror(index) => {
                        self.mirrors[index].snapshot = self.mirrors[index].rules.catalog().clone();
                    }
                }
            }
            Action::RollBack { disk, is_erased } => self.roll_back_disk(disk, is_erased)?,
            Action::DamageStore => {
                self.fail_relay_disk()?.log = None;
                self.bounds.store_fault_count -= 1;
            }
            Action::CommitUnmirrored => {
                self.fail_relay_disk()?.has_unmirrored_commits = true;
                self.bounds.store_fault_count -= 1;
            }
        }
        Some(())
    }

    fn read_register(&self, is_stale: bool) -> MirrorRegister {
        if is_stale { self.stale_register.clone() } else { self.register.clone() }
    }

    fn write_entry(&mut self, machine: usize, is_barrier: bool) -> Option<()> {
        let (required, record_bit) = (self.confirmed, 1 << self.record_count);
        self.record_count += u32::from(!is_barrier);
        self.bounds.entry_count = self.bounds.entry_count.saturating_sub(1);
        let writer = self.get_writer(machine)?;
        let mut tail = writer.get_tail();
        if !is_barrier {
            tail = LogPosition { index: tail.index + 1, hash: tail.hash | record_bit };
        }
        let entry = Entry { sequence: writer.source.add_entry(tail), tail, required };
        writer.unsuspended_source.as_mut().map(|source| source.add_entry(tail));
        writer.entries.push(entry);
        let segment = writer.register.segments.last()?.id;
        self.transmissions[segment.0 as usize].entries.push(entry);
        if is_barrier && self.lacks(Condition::BarrierRoundTrip) {
            let writer = self.get_writer(machine)?;
            if writer.source.confirmed_position() == tail {
                self.confirm_entry(entry);
            }
        }
        Some(())
    }

    fn deliver_append(&mut self, segment: usize, slot: usize) -> Option<()> {
        let Transmission { segment, entries, acknowledged_counts, .. } =
            &mut self.transmissions[segment];
        let tail = entries.get(acknowledged_counts[slot])?.tail;
        let handle = create_handle(segment, &segment.mirrors[slot]);
        let rules = &mut self.mirrors[get_node_index(&segment.mirrors[slot])].rules;
        rules.open_segment(RELAY, handle).ok()?;
        if tail != segment.base {
            rules.append_block(RELAY, handle, create_header(tail, tail.index), 1).ok()?;
        }
        acknowledged_counts[slot] += 1;
        Some(())
    }

    /// Applies `update` to the source of `machine`, and checks the entries that it confirms.
    fn update_source(&mut self, machine: usize, update: impl Fn(&mut Source)) -> Option<()> {
        let writer = self.get_writer(machine)?;
        let mut confirmed_entries = Vec::new();
        for source in [&mut writer.source].into_iter().chain(&mut writer.unsuspended_source) {
            let previous_count = source.confirmed_sequence() as usize;
            update(source);
            confirmed_entries
                .extend(&writer.entries[previous_count..source.confirmed_sequence() as usize]);
        }
        if writer.has_only_copy && !confirmed_entries.is_empty() {
            self.violation = Some("a commit is confirmed after the loss of the mirrors' copy");
        }
        confirmed_entries.into_iter().for_each(|entry| self.confirm_entry(entry));
        Some(())
    }

    /// The writer lists the segments of its mirrors, which all answer.
    pub fn monitor_copies(&mut self, machine: usize) -> Option<()> {
        let writer = self.get_writer(machine)?;
        let (register, confirmed) = (writer.register.clone(), writer.source.confirmed_position());
        self.get_writer(machine)?.has_only_copy =
            !self.can_restore(&register, LogPosition::default(), confirmed);
        if self.get_writer(machine)?.has_only_copy {
            self.check_silent_mirrors(&register);
        }
        let is_missing = !has_intact_copy(&register, self.list_registered_copies(&register))
            && !self.lacks(Condition::CopyBeforeConfirmation);
        self.update_source(machine, |source| source.set_copy_missing(is_missing))
    }

    pub fn propose_segment(
        &mut self,
        machine: usize,
        mask: u8,
        is_self_contained: bool,
    ) -> Option<()> {
        let (id, mirrors) = (SegmentId(self.transmissions.len() as u128), self.list_mirrors(mask));
        let quorum = mirrors.len().min(self.bounds.quorum.into());
        let is_unsuspended = self.lacks(Condition::SuspendDuringProposal);
        let writer = self.get_writer(machine)?;
        let previous_source = is_unsuspended.then(|| writer.source.clone());
        let segment = writer.source.propose_segment(id, mirrors, quorum, None)?;
        (writer.proposal, writer.unsuspended_source) = (Some(id), previous_source);
        self.bounds.segment_count = self.bounds.segment_count.saturating_sub(1);
        for mirror in &segment.mirrors {
            // A mirror refuses only a proposal that the register has already passed.
            let rules = &mut self.mirrors[get_node_index(mirror)].rules;
            let _ = rules.open_segment(RELAY, create_handle(&segment, mirror));
        }
        self.transmissions.push(Transmission {
            acknowledged_counts: vec![0; segment.mirrors.len()],
            entries: Vec::new(),
            segment,
            is_self_contained,
            machine,
        });
        Some(())
    }

    fn handle_register(&mut self, machine: usize, mut register: MirrorRegister) -> Option<()> {
        let without = self.bounds.without;
        let writer = self.get_writer(machine)?;
        if let (Some(Condition::SegmentId), Some(id)) = (without, writer.proposal) {
            register.segments.last_mut()?.id = id;
        }
        let outcome = writer.source.handle_register(&register);
        let last = register.segments.last()?;
        match outcome {
            RegisterOutcome::Unchanged => {}
            RegisterOutcome::Activated if !last.mirrors.is_empty() => {
                let unconfirmed =
                    writer.entries[writer.source.confirmed_sequence() as usize..].to_vec();
                let index = last.id.0 as usize;
                (writer.register, writer.proposal, writer.unsuspended_source) =
                    (register, None, None);
                self.transmissions[index].entries = unconfirmed;
                self.monitor_copies(machine)?;
            }
            RegisterOutcome::Superseded if without == Some(Condition::StopWhenSuperseded) => {
                let base = writer.source.confirmed_position();
                let adoption = Adoption { base, mirrored: base, writer_id: 0 };
                *writer = Writer::new(
                    writer.id,
                    Source::new(writer.id, register.epoch, adoption),
                    adoption,
                );
                self.propose_segment(machine, (1 << self.bounds.segment_mirror_count) - 1, false)?;
            }
            _ => self.machines[machine].process = Process::Down,
        }
        Some(())
    }

    pub fn restart_mirror(&mut self, mirror: usize, catalog: Catalog) {
        self.bounds.mirror_restart_count -= 1;
        let boot_id =
            self.mirrors[mirror].rules.boot_id() + u64::from(!self.lacks(Condition::MirrorBootId));
        let open_segments = self.list_open_segments(mirror);
        self.mirrors[mirror].rules = Mirror::new(boot_id, catalog);
        self.mirrors[mirror].rules.resume_segments(&open_segments);
    }

    pub fn roll_back_disk(&mut self, disk: Disk, is_erased: bool) -> Option<()> {
        match disk {
            Disk::Relay => {
                *self.fail_relay_disk()? =
                    if is_erased { LocalDisk::default() } else { self.relay_snapshot };
            }
            Disk::Mirror(mirror) => {
                self.add_fault(disk)?;
                let snapshot = self.mirrors[mirror].snapshot.clone();
                self.restart_mirror(mirror, if is_erased { Catalog::default() } else { snapshot });
                self.mirrors[mirror].rollback_boot_id = self.mirrors[mirror].rules.boot_id();
            }
        }
        Some(())
    }

    /// Returns the disk of the stopped owner, which becomes the faulty one.
    fn fail_relay_disk(&mut self) -> Option<&mut LocalDisk> {
        let owner = self.get_owner();
        (self.machines[owner].process == Process::Down).then_some(())?;
        self.add_fault(Disk::Relay)?;
        Some(&mut self.machines[owner].disk)
    }

    pub fn add_fault(&mut self, disk: Disk) -> Option<()> {
        (*self.faulty_disk.get_or_insert(disk) == disk).then_some(())
    }
}
