//! Former homes that keep sending, and a change feed without lag, so that each must be refused.

use vireo_core::{Input, LookupResult};
use vireo_protocol::{FlowId, FlowOperation, FlowRequest, MessageKey, PeerMessage, Route, Verdict};

use super::Simulation;
use super::faults::FaultKind;
use crate::checker::{CheckResult, ensure};
use crate::fixtures::*;

impl Simulation {
    pub(super) fn report_route_change(&mut self, index: usize, route: Route) {
        if self.profile.fault_kinds.contains(&FaultKind::FormerHomes) && route.rank() > 1.into() {
            self.relays[index].node.shared.confirm_rank(route);
        }
    }

    /// The feed starts before the state of any node that answers a lookup, so it reports what a
    /// stale result lacks.
    pub(super) fn report_stale_lookup(&mut self, index: usize, input: &Input) {
        if let Input::LookedUp { result: LookupResult::Found(found), .. } = input
            && let Some(current) = self.registers.get_route(found.account)
            && current != found.route
        {
            self.report_route_change(index, current);
        }
    }

    /// Sends each account of relay `index` a delivery under every superseded route.
    ///
    /// The flows have no record, so even a directory outage does not allow a decision. The
    /// predecessor does not exist, so a wrongly authorized delivery disturbs no other checker.
    pub(super) fn send_superseded_requests(&mut self, index: usize) -> CheckResult {
        let relay = create_relay_id(index);
        let (current_routes, superseded_routes): (Vec<_>, Vec<_>) =
            (self.route_history.iter().copied())
                .partition(|route| self.registers.get_route(route.account) == Some(route.route));
        let key = MessageKey::new(START_TIME + self.time, [0; 10]);
        let mut inputs = Vec::new();
        for recipient_route in current_routes.iter().filter(|route| route.home == relay) {
            for &sender_route in superseded_routes.iter().filter(|route| route.home != relay) {
                let flow = FlowId {
                    sender: sender_route.account,
                    device: create_device_id(UNUSED_DEVICE_INDEX),
                    recipient: recipient_route.account,
                };
                let envelope = create_envelope(flow, key, 0);
                let message = PeerMessage::FlowRequest(FlowRequest {
                    sender_route,
                    incarnation: recipient_route.incarnation,
                    attempt: 0,
                    backlog: false,
                    operation: FlowOperation::new_deliver(envelope, Some(key)),
                });
                inputs.push(Input::Peer { peer: sender_route.home, message });
            }
        }
        self.run_relay(index, &inputs)
    }
}

/// Checks that `message` does not show a superseded route to have been authorized.
pub(super) fn check_superseded_reply(message: &PeerMessage) -> CheckResult {
    if let PeerMessage::FlowReply(reply) = message
        && reply.flow.device == create_device_id(UNUSED_DEVICE_INDEX)
    {
        let is_refusal = matches!(
            reply.verdict,
            Verdict::Refused | Verdict::RetryLater | Verdict::Moving | Verdict::Moved(_)
        );
        ensure!(is_refusal, SingleHome, "a former home got {reply:?}");
    }
    Ok(())
}

const UNUSED_DEVICE_INDEX: usize = 255;
