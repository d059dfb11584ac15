//! An exhaustive check of the start-up rule over a model of Raft with fixed membership.
//!
//! A request and its response are one step. A candidate keeps its granted votes and a leader its
//! acknowledgements while the responder's disk is rolled back, which also covers late responses.
//! Reports are collected one node at a time, while the other nodes continue.

use stateright::{Checker, Model, Property};

/// A term and the node that campaigned in it. As in openraft, these are totally ordered.
type Vote = (u8, u8);
type LogId = (Vote, u8);
type Progress = super::Progress<Vote, LogId>;

const MAX_NODE_COUNT: usize = 5;
const NO_PROGRESS: Progress = Progress { vote: None, last_log_id: None };
const SAFETY: &str = "committed entries are never replaced";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Implemented,
    /// Collects reports from only as many other voters as make a majority.
    MajorityOfReports,
    WithoutVoteFloor,
    WithoutLogFloor,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    rule: Rule,
    node_count: usize,
    /// Only the nodes below this index campaign.
    candidate_count: usize,
    /// The node whose disk is rolled back, once.
    restored_index: usize,
    max_term: u8,
    max_log_length: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    /// The disk that the restored node will start with; `None` after the rollback.
    disk_copy: Option<Disk>,
    phase: Phase,
    floor: Progress,
    committed: Vec<Entry>,
    has_conflict: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    vote: Option<Vote>,
    log: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    vote: Vote,
    /// Distinguishes two entries for which the restored node reuses one log id.
    is_after_rollback: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate {
        grant_mask: u8,
    },
    Leader {
        matched_lengths: [u8; MAX_NODE_COUNT],
    },
}

/// What the restored node is doing. It takes part in Raft only while `Running`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    CollectingReports { report_mask: u8 },
    AwaitingBarrier,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    RequestVote(usize, usize),
    Propose(usize),
    Replicate(usize, usize),
    CopyDisk,
    RestoreDisk,
    CollectReport(usize),
    RequestBarrier(usize),
}

impl Disk {
    fn get_progress(&self) -> Progress {
        let last_log_id = self.log.last().map(|entry| (entry.vote, self.log.len() as u8));
        Progress { vote: self.vote, last_log_id }
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            nodes: vec![Node::default(); self.node_count],
            disk_copy: Some(Disk::default()),
            phase: Phase::Running,
            floor: NO_PROGRESS,
            committed: Vec::new(),
            has_conflict: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_running =
            |&index: &usize| index != self.restored_index || state.phase == Phase::Running;
        actions.extend([Action::CopyDisk, Action::RestoreDisk]);
        for source in (0..self.node_count).filter(is_running) {
            let targets = (0..self.node_count).filter(is_running).filter(|&index| index != source);
            actions.extend([Action::Campaign(source), Action::CollectReport(source)]);
            match state.nodes[source].role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    actions.extend(targets.map(|target| Action::RequestVote(source, target)));
                }
                Role::Leader { .. } => {
                    actions.extend([Action::Propose(source), Action::RequestBarrier(source)]);
                    actions.extend(targets.map(|target| Action::Replicate(source, target)));
                }
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Campaign(index) => self.start_campaign(&mut state, index)?,
            Action::RequestVote(source, target) => self.request_vote(&mut state, source, target)?,
            Action::Propose(index) => self.append_entry(&mut state, index)?,
            Action::Replicate(source, target) => {
                self.replicate_entry(&mut state, source, target)?
            }
            Action::CopyDisk => {
                *state.disk_copy.as_mut()? = state.nodes[self.restored_index].disk.clone();
            }
            Action::RestoreDisk => {
                let disk = state.disk_copy.take()?;
                state.nodes[self.restored_index] = Node { disk, role: Role::Follower };
                state.phase = Phase::CollectingReports { report_mask: 0 };
            }
            Action::CollectReport(index) => self.collect_report(&mut state, index)?,
            Action::RequestBarrier(index) => {
                require_that(state.phase == Phase::CollectingReports { report_mask: 0 })?;
                self.append_entry(&mut state, index)?;
                state.floor = state.nodes[index].disk.get_progress();
                state.phase = Phase::AwaitingBarrier;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_conflict),
            Property::sometimes(
                "the restored node runs without a committed entry",
                |bounds: &Self, state: &State| {
                    let log = &state.nodes[bounds.restored_index].disk.log;
                    state.floor != NO_PROGRESS
                        && state.phase == Phase::Running
                        && !log.starts_with(&state.committed)
                },
            ),
        ]
    }
}

impl Bounds {
    fn start_campaign(&self, state: &mut State, index: usize) -> Option<()> {
        require_that(index < self.candidate_count && self.supports_candidate(state, index, index))?;
        let node = &mut state.nodes[index];
        let term = node.disk.vote.map_or(0, |(term, _)| term) + 1;
        node.disk.vote = Some((term, index as u8));
        node.role = Role::Candidate { grant_mask: 1 << index };
        require_that(term <= self.max_term)
    }

    fn request_vote(&self, state: &mut State, source: usize, target: usize) -> Option<()> {
        require_that(self.supports_candidate(state, target, source))?;
        accept_vote(state, source, target)?;
        let Role::Candidate { grant_mask } = &mut state.nodes[source].role else { return None };
        *grant_mask |= 1 << target;
        if grant_mask.count_ones() as usize > self.node_count / 2 {
            state.nodes[source].role = Role::Leader { matched_lengths: [0; MAX_NODE_COUNT] };
            self.append_entry(state, source)?;
        }
        Some(())
    }

    fn supports_candidate(&self, state: &State, voter: usize, candidate: usize) -> bool {
        let get_last_log_id = |index: usize| state.nodes[index].disk.get_progress().last_log_id;
        let applies_floor = voter == self.restored_index && self.rule != Rule::WithoutLogFloor;
        get_last_log_id(candidate) >= get_last_log_id(voter)
            && (!applies_floor || state.floor.allows_candidate(get_last_log_id(candidate)))
    }

    fn append_entry(&self, state: &mut State, index: usize) -> Option<()> {
        let is_after_rollback = index == self.restored_index && state.disk_copy.is_none();
        let disk = &mut state.nodes[index].disk;
        disk.log.push(Entry { vote: disk.vote?, is_after_rollback });
        require_that(disk.log.len() <= self.max_log_length)
    }

    fn replicate_entry(&self, state: &mut State, source: usize, target: usize) -> Option<()> {
        accept_vote(state, source, target)?;
        let Disk { vote, log } = state.nodes[source].disk.clone();
        let target_log = &mut state.nodes[target].disk.log;
        let pairs = log.iter().zip(target_log.iter());
        let mut length = pairs.take_while(|(left, right)| left.vote == right.vote).count();
        if let Some(&entry) = log.get(length) {
            target_log.splice(length.., [entry]);
            length += 1;
        }
        let Role::Leader { matched_lengths } = &mut state.nodes[source].role else { return None };
        matched_lengths[target] = matched_lengths[target].max(length as u8);
        let follower_count = matched_lengths.iter().filter(|&&other| other >= length as u8).count();
        if follower_count >= self.node_count / 2 && Some(log[length - 1].vote) == vote {
            if log[..length].starts_with(&state.committed) {
                state.committed = log[..length].to_vec();
            }
            state.has_conflict |= !state.committed.starts_with(&log[..length]);
            let is_barrier = state.floor.last_log_id == Some((vote?, length as u8));
            if state.phase == Phase::AwaitingBarrier && is_barrier {
                self.start_raft(state);
            }
        }
        Some(())
    }

    fn collect_report(&self, state: &mut State, index: usize) -> Option<()> {
        let Phase::CollectingReports { report_mask } = &mut state.phase else { return None };
        require_that(*report_mask & 1 << index == 0)?;
        *report_mask |= 1 << index;
        state.floor = state.floor.merge_with(state.nodes[index].disk.get_progress());
        let required_count = match self.rule {
            Rule::MajorityOfReports => self.node_count / 2 + 1,
            _ => self.node_count - 1,
        };
        if report_mask.count_ones() as usize == required_count {
            self.start_raft(state);
        }
        Some(())
    }

    fn start_raft(&self, state: &mut State) {
        state.phase = Phase::Running;
        if self.rule != Rule::WithoutVoteFloor {
            let disk = &mut state.nodes[self.restored_index].disk;
            disk.vote = disk.vote.max(state.floor.vote);
        }
    }
}

fn accept_vote(state: &mut State, source: usize, target: usize) -> Option<()> {
    let vote = state.nodes[source].disk.vote;
    let node = &mut state.nodes[target];
    require_that(vote >= node.disk.vote)?;
    (node.disk.vote, node.role) = (vote, Role::Follower);
    Some(())
}

fn require_that(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn check_model(bounds: Bounds) -> impl Checker<Bounds> {
    let thread_count = std::thread::available_parallelism().unwrap().get().min(4);
    let checker = bounds.checker().threads(thread_count).spawn_bfs().join();
    println!("{bounds:?}: {} states", checker.unique_state_count());
    checker
}

const THREE_VOTERS: Bounds = Bounds {
    rule: Rule::Implemented,
    node_count: 3,
    candidate_count: 3,
    restored_index: 0,
    max_term: 1,
    max_log_length: 3,
};
const FIVE_VOTERS: Bounds = Bounds {
    node_count: 5,
    candidate_count: 2,
    restored_index: 4,
    max_log_length: 2,
    ..THREE_VOTERS
};

#[test]
fn rule_is_safe_with_three_voters() {
    for restored_index in 0..3 {
        check_model(Bounds { restored_index, ..THREE_VOTERS }).assert_properties();
        check_model(Bounds { restored_index, max_term: 2, max_log_length: 2, ..THREE_VOTERS })
            .assert_properties();
    }
}

#[test]
fn rule_is_safe_with_five_voters() {
    for restored_index in 0..3 {
        check_model(Bounds { restored_index, ..FIVE_VOTERS }).assert_properties();
    }
}

#[test]
fn each_weaker_rule_loses_a_committed_entry() {
    for bounds in [
        Bounds { rule: Rule::WithoutVoteFloor, ..THREE_VOTERS },
        Bounds { rule: Rule::WithoutLogFloor, ..THREE_VOTERS },
        Bounds { rule: Rule::MajorityOfReports, ..FIVE_VOTERS },
    ] {
        println!("{:?}", check_model(bounds).assert_any_discovery(SAFETY).into_actions());
    }
}

#[test]
#[ignore = "takes minutes"]
fn rule_is_safe_at_larger_bounds() {
    for restored_index in 0..3 {
        check_model(Bounds { restored_index, max_term: 3, ..THREE_VOTERS }).assert_properties();
        check_model(Bounds { restored_index, max_term: 2, ..FIVE_VOTERS }).assert_properties();
    }
}
