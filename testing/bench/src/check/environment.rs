//! Homes, moves and faults over time: what the format's scopes and outage time are defined on.

use rustc_hash::FxHashMap;

use crate::records::MoveRecord;
use crate::schedule::{AccountIndex, Schedule};
use crate::time::{SECOND, Time};
use crate::workload::{ScheduledFault, Scope};

const MOVE_LOOKBEHIND: Time = 10 * SECOND;
const FAULT_LOOKBEHIND: Time = 30 * SECOND;
const LOOKAHEAD: Time = 5 * SECOND;

/// The moves of all accounts and the faults of a run.
pub struct Environment<'a> {
    schedule: &'a Schedule,
    /// Each account's requests: those that did not complete, then the others by route version.
    moves: FxHashMap<AccountIndex, Vec<&'a MoveRecord>>,
    faults: Vec<ScheduledFault<'a>>,
}

/// How moves and faults bear on one sample.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Exposure {
    /// Whether the sample is in the scope `moving`.
    pub is_moving: bool,
    /// Whether the sample is in the scope `fault_free`.
    pub is_fault_free: bool,
    /// The outage time between the sample's start and end.
    pub outage_time: Time,
}

impl Exposure {
    /// Returns whether the sample belongs to `scope`.
    pub fn is_in_scope(self, scope: Scope) -> bool {
        match scope {
            Scope::All => true,
            Scope::Moving => self.is_moving,
            Scope::NotMoving => !self.is_moving,
            Scope::FaultFree => self.is_fault_free,
            Scope::Unaffected => self.is_fault_free && !self.is_moving,
        }
    }
}

impl<'a> Environment<'a> {
    /// Indexes `records`, the move requests of all shards.
    pub fn new(schedule: &'a Schedule, records: &'a [MoveRecord]) -> Self {
        let mut moves: FxHashMap<_, Vec<&MoveRecord>> = FxHashMap::default();
        records.iter().for_each(|record| moves.entry(record.account).or_default().push(record));
        moves
            .values_mut()
            .for_each(|records| records.sort_by_key(|record| record.get_route_version()));
        Self { schedule, moves, faults: schedule.workload.schedule_faults() }
    }

    /// Returns the move requests of `account`, the completed ones last and by route version.
    pub fn get_moves(&self, account: AccountIndex) -> &[&'a MoveRecord] {
        self.moves.get(&account).map_or(&[], Vec::as_slice)
    }

    /// Returns the home of `account` after the moves that completed up to `time`.
    pub fn get_home(&self, account: AccountIndex, time: Time) -> usize {
        let mut moves = self.get_moves(account).iter();
        match moves
            .rfind(|record| record.get_route_version().is_some() && record.answered_at <= time)
        {
            Some(record) => record.destination,
            None => self.schedule.population.get_initial_home(account),
        }
    }

    /// Returns whether `account` stayed on a relay that was destroyed. An account with a standby
    /// policy is expected to have left.
    pub fn is_destroyed(&self, account: AccountIndex) -> bool {
        self.find_decommission(account).is_some() && !self.schedule.has_standby_policy(account)
    }

    /// Returns the decommission or destruction of the last recorded home of `account`.
    pub fn find_decommission(&self, account: AccountIndex) -> Option<&ScheduledFault<'a>> {
        self.faults.iter().find(|fault| {
            fault.entry.kind.destroys_relay()
                && fault.affects_relay(self.get_home(account, Time::MAX))
        })
    }

    /// Classifies a sample of `accounts` that is scheduled at `time`. Outage time is measured
    /// within `[start, end]`.
    pub fn compute_exposure(
        &self,
        accounts: &[AccountIndex],
        time: Time,
        [start, end]: [Time; 2],
    ) -> Exposure {
        let find_moves = |until: Time| {
            let moves = accounts.iter().flat_map(|&account| self.get_moves(account));
            moves.filter(move |record| {
                record.requested_at <= until && record.answered_at >= time - MOVE_LOOKBEHIND
            })
        };
        let is_moving = find_moves(time + LOOKAHEAD).next().is_some();
        if self.faults.is_empty() {
            return Exposure { is_moving, is_fault_free: true, outage_time: 0 };
        }
        let homes = accounts.iter().map(|&account| self.get_home(account, time - MOVE_LOOKBEHIND));
        let relays: Vec<_> =
            homes.chain(find_moves(end).map(|record| record.destination)).collect();
        // Each of these moves overlaps the initial interval, so the union is an interval.
        let fault_interval = find_moves(time + LOOKAHEAD)
            .fold([time - FAULT_LOOKBEHIND, time + LOOKAHEAD], |[low, high], record| {
                [low.min(record.requested_at), high.max(record.answered_at)]
            });
        let is_fault_free = self.find_faults(&relays, fault_interval).next().is_none();
        Exposure {
            is_moving,
            is_fault_free,
            outage_time: self.compute_outage_time(&relays, [start, end]),
        }
    }

    /// Returns the length of the union of the outages of `relays` within `[start, end]`.
    pub fn compute_outage_time(&self, relays: &[usize], [start, end]: [Time; 2]) -> Time {
        let mut outages: Vec<_> =
            self.find_faults(relays, [start, end]).filter(|fault| fault.is_outage()).collect();
        outages.sort_unstable_by_key(|fault| fault.start);
        let (mut total, mut covered_until) = (0, start);
        for fault in outages {
            total += (fault.end.min(end) - fault.start.max(covered_until)).max(0);
            covered_until = covered_until.max(fault.end);
        }
        total
    }

    fn find_faults(
        &self,
        relays: &[usize],
        [start, end]: [Time; 2],
    ) -> impl Iterator<Item = &ScheduledFault<'a>> {
        self.faults.iter().filter(move |fault| {
            fault.start <= end
                && fault.end >= start
                && relays.iter().any(|&relay| fault.affects_relay(relay))
        })
    }
}
