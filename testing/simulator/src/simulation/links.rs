//! The production [`Link`] of each pair of relays, over simulated sockets.
//!
//! A socket is reliable and ordered, and a blocked path only delays it. The messages that a link
//! passes on then suffer the packet faults too, because the protocol must not depend on a link.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::Rng;
use vireo_core::{Input, LinkState};
use vireo_link::{
    ConnectionId, DialPurpose, Incoming, Link, LinkEvent, Origin, create_hello, parse_hello,
};
use vireo_protocol::{LinkFrame, RelayId};

use super::network::{Endpoint, Payload};
use super::profile::Profile;
use super::{Event, Simulation};
use crate::checker::CheckResult;
use crate::fixtures::{create_relay_id, get_relay_index};

/// The open sockets by id. The two ends of a connection have the ids `2 * n` and `2 * n + 1`.
#[derive(Default)]
pub struct Sockets {
    sockets: BTreeMap<u64, Socket>,
    next_id: u64,
}

struct Socket {
    relay: usize,
    peer: usize,
    state: SocketState,
    /// The writes in transit to this socket, with their arrival times. An empty one ends the stream.
    segments: VecDeque<(Duration, Vec<LinkFrame>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum SocketState {
    Dialing,
    Accepting,
    Open(ConnectionId),
    /// Its relay has lost power, so the other end learns of it only by writing.
    Lost,
}

#[derive(Debug)]
pub enum SocketEvent {
    PollLinks { relay: usize },
    Read { socket_id: u64 },
    DialTimeout { socket_id: u64 },
}

/// Creates the links of a relay that starts at `now`.
pub fn create_links(profile: &Profile, relay: usize, now: Duration) -> BTreeMap<RelayId, Link> {
    let create_link = |peer| {
        let mut link = Link::new(now, create_relay_id(relay), peer, profile.window_bytes);
        link.set_replicated(profile.are_peers_replicated);
        (peer, link)
    };
    (0..profile.relay_count).map(create_relay_id).map(create_link).collect()
}

impl Simulation {
    pub(super) fn handle_socket_event(&mut self, event: SocketEvent) -> CheckResult {
        match event {
            SocketEvent::PollLinks { relay } => self.poll_links(relay),
            SocketEvent::Read { socket_id } => self.read_socket(socket_id),
            SocketEvent::DialTimeout { socket_id } => {
                let socket = self.sockets.sockets.get(&socket_id);
                if socket.is_some_and(|socket| socket.state == SocketState::Dialing) {
                    self.close_socket(socket_id);
                }
                Ok(())
            }
        }
    }

    /// Calls `update` with a link and the time. The link's events and output follow at once.
    pub(super) fn update_link<T>(
        &mut self,
        relay: usize,
        peer: usize,
        update: impl FnOnce(&mut Link, Duration) -> T,
    ) -> T {
        self.schedule_link_poll(relay, self.time);
        let link = self.relays[relay].node.shared.links.get_mut(&create_relay_id(peer));
        update(link.expect("each pair of relays has a link"), self.time)
    }

    pub(super) fn schedule_link_poll(&mut self, relay: usize, time: Duration) {
        if time < self.relays[relay].link_poll_at {
            self.relays[relay].link_poll_at = time;
            self.schedule_event(time - self.time, Event::Socket(SocketEvent::PollLinks { relay }));
        }
    }

    /// Discards the links and sockets of a relay that has lost power.
    pub(super) fn reset_links(&mut self, relay: usize) {
        self.relays[relay].node.shared.links = create_links(&self.profile, relay, self.time);
        for socket in self.sockets.sockets.values_mut().filter(|socket| socket.relay == relay) {
            socket.state = SocketState::Lost;
        }
    }

    fn poll_links(&mut self, relay: usize) -> CheckResult {
        if self.relays[relay].link_poll_at != self.time {
            return Ok(());
        }
        self.relays[relay].link_poll_at = Duration::MAX;
        if !self.is_running(relay) {
            return Ok(());
        }
        let (mut events, mut writes, mut next_time) = (Vec::new(), Vec::new(), Duration::MAX);
        for (&peer, link) in &mut self.relays[relay].node.shared.links {
            link.handle_timeout(self.time);
            if link.has_output() {
                for (socket_id, id) in self.sockets.list_open(relay, get_relay_index(peer)) {
                    let batches = std::iter::repeat_with(|| link.poll_transmit(id, || None));
                    let batches = batches.take_while(|frames| !frames.is_empty());
                    writes.extend(batches.map(|frames| (socket_id, frames)));
                }
            }
            events.extend(std::iter::from_fn(|| link.poll_event()).map(|event| (peer, event)));
            next_time = next_time.min(link.poll_timeout().unwrap_or(Duration::MAX));
        }
        assert!(next_time > self.time, "a link of relay {relay} keeps a timeout that has passed");
        self.schedule_link_poll(relay, next_time);
        writes.into_iter().for_each(|(socket_id, frames)| self.write_socket(socket_id, frames));
        let inputs: Vec<Input> = events
            .into_iter()
            .filter_map(|(peer, event)| self.execute_link_event(relay, peer, event))
            .collect();
        if inputs.is_empty() { Ok(()) } else { self.run_relay(relay, &inputs) }
    }

    fn execute_link_event(&mut self, relay: usize, id: RelayId, event: LinkEvent) -> Option<Input> {
        let peer = get_relay_index(id);
        self.print_trace(&(relay, peer, event));
        match event {
            LinkEvent::Dial(purpose) => self.start_dial(relay, peer, purpose),
            LinkEvent::Closed(closed_id) => {
                let socket = self.sockets.list_open(relay, peer).find(|(_, id)| *id == closed_id);
                socket.into_iter().for_each(|(socket_id, _)| self.close_socket(socket_id));
                return Some(Input::LinkChanged(id));
            }
            LinkEvent::Unreachable => return Some(Input::LinkChanged(id)),
            LinkEvent::CreditAvailable => return Some(Input::CreditAvailable(id)),
            LinkEvent::Stalled(_) | LinkEvent::RefreshAddresses => {}
        }
        None
    }

    fn start_dial(&mut self, relay: usize, peer: usize, purpose: DialPurpose) {
        let socket_id = self.sockets.next_id;
        self.sockets.next_id += 2;
        let create_socket =
            |relay, peer, state| Socket { relay, peer, state, segments: VecDeque::new() };
        self.sockets.sockets.insert(socket_id, create_socket(relay, peer, SocketState::Dialing));
        if relay == peer {
            return self.open_socket(socket_id, Origin::Dialed);
        }
        self.sockets
            .sockets
            .insert(socket_id + 1, create_socket(peer, relay, SocketState::Accepting));
        self.write_socket(socket_id, vec![create_hello(purpose)]);
        self.schedule_event(DIAL_TIMEOUT, Event::Socket(SocketEvent::DialTimeout { socket_id }));
    }

    fn open_socket(&mut self, socket_id: u64, origin: Origin) {
        let Socket { relay, peer, .. } = self.sockets.sockets[&socket_id];
        let round_trip = Duration::from_millis(self.profile.max_latency_ms);
        match self.update_link(relay, peer, |link, now| {
            link.handle_connection(now, origin, round_trip, vireo_protocol::PROTOCOL_VERSION)
        }) {
            Some(id) => {
                self.sockets
                    .sockets
                    .entry(socket_id)
                    .and_modify(|socket| socket.state = SocketState::Open(id));
            }
            None => self.remove_socket(socket_id),
        }
    }

    /// Removes a socket and tells its link.
    fn close_socket(&mut self, socket_id: u64) {
        let Socket { relay, peer, state, .. } = self.sockets.sockets[&socket_id];
        self.remove_socket(socket_id);
        let random = self.random.random();
        self.update_link(relay, peer, |link, now| match state {
            SocketState::Dialing => link.handle_dial_failure(now, random),
            SocketState::Open(id) => link.handle_close(id),
            SocketState::Accepting | SocketState::Lost => {}
        });
    }

    fn remove_socket(&mut self, socket_id: u64) {
        self.write_socket(socket_id, Vec::new());
        self.sockets.sockets.remove(&socket_id);
    }

    fn write_socket(&mut self, source_id: u64, frames: Vec<LinkFrame>) {
        let Socket { relay, peer, .. } = self.sockets.sockets[&source_id];
        let socket_id = if relay == peer { source_id } else { source_id ^ 1 };
        let latency = Duration::from_millis(self.profile.max_latency_ms / 2);
        let Some(socket) = self.sockets.sockets.get_mut(&socket_id) else { return };
        socket.segments.push_back((self.time + latency, frames));
        if socket.segments.len() == 1 {
            self.schedule_event(latency, Event::Socket(SocketEvent::Read { socket_id }));
        }
    }

    fn read_socket(&mut self, socket_id: u64) -> CheckResult {
        let Some(&Socket { relay, peer, state, .. }) = self.sockets.sockets.get(&socket_id) else {
            return Ok(());
        };
        let next_read = Event::Socket(SocketEvent::Read { socket_id });
        let is_blocked =
            relay != peer && self.is_blocked(Endpoint::Relay(peer), Endpoint::Relay(relay));
        if is_blocked || !self.is_running(relay) {
            // The kernel does not retransmit for a closed socket for long.
            if relay == peer
                || self.sockets.sockets.contains_key(&(socket_id ^ 1))
                || matches!(state, SocketState::Open(_) | SocketState::Dialing)
            {
                self.schedule_event(RETRANSMISSION_INTERVAL, next_read);
            } else {
                self.remove_socket(socket_id);
            }
            return Ok(());
        }
        let segments = &mut self.sockets.sockets.get_mut(&socket_id).expect("found above").segments;
        let (_, mut frames) = segments.pop_front().expect("a read is scheduled for a segment");
        if let Some(&(arrival_time, _)) = segments.front() {
            self.schedule_event(arrival_time.saturating_sub(self.time), next_read);
        }
        match state {
            _ if frames.is_empty() => self.close_socket(socket_id),
            SocketState::Open(id) => return self.receive_frames(relay, peer, id, frames),
            SocketState::Accepting if self.has_lease(relay) => {
                self.answer_hello(socket_id, frames.remove(0))
            }
            SocketState::Accepting | SocketState::Lost => self.close_socket(socket_id),
            SocketState::Dialing if frames == [LinkFrame::AlreadyConnected] => {
                self.remove_socket(socket_id);
                self.update_link(relay, peer, Link::handle_already_connected);
            }
            SocketState::Dialing => self.open_socket(socket_id, Origin::Dialed),
        }
        Ok(())
    }

    fn answer_hello(&mut self, socket_id: u64, hello: LinkFrame) {
        let Socket { relay, peer, .. } = self.sockets.sockets[&socket_id];
        let (purpose, _) = parse_hello(hello).expect("a dialer starts with Hello");
        let is_up = self.update_link(relay, peer, |link, _| link.get_state() == LinkState::Up);
        if purpose == DialPurpose::Failover && is_up {
            self.write_socket(socket_id, vec![LinkFrame::AlreadyConnected]);
            return self.remove_socket(socket_id);
        }
        self.write_socket(socket_id, vec![create_hello(DialPurpose::Connect)]);
        self.open_socket(socket_id, Origin::Accepted);
    }

    fn receive_frames(
        &mut self,
        relay: usize,
        peer: usize,
        id: ConnectionId,
        frames: Vec<LinkFrame>,
    ) -> CheckResult {
        for frame in frames {
            let incoming =
                self.update_link(relay, peer, |link, now| link.handle_frame(now, id, frame));
            let incoming = incoming.expect("a correct peer commits no violation");
            let Some(Incoming::Message(message)) = incoming else { continue };
            if let credit_bytes @ 1.. = message.get_credit_bytes() as u64 {
                self.update_link(relay, peer, |link, _| link.complete_delivery(id, credit_bytes));
            }
            let input = Input::Peer { peer: create_relay_id(peer), message };
            match self.are_faults_enabled() {
                true => self.send_packet(relay, Endpoint::Relay(peer), Payload::Input(input)),
                false => self.run_relay(relay, &[input])?,
            }
        }
        Ok(())
    }
}

impl Sockets {
    fn list_open(&self, relay: usize, peer: usize) -> impl Iterator<Item = (u64, ConnectionId)> {
        self.sockets.iter().filter_map(move |(&socket_id, socket)| match socket.state {
            SocketState::Open(id) if (socket.relay, socket.peer) == (relay, peer) => {
                Some((socket_id, id))
            }
            _ => None,
        })
    }
}

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);
