//! Finishes each answered submit, or schedules the repetition of the window.

use std::time::Duration;

use vireo_protocol::limits::MAX_CLOCK_SKEW;
use vireo_protocol::{ErrorCode, Message, MessageStatus, Timestamp};

use super::{SubmitQueue, WindowEntry};
use crate::Result;
use crate::draft::Saved;
use crate::platform::time::Instant;
use crate::session::SessionOptions;
use crate::session::fair_queue::Class;
use crate::session::upload_window::Transmission;

impl SubmitQueue {
    /// `results` has one item for each of the request's submits.
    pub fn handle_response(
        &mut self,
        request_id: u64,
        results: impl IntoIterator<Item = Result<MessageStatus>>,
        now: Instant,
        relay_time: Timestamp,
        options: &SessionOptions,
    ) {
        let Some((sequences, transmission, copy_bytes)) = self.unanswered.remove(request_id) else {
            return;
        };
        self.whole_copy_bytes -= copy_bytes;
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
}

const MAX_BACKLOG_PAUSE: Duration = Duration::from_secs(5);
/// A relay that repairs itself restarts long before this. Damage that stays must end in a result,
/// because each retry delays the other submits.
pub(super) const DAMAGE_RETRY_PERIOD: Duration = Duration::from_mins(5);
