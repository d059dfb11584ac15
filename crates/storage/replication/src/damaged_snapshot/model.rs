//! An exhaustive check of both rules, with a damaged leader, two other voters and a learner.

use stateright::{Checker, Model, Property};

use super::{VoterStore, may_install_damaged_snapshot, may_send_damaged_snapshot};

const NO_LOSS: &str = "no damaged snapshot replaces an intact store";
const NO_BYPASS: &str = "no damaged snapshot is installed while an intact voter can catch up";
const VOTERS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Implemented,
    ReceiverAcceptsAll,
    UnreachableVoterCountsAsOutdated,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Store {
    Empty,
    Intact,
    Damaged { is_found: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Follower {
    store: Store,
    needs_snapshot: bool,
    is_reachable: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// The other two voters, and the learner.
    followers: [Follower; 3],
    /// The result of the leader's last query of the voters, which may be out of date.
    has_no_intact_voter: bool,
    has_lost_intact_store: bool,
    has_bypassed_intact_voter: bool,
    has_replaced_damaged_store: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    QueryVoters,
    ToggleReachability(usize),
    /// The log is purged beyond the node, or the node returns with an old disk.
    FallBehind(usize),
    Erase(usize),
    Damage(usize),
    Verify(usize),
    SendSnapshot(usize),
}

impl Rule {
    fn observe_voter(self, voter: Follower) -> VoterStore {
        match voter {
            Follower { is_reachable: false, .. } => match self {
                Self::UnreachableVoterCountsAsOutdated => VoterStore::Outdated,
                _ => VoterStore::PossiblyIntact,
            },
            Follower { needs_snapshot: true, .. } => VoterStore::Outdated,
            Follower { store: Store::Damaged { is_found: true }, .. } => VoterStore::Damaged,
            _ => VoterStore::PossiblyIntact,
        }
    }

    fn send_snapshot(self, state: &mut State, index: usize) -> Option<()> {
        let Follower { store, needs_snapshot, is_reachable } = state.followers[index];
        let has_found_damage = store == Store::Damaged { is_found: true };
        let is_accepted = self == Self::ReceiverAcceptsAll
            || may_install_damaged_snapshot(store != Store::Empty, has_found_damage);
        (state.has_no_intact_voter && needs_snapshot && is_reachable && is_accepted)
            .then_some(())?;
        state.has_lost_intact_store |= store == Store::Intact;
        state.has_replaced_damaged_store |= has_found_damage;
        state.has_bypassed_intact_voter |= (VOTERS.iter().map(|&index| state.followers[index]))
            .any(|voter| voter.store == Store::Intact && !voter.needs_snapshot);
        let store = Store::Damaged { is_found: false };
        state.followers[index] = Follower { store, needs_snapshot: false, is_reachable };
        Some(())
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            followers: [Follower {
                store: Store::Intact,
                needs_snapshot: false,
                is_reachable: true,
            }; 3],
            has_no_intact_voter: false,
            has_lost_intact_store: false,
            has_bypassed_intact_voter: false,
            has_replaced_damaged_store: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(QueryVoters);
        for index in 0..state.followers.len() {
            let constructors =
                [ToggleReachability, FallBehind, Erase, Damage, Verify, SendSnapshot];
            actions.extend(constructors.map(|create_action| create_action(index)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let followers = &mut state.followers;
        match action {
            Action::QueryVoters => {
                let stores = VOTERS.iter().map(|&index| self.observe_voter(followers[index]));
                state.has_no_intact_voter = may_send_damaged_snapshot(stores);
            }
            Action::ToggleReachability(index) => followers[index].is_reachable ^= true,
            Action::FallBehind(index) => followers[index].needs_snapshot = true,
            Action::Erase(index) => {
                (followers[index].store, followers[index].needs_snapshot) = (Store::Empty, true)
            }
            Action::Damage(index) if followers[index].store == Store::Intact => {
                followers[index].store = Store::Damaged { is_found: false }
            }
            Action::Verify(index) if matches!(followers[index].store, Store::Damaged { .. }) => {
                followers[index].store = Store::Damaged { is_found: true }
            }
            Action::Damage(_) | Action::Verify(_) => return None,
            Action::SendSnapshot(index) => self.send_snapshot(&mut state, index)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LOSS, |_, state: &State| !state.has_lost_intact_store),
            Property::always(NO_BYPASS, |_, state: &State| !state.has_bypassed_intact_voter),
            Property::sometimes("a damaged store is replaced", |_, state: &State| {
                state.has_replaced_damaged_store
            }),
        ]
    }
}

#[test]
fn intact_rows_survive_a_damaged_leader_only_with_both_rules() {
    Rule::Implemented.checker().spawn_bfs().join().assert_properties();
    for (rule, property) in
        [(Rule::ReceiverAcceptsAll, NO_LOSS), (Rule::UnreachableVoterCountsAsOutdated, NO_BYPASS)]
    {
        rule.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
