//! A simulated relay: production partitions over a disk and a host in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vireo_core::{
    AccountState, AccountSummary, AdminQuery, AdminResponse, CacheMiss, Config, Context, Host,
    Input, InputQueue, LinkState, Mutant, Output, ParkedInputs, Partition, Reachability,
    Restriction, Restrictions, Rule, RuntimeStatus, TrafficClass,
};
use vireo_link::{CreditUser, Link};
use vireo_protocol::directory::UnreportedRelays;
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, ApiError, DeviceId, Envelope, FlowOperation,
    InvalidSignature, PeerMessage, RelayId, Release, Route, RouteRank, Signed, Verified,
};
use vireo_state::{Keyspace, MemoryState};

use crate::damage::{CacheMisses, DamagedState, KeyRange};
use crate::fixtures::{
    START_TIME, create_device_id, create_tag, has_valid_signature, is_relay_id, sign_record,
};

/// How often each rule has fired, by discriminant.
pub type RuleCounts = [u64; Rule::ALL.len()];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub config: Config,
    pub runtime: RuntimeStatus,
    pub disk: MemoryState,
    pub unreadable_ranges: Vec<KeyRange>,
    pub cache_misses: CacheMisses,
    pub shared: SharedState,
    parked_inputs: ParkedInputs<()>,
    partitions: Vec<Partition>,
}

/// The state behind the relay's [`Host`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SharedState {
    routes: BTreeMap<AccountId, Route>,
    confirmed_ranks: BTreeMap<AccountId, RouteRank>,
    /// Whether no cached route is fresh, as while the directory answers from a backup.
    has_outdated_routes: bool,
    /// What a scripted test or the model reports for a peer that is not in `links`; `Up` by default.
    pub link_states: BTreeMap<RelayId, LinkState>,
    /// The peer for which a scripted test reports no credit.
    pub paused_peer: Option<RelayId>,
    /// The production links of a seeded run.
    pub links: BTreeMap<RelayId, Link>,
    /// The relay that has protocol version 3, and so ignores tags.
    pub old_relay: Option<RelayId>,
    pub decommissioned_relay: Option<RelayId>,
    pub claim_delay: Duration,
    pub clock_lead: Duration,
    pub clock_lag: Duration,
    pub unreported_relays: UnreportedRelays,
    pub mutant: Option<Mutant>,
    pub reachability: Reachability,
    random_counter: u64,
}

impl SharedState {
    pub fn get_cached_route(&self, account: AccountId) -> Option<Route> {
        self.routes.get(&account).copied()
    }

    pub fn clear_route_cache(&mut self) {
        self.routes.clear();
        self.confirmed_ranks.clear();
    }

    /// Caches `route` as a lookup at a directory that is being repaired does.
    pub fn cache_outdated_route(&mut self, route: Route) {
        self.has_outdated_routes = true;
        self.routes.insert(route.account, route);
    }

    /// Replaces what is known about an account with `route`, as a restart and a stale lookup do.
    pub fn believe_route(&mut self, route: Route) {
        self.routes.insert(route.account, route);
        self.confirmed_ranks.insert(route.account, route.rank());
    }

    /// Records the rank of `route`, which a lookup or the change feed has reported.
    pub fn confirm_rank(&mut self, route: Route) {
        let rank = self.confirmed_ranks.entry(route.account).or_default();
        *rank = route.rank().max(*rank);
    }
}

/// A request with the account and the device that made it.
type DeviceRequest = (AccountId, DeviceId, AccountRequest);

/// An output, with the request that it answers if the answer was immediate.
#[derive(Clone, Debug)]
pub struct Effect {
    pub output: Output,
    pub request: Option<DeviceRequest>,
    /// Whether the disk failed a read in the call that produced the output.
    pub has_failed_read: bool,
}

/// Collects the results of calls to a node.
pub struct Batch {
    pub effects: Vec<Effect>,
    pub rule_counts: RuleCounts,
    /// The number of point reads, scans and scanned rows.
    pub read_count: usize,
    consumed_credit_bytes: usize,
}

impl Default for Batch {
    fn default() -> Self {
        Self {
            effects: Vec::new(),
            rule_counts: [0; Rule::ALL.len()],
            read_count: 0,
            consumed_credit_bytes: 0,
        }
    }
}

impl Node {
    pub fn new(config: Config, partition_count: usize, mutant: Option<Mutant>) -> Self {
        let runtime = RuntimeStatus {
            now: START_TIME,
            uptime: Duration::ZERO,
            is_clock_trusted: true,
            expiry_delay: Duration::ZERO,
            has_lease: true,
            has_disk_space: true,
            free_bytes: u64::MAX,
            is_draining: false,
            has_waiting_inputs: false,
        };
        let shared = SharedState {
            routes: BTreeMap::new(),
            confirmed_ranks: BTreeMap::new(),
            has_outdated_routes: false,
            reachability: Reachability::Reachable,
            link_states: BTreeMap::new(),
            paused_peer: None,
            old_relay: None,
            decommissioned_relay: None,
            claim_delay: Duration::ZERO,
            clock_lead: Duration::ZERO,
            clock_lag: Duration::ZERO,
            unreported_relays: UnreportedRelays::default(),
            links: BTreeMap::new(),
            mutant,
            random_counter: 0,
        };
        let mut node = Self {
            config,
            runtime,
            disk: MemoryState::default(),
            unreadable_ranges: Vec::new(),
            cache_misses: CacheMisses::default(),
            shared,
            parked_inputs: ParkedInputs::default(),
            partitions: Vec::new(),
        };
        node.restart_process(partition_count);
        node
    }

    /// Loses memory and unsynced writes.
    pub fn restart_process(&mut self, partition_count: usize) {
        self.disk.drop_unsynced_writes();
        self.shared.clear_route_cache();
        self.parked_inputs = ParkedInputs::default();
        let create_partition = |index| Partition::new(self.config.clone(), index, partition_count);
        self.partitions = (0..partition_count).map(create_partition).collect();
    }

    pub fn handle_input(&mut self, input: &Input, batch: &mut Batch) {
        if let Input::Peer { message: PeerMessage::FlowRequest(request), .. } = input
            && let FlowOperation::Deliver { envelope, extensions, .. } = &request.operation
            && !has_valid_signature(envelope)
            && (extensions.get_tag() != Some(create_tag(self.config.relay))
                || self.shared.old_relay == Some(self.config.relay))
        {
            let refusal = input.create_refusal(InvalidSignature { domain: "envelope" }.into());
            let create_effect = |output| Effect { output, request: None, has_failed_read: false };
            return batch.effects.extend(refusal.map(create_effect));
        }
        self.handle_inputs(std::slice::from_ref(input), batch);
    }

    /// Handles `inputs` in the order of the production queue.
    pub fn handle_inputs(&mut self, inputs: &[Input], batch: &mut Batch) {
        let mut queue = InputQueue::default();
        for input in inputs {
            queue.push_input(input.clone(), (), self.runtime.uptime).expect("the queue has room");
        }
        while queue.count_inputs() > 0 {
            for input in queue.take_batch().0 {
                self.apply_or_park_input(Verified::assume(input), batch);
            }
        }
    }

    /// Stores `restrictions`, and returns the inputs that apply them to a running process.
    pub fn set_restrictions(&mut self, restrictions: Restrictions) -> Vec<Input> {
        let cancelled_queues = restrictions.iter().filter_map(|restriction| match restriction {
            Restriction::QueueCancelled(account) => Some(account),
            _ => None,
        });
        let cancelled_queues = BTreeSet::from_iter(cancelled_queues);
        self.config.restrictions = restrictions.into();
        let configure = AdminQuery::Configure(Box::new(self.config.clone()));
        let queries = [configure]
            .into_iter()
            .chain(cancelled_queues.into_iter().map(AdminQuery::CancelQueue));
        queries.map(|query| Input::Admin { request_id: 0, query }).collect()
    }

    /// Repeats the work that cache misses have parked.
    pub fn finish_load(&mut self, batch: &mut Batch) {
        if self.cache_misses.finish_load() {
            self.partitions.iter_mut().for_each(Partition::resume_parked_work);
            for (input, ()) in self.parked_inputs.take_inputs() {
                self.apply_or_park_input(input, batch);
            }
        }
    }

    fn apply_or_park_input(&mut self, input: Verified<Input>, batch: &mut Batch) {
        if self.shared.mutant == Some(Mutant::BarrierOvertakesClaims)
            && matches!(*input, Input::Barrier { .. })
        {
            return self.apply_input(&input, batch).expect("a barrier reads nothing");
        }
        let mut parked_inputs = std::mem::take(&mut self.parked_inputs);
        parked_inputs.handle_input(input, (), |input| self.apply_input(input, batch));
        self.parked_inputs = parked_inputs;
    }

    /// Panics if a handler that misses the cache has any effect.
    fn apply_input(&mut self, input: &Verified<Input>, batch: &mut Batch) -> Result<(), CacheMiss> {
        let request = match &**input {
            Input::Request { account, device, request, .. } => {
                Some((*account, *device, request.clone()))
            }
            _ => None,
        };
        let target_index = input.get_partition_index(self.partitions.len());
        for index in (0..self.partitions.len())
            .filter(|index| target_index.is_none_or(|target| target == *index))
        {
            let snapshot = self.cache_misses.is_active().then(|| self.take_snapshot(index, batch));
            let result = self.call_partition(index, &request, batch, |partition, context| {
                partition.handle(context, input)
            });
            assert!(
                result.is_ok()
                    || matches!(**input, Input::Claim(_))
                    || snapshot == Some(self.take_snapshot(index, batch)),
                "{input:?} had an effect although it missed the cache"
            );
            result?;
        }
        Ok(())
    }

    fn take_snapshot(&self, index: usize, batch: &Batch) -> impl PartialEq + use<> {
        let rows = Keyspace::ALL.map(|keyspace| self.disk.rows(keyspace).clone());
        (
            self.partitions[index].clone(),
            rows,
            batch.consumed_credit_bytes,
            batch.effects.len(),
            batch.rule_counts,
        )
    }

    /// Returns the delay until the next poll.
    pub fn poll_partitions(&mut self, batch: &mut Batch) -> Duration {
        let delays = (0..self.partitions.len())
            .map(|index| self.call_partition(index, &None, batch, Partition::poll));
        delays.min().expect("a node has a partition")
    }

    pub fn summarize_account(&mut self, account: AccountId) -> Option<AccountSummary> {
        match self
            .run_query(&Input::Admin { request_id: 0, query: AdminQuery::GetAccount(account) })
            .pop()
        {
            Some(Output::AdminReply {
                result: Ok(AdminResponse::Accounts(mut accounts)), ..
            }) => accounts.pop(),
            output => panic!("expected an account summary, got {output:?}"),
        }
    }

    /// Returns the route under which the relay would accept the account's messages, given a lease.
    pub fn get_served_route(&mut self, account: AccountId) -> Option<Route> {
        let summary = self.summarize_account(account)?;
        let route = summary.route.filter(|_| {
            matches!(
                summary.state,
                AccountState::Active | AccountState::Exporting | AccountState::Damaged
            )
        });
        route.inspect(|route| {
            assert_eq!(route.home, self.config.relay, "the relay serves another home's route")
        })
    }

    /// Executes a read-only request for an account that the relay serves.
    pub fn read_account(
        &mut self,
        account: AccountId,
        request: AccountRequest,
    ) -> Result<AccountResponse, ApiError> {
        match self
            .run_query(&Input::Request {
                request_id: 0,
                account,
                device: create_device_id(0),
                request,
            })
            .pop()
        {
            Some(Output::Reply { result, .. }) => result,
            output => panic!("expected a reply, got {output:?}"),
        }
    }

    pub fn run_query(&mut self, input: &Input) -> Vec<Output> {
        let mut batch = Batch::default();
        self.apply_input(&Verified::assume(input.clone()), &mut batch)
            .expect("every row is cached");
        batch.effects.into_iter().map(|effect| effect.output).collect()
    }

    fn call_partition<T>(
        &mut self,
        index: usize,
        request: &Option<DeviceRequest>,
        batch: &mut Batch,
        call: impl FnOnce(&mut Partition, &mut Context<'_>) -> T,
    ) -> T {
        let mut outputs = Vec::new();
        let mut host = NodeHost {
            shared: &mut self.shared,
            partition_index: index,
            rule_counts: &mut batch.rule_counts,
            consumed_credit_bytes: &mut batch.consumed_credit_bytes,
            uptime: self.runtime.uptime,
        };
        let mut state = DamagedState {
            state: &mut self.disk,
            cache_misses: &mut self.cache_misses,
            read_count: &mut batch.read_count,
            saved_ranges: self.unreadable_ranges.clone(),
            ranges: &mut self.unreadable_ranges,
            has_failed_read: false,
        };
        let mut context = Context {
            state: &mut state,
            host: &mut host,
            runtime: self.runtime,
            outputs: &mut outputs,
        };
        let result = call(&mut self.partitions[index], &mut context);
        batch.effects.extend(outputs.into_iter().map(|output| Effect {
            output,
            request: request.clone(),
            has_failed_read: state.has_failed_read,
        }));
        result
    }
}

struct NodeHost<'a> {
    shared: &'a mut SharedState,
    partition_index: usize,
    rule_counts: &'a mut RuleCounts,
    consumed_credit_bytes: &'a mut usize,
    uptime: Duration,
}

impl Host for NodeHost<'_> {
    fn get_route(&mut self, account: AccountId) -> Option<Route> {
        self.shared.routes.get(&account).copied()
    }

    fn update_route(&mut self, route: Route) {
        let cached = self.shared.routes.entry(route.account).or_insert(route);
        if route.rank() > cached.rank() {
            *cached = route;
        }
    }

    fn confirm_route(&mut self, route: Route) {
        self.update_route(route);
        self.shared.confirm_rank(route);
    }

    fn get_confirmed_rank(&mut self, account: AccountId) -> Option<RouteRank> {
        self.shared.confirmed_ranks.get(&account).copied()
    }

    fn is_route_fresh(&mut self, account: AccountId) -> bool {
        !self.shared.has_outdated_routes && self.shared.routes.contains_key(&account)
    }

    fn is_known_relay(&mut self, relay: RelayId) -> bool {
        is_relay_id(relay)
    }

    fn is_decommissioned(&mut self, relay: RelayId) -> bool {
        self.shared.decommissioned_relay == Some(relay)
    }

    fn get_claim_delay(&mut self, _home: RelayId) -> Option<Duration> {
        Some(self.shared.claim_delay)
    }

    fn may_lack_move(&mut self, fence_epoch: u64, destination: Option<RelayId>) -> bool {
        self.shared.unreported_relays.may_lack_move(fence_epoch, destination)
    }

    fn get_clock_lead(&mut self) -> Duration {
        self.shared.clock_lead
    }

    fn get_clock_lag(&mut self) -> Duration {
        self.shared.clock_lag
    }

    fn get_link_state(&mut self, peer: RelayId) -> LinkState {
        assert!(is_relay_id(peer), "the scheduler serves {peer}, which is no relay");
        let scripted_state = self.shared.link_states.get(&peer).copied().unwrap_or(LinkState::Up);
        self.shared.links.get(&peer).map_or(scripted_state, Link::get_state)
    }

    fn get_protocol_version(&mut self, peer: RelayId) -> u32 {
        if self.shared.old_relay == Some(peer) { 3 } else { vireo_protocol::PROTOCOL_VERSION }
    }

    fn get_transit_time(&mut self, peer: RelayId) -> Duration {
        self.shared
            .links
            .get(&peer)
            .map_or(Duration::ZERO, |link| link.get_transit_time(self.uptime))
    }

    fn has_credit(&mut self, peer: RelayId, class: TrafficClass) -> bool {
        let user = CreditUser { partition_index: self.partition_index, class };
        self.shared.paused_peer != Some(peer)
            && self
                .shared
                .links
                .get_mut(&peer)
                .is_none_or(|link| link.has_credit(self.uptime, user))
    }

    fn consume_credit(&mut self, peer: RelayId, class: TrafficClass, byte_count: usize) {
        let user = CreditUser { partition_index: self.partition_index, class };
        *self.consumed_credit_bytes += byte_count;
        if let Some(link) = self.shared.links.get_mut(&peer) {
            assert!(link.has_credit(self.uptime, user), "a delivery needs credit");
            link.reserve_credit(user, byte_count as u64);
        }
    }

    fn check_reachability(&mut self, _account: AccountId) -> Reachability {
        self.shared.reachability.clone()
    }

    fn generate_random(&mut self) -> u64 {
        self.shared.random_counter += 1;
        self.shared.random_counter
    }

    fn sign_release(&mut self, release: Release) -> Signed<Release> {
        sign_record(release)
    }

    fn verify_envelope(&mut self, envelope: &Envelope) -> bool {
        has_valid_signature(envelope)
    }

    fn record_rule(&mut self, rule: Rule) {
        self.rule_counts[rule as usize] += 1;
    }

    fn get_mutant(&self) -> Option<Mutant> {
        self.shared.mutant
    }
}
