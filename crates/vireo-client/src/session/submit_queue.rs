//! Pipelined submits that keep their order across retries (go-back-N). No I/O.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tokio::time::Instant;
use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{
    AccountId, Blob, Envelope, ErrorCode, FederationId, FlowId, Message, MessageKey, MessageStatus,
    SecretKey, Submit, Timestamp,
};
use vireo_reliability::PendingRequests;

use super::SessionOptions;
use super::copy_barriers::{CopyBarriers, Dependency};
use super::fair_queue::{Class, FairQueue};
use super::upload_window::{MAX_WINDOW_BYTES, Transmission, UploadWindow};
use crate::draft::Saved;
use crate::{Error, Result};

/// A message for [`DeviceSession::submit_batch`](super::DeviceSession::submit_batch).
#[derive(Clone, Debug)]
pub enum Submission {
    /// The session signs the message just before its first transmission.
    Unsigned {
        /// The receiving account.
        recipient: AccountId,
        /// The payload.
        ciphertext: Blob,
        /// The key of an earlier attempt; `None` assigns the device's next key.
        key: Option<MessageKey>,
    },
    /// An envelope that the caller has stored. A [sent copy](Message::is_sent_copy) is saved before each
    /// later submission with a higher key, unless the home refuses it.
    Signed {
        /// The message.
        envelope: Envelope,
        /// The sending account's incarnation when the envelope was signed.
        incarnation: u64,
    },
}

/// Gets the final result of a submission, on the session's task: it must not block.
pub type SubmitCallback = Box<dyn FnOnce(Result<Saved>) + Send>;

/// Who signs new submissions, and under which incarnation and clock.
pub(super) struct Signer<'a> {
    pub federation: FederationId,
    pub account: AccountId,
    pub device_key: &'a SecretKey,
    pub incarnation: u64,
    pub now: Timestamp,
}

#[derive(Default)]
pub(super) struct SubmitQueue {
    /// Never transmitted.
    waiting: FairQueue<(Submission, SubmitCallback)>,
    barriers: CopyBarriers<(Submission, SubmitCallback)>,
    /// Signed and without a final result, by sequence number.
    window: BTreeMap<u64, (Submit, SubmitCallback, Class)>,
    window_bytes: usize,
    /// The part of `window_bytes` that `upload` limits.
    backlog_bytes: usize,
    upload: UploadWindow,
    /// Set by [`Self::expect_submission`].
    is_submission_expected: bool,
    backlog_paused_until: Option<Instant>,
    next_sequence: u64,
    first_unsent_sequence: u64,
    /// The sequence number of each unanswered request id.
    unanswered: PendingRequests<(u64, Transmission)>,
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

    pub fn start_connection(&mut self, round_trip: Duration) {
        self.upload = UploadWindow::new(round_trip);
        self.damaged_since.clear();
    }

    /// Notes a key query, which a short message will probably follow. If single messages fill the
    /// window, the backlog then pauses, so that each round trip does not wait for another of them.
    pub fn expect_submission(&mut self) {
        self.is_submission_expected |= self.backlog_bytes >= self.upload.limit_bytes();
    }

    pub fn push_submission(&mut self, submission: Submission, callback: SubmitCallback) {
        if self.waiting.item_count() + self.barriers.held_count() >= MAX_WAITING_SUBMISSIONS {
            return callback(Err(Error::InvalidArgument(format!(
                "the session already holds {MAX_WAITING_SUBMISSIONS} unsent submissions"
            ))));
        }
        self.barriers.hold_item(submission.is_sent_copy(), (submission, callback));
        self.release_submissions();
    }

    fn release_submissions(&mut self) {
        while let Some((submission, callback)) = self.barriers.release_item() {
            let (recipient, byte_count) =
                (submission.recipient(), count_bytes(submission.ciphertext()));
            self.waiting.push_item(recipient, byte_count, (submission, callback));
        }
    }

    /// Passes each submit that is due to `transmit`, which returns its request id.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        signer: &Signer<'_>,
        mut transmit: impl FnMut(Submit) -> u64,
    ) {
        self.backlog_paused_until.take_if(|time| *time <= now);
        if let Some(retry_at) = self.retry_at {
            if now < retry_at || !self.unanswered.is_empty() {
                return;
            }
            self.restart_transmission();
        }
        self.fill_window(signer);
        for (&sequence, (submit, ..)) in self.window.range(self.first_unsent_sequence..) {
            if self.unanswered_limit.is_some_and(|limit| self.unanswered.len() >= limit) {
                self.first_unsent_sequence = sequence;
                return;
            }
            let Message { flow, key, .. } = submit.envelope.message;
            let highest_key = self.unconfirmed_keys.get(&flow.recipient).copied();
            let previous_key = highest_key.filter(|&previous| previous < key);
            let Dependency::After(after) =
                self.barriers.find_dependency(sequence, flow, key, previous_key)
            else {
                self.first_unsent_sequence = sequence;
                return;
            };
            self.unconfirmed_keys
                .insert(flow.recipient, highest_key.map_or(key, |highest| highest.max(key)));
            let transmission = self.upload.start_transmission(now, self.unanswered.is_empty());
            let request_id = transmit(Submit { after, ..submit.clone() });
            self.unanswered.insert_with_id(request_id, (sequence, transmission));
            self.waiting_since.get_or_insert(now);
        }
        self.first_unsent_sequence = self.next_sequence;
    }

    /// Returns whether [`Self::poll_transmit`] may have work.
    pub fn has_unsent(&self) -> bool {
        self.waiting.item_count() > 0
            || self.backlog_paused_until.is_some()
            || self.retry_at.is_some()
            || self.first_unsent_sequence < self.next_sequence
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.item_count() == 0 && self.window.is_empty()
    }

    pub fn is_unanswered(&self, request_id: u64) -> bool {
        self.unanswered.get(request_id).is_some()
    }

    pub fn handle_response(
        &mut self,
        request_id: u64,
        result: Result<MessageStatus>,
        now: Instant,
        relay_time: Timestamp,
        options: &SessionOptions,
    ) {
        let Some((sequence, transmission)) = self.unanswered.remove(request_id) else { return };
        match self.unanswered.iter().next() {
            None => self.waiting_since = None,
            Some((oldest_id, _)) if request_id < oldest_id => self.waiting_since = Some(now),
            Some(_) => {}
        }
        // Retrying a key that leads this session's clock too would delay every other message.
        let has_future_key = || {
            let submit = self.window.get(&sequence).map(|(submit, ..)| submit);
            submit.is_some_and(|submit| {
                submit.envelope.message.key.timestamp() > relay_time + MAX_CLOCK_SKEW
            })
        };
        let mut may_be_repaired =
            || now < *self.damaged_since.entry(sequence).or_insert(now) + DAMAGE_RETRY_PERIOD;
        if let Err(error) = &result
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
            return;
        }
        let Some((submit, callback, class)) = self.window.remove(&sequence) else { return };
        self.damaged_since.remove(&sequence);
        self.barriers.finish_copy(sequence);
        let Message { flow, key, ciphertext } = submit.envelope.message;
        let byte_count = count_bytes(&ciphertext);
        self.window_bytes -= byte_count;
        self.waiting.finish_item(flow.recipient, byte_count);
        self.upload.record_response(transmission, byte_count, now);
        if class == Class::Backlog {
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
        self.unanswered_limit = self.unanswered_limit.map(|limit| limit.saturating_add(1));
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
        let mut failed = std::mem::replace(self, Self::new(self.last_assigned_key));
        let callbacks = failed.window.into_values().map(|(_, callback, _)| callback);
        let waiting = std::iter::from_fn(|| failed.waiting.pop_item(true));
        let waiting = waiting.map(|(item, _)| item).chain(failed.barriers.into_held_items());
        for callback in callbacks.chain(waiting.map(|(_, callback)| callback)) {
            callback(Err(error.clone()));
        }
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
        if self.window.len() > MAX_WINDOW_MESSAGES / 2 || self.window_bytes > MAX_WINDOW_BYTES / 2 {
            return;
        }
        let backlog_limit = self.upload.limit_bytes();
        let is_backlog_due = self.backlog_bytes <= self.upload.get_refill_bytes()
            && self.backlog_paused_until.is_none();
        let mut messages = Vec::new();
        let mut entries = Vec::new();
        while self.window.len() + messages.len() < MAX_WINDOW_MESSAGES
            && self.window_bytes < MAX_WINDOW_BYTES
            && let Some(((submission, callback), class)) =
                self.waiting.pop_item(is_backlog_due && self.backlog_bytes < backlog_limit)
        {
            let byte_count = count_bytes(submission.ciphertext());
            self.window_bytes += byte_count;
            if class == Class::Backlog {
                self.backlog_bytes += byte_count;
            }
            match submission {
                Submission::Signed { envelope, incarnation } => {
                    if envelope.message.is_sent_copy() {
                        self.barriers.start_copy(self.next_sequence, envelope.message.key);
                        self.release_submissions();
                    }
                    let submit = Submit::new(envelope, None, incarnation);
                    self.window.insert(self.next_sequence, (submit, callback, class));
                }
                Submission::Unsigned { recipient, ciphertext, key } => {
                    let key = key.unwrap_or_else(|| self.assign_key(signer.now));
                    let device = signer.device_key.to_id();
                    let flow = FlowId { sender: signer.account, device, recipient };
                    messages.push(Message { flow, key, ciphertext });
                    entries.push((self.next_sequence, callback, class));
                }
            }
            self.next_sequence += 1;
        }
        let envelopes = Envelope::sign_batch(&messages, signer.federation, signer.device_key);
        for (envelope, (sequence, callback, class)) in envelopes.into_iter().zip(entries) {
            let submit = Submit::new(envelope, None, signer.incarnation);
            self.window.insert(sequence, (submit, callback, class));
        }
    }

    fn assign_key(&mut self, now: Timestamp) -> MessageKey {
        self.last_assigned_key = MessageKey::generate_after(self.last_assigned_key, now);
        self.last_assigned_key
    }
}

impl Submission {
    fn recipient(&self) -> AccountId {
        match self {
            Self::Unsigned { recipient, .. } => *recipient,
            Self::Signed { envelope, .. } => envelope.message.flow.recipient,
        }
    }

    fn is_sent_copy(&self) -> bool {
        matches!(self, Self::Signed { envelope, .. } if envelope.message.is_sent_copy())
    }

    pub(super) fn ciphertext(&self) -> &Blob {
        match self {
            Self::Unsigned { ciphertext, .. } => ciphertext,
            Self::Signed { envelope, .. } => &envelope.message.ciphertext,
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
    use vireo_protocol::{ApiError, Signature};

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
        (0..300).for_each(check_seed);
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
                queue.poll_transmit(now, &signer, |submit| {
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
                    queue.handle_response(request_id, result, now, signer.now, &options);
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
                queue.handle_response(request_id, result.clone(), now, signer.now, &options);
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
                queue.start_connection(Duration::ZERO);
            }
            queue.poll_transmit(now, &signer, |_| attempt_index);
            queue.handle_response(attempt_index, Err(error.clone()), now, signer.now, &options);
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
        queue.start_connection(round_trip);
        (0..20_000_000 / length).for_each(|_| push_message(&mut queue, AccountId([4; 32]), length));
        let (mut now, mut link_free_at, mut text_queued_at) = (started_at, started_at, None);
        let (mut busy_time, mut max_wait, mut request_id) = (Duration::ZERO, Duration::ZERO, 0);
        let mut responses = std::collections::VecDeque::new();
        loop {
            queue.poll_transmit(now, &signer, |submit| {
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
            queue.handle_response(id, Ok(MessageStatus::Pending), now, signer.now, &options);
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
        let (result_sender, results) = std::sync::mpsc::channel();
        let mut indexes = 0..MESSAGE_COUNT;
        let mut responses = Vec::new();
        for _ in 0..100_000 {
            match random.random_range(0..200) {
                0 => {
                    responses.clear();
                    queue.restart_transmission();
                }
                1..30 => {
                    for index in indexes.by_ref().take(1) {
                        let (recipient, ciphertext) =
                            (AccountId([index % 2; 32]), vec![index].into());
                        let sender = result_sender.clone();
                        let callback = move |result: Result<Saved>| {
                            sender.send((index, result.is_ok())).unwrap()
                        };
                        queue.push_submission(
                            Submission::Unsigned { recipient, ciphertext, key: None },
                            Box::new(callback),
                        );
                    }
                }
                30..100 if !responses.is_empty() => {
                    let (id, result) = responses.remove(random.random_range(0..responses.len()));
                    queue.handle_response(id, result, now, signer.now, &options);
                }
                _ => now += Duration::from_millis(100),
            }
            queue.poll_transmit(now, &signer, |submit| {
                let id = responses.last().map_or(0, |(id, _)| id + 1);
                responses.push((id, home.handle_submit(&submit, random.random_ratio(1, 20))));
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
