//! Compact frames expand to the frames that were sent, and meet their size.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use vireo_link::{CreditUser, FrameCompactor, Link, Origin};
use vireo_protocol::*;

const IDS: [RelayId; 2] = [RelayId([1; 32]), RelayId([2; 32])];
const LENGTH_PREFIX_BYTES: usize = 4;

struct Pair([FrameCompactor; 2]);

impl Pair {
    fn new() -> Self {
        Self([FrameCompactor::new(IDS[0], IDS[1]), FrameCompactor::new(IDS[1], IDS[0])])
    }

    /// Sends `frame` from the side with `index`, and returns its size on the connection.
    #[track_caller]
    fn transfer_frame(&mut self, index: usize, frame: LinkFrame) -> usize {
        let bytes = encode(&self.0[index].compact_frame(frame.clone()));
        assert_eq!(self.0[1 - index].expand_frame(decode(&bytes).unwrap()), Some(frame));
        LENGTH_PREFIX_BYTES + bytes.len()
    }

    fn send_request(&mut self, index: u64) -> usize {
        self.transfer_frame(0, LinkFrame::Message(PeerMessage::FlowRequest(create_request(index))))
    }

    fn send_copy(&mut self, copy: &Envelope) -> usize {
        self.transfer_frame(0, create_copy_frame(copy))
    }

    fn send_reply(&mut self, index: u64, verdict: Verdict) -> usize {
        let request = create_request(index);
        let (flow, key, attempt) = (request.flow(), request.key(), request.attempt);
        let mut reply = FlowReply { flow, key, incarnation: 1, attempt, verdict };
        if reply.verdict == Verdict::Delivered && index % 2 == 1 {
            reply.mark_recipient_offline();
        }
        self.transfer_frame(1, LinkFrame::Message(PeerMessage::FlowReply(reply)))
    }

    fn send_receipt(&mut self, index: usize, boot_id: u64, durable_index: u64) -> usize {
        let record = Receipt { relay: IDS[index], boot_id, durable_index };
        self.transfer_frame(
            index,
            LinkFrame::Receipt(Signed { record, signature: Signature([3; 64]) }),
        )
    }
}

#[test]
fn recent_deliveries_raise_the_read_limit_for_their_verdicts_up_to_a_bound() {
    let now = std::time::Duration::ZERO;
    let mut link = Link::new(now, IDS[0], IDS[1], 0);
    let id = link.handle_connection(now, Origin::Dialed, now, PROTOCOL_VERSION).unwrap();
    let idle_limit = link.get_read_limit();
    let credit = LinkFrame::Credit { completed_bytes: 0, window_bytes: u64::MAX };
    link.handle_frame(now, id, credit).unwrap();
    assert_eq!(link.get_read_limit(), idle_limit, "the peer has raised the limit");
    for index in 0..10_000 {
        let message = PeerMessage::FlowRequest(create_request(index));
        let user = CreditUser { partition_index: 0, class: vireo_core::TrafficClass::Live };
        link.reserve_credit(user, message.get_credit_bytes() as u64);
        link.send_frame(now, LinkFrame::Message(message));
        link.poll_transmit(id, || None);
    }
    assert_eq!(link.get_read_limit(), idle_limit + (4 << 20));
    (0..60).for_each(|_| _ = link.take_demand());
    assert_eq!(link.get_read_limit(), idle_limit);
}

#[test]
fn verdict_and_credit_wait_for_a_delivery_or_the_next_period_only_while_batching() {
    let now = std::time::Duration::ZERO;
    let mut link = Link::new(now, IDS[0], IDS[1], 0);
    let id = link.handle_connection(now, Origin::Dialed, now, PROTOCOL_VERSION).unwrap();
    let count_frames = |link: &mut Link| link.poll_transmit(id, || None).len();
    let send_delivery = |link: &mut Link| {
        let message = PeerMessage::FlowRequest(create_request(0));
        let user = CreditUser { partition_index: 0, class: vireo_core::TrafficClass::Live };
        link.reserve_credit(user, message.get_credit_bytes() as u64);
        link.send_frame(now, LinkFrame::Message(message));
        count_frames(link)
    };
    let send_verdict = |link: &mut Link, verdict, credit_bytes| {
        let request = create_request(1);
        let (flow, key) = (request.flow(), request.key());
        let reply = FlowReply { flow, key, incarnation: 1, attempt: 0, verdict };
        link.send_frame(now, LinkFrame::Message(PeerMessage::FlowReply(reply)));
        link.complete_delivery(id, credit_bytes);
        count_frames(link)
    };
    send_delivery(&mut link);
    link.start_batching_period(false);
    assert_eq!(send_verdict(&mut link, Verdict::Delivered, 100), 2);

    assert_eq!(send_delivery(&mut link), 1);
    link.start_batching_period(true);
    assert_eq!(send_verdict(&mut link, Verdict::Delivered, 100), 0);
    assert_eq!(send_delivery(&mut link), 3);
    assert_eq!(send_verdict(&mut link, Verdict::RetryLater, 100), 2);
    assert_eq!(send_verdict(&mut link, Verdict::Delivered, 4096), 2);
    assert_eq!(send_verdict(&mut link, Verdict::Delivered, 100), 0);
    link.start_batching_period(true);
    assert_eq!(count_frames(&mut link), 2);
    assert_eq!(send_verdict(&mut link, Verdict::Delivered, 100), 0);

    // The last period had no delivery.
    link.start_batching_period(true);
    assert_eq!(count_frames(&mut link), 2);
    assert_eq!(send_verdict(&mut link, Verdict::Delivered, 100), 2);
}

#[test]
fn envelope_of_790_bytes_takes_under_1000_with_a_receipt_in_each_direction() {
    let mut pair = Pair::new();
    let mut exchange_message = |index: u64| {
        let credit = LinkFrame::Credit { completed_bytes: 1 << 27, window_bytes: 1 << 20 };
        let receipts = [0, 1].map(|side| pair.send_receipt(side, u64::MAX, (1 << 27) + index));
        let message = pair.send_request(index) + pair.send_reply(index, Verdict::Delivered);
        (message, receipts[0] + receipts[1] + pair.transfer_frame(1, credit))
    };
    exchange_message(0);
    assert_eq!(exchange_message(1), (830, 158));
}

#[test]
fn replies_expand_in_any_order_also_beyond_the_references_and_for_repeated_requests() {
    let mut pair = Pair::new();
    for index in (0..3000).chain([0, 1]) {
        pair.send_request(index);
    }
    for index in (0..3000).rev().chain([0, 1]) {
        pair.send_reply(
            index,
            if index % 3 == 0 { Verdict::RetryLater } else { Verdict::Delivered },
        );
    }
    // Every reference is free again.
    for index in 0..1024 {
        pair.send_request(index);
    }
    assert!((0..1024).all(|index| pair.send_reply(index, Verdict::Delivered) < 10));
}

#[test]
fn verdict_never_takes_the_reference_of_another_flow_with_the_same_key() {
    let mut pair = Pair::new();
    pair.send_request(0);
    let request = create_request(0);
    let flow = FlowId { recipient: AccountId([9; 32]), ..request.flow() };
    let (key, attempt, verdict) = (request.key(), request.attempt, Verdict::Delivered);
    let reply = FlowReply { flow, key, incarnation: 1, attempt, verdict };
    assert!(pair.transfer_frame(1, LinkFrame::Message(PeerMessage::FlowReply(reply))) > 100);
    assert!(pair.send_reply(0, Verdict::Delivered) < 10);
}

#[test]
fn receipt_of_another_boot_and_a_signed_route_are_sent_whole() {
    let mut pair = Pair::new();
    let sizes =
        [(1, 1), (1, 2), (2, 3), (2, 4)].map(|(boot, index)| pair.send_receipt(0, boot, index));
    assert_eq!(sizes, [103, 70, 103, 70]);
    let mut request = create_request(0);
    request.sender_route.account_signature = Signature([4; 64]);
    let FlowOperation::Deliver { extensions, .. } = &mut request.operation else { unreachable!() };
    extensions.0.pop();
    pair.transfer_frame(0, LinkFrame::Message(PeerMessage::FlowRequest(request)));
}

#[test]
fn frame_that_refers_to_nothing_is_dropped() {
    let mut pair = Pair::new();
    let verdict = LinkFrame::CompactDelivered { reference: 0, is_recipient_offline: false };
    let receipt = LinkFrame::CompactReceipt { durable_index: 1, signature: Signature([0; 64]) };
    assert_eq!([verdict, receipt].map(|frame| pair.0[0].expand_frame(frame)), [None, None]);
}

#[test]
fn further_copy_takes_at_most_300_bytes_whichever_copies_a_link_carries() {
    let copies = create_copies(1, 1000, 600, |_| 0);
    let compute_mean = |stride| {
        let mut pair = Pair::new();
        let sizes = Vec::from_iter(copies.iter().step_by(stride).map(|copy| pair.send_copy(copy)));
        assert!(sizes[0] > 900 && sizes[1..].iter().all(|size| *size <= 300), "{sizes:?}");
        sizes[1..].iter().sum::<usize>() / (sizes.len() - 1)
    };
    assert_eq!([1, 9, 400].map(compute_mean), [138, 237, 299]);
}

#[test]
fn interleaved_copies_expand_also_after_their_base_has_been_dropped() {
    let mut random = StdRng::seed_from_u64(1);
    let create_submit = |index: usize| {
        let body_length = [0, 600, 16_384][index % 3];
        create_copies(index as u64, 8, body_length, |copy| {
            [0, 0, 7, 400, 20_000][(index + copy) % 5]
        })
    };
    for submit_count in [3, 50] {
        let mut copies = Vec::from_iter((1..=submit_count).flat_map(create_submit));
        copies.extend_from_within(..10);
        copies.shuffle(&mut random);
        let mut pair = Pair::new();
        let sent_bytes: usize = copies.iter().map(|copy| pair.send_copy(copy)).sum();
        assert!(
            sent_bytes < copies.iter().map(Envelope::byte_count).sum::<usize>() + 40 * copies.len()
        );
    }
}

#[test]
fn delta_that_fits_no_base_is_dropped() {
    let copies = create_copies(1, 2, 600, |_| 0);
    let changes: [fn(&mut EnvelopeDelta); 4] = [
        |delta| delta.base_index = 1,
        |delta| delta.shared_lengths = (601, 0),
        |delta| delta.shared_lengths = (300, 301),
        |delta| delta.shared_digest_count = 2,
    ];
    for change in changes {
        let mut pair = Pair::new();
        pair.send_copy(&copies[0]);
        let mut frame = pair.0[0].compact_frame(create_copy_frame(&copies[1]));
        let LinkFrame::CompactCopy(deliver) = &mut frame else { panic!("{frame:?} is no delta") };
        change(&mut deliver.envelope);
        assert_eq!(pair.0[1].expand_frame(frame), None);
    }
}

fn create_copies(
    timestamp: u64,
    copy_count: usize,
    body_length: usize,
    get_part_length: impl Fn(usize) -> usize,
) -> Vec<Envelope> {
    let create_copy = |index: usize| {
        MessageCopy::new(
            AccountId([index as u8; 32]),
            vec![index as u8; get_part_length(index)].into(),
        )
    };
    let head = vec![timestamp as u8; body_length / 3].into();
    let body = SharedBody { head, tail: vec![0; body_length - body_length / 3].into() };
    let (key, device_key) =
        (MessageKey::new(Timestamp(timestamp), [0; 10]), SecretKey::from_seed([5; 32]));
    let (sender, copies) = (AccountId([0; 32]), (0..copy_count).map(create_copy).collect());
    let request =
        SubmitMany::sign(sender, key, body, copies, 1, FederationId([9; 32]), &device_key);
    request.to_submits().into_iter().map(|submit| submit.envelope).collect()
}

fn create_copy_frame(copy: &Envelope) -> LinkFrame {
    let mut request = create_request(0);
    let FlowOperation::Deliver { envelope, extensions, .. } = &mut request.operation else {
        unreachable!()
    };
    *envelope = copy.clone();
    extensions.0.insert(1, DeliverExtension::SharedBody);
    LinkFrame::Message(PeerMessage::FlowRequest(request))
}

/// Messages 2n and 2n + 1 have the same key, and different senders.
fn create_request(index: u64) -> FlowRequest {
    let sender = AccountId([index as u8 % 2; 32]);
    let flow = FlowId { sender, device: DeviceId([5; 32]), recipient: AccountId([6; 32]) };
    let key = MessageKey::new(Timestamp(index / 2), [0; 10]);
    let message = Message { flow, key, ciphertext: vec![0; 611].into() };
    let envelope = Envelope { message, proof: Vec::new(), signature: Signature([7; 64]) };
    assert_eq!(encode(&envelope).len(), 790);
    let extensions =
        Extensions(vec![DeliverExtension::Tag(Tag([8; 16])), DeliverExtension::UnsignedRoute]);
    let signature = Signature([0; 64]);
    let route = Route::new(sender, IDS[0]);
    FlowRequest {
        sender_route: CommittedRoute {
            route,
            account_signature: signature,
            directory_signature: signature,
        },
        incarnation: 1,
        attempt: 3,
        backlog: false,
        operation: FlowOperation::Deliver { envelope, previous_key: None, extensions },
    }
}
