//! Two links in virtual time, over a path with a bandwidth, a latency and an unlimited buffer.

use std::collections::VecDeque;
use std::time::Duration;

use vireo_core::{LinkState, TrafficClass};
use vireo_link::*;
use vireo_protocol::*;

const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(5);
const PACKET_BYTES: usize = 1460;
const WINDOW_BYTES: u64 = 1000;

/// A packet's arrival time, and the frame that it completes.
type Packet = (Duration, Option<LinkFrame>);

struct Side {
    link: Link,
    id: ConnectionId,
    sent_packets: VecDeque<Packet>,
    busy_until: Duration,
    events: Vec<LinkEvent>,
    incoming: Vec<Incoming>,
}

struct Pair {
    now: Duration,
    sides: [Side; 2],
    bits_per_second: u32,
    round_trip: Duration,
    is_blocked: bool,
}

fn create_link(index: u8) -> Link {
    Link::new(Duration::ZERO, RelayId([index; 32]), RelayId([1 - index; 32]), WINDOW_BYTES)
}

/// Chunks of different sizes belong to different transfers.
fn create_chunk(byte_count: usize) -> LinkFrame {
    let rows = vec![Row { key: vec![0; byte_count].into(), value: None }];
    let result = PullResult::Chunk(Chunk { rows, estimated_bytes: 0, release: None });
    let account = AccountId([0; 32]);
    let reply = PullReply { account, transfer_id: byte_count as u64, chunk_index: 0, result };
    LinkFrame::Message(PeerMessage::PullReply(reply))
}

fn create_request() -> LinkFrame {
    LinkFrame::KeyRequest(1, KeyQuery { account: AccountId([0; 32]), claim_devices: Vec::new() })
}

impl Pair {
    /// Connects two links that treat each other as replicated.
    fn connect(bits_per_second: u32, round_trip: Duration) -> Self {
        let now = Duration::ZERO;
        let sides = [(0, Origin::Dialed), (1, Origin::Accepted)].map(|(index, origin)| {
            let mut link = create_link(index);
            link.set_replicated(true);
            let id = link.handle_connection(now, origin, round_trip, PROTOCOL_VERSION).unwrap();
            let (sent_packets, events, incoming) = Default::default();
            Side { link, id, sent_packets, busy_until: now, events, incoming }
        });
        let mut pair = Self { now, sides, bits_per_second, round_trip, is_blocked: false };
        pair.run_for(20 * SECOND);
        for side in &mut pair.sides {
            assert_eq!(std::mem::take(&mut side.events), [LinkEvent::CreditAvailable]);
        }
        pair
    }

    fn send_frame(&mut self, index: usize, frame: LinkFrame) {
        self.sides[index].link.send_frame(self.now, frame);
    }

    fn run_step(&mut self) {
        self.now += STEP;
        let now = self.now;
        for indexes in [[0, 1], [1, 0]] {
            let [side, other] = self.sides.get_disjoint_mut(indexes).unwrap();
            while let Some((_, frame)) =
                other.sent_packets.pop_front_if(|(time, _)| *time <= now && !self.is_blocked)
            {
                match frame {
                    Some(frame) => {
                        side.incoming.extend(side.link.handle_frame(now, side.id, frame).unwrap())
                    }
                    None => side.link.handle_partial_frame(now, side.id),
                }
            }
            side.link.handle_timeout(now);
            for frame in side.link.poll_transmit(side.id, || None) {
                for packet in encode(&frame).chunks(PACKET_BYTES) {
                    let duration = SECOND * 8 * packet.len() as u32 / self.bits_per_second;
                    side.busy_until = side.busy_until.max(now) + duration;
                    side.sent_packets.push_back((side.busy_until + self.round_trip / 2, None));
                }
                side.sent_packets.back_mut().unwrap().1 = Some(frame);
            }
            side.events.extend(std::iter::from_fn(|| side.link.poll_event()));
        }
    }

    /// Returns the time that passes until `condition` holds.
    fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !condition(self) {
            assert!(self.now < start_time + 1000 * SECOND, "the condition never holds");
            self.run_step();
        }
        self.now - start_time
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        self.run_until(|pair| pair.now >= end_time);
    }
}

#[test]
fn large_request_and_reply_outlast_every_timeout_on_any_path() {
    for bits_per_second in [32_000, 1_000_000] {
        for round_trip in [2 * STEP, 2 * SECOND] {
            let mut pair = Pair::connect(bits_per_second, round_trip);
            let reply_deadline = pair.now + SECOND / 2;
            for index in [0, 1] {
                pair.send_frame(index, create_chunk(240_000));
                let duration = pair.run_until(|pair| {
                    let transit_time = pair.sides[0].link.get_transit_time(pair.now);
                    assert!(pair.now < reply_deadline + transit_time, "at {:?}", pair.now);
                    !pair.sides[1 - index].incoming.is_empty()
                });
                let expected = SECOND * 8 * 240_000 / bits_per_second + round_trip / 2;
                assert!(duration < expected * 101 / 100, "{duration:?}, expected {expected:?}");
            }
            pair.run_for(400 * SECOND);
            for side in &pair.sides {
                assert_eq!(side.events, []);
                assert!(side.link.get_transit_time(pair.now) <= 3 * round_trip);
                assert!(side.busy_until < pair.now - 390 * SECOND, "an idle link carries frames");
            }
        }
    }
}

#[test]
fn silent_peer_is_dialed_after_a_second_although_a_transfer_was_slow() {
    let mut pair = Pair::connect(32_000, 2 * STEP);
    pair.send_frame(0, create_chunk(240_000));
    pair.run_for(62 * SECOND);
    pair.is_blocked = true;
    pair.send_frame(0, create_request());
    let duration = pair.run_until(|pair| !pair.sides[0].events.is_empty());
    assert!((SECOND..SECOND * 11 / 10).contains(&duration), "{duration:?}");
    assert_eq!(pair.sides[0].events, [LinkEvent::Dial(DialPurpose::Failover)]);

    let Side { link, id, .. } = &mut pair.sides[0];
    link.handle_dial_failure(pair.now + 3 * SECOND, 0);
    assert_eq!(link.poll_event(), Some(LinkEvent::Closed(*id)));
    assert_eq!(link.get_state(), LinkState::Unreachable);
}

#[test]
fn stall_during_a_transfer_starts_a_failover_dial_but_loses_nothing() {
    let mut pair = Pair::connect(1_000_000, 2 * STEP);
    pair.send_frame(0, create_chunk(240_000));
    pair.run_for(SECOND);
    pair.is_blocked = true;
    pair.run_for(5 * SECOND);
    pair.is_blocked = false;
    pair.run_step();
    pair.sides[0].link.handle_already_connected(pair.now);
    pair.run_for(20 * SECOND);
    assert_eq!(pair.sides[0].events, [LinkEvent::Dial(DialPurpose::Failover)]);
    assert_eq!(pair.sides[1].incoming.len(), 1);
}

#[test]
fn connection_to_a_single_node_closes_only_if_pings_are_unanswered() {
    let mut pair = Pair::connect(1_000_000, 2 * STEP);
    pair.sides[0].link.set_replicated(false);
    pair.send_frame(0, create_request());
    pair.run_for(60 * SECOND);
    pair.is_blocked = true;
    pair.send_frame(0, create_request());
    assert_eq!(pair.run_until(|pair| !pair.sides[0].events.is_empty()).as_secs(), 8);
    assert!(matches!(pair.sides[0].events[..], [LinkEvent::Stalled(_), LinkEvent::Closed(_)]));
}

#[test]
fn simultaneous_dials_keep_the_connection_of_the_lower_id() {
    for (index, preferred, other) in
        [(0, Origin::Dialed, Origin::Accepted), (1, Origin::Accepted, Origin::Dialed)]
    {
        let mut link = create_link(index);
        for (seconds, origin, expected) in
            [(0, other, true), (0, preferred, true), (0, other, false), (2, other, true)]
        {
            assert_eq!(
                link.handle_connection(seconds * SECOND, origin, STEP, PROTOCOL_VERSION).is_some(),
                expected
            );
        }
    }
}

#[test]
fn dials_back_off_and_stop_when_the_link_is_not_needed() {
    let (mut link, mut now) = (create_link(0), Duration::ZERO);
    for expected_ms in [0, 100, 200, 400, 800, 1600, 3200, 6400, 10_000, 10_000] {
        link.open(now);
        let delay = link.get_retry_delay(now).unwrap_or_default();
        assert_eq!(delay.as_millis(), expected_ms);
        now += delay;
        link.handle_timeout(now);
        let last_event = std::iter::from_fn(|| link.poll_event()).last();
        assert_eq!(last_event, Some(LinkEvent::Dial(DialPurpose::Connect)));
        link.handle_dial_failure(now, 0);
        assert_eq!(link.poll_timeout(), None);
    }
}

#[test]
fn lost_connection_is_dialed_only_to_present_the_receipt_of_a_recent_message() {
    let record = Receipt { relay: RelayId([1; 32]), boot_id: 1, durable_index: 1 };
    let receipt = LinkFrame::Receipt(Signed { record, signature: Signature([0; 64]) });
    for (closed_at, is_dial_expected) in [(SECOND, true), (400 * SECOND, false)] {
        let mut link = create_link(0);
        let id =
            link.handle_connection(Duration::ZERO, Origin::Dialed, STEP, PROTOCOL_VERSION).unwrap();
        for frame in [receipt.clone(), LinkFrame::Pong, create_chunk(1)] {
            link.handle_frame(STEP, id, frame).unwrap();
        }
        link.handle_timeout(closed_at);
        link.handle_close(id);
        assert_eq!(link.poll_timeout().is_some(), is_dial_expected);

        let id = link.handle_connection(closed_at, Origin::Dialed, STEP, PROTOCOL_VERSION).unwrap();
        assert!(link.poll_transmit(id, || None).contains(&receipt));
        link.handle_frame(closed_at + STEP, id, LinkFrame::Pong).unwrap();
        link.handle_close(id);
        assert_eq!(link.poll_timeout(), None);
    }
}

#[test]
fn cancelled_presentation_ends_the_dials_and_their_failure() {
    let record = Receipt { relay: RelayId([1; 32]), boot_id: 1, durable_index: 1 };
    let mut link = create_link(0);
    let id =
        link.handle_connection(Duration::ZERO, Origin::Dialed, STEP, PROTOCOL_VERSION).unwrap();
    for frame in
        [LinkFrame::Receipt(Signed { record, signature: Signature([0; 64]) }), create_chunk(1)]
    {
        link.handle_frame(STEP, id, frame).unwrap();
    }
    link.handle_close(id);
    link.handle_timeout(SECOND);
    assert!(!link.cancel_presentation());
    link.handle_dial_failure(SECOND, 0);
    assert!(link.cancel_presentation());
    assert_eq!((link.get_state(), link.poll_timeout()), (LinkState::Connecting, None));
}

#[test]
fn receipt_is_presented_on_each_connection_until_the_peer_has_checked_it() {
    let [lost_receipt, new_receipt] = [1, 2].map(|boot_id| {
        let record = Receipt { relay: RelayId([1; 32]), boot_id, durable_index: 1 };
        LinkFrame::Receipt(Signed { record, signature: Signature([0; 64]) })
    });
    let mut link = create_link(0);
    let id =
        link.handle_connection(Duration::ZERO, Origin::Dialed, STEP, PROTOCOL_VERSION).unwrap();
    for frame in [lost_receipt.clone(), LinkFrame::Pong, create_chunk(1)] {
        link.handle_frame(STEP, id, frame).unwrap();
    }
    link.handle_close(id);

    // The rolled-back peer sends its own receipt, and the connection breaks before it reads.
    for now in [SECOND, 2 * SECOND, 400 * SECOND, 401 * SECOND] {
        let id = link.handle_connection(now, Origin::Dialed, STEP, PROTOCOL_VERSION).unwrap();
        assert!(link.poll_transmit(id, || None).contains(&lost_receipt), "at {now:?}");
        link.handle_frame(now, id, new_receipt.clone()).unwrap();
        link.handle_timeout(now);
        link.handle_close(id);
        assert!(link.poll_timeout().is_some(), "no dial is due at {now:?}");
        let reported = link.list_unpresented_receipts().into_iter().map(LinkFrame::Receipt);
        assert!(reported.eq([lost_receipt.clone(), new_receipt.clone()]), "at {now:?}");
    }
}

#[test]
fn backlog_leaves_a_quarter_of_the_window_to_live_deliveries() {
    let link = &mut Pair::connect(1_000_000, 2 * STEP).sides[0].link;
    let [live, backlog] = [TrafficClass::Live, TrafficClass::Backlog]
        .map(|class| CreditUser { partition_index: 0, class });
    link.reserve_credit(backlog, 5 * WINDOW_BYTES);
    assert!(!link.has_credit(SECOND, backlog) && link.has_credit(SECOND, live));
    link.reserve_credit(live, WINDOW_BYTES / 4);
    assert!(!link.has_credit(SECOND, live));
    link.cancel_reservation(1);
    assert_eq!(link.poll_event(), Some(LinkEvent::CreditAvailable));
}

#[test]
fn violations_are_classified() {
    let Pair { now, sides: [Side { mut link, id, .. }, _], .. } = Pair::connect(1_000_000, STEP);
    for (frame, expected) in [
        (LinkFrame::Pong, PeerViolation::UnsolicitedPong),
        (create_hello(DialPurpose::Connect), PeerViolation::RepeatedHandshake),
    ] {
        assert_eq!(link.handle_frame(now, id, frame), Err(expected));
    }
    assert_eq!(parse_hello(LinkFrame::Ping), Err(PeerViolation::MissingHello));
    assert_eq!(
        parse_hello(LinkFrame::Hello { protocol_versions: vec![1, 2] }),
        Err(PeerViolation::NoCommonVersion { peer_versions: vec![1, 2] })
    );
}

#[test]
fn handshake_selects_the_highest_common_version() {
    for (protocol_versions, expected) in [(vec![2, 3], 3), (vec![5, 4, 3], 4)] {
        let result = parse_hello(LinkFrame::Hello { protocol_versions });
        assert_eq!(result, Ok((DialPurpose::Connect, expected)));
    }
}

#[test]
fn last_chunks_overtake_other_chunks_and_keep_their_order() {
    let Pair { now, sides: [Side { mut link, id, .. }, _], .. } = Pair::connect(1_000_000, STEP);
    let (account, source, digest) = (AccountId([0; 32]), RelayId([0; 32]), Digest([0; 32]));
    let record =
        Release { account, rank: 1.into(), fence_epoch: 0, source, destination: source, digest };
    let mut chunks = [0, 1, 2, 3].map(|index| create_chunk(100_000 + index));
    for frame in &mut chunks[2..] {
        if let LinkFrame::Message(PeerMessage::PullReply(reply)) = frame
            && let PullResult::Chunk(chunk) = &mut reply.result
        {
            chunk.release = Some(Signed { record, signature: Signature([0; 64]) });
        }
    }
    chunks.iter().for_each(|frame| link.send_frame(now, frame.clone()));
    let frames = (0..8).flat_map(|_| link.poll_transmit(id, || None));
    let indexes: Vec<_> =
        frames.filter_map(|frame| chunks.iter().position(|chunk| *chunk == frame)).collect();
    assert_eq!(indexes, [2, 3, 0, 1]);
}

#[test]
fn pull_that_is_repeated_during_a_dial_is_sent_once() {
    let record = Route::new(AccountId([0; 32]), RelayId([0; 32]));
    let route = Signed { record, signature: Signature([0; 64]) };
    let pull =
        LinkFrame::Message(PeerMessage::Pull(Pull { route, transfer_id: 0, chunk_index: 0 }));
    let mut link = create_link(0);
    (0..3).for_each(|seconds| link.send_frame(seconds * SECOND, pull.clone()));
    let id =
        link.handle_connection(6 * SECOND, Origin::Dialed, 2 * SECOND, PROTOCOL_VERSION).unwrap();
    let frames = link.poll_transmit(id, || None);
    assert_eq!(frames.iter().filter(|frame| **frame == pull).count(), 1);
}

#[test]
fn chunk_is_sent_again_only_after_its_first_copy_has_arrived() {
    let mut pair = Pair::connect(140_000, 2 * STEP);
    // The `Pong` for this frame's `Ping` arrives after the first copy of the chunk was queued.
    pair.send_frame(0, create_chunk(10_000));
    pair.run_step();
    for _ in 0..13 {
        pair.send_frame(0, create_chunk(240_000));
        pair.run_for(SECOND);
    }
    pair.run_for(60 * SECOND);
    assert_eq!(pair.sides[1].incoming.len(), 2);
    pair.send_frame(0, create_chunk(240_000));
    pair.run_for(15 * SECOND);
    assert_eq!(pair.sides[1].incoming.len(), 3);
}
