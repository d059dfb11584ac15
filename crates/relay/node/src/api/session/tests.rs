use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tungstenite::protocol::{Role, WebSocket};
use vireo_protocol::{
    Envelope, Event, FlowId, Message, MessageKey, MessageStatus, Signature, Timestamp, decode,
};

use super::*;

/// A session, the timeline that it subscribes to, and the device that reads it.
struct Fixture {
    session: Arc<Session>,
    last_position: u64,
    pending_read: Option<PageRequest>,
    received: Vec<RelayFrame>,
}

impl Fixture {
    fn new(last_position: u64) -> Self {
        let session = Session::new(Arc::default());
        let pending_read = Some(session.subscribe(Some(1), Cursor { incarnation: 1, position: 0 }));
        Self { session, last_position, pending_read, received: Vec::new() }
    }

    fn append_entry(&mut self) {
        self.last_position += 1;
        let entry = create_entry(self.last_position);
        self.session.push_entry(get_cursor(&entry), &RelayFrame::Entry(entry));
    }

    fn complete_read(&mut self) {
        let Some(request) = self.pending_read.take() else { return };
        let last_position = self.last_position;
        let positions = request.after.position + 1..=last_position;
        let entries = positions.take(3).map(create_entry).collect();
        let page =
            TimelinePage { incarnation: 1, first_retained_position: 1, last_position, entries };
        self.session.push_page(request, Ok(page));
    }

    /// Performs the connection's next action, and returns whether there was one.
    fn run_action(&mut self) -> bool {
        match self.session.poll_action() {
            Action::Write(bytes) => {
                let mut device =
                    WebSocket::from_partially_read(std::io::empty(), bytes, Role::Client, None);
                while let Ok(tungstenite::Message::Binary(frame)) = device.read() {
                    self.received.push(decode(&frame).unwrap());
                }
            }
            Action::ReadPage(request) => assert!(self.pending_read.replace(request).is_none()),
            Action::Close | Action::Wait => return false,
        }
        true
    }

    fn receive_positions(&mut self) -> Vec<u64> {
        self.complete_read();
        while self.run_action() {
            self.complete_read();
        }
        let get_position = |frame: &RelayFrame| match frame {
            RelayFrame::Entry(entry) => Some(entry.position),
            _ => None,
        };
        self.received.iter().filter_map(get_position).collect()
    }
}

fn create_entry(position: u64) -> TimelineEntry {
    let flow = FlowId { sender: [1; 32].into(), device: [2; 32].into(), recipient: [3; 32].into() };
    let message = Message { flow, key: MessageKey::MIN, ciphertext: vec![0; 70_000].into() };
    let envelope = Envelope { message, proof: Vec::new(), signature: Signature([0; 64]) };
    let event = Event::Message(envelope);
    TimelineEntry { incarnation: 1, position, appended_at: Timestamp(0), event }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn each_position_is_pushed_once_in_order_in_bounded_memory(steps in vec(0..6u8, 0..60)) {
        let mut fixture = Fixture::new(2);
        for step in steps {
            match step {
                0 => fixture.complete_read(),
                1 => _ = fixture.run_action(),
                _ => fixture.append_entry(),
            }
            prop_assert!(fixture.session.queue.lock().output.len() < 2 * MAX_PUSHED_BYTES);
        }
        let expected: Vec<u64> = (1..=fixture.last_position).collect();
        prop_assert_eq!(fixture.receive_positions(), expected);
    }
}

#[test]
fn page_of_an_ended_subscription_is_not_pushed() {
    let mut fixture = Fixture::new(2);
    fixture.session.unsubscribe();
    fixture.session.subscribe(Some(2), Cursor { incarnation: 1, position: 0 });
    assert_eq!(fixture.receive_positions(), [0; 0]);
}

#[test]
fn refused_subscription_is_counted() {
    let mut fixture = Fixture::new(0);
    let refusal = ApiError::new(ErrorCode::Moving, "");
    fixture.session.push_page(fixture.pending_read.take().unwrap(), Err(refusal));
    let (mut registry, mut text) = Default::default();
    fixture.session.metrics.register(&mut registry);
    prometheus_client::encoding::text::encode::<String>(&mut text, &registry).unwrap();
    assert!(text.contains("api_refusals_total{code=\"moving\"} 1\n"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn refused_page_is_read_again_after_a_delay() {
    let mut fixture = Fixture::new(5);
    fixture.complete_read();
    while fixture.run_action() {}
    let refusal = ApiError::new(ErrorCode::Overloaded, "");
    fixture.session.push_page(fixture.pending_read.take().unwrap(), Err(refusal));
    assert_eq!(fixture.receive_positions(), [1, 2, 3]);
    tokio::time::advance(PAGE_RETRY_DELAY).await;
    assert_eq!(fixture.receive_positions(), [1, 2, 3, 4, 5]);
}

#[test]
fn session_closes_when_unread_notifications_reach_the_bound() {
    let mut fixture = Fixture::new(0);
    let frame = RelayFrame::Resolved { key: MessageKey::MIN, status: MessageStatus::Delivered };
    let frame_count = MAX_OUTPUT_BYTES / 16;
    (0..frame_count).for_each(|_| fixture.session.send_frame(&frame));
    fixture.run_action();
    assert!(fixture.received.len() < frame_count);
    assert!(matches!(fixture.received.last(), Some(RelayFrame::Closing(_))));
}

#[tokio::test(start_paused = true)]
async fn notifications_wait_for_another_frame_only_within_the_requested_delay() {
    let mut fixture = Fixture::new(0);
    fixture.complete_read();
    let session = fixture.session.clone();
    let mut count_frames = || {
        fixture.run_action();
        std::mem::take(&mut fixture.received).len()
    };
    let send_notifications = || {
        session.expect_notification();
        let (key, status) = (MessageKey::MIN, MessageStatus::Delivered);
        session.send_frame(&RelayFrame::Resolved { key, status });
        session.send_response(NOTIFICATION_REQUEST_ID, 0, Ok(Response::Time(Timestamp(0))));
    };
    assert_eq!(count_frames(), 1);
    send_notifications();
    assert_eq!(count_frames(), 2);

    session.set_notification_delay(Duration::MAX);
    send_notifications();
    assert_eq!(count_frames(), 0);
    session.send_response(2, 0, Ok(Response::Time(Timestamp(0))));
    assert_eq!(count_frames(), 3);

    let deadline = Instant::now() + MAX_NOTIFICATION_DELAY;
    for expected_count in [0, 4] {
        send_notifications();
        assert_eq!(session.get_poll_time(), Some(deadline));
        tokio::time::advance(MAX_NOTIFICATION_DELAY / 2).await;
        assert_eq!(count_frames(), expected_count);
    }
    assert_eq!(session.get_poll_time(), None);

    session.send_response(NOTIFICATION_REQUEST_ID, 0, Ok(Response::Time(Timestamp(0))));
    assert_eq!((count_frames(), session.get_poll_time()), (0, None));
    send_notifications();
    session.set_notification_delay(Duration::ZERO);
    assert_eq!(count_frames(), 3);
}
