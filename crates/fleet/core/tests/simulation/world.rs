//! Machines, agents and replication groups, as far as the controller can observe and change them.

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use vireo_fleet_core::*;

/// A machine's index here is its id, and does not change when the plan forgets another machine.
#[derive(Debug, Default)]
pub struct Host {
    pub is_down: bool,
    /// No empty node catches up here.
    pub lacks_space: bool,
    pub has_deleted_stalled_node: bool,
    pub lease: ControllerLease,
    pub binary_version: u32,
    pub nodes: BTreeMap<usize, Node>,
}

#[derive(Debug)]
pub struct Node {
    /// Whether its process has caught up with the group, and so counts toward the quorum.
    is_started: bool,
    /// Whether its disk belongs to the member with its address.
    has_data: bool,
    is_founder: bool,
    step_count: u32,
    peers: Vec<String>,
    pub binary_version: u32,
}

impl Node {
    fn is_stalled(&self) -> bool {
        !self.has_data && self.step_count > 20
    }
}

#[derive(Debug, Default)]
pub struct Group {
    pub voters: BTreeSet<usize>,
    pub learners: BTreeSet<usize>,
    pub leader: usize,
    term: u64,
}

#[derive(Debug, Default)]
pub struct World {
    pub hosts: Vec<Host>,
    pub groups: BTreeMap<usize, Group>,
    /// No node starts with this binary.
    pub broken_version: Option<u32>,
}

pub fn create_machine(host: usize, domain: Option<String>) -> Machine {
    let id = vireo_protocol::MachineId([host as u8; 32]);
    Machine { id, host: host.to_string(), port: 1, domain, is_removed: false }
}

pub fn format_address(host: usize, cell: usize) -> String {
    create_machine(host, None).get_node_address(cell, NodePort::Replication)
}

pub fn parse_host(address: &str) -> usize {
    address.split(':').next().unwrap().parse().unwrap()
}

impl World {
    /// Creates a running single node outside the fleet's control, for adoption.
    pub fn create_relay(&mut self, host: usize, cell: usize) {
        let node = Node {
            is_started: true,
            has_data: true,
            is_founder: false,
            step_count: 0,
            peers: Vec::new(),
            binary_version: 0,
        };
        self.hosts[host].nodes.insert(cell, node);
        self.groups.insert(cell, Group { voters: [host].into(), leader: host, ..Group::default() });
    }

    pub fn set_down(&mut self, host: usize, is_down: bool) {
        let host = &mut self.hosts[host];
        (host.is_down, host.lease) = (is_down, ControllerLease::default());
        for node in host.nodes.values_mut() {
            (node.is_started, node.binary_version) = (false, host.binary_version);
        }
    }

    fn get_node(&self, host: usize, cell: usize) -> Option<&Node> {
        self.hosts[host].nodes.get(&cell).filter(|_| !self.hosts[host].is_down)
    }

    pub fn is_started(&self, host: usize, cell: usize) -> bool {
        self.get_node(host, cell).is_some_and(|node| node.is_started)
    }

    /// Returns how many more voters may fail; negative without a quorum.
    pub fn get_margin(&self, cell: usize) -> isize {
        let Some(Group { voters, .. }) = self.groups.get(&cell) else { return -1 };
        let started_count = voters.iter().filter(|&&host| self.is_started(host, cell)).count();
        started_count as isize - (voters.len() / 2 + 1) as isize
    }

    /// Lets each node take its next step of start-up, joining or election, with some probability.
    pub fn advance_nodes(&mut self, random: &mut StdRng) {
        let keys = self
            .hosts
            .iter()
            .enumerate()
            .flat_map(|(index, host)| host.nodes.keys().map(move |&cell| (index, cell)));
        for (host, cell) in Vec::from_iter(keys) {
            if random.random_bool(0.4) {
                self.advance_node(host, cell);
            }
        }
        self.record_voters();
    }

    fn record_voters(&mut self) {
        for (&cell, group) in &self.groups {
            for &host in &group.voters {
                if let Some(node) =
                    self.hosts[host].nodes.get_mut(&cell).filter(|node| node.is_started)
                {
                    node.peers =
                        group.voters.iter().map(|&voter| format_address(voter, cell)).collect();
                }
            }
        }
    }

    fn advance_node(&mut self, host: usize, cell: usize) {
        if let Some(node) = self.hosts[host].nodes.get_mut(&cell) {
            node.step_count += 1;
        }
        let lacks_space = self.hosts[host].lacks_space;
        let Some(node) = self.get_node(host, cell) else { return };
        if self.broken_version == Some(node.binary_version) {
            // Each attempt to start it uses the current binary.
            let Host { nodes, binary_version, .. } = &mut self.hosts[host];
            return nodes.get_mut(&cell).unwrap().binary_version = *binary_version;
        }
        let (is_started, has_data, has_quorum) =
            (node.is_started, node.has_data, self.get_margin(cell) >= 0);
        let peers =
            node.peers.iter().filter_map(|address| self.get_node(parse_host(address), cell));
        let (answer_count, has_member) =
            (peers.clone().count(), peers.clone().any(|peer| peer.has_data));
        if node.is_founder && !has_member && answer_count >= 2 {
            let group = Group { voters: [host].into(), leader: host, ..Group::default() };
            assert!(self.groups.insert(cell, group).is_none(), "cell {cell} has a second group");
            return self.mark_started(host, cell);
        }
        let Some(group) = self.groups.get(&cell) else { return };
        let is_leader_lost =
            !self.is_started(group.leader, cell) || !group.voters.contains(&group.leader);
        let is_complete = group.voters.iter().all(|&voter| self.get_node(voter, cell).is_some());
        let group = self.groups.get_mut(&cell).unwrap();
        let is_voter = group.voters.contains(&host);
        if is_started {
            if is_voter && has_quorum && is_leader_lost {
                (group.leader, group.term) = (host, group.term + 1);
            }
        } else if is_voter && has_data && (has_quorum || is_complete) {
            self.mark_started(host, cell);
        } else if has_quorum && !group.learners.insert(host) && !lacks_space {
            group.learners.remove(&host);
            group.voters.insert(host);
            self.mark_started(host, cell);
        }
    }

    fn mark_started(&mut self, host: usize, cell: usize) {
        let node = self.hosts[host].nodes.get_mut(&cell).unwrap();
        (node.is_started, node.has_data, node.is_founder) = (true, true, false);
    }

    pub fn report_node(&self, host: usize, cell: usize) -> Option<NodeReport> {
        let node = self.get_node(host, cell)?;
        let describe_group = |group: &Group| {
            let members = group
                .voters
                .iter()
                .map(|&voter| (voter, true))
                .chain(group.learners.iter().map(|&learner| (learner, false)));
            let members = members.map(|(member, is_voter)| GroupMember {
                address: format_address(member, cell),
                is_voter,
                is_responsive: host != group.leader || self.is_started(member, cell),
            });
            GroupReport {
                term: group.term,
                leader: format_address(group.leader, cell),
                leader_api_address: None,
                members: members.collect(),
            }
        };
        let group = self.groups.get(&cell).filter(|group| {
            node.is_started
                && group.voters.contains(&host)
                && self.get_margin(cell) >= 0
                && self.is_started(group.leader, cell)
        });
        Some(NodeReport {
            cell_index: cell,
            is_running: self.broken_version != Some(node.binary_version),
            is_ready: group.is_some(),
            is_joining: !node.is_started,
            is_stalled: node.is_stalled(),
            is_outdated: node.binary_version != self.hosts[host].binary_version,
            group: group.map(describe_group),
            peers: node.peers.clone(),
            ..NodeReport::default()
        })
    }

    pub fn apply_action(&mut self, host: usize, cell: usize, action: Action) {
        let Host { nodes, binary_version, has_deleted_stalled_node, .. } = &mut self.hosts[host];
        match action {
            Action::CreateNode { peers, is_founder } => {
                let binary_version = *binary_version;
                nodes.insert(
                    cell,
                    Node {
                        is_started: false,
                        has_data: false,
                        is_founder,
                        step_count: 0,
                        peers,
                        binary_version,
                    },
                );
            }
            Action::DeleteNode => {
                *has_deleted_stalled_node |=
                    nodes.remove(&cell).is_some_and(|node| node.is_stalled());
                assert!(
                    !self.groups[&cell].voters.contains(&host),
                    "a voter of cell {cell} was deleted"
                );
            }
            Action::RestartNode => {
                let node = nodes.get_mut(&cell).unwrap();
                (node.is_started, node.binary_version) = (false, *binary_version);
            }
            // The real leader also refuses a removal that leaves no quorum. This one relies on the controller.
            Action::RemoveMember { address, .. } => {
                let group = self.groups.get_mut(&cell).unwrap();
                group.learners.remove(&parse_host(&address));
                if group.voters.remove(&parse_host(&address)) {
                    assert!(group.voters.len() >= VOTER_COUNT, "cell {cell} has too few voters");
                }
            }
            Action::TransferLeadership { address } => {
                let successor = parse_host(&address);
                if self.is_started(successor, cell)
                    && self.groups[&cell].voters.contains(&successor)
                {
                    let group = self.groups.get_mut(&cell).unwrap();
                    (group.leader, group.term) = (successor, group.term + 1);
                }
            }
        }
    }
}
