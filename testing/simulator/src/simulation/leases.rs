//! Leases and claim notices, as the directory and the relays keep them.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_core::Input;
use vireo_protocol::{AccountId, RegisterOperation, Route, Signed};

use super::network::{Endpoint, Payload};
use super::{Event, Simulation};
use crate::checker::CheckResult;
use crate::fixtures::{create_relay_id, get_relay_index};

pub struct Leases {
    renewed_at: Vec<Duration>,
    /// By relay, the claims that it has not acknowledged.
    notices: Vec<Vec<Signed<Route>>>,
    /// By claimed account, the end of the last lease that its home got without the claim.
    claimable_at: BTreeMap<AccountId, Duration>,
}

impl Leases {
    pub fn new(relay_count: usize) -> Self {
        Self {
            renewed_at: vec![Duration::ZERO; relay_count],
            notices: vec![Vec::new(); relay_count],
            claimable_at: BTreeMap::new(),
        }
    }

    /// Returns the claims that the renewal carries.
    pub fn renew_lease(&mut self, relay: usize, time: Duration) -> Vec<Signed<Route>> {
        self.renewed_at[relay] = time;
        self.notices[relay].clone()
    }
}

impl Simulation {
    pub(super) fn request_lease(&mut self, relay: usize) {
        if self.is_running(relay) {
            self.send_packet(
                relay,
                Endpoint::Directory,
                Payload::LeaseRequest { requested_at: self.time },
            );
        }
        let interval = if self.are_faults_enabled() {
            Duration::from_secs(1)
        } else {
            self.profile.lease_duration / 3
        };
        self.schedule_event(interval, Event::RenewLease(relay));
    }

    pub(super) fn accept_lease(
        &mut self,
        relay: usize,
        requested_at: Duration,
        claims: Vec<Signed<Route>>,
    ) -> CheckResult {
        if self.is_running(relay) {
            self.run_relay(relay, &claims.into_iter().map(Input::Claim).collect::<Vec<Input>>())?;
            let lease_until = &mut self.relays[relay].lease_until;
            *lease_until = (requested_at + self.profile.lease_duration).max(*lease_until);
        }
        Ok(())
    }

    pub(super) fn execute_operation(
        &mut self,
        relay: usize,
        operation: &RegisterOperation,
    ) -> Input {
        let account = operation.account();
        let previous = self.registers.get(account);
        let is_lease_over =
            self.leases.claimable_at.get(&account).is_some_and(|time| *time <= self.time);
        let response =
            self.registers.execute_operation(create_relay_id(relay), operation, is_lease_over);
        if let RegisterOperation::AcknowledgeClaim { version, .. } = *operation {
            self.leases.notices[relay]
                .retain(|claim| (claim.account, claim.version) != (account, version));
        }
        let Some(register) = self.registers.get(account) else { return response };
        if previous.is_none_or(|previous| previous.route != register.route) {
            self.route_history.push(register.route);
        }
        if let Some(claim) =
            register.claim.filter(|_| previous.is_some_and(|previous| previous.claim.is_none()))
        {
            let home = get_relay_index(register.route.home);
            self.leases.notices[home].push(claim);
            self.leases
                .claimable_at
                .insert(account, self.leases.renewed_at[home] + self.profile.lease_duration);
        }
        response
    }
}
