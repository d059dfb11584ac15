//! The steps of a takeover that concern the log: seals, recorded tails and the exporter's base.

use vireo_mirror_rules::ExportSeal;

use super::Condition;
use super::actions::Action;
use super::world::{RELAY, World, get_node_index, is_prefix};

impl World {
    pub fn add_export_actions(&self, actions: &mut Vec<Action>) {
        let slots = 0..self.get_last_segment().mirrors.len();
        if self.export_seal.is_some() {
            actions.extend(slots.map(|slot| Action::SealForExport { slot }));
        } else if self.bounds.takeover_count > 0 {
            actions.push(Action::TakeOver);
            actions.extend(slots.map(|slot| Action::RecordTail { slot }));
        }
    }

    pub fn start_takeover(&mut self) {
        self.bounds.takeover_count -= 1;
        self.register.epoch += 1;
        self.export_seal =
            Some(ExportSeal::new(self.get_last_segment().clone(), &self.recorded_tails));
    }

    pub fn seal_for_export(&mut self, slot: usize) -> Option<()> {
        let segment = self.get_last_segment().clone();
        let mirror = get_node_index(segment.mirrors.get(slot)?);
        let boot_id = match self.lacks(Condition::TakeoverWitness) {
            true => segment.mirrors[slot].boot_id,
            false => self.mirrors[mirror].rules.boot_id(),
        };
        let tail = self.get_mirror_tail(mirror, segment.id);
        self.export_seal.as_mut()?.handle_sealed(slot, Some(boot_id), tail);
        self.mirrors[mirror].rules.seal_segments(RELAY, segment.epoch);
        Some(())
    }

    pub fn record_tail(&mut self, slot: usize) {
        let segment = self.get_last_segment().clone();
        let mirror = get_node_index(&segment.mirrors[slot]);
        if self.mirrors[mirror].rules.boot_id() == segment.mirrors[slot].boot_id
            || self.lacks(Condition::RecordBeforeRestart)
        {
            if !self.lacks(Condition::SealBeforeRecord) {
                self.mirrors[mirror].rules.seal_segments(RELAY, segment.epoch);
            }
            self.recorded_tails.retain(|&(index, _)| index != slot);
            self.recorded_tails.push((slot, self.get_mirror_tail(mirror, segment.id)));
        }
    }

    pub fn check_export(&self) -> Result<(), &'static str> {
        match self.export_seal.as_ref().and_then(|seal| seal.choose_base(false)) {
            Some(base) if !is_prefix(self.confirmed, base) => {
                Err("an export lacks a confirmed commit")
            }
            _ => Ok(()),
        }
    }
}
