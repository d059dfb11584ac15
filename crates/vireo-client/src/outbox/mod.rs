//! The task that moves outbox rows from the profile to the home.
//!
//! Each process submits every sealed row in key order, also those of other processes. A submit is
//! idempotent, so the order holds with no lock between processes.

mod budget;
mod causal_order;
mod copy_check;
mod device_selection;
mod expiry_check;
mod future_keys;
mod gap_check;
mod group_notices;
mod group_sealing;
#[cfg(test)]
mod group_tests;
mod incarnation;
mod key_state;
pub(crate) mod listing;
mod restore_check;
pub(crate) mod results;
mod sealing;
#[cfg(test)]
mod tests;
mod transaction;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use vireo_protocol::{
    AccountId, CommittedRoute, Cursor, DeviceList, Message, MessageKey, Signed, Timestamp,
};

use self::budget::{Budget, compute_copy_cost, compute_cost};
pub(crate) use self::copy_check::ProfileStart;
use self::expiry_check::search_archives;
use self::gap_check::check_for_gap;
use self::group_sealing::TimelineEnd;
use self::key_state::KeyState;
use self::restore_check::CheckResult;
use self::transaction::{Input, Output, Sealed, run_transaction};
use crate::context::Context;
use crate::draft::Saved;
use crate::entry::START_CURSOR;
use crate::key_fetch::{FetchedKeys, KeyFetch, fetch_keys};
use crate::message_id::HeaderId;
use crate::platform::task::JoinSet;
use crate::platform::time::{Instant, sleep_until, timeout};
use crate::profile::device_lists::store_device_list;
use crate::profile::outbox::{RowId, SubmitResult};
use crate::profile::sent::Anchor;
use crate::session::{CopySubmission, Submission, SubmitCallback};
use crate::{Draft, Error, Result};

pub(crate) struct EnqueueRequest {
    pub drafts: Vec<Draft>,
    /// One for each draft.
    pub waiters: Vec<Waiter>,
    pub committed: oneshot::Sender<Result<Vec<DraftIds>>>,
}

/// The outbox id and the header id, unless the draft was refused.
type DraftIds = Option<(u64, HeaderId)>;

type Waiter = oneshot::Sender<Result<Saved>>;

enum Completion {
    Submit {
        id: RowId,
        recipient: AccountId,
        key: MessageKey,
        cost: usize,
        is_copy: bool,
        result: Result<Saved>,
    },
    Fetch(AccountId, FetchedKeys),
    /// The first attempt of a required fetch, which continues.
    FailedAttempt(AccountId),
    RestoreCheck(CheckResult),
    GapCheck,
    ExpiryCheck,
    /// The end of the timeline when this process first had a message to a group.
    TimelineEnd(Cursor),
}

struct Outbox {
    context: Arc<Context>,
    waiters: HashMap<RowId, Vec<Waiter>>,
    keys: Arc<Mutex<KeyState>>,
    fetches: JoinSet<()>,
    /// The recipients of the running fetches, except required ones with a failed attempt.
    expected_fetches: HashSet<AccountId>,
    running_check_count: usize,
    /// Taken by the gap check, at the first login.
    start: Option<ProfileStart>,
    /// Bounded by `budget` and `MAX_CONCURRENT_FETCHES`.
    completions: mpsc::UnboundedSender<Completion>,
    /// Answers that the profile does not have yet.
    results: Vec<(RowId, MessageKey, SubmitResult)>,
    submitted_through: MessageKey,
    budget: Budget,
    /// The version of the account's device list that a login last passed to the profile.
    own_list_version: u64,
    /// The last route of a login whose signatures were valid.
    verified_route: Option<CommittedRoute>,
    /// Whether the last transaction used its whole budget.
    has_backlog: bool,
    /// Whether a row waits for the answers to others.
    has_parent_rows: bool,
    poll_at: Instant,
}

pub(crate) async fn run_outbox(
    context: Arc<Context>,
    start: ProfileStart,
    mut receiver: mpsc::UnboundedReceiver<EnqueueRequest>,
) {
    let mut state = context.session.state().clone();
    let (completion_sender, mut completions) = mpsc::unbounded_channel();
    let mut outbox = Outbox {
        context,
        waiters: HashMap::new(),
        keys: Arc::default(),
        fetches: JoinSet::new(),
        expected_fetches: HashSet::new(),
        running_check_count: 0,
        start: Some(start),
        completions: completion_sender,
        results: Vec::new(),
        submitted_through: MessageKey::MIN,
        budget: Budget::default(),
        own_list_version: 0,
        verified_route: None,
        has_backlog: false,
        has_parent_rows: false,
        poll_at: Instant::now() + POLL_INTERVAL,
    };
    let mut login_status = Ok(false);
    loop {
        outbox.context.is_outbox_idle.send_replace(login_status == Ok(true) && outbox.is_idle());
        let mut requests = Vec::new();
        tokio::select! {
            count = receiver.recv_many(&mut requests, MAX_BATCH_REQUESTS) => if count == 0 {
                return;
            },
            Some(completion) = completions.recv() => {
                let has_work = match &completion {
                    Completion::Submit { id, result: Ok(_), .. } => {
                        outbox.has_backlog || outbox.has_parent_rows || outbox.has_waiter(*id)
                    }
                    Completion::Submit { result, .. } => matches!(result, Err(Error::Refused(_))),
                    Completion::Fetch(..) | Completion::RestoreCheck(_) | Completion::GapCheck | Completion::ExpiryCheck | Completion::TimelineEnd(_) => true,
                    Completion::FailedAttempt(_) => outbox.has_parent_rows,
                };
                outbox.handle_completion(completion);
                // A result that nobody waits for shares the fsync of the next transaction.
                if !has_work {
                    continue;
                }
            }
            Ok(_) = state.wait_for(|state| state.get_login_status() != login_status) => {}
            () = outbox.context.outbox_wakeup.notified() => {}
            () = sleep_until(outbox.poll_at) => {}
        }
        while let Ok(completion) = completions.try_recv() {
            outbox.handle_completion(completion);
        }
        login_status = state.borrow().get_login_status();
        // A stalled connection keeps its login, and a message that waits for keys causes no submit.
        let may_be_stalled = login_status == Ok(true) && state.borrow().last_error.is_some();
        if !requests.is_empty() && (login_status == Ok(false) || may_be_stalled) {
            outbox.context.session.retry_now();
        }
        if let Err(error) = outbox.commit_batch(requests).await {
            tracing::warn!(%error, "the outbox cannot write to the profile");
        }
        if let Err(error) = &login_status {
            for waiter in outbox.waiters.drain().flat_map(|(_, waiters)| waiters) {
                let _ = waiter.send(Err(error.clone()));
            }
        }
    }
}

impl Outbox {
    fn is_idle(&self) -> bool {
        self.budget.is_empty()
            && !self.has_backlog
            && self.expected_fetches.is_empty()
            && self.running_check_count == 0
            && !self.context.review.is_outbox_waiting.load(Ordering::Relaxed)
    }

    fn has_waiter(&self, id: RowId) -> bool {
        self.context.stored_results.receiver_count() > 0
            || self.waiters.get(&id).into_iter().flatten().any(|waiter| !waiter.is_closed())
    }

    fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Submit { id, recipient, key, cost, is_copy, result } => {
                self.budget.remove_cost(recipient, cost);
                self.budget.copy_count -= usize::from(is_copy);
                match &result {
                    // The caller may exit at once, and the home forgets the key after the delivery
                    // window. So it gets the result only after the next transaction.
                    Ok(saved) => return self.results.push((id, key, Ok(*saved))),
                    // The transaction decides whether a refusal is final.
                    Err(Error::Refused(error)) => {
                        return self.results.push((id, key, Err(error.clone())));
                    }
                    // Not the home's answer: the row stays sealed and is submitted again.
                    Err(_) => self.submitted_through = MessageKey::MIN,
                }
                self.notify_waiters(id, &result);
            }
            Completion::RestoreCheck(result) => {
                self.running_check_count -= 1;
                self.keys.lock().restore_checks.store_result(result);
            }
            Completion::GapCheck => {
                self.running_check_count -= 1;
                self.keys.lock().is_checking_for_gap = false;
            }
            Completion::ExpiryCheck => {
                self.running_check_count -= 1;
                self.keys.lock().expiry_check.finish_search();
            }
            Completion::TimelineEnd(cursor) => {
                self.running_check_count -= 1;
                self.keys.lock().timeline_end = TimelineEnd::Known(cursor);
            }
            Completion::FailedAttempt(account) => {
                self.expected_fetches.remove(&account);
                self.keys.lock().unreachable.insert(account);
            }
            Completion::Fetch(account, fetched) => {
                self.expected_fetches.remove(&account);
                let mut keys = self.keys.lock();
                keys.fetching.remove(&account);
                keys.unreachable.remove(&account);
                keys.fetched.insert(account, fetched);
            }
        }
    }

    async fn commit_batch(&mut self, mut requests: Vec<EnqueueRequest>) -> Result<()> {
        self.context.is_outbox_idle.send_replace(false);
        let mut polled_rows = Vec::new();
        if self.poll_at <= Instant::now() {
            self.waiters.retain(|_, waiters| waiters.iter().any(|waiter| !waiter.is_closed()));
            polled_rows.extend(self.waiters.keys());
            self.poll_at =
                Instant::now() + POLL_INTERVAL + POLL_DELAY_PER_ROW * polled_rows.len() as u32;
        }
        let now = self.context.session.state().borrow().get_relay_time();
        let login = self.context.session.state().borrow().login.clone();
        if let Some(login) = &login
            && let Some(start) = self.start.take()
        {
            self.start_gap_check(start, login.devices.iter_active().count() == 1);
        }
        let route = login.and_then(|login| self.verify_login_route(login.route));
        let incarnation = route.map(|route| route.incarnation);
        let input = Input {
            own: self.context.to_recipient(),
            now,
            own_devices: self.take_own_devices(),
            outcomes: self.context.outcomes.take_unstored(),
            results: self.results.clone(),
            drafts: requests.iter_mut().flat_map(|request| request.drafts.drain(..)).collect(),
            polled_rows,
            sender: self
                .context
                .get_sender()
                .filter(|sender| Some(sender.incarnation) == incarnation),
            route,
            anchor: self.get_anchor(),
            submitted_through: self.submitted_through,
            budget: self.budget.clone(),
        };
        let keys = self.keys.clone();
        let profile = &self.context.profile;
        let operation = move |database: &_| run_transaction(database, input, &mut keys.lock());
        let result =
            profile.write_with_deferred_erasure(operation, |output| output.has_erased).await;
        self.keys.lock().finish_transaction(result.is_ok());
        // A message is saved even if the profile cannot record that.
        for (id, _, result) in self.results.clone() {
            if let Ok(saved) = result {
                self.notify_waiters(id, &Ok(saved));
            }
        }
        if result.is_err() {
            self.own_list_version = 0;
        }
        let mut waiters = Vec::new();
        for request in requests {
            let ids = result.as_ref().map_err(Error::clone).map(|output| {
                let row_ids = &output.row_ids[waiters.len()..][..request.waiters.len()];
                let ids = row_ids.iter().zip(&output.header_ids[waiters.len()..]);
                ids.map(|(id, header_id)| id.as_ref().ok().map(|id| *id as u64).zip(*header_id))
                    .collect()
            });
            let _ = request.committed.send(ids);
            waiters.extend(request.waiters);
        }
        self.apply_output(result?, waiters);
        Ok(())
    }

    fn start_gap_check(&mut self, start: ProfileStart, is_only_device: bool) {
        let (context, completions) = (self.context.clone(), self.completions.clone());
        self.running_check_count += 1;
        self.keys.lock().is_checking_for_gap = true;
        let keys = self.keys.clone();
        self.fetches.spawn(async move {
            check_for_gap(&context, &keys, start, is_only_device).await;
            let _ = completions.send(Completion::GapCheck);
        });
    }

    /// The login may be old, and an inbox that starts now must first read what has arrived since.
    fn start_timeline_check(&mut self) {
        let (context, completions) = (self.context.clone(), self.completions.clone());
        self.running_check_count += 1;
        self.keys.lock().timeline_end = TimelineEnd::Requested;
        self.fetches.spawn(async move {
            let end = context.session.get_account().await.map_or(START_CURSOR, |info| Cursor {
                incarnation: info.route.incarnation,
                position: info.last_position,
            });
            let _ = completions.send(Completion::TimelineEnd(end));
        });
    }

    fn verify_login_route(&mut self, route: CommittedRoute) -> Option<CommittedRoute> {
        if self.verified_route != Some(route) {
            self.verified_route = self.context.federation.verify_record(route).ok();
        }
        self.verified_route
    }

    fn get_anchor(&self) -> Anchor {
        let state = self.context.session.state().borrow();
        let cursor = state.login.as_ref().map_or(START_CURSOR, |login| Cursor {
            incarnation: login.route.incarnation,
            position: login.last_position,
        });
        Anchor { cursor, time: state.get_min_relay_time().unwrap_or(Timestamp(0)) }
    }

    /// Returns the login's device list once, so that the first copies already go to a new device.
    fn take_own_devices(&mut self) -> Option<Signed<DeviceList>> {
        let login = self.context.session.state().borrow().login.clone()?;
        let last_version = std::mem::replace(&mut self.own_list_version, login.devices.version);
        if last_version == login.devices.version {
            return None;
        }
        self.context.federation.verify_device_list(self.context.account, login.devices.clone()).ok()
    }

    fn apply_output(&mut self, output: Output, waiters: Vec<Waiter>) {
        if !self.results.is_empty() {
            self.results.clear();
            self.context.stored_results.send_replace(());
        }
        if self.budget.is_empty() {
            // Every submitted row is finished, and the next key may be lower than a refused one.
            self.submitted_through = MessageKey::MIN;
        }
        self.has_backlog = output.is_budget_exhausted;
        self.has_parent_rows = output.has_parent_rows;
        self.context.review.is_outbox_waiting.store(output.is_waiting_for_inbox, Ordering::Relaxed);
        if output.is_waiting_for_inbox && self.keys.lock().timeline_end == TimelineEnd::Unknown {
            self.start_timeline_check();
        }
        if let Some(route) = output.newer_route {
            self.context.session.update_route(route);
        }
        for (row_id, waiter) in output.row_ids.into_iter().zip(waiters) {
            match row_id {
                Ok(id) => self.waiters.entry(id).or_default().push(waiter),
                Err(error) => drop(waiter.send(Err(error))),
            }
        }
        for (id, result) in output.finished {
            self.notify_waiters(id, &result);
        }
        // The next batch is sealed while this one is in flight, until the budget is used.
        if self.has_backlog && !output.sealed.is_empty() || output.has_sealable_rows {
            self.context.outbox_wakeup.notify_one();
        }
        self.submit_rows(output.sealed);
        output.fetches.into_iter().for_each(|fetch| self.start_fetch(fetch));
        for check in self.keys.lock().restore_checks.take_unstarted() {
            let (context, completions) = (self.context.clone(), self.completions.clone());
            self.running_check_count += 1;
            self.fetches.spawn(async move {
                let _ = completions.send(Completion::RestoreCheck(check.run(&context).await));
            });
        }
        if let Some(keys) = self.keys.lock().expiry_check.unstarted.take() {
            let (context, completions) = (self.context.clone(), self.completions.clone());
            self.running_check_count += 1;
            self.fetches.spawn(async move {
                search_archives(&context, keys).await;
                let _ = completions.send(Completion::ExpiryCheck);
            });
        }
    }

    fn submit_rows(&mut self, rows: Vec<Sealed>) {
        let mut batch = Vec::new();
        for sealed in rows {
            match sealed {
                Sealed::Envelope { id, envelope, incarnation } => {
                    let Message { flow, key, ref ciphertext } = envelope.message;
                    let is_copy = envelope.message.is_sent_copy();
                    let callback = self.create_callback(
                        id,
                        flow.recipient,
                        key,
                        compute_cost(ciphertext),
                        is_copy,
                    );
                    batch.push((Submission::Signed { envelope, incarnation }, callback));
                }
                Sealed::Upload { ids, upload } => {
                    let copies = ids.into_iter().zip(&upload.copies).enumerate();
                    let callbacks = Vec::from_iter(copies.map(|(index, (id, copy))| {
                        let cost = compute_copy_cost(&upload, copy);
                        self.create_callback(id, copy.recipient, upload.get_key(index), cost, false)
                    }));
                    self.context.session.submit_batch(std::mem::take(&mut batch));
                    self.context.session.submit_copies(CopySubmission::Signed(upload), callbacks);
                }
            }
        }
        if !batch.is_empty() {
            self.context.session.submit_batch(batch);
        }
    }

    /// Counts the row `id` as submitted.
    fn create_callback(
        &mut self,
        id: RowId,
        recipient: AccountId,
        key: MessageKey,
        cost: usize,
        is_copy: bool,
    ) -> SubmitCallback {
        self.budget.add_cost(recipient, cost);
        self.budget.copy_count += usize::from(is_copy);
        self.submitted_through = key;
        let completions = self.completions.clone();
        Box::new(move |result| {
            let _ =
                completions.send(Completion::Submit { id, recipient, key, cost, is_copy, result });
        })
    }

    /// A fetch over the limit is requested again by a later transaction.
    fn start_fetch(&mut self, fetch: KeyFetch) {
        while self.fetches.try_join_next().is_some() {}
        if self.fetches.len() < MAX_CONCURRENT_FETCHES {
            let account = fetch.query.account;
            self.keys.lock().fetching.insert(account);
            self.expected_fetches.insert(account);
            let (context, completions) = (self.context.clone(), self.completions.clone());
            self.fetches.spawn(run_fetch(context, fetch, completions));
        }
    }

    fn notify_waiters(&mut self, id: RowId, result: &Result<Saved>) {
        for waiter in self.waiters.remove(&id).into_iter().flatten() {
            let _ = waiter.send(result.clone());
        }
    }
}

async fn run_fetch(
    context: Arc<Context>,
    fetch: KeyFetch,
    completions: mpsc::UnboundedSender<Completion>,
) {
    let account = fetch.query.account;
    let report_keys = |keys| drop(completions.send(Completion::Fetch(account, keys)));
    if !fetch.is_optional {
        let report_failure = || drop(completions.send(Completion::FailedAttempt(account)));
        return report_keys(fetch_keys(&context, &fetch, report_failure).await);
    }
    let mut request = std::pin::pin!(fetch_keys(&context, &fetch, || ()));
    let fetch_timeout = context.federation.add_round_trips(OPTIONAL_FETCH_TIMEOUT, 1);
    if let Ok(keys) = timeout(fetch_timeout, &mut request).await {
        return report_keys(keys);
    }
    let claimed_devices = fetch.query.claim_devices.clone();
    report_keys(FetchedKeys { claimed_devices, ..FetchedKeys::default() });
    // Behind a slow transfer every answer is late, and later messages still need the current list.
    if let Ok(FetchedKeys { devices: Some(list), .. }) = timeout(LATE_FETCH_TIMEOUT, request).await
        && let Err(error) =
            context.profile.write(move |database| store_device_list(database, &list)).await
    {
        tracing::warn!(%error, "cannot store a device list");
    }
}

/// After this time and one round trip, a message is encrypted with the stored keys.
const OPTIONAL_FETCH_TIMEOUT: Duration = Duration::from_millis(1500);
const LATE_FETCH_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_BATCH_REQUESTS: usize = 1024;
const MAX_CONCURRENT_FETCHES: usize = 65_536;
/// How often the profile is checked for the work of other processes.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Keeps polling to a small share of the time when many rows wait.
const POLL_DELAY_PER_ROW: Duration = Duration::from_micros(100);
