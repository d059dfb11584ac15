//! Pipelined submits that keep their order across retries (go-back-N). No I/O.

use std::collections::{BTreeMap, HashMap, VecDeque};

use tokio::time::Instant;
use vireo_protocol::{
    AccountId, Blob, Envelope, ErrorCode, FederationId, FlowId, Message, MessageKey, MessageStatus,
    SecretKey, Submit, Timestamp,
};

use super::SessionOptions;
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
    /// An envelope that the caller has stored.
    Signed {
        /// The message.
        envelope: Envelope,
        /// The sending account's incarnation when the envelope was signed.
        incarnation: u64,
    },
}

/// The home has saved a message durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Saved {
    /// The message's key.
    pub key: MessageKey,
    /// The message's status at the time of the response.
    pub status: MessageStatus,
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
    waiting: VecDeque<(Submission, SubmitCallback)>,
    /// Signed and without a final result, by sequence number.
    window: BTreeMap<u64, (Submit, SubmitCallback)>,
    window_bytes: usize,
    next_sequence: u64,
    first_unsent_sequence: u64,
    /// The sequence number of each unanswered request id.
    unanswered: BTreeMap<u64, u64>,
    /// For each recipient, the highest key transmitted in this pass that is not known to be saved.
    unconfirmed_keys: HashMap<AccountId, MessageKey>,
    last_assigned_key: MessageKey,
    /// Set by a retryable refusal: nothing is transmitted until the window is repeated.
    retry_at: Option<Instant>,
    failure_count: u32,
    /// When the oldest unanswered request became the oldest.
    waiting_since: Option<Instant>,
}

impl SubmitQueue {
    pub fn new(last_assigned_key: MessageKey) -> Self {
        Self { last_assigned_key, ..Self::default() }
    }

    pub fn push_submission(&mut self, submission: Submission, callback: SubmitCallback) {
        if self.waiting.len() >= MAX_WAITING_SUBMISSIONS {
            return callback(Err(Error::InvalidArgument(format!(
                "the session already holds {MAX_WAITING_SUBMISSIONS} unsent submissions"
            ))));
        }
        self.waiting.push_back((submission, callback));
    }

    /// Passes each submit that is due to `transmit`, which returns its request id.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        signer: &Signer<'_>,
        mut transmit: impl FnMut(Submit) -> u64,
    ) {
        if let Some(retry_at) = self.retry_at {
            if now < retry_at || !self.unanswered.is_empty() {
                return;
            }
            self.restart_transmission();
        }
        self.fill_window(signer);
        for (&sequence, (submit, _)) in self.window.range(self.first_unsent_sequence..) {
            let Message { flow, key, .. } = submit.envelope.message;
            let highest_key = self.unconfirmed_keys.entry(flow.recipient).or_insert(key);
            let after = Some(*highest_key).filter(|&previous| previous < key);
            *highest_key = key.max(*highest_key);
            self.unanswered.insert(transmit(Submit { after, ..submit.clone() }), sequence);
            self.waiting_since.get_or_insert(now);
        }
        self.first_unsent_sequence = self.next_sequence;
    }

    /// Returns whether [`Self::poll_transmit`] may have work.
    pub fn has_unsent(&self) -> bool {
        !self.waiting.is_empty()
            || self.retry_at.is_some()
            || self.first_unsent_sequence < self.next_sequence
    }

    pub fn is_unanswered(&self, request_id: u64) -> bool {
        self.unanswered.contains_key(&request_id)
    }

    pub fn handle_response(
        &mut self,
        request_id: u64,
        result: Result<MessageStatus>,
        now: Instant,
        options: &SessionOptions,
    ) {
        let Some(sequence) = self.unanswered.remove(&request_id) else { return };
        match self.unanswered.first_key_value() {
            None => self.waiting_since = None,
            Some((&oldest_id, _)) if request_id < oldest_id => self.waiting_since = Some(now),
            Some(_) => {}
        }
        if let Err(error) = &result
            && error.is_retryable()
        {
            if self.retry_at.is_none() {
                self.retry_at = Some(now + options.compute_retry_delay(self.failure_count, error));
                // `after_not_saved` as the first refusal follows a final one and is no congestion.
                self.failure_count += u32::from(!error.is_refusal(ErrorCode::AfterNotSaved));
            }
            return;
        }
        let Some((submit, callback)) = self.window.remove(&sequence) else { return };
        self.window_bytes -= submit.envelope.message.ciphertext.len();
        let Message { flow, key, .. } = submit.envelope.message;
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
        self.unanswered.clear();
        self.unconfirmed_keys.clear();
        self.retry_at = None;
        self.waiting_since = None;
    }

    pub fn fail_all(&mut self, error: &Error) {
        let failed = std::mem::replace(self, Self::new(self.last_assigned_key));
        let callbacks = failed.window.into_values().map(|(_, callback)| callback);
        for callback in callbacks.chain(failed.waiting.into_iter().map(|(_, callback)| callback)) {
            callback(Err(error.clone()));
        }
    }

    /// Returns when the window is next repeated.
    pub fn retry_at(&self) -> Option<Instant> {
        self.retry_at.filter(|_| self.unanswered.is_empty())
    }

    pub fn waiting_since(&self) -> Option<Instant> {
        self.waiting_since
    }

    /// Waits until half of the window is free, so that one signature covers many messages.
    fn fill_window(&mut self, signer: &Signer<'_>) {
        if self.window.len() > MAX_WINDOW_MESSAGES / 2 || self.window_bytes > MAX_WINDOW_BYTES / 2 {
            return;
        }
        let mut messages = Vec::new();
        let mut entries = Vec::new();
        while self.window.len() + messages.len() < MAX_WINDOW_MESSAGES
            && self.window_bytes < MAX_WINDOW_BYTES
            && let Some((submission, callback)) = self.waiting.pop_front()
        {
            match submission {
                Submission::Signed { envelope, incarnation } => {
                    self.window_bytes += envelope.message.ciphertext.len();
                    let submit = Submit { envelope, after: None, incarnation };
                    self.window.insert(self.next_sequence, (submit, callback));
                }
                Submission::Unsigned { recipient, ciphertext, key } => {
                    self.window_bytes += ciphertext.len();
                    let key = key.unwrap_or_else(|| self.assign_key(signer.now));
                    let device = signer.device_key.to_id();
                    let flow = FlowId { sender: signer.account, device, recipient };
                    messages.push(Message { flow, key, ciphertext });
                    entries.push((self.next_sequence, callback));
                }
            }
            self.next_sequence += 1;
        }
        let envelopes = Envelope::sign_batch(&messages, signer.federation, signer.device_key);
        for (envelope, (sequence, callback)) in envelopes.into_iter().zip(entries) {
            let submit = Submit { envelope, after: None, incarnation: signer.incarnation };
            self.window.insert(sequence, (submit, callback));
        }
    }

    fn assign_key(&mut self, now: Timestamp) -> MessageKey {
        self.last_assigned_key = MessageKey::generate_after(self.last_assigned_key, now);
        self.last_assigned_key
    }
}

impl Submission {
    pub(super) fn ciphertext(&self) -> &Blob {
        match self {
            Self::Unsigned { ciphertext, .. } => ciphertext,
            Self::Signed { envelope, .. } => &envelope.message.ciphertext,
        }
    }
}

const MAX_WINDOW_MESSAGES: usize = 1024;
const MAX_WINDOW_BYTES: usize = 4 * 1024 * 1024;
const MAX_WAITING_SUBMISSIONS: usize = 1 << 22;
