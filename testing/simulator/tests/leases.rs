//! Seeded walks of a replicated relay and a copy of its disks, over the production rules of leases,
//! receipts and the directory. Raft is reduced to one committed store and a rising term.

use std::sync::LazyLock;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use vireo_directory_core::{Caller, Config, ConnectionId, Leader, Transaction};
use vireo_lease::{History, LeaseClock, LeaseError, LeaseHolder, LocalReceipt, RenewalAction};
use vireo_protocol::directory::{ReceiptUpdate, ReportRollback};
use vireo_protocol::{
    CommittedRoute, FederationId, Receipt, RelayId, Route, SecretKey, Signature, Signed, Timestamp,
};
use vireo_state::MemoryState;

#[test]
fn copy_of_a_running_group_never_serves_and_never_stops_it() {
    assert_holds_except_for(&[Mutant::SharedBoot, Mutant::FollowerIgnoresTerm], |world| {
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)?;
        world.copy_disks();
        let has_served = world.run_walk(COPY, Some(ORIGINAL))?;
        ensure(!has_served, "the copy has served")
    });
}

#[test]
fn newest_disks_serve_after_their_old_copy_is_exposed() {
    assert_holds_except_for(&[Mutant::SharedBoot], |world| {
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)?;
        world.copy_disks();
        world.commit_write(ORIGINAL);
        let evidence = world.groups[ORIGINAL].last_receipt.unwrap();
        world.restart_group(ORIGINAL);
        world.run_walk(COPY, None)?;
        world.start_serving(COPY)?;

        world.expose_group(COPY, evidence);
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)
    });
}

#[test]
fn newest_disks_serve_after_an_old_copy_from_before_their_failover_is_exposed() {
    assert_holds_except_for(&[Mutant::OnlyLastBootWithdrawn], |world| {
        world.run_walk(ORIGINAL, None)?;
        // The second copy includes the evidence against the first.
        (0..2).try_for_each(|_| {
            world.replace_copy_from_before_failover()?;
            let receipts = world.groups[COPY].issued_receipts.clone();
            let is_exposed = receipts.iter().any(|&receipt| world.is_evidence(ORIGINAL, receipt));
            ensure(!is_exposed, "a receipt of the copy stops the newest disks")
        })
    });
}

#[test]
fn evidence_against_a_withdrawn_copy_is_never_withdrawn() {
    assert_holds_except_for(&[Mutant::NoWithdrawalFloor], |world| {
        let evidence = world.replace_copy_from_before_failover()?;
        world.run_walk(ORIGINAL, None)?;
        let receipt = world.groups[ORIGINAL].last_receipt.unwrap();
        world.expose_group(ORIGINAL, Receipt { boot_id: u64::MAX, ..receipt });
        ensure(world.is_evidence(COPY, evidence), "the withdrawn copy can serve again")
    });
}

#[test]
fn old_copy_never_serves_after_a_peer_has_reported_a_later_receipt() {
    assert_holds_except_for(&[Mutant::NoPeerReport], |world| {
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)?;
        world.copy_disks();
        world.commit_write(ORIGINAL);
        let receipt = RELAY_KEY.sign(FEDERATION, world.groups[ORIGINAL].last_receipt.unwrap());
        if world.mutant != Some(Mutant::NoPeerReport) {
            world.begin_transaction().report_peer_receipt(RelayId([8; 32]), receipt).unwrap();
        }
        world.restart_group(ORIGINAL);
        ensure(world.start_serving(COPY).is_err(), "the old copy serves")?;
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)
    });
}

#[test]
fn old_copy_never_serves_on_the_machines_of_the_newest_disks() {
    assert_holds_except_for(&[Mutant::NoLocalReceipt, Mutant::NoLeaseBoot], |world| {
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)?;
        world.copy_disks();
        if world.random.random() {
            world.elect_leader(ORIGINAL, 1);
            world.start_boot(ORIGINAL);
        }
        world.keeps_local_receipt = world.mutant != Some(Mutant::NoLocalReceipt);
        world.commit_write(ORIGINAL);
        world.restart_group(ORIGINAL);
        world.restart_group(COPY);
        // The walk fails once a leader detects the rollback.
        _ = world.run_walk(COPY, None);
        ensure(world.start_serving(COPY).is_err(), "the old copy serves")?;
        ensure(world.groups[COPY].issued_receipts.is_empty(), "the old copy has served")?;
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)
    });
}

#[test]
fn every_node_can_fail_over_without_the_directory() {
    assert_holds_except_for(&[], |world| {
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)?;
        (0..NODE_COUNT).rev().try_for_each(|node| {
            world.elect_leader(ORIGINAL, node);
            world.start_boot(ORIGINAL);
            ensure(world.commit_write(ORIGINAL), "the new leader has no lease")
        })
    });
}

#[test]
fn recovery_waits_for_a_group_without_a_leader() {
    assert_holds_except_for(&[Mutant::ReceiptWithoutCommit], |world| {
        world.run_walk(ORIGINAL, None)?;
        world.start_serving(ORIGINAL)?;
        ensure(world.compute_claim_delay().is_zero(), "a recovery waits for a serving home")?;
        (world.groups[ORIGINAL].leader, world.groups[ORIGINAL].history) = (None, None);
        (0..3).try_for_each(|_| world.advance_time(Some(ORIGINAL)))?;
        ensure(!world.compute_claim_delay().is_zero(), "a recovery does not wait")
    });
}

/// A rule that the walk removes, by falsifying the input that it depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutant {
    /// A group keeps its boot id through all terms.
    SharedBoot,
    /// A follower takes its first lease under the boot of an earlier term.
    FollowerIgnoresTerm,
    /// The directory gets receipts only from renewals.
    NoPeerReport,
    /// A node that cannot commit renews with its last receipt.
    ReceiptWithoutCommit,
    /// An exposed copy keeps its earlier boots.
    OnlyLastBootWithdrawn,
    /// An exposed store disregards earlier withdrawals.
    NoWithdrawalFloor,
    /// A machine keeps no receipt.
    NoLocalReceipt,
    /// A machine's receipt counts only if the directory knows its boot.
    NoLeaseBoot,
}

fn assert_holds_except_for(mutants: &[Mutant], check: impl Fn(&mut World) -> CheckResult) {
    let find_violation = |mutant| {
        (0..500).find_map(|seed| Some((seed, check(&mut World::new(seed, mutant)).err()?)))
    };
    assert_eq!(find_violation(None), None);
    for &mutant in mutants {
        assert!(find_violation(Some(mutant)).is_some(), "no seed fails with {mutant:?}");
    }
}

type CheckResult<T = ()> = Result<T, String>;

fn ensure(condition: bool, violation: &str) -> CheckResult {
    condition.then_some(()).ok_or_else(|| violation.to_owned())
}

struct World {
    random: Xoshiro256PlusPlus,
    mutant: Option<Mutant>,
    clock: Clock,
    directory: Leader,
    directory_state: MemoryState,
    groups: [Group; 2],
    /// The restart record of every machine, as if each follower applied a commit at once.
    local_receipt: Option<LocalReceipt>,
    keeps_local_receipt: bool,
}

#[derive(Default)]
struct Group {
    store: MemoryState,
    last_receipt: Option<Receipt>,
    /// The receipts that devices have got.
    issued_receipts: Vec<Receipt>,
    raft_term: u64,
    leader: Option<usize>,
    /// Absent between an election and the commit of the leader's boot.
    history: Option<History>,
    nodes: Vec<Process>,
}

struct Process {
    /// A follower's store, which may lag.
    applied: MemoryState,
    holder: LeaseHolder,
    lease: LeaseClock,
}

impl World {
    fn new(seed: u64, mutant: Option<Mutant>) -> Self {
        let config = Config {
            federation: FEDERATION,
            delivery_window: Duration::ZERO,
            lease_duration: Duration::from_hours(24),
            open_admission: true,
        };
        let mut directory_state = MemoryState::default();
        let mut world = Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            mutant,
            clock: Clock(Duration::from_secs(1)),
            directory: Leader::new(config, 1, &mut directory_state).unwrap(),
            directory_state,
            groups: Default::default(),
            local_receipt: None,
            keeps_local_receipt: false,
        };
        world.restart_group(ORIGINAL);
        world
    }

    /// Applies random steps to `group`, while `healthy_group` renews in each second. Returns whether
    /// `group` has served a write.
    fn run_walk(&mut self, group: usize, healthy_group: Option<usize>) -> CheckResult<bool> {
        let mut has_served = false;
        for _ in 0..WALK_STEP_COUNT {
            let node = self.random.random_range(0..NODE_COUNT);
            match self.random.random_range(0..12) {
                0 => self.elect_leader(group, node),
                1 => self.restart_node(group, node),
                2 => self.advance_time(healthy_group)?,
                3 | 4 => self.start_boot(group),
                5 | 6 => has_served |= self.commit_write(group),
                7 | 8 => self.catch_up(group, node),
                _ => self.renew_lease(group, node)?,
            }
        }
        Ok(has_served)
    }

    /// Elects a leader and ends the faults. Fails unless `group` then serves.
    fn start_serving(&mut self, group: usize) -> CheckResult {
        self.elect_leader(group, 0);
        self.start_boot(group);
        (0..5).try_for_each(|_| self.advance_time(Some(group)))?;
        ensure(self.commit_write(group), "the group does not serve")?;
        self.renew_lease(group, 0)
    }

    /// Lets a copy serve, exposes it with a receipt of a later term, which is the result, and returns
    /// to the newest disks.
    fn replace_copy_from_before_failover(&mut self) -> CheckResult<Receipt> {
        self.start_serving(ORIGINAL)?;
        self.copy_disks();
        self.elect_leader(ORIGINAL, 1);
        self.start_boot(ORIGINAL);
        self.commit_write(ORIGINAL);
        let evidence = self.groups[ORIGINAL].last_receipt.unwrap();
        self.restart_group(ORIGINAL);
        self.run_walk(COPY, None)?;
        self.start_serving(COPY)?;
        self.expose_group(COPY, evidence);
        self.start_serving(ORIGINAL).map(|()| evidence)
    }

    fn expose_group(&mut self, group: usize, evidence: Receipt) {
        let holder = match self.mutant {
            Some(Mutant::NoWithdrawalFloor) => LeaseHolder::new(0),
            _ => self.withdraw_boots(evidence, Vec::new()),
        };
        let mut boot_ids =
            holder.list_forked_boots(&mut self.groups[group].store, evidence).unwrap();
        if self.mutant == Some(Mutant::OnlyLastBootWithdrawn) {
            boot_ids = Vec::from_iter(boot_ids.pop());
        }
        self.withdraw_boots(evidence, boot_ids);
    }

    /// Returns a holder that knows all withdrawn boots.
    fn withdraw_boots(&mut self, evidence: Receipt, forked_boot_ids: Vec<u64>) -> LeaseHolder {
        let report = ReportRollback { evidence: sign_receipt(evidence), forked_boot_ids };
        let boot_ids = self.begin_transaction().report_rollback(create_caller(COPY, 0), report);
        let mut holder = LeaseHolder::new(0);
        holder.handle_withdrawn_boots(boot_ids.unwrap());
        holder
    }

    fn is_evidence(&mut self, group: usize, receipt: Receipt) -> bool {
        let holder = self.withdraw_boots(receipt, Vec::new());
        let store = &mut self.groups[group].store;
        holder.is_rollback_evidence(&sign_receipt(receipt), store, &self.clock).unwrap()
    }

    fn advance_time(&mut self, healthy_group: Option<usize>) -> CheckResult {
        self.clock.0 += Duration::from_secs(1);
        let Some(group) = healthy_group else { return Ok(()) };
        (0..NODE_COUNT).try_for_each(|node| {
            self.catch_up(group, node);
            self.renew_lease(group, node)
        })
    }

    fn copy_disks(&mut self) {
        let Group { ref store, last_receipt, raft_term, .. } = self.groups[ORIGINAL];
        self.groups[COPY] =
            Group { store: store.clone(), last_receipt, raft_term, ..Group::default() };
        self.restart_group(COPY);
    }

    fn restart_group(&mut self, group: usize) {
        let nodes = (0..NODE_COUNT).map(|_| self.create_process(group)).collect();
        let group = &mut self.groups[group];
        (group.nodes, group.leader, group.history) = (nodes, None, None);
    }

    fn restart_node(&mut self, group: usize, node: usize) {
        self.groups[group].nodes[node] = self.create_process(group);
        if self.groups[group].leader.take_if(|leader| *leader == node).is_some() {
            self.groups[group].history = None;
        }
    }

    fn create_process(&self, group: usize) -> Process {
        let applied = self.groups[group].store.clone();
        let mut holder = LeaseHolder::new(0);
        holder.set_local_receipts(Vec::from_iter(self.local_receipt));
        Process { applied, holder, lease: LeaseClock::new(&self.clock) }
    }

    fn catch_up(&mut self, group: usize, node: usize) {
        self.groups[group].nodes[node].applied = self.groups[group].store.clone();
    }

    fn elect_leader(&mut self, group: usize, node: usize) {
        let group = &mut self.groups[group];
        (group.raft_term, group.leader, group.history) = (group.raft_term + 1, Some(node), None);
        group.nodes[node].holder.start_term();
    }

    fn start_boot(&mut self, group: usize) {
        let raft_term = Some(self.get_raft_term(group));
        let group = &mut self.groups[group];
        if group.leader.is_some() && group.history.is_none() {
            let random_value =
                if self.mutant == Some(Mutant::SharedBoot) { 0 } else { self.random.random() };
            let history = History::start_boot(&mut group.store, *RELAY, raft_term, random_value);
            group.last_receipt = Some(group.history.insert(history.unwrap()).get_receipt());
        }
    }

    fn get_raft_term(&self, group: usize) -> u64 {
        match self.mutant {
            Some(Mutant::SharedBoot | Mutant::FollowerIgnoresTerm) => 0,
            _ => self.groups[group].raft_term,
        }
    }

    /// Returns whether the leader serves.
    fn commit_write(&mut self, group: usize) -> bool {
        let Group { store, last_receipt, issued_receipts, leader, history, nodes, .. } =
            &mut self.groups[group];
        let Some((leader, history)) = leader.zip(history.as_mut()) else { return false };
        let is_served = history.advance_index(store, &nodes[leader].lease, &self.clock);
        *last_receipt = Some(history.get_receipt());
        issued_receipts.extend(last_receipt.filter(|_| is_served));
        if is_served && self.mutant != Some(Mutant::NoWithdrawalFloor) {
            let boot_id = history.get_receipt().boot_id;
            nodes[leader].holder.raise_withdrawal_floor(store, boot_id).unwrap();
        }
        if is_served && self.keeps_local_receipt {
            let lease_boot_id = match self.mutant {
                Some(Mutant::NoLeaseBoot) => 0,
                _ => nodes[leader].lease.get_lease_boot_id(),
            };
            self.local_receipt =
                Some(LocalReceipt { receipt: history.get_receipt(), lease_boot_id });
        }
        is_served
    }

    /// Fails if the directory's receipt shows a rollback.
    fn renew_lease(&mut self, group: usize, node: usize) -> CheckResult {
        let Group { last_receipt, leader, ref history, ref nodes, .. } = self.groups[group];
        let (is_leader, Process { holder, lease, .. }) = (leader == Some(node), &nodes[node]);
        let request = match history {
            Some(history) if is_leader => {
                holder.create_request(sign_receipt(history.get_receipt()), &self.clock)
            }
            _ if is_leader || (leader.is_none() && !lease.has_held_lease()) => return Ok(()),
            _ => holder.create_follower_request(self.get_raft_term(group), &self.clock),
        };
        let stale_update = last_receipt
            .filter(|_| self.mutant == Some(Mutant::ReceiptWithoutCommit) && leader.is_none())
            .map(|receipt| ReceiptUpdate { receipt: sign_receipt(receipt), expected: None });
        let (caller, update) = (create_caller(group, node), request.update.or(stale_update));
        let renewal = self.begin_transaction().renew_lease(caller, update).unwrap();
        if is_leader {
            self.catch_up(group, node);
        }
        let Process { applied, holder, lease } = &mut self.groups[group].nodes[node];
        match holder.handle_renewal(request, renewal, applied, lease, &self.clock) {
            Ok(RenewalAction::Wait) => {}
            Ok(RenewalAction::RenewNow) => return self.renew_lease(group, node),
            Ok(RenewalAction::Accept { grant, .. }) => lease.extend_lease(grant.unwrap()),
            Err(LeaseError::RunningCopy) if group == COPY => self.restart_node(group, node),
            result => return Err(format!("node {node} of group {group} got {result:?}")),
        }
        Ok(())
    }

    fn compute_claim_delay(&mut self) -> Duration {
        self.begin_transaction().compute_claim_delay(*RELAY, Duration::from_hours(6)).unwrap()
    }

    fn begin_transaction(&mut self) -> Transaction<'_> {
        self.directory.begin_transaction(&mut self.directory_state, &self.clock)
    }
}

/// The one clock of all machines.
struct Clock(Duration);

impl vireo_lease::Host for Clock {
    fn read_uptime_ms(&self) -> u64 {
        self.0.as_millis() as u64
    }

    fn read_wall_clock(&self) -> Timestamp {
        Timestamp(0) + self.0
    }

    fn is_own_receipt(&self, _: &Signed<Receipt>) -> bool {
        true
    }
}

impl vireo_directory_core::Host for Clock {
    fn read_term_clock(&self) -> Duration {
        self.0
    }

    fn read_wall_clock(&self) -> Timestamp {
        Timestamp(0) + self.0
    }

    /// As after a power loss, which closes no connection.
    fn is_connection_open(&self, _: ConnectionId) -> bool {
        true
    }

    fn sign_route(&self, _: Signed<Route>) -> CommittedRoute {
        unreachable!("the walks register no account")
    }
}

fn create_caller(group: usize, node: usize) -> Caller {
    Caller { relay: *RELAY, connection: ConnectionId((group * NODE_COUNT + node) as u64) }
}

fn sign_receipt(record: Receipt) -> Signed<Receipt> {
    Signed { record, signature: Signature([0; 64]) }
}

static RELAY_KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([7; 32]));
static RELAY: LazyLock<RelayId> = LazyLock::new(|| RELAY_KEY.to_id());
const FEDERATION: FederationId = FederationId([2; 32]);
const ORIGINAL: usize = 0;
const COPY: usize = 1;
const NODE_COUNT: usize = 3;
/// Few enough that a copy stays within the lead up to which it can be withdrawn.
const WALK_STEP_COUNT: usize = 120;
