//! An exhaustive check of two controllers, whose copies of the operator's files diverge, and which
//! reach any subset of the machines. The set of machines does not change.

use stateright::{Checker, Model, Property};
use vireo_fleet_core::{Machine, Plan, Revision};
use vireo_protocol::MachineId;

const SAFETY: &str = "a controller acts only on a plan that includes each plan acted on before";
const MAX_EDIT_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Implemented,
    /// Acts on a revision that only one machine has stored.
    ActsBeforeMajorityStores,
    /// Replaces each revision that is no longer than its own.
    ComparesOnlyLengths,
}

struct Fleet {
    rule: Rule,
    machine_count: usize,
    /// By controller and edit count. Both start from the same plan.
    plans: [Vec<Plan>; 2],
}

/// A controller's index and its edit count.
type Version = (usize, usize);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// By machine.
    stored_versions: Vec<Version>,
    edit_counts: [usize; 2],
    /// The round of each controller whose tickets are still valid.
    rounds: [Option<Round>; 2],
    last_executed_version: Version,
    has_diverged: bool,
    has_replaced_revision: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Round {
    version: Version,
    /// One bit for each machine that has reported.
    machine_mask: usize,
    may_execute: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    EditPlan,
    Survey { machine_mask: usize },
    Configure { machine_index: usize },
    ExecuteStep,
}

impl Fleet {
    fn new(rule: Rule, machine_count: usize) -> Self {
        let mut plan = Plan::default();
        for index in 0..machine_count {
            let (id, host) = (MachineId([index as u8; 32]), index.to_string());
            plan.add_machine(Machine { id, host, port: 1, domain: None, is_removed: false })
                .unwrap();
        }
        plan.update_revision(&[]);
        let plans = [0, 1].map(|controller| {
            let mut plans = vec![plan.clone()];
            for edit_index in 0..MAX_EDIT_COUNT {
                plans.push(plans[edit_index].clone());
                plans[edit_index + 1].update_revision(&[controller, edit_index as u8]);
            }
            plans
        });
        Self { rule, machine_count, plans }
    }

    fn get_plan(&self, (controller, edit_count): Version) -> &Plan {
        &self.plans[controller][edit_count]
    }

    fn get_revision(&self, version: Version) -> Revision {
        self.get_plan(version).get_revision().unwrap()
    }

    /// Returns `None` if the controller lacks a majority, or takes its plan for an old copy.
    fn start_round(&self, state: &State, version: Version, machine_mask: usize) -> Option<Round> {
        let (plan, has_reported) = (self.get_plan(version), |index| machine_mask >> index & 1 == 1);
        let reports = Vec::from_iter((0..self.machine_count).map(|index: usize| {
            has_reported(index).then(|| self.get_revision(state.stored_versions[index]))
        }));
        let revisions = Vec::from_iter(reports.iter().map(Option::as_ref));
        let is_superseded = revisions.iter().flatten().any(|revision| match self.rule {
            Rule::ComparesOnlyLengths => plan.precedes_revision(revision),
            _ => plan.is_superseded_by(revision, &revisions),
        });
        let may_execute = match self.rule {
            Rule::ActsBeforeMajorityStores => reports.contains(&plan.get_revision()),
            _ => plan.is_stored_by_majority(&revisions),
        };
        let round = Round { version, machine_mask, may_execute };
        (plan.has_majority(has_reported) && !is_superseded).then_some(round)
    }
}

impl Model for Fleet {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State { stored_versions: vec![(0, 0); self.machine_count], ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        let surveys =
            (1..1 << self.machine_count).map(|machine_mask| Action::Survey { machine_mask });
        let requests =
            (0..self.machine_count).map(|machine_index| Action::Configure { machine_index });
        for action in surveys.chain(requests).chain([Action::EditPlan, Action::ExecuteStep]) {
            actions.extend([(0, action), (1, action)]);
        }
    }

    fn next_state(&self, state: &State, (controller, action): Self::Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::EditPlan if state.edit_counts[controller] == MAX_EDIT_COUNT => return None,
            Action::EditPlan => state.edit_counts[controller] += 1,
            Action::Survey { machine_mask } => {
                // A lease passes on only after all commands that follow from its report have expired.
                state.rounds[1 - controller]
                    .take_if(|round| round.machine_mask & machine_mask != 0);
                let version = (controller, state.edit_counts[controller]);
                state.rounds[controller] = self.start_round(&state, version, machine_mask);
            }
            Action::Configure { machine_index } => {
                let round = state.rounds[controller]?;
                (round.machine_mask >> machine_index & 1 == 1).then_some(())?;
                let stored =
                    std::mem::replace(&mut state.stored_versions[machine_index], round.version);
                state.has_replaced_revision |=
                    !self.get_plan(round.version).includes_revision(&self.get_revision(stored));
            }
            Action::ExecuteStep => {
                let version = state.rounds[controller].filter(|round| round.may_execute)?.version;
                let previous = std::mem::replace(&mut state.last_executed_version, version);
                state.has_diverged |=
                    !self.get_plan(version).includes_revision(&self.get_revision(previous));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_diverged),
            Property::sometimes("a revision without effect is replaced", |_, state: &State| {
                state.has_replaced_revision && state.last_executed_version.1 > 0
            }),
        ]
    }
}

#[test]
fn executed_plans_form_one_chain_only_with_the_whole_rule() {
    Fleet::new(Rule::Implemented, 3).checker().spawn_bfs().join().assert_properties();
    // An even count, at which half is no majority. Two machines can replace no revision.
    Fleet::new(Rule::Implemented, 2).checker().spawn_bfs().join().assert_no_discovery(SAFETY);
    for rule in [Rule::ActsBeforeMajorityStores, Rule::ComparesOnlyLengths] {
        Fleet::new(rule, 3).checker().spawn_bfs().join().assert_any_discovery(SAFETY);
    }
}
