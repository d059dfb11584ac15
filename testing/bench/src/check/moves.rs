//! Invariants on moves: completion, route versions, final homes and former homes.

use vireo_protocol::{ErrorCode, RouteRank};

use super::{Environment, Invariant, Run, Violations};
use crate::records::{MoveOrigin, MoveRecord, Records};
use crate::schedule::{AccountIndex, Schedule};
use crate::workload::FaultKind;

/// The first hop under the standby policy that an account signs at its registration.
const DRAINED_RANK: RouteRank = RouteRank { version: 1, hop_count: 1 };

/// Returns a move for each account of a decommissioned relay that the audit found at one of its
/// preferred homes, and for each movable one that it found at a cell after a rebalance. Any other change of home has no record, and so violates invariant 6.
pub fn list_drain_moves(schedule: &Schedule, records: &Records) -> Vec<MoveRecord> {
    let environment = Environment::new(schedule, &[]);
    let faults = schedule.workload.schedule_faults();
    let rebalances = faults.iter().filter(|fault| fault.entry.kind == FaultKind::Rebalance);
    let describe_move = |account| {
        let is_movable = schedule.is_movable_in_fleet(account);
        let fault = match is_movable {
            true => rebalances.clone().min_by_key(|fault| fault.start)?,
            false => environment.find_decommission(account)?,
        };
        // An audit that has given a relay up may have read any subset of the devices.
        let mut devices = schedule.population.get_devices(account);
        let read = devices.find_map(|device| records.devices.get(&device)?.audit)?;
        let is_allowed = if is_movable {
            let last_rank =
                RouteRank { hop_count: rebalances.clone().count() as u16, ..DRAINED_RANK };
            (DRAINED_RANK..=last_rank).contains(&read.route_rank)
                && read.home >= schedule.workload.get_peer_count()
        } else {
            read.route_rank == DRAINED_RANK
                && schedule.choose_standby_relays(account).contains(&read.home)
        };
        is_allowed.then_some(MoveRecord {
            account,
            destination: read.home,
            origin: MoveOrigin::Drain,
            requested_at: fault.start,
            answered_at: fault.end.min(records.drain_end),
            result: Some(Ok(read.route_rank.version)),
        })
    };
    schedule.get_own_accounts().filter_map(describe_move).collect()
}

pub fn check_moves(run: &Run<'_>, account: AccountIndex, violations: &mut Violations) {
    let moves = run.environment.get_moves(account);
    if run.schedule.has_standby_policy(account)
        && let Some(fault) = run.environment.find_decommission(account)
    {
        violations.add_violation(
            Invariant::Completion,
            format_args!(
                "the audit did not find account {account} at a preferred home after fault {:?}",
                fault.entry.name
            ),
        );
    }
    let is_complete = |record: &MoveRecord| {
        record.get_route_version().is_some() && record.answered_at <= run.records.drain_end
    };
    for record in moves {
        let has_lost_conflict = record.origin == MoveOrigin::ConcurrentDevice
            && record.result == Some(Err(ErrorCode::RouteConflict))
            && moves
                .iter()
                .any(|other| other.requested_at == record.requested_at && is_complete(other));
        if !is_complete(record) && !has_lost_conflict {
            violations.add_violation(
                Invariant::Completion,
                format_args!("not complete by the end of the drain: {record:?}"),
            );
        }
    }
    for pair in moves.windows(2) {
        if let Some(version) = pair[0].get_route_version()
            && pair[1].get_route_version() == Some(version)
        {
            violations.add_violation(
                Invariant::SingleHome,
                format_args!(
                    "two moves of account {account} completed with route version {version}"
                ),
            );
        }
    }

    let devices = run.schedule.population.get_devices(account);
    let audits = devices.filter_map(|device| run.records.devices.get(&device)?.audit);
    // Without a result for each request the home is not known, but the devices must still agree.
    let is_home_known = moves.iter().all(|record| record.result.is_some());
    let mut expected_home =
        is_home_known.then(|| run.environment.get_home(account, run.records.audit_end));
    let min_version = moves.last().and_then(|record| record.get_route_version()).unwrap_or(1);
    for audit in audits {
        let expected_home = *expected_home.get_or_insert(audit.home);
        if audit.home != expected_home {
            violations.add_violation(
                Invariant::SingleHome,
                format_args!("a device of account {account} reached relay {} at the audit, expected {expected_home}", audit.home),
            );
        } else if audit.route_rank.version < min_version {
            violations.add_violation(
                Invariant::SingleHome,
                format_args!("account {account} had route version {} at the audit, expected at least {min_version}", audit.route_rank),
            );
        }
    }
}

pub fn check_probes(run: &Run<'_>, violations: &mut Violations) {
    for probe in &run.records.probes {
        let is_moving_back = run.environment.get_moves(probe.account).iter().any(|record| {
            record.destination == probe.relay
                && record.requested_at <= probe.answered_at
                && record.get_route_version().is_none_or(|version| version > probe.former_version)
        });
        let has_newer_route =
            probe.refusal.is_some() && probe.supplied_rank > Some(probe.former_version.into());
        if !has_newer_route && !is_moving_back {
            violations.add_violation(
                Invariant::SingleHome,
                format_args!("a former home did not refuse with a newer route: {probe:?}"),
            );
        }
    }
}
