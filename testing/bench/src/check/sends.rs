//! Invariants on the sender's side: each message's outcome and its resubmissions.

use vireo_protocol::{ErrorCode, MessageStatus};

use super::{Invariant, Run, Violations};
use crate::records::{Resubmission, SendRecord};
use crate::schedule::Message;
use crate::time::{MILLISECOND, Time, to_seconds};

/// A message key holds its time in whole milliseconds, from which the deadline is computed.
const KEY_RESOLUTION: Time = MILLISECOND;

pub fn check_sends(run: &Run<'_>, violations: &mut Violations) {
    let workload = &run.schedule.workload;
    let min_lifetime =
        workload.get_delivery_window() - workload.get_clock_tolerance() - KEY_RESOLUTION;
    let create_check = |index: usize| {
        let (message, send) = (&run.schedule.outgoing[index], &run.records.sends[index]);
        // A preload message is sent before its nominal time.
        SendCheck {
            run,
            message,
            send,
            window_end: message.time.min(send.called_at) + min_lifetime,
        }
    };
    for index in 0..run.records.sends.len() {
        let check = create_check(index);
        check.check_completion(violations);
        check.check_outcome(violations);
    }
    for resubmission in &run.records.resubmissions {
        create_check(resubmission.send_index).check_resubmission(resubmission, violations);
    }
    for (account, status) in &run.records.preloaded_key_statuses {
        if *status != Ok(MessageStatus::Delivered) {
            violations.add_violation(
                Invariant::Idempotency,
                format_args!("a preloaded key of account {account} has status {status:?}"),
            );
        }
    }
}

struct SendCheck<'a> {
    run: &'a Run<'a>,
    message: &'a Message,
    send: &'a SendRecord,
    /// The earliest time at which the message may expire and its key may be forgotten.
    window_end: Time,
}

impl SendCheck<'_> {
    fn check_completion(&self, violations: &mut Violations) {
        if let Some(code) = self.send.refusal {
            violations.add_violation(
                Invariant::Completion,
                format_args!("{self} was refused with {code:?}"),
            );
            // After the window, this refusal also answers the retry of a message that was saved.
            let is_definite =
                code != ErrorCode::KeyTooOld || self.send.answered_at < self.window_end;
            if self.send.is_received && is_definite {
                violations.add_violation(
                    Invariant::Integrity,
                    format_args!("{self} was refused with {code:?}, but is in the timeline"),
                );
            }
        } else if self.send.summary.saved_at > self.run.records.drain_end
            && !self.run.environment.is_destroyed(self.message.sender)
        {
            violations.add_violation(
                Invariant::Completion,
                format_args!("{self} was not saved by the end of the drain"),
            );
        }
    }

    fn check_outcome(&self, violations: &mut Violations) {
        let SendRecord { summary, is_received, status, expiry_observed_at, .. } = *self.send;
        if summary.is_expired
            && expiry_observed_at.min(self.run.records.audit_end) < self.window_end
        {
            violations.add_violation(
                Invariant::NoEarlyExpiry,
                format_args!("{self} was reported as expired within the delivery window"),
            );
        }
        let is_audited = |account| !self.run.environment.is_destroyed(account);
        let problem = if is_received && summary.is_expired {
            "is in the timeline and was reported as expired"
        } else if summary.saved_at > self.run.records.drain_end
            || !is_audited(self.message.sender)
            || !is_audited(self.message.recipient)
        {
            return;
        } else if !is_received && !summary.is_expired {
            if matches!(status, Some(Ok(status)) if !status.is_resolved()) {
                return violations.add_violation(
                    Invariant::Resolution,
                    format_args!("{self} has status {status:?}"),
                );
            }
            let is_unread = |account| self.run.records.unaudited_accounts.contains(&account);
            // The status `delivered` rules out an expiry report in the sender's unread timeline.
            if is_unread(self.message.recipient)
                || (is_unread(self.message.sender) && status != Some(Ok(MessageStatus::Delivered)))
            {
                return violations.add_violation(
                    Invariant::Readability,
                    format_args!("{self} has an outcome that the audit could not read"),
                );
            }
            "was saved, but is neither in the timeline nor reported as expired"
        } else if !self.is_status_consistent() {
            "has a status that contradicts the timelines"
        } else {
            return;
        };
        violations.add_violation(
            Invariant::ExactlyOnce,
            format_args!("{self} {problem}; status {status:?}"),
        );
    }

    fn is_status_consistent(&self) -> bool {
        match self.send.status {
            None => true,
            Some(Ok(status)) => self.is_possible_status(status),
            Some(Err(code)) => {
                code == ErrorCode::KeyTooOld && self.run.records.audit_end >= self.window_end
            }
        }
    }

    fn is_possible_status(&self, status: MessageStatus) -> bool {
        match status {
            // The acknowledgement of a delivered message may still be on its way.
            MessageStatus::Pending | MessageStatus::Overdue => true,
            MessageStatus::Delivered => !self.send.summary.is_expired,
            MessageStatus::Expired(_) => !self.send.is_received,
            MessageStatus::Unknown => false,
        }
    }

    fn check_resubmission(&self, resubmission: &Resubmission, violations: &mut Violations) {
        let Resubmission { is_conflicting, result, answered_at, .. } = *resubmission;
        let is_valid = match result {
            Ok(status) => !is_conflicting && self.is_possible_status(status),
            Err(ErrorCode::KeyConflict) => is_conflicting,
            Err(ErrorCode::KeyTooOld) => answered_at >= self.window_end,
            Err(_) => false,
        };
        let time_s = to_seconds(answered_at);
        if !is_valid {
            let content = if is_conflicting { "different" } else { "the same" };
            violations.add_violation(
                Invariant::Idempotency,
                format_args!("{self}, resubmitted with {content} content, returned {result:?} at {time_s:.3} s"),
            );
        } else if matches!(result, Ok(MessageStatus::Expired(_))) && answered_at < self.window_end {
            violations.add_violation(
                Invariant::NoEarlyExpiry,
                format_args!("{self} was resubmitted and returned {result:?} at {time_s:.3} s"),
            );
        }
    }
}

impl std::fmt::Display for SendCheck<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Message { id, time, sender, recipient, .. } = *self.message;
        let [source, destination] =
            [sender, recipient].map(|account| self.run.environment.get_home(account, time));
        write!(
            formatter,
            "message {id} (at {:.3} s, account {sender} on relay {source} to account {recipient} on relay {destination})",
            to_seconds(time)
        )
    }
}
