//! Pipelined submits that keep their order across retries (go-back-N). No I/O.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{
    AccountId, Blob, Envelope, ErrorCode, FederationId, FlowId, Message, MessageKey, MessageStatus,
    SecretKey, Submit, SubmitMany, Timestamp,
};
use vireo_reliability::PendingRequests;

use super::copy_barriers::{CopyBarriers, Dependency};
use super::fair_queue::{Class, FairQueue};
use super::upload_window::{MAX_WINDOW_BYTES, Transmission, UploadWindow};
use super::{CopySubmission, SessionOptions, Submission, SubmitCallback};
use crate::draft::Saved;
use crate::{Error, Result};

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

#[allow(clippy::large_enum_variant, reason = "most are single messages")]
enum HeldItem {
    One(Submission, SubmitCallback),
    Many(CopySubmission, Vec<SubmitCallback>),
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
    /// The sequence numbers of each unanswered request id.
    unanswered: PendingRequests<(Range<u64>, Transmission)>,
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

    /// Notes a key query, which a short message will probably follow. If single messages fill the
    /// window, the backlog then pauses, so that each round trip does not wait for another of them.
    pub fn expect_submission(&mut self) {
        self.is_submission_expected |= self.backlog_bytes >= self.upload.limit_bytes();
    }

    pub fn push_submission(&mut self, submission: Submission, callback: SubmitCallback) {
        self.push_item(submission.is_sent_copy(), HeldItem::One(submission, callback));
    }

    /// `callbacks` has one item for each copy.
    pub fn push_copies(&mut self, submission: CopySubmission, callbacks: Vec<SubmitCallback>) {
        self.push_item(false, HeldItem::Many(submission, callbacks));
    }

    fn push_item(&mut self, is_sent_copy: bool, item: HeldItem) {
        if self.waiting.item_count() + self.barriers.held_count() >= MAX_WAITING_SUBMISSIONS {
            return item.fail(&Error::InvalidArgument(format!(
                "the session already holds {MAX_WAITING_SUBMISSIONS} unsent submissions"
            )));
        }
        self.barriers.hold_item(is_sent_copy, item);
        self.release_submissions();
    }

    /// Stops at copies, which enter the window directly.
    fn release_submissions(&mut self) {
        while let Some(HeldItem::One(submission, callback)) =
            self.barriers.release_item(|item| matches!(item, HeldItem::One(..)))
        {
            let (recipient, byte_count) =
                (submission.recipient(), count_bytes(submission.ciphertext()));
            self.waiting.push_item(recipient, byte_count, (submission, callback));
        }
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
            {
                return;
            }
            let upload = match request.cloned() {
                Some(request) => {
                    let submits = sequences.clone().map(|sequence| self.start_submit(sequence));
                    Upload::Many(request, submits.collect())
                }
                None => Upload::One(self.start_submit(sequence)),
            };
            let transmission = self.upload.start_transmission(now, self.unanswered.is_empty());
            self.first_unsent_sequence = sequences.end;
            self.unanswered.insert_with_id(transmit(upload), (sequences, transmission));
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
        self.unanswered.get(request_id).map_or(0, |(sequences, _)| sequences.clone().count())
    }

    /// `results` has one item for each of the request's submits.
    pub fn handle_response(
        &mut self,
        request_id: u64,
        results: impl IntoIterator<Item = Result<MessageStatus>>,
        now: Instant,
        relay_time: Timestamp,
        options: &SessionOptions,
    ) {
        let Some((sequences, transmission)) = self.unanswered.remove(request_id) else { return };
        match self.unanswered.iter().next() {
            None => self.waiting_since = None,
            Some((oldest_id, _)) if request_id < oldest_id => self.waiting_since = Some(now),
            Some(_) => {}
        }
        let previous_bytes = self.window_bytes;
        for (sequence, result) in sequences.zip(results) {
            if !self.schedule_retry(sequence, &result, now, relay_time, options) {
                self.finish_submit(sequence, result, transmission, now);
            }
        }
        if self.window_bytes < previous_bytes {
            self.upload.record_response(transmission, previous_bytes - self.window_bytes, now);
            self.unanswered_limit = self.unanswered_limit.map(|limit| limit.saturating_add(1));
        }
    }

    /// Returns false if `result` is final.
    fn schedule_retry(
        &mut self,
        sequence: u64,
        result: &Result<MessageStatus>,
        now: Instant,
        relay_time: Timestamp,
        options: &SessionOptions,
    ) -> bool {
        // Retrying a key that leads this session's clock too would delay every other message.
        let has_future_key = || {
            let submit = self.window.get(&sequence).map(|entry| &entry.submit);
            submit.is_some_and(|submit| {
                submit.envelope.message.key.timestamp() > relay_time + MAX_CLOCK_SKEW
            })
        };
        let mut may_be_repaired =
            || now < *self.damaged_since.entry(sequence).or_insert(now) + DAMAGE_RETRY_PERIOD;
        if let Err(error) = result
            && (error.is_retryable()
                || error.is_refusal(ErrorCode::DataDamaged) && may_be_repaired())
            && !(error.is_refusal(ErrorCode::KeyInFuture) && has_future_key())
        {
            if error.is_refusal(ErrorCode::Overloaded) {
                self.unanswered_limit = Some(1);
            }
            if self.retry_at.is_none() {
                self.retry_at = Some(now + options.compute_retry_delay(self.failure_count, error));
                // `after_not_saved` as the first refusal follows a final one and is no congestion.
                self.failure_count += u32::from(!error.is_refusal(ErrorCode::AfterNotSaved));
            }
            return true;
        }
        false
    }

    fn finish_submit(
        &mut self,
        sequence: u64,
        result: Result<MessageStatus>,
        transmission: Transmission,
        now: Instant,
    ) {
        let Some(entry) = self.window.remove(&sequence) else { return };
        let WindowEntry { submit, callback, class, byte_count } = entry;
        self.damaged_since.remove(&sequence);
        self.barriers.finish_copy(sequence);
        let Message { flow, key, .. } = submit.envelope.message;
        self.window_bytes -= byte_count;
        if class.is_some() {
            self.waiting.finish_item(flow.recipient, byte_count);
        } else {
            self.copy_count -= 1;
            // A home of protocol version 3 answers each copy alone.
            let request = self.copy_requests.range(..=sequence).next_back();
            if let Some((&first_sequence, request)) = request
                && sequence - first_sequence < request.copies.len() as u64
            {
                self.copy_requests.remove(&first_sequence);
            }
        }
        if class == Some(Class::Backlog) {
            self.backlog_bytes -= byte_count;
            if std::mem::take(&mut self.is_submission_expected) && self.backlog_bytes == 0 {
                // The backlog keeps two thirds of the link, however many queries there are.
                self.backlog_paused_until =
                    Some(now + MAX_BACKLOG_PAUSE.min((now - transmission.sent_at) / 2));
            }
        }
        if self.unanswered.is_empty() {
            self.unconfirmed_keys.clear();
        } else if result.is_ok() && self.unconfirmed_keys.get(&flow.recipient) == Some(&key) {
            self.unconfirmed_keys.remove(&flow.recipient);
        }
        self.failure_count = 0;
        callback(result.map(|status| Saved { key, status }));
    }

    /// Marks the whole window as unsent, as after a lost connection.
    pub fn restart_transmission(&mut self) {
        self.first_unsent_sequence = 0;
        self.unanswered = PendingRequests::default();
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

    /// Waits until half of the window is free, so that one signature covers many messages.
    fn fill_window(&mut self, signer: &Signer<'_>) {
        if self.count_single_messages() > MAX_WINDOW_MESSAGES / 2
            || self.window_bytes > MAX_WINDOW_BYTES / 2
        {
            return;
        }
        let backlog_limit = self.upload.limit_bytes();
        let is_backlog_due = self.backlog_bytes <= self.upload.get_refill_bytes()
            && self.backlog_paused_until.is_none();
        let mut messages = Vec::new();
        let mut entries = Vec::new();
        while self.count_single_messages() + messages.len() < MAX_WINDOW_MESSAGES
            && self.window_bytes < MAX_WINDOW_BYTES
            && let Some(((submission, callback), class)) =
                self.waiting.pop_item(is_backlog_due && self.backlog_bytes < backlog_limit)
        {
            let byte_count = count_bytes(submission.ciphertext());
            self.window_bytes += byte_count;
            if class == Class::Backlog {
                self.backlog_bytes += byte_count;
            }
            let create_entry =
                move |submit| WindowEntry { submit, callback, class: Some(class), byte_count };
            match submission {
                Submission::Signed { envelope, incarnation } => {
                    if envelope.message.is_sent_copy() {
                        self.barriers.start_copy(self.next_sequence, envelope.message.key);
                        self.release_submissions();
                    }
                    let submit = Submit::new(envelope, None, incarnation);
                    self.window.insert(self.next_sequence, create_entry(submit));
                }
                Submission::Unsigned { recipient, ciphertext, key } => {
                    let key = key.unwrap_or_else(|| self.assign_key(signer.now));
                    let device = signer.device_key.to_id();
                    let flow = FlowId { sender: signer.account, device, recipient };
                    messages.push(Message { flow, key, ciphertext });
                    entries.push((self.next_sequence, create_entry));
                }
            }
            self.next_sequence += 1;
        }
        let envelopes = Envelope::sign_batch(&messages, signer.federation, signer.device_key);
        for (envelope, (sequence, create_entry)) in envelopes.into_iter().zip(entries) {
            let submit = Submit::new(envelope, None, signer.incarnation);
            self.window.insert(sequence, create_entry(submit));
        }
    }

    /// Moves the first held copies to the window, once each earlier message to one of their
    /// recipients is there. Returns whether it did.
    fn admit_copies(&mut self, signer: &Signer<'_>) -> bool {
        let is_due = |item: &HeldItem| match item {
            HeldItem::One(..) => false,
            HeldItem::Many(submission, _) => {
                self.window_bytes <= MAX_WINDOW_BYTES / 2
                    && !submission
                        .copies()
                        .iter()
                        .any(|copy| self.waiting.may_hold_item(copy.recipient))
            }
        };
        let Some(HeldItem::Many(submission, callbacks)) = self.barriers.release_item(is_due) else {
            return false;
        };
        let request = match submission {
            CopySubmission::Signed(request) => request,
            CopySubmission::Unsigned { body, copies } => {
                let Signer { federation, account, device_key, incarnation, now } = *signer;
                let key =
                    MessageKey::generate_range_after(self.last_assigned_key, now, copies.len());
                self.last_assigned_key = key.add_offset(copies.len() - 1);
                SubmitMany::sign(account, key, body, copies, incarnation, federation, device_key)
                    .into()
            }
        };
        let (first_sequence, mut body_bytes) = (self.next_sequence, request.body.byte_count());
        let entries = request.to_submits().into_iter().zip(callbacks).zip(&request.copies);
        for ((submit, callback), copy) in entries {
            let byte_count = std::mem::take(&mut body_bytes) + count_bytes(&copy.part);
            self.window.insert(
                self.next_sequence,
                WindowEntry { submit, callback, class: None, byte_count },
            );
            self.window_bytes += byte_count;
            self.copy_count += 1;
            self.next_sequence += 1;
        }
        self.copy_requests.insert(first_sequence, request);
        self.release_submissions();
        true
    }

    fn count_single_messages(&self) -> usize {
        self.window.len() - self.copy_count
    }

    fn assign_key(&mut self, now: Timestamp) -> MessageKey {
        self.last_assigned_key = MessageKey::generate_after(self.last_assigned_key, now);
        self.last_assigned_key
    }
}

impl HeldItem {
    fn fail(self, error: &Error) {
        match self {
            Self::One(_, callback) => callback(Err(error.clone())),
            Self::Many(_, callbacks) => {
                callbacks.into_iter().for_each(|callback| callback(Err(error.clone())))
            }
        }
    }
}

fn count_bytes(ciphertext: &Blob) -> usize {
    ciphertext.len() + ENVELOPE_BYTES
}

/// The approximate size of a submit without its ciphertext.
const ENVELOPE_BYTES: usize = 256;
const MAX_BACKLOG_PAUSE: Duration = Duration::from_secs(5);
/// A relay that repairs itself restarts long before this. Damage that stays must end in a result,
/// because each retry delays the other submits.
const DAMAGE_RETRY_PERIOD: Duration = Duration::from_mins(5);
const MAX_WINDOW_MESSAGES: usize = 1024;
const MAX_WAITING_SUBMISSIONS: usize = 1 << 22;

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::prelude::*;
    use vireo_protocol::{ApiError, MessageCopy, SharedBody, Signature};

    use super::*;

    const MESSAGE_COUNT: u8 = 60;

    /// Applies the submit rules, and refuses every seventh message for good.
    #[derive(Default)]
    struct Home {
        keys: HashSet<MessageKey>,
        saved: Vec<u8>,
    }

    impl Home {
        fn handle_submit(&mut self, submit: &Submit, is_overloaded: bool) -> Result<MessageStatus> {
            let Message { key, ciphertext, .. } = &submit.envelope.message;
            let code = match submit.after {
                _ if is_overloaded => ErrorCode::Overloaded,
                _ if ciphertext[0].is_multiple_of(7) => ErrorCode::InvalidRequest,
                Some(after) if !self.keys.contains(key) && !self.keys.contains(&after) => {
                    ErrorCode::AfterNotSaved
                }
                _ => {
                    self.saved.extend(self.keys.insert(*key).then_some(ciphertext[0]));
                    return Ok(MessageStatus::Pending);
                }
            };
            Err(ApiError::new(code, "refused").with_retry_after_ms(150).into())
        }
    }

    #[test]
    fn flows_keep_their_order_through_refusals_reordered_responses_and_lost_connections() {
        (0..600).for_each(check_seed);
    }

    #[test]
    fn copies_take_one_request_behind_their_recipients_backlog_unless_the_home_has_version_3() {
        let device_key = &SecretKey::from_seed([1; 32]);
        let (signer, options) = (create_signer(device_key), SessionOptions::default());
        for (accepts_copies, expected) in [(true, vec![1, 1, 1000]), (false, vec![1; 1002])] {
            let (mut queue, now) = (SubmitQueue::default(), Instant::now());
            queue.start_connection(Duration::ZERO, accepts_copies);
            for _ in 0..2 {
                let (recipient, ciphertext) = (AccountId([7; 32]), vec![0; 99_000].into());
                queue.push_submission(
                    Submission::Unsigned { recipient, ciphertext, key: None },
                    Box::new(drop),
                );
            }
            let create_copy =
                |index| MessageCopy::new(AccountId([index as u8; 32]), Blob::default());
            let (body, copies) = (SharedBody::default(), (0..1000).map(create_copy).collect());
            let callbacks = (0..1000).map(|_| Box::new(drop) as SubmitCallback).collect();
            queue.push_copies(CopySubmission::Unsigned { body, copies }, callbacks);
            let mut submit_counts = Vec::new();
            while !queue.is_empty() {
                let first_id = submit_counts.len();
                queue.poll_transmit(now, &signer, |upload| {
                    submit_counts.push(if let Upload::Many(_, submits) = upload {
                        submits.len()
                    } else {
                        1
                    });
                    submit_counts.len() as u64 - 1
                });
                for (id, &count) in submit_counts.iter().enumerate().skip(first_id) {
                    let results = vec![Ok(MessageStatus::Pending); count];
                    queue.handle_response(id as u64, results, now, signer.now, &options);
                }
            }
            assert_eq!(submit_counts, expected);
            assert_eq!(
                (queue.window_bytes, queue.copy_count, queue.copy_requests.len()),
                (0, 0, 0)
            );
        }
    }

    #[test]
    fn message_is_saved_only_after_its_copy() {
        let device_key = &SecretKey::from_seed([1; 32]);
        let (signer, options) = (create_signer(device_key), SessionOptions::default());
        for seed in 0..300 {
            let (mut random, mut queue) = (StdRng::seed_from_u64(seed), SubmitQueue::default());
            let (mut key, mut copy_key) = (MessageKey::MIN, None);
            let (mut copy_keys, mut saved_keys) = (HashMap::new(), HashSet::new());
            let mut now = Instant::now();
            while copy_keys.len() < 40 || queue.has_unsent() || !queue.window.is_empty() {
                while copy_keys.len() < 40 && random.random_ratio(4, 5) {
                    key = MessageKey::generate_after(key, signer.now);
                    let (mut ciphertext, index) = (
                        vec![0; *[40, 99_000].choose(&mut random).unwrap()],
                        random.random_range(5..9),
                    );
                    let recipient =
                        if index == 5 { signer.account } else { AccountId([index; 32]) };
                    copy_keys.insert(key, copy_key);
                    if index == 5 {
                        ciphertext[..33].copy_from_slice(&[&[3], &recipient.0[..]].concat());
                        copy_key = Some(key);
                    }
                    let flow =
                        FlowId { sender: signer.account, device: device_key.to_id(), recipient };
                    let message = Message { flow, key, ciphertext: ciphertext.into() };
                    let envelope =
                        Envelope { message, proof: Vec::new(), signature: Signature([0; 64]) };
                    let callback = Box::new(|result: Result<_>| assert!(result.is_ok()));
                    queue
                        .push_submission(Submission::Signed { envelope, incarnation: 1 }, callback);
                }
                let mut submits = Vec::new();
                queue.poll_transmit(now, &signer, |upload| {
                    let Upload::One(submit) = upload else { unreachable!() };
                    submits.push(submit);
                    submits.len() as u64
                });
                for (request_id, submit) in (1..).zip(submits) {
                    let key = submit.envelope.message.key;
                    let result = if random.random_ratio(1, 6) {
                        Err(ApiError::new(ErrorCode::Unavailable, "refused").into())
                    } else if submit.after.is_some_and(|after| !saved_keys.contains(&after)) {
                        Err(ApiError::new(ErrorCode::AfterNotSaved, "refused").into())
                    } else {
                        let is_copied = copy_keys[&key].is_none_or(|key| saved_keys.contains(&key));
                        assert!(is_copied, "seed {seed}: a message precedes its copy");
                        saved_keys.insert(key);
                        Ok(MessageStatus::Pending)
                    };
                    queue.handle_response(request_id, [result], now, signer.now, &options);
                }
                now += Duration::from_secs(3600);
            }
            assert_eq!(saved_keys.len(), 40, "seed {seed}");
        }
    }

    #[test]
    fn transmission_restarts_with_one_submit_after_an_overload_and_then_doubles() {
        let device_key = &SecretKey::from_seed([1; 32]);
        let (signer, options) = (create_signer(device_key), SessionOptions::default());
        let (mut queue, mut now) = (SubmitQueue::default(), Instant::now());
        for _ in 0..15 {
            let (recipient, ciphertext) = (signer.account, Blob::default());
            let submission = Submission::Unsigned { recipient, ciphertext, key: None };
            queue.push_submission(submission, Box::new(|result| assert!(result.is_ok())));
        }
        let mut result = Err(ApiError::new(ErrorCode::Overloaded, "refused").into());
        for expected_count in [15, 1, 2, 4, 8, 0] {
            let mut request_count = 0;
            queue.poll_transmit(now, &signer, |_| {
                request_count += 1;
                request_count
            });
            assert_eq!(request_count, expected_count);
            for request_id in 1..=request_count {
                queue.handle_response(request_id, [result.clone()], now, signer.now, &options);
            }
            (result, now) = (Ok(MessageStatus::Pending), now + Duration::from_secs(60));
        }
    }

    #[test]
    fn damage_is_final_only_after_the_retry_period_on_one_connection() {
        let device_key = &SecretKey::from_seed([1; 32]);
        let (signer, options) = (create_signer(device_key), SessionOptions::default());
        let (mut queue, mut now) = (SubmitQueue::default(), Instant::now());
        let (result_sender, results) = std::sync::mpsc::channel();
        let (recipient, ciphertext) = (signer.account, Blob::default());
        queue.push_submission(
            Submission::Unsigned { recipient, ciphertext, key: None },
            Box::new(move |result| result_sender.send(result).unwrap()),
        );
        let error = Error::from(ApiError::new(ErrorCode::DataDamaged, "refused"));
        for attempt_index in 0..5 {
            assert!(results.try_recv().is_err(), "got a result before attempt {attempt_index}");
            if attempt_index == 2 {
                queue.start_connection(Duration::ZERO, true);
            }
            queue.poll_transmit(now, &signer, |_| attempt_index);
            queue.handle_response(attempt_index, [Err(error.clone())], now, signer.now, &options);
            now += DAMAGE_RETRY_PERIOD / 2;
        }
        assert_eq!(results.try_recv(), Ok(Err(error)));
    }

    #[test]
    fn backlog_fills_a_link_and_delays_a_text_by_about_one_message() {
        // Bytes a second, round trip, message length, maximum wait of a text, minimum utilization.
        for (rate, round_trip_ms, length, max_wait_ms, min_utilization) in [
            (250e3, 50, 240_000, 1000, 0.9),
            (250e3, 50, 1000, 500, 0.95),
            (250e3, 2000, 240_000, 3500, 0.7),
            (4e3, 50, 20_000, 21_000, 0.95),
            (10e6, 50, 240_000, 400, 0.9),
        ] {
            let (wait, utilization) =
                simulate_link(rate, Duration::from_millis(round_trip_ms), length);
            assert!(
                wait.as_millis() <= max_wait_ms && utilization >= min_utilization,
                "{rate} B/s, {round_trip_ms} ms, {length} B: wait {wait:?}, utilization {utilization}"
            );
        }
    }

    /// Sends 20 MB to one recipient, and texts to another, on a link with an unbounded buffer.
    /// Returns the longest wait of a text for the link, and the link's utilization.
    fn simulate_link(rate: f64, round_trip: Duration, length: usize) -> (Duration, f64) {
        let device_key = &SecretKey::from_seed([1; 32]);
        let (signer, options) = (create_signer(device_key), SessionOptions::default());
        let (mut queue, started_at) = (SubmitQueue::default(), Instant::now());
        let push_message = |queue: &mut SubmitQueue, recipient, length| {
            let submission =
                Submission::Unsigned { recipient, ciphertext: vec![0; length].into(), key: None };
            queue.push_submission(submission, Box::new(drop));
        };
        queue.start_connection(round_trip, true);
        (0..20_000_000 / length).for_each(|_| push_message(&mut queue, AccountId([4; 32]), length));
        let (mut now, mut link_free_at, mut text_queued_at) = (started_at, started_at, None);
        let (mut busy_time, mut max_wait, mut request_id) = (Duration::ZERO, Duration::ZERO, 0);
        let mut responses = std::collections::VecDeque::new();
        loop {
            queue.poll_transmit(now, &signer, |upload| {
                let Upload::One(submit) = upload else { unreachable!() };
                let Message { flow, ciphertext, .. } = submit.envelope.message;
                let is_text = flow.recipient == signer.account;
                link_free_at = link_free_at.max(now);
                if is_text {
                    max_wait = max_wait.max(link_free_at.duration_since(text_queued_at.unwrap()));
                }
                let duration = Duration::from_secs_f64(count_bytes(&ciphertext) as f64 / rate);
                link_free_at += duration;
                busy_time += duration;
                request_id += 1;
                responses.push_back((request_id, link_free_at + round_trip, is_text));
                request_id
            });
            if text_queued_at.is_none() && queue.has_unsent() {
                text_queued_at = Some(now);
                push_message(&mut queue, signer.account, 100);
                continue;
            }
            let Some((id, arrival_time, is_text)) = responses.pop_front() else { break };
            now = arrival_time;
            text_queued_at.take_if(|_| is_text);
            queue.handle_response(id, [Ok(MessageStatus::Pending)], now, signer.now, &options);
        }
        assert!(!queue.has_unsent());
        (max_wait, busy_time.div_duration_f64(now - started_at))
    }

    fn create_signer(device_key: &SecretKey) -> Signer<'_> {
        let (federation, account) = (FederationId([2; 32]), AccountId([3; 32]));
        Signer { federation, account, device_key, incarnation: 1, now: Timestamp(1) }
    }

    fn check_seed(seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let device_key = &SecretKey::from_seed([1; 32]);
        let signer = create_signer(device_key);
        let options = SessionOptions { max_backoff: Duration::ZERO, ..SessionOptions::default() };
        let (mut queue, mut home, mut now) =
            (SubmitQueue::default(), Home::default(), Instant::now());
        queue.start_connection(Duration::ZERO, seed % 3 != 1);
        let (result_sender, results) = std::sync::mpsc::channel();
        let mut indexes = 0..MESSAGE_COUNT;
        let mut responses = Vec::new();
        for _ in 0..100_000 {
            match random.random_range(0..200) {
                0 => {
                    responses.clear();
                    queue.restart_transmission();
                    queue.start_connection(Duration::ZERO, !seed.is_multiple_of(3));
                }
                1..30 => {
                    // From seed 300, some messages are copies.
                    let copy_count = if seed < 300 { 0 } else { random.random_range(0..4) };
                    let create_message = |index: u8| {
                        let sender = result_sender.clone();
                        let callback = move |result: Result<Saved>| {
                            sender.send((index, result.is_ok())).unwrap()
                        };
                        let copy = MessageCopy::new(AccountId([index % 2; 32]), vec![index].into());
                        (copy, Box::new(callback) as SubmitCallback)
                    };
                    let (copies, mut callbacks): (Vec<_>, Vec<_>) =
                        indexes.by_ref().take(copy_count.max(1)).map(create_message).unzip();
                    match copies.first().cloned() {
                        Some(MessageCopy { recipient, part, .. }) if copy_count == 0 => queue
                            .push_submission(
                                Submission::Unsigned { recipient, ciphertext: part, key: None },
                                callbacks.remove(0),
                            ),
                        Some(_) => queue.push_copies(
                            CopySubmission::Unsigned { body: SharedBody::default(), copies },
                            callbacks,
                        ),
                        None => {}
                    }
                }
                30..100 if !responses.is_empty() => {
                    let (id, results): (_, Vec<_>) =
                        responses.remove(random.random_range(0..responses.len()));
                    queue.handle_response(id, results, now, signer.now, &options);
                }
                _ => now += Duration::from_millis(100),
            }
            queue.poll_transmit(now, &signer, |upload| {
                let submits = match upload {
                    Upload::One(submit) => vec![submit],
                    Upload::Many(mut request, submits) => {
                        request.copy_unsigned_fields(&submits);
                        request.to_submits()
                    }
                };
                let id = responses.last().map_or(0, |(id, _)| id + 1);
                let handle_submit = |submit| home.handle_submit(submit, random.random_ratio(1, 20));
                responses.push((id, submits.iter().map(handle_submit).collect()));
                id
            });
            if indexes.is_empty() && !queue.has_unsent() && responses.is_empty() {
                break;
            }
        }
        let mut results: Vec<_> = results.try_iter().collect();
        results.sort();
        let expected: Vec<_> = (0..MESSAGE_COUNT).map(|index| (index, index % 7 != 0)).collect();
        assert_eq!(results, expected, "seed {seed}");
        for flow in 0..2 {
            let expected = (0..MESSAGE_COUNT).filter(|index| index % 2 == flow && index % 7 != 0);
            assert!(
                home.saved.iter().copied().filter(|index| index % 2 == flow).eq(expected),
                "seed {seed}"
            );
        }
    }
}
