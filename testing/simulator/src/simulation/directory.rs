//! The simulated runtime of the directory's production rules. Each transaction is durable at once.

use std::time::Duration;

use vireo_core::Input;
use vireo_directory_core::{Caller, Config, ConnectionId, Host, Leader, RequestError, Transaction};
use vireo_protocol::directory::{ReceiptUpdate, Renewal};
use vireo_protocol::{
    CommittedRoute, FederationId, RegisterOperation, Route, Signed, Timestamp, Verified,
};
use vireo_state::MemoryState;

use super::Simulation;
use super::profile::Profile;
use super::relay::Relay;
use crate::Violation;
use crate::fixtures::{START_TIME, commit_route, create_relay_id};

pub struct Directory {
    config: Config,
    state: MemoryState,
    leader: Leader,
    term: u64,
    term_start_time: Duration,
}

impl Directory {
    pub fn new(profile: &Profile) -> Self {
        let config = Config {
            federation: FederationId([0; 32]),
            delivery_window: profile.config.delivery_window,
            lease_duration: profile.lease_duration,
            open_admission: true,
        };
        let mut state = MemoryState::default();
        let leader = Leader::new(config, 0, &mut state).expect("the state is readable");
        Self { config, state, leader, term: 0, term_start_time: Duration::ZERO }
    }

    /// Replaces the leader, which loses its memory and its clock.
    pub fn elect_leader(&mut self, time: Duration) {
        (self.term, self.term_start_time) = (self.term + 1, time);
        self.leader =
            Leader::new(self.config, self.term, &mut self.state).expect("the state is readable");
    }
}

impl Simulation {
    pub(super) fn execute_renewal(
        &mut self,
        relay: usize,
        connection: ConnectionId,
        update: Option<ReceiptUpdate>,
    ) -> Renewal {
        let caller = Caller { relay: create_relay_id(relay), connection };
        self.run_transaction(|transaction| transaction.renew_lease(caller, update))
    }

    pub(super) fn set_closing(&mut self, relay: usize, is_closing: bool) {
        let relay = create_relay_id(relay);
        if is_closing {
            self.run_transaction(|transaction| transaction.close_relay(relay));
            self.registers.closing_relays.insert(relay);
        } else {
            self.run_transaction(|transaction| transaction.reopen_relay(relay));
            self.registers.closing_relays.remove(&relay);
        }
    }

    pub(super) fn execute_operation(
        &mut self,
        relay: usize,
        operation: &RegisterOperation,
    ) -> Result<Input, Violation> {
        let operations = vec![Ok(Verified::assume(*operation).into())];
        let mut results = self.run_transaction(|transaction| {
            transaction.apply_operations(create_relay_id(relay), operations)
        });
        let (account, register) =
            (operation.account(), results.remove(0).expect("the operation is verified"));
        self.checkers.standby.check_transition(
            self.registers.get(account),
            register,
            &self.registers,
        )?;
        if let Some(register) = register {
            if self.registers.get_route(account) != Some(register.route.route) {
                self.route_history.push(register.route);
                (0..self.relays.len())
                    .for_each(|index| self.report_route_change(index, register.route.route));
            }
            self.registers.record_value(register);
        }
        Ok(Input::Register { account, register })
    }

    fn run_transaction<T>(
        &mut self,
        handle_request: impl FnOnce(&mut Transaction) -> Result<T, RequestError>,
    ) -> T {
        let Directory { state, leader, term_start_time, .. } = &mut self.directory;
        let host = DirectoryHost {
            time: self.time,
            term_start_time: *term_start_time,
            relays: &self.relays,
        };
        let result = handle_request(&mut leader.begin_transaction(state, &host));
        state.sync();
        result.expect("the directory accepts every request of a correct relay")
    }
}

struct DirectoryHost<'a> {
    time: Duration,
    term_start_time: Duration,
    relays: &'a [Relay],
}

impl Host for DirectoryHost<'_> {
    fn read_term_clock(&self) -> Duration {
        self.time - self.term_start_time
    }

    fn read_wall_clock(&self) -> Timestamp {
        START_TIME + self.time
    }

    fn is_connection_open(&self, connection: ConnectionId) -> bool {
        self.relays.iter().any(|relay| relay.lease.connection == connection)
    }

    fn sign_route(&self, route: Signed<Route>) -> CommittedRoute {
        commit_route(route)
    }
}
