//! P1: every report of a message's outcome agrees with the recipient's timeline.

use std::collections::BTreeMap;

use vireo_protocol::{Event, ExpiryReason, FlowId, MessageKey, MessageStatus, Submit};

use super::{CheckResult, ensure};
use crate::directory::Registers;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct OutcomeChecker(BTreeMap<(MessageKey, FlowId), Observations>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Observations {
    /// The incarnation of the sender that submitted the message.
    sender_incarnation: u64,
    is_appended: bool,
    final_status: Option<MessageStatus>,
    /// Whether the sender's timeline has an entry for the failure.
    is_reported: bool,
}

impl OutcomeChecker {
    pub fn observe_event(&mut self, event: &Event, registers: &Registers) -> CheckResult {
        let (flow, key, status) = match *event {
            Event::Message(ref envelope) => {
                return self.observe_append(envelope.message.flow, envelope.message.key);
            }
            Event::Expired { flow, key, reason } => (flow, key, MessageStatus::Expired(reason)),
            Event::Unknown { flow, key } => (flow, key, MessageStatus::Unknown),
            Event::Reset => return Ok(()),
        };
        let was_reported =
            std::mem::replace(&mut self.0.entry((key, flow)).or_default().is_reported, true);
        ensure!(!was_reported, ExactlyOnce, "the failure of {key} was reported twice");
        self.observe_status(flow, key, status, registers)
    }

    pub fn observe_submit(&mut self, submit: &Submit) {
        let message = &submit.envelope.message;
        let observations = self.0.entry((message.key, message.flow)).or_default();
        observations.sender_incarnation = submit.incarnation;
    }

    pub fn observe_status(
        &mut self,
        flow: FlowId,
        key: MessageKey,
        status: MessageStatus,
        registers: &Registers,
    ) -> CheckResult {
        // A recovered sender cannot tell whether an earlier incarnation has delivered a key up to its last one.
        let sender_incarnation = self.get_observations(flow, key).sender_incarnation;
        let is_overtaken = status == MessageStatus::Unknown
            && self.0.range((key, flow)..).any(|(&(_, other_flow), other)| {
                other_flow == flow
                    && other.is_appended
                    && other.sender_incarnation < sender_incarnation
            });
        let observations = self.0.entry((key, flow)).or_default();
        let previous = observations.final_status;
        ensure!(
            previous.is_none_or(|previous| previous == status),
            ExactlyOnce,
            "{key} was {previous:?}, now {status:?}"
        );
        let incarnation = registers.get_route(flow.recipient).map(|route| route.incarnation);
        let is_true = match status {
            MessageStatus::Pending | MessageStatus::Overdue => return Ok(()),
            MessageStatus::Delivered => observations.is_appended,
            MessageStatus::Expired(ExpiryReason::AccountNotFound) => incarnation.is_none(),
            MessageStatus::Expired(_) => !observations.is_appended,
            MessageStatus::Unknown => incarnation > Some(1) || is_overtaken,
        };
        ensure!(
            is_true,
            ExactlyOnce,
            "{key} is reported {status:?} with {observations:?}, incarnation {incarnation:?}"
        );
        observations.final_status = Some(status);
        Ok(())
    }

    pub fn check_reported(&self, flow: FlowId, key: MessageKey) -> CheckResult {
        let Observations { final_status, is_reported, .. } = self.get_observations(flow, key);
        let has_failed = final_status.is_some_and(|status| status != MessageStatus::Delivered);
        ensure!(
            has_failed == is_reported,
            ExactlyOnce,
            "{key} is {final_status:?} without an entry for the sender"
        );
        Ok(())
    }

    pub fn is_resolved(&self, flow: FlowId, key: MessageKey) -> bool {
        self.get_final_status(flow, key).is_some()
    }

    pub fn get_final_status(&self, flow: FlowId, key: MessageKey) -> Option<MessageStatus> {
        self.get_observations(flow, key).final_status
    }

    fn observe_append(&mut self, flow: FlowId, key: MessageKey) -> CheckResult {
        let observations = self.0.entry((key, flow)).or_default();
        let may_be_appended =
            matches!(observations.final_status, None | Some(MessageStatus::Unknown));
        ensure!(
            may_be_appended && !observations.is_appended,
            ExactlyOnce,
            "{key} is appended after {observations:?}"
        );
        observations.is_appended = true;
        Ok(())
    }

    fn get_observations(&self, flow: FlowId, key: MessageKey) -> Observations {
        self.0.get(&(key, flow)).copied().unwrap_or_default()
    }
}
