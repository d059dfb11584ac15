//! Pipelined submits that keep their order across retries (go-back-N). No I/O.

mod admission;
mod responses;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use vireo_protocol::{
    AccountId, FederationId, Message, MessageKey, SecretKey, Submit, SubmitMany, Timestamp,
};
use vireo_reliability::PendingRequests;

use self::admission::{HeldItem, count_bytes};
use super::copy_barriers::{CopyBarriers, Dependency};
use super::fair_queue::{Class, FairQueue};
use super::upload_window::{MAX_WINDOW_BYTES, Transmission, UploadWindow};
use super::{Submission, SubmitCallback};
use crate::Error;
use crate::platform::time::Instant;

/// Who signs new submissions, and under which incarnation and clock.
pub(super) struct Signer<'a> {
    pub federation: FederationId,
    pub account: AccountId,
    pub device_key: &'a SecretKey,
    pub incarnation: u64,
    pub now: Timestamp,
}

/// One request.
#[allow(clippy::large_enum_variant, reason = "it is passed on at once")]
pub(super) enum Upload {
    One(Submit),
    /// The request lacks the `after` of its submits.
    Many(Box<SubmitMany>, Vec<Submit>),
}

struct WindowEntry {
    submit: Submit,
    callback: SubmitCallback,
    /// None for a copy, which has not passed the fair queue.
    class: Option<Class>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct SubmitQueue {
    /// Never transmitted.
    waiting: FairQueue<(Submission, SubmitCallback)>,
    barriers: CopyBarriers<HeldItem>,
    /// Signed and without a final result, by sequence number.
    window: BTreeMap<u64, WindowEntry>,
    /// By the sequence number of its first copy, each request whose copies are all in `window`. Once one
    /// has a final result, the others are repeated alone, so that a refused copy is never saved later.
    copy_requests: BTreeMap<u64, Box<SubmitMany>>,
    /// The entries of `window` that are copies. Only their size is limited.
    copy_count: usize,
    /// Whether the home has protocol version 4.
    accepts_copies: bool,
    window_bytes: usize,
    /// The part of `window_bytes` that `upload` limits.
    backlog_bytes: usize,
    upload: UploadWindow,
    /// Set by [`Self::expect_submission`].
    is_submission_expected: bool,
    backlog_paused_until: Option<Instant>,
    next_sequence: u64,
    first_unsent_sequence: u64,
    /// The sequence numbers of each unanswered request id, and its part of `whole_copy_bytes`.
    unanswered: PendingRequests<(Range<u64>, Transmission, usize)>,
    /// The size of the unanswered copies that were sent alone. `window_bytes` has their body once.
    whole_copy_bytes: usize,
    /// For each recipient, the highest key transmitted in this pass that is not known to be saved.
    unconfirmed_keys: HashMap<AccountId, MessageKey>,
    last_assigned_key: MessageKey,
    /// Set by a retryable refusal: nothing is transmitted until the window is repeated.
    retry_at: Option<Instant>,
    failure_count: u32,
    /// Set by an `overloaded` refusal: the maximum number of unanswered submits. Each final result
    /// raises it by one (slow start), so that a retry does not repeat the whole window.
    unanswered_limit: Option<usize>,
    /// When the oldest unanswered request became the oldest.
    waiting_since: Option<Instant>,
    /// When each submit of the window first got `data_damaged` on this connection.
    damaged_since: HashMap<u64, Instant>,
}

impl SubmitQueue {
    pub fn new(last_assigned_key: MessageKey) -> Self {
        Self { last_assigned_key, ..Self::default() }
    }

    pub fn start_connection(&mut self, round_trip: Duration, accepts_copies: bool) {
        (self.upload, self.accepts_copies) = (UploadWindow::new(round_trip), accepts_copies);
        self.damaged_since.clear();
    }

    /// Passes each request that is due to `transmit`, which returns its request id.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        signer: &Signer<'_>,
        mut transmit: impl FnMut(Upload) -> u64,
    ) {
        self.backlog_paused_until.take_if(|time| *time <= now);
        if let Some(retry_at) = self.retry_at {
            if now < retry_at || !self.unanswered.is_empty() {
                return;
            }
            self.restart_transmission();
        }
        self.fill_window(signer);
        while self.admit_copies(signer) {
            self.fill_window(signer);
        }
        while let Some((&sequence, _)) = self.window.range(self.first_unsent_sequence..).next() {
            self.first_unsent_sequence = sequence;
            let request = self.copy_requests.get(&sequence).filter(|_| self.accepts_copies);
            let sequences =
                sequence..sequence + request.map_or(1, |request| request.copies.len() as u64);
            let must_wait = |sequence| matches!(self.find_dependency(sequence), Dependency::Answer);
            if self.unanswered_limit.is_some_and(|limit| self.unanswered.len() >= limit)
                || sequences.clone().any(must_wait)
                || self.whole_copy_bytes >= MAX_WINDOW_BYTES
            {
                return;
            }
            let entry = &self.window[&sequence];
            let copy_bytes = match request.is_none() && entry.class.is_none() {
                true => count_bytes(&entry.submit.envelope.message.ciphertext),
                false => 0,
            };
            self.whole_copy_bytes += copy_bytes;
            let upload = match request.cloned() {
                Some(request) => {
                    let submits = sequences.clone().map(|sequence| self.start_submit(sequence));
                    Upload::Many(request, submits.collect())
                }
                None => Upload::One(self.start_submit(sequence)),
            };
            let transmission = self.upload.start_transmission(now, self.unanswered.is_empty());
            self.first_unsent_sequence = sequences.end;
            self.unanswered.insert_with_id(transmit(upload), (sequences, transmission, copy_bytes));
            self.waiting_since.get_or_insert(now);
        }
        self.first_unsent_sequence = self.next_sequence;
    }

    fn find_dependency(&self, sequence: u64) -> Dependency {
        let Message { flow, key, .. } = self.window[&sequence].submit.envelope.message;
        let highest_key = self.unconfirmed_keys.get(&flow.recipient).copied();
        self.barriers.find_dependency(sequence, flow, key, highest_key.filter(|&other| other < key))
    }

    /// Returns the submit with `sequence`, which waits for no answer, and records its transmission.
    fn start_submit(&mut self, sequence: u64) -> Submit {
        let Dependency::After(after) = self.find_dependency(sequence) else {
            unreachable!("the caller has checked, and an earlier copy only raises the previous key")
        };
        let submit = Submit { after, ..self.window[&sequence].submit.clone() };
        let Message { flow, key, .. } = submit.envelope.message;
        let highest_key = self.unconfirmed_keys.entry(flow.recipient).or_insert(key);
        *highest_key = key.max(*highest_key);
        submit
    }

    /// Returns whether [`Self::poll_transmit`] may have work.
    pub fn has_unsent(&self) -> bool {
        self.waiting.item_count() + self.barriers.held_count() > 0
            || self.backlog_paused_until.is_some()
            || self.retry_at.is_some()
            || self.first_unsent_sequence < self.next_sequence
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.item_count() + self.barriers.held_count() == 0 && self.window.is_empty()
    }

    pub fn is_unanswered(&self, request_id: u64) -> bool {
        self.unanswered.get(request_id).is_some()
    }

    /// Returns the number of submits in an unanswered request.
    pub fn count_submits(&self, request_id: u64) -> usize {
        self.unanswered.get(request_id).map_or(0, |(sequences, ..)| sequences.clone().count())
    }

    /// Marks the whole window as unsent, as after a lost connection.
    pub fn restart_transmission(&mut self) {
        self.first_unsent_sequence = 0;
        (self.unanswered, self.whole_copy_bytes) = Default::default();
        self.unconfirmed_keys.clear();
        self.retry_at = None;
        self.waiting_since = None;
    }

    pub fn fail_all(&mut self, error: &Error) {
        let mut failed = std::mem::replace(
            self,
            Self { accepts_copies: self.accepts_copies, ..Self::new(self.last_assigned_key) },
        );
        failed.window.into_values().for_each(|entry| (entry.callback)(Err(error.clone())));
        while let Some(((_, callback), _)) = failed.waiting.pop_item(true) {
            callback(Err(error.clone()));
        }
        failed.barriers.into_held_items().for_each(|item| item.fail(error));
    }

    /// Returns when the window is next repeated, or the backlog's pause ends.
    pub fn get_resume_time(&self) -> Option<Instant> {
        self.retry_at.filter(|_| self.unanswered.is_empty()).or(self.backlog_paused_until)
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.waiting_since
    }
}
