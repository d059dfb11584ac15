//! Devices, which retry each submit and placement until it has a definite result.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use vireo_core::{Input, RequestId};
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, ApiError, Cursor, DeviceId, ErrorCode, FlowId,
    MessageKey, Placement, PlacementStatus, ReadTimeline, Route, Submit, Timestamp,
};

use super::faults::FaultKind;
use super::network::{Endpoint, Payload};
use super::profile::Profile;
use super::{Event, Simulation};
use crate::checker::{CheckResult, StandbyChecker};
use crate::fixtures::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send,
    SendToUnregistered,
    SendFromFuture,
    Resubmit,
    ResubmitChanged,
    Move,
    /// A relay pulls an account that it was not offered.
    UnsolicitedHop,
    SetStandbyPolicy,
    SetStandbyRoute,
    Recover,
    ToggleBlock,
    Close,
}

/// Each action but `Send`, with its weight and the probability that a seed enables it.
pub const ACTION_WEIGHTS: [(Action, usize, f64); 11] = [
    (Action::SendToUnregistered, 1, 0.3),
    (Action::SendFromFuture, 1, 0.1),
    (Action::Resubmit, 6, 0.7),
    (Action::ResubmitChanged, 2, 0.5),
    (Action::Move, 10, 0.85),
    (Action::UnsolicitedHop, 3, 0.3),
    (Action::SetStandbyPolicy, 12, 0.7),
    (Action::SetStandbyRoute, 3, 0.3),
    (Action::Recover, 2, 0.25),
    (Action::ToggleBlock, 3, 0.3),
    (Action::Close, 1, 0.03),
];

pub struct Clients {
    /// By account index, the newest route that the account's devices know.
    routes: Vec<Option<Route>>,
    /// The requests without a definite result. Their ids index `requests`.
    pub outstanding_ids: Vec<RequestId>,
    requests: Vec<Input>,
    last_keys: BTreeMap<FlowId, (MessageKey, RequestId)>,
    last_timestamp: Timestamp,
    submits: Vec<Submit>,
}

impl Clients {
    /// Creates the devices, each account with its registration outstanding.
    pub fn new(profile: &Profile) -> Self {
        let create_registration = |index| {
            let route = Route::new(
                create_account_id(index),
                create_relay_id(index % profile.relay_count.min(2)),
            );
            Input::Place {
                request_id: index as RequestId,
                placement: create_initial_placement(route),
                settings: None,
            }
        };
        Self {
            routes: vec![None; profile.account_count],
            outstanding_ids: (0..profile.account_count as RequestId).collect(),
            requests: (0..profile.account_count).map(create_registration).collect(),
            last_keys: BTreeMap::new(),
            last_timestamp: START_TIME,
            submits: Vec::new(),
        }
    }

    pub fn get_request(&self, request_id: RequestId) -> &Input {
        &self.requests[request_id as usize]
    }

    fn learn_route(&mut self, route: Route) {
        let known = self.routes[get_account_index(route.account)].get_or_insert(route);
        if route.rank() > known.rank() {
            *known = route;
        }
    }
}

impl Simulation {
    pub(super) fn start_action(&mut self) {
        if self.time >= self.profile.load_duration {
            return;
        }
        let interval = self.draw_delay(0..=self.profile.max_action_interval_ms);
        self.schedule_event(interval, Event::StartAction);
        let mut draw_route = || self.clients.routes.choose(&mut self.random).copied().flatten();
        let (Some(route), Some(other)) = (draw_route(), draw_route()) else { return };
        let device = create_device_id(self.random.random_range(0..DEVICES_PER_ACCOUNT));
        let flow = FlowId { sender: route.account, device, recipient: other.account };
        let home = create_relay_id(self.draw_relay());
        match *self.profile.actions.choose(&mut self.random).expect("`Send` is always enabled") {
            Action::Send => {
                (0..self.random.random_range(1..=3)).for_each(|_| self.send_message(route, flow))
            }
            Action::SendToUnregistered => {
                self.send_message(route, FlowId { recipient: create_account_id(9), ..flow })
            }
            Action::SendFromFuture => {
                let envelope = create_envelope(
                    flow,
                    MessageKey::new(START_TIME + Duration::from_secs(86_400), [0; 10]),
                    0,
                );
                self.start_submit(Submit::new(envelope, None, route.incarnation));
            }
            action @ (Action::Resubmit | Action::ResubmitChanged) => {
                let Some(submit) = self.clients.submits.choose(&mut self.random) else { return };
                let message = &submit.envelope.message;
                let envelope = create_envelope(
                    message.flow,
                    message.key,
                    u8::from(action == Action::ResubmitChanged),
                );
                self.start_submit(Submit { envelope, after: None, ..submit.clone() });
            }
            Action::Move => self.start_placement(create_move(route.move_to(home))),
            Action::UnsolicitedHop => {
                if let Some(hop) = route.hop_to(home, true) {
                    self.start_placement(create_move(hop));
                }
            }
            Action::SetStandbyPolicy => {
                self.send_request(route.account, device, create_policy_request(route));
            }
            Action::SetStandbyRoute => {
                let routes = vec![sign_record(Route { standby: true, ..route.move_to(home) })];
                self.send_request(route.account, device, AccountRequest::SetStandbyRoutes(routes));
            }
            Action::Recover => {
                self.start_placement(create_initial_placement(route.recover_at(home)))
            }
            Action::ToggleBlock => {
                let request = AccountRequest::SetBlocked {
                    sender: other.account,
                    blocked: self.random.random(),
                };
                self.send_request(route.account, device, request);
            }
            Action::Close => {
                let account_key = vireo_protocol::DeviceId(route.account.0);
                self.send_request(route.account, account_key, AccountRequest::CloseAccount);
            }
        }
    }

    /// Repeats the outstanding requests, reads timelines, and recovers from a destroyed home.
    pub(super) fn retry_requests(&mut self) {
        let is_idle =
            self.time > self.profile.load_duration && self.clients.outstanding_ids.is_empty();
        let interval = self.draw_delay(if is_idle { 3000..=6000 } else { 500..=2500 });
        self.schedule_event(interval, Event::RetryRequests);
        let index = self.random.random_range(0..self.profile.account_count);
        let account = create_account_id(index);
        let survivor = create_relay_id(0);
        let is_placing = self.clients.outstanding_ids.iter().any(|request_id| {
            matches!(self.clients.get_request(*request_id), Input::Place { placement, .. }
                if placement.route.account == account && placement.initial_state.is_some())
        });
        match self.registers.get_route(account) {
            Some(route)
                if self.has_fault(FaultKind::Destroy, get_relay_index(route.home))
                    && !is_placing =>
            {
                self.start_placement(create_initial_placement(route.recover_at(survivor)));
            }
            Some(route) => {
                self.clients.learn_route(route);
                let after = Cursor { incarnation: 1, position: 0 };
                let request = AccountRequest::ReadTimeline(ReadTimeline {
                    after,
                    limit: u32::MAX,
                    archived: false,
                });
                self.send_request(account, create_device_id(0), request);
            }
            None if !is_placing => {
                self.start_placement(create_initial_placement(Route::new(account, survivor)))
            }
            None => {}
        }
        self.clients
            .outstanding_ids
            .clone()
            .into_iter()
            .for_each(|request_id| self.transmit_request(request_id));
    }

    pub(super) fn handle_reply(
        &mut self,
        request_id: RequestId,
        result: Result<AccountResponse, ApiError>,
    ) -> CheckResult {
        if let (Input::Place { placement, .. }, Err(error)) =
            (self.clients.get_request(request_id), &result)
            && !placement.route.standby
        {
            StandbyChecker::check_refusal(placement.route.version, error)?;
        }
        let account = self
            .clients
            .get_request(request_id)
            .account()
            .expect("a device's request names an account");
        let is_refused = result.is_err();
        let is_definite = match result {
            Ok(AccountResponse::Placement(PlacementStatus::Complete(route))) => {
                self.clients.learn_route(route.route);
                true
            }
            Ok(AccountResponse::Placement(_)) => false,
            Ok(AccountResponse::Timeline(page)) => {
                let cursor = Cursor { incarnation: page.incarnation, position: page.last_position };
                for index in (0..DEVICES_PER_ACCOUNT).filter(|_| !page.entries.is_empty()) {
                    self.send_request(
                        account,
                        create_device_id(index),
                        AccountRequest::Acknowledge(cursor),
                    );
                }
                true
            }
            Ok(_) => true,
            Err(ApiError { code, route, .. }) => {
                route.into_iter().for_each(|route| self.clients.learn_route(route.route));
                code == ErrorCode::KeyInFuture || !(code.is_retryable() || code == ErrorCode::Moved)
            }
        };
        if is_definite {
            self.clients.outstanding_ids.retain(|outstanding_id| *outstanding_id != request_id);
        }
        if is_definite && is_refused {
            self.remove_dependencies(request_id);
        }
        Ok(())
    }

    /// Lets the successor of a refused submit proceed without it.
    fn remove_dependencies(&mut self, request_id: RequestId) {
        let Input::Request { request: AccountRequest::Submit(refused), .. } =
            self.clients.get_request(request_id).clone()
        else {
            return;
        };
        for outstanding_id in &self.clients.outstanding_ids {
            if let Input::Request { request: AccountRequest::Submit(submit), .. } =
                &mut self.clients.requests[*outstanding_id as usize]
            {
                submit.after.take_if(|after| *after == refused.envelope.message.key);
            }
        }
    }

    fn send_message(&mut self, route: Route, flow: FlowId) {
        let clients = &mut self.clients;
        clients.last_timestamp =
            (START_TIME + self.time).max(clients.last_timestamp + Duration::from_millis(1));
        let key = MessageKey::new(clients.last_timestamp, [0; 10]);
        let previous = clients.last_keys.insert(flow, (key, clients.requests.len() as RequestId));
        // The key records of an earlier incarnation are lost, so `after` cannot name them.
        let is_same_incarnation = |request_id| match clients.get_request(request_id) {
            Input::Request { request: AccountRequest::Submit(submit), .. } => {
                submit.incarnation == route.incarnation
            }
            _ => false,
        };
        // A restored device also sends a key below the last one of the earlier incarnation.
        let lower_key = previous
            .filter(|(_, request_id)| !is_same_incarnation(*request_id))
            .map(|(key, _)| MessageKey::new(key.timestamp() - Duration::from_millis(1), [1; 10]));
        let previous = previous.filter(|(_, request_id)| {
            self.profile.is_after_used
                && is_same_incarnation(*request_id)
                && clients.outstanding_ids.contains(request_id)
        });
        let submit = Submit::new(
            create_envelope(flow, key, 0),
            previous.map(|(key, _)| key),
            route.incarnation,
        );
        clients.submits.push(submit.clone());
        if let Some(key) = lower_key {
            self.start_submit(Submit { envelope: create_envelope(flow, key, 0), ..submit.clone() });
        }
        self.start_submit(submit);
    }

    fn start_submit(&mut self, submit: Submit) {
        self.checkers.outcomes.observe_submit(&submit);
        let flow = submit.envelope.message.flow;
        let request_id =
            self.send_request(flow.sender, flow.device, AccountRequest::Submit(submit));
        self.clients.outstanding_ids.push(request_id);
    }

    fn start_placement(&mut self, placement: Placement) {
        let request_id = self.clients.requests.len() as RequestId;
        self.clients.requests.push(Input::Place { request_id, placement, settings: None });
        self.clients.outstanding_ids.push(request_id);
        self.transmit_request(request_id);
    }

    fn send_request(
        &mut self,
        account: AccountId,
        device: DeviceId,
        request: AccountRequest,
    ) -> RequestId {
        let request_id = self.clients.requests.len() as RequestId;
        self.clients.requests.push(Input::Request { request_id, account, device, request });
        self.transmit_request(request_id);
        request_id
    }

    fn transmit_request(&mut self, request_id: RequestId) {
        let input = self.clients.get_request(request_id).clone();
        let route = match &input {
            Input::Place { placement, .. } => Some(placement.route.record),
            _ => {
                input.account().and_then(|account| self.clients.routes[get_account_index(account)])
            }
        };
        let relay =
            get_relay_index(route.expect("a device makes requests once it has a route").home);
        if matches!(input, Input::Place { .. }) && self.has_fault(FaultKind::Destroy, relay) {
            self.clients.outstanding_ids.retain(|outstanding_id| *outstanding_id != request_id);
        }
        self.send_packet(relay, Endpoint::Device, Payload::Input(input));
    }
}
