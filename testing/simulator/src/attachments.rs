//! The rows of attachments through random requests, restarts, moves and recoveries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vireo_core::{Input, Output};
use vireo_protocol::account_rows::RowKind;
use vireo_protocol::attachment::{
    AttachmentId, AttachmentRequest, CHUNK_BYTES, CHUNK_TAG_BYTES, ChunkQuery,
};
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, Blob, ErrorCode, PeerMessage, Pull, Route,
    Timestamp,
};
use vireo_state::key_layout::get_table_prefix;
use vireo_state::prefixes::AccountTable;
use vireo_state::{ScanLimit, State};

use crate::fixtures::{create_device_id, create_relay_id, get_relay_index, sign_record};
use crate::import_modified_export;
use crate::relay_pair::{ACCOUNTS, RelayPair};

const OWNER: AccountId = ACCOUNTS[0];
const HOUR: Duration = Duration::from_hours(1);

#[test]
fn chunks_are_readable_until_their_expiry_and_then_leave_every_copy() {
    for seed in 0..24 {
        let (mut pair, mut random) = (RelayPair::new(), StdRng::seed_from_u64(seed));
        // For each attachment, whose number is also its chunk count: its expiry and its chunks.
        let mut expected = BTreeMap::<u8, (Timestamp, BTreeSet<u32>)>::new();
        for step in 0..120 {
            let (number, now) = (random.random_range(1..5), pair.nodes[0].runtime.now);
            let home_index = get_relay_index(pair.get_route(OWNER).home);
            match random.random_range(0..12) {
                _ if step == 40 && seed % 2 == 0 => assert!(pair.move_account(OWNER, |_| {})),
                _ if step == 80 && seed % 3 == 0 => {
                    pair.recover_account(OWNER, 1 - home_index);
                    expected.clear();
                }
                0..8 => {
                    let index = random.random_range(0..number.into());
                    create_attachment(&mut pair, number, number.into());
                    put_chunk(&mut pair, number, index);
                    let (expires_at, chunks) = expected.entry(number).or_default();
                    chunks.insert(index);
                    *expires_at = now
                        + if chunks.len() == usize::from(number) { 720 * HOUR } else { 24 * HOUR };
                }
                8 => {
                    send_request(&mut pair, AttachmentRequest::Delete(AttachmentId([number; 16])));
                    expected.remove(&number);
                }
                9 => {
                    pair.nodes[home_index].disk.sync();
                    pair.nodes[home_index].restart_process(1);
                }
                _ => advance_clocks(&mut pair, HOUR * [2, 12, 300][random.random_range(0..3)]),
            }
            let now = pair.nodes[0].runtime.now;
            expected.retain(|_, (expires_at, _)| *expires_at > now);
            for (number, index) in
                (1..5).flat_map(|number| (0..4).map(move |index| (number, index)))
            {
                let is_stored =
                    expected.get(&number).is_some_and(|(_, chunks)| chunks.contains(&index));
                let expected_chunk = is_stored.then(|| create_chunk(number, index));
                assert_eq!(
                    read_chunk(&mut pair, number, index),
                    expected_chunk,
                    "seed {seed}, step {step}"
                );
            }
        }
        advance_clocks(&mut pair, 721 * HOUR);
        assert_eq!((count_rows(&mut pair), pair.report_count), (0, 0), "seed {seed}");
    }
}

#[test]
fn deletion_continues_after_a_move_and_a_repeated_upload_keeps_the_remaining_chunks() {
    let [mut pair, mut repeated] = [(); 2].map(|()| {
        let mut pair = RelayPair::new();
        create_attachment(&mut pair, 1, 300);
        (0..300).for_each(|index| put_chunk(&mut pair, 1, index));
        // This suspends the sweep.
        pair.nodes[0].runtime.is_clock_trusted = false;
        send_request(&mut pair, AttachmentRequest::Delete(AttachmentId([1; 16])));
        assert_eq!((count_rows(&mut pair), read_chunk(&mut pair, 1, 0)), (45, None));
        pair
    });
    repeated.nodes[0].runtime.is_clock_trusted = true;
    create_attachment(&mut repeated, 1, 300);
    assert_eq!(
        [43, 44].map(|index| read_chunk(&mut repeated, 1, index)),
        [Some(create_chunk(1, 43)), None]
    );

    assert!(pair.move_account(OWNER, |_| {}));
    pair.run_for(Duration::from_secs(2));
    assert_eq!(count_rows(&mut pair), 0);
}

#[test]
fn upload_is_refused_during_an_export_and_leaves_disk_space_for_messages() {
    let mut pair = RelayPair::new();
    pair.nodes[0].runtime.free_bytes = 100 << 20;
    create_attachment(&mut pair, 1, 1000);
    assert_eq!(pair.last_error.take().map(|error| error.code), Some(ErrorCode::QuotaExceeded));
    create_attachment(&mut pair, 1, 2);
    let route = sign_record(Route::new(OWNER, create_relay_id(0)).move_to(create_relay_id(1)));
    let message = PeerMessage::Pull(Pull { route, transfer_id: 1, chunk_index: 0 });
    pair.deliver_input(0, Some(Input::Peer { peer: create_relay_id(1), message }), |_| {});
    put_chunk(&mut pair, 1, 0);
    assert_eq!(pair.last_error.take().map(|error| error.code), Some(ErrorCode::Moving));
    // The destination has abandoned the move.
    pair.run_for(Duration::from_secs(15));
    put_chunk(&mut pair, 1, 0);
    assert_eq!(read_chunk(&mut pair, 1, 0), Some(create_chunk(1, 0)));
}

#[test]
fn attachment_that_is_deleted_during_its_copy_leaves_no_row_at_the_destination() {
    let mut pair = RelayPair::new();
    for number in [1, 2] {
        create_attachment(&mut pair, number, 20);
        (0..20).for_each(|index| put_chunk(&mut pair, number, index));
    }
    // The deletion replaces the request for the third chunk, which the destination then repeats.
    let request = AccountRequest::Attachment(AttachmentRequest::Delete(AttachmentId([1; 16])));
    let mut deletion = Some(Input::Request {
        request_id: 0,
        account: OWNER,
        device: create_device_id(0),
        request,
    });
    pair.move_account(OWNER, |input| {
        if let Input::Peer { message: PeerMessage::Pull(Pull { chunk_index: 2, .. }), .. } = input
            && let Some(deletion) = deletion.take()
        {
            *input = deletion;
        }
    });
    pair.run_for(Duration::from_secs(10));
    assert_eq!(
        (deletion, pair.get_route(OWNER).home, pair.last_error.take()),
        (None, create_relay_id(1), None)
    );
    assert_eq!(
        (count_rows(&mut pair), read_chunk(&mut pair, 2, 19)),
        (21, Some(create_chunk(2, 19)))
    );
}

#[test]
fn export_without_an_attachment_or_one_of_its_chunks_is_refused() {
    for kind in [RowKind::Attachments, RowKind::AttachmentChunks] {
        assert!(!import_modified_export(|rows| rows.retain(|row| row.key[0] != kind as u8)));
    }
}

fn send_request(pair: &mut RelayPair, request: AttachmentRequest) {
    pair.send_request(OWNER, 0, AccountRequest::Attachment(request));
}

fn create_attachment(pair: &mut RelayPair, number: u8, chunk_count: u64) {
    let (id, length) = (AttachmentId([number; 16]), chunk_count * CHUNK_BYTES as u64);
    send_request(pair, AttachmentRequest::Create { id, length });
}

fn create_chunk(number: u8, index: u32) -> Blob {
    [number, index as u8].repeat((CHUNK_BYTES + CHUNK_TAG_BYTES) / 2).into()
}

fn put_chunk(pair: &mut RelayPair, number: u8, index: u32) {
    let (id, ciphertext) = (AttachmentId([number; 16]), create_chunk(number, index));
    send_request(pair, AttachmentRequest::PutChunk { id, index, ciphertext });
}

fn read_chunk(pair: &mut RelayPair, number: u8, index: u32) -> Option<Blob> {
    let query = ChunkQuery { owner: OWNER, id: AttachmentId([number; 16]), index };
    let home_index = get_relay_index(pair.get_route(OWNER).home);
    match &pair.nodes[home_index].run_query(&Input::GetChunk {
        request_id: 0,
        query,
        is_owner: false,
    })[..]
    {
        [Output::Reply { result: Ok(AccountResponse::Chunk(chunk)), .. }] => Some(chunk.clone()),
        [Output::Reply { result: Err(error), .. }] if error.code == ErrorCode::NotFound => None,
        outputs => panic!("unexpected outputs {outputs:?}"),
    }
}

fn advance_clocks(pair: &mut RelayPair, duration: Duration) {
    pair.nodes.iter_mut().for_each(|node| node.runtime.now = node.runtime.now + duration);
    pair.run_for(Duration::from_secs(1));
}

/// Counts the attachments and the chunks in all copies at both relays.
fn count_rows(pair: &mut RelayPair) -> usize {
    let mut row_count = 0;
    for node in &mut pair.nodes {
        for table in [AccountTable::Attachments, AccountTable::AttachmentChunks] {
            let rows = node.disk.scan(
                table.keyspace(),
                &[],
                &[0xff],
                ScanLimit::from_row_count(usize::MAX),
            );
            let is_in_table =
                |key: &[u8]| get_table_prefix(key).is_some_and(|prefix| prefix[8] == table as u8);
            row_count += rows.unwrap().iter().filter(|(key, _)| is_in_table(key)).count();
        }
    }
    row_count
}
