//! An exhaustive check of [`decide_startup`] over a model of Raft with fixed voters and learners.
//!
//! A request and its response are one step. A candidate keeps its granted votes and a leader its
//! acknowledgements while the responder's disk is rolled back, which also covers late responses.
//! Reports are collected one node at a time, while the other nodes continue.

use std::collections::BTreeSet;

use stateright::{Checker, Model, Property};

use super::decision::{
    self, Answer, Decision, Inputs, MemberReport, decide_startup, select_reported_log_id,
};

/// A term and the node that campaigned in it. As in openraft, these are totally ordered.
type Vote = (u8, u8);
type LogId = (Vote, u8);
type Progress = decision::Progress<Vote, LogId>;

const MAX_NODE_COUNT: usize = 5;
const NO_PROGRESS: Progress = Progress { vote: None, last_log_id: None };
const SAFETY: &str = "committed entries are never replaced";
const LIVENESS: &str = "the log of some voter reaches the recovery bound";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Implemented,
    /// Collects reports from only as many other voters as make a majority.
    MajorityOfReports,
    WithoutVoteBound,
    WithoutLogBound,
    /// A learner reports its last entry, as a voter does.
    UncommittedLearnerReports,
    RecordWithoutVote,
    RecordWithoutLogId,
    /// A process records only its own disk, and not the recovery bound with which it started.
    RecordWithoutBound,
    /// A voter confirms a record although a later process has requested its report.
    ConfirmationAfterReport,
    /// A voter confirms a record although its log has a later barrier.
    ConfirmationAfterBarrier,
}

/// What happens to the restart record when the disk is rolled back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Memory {
    Lost,
    Kept,
    /// The node runs on a second machine, and then returns to the disk and the record of the first.
    Outdated,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    rule: Rule,
    voter_count: usize,
    /// Learners have the indexes after the voters.
    learner_count: usize,
    /// Only the nodes below this index campaign.
    candidate_count: usize,
    /// The node whose disk is rolled back, once. Its process can then restart once more.
    restored_index: usize,
    memory: Memory,
    max_term: u8,
    max_log_length: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    /// The disk that the restored node will start with; `None` after the rollback.
    disk_copy: Option<Disk>,
    phase: Phase,
    bound: Progress,
    restart_record: Option<Progress>,
    has_restarted: bool,
    /// The nodes that have reported to an earlier process since the record was written.
    report_mask: u8,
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
    /// Set only in scenarios with a restart record.
    is_barrier: bool,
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
    CollectingReports([Option<Progress>; MAX_NODE_COUNT]),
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
    RestartProcess,
    CollectReport(usize),
    /// The remaining queries fail.
    EndRound,
    RequestBarrier(usize),
}

impl Disk {
    fn get_progress(&self) -> Progress {
        let last_log_id = self.log.last().map(|entry| (entry.vote, self.log.len() as u8));
        Progress { vote: self.vote, last_log_id }
    }
}

impl Model for Scenario {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            nodes: vec![Node::default(); self.node_count()],
            disk_copy: Some(Disk::default()),
            phase: Phase::Running,
            bound: NO_PROGRESS,
            restart_record: (self.memory != Memory::Lost).then_some(NO_PROGRESS),
            report_mask: 0,
            has_restarted: false,
            committed: Vec::new(),
            has_conflict: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_running =
            |&index: &usize| index != self.restored_index || state.phase == Phase::Running;
        actions.extend([
            Action::CopyDisk,
            Action::RestoreDisk,
            Action::RestartProcess,
            Action::EndRound,
        ]);
        for source in (0..self.node_count()).filter(is_running) {
            let targets =
                (0..self.node_count()).filter(is_running).filter(|&index| index != source);
            actions.extend([Action::Campaign(source), Action::CollectReport(source)]);
            match state.nodes[source].role {
                Role::Follower => {}
                Role::Candidate { .. } => {
                    let voters = targets.filter(|&target| target < self.voter_count);
                    actions.extend(voters.map(|target| Action::RequestVote(source, target)));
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
                require_that(self.memory != Memory::Outdated)?;
                *state.disk_copy.as_mut()? = state.nodes[self.restored_index].disk.clone();
            }
            Action::RestoreDisk => {
                let disk = state.disk_copy.take()?;
                state.nodes[self.restored_index] = Node { disk, role: Role::Follower };
                state.phase = Phase::CollectingReports(Default::default());
            }
            Action::RestartProcess => {
                match (self.memory, &mut state.disk_copy) {
                    (Memory::Kept, None) => {}
                    (Memory::Outdated, Some(disk)) => {
                        *disk = state.nodes[self.restored_index].disk.clone()
                    }
                    _ => return None,
                }
                require_that(!std::mem::replace(&mut state.has_restarted, true))?;
                state.nodes[self.restored_index].role = Role::Follower;
                state.phase = Phase::CollectingReports(Default::default());
            }
            Action::CollectReport(index) => self.collect_report(&mut state, index)?,
            Action::EndRound => self.end_round(&mut state)?,
            Action::RequestBarrier(index) => {
                require_that(state.phase == Phase::CollectingReports(Default::default()))?;
                self.append_entry(&mut state, index)?;
                state.nodes[index].disk.log.last_mut()?.is_barrier = self.memory != Memory::Lost;
                state.bound = state.nodes[index].disk.get_progress();
                state.phase = Phase::AwaitingBarrier;
            }
        }
        self.update_restart_record(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_conflict),
            Property::always(LIVENESS, |scenario: &Self, state: &State| {
                let mut voters = state.nodes[..scenario.voter_count].iter();
                // The rollback can lose the only copy of a recorded entry. The node then collects
                // its bound again, as it does in the scenarios without a record.
                state.phase != Phase::Running
                    || scenario.memory != Memory::Lost
                    || voters.any(|node| {
                        state.bound.allows_candidate(node.disk.get_progress().last_log_id)
                    })
            }),
            Property::sometimes(
                "the restored node runs without a committed entry",
                |scenario: &Self, state: &State| {
                    let log = &state.nodes[scenario.restored_index].disk.log;
                    state.bound != NO_PROGRESS
                        && state.phase == Phase::Running
                        && !log.starts_with(&state.committed)
                },
            ),
        ]
    }
}

impl Scenario {
    fn node_count(&self) -> usize {
        self.voter_count + self.learner_count
    }

    fn is_on_first_machine(&self, state: &State) -> bool {
        !(self.memory == Memory::Outdated && state.has_restarted && state.disk_copy.is_some())
    }

    fn confirms_record(&self, state: &State, index: usize) -> bool {
        let log_id = state.restart_record.and_then(|record| record.last_log_id);
        let mut entries = state.nodes[index].disk.log.iter().zip(1..);
        let has_barrier =
            entries.any(|(entry, length)| entry.is_barrier && Some((entry.vote, length)) > log_id);
        (!has_barrier || self.rule == Rule::ConfirmationAfterBarrier)
            && (state.report_mask & (1 << index) == 0 || self.rule == Rule::ConfirmationAfterReport)
    }

    fn update_restart_record(&self, state: &mut State) {
        if state.phase == Phase::Running
            && self.is_on_first_machine(state)
            && let Some(record) = &mut state.restart_record
        {
            state.report_mask = 0;
            *record = record.merge_with(state.nodes[self.restored_index].disk.get_progress());
            record.vote.take_if(|_| self.rule == Rule::RecordWithoutVote);
            record.last_log_id.take_if(|_| self.rule == Rule::RecordWithoutLogId);
        }
    }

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
        if grant_mask.count_ones() as usize > self.voter_count / 2 {
            state.nodes[source].role = Role::Leader { matched_lengths: [0; MAX_NODE_COUNT] };
            self.append_entry(state, source)?;
        }
        Some(())
    }

    fn supports_candidate(&self, state: &State, voter: usize, candidate: usize) -> bool {
        let get_last_log_id = |index: usize| state.nodes[index].disk.get_progress().last_log_id;
        let applies_bound = voter == self.restored_index && self.rule != Rule::WithoutLogBound;
        get_last_log_id(candidate) >= get_last_log_id(voter)
            && (!applies_bound || state.bound.allows_candidate(get_last_log_id(candidate)))
    }

    fn append_entry(&self, state: &mut State, index: usize) -> Option<()> {
        let is_after_rollback = index == self.restored_index && state.disk_copy.is_none();
        let disk = &mut state.nodes[index].disk;
        disk.log.push(Entry { vote: disk.vote?, is_after_rollback, is_barrier: false });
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
        let follower_count = matched_lengths[..self.voter_count]
            .iter()
            .filter(|&&other| other >= length as u8)
            .count();
        if follower_count >= self.voter_count / 2 && Some(log[length - 1].vote) == vote {
            if log[..length].starts_with(&state.committed) {
                state.committed = log[..length].to_vec();
            }
            state.has_conflict |= !state.committed.starts_with(&log[..length]);
            let is_barrier = state.bound.last_log_id == Some((vote?, length as u8));
            if state.phase == Phase::AwaitingBarrier && is_barrier {
                let barrier = Answer::Barrier { group_id: 0, progress: state.bound };
                let get_answer =
                    |index| if index == source { barrier.clone() } else { Answer::Failed };
                self.start_raft(state, get_answer).expect("a barrier completes the start-up");
            }
        }
        Some(())
    }

    fn collect_report(&self, state: &mut State, index: usize) -> Option<()> {
        let progress = self.get_reported_progress(state, index);
        if !self.is_on_first_machine(state) {
            state.report_mask |= 1 << index;
        }
        let Phase::CollectingReports(reports) = &mut state.phase else { return None };
        require_that(reports[index].replace(progress).is_none())?;
        // Reports with the same merge give the same bound. Smaller scenarios do not assume that.
        if self.node_count() == MAX_NODE_COUNT {
            let merged = reports.iter().flatten().copied().fold(progress, Progress::merge_with);
            reports.iter_mut().flatten().for_each(|report| *report = merged);
        }
        Some(())
    }

    fn get_reported_progress(&self, state: &State, index: usize) -> Progress {
        let disk = &state.nodes[index].disk;
        let pairs = disk.log.iter().zip(&state.committed);
        let log =
            pairs.take_while(|(left, right)| left == right).map(|(entry, _)| *entry).collect();
        let applied = Disk { vote: None, log }.get_progress().last_log_id;
        let is_voter = index < self.voter_count || self.rule == Rule::UncommittedLearnerReports;
        let last_log_id =
            select_reported_log_id(is_voter, disk.get_progress().last_log_id, applied);
        Progress { vote: disk.vote, last_log_id }
    }

    fn create_report(&self, progress: Progress) -> MemberReport<usize, Progress> {
        MemberReport { group_id: 0, progress, voters: (0..self.voter_count).collect() }
    }

    fn end_round(&self, state: &mut State) -> Option<()> {
        let Phase::CollectingReports(reports) = state.phase else { return None };
        let ignores_failures = self.rule == Rule::MajorityOfReports
            && reports.iter().flatten().count() > self.voter_count / 2;
        self.start_raft(state, |index| match reports[index] {
            Some(progress) => Answer::Report(self.create_report(progress)),
            None if ignores_failures => Answer::NoGroup,
            None => Answer::Failed,
        })
    }

    /// Returns `None` if the node must retry, which equals a later start of its round.
    fn start_raft(
        &self,
        state: &mut State,
        get_answer: impl Fn(usize) -> Answer<usize, Progress>,
    ) -> Option<()> {
        let own_progress = self.get_reported_progress(state, self.restored_index);
        let mut inputs = Inputs {
            own_address: self.restored_index,
            request: None,
            disk: decision::Disk::Member(self.create_report(own_progress)),
            phase: decision::Phase::CallersKnown,
            peers: [self.restored_index].into(),
            recorded_voters: BTreeSet::new(),
            callers: (self.voter_count..self.node_count()).collect(),
            restart_record: state.restart_record.filter(|_| self.is_on_first_machine(state)),
            confirmations: (0..self.node_count())
                .filter(|&index| matches!(get_answer(index), Answer::Report(_)))
                .filter(|&index| self.confirms_record(state, index))
                .collect(),
            answers: Default::default(),
        };
        state.bound = loop {
            match decide_startup(&inputs) {
                Decision::Query(indexes) => {
                    inputs
                        .answers
                        .extend(indexes.into_iter().map(|index| (index, get_answer(index))));
                }
                Decision::Retry(_) => return None,
                Decision::Start(bound) => break bound.progress,
                decision => panic!("unexpected {decision:?} for a member"),
            }
        };
        state.phase = Phase::Running;
        if self.is_on_first_machine(state)
            && let Some(record) = &mut state.restart_record
        {
            *record = if self.rule == Rule::RecordWithoutBound { NO_PROGRESS } else { state.bound };
        }
        if self.rule != Rule::WithoutVoteBound {
            let disk = &mut state.nodes[self.restored_index].disk;
            disk.vote = disk.vote.max(state.bound.vote);
        }
        Some(())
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

fn check_model(scenario: Scenario) -> impl Checker<Scenario> {
    let thread_count = std::thread::available_parallelism().unwrap().get().min(4);
    let checker = scenario.checker().threads(thread_count).spawn_bfs().join();
    println!("{scenario:?}: {} states", checker.unique_state_count());
    checker
}

const THREE_VOTERS: Scenario = Scenario {
    rule: Rule::Implemented,
    voter_count: 3,
    learner_count: 0,
    candidate_count: 3,
    restored_index: 0,
    memory: Memory::Lost,
    max_term: 1,
    max_log_length: 3,
};
const KEPT_MEMORY: Scenario = Scenario { memory: Memory::Kept, ..THREE_VOTERS };
const OUTDATED_MEMORY: Scenario = Scenario { memory: Memory::Outdated, ..THREE_VOTERS };
/// A voter that has logged a barrier can campaign only in a second term.
const ELECTION_AFTER_BARRIER: Scenario =
    Scenario { max_term: 2, candidate_count: 2, restored_index: 2, ..OUTDATED_MEMORY };
const FIVE_VOTERS: Scenario = Scenario {
    voter_count: 5,
    candidate_count: 2,
    restored_index: 4,
    max_log_length: 2,
    ..THREE_VOTERS
};

#[test]
fn rule_is_safe_with_three_voters() {
    for restored_index in 0..3 {
        check_model(Scenario { restored_index, ..THREE_VOTERS }).assert_properties();
        check_model(Scenario { restored_index, max_term: 2, max_log_length: 2, ..THREE_VOTERS })
            .assert_properties();
    }
}

#[test]
fn restart_record_is_safe_with_any_disk() {
    check_model(ELECTION_AFTER_BARRIER).assert_properties();
    for restored_index in 0..3 {
        let scenario = Scenario { restored_index, max_log_length: 2, ..KEPT_MEMORY };
        check_model(scenario).assert_properties();
        check_model(Scenario { restored_index, ..OUTDATED_MEMORY }).assert_properties();
    }
}

#[test]
fn rule_is_safe_with_five_voters() {
    for restored_index in 0..3 {
        check_model(Scenario { restored_index, ..FIVE_VOTERS }).assert_properties();
    }
}

#[test]
fn rule_is_safe_and_live_with_a_learner_only_if_that_reports_committed_entries() {
    let scenario =
        Scenario { learner_count: 1, candidate_count: 2, max_log_length: 2, ..THREE_VOTERS };
    for restored_index in 0..4 {
        check_model(Scenario { restored_index, ..scenario }).assert_properties();
    }
    check_model(Scenario { rule: Rule::UncommittedLearnerReports, ..scenario })
        .assert_any_discovery(LIVENESS);
}

#[test]
fn each_weaker_rule_loses_a_committed_entry() {
    for scenario in [
        Scenario { rule: Rule::WithoutVoteBound, ..THREE_VOTERS },
        Scenario { rule: Rule::WithoutLogBound, ..THREE_VOTERS },
        Scenario { rule: Rule::MajorityOfReports, ..FIVE_VOTERS },
        Scenario { rule: Rule::RecordWithoutVote, ..KEPT_MEMORY },
        Scenario { rule: Rule::RecordWithoutLogId, ..KEPT_MEMORY },
        Scenario { rule: Rule::RecordWithoutBound, ..KEPT_MEMORY },
        Scenario { rule: Rule::ConfirmationAfterReport, ..OUTDATED_MEMORY },
        Scenario { rule: Rule::ConfirmationAfterBarrier, ..ELECTION_AFTER_BARRIER },
    ] {
        println!("{:?}", check_model(scenario).assert_any_discovery(SAFETY).into_actions());
    }
}

#[test]
#[ignore = "takes minutes"]
fn rule_is_safe_at_larger_bounds() {
    for restored_index in 0..3 {
        check_model(Scenario { restored_index, max_term: 3, ..THREE_VOTERS }).assert_properties();
        check_model(Scenario { restored_index, max_term: 2, ..FIVE_VOTERS }).assert_properties();
    }
}

#[test]
#[ignore = "takes minutes"]
fn restart_record_is_safe_at_larger_bounds() {
    for restored_index in 0..3 {
        check_model(Scenario { restored_index, max_term: 2, max_log_length: 2, ..KEPT_MEMORY })
            .assert_properties();
        check_model(Scenario { restored_index, max_term: 2, ..OUTDATED_MEMORY })
            .assert_properties();
        for memory in [Memory::Kept, Memory::Outdated] {
            check_model(Scenario { restored_index, memory, ..FIVE_VOTERS }).assert_properties();
        }
    }
}
