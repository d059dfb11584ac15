//! The requests of devices: in order within an account, and round robin among accounts.
//!
//! A refused device backs off and restarts with one submit, so refusals during every short stall
//! would lock the busiest devices out. They are therefore a last resort. See `journal/overload-tail.md`.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use vireo_protocol::{AccountId, AccountRequest, encode};

use super::{MAX_IDLE_CAPACITY, shrink_drained_queue};
use crate::Input;

pub(super) struct RequestQueue<C> {
    accounts: HashMap<AccountId, AccountQueue<C>>,
    /// Each account, under the class of its first request, with the time at which it joined.
    turns: [VecDeque<(AccountId, Duration)>; 2],
    request_count: usize,
    byte_count: usize,
    last_push_at: Duration,
}

struct AccountQueue<C> {
    requests: VecDeque<QueuedRequest<C>>,
    byte_count: usize,
}

struct QueuedRequest<C> {
    input: Box<Input>,
    completion: C,
    class: Class,
    byte_count: usize,
    queued_at: Duration,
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
            accounts: HashMap::new(),
            turns: Default::default(),
            request_count: 0,
            byte_count: 0,
            last_push_at: Duration::ZERO,
        }
    }
}

impl<C> RequestQueue<C> {
    pub fn count_requests(&self) -> usize {
        self.request_count
    }

    pub fn push_request(
        &mut self,
        input: Box<Input>,
        completion: C,
        now: Duration,
    ) -> Result<(), C> {
        self.last_push_at = now;
        let (class, max_bytes) = match *input {
            Input::Request { request: AccountRequest::Submit(_), .. } => {
                (Class::Submit, MAX_SUBMIT_BYTES)
            }
            _ => (Class::Other, MAX_REQUEST_BYTES),
        };
        let is_late = |time: Duration| class == Class::Submit && now > time + MAX_SUBMIT_DELAY;
        let turns = &mut self.turns[class as usize];
        if self.byte_count >= max_bytes || turns.front().is_some_and(|&(_, time)| is_late(time)) {
            return Err(completion);
        }
        let account = input.account().expect("a request names its account");
        let queue = self.accounts.entry(account).or_insert_with(|| {
            turns.push_back((account, now));
            AccountQueue { requests: VecDeque::with_capacity(2), byte_count: 0 }
        });
        if queue.byte_count >= max_bytes / ACCOUNT_SHARE_DIVISOR
            || queue.requests.front().is_some_and(|first| is_late(first.queued_at))
        {
            return Err(completion);
        }
        let byte_count = get_request_bytes(&input);
        queue.requests.push_back(QueuedRequest {
            input,
            completion,
            class,
            byte_count,
            queued_at: now,
        });
        queue.byte_count += byte_count;
        self.byte_count += byte_count;
        self.request_count += 1;
        Ok(())
    }

    /// Passes the requests of the next batch to `take`.
    pub fn take_requests(&mut self, mut take: impl FnMut(Box<Input>, C)) {
        for class in [Class::Other, Class::Submit] {
            let min_remaining_count = self.request_count.saturating_sub(MAX_BATCH_REQUESTS);
            while self.request_count > min_remaining_count
                && let Some((account, _)) = self.turns[class as usize].pop_front()
            {
                self.serve_account(account, &mut take);
            }
            shrink_drained_queue(&mut self.turns[class as usize]);
        }
        if self.request_count == 0 {
            self.accounts.shrink_to(MAX_IDLE_CAPACITY);
        }
    }

    /// A turn of the class `Other` ends at the first submit.
    fn serve_account(&mut self, account: AccountId, take: &mut impl FnMut(Box<Input>, C)) {
        let Entry::Occupied(mut entry) = self.accounts.entry(account) else {
            unreachable!("an account with a turn has requests")
        };
        let queue = entry.get_mut();
        let (is_submit_turn, mut byte_count) = (queue.requests[0].class == Class::Submit, 0);
        while byte_count < MAX_TURN_BYTES
            && let Some(request) = queue
                .requests
                .pop_front_if(|request| is_submit_turn || request.class == Class::Other)
        {
            byte_count += request.byte_count;
            self.request_count -= 1;
            take(request.input, request.completion);
        }
        queue.byte_count -= byte_count;
        self.byte_count -= byte_count;
        match queue.requests.front() {
            Some(next) => self.turns[next.class as usize].push_back((account, self.last_push_at)),
            None => drop(entry.remove()),
        }
    }
}

fn get_request_bytes(input: &Input) -> usize {
    let payload_bytes = match input {
        Input::Request { request: AccountRequest::Submit(submit), .. } => {
            submit.envelope.byte_count()
        }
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
const ACCOUNT_SHARE_DIVISOR: usize = 4;
/// Well below the 10 s after which the library repeats a request.
const MAX_SUBMIT_DELAY: Duration = Duration::from_secs(2);
