//! The simulated runtime of a relay's production lease rules.

use std::collections::BTreeMap;
use std::time::Duration;

use vireo_core::{Input, RequestId};
use vireo_directory_core::ConnectionId;
use vireo_lease::{
    History, Host, LeaseClock, LeaseGrant, LeaseHolder, RenewalAction, RenewalRequest,
};
use vireo_protocol::directory::Renewal;
use vireo_protocol::{Receipt, Route, Signed, Timestamp};

use super::faults::FaultKind;
use super::network::{Endpoint, Payload};
use super::{Event, Simulation};
use crate::checker::{CheckResult, ensure};
use crate::fixtures::{START_TIME, sign_record};
use crate::node::Node;

/// The lease state of one process.
pub struct ProcessLease {
    pub clock: LeaseClock,
    pub connection: ConnectionId,
    holder: LeaseHolder,
    history: History,
    durable_receipt: Option<Signed<Receipt>>,
    /// The leases that wait for the barrier after their claims, by its request id.
    pending_grants: BTreeMap<RequestId, (LeaseGrant, Vec<Signed<Route>>)>,
    barrier_count: u64,
}

impl ProcessLease {
    /// `process_id` is unique in the run.
    pub fn start(node: &mut Node, process_id: u64, host: &LeaseHost) -> Self {
        Self {
            clock: LeaseClock::new(host),
            connection: ConnectionId(process_id),
            holder: LeaseHolder::new(node.config.delivery_window.as_millis() as u64),
            history: History::start_boot(&mut node.disk, node.config.relay, None, process_id)
                .expect("the disk is the relay's own"),
            durable_receipt: None,
            pending_grants: BTreeMap::new(),
            barrier_count: 0,
        }
    }
}

impl Simulation {
    pub(super) fn handle_renewal_timer(&mut self, index: usize) -> CheckResult {
        let interval = if self.are_faults_enabled() {
            Duration::from_secs(1)
        } else {
            self.profile.lease_duration / 3
        };
        self.schedule_event(interval, Event::RenewLease(index));
        if self.is_running(index) {
            let (host, relay) = (self.create_lease_host(index), &mut self.relays[index]);
            relay.lease.history.advance_index(&mut relay.node.disk, &relay.lease.clock, &host);
        }
        self.request_renewal(index);
        self.run_relay(index, &[])
    }

    pub(super) fn handle_renewal(
        &mut self,
        index: usize,
        connection: ConnectionId,
        request: RenewalRequest,
        renewal: Renewal,
    ) -> CheckResult {
        if !self.is_running(index) || connection != self.relays[index].lease.connection {
            return Ok(());
        }
        let (host, relay) = (self.create_lease_host(index), &mut self.relays[index]);
        let ProcessLease { holder, clock, .. } = &mut relay.lease;
        match holder.handle_renewal(request, renewal, &mut relay.node.disk, clock, &host) {
            Ok(RenewalAction::Wait) => {}
            Ok(RenewalAction::RenewNow) => self.request_renewal(index),
            Ok(RenewalAction::Accept { claims, grant }) => {
                if claims.is_empty() {
                    grant.into_iter().for_each(|grant| clock.extend_lease(grant));
                    return self.run_relay(index, &[]);
                }
                relay.lease.barrier_count += 1;
                let request_id = relay.lease.barrier_count;
                let mut inputs = Vec::from_iter(claims.iter().copied().map(Input::Claim));
                inputs.push(Input::Barrier { request_id });
                relay.lease.pending_grants.extend(grant.map(|grant| (request_id, (grant, claims))));
                self.run_relay(index, &inputs)?;
            }
            result => panic!("relay {index} is the only copy and is current, but got {result:?}"),
        }
        Ok(())
    }

    /// Extends the lease, which the next term inherits. Its claims must therefore be durable, unless
    /// damage has prevented that.
    pub(super) fn handle_barrier(&mut self, index: usize, request_id: RequestId) -> CheckResult {
        let relay = &mut self.relays[index];
        let Some((grant, claims)) = relay.lease.pending_grants.remove(&request_id) else {
            return Ok(());
        };
        relay.lease.clock.extend_lease(grant);
        if self.profile.fault_kinds.contains(&FaultKind::ReadErrors) {
            return Ok(());
        }
        let mut next_term = relay.node.clone();
        next_term.restart_process(1);
        for claim in claims {
            let route = next_term.get_served_route(claim.account);
            ensure!(
                route.is_none_or(|route| route.version >= claim.version),
                SingleHome,
                "the next term would serve {route:?} under the lease that carried its claim"
            );
        }
        Ok(())
    }

    /// Uses the receipt that the sync of the relay's disk has made safe.
    pub(super) fn handle_lease_sync(&mut self, index: usize) {
        let lease = &mut self.relays[index].lease;
        if lease.durable_receipt.replace(sign_record(lease.history.get_receipt())).is_none() {
            self.request_renewal(index);
        }
    }

    pub(super) fn has_lease(&self, index: usize) -> bool {
        self.relays[index].lease.clock.has_lease(&self.create_lease_host(index))
    }

    pub(super) fn create_lease_host(&self, index: usize) -> LeaseHost {
        LeaseHost { time: self.time, clock_offset_ms: self.get_clock_offset_ms(index) }
    }

    fn request_renewal(&mut self, index: usize) {
        let lease = &self.relays[index].lease;
        if self.is_running(index)
            && let Some(receipt) = lease.durable_receipt
        {
            let request = lease.holder.create_request(receipt, &self.create_lease_host(index));
            let payload = Payload::LeaseRequest { connection: lease.connection, request };
            self.send_packet(index, Endpoint::Directory, payload);
        }
    }
}

/// A relay's clocks at one instant.
#[derive(Default)]
pub struct LeaseHost {
    time: Duration,
    clock_offset_ms: i64,
}

impl Host for LeaseHost {
    fn read_uptime_ms(&self) -> u64 {
        self.time.as_millis() as u64
    }

    fn read_wall_clock(&self) -> Timestamp {
        Timestamp((START_TIME + self.time).0.saturating_add_signed(self.clock_offset_ms))
    }

    fn is_own_receipt(&self, _: &Signed<Receipt>) -> bool {
        true
    }
}
