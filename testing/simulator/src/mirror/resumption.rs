//! Restarts that continue a segment from a restart record, without the directory.

use vireo_mirror_rules::{OpenSegment, Source};
use vireo_protocol::mirror::LogPosition;

use super::Condition;
use super::world::{
    Entry, LocalDisk, Process, RELAY, World, Writer, create_handle, create_header, get_node_index,
};

impl World {
    /// Ends the process of `machine`. Its writer stands for the restart record.
    pub fn crash_process(&mut self, machine: usize) {
        let ignores_proposal = self.lacks(Condition::NoResumptionAfterProposal);
        if let Process::Running(writer) = std::mem::take(&mut self.machines[machine].process)
            && self.bounds.resumption_count > 0
            && (writer.proposal.is_none() || ignores_proposal)
        {
            self.machines[machine].previous_writer = Some(writer);
        }
    }

    pub fn resume_writer(&mut self, machine: usize) -> Option<()> {
        let previous = self.machines[machine].previous_writer.clone()?;
        let LocalDisk { log, has_unmirrored_commits } = self.machines[machine].disk;
        let tail = log.filter(|_| !has_unmirrored_commits)?.tail;
        (tail == previous.get_tail() || self.lacks(Condition::ResumeAtSentTail)).then_some(())?;
        self.continue_writer(machine, previous, tail)
    }

    /// Copies the log up to `tail` to the mirrors of `previous`, and continues that writer.
    pub fn continue_writer(
        &mut self,
        machine: usize,
        previous: Writer,
        tail: LogPosition,
    ) -> Option<()> {
        let mut source = Source::resume_segment(&previous.register, tail)?;
        let segment = previous.register.segments.last()?;
        for mirror in &segment.mirrors {
            let (node, handle) = (get_node_index(mirror), create_handle(segment, mirror));
            let mirrored = self.get_mirror_tail(node, segment.id).unwrap_or(segment.base);
            let is_skipped = self.lacks(Condition::ResumeAfterCopy);
            let rules = &mut self.mirrors[node].rules;
            rules.open_segment(RELAY, handle).ok()?;
            for index in (mirrored.index + 1..=tail.index).filter(|_| !is_skipped) {
                rules.append_block(RELAY, handle, create_header(tail, index), 1).ok()?;
            }
        }
        self.confirm_entry(Entry { sequence: 0, tail, required: self.confirmed });
        // The numbering continues, so that acknowledgements to the previous process confirm nothing.
        let mut entries = previous.entries.clone();
        for entry in &mut entries {
            entry.tail = tail;
            let sequence = source.add_entry(tail);
            source.handle_local_sync(sequence);
            (0..segment.mirrors.len())
                .for_each(|slot| source.handle_mirror_sync(segment.id, slot, sequence));
        }
        self.bounds.resumption_count = self.bounds.resumption_count.checked_sub(1)?;
        let writer =
            Writer { source, proposal: None, synced_count: entries.len(), entries, ..previous };
        self.machines[machine].process = Process::Running(writer);
        self.machines[machine].previous_writer = None;
        self.monitor_copies(machine)
    }

    /// Returns the restart record of `mirror`.
    pub fn list_open_segments(&self, mirror: usize) -> Vec<OpenSegment> {
        let rules = &self.mirrors[mirror].rules;
        let mut segments = Vec::from_iter(rules.list_open_segments());
        match self.bounds.without {
            _ if self.bounds.resumption_count == 0 => segments.clear(),
            Some(Condition::ResumeWithCurrentDisk) => {
                segments.iter_mut().for_each(|segment| segment.last_block = None)
            }
            Some(Condition::ResumeOnlyUnsealed) => {
                for segment in self.transmissions.iter().map(|transmission| &transmission.segment) {
                    let slots =
                        segment.mirrors.iter().filter(|slot| get_node_index(slot) == mirror);
                    let handles = slots.map(|slot| create_handle(segment, slot));
                    segments.extend(handles.map(|handle| OpenSegment {
                        source: RELAY,
                        handle,
                        last_block: None,
                    }));
                }
            }
            _ => {}
        }
        segments
    }
}
