//! P2: the results of all submits of one key agree.

use std::collections::BTreeMap;

use vireo_protocol::{
    AccountId, ApiError, Envelope, ErrorCode, FlowId, MessageKey, MessageStatus, Route, Submit,
    Timestamp,
};

use super::{CheckResult, ensure};
use crate::node::Node;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct IdempotencyChecker {
    /// The saved envelopes, each with the sender's incarnation.
    saved: BTreeMap<(AccountId, MessageKey), (Envelope, u64)>,
    /// Keys up to this timestamp have been past their deadline by some relay's trusted clock.
    overdue_through: Timestamp,
}

impl IdempotencyChecker {
    pub fn observe_clock(&mut self, node: &Node) {
        if node.runtime.is_clock_trusted {
            self.overdue_through =
                self.overdue_through.max(node.runtime.now - node.config.delivery_window);
        }
    }

    pub fn observe_result(
        &mut self,
        submit: &Submit,
        result: &Result<MessageStatus, ApiError>,
    ) -> CheckResult {
        let (sender, key) = (submit.envelope.message.flow.sender, submit.envelope.message.key);
        let Some((original, _)) = self.saved.get(&(sender, key)) else {
            if result.is_ok() {
                let is_saved = |after| {
                    self.saved.contains_key(&(sender, after)) || self.may_be_collected(after)
                };
                ensure!(
                    submit.after.is_none_or(is_saved),
                    Order,
                    "{key} was saved before {:?}",
                    submit.after
                );
                self.saved.insert((sender, key), (submit.envelope.clone(), submit.incarnation));
            }
            return Ok(());
        };
        let is_same_content = *original == submit.envelope;
        let is_correct = match result.as_ref().map_err(|error| error.code) {
            Ok(_) => is_same_content,
            Err(ErrorCode::KeyConflict) => !is_same_content,
            Err(ErrorCode::KeyTooOld) => self.may_be_collected(key),
            Err(
                ErrorCode::Moved
                | ErrorCode::Moving
                | ErrorCode::Unavailable
                | ErrorCode::StaleIncarnation,
            ) => true,
            Err(_) => false,
        };
        ensure!(
            is_correct,
            Idempotency,
            "a retry of {key} (same content: {is_same_content}) gave {result:?}"
        );
        Ok(())
    }

    pub fn check_saved(&self, recipient: AccountId, envelope: &Envelope) -> CheckResult {
        let (flow, key) = (envelope.message.flow, envelope.message.key);
        let is_saved =
            self.saved.get(&(flow.sender, key)).is_some_and(|(saved, _)| saved == envelope);
        ensure!(
            is_saved && flow.recipient == recipient,
            ExactlyOnce,
            "{key} is appended but was not saved for {recipient}"
        );
        Ok(())
    }

    pub fn may_be_collected(&self, key: MessageKey) -> bool {
        key.timestamp() <= self.overdue_through
    }

    /// Lists the messages that the incarnation of `route` has saved.
    pub fn list_saved_messages(&self, route: Route) -> Vec<(FlowId, MessageKey)> {
        let saved =
            self.saved.range((route.account, MessageKey::MIN)..(route.account, MessageKey::MAX));
        let current = saved.filter(|(_, (_, incarnation))| *incarnation == route.incarnation);
        current.map(|(_, (envelope, _))| (envelope.message.flow, envelope.message.key)).collect()
    }
}
