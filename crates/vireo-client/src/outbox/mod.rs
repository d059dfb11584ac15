//! The task that moves outbox rows from the profile to the home.
//!
//! Each process submits every sealed row in key order, also those of other processes. A submit is
//! idempotent, so the order holds with no lock between processes.

mod future_keys;
mod key_fetch;
mod transaction;

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use vireo_protocol::{AccountId, ErrorCode, MessageKey, MessageStatus};

use self::key_fetch::{FetchedKeys, KeyFetch, fetch_keys};
use self::transaction::{Input, KeyState, Output, compute_cost, run_transaction};
use crate::client::Context;
use crate::profile::outbox::{RowId, SubmitResult};
use crate::session::{Submission, SubmitCallback};
use crate::{Draft, Error, Result, Saved};

pub(crate) struct EnqueueRequest {
    pub drafts: Vec<Draft>,
    /// One for each draft.
    pub waiters: Vec<Waiter>,
    pub committed: oneshot::Sender<Result<()>>,
}

type Waiter = oneshot::Sender<Result<Saved>>;

enum Completion {
    Submit {
        id: RowId,
        cost: usize,
        result: Result<Saved>,
    },
    Fetch(AccountId, FetchedKeys),
    /// The first attempt of a required fetch, which continues.
    FailedAttempt(AccountId),
}

struct Outbox {
    context: Arc<Context>,
    waiters: HashMap<RowId, Vec<Waiter>>,
    keys: Arc<Mutex<KeyState>>,
    fetches: JoinSet<()>,
    /// The recipients of the running fetches, except required ones with a failed attempt.
    expected_fetches: HashSet<AccountId>,
    /// Bounded by `MAX_SUBMITTED_BYTES` and `MAX_CONCURRENT_FETCHES`.
    completions: mpsc::UnboundedSender<Completion>,
    /// Answers that the profile does not have yet.
    results: Vec<(RowId, SubmitResult)>,
    submitted_through: MessageKey,
    submitted_cost: usize,
    /// Whether the last transaction used its whole budget.
    has_backlog: bool,
    poll_at: Instant,
}

pub(crate) async fn run_outbox(
    context: Arc<Context>,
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
        completions: completion_sender,
        results: Vec::new(),
        submitted_through: MessageKey::MIN,
        submitted_cost: 0,
        has_backlog: false,
        poll_at: Instant::now() + POLL_INTERVAL,
    };
    let mut login_status = Ok(false);
    loop {
        outbox.context.is_outbox_idle.send_replace(outbox.is_idle());
        let mut requests = Vec::new();
        tokio::select! {
            count = receiver.recv_many(&mut requests, MAX_BATCH_REQUESTS) => if count == 0 {
                return;
            },
            Some(completion) = completions.recv() => {
                let has_keys = matches!(completion, Completion::Fetch(..));
                outbox.handle_completion(completion);
                // A result shares the fsync of the next transaction.
                if !has_keys && !outbox.has_backlog {
                    continue;
                }
            }
            Ok(_) = state.wait_for(|state| state.get_login_status() != login_status) => {}
            () = sleep_until(outbox.poll_at) => {}
        }
        while let Ok(completion) = completions.try_recv() {
            outbox.handle_completion(completion);
        }
        login_status = state.borrow().get_login_status();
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
        self.submitted_cost == 0 && !self.has_backlog && self.expected_fetches.is_empty()
    }

    fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Submit { id, cost, result } => {
                self.submitted_cost -= cost;
                match &result {
                    Ok(saved) => self.results.push((id, Ok(*saved))),
                    Err(Error::Refused(error)) => {
                        tracing::warn!(%error, "the home refused a message");
                        self.results.push((id, Err(error.clone())));
                    }
                    // Not the home's answer: the row stays sealed and is submitted again.
                    Err(_) => self.submitted_through = MessageKey::MIN,
                }
                // If the result is lost in a crash, the next submit returns it again.
                self.notify_waiters(id, &result);
            }
            Completion::FailedAttempt(account) => {
                self.expected_fetches.remove(&account);
            }
            Completion::Fetch(account, fetched) => {
                self.expected_fetches.remove(&account);
                let mut keys = self.keys.lock();
                keys.fetching.remove(&account);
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
        let input = Input {
            results: self.results.clone(),
            drafts: requests.iter_mut().flat_map(|request| request.drafts.drain(..)).collect(),
            polled_rows,
            sender: self.context.get_sender(),
            submitted_through: self.submitted_through,
            budget: MAX_SUBMITTED_BYTES.saturating_sub(self.submitted_cost).min(MAX_BATCH_BYTES),
        };
        let keys = self.keys.clone();
        let profile = &self.context.profile;
        let result =
            profile.write(move |database| run_transaction(database, input, &mut keys.lock())).await;
        let mut waiters = Vec::new();
        for request in requests {
            let _ = request.committed.send(result.as_ref().map(drop).map_err(Error::clone));
            waiters.extend(request.waiters);
        }
        self.apply_output(result?, waiters);
        Ok(())
    }

    fn apply_output(&mut self, output: Output, waiters: Vec<Waiter>) {
        self.results.clear();
        if self.submitted_cost == 0 {
            // Every submitted row is finished, and the next key may be lower than a refused one.
            self.submitted_through = MessageKey::MIN;
        }
        self.has_backlog = output.is_budget_exhausted;
        for (row_id, waiter) in output.row_ids.into_iter().zip(waiters) {
            match row_id {
                Ok(id) => self.waiters.entry(id).or_default().push(waiter),
                Err(error) => drop(waiter.send(Err(error.into()))),
            }
        }
        for (id, result) in output.finished {
            self.notify_waiters(id, &result.map_err(Error::from));
        }
        let mut batch = Vec::new();
        for (id, envelope, incarnation) in output.sealed {
            let cost = compute_cost(&envelope.message.ciphertext);
            self.submitted_cost += cost;
            let key = envelope.message.key;
            self.submitted_through = key;
            let completions = self.completions.clone();
            let callback: SubmitCallback = Box::new(move |result| {
                let result = match result {
                    // An earlier attempt may have been saved by the home that was lost.
                    Err(error) if error.is_refusal(ErrorCode::StaleIncarnation) => {
                        Ok(Saved { key, status: MessageStatus::Unknown })
                    }
                    result => result,
                };
                let _ = completions.send(Completion::Submit { id, cost, result });
            });
            batch.push((Submission::Signed { envelope, incarnation }, callback));
        }
        if !batch.is_empty() {
            self.context.session.submit_batch(batch);
        }
        output.fetches.into_iter().for_each(|fetch| self.start_fetch(fetch));
    }

    /// A fetch over the limit is requested again by a later transaction.
    fn start_fetch(&mut self, fetch: KeyFetch) {
        while self.fetches.try_join_next().is_some() {}
        if self.fetches.len() < MAX_CONCURRENT_FETCHES {
            let (account, is_optional) = (fetch.query.account, fetch.is_optional);
            self.keys.lock().fetching.insert(account);
            self.expected_fetches.insert(account);
            let (context, completions) = (self.context.clone(), self.completions.clone());
            self.fetches.spawn(async move {
                let report_failure = || {
                    if !is_optional {
                        let _ = completions.send(Completion::FailedAttempt(account));
                    }
                };
                let keys = fetch_keys(&context, fetch, report_failure).await;
                let _ = completions.send(Completion::Fetch(account, keys));
            });
        }
    }

    fn notify_waiters(&mut self, id: RowId, result: &Result<Saved>) {
        for waiter in self.waiters.remove(&id).into_iter().flatten() {
            let _ = waiter.send(result.clone());
        }
    }
}

const MAX_BATCH_REQUESTS: usize = 1024;
const MAX_SUBMITTED_BYTES: usize = 8 * 1024 * 1024;
const MAX_BATCH_BYTES: usize = MAX_SUBMITTED_BYTES / 4;
const MAX_CONCURRENT_FETCHES: usize = 4096;
/// How often the profile is checked for the work of other processes.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Keeps polling to a small share of the time when many rows wait.
const POLL_DELAY_PER_ROW: Duration = Duration::from_micros(100);
