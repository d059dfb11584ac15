//! Every decision of a node's start-up, without I/O. The node and the model checks both call
//! [`decide_startup`].
//!
//! A node cannot tell an old disk from a current one, so at every start it assumes that it has
//! forgotten votes and acknowledged entries. It obtains a *recovery bound* that covers both, in one
//! of two ways: the leader commits a new entry without it, or every other voter reports its
//! progress. It then adopts the bound's vote, and supports no candidate, itself included, whose log
//! is behind the bound.
//!
//! If a voter does not answer, the bound is the *restart record* of the node's previous process,
//! once enough voters for a majority have confirmed that no other process has started since.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Bootstrap;
use crate::types::GroupId;

/// Returns the next step of a starting node.
pub(crate) fn decide_startup<Address: Ord + Clone, Vote: PartialOrd + Copy, LogId: Ord + Copy>(
    inputs: &Inputs<Address, Progress<Vote, LogId>>,
) -> Decision<Address, Progress<Vote, LogId>> {
    let Inputs { own_address, request, disk, phase, peers, .. } = inputs;
    let own_report = match (request, disk) {
        (Some(Bootstrap::Forced), _) => return Decision::CreateGroup,
        (Some(Bootstrap::NewGroup), Disk::Member(_)) => {
            return Decision::WithdrawRequest { member: own_address.clone() };
        }
        // Its peers need not exist yet, and a receipt exposes an old copy of a single node.
        (Some(Bootstrap::NewGroup), Disk::Unreplicated) => {
            return inputs.search_for_group(peers.clone()).unwrap_or(Decision::CreateGroup);
        }
        (None, Disk::Unreplicated) => return Decision::RefuseUnreplicatedData,
        (_, Disk::Empty) => None,
        (None, Disk::Member(report)) => Some(report),
    };
    // Every file may be from before the group grew.
    let knows_no_other_voter =
        peers.len() <= 1 && own_report.is_none_or(|report| report.voters.len() <= 1);
    match phase {
        Phase::Opening => Decision::Listen,
        Phase::Listening if knows_no_other_voter => Decision::AwaitCallers,
        _ if request.is_some() => decide_first_start(inputs),
        _ => decide_recovery_bound(inputs, own_report),
    }
}

/// An empty disk with a request may be a restored copy from before the group's first start. Any
/// majority of the voters includes a current disk.
fn decide_first_start<Address: Ord + Clone, P>(
    inputs: &Inputs<Address, P>,
) -> Decision<Address, P> {
    let Inputs { peers, recorded_voters, callers, answers, .. } = inputs;
    if let Some(decision) = inputs.search_for_group(peers | callers) {
        return decision;
    }
    // A configured peer that never joined knows nothing about the group.
    let voters = if recorded_voters.len() > 1 { recorded_voters } else { peers };
    let has_failed = |address: &&Address| matches!(answers.get(address), Some(Answer::Failed));
    if 2 * voters.iter().filter(has_failed).count() >= voters.len() {
        return Decision::Retry(RetryReason::NoMajority);
    }
    Decision::CreateGroup
}

fn decide_recovery_bound<Address: Ord + Clone, Vote: PartialOrd + Copy, LogId: Ord + Copy>(
    inputs: &Inputs<Address, Progress<Vote, LogId>>,
    own_report: Option<&MemberReport<Address, Progress<Vote, LogId>>>,
) -> Decision<Address, Progress<Vote, LogId>> {
    let is_own_group = |group_id| own_report.is_none_or(|own| own.group_id == group_id);
    let (mut reports, mut missing) = (Vec::from_iter(own_report), BTreeSet::new());
    for (address, answer) in &inputs.answers {
        match *answer {
            Answer::Barrier { group_id, progress } if is_own_group(group_id) => {
                let leader_address = Some(address.clone());
                return Decision::Start(RecoveryBound { group_id, progress, leader_address });
            }
            Answer::Report(ref report) if is_own_group(report.group_id) => reports.push(report),
            Answer::Pending | Answer::NoGroup => {}
            Answer::Failed | Answer::Report(_) | Answer::Barrier { .. } => {
                missing.insert(address.clone());
            }
        }
    }
    let mut addresses = &inputs.peers | &inputs.callers;
    addresses.extend(reports.iter().flat_map(|report| report.voters.iter().cloned()));
    if let Some(decision) = inputs.complete_answers(addresses) {
        return decision;
    }

    let newest = reports.iter().max_by_key(|report| report.progress.last_log_id);
    let voters = newest.map(|report| &report.voters).filter(|voters| !voters.is_empty());
    let (Some(own), Some(voters)) = (own_report, voters) else {
        return Decision::Retry(RetryReason::NoLeader);
    };
    // A disk from before the group grew names no other voter.
    missing.retain(|address| {
        voters.contains(address) || (voters.len() == 1 && inputs.peers.contains(address))
    });
    // A voter in another group shows a forced bootstrap, after which this group must not revive.
    let has_failed = |address| matches!(inputs.answers[address], Answer::Failed);
    let confirming_voters = voters.intersection(&inputs.confirmations);
    let is_confirmed = confirming_voters.count() >= (voters.len() / 2).max(1);
    let progress = match inputs.restart_record {
        _ if missing.is_empty() => {
            reports.iter().fold(own.progress, |bound, other| bound.merge_with(other.progress))
        }
        Some(record) if is_confirmed && missing.iter().all(has_failed) => {
            own.progress.merge_with(record)
        }
        _ => return Decision::Retry(RetryReason::MissingVoters(missing)),
    };
    Decision::Start(RecoveryBound { group_id: own.group_id, progress, leader_address: None })
}

/// Everything that a starting node knows. `P` is a [`Progress`].
pub(crate) struct Inputs<Address, P> {
    pub own_address: Address,
    pub request: Option<Bootstrap>,
    pub disk: Disk<Address, P>,
    pub phase: Phase,
    /// See [`ReplicationConfig::read_peers`](crate::ReplicationConfig::read_peers).
    pub peers: BTreeSet<Address>,
    /// The voters in the members file.
    pub recorded_voters: BTreeSet<Address>,
    /// The nodes that have connected to this process.
    pub callers: BTreeSet<Address>,
    /// What the previous process on this machine acknowledged, unless the machine has rebooted.
    pub restart_record: Option<P>,
    /// The other nodes that have observed no start of this node since `restart_record`.
    pub confirmations: BTreeSet<Address>,
    /// The queries of the current round.
    pub answers: BTreeMap<Address, Answer<Address, P>>,
}

impl<Address: Ord + Clone, P> Inputs<Address, P> {
    /// Returns `None` once each of `addresses` has failed or has answered that it has no group.
    fn search_for_group(&self, addresses: BTreeSet<Address>) -> Option<Decision<Address, P>> {
        let has_group = |answer: &_| matches!(answer, Answer::Report(_) | Answer::Barrier { .. });
        match self.answers.iter().find(|(_, answer)| has_group(answer)) {
            Some((address, _)) => Some(Decision::WithdrawRequest { member: address.clone() }),
            None => self.complete_answers(addresses),
        }
    }

    /// Returns `None` once the query of each of `addresses` has ended.
    fn complete_answers(&self, mut addresses: BTreeSet<Address>) -> Option<Decision<Address, P>> {
        addresses
            .retain(|address| *address != self.own_address && !self.answers.contains_key(address));
        if !addresses.is_empty() {
            return Some(Decision::Query(addresses));
        }
        let is_pending = self.answers.values().any(|answer| matches!(answer, Answer::Pending));
        is_pending.then_some(Decision::AwaitAnswer)
    }
}

/// The content of the data directory, apart from a bootstrap request.
pub(crate) enum Disk<Address, P> {
    Empty,
    /// Data that belongs to no member of a group.
    Unreplicated,
    Member(MemberReport<Address, P>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The node answers no other node yet.
    Opening,
    Listening,
    /// The node has listened for long enough that a running group has connected to it.
    CallersKnown,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Answer<Address, P> {
    Pending,
    Failed,
    NoGroup,
    Report(MemberReport<Address, P>),
    /// From a leader that appended and committed `progress` after the query arrived.
    Barrier {
        group_id: GroupId,
        progress: P,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct MemberReport<Address, P> {
    pub group_id: GroupId,
    /// Its log id is that of [`select_reported_log_id`].
    pub progress: P,
    /// From the last membership in the node's log, committed or not.
    pub voters: BTreeSet<Address>,
}

/// No candidate could reach a bound at an uncommitted entry that only a learner still holds.
pub(crate) fn select_reported_log_id<LogId: Ord>(
    is_voter: bool,
    last_log_id: Option<LogId>,
    last_applied: Option<LogId>,
) -> Option<LogId> {
    last_log_id.filter(|_| is_voter).max(last_applied)
}

#[derive(Debug)]
pub(crate) enum Decision<Address, P> {
    /// Answer other nodes from now on, in [`Phase::Listening`].
    Listen,
    /// Wait for one request timeout, and continue in [`Phase::CallersKnown`].
    AwaitCallers,
    /// Start a query of each node, and record it as [`Answer::Pending`].
    Query(BTreeSet<Address>),
    AwaitAnswer,
    /// Remove the bootstrap request, because `member` belongs to a group, and start a new round.
    WithdrawRequest {
        member: Address,
    },
    /// Start a new round after a delay.
    Retry(RetryReason<Address>),
    /// Fail, because joining a group would overwrite the data.
    RefuseUnreplicatedData,
    /// Start Raft as the only voter of a new group.
    CreateGroup,
    Start(RecoveryBound<Address, P>),
}

#[derive(Debug)]
pub(crate) enum RetryReason<Address> {
    NoMajority,
    NoLeader,
    MissingVoters(BTreeSet<Address>),
}

#[derive(Debug)]
pub(crate) struct RecoveryBound<Address, P> {
    pub group_id: GroupId,
    pub progress: P,
    /// The node that committed `progress`; `None` if it is merged from reports.
    pub leader_address: Option<Address>,
}

/// A vote and a last log id: the state of one node, or the recovery bound of a starting node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Progress<Vote, LogId> {
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
}

impl<Vote: PartialOrd, LogId: Ord> Progress<Vote, LogId> {
    /// Returns the bound that covers both `self` and `other`.
    pub fn merge_with(self, other: Self) -> Self {
        let vote = if other.vote > self.vote { other.vote } else { self.vote };
        Self { vote, last_log_id: self.last_log_id.max(other.last_log_id) }
    }

    /// Returns whether a node with this bound may vote for a candidate with `last_log_id`.
    pub fn allows_candidate(&self, last_log_id: Option<LogId>) -> bool {
        last_log_id >= self.last_log_id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "the voter waits: Retry(MissingVoters({2}))")]
    fn rebooted_voter_starts_while_another_is_down() {
        let (voters, progress) =
            (BTreeSet::from([0, 1, 2]), Progress { vote: Some(1), last_log_id: Some(5) });
        let report = MemberReport { group_id: 1, progress, voters: voters.clone() };
        let decision = decide_startup(&Inputs {
            own_address: 0,
            request: None,
            disk: Disk::Member(report.clone()),
            phase: Phase::Listening,
            peers: voters.clone(),
            recorded_voters: voters,
            callers: BTreeSet::new(),
            restart_record: None,
            confirmations: BTreeSet::new(),
            answers: BTreeMap::from([(1, Answer::Report(report)), (2, Answer::Failed)]),
        });
        assert!(matches!(decision, Decision::Start(_)), "the voter waits: {decision:?}");
    }
}
