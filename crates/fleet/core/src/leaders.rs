//! Spreads the leaders, which do most of the work, over the machines.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

use crate::{Action, Layout, Step};

impl Layout<'_> {
    /// Returns the number of cells that each machine leads.
    pub fn count_leaders(&self) -> Vec<usize> {
        let mut counts = vec![0; self.plan.machines.len()];
        let leaders = self.cells.iter().flatten().filter_map(|cell| cell.get_leader_index());
        leaders.for_each(|index| counts[index] += 1);
        counts
    }

    /// Returns one transfer, because each reconnects all devices of a cell. That would prolong a congestion.
    pub(crate) fn decide_leader_transfer(&self) -> Option<Step> {
        let mut nodes = self.list_machines().filter_map(|index| self.list_nodes(index)).flatten();
        if nodes.any(|node| node.was_congested) {
            return None;
        }
        let counts = self.count_leaders();
        let mut sources = Vec::from_iter(self.list_machines());
        sources.sort_by_key(|&index| Reverse(counts[index]));
        sources.into_iter().find_map(|source| self.find_last_transfer(source, &counts))
    }

    /// Finds the shortest chain of transfers from `source` to a machine with at least two leaders
    /// fewer, and returns its last one.
    fn find_last_transfer(&self, source: usize, counts: &[usize]) -> Option<Step> {
        let (mut queue, mut visited) = (VecDeque::from([source]), BTreeSet::from([source]));
        while let Some(machine_index) = queue.pop_front() {
            for (cell_index, cell) in self.cells.iter().enumerate() {
                let cell =
                    cell.as_ref().filter(|cell| cell.get_leader_index() == Some(machine_index));
                for voter in cell.into_iter().flat_map(|cell| &cell.voters) {
                    let Some(index) = voter.machine_index else { continue };
                    if self.is_leaving(Some(index))
                        || self.get_node(index, cell_index).is_none_or(|node| node.is_impaired)
                        || !visited.insert(index)
                    {
                        continue;
                    }
                    if counts[index] + 2 <= counts[source] {
                        let action = Action::TransferLeadership { address: voter.address.clone() };
                        return Some(Step { machine_index, cell_index, action });
                    }
                    queue.push_back(index);
                }
            }
        }
        None
    }
}
