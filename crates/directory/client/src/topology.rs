//! What a client knows about the directory's nodes, and which one receives a request. No I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::Instant;
use vireo_protocol::directory::NodeStatus;

use crate::connection::Call;

#[derive(Default)]
pub(crate) struct Topology {
    /// The seeds, the members and the leader.
    pub nodes: BTreeMap<String, Node>,
    pub last_probe_time: Option<Instant>,
    pub last_leader_probe_time: Option<Instant>,
    pub last_error: Option<String>,
    /// The newest status of any node, ready or not.
    pub last_status: Option<NodeStatus>,
    members: Vec<String>,
    /// The term and address of the newest known leader, unless a call to it has failed since.
    leader: Option<(u64, String)>,
    /// The last node that answered as the leader. Once there is one, only its member list counts:
    /// a removed or partitioned node may list none of the current members.
    confirmed_leader: Option<String>,
    /// The highest `change_sequence` before the last probe. A node below it is lagging.
    expected_sequence: u64,
}

#[derive(Default)]
pub(crate) struct Node {
    pub connection: Option<mpsc::Sender<Call>>,
    /// Present while the node is ready and responsive.
    pub round_trip: Option<Duration>,
    pub unanswered_probe_time: Option<Instant>,
    is_seed: bool,
    change_sequence: u64,
    is_lagging: bool,
    /// Spreads clients over nodes at a similar distance.
    tie_breaker: u32,
}

impl Topology {
    pub fn add_seeds(&mut self, addresses: &[String]) {
        for address in addresses.iter().take(MAX_ADDRESS_COUNT) {
            if self.nodes.len() < MAX_SEED_COUNT {
                self.add_node(address).is_seed = true;
            }
        }
    }

    /// Returns the members' addresses, or the seeds before the first answer.
    pub fn get_addresses(&self) -> Vec<String> {
        match self.members.is_empty() {
            true => self.nodes.keys().cloned().collect(),
            false => self.members.clone(),
        }
    }

    /// Returns the leader, or the nearest responsive node that is not lagging.
    pub fn select_node(&self, needs_leader: bool) -> Option<&String> {
        if needs_leader {
            return self.leader.as_ref().map(|(_, address)| address);
        }
        let ranked_nodes = self.nodes.iter().filter_map(|(address, node)| {
            let distance = node.round_trip?.as_millis() / ROUND_TRIP_RESOLUTION.as_millis();
            Some((node.is_lagging, distance, node.tie_breaker, address))
        });
        ranked_nodes.min().map(|(.., address)| address)
    }

    pub fn start_probe_round(&mut self) {
        self.last_probe_time = Some(Instant::now());
        let sequences = self.nodes.values().map(|node| node.change_sequence);
        self.expected_sequence = sequences.max().unwrap_or(0);
    }

    /// Records that `address` has answered as the leader, and returns whether that is a change.
    pub fn confirm_leader(&mut self, address: &str) -> bool {
        self.confirmed_leader.replace(address.to_owned()).as_deref() != Some(address)
    }

    pub fn handle_status(
        &mut self,
        address: &str,
        status: &NodeStatus,
        round_trip: Option<Duration>,
    ) {
        self.last_status = Some(status.clone());
        if let Some(node) = self.nodes.get_mut(address) {
            node.change_sequence = status.change_sequence;
            node.is_lagging = status.change_sequence < self.expected_sequence;
            node.round_trip = round_trip.or(node.round_trip).filter(|_| status.is_ready);
            node.unanswered_probe_time = None;
        }
        let Some(leader) = &status.leader else {
            self.last_error = Some(format!("{address} knows no leader"));
            return;
        };
        if status.is_ready && self.leader.as_ref().is_none_or(|(term, _)| status.term >= *term) {
            if self.confirmed_leader.as_deref().is_none_or(|confirmed| confirmed == address) {
                let members = status.members.iter().take(MAX_ADDRESS_COUNT);
                self.set_members(members.map(|member| member.address.clone()).collect());
            }
            self.add_node(leader);
            self.leader = Some((status.term, leader.clone()));
        }
    }

    pub fn handle_failure(&mut self, address: &str, error: String) {
        tracing::debug!(error, "a directory node is unavailable");
        self.last_error = Some(error);
        self.leader.take_if(|(_, leader)| leader == address);
        if let Some(node) = self.nodes.get_mut(address) {
            (node.round_trip, node.unanswered_probe_time) = (None, None);
        }
    }

    fn set_members(&mut self, members: Vec<String>) {
        self.nodes.retain(|address, node| node.is_seed || members.contains(address));
        for address in &members {
            self.add_node(address);
        }
        self.members = members;
    }

    fn add_node(&mut self, address: &str) -> &mut Node {
        self.nodes.entry(address.to_owned()).or_insert_with(|| {
            self.last_probe_time = None;
            Node { tie_breaker: rand::random(), ..Node::default() }
        })
    }
}

/// Bounds the addresses taken from one list of seeds or members.
const MAX_ADDRESS_COUNT: usize = 64;
/// Bounds the seeds from all lists together.
const MAX_SEED_COUNT: usize = 256;
/// Nodes whose round-trip times fall in one interval of this length count as equally near.
const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(15);

#[cfg(test)]
mod tests {
    use vireo_protocol::Timestamp;
    use vireo_protocol::directory::DirectoryMember;

    use super::*;

    /// The first of `addresses` is the leader.
    fn create_status(term: u64, addresses: &[&str]) -> NodeStatus {
        let create_member =
            |&address: &&str| DirectoryMember { address: address.into(), is_voter: true };
        NodeStatus {
            is_ready: true,
            term,
            leader: Some(addresses[0].into()),
            members: addresses.iter().map(create_member).collect(),
            change_sequence: 0,
            delivery_window_ms: 0,
            time: Timestamp(0),
        }
    }

    #[test]
    fn removed_node_does_not_replace_the_members_during_an_election() {
        let mut topology = Topology::default();
        topology.add_seeds(&["removed".into()]);
        topology.confirm_leader("first");
        topology.handle_status("first", &create_status(5, &["first", "second"]), None);

        topology.handle_failure("first", "connection refused".into());
        topology.handle_status("removed", &create_status(1, &["deleted", "removed"]), None);
        assert_eq!(topology.get_addresses(), ["first", "second"]);
        assert!(topology.nodes.contains_key("second"));

        let status = create_status(6, &["third", "second"]);
        topology.handle_status("second", &status, None);
        assert_eq!(topology.select_node(true).unwrap(), "third");
        assert!(topology.nodes.contains_key("third") && topology.confirm_leader("third"));
        topology.handle_status("third", &status, None);
        assert_eq!(topology.get_addresses(), ["third", "second"]);
    }

    #[test]
    fn seeds_from_many_lists_are_bounded() {
        let mut topology = Topology::default();
        (0..=MAX_SEED_COUNT).for_each(|index| topology.add_seeds(&[index.to_string()]));
        assert_eq!(topology.nodes.len(), MAX_SEED_COUNT);
    }

    #[test]
    fn stale_reads_go_to_the_nearest_node_until_it_lags() {
        let mut topology = Topology::default();
        let status = create_status(1, &["far", "near"]);
        let newer_status = NodeStatus { change_sequence: 1, ..status.clone() };
        topology.add_seeds(&["far".into()]);
        for expected in ["near", "far"] {
            topology.start_probe_round();
            topology.handle_status("far", &newer_status, Some(Duration::from_millis(100)));
            topology.handle_status("near", &status, Some(Duration::from_millis(1)));
            assert_eq!(topology.select_node(false).unwrap(), expected);
        }
    }
}
