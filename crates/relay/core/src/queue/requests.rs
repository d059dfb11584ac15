//! The requests of devices: in order within an account, and round robin among accounts.
//!
//! A refused device backs off and restarts with one submit, so refusals during every short stall
//! would lock the busiest devices out. They are therefore a last resort. See `journal/overload-tail.md`.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::time::Duration;

use vireo_protocol::attachment::AttachmentRequest;
use vireo_protocol::{AccountId, AccountRequest, DeviceId, MessageKey, encode};

use super::admission::{Admission, QueueState};
use super::{Batch, Refusal, shrink_drained_queue};
use crate::Input;
use crate::unordered_map::UnorderedMap;

pub(super) struct RequestQueue<C> {
    /// All requests, for as long as they are so few and recent that the next batch takes them.
    arrivals: Vec<QueuedRequest<C>>,
    accounts: UnorderedMap<AccountId, AccountQueue<C>>,
    /// Each account, under the class of its first request, with the time at which it joined.
    turns: [VecDeque<(AccountId, Duration)>; 2],
    request_count: usize,
    byte_count: usize,
    last_push_at: Duration,
    admission: Admission,
}

struct AccountQueue<C> {
    requests: VecDeque<QueuedRequest<C>>,
    byte_count: usize,
}

struct QueuedRequest<C> {
    input: Input,
    completion: C,
    class: Class,
    byte_count: usize,
    queued_at: Duration,
}

impl<C> QueuedRequest<C> {
    fn account(&self) -> AccountId {
        self.input.account().expect("a request names its account")
    }
}

/// Submits have their own turns, so that devices can log in, read and acknowledge under overload.
#[derive(Clone, Copy, PartialEq)]
enum Class {
    Other,
    Submit,
}

impl<C> Default for RequestQueue<C> {
    fn default() -> Self {
        Self {
            arrivals: Vec::new(),
            accounts: UnorderedMap::default(),
            turns: Default::default(),
            request_count: 0,
            byte_count: 0,
            last_push_at: Duration::ZERO,
            admission: Admission::default(),
        }
    }
}

impl<C> RequestQueue<C> {
    pub fn count_requests(&self) -> usize {
        self.request_count
    }

    pub fn push_request(
        &mut self,
        input: Input,
        completion: C,
        now: Duration,
    ) -> Result<(), Refusal<C>> {
        self.last_push_at = now;
        let submit = get_first_message(&input);
        let class = if submit.is_some() { Class::Submit } else { Class::Other };
        let byte_count = get_request_bytes(&input);
        let request = QueuedRequest { input, completion, class, byte_count, queued_at: now };
        let is_short = self.accounts.is_empty()
            && self.request_count < MAX_BATCH_REQUESTS
            && self.byte_count < MAX_TURN_BYTES
            && self.arrivals.first().is_none_or(|first| now <= first.queued_at + MAX_SUBMIT_DELAY);
        let mut state = QueueState::default();
        if !is_short {
            std::mem::take(&mut self.arrivals)
                .into_iter()
                .for_each(|item| self.add_to_account(item));
            state = self.get_state(&request);
        }
        let result = match submit {
            Some((device, key)) => self.admission.admit_submit(device, key, state, now),
            _ if state.is_full || state.is_account_full => Err(Duration::ZERO),
            _ => Ok(()),
        };
        match result {
            Err(retry_delay) => {
                return Err(Refusal { completion: request.completion, retry_delay });
            }
            Ok(()) if is_short => self.arrivals.push(request),
            Ok(()) => self.add_to_account(request),
        }
        self.byte_count += byte_count;
        self.request_count += 1;
        Ok(())
    }

    /// The queue is full if `request` would exceed a size, or is a submit behind one that is late.
    fn get_state(&self, request: &QueuedRequest<C>) -> QueueState {
        let (max_bytes, max_delay) = match request.class {
            Class::Submit => (MAX_SUBMIT_BYTES, MAX_SUBMIT_DELAY),
            Class::Other => (MAX_REQUEST_BYTES, Duration::MAX),
        };
        let get_delay = |time: Duration| request.queued_at.saturating_sub(time);
        let first_turn = self.turns[request.class as usize].front();
        let delay = first_turn.map_or(Duration::ZERO, |&(_, time)| get_delay(time));
        let byte_load = self.byte_count as f64 / TARGET_SUBMIT_BYTES as f64;
        QueueState {
            load: delay.div_duration_f64(TARGET_SUBMIT_DELAY).max(byte_load),
            is_full: self.byte_count >= max_bytes || delay > max_delay,
            is_account_full: self.accounts.get(&request.account()).is_some_and(|queue| {
                queue.byte_count >= max_bytes / ACCOUNT_SHARE_DIVISOR
                    || get_delay(queue.requests[0].queued_at) > max_delay
            }),
        }
    }

    fn add_to_account(&mut self, request: QueuedRequest<C>) {
        let account = request.account();
        let queue = self.accounts.entry(account).or_insert_with(|| {
            self.turns[request.class as usize].push_back((account, request.queued_at));
            AccountQueue { requests: VecDeque::with_capacity(1), byte_count: 0 }
        });
        queue.byte_count += request.byte_count;
        queue.requests.push_back(request);
    }

    /// Adds the requests of the next batch to `batch`.
    pub fn take_requests(&mut self, batch: &mut Batch<C>) {
        if self.accounts.is_empty() {
            batch
                .extend(self.arrivals.drain(..).map(|request| (request.input, request.completion)));
            (self.request_count, self.byte_count) = (0, 0);
            return;
        }
        for class in [Class::Other, Class::Submit] {
            let mut taken_count = 0;
            while taken_count < MAX_BATCH_REQUESTS
                && let Some((account, _)) = self.turns[class as usize].pop_front()
            {
                taken_count += self.serve_account(account, batch);
            }
            shrink_drained_queue(&mut self.turns[class as usize]);
        }
        self.accounts.shrink_if_sparse();
    }

    /// A turn of the class `Other` ends at the first submit. Returns the number of requests, in which
    /// each copy counts as one.
    fn serve_account(&mut self, account: AccountId, batch: &mut Batch<C>) -> usize {
        let Entry::Occupied(mut entry) = self.accounts.entry(account) else {
            unreachable!("an account with a turn has requests")
        };
        let queue = entry.get_mut();
        let (is_submit_turn, mut byte_count) = (queue.requests[0].class == Class::Submit, 0);
        let mut taken_count = 0;
        while byte_count < MAX_TURN_BYTES
            && let Some(request) = queue
                .requests
                .pop_front_if(|request| is_submit_turn || request.class == Class::Other)
        {
            byte_count += request.byte_count;
            self.request_count -= 1;
            taken_count += match &request.input {
                Input::Request { request: AccountRequest::SubmitMany(submit), .. } => {
                    submit.copies.len()
                }
                _ => 1,
            };
            batch.extend([(request.input, request.completion)]);
        }
        queue.byte_count -= byte_count;
        self.byte_count -= byte_count;
        match queue.requests.front() {
            Some(next) => self.turns[next.class as usize].push_back((account, self.last_push_at)),
            None => drop(entry.remove()),
        }
        taken_count
    }
}

/// Returns the device and the first key of a submit.
fn get_first_message(input: &Input) -> Option<(DeviceId, MessageKey)> {
    let Input::Request { device, request, .. } = input else { return None };
    match request {
        AccountRequest::Submit(submit) => Some((*device, submit.envelope.message.key)),
        AccountRequest::SubmitMany(submit) => Some((*device, submit.first_key)),
        _ => None,
    }
}

/// Copies count with their expanded size, which is what they cost.
fn get_request_bytes(input: &Input) -> usize {
    let payload_bytes = match input {
        Input::Request { request: AccountRequest::Submit(submit), .. } => {
            submit.envelope.byte_count()
        }
        Input::Request { request: AccountRequest::SubmitMany(submit), .. } => {
            submit.count_expanded_bytes()
        }
        Input::Request { request: AccountRequest::Acknowledge(_), .. } => 0,
        Input::Request {
            request: AccountRequest::Attachment(AttachmentRequest::PutChunk { ciphertext, .. }),
            ..
        } => ciphertext.len(),
        Input::Request { request, .. } => encode(request).len(),
        Input::Place { placement, settings, .. } => encode(&(placement, settings)).len(),
        Input::MoveOrRecover { request, .. } => encode(request).len(),
        Input::GetKeys { query, .. } => encode(query).len(),
        _ => 0,
    };
    size_of::<Input>() + payload_bytes
}

/// For each class. The last turn may exceed it.
pub(super) const MAX_BATCH_REQUESTS: usize = 192;
/// About 200 typical submits, so only a device that sends far more than others falls behind them.
const MAX_TURN_BYTES: usize = 256 << 10;
pub(super) const MAX_REQUEST_BYTES: usize = 32 << 20;
const MAX_SUBMIT_BYTES: usize = 24 << 20;
/// The length of the queue once it has been full. A refused device doubles its submits in this time.
const TARGET_SUBMIT_DELAY: Duration = Duration::from_millis(600);
const TARGET_SUBMIT_BYTES: usize = MAX_SUBMIT_BYTES * 2 / 3;
const ACCOUNT_SHARE_DIVISOR: usize = 4;
/// Well below the 10 s after which the library repeats a request.
const MAX_SUBMIT_DELAY: Duration = Duration::from_secs(2);
