//! Fixes the exact key and value of each kind of stored row in `golden.txt`.
//!
//! Rows outlive upgrades and travel between relays in a move, so a changed line needs a new format
//! version. `UPDATE_EXPECT=1` rewrites the file.

use vireo_protocol::*;

use super::*;
use crate::timer::TimerKind;

#[test]
fn golden_rows_are_unchanged() {
    let rows = [format_relay_rows(), format_account_rows()].concat();
    expect_test::expect_file!["golden.txt"].assert_eq(&rows.concat());
}

const ACCOUNT: AccountId = AccountId([0x21; 32]);
const DEVICE: DeviceId = DeviceId([0x22; 32]);
const RELAY: RelayId = RelayId([0x23; 32]);
const FLOW: FlowId = FlowId { sender: ACCOUNT, device: DEVICE, recipient: AccountId([0x24; 32]) };
const SIGNATURE: Signature = Signature([0x25; 64]);
const TIME: Timestamp = Timestamp(1_800_000_000_000);
const ROUTE: Route =
    Route { account: ACCOUNT, version: 3, incarnation: 2, home: RELAY, standby: false, hop: None };

fn format_relay_rows() -> Vec<String> {
    let storage = StorageId::new(2, 5);
    let route = CommittedRoute {
        route: ROUTE,
        account_signature: SIGNATURE,
        directory_signature: Signature([0x26; 64]),
    };
    let release = Release {
        account: ACCOUNT,
        rank: 2.into(),
        fence_epoch: 1,
        source: RelayId([0x27; 32]),
        destination: RELAY,
        digest: Digest([0x28; 32]),
    };
    let entry = AccountEntry {
        hosting: Some(Hosting { route, storage, fence_epoch: Some(4) }),
        pending: None,
        tombstone: Some(Box::new(route)),
        claimed_version: 6,
        archives: vec![(1, storage)],
        retry_at: Some(TIME),
    };
    let mut rows = vec![
        format_row(
            "counters",
            build_counters_key(2),
            SlotCounters { next_storage_sequence: 1, account_count: 2, pending_message_count: 3 },
        ),
        format_row(
            "counter_deltas",
            build_counter_deltas_key(2),
            SlotCounters { account_count: u64::MAX, ..Default::default() },
        ),
        format_row("queue", OutboxId { storage, flow: FLOW }.queue_key(RELAY), ACCOUNT),
        format_row(
            "timer",
            Timer { kind: TimerKind::Collect, due_at: TIME, account: ACCOUNT, storage }.to_key(),
            Default::default(),
        ),
        format_row(
            "deferred_claim",
            build_deferred_claim_key(ACCOUNT),
            DeferredClaim {
                route: Signed { record: route.route, signature: route.account_signature },
                storage,
                due_at: TIME,
            },
        ),
        format_row("entry", build_entry_key(ACCOUNT), entry),
    ];
    for stage in [
        Stage::Create,
        Stage::Renew,
        Stage::Copy,
        Stage::Imported(attach_signature(release)),
        Stage::Claim(Some(RELAY)),
    ] {
        let pending = Some(Box::new(PendingRoute {
            route: attach_signature(ROUTE),
            storage: Some(storage),
            stage,
        }));
        rows.push(format_row(
            "entry",
            build_entry_key(ACCOUNT),
            AccountEntry { pending, ..Default::default() },
        ));
    }
    rows
}

fn format_account_rows() -> Vec<String> {
    let storage = StorageId::new(2, 5);
    let outbox = OutboxId { storage, flow: FLOW };
    let keys = [1, 2, 3].map(|byte| MessageKey::new(TIME, [byte; 10]));
    let header = Header {
        last_position: 7,
        trimmed_position: 6,
        timeline_bytes: 5,
        outbox_count: 4,
        outbox_bytes: 3,
        flow_record_count: 2,
        blocked_sender_count: 1,
        highest_key: keys[2],
        key_floor: keys[1],
        flow_floor: keys[0],
        has_push_subscriptions: true,
        is_closed: false,
        timers: [None, Some(TIME), None, None],
        extensions: Default::default(),
    };
    let devices =
        vec![Device { id: DEVICE, encryption_key: EncryptionKey([0x29; 32]), revoked: false }];
    let subscription =
        PushSubscription { endpoint: "https://push.example/1".into(), vapid_key: None };
    let prekey = attach_signature(Prekey {
        device: DEVICE,
        key: EncryptionKey([0x2a; 32]),
        fallback: false,
    });
    let envelope = Envelope {
        message: Message { flow: FLOW, key: keys[2], ciphertext: "text".into() },
        proof: vec![Digest([0x2b; 32])],
        signature: SIGNATURE,
    };
    let create_outbox_row = |extension: Option<_>| super::OutboxRow {
        stored_envelope: envelope.clone(),
        extensions: extension.into_iter().collect(),
    };
    let body_reference = super::BodyReference { key: keys[1], byte_count: 8 };
    let destination = Some(Destination { rank: ROUTE.rank(), incarnation: 2, home: RELAY });
    let mut rows = vec![
        format_row("header", storage.header_key(), header),
        format_row(
            "devices",
            storage.devices_key(),
            attach_signature(DeviceList { account: ACCOUNT, version: 2, devices }),
        ),
        format_row(
            "standby_routes",
            storage.standby_routes_key(),
            vec![attach_signature(Route { standby: true, ..ROUTE })],
        ),
        format_row(
            "push_subscriptions",
            storage.push_subscriptions_key(),
            vec![(DEVICE, subscription)],
        ),
        format_row(
            "cursor",
            storage.cursor_key(DEVICE),
            DeviceCursor { acknowledged_position: 6, last_active_at: TIME },
        ),
        format_row(
            "prekeys",
            storage.prekeys_key(DEVICE),
            DevicePrekeys {
                upload_sequence: Some(2),
                one_time_keys: [prekey].into(),
                fallback_key: None,
            },
        ),
        format_row("blocked_sender", storage.blocked_sender_key(FLOW.recipient), ()),
        format_row(
            "outgoing_flow",
            outbox.flow_key(),
            OutgoingFlow {
                last_key: keys[2],
                resolved_through: keys[0],
                transmitted_through: keys[1],
                pending_count: 2,
                destination,
            },
        ),
        format_row(
            "flow_record",
            storage.flow_record_key(FLOW),
            FlowRecord {
                delivered_through: keys[0],
                cancelled_through: keys[1],
                refusal_reason: Some(ExpiryReason::SenderBlocked),
                sender_route_rank: ROUTE.rank(),
            },
        ),
        format_row(
            "message_index",
            storage.message_index_key(FLOW, keys[2]),
            IndexedMessage { previous_key: keys[0], position: 7, byte_count: 216 },
        ),
        format_row("outbox", outbox.outbox_key(keys[2]), create_outbox_row(None)),
        format_row(
            "tagged outbox",
            outbox.outbox_key(keys[2]),
            create_outbox_row(Some(super::OutboxExtension::Tag(vireo_protocol::Tag([7; 16])))),
        ),
        format_row(
            "outbox with a shared body",
            outbox.outbox_key(keys[2]),
            create_outbox_row(Some(super::OutboxExtension::SharedBody(body_reference))),
        ),
        format_row(
            "shared body",
            storage.shared_body_key(keys[1]),
            vireo_protocol::SharedBody { head: "head".into(), tail: "tail".into() },
        ),
        format_row("copy count", storage.copy_count_key(keys[1]), 300),
        format_row(
            "timeline",
            storage.timeline_key(7),
            TimelineEntry {
                incarnation: 2,
                position: 7,
                appended_at: TIME,
                event: Event::Message(envelope),
            },
        ),
    ];
    for status in [
        MessageStatus::Pending,
        MessageStatus::Delivered,
        MessageStatus::Expired(ExpiryReason::Deadline),
        MessageStatus::Unknown,
    ] {
        rows.push(format_row(
            "key_record",
            storage.key_record_key(keys[0]),
            KeyRecord { digest: [0x2c; _], status, retain_until: Some(TIME) },
        ));
    }
    rows
}

fn format_row<T: serde::Serialize>(name: &str, key: Key<T>, value: T) -> String {
    let (key_bytes, value_bytes) =
        (bytes::Bytes::copy_from_slice(&key), bytes::Bytes::from(encode(&value)));
    format!("{name} {:?} key={key_bytes:x} value={value_bytes:x}\n", key.keyspace())
}

fn attach_signature<T>(record: T) -> Signed<T> {
    Signed { record, signature: SIGNATURE }
}
