//! Where each cell's nodes are, according to one observation.

use std::time::Duration;

use crate::{
    Action, CellPhase, GroupReport, MachineState, NodePort, NodeReport, Observation, Plan, Step,
    VOTER_COUNT,
};

/// A plan with an observation of its machines.
pub struct Layout<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) observation: &'a Observation,
    replacement_delay: Duration,
    /// For each cell of the plan; `None` if no reachable node knows a leader, or it does not serve.
    pub cells: Vec<Option<CellLayout<'a>>>,
}

/// A cell that has a leader.
pub struct CellLayout<'a> {
    /// The newest view of the group.
    pub group: &'a GroupReport,
    /// The machine whose node has that view, which is the leader's if its agent is reachable.
    pub reporter_index: usize,
    /// The voters, with the leader last.
    pub voters: Vec<Member>,
    /// The nodes that copy the store, or will.
    pub joiners: Vec<Member>,
}

/// A node of a cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its replication address.
    pub address: String,
    /// `None` for a node outside the fleet, such as that of an adopted relay.
    pub machine_index: Option<usize>,
    /// Whether it is known to count toward the quorum.
    pub is_healthy: bool,
    /// See [`NodeReport::is_stalled`].
    pub is_stalled: bool,
}

impl CellLayout<'_> {
    /// Returns the machine of the leader.
    pub fn get_leader_index(&self) -> Option<usize> {
        self.voters.iter().find(|voter| voter.address == self.group.leader)?.machine_index
    }

    /// Returns whether the cell has exactly its number of voters, all healthy, and gains no other.
    pub fn is_stable(&self) -> bool {
        self.voters.len() == VOTER_COUNT
            && self.joiners.is_empty()
            && self.voters.iter().all(|voter| voter.is_healthy)
    }
}

impl<'a> Layout<'a> {
    /// A machine counts as dead once it has been unreachable for `replacement_delay`.
    pub fn new(plan: &'a Plan, observation: &'a Observation, replacement_delay: Duration) -> Self {
        let mut layout = Self { plan, observation, replacement_delay, cells: Vec::new() };
        layout.cells = (0..plan.cells.len()).map(|index| layout.locate_cell(index)).collect();
        layout
    }

    /// Returns the steps of this round, which may run concurrently.
    ///
    /// Nodes are placed first. Only while every cell is stable does an upgrade continue, and only
    /// after that are leaders spread.
    pub fn decide_steps(&self) -> Vec<Step> {
        if !self.has_majority() {
            return Vec::new();
        }
        let steps = self.decide_placement();
        if !steps.is_empty() || !self.is_stable() {
            return steps;
        }
        let restarts = self.decide_restarts();
        if restarts.is_empty() { Vec::from_iter(self.decide_leader_transfer()) } else { restarts }
    }

    /// Returns the plan with what the observation has decided, which is stored before any step.
    pub fn update_plan(&self) -> Plan {
        let mut plan = self.plan.clone();
        if !self.has_majority() {
            return plan;
        }
        for (cell, layout) in plan.cells.iter_mut().zip(&self.cells) {
            cell.is_founded |= layout.is_some();
        }
        self.choose_founders(&mut plan);
        let mut indices = 0..;
        plan.machines.retain(|machine| {
            let index = indices.next().expect("the range has no end");
            !machine.is_removed || self.may_have_nodes(index)
        });
        plan
    }

    /// Returns whether every cell is stable, and the controller has nothing to do.
    pub fn is_settled(&self) -> bool {
        self.is_stable() && self.decide_steps().is_empty() && self.update_plan() == *self.plan
    }

    /// Returns whether most machines are reachable. Otherwise the others may obey another controller.
    pub fn has_majority(&self) -> bool {
        self.plan.has_majority(|index| self.list_nodes(index).is_some())
    }

    /// Returns the report of a machine's node of a cell.
    pub fn get_node(&self, machine_index: usize, cell_index: usize) -> Option<&'a NodeReport> {
        self.list_nodes(machine_index)?.iter().find(|node| node.cell_index == cell_index)
    }

    /// Returns the nodes of a machine, or `None` if it is unreachable.
    pub fn list_nodes(&self, machine_index: usize) -> Option<&'a [NodeReport]> {
        match &self.observation[machine_index] {
            MachineState::Reachable { nodes, .. } => Some(nodes),
            MachineState::Unreachable(_) => None,
        }
    }

    pub(crate) fn is_dead(&self, machine_index: usize) -> bool {
        matches!(self.observation[machine_index], MachineState::Unreachable(duration)
            if duration >= self.replacement_delay || self.plan.machines[machine_index].is_removed)
    }

    pub(crate) fn is_stalled(&self, machine_index: usize, cell_index: usize) -> bool {
        self.get_node(machine_index, cell_index).is_some_and(|node| node.is_stalled)
    }

    pub(crate) fn accepts_nodes(&self, machine_index: usize) -> bool {
        matches!(
            &self.observation[machine_index],
            MachineState::Reachable { accepts_nodes: true, .. }
        )
    }

    pub(crate) fn get_address(&self, machine_index: usize, cell_index: usize) -> String {
        self.plan.machines[machine_index].get_node_address(cell_index, NodePort::Replication)
    }

    pub(crate) fn find_machine(&self, address: &str, cell_index: usize) -> Option<usize> {
        self.list_machines().find(|&index| self.get_address(index, cell_index) == address)
    }

    pub(crate) fn list_machines(&self) -> std::ops::Range<usize> {
        0..self.plan.machines.len()
    }

    fn is_stable(&self) -> bool {
        let mut cells =
            self.plan.cells.iter().zip(&self.cells).filter(|(cell, _)| cell.is_serving());
        cells.all(|(_, layout)| layout.as_ref().is_some_and(CellLayout::is_stable))
    }

    fn may_have_nodes(&self, machine_index: usize) -> bool {
        let may_be_member = |(cell, layout): (&crate::Cell, &Option<CellLayout>)| match layout {
            Some(layout) => (layout.voters.iter().chain(&layout.joiners))
                .any(|member| member.machine_index == Some(machine_index)),
            None => cell.is_founded && cell.phase != CellPhase::Retired,
        };
        self.list_nodes(machine_index).is_some_and(|nodes| !nodes.is_empty())
            || self.plan.cells.iter().zip(&self.cells).any(may_be_member)
    }

    /// Restarts the outdated nodes of the first machine that has any. A node that fails to start
    /// keeps its cell from being stable, which stops the upgrade.
    fn decide_restarts(&self) -> Vec<Step> {
        let list_restarts = |machine_index| {
            let nodes = self.list_nodes(machine_index).into_iter().flatten();
            let nodes =
                nodes.filter(|node| self.cells.get(node.cell_index).is_some_and(Option::is_some));
            Vec::from_iter(nodes.filter(|node| node.is_outdated).map(|node| Step {
                machine_index,
                cell_index: node.cell_index,
                action: Action::RestartNode,
            }))
        };
        self.list_machines().map(list_restarts).find(|steps| !steps.is_empty()).unwrap_or_default()
    }

    fn locate_cell(&self, cell_index: usize) -> Option<CellLayout<'a>> {
        let views = self
            .list_machines()
            .filter(|_| self.plan.cells[cell_index].is_serving())
            .filter_map(|index| Some((index, self.get_node(index, cell_index)?.group.as_ref()?)));
        let (reporter_index, group) = views.max_by_key(|(index, group)| {
            (group.term, self.get_address(*index, cell_index) == group.leader)
        })?;
        let (mut voters, mut joiners) = (Vec::<Member>::new(), Vec::new());
        // An erased node is listed twice until it replaces the voter with its address.
        let voter_addresses = group.list_voters();
        for member in &group.members {
            let machine_index = self.find_machine(&member.address, cell_index);
            let is_ready =
                |index| self.get_node(index, cell_index).is_some_and(|node| node.is_ready);
            let is_healthy = member.is_responsive && machine_index.is_none_or(is_ready);
            let is_stalled = machine_index.is_some_and(|index| self.is_stalled(index, cell_index));
            let located =
                Member { address: member.address.clone(), machine_index, is_healthy, is_stalled };
            if member.is_voter {
                voters.push(located);
            } else if !voter_addresses.contains(&member.address) {
                joiners.push(located);
            }
        }
        // Of the voters that are equally good to move, the first leaves.
        voters.sort_by_key(|voter| voter.address == group.leader);
        for index in self.list_machines() {
            let address = self.get_address(index, cell_index);
            if self
                .get_node(index, cell_index)
                .is_some_and(|node| node.is_joining && !node.is_stalled)
                && group.members.iter().all(|member| member.address != address)
            {
                joiners.push(Member {
                    address,
                    machine_index: Some(index),
                    is_healthy: false,
                    is_stalled: false,
                });
            }
        }
        Some(CellLayout { group, reporter_index, voters, joiners })
    }
}
