//! The audit phase: reads timelines, gets statuses and joins the records of all shards.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::{Instant, timeout, timeout_at};
use vireo_client::session::TimelineReader;
use vireo_protocol::ReadTimeline;
use vireo_protocol::limits::MAX_PAGE_ENTRIES;

use super::driver::Driver;
use super::setup::{get_device_concurrency, interleave_relays};
use crate::check::{Environment, join, list_drain_moves};
use crate::exchange::Exchange;
use crate::random::Generator;
use crate::records::{AuditRead, Records};
use crate::schedule::{AccountIndex, DeviceIndex};
use crate::time::{NEVER, Time};

/// The fraction of the devices without unread messages, and of the received messages, to audit.
const SAMPLE_FRACTION: f64 = 0.01;
/// A relay that leaves a request unanswered for this long is left out of the rest of the audit.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// Devices that read over one connection.
const DEVICES_PER_CONNECTION: usize = 64;
/// Sessions of one shard at once. A device whose home was destroyed waits for up to a second before
/// its lookup, so this is also about the number of such devices that a shard audits in a second.
const SESSION_CONCURRENCY: usize = 768;
/// Status queries in flight on one connection.
const STATUS_BATCH_LENGTH: usize = 256;

/// Runs the audit together with the other shards, and returns the complete records. The accounts
/// that a step has not reached after `step_timeout` count as unreadable.
pub async fn run_audit(
    driver: &Arc<Driver>,
    exchange: &mut Exchange,
    step_timeout: Duration,
) -> Result<Records> {
    let schedule = &driver.schedule;
    let own_moves = driver.records.lock().moves.clone();
    let audit = Audit {
        driver,
        environment: Environment::new(schedule, &own_moves),
        step_timeout,
        failed_relays: Mutex::default(),
        silent_since: Mutex::default(),
    };
    let mut generator = Generator::for_table(schedule.workload.seed, "audit", 0);
    let is_window_short = schedule.workload.get_delivery_window()
        <= exchange.clock.now() + schedule.workload.get_clock_tolerance();

    audit
        .read_timelines(|account| {
            generator.sample_bool(SAMPLE_FRACTION) || audit.may_have_moved(account)
        })
        .await;
    audit.exchange_receipts(exchange).await?;
    let unconfirmed_senders =
        audit.query_statuses(|| is_window_short || generator.sample_bool(SAMPLE_FRACTION)).await;
    audit
        .query_preloaded_keys(|account| {
            generator.sample_bool(SAMPLE_FRACTION) || audit.may_have_moved(account)
        })
        .await;
    // After every shard's queries, a second read finds the messages and expiry reports that were
    // appended since the first, so that a late outcome is not mistaken for a loss.
    exchange.exchange_values(vec![(); schedule.shard.count]).await?;
    audit.read_timelines(|account| unconfirmed_senders.contains(&account)).await;
    audit.exchange_receipts(exchange).await?;

    let mut moves = list_drain_moves(schedule, &driver.records.lock());
    moves.extend_from_slice(&own_moves);
    let mut records = {
        // Sends that outlasted the drain may still complete, and need their records.
        let mut shared = driver.records.lock();
        let sends =
            if driver.pending_operations.is_empty() { Vec::new() } else { shared.sends.clone() };
        std::mem::replace(&mut *shared, Records { sends, ..Records::default() })
    };
    records.audit_end = driver.get_clock().now();
    records.moves = exchange.exchange_values(vec![moves; schedule.shard.count]).await?.concat();
    let own_accounts = vec![records.unaudited_accounts; schedule.shard.count];
    records.unaudited_accounts =
        exchange.exchange_values(own_accounts).await?.into_iter().flatten().collect();
    join::resolve_expiries(schedule, &mut records);
    let summaries = exchange.exchange_values(join::export_summaries(schedule, &records)).await?;
    join::import_summaries(schedule, &mut records, summaries)?;
    Ok(records)
}

struct Audit<'a> {
    driver: &'a Arc<Driver>,
    environment: Environment<'a>,
    step_timeout: Duration,
    failed_relays: Mutex<FxHashSet<usize>>,
    /// By relay, the start of the oldest batch since its last answer. After `REQUEST_TIMEOUT`, its
    /// batches are skipped, and one request of a single device decides whether it has failed.
    silent_since: Mutex<FxHashMap<usize, Instant>>,
}

impl Audit<'_> {
    /// Reads to the end on each device that has unread messages or whose account `is_selected`.
    async fn read_timelines(&self, mut is_selected: impl FnMut(AccountIndex) -> bool) {
        let schedule = &self.driver.schedule;
        // The devices of a moved account have to find its home by themselves.
        let (mut individual, mut by_relay) =
            (Vec::new(), vec![Vec::new(); schedule.workload.relays.count]);
        for account in schedule.get_own_accounts() {
            let is_selected = is_selected(account);
            let devices = schedule.population.get_devices(account);
            let selected =
                devices.filter(|&device| is_selected || self.driver.has_unread_messages(device));
            let home = schedule.population.get_initial_home(account);
            let queue =
                if self.may_have_moved(account) { &mut individual } else { &mut by_relay[home] };
            queue.extend(selected.map(|device| (account, device)));
        }
        let mut batches = Vec::new();
        for (home, devices) in by_relay.iter().enumerate() {
            batches.extend(devices.chunks(DEVICES_PER_CONNECTION).map(|batch| (home, batch)));
        }
        interleave_relays(&mut batches);
        let deadline = Instant::now() + self.step_timeout;
        let reads = stream::iter(batches).map(async |(home, batch)| {
            let read = timeout_at(deadline, self.read_batch(home, batch));
            read.await.unwrap_or_else(|_| batch.to_vec())
        });
        individual
            .extend(reads.buffer_unordered(get_device_concurrency(self.driver)).concat().await);
        self.visit_accounts(individual, async |_, device| self.read_timeline(device).await).await;
    }

    /// Reads one page for each of `devices` over one connection to `home`, and returns those that
    /// have more to read or were not served.
    async fn read_batch(
        &self,
        home: usize,
        devices: &[(AccountIndex, DeviceIndex)],
    ) -> Vec<(AccountIndex, DeviceIndex)> {
        let Driver { identities, federation, records, .. } = &**self.driver;
        let mut next_reader = None;
        let silent_since = *self.silent_since.lock().entry(home).or_insert_with(Instant::now);
        let mut deadline = silent_since + REQUEST_TIMEOUT;
        if Instant::now() < deadline {
            let connection = TimelineReader::connect(federation, identities.relays[home]);
            next_reader = timeout_at(deadline, connection).await.ok().and_then(Result::ok);
        }
        let mut unfinished = Vec::new();
        for &(account, device) in devices {
            if let Some(reader) = next_reader.take() {
                let generation =
                    self.driver.devices.lock().get(&device).map_or(0, |state| state.generation);
                let device_key = identities.derive_device_key(device, generation);
                let account_id = identities.get_account_id(account);
                let read = reader.read_timeline(account_id, &device_key, self.create_read(device));
                if let Ok(Ok((reader, route, page))) = timeout_at(deadline, read).await {
                    self.silent_since.lock().remove(&home);
                    deadline = Instant::now() + REQUEST_TIMEOUT;
                    next_reader = Some(reader);
                    page.entries.iter().for_each(|entry| self.driver.record_entry(device, entry));
                    if self.driver.get_cursor(device).position >= page.last_position {
                        let read = AuditRead {
                            home,
                            route_rank: route.rank(),
                            last_position: page.last_position,
                        };
                        records.lock().devices.entry(device).or_default().audit = Some(read);
                        continue;
                    }
                }
            }
            unfinished.push((account, device));
        }
        unfinished
    }

    fn create_read(&self, device: DeviceIndex) -> ReadTimeline {
        ReadTimeline {
            after: self.driver.get_cursor(device),
            limit: MAX_PAGE_ENTRIES,
            archived: false,
        }
    }

    async fn read_timeline(&self, device: DeviceIndex) -> Result<()> {
        let connection = self.driver.get_connection(device);
        let last_position = loop {
            let read = self.create_read(device);
            let page = timeout(REQUEST_TIMEOUT, connection.session.read_timeline(read)).await??;
            page.entries.iter().for_each(|entry| self.driver.record_entry(device, entry));
            let position = self.driver.get_cursor(device).position;
            if position >= page.last_position || position <= read.after.position {
                break page.last_position;
            }
        };
        let state = connection.session.state().borrow();
        let home = self.driver.identities.relays.iter().position(|&relay| relay == state.home);
        let home = home.with_context(|| format!("{} is not a relay of this run", state.home))?;
        let read = AuditRead { home, route_rank: state.route_rank, last_position };
        self.driver.records.lock().devices.entry(device).or_default().audit = Some(read);
        Ok(())
    }

    /// Gets the status of each saved message that was not received or `is_sampled`, and returns
    /// the senders of the former.
    async fn query_statuses(
        &self,
        mut is_sampled: impl FnMut() -> bool,
    ) -> FxHashSet<AccountIndex> {
        let mut unconfirmed_senders = FxHashSet::default();
        let mut queries: FxHashMap<_, Vec<_>> = FxHashMap::default();
        for (index, send) in self.driver.records.lock().sends.iter().enumerate() {
            let sender = self.driver.schedule.outgoing[index].sender;
            if send.summary.saved_at != NEVER && (is_sampled() || !send.is_received) {
                queries.entry(sender).or_default().push((index, send.summary.key));
                unconfirmed_senders.extend((!send.is_received).then_some(sender));
            }
        }
        let query_account = async |account, queries: Vec<(usize, _)>| {
            let connection = self
                .driver
                .get_connection(self.driver.schedule.population.get_devices(account).start);
            for batch in queries.chunks(STATUS_BATCH_LENGTH) {
                let requests = batch.iter().map(|&(_, key)| connection.session.get_status(key));
                for (&(index, _), result) in
                    batch.iter().zip(timeout(REQUEST_TIMEOUT, join_all(requests)).await?)
                {
                    let status = self.driver.extract_answer("get status", result);
                    self.driver.records.lock().sends[index].status = status;
                }
            }
            Ok(())
        };
        self.visit_accounts(queries.into_iter().collect(), query_account).await;
        unconfirmed_senders
    }

    /// Gets the status of a preloaded key of each account that `is_selected`.
    async fn query_preloaded_keys(&self, mut is_selected: impl FnMut(AccountIndex) -> bool) {
        let Driver { schedule, identities, preloaded_history: Some(history), .. } = &**self.driver
        else {
            return;
        };
        let queries = schedule
            .get_own_accounts()
            .filter(|&account| {
                schedule.population.get_initial_home(account) == 0 && is_selected(account)
            })
            .filter_map(|account| {
                Some((account, history.choose_key(identities.get_account_id(account))?))
            });
        let query_key = async |account, key| {
            let connection =
                self.driver.get_connection(schedule.population.get_devices(account).start);
            let result = timeout(REQUEST_TIMEOUT, connection.session.get_status(key)).await?;
            if let Some(status) = self.driver.extract_answer("get status", result) {
                self.driver.records.lock().preloaded_key_statuses.push((account, status));
            }
            Ok(())
        };
        self.visit_accounts(queries.collect(), query_key).await;
    }

    /// Calls `visit` for each item whose account is on a relay that exists and answers.
    async fn visit_accounts<T>(
        &self,
        mut items: Vec<(AccountIndex, T)>,
        visit: impl AsyncFn(AccountIndex, T) -> Result<()>,
    ) {
        items.retain(|&(account, _)| !self.environment.is_destroyed(account));
        interleave_relays(&mut items);
        let deadline = Instant::now() + self.step_timeout;
        let visit_item = async |(account, item)| {
            let home = self.environment.get_home(account, Time::MAX);
            if !self.failed_relays.lock().contains(&home) {
                let result = timeout_at(deadline, visit(account, item)).await;
                let result = result.context("--audit-step-timeout-s has passed").flatten();
                let Err(error) = result else { return };
                self.failed_relays.lock().insert(home);
                self.driver.records.lock().add_failure(format!("audit of relay {home}: {error}"));
            }
            self.driver.records.lock().unaudited_accounts.insert(account);
        };
        stream::iter(items).for_each_concurrent(SESSION_CONCURRENCY, visit_item).await;
    }

    async fn exchange_receipts(&self, exchange: &mut Exchange) -> Result<()> {
        let receipts = join::export_receipts(&self.driver.schedule, &self.driver.records.lock());
        let receipts = exchange.exchange_values(receipts).await?;
        join::import_receipts(&self.driver.schedule, &mut self.driver.records.lock(), receipts);
        Ok(())
    }

    fn may_have_moved(&self, account: AccountIndex) -> bool {
        !self.environment.get_moves(account).is_empty()
            || self.environment.find_decommission(account).is_some()
            || self.driver.schedule.has_standby_policy(account)
            || self.driver.schedule.is_movable_in_fleet(account)
    }
}
