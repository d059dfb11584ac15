//! The directory's writer during one leadership term.

use std::collections::HashMap;
use std::time::Duration;

use vireo_protocol::directory::Change;
use vireo_protocol::{CommittedRoute, FederationId, RelayId, Route, Signed, Timestamp};
use vireo_state::{ReadError, State};

use crate::leases::Leases;
use crate::receipts::RelayProcess;
use crate::rows::{CHANGE_SEQUENCE, build_change_key};

/// The state of one term that the next leader does not inherit.
pub struct Leader {
    pub(crate) config: Config,
    pub(crate) leases: Leases,
    /// At most one entry for each admitted relay.
    pub(crate) processes: HashMap<RelayId, RelayProcess>,
    /// The last renewal of each admitted relay, on the term's clock.
    pub(crate) renewal_times: HashMap<RelayId, Duration>,
    /// Likewise, its last renewal with a current receipt, which only a leader that commits sends.
    pub(crate) commit_times: HashMap<RelayId, Duration>,
    /// Likewise, its last report of liveness.
    pub(crate) liveness_times: HashMap<RelayId, Duration>,
    /// Likewise, its last request, also after its revocation.
    pub(crate) request_times: HashMap<RelayId, Duration>,
    /// The generation in which each admitted relay has shown its continuity.
    pub(crate) continuous_relays: HashMap<RelayId, u64>,
    /// The last time at which no relay was renewing.
    pub(crate) isolation_time: Duration,
}

impl Leader {
    /// Starts a term on `state`, which includes every write of earlier terms. `clock_id` is random,
    /// and distinguishes this term's [`Host::read_term_clock`] from those of all others.
    pub fn new(config: Config, clock_id: u64, state: &mut dyn State) -> Result<Self, ReadError> {
        Ok(Self {
            config,
            leases: Leases::new(clock_id, state)?,
            processes: HashMap::new(),
            renewal_times: HashMap::new(),
            commit_times: HashMap::new(),
            liveness_times: HashMap::new(),
            request_times: HashMap::new(),
            continuous_relays: HashMap::new(),
            isolation_time: Duration::ZERO,
        })
    }

    /// Starts the handling of one request, without the history of [`Self::run_transaction`].
    pub fn begin_transaction<'a>(
        &'a mut self,
        state: &'a mut dyn State,
        host: &'a dyn Host,
    ) -> Transaction<'a> {
        Transaction { leader: self, state, host }
    }
}

/// One request on the leader.
///
/// The caller commits its writes atomically, or rolls them back after an error. It releases the
/// result, an error too, only once all earlier writes are durable under confirmed leadership.
pub struct Transaction<'a> {
    pub(crate) leader: &'a mut Leader,
    pub(crate) state: &'a mut dyn State,
    pub(crate) host: &'a dyn Host,
}

impl Transaction<'_> {
    pub(crate) fn append_change(&mut self, change: Change) -> Result<(), ReadError> {
        let sequence = CHANGE_SEQUENCE.read(self.state)?.unwrap_or(0) + 1;
        build_change_key(sequence).insert(self.state, &change);
        CHANGE_SEQUENCE.write(self.state, &sequence);
        if sequence > RETAINED_CHANGE_COUNT {
            build_change_key(sequence - RETAINED_CHANGE_COUNT).delete(self.state);
        }
        Ok(())
    }
}

/// The clocks, connections and key of the node.
pub trait Host {
    /// Returns the monotonic time since the term started.
    fn read_term_clock(&self) -> Duration;

    /// Returns the voters' median time, with which relays compare their clocks.
    fn read_wall_clock(&self) -> Timestamp;

    /// Returns whether `connection` can still carry a request.
    fn is_connection_open(&self, connection: ConnectionId) -> bool;

    /// Adds the directory's signature to `route`.
    fn sign_route(&self, route: Signed<Route>) -> CommittedRoute;
}

/// The settings that the rules depend on.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The federation.
    pub federation: FederationId,
    /// The federation's delivery window.
    pub delivery_window: Duration,
    /// The duration of the leases that this leader grants.
    pub lease_duration: Duration,
    /// Whether an unknown relay is admitted by its first request.
    pub open_admission: bool,
}

/// The authenticated sender of a request.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    /// The relay whose key the sender has proved.
    pub relay: RelayId,
    /// The connection that carried the request.
    pub connection: ConnectionId,
}

/// Identifies a connection among all that a node has accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionId(pub u64);

/// Over an hour of moves during a shutdown. A reader that is further behind relies on redirects.
const RETAINED_CHANGE_COUNT: u64 = 1 << 18;
