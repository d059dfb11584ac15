//! Holds new submissions, and signs them into the window as it gets room.

use vireo_protocol::{Blob, Envelope, FlowId, Message, MessageKey, Submit, SubmitMany, Timestamp};

use super::{Signer, SubmitQueue, WindowEntry};
use crate::Error;
use crate::session::fair_queue::Class;
use crate::session::upload_window::MAX_WINDOW_BYTES;
use crate::session::{CopySubmission, Submission, SubmitCallback};

#[allow(clippy::large_enum_variant, reason = "most are single messages")]
pub(super) enum HeldItem {
    One(Submission, SubmitCallback),
    Many(CopySubmission, Vec<SubmitCallback>),
}

impl SubmitQueue {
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

    /// Waits until half of the window is free, so that one signature covers many messages.
    pub(super) fn fill_window(&mut self, signer: &Signer<'_>) {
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
    pub(super) fn admit_copies(&mut self, signer: &Signer<'_>) -> bool {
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
    pub(super) fn fail(self, error: &Error) {
        match self {
            Self::One(_, callback) => callback(Err(error.clone())),
            Self::Many(_, callbacks) => {
                callbacks.into_iter().for_each(|callback| callback(Err(error.clone())))
            }
        }
    }
}

pub(super) fn count_bytes(ciphertext: &Blob) -> usize {
    ciphertext.len() + ENVELOPE_BYTES
}

/// The approximate size of a submit without its ciphertext.
const ENVELOPE_BYTES: usize = 256;
const MAX_WINDOW_MESSAGES: usize = 1024;
const MAX_WAITING_SUBMISSIONS: usize = 1 << 22;
