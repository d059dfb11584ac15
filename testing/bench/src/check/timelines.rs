//! Invariants on the recipient's side: the content and order of one account's timeline.

use rustc_hash::FxHashMap;

use super::join::find_message;
use super::{Invariant, Run, Violations};
use crate::records::{AuditRead, Content, Observation};
use crate::schedule::AccountIndex;
use crate::time::NEVER;

pub fn check_timeline(run: &Run<'_>, account: AccountIndex, violations: &mut Violations) {
    let devices = run.schedule.population.get_devices(account);
    let timelines = devices.clone().map(|device| run.records.get_observations(device));
    let longest = timelines.max_by_key(|timeline| timeline.len()).unwrap_or_default();
    for device in devices {
        let Some(record) = run.records.devices.get(&device) else { continue };
        let mut report = |problem: std::fmt::Arguments<'_>| {
            violations.add_violation(
                Invariant::Positions,
                format_args!("device {device} of account {account} {problem}"),
            );
        };
        let observations = &record.observations;
        if let Some((expected, actual)) =
            (1..).zip(observations).find(|(expected, actual)| actual.position != *expected)
        {
            report(format_args!("observed position {}, expected {expected}", actual.position));
        } else if let Some((own, other)) =
            observations.iter().zip(longest).find(|(own, other)| own.content != other.content)
        {
            report(format_args!(
                "observed {:?} at position {}, another device {:?}",
                own.content, own.position, other.content
            ));
        }
        // Expiry reports can be appended during the audit, so only earlier observations bind it.
        let observed_count =
            longest.partition_point(|observation| observation.time <= run.records.drain_end);
        let Some(AuditRead { last_position, .. }) = record.audit else { continue };
        let read_position = observations.last().map_or(0, |observation| observation.position);
        if last_position < observed_count as u64 {
            report(format_args!(
                "found {last_position} entries at the audit, after {observed_count} had been observed"
            ));
        } else if read_position < last_position {
            report(format_args!(
                "got no entry after position {read_position} at the audit, expected {last_position} entries"
            ));
        }
    }
    check_messages(run, account, longest, violations);
}

fn check_messages(
    run: &Run<'_>,
    account: AccountIndex,
    timeline: &[Observation],
    violations: &mut Violations,
) {
    let range = run.schedule.get_incoming_range(account);
    let (messages, summaries) =
        (&run.schedule.incoming[range.clone()], &run.records.incoming[range]);
    let mut first_positions = vec![None; messages.len()];
    let mut last_send_orders = FxHashMap::default();
    for &Observation { position, content, .. } in timeline {
        let mut report = |invariant, problem: std::fmt::Arguments<'_>| {
            violations.add_violation(
                invariant,
                format_args!("position {position} of account {account} {problem}"),
            );
        };
        let (id, key, content_hash) = match content {
            Content::Message { id, key, content_hash } => (id, key, content_hash),
            Content::Expired { .. } => continue,
            Content::Recovery => {
                report(
                    Invariant::Integrity,
                    format_args!("reports a recovery that was not requested"),
                );
                continue;
            }
        };
        let Some(index) = find_message(messages, id) else {
            report(
                Invariant::Integrity,
                format_args!("holds message {id}, which was not sent to it"),
            );
            continue;
        };
        let (message, summary) = (&messages[index], &summaries[index]);
        if content_hash != summary.content_hash || (summary.saved_at != NEVER && key != summary.key)
        {
            report(
                Invariant::Integrity,
                format_args!("holds message {id} with a different payload, flow or key"),
            );
        }
        if let Some(first_position) = first_positions[index].replace(position) {
            report(
                Invariant::ExactlyOnce,
                format_args!("repeats message {id} of position {first_position}"),
            );
            continue;
        }
        let flow =
            (message.device, run.schedule.presence.get_generation(message.device, message.time));
        if let Some(previous) = last_send_orders.insert(flow, message.get_send_order())
            && previous > message.get_send_order()
        {
            report(
                Invariant::SendOrder,
                format_args!(
                    "holds message {id} after message {}, which device {} sent later",
                    previous.1, message.device
                ),
            );
        }
    }
}
