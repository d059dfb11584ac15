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
    /// One submit with copies for several accounts, which may repeat or be unregistered.
    SendCopies,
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
pub const ACTION_WEIGHTS: [(Action, usize, f64); 12] = [
    (Action::SendCopies, 15, 0.5),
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
    last_keys: BTreeMap<FlowId, LastKey>,
    last_timestamp: Timestamp,
    submits: Vec<Submit>,
}

#[derive(Clone, Copy)]
struct LastKey {
    key: MessageKey,
    request_id: RequestId,
    incarnation: u64,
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

    fn assign_key(&mut self, time: Duration) -> MessageKey {
        self.last_timestamp =
            (START_TIME + time).max(self.last_timestamp + Duration::from_millis(1));
        MessageKey::new(self.last_timestamp, [0; 10])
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
            Action::SendCopies => {
                let copy_count = self.random.random_range(1..=4);
                // The checker cannot judge `AccountNotFound` for an account that is about to register.
                let draw_flow = |_| {
                    let route = self.clients.routes.choose(&mut self.random).copied().flatten();
                    let route = route.filter(|_| self.random.random_bool(0.95));
                    let recipient = route.map_or(create_account_id(9), |route| route.account);
                    FlowId { recipient, ..flow }
                };
                let flows = Vec::from_iter((0..copy_count).map(draw_flow));
                self.send_copies(route, &flows)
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
                let mut submit = Submit { after: None, ..submit.clone() };
                if action == Action::ResubmitChanged {
                    submit.envelope.message.ciphertext = vec![1].into();
                }
                self.start_submit(submit);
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
        let is_final = |code: ErrorCode| {
            code == ErrorCode::KeyInFuture || !(code.is_retryable() || code == ErrorCode::Moved)
        };
        if let Input::Request { request, .. } = self.clients.get_request(request_id) {
            for (submit, result) in list_submit_results(request, &result) {
                if result.is_err_and(|error| is_final(error.code)) {
                    self.remove_dependencies(submit.envelope.message.key);
                }
            }
        }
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
            Ok(AccountResponse::SavedMany(results)) => results
                .iter()
                .all(|result| result.as_ref().err().is_none_or(|error| is_final(error.code))),
            Ok(_) => true,
            Err(ApiError { code, route, .. }) => {
                route.into_iter().for_each(|route| self.clients.learn_route(route.route));
                is_final(code)
            }
        };
        if is_definite {
            self.clients.outstanding_ids.retain(|outstanding_id| *outstanding_id != request_id);
        }
        Ok(())
    }

    /// Lets the successor of the submit with `refused_key` proceed without it.
    fn remove_dependencies(&mut self, refused_key: MessageKey) {
        let remove_key =
            |after: &mut Option<MessageKey>| _ = after.take_if(|key| *key == refused_key);
        for outstanding_id in &self.clients.outstanding_ids {
            match &mut self.clients.requests[*outstanding_id as usize] {
                Input::Request { request: AccountRequest::Submit(submit), .. } => {
                    remove_key(&mut submit.after)
                }
                Input::Request { request: AccountRequest::SubmitMany(submit), .. } => {
                    submit.copies.iter_mut().for_each(|copy| remove_key(&mut copy.after))
                }
                _ => {}
            }
        }
    }

    fn send_message(&mut self, route: Route, flow: FlowId) {
        let key = self.clients.assign_key(self.time);
        let previous = self.clients.last_keys.get(&flow).copied();
        // A restored device also sends a key below the last one of the earlier incarnation.
        let lower_key =
            previous.filter(|previous| previous.incarnation != route.incarnation).map(|previous| {
                // The copies of a submit have one timestamp, and their last bytes keep these keys unique.
                let timestamp = previous.key.timestamp() - Duration::from_millis(1);
                MessageKey::new(timestamp, [1; 10]).add_offset(previous.key.0[15].into())
            });
        let after = self.record_key(route, flow, key);
        let submit = Submit::new(create_envelope(flow, key, 0), after, route.incarnation);
        self.clients.submits.push(submit.clone());
        if let Some(key) = lower_key {
            self.start_submit(Submit { envelope: create_envelope(flow, key, 0), ..submit.clone() });
        }
        self.start_submit(submit);
    }

    fn send_copies(&mut self, route: Route, flows: &[FlowId]) {
        let first_key = self.clients.assign_key(self.time);
        let mut request = create_copies(flows, first_key, route.incarnation);
        for (index, &flow) in flows.iter().enumerate() {
            request.copies[index].after = self.record_key(route, flow, request.get_key(index));
        }
        self.clients.submits.extend(request.to_submits());
        self.start_request(flows[0], AccountRequest::SubmitMany(Box::new(request)));
    }

    /// Records the next request as the one with the flow's last key. Returns its `after`.
    fn record_key(&mut self, route: Route, flow: FlowId, key: MessageKey) -> Option<MessageKey> {
        let (clients, incarnation) = (&mut self.clients, route.incarnation);
        let request_id = clients.requests.len() as RequestId;
        let previous = clients.last_keys.insert(flow, LastKey { key, request_id, incarnation })?;
        // The key records of an earlier incarnation are lost, so `after` cannot name them.
        (self.profile.is_after_used
            && previous.incarnation == incarnation
            && (previous.request_id == request_id
                || clients.outstanding_ids.contains(&previous.request_id)))
        .then_some(previous.key)
    }

    fn start_submit(&mut self, submit: Submit) {
        self.start_request(submit.envelope.message.flow, AccountRequest::Submit(submit));
    }

    fn start_request(&mut self, flow: FlowId, request: AccountRequest) {
        list_submits(&request)
            .iter()
            .for_each(|submit| self.checkers.outcomes.observe_submit(submit));
        let request_id = self.send_request(flow.sender, flow.device, request);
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
