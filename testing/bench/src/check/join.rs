//! Joins the sender's and the recipient's view of each message across shards.
//!
//! Both shards of a pair know the messages between them from the schedule, so they exchange one
//! value per message, ordered by recipient and message ID, and no identifiers.

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use vireo_protocol::MessageStatus;

use crate::records::{Content, Records, SendSummary};
use crate::schedule::{Message, MessageId, Schedule};
use crate::time::NEVER;

/// Returns for each sending shard whether each of its messages was observed by a recipient device.
pub fn export_receipts(schedule: &Schedule, records: &Records) -> Vec<Vec<bool>> {
    let mut receipts = vec![Vec::new(); schedule.shard.count];
    for messages in schedule.incoming.chunk_by(|first, second| first.recipient == second.recipient)
    {
        let mut flags = vec![false; messages.len()];
        let devices = schedule.population.get_devices(messages[0].recipient);
        for observation in devices.flat_map(|device| records.get_observations(device)) {
            if let Content::Message { id, .. } = observation.content
                && let Some(index) = find_message(messages, id)
            {
                flags[index] = true;
            }
        }
        for (message, is_received) in messages.iter().zip(flags) {
            receipts[schedule.shard.get_owner(message.sender)].push(is_received);
        }
    }
    receipts
}

/// Stores what each receiving shard returned for this one from [`export_receipts`].
pub fn import_receipts(schedule: &Schedule, records: &mut Records, receipts: Vec<Vec<bool>>) {
    for (indices, flags) in group_send_indices(schedule).into_iter().zip(receipts) {
        for (index, is_received) in indices.into_iter().zip(flags) {
            records.sends[index].is_received = is_received;
        }
    }
}

/// Marks the messages that were reported as expired, in the sender's timeline or by status.
pub fn resolve_expiries(schedule: &Schedule, records: &mut Records) {
    let mut report_times = FxHashMap::default();
    for (&device, record) in &records.devices {
        for observation in &record.observations {
            if let Content::Expired { key } = observation.content {
                let time = report_times
                    .entry((schedule.population.get_account(device), key))
                    .or_insert(NEVER);
                *time = observation.time.min(*time);
            }
        }
    }
    for (message, send) in schedule.outgoing.iter().zip(&mut records.sends) {
        send.expiry_observed_at =
            report_times.get(&(message.sender, send.summary.key)).copied().unwrap_or(NEVER);
        send.summary.is_expired = send.expiry_observed_at != NEVER
            || matches!(send.status, Some(Ok(MessageStatus::Expired(_))));
    }
}

/// Returns for each receiving shard the summaries of the messages to it.
pub fn export_summaries(schedule: &Schedule, records: &Records) -> Vec<Vec<SendSummary>> {
    let get_summaries = |indices: Vec<usize>| {
        indices.into_iter().map(|index| records.sends[index].summary).collect()
    };
    group_send_indices(schedule).into_iter().map(get_summaries).collect()
}

/// Stores what each sending shard returned for this one from [`export_summaries`].
pub fn import_summaries(
    schedule: &Schedule,
    records: &mut Records,
    summaries: Vec<Vec<SendSummary>>,
) -> Result<()> {
    let mut summaries: Vec<_> = summaries.into_iter().map(Vec::into_iter).collect();
    let incoming = schedule
        .incoming
        .iter()
        .map(|message| summaries[schedule.shard.get_owner(message.sender)].next());
    records.incoming = incoming
        .collect::<Option<_>>()
        .context("a shard sent fewer summaries than the schedule has messages")?;
    Ok(())
}

/// Returns the index of message `id` among the messages to one recipient.
pub(super) fn find_message(messages: &[Message], id: MessageId) -> Option<usize> {
    messages.binary_search_by_key(&id, |message| message.id).ok()
}

fn group_send_indices(schedule: &Schedule) -> Vec<Vec<usize>> {
    let mut groups = vec![Vec::new(); schedule.shard.count];
    for (index, message) in schedule.outgoing.iter().enumerate() {
        groups[schedule.shard.get_owner(message.recipient)].push(index);
    }
    for indices in &mut groups {
        indices.sort_by_cached_key(|&index| {
            (schedule.outgoing[index].recipient, schedule.outgoing[index].id)
        });
    }
    groups
}
