//! Tests of the schedule against the definitions of the workload format.

use std::collections::{HashMap, HashSet};

use super::*;
use crate::time::SECOND;
use crate::workload::tests::SMOKE_WORKLOAD;

const ONLY_SHARD: ShardId = ShardId { index: 0, count: 1 };
const RATE_MULTIPLIER: f64 = 20.0;

fn generate_schedule(text: &str, shard: ShardId) -> Result<Schedule> {
    Schedule::generate(Workload::parse(text, RATE_MULTIPLIER)?, shard)
}

fn filter_stream(schedule: &Schedule, stream_index: u16) -> impl Iterator<Item = &Message> {
    schedule.outgoing.iter().filter(move |message| message.stream_index == stream_index)
}

#[test]
fn shards_partition_the_same_schedule() {
    let whole = generate_schedule(SMOKE_WORKLOAD, ONLY_SHARD).unwrap();
    let mut messages = Vec::new();
    for index in 0..3 {
        let part = generate_schedule(SMOKE_WORKLOAD, ShardId { index, count: 3 }).unwrap();
        assert_eq!(part.hash, whole.hash);
        messages.extend(part.outgoing);
    }
    messages.sort_by_key(Message::get_send_order);
    assert_eq!(messages, whole.outgoing);
    let reseeded =
        generate_schedule(&SMOKE_WORKLOAD.replace("seed = 1", "seed = 2"), ONLY_SHARD).unwrap();
    assert_ne!(reseeded.hash, whole.hash);
}

#[test]
fn relay_sizes_follow_zipf_and_largest_fraction() {
    let get_sizes = |text: &str| {
        let population = generate_schedule(text, ONLY_SHARD).unwrap().population;
        [0, 1, 2, 3].map(|relay| population.get_accounts(relay).len())
    };
    assert_eq!(get_sizes(SMOKE_WORKLOAD), [192, 96, 64, 48]);
    let text = SMOKE_WORKLOAD.replace("[relays]", "[relays]\nlargest_relay_fraction = 0.35");
    assert_eq!(get_sizes(&text), [140, 120, 80, 60]);
}

#[test]
fn message_counts_follow_rate_profile_after_burst_expansion() {
    let schedule = generate_schedule(SMOKE_WORKLOAD, ONLY_SHARD).unwrap();
    assert_eq!(filter_stream(&schedule, 0).count(), 500);
    for (interval, rate) in [(0..6 * SECOND, 100.0), (6 * SECOND..12 * SECOND, 200.0)] {
        let count =
            filter_stream(&schedule, 1).filter(|message| interval.contains(&message.time)).count();
        let ratio = count as f64 / (6.0 * rate * RATE_MULTIPLIER);
        assert!((0.95..1.05).contains(&ratio), "ratio {ratio} in {interval:?}");
    }
}

#[test]
fn senders_are_online_and_never_the_recipient() {
    let schedule = generate_schedule(SMOKE_WORKLOAD, ONLY_SHARD).unwrap();
    for message in &schedule.outgoing {
        assert_ne!(message.sender, message.recipient);
        let mut sessions = schedule.presence.get_sessions(message.sender);
        assert!(
            sessions.any(|session| session.device == message.device
                && (session.start..session.end).contains(&message.time)),
            "{message:?}"
        );
    }
}

#[test]
fn senders_follow_activity_weights() {
    let text = SMOKE_WORKLOAD.replace("online_fraction = 0.3", "online_fraction = 1.0");
    let schedule = generate_schedule(&text, ONLY_SHARD).unwrap();
    let get_weight =
        |account: &AccountIndex| f64::from(schedule.population.activity_weights[*account as usize]);
    let weights = schedule.population.cohort_members[1].iter().map(get_weight);
    let expected =
        weights.clone().filter(|&weight| weight > 5.0).sum::<f64>() / weights.sum::<f64>();
    let busy_count =
        filter_stream(&schedule, 1).filter(|message| get_weight(&message.sender) > 5.0).count();
    let actual = busy_count as f64 / filter_stream(&schedule, 1).count() as f64;
    assert!((actual - expected).abs() < 0.02, "share {actual}, expected {expected}");
}

#[test]
fn fixed_pairs_keep_one_recipient_and_receive_replies() {
    let schedule = generate_schedule(SMOKE_WORKLOAD, ONLY_SHARD).unwrap();
    let (replies, messages): (Vec<&Message>, Vec<_>) =
        filter_stream(&schedule, 3).partition(|message| message.size_bytes == 160);
    let mut recipients = HashMap::new();
    for message in &messages {
        assert_eq!(
            *recipients.entry(message.sender).or_insert(message.recipient),
            message.recipient
        );
    }
    let originals: HashSet<_> = messages
        .iter()
        .map(|message| (message.time + SECOND, message.sender, message.recipient))
        .collect();
    assert!(!replies.is_empty());
    assert!(replies.iter().all(|reply| originals.contains(&(
        reply.time,
        reply.recipient,
        reply.sender
    ))));
}

#[test]
fn unsatisfiable_workloads_are_errors() {
    for (original, replacement, expected) in [
        ("account_count = 40", "account_count = 399", "holds 352 unassigned accounts"),
        ("online_fraction = 0.3", "online_fraction = 0", "needs an initially online device"),
    ] {
        let error = generate_schedule(&SMOKE_WORKLOAD.replace(original, replacement), ONLY_SHARD)
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
