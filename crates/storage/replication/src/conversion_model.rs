//! An exhaustive check of [`Status::lacks_second_voter`] while a mirrored node becomes a group.

use stateright::{Checker, Model, Property};

use crate::{Member, Role, Status};

const SAFETY: &str = "each confirmed commit has a copy outside the first node";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Implemented,
    LearnerCountsAsVoter,
    /// Only the process that has left the mirror waits for a second voter.
    RestartForgetsMirror,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    has_second_member: bool,
    /// A learner is promoted once it has the log.
    has_second_voter: bool,
    is_mirror_released: bool,
    /// Whether this process has read the register since then.
    knows_of_release: bool,
    has_commit_after_seal: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AddLearner,
    PromoteLearner,
    Restart,
    ReadRegister,
    ConfirmCommit,
    ReleaseMirror,
}

impl Rule {
    fn has_term(self, state: &State) -> bool {
        let is_voter = state.has_second_voter || self == Self::LearnerCountsAsVoter;
        let second_role = if is_voter { Role::Voter } else { Role::ReadReplica };
        let roles = [Role::Voter].into_iter().chain(state.has_second_member.then_some(second_role));
        let create_member = |role| Member {
            node_id: 0,
            address: String::new(),
            role,
            service_addresses: Vec::new(),
        };
        let status = Status {
            is_replicated: true,
            members: roles.map(create_member).collect(),
            requires_second_voter: !state.knows_of_release,
            ..Status::default()
        };
        !status.lacks_second_voter()
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::AddLearner,
            Action::PromoteLearner,
            Action::Restart,
            Action::ReadRegister,
        ]);
        if self.has_term(state) {
            actions.extend([Action::ConfirmCommit, Action::ReleaseMirror]);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::AddLearner => state.has_second_member = true,
            Action::PromoteLearner => state.has_second_voter = state.has_second_member,
            Action::Restart => state.knows_of_release = *self == Self::RestartForgetsMirror,
            Action::ReadRegister => state.knows_of_release = state.is_mirror_released,
            Action::ConfirmCommit => state.has_commit_after_seal = true,
            Action::ReleaseMirror => state.is_mirror_released = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                state.has_second_voter || !(state.is_mirror_released || state.has_commit_after_seal)
            }),
            Property::sometimes("the group serves without its mirror", |_, state: &State| {
                state.is_mirror_released && state.has_commit_after_seal
            }),
        ]
    }
}

#[test]
fn conversion_keeps_two_copies_only_with_the_whole_rule() {
    Rule::Implemented.checker().spawn_bfs().join().assert_properties();
    for rule in [Rule::LearnerCountsAsVoter, Rule::RestartForgetsMirror] {
        rule.checker().spawn_bfs().join().assert_any_discovery(SAFETY);
    }
}
