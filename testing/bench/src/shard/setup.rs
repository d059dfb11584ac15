//! The setup phase: accounts, preload messages and the initially online devices.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::{TryStreamExt, stream};
use tokio::sync::oneshot;
use tokio_util::task::TaskTracker;
use vireo_client::session::{DeviceConfig, DeviceSession};
use vireo_protocol::{
    AccountId, AccountRequest, DeviceList, PushSubscription, Route, SecretKey, StandbyPolicy,
    StandbyPreferences,
};

use super::driver::Driver;
use super::push_service::start_push_service;
use super::sender::send_messages;
use crate::random::Generator;
use crate::schedule::AccountIndex;

/// A setup operation that takes this long ends the run.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(300);
const REGISTRATION_BATCH_LENGTH: usize = 256;
/// Registration batches in flight over all shards.
const REGISTRATION_CONCURRENCY: usize = 64;
/// Each shard gets at least this many, so that round trips between sites do not limit the rate.
const MIN_SHARD_REGISTRATION_CONCURRENCY: usize = 2;
/// Devices that connect or send preload messages at once, over all shards.
const DEVICE_CONCURRENCY: usize = 1024;
/// Each shard gets at least this many, so that setup scales with the number of machines.
const MIN_SHARD_CONCURRENCY: usize = 64;
/// Preload messages in flight on one device.
const PRELOAD_BATCH_LENGTH: usize = 128;

/// Registers this shard's accounts through the client API. Each batch goes to one relay at once,
/// so that the relay and the directory verify and commit it in bulk.
pub async fn register_accounts(driver: &Driver) -> Result<()> {
    let schedule = &driver.schedule;
    let get_home = |account: &AccountIndex| schedule.population.get_initial_home(*account);
    let accounts: Vec<_> = schedule.get_own_accounts().collect();
    let by_relay = accounts.chunk_by(|first, second| get_home(first) == get_home(second));
    let mut batches: Vec<_> =
        by_relay.flat_map(|accounts| accounts.chunks(REGISTRATION_BATCH_LENGTH)).collect();
    interleave_relays(&mut batches);
    let push_address = start_push_service().await?;
    let register_batch = async |batch: &[AccountIndex]| {
        let registrations = batch
            .iter()
            .map(|account| register_account(driver, *account, get_home(account), push_address));
        try_join_all(registrations).await.map(drop)
    };
    let concurrency =
        (REGISTRATION_CONCURRENCY / schedule.shard.count).max(MIN_SHARD_REGISTRATION_CONCURRENCY);
    run_operations(batches, concurrency, register_batch)
        .await
        .context("cannot register the accounts")
}

/// Sends this shard's preload messages and waits for their results.
pub async fn send_preload(driver: &Arc<Driver>) -> Result<()> {
    let get_device = |index: &usize| driver.schedule.outgoing[*index].device;
    let mut indices: Vec<_> = (0..driver.schedule.count_preload_messages()).collect();
    indices.sort_by_cached_key(get_device);
    let mut queues: Vec<_> =
        indices.chunk_by(|first, second| get_device(first) == get_device(second)).collect();
    queues.sort_by_key(|queue| std::cmp::Reverse(queue.len()));
    let send_queue = async |queue: &[usize]| {
        let (connection, tracker) =
            (driver.get_connection(get_device(&queue[0])), TaskTracker::new());
        tracker.close();
        for batch in queue.chunks(PRELOAD_BATCH_LENGTH) {
            send_messages(&connection, batch.iter().copied(), &tracker);
            tokio::time::timeout(OPERATION_TIMEOUT, tracker.wait())
                .await
                .context("cannot send the preload messages")?;
        }
        Ok(())
    };
    stream::iter(queues.into_iter().map(Ok))
        .try_for_each_concurrent(get_device_concurrency(driver) / 4, send_queue)
        .await
}

/// Connects this shard's initially online devices and waits until they have caught up.
pub async fn connect_devices(driver: &Arc<Driver>) -> Result<()> {
    let sessions = driver.schedule.presence.sessions.iter();
    let initial = sessions
        .filter(|session| session.start < 0 && driver.schedule.shard.owns_account(session.account));
    let mut devices: Vec<_> = initial.map(|session| session.device).collect();
    interleave_relays(&mut devices);
    let connect = |device| async move {
        let (sender, caught_up) = oneshot::channel();
        driver.start_reader(device, Some(sender));
        Ok(caught_up.await?)
    };
    run_operations(devices, get_device_concurrency(driver), connect)
        .await
        .context("cannot connect the initially online devices")
}

/// Returns how many devices this shard connects at once in an untimed phase.
pub fn get_device_concurrency(driver: &Driver) -> usize {
    (DEVICE_CONCURRENCY / driver.schedule.shard.count).max(MIN_SHARD_CONCURRENCY)
}

/// Shuffles work that is sorted by relay, so that all relays are busy at once.
pub fn interleave_relays<T>(items: &mut [T]) {
    rand::seq::SliceRandom::shuffle(items, &mut rand::rng());
}

async fn register_account(
    driver: &Driver,
    account: AccountIndex,
    relay: usize,
    push_address: SocketAddr,
) -> Result<()> {
    let Driver { schedule, identities, federation, .. } = driver;
    let account_key = identities.derive_account_key(account);
    let route = Route::new(account_key.to_id(), identities.relays[relay]);
    let devices = schedule
        .population
        .get_devices(account)
        .map(|device| identities.derive_device(device, 0))
        .collect();
    let devices = DeviceList { account: route.account, version: 1, devices };
    let placement = federation.sign_initial_placement(&account_key, route, devices);
    federation.place_account(placement, None, drop).await?;
    let mut requests = choose_settings(driver, account, push_address);
    let any_relay = schedule.is_movable_in_fleet(account);
    if any_relay || schedule.has_standby_policy(account) {
        let relays = schedule.choose_standby_relays(account).into_iter();
        let preferred_homes = relays.map(|relay| identities.relays[relay]).collect();
        let preferences = StandbyPreferences { preferred_homes, any_relay };
        let policy = StandbyPolicy::sign(&account_key, federation.id(), route, &preferences);
        requests.push(AccountRequest::SetStandbyPolicy(policy));
    }
    if !requests.is_empty() {
        let device_key =
            identities.derive_device_key(schedule.population.get_devices(account).start, 0);
        let session = DeviceSession::start(
            federation,
            DeviceConfig::new(route.account, device_key, route.home, route.rank()),
        );
        try_join_all(requests.into_iter().map(|request| session.update_account(request))).await?;
    }
    Ok(())
}

/// Returns the requests with which the first device of `account` subscribes and blocks.
fn choose_settings(
    driver: &Driver,
    account: AccountIndex,
    push_address: SocketAddr,
) -> Vec<AccountRequest> {
    let workload = &driver.schedule.workload;
    let mut generator =
        Generator::for_table(workload.seed, "settings", 0).derive_for(account.into());
    let mut requests = Vec::new();
    if generator.sample_bool(workload.accounts.push_fraction) {
        let endpoint = format!("http://{push_address}/{account}");
        let subscription = PushSubscription { endpoint, vapid_key: None };
        requests.push(AccountRequest::SetPushSubscription(Some(subscription)));
    }
    if generator.sample_bool(workload.accounts.blocking_fraction) {
        let sender: AccountId = SecretKey::generate().to_id();
        requests.push(AccountRequest::SetBlocked { sender, blocked: true });
    }
    requests
}

async fn run_operations<T, F: Future<Output = Result<()>>>(
    items: impl IntoIterator<Item = T>,
    concurrency: usize,
    start_operation: impl Fn(T) -> F,
) -> Result<()> {
    let run_operation =
        async |item| tokio::time::timeout(OPERATION_TIMEOUT, start_operation(item)).await?;
    stream::iter(items.into_iter().map(Ok))
        .try_for_each_concurrent(concurrency, run_operation)
        .await
}
