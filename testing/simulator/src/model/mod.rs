//! An exhaustive search of the production handlers: one flow whose sender and recipient both move.
//!
//! Packets are delivered in every order, and any may stay undelivered, which covers loss. Each
//! relay's clock advances by itself. A batch is durable at once: losing an unsynced batch with its
//! outputs equals losing its input.

mod shared;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};
use vireo_core::Mutant;

use self::state::{Action, State};
use crate::{DirectoryMutant, Violation};

/// How many of each event a behavior may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::Args)]
pub struct Bounds {
    /// Messages in the flow. Message `n`, from 1, is overdue after `n` clock ticks.
    #[arg(long, default_value_t = 1)]
    pub message_count: u8,
    /// Submits all messages as the copies of one body. They are overdue after one clock tick.
    #[arg(long)]
    pub shared_body: bool,
    /// Moves of the sender, each to the other of two relays.
    #[arg(long, default_value_t = 1)]
    pub sender_move_count: u8,
    /// Moves of the recipient.
    #[arg(long, default_value_t = 1)]
    pub recipient_move_count: u8,
    /// Recoveries of either account, acknowledged by its home.
    #[arg(long, default_value_t = 0)]
    pub recovery_count: u8,
    /// Starts with the recipient's route cached, and treats no cached route as fresh.
    #[arg(long)]
    pub outdated_routes: bool,
    /// Changes of the recipient's block of the sender. The last one lifts it.
    #[arg(long, default_value_t = 0)]
    pub block_change_count: u8,
    /// Decisions of the home of either account: an erasure, the cancellation of the sender's queue,
    /// or a block of the other relay. A further block or cancellation there lifts the last.
    #[arg(long, default_value_t = 0)]
    pub operator_action_count: u8,
    /// Deliveries from which a dishonest home removes `previous_key`, and so skips a message.
    #[arg(long, default_value_t = 0)]
    pub skip_count: u8,
    /// Deliveries that another relay repeats with an unsigned route of a higher version to itself.
    #[arg(long, default_value_t = 0)]
    pub invented_route_count: u8,
    /// Times that the recipient's home forgets the sender's moves, and believes its first home.
    #[arg(long, default_value_t = 0)]
    pub stale_route_count: u8,
    /// Messages whose device tags an invalid signature, for its home and for any relay.
    #[arg(long, default_value_t = 0)]
    pub invalid_message_count: u8,
    /// Adds a third relay, which has protocol version 3 and the rules of ae6e30d for invalid
    /// envelopes. Those are a mutant, so this needs a build with debug assertions.
    #[arg(long)]
    pub old_relay: bool,
    /// Offers of the sender by its home, closing or not. With offers there is a third relay, and
    /// moves and recoveries go to any relay, the home included.
    #[arg(long, default_value_t = 0)]
    pub sender_offer_count: u8,
    /// Offers of the recipient.
    #[arg(long, default_value_t = 0)]
    pub recipient_offer_count: u8,
    /// Relays that register as closing. They keep accepting offers.
    #[arg(long, default_value_t = 0)]
    pub closing_count: u8,
    /// Starts with the first two relays as the cells of a fleet.
    #[arg(long)]
    pub fleet: bool,
    /// Relays that present another fleet record, or whose record a restore of the directory loses.
    #[arg(long, default_value_t = 0)]
    pub fleet_change_count: u8,
    /// Makes the directory commit standby routes without one of its conditions.
    #[arg(long)]
    pub directory_mutant: Option<DirectoryMutant>,
    /// Clock ticks. One advances a relay by 25 s, past every timeout and one delivery window.
    #[arg(long, default_value_t = 1)]
    pub tick_count: u8,
    /// Crashes, repeated packets and delayed directory responses, in total.
    #[arg(long, default_value_t = 0)]
    pub fault_count: u8,
}

/// The result of a search.
#[derive(Clone, Debug)]
pub struct ModelResult {
    /// The number of distinct states.
    pub state_count: usize,
    /// A violation, with the actions that lead to it.
    pub counterexample: Option<(Violation, Vec<String>)>,
    /// Whether some behavior completes every move and delivers every message.
    pub can_complete: bool,
}

/// Searches every behavior within `bounds`, and stops at the first violation.
pub fn check_model(bounds: Bounds, mutant: Option<Mutant>) -> ModelResult {
    let builder = Federation { bounds, mutant }.checker().threads(rayon::current_num_threads());
    let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let counterexample = checker.discovery(SAFETY).and_then(|path| {
        let violation = path.last_state().violation.clone()?;
        Some((violation, path.into_actions().iter().map(|action| format!("{action:?}")).collect()))
    });
    ModelResult {
        state_count: checker.unique_state_count(),
        counterexample,
        can_complete: checker.discovery(COMPLETION).is_some(),
    }
}

struct Federation {
    bounds: Bounds,
    mutant: Option<Mutant>,
}

impl Model for Federation {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds, self.mutant)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.collect_actions(actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next_state = state.clone();
        next_state.violation = next_state.apply_action(action).err();
        Some(next_state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| state.violation.is_none()),
            Property::sometimes(COMPLETION, |model: &Self, state: &State| {
                state.is_complete(model.bounds)
            }),
        ]
    }
}

const SAFETY: &str = "the promises hold";
const COMPLETION: &str = "every move completes and every message is delivered";
