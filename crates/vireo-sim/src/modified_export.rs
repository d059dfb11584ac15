//! A move whose source sends arbitrary rows under a valid release.

use std::time::Duration;

use vireo_core::{Input, LinkState};
use vireo_protocol::{
    AccountRequest, AccountResponse, Cursor, Digest, MessageStatus, PeerMessage, PullReply,
    PullResult, ReadTimeline, Row, encode,
};

use crate::fixtures::{DEVICES_PER_ACCOUNT, create_relay_id};
use crate::relay_pair::{ACCOUNTS, DELIVERY_WINDOW, RelayPair};

/// Moves an account whose rows `modify` changes in transit, and returns whether they were accepted.
///
/// Panics if the destination then panics, stays busy or stops serving another account.
pub fn import_modified_export(modify: impl FnOnce(&mut Vec<Row>)) -> bool {
    let [account, contact, neighbor] = ACCOUNTS;
    let mut pair = RelayPair::new();
    assert!(pair.move_account(neighbor, |_| {}));
    let exchange_messages = |pair: &mut RelayPair| {
        pair.run_for(Duration::from_secs(1));
        pair.send_message(contact, account);
        pair.send_message(account, contact);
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
    pair.nodes[0].shared.link_states.insert(create_relay_id(0), LinkState::Connecting);
    exchange_messages(&mut pair);
    exchange_messages(&mut pair);

    // Rows that contradict the header are overwritten, which affects only their own account.
    pair.nodes[1].checks_inserts = false;
    let (mut modify, mut digest) = (Some(modify), Digest([0; 32]));
    let is_accepted = pair.move_account(account, |input| {
        let Input::Peer { message: PeerMessage::PullReply(reply), .. } = input else { return };
        let PullReply { result: PullResult::Chunk(chunk), .. } = reply else { return };
        if let Some(modify) = modify.take() {
            modify(&mut chunk.rows);
        }
        digest = Digest::compute(&[&digest.0, &encode(&chunk.rows)]);
        chunk.release.iter_mut().for_each(|release| release.record.digest = digest);
    });
    if !is_accepted {
        return false;
    }

    pair.nodes[0].shared.link_states.clear();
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
    let key = pair.send_message(neighbor, contact);
    let status = pair.nodes[1].read_account(neighbor, AccountRequest::GetStatus(key));
    assert_eq!(status, Ok(AccountResponse::Status(MessageStatus::Delivered)));
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn malformed_row_is_refused() {
        assert!(import_modified_export(|_| {}));
        assert!(!import_modified_export(|rows| rows[0].value = Some(vec![0xff].into())));
    }

    #[test]
    fn header_that_claims_absent_entries_causes_no_busy_loop() {
        // The header is the first row. It starts with `last_position`, which becomes 2^35.
        assert!(import_modified_export(|rows| {
            let header = rows[0].value.take().unwrap();
            rows[0].value =
                Some([&[0x80, 0x80, 0x80, 0x80, 0x80, 1], &header[1..]].concat().into());
        }));
    }
}
