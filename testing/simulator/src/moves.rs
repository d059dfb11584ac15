//! Scripted moves that no device repeats, with a fault at one of the two relays.

use std::time::Duration;

use vireo_core::{AccountState, AdminQuery, AdminResponse, Input, LinkState, Output, Reachability};
use vireo_protocol::{
    AccountId, AccountRequest, AccountResponse, Cursor, ErrorCode, FlowId, InitialSettings,
    MessageKey, MoveOrRecover, PeerMessage, PlacementStatus, Pull, PullResult, ReadTimeline,
    Register, RegisterOperation, Route, Submit,
};

use crate::fixtures::*;
use crate::node::{Batch, Node};
use crate::relay_pair::{ACCOUNTS, RelayPair};

const ACCOUNT: AccountId = ACCOUNTS[0];

#[test]
fn accepted_move_outlasts_a_full_disk() {
    assert_move_outlasts(|node, has_fault| node.runtime.has_disk_space = !has_fault);
}

#[test]
fn accepted_move_outlasts_an_unreachable_peer_port_after_a_restart() {
    assert_move_outlasts(|node, has_fault| {
        node.disk.sync();
        node.restart_process(1);
        node.shared.reachability = match has_fault {
            true => Reachability::Unreachable { cause: "refused".into() },
            false => Reachability::Reachable,
        };
    });
}

#[test]
fn time_to_read_a_chunk_does_not_count_as_the_silence_of_its_destination() {
    let mut pair = RelayPair::new();
    let route = sign_record(pair.get_route(ACCOUNT).move_to(create_relay_id(2)));
    let message = PeerMessage::Pull(Pull { route, transfer_id: 1, chunk_index: 0 });
    pair.deliver_input(0, Some(Input::Peer { peer: route.home, message }), |_| {});
    pair.nodes[0].runtime.uptime += Duration::from_secs(30);
    for expected in [AccountState::Exporting, AccountState::Active] {
        pair.run_for(Duration::from_secs(10));
        assert_eq!(pair.nodes[0].summarize_account(ACCOUNT).unwrap().state, expected);
    }
}

#[test]
fn destination_that_was_down_beyond_the_delay_tries_the_move_first() {
    let mut pair = RelayPair::new();
    pair.nodes[0].runtime.has_lease = false;
    let route = request_move_or_recovery(&mut pair);
    for node in &mut pair.nodes {
        node.disk.sync();
        node.restart_process(1);
        (node.runtime.now, node.runtime.has_lease) = (START_TIME + Duration::from_hours(26), true);
    }
    pair.run_for(Duration::from_secs(5));
    assert_eq!(pair.nodes[1].get_served_route(ACCOUNT), Some(route));
}

#[test]
fn destination_that_was_paused_beyond_the_delay_tries_the_move_first() {
    for pause in [Duration::from_secs(45), Duration::from_hours(2)] {
        let mut pair = RelayPair::new();
        pair.nodes[0].runtime.has_lease = false;
        let route = request_move_or_recovery(&mut pair);
        for Node { runtime, .. } in &mut pair.nodes {
            (runtime.now, runtime.uptime) = (runtime.now + pause, runtime.uptime + pause);
        }
        // The directory answers before the source does.
        pair.run_for(Duration::from_secs(1));
        pair.nodes[0].runtime.has_lease = true;
        pair.run_for(Duration::from_secs(5));
        assert_eq!(pair.nodes[1].get_served_route(ACCOUNT), Some(route), "after {pause:?}");
    }
}

/// The account receives 1.5 chunks in each round trip. Each message takes one step. An early loss closes
/// the window, which then opens only because the copy lags.
#[test]
fn move_of_an_account_that_grows_by_over_a_chunk_in_each_round_trip_ends() {
    for lost_chunk_index in [None, Some(1), Some(3), Some(5), Some(8)] {
        let mut pair = crate::accounts::create_pair(|config| config.chunk_bytes = 20_000);
        let flow = FlowId { sender: ACCOUNTS[1], device: create_device_id(0), recipient: ACCOUNT };
        let route = pair.get_route(ACCOUNT).move_to(create_relay_id(1));
        let mut lost_chunk_index = lost_chunk_index;
        let mut delayed = vec![(
            1,
            Input::Place { request_id: 0, placement: create_move(route), settings: None },
        )];
        for step in 1..=400 {
            for Node { runtime, .. } in &mut pair.nodes {
                runtime.uptime = step * Duration::from_millis(100);
                runtime.now = START_TIME + runtime.uptime;
            }
            for index in 0..3 {
                let key = MessageKey::new(pair.nodes[0].runtime.now, [index; 10]);
                let mut envelope = create_envelope(flow, key, 0);
                envelope.message.ciphertext = vec![0; 5000].into();
                let submit = Submit::new(envelope, None, 1);
                pair.send_request(flow.sender, 0, AccountRequest::Submit(submit));
            }
            let arrivals = if step < 5 { Vec::new() } else { std::mem::take(&mut delayed) };
            for (index, input) in
                arrivals.into_iter().chain([(1, Input::Barrier { request_id: 0 })])
            {
                let mut is_first = true;
                pair.deliver_input(index, Some(input), |input| {
                    let (false, Input::Peer { message, .. }) =
                        (std::mem::take(&mut is_first), &*input)
                    else {
                        return;
                    };
                    let is_lost = matches!(message, PeerMessage::PullReply(reply)
                        if lost_chunk_index.take_if(|index| *index == reply.chunk_index).is_some());
                    let input = std::mem::replace(input, Input::Barrier { request_id: 0 });
                    delayed.extend((!is_lost).then_some((1 - index, input)));
                });
            }
        }
        assert_eq!(
            (pair.nodes[1].get_served_route(ACCOUNT), lost_chunk_index),
            (Some(route), None)
        );
    }
}

#[test]
fn directory_extends_the_delay_of_a_recovery_once_also_across_a_restart() {
    for (silent_seconds, expects_move) in [(100, true), (200, false)] {
        let mut pair = RelayPair::new();
        pair.nodes[0].runtime.has_lease = false;
        pair.nodes[1].shared.claim_delay = Duration::from_secs(200);
        let route = request_move_or_recovery(&mut pair);
        pair.run_for(Duration::from_secs(100));
        pair.nodes[1].disk.sync();
        pair.nodes[1].restart_process(1);
        pair.run_for(Duration::from_secs(silent_seconds));
        pair.nodes[0].runtime.has_lease = true;
        pair.run_for(Duration::from_secs(40));
        assert_eq!(pair.get_route(ACCOUNT) == route, expects_move, "after {silent_seconds} s");
    }
}

#[test]
fn connected_source_has_30_seconds_for_its_first_chunk() {
    for (link_state, silent_seconds, expects_move) in
        [(LinkState::Up, 20, true), (LinkState::Up, 45, false), (LinkState::Unreachable, 10, false)]
    {
        let mut pair = RelayPair::new();
        pair.nodes[0].runtime.has_lease = false;
        pair.nodes[1].shared.link_states.insert(create_relay_id(0), link_state);
        let route = request_move_or_recovery(&mut pair);
        pair.run_for(Duration::from_secs(silent_seconds));
        pair.nodes[0].runtime.has_lease = true;
        pair.run_for(Duration::from_secs(40));
        assert_eq!(pair.get_route(ACCOUNT) == route, expects_move, "after {silent_seconds} s");
    }
}

#[test]
fn copy_that_fills_the_disk_backs_off_exponentially() {
    let mut pair = RelayPair::new();
    let flow = FlowId { sender: ACCOUNTS[1], device: create_device_id(0), recipient: ACCOUNT };
    for index in 0..12 {
        let mut envelope = create_envelope(flow, MessageKey::new(START_TIME, [index; 10]), 0);
        envelope.message.ciphertext = vec![0; 256 << 10].into();
        let submit = Submit::new(envelope, None, 1);
        pair.send_request(flow.sender, 0, AccountRequest::Submit(submit));
    }
    pair.nodes[0].runtime.has_lease = false;
    pair.send_placement(create_move(pair.get_route(ACCOUNT).move_to(create_relay_id(1))));
    pair.nodes[0].runtime.has_lease = true;
    let mut attempt_count = 0;
    for _ in 0..300 {
        let (runtime, mut last_chunk) = (&mut pair.nodes[1].runtime, None);
        runtime.uptime += Duration::from_secs(1);
        (runtime.now, runtime.has_disk_space) = (START_TIME + runtime.uptime, true);
        pair.deliver_input(1, None, |input| {
            if matches!(input, Input::Peer { message: PeerMessage::PullReply(reply), .. } if reply.chunk_index == 3) {
                last_chunk = Some(std::mem::replace(input, Input::Barrier { request_id: 0 }));
            }
        });
        if last_chunk.is_some() {
            pair.nodes[1].runtime.has_disk_space = false;
            pair.deliver_input(1, last_chunk, |_| {});
            attempt_count += 1;
        }
    }
    // The pauses last 1, 4, 16, 64 and 256 s.
    assert_eq!(attempt_count, 5);
}

#[test]
fn move_of_a_recovery_that_has_filled_the_disk_fails_at_the_next_request() {
    for (free_bytes, expected) in [(1000, Some(ErrorCode::NotAdmitted)), (1 << 30, None)] {
        let mut pair = crate::accounts::create_pair(|config| config.chunk_bytes = 500);
        for index in 0..16 {
            pair.submit_key(ACCOUNTS[1], ACCOUNT, MessageKey::new(START_TIME, [index; 10]));
        }
        (pair.nodes[0].runtime.has_lease, pair.nodes[1].runtime.free_bytes) = (false, 1000);
        request_move_or_recovery(&mut pair);
        pair.nodes[0].runtime.has_lease = true;
        let (runtime, mut third_chunk) = (&mut pair.nodes[1].runtime, None);
        runtime.uptime += Duration::from_secs(1);
        runtime.now = START_TIME + runtime.uptime;
        pair.deliver_input(1, None, |input| {
            if matches!(input, Input::Peer { message: PeerMessage::PullReply(reply), .. } if reply.chunk_index == 2) {
                third_chunk = Some(std::mem::replace(input, Input::Barrier { request_id: 0 }));
            }
        });
        assert!(third_chunk.is_some(), "the estimate alone has stopped the copy");
        pair.nodes[1].runtime.has_disk_space = false;
        pair.deliver_input(1, third_chunk, |_| {});
        request_move_or_recovery(&mut pair);
        assert_eq!(pair.last_error, None);

        let runtime = &mut pair.nodes[1].runtime;
        (runtime.has_disk_space, runtime.free_bytes) = (true, free_bytes);
        request_move_or_recovery(&mut pair);
        assert_eq!(pair.last_error.take().map(|error| error.code), expected);
        pair.run_for(Duration::from_secs(200));
        let Route { version, incarnation, .. } = pair.get_route(ACCOUNT);
        assert_eq!((version, incarnation), (1 + u64::from(expected.is_none()), 1));
    }
}

#[test]
fn accepted_move_ends_when_its_source_is_decommissioned() {
    let mut pair = suspend_move();
    pair.nodes[1].shared.decommissioned_relay = Some(create_relay_id(0));
    pair.run_for(Duration::from_secs(40));
    assert_eq!(pair.nodes[1].summarize_account(ACCOUNT).map(|summary| summary.state), None);
    assert!(!pair.move_account(ACCOUNT, |_| {}));
    assert_eq!(pair.last_error.take().map(|error| error.code), Some(ErrorCode::NotAdmitted));

    request_move_or_recovery(&mut pair);
    let progress = pair.nodes[1].summarize_account(ACCOUNT).unwrap().progress;
    assert_eq!(progress, Some(PlacementStatus::Claiming { source: create_relay_id(0) }));
}

#[test]
fn suspended_move_is_listed_until_it_is_complete() {
    let mut pair = suspend_move();
    for _ in 0..40 {
        pair.run_for(Duration::from_secs(1));
        assert_eq!(list_moves(&mut pair.nodes[1]), [ACCOUNT]);
    }
    pair.nodes[0].runtime.has_lease = true;
    for _ in 0..10 {
        pair.move_account(ACCOUNT, |_| {});
        pair.run_for(Duration::from_secs(1));
    }
    assert_eq!(list_moves(&mut pair.nodes[1]), []);
}

/// An expected failure: the limit on a fence, which P5 needs, does not grow with the transit time.
#[test]
#[should_panic(expected = "the fence has timed out")]
fn move_commits_after_its_last_chunk_was_buffered_for_over_20_seconds() {
    let (mut pair, mut last_chunk) = (RelayPair::new(), None);
    pair.move_account(ACCOUNT, |input| {
        if let Input::Peer { message: PeerMessage::PullReply(reply), .. } = input
            && matches!(&reply.result, PullResult::Chunk(chunk) if chunk.release.is_some())
        {
            last_chunk = Some(std::mem::replace(input, Input::Barrier { request_id: 0 }));
        }
    });
    assert!(last_chunk.is_some());
    for Node { runtime, .. } in &mut pair.nodes {
        runtime.uptime += Duration::from_secs(21);
        runtime.now = START_TIME + runtime.uptime;
    }
    pair.deliver_input(0, None, |_| {});
    pair.deliver_input(1, last_chunk, |input| {
        let is_restarted = matches!(input, Input::Peer { message: PeerMessage::Pull(_), .. });
        assert!(!is_restarted, "the fence has timed out");
    });
    assert_eq!(pair.get_route(ACCOUNT).version, 2);
}

#[test]
fn void_import_from_a_decommissioned_home_becomes_an_archive() {
    let mut pair = RelayPair::new();
    let register = lose_committed_move(&mut pair);
    let node = &mut pair.nodes[1];
    node.shared.decommissioned_relay = Some(create_relay_id(0));
    node.handle_input(&register, &mut Batch::default());
    assert_archive_has_message(node);
}

#[test]
fn void_import_is_kept_until_its_destination_learns_that_the_home_is_decommissioned() {
    let mut pair = RelayPair::new();
    let register = lose_committed_move(&mut pair);
    let node = &mut pair.nodes[1];
    for decommissioned_relay in [None, None, Some(create_relay_id(0))] {
        node.shared.decommissioned_relay = decommissioned_relay;
        node.handle_input(&register, &mut Batch::default());
        node.poll_partitions(&mut Batch::default());
    }
    assert_archive_has_message(node);
}

#[test]
fn void_import_from_a_silent_home_becomes_an_archive_when_the_recovery_starts() {
    let mut pair = RelayPair::new();
    pair.nodes[0].runtime.has_lease = false;
    request_move_or_recovery(&mut pair);
    pair.nodes[0].runtime.has_lease = true;
    let register = lose_committed_move(&mut pair);
    let node = &mut pair.nodes[1];
    for _ in 0..120 {
        node.runtime.uptime += Duration::from_secs(1);
        node.runtime.now = START_TIME + node.runtime.uptime;
        node.handle_input(&register, &mut Batch::default());
        node.poll_partitions(&mut Batch::default());
    }
    let progress = node.summarize_account(ACCOUNT).unwrap().progress;
    assert_eq!(progress, Some(PlacementStatus::Claiming { source: create_relay_id(0) }));
    assert_archive_has_message(node);
}

/// Commits the move of an account with one message, without the knowledge of its destination.
/// Returns the answer of a directory that was then restored to before the move.
fn lose_committed_move(pair: &mut RelayPair) -> Input {
    pair.send_message(ACCOUNTS[1], ACCOUNT);
    let register = Register { fence_epoch: 1 << 60, ..pair.registers.get(ACCOUNT).unwrap() };
    let drop_answer = |input: &mut Input| {
        if matches!(input, Input::Register { register: Some(register), .. } if register.route.version == 2)
        {
            *input = Input::Barrier { request_id: 0 };
        }
    };
    pair.move_account(ACCOUNT, drop_answer);
    // This repeats the request of a move that was already pending.
    let runtime = &mut pair.nodes[1].runtime;
    runtime.uptime += Duration::from_secs(1);
    runtime.now = START_TIME + runtime.uptime;
    pair.deliver_input(1, None, drop_answer);
    assert_eq!(pair.get_route(ACCOUNT).version, 2);
    Input::Register { account: ACCOUNT, register: Some(register) }
}

fn assert_archive_has_message(node: &mut Node) {
    let read =
        ReadTimeline { after: Cursor { incarnation: 1, position: 0 }, limit: 10, archived: true };
    let result = node.read_account(ACCOUNT, AccountRequest::ReadTimeline(read));
    assert!(
        matches!(&result, Ok(AccountResponse::Timeline(page)) if page.entries.len() == 1),
        "{result:?}"
    );
}

#[test]
fn idle_imports_from_another_source_start_no_recovery() {
    let mut pair = RelayPair::new();
    for index in 0..32 {
        let mut account = AccountId([4; 32]);
        account.0[31] = index;
        let route = Route::new(account, create_relay_id(2));
        pair.registers
            .execute_operation(route.home, &RegisterOperation::Create(sign_record(route)));
        pair.send_placement(create_move(route.move_to(create_relay_id(1))));
    }
    // This move holds the one import of relay 0.
    pair.nodes[0].runtime.has_lease = false;
    pair.move_account(ACCOUNTS[1], |_| {});
    let route = request_move_or_recovery(&mut pair);
    pair.nodes[0].runtime.has_lease = true;
    for _ in 0..40 {
        let runtime = &mut pair.nodes[1].runtime;
        runtime.uptime += Duration::from_secs(1);
        runtime.now = START_TIME + runtime.uptime;
        pair.deliver_input(1, None, |input| {
            if matches!(input, Input::Peer { message: PeerMessage::Pull(pull), .. } if pull.chunk_index == 1) {
                *input = Input::Barrier { request_id: 0 };
            }
        });
    }
    pair.run_for(Duration::from_secs(60));
    assert_eq!(pair.nodes[1].get_served_route(ACCOUNT), Some(route));
}

/// Starts a move whose source stays silent until the destination has suspended it.
fn suspend_move() -> RelayPair {
    let mut pair = RelayPair::new();
    pair.nodes[0].runtime.has_lease = false;
    assert!(!pair.move_account(ACCOUNT, |_| {}));
    pair.run_for(Duration::from_secs(200));
    pair
}

fn list_moves(node: &mut Node) -> Vec<AccountId> {
    let mut batch = Batch::default();
    node.handle_input(&Input::Admin { request_id: 0, query: AdminQuery::ListMoves }, &mut batch);
    match &batch.effects[0].output {
        Output::AdminReply { result: Ok(AdminResponse::Accounts(summaries)), .. } => {
            summaries.iter().map(|summary| summary.account).collect()
        }
        output => panic!("expected a list of accounts, got {output:?}"),
    }
}

/// Applies a fault to the destination for longer than the delay of the move's deferred recovery.
fn assert_move_outlasts(set_fault: impl Fn(&mut Node, bool)) {
    let mut pair = RelayPair::new();
    pair.nodes[0].runtime.has_lease = false;
    let route = request_move_or_recovery(&mut pair);
    set_fault(&mut pair.nodes[1], true);
    pair.nodes[0].runtime.has_lease = true;
    pair.run_for(Duration::from_hours(2));
    assert_eq!(pair.get_route(ACCOUNT).version, 1);
    set_fault(&mut pair.nodes[1], false);
    pair.run_for(Duration::from_secs(5));
    assert_eq!(pair.nodes[1].get_served_route(ACCOUNT), Some(route));
}

/// Returns the route of the move.
fn request_move_or_recovery(pair: &mut RelayPair) -> Route {
    let (current, home) = (pair.get_route(ACCOUNT), create_relay_id(1));
    let settings =
        InitialSettings { account: ACCOUNT, incarnation: 2, settings: Default::default() };
    let request = Box::new(MoveOrRecover {
        move_route: sign_record(current.move_to(home)),
        recovery: create_initial_placement(current.recover_at(home)),
        settings: sign_record(settings),
        delay_ms: 5000,
    });
    pair.deliver_input(1, Some(Input::MoveOrRecover { request_id: 0, request }), |_| {});
    current.move_to(home)
}
