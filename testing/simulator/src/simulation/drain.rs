//! Drains, with random destinations in place of the relay's scheduler.

use vireo_core::{AdminQuery, Input};
use vireo_protocol::AccountId;

use super::faults::FaultKind;
use super::{Event, Simulation};
use crate::checker::CheckResult;
use crate::fixtures::{create_account_id, create_relay_id};

impl Simulation {
    pub(super) fn is_draining(&self, relay: usize) -> bool {
        self.has_fault(FaultKind::Drain, relay) || self.has_fault(FaultKind::Shutdown, relay)
    }

    /// Registers the relay as closing and offers its accounts, or reopens it after its drain.
    pub(super) fn run_drain_step(&mut self, relay: usize) -> CheckResult {
        self.set_closing(relay, self.is_draining(relay));
        if !self.is_draining(relay) && !self.has_fault(FaultKind::OffersWhileOpen, relay) {
            return Ok(());
        }
        let interval = self.draw_delay(0..=4000);
        self.schedule_event(interval, Event::RunDrainStep(relay));
        let accounts = (0..self.profile.account_count).map(create_account_id);
        let offers: Vec<_> = accounts.map(|account| self.draw_offer(account)).collect();
        self.run_relay(relay, &offers)
    }

    fn draw_offer(&mut self, account: AccountId) -> Input {
        let destination = create_relay_id(self.draw_relay());
        Input::Admin { request_id: 0, query: AdminQuery::OfferMove { account, destination } }
    }
}
