//! The compact frames of protocol version 4, which omit what the other side already knows.

use std::collections::BTreeMap;

use vireo_protocol::{
    CommittedRoute, CompactDeliver, DeliverExtension, FlowId, FlowOperation, FlowReply,
    FlowRequest, LinkFrame, MessageKey, PeerMessage, Receipt, RelayId, Route, Signature, Signed,
    Verdict,
};

use crate::recent_copies::RecentCopies;

/// One side's state for one connection. Every frame of the connection must pass it, in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FrameCompactor {
    local: RelayId,
    peer: RelayId,
    next_reference: u64,
    /// The unanswered deliveries with a reference that this side has sent.
    sent: References,
    /// Those that it has received.
    received: References,
    sent_copies: RecentCopies,
    received_copies: RecentCopies,
    last_sent_receipt: Option<Receipt>,
    last_received_receipt: Option<Receipt>,
}

impl FrameCompactor {
    /// Creates the state of `local` for a new connection to `peer`.
    pub fn new(local: RelayId, peer: RelayId) -> Self {
        Self {
            local,
            peer,
            next_reference: 0,
            sent: References::default(),
            received: References::default(),
            sent_copies: RecentCopies::default(),
            received_copies: RecentCopies::default(),
            last_sent_receipt: None,
            last_received_receipt: None,
        }
    }

    /// Returns the form in which to send `frame`.
    pub fn compact_frame(&mut self, frame: LinkFrame) -> LinkFrame {
        match frame {
            LinkFrame::Message(PeerMessage::FlowRequest(request)) => self.compact_request(request),
            LinkFrame::Message(PeerMessage::FlowReply(ref reply)) => {
                match self.received.remove_request(&RequestId::from_reply(reply)) {
                    Some(reference) if reply.verdict == Verdict::Delivered => {
                        let is_recipient_offline = reply.is_recipient_offline();
                        LinkFrame::CompactDelivered { reference, is_recipient_offline }
                    }
                    _ => frame,
                }
            }
            LinkFrame::Receipt(Signed { record, signature }) => {
                let durable_index = record.durable_index;
                match self.last_sent_receipt.replace(record) {
                    Some(last) if Receipt { durable_index, ..last } == record => {
                        LinkFrame::CompactReceipt { durable_index, signature }
                    }
                    _ => frame,
                }
            }
            frame => frame,
        }
    }

    /// Reverses the peer's [`Self::compact_frame`]. Returns none for a frame that refers to nothing
    /// known, which is then lost like any message.
    pub fn expand_frame(&mut self, frame: LinkFrame) -> Option<LinkFrame> {
        match frame {
            LinkFrame::CompactCopy(deliver) => {
                let envelope = self.received_copies.apply_delta(&deliver.envelope)?;
                let mut deliver = deliver.with_envelope(envelope);
                deliver.extensions.0.push(DeliverExtension::SharedBody);
                Some(LinkFrame::Message(PeerMessage::FlowRequest(self.expand_request(deliver))))
            }
            LinkFrame::CompactDeliver(deliver) => {
                if deliver.extensions.contains(&DeliverExtension::SharedBody) {
                    self.received_copies.insert_base(deliver.envelope.clone());
                }
                Some(LinkFrame::Message(PeerMessage::FlowRequest(self.expand_request(deliver))))
            }
            LinkFrame::CompactDelivered { reference, is_recipient_offline } => {
                let RequestId { flow, key, incarnation, attempt } =
                    self.sent.remove_reference(reference)?;
                let mut reply =
                    FlowReply { flow, key, incarnation, attempt, verdict: Verdict::Delivered };
                if is_recipient_offline {
                    reply.mark_recipient_offline();
                }
                Some(LinkFrame::Message(PeerMessage::FlowReply(reply)))
            }
            LinkFrame::CompactReceipt { durable_index, signature } => {
                let record = Receipt { durable_index, ..self.last_received_receipt? };
                Some(LinkFrame::Receipt(Signed { record, signature }))
            }
            LinkFrame::Message(PeerMessage::FlowReply(ref reply)) => {
                self.sent.remove_request(&RequestId::from_reply(reply));
                Some(frame)
            }
            LinkFrame::Receipt(receipt) => {
                self.last_received_receipt = Some(receipt.record);
                Some(frame)
            }
            frame => Some(frame),
        }
    }

    fn compact_request(&mut self, request: FlowRequest) -> LinkFrame {
        let (route, id) = (request.sender_route.route, RequestId::from_request(&request));
        let is_implied = (route.account, route.home) == (id.flow.sender, self.local);
        if !(is_implied && request.is_route_unsigned()) {
            return LinkFrame::Message(PeerMessage::FlowRequest(request));
        }
        let FlowOperation::Deliver { envelope, previous_key, mut extensions } = request.operation
        else {
            unreachable!("only a `Deliver` has an unsigned route")
        };
        extensions.0.retain(|extension| *extension != DeliverExtension::UnsignedRoute);
        let reference = self.next_reference;
        self.next_reference += 1;
        let mut deliver = CompactDeliver {
            reference: self.sent.insert_request(reference, id).then_some(reference),
            route: (route.version, route.incarnation, route.standby, route.hop),
            incarnation: request.incarnation,
            attempt: request.attempt,
            backlog: request.backlog,
            envelope,
            previous_key,
            extensions,
        };
        if !deliver.extensions.contains(&DeliverExtension::SharedBody) {
            return LinkFrame::CompactDeliver(deliver);
        }
        let Some(delta) = self.sent_copies.compute_delta(&deliver.envelope) else {
            return LinkFrame::CompactDeliver(deliver);
        };
        deliver.extensions.0.retain(|extension| *extension != DeliverExtension::SharedBody);
        LinkFrame::CompactCopy(deliver.with_envelope(delta))
    }

    fn expand_request(&mut self, deliver: CompactDeliver) -> FlowRequest {
        let CompactDeliver { envelope, previous_key, mut extensions, .. } = deliver;
        extensions.0.push(DeliverExtension::UnsignedRoute);
        let (version, incarnation, standby, hop) = deliver.route;
        let (account, home) = (envelope.message.flow.sender, self.peer);
        let request = FlowRequest {
            sender_route: CommittedRoute {
                route: Route { account, version, incarnation, home, standby, hop },
                account_signature: Signature([0; 64]),
                directory_signature: Signature([0; 64]),
            },
            incarnation: deliver.incarnation,
            attempt: deliver.attempt,
            backlog: deliver.backlog,
            operation: FlowOperation::Deliver { envelope, previous_key, extensions },
        };
        if let Some(reference) = deliver.reference {
            self.received.insert_request(reference, RequestId::from_request(&request));
        }
        request
    }
}

/// What a reply echoes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct RequestId {
    key: MessageKey,
    attempt: u32,
    incarnation: u64,
    flow: FlowId,
}

impl RequestId {
    fn from_request(request: &FlowRequest) -> Self {
        let FlowRequest { incarnation, attempt, .. } = *request;
        Self {
            flow: request.flow(),
            key: request.key(),
            incarnation,
            attempt: attempt & ATTEMPT_MASK,
        }
    }

    /// Returns a short form for a map's key. Of two requests that share it, the second gets no reference.
    fn to_fingerprint(self) -> u64 {
        let words = self.key.0.as_chunks().0.iter().chain(&self.flow.sender.0.as_chunks().0[..1]);
        words.fold(self.attempt.into(), |hash: u64, word| {
            hash.rotate_left(21) ^ u64::from_be_bytes(*word)
        })
    }

    fn from_reply(reply: &FlowReply) -> Self {
        let FlowReply { flow, key, incarnation, .. } = *reply;
        Self { flow, key, incarnation, attempt: reply.attempt & ATTEMPT_MASK }
    }
}

/// A bounded one-to-one map between requests and their references.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct References {
    requests: BTreeMap<u64, RequestId>,
    /// By the request's fingerprint.
    references: BTreeMap<u64, u64>,
}

impl References {
    /// Returns false if the map is full, or already has `reference` or the fingerprint of `request`.
    fn insert_request(&mut self, reference: u64, request: RequestId) -> bool {
        // A request may never be answered.
        if let Some((&oldest, _)) = self.requests.first_key_value()
            && reference.saturating_sub(oldest) > MAX_REFERENCE_AGE
        {
            self.remove_reference(oldest);
        }
        let is_inserted = self.requests.len() < MAX_REFERENCE_COUNT
            && !self.requests.contains_key(&reference)
            && *self.references.entry(request.to_fingerprint()).or_insert(reference) == reference;
        if is_inserted {
            self.requests.insert(reference, request);
        }
        is_inserted
    }

    fn remove_reference(&mut self, reference: u64) -> Option<RequestId> {
        let request = self.requests.remove(&reference)?;
        self.references.remove(&request.to_fingerprint());
        Some(request)
    }

    fn remove_request(&mut self, request: &RequestId) -> Option<u64> {
        let reference = *self.references.get(&request.to_fingerprint())?;
        (self.requests[&reference] == *request).then(|| {
            self.remove_reference(reference);
            reference
        })
    }
}

/// The highest bit of a reply's attempt is a flag.
const ATTEMPT_MASK: u32 = u32::MAX >> 1;
/// For each direction: about 400 KiB, and 50,000 messages a second at a round trip of 20 ms. A busier
/// link shares each receipt among many messages, and so stays below the size of a quiet one.
const MAX_REFERENCE_COUNT: usize = 1024;
/// In later deliveries. A reply that is this late is dropped, and its flow times out.
const MAX_REFERENCE_AGE: u64 = 1 << 20;
