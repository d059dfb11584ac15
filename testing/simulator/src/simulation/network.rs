//! The network, which loses, repeats, reorders and replays packets, and the directory behind it.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use vireo_core::{AdminResponse, Input, LookupResult, Output, RequestId};
use vireo_directory_core::ConnectionId;
use vireo_lease::RenewalRequest;
use vireo_link::Link;
use vireo_protocol::directory::Renewal;
use vireo_protocol::{AccountId, AccountResponse, ApiError, LinkFrame, RegisterOperation};

use super::faults::FaultKind;
use super::former_homes::check_superseded_reply;
use super::{Event, Simulation};
use crate::checker::CheckResult;
use crate::fixtures::get_relay_index;
use crate::modified_export::is_import_refusal;

#[derive(Default)]
pub struct Network {
    /// A sample of the packets sent so far.
    replayable_packets: Vec<Packet>,
}

/// A packet between `relay` and `remote`, in the direction that its payload implies.
#[derive(Clone, Debug)]
pub struct Packet {
    pub relay: usize,
    pub remote: Endpoint,
    pub payload: Payload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    Relay(usize),
    Directory,
    Device,
}

#[derive(Clone, Debug)]
pub enum Payload {
    Input(Input),
    Lease { connection: ConnectionId, request: RenewalRequest, renewal: Renewal },
    Reply(RequestId, Result<AccountResponse, ApiError>),
    Operation(RegisterOperation),
    Lookup { lookup_id: u64, account: AccountId },
    LeaseRequest { connection: ConnectionId, request: RenewalRequest },
}

impl Simulation {
    pub(super) fn release_effects(&mut self, relay: usize) -> CheckResult {
        for effect in std::mem::take(&mut self.relays[relay].batch.effects) {
            self.print_trace(&(relay, &effect.output));
            self.checkers.observe_effect(&effect, &self.relays[relay].node, &self.registers)?;
            match effect.output {
                Output::Reply { result: Err(error), .. } if is_import_refusal(&error) => {
                    panic!("relay {relay} refuses the rows of a correct source: {error}")
                }
                Output::Reply { request_id, result } => {
                    self.send_packet(relay, Endpoint::Device, Payload::Reply(request_id, result))
                }
                Output::Send { peer, message } => {
                    check_superseded_reply(&message)?;
                    self.update_link(relay, get_relay_index(peer), |link, now| {
                        link.send_frame(now, LinkFrame::Message(message))
                    })
                }
                Output::AdminReply { request_id, result: Ok(AdminResponse::Barrier) } => {
                    self.handle_barrier(relay, request_id)?
                }
                Output::Connect(peer) => self.update_link(relay, get_relay_index(peer), Link::open),
                Output::LookUp { lookup_id, account } => {
                    self.send_packet(
                        relay,
                        Endpoint::Directory,
                        Payload::Lookup { lookup_id, account },
                    );
                }
                Output::Directory(operation) => {
                    self.send_packet(relay, Endpoint::Directory, Payload::Operation(operation))
                }
                Output::Resolved { key, .. } => self.check_delay(key)?,
                Output::Damage(error) => {
                    panic!("relay {relay} cannot read its own writes: {error}")
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn send_packet(&mut self, relay: usize, remote: Endpoint, payload: Payload) {
        let packet = Packet { relay, remote, payload };
        let probability = self.profile.packet_fault_probability;
        if self.draw_fault(probability) {
            let replayed_packet = self.network.replayable_packets.choose(&mut self.random).cloned();
            replayed_packet.into_iter().for_each(|packet| self.schedule_packet(packet));
        }
        if self.draw_fault((4.0 * probability).min(1.0)) {
            self.network.replayable_packets.push(packet.clone());
        }
        if self.draw_fault(probability) {
            self.schedule_packet(packet.clone());
        }
        if !self.draw_fault(probability) {
            self.schedule_packet(packet);
        }
    }

    pub(super) fn receive_packet(&mut self, packet: Packet) -> CheckResult {
        let relay = packet.relay;
        let is_inbound = matches!(packet.payload, Payload::Input(_) | Payload::Lease { .. });
        let (local, remote) = (Endpoint::Relay(relay), packet.remote);
        let (source, target) = if is_inbound { (remote, local) } else { (local, remote) };
        if self.is_blocked(source, target) {
            return Ok(());
        }
        if is_inbound && self.has_fault(FaultKind::Pause, relay) {
            self.schedule_event(Duration::from_secs(1), Event::Receive(Box::new(packet)));
            return Ok(());
        }
        let response = match packet.payload {
            Payload::Input(input) => {
                self.report_stale_lookup(relay, &input);
                return self.run_relay(relay, &[input]);
            }
            Payload::Lease { connection, request, renewal } => {
                return self.handle_renewal(relay, connection, request, renewal);
            }
            Payload::Reply(request_id, result) => {
                self.handle_reply(request_id, result)?;
                return Ok(());
            }
            Payload::Operation(operation) => {
                Payload::Input(self.execute_operation(relay, &operation)?)
            }
            Payload::Lookup { lookup_id, account } => Payload::Input(Input::LookedUp {
                lookup_id,
                account,
                result: self.look_up_route(account),
            }),
            Payload::LeaseRequest { connection, request } => {
                let renewal = self.execute_renewal(relay, connection, request.update);
                Payload::Lease { connection, request, renewal }
            }
        };
        self.send_packet(relay, Endpoint::Directory, response);
        Ok(())
    }

    fn schedule_packet(&mut self, packet: Packet) {
        // Without faults, latency is constant and so packets stay in order, as on a connection.
        let latency_ms = self.profile.max_latency_ms;
        let range = if self.draw_fault(self.profile.packet_fault_probability / 2.0) {
            0..=30_000
        } else if self.are_faults_enabled() {
            0..=latency_ms
        } else {
            latency_ms / 2..=latency_ms / 2
        };
        let delay = self.draw_delay(range);
        self.schedule_event(delay, Event::Receive(Box::new(packet)));
    }

    fn look_up_route(&mut self, account: AccountId) -> LookupResult {
        let is_stale = self.active_faults.iter().any(|fault| fault.kind == FaultKind::StaleReplica);
        let old_routes =
            self.route_history.iter().filter(|route| is_stale && route.account == account);
        old_routes
            .choose(&mut self.random)
            .map_or(self.registers.look_up_route(account), |route| LookupResult::Found(*route))
    }
}
