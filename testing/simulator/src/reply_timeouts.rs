//! Scripted runs in which a peer answers late, or drops requests on a link that stays up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vireo_core::{Input, LookupResult, Output};
use vireo_protocol::*;

use crate::fixtures::*;
use crate::node::Batch;
use crate::relay_pair::{ACCOUNTS, RelayPair};
use crate::transmission::{create_remote_account, create_remote_submit};

const STEP: Duration = Duration::from_millis(100);

/// Relay 0, and the replies of the peers that the test plays.
struct Run {
    pair: RelayPair,
    /// By the uptime at which relay 0 handles them.
    inputs: BTreeMap<Duration, Vec<Input>>,
    /// The uptime, peer and recipient of each `Deliver`.
    requests: Vec<(Duration, RelayId, AccountId)>,
}

impl Run {
    /// Submits one message to a new recipient in each of the first `message_count` steps.
    fn new(message_count: u16) -> Self {
        let create_step =
            |index: u16| (STEP * index.into(), vec![create_remote_submit(ACCOUNTS[0], index)]);
        let inputs = (0..message_count).map(create_step).collect();
        Self { pair: RelayPair::new(), inputs, requests: Vec::new() }
    }

    /// `get_reply_time` gets the uptime and the number of a request, and returns none to drop it.
    fn run_until(
        &mut self,
        end_s: u64,
        get_reply_time: impl Fn(Duration, usize) -> Option<Duration>,
    ) {
        let node = &mut self.pair.nodes[0];
        while node.runtime.uptime < Duration::from_secs(end_s) {
            let (uptime, mut batch) = (node.runtime.uptime, Batch::default());
            let later_inputs = self.inputs.split_off(&(uptime + STEP));
            for inputs in std::mem::replace(&mut self.inputs, later_inputs).values() {
                node.handle_inputs(inputs, &mut batch);
            }
            while node.poll_partitions(&mut batch).is_zero() {}
            for effect in batch.effects {
                let (time, input) = match effect.output {
                    Output::LookUp { lookup_id, account } => {
                        let route = Route::new(account, create_relay_id(1));
                        let result = LookupResult::Found(commit_route(sign_record(route)));
                        (uptime, Input::LookedUp { lookup_id, account, result })
                    }
                    Output::Send { peer, message: PeerMessage::FlowRequest(request) } => {
                        let (flow, key, attempt) = (request.flow(), request.key(), request.attempt);
                        self.requests.push((uptime, peer, flow.recipient));
                        let Some(time) = get_reply_time(uptime, self.requests.len()) else {
                            continue;
                        };
                        let verdict = Verdict::Delivered;
                        let reply = FlowReply { flow, key, incarnation: 1, attempt, verdict };
                        (time, Input::Peer { peer, message: PeerMessage::FlowReply(reply) })
                    }
                    _ => continue,
                };
                self.inputs.entry(time).or_default().push(input);
            }
            node.runtime.uptime += STEP;
        }
    }

    fn count_repetitions(&self) -> usize {
        self.requests.len() - BTreeSet::from_iter(self.requests.iter().map(|entry| entry.2)).len()
    }
}

#[test]
fn replies_from_a_growing_queue_cause_no_repetition() {
    let mut run = Run::new(120);
    // Every other request overtakes a queue that is served at an eighth of its arrival rate.
    run.run_until(120, |uptime, number| Some(if number % 2 == 0 { uptime } else { uptime * 8 }));
    assert_eq!((run.requests.len(), run.count_repetitions()), (120, 0));
}

#[test]
fn stalled_commit_causes_one_repetition_in_each_timeout() {
    let mut run = Run::new(100);
    run.run_until(120, |uptime, _| Some(uptime.max(Duration::from_secs(55))));
    assert_eq!(run.count_repetitions(), 5);
}

#[test]
fn dropped_requests_are_repeated_after_the_reply_to_a_later_one() {
    // The later one is either a new message or the repetition of the first.
    for message_count in [50, 51] {
        let mut run = Run::new(message_count);
        run.run_until(20, |uptime, number| (number > 50).then_some(uptime));
        assert_eq!(run.count_repetitions(), 50);
        run.run_until(200, |uptime, _| Some(uptime));
        assert_eq!(run.count_repetitions(), 50);
    }
}

#[test]
fn flows_leave_a_former_home_that_never_answers() {
    let (mut run, home) = (Run::new(20), create_relay_id(2));
    run.run_until(5, |_, _| None);
    for account in (0..20).map(create_remote_account) {
        let route = Route::new(account, create_relay_id(1)).move_to(home);
        run.pair.nodes[0].shared.cache_outdated_route(route);
    }
    run.run_until(15, |_, _| None);
    assert_eq!(run.requests.iter().filter(|request| request.1 == home).count(), 20);
}
