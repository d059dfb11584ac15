//! The steps of a walk. One that is not possible changes nothing.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use vireo_core::{AdminQuery, Config, Input, LinkState, RuntimeStatus};
use vireo_directory_core::queries;
use vireo_protocol::directory::{ReceiptUpdate, RenewLease, Renewal};
use vireo_protocol::mirror::{
    LogPosition, MirrorAddress, MirrorKind, MirrorOperation, Segment, SegmentId, SegmentMirror,
};
use vireo_protocol::takeover::{ExportProgress, SetExportConsent, TakeoverPhase};
use vireo_protocol::{
    AccountId, AccountRequest, FlowId, InitialSettings, MessageKey, MoveOrRecover, Receipt, Submit,
};

use super::TakeoverCondition;
use super::repair::RepairCondition;
use super::world::*;
use crate::fixtures::*;
use crate::node::{Batch, Node};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    AdvanceTime,
    DeliverMessage,
    DeliverOperation,
    DeliverAnswer,
    SubmitMessage,
    RequestPlacement,
    RecoverFromSilentHome,
    SetPolicy,
    StopRenewals,
    StallMirror,
    SwitchMirrors,
    StartExport,
    OfferAccount,
    RestartRelay,
    FinishReturn,
    RepeatDeparture,
}

pub(super) const ACTION_WEIGHTS: [(Action, u32); 16] = [
    (Action::AdvanceTime, 8),
    (Action::DeliverMessage, 48),
    (Action::DeliverOperation, 48),
    (Action::DeliverAnswer, 32),
    (Action::SubmitMessage, 6),
    (Action::RequestPlacement, 4),
    (Action::RecoverFromSilentHome, 2),
    (Action::SetPolicy, 4),
    (Action::StopRenewals, 4),
    (Action::StallMirror, 1),
    (Action::SwitchMirrors, 1),
    (Action::StartExport, 2),
    (Action::OfferAccount, 4),
    (Action::RestartRelay, 2),
    (Action::FinishReturn, 4),
    (Action::RepeatDeparture, 1),
];

impl World {
    pub fn apply_action(&mut self, action: Action) -> Option<()> {
        let account = create_account_id(self.random.random_range(0..ACCOUNT_COUNT));
        let relay = self.random.random_range(0..RELAY_COUNT);
        match action {
            Action::AdvanceTime => self.advance_time(),
            Action::DeliverMessage => {
                self.deliver_any(|packet| matches!(packet, Packet::Message { .. }))?
            }
            Action::DeliverOperation => {
                self.deliver_any(|packet| matches!(packet, Packet::Operation { .. }))?
            }
            Action::DeliverAnswer => {
                self.deliver_any(|packet| matches!(packet, Packet::Answer { .. }))?
            }
            Action::SubmitMessage => self.submit_message(relay),
            Action::RequestPlacement => {
                let input = self.create_placement(account, relay);
                self.run_node(relay, Some(input));
            }
            Action::RecoverFromSilentHome => {
                let mut delay = self.read_claim_delay(account)?;
                // The last account's claim competes with its move.
                if self.lacks(TakeoverCondition::ClaimDelay)
                    || get_account_index(account) == ACCOUNT_COUNT - 1
                {
                    delay = Duration::ZERO;
                }
                self.request_move_or_recovery(account, relay, delay);
            }
            Action::SetPolicy => {
                let route = self.read_register(account).route.route;
                let (device, request) = (create_device_id(0), create_policy_request(route));
                self.run_node(
                    get_relay_index(route.home),
                    Some(Input::Request { request_id: 0, account, device, request }),
                );
            }
            Action::StopRenewals => self.is_silent = true,
            Action::StallMirror => self.is_stalled = true,
            Action::SwitchMirrors => {
                let is_unblocked = self.lacks(TakeoverCondition::TakeoverBlocksSwitch);
                let epoch = if is_unblocked { self.read_mirror_epoch() } else { self.mirror_epoch };
                self.append_segment(epoch);
            }
            Action::StartExport => self.start_export(account)?,
            Action::OfferAccount => self.offer_account(account, relay.max(1)),
            Action::RestartRelay => self.restart_relay(relay),
            Action::FinishReturn => self.finish_return()?,
            Action::RepeatDeparture => {
                let mut route = *self.departures.choose(&mut self.random)?;
                route.route.version +=
                    1000 * u64::from(self.lacks(TakeoverCondition::DepartureRank));
                self.run_node(0, Some(Input::Departure(route)));
            }
        }
        Some(())
    }

    /// Lets a second pass, in which the relays renew their leases and the directory counts silence.
    pub fn advance_time(&mut self) {
        self.time += TICK;
        let is_running = !self.is_silent && self.read_takeover().exporter.is_none();
        if self.is_stalled && !self.is_silent && !self.lacks(TakeoverCondition::LivenessReport) {
            self.run_transaction(|transaction| transaction.report_liveness(create_relay_id(0)));
        }
        for index in usize::from(self.is_silent || self.is_sealed || self.is_stalled)..RELAY_COUNT {
            if self.stopped_relay == Some(index) {
                continue;
            } else if self.admit_request(index, RenewLease(None)).is_none() {
                self.extend_lease(index);
                continue;
            }
            let renewal = self.run_transaction(|transaction| {
                transaction.renew_lease(create_caller(index), Some(create_receipt_update(index)))
            });
            self.handle_renewal(index, renewal.expect("the relay is admitted"));
        }
        if !self.is_repairing() && !self.repair.is_unconfirmed {
            self.run_transaction(|transaction| transaction.check_silence(TICK, TICK));
        }
        self.has_needless_takeover |= is_running && self.read_takeover().exporter.is_some();
        (0..=EXPORT).for_each(|index| self.run_node(index, None));
    }

    pub fn handle_renewal(&mut self, index: usize, renewal: Renewal) {
        self.receive_evidence(index);
        renewal
            .claims
            .into_iter()
            .for_each(|claim| self.run_node(index, Some(Input::Claim(claim))));
        if let Some(lease_ms) = renewal.lease_ms {
            self.lease_ends[index] = self.time + Duration::from_millis(lease_ms);
        }
    }

    /// Returns the request for a move to `relay`, or at random for the last account's recovery.
    pub fn create_placement(&mut self, account: AccountId, relay: usize) -> Input {
        let (route, home) = (self.read_register(account).route, create_relay_id(relay));
        let placement =
            match get_account_index(account) == ACCOUNT_COUNT - 1 && self.random.random() {
                true => create_initial_placement(route.recover_at(home)),
                false => create_move(route.move_to(home)),
            };
        Input::Place { request_id: 0, placement, settings: None }
    }

    /// Returns `None` unless the directory advises to wait for the home of `account`.
    pub fn read_claim_delay(&mut self, account: AccountId) -> Option<Duration> {
        let home = self.read_register(account).route.home;
        self.run_transaction(|transaction| Ok(transaction.compute_claim_delay(home, TICK)?))
            .filter(|delay| !delay.is_zero())
    }

    pub fn request_move_or_recovery(&mut self, account: AccountId, relay: usize, delay: Duration) {
        let (route, home) = (self.read_register(account).route, create_relay_id(relay));
        let (incarnation, settings) = (route.incarnation + 1, Default::default());
        let request = Box::new(MoveOrRecover {
            move_route: sign_record(route.move_to(home)),
            recovery: create_initial_placement(route.recover_at(home)),
            settings: sign_record(InitialSettings { account, incarnation, settings }),
            delay_ms: delay.as_millis() as u64,
        });
        self.run_node(relay, Some(Input::MoveOrRecover { request_id: 0, request }));
    }

    /// Seals relay 0, or restarts the export. The sealed log may end with an unconfirmed request of
    /// `account`, which the relay lacks when it returns.
    pub fn start_export(&mut self, account: AccountId) -> Option<()> {
        self.admit_request(EXPORTER, RenewLease(None))?;
        self.receive_evidence(EXPORTER);
        let takeover = self.read_takeover();
        let (id, exporter) = (takeover.to_id(), takeover.exporter?);
        if self.sealed_copy.as_ref().is_none_or(|copy| copy.0 != id) {
            self.is_sealed = !self.lacks(TakeoverCondition::SealBeforeExport);
            let mut copy = self.nodes[0].clone();
            if self.random.random() {
                copy.handle_input(&self.create_placement(account, 0), &mut Batch::default());
                copy.disk.sync();
            }
            self.sealed_copy = Some((id, copy.disk));
        }
        let mut node =
            Node::new(Config { exporter: Some(exporter), ..self.nodes[0].config.clone() }, 1, None);
        node.disk = self.sealed_copy.as_ref()?.1.clone();
        node.runtime = RuntimeStatus::for_export(START_TIME + self.time, self.time);
        self.nodes.truncate(RELAY_COUNT);
        self.nodes.push(node);
        self.terms[EXPORT] += 1;
        self.commit_departures(EXPORT);
        let takeover = self.run_transaction(|transaction| {
            transaction.report_export(exporter, id, ExportProgress::Exporting(0))
        })?;
        if !takeover.phase.is_sealed() {
            self.nodes.truncate(RELAY_COUNT);
        }
        takeover.phase.is_sealed().then_some(())
    }

    pub fn offer_account(&mut self, account: AccountId, relay: usize) {
        let query = AdminQuery::OfferMove { account, destination: create_relay_id(relay) };
        self.run_node(EXPORT, Some(Input::Admin { request_id: 0, query }));
    }

    /// The relay keeps its lease, as it does when a running process starts a new term.
    pub fn restart_relay(&mut self, index: usize) {
        if index == 0 {
            self.is_silent = false;
            if self.admit_request(0, MirrorOperation::Read).is_none() {
                return;
            }
            self.is_suspended |= self.read_takeover().phase != TakeoverPhase::Inactive
                && !self.lacks(TakeoverCondition::SuspendLease);
            let epoch = self.read_mirror_epoch();
            self.append_segment(epoch);
        }
        self.terms[index] += 1;
        self.nodes[index].restart_process(1);
    }

    pub fn finish_return(&mut self) -> Option<()> {
        self.admit_request(0, RenewLease(None))?;
        let takeover = self.read_takeover();
        self.is_suspended &= takeover.phase != TakeoverPhase::Inactive;
        (takeover.phase == TakeoverPhase::Returning && !self.is_stalled).then_some(())?;
        if !self.lacks(TakeoverCondition::CommitDepartures) {
            self.commit_departures(0);
        }
        self.request_return(0, takeover.epoch)
    }

    pub fn commit_departures(&mut self, index: usize) {
        for account in (0..ACCOUNT_COUNT).map(create_account_id) {
            let route = self.read_register(account).route;
            let summary = self.nodes[index].summarize_account(account);
            if summary.is_some_and(|summary| summary.is_superseded_by(create_relay_id(0), &route)) {
                self.departures.push(route);
                self.run_node(index, Some(Input::Departure(route)));
            }
        }
    }

    /// Makes the other relays find that relay 0 does not answer.
    pub fn disconnect_relay(&mut self) {
        for index in 1..RELAY_COUNT {
            self.nodes[index].shared.link_states.insert(create_relay_id(0), LinkState::Unreachable);
            self.run_node(index, Some(Input::LinkChanged(create_relay_id(0))));
        }
    }

    /// Relay 0 proposes the segment after `epoch`, and continues in it if that succeeds.
    pub fn append_segment(&mut self, epoch: u64) {
        if self.admit_request(0, MirrorOperation::Read).is_none() {
            return;
        }
        let address = MirrorAddress {
            kind: MirrorKind::Relay,
            key: create_relay_id(EXPORTER),
            address: String::new(),
        };
        let id = SegmentId(self.random.random());
        let segment = Segment {
            image_mirror: None,
            id,
            epoch: epoch + 1,
            writer_id: 1,
            base: LogPosition::default(),
            mirrors: vec![SegmentMirror { address, boot_id: 0 }],
            quorum: 1,
        };
        let operation =
            MirrorOperation::Append { segment, is_self_contained: true, key: Some(vec![0].into()) };
        let result = self.run_transaction(|transaction| {
            transaction.apply_mirror_operation(create_caller(0), operation)
        });
        self.receive_evidence(0);
        if result.expect("the segment is valid").register.segments[0].id == id {
            (self.mirror_epoch, self.is_sealed, self.is_stalled) = (epoch + 1, false, false);
            self.is_suspended |=
                self.is_report_requested(0) && !self.omits(RepairCondition::SuspendAfterSwitch);
            self.give_export_consent();
        }
    }

    pub fn give_export_consent(&mut self) {
        let consent = SetExportConsent { relay: create_relay_id(0), has_consent: true };
        let result = self.run_transaction(|transaction| {
            transaction.set_export_consent(create_relay_id(EXPORTER), &consent)
        });
        result.expect("the directory's state is in memory");
        self.receive_evidence(EXPORTER);
    }

    fn read_mirror_epoch(&mut self) -> u64 {
        let answer = queries::read_mirror_register(&mut self.directory_state, create_relay_id(0));
        answer.expect("the state is readable").expect("relay 0 is admitted").1.epoch
    }

    fn submit_message(&mut self, relay: usize) {
        let [sender, recipient] =
            [(); 2].map(|()| create_account_id(self.random.random_range(0..ACCOUNT_COUNT - 1)));
        self.key_count += 1;
        let mut suffix = [0; 10];
        suffix[..2].copy_from_slice(&self.key_count.to_be_bytes());
        let (device, key) = (create_device_id(0), MessageKey::new(START_TIME + self.time, suffix));
        let envelope = create_envelope(FlowId { sender, device, recipient }, key, 0);
        let request = AccountRequest::Submit(Submit::new(envelope, None, 1));
        self.run_node(
            relay,
            Some(Input::Request {
                request_id: SUBMIT_REQUEST_ID,
                account: sender,
                device,
                request,
            }),
        );
    }

    /// Delivers, loses or duplicates one packet.
    fn deliver_any(&mut self, is_selected: fn(&Packet) -> bool) -> Option<()> {
        let indexes = (0..self.packets.len()).filter(|&index| is_selected(&self.packets[index]));
        let index = indexes.choose(&mut self.random)?;
        let packet = self.packets.swap_remove(index);
        match self.random.random_range(0..16) {
            0 => return None,
            1 => self.packets.push(packet.clone()),
            _ => {}
        }
        self.deliver_packet(packet);
        Some(())
    }
}

pub(super) fn create_receipt_update(index: usize) -> ReceiptUpdate {
    let receipt = Receipt { relay: create_relay_id(index), boot_id: 1, durable_index: 0 };
    ReceiptUpdate { receipt: sign_record(receipt), expected: None }
}

const TICK: Duration = Duration::from_secs(1);
