//! The machines and cells that a fleet should have.

use serde::{Deserialize, Serialize};
use vireo_protocol::{Digest, MAX_CELL_COUNT, MachineId, RelayId, encode};

/// The number of nodes of each cell.
pub const VOTER_COUNT: usize = 3;
const MAX_MACHINE_COUNT: usize = 1024;

/// What the operator's commands have decided. Each agent stores a copy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The machines, in the order of an upgrade.
    pub machines: Vec<Machine>,
    /// The cells. A cell's index determines its ports, and never changes.
    pub cells: Vec<Cell>,
    /// A digest of each revision, oldest first, by which an agent recognizes an old or diverged copy.
    revision_digests: Vec<String>,
}

/// A machine that runs an agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// The agent's key.
    pub id: MachineId,
    /// The name or IP address at which devices, other relays and the controller reach it.
    pub host: String,
    /// The agent's port. The nodes use the following ones.
    pub port: u16,
    /// Machines that may fail together have the same failure domain.
    pub domain: Option<String>,
    /// Whether its nodes are moving to other machines.
    pub is_removed: bool,
}

/// A relay of the fleet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cell {
    /// The relay.
    pub id: RelayId,
    /// The replication addresses of its first nodes. The first one creates the group, or is the
    /// node of an adopted relay.
    pub founders: Vec<String>,
    /// Whether its group has had a leader, after which no node may create one.
    pub is_founded: bool,
    /// How far its retirement has come.
    pub phase: CellPhase,
}

/// The steps of a cell's retirement. Only `vireo fleet rebalance` changes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CellPhase {
    /// It takes accounts.
    Open,
    /// Its accounts are leaving.
    Closing,
    /// It is empty, and its nodes keep their files but do not run.
    Stopped,
    /// The directory has decommissioned it, so its nodes are deleted.
    Retired,
}

impl Cell {
    /// Describes a cell that has no group yet.
    pub fn new(id: RelayId) -> Self {
        Self { id, founders: Vec::new(), is_founded: false, phase: CellPhase::Open }
    }

    /// Returns whether its nodes should run.
    pub fn is_serving(&self) -> bool {
        matches!(self.phase, CellPhase::Open | CellPhase::Closing)
    }
}

/// Identifies the content of a [`Plan`] and of the fleet's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// Counts the changes, from 1.
    pub number: usize,
    digest: String,
}

/// The listeners of a node.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each has the name of its configuration section")]
pub enum NodePort {
    Api = 1,
    Peers,
    Replication,
    Metrics,
}

const PORTS_PER_NODE: usize = NodePort::Metrics as usize;
const MAX_AGENT_PORT: u16 = u16::MAX - (MAX_CELL_COUNT * PORTS_PER_NODE) as u16;

impl Machine {
    /// Returns the `host:port` of the agent.
    pub fn get_address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    /// Returns a port of this machine's node of the cell `cell_index`.
    pub fn get_node_port(&self, cell_index: usize, port: NodePort) -> u16 {
        self.port + (cell_index * PORTS_PER_NODE) as u16 + port as u16
    }

    /// Returns the `host:port` of that port.
    pub fn get_node_address(&self, cell_index: usize, port: NodePort) -> String {
        format!("{}:{}", self.host, self.get_node_port(cell_index, port))
    }
}

/// Why a command leaves the plan unchanged.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum PlanError {
    #[error("this agent is already the machine {0}")]
    DuplicateAgent(String),
    #[error("the host already runs the agent {0}; a cell must not have two nodes on one machine")]
    DuplicateHost(String),
    #[error(
        "the agent's port is {0}, expected at most {MAX_AGENT_PORT}, because nodes use the following ones"
    )]
    PortTooHigh(u16),
    #[error("the fleet already has the maximum of {MAX_MACHINE_COUNT} machines")]
    TooManyMachines,
    #[error("a fleet needs {VOTER_COUNT} machines; add another before you remove {0}")]
    TooFewMachines(String),
    #[error("{0} must first create cell {1}; start its agent and the controller")]
    Founder(String, usize),
}

impl Plan {
    /// Adds `machine`, or cancels its removal. With the address of a listed machine and a new id,
    /// it is that machine after a reinstallation.
    pub fn add_machine(&mut self, machine: Machine) -> Result<(), PlanError> {
        let address = machine.get_address();
        for other in self.machines.iter().filter(|other| other.get_address() != address) {
            if other.id == machine.id {
                return Err(PlanError::DuplicateAgent(other.get_address()));
            } else if other.host == machine.host {
                return Err(PlanError::DuplicateHost(other.get_address()));
            }
        }
        let machine_count = self.machines.len();
        match self.machines.iter_mut().find(|other| other.get_address() == address) {
            Some(listed) => {
                *listed = Machine { domain: machine.domain.or(listed.domain.take()), ..machine };
            }
            None if machine.port > MAX_AGENT_PORT => {
                return Err(PlanError::PortTooHigh(machine.port));
            }
            None if machine_count >= MAX_MACHINE_COUNT => return Err(PlanError::TooManyMachines),
            None => self.machines.push(machine),
        }
        Ok(())
    }

    /// Makes the controller move the nodes of a machine to the others, and then forget it.
    pub fn remove_machine(&mut self, machine_index: usize) -> Result<(), PlanError> {
        let machine = &self.machines[machine_index];
        for (index, cell) in self.cells.iter().enumerate().filter(|(_, cell)| !cell.is_founded) {
            if cell.founders.contains(&machine.get_node_address(index, NodePort::Replication)) {
                return Err(PlanError::Founder(machine.get_address(), index));
            }
        }
        let others =
            self.machines.iter().filter(|other| !other.is_removed && other.id != machine.id);
        if others.count() < VOTER_COUNT && self.cells.iter().any(|cell| cell.is_founded) {
            return Err(PlanError::TooFewMachines(machine.get_address()));
        }
        self.machines[machine_index].is_removed = true;
        Ok(())
    }

    /// Returns whether `is_counted` holds for the indices of over half of the machines that are not removed.
    pub fn has_majority(&self, is_counted: impl Fn(usize) -> bool) -> bool {
        let indices = (0..self.machines.len()).filter(|&index| !self.machines[index].is_removed);
        2 * indices.clone().filter(|&index| is_counted(index)).count() > indices.count()
    }

    /// Returns the indices of the cells in `phase`.
    pub fn list_cells(&self, phase: CellPhase) -> Vec<usize> {
        (0..self.cells.len()).filter(|&index| self.cells[index].phase == phase).collect()
    }

    /// Starts a new revision if the plan or the encoded `settings` differ from the current one.
    pub fn update_revision(&mut self, settings: &[u8]) {
        let compute_digest = |previous: Option<&String>| {
            let content = encode(&(previous, &self.machines, &self.cells));
            Digest::compute(&[&content, settings]).0[..8]
                .iter()
                .map(|byte| format!("{byte:02x}"))
                .collect()
        };
        let mut digests = self.revision_digests.iter().rev();
        let (current, previous) = (digests.next(), digests.next());
        if current != Some(&compute_digest(previous)) {
            self.revision_digests.push(compute_digest(current));
        }
    }

    /// Returns the current revision, unless the plan is new.
    pub fn get_revision(&self) -> Option<Revision> {
        let digest = self.revision_digests.last()?.clone();
        Some(Revision { number: self.revision_digests.len(), digest })
    }

    /// Returns whether a controller may act on the current revision. `revisions` has that of each
    /// machine, if it has reported one.
    pub fn is_stored_by_majority(&self, revisions: &[Option<&Revision>]) -> bool {
        let current = self.get_revision();
        self.has_majority(|index| current.is_some() && revisions[index] == current.as_ref())
    }

    /// Returns whether a machine's `revision` shows this plan to be an old or diverged copy. One that
    /// most machines' `revisions` exclude has had no effect, so a plan that is no shorter replaces it.
    pub fn is_superseded_by(&self, revision: &Revision, revisions: &[Option<&Revision>]) -> bool {
        let follows_plan =
            |index: usize| revisions[index].is_some_and(|stored| self.includes_revision(stored));
        !self.includes_revision(revision)
            && (self.precedes_revision(revision) || !self.has_majority(follows_plan))
    }

    /// Returns whether `revision` is later than the current one.
    pub fn precedes_revision(&self, revision: &Revision) -> bool {
        self.revision_digests.len() < revision.number
    }

    /// Returns whether `revision` is this plan's current one or an earlier one.
    pub fn includes_revision(&self, revision: &Revision) -> bool {
        self.revision_digests.get(revision.number.wrapping_sub(1)) == Some(&revision.digest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_machine(key: u8, host: &str, port: u16) -> Machine {
        Machine {
            id: MachineId([key; 32]),
            host: host.into(),
            port,
            domain: None,
            is_removed: false,
        }
    }

    #[test]
    fn repeated_addition_changes_nothing_and_a_second_name_is_refused() {
        let mut plan = Plan::default();
        plan.add_machine(Machine { domain: Some("rack".into()), ..create_machine(1, "a", 1) })
            .unwrap();
        let expected = plan.clone();
        for (machine, result) in [
            (create_machine(1, "a", 1), Ok(())),
            (create_machine(1, "b", 1), Err(PlanError::DuplicateAgent("a:1".into()))),
            (create_machine(2, "a", 2), Err(PlanError::DuplicateHost("a:1".into()))),
            (create_machine(2, "b", 65000), Err(PlanError::PortTooHigh(65000))),
        ] {
            assert_eq!((plan.add_machine(machine), &plan), (result, &expected));
        }
    }

    #[test]
    fn revision_exposes_an_old_and_a_diverged_copy() {
        let mut old = Plan::default();
        old.update_revision(b"first");
        let [mut current, mut diverged] = [old.clone(), old.clone()];
        current.update_revision(b"first");
        assert_eq!(current, old);
        current.update_revision(b"second");
        diverged.update_revision(b"other");
        diverged.update_revision(b"second");
        let revision = current.get_revision().unwrap();
        assert!(current.includes_revision(&old.get_revision().unwrap()));
        assert!(!old.includes_revision(&revision) && !diverged.includes_revision(&revision));
    }
}
