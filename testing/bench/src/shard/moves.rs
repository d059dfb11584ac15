//! Move requests and probes of former homes.

use std::sync::Arc;

use futures_util::future::join_all;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;
use vireo_client::Error;
use vireo_protocol::Route;

use super::driver::Driver;
use crate::check::Environment;
use crate::random::Generator;
use crate::records::{MoveOrigin, MoveRecord, ProbeRecord};
use crate::schedule::{AccountIndex, DeviceIndex, ScheduledMove};
use crate::time::{NEVER, SECOND, Time, from_seconds};
use crate::workload::MovePattern;

/// Lookups of one probed account's route during a decommission.
const MAX_DRAIN_LOOKUP_COUNT: Time = 8;

/// An account's relay and the route version that names it.
#[derive(Clone, Copy)]
struct Home {
    relay: usize,
    route_version: u64,
}

/// Starts a task for each scheduled move of this shard. The hops of one account that belong to
/// different `[[moves]]` entries wait for each other.
pub fn start_moves(driver: &Arc<Driver>) {
    let schedule = &driver.schedule;
    let mut homes = FxHashMap::default();
    for scheduled in
        schedule.moves.iter().filter(|scheduled| schedule.shard.owns_account(scheduled.account))
    {
        let initial = Home {
            relay: schedule.population.get_initial_home(scheduled.account),
            route_version: 1,
        };
        let home = homes.entry(scheduled.account).or_insert_with(|| Arc::new(Mutex::new(initial)));
        driver.spawn_operation(|driver| run_hops(driver, scheduled.clone(), home.clone()));
    }
}

/// Starts a task for each account of this shard whose former home is probed after a drain.
pub fn start_drain_probes(driver: &Arc<Driver>) {
    let schedule = &driver.schedule;
    let environment = Environment::new(schedule, &[]);
    let generator = Generator::for_table(schedule.workload.seed, "drain_probes", 0);
    for account in schedule.get_own_accounts() {
        let mut generator = generator.derive_for(account.into());
        if schedule.has_standby_policy(account)
            && let Some(fault) = environment.find_decommission(account)
            && generator.sample_bool(schedule.workload.client.former_home_probe_fraction)
        {
            let end = fault.end.min(schedule.workload.get_duration());
            let interval = ((end - fault.start) / MAX_DRAIN_LOOKUP_COUNT).max(SECOND);
            let start = fault.start + (generator.sample_unit() * interval as f64) as Time;
            let times = (start..end).step_by(interval as usize);
            driver.spawn_operation(|driver| probe_after_drain(driver, account, times));
        }
    }
}

/// Probes the initial home once a lookup at one of `lookup_times` shows that `account` has left.
async fn probe_after_drain(
    driver: Arc<Driver>,
    account: AccountIndex,
    lookup_times: impl Iterator<Item = Time>,
) {
    let home =
        Home { relay: driver.schedule.population.get_initial_home(account), route_version: 1 };
    for time in lookup_times {
        driver.get_clock().sleep_until(time).await;
        let account_id = driver.identities.get_account_id(account);
        let route = Box::pin(driver.federation.look_up_route(account_id)).await;
        if matches!(route, Ok(Some(route)) if route.rank() > home.route_version.into()) {
            return probe_former_home(driver, account, home).await;
        }
    }
}

async fn run_hops(driver: Arc<Driver>, scheduled: ScheduledMove, home: Arc<Mutex<Home>>) {
    let ScheduledMove { mut time, account, entry_index, mut generator } = scheduled;
    let (workload, clock) = (&driver.schedule.workload, driver.get_clock());
    let entry = &workload.moves[entry_index];
    let mut visited = Vec::new();
    for _ in 0..if entry.pattern == MovePattern::Single { 1 } else { entry.hop_count } {
        if time > workload.get_duration() {
            return;
        }
        clock.sleep_until(time).await;
        let mut home = home.lock().await;
        let former_home = *home;
        let previous_relay = visited.last().copied().filter(|&relay| relay != home.relay);
        visited.push(home.relay);
        let mut candidates = match (entry.pattern, previous_relay) {
            (MovePattern::Alternating, Some(relay)) => vec![(relay, 1.0)],
            _ => workload.get_destinations(entry),
        };
        let excluded =
            if entry.pattern == MovePattern::Chain { &visited[..] } else { &[home.relay] };
        candidates.retain(|(relay, _)| !excluded.contains(relay));

        let (origin, request_count) = match entry.pattern {
            MovePattern::Concurrent => (MoveOrigin::ConcurrentDevice, 2),
            _ => (MoveOrigin::Device, 1),
        };
        let mut requests = Vec::new();
        for device in driver.schedule.population.get_devices(account).cycle().take(request_count) {
            if candidates.is_empty() {
                return driver
                    .records
                    .lock()
                    .add_failure(format!("move {:?}: no destination is left", entry.name));
            }
            let destination = generator.sample_weighted(&candidates, |pair| pair.1).0;
            candidates.retain(|&(relay, _)| relay != destination);
            let record = MoveRecord {
                account,
                destination,
                origin,
                requested_at: time,
                answered_at: NEVER,
                result: None,
            };
            requests.push(request_move(&driver, device, former_home, record));
        }
        let Some(new_home) = join_all(requests).await.into_iter().flatten().next() else { return };
        *home = new_home;
        if generator.sample_bool(workload.client.former_home_probe_fraction) {
            driver.spawn_operation(|driver| probe_former_home(driver, account, former_home));
        }
        time = clock.now() + from_seconds(generator.sample_range(entry.hop_delay_s.to_range()));
    }
}

/// Makes and records one request, and returns the new home if the move completes.
async fn request_move(
    driver: &Driver,
    device: DeviceIndex,
    home: Home,
    record: MoveRecord,
) -> Option<Home> {
    let MoveRecord { account, destination, .. } = record;
    let record_index = {
        let moves = &mut driver.records.lock().moves;
        moves.push(record);
        moves.len() - 1
    };
    let (account_key, relays) =
        (driver.identities.derive_account_key(account), &driver.identities.relays);
    let route = Route {
        version: home.route_version,
        ..Route::new(account_key.to_id(), relays[home.relay])
    };
    let placement = driver.federation.sign_move(&account_key, route, relays[destination]);
    let result = driver.federation.place_account(placement, None, drop).await;
    let result = driver.extract_answer("move", result.map(|route| route.version));
    let record = &mut driver.records.lock().moves[record_index];
    (record.answered_at, record.result) = (driver.get_clock().now(), result);
    let route_version = record.get_route_version()?;
    driver.access_device(device, |state| {
        state.update_home(relays[destination], route_version.into())
    });
    Some(Home { relay: destination, route_version })
}

/// Probes until the former home gives a definite answer, which `moving` and `unavailable` are not,
/// or does not answer.
async fn probe_former_home(
    driver: Arc<Driver>,
    account: AccountIndex,
    Home { relay, route_version }: Home,
) {
    let clock = driver.get_clock();
    let device = driver.schedule.population.get_devices(account).start;
    loop {
        clock.sleep_until(clock.now() + SECOND).await;
        let device_key = driver
            .identities
            .derive_device_key(device, driver.access_device(device, |state| state.generation));
        let account_id = driver.identities.get_account_id(account);
        let called_at = clock.now();
        let refusal = match Box::pin(driver.federation.probe_relay(
            driver.identities.relays[relay],
            account_id,
            &device_key,
        ))
        .await
        {
            Ok(_) => None,
            Err(Error::Refused(refusal)) if refusal.code.is_retryable() => continue,
            Err(Error::Refused(refusal)) => Some(refusal),
            Err(Error::Unreachable(_)) => return,
            Err(error) => return driver.records.lock().add_failure(format!("probe: {error}")),
        };
        return driver.records.lock().probes.push(ProbeRecord {
            account,
            relay,
            former_version: route_version,
            called_at,
            answered_at: clock.now(),
            refusal: refusal.as_ref().map(|refusal| refusal.code),
            supplied_rank: refusal.and_then(|refusal| refusal.route).map(|route| route.rank()),
        });
    }
}
