//! Reboots of a writer or a mirror, after which a segment continues without the directory.
//!
//! The model assumes that a disk from before a seal or a proposal also lacks a commit. Otherwise
//! the other relays' snapshots expose that, and `docs/restarts.md` states when they do not.

use vireo_mirror_rules::{Catalog, LocalLog, Mirror};
use vireo_protocol::mirror::{Reopening, SegmentId};

use super::Condition;
use super::world::{Disk, LocalDisk, RELAY, World, create_handle, get_node_index};

impl World {
    /// The previous writer stands for the register's file, and has lost the tail that it had sent.
    pub fn resume_after_reboot(&mut self, machine: usize) -> Option<()> {
        let mut previous = self.machines[machine].previous_writer.clone()?;
        let LocalDisk { log, has_unmirrored_commits } = self.machines[machine].disk;
        // A copy of the disk has another file id.
        let is_same_disk = self.faulty_disk != Some(Disk::Relay) && !has_unmirrored_commits;
        let (local, segment) =
            (log.filter(|_| is_same_disk)?, previous.register.segments.last_mut()?);
        (local.writer_id == segment.writer_id || local.tail == segment.base).then_some(())?;
        self.bounds.reboot_count -= 1;
        let (old_segment, mut tail, mut is_fenced) = (segment.clone(), local.tail, true);
        let id = old_segment.id.0 as usize;
        for (slot, mirror) in old_segment.mirrors.iter().enumerate() {
            if !self.lacks(Condition::ReopenWithNewHandle) {
                segment.mirrors[slot].boot_id = u64::MAX - u64::from(self.bounds.reboot_count);
            }
            let node = get_node_index(mirror);
            let (rules, handle) =
                (&mut self.mirrors[node].rules, create_handle(segment, &segment.mirrors[slot]));
            rules.reopen_segment(RELAY, Reopening::NewWriter(handle)).ok()?;
            is_fenced &= rules.open_segment(RELAY, create_handle(&old_segment, mirror)).is_err();
            let mirrored = self.get_mirror_tail(node, segment.id).unwrap_or(segment.base);
            if mirrored.index > tail.index && !self.lacks(Condition::ReopenAtLongestLog) {
                tail = mirrored;
            }
        }
        if tail != local.tail {
            self.machines[machine].disk =
                LocalDisk::new(LocalLog { tail, writer_id: segment.writer_id });
        }
        self.transmissions[id].segment = segment.clone();
        if is_fenced {
            // The earlier entries only keep the numbering.
            self.transmissions[id].entries.iter_mut().for_each(|entry| entry.tail = tail);
        }
        self.machines[machine].previous_writer = Some(previous.clone());
        self.continue_writer(machine, previous, tail)
    }

    /// Restarts `mirror` with its list of unsealed segments instead of a restart record.
    pub fn reboot_mirror(&mut self, mirror: usize, has_old_disk: bool) -> Option<()> {
        let mut unsealed = self.mirrors[mirror].rules.list_unsealed_segments();
        // An old disk that lacks commits may also lack their seal.
        let node = &self.mirrors[mirror];
        let is_outdated = |id: SegmentId| {
            let get_tail = |catalog: &Catalog| {
                let summaries = catalog.list_segments(RELAY);
                summaries.iter().find(|summary| summary.id == id).and_then(|summary| summary.tail)
            };
            let transmission = &self.transmissions[id.0 as usize];
            let slot =
                transmission.segment.mirrors.iter().position(|slot| get_node_index(slot) == mirror);
            let synced = slot.and_then(|slot| {
                transmission.entries[..transmission.acknowledged_counts[slot]].last()
            });
            let old_index = get_tail(&node.snapshot).unwrap_or(transmission.segment.base).index;
            has_old_disk
                && synced.is_some_and(|entry| {
                    entry.tail.index > old_index.max(transmission.segment.base.index)
                })
        };
        let ignores_seals = self.lacks(Condition::ReopenOnlyUnsealed);
        for transmission in
            self.transmissions.iter().filter(|item| ignores_seals || is_outdated(item.segment.id))
        {
            let slots =
                transmission.segment.mirrors.iter().filter(|slot| get_node_index(slot) == mirror);
            unsealed.extend(slots.map(|slot| (RELAY, create_handle(&transmission.segment, slot))));
        }
        match has_old_disk {
            true => self.roll_back_disk(Disk::Mirror(mirror), false)?,
            false => self.restart_mirror(mirror, self.mirrors[mirror].rules.catalog().clone()),
        }
        let rules = &mut self.mirrors[mirror].rules;
        *rules = Mirror::new(rules.boot_id(), rules.catalog().clone());
        rules.suspend_segments(&unsealed);
        Some(())
    }

    pub fn reopen_link(&mut self, machine: usize, slot: usize) -> Option<()> {
        let segment = self.get_writer(machine)?.register.segments.last()?.clone();
        let transmission = &self.transmissions[segment.id.0 as usize];
        let synced = transmission.entries[..transmission.acknowledged_counts[slot]].last();
        let synced = synced.filter(|entry| {
            entry.tail != segment.base && !self.lacks(Condition::ReopenWithSyncedLog)
        });
        let reopening = Reopening::SameWriter {
            handle: create_handle(&segment, &segment.mirrors[slot]),
            synced_index: synced.map_or(0, |entry| entry.tail.index),
        };
        let rules = &mut self.mirrors[get_node_index(&segment.mirrors[slot])].rules;
        rules.reopen_segment(RELAY, reopening).ok().map(drop)
    }
}
