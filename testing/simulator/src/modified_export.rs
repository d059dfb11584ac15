//! A move whose source sends arbitrary rows under a valid release.

use std::time::Duration;

use vireo_core::{Input, LinkState};
use vireo_protocol::attachment::{AttachmentId, AttachmentRequest, CHUNK_TAG_BYTES};
use vireo_protocol::{
    AccountRequest, AccountResponse, ApiError, Cursor, Digest, MessageStatus, PeerMessage,
    PullReply, PullResult, ReadTimeline, Row, encode,
};

use crate::fixtures::{DEVICES_PER_ACCOUNT, create_relay_id};
use crate::relay_pair::{ACCOUNTS, DELIVERY_WINDOW, RelayPair};

/// Returns whether `error` says that a destination has refused the rows of a move.
pub(crate) fn is_import_refusal(error: &ApiError) -> bool {
    error.detail.starts_with("the export of")
}

/// Moves an account whose rows `modify` changes in transit, and returns whether they were accepted.
///
/// Panics if the destination then panics, stays busy, inserts a key that is present, finds its data
/// damaged, dials a relay that does not exist or stops serving another account.
pub fn import_modified_export(modify: impl FnOnce(&mut Vec<Row>)) -> bool {
    run_modified_move(modify, |_| {}).is_some()
}

/// Returns the status, soon after the move, of a message that was queued before it, or `None` if the
/// rows were refused.
fn run_modified_move(
    modify_first_chunk: impl FnOnce(&mut Vec<Row>),
    modify_fenced_chunk: impl Fn(&mut Vec<Row>),
) -> Option<Result<AccountResponse, ApiError>> {
    let [account, contact, neighbor] = ACCOUNTS;
    let mut pair = RelayPair::new();
    assert!(pair.move_account(neighbor, |_| {}));
    let exchange_messages = |pair: &mut RelayPair| {
        pair.run_for(Duration::from_secs(1));
        pair.send_message(contact, account);
        pair.send_message(account, contact)
    };
    exchange_messages(&mut pair);
    exchange_messages(&mut pair);
    let acknowledge_position = |pair: &mut RelayPair, position| {
        for device_index in 0..DEVICES_PER_ACCOUNT {
            let request = AccountRequest::Acknowledge(Cursor { incarnation: 1, position });
            pair.send_request(account, device_index, request);
        }
    };
    acknowledge_position(&mut pair, 1);
    let (id, ciphertext) = (AttachmentId([1; 16]), vec![0; 1 + CHUNK_TAG_BYTES].into());
    for request in [
        AttachmentRequest::Create { id, length: 1 },
        AttachmentRequest::PutChunk { id, index: 0, ciphertext },
    ] {
        pair.send_request(account, 0, AccountRequest::Attachment(request));
    }
    pair.nodes[0].shared.link_states.insert(create_relay_id(0), LinkState::Connecting);
    exchange_messages(&mut pair);
    let queued_key = exchange_messages(&mut pair);

    let (mut modify, mut digest) = (Some(modify_first_chunk), Digest([0; 32]));
    let is_accepted = pair.move_account(account, |input| {
        let Input::Peer { message: PeerMessage::PullReply(reply), .. } = input else { return };
        let PullReply { result: PullResult::Chunk(chunk), .. } = reply else { return };
        if let Some(modify) = modify.take() {
            modify(&mut chunk.rows);
        } else if chunk.release.is_some() {
            modify_fenced_chunk(&mut chunk.rows);
        }
        digest = Digest::compute(&[&digest.0, &encode(&chunk.rows)]);
        chunk.release.iter_mut().for_each(|release| release.record.digest = digest);
    });
    if !is_accepted {
        assert!(pair.last_error.as_ref().is_some_and(is_import_refusal), "{:?}", pair.last_error);
        return None;
    }

    pair.nodes[0].shared.link_states.clear();
    pair.run_for(Duration::from_secs(1));
    let queued_status = pair.nodes[1].read_account(account, AccountRequest::GetStatus(queued_key));
    for _ in 0..2 {
        exchange_messages(&mut pair);
        let after = Cursor { incarnation: 1, position: 0 };
        let read = ReadTimeline { after, limit: 10, archived: false };
        pair.send_request(account, 0, AccountRequest::ReadTimeline(read));
        if let Ok(AccountResponse::Account(info)) =
            pair.nodes[1].read_account(account, AccountRequest::GetAccount)
        {
            acknowledge_position(&mut pair, info.last_position);
        }
        pair.run_for(DELIVERY_WINDOW);
    }
    pair.send_request(account, 0, AccountRequest::Attachment(AttachmentRequest::Delete(id)));
    let key = pair.send_message(neighbor, contact);
    let status = pair.nodes[1].read_account(neighbor, AccountRequest::GetStatus(key));
    assert_eq!(status, Ok(AccountResponse::Status(MessageStatus::Delivered)));
    assert_eq!(pair.report_count, 0, "a relay with an intact disk reports damage");
    Some(queued_status)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use vireo_protocol::{Envelope, MessageKey, TimelineEntry, Timestamp, decode};

    use super::*;

    const HEADER: u8 = 0;
    const DEVICES: u8 = 1;
    const BLOCKED_SENDERS: u8 = 6;
    const KEY_RECORDS: u8 = 7;
    const OUTGOING_FLOWS: u8 = 8;
    const FLOW_RECORDS: u8 = 9;
    const OUTBOX: u8 = 10;
    const TIMELINE: u8 = 11;

    /// Offsets in the value of an outgoing flow, which starts with `last_key`.
    const RESOLVED_THROUGH: usize = 16;
    const PENDING_COUNT: usize = 48;
    const DESTINATION_VERSION: usize = 50;

    #[test]
    fn malformed_row_is_refused() {
        assert!(import_modified_export(|_| {}));
        assert!(!import_modified_export(|rows| rows[0].value = Some(vec![0xff].into())));
    }

    #[test]
    fn rows_that_are_deleted_and_sent_again_are_accepted() {
        assert!(import_modified_export(|rows| {
            let deletions = rows.iter().filter(|row| row.key[0] != DEVICES);
            let deletions = deletions.map(|row| Row { value: None, ..row.clone() }).collect();
            *rows = [rows.clone(), deletions, rows.clone()].concat();
        }));
    }

    #[test]
    fn third_device_list_of_a_chunk_is_refused() {
        assert!(!import_modified_export(|rows| {
            let row = find_last_row(rows, DEVICES).clone();
            rows.extend([row.clone(), row]);
        }));
    }

    #[test]
    fn missing_or_uncounted_row_is_refused() {
        for table in [OUTGOING_FLOWS, FLOW_RECORDS, OUTBOX, TIMELINE] {
            let is_accepted =
                import_modified_export(|rows| find_last_row(rows, table).value = None);
            assert!(!is_accepted, "table {table}");
        }
        let row = Row { key: vec![BLOCKED_SENDERS; 33].into(), value: Some(Vec::new().into()) };
        assert!(!import_modified_export(|rows| rows.push(row)));
        // The header starts with `last_position`.
        assert!(!import_modified_export(|rows| edit_value(rows, HEADER, |header| header[0] += 1)));
        assert!(!import_modified_export(|rows| {
            let header = &mut find_last_row(rows, HEADER).value;
            *header = Some([&encode(&(1_u64 << 35)), &header.take().unwrap()[1..]].concat().into());
        }));
    }

    #[test]
    fn timeline_with_other_positions_is_refused() {
        for positions in [[0, 2, 3, 4], [0, 2, 3, 5]] {
            let is_accepted = import_modified_export(|rows| {
                let timeline = rows.iter_mut().filter(|row| row.key[0] == TIMELINE);
                for (row, position) in timeline.zip(positions) {
                    let entry: TimelineEntry = decode(row.value.as_ref().unwrap()).unwrap();
                    row.value = Some(encode(&TimelineEntry { position, ..entry }).into());
                    row.key = [&[TIMELINE][..], &position.to_be_bytes()].concat().into();
                }
            });
            assert!(!is_accepted, "positions {positions:?}");
        }
    }

    #[test]
    fn key_record_above_the_highest_key_is_refused() {
        assert!(!import_modified_export(|rows| {
            find_last_row(rows, KEY_RECORDS).key = vec![KEY_RECORDS; 17].into();
        }));
    }

    #[test]
    fn flow_that_contradicts_its_outbox_rows_is_refused() {
        let edits: [fn(&mut [u8]); 4] = [
            |flow| flow[PENDING_COUNT] -= 1,
            |flow| flow[PENDING_COUNT] += 1,
            |flow| flow.copy_within(..RESOLVED_THROUGH, RESOLVED_THROUGH),
            |flow| flow[RESOLVED_THROUGH - 1] -= 1,
        ];
        for (index, edit) in edits.into_iter().enumerate() {
            let is_accepted = import_modified_export(|rows| edit_value(rows, OUTGOING_FLOWS, edit));
            assert!(!is_accepted, "edit {index}");
        }
    }

    #[test]
    fn outbox_row_that_a_later_chunk_replaces_with_a_resolved_key_is_refused() {
        let resolved_key = MessageKey::new(Timestamp(1), [1; 10]);
        for (key, expected) in [(None, true), (Some(resolved_key), false)] {
            let later_rows = RefCell::new(Vec::new());
            let prepare_rows = |rows: &mut Vec<Row>| {
                let row = find_last_row(rows, OUTBOX).clone();
                let mut envelope: Envelope = decode(row.value.as_ref().unwrap()).unwrap();
                envelope.message.key = key.unwrap_or(envelope.message.key);
                let key = [&row.key[..65], &envelope.message.key.0].concat().into();
                let replacement = Row { key, value: Some(encode(&envelope).into()) };
                later_rows.replace(vec![Row { value: None, ..row }, replacement]);
            };
            let status = run_modified_move(prepare_rows, |rows| rows.extend(later_rows.take()));
            assert_eq!(status.is_some(), expected, "key {key:?}");
        }
    }

    #[test]
    fn pending_counts_that_are_right_only_in_total_are_refused() {
        assert!(!import_modified_export(|rows| {
            edit_value(rows, OUTGOING_FLOWS, |flow| flow[PENDING_COUNT] /= 2);
            let value = find_last_row(rows, OUTGOING_FLOWS).value.clone();
            rows.push(Row { key: vec![OUTGOING_FLOWS; 65].into(), value });
        }));
    }

    #[test]
    fn flow_to_an_invented_relay_is_delivered_without_dialing_it() {
        // The value ends with the destination's home.
        let modify = |rows: &mut Vec<Row>| {
            edit_value(rows, OUTGOING_FLOWS, |flow| *flow.last_mut().unwrap() ^= 0xff);
        };
        let status = run_modified_move(modify, |_| {});
        assert_eq!(status, Some(Ok(AccountResponse::Status(MessageStatus::Delivered))));
    }

    #[test]
    fn flow_with_an_invented_route_version_stays_queued_without_a_link() {
        let modify = |rows: &mut Vec<Row>| {
            edit_value(rows, OUTGOING_FLOWS, |flow| {
                flow[DESTINATION_VERSION] += 1;
                *flow.last_mut().unwrap() ^= 0xff;
            });
        };
        let status = run_modified_move(modify, |_| {});
        assert_eq!(status, Some(Ok(AccountResponse::Status(MessageStatus::Pending))));
    }

    fn find_last_row(rows: &mut [Row], table: u8) -> &mut Row {
        rows.iter_mut().rfind(|row| row.key[0] == table).unwrap()
    }

    fn edit_value(rows: &mut [Row], table: u8, edit: impl FnOnce(&mut [u8])) {
        let row = find_last_row(rows, table);
        let mut value = row.value.take().unwrap().to_vec();
        edit(&mut value);
        row.value = Some(value.into());
    }
}
