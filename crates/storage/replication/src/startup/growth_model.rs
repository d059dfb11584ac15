//! An exhaustive check of [`decide_startup`] while a group is bootstrapped and grows.
//!
//! Node 0 has the bootstrap request. The others start empty, join as learners and are promoted. At
//! any time, one node's data directory is replaced once by any earlier copy. `rollback_model`
//! covers elections, so here a log holds only committed entries, and a round of queries is one step
//! in which any set of nodes is unreachable.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use super::decision::{self, Answer, Decision, Inputs, MemberReport, Phase, decide_startup};
use crate::Bootstrap;

/// A log id is the length of the log.
type Progress = decision::Progress<(), usize>;

const ONE_GROUP: &str = "no second group is created";
const NO_LOST_ENTRY: &str = "the bound of the restored node covers every committed entry";

#[derive(Clone, Copy, Debug)]
struct Scenario {
    node_count: usize,
    /// The nodes from this index on stay learners.
    max_voter_count: usize,
    /// `replication.peers` lists the nodes below this index.
    peer_count: usize,
    /// The rollback happens only once the group has this many voters.
    min_voter_count: usize,
    keeps_members_file: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    /// Entry N makes the first N nodes the voters, as far as `max_voter_count` allows.
    committed_length: usize,
    restored_index: Option<usize>,
    violation: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// 0 in an empty data directory.
    log_length: usize,
    has_request: bool,
    recorded_voter_count: usize,
    is_running: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    RunRound { index: usize, reachable_mask: u8 },
    Stop(usize),
    CatchUp(usize),
    Commit { receiver_mask: u8 },
    RollBack { index: usize, log_length: usize },
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut nodes = vec![Node::default(); self.node_count];
        nodes[0].has_request = true;
        vec![State { nodes, committed_length: 0, restored_index: None, violation: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let masks = 0..1 << self.node_count;
        actions.extend(masks.clone().map(|receiver_mask| Action::Commit { receiver_mask }));
        for (index, node) in state.nodes.iter().enumerate() {
            if node.is_running {
                actions.extend([Action::Stop(index), Action::CatchUp(index)]);
            } else {
                actions.extend(
                    masks.clone().map(|reachable_mask| Action::RunRound { index, reachable_mask }),
                );
            }
            if state.restored_index.is_none() && state.committed_length >= self.min_voter_count {
                actions.extend(
                    (0..node.log_length).map(|log_length| Action::RollBack { index, log_length }),
                );
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.violation.is_none().then(|| previous.clone())?;
        match action {
            Action::RunRound { index, reachable_mask } => {
                self.run_round(&mut state, index, reachable_mask)
            }
            Action::Stop(index) => state.nodes[index].is_running = false,
            Action::CatchUp(index) => self.catch_up(&mut state, index),
            Action::Commit { receiver_mask } => self.commit_entry(&mut state, receiver_mask)?,
            Action::RollBack { index, log_length } => {
                let node = &mut state.nodes[index];
                let recorded_voter_count =
                    if self.keeps_members_file { node.recorded_voter_count } else { 0 };
                let has_request = (index, log_length) == (0, 0);
                *node = Node { log_length, has_request, recorded_voter_count, is_running: false };
                state.restored_index = Some(index);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_GROUP, |_, state: &State| state.violation != Some(ONE_GROUP)),
            Property::always(NO_LOST_ENTRY, |_, state: &State| {
                state.violation != Some(NO_LOST_ENTRY)
            }),
            Property::sometimes("every node runs after the rollback", |_, state: &State| {
                state.restored_index.is_some() && state.nodes.iter().all(|node| node.is_running)
            }),
        ]
    }
}

impl Scenario {
    fn count_voters(&self, log_length: usize) -> usize {
        log_length.min(self.max_voter_count)
    }

    fn catch_up(&self, state: &mut State, index: usize) {
        state.nodes[index].log_length = state.committed_length;
        state.nodes[index].recorded_voter_count = self.count_voters(state.committed_length);
    }

    /// An entry needs a majority of the old and of the new voters, which must all have a log.
    fn commit_entry(&self, state: &mut State, receiver_mask: u8) -> Option<()> {
        let length = state.committed_length;
        let is_receiver =
            |&index: &usize| receiver_mask >> index & 1 == 1 && state.nodes[index].is_running;
        let has_majority = |length| {
            let voter_count = self.count_voters(length);
            2 * (0..voter_count).filter(is_receiver).count() > voter_count
                && state.nodes[..voter_count].iter().all(|node| node.log_length > 0)
        };
        if length > self.max_voter_count || !has_majority(length) || !has_majority(length + 1) {
            return None;
        }
        let receivers = Vec::from_iter((0..self.node_count).filter(is_receiver));
        state.committed_length += 1;
        receivers.into_iter().for_each(|index| self.catch_up(state, index));
        Some(())
    }

    fn run_round(&self, state: &mut State, index: usize, reachable_mask: u8) {
        let node = state.nodes[index];
        let recorded_voters = BTreeSet::from_iter(0..node.recorded_voter_count);
        let mut inputs = Inputs {
            own_address: index,
            request: node.has_request.then_some(Bootstrap::NewGroup),
            disk: self.create_report(node).map_or(decision::Disk::Empty, decision::Disk::Member),
            phase: Phase::Opening,
            peers: (0..self.peer_count).chain([index]).chain(recorded_voters.clone()).collect(),
            recorded_voters,
            restart_record: None,
            confirmations: BTreeSet::new(),
            callers: BTreeSet::new(),
            answers: Default::default(),
        };
        loop {
            match decide_startup(&inputs) {
                Decision::Listen => inputs.phase = Phase::Listening,
                Decision::AwaitCallers => inputs.phase = Phase::CallersKnown,
                Decision::Query(others) => {
                    let query_node = |other| match reachable_mask >> other & 1 {
                        0 => (other, Answer::Failed),
                        _ => (other, self.get_answer(state, other)),
                    };
                    inputs.answers.extend(others.into_iter().map(query_node));
                }
                Decision::WithdrawRequest { .. } => return state.nodes[index].has_request = false,
                Decision::Retry(_) => return,
                Decision::CreateGroup => {
                    state.violation = (state.committed_length > 0).then_some(ONE_GROUP);
                    state.committed_length = 1;
                    state.nodes[index] = Node { is_running: true, ..Node::default() };
                    return self.catch_up(state, index);
                }
                Decision::Start(bound) => {
                    // Any other node has forgotten nothing, so every bound is safe for it.
                    let is_covered = state.restored_index != Some(index)
                        || bound.progress.last_log_id >= Some(state.committed_length);
                    state.violation = (!is_covered).then_some(NO_LOST_ENTRY);
                    return state.nodes[index].is_running = true;
                }
                decision => panic!("unexpected {decision:?}"),
            }
        }
    }

    fn get_answer(&self, state: &State, index: usize) -> Answer<usize, Progress> {
        let Some(report) = self.create_report(state.nodes[index]) else { return Answer::NoGroup };
        let voters = &state.nodes[..self.count_voters(state.committed_length)];
        let is_current = |node: &Node| node.is_running && node.log_length == state.committed_length;
        let has_quorum = 2 * voters.iter().filter(|node| is_current(node)).count() > voters.len();
        if has_quorum && voters.get(index).is_some_and(is_current) {
            return Answer::Barrier { group_id: 0, progress: report.progress };
        }
        Answer::Report(report)
    }

    fn create_report(&self, node: Node) -> Option<MemberReport<usize, Progress>> {
        (node.log_length > 0).then(|| MemberReport {
            group_id: 0,
            progress: Progress { vote: None, last_log_id: Some(node.log_length) },
            voters: (0..self.count_voters(node.log_length)).collect(),
        })
    }

    fn check(self) -> impl Checker<Self> {
        let checker = self.checker().spawn_bfs().join();
        println!("{self:?}: {} states", checker.unique_state_count());
        checker
    }
}

const THREE_VOTERS_AND_A_LEARNER: Scenario = Scenario {
    node_count: 4,
    max_voter_count: 3,
    peer_count: 3,
    min_voter_count: 3,
    keeps_members_file: true,
};

#[test]
fn rollback_is_detected_through_the_configured_peers_alone() {
    for peer_count in [3, 4] {
        let scenario =
            Scenario { peer_count, keeps_members_file: false, ..THREE_VOTERS_AND_A_LEARNER };
        scenario.check().assert_properties();
    }
}

#[test]
fn rollback_is_detected_through_the_members_file_whatever_peers_lists() {
    for (peer_count, max_voter_count) in [(1, 3), (3, 3), (4, 3), (1, 4), (4, 4)] {
        let scenario = Scenario {
            peer_count,
            max_voter_count,
            min_voter_count: 2,
            ..THREE_VOTERS_AND_A_LEARNER
        };
        scenario.check().assert_properties();
    }
}

/// The limit that `docs/replication.md` states.
#[test]
fn rollback_is_not_detected_without_peers_members_file_and_callers() {
    let scenario =
        Scenario { peer_count: 1, keeps_members_file: false, ..THREE_VOTERS_AND_A_LEARNER };
    let checker = scenario.check();
    checker.assert_any_discovery(ONE_GROUP);
    checker.assert_any_discovery(NO_LOST_ENTRY);
}
