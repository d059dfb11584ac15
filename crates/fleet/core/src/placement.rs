//! Decides on which machines each cell has its nodes.
//!
//! A node moves in three steps, each decided from a new observation: an empty node joins, the
//! voter without which the cell costs least is removed, and its files are deleted.

use std::collections::BTreeMap;

use vireo_protocol::{Digest, encode};

use crate::{Action, Cell, CellLayout, CellPhase, Layout, Member, Plan, Step, VOTER_COUNT};

/// The number of stores that a machine copies at once.
const MAX_INCOMING_NODE_COUNT: usize = 3;

/// How bad a set of nodes is for one cell. The fields are in order of importance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    dead_count: usize,
    /// Nodes on a removed machine or outside the fleet.
    leaving_count: usize,
    /// Pairs of nodes in one failure domain.
    shared_domain_count: usize,
    /// The nodes of other cells on the same machines.
    load: usize,
    /// The other cells on each pair of its machines. With few, the leaders of a dead machine pass to
    /// different machines, and a slow one is in the remaining quorum of few cells.
    overlap: usize,
}

/// The machine of each node; `None` for one outside the fleet.
type Placement = Vec<Option<usize>>;

/// The nodes once the moves in progress have ended.
struct Loads {
    /// By machine.
    node_counts: Vec<usize>,
    /// The number of cells that two machines have in common.
    pair_counts: BTreeMap<(usize, usize), usize>,
}

impl Loads {
    fn add_nodes(&mut self, placement: &Placement) {
        placement.iter().flatten().for_each(|&index| self.node_counts[index] += 1);
        list_pairs(placement).for_each(|pair| *self.pair_counts.entry(pair).or_default() += 1);
    }

    fn remove_nodes(&mut self, placement: &Placement) {
        placement.iter().flatten().for_each(|&index| self.node_counts[index] -= 1);
        list_pairs(placement).for_each(|pair| *self.pair_counts.entry(pair).or_default() -= 1);
    }
}

fn list_pairs(placement: &Placement) -> impl Iterator<Item = (usize, usize)> {
    let machines = || placement.iter().flatten().copied();
    machines()
        .flat_map(move |first| machines().map(move |second| (first, second)))
        .filter(|(first, second)| first < second)
}

impl Layout<'_> {
    pub(crate) fn decide_placement(&self) -> Vec<Step> {
        let (mut loads, targets) = self.predict_placements();
        let mut incoming_counts = vec![0; self.plan.machines.len()];
        let joiners = self.cells.iter().flatten().flat_map(|cell| &cell.joiners);
        joiners
            .filter_map(|joiner| joiner.machine_index)
            .for_each(|index| incoming_counts[index] += 1);
        let mut steps = Vec::new();
        for (cell_index, mut target) in targets.into_iter().enumerate() {
            let Some(cell) = &self.cells[cell_index] else {
                steps.extend(match &self.plan.cells[cell_index] {
                    Cell { phase: CellPhase::Stopped, .. } => Vec::new(),
                    Cell { phase: CellPhase::Retired, .. } => {
                        let create_step = |machine_index| Step {
                            machine_index,
                            cell_index,
                            action: Action::DeleteNode,
                        };
                        target.into_iter().flatten().map(create_step).collect()
                    }
                    Cell { is_founded: true, .. } => self.decide_revival(cell_index),
                    Cell { is_founded: false, .. } => self.decide_founding(cell_index),
                });
                continue;
            };
            let mut actions = self.decide_repairs(cell_index, cell);
            loads.remove_nodes(&target);
            if cell.voters.len() > VOTER_COUNT {
                actions.extend(self.decide_removal(cell, &loads));
            } else if let Some((machine_index, placement)) =
                self.choose_new_machine(cell_index, cell, &loads)
            {
                // A busy machine is waited for, because another one would cause a second move.
                target = placement;
                if incoming_counts[machine_index] < MAX_INCOMING_NODE_COUNT {
                    incoming_counts[machine_index] += 1;
                    actions.push((machine_index, create_joiner(cell)));
                }
            }
            loads.add_nodes(&target);
            let create_step = |(machine_index, action)| Step { machine_index, cell_index, action };
            steps.extend(actions.into_iter().map(create_step));
        }
        steps
    }

    /// Gives each new cell its first machines, once there are enough.
    pub(crate) fn choose_founders(&self, plan: &mut Plan) {
        let (mut loads, targets) = self.predict_placements();
        let mut founder_counts = vec![0; plan.machines.len()];
        for (cell_index, (cell, mut placement)) in plan.cells.iter_mut().zip(targets).enumerate() {
            if cell.is_founded || cell.founders.len() >= VOTER_COUNT {
                continue;
            }
            let known_count = placement.len();
            while placement.len() < VOTER_COUNT {
                let candidates = self.list_candidates(cell_index, &placement);
                // In a fixed order of ties, the last machines would always remain for the same cells.
                let compute_cost = |&index: &usize| {
                    let placement = [&placement[..], &[Some(index)]].concat();
                    (
                        self.compute_cost(&placement, &loads),
                        Digest::compute(&[&encode(&(cell_index, index))]).0,
                    )
                };
                let Some(index) = candidates.min_by_key(compute_cost) else { return };
                placement.push(Some(index));
            }
            let mut indices = Vec::from_iter(placement[known_count..].iter().flatten().copied());
            // The first founder is the first leader.
            indices.sort_by_key(|&index| founder_counts[index]);
            founder_counts[indices[0]] += 1;
            loads.remove_nodes(&placement[..known_count].to_vec());
            loads.add_nodes(&placement);
            cell.founders
                .extend(indices.into_iter().map(|index| self.get_address(index, cell_index)));
        }
    }

    /// Returns the loads, and each cell's machines, after the moves in progress.
    fn predict_placements(&self) -> (Loads, Vec<Placement>) {
        let list_machines = |(cell_index, cell): (usize, &Option<CellLayout>)| match cell {
            Some(cell) => to_placement(cell.voters.iter().chain(&cell.joiners)),
            None if self.plan.cells[cell_index].is_founded => {
                let has_node = |&index: &usize| self.get_node(index, cell_index).is_some();
                self.list_machines().filter(has_node).map(Some).collect()
            }
            None => (self.plan.cells[cell_index].founders.iter())
                .map(|address| self.find_machine(address, cell_index))
                .collect(),
        };
        let mut placements = Vec::from_iter(self.cells.iter().enumerate().map(list_machines));
        let mut loads =
            Loads { node_counts: vec![0; self.plan.machines.len()], pair_counts: BTreeMap::new() };
        placements.iter().for_each(|placement| loads.add_nodes(placement));
        for placement in &mut placements {
            loads.remove_nodes(placement);
            while placement.len() > VOTER_COUNT {
                placement.remove(self.find_worst_node(placement, &loads));
            }
            loads.add_nodes(placement);
        }
        (loads, placements)
    }

    /// A second group with the cell's key could confirm messages that the first lacks. So a node
    /// creates one only while every machine answers, and thereby holds this revision of the plan.
    fn decide_founding(&self, cell_index: usize) -> Vec<Step> {
        let cell = &self.plan.cells[cell_index];
        let is_reachable =
            |index: usize| self.list_nodes(index).is_some() || self.plan.machines[index].is_removed;
        if cell.founders.len() < VOTER_COUNT || !self.list_machines().all(is_reachable) {
            return Vec::new();
        }
        let create_step = |address: &String| {
            let machine_index = self.find_machine(address, cell_index)?;
            let (peers, is_founder) = (cell.founders.clone(), *address == cell.founders[0]);
            let action = Action::CreateNode { peers, is_founder };
            let is_missing = self.lacks_node(machine_index, cell_index);
            is_missing.then_some(Step { machine_index, cell_index, action })
        };
        cell.founders.iter().filter_map(create_step).collect()
    }

    /// A restarted node of a cell without a leader waits for an answer from every voter, so one whose
    /// machine was reinstalled needs an empty node.
    fn decide_revival(&self, cell_index: usize) -> Vec<Step> {
        let create_step = |machine_index| {
            let address = self.get_address(machine_index, cell_index);
            let mut nodes =
                self.list_machines().filter_map(|index| self.get_node(index, cell_index));
            let peers = nodes.find(|node| node.peers.contains(&address))?.peers.clone();
            Some(Step {
                machine_index,
                cell_index,
                action: Action::CreateNode { peers, is_founder: false },
            })
        };
        self.list_machines()
            .filter(|&index| self.lacks_node(index, cell_index))
            .filter_map(create_step)
            .collect()
    }

    /// Returns false if the machine is unreachable.
    fn lacks_node(&self, machine_index: usize, cell_index: usize) -> bool {
        self.list_nodes(machine_index).is_some()
            && self.get_node(machine_index, cell_index).is_none()
    }

    /// Makes the members and the existing nodes agree, without changing the voters.
    fn decide_repairs(&self, cell_index: usize, cell: &CellLayout) -> Vec<(usize, Action)> {
        let mut actions = Vec::new();
        let is_erased = |index| self.lacks_node(index, cell_index);
        for index in self.list_machines() {
            let includes_machine = |members: &[Member]| {
                members.iter().any(|member| member.machine_index == Some(index))
            };
            let is_removed = self.plan.machines[index].is_removed;
            if includes_machine(&cell.voters) {
                actions.extend(
                    (is_erased(index) && !is_removed).then(|| (index, create_joiner(cell))),
                );
            } else if let Some(node) = self.get_node(index, cell_index)
                && (!includes_machine(&cell.joiners)
                    || node.is_stalled
                    || (is_removed && !node.is_running))
            {
                actions.push((index, Action::DeleteNode));
            }
        }
        let is_lost = |joiner: &&Member| {
            joiner.machine_index.is_none_or(|index| self.is_dead(index) || is_erased(index))
        };
        actions
            .extend(cell.joiners.iter().filter(is_lost).map(|joiner| remove_member(cell, joiner)));
        actions
    }

    /// Removes the worst of too many voters, unless the cell would then tolerate fewer failures.
    fn decide_removal(&self, cell: &CellLayout, loads: &Loads) -> Option<(usize, Action)> {
        let mut others = cell.voters.clone();
        let is_useless = |voter: &Member| {
            !voter.is_healthy && (voter.is_stalled || self.is_leaving(voter.machine_index))
        };
        let worst_index = others.iter().position(is_useless);
        let worst = others.remove(
            worst_index.unwrap_or_else(|| self.find_worst_node(&to_placement(&cell.voters), loads)),
        );
        let healthy_count = others.iter().filter(|voter| voter.is_healthy).count();
        let required_count = if worst.is_healthy { VOTER_COUNT } else { 0 };
        if healthy_count < required_count.max(others.len() / 2 + 1) {
            return None;
        }
        if worst.address != cell.group.leader {
            return Some(remove_member(cell, &worst));
        }
        let leader_counts = self.count_leaders();
        let successors = others.into_iter().filter(|voter| voter.is_healthy);
        let successor = successors.min_by_key(|voter| {
            (
                self.is_leaving(voter.machine_index),
                voter.machine_index.map(|index| leader_counts[index]),
            )
        })?;
        Some((cell.reporter_index, Action::TransferLeadership { address: successor.address }))
    }

    /// Returns a machine whose node would improve the cell, and the cell's machines after that move.
    fn choose_new_machine(
        &self,
        cell_index: usize,
        cell: &CellLayout,
        loads: &Loads,
    ) -> Option<(usize, Placement)> {
        let useful_voters = cell.voters.iter().filter(|voter| !voter.is_stalled);
        let current = to_placement(useful_voters.chain(&cell.joiners));
        let is_complete = current.len() >= VOTER_COUNT;
        if is_complete && !cell.joiners.is_empty() {
            return None;
        }
        let add_node = |index| {
            let mut placement = [&current[..], &[Some(index)]].concat();
            if is_complete {
                placement.remove(self.find_worst_node(&placement, loads));
            }
            (self.compute_cost(&placement, loads), index, placement)
        };
        let (cost, index, placement) =
            self.list_candidates(cell_index, &current).map(add_node).min()?;
        let current_cost = self.compute_cost(&current, loads);
        let is_urgent = (cost.dead_count, cost.leaving_count)
            < (current_cost.dead_count, current_cost.leaving_count);
        // A lower overlap alone is not worth a copy.
        let is_better = cost < Cost { overlap: 0, ..current_cost };
        (!is_complete || is_urgent || (is_better && cell.is_stable())).then_some((index, placement))
    }

    fn list_candidates(
        &self,
        cell_index: usize,
        placement: &Placement,
    ) -> impl Iterator<Item = usize> {
        self.list_machines().filter(move |&index| {
            !self.plan.machines[index].is_removed
                && self.accepts_nodes(index)
                && !placement.contains(&Some(index))
                && self.lacks_node(index, cell_index)
        })
    }

    /// Returns the index in `placement` of the node without which it costs least.
    fn find_worst_node(&self, placement: &Placement, loads: &Loads) -> usize {
        let compute_cost = |&index: &usize| {
            self.compute_cost(&[&placement[..index], &placement[index + 1..]].concat(), loads)
        };
        (0..placement.len()).min_by_key(compute_cost).expect("the placement has a node")
    }

    fn compute_cost(&self, placement: &Placement, loads: &Loads) -> Cost {
        let machines = || placement.iter().flatten().copied();
        let get_domain = |index: usize| self.plan.machines[index].domain.as_ref();
        let domains = Vec::from_iter(machines().filter_map(get_domain));
        let count_repeats =
            |(index, domain)| domains[..index].iter().filter(|other| *other == domain).count();
        Cost {
            dead_count: machines().filter(|&index| self.is_dead(index)).count(),
            leaving_count: placement.iter().filter(|&&index| self.is_leaving(index)).count(),
            shared_domain_count: domains.iter().enumerate().map(count_repeats).sum(),
            load: machines().map(|index| loads.node_counts[index]).sum(),
            overlap: list_pairs(placement).filter_map(|pair| loads.pair_counts.get(&pair)).sum(),
        }
    }

    pub(crate) fn is_leaving(&self, machine_index: Option<usize>) -> bool {
        machine_index.is_none_or(|index| self.plan.machines[index].is_removed)
    }
}

fn to_placement<'a>(members: impl IntoIterator<Item = &'a Member>) -> Placement {
    members.into_iter().map(|member| member.machine_index).collect()
}

fn create_joiner(cell: &CellLayout) -> Action {
    Action::CreateNode { peers: cell.group.list_voters(), is_founder: false }
}

fn remove_member(cell: &CellLayout, member: &Member) -> (usize, Action) {
    let (address, voters) = (member.address.clone(), cell.group.list_voters());
    (cell.reporter_index, Action::RemoveMember { address, voters })
}
