//! Connects the schedulers to the partitions, limits the rate, and measures progress.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use vireo_core::{AccountState, AccountSummary, AdminQuery, MAX_ADMIN_ROWS, Statistics};
use vireo_protocol::{AccountId, RelayId};

use crate::drain::scheduler::{Assignment, Destinations, PartitionScheduler};
use crate::drain::survey::Survey;
use crate::drain::{DrainHost, DrainProgress, DrainState, Settings};

/// A drain during one leadership term.
pub(crate) struct Driver {
    pub settings: Settings,
    /// Those of the command, which replace the host's.
    pub successors: Vec<RelayId>,
    survey: Survey,
    schedulers: Vec<PartitionScheduler>,
    destinations: Destinations,
    /// The partition that gets the next token.
    next_index: usize,
    /// A token bucket; each offer takes one.
    token_count: f64,
    step_time: Instant,
    /// When an account last departed, or the copy of a large one advanced.
    activity_time: Instant,
    /// The start and the departure count of each step within [`RATE_WINDOW`].
    departures: VecDeque<(Instant, u32)>,
}

impl Driver {
    pub fn new(settings: Settings, partition_count: usize) -> Self {
        let now = Instant::now();
        Self {
            settings,
            successors: Vec::new(),
            survey: Survey::new(),
            schedulers: (0..partition_count).map(|_| PartitionScheduler::new(now)).collect(),
            destinations: Destinations::default(),
            next_index: 0,
            token_count: 0.0,
            step_time: now,
            activity_time: now,
            departures: VecDeque::new(),
        }
    }

    pub async fn run_step(&mut self, host: &impl DrainHost) {
        let observations = self
            .schedulers
            .iter()
            .enumerate()
            .map(|(index, scheduler)| observe_partition(host, index, scheduler));
        let observations = join_all(observations.collect::<Vec<_>>()).await;
        let (now, mut departure_count) = (Instant::now(), 0);
        for (scheduler, (page, summaries)) in self.schedulers.iter_mut().zip(observations) {
            // The page comes first, so that an account whose offer ends now is not queued twice.
            if let Some(page) = page {
                scheduler.handle_page(page, now);
            }
            for (account, summary) in summaries {
                let state = summary.as_ref().map_or(AccountState::Active, |summary| summary.state);
                departure_count += u32::from(state == AccountState::Departed);
                // An export that has sent every row can wait for as long as the directory is down.
                if scheduler.handle_state(account, state, &mut self.destinations, now)
                    && (state == AccountState::Departed
                        || summary.is_some_and(|summary| summary.is_export_advancing))
                {
                    self.activity_time = now;
                }
            }
        }
        self.departures.retain(|&(time, _)| now < time + RATE_WINDOW);
        self.departures.push_back((self.step_time, departure_count));
        let successors = match self.successors.is_empty() {
            true => &host.list_successors(),
            false => &self.successors,
        };
        if let Some(relays) = host.list_destinations()
            && let Some(relays) = self.survey.rank_relays(host, relays, successors, now)
        {
            self.destinations.set_open_relays(relays, now);
            self.destinations.set_versions(|relay| self.survey.is_version_3(relay));
            let offers = self.collect_offers(now).into_iter();
            join_all(offers.map(|(index, Assignment { account, destination })| {
                query_accounts(host, index, AdminQuery::OfferMove { account, destination })
            }))
            .await;
        }
        self.step_time = now;
    }

    pub fn get_progress(&self, statistics: &Statistics) -> DrainProgress {
        let remaining_count = statistics.account_count;
        let is_count_incomplete = statistics.unreadable_slot_count > 0;
        let scans = || self.schedulers.iter().map(|scheduler| scheduler.last_scan);
        let has_no_arrival = scans().all(|scan| scan.is_some_and(|scan| scan.arriving_count == 0));
        let has_no_movable = scans().all(|scan| scan.is_some_and(|scan| scan.movable_count == 0));
        let state = if remaining_count == 0 && !is_count_incomplete && has_no_arrival {
            DrainState::Complete
        } else if (has_no_movable && has_no_arrival) || self.activity_time.elapsed() > STALL_TIMEOUT
        {
            DrainState::Stalled
        } else {
            DrainState::Running
        };
        let departure_count: u32 = self.departures.iter().map(|(_, count)| count).sum();
        let window =
            self.departures.front().filter(|_| departure_count > 0).map(|(time, _)| time.elapsed());
        let rate = window.map(|window| f64::from(departure_count) / window.as_secs_f64());
        DrainProgress {
            state,
            moved_count: self.settings.initial_count.saturating_sub(remaining_count),
            remaining_count,
            is_count_incomplete,
            accounts_per_second: rate.unwrap_or(0.0),
            estimated_seconds: rate.map(|rate| (remaining_count as f64 / rate).ceil() as u64),
        }
    }

    /// Returns the offers of this step, each with the index of its partition.
    fn collect_offers(&mut self, now: Instant) -> Vec<(usize, Assignment)> {
        let mut offers = Vec::new();
        let rate = f64::from(self.settings.accounts_per_second.get());
        let refill = rate * (now - self.step_time).min(MAX_BURST_DURATION).as_secs_f64();
        self.token_count = self.token_count.min(1.0) + refill;
        let mut idle_count = 0;
        while self.token_count >= 1.0 && idle_count < self.schedulers.len() {
            self.next_index = (self.next_index + 1) % self.schedulers.len();
            idle_count += 1;
            if let Some(assignment) =
                self.schedulers[self.next_index].poll_offer(&mut self.destinations, now)
            {
                offers.push((self.next_index, assignment));
                self.token_count -= 1.0;
                self.complete_batch(&mut offers, assignment.destination, now);
                idle_count = 0;
            }
        }
        offers
    }

    fn complete_batch(
        &mut self,
        offers: &mut Vec<(usize, Assignment)>,
        home: RelayId,
        now: Instant,
    ) {
        for (index, scheduler) in self.schedulers.iter_mut().enumerate() {
            while self.token_count >= 1.0
                && let Some(assignment) = scheduler.poll_offer_to(home, &mut self.destinations, now)
            {
                offers.push((index, assignment));
                self.token_count -= 1.0;
            }
        }
    }
}

/// Returns the next page, if the scheduler needs one, and the summary of each account that is due.
async fn observe_partition(
    host: &impl DrainHost,
    index: usize,
    scheduler: &PartitionScheduler,
) -> (Option<Vec<AccountSummary>>, Vec<(AccountId, Option<AccountSummary>)>) {
    let page = async {
        let query = AdminQuery::ListAccounts { after: scheduler.cursor, limit: MAX_ADMIN_ROWS };
        Some(
            scheduler.needs_page(Instant::now()).then(|| query_accounts(host, index, query))?.await,
        )
    };
    let summaries =
        scheduler.list_due_accounts(Instant::now()).into_iter().map(|account| async move {
            (account, query_accounts(host, index, AdminQuery::GetAccount(account)).await.pop())
        });
    tokio::join!(page, join_all(summaries))
}

/// A failed query returns no account, which restarts the scan or lets the offer time out.
async fn query_accounts(
    host: &impl DrainHost,
    index: usize,
    query: AdminQuery,
) -> Vec<AccountSummary> {
    match host
        .query_partition(index, query)
        .await
        .and_then(|response| Ok(response.into_accounts()?))
    {
        Ok(accounts) => accounts,
        Err(error) => {
            tracing::debug!(%error, partition_index = index, "a query of the drain failed");
            Vec::new()
        }
    }
}

/// Exceeds the 30 s for which an account refuses to move after an aborted attempt, plus a retry.
const STALL_TIMEOUT: Duration = Duration::from_secs(45);
const RATE_WINDOW: Duration = Duration::from_secs(10);
const MAX_BURST_DURATION: Duration = Duration::from_secs(1);
