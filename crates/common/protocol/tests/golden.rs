//! Fixes the exact bytes of every signed record, and of the frames that carry them, in `golden.jsonl`.
//!
//! Relays upgrade independently, so a changed line is a protocol change. `UPDATE_EXPECT=1` rewrites
//! the file. The keys are derived from 32 equal bytes: 1 for the directory, 2 for the account, 3 for
//! the device, 4 and 5 for the relays, and 6 for the recipient.

use std::fmt::Debug;

use serde::{Serialize, de::DeserializeOwned};
use vireo_protocol::*;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    let records = add_signed_records(&mut vectors);
    add_peer_messages(&mut vectors, &records);
    add_link_frames(&mut vectors, &records);
    let flow = records.envelope.message.flow;
    add_session_frames(&mut vectors, records);
    add_ephemeral_frames(&mut vectors, flow);
    add_submit_many(&mut vectors);
    add_attachment_frames(&mut vectors, flow.sender);
    expect_test::expect_file!["golden.jsonl"].assert_eq(&vectors.0);
}

const TIME: Timestamp = Timestamp(1_800_000_000_000);

struct Records {
    route: Signed<Route>,
    committed: CommittedRoute,
    devices: Signed<DeviceList>,
    descriptor: Signed<RelayDescriptor>,
    login: Signed<Login>,
    release: Signed<Release>,
    envelope: Envelope,
}

fn add_signed_records(vectors: &mut Vectors) -> Records {
    let [directory_key, account_key, device_key, relay_key] = [1, 2, 3, 4].map(create_key);
    let (federation, account, device, relay) =
        (directory_key.to_id(), account_key.to_id(), device_key.to_id(), relay_key.to_id());
    let route = account_key.sign(federation, Route::new(account, relay));
    let devices =
        vec![Device { id: device, encryption_key: EncryptionKey([7; 32]), revoked: false }];
    let descriptor = RelayDescriptor {
        relay,
        version: 300,
        client_urls: vec!["https://relay.example".into()],
        peer_addresses: vec!["relay.example:7400".into()],
        protocol_versions: vec![1],
    };
    let release = Release {
        account,
        rank: route.rank(),
        fence_epoch: 2,
        source: relay,
        destination: create_key(5).to_id(),
        digest: Digest([8; 32]),
    };
    let flow = FlowId { sender: account, device, recipient: create_key(6).to_id() };
    let messages = [1, 2, 3].map(|byte| Message {
        flow,
        key: MessageKey::new(TIME, [byte; 10]),
        ciphertext: vec![byte; 5].into(),
    });

    for envelope in Envelope::sign_batch(&messages, federation, &device_key) {
        vectors.add_signed("Envelope", envelope);
    }
    vectors.add_signed(
        "Prekey",
        device_key.sign(federation, Prekey { device, key: EncryptionKey([9; 32]), fallback: true }),
    );
    vectors.add_signed(
        "Receipt",
        relay_key.sign(federation, Receipt { relay, boot_id: 1 << 40, durable_index: 129 }),
    );
    let preferred_home = create_key(5).to_id();
    let preferences = StandbyPreferences { preferred_homes: vec![preferred_home], any_relay: true };
    let policy = StandbyPolicy::sign(&account_key, federation, *route, &preferences);
    let policy = vectors.add_signed("StandbyPolicy", policy);
    let mut current = *route;
    for home in [preferred_home, create_key(7).to_id()] {
        let hop =
            CommittedRoute::sign(policy.derive_route(&current, home).unwrap(), &directory_key);
        current = *vectors.add_signed("CommittedRoute", hop);
    }
    Records {
        route: vectors.add_signed("Route", route),
        committed: vectors
            .add_signed("CommittedRoute", CommittedRoute::sign(route, &directory_key)),
        devices: vectors.add_signed(
            "DeviceList",
            account_key.sign(federation, DeviceList { account, version: 2, devices }),
        ),
        descriptor: vectors.add_signed("RelayDescriptor", relay_key.sign(federation, descriptor)),
        login: vectors.add_signed(
            "Login",
            device_key.sign(federation, Login { relay, nonce: Nonce([10; _]), account, device }),
        ),
        release: vectors.add_signed("Release", relay_key.sign(federation, release)),
        envelope: vectors
            .add_signed("Envelope", Envelope::sign(messages[0].clone(), federation, &device_key)),
    }
}

fn add_peer_messages(vectors: &mut Vectors, records: &Records) {
    let Message { flow, key, .. } = records.envelope.message;
    let operations = [
        FlowOperation::new_deliver(records.envelope.clone(), Some(MessageKey::new(TIME, [0; 10]))),
        FlowOperation::Cancel { flow, key },
        FlowOperation::ConfirmRetire { flow, key },
    ];
    let verdicts = [
        Verdict::Delivered,
        Verdict::Expired(ExpiryReason::Deadline),
        Verdict::Expired(ExpiryReason::AccountNotFound),
        Verdict::Expired(ExpiryReason::SenderBlocked),
        Verdict::Expired(ExpiryReason::AccountClosed),
        Verdict::Cancelled { delivered_through: key },
        Verdict::OutOfOrder,
        Verdict::RetryLater,
        Verdict::Moving,
        Verdict::Moved(Box::new(records.committed)),
        Verdict::Refused,
    ];
    let rows = vec![Row { key: vec![1].into(), value: Some(encode(&records.devices).into()) }];
    let chunk = Chunk { rows, estimated_bytes: 1000, release: Some(records.release) };
    let results = [
        PullResult::Chunk(chunk),
        PullResult::Restart,
        PullResult::NotOffered,
        PullResult::Damaged,
    ];

    let mut messages = vec![
        PeerMessage::Retire { flow, incarnation: 1, highest_key: key },
        PeerMessage::Pull(Pull { route: records.route, transfer_id: 11, chunk_index: 12 }),
        PeerMessage::OfferMove { route: records.route, current: Box::new(records.committed) },
        PeerMessage::RouteUpdate(records.committed),
    ];
    messages.extend(operations.map(|operation| {
        PeerMessage::FlowRequest(FlowRequest {
            sender_route: records.committed,
            incarnation: 1,
            attempt: 2,
            backlog: true,
            operation,
        })
    }));
    messages.extend(verdicts.map(|verdict| {
        PeerMessage::FlowReply(FlowReply { flow, key, incarnation: 1, attempt: 2, verdict })
    }));
    messages.extend(results.map(|result| {
        PeerMessage::PullReply(PullReply {
            account: flow.sender,
            transfer_id: 11,
            chunk_index: 12,
            result,
        })
    }));
    messages.iter().for_each(|message| vectors.add_value("PeerMessage", message));
}

fn add_link_frames(vectors: &mut Vectors, records: &Records) {
    let receipt = Receipt { relay: create_key(4).to_id(), boot_id: 7, durable_index: 8 };
    let query = KeyQuery { account: records.route.account, claim_devices: Vec::new() };
    let frames = [
        LinkFrame::Hello { protocol_versions: vec![2] },
        LinkFrame::Hello { protocol_versions: vec![2, 3] },
        LinkFrame::Hello { protocol_versions: SUPPORTED_PROTOCOL_VERSIONS.to_vec() },
        LinkFrame::Receipt(create_key(4).sign(create_key(1).to_id(), receipt)),
        LinkFrame::Credit { completed_bytes: 300, window_bytes: 49_152 },
        LinkFrame::Ping,
        LinkFrame::Message(PeerMessage::RouteUpdate(records.committed)),
        LinkFrame::KeyRequest(3, query),
        LinkFrame::KeyResponse(3, Err(ApiError::new(ErrorCode::Unavailable, "detail"))),
        LinkFrame::Pong,
        LinkFrame::FailoverHello { protocol_versions: vec![2] },
        LinkFrame::AlreadyConnected,
        LinkFrame::OfferRefused(OfferRefusal::PeerPortUnreachable),
    ];
    let compact_frames = [
        LinkFrame::CompactDeliver(CompactDeliver {
            reference: Some(300),
            route: (2, 1, true, Some(Hop { count: 3, any_relay: true })),
            incarnation: 4,
            attempt: 5,
            backlog: false,
            envelope: records.envelope.clone(),
            previous_key: None,
            extensions: Extensions::default(),
        }),
        LinkFrame::CompactDelivered { reference: 300, is_recipient_offline: true },
        LinkFrame::CompactReceipt { durable_index: 9, signature: records.envelope.signature },
    ];
    frames.iter().chain(&compact_frames).for_each(|frame| vectors.add_value("LinkFrame", frame));
}

fn add_ephemeral_frames(vectors: &mut Vectors, flow: FlowId) {
    let message = Ephemeral { flow, sent_at: TIME, ciphertext: vec![1; 5].into() };
    let message = Box::new(
        vectors.add_signed("Ephemeral", create_key(3).sign(create_key(1).to_id(), message)),
    );
    let request = Request::SendEphemeral(message.clone());
    vectors.add_value("ClientFrame", &ClientFrame { request_id: 3, request });
    vectors.add_value("LinkFrame", &LinkFrame::Ephemeral(message.clone()));
    vectors.add_value("RelayFrame", &RelayFrame::Ephemeral(message));
}

fn add_attachment_frames(vectors: &mut Vectors, owner: AccountId) {
    use attachment::*;
    let (id, chunk) = (AttachmentId([9; 16]), Blob::from(vec![1; 17]));
    let query = ChunkQuery { owner, id, index: 1 };
    let requests = [
        create_attachment(id, 65_537).request,
        put_chunk(id, 1, chunk.clone()).request,
        delete_attachment(id).request,
        list_attachments(Some(id)).request,
        abort_upload(id).request,
    ];
    for request in requests.map(Request::Account).into_iter().chain([Request::GetChunk(query)]) {
        vectors.add_value("ClientFrame", &ClientFrame { request_id: 5, request });
    }
    let stored_chunks = vec![ChunkRange { start: 1, end: 2 }];
    let stored = StoredAttachment { id, length: 65_537, expires_at: TIME, stored_chunks };
    for response in [
        AccountResponse::Attachment(stored.clone()),
        AccountResponse::Attachments(vec![stored]),
        AccountResponse::Chunk(chunk.clone()),
    ] {
        let result = Ok(Response::Account(response));
        vectors.add_value("RelayFrame", &RelayFrame::Response { request_id: 5, result });
    }
    vectors.add_value("LinkFrame", &LinkFrame::ChunkRequest(5, query));
    vectors.add_value("LinkFrame", &LinkFrame::ChunkResponse(5, Ok(chunk)));
}

fn add_submit_many(vectors: &mut Vectors) {
    let create_copy =
        |(byte, part): (u8, &'static str)| MessageCopy::new(create_key(byte).to_id(), part.into());
    let request = SubmitMany::sign(
        create_key(2).to_id(),
        MessageKey::new(TIME, [7; 10]),
        SharedBody { head: "head".into(), tail: "tail".into() },
        [(5, ""), (6, "part"), (7, "")].map(create_copy).to_vec(),
        1,
        create_key(1).to_id(),
        &create_key(3),
    );
    let request = AccountRequest::SubmitMany(Box::new(vectors.add_signed("SubmitMany", request)));
    vectors.add_value(
        "ClientFrame",
        &ClientFrame { request_id: 3, request: Request::Account(request) },
    );
    let results =
        vec![Ok(MessageStatus::Pending), Err(ApiError::new(ErrorCode::KeyConflict, "detail"))];
    let result = Ok(Response::Account(AccountResponse::SavedMany(results)));
    vectors.add_value("RelayFrame", &RelayFrame::Response { request_id: 3, result });
}

fn add_session_frames(vectors: &mut Vectors, records: Records) {
    let Message { flow, key, .. } = records.envelope.message;
    let initial_state = Some(InitialState { devices: records.devices, standby_routes: Vec::new() });
    let cursor = Cursor { incarnation: 1, position: 2 };
    for request in [
        Request::Login(records.login),
        Request::Account(AccountRequest::Submit(Submit::new(records.envelope.clone(), None, 1))),
        Request::Account(AccountRequest::GetStatus(key)),
        Request::Account(AccountRequest::ReadTimeline(ReadTimeline {
            after: cursor,
            limit: 100,
            archived: false,
        })),
        Request::Account(AccountRequest::Acknowledge(cursor)),
        Request::Subscribe(cursor),
        Request::Place {
            placement: Placement { route: records.route, initial_state },
            invite: Some("invite".into()),
        },
    ] {
        vectors.add_value("ClientFrame", &ClientFrame { request_id: 3, request });
    }

    let federation = FederationInfo {
        id: create_key(1).to_id(),
        delivery_window_ms: 604_800_000,
        directory_addresses: vec!["directory.example:7500".into()],
    };
    let mut frames = vec![
        RelayFrame::Hello {
            info: RelayInfo { descriptor: records.descriptor, federation, time: TIME },
            nonce: records.login.nonce,
        },
        RelayFrame::Response {
            request_id: 3,
            result: Ok(Response::Account(AccountResponse::Saved(MessageStatus::Pending))),
        },
        RelayFrame::Resolved { key, status: MessageStatus::Delivered },
        RelayFrame::Closing(
            ApiError::new(ErrorCode::Moved, "detail")
                .with_route(records.committed)
                .with_retry_after_ms(250),
        ),
    ];
    let events = [
        Event::Message(records.envelope),
        Event::Expired { flow, key, reason: ExpiryReason::Deadline },
        Event::Unknown { flow, key },
        Event::Reset,
    ];
    frames.extend(events.map(|event| {
        RelayFrame::Entry(TimelineEntry { incarnation: 1, position: 2, appended_at: TIME, event })
    }));
    frames.iter().for_each(|frame| vectors.add_value("RelayFrame", frame));
}

#[derive(Default)]
struct Vectors(String);

impl Vectors {
    /// Also fixes the JSON form, and checks that the signature is valid in one federation only.
    fn add_signed<T: Verify + Clone + Debug + PartialEq + Serialize + DeserializeOwned>(
        &mut self,
        type_name: &str,
        value: T,
    ) -> T {
        assert!(value.clone().verify(create_key(1).to_id()).is_ok(), "{type_name}");
        assert!(value.clone().verify(create_key(5).to_id()).is_err(), "{type_name}");
        let json = serde_json::to_string(&value).unwrap();
        assert_eq!(serde_json::from_str::<T>(&json).unwrap(), value);
        self.add_line(type_name, &value, &format!(r#","json":{json}"#));
        value
    }

    fn add_value<T: Debug + PartialEq + Serialize + DeserializeOwned>(
        &mut self,
        type_name: &str,
        value: &T,
    ) {
        self.add_line(type_name, value, "");
    }

    fn add_line<T: Debug + PartialEq + Serialize + DeserializeOwned>(
        &mut self,
        type_name: &str,
        value: &T,
        extra_fields: &str,
    ) {
        let bytes = encode(value);
        assert_eq!(&decode::<T>(&bytes).unwrap(), value);
        assert!(
            (0..bytes.len()).all(|length| decode::<T>(&bytes[..length]).is_err()),
            "a prefix of {type_name} decodes"
        );
        self.0 += &format!(
            "{{\"type\":\"{type_name}\",\"hex\":\"{}\"{extra_fields}}}\n",
            hex::encode(bytes)
        );
    }
}

fn create_key(byte: u8) -> SecretKey {
    SecretKey::from_seed([byte; 32])
}
